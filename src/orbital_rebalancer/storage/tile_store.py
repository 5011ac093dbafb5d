"""A satellite's durable state: tile segments, their index, and the account."""

import contextlib
import errno
import math
from bisect import bisect_left
from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from orbital_rebalancer.base.arrays import ByteArray, Ranges
from orbital_rebalancer.base.ranges import (
    count_tiles,
    list_tile_ids,
    merge_ranges,
    subtract_ranges,
)
from orbital_rebalancer.base.scratch import allocate_transient
from orbital_rebalancer.records.history import Deleted, DiskDamaged, HistoryEvent, Recovered, Stored
from orbital_rebalancer.records.store import (
    CLIENT_STATE_PREFIX,
    JOURNAL_NAME,
    PART_PREFIX,
    Account,
    JournalRecord,
    SegmentAdded,
    TilesRemoved,
    TransferBuffer,
    get_segment_name,
)
from orbital_rebalancer.records.tiles import verify_records
from orbital_rebalancer.storage.disk import Disk
from orbital_rebalancer.storage.journal import Journal

_SCRUB_BYTES = 2**18
_TEST_FILE_NAME = "self-test"
_JOURNAL_SCRUB_GROWTH = 1.5
"""The journal is read again whenever it has grown by this factor, so the total cost is linear."""
_READ_ATTEMPT_COUNT = 3
_RESOURCE_ERROR_NUMBERS = (errno.EMFILE, errno.ENFILE, errno.ENOMEM)
"""These errors say nothing about the file, so no tile is dropped for them."""


class Extent(NamedTuple):
    """Tiles [first, stop), from record position of segment on, which arrived in epoch."""

    first: int
    stop: int
    segment: int
    position: int
    epoch: int


class TileStore:
    """Holds at most one copy of a tile. A segment is immutable once it is synced.

    If reports_damage, Recovered events carry the evidence of unrecorded disk faults. The
    simulator records all of its faults, and there the evidence would excuse a missing sync.
    """

    def __init__(
        self,
        disk: Disk,
        satellite: int,
        record_byte_count: int,
        record_event: Callable[[HistoryEvent], None],
        reports_damage: bool = False,
    ) -> None:
        self.disk = disk
        self._journal = Journal(disk)
        self._satellite = satellite
        self._record_byte_count = record_byte_count
        self._record_event = record_event
        self._reports_damage = reports_damage
        self._initial_ranges: Ranges = []
        self._is_open = False
        self._extents: list[Extent] = []
        self._segments: dict[int, SegmentAdded] = {}
        """The records of the segments that are in use, in the order of the journal."""
        self._scrubbed_byte_count = 0
        self._next_segment = 1
        self._staged: SegmentAdded | None = None
        self.held: Ranges = []
        """The tiles that are durable and not known to be corrupt."""
        self.account: Account | None = None
        self.transfer_buffer = TransferBuffer()

    def recover(self, initial_ranges: Ranges, must_verify: bool) -> None:
        """Rebuild the index and collect staged files. If must_verify, read every tile."""
        self._initial_ranges, self._is_open, self._staged = initial_ranges, False, None
        self._set_extents([])
        try:
            self._rebuild_index(must_verify)
        except OSError:
            self._set_extents([])
            raise
        self._is_open = True

    def _rebuild_index(self, must_verify: bool) -> None:
        self.disk.open_directory()
        self._journal = Journal(self.disk)
        self.transfer_buffer, self._segments = TransferBuffer(), {}
        self._add_segment(SegmentAdded(0, 0, self._initial_ranges))
        for record in self._journal.recover():
            if isinstance(record, Account):
                self.account = record
            elif isinstance(record, TransferBuffer):
                self.transfer_buffer = record
            elif isinstance(record, SegmentAdded):
                self._add_segment(record)
            else:
                self._remove_from_index(record.ranges)
        self._remove_unused_files()
        indexed = self.held
        if must_verify:
            names = set(self.disk.list_files())
            absent = [
                extent[:2]
                for extent in self._extents
                if get_segment_name(extent.segment) not in names
            ]
            self._remove_tiles(merge_ranges(absent))
            step = max(_SCRUB_BYTES // self._record_byte_count, 1)
            for first, stop in self.held:
                for start in range(first, stop, step):
                    self._remove_tiles(self._read_verified([(start, min(start + step, stop))])[1])
        self._scrubbed_byte_count = self._journal.synced_byte_count
        self._record_recovery(self.held != indexed or self._journal.damaged_byte_count > 0)

    def _record_recovery(self, has_bad_tiles: bool) -> None:
        evidence = (self._journal.synced_byte_count, has_bad_tiles) if self._reports_damage else ()
        self._record_event(Recovered(self._satellite, self.held, *evidence))

    def verify_disk(self) -> bool:
        """Return whether a restart would find what was synced. If not, recover again."""
        if self._is_open:
            if not self.disk.is_replaced():
                return True
            self._record_event(DiskDamaged(self._satellite, "replaced"))
        had_tiles = bool(self.held)
        try:
            self.recover(self._initial_ranges, must_verify=True)
        except OSError:
            if had_tiles:  # the next report lists them as lost
                self._record_recovery(has_bad_tiles=True)
                # Only the next successful recovery shows what the replacement removed.
                self._record_event(DiskDamaged(self._satellite, "replaced"))
        return False

    def scrub_journal(self) -> None:
        """If a frame has been damaged since it was written, append the whole state again."""
        if not self._is_open:
            return
        self._scrubbed_byte_count = self._journal.synced_byte_count
        with contextlib.suppress(OSError):  # the next recovery reports what the frame recorded
            if self._journal.detect_new_damage():
                self._record_recovery(has_bad_tiles=True)
                segments = list(self._segments.values())
                added = [bounds for record in segments for bounds in record.ranges]
                removed = subtract_ranges(merge_ranges(self._initial_ranges + added), self.held)
                records: list[JournalRecord] = [*segments, TilesRemoved(removed)]
                records += [self.account] if self.account else []
                self._journal.append(*records, self.transfer_buffer, must_sync=True)

    def test_disk(self) -> None:
        """Write, sync and delete a file, so that the caller can time the disk."""
        with contextlib.suppress(OSError):
            self.disk.append(_TEST_FILE_NAME, b"\0")
            self.disk.sync_file(_TEST_FILE_NAME)
            self.disk.remove(_TEST_FILE_NAME)

    def save_account(self, account: Account) -> bool:
        """Durably store account, and return whether the disk accepted it."""
        for _ in range(2):  # the second attempt follows a recovery
            is_synced = False
            if self._is_open:
                with contextlib.suppress(OSError):
                    self._journal.append(account, must_sync=True)
                    is_synced = True
            if self.verify_disk():
                self.account = account if is_synced else self.account
                byte_count = self._journal.synced_byte_count
                if byte_count > _JOURNAL_SCRUB_GROWTH * self._scrubbed_byte_count:
                    self.scrub_journal()
                return is_synced
        return False

    def reconcile_ownership(self, owned: Ranges, base_epoch: int) -> None:
        """Delete copies that are outside owned and arrived in an epoch <= base_epoch."""
        if self._staged is not None and self._staged.epoch <= base_epoch:
            self._discard_staged()
        if owned == self.held:
            return
        settled = merge_ranges(extent[:2] for extent in self._extents if extent.epoch <= base_epoch)
        if surplus := subtract_ranges(settled, owned):
            self._record_event(Deleted(self._satellite, base_epoch, surplus))
            self._remove_tiles(surplus)

    def read_tiles(self, ranges: Ranges) -> ByteArray | None:
        """Return the verified records of ranges, or None after dropping the bad ones."""
        records, damaged = self._read_verified(ranges)
        if not damaged:
            return records
        if self.verify_disk():
            self._remove_tiles(damaged)
            self._record_recovery(has_bad_tiles=True)
        return None

    def stage_tiles(
        self, epoch: int, first_id: int, records: ByteArray, max_tile_count: float = math.inf
    ) -> bool:
        """Verify records and append those that the store lacks. Return whether that worked."""
        incoming = [(first_id, first_id + len(records))]
        if not self._is_open or records.shape[1:] != (self._record_byte_count,):
            return False
        if not verify_records(records, list_tile_ids(incoming)).all():
            return False
        # The receipt will cover the copies that are already here, so the bad ones are replaced.
        if present := subtract_ranges(incoming, subtract_ranges(incoming, self.held)):
            self.read_tiles(present)
            if not self._is_open:
                return False
        if self._staged is None:
            self._staged = SegmentAdded(self._next_segment, epoch, [])
            self._next_segment += 1
        new_ranges = self._find_new_ranges(incoming, self._staged)
        if count_tiles(self.held + self._staged.ranges + new_ranges) > max_tile_count:
            return False
        try:
            for first, stop in new_ranges:
                data = records[first - first_id : stop - first_id].reshape(-1).data
                self.disk.append(get_segment_name(self._staged.segment), data)
                self._staged.ranges.append((first, stop))
        except OSError:
            self._discard_staged()
            return False
        return True

    def _find_new_ranges(self, incoming: Ranges, staged: SegmentAdded) -> Ranges:
        first, stop = incoming[0]
        overlapping = sorted(
            bounds for bounds in staged.ranges if bounds[0] < stop and first < bounds[1]
        )
        return subtract_ranges(subtract_ranges(incoming, self.held), overlapping)

    def sync_tiles(self, buffer: TransferBuffer | None = None) -> None:
        """Make the staged tiles and buffer durable and current, or else discard them."""
        staged, self._staged = self._staged if self._staged and self._staged.ranges else None, None
        try:
            if staged is not None:
                self.disk.sync_file(get_segment_name(staged.segment))
                self.disk.sync_directory()
            records = [record for record in (staged, buffer) if record is not None]
            if records and self._is_open:
                self._journal.append(*records, must_sync=True)
        except OSError:
            if self.verify_disk():
                self._remove_unused_files()
            return
        if not self.verify_disk():  # a receipt may follow even for tiles that were synced earlier
            return
        self.transfer_buffer = buffer or self.transfer_buffer
        if staged is not None:
            self._add_segment(staged)
            ranges, byte_count = sorted(staged.ranges), self._journal.synced_byte_count
            self._record_event(Stored(self._satellite, staged.epoch, ranges, byte_count))

    def _discard_staged(self) -> None:
        self._staged = None
        self._remove_unused_files()

    def _add_segment(self, record: SegmentAdded) -> None:
        # The journal lacks a removal whose append failed, so a newer copy replaces an older one.
        if subtract_ranges(added := merge_ranges(record.ranges), self.held) != added:
            self._remove_from_index(added)
        extents: list[Extent] = []
        position = 0
        for first, stop in record.ranges:
            if extents and extents[-1].stop == first:
                extents[-1] = extents[-1]._replace(stop=stop)
            else:
                extents.append(Extent(first, stop, record.segment, position, record.epoch))
            position += stop - first
        self._set_extents(sorted(self._extents + extents))
        self._segments.pop(record.segment, None)
        self._segments[record.segment] = record
        self._next_segment = max(self._next_segment, record.segment + 1)

    def _set_extents(self, extents: list[Extent]) -> None:
        self._extents = extents
        self.held = merge_ranges(extent[:2] for extent in extents)

    def _remove_from_index(self, ranges: Ranges) -> None:
        self._set_extents(
            [
                Extent(
                    first,
                    stop,
                    extent.segment,
                    extent.position + first - extent.first,
                    extent.epoch,
                )
                for extent in self._extents
                for first, stop in subtract_ranges([extent[:2]], ranges)
            ]
        )

    def _remove_tiles(self, ranges: Ranges) -> None:
        """A removal needs no sync: if it is lost, the same rule removes the tiles again."""
        if ranges:
            self._remove_from_index(ranges)
            with contextlib.suppress(OSError):
                self._journal.append(TilesRemoved(ranges), must_sync=False)
            self._remove_unused_files()

    def _remove_unused_files(self) -> None:
        segments = {extent.segment for extent in self._extents}
        self._segments = {key: record for key, record in self._segments.items() if key in segments}
        if self._staged is not None:
            segments.add(self._staged.segment)
        used_names = {JOURNAL_NAME, *map(get_segment_name, segments)}
        with contextlib.suppress(OSError):
            for name in sorted(set(self.disk.list_files()) - used_names):
                if not name.startswith((CLIENT_STATE_PREFIX, PART_PREFIX)):
                    self.disk.remove(name)

    def _read_segment(self, segment: int, position: int, buffer: memoryview) -> int:
        """Return the number of bytes read into buffer, which is 0 after a persistent error."""
        for _ in range(_READ_ATTEMPT_COUNT):
            try:
                return self.disk.read_into(get_segment_name(segment), position, buffer)
            except OSError as error:
                if error.errno in _RESOURCE_ERROR_NUMBERS:
                    raise
        return 0

    def _read_verified(self, ranges: Ranges) -> tuple[ByteArray, Ranges]:
        """Return the records of ranges, and the ranges among them that are absent or corrupt."""
        size = self._record_byte_count
        records = allocate_transient(count_tiles(ranges) * size).reshape(-1, size)
        buffer, row = records.reshape(-1).data, 0
        is_read = np.zeros(len(records), bool)
        for first, stop in ranges:
            index = max(bisect_left(self._extents, (first,)) - 1, 0)
            for extent in self._extents[index : bisect_left(self._extents, (stop,))]:
                low, high = max(first, extent.first), min(stop, extent.stop)
                if low < high:
                    start = row + low - first
                    target = buffer[start * size : (start + high - low) * size]
                    position = (extent.position + low - extent.first) * size
                    byte_count = self._read_segment(extent.segment, position, target)
                    is_read[start : start + byte_count // size] = True
            row += stop - first
        tile_ids = list_tile_ids(ranges)
        damaged_ids = tile_ids[~(verify_records(records, tile_ids) & is_read)].tolist()
        return records, merge_ranges((tile_id, tile_id + 1) for tile_id in damaged_ids)
