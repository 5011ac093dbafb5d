"""Open bug: a lost leader keeps its lease until the horizon if the budget covers no probe."""

from known_issues.support import guard_setup, mark_known_issue
from protocol.orbit.test_notice_budget import SLOW_UPLINK_ROWS, run_scenario


@mark_known_issue("the ground cannot debit a probe, so a lost leader looks like a station outage")
def test_job_without_energy_for_a_notice_ends_before_the_horizon(tmp_path):
    with guard_setup():
        summary = run_scenario(
            tmp_path, SLOW_UPLINK_ROWS, "85,crash,sat0,9000", budget_wh=1, target_accuracy=0.9
        )
    assert summary["outcome"] != "horizon"
