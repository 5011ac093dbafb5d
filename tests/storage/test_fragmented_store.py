"""A store that has gained a segment in each of many epochs."""

import contextlib
import os
from functools import partial
from unittest import mock

import numpy as np
import pytest
from support.operation_counts import count_executed_lines

from orbital_rebalancer.base.ranges import RangeSet, subtract_ranges, unite_ranges
from orbital_rebalancer.records.history import DiskDamaged
from orbital_rebalancer.records.store import (
    SEGMENTS_PER_EPOCH,
    Account,
    TransferBuffer,
    get_segment_name,
)
from orbital_rebalancer.records.tiles import compute_checksums, get_stored_checksums
from orbital_rebalancer.storage.disk import DirectoryDisk
from orbital_rebalancer.storage.tile_store import TileStore

RECORD_BYTE_COUNT, TILES_PER_EPOCH = 24, 8
RECORDS = np.random.default_rng(0).integers(256, size=(2000, RECORD_BYTE_COUNT), dtype=np.uint8)
get_stored_checksums(RECORDS)[:] = compute_checksums(RECORDS, np.arange(len(RECORDS)))


class GrowingStore:
    """In each epoch it receives three separate tiles, and releases one of the previous epoch."""

    def __init__(self, disk, directory):
        self.directory, self.events, self.epoch = directory, [], 0
        self.owned = RangeSet.from_ranges([])
        self.store = TileStore(disk, 0, RECORD_BYTE_COUNT, self.events.append)
        self.store.recover([], must_verify=True)

    def run_epochs(self, count):
        store = self.store
        for _ in range(count):
            self.epoch += 1
            assert store.save_account(Account(1, self.epoch, b"", 0.0, 0.0, {}))
            store.reconcile_ownership(self.owned, self.epoch - 1)
            tile_ids = [TILES_PER_EPOCH * self.epoch + offset for offset in (0, 2, 4)]
            for tile_id in tile_ids:
                assert store.stage_tiles(self.epoch, tile_id, RECORDS[[tile_id]], len(RECORDS))
            store.sync_tiles()
            self.owned = unite_ranges(self.owned, [(key, key + 1) for key in tile_ids[:2]])

    def get_path(self, epoch):
        return self.directory / get_segment_name(epoch * SEGMENTS_PER_EPOCH)

    def list_tiles(self, epoch):
        return self.owned[2 * epoch - 2 : 2 * epoch]

    def list_lost_tiles(self):
        return subtract_ranges(self.owned, self.store.held)


@pytest.fixture
def growing(tmp_path, monkeypatch):
    for name in "fsync", "fdatasync":
        monkeypatch.setattr(os, name, lambda descriptor: None)
    with contextlib.closing(DirectoryDisk(tmp_path)) as disk:
        yield GrowingStore(disk, tmp_path)


@pytest.fixture
def old(growing):
    """It has just compared all of its files, so the next periodic scan is five checks away."""
    growing.run_epochs(5 * DirectoryDisk.SCANNED_FILES_PER_CHECK)
    (growing.directory / "other").touch()
    assert growing.store.verify_disk()
    return growing


def test_work_of_an_epoch_does_not_grow_with_the_segments(growing):
    """The lines include each stat, and each name that is listed."""
    growing.run_epochs(20)
    early_count = count_executed_lines(partial(growing.run_epochs, 20))
    growing.run_epochs(180)
    assert count_executed_lines(partial(growing.run_epochs, 20)) < 1.3 * early_count
    assert not growing.list_lost_tiles()


def test_recovery_is_linear_in_the_journal(growing):
    counts = []
    for epoch_count in 50, 150:
        growing.run_epochs(epoch_count)
        counts.append(count_executed_lines(partial(growing.store.recover, [], must_verify=True)))
        assert not growing.list_lost_tiles()
    assert counts[1] < 4.4 * counts[0]


def test_recovery_opens_each_segment_once(growing, monkeypatch):
    """The ids of a segment's tiles are far apart, as those of several classes are."""
    for epoch in range(1, 101):
        for tile_id in range(2 * epoch, len(RECORDS), 400):
            assert growing.store.stage_tiles(epoch, tile_id, RECORDS[[tile_id]])
        growing.store.sync_tiles()
    held, open_file = growing.store.held, mock.Mock(wraps=os.open)
    monkeypatch.setattr(os, "open", open_file)
    growing.store.recover([], must_verify=True)
    assert growing.store.held == held
    assert sum(str(call.args[0]).endswith(".tiles") for call in open_file.mock_calls) == 100


def truncate_file(path):
    os.truncate(path, 0)


def replace_file(path):
    (other_path := path.with_name("other")).write_bytes(bytes(path.stat().st_size))
    other_path.replace(path)


@pytest.mark.parametrize("damage_file", [os.unlink, replace_file])
@pytest.mark.parametrize("has_own_change", [False, True])
def test_next_check_finds_a_removed_or_replaced_segment(old, damage_file, has_own_change):
    old.store.test_disk()
    damage_file(old.get_path(3))
    if has_own_change:
        old.store.test_disk()
    assert not old.store.verify_disk()
    assert old.list_lost_tiles() == old.list_tiles(3)


def test_next_check_finds_a_truncated_journal(old):
    truncate_file(old.directory / "journal-v1")
    assert not old.store.verify_disk()
    assert not old.list_lost_tiles()


def test_truncated_segment_is_found_when_it_is_read(old):
    truncate_file(old.get_path(3))
    assert old.store.read_tiles(old.list_tiles(3)[:1]) is None
    assert old.list_lost_tiles() == old.list_tiles(3)
    assert DiskDamaged(0, "replaced") in old.events


@pytest.mark.parametrize("is_buffer_new", [False, True])
def test_truncated_segment_is_found_before_a_receipt_for_its_tiles(old, is_buffer_new):
    buffer = TransferBuffer(received=[(1, 0, *old.list_tiles(3)[0])])
    if not is_buffer_new:
        old.store.sync_tiles(buffer)
    truncate_file(old.get_path(3))
    old.store.sync_tiles(buffer if is_buffer_new else None)
    assert old.list_lost_tiles() == old.list_tiles(3)


def test_truncated_segment_that_is_never_read_is_found_by_the_periodic_scan(old):
    truncate_file(old.get_path(3))
    old.run_epochs(3)
    assert old.list_lost_tiles() == old.list_tiles(3)


def test_segment_that_another_program_copies_back_is_indexed_at_the_next_plan(old):
    path = old.get_path(3)
    data = path.read_bytes()
    path.unlink()
    old.run_epochs(1)
    path.with_name(get_segment_name(4 * SEGMENTS_PER_EPOCH + 1)).write_bytes(data)
    old.run_epochs(1)
    assert not old.list_lost_tiles()


def test_every_check_scans_a_directory_whose_time_cannot_be_set(old, monkeypatch):
    def refuse_change(*arguments, **options):
        raise PermissionError

    monkeypatch.setattr(os, "utime", refuse_change)
    old.run_epochs(1)
    truncate_file(old.get_path(3))
    assert not old.store.verify_disk()
