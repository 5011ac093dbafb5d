from random import Random

import numpy as np
import pytest

from orbital_rebalancer.simulation.memory_disk import MemoryDisk
from orbital_rebalancer.storage.client_state import (
    FULL_LOG_BYTES,
    LOG_NAME,
    ClientStateLog,
)

RECORDS_PER_LOG = 4
SMALL_BYTES, LARGE_BYTES = FULL_LOG_BYTES // RECORDS_PER_LOG, FULL_LOG_BYTES


class Satellite:
    """A log that outlives its rounds, until restart."""

    def __init__(self, seed=0, **disk_options):
        self.disk, self.damaged_names = MemoryDisk(Random(seed), **disk_options), []
        self.restart()

    def restart(self):
        self.disk.open_directory()
        self.log = ClientStateLog(self.disk, self.damaged_names.append)

    def save_value(self, model_version, value, byte_count=SMALL_BYTES):
        self.log.save_state(model_version, {"variate": np.full(byte_count // 8, value)})

    def load_value(self, model_version):
        state = self.log.load_state(model_version)
        return np.unique(state["variate"]).item() if state else None


def test_tensors_keep_their_types_and_shapes():
    log, matrix = Satellite().log, np.arange(6, dtype=np.float32).reshape(2, 3)
    state = {"a": matrix.T, "b": np.empty((0, 2), np.int64), "c": np.array([True, False])}
    log.save_state(0, state)
    loaded = log.load_state(1)
    assert list(loaded) == list(state)
    for name, tensor in loaded.items():
        np.testing.assert_array_equal(tensor, state[name], strict=True)
        assert tensor.flags.writeable


@pytest.mark.parametrize("byte_count", [8, SMALL_BYTES, LARGE_BYTES])
def test_round_reads_the_earlier_of_the_last_two_states_in_bounded_space(byte_count):
    """Versions repeat after a rewind, and go back after an abandoned fork."""
    satellite, rng, expected, version = Satellite(), Random(0), {}, 0
    for value in range(200):
        version = max(version + rng.choice([-2, -1, 0, 1, 1, 1, 1, 3]), 0)
        previous = max((key for key in expected if key < version), default=None)
        loaded = satellite.load_value(version)
        assert loaded == expected.get(previous)
        satellite.save_value(version, value, byte_count)
        expected = {version: value} | ({} if previous is None else {previous: loaded})
        assert sum(map(len, satellite.disk.copy_files().values())) < 2.1 * FULL_LOG_BYTES
        if rng.random() < 0.2:
            satellite.restart()
    assert not satellite.damaged_names


def test_repeated_rounds_leave_the_same_files():
    first, second = Satellite(), Satellite()
    for version in range(3 * RECORDS_PER_LOG):
        for satellite in first, second, second:
            satellite.save_value(version, version)
        assert first.disk.copy_files() == second.disk.copy_files()


@pytest.mark.parametrize("seed", range(40))
def test_power_loss_undoes_only_the_states_since_the_last_full_log(seed):
    satellite, round_count = Satellite(seed), RECORDS_PER_LOG + 1 + seed % 9
    for version in range(round_count):
        satellite.save_value(version, version)
    satellite.disk.lose_power()
    satellite.restart()
    synced_count = (round_count - 1) // RECORDS_PER_LOG * RECORDS_PER_LOG
    assert synced_count - 1 <= satellite.load_value(round_count) < round_count
    satellite.save_value(round_count, -1)
    assert satellite.load_value(round_count + 1) == -1


def test_corrupt_state_is_empty_and_reported():
    satellite = Satellite()
    for version in range(2):
        satellite.save_value(version, version)
    data = bytearray(satellite.disk.read_file(LOG_NAME))
    data[-100] ^= 1
    satellite.disk.replace_files({LOG_NAME: bytes(data)})
    assert satellite.load_value(2) is None
    assert satellite.damaged_names == [LOG_NAME]


def test_full_disk_leaves_no_partial_record():
    faults = set()
    satellite = Satellite(draw_fault=faults.__contains__)
    satellite.save_value(0, 0)
    faults.add("short_write")
    satellite.save_value(1, 1)
    assert satellite.load_value(2) == 0
    assert not satellite.damaged_names


def test_cached_state_equals_the_stored_one():
    rng, disk, version = Random(0), Satellite().disk, 0
    log = ClientStateLog(disk, caches_state=True)
    for value in range(200):
        version = max(version + rng.choice([1, 1, 1, 0, -1]), 0)  # Rounds repeat after a rewind.
        cached, stored = log.load_state(version), ClientStateLog(disk).load_state(version)
        assert cached.keys() == stored.keys()
        assert all(np.array_equal(cached[name], stored[name]) for name in stored)
        tensor = np.full(rng.choice([4, SMALL_BYTES // 8]), value)
        log.save_state(version, {"variate": tensor})
        tensor[:] = -1
