"""The in-process loop delivers messages only to satellites that are up."""

import pytest
from support.orbit_jobs import build_cluster, build_fault

from orbital_rebalancer.records.history import Debited
from orbital_rebalancer.simulation.ground_simulator import build_ground_job

OUTAGE_END_S = 10


@pytest.mark.simulated
@pytest.mark.parametrize("kind", ["crash", "pause"])
def test_satellite_does_not_execute_the_plans_of_its_outage_afterwards(kind):
    """While every satellite is down, the leader awaits no report, so nothing drains the queue."""
    job = build_ground_job(0)
    satellites = tuple(range(job.world.satellite_count))
    cluster = build_cluster(job, [build_fault(kind, satellites, 0, OUTAGE_END_S)], job.planner)
    cluster.run_until_epoch(14)
    loads = [load for event in cluster.events if type(event) is Debited for load in event.loads]
    assert min(start_s for start_s, _, _ in loads) >= OUTAGE_END_S
