"""Damage to a segment of references destroys exactly their tiles, for the store and the checker."""

import errno
import os

import numpy as np
import pytest
from support.damaged_stores import corrupt_during_read

from orbital_rebalancer.base.ranges import merge_ranges
from orbital_rebalancer.base.sectors import SECTOR_BYTES
from orbital_rebalancer.checker.tiles.stores import DirectoryFiles, StoreFormat, verify_store
from orbital_rebalancer.records.history import FileDamaged
from orbital_rebalancer.records.references import build_references, compute_digests
from orbital_rebalancer.records.store import JOURNAL_NAME, Account
from orbital_rebalancer.records.tiles import compute_checksums, get_stored_checksums, list_id_runs
from orbital_rebalancer.storage.disk import DirectoryDisk
from orbital_rebalancer.storage.tile_store import TileStore

RECORD_BYTE_COUNT = 64
RECORDS = np.random.default_rng(0).integers(256, size=(100, RECORD_BYTE_COUNT), dtype=np.uint8)
RECORDS[7] = 0
get_stored_checksums(RECORDS)[:] = compute_checksums(RECORDS, np.arange(100))
REFERENCES = build_references(np.arange(100), compute_digests(RECORDS[:, :-8]))
INITIAL_RANGES, CLASS_OFFSETS = [(0, 20), (40, 60)], [0, 30, 50, 100]
INITIAL_IDS = np.r_[0:20, 40:60]
SEGMENT = REFERENCES[INITIAL_IDS].tobytes()


def build_store(directory, records):
    disk, render_tiles = DirectoryDisk(directory), records.__getitem__
    return TileStore(disk, 0, RECORD_BYTE_COUNT, lambda event: None, render_tiles=render_tiles)


def open_store(directory, must_verify=True, records=RECORDS):
    store = build_store(directory, records)
    store.recover(INITIAL_RANGES, must_verify)
    return store


def list_pieces(directory):
    files = DirectoryFiles(directory)
    return verify_store(
        files, INITIAL_RANGES, CLASS_OFFSETS, StoreFormat(RECORD_BYTE_COUNT, True), None
    )[0]


def begin_epoch(store, epoch, owned=INITIAL_RANGES):
    assert store.save_account(Account(1, epoch, b"", 0.0, 0.0, {}))
    store.reconcile_ownership(owned, epoch - 1)


def assert_intact_tiles(directory, store, expected):
    pieces = list_pieces(directory)
    assert store.held == merge_ranges(piece[:2] for piece in pieces) == expected
    assert all(total == REFERENCES[first:stop].sum() for first, stop, total in pieces)
    if expected:
        records = np.concatenate([RECORDS[first:stop] for first, stop in expected])
        assert np.array_equal(store.read_tiles(expected), records)


DAMAGED_SEGMENTS = {
    "intact": (SEGMENT, INITIAL_RANGES),
    "zeroed": (bytes(len(SEGMENT)), []),
    "ones": (b"\xff" * len(SEGMENT), []),
    "hole": (SEGMENT[:40] + bytes(40) + SEGMENT[80:], [(0, 5), (10, 20), (40, 60)]),
    "empty": (b"", []),
    "truncated": (SEGMENT[:207], [(0, 20), (40, 45)]),
    "shifted": (SEGMENT[8:], []),
    "extended": (SEGMENT + REFERENCES[60:].tobytes(), INITIAL_RANGES),
    "of_another_satellite": (REFERENCES[60:].tobytes(), []),
}


@pytest.mark.parametrize("is_running", [False, True])
@pytest.mark.parametrize("name", DAMAGED_SEGMENTS)
def test_damaged_references_lose_exactly_their_tiles(tmp_path, name, is_running):
    content, expected = DAMAGED_SEGMENTS[name]
    (path := tmp_path / "segment-0.tiles").write_bytes(SEGMENT)
    store = open_store(tmp_path)
    path.write_bytes(content)
    if is_running:
        assert (store.read_tiles(INITIAL_RANGES) is None) == (expected != INITIAL_RANGES)
    else:
        store = open_store(tmp_path)
    for epoch in (1, 2):
        begin_epoch(store, epoch)
        assert_intact_tiles(tmp_path, store, expected)
    path.write_bytes(SEGMENT)
    begin_epoch(store, 3)
    assert_intact_tiles(tmp_path, store, INITIAL_RANGES)


def test_a_deleted_segment_is_not_rendered_again(tmp_path):
    store = open_store(tmp_path, must_verify=False)
    assert store.read_tiles([(3, 4)]) is None
    assert_intact_tiles(tmp_path, open_store(tmp_path), [])


@pytest.mark.parametrize("tile_id", [0, 7])
def test_each_bit_of_a_reference_belongs_to_one_tile(tmp_path, tile_id):
    for bit in range(64):
        references = REFERENCES[INITIAL_IDS]
        references[tile_id] ^= np.uint64(1 << bit)
        references.tofile(tmp_path / "segment-0.tiles")
        expected = list_id_runs(INITIAL_IDS[tile_id != INITIAL_IDS])
        assert_intact_tiles(tmp_path, store := open_store(tmp_path), expected)
        store.disk.close()


def test_a_tile_whose_image_has_changed_is_not_returned(tmp_path):
    (tmp_path / "segment-0.tiles").write_bytes(SEGMENT)
    records = RECORDS.copy()
    records[5, 0] ^= 1
    get_stored_checksums(records)[:] = compute_checksums(records, np.arange(100))
    store = open_store(tmp_path, records=records)
    assert store.read_tiles([(4, 7)]) is None
    begin_epoch(store, 1)
    assert store.held == [(0, 5), (6, 20), (40, 60)]


def test_received_tiles_are_stored_as_records_and_count_as_their_references(tmp_path):
    (tmp_path / "segment-0.tiles").write_bytes(SEGMENT)
    store = open_store(tmp_path)
    assert store.stage_tiles(1, 20, RECORDS[20:35])
    store.sync_tiles()
    assert (tmp_path / "segment-1000.tiles").read_bytes() == RECORDS[20:35].tobytes()
    assert_intact_tiles(tmp_path, store, [(0, 35), (40, 60)])
    assert [piece[:2] for piece in sorted(list_pieces(tmp_path))] == [
        (0, 20), (20, 30), (30, 35), (40, 50), (50, 60),
    ]  # fmt: skip


def test_each_pixel_of_a_received_tile_changes_its_sum_despite_a_valid_checksum(tmp_path):
    for position in range(RECORD_BYTE_COUNT - 8):
        record = RECORDS[25:26].copy()
        record[0, position] ^= 0x80
        get_stored_checksums(record)[:] = compute_checksums(record, np.array([25]))
        record.tofile(tmp_path / "segment-1000.tiles")
        ((first, stop, total),) = list_pieces(tmp_path)
        assert (first, stop) == (25, 26)
        assert total != REFERENCES[25]


def test_an_unindexed_segment_of_references_yields_only_its_intact_tiles(tmp_path):
    """Segment 0 leaves the index once newer copies supersede it, but stays while they are lost."""
    (path := tmp_path / "segment-0.tiles").write_bytes(bytes(len(SEGMENT)))
    store = open_store(tmp_path)
    for first, stop in INITIAL_RANGES:
        assert store.stage_tiles(1, first, RECORDS[first:stop])
    store.sync_tiles()
    (tmp_path / "segment-1000.tiles").unlink()
    path.write_bytes(SEGMENT[:80] + bytes(80) + SEGMENT[160:])
    store = open_store(tmp_path)
    begin_epoch(store, 2)
    assert (tmp_path / JOURNAL_NAME).exists()
    assert_intact_tiles(tmp_path, store, [(0, 10), (40, 60)])


def write_large_segment(directory, tile_count):
    """Return the records and the references of the tiles [0, tile_count)."""
    records = np.random.default_rng(1).integers(
        256, size=(tile_count, RECORD_BYTE_COUNT), dtype="u1"
    )
    tile_ids = np.arange(tile_count)
    get_stored_checksums(records)[:] = compute_checksums(records, tile_ids)
    references = build_references(tile_ids, compute_digests(records[:, :-8]))
    references.tofile(directory / "segment-0.tiles")
    return records, references


def make_sector_unreadable(monkeypatch, path, sector):
    preadv, inode = os.preadv, path.stat().st_ino
    path.with_name("link").hardlink_to(path)  # No new file gets the inode.

    def read_buffers(descriptor, buffers, position):
        """As on Linux, a read is first short, and then fails."""
        if os.fstat(descriptor).st_ino != inode:
            return preadv(descriptor, buffers, position)
        if position // SECTOR_BYTES == sector:
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        limit = sector * SECTOR_BYTES - position if position < sector * SECTOR_BYTES else None
        return preadv(descriptor, [buffers[0][:limit]], position)

    monkeypatch.setattr(os, "preadv", read_buffers)


def verify_large_store(directory, tile_count):
    store_format, ranges = StoreFormat(RECORD_BYTE_COUNT, True), [(0, tile_count)]
    return verify_store(DirectoryFiles(directory), ranges, [0, tile_count], store_format, None)


@pytest.mark.parametrize("is_running", [False, True])
@pytest.mark.parametrize(
    ("tile_count", "sector", "content"),
    [
        *((1300, sector, content) for sector in range(3) for content in (None, b"\0", b"\xa5")),
        (300, 0, None),
        (1025, 2, b"\0"),
    ],
)
def test_a_bad_sector_costs_no_tile(tmp_path, monkeypatch, tile_count, sector, content, is_running):
    """A content of None is unreadable."""
    (records, references), events = write_large_segment(tmp_path, tile_count), []
    path, everything = tmp_path / "segment-0.tiles", [(0, tile_count)]
    disk, render_tiles = DirectoryDisk(tmp_path), records.__getitem__
    store = TileStore(disk, 0, RECORD_BYTE_COUNT, events.append, render_tiles=render_tiles)
    store.recover(everything, must_verify=True)
    if content is None:
        make_sector_unreadable(monkeypatch, path, sector)
    else:
        with path.open("r+b") as file:
            offset = file.seek(sector * SECTOR_BYTES)
            file.write(content * min(SECTOR_BYTES, references.nbytes - offset))
    if not is_running:
        store.recover(everything, must_verify=True)
    assert np.array_equal(store.read_tiles(everything), records)
    assert store.held == everything
    assert store.verify_disk()
    assert FileDamaged(0, path.name) in events
    pieces, evidence = verify_large_store(tmp_path, tile_count)
    assert pieces == [(0, tile_count, references.sum())]
    assert not evidence.has_bad_tiles


@pytest.mark.parametrize("sector", [0, 1, 2])
def test_a_bad_sector_of_a_full_disk_costs_only_its_tiles(tmp_path, monkeypatch, sector):
    records, _ = write_large_segment(tmp_path, 1300)
    make_sector_unreadable(monkeypatch, tmp_path / "segment-0.tiles", sector)
    store, everything = build_store(tmp_path, records), [(0, len(records))]
    store.recover(everything, must_verify=False)
    store.disk.is_full = True
    assert store.read_tiles(everything) is None
    pieces, evidence = verify_large_store(tmp_path, len(records))
    tile_ids = np.arange(len(records))
    expected = list_id_runs(tile_ids[tile_ids // 512 != sector])
    assert store.held == [piece[:2] for piece in pieces] == expected
    assert evidence.has_bad_tiles


@pytest.mark.parametrize("is_running", [False, True])
@pytest.mark.parametrize("has_lost_sector", [False, True])
def test_reference_that_is_corrupted_during_a_repair_is_set_aside(
    tmp_path, monkeypatch, is_running, has_lost_sector
):
    records, references = write_large_segment(tmp_path, 200)
    path, everything = tmp_path / "segment-0.tiles", [(0, 200)]
    store = build_store(tmp_path, records)
    store.recover(everything, must_verify=True)
    references[: 64 if has_lost_sector else 1] = 0
    references.tofile(path)
    corrupt_during_read(monkeypatch, store, path, 150 * 8, read_index=0 if is_running else 1)
    if is_running:
        assert (store.read_tiles([(0, 1)]) is not None) == has_lost_sector
    else:
        store.recover(everything, must_verify=True)
    assert store.held == [(0 if has_lost_sector else 1, 150), (151, 200)]


def test_corrupt_reference_does_not_set_aside_the_newer_copy_of_its_tile(tmp_path):
    references = REFERENCES[INITIAL_IDS]
    references[3] ^= np.uint64(1)
    references.tofile(path := tmp_path / "segment-0.tiles")
    store = open_store(tmp_path)
    assert store.stage_tiles(1, 3, RECORDS[3:4])
    store.sync_tiles()
    references[5] ^= np.uint64(1)
    references.tofile(path)
    assert store.read_tiles([(5, 6)]) is None
    assert store.held == [(0, 5), (6, 20), (40, 60)]
