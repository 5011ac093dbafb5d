"""Stopping and resuming a job changes nothing, even if its world differs from the plans."""

from random import Random

import pytest
from support.orbit_jobs import build_cluster, build_mesh_job, get_violation_codes
from support.true_worlds import build_rate_fault

from orbital_rebalancer.records.codec import encode
from orbital_rebalancer.records.facts import Charge
from orbital_rebalancer.scenario.faults import Fault

pytestmark = pytest.mark.simulated

SETTINGS = {
    "energy.initial_wh": 48.3,
    "energy.battery_wh": 48.3,
    "energy.idle_w": 100,
    "faults.contact_failure_share": 0.05,
    "faults.ground_contact_failure_share": 0.1,
    "faults.satellite_outage_share": 0.05,
    "faults.bit_flip_share": 0.2,
    "faults.burst_s": 10,
    "faults.random_per_hour": 100,
    "faults.random_kinds": ["crash", "link_drop"],
    "faults.random_max_duration_s": 10,
}
FAULTS = [
    build_rate_fault("slow_processor", (2,), 10, 60, 0.5),
    Fault(15.0, "bit_flip", (0, 1, 2, 3), False, 0.0),
    build_rate_fault("low_income", (0, 1), 25, 55, 0.0),
    build_rate_fault("slow_link", (3,), 40, 90, 0.3),
]


def run_with_restarts(job, rng, probability):
    """Return the log without its charges. A restart repeats that of a hop that was refused."""
    cluster = build_cluster(job, FAULTS, job.planner)
    while cluster.run_step():
        if rng.random() < probability:
            cluster.restart_job()
    assert get_violation_codes(cluster) == set()
    return [encode(record) for record in cluster.read_records() if type(record) is not Charge]


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("aggregator", ["ground", "orbit"])
def test_restarts_give_the_same_log(tmp_path, aggregator, seed):
    job = build_mesh_job(tmp_path, **SETTINGS, **{"training.aggregator": aggregator, "seed": seed})
    assert run_with_restarts(job, Random(seed), 0.01) == run_with_restarts(job, Random(seed), 0)
