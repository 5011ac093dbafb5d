"""Light time is link time, not arithmetic."""

import orbital_rebalancer as orbital

SCENARIO = """
constellation.contacts = "contacts.csv"
data = { tiles_per_satellite = 120, tile_size = 8, skew = "iid" }
planner = { policy = "none", pilot = false }
[training]
aggregator = "ground"
algorithm = "fedavgm"
model = "mlp"
samples_per_round = 32
tiles_per_s = 32
target_accuracy = 0.99
stop_on_plateau = false
horizon_s = 100
"""


def test_light_time_of_the_last_hop_is_not_arithmetic(tmp_path):
    rows = "source,target,start_s,end_s,rate_bps,light_s", "gs0,sat0,0,5000,1e9,5"
    (tmp_path / "contacts.csv").write_text("\n".join(rows))
    (tmp_path / "scenario.toml").write_text(SCENARIO)
    scenario = orbital.load_scenario(tmp_path / "scenario.toml")
    summary = orbital.run(scenario, output=tmp_path / "run").summary
    assert 1 < summary["arithmetic_s"] / summary["round_count"] < 2
    assert summary["link_s"] / summary["round_count"] > 10
