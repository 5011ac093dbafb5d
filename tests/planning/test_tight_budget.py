"""`planned` keeps to a budget that barely suffices for `none`."""

import pytest

import orbital_rebalancer as orbital

SCENARIO = """
seed = 1
constellation = { planes = 4, satellites_per_plane = 3, altitude_km = 4000 }
links.max_range_km = 16000
ground.uplink_rate_bps = 4e5
data = { tiles_per_satellite = 600, tile_size = 8, skew = "dirichlet" }
planner.pilot = false

[training]
model = "mlp"
tiles_per_s = 500
max_samples_per_round = 2048
target_accuracy = 0.33
horizon_s = 100
energy_budget_wh = 0.065
"""


@pytest.mark.parametrize("policy", ["none", "planned"])
def test_policy_reaches_the_target_within_a_tight_budget(tmp_path, policy):
    path = tmp_path / "scenario.toml"
    path.write_text(SCENARIO)
    scenario = orbital.load_scenario(path, [f"planner.policy={policy}"])
    assert orbital.run(scenario, output=tmp_path / "run").summary["reached_target"]
