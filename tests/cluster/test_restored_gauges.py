"""A restored gauge never lets its satellite spend the same energy twice (P4)."""

import shutil
import signal

import pytest
from cluster_support import GATE_EPOCH

import orbital_rebalancer as orbital
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.runs.log_guard import read_stored_payloads
from orbital_rebalancer.runs.stale_gauges import discard_stale_gauges
from orbital_rebalancer.runtime.gauge_file import read_stored_gauges, write_gauges

SETTINGS = {
    "cluster.failure_timeout_s": 30,  # a stall of the test machine is not a fault
    "data.tiles_per_satellite": 100,
    "training.aggregator": "orbit",
    "training.target_accuracy": 0.99,
    "training.horizon_s": 500,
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
    discard_stale_gauges(run_directory, 0, read_stored_payloads(run_directory), ())
    del slots[4], slots[5]
    assert read_stored_gauges(directory) == slots != {}
