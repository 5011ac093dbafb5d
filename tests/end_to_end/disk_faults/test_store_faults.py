"""The summary counts a store's disk errors, and `check` reports a store's own mistakes."""

from orbital_rebalancer.checker.check import check_run
from orbital_rebalancer.jobs.outputs import read_json

SETTINGS = {"planner.policy": "faulty_store_policy:FaultyStorePolicy", "training.horizon_s": 250}


def test_failed_sync_is_counted_and_printed(start_run):
    launcher = start_run(SETTINGS, environment={"STORE_FAULT": "sync_error"})
    launcher.wait(exit_status=3)
    summary = read_json(launcher.directory / "summary.json")
    assert (summary["fault_count"], summary["unscheduled_fault_count"]) == (0, 1)
    assert check_run(launcher.directory).verdict == "passed"
    assert "satellites/3/journal-v1: Input/output error" in launcher.read_stderr()


def test_store_that_confirms_bad_bytes_violates_p1(start_run):
    launcher = start_run(SETTINGS, environment={"STORE_FAULT": "bad_bytes"})
    launcher.wait(exit_status=1)
    result = check_run(launcher.directory)
    assert result.promises["P1"] == "violated"
    assert {violation.code for violation in result.violations} == {"stored-other-bytes"}
