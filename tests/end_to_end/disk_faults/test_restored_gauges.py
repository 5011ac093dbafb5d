"""A restored gauge restores the newest account, and never lets energy be spent twice (P4)."""

import json
import os
import shutil
import signal

import pytest
from support.launchers import GATE_EPOCH, ORBIT_SETTINGS, get_outcome

import orbital_rebalancer as orbital
from orbital_rebalancer.records.codec import encode
from orbital_rebalancer.records.facts import Charge
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.records.store import JOURNAL_NAME, Gauge
from orbital_rebalancer.results.log_guard import read_stored_payloads
from orbital_rebalancer.runs.stale_gauges import discard_stale_gauges
from orbital_rebalancer.runtime.files.gauge_file import (
    StoredGauge,
    read_stored_gauges,
    write_gauges,
)

SETTINGS = {
    "cluster.failure_timeout_s": 30,  # a stall of the test machine is not a fault
    "data.tiles_per_satellite": 100,
    "training.aggregator": "orbit",
    "training.target_accuracy": 0.99,
    "training.horizon_s": 500,
}
POWER_LOSS_SETTINGS = ORBIT_SETTINGS | {
    "planner.policy": "none",  # a receipt or a release would sync the journal
    "training.target_accuracy": 0.99,
    "training.horizon_s": 280,
    "cluster.failure_timeout_s": 30,  # a stall of the test machine is not a fault
}


@pytest.fixture
def stop_twice(start_run, start_launcher, tmp_path):
    """Stop a run, back it up, continue it, stop it again, and return it and its backup."""
    launcher = start_run(SETTINGS, is_gated=True)
    launcher.advance_to_epoch(2)
    launcher.stop(signal.SIGINT)
    backup = shutil.copytree(directory := launcher.directory, tmp_path / "backup")
    launcher = start_launcher(directory, "resume", directory, is_gated=True)
    launcher.advance_to_epoch(GATE_EPOCH + 2)
    launcher.stop(signal.SIGINT)
    return directory, backup


def test_old_gauges_and_stores_on_one_host_spend_no_energy_twice(stop_twice, start_launcher):
    directory, backup = stop_twice
    shutil.rmtree(directory / "satellites")
    for name in "gauges", "satellites":
        (backup / name).replace(directory / name)
    start_launcher(directory, "resume", directory).wait(exit_status=3)
    assert orbital.check(directory).violations == []


def test_gauge_is_discarded_if_the_log_or_the_history_is_newer(stop_twice):
    """The log reveals the old gauge of sat4, and the history the old start_id of sat5."""
    directory, backup = stop_twice
    slots, old_slots = read_stored_gauges(directory), read_stored_gauges(backup)
    slots[4] = slots[4]._replace(gauge=old_slots[4].gauge)
    slots[5] = slots[5]._replace(start_id=old_slots[5].start_id)
    write_gauges(directory, slots)
    run_directory = RunDirectory(directory)
    discard_stale_gauges(run_directory, 0, read_stored_payloads(run_directory))
    del slots[4], slots[5]
    assert read_stored_gauges(directory) == slots != {}


def test_gauge_is_discarded_if_it_lacks_a_charge_that_was_debited(tmp_path):
    """sat1 has refused its load, and the job has stopped before sat2 could debit its own."""
    write_gauges(tmp_path, dict.fromkeys(range(3), StoredGauge(Gauge(5.0, 60.0), 1)))
    loads = [(satellite, 10.0, 11.0, 20.0) for satellite in range(3)]
    charges = [
        Charge(key="hop", time_s=10.0, loads=tuple(loads[:2])),
        Charge(key="hop", time_s=10.0, loads=tuple(loads[:1])),
        Charge(key="next hop", time_s=12.0, loads=tuple(loads[2:])),
    ]
    discard_stale_gauges(RunDirectory(tmp_path), 0, map(encode, charges))
    assert read_stored_gauges(tmp_path).keys() == {1, 2}


def list_account_copies(directory):
    slots = read_stored_gauges(directory).items()
    return [(satellite, slot.account_copy) for satellite, slot in slots if slot.account_copy]


def test_resume_restores_the_accounts(start_run, start_launcher, tmp_path):
    def extend_run(directory, horizon_s):
        options = "--set", f"training.horizon_s={horizon_s}"
        start_launcher(directory, "resume", directory, *options).wait(exit_status=3)
        return get_outcome(json.loads((directory / "summary.json").read_text()))

    (launcher := start_run(POWER_LOSS_SETTINGS)).wait(exit_status=3)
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
