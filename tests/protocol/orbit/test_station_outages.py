"""A station that stops within a hop sends its parcel again."""

import pytest
from support.orbit_jobs import (
    build_mesh_job,
    get_violation_codes,
    list_records,
    run_job,
    write_contacts,
)

from orbital_rebalancer.records.history import ParcelSent
from orbital_rebalancer.records.log import Succession
from orbital_rebalancer.scenario.faults import Fault

pytestmark = pytest.mark.simulated


def get_grant_interval_s(cluster):
    grant = next(event for event in cluster.events if isinstance(event, ParcelSent))
    return grant.segments[0][0], grant.segments[-1][1]


@pytest.mark.parametrize("budget", [{}, {"training.energy_budget_wh": 100}])
@pytest.mark.parametrize("targets", [(4,), ()], ids=["station", "coordinator"])
def test_hop_starts_again_after_the_senders_outage(tmp_path, targets, budget):
    """The job ends before the fast contact, which would carry 256 parcels of each checkpoint."""
    settings = write_contacts(tmp_path, ["gs0,sat0,0,80,1000", "gs0,sat0,81,9000,1e9"])
    job = build_mesh_job(tmp_path, **settings, **budget, **{"training.horizon_s": 60})
    start_s, end_s = get_grant_interval_s(run_job(job))
    fault = Fault(start_s + 1, "crash", targets, not targets, end_s - start_s - 2)
    cluster = run_job(job, [fault])
    expected_end_s = fault.end_s + end_s - start_s
    assert get_grant_interval_s(cluster) == pytest.approx((fault.end_s, expected_end_s))
    assert list_records(cluster, Succession)[0].time_s == pytest.approx(expected_end_s, abs=0.1)
    assert get_violation_codes(cluster) == set()
