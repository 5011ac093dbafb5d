from random import Random

import numpy as np
import pytest

from orbital_rebalancer.simulation.memory_disk import MemoryDisk
from orbital_rebalancer.storage.client_state import (
    FULL_LOG_BYTES,
    LOG_NAME,
    load_client_state,
    save_client_state,
)

RECORDS_PER_LOG = 4
SMALL_BYTES, LARGE_BYTES = FULL_LOG_BYTES // RECORDS_PER_LOG, FULL_LOG_BYTES


def save_value(disk, model_version, value, byte_count=SMALL_BYTES):
    save_client_state(disk, model_version, {"variate": np.full(byte_count // 8, value)})


def load_value(disk, model_version, record_damage=pytest.fail):
    state = load_client_state(disk, model_version, record_damage)
    return np.unique(state["variate"]).item() if state else None


def test_tensors_keep_their_types_and_shapes():
    disk, matrix = MemoryDisk(Random(0)), np.arange(6, dtype=np.float32).reshape(2, 3)
    state = {"a": matrix.T, "b": np.empty((0, 2), np.int64), "c": np.array([True, False])}
    save_client_state(disk, 0, state)
    loaded = load_client_state(disk, 1)
    assert list(loaded) == list(state)
    for name, tensor in loaded.items():
        np.testing.assert_array_equal(tensor, state[name], strict=True)
        assert tensor.flags.writeable


@pytest.mark.parametrize("byte_count", [8, SMALL_BYTES, LARGE_BYTES])
def test_round_reads_the_earlier_of_the_last_two_states_in_bounded_space(byte_count):
    """Versions repeat after a rewind, and go back after an abandoned fork."""
    disk, rng, expected, version = MemoryDisk(Random(0)), Random(0), {}, 0
    for value in range(200):
        version = max(version + rng.choice([-2, -1, 0, 1, 1, 1, 1, 3]), 0)
        previous = max((key for key in expected if key < version), default=None)
        loaded = load_value(disk, version)
        assert loaded == expected.get(previous)
        save_value(disk, version, value, byte_count)
        expected = {version: value} | ({} if previous is None else {previous: loaded})
        assert sum(map(disk.get_size, disk.list_files())) < 2.1 * FULL_LOG_BYTES


def test_repeated_rounds_leave_the_same_files():
    disks = MemoryDisk(Random(0)), MemoryDisk(Random(0))
    for version in range(3 * RECORDS_PER_LOG):
        for disk in *disks, disks[1]:
            save_value(disk, version, version)
        assert disks[0].copy_files() == disks[1].copy_files()


@pytest.mark.parametrize("seed", range(40))
def test_power_loss_undoes_only_the_states_since_the_last_full_log(seed):
    disk, round_count = MemoryDisk(Random(seed)), RECORDS_PER_LOG + 1 + seed % 9
    for version in range(round_count):
        save_value(disk, version, version)
    disk.lose_power()
    disk.open_directory()
    synced_count = (round_count - 1) // RECORDS_PER_LOG * RECORDS_PER_LOG
    assert synced_count - 1 <= load_value(disk, round_count, lambda name: None) < round_count
    save_value(disk, round_count, -1)
    assert load_value(disk, round_count + 1) == -1


def test_corrupt_state_is_empty_and_reported():
    disk, damaged_names = MemoryDisk(Random(0)), []
    for version in range(2):
        save_value(disk, version, version)
    data = bytearray(disk.read_file(LOG_NAME))
    data[-100] ^= 1
    disk.replace_files({LOG_NAME: bytes(data)})
    assert load_value(disk, 2, damaged_names.append) is None
    assert damaged_names == [LOG_NAME]


def test_full_disk_leaves_no_partial_record():
    faults = set()
    disk = MemoryDisk(Random(0), draw_fault=faults.__contains__)
    save_value(disk, 0, 0)
    faults.add("short_write")
    save_value(disk, 1, 1)
    assert load_value(disk, 2) == 0
