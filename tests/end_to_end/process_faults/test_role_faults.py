"""Scheduled faults that are aimed at a role or at the coordinator, on real processes."""

from itertools import combinations

import pytest

import orbital_rebalancer as orbital
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.results.log_reader import LogReader
from orbital_rebalancer.results.log_summary import summarize_log

SCENARIO = """
constellation.contacts = "contacts.csv"
data = {{ tiles_per_satellite = 120, tile_size = 8, skew = "shards", tile_bytes = 1e6 }}
faults.schedule = "faults.csv"
ground.archive = false
planner = {{ policy = "full", pilot = false }}
[training]
aggregator = "{aggregator}"
model = "mlp"
model_bytes = 1e6
samples_per_round = 32
tiles_per_s = 5
target_accuracy = 0.99
stop_on_plateau = false
horizon_s = {horizon_s}
"""
OUTAGE_S = 2000
LEASE_SCENARIO = """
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


def run_job(directory, fault_rows, horizon_s, passes=((0, 50000),), aggregator="orbit"):
    directory.mkdir(exist_ok=True)
    rows = ["source,target,start_s,end_s,rate_bps"]
    rows += (f"gs0,sat0,{start_s},{end_s},1e9" for start_s, end_s in passes)
    rows += (f"sat{a},sat{b},0,50000,2e9" for a, b in combinations(range(6), 2))
    (directory / "contacts.csv").write_text("\n".join(rows))
    (directory / "faults.csv").write_text("\n".join(["time_s,kind,target,duration_s", *fault_rows]))
    path = directory / "scenario.toml"
    path.write_text(SCENARIO.format(aggregator=aggregator, horizon_s=horizon_s))
    summary = orbital.run(orbital.load_scenario(path), output=directory / "run").summary
    assert orbital.check(directory / "run").verdict != "violated"
    return summary


@pytest.mark.parametrize("kind", ["stale_disk", "stale_live_disk"])
def test_stale_disk_of_the_leader_has_the_stated_age(tmp_path, kind):
    expected, actual = (
        run_job(tmp_path / target, [f"70,{kind},{target},69"], 250)["missing_tile_counts"]
        for target in ("sat0", "leader")
    )
    assert expected["sat0"] > 0
    assert actual == expected
    assert not list((tmp_path / "leader/run/injector").glob("role-*"))


@pytest.mark.parametrize(("duration_s", "role_intervals"), [(100, []), (520, [((0,), 500, 530)])])
def test_fault_before_the_first_lease_keeps_its_interval(tmp_path, duration_s, role_intervals):
    run_job(tmp_path, [f"10,crash,leader;sat3,{duration_s}"], 600, [(500, 50000)])
    summarize_log(reader := LogReader(RunDirectory(tmp_path / "run")))
    faults = reader.facts.faults.list_applied_faults()
    intervals = [(f.targets, round(f.time_s), round(f.time_s + f.duration_s)) for f in faults]
    assert intervals == [((3,), 10, 10 + duration_s), *role_intervals]


def test_fault_that_strikes_no_node_is_not_counted(tmp_path):
    assert run_job(tmp_path, ["20,crash,leader,5"], 600, [(500, 50000)])["fault_count"] == 0


def test_outage_after_a_pause_in_the_same_epoch_is_charged(tmp_path):
    fault_rows = "4000,pause,coordinator,2", "4900,crash,coordinator,3600"
    summary = run_job(tmp_path, fault_rows, 8700, [(0, 40), (5000, 5100), (8600, 9000)], "ground")
    assert summary["recovery_s"] == pytest.approx(3602)


def test_outage_between_a_deadline_and_its_commit_is_charged_after_a_lease(tmp_path):
    """Overlapping outages of the coordinator after a lease, on real processes."""
    rows = ["source,target,start_s,end_s,rate_bps,reverse_rate_bps", "gs0,sat0,0,50000,1e9,1e6"]
    rows += [f"sat{a},sat{b},0,50000,2e9,2e9" for a, b in combinations(range(4), 2)]
    (tmp_path / "contacts.csv").write_text("\n".join(rows))
    (tmp_path / "faults.csv").write_text(FAULTS)
    (tmp_path / "scenario.toml").write_text(LEASE_SCENARIO)
    scenario = orbital.load_scenario(tmp_path / "scenario.toml")
    summary = orbital.run(scenario, output=tmp_path / "run").summary
    assert summary["restored_tile_count"] == 300
    assert summary["restoration_s"] > OUTAGE_S
