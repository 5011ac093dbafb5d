"""What a run reports about its tiles after the target, and what `resume` then brings back."""

import csv
import shutil
import signal
from pathlib import Path

import pytest
from support.commands import run_json_command
from support.launchers import (
    HOST_COUNT,
    SCENARIO,
    build_hook_environment,
    build_options,
    get_outcome,
    list_events,
    read_epochs,
    write_faults,
)

from orbital_rebalancer.checker.check import check_run
from orbital_rebalancer.jobs.outputs import read_json
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.report.fault_effects import list_fault_effects
from orbital_rebalancer.report.run_data import read_run

SHORT_HORIZON = {"training.horizon_s": 130}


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


def write_last_faults(tmp_path, reference, *rows):
    """Each of rows gets a time shortly before the last commit within SHORT_HORIZON."""
    times_s = (epoch.commit.time_s for epoch in read_epochs(reference["directory"]))
    end_s = max(time_s for time_s in times_s if time_s < SHORT_HORIZON["training.horizon_s"])
    return write_faults(tmp_path / "faults.csv", [row.format(end_s - 0.5) for row in rows])


@pytest.mark.parametrize("kind", ["wipe_disk", "corrupt_disk", "wipe_live_disk"])
def test_extension_after_a_last_fault_equals_an_uninterrupted_run(
    start_run, start_launcher, reference, tmp_path, kind
):
    settings = write_last_faults(tmp_path, reference, f"{{}},{kind},sat4,0")
    launcher = start_run(settings)
    expected = launcher.wait()
    launcher.directory.rename(tmp_path / "uninterrupted")
    launcher = start_run(settings | SHORT_HORIZON)
    launcher.wait(exit_status=3)
    summary = read_json(launcher.directory / "summary.json")
    assert list(summary["missing_tile_counts"]) == ["sat4"]
    assert (summary["fault_count"], summary["unscheduled_fault_count"]) == (1, 0)
    assert check_run(launcher.directory).violations == []
    arguments = "resume", launcher.directory, "--set=training.horizon_s=10000"
    summary = start_launcher(launcher.directory, *arguments).wait()
    assert get_outcome(summary) == get_outcome(expected)
    assert summary["restored_tile_count"] == expected["restored_tile_count"] > 0
    assert len(list_events(summary, "FaultApplied")) == summary["fault_count"] == 1


def test_last_fault_is_applied_on_another_host(start_host, reference, tmp_path):
    settings = write_last_faults(tmp_path, reference, "{},wipe_disk,sat7,0") | SHORT_HORIZON
    launchers = [start_host(index, settings) for index in range(HOST_COUNT)]
    launchers[0].wait(exit_status=3)
    summary = read_json(launchers[0].directory / "summary.json")
    assert list(summary["missing_tile_counts"]) == ["sat7"]
    assert (summary["fault_count"], summary["unverified_tile_count"]) == (1, 0)
    result = check_run(launchers[0].directory)
    assert (result.violations, result.unverified_count) == ([], 0)


def test_check_accepts_a_counted_corrupt_tile_of_a_killed_and_finished_run(
    start_launcher, tmp_path
):
    def invert_byte(index):
        data = bytearray((path := directory / "satellites/1/segment-0.tiles").read_bytes())
        data[index] ^= 0xFF
        path.chmod(0o644)
        path.write_bytes(data)

    directory, environment = tmp_path / "run", build_hook_environment(tmp_path)
    options = build_options({"planner.policy": "none", "data.tiles_per_satellite": 200})
    arguments = "run", SCENARIO, *options, "--engine", "processes", "--output", directory
    launcher = start_launcher(directory, *arguments, is_gated=True, environment=environment)
    launcher.wait_for_middle_epoch()
    launcher.stop(signal.SIGKILL)
    invert_byte(0)
    summary = run_json_command("resume", directory, "--finish", exit_status=3)
    assert summary["missing_tile_counts"] == {"sat1": 1}
    result = check_run(directory)
    assert (result.verdict, result.violations) == ("incomplete", [])
    invert_byte(-1)  # The inventory does not explain later damage.
    assert {item.code for item in check_run(directory).violations} == {"final-store-incomplete"}
