import contextlib
import itertools
from random import Random

import numpy as np
import pytest

from orbital_rebalancer.simulation.memory_disk import MemoryDisk
from orbital_rebalancer.storage.client_state import (
    FULL_LOG_BYTES,
    LOG_NAME,
    ClientStateLog,
    MemoryStateVersions,
)

RECORDS_PER_LOG = 4
SMALL_BYTES, LARGE_BYTES = FULL_LOG_BYTES // RECORDS_PER_LOG, FULL_LOG_BYTES


class Satellite:
    """A log that outlives its rounds, until restart."""

    def __init__(self, seed=0, **disk_options):
        self.disk, self.damaged_names = MemoryDisk(Random(seed), **disk_options), []
        self.versions = MemoryStateVersions()
        self.restart()

    def restart(self):
        self.disk.open_directory()
        self.log = ClientStateLog(self.disk, self.damaged_names.append, versions=self.versions)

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
def test_client_state_survives_a_power_loss_and_ignores_a_repeated_round(seed):
    satellite, rng, previous = Satellite(seed), Random(seed), None
    for version in range(3 * RECORDS_PER_LOG):
        for value in range(100 * version, 100 * version + rng.randint(1, 2)):
            satellite.save_value(version, value)
            if rng.random() < 0.7:
                satellite.disk.lose_power()
                satellite.restart()
            assert satellite.load_value(version) == previous
            assert satellite.load_value(version + 1) == value
        previous = value
    assert not satellite.damaged_names


@pytest.mark.parametrize("is_repeated", [False, True])
@pytest.mark.parametrize("operation_count", range(12))
def test_power_loss_during_a_save_is_no_damage(operation_count, is_repeated):
    counts = itertools.count()

    def interrupt_save():
        if is_armed and next(counts) == operation_count:
            raise KeyboardInterrupt

    is_armed, satellite = False, Satellite(operation_count, on_operation=interrupt_save)
    for version in range(RECORDS_PER_LOG + is_repeated):
        satellite.save_value(version, version)
    is_armed = True
    with contextlib.suppress(KeyboardInterrupt):
        satellite.save_value(RECORDS_PER_LOG, -1)
    is_armed = False
    satellite.disk.lose_power()
    satellite.restart()
    assert satellite.load_value(RECORDS_PER_LOG) == RECORDS_PER_LOG - 1
    assert not satellite.damaged_names


@pytest.mark.parametrize("model_version", [2, 3], ids=["repeated", "next"])
@pytest.mark.parametrize("kept_count", [0, 1, 2])
def test_lost_or_older_state_is_reported(kept_count, model_version):
    satellite, copies = Satellite(), []
    for version in range(3):
        copies.append(satellite.disk.copy_files())
        satellite.save_value(version, version)
    satellite.disk.replace_files(copies[kept_count])
    satellite.restart()
    is_intact = satellite.load_value(model_version) == model_version - 1
    assert is_intact == (kept_count == model_version)
    assert satellite.damaged_names == ([] if is_intact else [LOG_NAME])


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
