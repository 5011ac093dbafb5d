"""Damage costs only the tiles that it touches, and only a release removes tile bytes."""

import contextlib
import errno
import os
from itertools import count
from pathlib import Path
from random import Random

import numpy as np
import pytest
from support.damaged_stores import (
    RECORD_BYTE_COUNT,
    RECORDS,
    SECTOR_BYTES,
    corrupt_during_read,
    reject_segment_appends,
)

from orbital_rebalancer.base.ranges import subtract_ranges
from orbital_rebalancer.checker.tiles.stores import DirectoryFiles, StoreFormat, verify_store
from orbital_rebalancer.records.store import JOURNAL_NAME, Account, find_frames
from orbital_rebalancer.records.tiles import get_stored_checksums
from orbital_rebalancer.simulation.memory_disk import MemoryDisk
from orbital_rebalancer.simulation.nodes import SimulatedCrashError
from orbital_rebalancer.storage.disk import DirectoryDisk
from orbital_rebalancer.storage.tile_store import TileStore

INITIAL_RANGES = [(0, 300)]
RECEIVED_RANGES = [(340, 350), (310, 320)]
OWNED = [(0, 300), (310, 320), (340, 350)]
CLASS_OFFSETS = [0, 345, 400]


def open_store(disk):
    store = TileStore(disk, 0, RECORD_BYTE_COUNT, lambda event: None)
    store.recover(INITIAL_RANGES, must_verify=True)
    return store


def begin_epoch(store, epoch, owned=OWNED):
    is_saved = store.save_account(Account(1, epoch, b"", 0.0, 0.0, {}))
    store.reconcile_ownership(owned, epoch - 1)
    return is_saved


def stage_ranges(store, epoch, ranges):
    for first, stop in ranges:
        assert store.stage_tiles(epoch, first, RECORDS[first:stop])


def receive_tiles(disk):
    """Return a store that has received RECEIVED_RANGES in epoch 1, and has begun epoch 2."""
    store = open_store(disk)
    begin_epoch(store, 1)
    stage_ranges(store, 1, RECEIVED_RANGES)
    store.sync_tiles()
    begin_epoch(store, 2)
    return store


def assert_holds(store, expected):
    assert store.held == expected
    for first, stop in expected:
        assert np.array_equal(store.read_tiles([(first, stop)]), RECORDS[first:stop])


def list_verified(directory):
    files = DirectoryFiles(directory)
    pieces, _ = verify_store(
        files, INITIAL_RANGES, CLASS_OFFSETS, StoreFormat(RECORD_BYTE_COUNT), None
    )
    for first, stop, total in pieces:
        assert total == get_stored_checksums(RECORDS[first:stop]).sum()
        assert not first < CLASS_OFFSETS[1] < stop
    return subtract_ranges(
        [(0, 400)], subtract_ranges([(0, 400)], sorted(row[:2] for row in pieces))
    )


def find_received_segment(directory):
    (path,) = directory.glob("segment-[1-9]*.tiles")
    return path


def invert_byte(path, position):
    with path.open("r+b") as file:
        os.pwrite(file.fileno(), bytes([path.read_bytes()[position] ^ 0xFF]), position)


@pytest.fixture
def disk(tmp_path):
    (tmp_path / "segment-0.tiles").write_bytes(RECORDS[:300].tobytes())
    with contextlib.closing(DirectoryDisk(tmp_path)) as disk:
        yield disk


@pytest.fixture
def bad_extents(monkeypatch):
    """By inode, the bytes at which reads fail as on Linux: first short, and then with EIO."""
    extents, preadv = {}, os.preadv

    def read_buffers(descriptor, buffers, position):
        first, stop = extents.get(os.fstat(descriptor).st_ino, (0, 0))
        if first <= position < stop:
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        limit = first - position if position < first else None
        return preadv(descriptor, [buffers[0][:limit]], position)

    monkeypatch.setattr(os, "preadv", read_buffers)
    return extents


@pytest.mark.parametrize("restarts", [False, True])
def test_tiles_return_after_a_read_outage(disk, tmp_path, bad_extents, restarts):
    store = receive_tiles(disk)
    bad_extents |= {path.stat().st_ino: (0, 2**40) for path in tmp_path.iterdir()}
    if restarts:
        store = open_store(disk)
    else:
        assert store.read_tiles(OWNED) is None
    begin_epoch(store, 3)
    assert store.held == []
    bad_extents.clear()
    begin_epoch(store, 4)
    assert_holds(store, OWNED)
    assert_holds(open_store(disk), OWNED)


def test_tile_returns_when_its_checksum_matches_again(disk, tmp_path):
    store = receive_tiles(disk)
    for row in range(20):
        invert_byte(find_received_segment(tmp_path), row * RECORD_BYTE_COUNT)
    assert store.read_tiles(OWNED) is None
    begin_epoch(store, 3)
    assert store.held == INITIAL_RANGES
    invert_byte(find_received_segment(tmp_path), 0)
    begin_epoch(store, 4)
    assert_holds(store, [(0, 300), (340, 341)])


def test_damage_is_set_aside_whatever_the_order_of_the_ranges(disk, tmp_path):
    store = receive_tiles(disk)
    for tile_id in (1, 100, 200):
        invert_byte(tmp_path / "segment-0.tiles", tile_id * RECORD_BYTE_COUNT)
    assert store.read_tiles([(200, 210), (100, 110), (0, 10)]) is None
    assert_holds(store, subtract_ranges(OWNED, [(1, 2), (100, 101), (200, 201)]))


def test_release_removes_tiles_that_are_set_aside(disk, tmp_path):
    store = receive_tiles(disk)
    invert_byte(find_received_segment(tmp_path), 0)
    assert store.read_tiles(OWNED) is None
    begin_epoch(store, 3, INITIAL_RANGES)
    assert sorted(disk.list_files()) == [JOURNAL_NAME, "segment-0.tiles"]


@pytest.mark.parametrize("sector", [0, 25, 64, 74])
def test_bad_sector_costs_only_its_tiles(disk, tmp_path, bad_extents, sector):
    store, first = receive_tiles(disk), sector * SECTOR_BYTES
    bad_extents[(tmp_path / "segment-0.tiles").stat().st_ino] = (first, first + SECTOR_BYTES)
    expected = subtract_ranges(OWNED, [(4 * sector, 4 * sector + 4)])
    assert store.read_tiles(OWNED) is None
    assert_holds(store, expected)
    assert_holds(open_store(disk), expected)
    assert list_verified(tmp_path) == expected


@pytest.mark.parametrize("sector", [0, 1, 2])
def test_bad_journal_sector_costs_no_tile(disk, tmp_path, bad_extents, sector):
    store, path = receive_tiles(disk), tmp_path / JOURNAL_NAME
    while path.stat().st_size < 2.5 * SECTOR_BYTES:
        begin_epoch(store, 3)
    with path.open("rb"):  # keeps a new journal from reusing the inode
        bad_extents[path.stat().st_ino] = (sector * SECTOR_BYTES, (sector + 1) * SECTOR_BYTES)
        assert list_verified(tmp_path) == OWNED
        store = open_store(disk)
        assert begin_epoch(store, 4)
        assert_holds(store, OWNED)
        assert_holds(restarted := open_store(disk), OWNED)
    assert restarted.account.epoch == 4


def test_journal_with_an_unwritable_sector_is_replaced(disk, tmp_path, monkeypatch):
    store, write = receive_tiles(disk), os.write
    with (tmp_path / JOURNAL_NAME).open("rb") as journal:

        def write_data(descriptor, data):
            if os.path.sameopenfile(descriptor, journal.fileno()):
                raise OSError(errno.EIO, os.strerror(errno.EIO))
            return write(descriptor, data)

        monkeypatch.setattr(os, "write", write_data)
        assert [begin_epoch(store, epoch) for epoch in (3, 4)] == [False, True]
        monkeypatch.undo()
    assert_holds(open_store(disk), OWNED)


def corrupt_added_frame(path):
    data = path.read_bytes()
    invert_byte(
        path, next(first for first, stop in find_frames(data) if b"added" in data[first:stop])
    )


JOURNAL_DAMAGE = [
    corrupt_added_frame,
    pytest.param(lambda path: os.truncate(path, 10), id="truncate"),
    Path.unlink,
]


@pytest.mark.parametrize("damage_journal", JOURNAL_DAMAGE)
def test_running_store_repairs_its_journal_from_memory(disk, tmp_path, damage_journal):
    store = receive_tiles(disk)
    damage_journal(tmp_path / JOURNAL_NAME)
    store.verify_disk()
    store.scrub_journal()
    assert_holds(store, OWNED)
    assert_holds(restarted := open_store(disk), OWNED)
    assert restarted.account.epoch == 2


@pytest.mark.parametrize("damage_journal", JOURNAL_DAMAGE)
def test_segment_whose_frame_is_lost_is_indexed_again(disk, tmp_path, damage_journal):
    receive_tiles(disk)
    damage_journal(tmp_path / JOURNAL_NAME)
    assert list_verified(tmp_path) == OWNED
    owned = subtract_ranges(OWNED, [(342, 344)])
    begin_epoch(store := open_store(disk), 3, owned)
    assert_holds(store, owned)
    assert_holds(open_store(disk), owned)
    assert find_received_segment(tmp_path).stat().st_size == 18 * RECORD_BYTE_COUNT


@pytest.mark.parametrize("restarts", [False, True])
def test_unindexed_segment_stays_while_a_record_is_unreadable(
    disk, tmp_path, bad_extents, restarts
):
    receive_tiles(disk)
    (tmp_path / JOURNAL_NAME).unlink()
    bad_extents[find_received_segment(tmp_path).stat().st_ino] = (0, SECTOR_BYTES)
    begin_epoch(store := open_store(disk), 3)
    assert_holds(store, subtract_ranges(OWNED, [(340, 344)]))
    begin_epoch(store, 4, subtract_ranges(OWNED, [(310, 320)]))
    bad_extents.clear()
    assert list_verified(tmp_path) == [(0, 300), (340, 350)]
    store = open_store(disk) if restarts else store
    begin_epoch(store, 5)
    assert_holds(store, [(0, 300), (340, 350)])


def test_collecting_an_interrupted_segment_records_no_recovery(disk):
    stage_ranges(open_store(disk), 1, RECEIVED_RANGES)
    events = []
    store = TileStore(disk, 0, RECORD_BYTE_COUNT, events.append)
    store.recover(INITIAL_RANGES, must_verify=True)
    begin_epoch(store, 2, INITIAL_RANGES)
    assert [type(event).__name__ for event in events] == ["Recovered", "Deleted", "SegmentRemoved"]


def test_unindexed_copy_of_an_undecided_epoch_is_not_released(disk, tmp_path):
    receive_tiles(disk)
    (tmp_path / JOURNAL_NAME).unlink()
    store = open_store(disk)
    assert store.save_account(Account(1, 3, b"", 0.0, 0.0, {}))
    store.reconcile_ownership(INITIAL_RANGES, 0)
    assert_holds(store, OWNED)


@pytest.mark.parametrize("seed", range(6))
@pytest.mark.parametrize("restarts", [False, True])
def test_power_loss_during_a_repair_loses_no_tile(seed, restarts):
    for crash_index in count():
        operations = []

        def crash_when_due(operations=operations):
            if operations and operations.pop():
                raise SimulatedCrashError

        disk = MemoryDisk(Random(f"{seed}-{crash_index}"), crash_when_due)
        disk.replace_files({"segment-0.tiles": RECORDS[:300].tobytes()})
        store = receive_tiles(disk)
        disk.replace_files(disk.copy_files() | {JOURNAL_NAME: b""})
        operations += [True] + crash_index * [False]
        with contextlib.suppress(SimulatedCrashError):
            begin_epoch(open_store(disk) if restarts else store, 3)
            break
        disk.lose_power()
        begin_epoch(store := open_store(disk), 4)
        assert_holds(store, OWNED)
    assert crash_index > 10


@pytest.mark.parametrize("has_failing_unlink", [False, True])
def test_segment_number_is_never_reused(disk, tmp_path, monkeypatch, has_failing_unlink):
    def refuse_removal(name):
        raise OSError(errno.EPERM, os.strerror(errno.EPERM), name)

    stage_ranges(open_store(disk), 1, [(360, 365)])
    (tmp_path / "lost+found").mkdir()
    if has_failing_unlink:
        monkeypatch.setattr(disk, "remove", refuse_removal)
    assert_holds(receive_tiles(disk), OWNED)
    assert_holds(open_store(disk), OWNED)


def test_files_of_other_programs_stay_and_may_change(disk, tmp_path):
    (path := tmp_path / "segment-1.tiles.backup").write_bytes(b"1")
    store = receive_tiles(disk)
    path.write_bytes(b"changed")
    assert store.verify_disk()
    begin_epoch(store, 3, INITIAL_RANGES)
    assert path.read_bytes() == b"changed"


def test_segment_that_reads_back_other_bytes_is_not_confirmed(disk, tmp_path):
    store = open_store(disk)
    stage_ranges(store, 1, RECEIVED_RANGES)
    invert_byte(find_received_segment(tmp_path), 0)
    store.sync_tiles()
    assert store.held == INITIAL_RANGES


@pytest.mark.parametrize("byte_count", [0, 100, 3 * RECORD_BYTE_COUNT, 3 * RECORD_BYTE_COUNT + 100])
@pytest.mark.parametrize("kept", [INITIAL_RANGES, [(0, 400)]], ids=["archive", "no archive"])
def test_segment_stays_while_it_is_copied_back(disk, tmp_path, byte_count, kept):
    receive_tiles(disk)
    path = find_received_segment(tmp_path)
    data = path.read_bytes()
    (tmp_path / JOURNAL_NAME).unlink()
    with path.open("wb", 0) as file:
        file.write(data[:byte_count])
        store = open_store(disk)
        store.reconcile_ownership(kept, 2, OWNED)
        file.write(data[byte_count:])
    begin_epoch(store, 4)
    assert_holds(store, OWNED)
    assert not path.exists()
    assert_holds(open_store(disk), OWNED)


def test_recovery_records_the_last_epoch_of_the_journal(disk, tmp_path):
    receive_tiles(disk)
    events = []
    for _ in range(2):
        store = TileStore(disk, 0, RECORD_BYTE_COUNT, events.append, reports_damage=True)
        store.recover(INITIAL_RANGES, must_verify=True)
        (tmp_path / JOURNAL_NAME).unlink(missing_ok=True)
    assert [event.account_epoch for event in events] == [2, 0]


@pytest.mark.parametrize("has_space_later", [False, True])
@pytest.mark.parametrize("is_released_first", [False, True])
@pytest.mark.parametrize("torn_byte_count", [0, 100])
def test_rest_of_a_partly_copied_segment_survives_indexing_in_place(
    disk, tmp_path, monkeypatch, torn_byte_count, is_released_first, has_space_later
):
    receive_tiles(disk)
    path, byte_count = find_received_segment(tmp_path), 10 * RECORD_BYTE_COUNT + torn_byte_count
    data, first_part = path.read_bytes(), RECEIVED_RANGES[:1]
    owned = subtract_ranges(OWNED, first_part) if is_released_first else OWNED
    (tmp_path / JOURNAL_NAME).unlink()
    reject_segment_appends(disk, monkeypatch)
    with path.open("wb", 0) as file:
        file.write(data[:byte_count])
        store = open_store(disk)
        begin_epoch(store, 3)
        assert_holds(store, INITIAL_RANGES + first_part)
        begin_epoch(store, 4, owned)
        file.write(data[byte_count:])
    if has_space_later:
        monkeypatch.undo()
    store = open_store(disk)
    begin_epoch(store, 5, owned)
    assert_holds(store, owned)
    assert_holds(open_store(disk), owned)
    assert list_verified(tmp_path) == owned
    begin_epoch(store, 7, INITIAL_RANGES)
    assert [file.name for file in tmp_path.glob("*.tiles")] == ["segment-0.tiles"]


@pytest.mark.parametrize("tail_byte_count", [0, 100, RECORD_BYTE_COUNT + 100])
def test_segment_without_space_for_a_copy_is_indexed_in_place(
    disk, tmp_path, monkeypatch, tail_byte_count
):
    receive_tiles(disk)
    path = find_received_segment(tmp_path)
    path.write_bytes(path.read_bytes() + bytes(tail_byte_count))
    (tmp_path / JOURNAL_NAME).unlink()
    reject_segment_appends(disk, monkeypatch)
    store = open_store(disk)
    begin_epoch(store, 3)
    assert_holds(store, OWNED)
    assert find_received_segment(tmp_path) == path
    assert_holds(open_store(disk), OWNED)
    assert list_verified(tmp_path) == OWNED


def open_full_store_without_journal(disk, directory, monkeypatch, corrupt_rows):
    receive_tiles(disk)
    for row in corrupt_rows:
        invert_byte(find_received_segment(directory), row * RECORD_BYTE_COUNT)
    (directory / JOURNAL_NAME).unlink()
    reject_segment_appends(disk, monkeypatch)
    begin_epoch(store := open_store(disk), 3)
    return store


@pytest.mark.parametrize(("row", "tile_id"), [(0, 340), (4, 344), (10, 310), (19, 319)])
def test_corrupt_record_costs_one_tile_on_a_full_disk(disk, tmp_path, monkeypatch, row, tile_id):
    store = open_full_store_without_journal(disk, tmp_path, monkeypatch, [row])
    expected = subtract_ranges(OWNED, [(tile_id, tile_id + 1)])
    assert_holds(store, expected)
    assert_holds(store := open_store(disk), expected)
    assert list_verified(tmp_path) == expected
    invert_byte(find_received_segment(tmp_path), row * RECORD_BYTE_COUNT)
    begin_epoch(store, 4)
    assert_holds(store, OWNED)
    assert list_verified(tmp_path) == OWNED


@pytest.mark.parametrize("read_index", [0, 2])
def test_tile_that_is_corrupted_while_its_segment_is_indexed_again_is_set_aside(
    disk, tmp_path, monkeypatch, read_index
):
    """The first read identifies the records, and the third one copies row 4."""
    store = open_full_store_without_journal(disk, tmp_path, monkeypatch, [4])
    invert_byte(path := find_received_segment(tmp_path), 4 * RECORD_BYTE_COUNT)
    monkeypatch.undo()
    corrupt_during_read(monkeypatch, store, path, 2 * RECORD_BYTE_COUNT, read_index)
    begin_epoch(store, 4)
    assert store.held == subtract_ranges(OWNED, [(342, 343)])


def test_second_indexing_in_place_keeps_releases_and_set_aside_tiles(disk, tmp_path, monkeypatch):
    store = open_full_store_without_journal(disk, tmp_path, monkeypatch, [4])
    path, owned = find_received_segment(tmp_path), subtract_ranges(OWNED, [(312, 314)])
    begin_epoch(store, 4, owned)
    for row in (4, 7):
        invert_byte(path, row * RECORD_BYTE_COUNT)
    assert store.read_tiles([(347, 348)]) is None
    begin_epoch(store, 5)
    assert_holds(store, subtract_ranges(owned, [(347, 348)]))
    (tmp_path / JOURNAL_NAME).unlink()
    assert not store.verify_disk()
    invert_byte(path, 7 * RECORD_BYTE_COUNT)
    assert_holds(open_store(disk), owned)
    assert list_verified(tmp_path) == owned


@pytest.mark.parametrize("seed", range(4))
def test_segment_whose_sync_has_failed_is_durable_once_it_is_indexed_in_place(seed):
    faults = []

    def draw_fault(kind):
        return kind in faults and faults.remove(kind) is None

    disk = MemoryDisk(Random(seed), draw_fault=draw_fault)
    disk.replace_files({"segment-0.tiles": RECORDS[:300].tobytes()})
    store = open_store(disk)
    begin_epoch(store, 1)
    stage_ranges(store, 1, RECEIVED_RANGES)
    faults.append("sync_error")
    store.sync_tiles()
    faults.append("short_write")
    store.reconcile_ownership(OWNED, 1)
    assert_holds(store, OWNED)
    disk.lose_power()
    assert_holds(open_store(disk), OWNED)


def test_new_copy_survives_a_truncation_of_the_journal_during_its_sync(disk, tmp_path):
    store, ranges = receive_tiles(disk), [(340, 341)]
    data = (path := find_received_segment(tmp_path)).read_bytes()
    path.write_bytes(bytes([data[0] ^ 1]) + data[1:])
    assert store.read_tiles(ranges) is None
    stage_ranges(store, 2, ranges)
    os.truncate(tmp_path / JOURNAL_NAME, 0)
    store.sync_tiles()
    assert_holds(store, OWNED)
    assert_holds(open_store(disk), OWNED)


def test_superseded_segment_stays_while_its_new_copy_is_corrupt(disk, tmp_path, monkeypatch):
    store, sync_file = receive_tiles(disk), disk.sync_file
    data = (old_path := find_received_segment(tmp_path)).read_bytes()
    old_path.write_bytes(bytes(len(data)))
    assert store.read_tiles(RECEIVED_RANGES) is None
    stage_ranges(store, 2, RECEIVED_RANGES)
    old_path.write_bytes(data)

    def corrupt_at_journal_sync(name):
        if name == JOURNAL_NAME:
            (tmp_path / "segment-2000.tiles").write_bytes(bytes([data[0] ^ 1]) + data[1:])
        sync_file(name)

    monkeypatch.setattr(disk, "sync_file", corrupt_at_journal_sync)
    os.truncate(tmp_path / JOURNAL_NAME, 0)
    store.sync_tiles()
    monkeypatch.undo()
    assert store.held == subtract_ranges(OWNED, [(340, 341)])
    begin_epoch(store, 3)
    assert_holds(store, OWNED)
    assert not old_path.exists()
