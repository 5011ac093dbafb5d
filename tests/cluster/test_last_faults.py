"""A disk fault in the last epoch is applied once, before the final inventory."""

import pytest
from cluster_support import HOST_COUNT, get_outcome, list_events, read_epochs, write_faults

from orbital_rebalancer.checker.check import check_run
from orbital_rebalancer.runs.outputs import read_json

SHORT_HORIZON = {"training.horizon_s": 130}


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
