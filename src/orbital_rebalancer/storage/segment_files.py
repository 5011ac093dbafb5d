"""A store's segment files. Each sync and each removal is recorded, for the checker."""

from collections.abc import Callable, Iterator
from functools import partial
from typing import NamedTuple

import numpy as np

from orbital_rebalancer.base.arrays import ByteArray, IntArray, Ranges
from orbital_rebalancer.base.ranges import count_tiles
from orbital_rebalancer.base.scratch import allocate_transient
from orbital_rebalancer.base.sectors import read_sectors
from orbital_rebalancer.records.history import HistoryEvent, SegmentRemoved, SegmentSynced
from orbital_rebalancer.records.store import (
    SEGMENTS_PER_EPOCH,
    SegmentAdded,
    get_segment_name,
    list_segments,
)
from orbital_rebalancer.records.tiles import identify_records, list_id_runs
from orbital_rebalancer.storage.disk import Disk

_BLOCK_BYTES = 2**18


class SegmentContents(NamedTuple):
    tile_ids: IntArray
    """Per whole record. Negative if it is corrupt or unreadable."""
    byte_count: int


class SegmentFiles:
    """Every method may raise OSError."""

    def __init__(
        self,
        disk: Disk,
        satellite: int,
        record_byte_count: int,
        record_event: Callable[[HistoryEvent], None],
    ) -> None:
        self._disk = disk
        self._satellite = satellite
        self._record_byte_count = record_byte_count
        self._record_event = record_event
        self._last_segment = 0
        self._unsynced_segment: int | None = None
        """The last allocated segment, until its first sync begins."""
        self.block_record_count = max(_BLOCK_BYTES // record_byte_count, 1)
        """How many records to read at a time."""

    def list_segments(self) -> list[int]:
        return list_segments(self._disk.list_files())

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

    def read_records(self, segment: int, position: int, records: ByteArray) -> int:
        """Fill records from record position on, and return how many of them the file has."""
        size, read = (
            self._record_byte_count,
            partial(self._disk.read_into, get_segment_name(segment)),
        )
        return read_sectors(read, position * size, records.reshape(-1).data).byte_count // size

    def _read_blocks(self, segment: int, record_count: int) -> Iterator[tuple[slice, ByteArray]]:
        size = self._record_byte_count
        for start in range(0, record_count, self.block_record_count):
            count = min(self.block_record_count, record_count - start)
            records = allocate_transient(count * size).reshape(count, size)
            records[self.read_records(segment, start, records) :] = 0
            yield slice(start, start + count), records

    def identify_tiles(self, segment: int) -> SegmentContents:
        """Read segment without the help of an index."""
        byte_count = self._disk.get_size(get_segment_name(segment))
        tile_ids = np.empty(byte_count // self._record_byte_count, np.int64)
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
        return self._disk.get_size(get_segment_name(segment)) // self._record_byte_count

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
