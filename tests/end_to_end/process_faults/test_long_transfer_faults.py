"""Faults on real processes while a tile is in transit. Every run must pass `check`."""

import csv
import json
import signal

import pytest
from support.launchers import get_outcome, write_faults
from support.long_transfers import TILE_S, build_chain_settings

from orbital_rebalancer.checker.check import check_run

HORIZON_EXIT_STATUS = 3


def build_settings(directory, has_outage):
    settings = {"training.horizon_s": 160, "planner.policy": "gated_policy:GatedDeliveryPolicy"}
    return build_chain_settings(directory, has_outage) | settings


def read_summary(launcher):
    launcher.wait(HORIZON_EXIT_STATUS)
    assert check_run(launcher.directory).violations == []
    return json.loads((launcher.directory / "summary.json").read_text())


@pytest.mark.parametrize(
    ("has_outage", "rows"),
    [
        (False, ["7,crash,sat3,3", "24,crash,coordinator,2", "33,stale_disk,sat3,6"]),
        (False, ["7,link_drop,sat2;sat3,1", "9,full_disk,sat3,4"]),
        (True, ["20,crash,sat2,3", "30,crash,coordinator,0", "40,pause,sat3,4"]),
        (True, ["14,stale_disk,sat2,9", "25,partition,sat3,4"]),
    ],
)
def test_tiles_arrive_despite_scheduled_faults(start_run, tmp_path, has_outage, rows):
    launcher = start_run(
        build_settings(tmp_path, has_outage) | write_faults(tmp_path / "faults.csv", rows)
    )
    summary = read_summary(launcher)
    assert summary["fault_count"] == len(rows)
    with (launcher.directory / "transfers.csv").open() as table:
        moves = [row for row in csv.DictReader(table) if row["tile_count"] == "1"]
    assert len(moves) == summary["moved_tile_count"] + summary["restored_tile_count"] > 0
    assert min(float(row["end_s"]) - float(row["start_s"]) for row in moves) >= TILE_S


def test_wiped_target_gets_its_tiles_again(start_run, tmp_path):
    faults = write_faults(tmp_path / "faults.csv", ["40,wipe_disk,sat3,0"])
    summary = read_summary(start_run(build_settings(tmp_path, True) | faults))
    assert summary["moved_tile_count"] > 0
    assert summary["restored_tile_count"] > 0


def test_resume_out_of_ground_reach_gives_the_same_result(start_run, start_launcher, tmp_path):
    settings = build_settings(tmp_path, True)
    launcher = start_run(settings)
    reference = read_summary(launcher)
    launcher.directory.rename(tmp_path / "reference")
    launcher = start_run(settings, is_gated=True)
    launcher.advance_to_epoch(12)
    launcher.stop(signal.SIGKILL)
    summary = read_summary(start_launcher(launcher.directory, "resume", launcher.directory))
    assert get_outcome(summary) == get_outcome(reference)
    assert summary["moved_tile_count"] == 3


def test_satellites_killed_out_of_ground_reach_are_restarted(start_run, tmp_path):
    launcher = start_run(build_settings(tmp_path, True), is_gated=True)
    launcher.advance_to_epoch(12)
    for satellite in 1, 2, 3:
        launcher.find_satellite(satellite).kill()
    assert read_summary(launcher)["moved_tile_count"] == 3
