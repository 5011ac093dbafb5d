"""Under an energy budget, link drops around a drained leader do not prevent the target."""

from itertools import combinations

import orbital_rebalancer as orbital

SLOW_PAIRS = {(0, 1), (0, 3), (1, 2), (2, 3), (2, 4)}
SCENARIO = """
seed = 2047
constellation.contacts = "contacts.csv"
faults.schedule = "faults.csv"
data = { tiles_per_satellite = 200, tile_size = 8, skew = "shards", classes_per_satellite = 4 }
energy = { initial_wh = 48.6, idle_w = 0, allowance_wh_per_orbit = 40 }
planner = { policy = "none", pilot = false }

[training]
aggregator = "orbit"
model = "mlp"
tiles_per_s = 10
target_accuracy = 0.45
horizon_s = 400
energy_budget_wh = 8
"""
FAULTS = """time_s,kind,target,duration_s
1.7,link_drop,sat1;sat4,1000
15.3,link_drop,sat0;sat2,10
11.7,link_drop,sat0;sat4,10
11.4,link_drop,sat0;sat1,1000
"""


def test_job_reaches_its_target_if_the_link_to_the_successor_is_down(tmp_path):
    rows = ["source,target,start_s,end_s,rate_bps,reverse_rate_bps,light_s"]
    for source, target in combinations(range(5), 2):
        rate_bps = 5e8 if (source, target) in SLOW_PAIRS else 2e9
        rows.append(f"sat{source},sat{target},0,20000,{rate_bps},2e9,0")
    rows += [f"gs0,sat{index},0,20000,1e9,1e9,0" for index in (0, 3)]
    (tmp_path / "contacts.csv").write_text("\n".join(rows) + "\n")
    (tmp_path / "faults.csv").write_text(FAULTS)
    (tmp_path / "scenario.toml").write_text(SCENARIO)
    scenario = orbital.load_scenario(tmp_path / "scenario.toml")
    assert orbital.run(scenario, output=tmp_path / "run").summary["reached_target"]
