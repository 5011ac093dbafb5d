"""Overlapping outages of the coordinator after a lease, on real processes."""

from itertools import combinations

import orbital_rebalancer as orbital

OUTAGE_S = 2000
SCENARIO = """
constellation.contacts = "contacts.csv"
data = { tiles_per_satellite = 300, tile_size = 8, skew = "iid" }
faults.schedule = "faults.csv"
ground.archive = true
planner = { policy = "none", pilot = false }
training.aggregator = "orbit"
training.model = "mlp"
training.model_bytes = 1e6
training.tiles_per_s = 5
training.target_accuracy = 0.35
training.horizon_s = 5000
"""
FAULTS = f"""time_s,kind,target,duration_s
20,wipe_disk,sat3,1
60,crash,coordinator,100
200,crash,coordinator,{OUTAGE_S}
"""


def test_outage_between_a_deadline_and_its_commit_is_charged_after_a_lease(tmp_path):
    rows = ["source,target,start_s,end_s,rate_bps,reverse_rate_bps", "gs0,sat0,0,50000,1e9,1e6"]
    rows += [f"sat{a},sat{b},0,50000,2e9,2e9" for a, b in combinations(range(4), 2)]
    (tmp_path / "contacts.csv").write_text("\n".join(rows))
    (tmp_path / "faults.csv").write_text(FAULTS)
    (tmp_path / "scenario.toml").write_text(SCENARIO)
    scenario = orbital.load_scenario(tmp_path / "scenario.toml")
    summary = orbital.run(scenario, output=tmp_path / "run").summary
    assert summary["restored_tile_count"] == 300
    assert summary["restoration_s"] > OUTAGE_S
