"""Parts are replaced atomically, and survive a power loss."""

import itertools
from random import Random

import pytest

from orbital_rebalancer.simulation.memory_disk import MemoryDisk
from orbital_rebalancer.storage.part_store import (
    MANIFEST_FILE_RATIO,
    MAX_INLINE_BYTES,
    PartStore,
)


def build_parts(number):
    large = bytes([number // 2]) * (MAX_INLINE_BYTES + 1)
    return {"small": bytes([number]) * MAX_INLINE_BYTES, "large": large}


@pytest.mark.parametrize("crash_index", range(45))
def test_power_loss_leaves_the_last_saved_parts_or_the_next(crash_index):
    operations, saved = itertools.count(), {}

    def reach_crash_point():
        if next(operations) == crash_index:
            raise KeyboardInterrupt

    disk = MemoryDisk(Random(crash_index), reach_crash_point)
    store = PartStore(disk)
    with pytest.raises(KeyboardInterrupt):
        for parts in map(build_parts, range(30)):
            assert store.save_parts(parts)
            saved = parts
    disk.lose_power()
    store = PartStore(disk)
    assert store.load_parts() in (saved, parts)
    assert store.save_parts({"next": b"1"})
    assert PartStore(disk).load_parts() == {"next": b"1"}


def test_disk_use_is_bounded():
    disk = MemoryDisk(Random(0))
    store = PartStore(disk)
    for number in range(100):
        store.save_parts(build_parts(number))
    assert sum(map(len, disk.copy_files().values())) < 2 * MANIFEST_FILE_RATIO * MAX_INLINE_BYTES


def test_corrupt_parts_are_not_returned():
    disk = MemoryDisk(Random(0))
    PartStore(disk).save_parts(build_parts(1))
    disk.corrupt_files()
    assert PartStore(disk).load_parts() == {}


def test_manifest_that_a_changed_bit_loses_is_reported_but_an_interrupted_append_is_not():
    disk = MemoryDisk(Random(0))
    store = PartStore(disk)
    for data in (b"first", b"second"):
        store.save_parts({"role": data})
    ((name, data),) = disk.copy_files().items()
    for position in range(len(data)):
        flipped = data[:position] + bytes([data[position] ^ 1]) + data[position + 1 :]
        damaged_names = []
        disk.replace_files({name: data[:position]})
        PartStore(disk, damaged_names.append).load_parts()
        assert damaged_names == [], position
        disk.replace_files({name: flipped})
        parts = PartStore(disk, damaged_names.append).load_parts()
        assert damaged_names == ([] if parts == {"role": b"second"} else [name]), position


def test_unchanged_parts_are_not_written_again():
    disk, constant = MemoryDisk(Random(0)), bytes(MAX_INLINE_BYTES)
    store = PartStore(disk)
    for number in range(20):
        parts = {"constant": constant, f"part {number % 3}": bytes([number])}
        assert store.save_parts(parts)
        assert PartStore(disk).load_parts() == parts
    assert sum(map(len, disk.copy_files().values())) < 2 * MAX_INLINE_BYTES


def test_save_after_a_rollback_of_the_open_file_keeps_no_old_part():
    disk = MemoryDisk(Random(0))
    store = PartStore(disk)
    store.save_parts({"replica": b"old", "role": b"1"})
    ((name, data),) = disk.copy_files().items()
    store.save_parts({"replica": b"new", "role": b"2"})
    disk.truncate(name, len(data))
    assert store.save_parts({"replica": b"new", "role": b"3"})
    assert PartStore(disk).load_parts() == {"replica": b"new", "role": b"3"}
