"""An open bug in the captures of a satellite that has lost its battery gauge."""

import pytest
from support.capture_jobs import build_job
from support.known_issues import guard_setup, mark_known_issue
from support.orbit_jobs import build_cluster, get_violation_codes

from orbital_rebalancer.scenario.faults import Fault

pytestmark = pytest.mark.simulated


def run_without_income(has_gauge):
    """Satellite 1 has no income from 0 to 61 s, but its battery stays far above the reserve."""
    job = build_job(policy="none")
    cluster = build_cluster(job, [Fault(0, "low_income", (1,), False, 61, factor=0)], job.planner)
    cluster.run_until_epoch(1)
    if not has_gauge:
        cluster._nodes[1].gauge = None
    while cluster.run_step():
        pass
    return cluster


@mark_known_issue("the camera stops at the assumed reserve, which check does not reconstruct")
def test_job_with_a_lost_gauge_and_low_income_passes_the_check():
    with guard_setup():
        assert not get_violation_codes(run_without_income(has_gauge=True))
        codes = get_violation_codes(run_without_income(has_gauge=False))
        assert codes <= {"capture-dropped"}
    assert not codes
