"""A summary's moved bits and link time follow the routes and their light times."""

import pytest
from support.run_arguments import run_files

import orbital_rebalancer as orbital

pytestmark = pytest.mark.processes

REROUTING_SCENARIO = """
constellation.contacts = "contacts.csv"
data = { tiles_per_satellite = 100, tile_size = 8, skew = "iid", tile_bytes = 27e6 }
planner = { policy = "table:moves.csv", pilot = false }
cluster.failure_timeout_s = 30

[training]
aggregator = "ground"
model = "mlp"
model_bytes = 1e5
samples_per_round = 16
tiles_per_s = 4
target_accuracy = 0.99
horizon_s = 50
"""
LIGHT_TIME_SCENARIO = """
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


def test_moved_bits_count_the_detour_of_a_partly_sent_tile(tmp_path):
    rows = [f"gs0,sat{index},0,5000,1e9" for index in range(4)] + ["sat0,sat3,0,8,2e7"]
    rows += [f"sat{index},sat{index + 1},8,5000,2e7" for index in range(3)]
    files = {
        "contacts.csv": ["source,target,start_s,end_s,rate_bps", *rows],
        "moves.csv": ["source,target,class,tile_count", "sat0,sat3,Forest,1"],
        "scenario.toml": [REROUTING_SCENARIO],
    }
    result = run_files(tmp_path, files)
    assert 1.1 < result.summary["moved_bits"] / (8 * 27e6) < 2.9
    assert result.summary["moved_bits"] == pytest.approx(sum(result.links["tile_bits"]))


def test_light_time_of_the_last_hop_is_not_arithmetic(tmp_path):
    """Light time is link time, not arithmetic."""
    rows = "source,target,start_s,end_s,rate_bps,light_s", "gs0,sat0,0,5000,1e9,5"
    (tmp_path / "contacts.csv").write_text("\n".join(rows))
    (tmp_path / "scenario.toml").write_text(LIGHT_TIME_SCENARIO)
    scenario = orbital.load_scenario(tmp_path / "scenario.toml")
    summary = orbital.run(scenario, output=tmp_path / "run").summary
    assert 1 < summary["arithmetic_s"] / summary["round_count"] < 2
    assert summary["link_s"] / summary["round_count"] > 10


def test_steps_of_fedbuff_are_arithmetic(tmp_path):
    rows = [f"gs{index},sat{index},0,5000,1e9" for index in range(2)]
    scenario = LIGHT_TIME_SCENARIO.replace('"fedavgm"', '"fedbuff"\nbuffer_size = 2')
    files = {
        "contacts.csv": ["source,target,start_s,end_s,rate_bps", *rows],
        "scenario.toml": ["ground.round_overhead_s = 10", scenario],
    }
    summary = run_files(tmp_path, files).summary
    assert summary["round_count"] > 2
    assert summary["arithmetic_s"] == pytest.approx(10 * summary["round_count"], rel=0.05)
