"""Open bugs: after a leader is lost, the ground repeats a slow uplink of the whole model."""

from itertools import combinations

import pytest
from known_issues.support import guard_setup, mark_known_issue

import orbital_rebalancer as orbital

FAULT_TIME_S = 200
UPLINK_S = 800
SCENARIO = """
constellation = { contacts = "contacts.csv", period_s = 5730 }
data = { tiles_per_satellite = 200, tile_size = 8, skew = "iid" }
planner = { policy = "none", pilot = false }
faults.schedule = "faults.csv"

[training]
aggregator = "orbit"
model = "mlp"
samples_per_round = 32
tiles_per_s = 0.5
target_accuracy = 0.6
horizon_s = 1900
"""


@mark_known_issue("a lease is revoked during its uplink, or goes to a satellite that has failed")
@pytest.mark.parametrize(("targets", "uplink_bps"), [("sat0", 250e3), ("sat0;sat1;sat2", 1000)])
def test_training_continues_within_two_uplinks(tmp_path, targets, uplink_bps):
    rows = ["source,target,start_s,end_s,rate_bps,reverse_rate_bps"]
    rows += [f"sat{first},sat{last},0,50000,2e9,2e9" for first, last in combinations(range(8), 2)]
    rows += [f"sat0,gs0,0,50000,2e8,{uplink_bps}", "sat7,gs1,0,50000,2e7,250e3"]
    (tmp_path / "contacts.csv").write_text("\n".join(rows))
    fault = f"time_s,kind,target,duration_s\n{FAULT_TIME_S},crash,{targets},1e7\n"
    (tmp_path / "faults.csv").write_text(fault)
    (tmp_path / "scenario.toml").write_text(SCENARIO)
    with guard_setup():
        scenario = orbital.load_scenario(tmp_path / "scenario.toml")
        result = orbital.run(scenario, output=tmp_path / "run", engine="in-process")
        times_s = result.rounds["mission_time_s"]
        assert (times_s < FAULT_TIME_S).any()
    assert times_s.between(FAULT_TIME_S + 100, FAULT_TIME_S + 2 * UPLINK_S).any()
