"""Open bug: under a budget, a leader trains alone and waits for a move that does not happen."""

from pathlib import Path

import pytest
from known_issues.support import mark_known_issue

import orbital_rebalancer as orbital
from orbital_rebalancer.scenario import loader

OVERRIDES = """data.tiles_per_satellite=600 data.skew=hot_spot data.tile_bytes=27e6
    data.tile_size=12 training.target_accuracy=0.5 training.horizon_s=50
    training.energy_budget_wh=1 planner.pilot=false"""


@mark_known_issue("the move is requested for every satellite, and scaled down to no tile")
@pytest.mark.parametrize("seed", [0, 1])
def test_planned_policy_reaches_the_target_within_a_sufficient_budget(tmp_path, seed):
    path = Path(loader.__file__).with_name("builtin.toml")
    scenario = orbital.load_scenario(path, [*OVERRIDES.split(), f"seed={seed}"])
    assert orbital.run(scenario, output=tmp_path / "run").summary["reached_target"]
