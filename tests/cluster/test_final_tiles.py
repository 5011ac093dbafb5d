"""What a run reports about its tiles after the target, and what `resume` then brings back."""

import csv
import shutil
from pathlib import Path

import pytest
from cluster_support import read_epochs, write_faults

from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.report.fault_effects import list_fault_effects
from orbital_rebalancer.report.run_data import read_run


def test_results_count_the_handoffs_of_the_epochs_after_the_target(start_run, tmp_path):
    faults = ["2.5,crash,sat4,0", "9000,wipe_disk,sat4,0"]  # a job without disk faults would end
    settings = write_faults(tmp_path / "faults.csv", faults)
    settings |= {"planner.policy": "full", "data.tile_bytes": 2e8, "training.target_accuracy": 0.2}
    summary = start_run(settings).wait()
    epochs = read_epochs(summary["directory"])
    counts = [
        int((rows["stop"] - rows["first"]).sum()) for rows in (e.commit.handoffs for e in epochs)
    ]
    assert any(
        count for count, epoch in zip(counts, epochs, strict=True) if not epoch.is_in_results
    )
    with (Path(summary["directory"]) / "transfers.csv").open() as file:
        rows = list(csv.DictReader(file))
    assert sum(int(row["tile_count"]) for row in rows) == summary["moved_tile_count"] == sum(counts)
    run = read_run(RunDirectory(Path(summary["directory"])))
    sent_counts, received_counts = run.tiles.sent_tile_count, run.tiles.received_tile_count
    assert sent_counts.sum() == received_counts.sum() == sum(counts)
    changes = (run.final_counts - run.initial_counts).sum(axis=1)
    assert changes.tolist() == (received_counts - sent_counts).tolist()


def test_restoration_energy_omits_the_moves_of_uncommitted_epochs(start_run, tmp_path):
    settings = write_faults(tmp_path / "faults.csv", ["2,corrupt_disk,sat4,1"])
    settings |= {"planner.policy": "full", "data.tile_bytes": 2e8, "training.target_accuracy": 0.2}
    summary = start_run(settings | {"training.aggregator": "orbit"}).wait()
    committed_wh = sum(
        epoch.commit.transfer_energy_wh
        for epoch in read_epochs(summary["directory"])
        if epoch.is_in_results
    )
    assert summary["move_energy_wh"] == pytest.approx(committed_wh)
    assert summary["transfer_energy_wh"] > committed_wh + 0.01
    (effect,) = list_fault_effects(read_run(RunDirectory(Path(summary["directory"]))))
    assert effect.lost_tile_count > 0
    assert effect.restoration_wh == pytest.approx(summary["restoration_energy_wh"])


def test_resume_finds_the_tiles_of_a_directory_that_was_put_back(
    start_run, start_launcher, tmp_path
):
    settings = {"ground.archive": "false", "planner.policy": "none", "data.skew": "iid"}
    backup = Path(start_run(settings).wait()["directory"]).rename(tmp_path / "backup")
    launcher = start_run(settings | write_faults(tmp_path / "faults.csv", ["50,wipe_disk,sat4,0"]))
    summary, directory = launcher.wait(exit_status=4), launcher.directory
    assert (summary["missing_tile_counts"], summary["recoverable_tile_count"]) == ({"sat4": 600}, 0)
    shutil.rmtree(directory / "satellites/4")
    shutil.copytree(
        backup / "satellites/4",
        directory / "satellites/4",
        ignore=shutil.ignore_patterns("journal*"),
    )
    summary = start_launcher(directory, "resume", directory).wait()
    assert (summary["missing_tile_counts"], summary["verdict"]) == ({}, "passed")
