"""moved_bits follows each fragment of a tile over its own route."""

import pytest
from runs.test_fault_costs import run_files

SCENARIO = """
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


def test_moved_bits_count_the_detour_of_a_partly_sent_tile(tmp_path):
    rows = [f"gs0,sat{index},0,5000,1e9" for index in range(4)] + ["sat0,sat3,0,8,2e7"]
    rows += [f"sat{index},sat{index + 1},8,5000,2e7" for index in range(3)]
    files = {
        "contacts.csv": ["source,target,start_s,end_s,rate_bps", *rows],
        "moves.csv": ["source,target,class,tile_count", "sat0,sat3,Forest,1"],
        "scenario.toml": [SCENARIO],
    }
    result = run_files(tmp_path, files)
    assert 1.1 < result.summary["moved_bits"] / (8 * 27e6) < 2.9
    assert result.summary["moved_bits"] == pytest.approx(sum(result.links["tile_bits"]))
