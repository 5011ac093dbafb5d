"""Open bug: a lease stays open until the horizon if the budget covers no further notice."""

import pytest
from known_issues.support import guard_setup, mark_known_issue
from protocol.orbit.test_notice_budget import SLOW_UPLINK_ROWS, run_scenario

SLOWING_UPLINK_ROWS = ["gs0,sat0,0,130,1e6,1e9,0", "gs1,sat0,130,50000,2e3,1e9,0"]


@mark_known_issue("the ground can debit neither another notice nor a probe")
@pytest.mark.parametrize(
    ("station_rows", "fault_row", "target_accuracy"),
    [
        pytest.param(SLOWING_UPLINK_ROWS, None, 0.9, id="slower_uplink"),
        pytest.param(SLOW_UPLINK_ROWS, "70,link_drop,gs0;sat0,9", 0.4, id="lost_notice"),
        pytest.param(SLOW_UPLINK_ROWS, "85,crash,sat0,9000", 0.9, id="lost_leader"),
    ],
)
def test_job_without_energy_for_a_notice_ends_before_the_horizon(
    tmp_path, station_rows, fault_row, target_accuracy
):
    with guard_setup():
        summary = run_scenario(
            tmp_path, station_rows, fault_row, budget_wh=1, target_accuracy=target_accuracy
        )
    assert summary["outcome"] != "horizon"
