"""A power loss cuts the unsynced accounts from the journals, and the gauges restore the newest."""

import json
import os
import shutil

from cluster_support import ORBIT_SETTINGS, get_outcome

import orbital_rebalancer as orbital
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.records.store import JOURNAL_NAME
from orbital_rebalancer.runtime.gauge_file import read_stored_gauges

SETTINGS = ORBIT_SETTINGS | {
    "planner.policy": "none",  # a receipt or a release would sync the journal
    "training.target_accuracy": 0.99,
    "training.horizon_s": 280,
    "cluster.failure_timeout_s": 30,  # a stall of the test machine is not a fault
}


def list_account_copies(directory):
    slots = read_stored_gauges(directory).items()
    return [(satellite, slot.account_copy) for satellite, slot in slots if slot.account_copy]


def test_resume_restores_the_accounts(start_run, start_launcher, tmp_path):
    def extend_run(directory, horizon_s):
        options = "--set", f"training.horizon_s={horizon_s}"
        start_launcher(directory, "resume", directory, *options).wait(exit_status=3)
        return get_outcome(json.loads((directory / "summary.json").read_text()))

    (launcher := start_run(SETTINGS)).wait(exit_status=3)
    directory = launcher.directory
    if not list_account_copies(directory):  # The last round has synced the journals for a scrub.
        extend_run(directory, 350)
    backup, lost_frames = shutil.copytree(directory, tmp_path / "backup"), {}
    for satellite, copy in list_account_copies(directory):
        path = RunDirectory(directory).get_satellite_directory(satellite) / JOURNAL_NAME
        lost_frames[path] = path.read_bytes()[: copy.synced_byte_count] + copy.frame.rstrip(b"\0")
        os.truncate(path, copy.synced_byte_count)
    assert lost_frames

    assert extend_run(directory, 450) == extend_run(backup, 450)
    for path, expected_prefix in lost_frames.items():
        assert path.read_bytes().startswith(expected_prefix)
    assert orbital.check(directory).violations == []
