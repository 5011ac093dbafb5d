"""No command deletes a last copy, and the summary reports each loss that `check` finds."""

import shutil
import signal

import pytest
from support.commands import wait_until
from support.launchers import HOST_COUNT, SATELLITE_COUNT

from orbital_rebalancer.checker.check import check_run
from orbital_rebalancer.jobs.outputs import read_json
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.results.log_reader import LogReader
from orbital_rebalancer.results.log_summary import summarize_log


def count_reported_tiles(directory):
    return sum(read_json(directory / "summary.json")["missing_tile_counts"].values())


def test_summary_reports_corrupt_tiles_that_no_satellite_has_read(start_run, reference):
    launcher = start_run(is_gated=True)
    launcher.advance_to_epoch(reference["epoch_count"] - 1)
    wait_until(lambda: launcher.count_log_entries() == 2 * reference["epoch_count"] + 2)
    for path in launcher.directory.glob("satellites/*/segment-[1-9]*.tiles"):
        with path.open("r+b") as file:
            file.write(b"damaged")
    summary = launcher.wait(exit_status=4)
    assert (summary["verdict"], summary["violations"]) == ("incomplete", [])
    assert summary["unscheduled_fault_count"] > 0
    missing_count = check_run(launcher.directory).counts["missing_tile_count"]
    assert count_reported_tiles(launcher.directory) == missing_count > 0
    for path in launcher.directory.glob("satellites/*/segment-0.tiles"):
        path.unlink()  # the run's inventory does not explain later damage
    codes = {violation.code for violation in check_run(launcher.directory).violations}
    assert codes == {"final-store-incomplete"}


def test_host_0_that_returns_empty_after_the_end_reports_its_tiles(start_host, resume_host):
    settings = {"cluster.standby_count": 2, "cluster.restoration_timeout_s": 0}
    launchers = [start_host(index, settings, is_gated=True) for index in range(HOST_COUNT)]
    launchers[0].wait_for_middle_epoch()
    launchers[0].stop(signal.SIGKILL)
    for launcher in launchers:
        launcher.release()
    for launcher in launchers[1:]:
        launcher.wait()
    shutil.rmtree(directory := launchers[0].directory)
    resume_host(launchers[1].directory)  # It admits the empty host.
    summary = start_host(0, settings).wait(exit_status=4)
    assert (summary["verdict"], summary["violations"]) == ("incomplete", [])
    assert list(summary["missing_tile_counts"]) == ["sat0", "sat1", "sat2"]
    assert count_reported_tiles(directory) == check_run(directory).counts["missing_tile_count"]


@pytest.mark.parametrize("damage", ["deleted", "overwritten"])
def test_resume_recovers_tensor_files_from_their_last_copies(start_run, start_launcher, damage):
    launcher = start_run({"training.horizon_s": 200})
    launcher.wait(exit_status=3)
    directory = launcher.directory
    contents = {path: path.read_bytes() for path in sorted(directory.glob("tensors/*-model-*"))[1:]}
    for path in contents:
        path.unlink()
        if damage == "overwritten":
            path.write_bytes(b"damaged")
    max(directory.glob("models/*")).unlink()  # model.safetensors is now its last copy
    start_launcher(directory, "resume", directory, "--set", "training.horizon_s=10000").wait()
    assert len(contents) > 2
    assert {path: path.read_bytes() for path in contents} == contents


def test_tiles_of_a_destroyed_host_are_missing_although_it_was_out_of_reach(
    start_host, resume_host, tmp_path
):
    """Host 2 gets no plan before the target, so none of its satellites becomes silent."""
    rows = [f"gs0,sat{index},{3000 * (index >= 6)},20000,1e9" for index in range(SATELLITE_COUNT)]
    (path := tmp_path / "contacts.csv").write_text(
        "\n".join(["source,target,start_s,end_s,rate_bps", *rows])
    )
    settings = {
        "constellation.contacts": path,
        "constellation.period_s": 5700,
        "data.skew": "iid",
        "cluster.standby_count": 2,
    }
    launchers = [start_host(index, settings, is_gated=True) for index in range(HOST_COUNT)]
    launchers[0].wait_for_middle_epoch()
    launchers[2].stop(signal.SIGKILL)
    shutil.rmtree(launchers[2].directory)
    launchers[1].release()
    summary = launchers[0].wait(exit_status=4)
    launchers[1].wait()
    assert (summary["silent_satellites"], summary["violations"]) == ([], [])
    assert summary["missing_tile_counts"] == dict.fromkeys(["sat6", "sat7", "sat8"], 600)
    assert summary["unverified_tile_count"] == 1800
    resumed = [resume_host(launcher.directory) for launcher in launchers[:2]]
    resumed.append(start_host(2, settings))
    summary = resumed[0].wait()
    assert (summary["missing_tile_counts"], summary["restored_tile_count"]) == ({}, 1800)


def test_host_0_that_returns_after_the_end_counts_the_light_time_of_all_hops(start_host):
    settings = {"cluster.standby_count": 2, "training.tiles_per_s": 0.4}
    settings |= {"training.horizon_s": 4000, "training.target_accuracy": 0.99}
    launchers = [start_host(index, settings, is_gated=True) for index in range(HOST_COUNT)]
    launchers[0].wait_for_middle_epoch()
    launchers[0].stop(signal.SIGKILL)
    directory = RunDirectory(launchers[0].directory)
    known_byte_count = directory.contacts.stat().st_size
    for launcher in launchers:
        launcher.release()
    for launcher in launchers[1:]:
        launcher.wait()
    start_host(0, settings).wait(exit_status=3)
    assert directory.contacts.stat().st_size > known_byte_count
    expected = summarize_log(LogReader(directory)).build_summary()
    assert read_json(directory.summary)["link_s"] == expected["link_s"]
