"""A store's segment files. Each sync and each removal is recorded, for the checker."""

import contextlib
from collections.abc import Callable, Iterator, Sequence, Set
from functools import partial
from typing import NamedTuple

import numpy as np

from orbital_rebalancer.base.arrays import BoolArray, ByteArray, IntArray, Ranges, RecordArray
from orbital_rebalancer.base.ranges import count_tiles, list_tile_ids
from orbital_rebalancer.base.scratch import allocate_transient
from orbital_rebalancer.base.sectors import SECTOR_BYTES, read_sectors
from orbital_rebalancer.records.history import (
    FileDamaged,
    HistoryEvent,
    SegmentRemoved,
    SegmentSynced,
)
from orbital_rebalancer.records.references import (
    REFERENCE,
    REFERENCE_BYTES,
    TileRenderer,
    build_references,
    compute_digests,
    encode_reference,
    identify_references,
)
from orbital_rebalancer.records.store import (
    NEW_REFERENCES_NAME,
    SEGMENTS_PER_EPOCH,
    SegmentAdded,
    get_segment_name,
)
from orbital_rebalancer.records.tiles import (
    CHECKSUM_BYTES,
    identify_records,
    list_id_runs,
    verify_records,
)
from orbital_rebalancer.storage.disk import Disk

_BLOCK_BYTES = 2**18
_SEGMENT_0_NAME = get_segment_name(0)
_SECTOR_REFERENCE_COUNT = 512 // REFERENCE_BYTES
"""In the smallest sector that a disk can lose."""
_MIN_OVERWRITTEN_COUNT = 16
"""Fewer corrupt references in the file's last sector are separate errors, as of corrupt_disk."""


def _find_lost_sectors(references: RecordArray, is_intact: BoolArray) -> BoolArray:
    """Return which references are in a sector that has no intact one."""
    starts = np.arange(0, len(references), _SECTOR_REFERENCE_COUNT)
    counts = np.diff(starts, append=len(references))
    is_zero = ~np.logical_or.reduceat(references != 0, starts)
    is_corrupt = ~np.logical_or.reduceat(is_intact, starts) & (counts >= _MIN_OVERWRITTEN_COUNT)
    return np.repeat(is_zero | is_corrupt, counts)


def _list_parts(segments: IntArray, positions: IntArray) -> list[tuple[int, int, int, int]]:
    """Return the runs of adjacent records, as parts of SegmentFiles.read_tiles."""
    is_first = np.ones(len(segments), bool)
    is_first[1:] = (np.diff(segments) != 0) | (np.diff(positions) != 1)
    (firsts,) = is_first.nonzero()
    columns = segments[firsts], positions[firsts], firsts, np.append(firsts, len(segments))[1:]
    return list(zip(*(column.tolist() for column in columns), strict=True))


class SegmentContents(NamedTuple):
    tile_ids: IntArray
    """Per whole record. Negative if it is corrupt or unreadable."""
    byte_count: int


class ReferenceRepair(NamedTuple):
    is_repaired: bool
    corrupt: Ranges
    """The tiles whose references were read as corrupt, outside of the lost sectors."""


class SegmentFiles:
    """Every method may raise OSError. If render_tiles is given, segment 0 holds references."""

    def __init__(
        self,
        disk: Disk,
        satellite: int,
        record_byte_count: int,
        record_event: Callable[[HistoryEvent], None],
        render_tiles: TileRenderer | None = None,
    ) -> None:
        self._render_tiles = render_tiles
        self.initial_ranges: Ranges = []
        """The tiles of segment 0, in their order."""
        self._disk = disk
        self._satellite = satellite
        self._record_byte_count = record_byte_count
        self._record_event = record_event
        self._last_segment = 0
        self._unsynced_segment: int | None = None
        """The last allocated segment, until its first sync begins."""
        self.block_record_count = max(_BLOCK_BYTES // record_byte_count, 1)
        """How many records to read at a time."""

    def list_segments(self) -> Set[int]:
        return self._disk.list_segments()

    def reserve_segment(self, segment: int) -> None:
        """Never allocate segment or a lower number."""
        self._last_segment = max(self._last_segment, segment)

    def allocate_segment(self, epoch: int) -> int:
        """Return a number of epoch, or a later one, that no file or journal record has had."""
        self.reserve_segment(max(self.list_segments(), default=0))
        self._last_segment = max(self._last_segment + 1, epoch * SEGMENTS_PER_EPOCH)
        self._unsynced_segment = self._last_segment
        return self._last_segment

    def append_records(self, segment: int, records: ByteArray) -> None:
        self._disk.append(get_segment_name(segment), records.reshape(-1).data)

    def holds_references(self, segment: int) -> bool:
        return segment == 0 and self._render_tiles is not None

    def get_row_byte_count(self, segment: int) -> int:
        """Return the size of one tile in segment."""
        return REFERENCE_BYTES if self.holds_references(segment) else self._record_byte_count

    def _read_rows(self, segment: int, position: int, rows: ByteArray) -> None:
        """Fill rows from row position on. Those that the file lacks are zero, and so corrupt."""
        read, size = partial(self._disk.read_into, get_segment_name(segment)), rows.shape[1]
        count = read_sectors(read, position * size, rows.data.cast("B")).byte_count // size
        if count < len(rows):
            rows[count:] = 0

    def read_tiles(
        self, tile_ids: IntArray, parts: Sequence[tuple[int, int, int, int]]
    ) -> tuple[ByteArray, BoolArray]:
        """Return the records of tile_ids, and which of them are intact.

        Each part is (segment, position in it, first index, stop index) of a run of tile_ids.
        """
        references = np.zeros(len(tile_ids), REFERENCE)
        rows, stored_parts = references.view(np.uint8).reshape(-1, REFERENCE_BYTES), []
        for segment, position, first, stop in parts:
            if self.holds_references(segment):
                self._read_rows(segment, position, rows[first:stop])
            else:
                stored_parts.append((segment, position, first, stop))
        (referenced,) = references.nonzero()
        if len(referenced) == len(tile_ids) > 0:
            return self._resolve_references(tile_ids, references)
        size, is_intact = self._record_byte_count, np.zeros(len(tile_ids), bool)
        records = allocate_transient(len(tile_ids) * size).reshape(-1, size)
        for segment, position, first, stop in stored_parts:
            self._read_rows(segment, position, records[first:stop])
            is_intact[first:stop] = True
        is_intact &= verify_records(records, tile_ids)
        if len(referenced):
            resolved = self._resolve_references(tile_ids[referenced], references[referenced])
            records[referenced], is_intact[referenced] = resolved
        return records, is_intact

    def read_referenced_tile(self, tile_id: int, position: int) -> tuple[ByteArray, bool]:
        """Like read_tiles for one tile of segment 0, with a third of its array operations."""
        assert self._render_tiles is not None
        reference, read = bytearray(REFERENCE_BYTES), partial(self._disk.read_into, _SEGMENT_0_NAME)
        result = read_sectors(read, position * REFERENCE_BYTES, memoryview(reference))
        record = self._render_tiles(np.array([tile_id]))
        expected = encode_reference(tile_id, record[0, :-CHECKSUM_BYTES])
        return record, result.byte_count == REFERENCE_BYTES and reference == expected

    def _resolve_references(
        self, tile_ids: IntArray, references: RecordArray
    ) -> tuple[ByteArray, BoolArray]:
        """Return the records of tile_ids, and whether references name exactly these pixels."""
        assert self._render_tiles is not None
        records = self._render_tiles(tile_ids)
        digests = compute_digests(records[:, :-CHECKSUM_BYTES])
        return records, build_references(tile_ids, digests) == references

    def verify_tiles(
        self, tile_ids: IntArray, segments: IntArray, positions: IntArray, must_render: bool
    ) -> BoolArray:
        """Return which of tile_ids are intact at their positions of the ascending segments.

        Unless must_render, a reference is not compared with its pixels.
        """
        is_intact = np.ones(len(tile_ids), bool)
        count = np.count_nonzero(segments == 0) if self.holds_references(0) else 0
        for _, position, first, stop in _list_parts(segments[:count], positions[:count]):
            is_intact[first:stop] = self.verify_references(position, tile_ids[first:stop])
        rows = np.flatnonzero(is_intact) if must_render else np.arange(count, len(tile_ids))
        for start in range(0, len(rows), self.block_record_count):
            block = rows[start : start + self.block_record_count]
            parts = _list_parts(segments[block], positions[block])
            is_intact[block] = self.read_tiles(tile_ids[block], parts)[1]
        return is_intact

    def verify_references(self, position: int, tile_ids: IntArray) -> BoolArray:
        """Return which references from position on imply tile_ids. This renders no tile."""
        rows = np.empty((len(tile_ids), REFERENCE_BYTES), np.uint8)
        self._read_rows(0, position, rows)
        return np.asarray(identify_references(rows.view(REFERENCE)) == tile_ids)

    def repair_references(self) -> ReferenceRepair:
        """Compute the references of each lost sector again.

        A sector holds hundreds of references, whose pixels are still in the data set. A file that
        is cut, or readable without any intact reference, is no longer this store's, and stays so.
        """
        corrupt: Ranges = []
        with contextlib.suppress(OSError):  # The tiles are then set aside.
            references, corrupt = self._build_repaired_references()
            if references is not None:
                self._record_event(FileDamaged(self._satellite, _SEGMENT_0_NAME))
                if NEW_REFERENCES_NAME in self._disk.list_files():
                    self._disk.remove(NEW_REFERENCES_NAME)
                self._disk.append(NEW_REFERENCES_NAME, references.tobytes())
                self._disk.sync_file(NEW_REFERENCES_NAME)
                self._disk.rename(NEW_REFERENCES_NAME, _SEGMENT_0_NAME)
                self._disk.sync_directory()
                return ReferenceRepair(True, corrupt)
        return ReferenceRepair(False, corrupt)

    def _build_repaired_references(self) -> tuple[RecordArray | None, Ranges]:
        """Return the new content of segment 0, if any, and ReferenceRepair.corrupt."""
        tile_ids = list_tile_ids([(0, 0), *self.initial_ranges])
        if self._render_tiles is None or not 0 < len(tile_ids) == self.count_records(0):
            return None, []
        references = np.zeros(len(tile_ids), REFERENCE)
        read = partial(self._disk.read_into, _SEGMENT_0_NAME)
        has_errors = read_sectors(read, 0, references.data.cast("B")).has_errors
        is_intact = identify_references(references) == tile_ids
        is_lost = _find_lost_sectors(references, is_intact)
        rows, corrupt = np.flatnonzero(is_lost), list_id_runs(tile_ids[~(is_intact | is_lost)])
        is_one_bad_sector = has_errors and references.nbytes <= SECTOR_BYTES
        if not (len(rows) and (is_intact.any() or is_one_bad_sector)):
            return None, corrupt
        for block in np.array_split(rows, -(-len(rows) // self.block_record_count)):
            digests = compute_digests(self._render_tiles(tile_ids[block])[:, :-CHECKSUM_BYTES])
            references[block] = build_references(tile_ids[block], digests)
        return references, corrupt

    def _read_blocks(self, segment: int, record_count: int) -> Iterator[tuple[slice, ByteArray]]:
        """Yield the first record_count records. A corrupt reference gives a corrupt record."""
        size, initial_ids = self._record_byte_count, None
        if self.holds_references(segment):
            initial_ids = list_tile_ids([(0, 0), *self.initial_ranges])[:record_count]
            record_count = len(initial_ids)
        for start in range(0, record_count, self.block_record_count):
            count = min(self.block_record_count, record_count - start)
            rows = slice(start, start + count)
            if initial_ids is None:
                records = allocate_transient(count * size).reshape(count, size)
                self._read_rows(segment, start, records)
            else:
                records, is_intact = self.read_tiles(initial_ids[rows], [(0, start, 0, count)])
                records[~is_intact] = 0
            yield rows, records

    def identify_tiles(self, segment: int) -> SegmentContents:
        """Read segment without the help of an index."""
        byte_count = self._disk.get_size(get_segment_name(segment))
        tile_ids = np.full(byte_count // self.get_row_byte_count(segment), -1)
        for rows, records in self._read_blocks(segment, len(tile_ids)):
            tile_ids[rows] = identify_records(records)
        return SegmentContents(tile_ids, byte_count)

    def copy_records(self, source: int, target: int, positions: IntArray) -> None:
        """Append the records of source at the ascending positions to target."""
        for rows, records in self._read_blocks(source, int(positions[-1]) + 1):
            first, stop = positions.searchsorted((rows.start, rows.stop))
            if first < stop:
                self.append_records(target, records[positions[first:stop] - rows.start])

    def rewrite_segment(self, segment: int) -> None:
        self._disk.rewrite_file(get_segment_name(segment))

    def count_records(self, segment: int) -> int:
        return self._disk.get_size(get_segment_name(segment)) // self.get_row_byte_count(segment)

    def sync_segment(self, record: SegmentAdded) -> bool:
        """Make record.segment durable, and return whether it reads back as record describes it.

        If record.is_in_place, the file may have any bytes at the other positions.
        """
        segment = record.segment
        if segment == self._unsynced_segment:
            self._unsynced_segment = None
        self._disk.sync_file(get_segment_name(segment))
        self._disk.sync_directory()
        tile_ids, byte_count = self.identify_tiles(segment)
        ranges = list_id_runs(tile_ids[tile_ids >= 0])
        self._record_event(SegmentSynced(self._satellite, segment, ranges, byte_count))
        has_other_bytes = byte_count > count_tiles(record.ranges) * self._record_byte_count
        return (record.is_in_place or not has_other_bytes) and all(
            np.array_equal(tile_ids[position : position + stop - first], np.arange(first, stop))
            for first, stop, position in record.list_extents()
        )

    def remove_segment(self, segment: int, intact_ranges: Ranges | None = None) -> None:
        if segment == self._unsynced_segment and intact_ranges is None:
            intact_ranges = []  # its number may be that of a segment that a disk fault removed
        self._record_event(SegmentRemoved(self._satellite, segment, intact_ranges))
        self._disk.remove(get_segment_name(segment))
