"""An open bug that the planner's test on generated small fleets has found."""

import importlib

import pytest
from support.known_issues import mark_known_issue
from support.paths import REPOSITORY_ROOT

import orbital_rebalancer as orbital

pytestmark = pytest.mark.processes


@mark_known_issue("the path search proposes a leadership transfer that the leader then refuses")
def test_faster_processor_does_not_delay_the_forecast_of_a_split_mesh(tmp_path, monkeypatch):
    """The runs take 1,231 s and 2,541 s."""
    monkeypatch.syspath_prepend(REPOSITORY_ROOT)
    fleets = importlib.import_module("benchmarks.planner.small_fleets")
    baseline_s, faster_s = (
        orbital.plan(
            fleets.write_small_scenario(fleets.draw_small_fleet(70, name), tmp_path / name)
        ).predicted_mission_time_s
        for name in ("baseline", "processor")
    )
    assert faster_s <= 1.5 * baseline_s
