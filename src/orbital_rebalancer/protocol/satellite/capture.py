"""How a satellite stores and reports the tiles that it captures (P1).

A satellite acts only when a plan reaches it, so it then stores the captures since the last one.
It owns a tile from the sync on. It keeps every capture whose number its plan does not cover yet,
and repeats it in every report, so neither a lost report nor an abandoned fork loses a tile.
A report gives no chain more tiles than the store can hold, so every missing tile can be restored.
It also names the stored captures that the store has lost. The next report lists them as lost, so
they return from a copy or from the archive like any other tile.
"""

from collections.abc import Callable, Iterable
from typing import NamedTuple

import numpy as np

from orbital_rebalancer.base.arrays import BoolArray, ByteArray, IntArray, Ranges
from orbital_rebalancer.base.ranges import (
    RangeSequence,
    contains_tiles,
    count_tiles,
    intersect_ranges,
    merge_ranges,
    subtract_ranges,
)
from orbital_rebalancer.base.segments import expand_ranges
from orbital_rebalancer.protocol.effects import Effects, GetHeldRanges, StageTiles, SyncTiles
from orbital_rebalancer.records.captures import RANGES_PER_CLASS, CaptureReport, CaptureSchedule
from orbital_rebalancer.records.tiles import list_id_runs
from orbital_rebalancer.scenario.faults import OLD_COPY_FAULT_KINDS, PROCESS_FAULT_KINDS, Fault

BLINDING_FAULT_KINDS = (*PROCESS_FAULT_KINDS, "full_disk", "wipe_live_disk", "stale_live_disk")


class CaptureOutcomes(NamedTuple):
    """The ids of the captures that a satellite has ever stored, and of those that did not fit."""

    stored: Ranges
    skipped: Ranges
    unpowered: tuple[tuple[int, int], ...] = ()
    """Those that were due while low income had shut the satellite down."""


class CaptureLog:
    """Keeps CaptureOutcomes outside the store, so that they survive the loss of the tiles."""

    def __init__(self) -> None:
        self.outcomes = CaptureOutcomes([], [])

    def write_outcomes(self, outcomes: CaptureOutcomes) -> None:
        self.outcomes = outcomes


class Camera:
    """One satellite's scheduled captures. read_faults returns the faults that have struck it."""

    def __init__(
        self,
        schedule: CaptureSchedule,
        satellite: int,
        render_tiles: Callable[[IntArray], ByteArray],
        read_faults: Callable[[], Iterable[Fault]],
        log: CaptureLog | None = None,
    ) -> None:
        self._log = log or CaptureLog()
        counts = schedule.label_counts
        stops = counts.T.cumsum()[satellite :: len(counts)]
        tile_ids = expand_ranges(stops - counts[satellite], counts[satellite])
        order = schedule.times_s[tile_ids].argsort(kind="stable")
        self._tile_ids, self._times_s = tile_ids[order], schedule.times_s[tile_ids[order]]
        self._class_keys = np.arange(counts.shape[1]) * (len(order) + 1)
        self._keys = self._class_keys.repeat(counts[satellite]) + order.argsort()
        """By ascending id, a tile's class key plus its number. They ascend too."""
        self._id_offsets = stops - counts[satellite].cumsum()
        self._satellite, self._max_range_count = satellite, RANGES_PER_CLASS * counts.shape[1]
        self._render_tiles, self._read_faults = render_tiles, read_faults

    def count_due_captures(self, time_s: float) -> int:
        return int(self._times_s.searchsorted(time_s, "right"))

    def list_tiles(self, first_number: int, stop_number: int | None = None) -> Ranges:
        """Return the ids of the captures [first_number, stop_number)."""
        numbers = np.array([first_number, len(self._keys) if stop_number is None else stop_number])
        bounds = self._keys.searchsorted(self._class_keys[:, None] + numbers)
        return merge_ranges(map(tuple, (bounds + self._id_offsets[:, None]).tolist()))

    def list_stored_tiles(self, first_number: int) -> Ranges:
        """Return the captures from first_number on that were stored, even if they are lost."""
        return intersect_ranges(self.list_tiles(first_number), self._log.outcomes.stored)

    def list_newest_tiles(self, first_number: int, held: RangeSequence, count: int) -> Ranges:
        """Return the last count captures in held, among those from first_number on."""
        tile_ids = self._tile_ids[first_number:]
        return list_id_runs(np.sort(tile_ids[contains_tiles(held, tile_ids)][::-1][:count]))

    def log_shutdowns(self, intervals_s: list[tuple[float, float]]) -> None:
        """Miss the captures in intervals_s. The account will no longer show those intervals."""
        known, bounds = self._log.outcomes, self._times_s.searchsorted(intervals_s).tolist()
        tiles = [item for first, stop in bounds for item in self.list_tiles(first, stop)]
        tiles = subtract_ranges(merge_ranges([*known.unpowered, *tiles]), known.stored)
        if tuple(tiles) != known.unpowered:
            self._log.write_outcomes(known._replace(unpowered=tuple(tiles)))

    def _find_missed(self, numbers: slice, time_s: float) -> BoolArray:
        """Return the captures that fell into an outage, or that were on a disk that is replaced."""
        times_s = self._times_s[numbers]
        is_missed = contains_tiles(list(self._log.outcomes.unpowered), self._tile_ids[numbers])
        for fault in self._read_faults():
            if fault.time_s <= time_s and fault.kind in BLINDING_FAULT_KINDS:
                start_s = fault.time_s - fault.duration_s * (fault.kind in OLD_COPY_FAULT_KINDS)
                start_s = -np.inf if fault.kind in ("wipe_disk", "wipe_live_disk") else start_s
                end_s = fault.time_s if fault.kind == "wipe_live_disk" else fault.end_s
                is_missed |= (start_s <= times_s) & (times_s < end_s)
        return is_missed

    def list_unlogged_ids(self, first_number: int, stop_number: int, time_s: float) -> IntArray:
        """Return the due captures in [first_number, stop_number) whose outcome is unknown.

        Below the account's capture_count, that means that the log is lost or out of date.
        """
        numbers = slice(first_number, min(stop_number, self.count_due_captures(time_s)))
        if not len(tile_ids := self._tile_ids[numbers]):
            return tile_ids
        logged = merge_ranges(self._log.outcomes.stored + self._log.outcomes.skipped)
        return tile_ids[~contains_tiles(logged, tile_ids) & ~self._find_missed(numbers, time_s)]

    def store_tiles(
        self, unlogged_ids: IntArray, first_number: int, epoch: int, time_s: float, capacity: float
    ) -> Effects[bool]:
        """Store unlogged_ids and the due captures from first_number on. Return if the disk did.

        The earliest ones fill the store up to capacity tiles. A repetition stores nothing twice.
        """
        numbers = slice(first_number, self.count_due_captures(time_s))
        held = yield GetHeldRanges()
        tile_ids = self._tile_ids[numbers][~self._find_missed(numbers, time_s)]
        tile_ids = np.concatenate((unlogged_ids, tile_ids))
        tile_ids = tile_ids[~contains_tiles(held, tile_ids)]
        tile_ids = tile_ids[~contains_tiles(self._log.outcomes.skipped, tile_ids)]
        free_count = int(max(min(capacity - count_tiles(held), len(tile_ids)), 0))
        if ranges := list_id_runs(np.sort(tile_ids[:free_count])):
            for first, stop in ranges:
                records = self._render_tiles(np.arange(first, stop))
                if not (yield StageTiles(epoch, first, records, time_s, capacity)):
                    break
            yield SyncTiles(time_s, None)
            held = yield GetHeldRanges()
        is_stored = not subtract_ranges(ranges, held)
        skipped = list_id_runs(np.sort(tile_ids[free_count:])) if is_stored else []
        self._log_outcomes(held, skipped)
        return is_stored

    def _log_outcomes(self, held: RangeSequence, skipped: Ranges) -> None:
        """Log the captures in held as stored, and add skipped."""
        known = self._log.outcomes
        stored = merge_ranges(known.stored + intersect_ranges(self.list_tiles(0), held))
        skipped = subtract_ranges(merge_ranges(known.skipped + skipped), stored)
        if (outcomes := known._replace(stored=stored, skipped=skipped)) != known:
            self._log.write_outcomes(outcomes)

    def count_destroyed_tiles(
        self, first_number: int, retry_number: int, held: RangeSequence, time_s: float
    ) -> int:
        """Count the stored captures from first_number on that store_tiles will not store again.

        retry_number is the first_number of that call.
        """
        if not (absent := subtract_ranges(self.list_stored_tiles(first_number), held)):
            return 0
        numbers = slice(retry_number, self.count_due_captures(time_s))
        retried_ids = self._tile_ids[numbers][~self._find_missed(numbers, time_s)]
        return count_tiles(absent) - int(contains_tiles(absent, retried_ids).sum())

    def build_report(
        self, first_number: int, stop_number: int, stored: RangeSequence, time_s: float
    ) -> CaptureReport | None:
        """Report the captures in [first_number, stop_number), or as many of the first as fit."""
        if stop_number <= first_number:
            return None
        tiles = intersect_ranges(self.list_tiles(first_number, stop_number), stored)
        if len(tiles) > self._max_range_count:
            stop_number = (first_number + stop_number) // 2
            return self.build_report(first_number, stop_number, stored, time_s)
        numbers = slice(first_number, stop_number)
        outcomes = self._log.outcomes
        decided = merge_ranges(tiles + outcomes.stored + outcomes.skipped)
        is_undecided = ~contains_tiles(decided, self._tile_ids[numbers])
        missed_count = int((self._find_missed(numbers, time_s) & is_undecided).sum())
        return CaptureReport(self._satellite, stop_number, tiles, missed_count)
