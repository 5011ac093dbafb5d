"""The summary attributes missed updates and lost time to the faults that cause them."""

import json
from itertools import combinations

import pytest
from support.run_arguments import run_files

import orbital_rebalancer as orbital
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.report.fault_effects import list_fault_effects
from orbital_rebalancer.report.run_data import read_run

pytestmark = pytest.mark.processes

CLASS_NAMES = (
    "AnnualCrop,Forest,HerbaceousVegetation,Highway,Industrial,Pasture,PermanentCrop,Residential,"
    "River,SeaLake"
)
SCENARIO = """
constellation.contacts = "contacts.csv"
faults.schedule = "faults.csv"
data = { label_counts = "counts.csv", tile_size = 8 }
planner = { policy = "none", pilot = false }
cluster.failure_timeout_s = 30

[training]
model = "mlp"
samples_per_round = 32
tiles_per_s = 3
target_accuracy = 0.99
horizon_s = 200
"""
AUTO_SCENARIO = """
constellation.contacts = "contacts.csv"
faults.schedule = "faults.csv"
ground.archive = false
data = { tiles_per_satellite = 300, tile_size = 8, skew = "iid" }
training = { model = "mlp", tiles_per_s = 8, target_accuracy = 0.55, horizon_s = 5000 }
planner.pilot = false
cluster.failure_timeout_s = 30
"""


def run_chain(directory, aggregator, ground_intervals, fault_row, policy="none"):
    """Return the result for the chain gs0, sat0, ..., sat3. sat1 owns no tile."""
    contacts = [f"sat{index},sat{index + 1},0,9000,2e9" for index in range(3)]
    contacts += [f"gs0,sat0,{interval},1e9" for interval in ground_intervals]
    counts = [f"sat{index}" + f",{count}" * 10 for index, count in enumerate([50, 0, 50, 50])]
    files = {
        "contacts.csv": ["source,target,start_s,end_s,rate_bps", *contacts],
        "counts.csv": [f"satellite,{CLASS_NAMES}", *counts],
        "faults.csv": ["time_s,kind,target,duration_s", fault_row],
        "scenario.toml": [SCENARIO.replace("none", policy), f'aggregator = "{aggregator}"'],
    }
    return run_files(directory, files)


def test_missed_updates_are_those_of_the_satellites_behind_a_failed_relay(tmp_path):
    result = run_chain(tmp_path, "ground", ["0,9000"], "20,crash,sat1,9000")
    expected_count = sum(3 - count for count in result.rounds["contributor_count"])
    assert result.summary["missed_update_count"] == expected_count > 10


def test_outage_of_a_leader_that_returns_counts_as_recovery(tmp_path):
    summary = run_chain(tmp_path, "orbit", ["0,10", "160,9000"], "30,crash,leader,100").summary
    assert summary["recovery_s"] == pytest.approx(110, abs=10)
    assert summary["store_and_forward_s"] < 10


def test_disk_fault_has_the_losses_that_only_the_final_verification_finds(tmp_path):
    summary = run_chain(tmp_path, "ground", ["0,9000"], "20,wipe_disk,sat3,9000").summary
    (effect,) = list_fault_effects(read_run(RunDirectory(tmp_path / "run")))
    assert effect.lost_tile_count == summary["missing_tile_counts"]["sat3"] == 500


def test_rounds_of_a_revoked_lease_are_abandoned_if_the_ground_then_leads(tmp_path):
    """From 60 s on, only the ground reaches several satellites, so no rescuer is worth sending."""
    rows = [f"sat{first},sat{second},0,60,2e9,2e9" for first, second in combinations(range(6), 2)]
    rows += [f"gs{index},sat{index},60,9000,1e9,1e9" for index in range(1, 6)]
    header = "source,target,start_s,end_s,rate_bps,reverse_rate_bps"
    files = {
        "contacts.csv": [header, *rows, "gs0,sat3,0,60,2e7,1e9"],
        "faults.csv": ["time_s,kind,target,duration_s", "10,partition,sat0;sat1;sat2;sat4;sat5,50"],
        "scenario.toml": [AUTO_SCENARIO],
    }
    result = run_files(tmp_path, files)
    leaders = list(result.rounds["leader"])
    assert leaders[0] != leaders[-1] == "ground"
    assert result.summary["abandoned_round_count"] > result.summary["surplus_round_count"] == 0


def check_edited_summary(directory, summary):
    (directory / "run/summary.json").write_text(json.dumps(summary))
    return [violation["code"] for violation in orbital.check(directory / "run").violations]


def test_check_counts_the_missed_updates_of_a_satellite_that_received_its_tiles(tmp_path):
    (path := tmp_path / "moves.csv").write_text(
        "source,target,class,tile_count\nsat0,sat1,Forest,20"
    )
    summary = run_chain(
        tmp_path, "ground", ["0,9000"], "100,crash,sat1,9000", f"table:{path}"
    ).summary
    assert summary["missed_update_count"] > 3
    summary = summary | {"missed_update_count": summary["missed_update_count"] - 1}
    assert check_edited_summary(tmp_path, summary) == ["summary-mismatch"]


def test_check_applies_no_rule_of_format_3_to_a_later_log(tmp_path):
    summary = run_chain(tmp_path, "ground", ["0,9000"], "20,crash,sat2,9000").summary
    half_count = summary["missed_update_count"] // 2  # Format 3 counted sat2, but not sat3.
    for count in half_count, half_count + 1:
        edited = summary | {"format_version": 3, "missed_update_count": count}
        assert check_edited_summary(tmp_path, edited) == ["summary-mismatch"]
