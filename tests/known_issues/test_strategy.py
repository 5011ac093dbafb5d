"""Open bugs in the charge and the execution of the planner's strategy."""

from cli_runner import QUICK_OPTIONS
from known_issues.support import guard_setup, mark_known_issue

import orbital_rebalancer as orbital


@mark_known_issue("the strategy searches of a leader on the ground are not charged")
def test_ground_led_job_lasts_at_least_one_search(tmp_path):
    overrides = [*QUICK_OPTIONS[1::2], "training.aggregator=ground", "planner.planning_s=1000"]
    with guard_setup():
        scenario = orbital.load_scenario(None, overrides)
        summary = orbital.run(scenario, output=tmp_path / "run").summary
        assert summary["reached_target"]
    assert summary["mission_time_s"] >= 1000
