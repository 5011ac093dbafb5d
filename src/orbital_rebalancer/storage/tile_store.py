"""A satellite's durable state: tile segments, their index, and the account."""

import contextlib
import errno
import math
from collections.abc import Callable
from functools import partial
from itertools import chain, filterfalse
from operator import attrgetter

import numpy as np

from orbital_rebalancer.base.arrays import ByteArray, IntArray, Ranges
from orbital_rebalancer.base.ranges import (
    RangeSequence,
    RangeSet,
    contains_tiles,
    count_tiles,
    exclude_ranges,
    intersect_ranges,
    list_tile_ids,
    merge_ranges,
    subtract_ranges,
    unite_ranges,
)
from orbital_rebalancer.base.segments import expand_ranges
from orbital_rebalancer.records.history import (
    Deleted,
    DiskDamaged,
    FileDamaged,
    HistoryEvent,
    Recovered,
    Stored,
)
from orbital_rebalancer.records.references import TileRenderer
from orbital_rebalancer.records.store import (
    SEGMENTS_PER_EPOCH,
    SELF_TEST_NAME,
    Account,
    JournalRecord,
    SegmentAdded,
    SegmentSalvaged,
    TilesRemoved,
    TransferBuffer,
    get_segment_name,
)
from orbital_rebalancer.records.tiles import list_id_runs, verify_records
from orbital_rebalancer.storage.disk import Disk
from orbital_rebalancer.storage.journal import AccountCopy, Journal
from orbital_rebalancer.storage.segment_files import ReferenceRepair, SegmentFiles
from orbital_rebalancer.storage.tile_index import TileIndex

COMPACTION_EPOCH_COUNT = 256
"""It counts epochs, since a repeated epoch adds bytes, and must not change what a fault finds."""
_JOURNAL_SCRUB_GROWTH = 1.5
"""The journal is read again whenever it has grown by this factor, so the total cost is linear."""


class TileStore:
    """Holds at most one copy of a tile. A segment is immutable once it is synced.

    Only reconcile_ownership releases tiles, and a segment is removed only if each of its tiles is
    released or has a newer synced copy. A tile that cannot be read or verified is set aside: it
    stays in the index and on the disk, and is held again once it verifies.

    If reports_damage, Recovered events carry the evidence of unrecorded disk faults. The
    simulator records all of its faults, and there the evidence would excuse a missing sync.

    If render_tiles is given, segment 0 holds references. The store returns a rendered tile only
    if its reference is intact, so damage to that segment destroys tiles as in any other. Only lost
    sectors are repaired (SegmentFiles.repair_references).
    """

    def __init__(
        self,
        disk: Disk,
        satellite: int,
        record_byte_count: int,
        record_event: Callable[[HistoryEvent], None],
        reports_damage: bool = False,
        render_tiles: TileRenderer | None = None,
    ) -> None:
        self.disk = disk
        self._journal = Journal(disk)
        self._files = SegmentFiles(disk, satellite, record_byte_count, record_event, render_tiles)
        self._satellite = satellite
        self._record_byte_count = record_byte_count
        self._record_event = record_event
        self._reports_damage = reports_damage
        self._is_open = False
        self._index = TileIndex([])
        self._scrubbed_byte_count = 0
        self._staged: SegmentAdded | None = None
        self.held = RangeSet.from_ranges([])
        """The indexed tiles that are not set aside."""
        self.account: Account | None = None
        self.transfer_buffer = TransferBuffer()
        self.max_account_copy_bytes = 0
        """An account of up to this size is not synced. The caller makes account_copy durable."""

    @property
    def account_copy(self) -> AccountCopy | None:
        """Set if the last save_account has left its account unsynced."""
        return self._journal.account_copy

    def recover(self, initial_ranges: Ranges, must_verify: bool) -> None:
        """Rebuild the index. If must_verify, read every tile."""
        self._files.initial_ranges, self._is_open, self._staged = initial_ranges, False, None
        self.held = RangeSet.from_ranges([])
        has_lost_segments = self._rebuild_index()
        indexed = self._index.ranges
        self.held = self._find_intact(indexed, must_render=False) if must_verify else indexed
        repair = self._repair_references(subtract_ranges(indexed, self.held))
        if repair.is_repaired:
            self.held = self._find_intact(indexed, must_render=False)
        self.held = exclude_ranges(self.held, repair.corrupt)
        self._is_open = True
        has_damage = self.held != indexed or self._journal.has_damage
        self._record_recovery(has_damage, self._index.group_ranges())
        if has_lost_segments:  # Until the repair, a restart finds fewer tiles than that event has.
            self._record_event(DiskDamaged(self._satellite, "journal"))
        self._repair_journal()
        self._remove_released_segments()

    def _rebuild_index(self) -> bool:
        """Replay the journal. Return whether it has lost known segments, and add those."""
        self.disk.open_directory()
        journal, index, buffer = (
            Journal(self.disk),
            TileIndex(self._files.initial_ranges),
            TransferBuffer(),
        )
        account = self.account
        for record in journal.recover():
            if isinstance(record, Account):
                account = record
            elif isinstance(record, TransferBuffer):
                buffer = record
            elif isinstance(record, SegmentAdded):
                index.add_segment(record)
            elif isinstance(record, SegmentSalvaged):
                index.salvaged[record.source] = record.tiles
            elif isinstance(record, TilesRemoved):
                index.remove_tiles(record.ranges)
        present = self._files.list_segments()
        known = [record for key, record in self._index.segments.items() if key in present]
        if has_lost_segments := any(record.segment not in index.segments for record in known):
            unreleased = unite_ranges(index.ranges, self._index.ranges)
            # A segment whose sync has revealed the damage still supersedes the known copies.
            last_known = max(self._index.segments)
            newer = [
                index.segments[key] for key in index.segments if last_known < key and key in present
            ]
            for record in known + newer:
                index.add_segment(record)
            index.remove_tiles(subtract_ranges(index.ranges, unreleased))
            index.salvaged |= self._index.salvaged
            journal.needs_rewrite = True
        else:
            self.account, self.transfer_buffer = account, buffer
        self._files.reserve_segment(max(index.segments))
        self._journal, self._index = journal, index
        self._scrubbed_byte_count = journal.synced_byte_count
        return has_lost_segments

    def _record_recovery(
        self, has_bad_tiles: bool, segments: dict[int, Ranges] | None = None
    ) -> None:
        byte_count = self._journal.synced_byte_count if self._reports_damage else None
        has_bad_tiles, held = has_bad_tiles and self._reports_damage, list(self.held)
        epoch = self.account.epoch if self.account and self._reports_damage else 0
        self._record_event(
            Recovered(self._satellite, held, byte_count, has_bad_tiles, segments or {}, epoch)
        )

    def record_damage(self, name: str) -> None:
        """Record that the file name, which holds no indexed tile, is corrupt or absent."""
        self._record_event(FileDamaged(self._satellite, name))

    def verify_disk(self, buffer: TransferBuffer | None = None) -> bool:
        """Return whether a restart would find what was synced. If not, recover again.

        A receipt may follow for the tiles of buffer, by default transfer_buffer.
        """
        if self._is_open:
            names = (
                get_segment_name(extent.segment)
                for _, _, first, stop in (buffer or self.transfer_buffer).received
                for extent in self._index.find_extents(first, stop)
            )
            if not self.disk.is_replaced(names):
                return True
            self._record_event(DiskDamaged(self._satellite, "replaced"))
        had_tiles = bool(self.held)
        try:
            self.recover(self._files.initial_ranges, must_verify=True)
        except OSError:
            if had_tiles:  # the next report lists them as lost
                self._record_recovery(has_bad_tiles=True)
                # Only the next successful recovery shows what the replacement removed.
                self._record_event(DiskDamaged(self._satellite, "replaced"))
        return False

    def scrub_journal(self) -> None:
        """If a frame has been damaged since it was written, replace the journal."""
        if self._is_open:
            self._scrubbed_byte_count = self._journal.synced_byte_count
            with contextlib.suppress(OSError):
                self._journal.detect_new_damage()
            self._repair_journal()

    def _repair_journal(self) -> None:
        """Write the state in memory to a new journal, if the present one is unreliable."""
        if not self._journal.needs_rewrite:
            return
        records: list[JournalRecord] = [*self._index.build_records(), self.transfer_buffer]
        try:
            self._journal.rewrite(*records, *([self.account] if self.account else []))
        except OSError:  # a restart would not find all tiles in the index
            self._record_event(DiskDamaged(self._satellite, "journal"))
            return
        self._scrubbed_byte_count = self._journal.synced_byte_count
        if not self.disk.is_replaced():  # otherwise the next recovery is recorded
            self._record_recovery(has_bad_tiles=True)

    def _append_records(self, *records: JournalRecord, must_sync: bool) -> bool:
        """Return whether the journal accepted records."""
        self._repair_journal()
        if self._journal.needs_rewrite:
            return False
        try:
            self._journal.append(*records, must_sync=must_sync)
        except OSError:
            return False
        return True

    def test_disk(self) -> None:
        """Write, sync and delete a file, so that the caller can time the disk."""
        with contextlib.suppress(OSError):
            self.disk.append(SELF_TEST_NAME, b"\0")
            self.disk.sync_file(SELF_TEST_NAME)
            self.disk.remove(SELF_TEST_NAME)

    def save_account(self, account: Account) -> bool:
        """Durably store account, and return whether the disk accepted it. See account_copy."""
        for _ in range(2):  # the second attempt follows a recovery
            is_saved = self._is_open and self._append_account(account)
            if self.verify_disk():
                self.account = account if is_saved else self.account
                if self._is_scrub_due(self._journal.synced_byte_count):
                    self.scrub_journal()
                if is_saved and self._is_compaction_due(account):
                    self._compact_journal(account)
                return is_saved
        return False

    def _is_compaction_due(self, account: Account) -> bool:
        """The satellites take turns, so that their syncs do not coincide."""
        phase, last_epoch = self._satellite % COMPACTION_EPOCH_COUNT, self._journal.compacted_epoch
        interval = (account.epoch - phase) // COMPACTION_EPOCH_COUNT
        return interval > max((last_epoch - phase) // COMPACTION_EPOCH_COUNT, 0)

    def _compact_journal(self, account: Account) -> None:
        """The scrub records any damage that the new file would hide."""
        self.scrub_journal()
        journal = self._journal
        if not journal.needs_rewrite and journal.synced_byte_count == journal.byte_count:
            with contextlib.suppress(OSError):  # the next account tries again
                records = *self._index.build_records(), self.transfer_buffer, account
                journal.compact(account.epoch, *records)

    def _is_scrub_due(self, byte_count: int) -> bool:
        return byte_count > _JOURNAL_SCRUB_GROWTH * self._scrubbed_byte_count

    def _append_account(self, account: Account) -> bool:
        self._repair_journal()
        if (journal := self._journal).needs_rewrite:
            return False
        must_sync = self._is_scrub_due(journal.byte_count)  # a scrub reads only synced frames
        must_sync |= self._is_compaction_due(account)
        try:
            journal.append_account(account, 0 if must_sync else self.max_account_copy_bytes)
        except OSError:
            return False
        return True

    def restore_account(self, copy: AccountCopy | None) -> None:
        """After recover, adopt the account of copy if a power loss has cut it from the journal."""
        if copy is not None and (account := self._journal.find_lost_account(copy)):
            self.account = account
            self._append_records(account, must_sync=True)

    def reconcile_ownership(
        self, owned: RangeSequence, base_epoch: int, expected: RangeSequence | None = None
    ) -> None:
        """Release the copies that are outside owned and arrived in an epoch <= base_epoch.

        Then read the tiles again that are set aside, and the segments that the index lacks.
        expected holds the tiles that the store should have, by default owned.
        """
        if not self._is_open:
            return
        expected = owned if expected is None else expected
        # A repetition of the open epoch must not find what its first execution has staged.
        open_epoch = max(base_epoch + 1, self.account.epoch if self.account else 0)
        if self._staged is not None and self._staged.epoch < open_epoch:
            self._staged = None
        self._release_tiles(owned, base_epoch)
        if self._staged is None:
            with contextlib.suppress(OSError):  # the next plan tries again
                self._reread_tiles()
                present, index = self._files.list_segments(), self._index
                candidates = {
                    *filterfalse(index.segments.__contains__, present),
                    *(present & index.in_place_segments),
                }
                for segment in sorted(candidates):
                    is_closed = segment // SEGMENTS_PER_EPOCH < open_epoch
                    if is_closed and self._is_open and self._has_unindexed_records(segment):
                        self._reindex_segment(segment, owned, expected, base_epoch, open_epoch)

    def _has_unindexed_records(self, segment: int) -> bool:
        record = self._index.segments.get(segment)
        return record is None or (
            record.is_in_place and self._files.count_records(segment) > count_tiles(record.ranges)
        )

    def _release_tiles(self, owned: RangeSequence, base_epoch: int) -> None:
        """The record is synced. Otherwise a power loss could leave indexed tiles without a file."""
        extents = self._index.list_extents(subtract_ranges(self._index.ranges, owned))
        if surplus := merge_ranges(extent[:2] for extent in extents if extent.epoch <= base_epoch):
            set_aside = subtract_ranges(surplus, self.held)
            deleted = subtract_ranges(surplus, set_aside)
            self._record_event(Deleted(self._satellite, base_epoch, deleted, set_aside))
            self._change_index(partial(self._index.remove_tiles, surplus), surplus)
            self._append_records(TilesRemoved(surplus), must_sync=True)
            self._remove_released_segments()

    def _change_index(self, apply_change: Callable[[], None], changed: Ranges) -> None:
        """Call apply_change, which adds or removes the tiles in changed, and update held."""
        set_aside = subtract_ranges(subtract_ranges(self._index.ranges, self.held), changed)
        apply_change()
        self.held = exclude_ranges(self._index.ranges, set_aside)

    def _remove_released_segments(self) -> None:
        if not (released := sorted(self._index.released_segments)):
            return
        set_aside = subtract_ranges(self._index.ranges, self.held)
        with contextlib.suppress(OSError):  # the next release tries again
            present = self._files.list_segments()
            for segment in released:
                with contextlib.suppress(OSError):
                    # _reindex_segment removes the others, once they cannot have a missing tile.
                    record = self._index.segments[segment]
                    may_be_needed = intersect_ranges(merge_ranges(record.ranges), set_aside)
                    if segment in present and not (record.is_in_place or may_be_needed):
                        self._files.remove_segment(segment)
                    self._index.remove_segment(segment)

    def _reread_tiles(self) -> None:
        set_aside = subtract_ranges(self._index.ranges, self.held)
        if (
            set_aside
            and (found := self._find_intact(set_aside, must_render=True))
            and self.verify_disk()
        ):
            self.held = unite_ranges(self.held, found)
            self._record_recovery(has_bad_tiles=True)

    def _reindex_segment(
        self,
        segment: int,
        owned: RangeSequence,
        expected: RangeSequence,
        base_epoch: int,
        epoch: int,
    ) -> None:
        """Index the unreleased tiles of a segment whose record is lost or was never written.

        They are copied to a segment of epoch, since a sync of this one may have failed.
        """
        tile_ids, byte_count = self._files.identify_tiles(segment)
        unique_ids, positions = np.unique(tile_ids, return_index=True)
        found = list_id_runs(unique_ids[unique_ids >= 0])
        arrival_epoch = segment // SEGMENTS_PER_EPOCH
        is_settled = arrival_epoch <= base_epoch
        salvaged = self._index.salvaged.get(segment, [])
        released = subtract_ranges(salvaged, self._index.ranges)
        kept = subtract_ranges(intersect_ranges(found, owned) if is_settled else found, released)
        extents = self._index.list_extents(kept)
        newer = merge_ranges(row[:2] for row in extents if row.epoch >= arrival_epoch)
        duplicates = intersect_ranges(newer, self.held)
        if duplicates and self.read_tiles(duplicates) is None:
            return  # the store may have recovered, so the next plan starts again
        needed = subtract_ranges(kept, intersect_ranges(newer, self.held))
        if needed:
            rows = np.sort(positions[contains_tiles(needed, unique_ids)])
            if not self._copy_tiles(segment, rows, list_id_runs(tile_ids[rows]), epoch):
                rows = np.sort(positions[contains_tiles(kept, unique_ids)])
                self._index_in_place(segment, tile_ids[rows], rows, epoch)
        if segment in self._index.segments:  # The reads above may have met new damage.
            indexed = self._select_segment_tiles(segment, self.held)
            intact = self._find_intact(indexed, must_render=False)
            self._set_aside_tiles(subtract_ranges(indexed, intact))
        if needed:
            self._record_recovery(has_bad_tiles=False)
            self._remove_released_segments()
        # A record that is corrupt, or that another program has yet to write, may be any tile.
        intact_count = np.count_nonzero(tile_ids >= 0)
        is_whole = 0 < byte_count == intact_count * self._files.get_row_byte_count(segment)
        is_surplus = is_whole or (is_settled and not subtract_ranges(owned, self.held))
        is_surplus &= segment not in self._index.segments
        if is_surplus and not subtract_ranges(expected, self.held):
            if self.verify_disk():
                if surplus := subtract_ranges(found, self.held):
                    self._record_event(Deleted(self._satellite, base_epoch, [], surplus))
                self._files.remove_segment(segment, found)
                self._index.salvaged.pop(segment, None)
        elif subtract_ranges(kept, salvaged):
            record = SegmentSalvaged(segment, merge_ranges(salvaged + kept))
            self._index.salvaged[segment] = record.tiles
            self._append_records(record, must_sync=False)

    def _index_in_place(
        self, segment: int, tile_ids: IntArray, positions: IntArray, epoch: int
    ) -> None:
        """Index tile_ids at their ascending positions in a segment that has no space for a copy."""
        boundaries = np.flatnonzero((np.diff(tile_ids) != 1) | (np.diff(positions) != 1)) + 1
        ranges = [(int(run[0]), int(run[-1]) + 1) for run in np.split(tile_ids, boundaries)]
        starts = positions[np.append(0, boundaries)].tolist()
        self._files.rewrite_segment(segment)
        record = SegmentAdded(segment, epoch, ranges, is_in_place=True, positions=starts)
        if not self._sync_segment(record, None):
            raise OSError(f"cannot sync {get_segment_name(segment)}")

    def _copy_tiles(self, source: int, positions: IntArray, ranges: Ranges, epoch: int) -> bool:
        """Store the tiles in ranges, which are at positions of source.

        Return False if the disk has no space for them. Any other failure raises OSError.
        """
        record = SegmentAdded(self._files.allocate_segment(epoch), epoch, ranges)
        try:
            self._files.copy_records(source, record.segment, positions)
        except OSError as error:
            self._abort_segment(record.segment)
            if error.errno in (errno.ENOSPC, errno.EDQUOT):
                return False
            raise
        if not self._sync_segment(record, None):
            raise OSError(f"cannot sync {get_segment_name(record.segment)}")
        return True

    def _abort_segment(self, segment: int) -> None:
        """Free the space of a segment that was never synced, after an append to it has failed."""
        with contextlib.suppress(OSError):
            if segment in self._files.list_segments():
                self._files.remove_segment(segment)

    def read_tiles(self, ranges: Ranges) -> ByteArray | None:
        """Return the verified records of ranges, or None after setting the bad ones aside."""
        records, damaged = self._read_verified(ranges)
        if not damaged:
            return records
        repair = self._repair_references(damaged)
        if repair.is_repaired:
            records, damaged = self._read_verified(ranges)
        self._set_aside_tiles(merge_ranges(damaged + intersect_ranges(repair.corrupt, self.held)))
        return None if damaged else records

    def _set_aside_tiles(self, damaged: Ranges) -> None:
        if damaged and self.verify_disk():
            self.held = exclude_ranges(self.held, damaged)
            self._record_recovery(has_bad_tiles=True)

    def _select_segment_tiles(self, segment: int, ranges: RangeSequence) -> Ranges:
        """Return the tiles in ranges whose indexed copy is in segment."""
        extents = self._index.list_extents(ranges)
        return merge_ranges(extent[:2] for extent in extents if extent.segment == segment)

    def _repair_references(self, damaged: Ranges) -> ReferenceRepair:
        """Repair segment 0 if it has tiles of damaged. The result names only its indexed tiles."""
        if not self._select_segment_tiles(0, damaged):
            return ReferenceRepair(False, [])
        is_repaired, corrupt = self._files.repair_references()
        return ReferenceRepair(is_repaired, self._select_segment_tiles(0, merge_ranges(corrupt)))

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
        if present := intersect_ranges(incoming, self.held):
            self.read_tiles(present)
            if not self._is_open:
                return False
        if self._staged is None or self._staged.epoch != epoch:
            try:
                self._staged = SegmentAdded(self._files.allocate_segment(epoch), epoch, [])
            except OSError:
                return False
        staged = self._staged
        new_ranges = self._find_new_ranges(incoming, staged)
        if count_tiles(self.held) + count_tiles(staged.ranges + new_ranges) > max_tile_count:
            return False
        try:
            for first, stop in new_ranges:
                self._files.append_records(
                    staged.segment, records[first - first_id : stop - first_id]
                )
                staged.ranges.append((first, stop))
        except OSError:
            self._staged = None
            self._abort_segment(staged.segment)
            return False
        return True

    def _find_new_ranges(self, incoming: Ranges, staged: SegmentAdded) -> Ranges:
        first, stop = incoming[0]
        overlapping = sorted(
            bounds for bounds in staged.ranges if bounds[0] < stop and first < bounds[1]
        )
        return subtract_ranges(subtract_ranges(incoming, self.held), overlapping)

    def sync_tiles(self, buffer: TransferBuffer | None = None) -> None:
        """Make the staged tiles and buffer durable and current, or else leave both out."""
        staged, self._staged = self._staged if self._staged and self._staged.ranges else None, None
        if self._sync_segment(staged, buffer) and staged is not None:
            byte_count = self._journal.synced_byte_count
            self._record_event(
                Stored(self._satellite, staged.epoch, staged.ranges, byte_count, staged.segment)
            )

    def sync_staged_file(self) -> None:
        """Make the staged tiles durable, but leave them out of the index."""
        if self._staged and self._staged.ranges:
            with contextlib.suppress(OSError):
                self.disk.sync_file(get_segment_name(self._staged.segment))
                self.disk.sync_directory()

    def _sync_segment(self, added: SegmentAdded | None, buffer: TransferBuffer | None) -> bool:
        """Return whether added and buffer are durable and current."""
        try:
            is_synced = added is None or self._files.sync_segment(added)
        except OSError:
            is_synced = False
        else:
            if added is not None and not is_synced:
                self.record_damage(get_segment_name(added.segment))
        records = [record for record in (added, buffer) if record is not None]
        if is_synced and records:
            is_synced = self._is_open and self._append_records(*records, must_sync=True)
        # A receipt may follow even for tiles that were synced earlier.
        if not self.verify_disk(buffer) or not is_synced:
            return False
        self.transfer_buffer = buffer or self.transfer_buffer
        if added is not None:
            self._change_index(partial(self._index.add_segment, added), merge_ranges(added.ranges))
        return True

    def _find_intact(self, ranges: RangeSequence, must_render: bool) -> RangeSet:
        """Return the tiles in ranges whose indexed copy verifies.

        Unless must_render, a reference is not compared with its pixels, which every read does.
        """
        present = self._files.list_segments()
        extents = [row for row in self._index.list_extents(ranges) if row.segment in present]
        if not extents:
            return RangeSet.from_ranges([])
        extents.sort(key=attrgetter("segment", "position"))  # Each file is then opened once.
        table = np.fromiter(chain.from_iterable(extents), np.int64).reshape(len(extents), -1)
        firsts, stops, segments, positions, _ = table.T
        tile_ids = expand_ranges(firsts, counts := stops - firsts)
        locations = segments.repeat(counts), expand_ranges(positions, counts)
        intact_ids = np.sort(tile_ids[self._files.verify_tiles(tile_ids, *locations, must_render)])
        return RangeSet.from_columns(intact_ids, intact_ids + 1)

    def _read_verified(self, ranges: Ranges) -> tuple[ByteArray, Ranges]:
        """Return the records of ranges, and the ranges among them that are absent or corrupt."""
        if len(ranges) == 1 and (tile_id := ranges[0][0]) + 1 == ranges[0][1]:
            segment, position = self._index.find_tile(tile_id)
            if self._files.holds_references(segment):
                record, is_valid = self._files.read_referenced_tile(tile_id, position)
                return record, [] if is_valid else ranges
        parts, row = [], 0
        for first, stop in ranges:
            for low, high, segment, position, _ in self._index.find_extents(first, stop):
                parts.append((segment, position, row + low - first, row + high - first))
            row += stop - first
        tile_ids = list_tile_ids(ranges)
        records, is_intact = self._files.read_tiles(tile_ids, parts)
        return records, [] if is_intact.all() else merge_ranges(list_id_runs(tile_ids[~is_intact]))
