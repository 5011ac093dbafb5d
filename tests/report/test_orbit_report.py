import json
import shutil
from types import SimpleNamespace

import numpy as np
import pandas
import pytest
from msgspec.structs import replace
from support.commands import QUICK_OPTIONS, run_command

import orbital_rebalancer as orbital
from orbital_rebalancer.records.history import Debited, LoadDebited
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.records.run_files import read_world
from orbital_rebalancer.report.fault_effects import list_fault_effects
from orbital_rebalancer.report.run_data import read_run
from orbital_rebalancer.report.run_findings import list_caveats
from orbital_rebalancer.report.run_statistics import compute_epoch_utilization
from orbital_rebalancer.report.time_findings import TIME_CAUSES
from orbital_rebalancer.results.fault_history import read_loads
from orbital_rebalancer.results.forks import list_uncommitted_epochs
from orbital_rebalancer.results.log_reader import LogReader

pytestmark = pytest.mark.processes


def test_the_summary_separates_rounds_from_versions(orbit_run):
    result = orbital.open_run(orbit_run)
    summary, versions, epochs = result.summary, result.rounds, result.epochs
    assert summary["model_version"] == len(versions) < summary["round_count"]
    assert summary["round_count"] == versions["round"].iloc[-1] == epochs["round"].count()
    assert summary["trained_sample_count"] == versions["sample_count"].sum()
    assert summary["trained_sample_count"] == result.satellites["sample_count"].sum()
    assert summary["mission_time_s"] == versions["mission_time_s"].iloc[-1]
    assert summary["mission_time_s"] == pytest.approx(sum(summary[key] for key in TIME_CAUSES))
    assert summary["surplus_round_count"] == result.uncommitted_epochs["has_round"].sum() > 0
    assert result.links["target"].str.startswith("gs").any()
    assert summary["energy_wh"] > epochs["energy_wh"].sum()
    assert summary["abandoned_round_count"] == summary["unscheduled_fault_count"] == 0


def test_only_the_rounds_of_other_forks_are_abandoned(orbit_run):
    directory = RunDirectory(orbit_run)
    epoch = next(epoch for epoch in LogReader(directory).read_epochs() if epoch.commit.round)
    entries = {}
    for number, parent in [(7, b"old"), (8, b"head"), (9, b"head"), (10, b"commit 9")]:
        plan_hash = b"plan %d" % number
        entries[plan_hash] = replace(epoch.plans[0], epoch=number, previous_hash=parent)
        entries[b"commit %d" % number] = replace(
            epoch.commit, epoch=number, previous_hash=plan_hash
        )
    del entries[b"commit 10"]
    reader = SimpleNamespace(
        provisional=entries,
        has_later_round=False,
        orbit_head_hash=b"head",
        get_leader_name=str,
        epochs_by_digest={b"old": 2, b"head": 6},
    )
    rows = list_uncommitted_epochs(reader, read_world(directory))
    assert [row.epoch for row in rows if row.is_abandoned] == [7, 8]
    assert [row.base_epoch for row in rows] == [2, 6, 6, 6]
    assert [row.has_round for row in rows] == [True, True, True, False]
    assert [row.energy_wh for row in rows] == pytest.approx([epoch.commit.energy_wh] * 4)


def test_fault_costs_agree_with_the_summary_after_a_failover_and_a_lost_disk(tmp_path):
    schedule = tmp_path / "faults.csv"
    schedule.write_text("time_s,kind,target,duration_s\n2,wipe_disk,sat7,0\n15,crash,leader,30\n")
    settings = "training.aggregator=orbit ground.archive=false planner.policy=none"
    settings += f" training.tiles_per_s=10 training.samples_per_round=30 faults.schedule={schedule}"
    options = [f"--set={setting}" for setting in settings.split()]
    run_command("run", *QUICK_OPTIONS, *options, "--output", tmp_path / "run", exit_status=4)
    run = read_run(RunDirectory(tmp_path / "run"))
    wipe, crash = list_fault_effects(run)
    assert wipe.lost_tile_count == run.summary["missing_tile_counts"]["sat7"] == 500
    assert run.summary["failed_round_count"] > 0
    assert crash.added_s == pytest.approx(run.summary["recovery_s"])
    assert run.end_s == pytest.approx(sum(run.summary[key] for key in TIME_CAUSES))
    (epoch,) = (epoch for epoch in run.epochs if epoch.start_s <= crash.time_s < epoch.end_s)
    assert run.node_names[epoch.leader] == crash.target
    assert "cannot be restored" in list_caveats(run, None)[0]


def test_a_checkpoint_that_outlasts_its_epoch_occupies_the_downlink_in_each_epoch(orbit_run):
    run = read_run(RunDirectory(orbit_run))
    hops = run.parcel_hops[run.parcel_hops["target"] >= run.satellite_count]
    utilization = compute_epoch_utilization(run)[:, 2]
    is_spanned = [
        ((hops["start_s"] < epoch.start_s) & (hops["end_s"] > epoch.end_s)).any()
        for epoch in run.epochs
    ]
    assert utilization[is_spanned].min() > 1e-3
    assert utilization.max() <= 1


def test_battery_levels_include_the_loads_that_the_log_omits(tmp_path):
    """Without income, every debit lowers the minimum."""
    settings = "training.aggregator=orbit ground.rate_bps=2e6"
    settings += " energy.allowance_wh_per_orbit=0 energy.idle_w=0"
    options = [f"--set={setting}" for setting in settings.split()]
    run_command("run", *QUICK_OPTIONS, *options, "--output", tmp_path)
    run_command("report", tmp_path, "--figures=svg")
    result, directory = orbital.open_run(tmp_path), RunDirectory(tmp_path)
    margin_wh = pandas.read_csv(tmp_path / "report-files/battery.csv")["margin_wh"].min()
    assert margin_wh == pytest.approx(result.summary["min_reserve_margin_wh"], abs=1e-6)
    assert margin_wh < result.summary["logged_reserve_margin_wh"] - 1e-3
    world, loads = read_world(directory), read_loads(directory, Debited, LoadDebited)
    for end_s, rows in result.satellites.groupby("mission_time_s"):
        durations_s = (loads["end_s"].clip(max=end_s) - loads["start_s"]).clip(min=0)
        spent_j = np.bincount(loads["satellite"], durations_s * loads["power_w"], len(rows))
        expected_wh = world.initial_wh - spent_j / 3600
        for column in ("battery_wh", "min_battery_wh"):
            assert rows[column].to_numpy() == pytest.approx(expected_wh, abs=1e-6)


def test_the_page_names_the_leader(open_report, orbit_run):
    page, result = open_report(orbit_run), orbital.open_run(orbit_run)
    counts = f"{result.summary['round_count']} rounds in {len(result.rounds)} model versions"
    assert counts in page.inner_text(".findings")
    assert result.rounds["leader"][0] in page.locator("#table-leaders td").all_text_contents()


@pytest.mark.parametrize("first_missing_epoch", [0, 3])
def test_battery_levels_need_no_recorded_debit(orbit_run, tmp_path, first_missing_epoch):
    """A host of an unfinished run has no debits, or only the older ones, of the other hosts."""
    directory = RunDirectory(shutil.copytree(orbit_run, tmp_path / "run"))
    directory.summary.unlink()
    expected = orbital.open_run(orbit_run).satellites
    for path in directory.history.glob("*.jsonl"):
        lines = [line for line in path.read_text().splitlines(keepends=True) if line.strip()]
        with path.open("w") as file:
            for line, event in zip(lines, map(json.loads, lines), strict=True):
                is_foreign = event["event"] == "Debited" and event["satellite"] >= 2
                if not is_foreign or event["epoch"] < first_missing_epoch:
                    file.write(line)
    actual = orbital.open_run(directory.root).satellites
    pandas.testing.assert_frame_equal(actual, expected)
    expected_wh = read_run(RunDirectory(orbit_run)).lowest_levels_wh
    assert read_run(directory).lowest_levels_wh.tolist() == expected_wh.tolist()
