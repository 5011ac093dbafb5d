"""Compares the captured tiles with the cameras' schedule (P1, and the tiles of P3)."""

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence

import numpy as np

from orbital_rebalancer.base.arrays import BoolArray, FloatArray, IntArray, Ranges
from orbital_rebalancer.checker.findings import Findings
from orbital_rebalancer.checker.history.events import History
from orbital_rebalancer.checker.log.chain import TIME_TOLERANCE_S, EpochTree
from orbital_rebalancer.checker.log.commit_log import LogReplay
from orbital_rebalancer.checker.summary.fault_counts import list_fault_entries
from orbital_rebalancer.checker.tiles.tile_set import (
    TileSet,
    count_tiles,
    find_repeated,
    format_tiles,
)
from orbital_rebalancer.records.arrays import HopKind
from orbital_rebalancer.records.captures import CaptureRecord, CaptureReport
from orbital_rebalancer.records.facts import ScheduledFault
from orbital_rebalancer.records.history import FaultInjected
from orbital_rebalancer.records.log import Commit
from orbital_rebalancer.scenario.faults import (
    DISK_FAULT_KINDS,
    OLD_COPY_FAULT_KINDS,
    PROCESS_FAULT_KINDS,
)

FIRST_CAPTURE_LOG_FORMAT_VERSION = 9
"""In a run that began earlier, a report omits the stored captures that the store has lost."""


def _find_missable(
    times_s: FloatArray, faults: Iterable[FaultInjected | ScheduledFault], has_capture_log: bool
) -> BoolArray:
    """Return the captures that one of faults has prevented, or may have destroyed."""
    is_missable = np.zeros(len(times_s), bool)
    for fault in faults:
        if fault.kind in (*PROCESS_FAULT_KINDS, *DISK_FAULT_KINDS):
            is_instant = fault.kind in (*OLD_COPY_FAULT_KINDS, "wipe_live_disk")
            end_s = fault.time_s + (0.0 if is_instant else fault.duration_s)
            start_s = fault.time_s if fault.kind in ("crash", "pause", "full_disk") else -np.inf
            if has_capture_log and fault.kind in (*OLD_COPY_FAULT_KINDS, "corrupt_disk"):
                start_s = fault.time_s - is_instant * fault.duration_s
            is_missable |= (start_s <= times_s) & (times_s < end_s)
    return is_missable


def _find_contained(ranges: Ranges, tile_ids: IntArray) -> BoolArray:
    bounds = np.ravel(TileSet(ranges).list_ranges())
    return np.asarray(bounds.searchsorted(tile_ids, "right") % 2 == 1)


class StoredCaptures:
    """The captures that one satellite's history shows as stored, whatever became of them."""

    def __init__(self, scheduled: Ranges) -> None:
        self._scheduled = TileSet(scheduled)
        self._all = TileSet()
        self._confirmed: Ranges = []
        self._pending: Ranges = []
        """A restart may come between their sync and the satellite's note of it."""
        self._spans: dict[int, slice] = {}
        """By epoch, the part of _confirmed that precedes its first debit."""
        self._first_index = 0
        self.destroyed = TileSet()
        """Those that a disk fault has removed from the store, and that it has not stored again."""

    def add_tiles(self, ranges: Ranges) -> None:
        self._pending += (captures := self._scheduled.find_present(ranges))
        self._all.add(captures)
        self.destroyed.remove(ranges)

    def add_debit(self, epoch: int) -> None:
        self.confirm_tiles()
        self._spans.setdefault(epoch, slice(self._first_index, len(self._confirmed)))

    def confirm_tiles(self) -> None:
        self._confirmed += self._pending
        self._pending = []

    def add_recovery(self, destroyed: Ranges, follows_lost_file: bool) -> None:
        """If follows_lost_file, the host's directory is an older copy, and so is that note."""
        self._pending = []
        if follows_lost_file:
            self._first_index, self._spans = len(self._confirmed), {}
        self.destroyed.add(self._scheduled.find_present(destroyed))

    def list_all_tiles(self) -> Ranges:
        return TileSet(self._all.list_ranges() + self.destroyed.list_ranges()).list_ranges()

    def list_earlier_tiles(self, epoch: int) -> Ranges:
        """Return those that the report of epoch must name, if it covers their numbers."""
        return self._confirmed[self._spans.get(epoch, slice(0))]


class CaptureCheck:
    """Has the captures of every fork, by satellite."""

    def __init__(
        self, record: CaptureRecord, log: LogReplay, history: History, tree: EpochTree
    ) -> None:
        self._log, self._history = log, history
        self._faults: dict[int, set[FaultInjected | ScheduledFault]] = defaultdict(set)
        """By target."""
        self.has_capture_log = log.genesis.format_version >= FIRST_CAPTURE_LOG_FORMAT_VERSION
        faults: list[FaultInjected | ScheduledFault] = [*history.list_events(FaultInjected)]
        faults += (fault for entry in list_fault_entries(log) for fault in entry.scheduled)
        for fault in faults:
            for target in fault.targets:
                self._faults[target].add(fault)
        deadlines_s = (epoch.plans[-1].schedule.deadline_s for epoch in log.epochs)
        self._reached_times_s = np.maximum.accumulate([-np.inf, *deadlines_s])
        """By epoch, a bound on the mission time of any fork until the next epoch begins."""
        self._record, self._tree, counts = record, tree, record.schedule.label_counts
        self._stops = counts.T.cumsum().reshape(counts.T.shape).T
        self._firsts, self._final_epoch = self._stops - counts, log.head.base_epoch
        self._initial_counts = log.genesis.initial_counts
        self._reports: dict[int, list[tuple[Commit, CaptureReport]]] = defaultdict(list)
        for commit in filter(None, (epoch.commit for epoch in log.epochs)):
            for report in commit.captures or ():
                self._reports[report.satellite].append((commit, report))

    def _list_scheduled_tiles(self, satellite: int) -> Ranges:
        """Return the satellite's captures, without its initial tiles."""
        firsts = self._firsts[satellite] + self._initial_counts[satellite]
        return list(zip(firsts.tolist(), self._stops[satellite].tolist(), strict=True))

    def _count_initial_tiles(self, satellite: int) -> int:
        """They have the satellite's first numbers."""
        return int(self._initial_counts[satellite].sum())

    def build_stored_captures(self, satellite: int) -> StoredCaptures:
        return StoredCaptures(self._list_scheduled_tiles(satellite))

    def _sort_tiles(self, satellite: int) -> IntArray:
        """Return the satellite's scheduled tile ids by their numbers."""
        ranges = map(np.arange, self._firsts[satellite], self._stops[satellite])
        tile_ids = np.concatenate(list(ranges))
        return np.asarray(tile_ids[self._record.schedule.times_s[tile_ids].argsort(kind="stable")])

    def count_uncovered_tiles(self, satellite: int, ranges: Ranges, epoch: int) -> int:
        """Count the satellite's captures in ranges that the chain before epoch does not cover."""
        numbers = (
            report.stop_number
            for commit, report in reversed(self._reports[satellite])
            if self._tree.is_ancestor(commit.epoch, self._tree.parents[epoch])
        )
        first_number = next(numbers, self._count_initial_tiles(satellite))
        return int(_find_contained(ranges, self._sort_tiles(satellite)[first_number:]).sum())

    def find_future_tiles(self, ranges: Ranges, time_s: float) -> Ranges:
        """Return those of ranges that have a tile whose capture follows time_s."""
        times_s = self._record.schedule.times_s
        return [(first, stop) for first, stop in ranges if (times_s[first:stop] > time_s).any()]

    def find_hidden_tiles(self, satellite: int, ranges: Ranges, epoch: int) -> Ranges:
        """Return the captures in ranges that were due by the end of satellite's gap at epoch."""
        last_epoch = len(self._reached_times_s) - 1
        while epoch < last_epoch and self._history.has_gap(satellite, epoch + 1):
            epoch += 1
        tile_ids, end_s = self._sort_tiles(satellite), self._reached_times_s[min(epoch, last_epoch)]
        due_ids = tile_ids[self._record.schedule.times_s[tile_ids] <= end_s]
        return TileSet((key, key + 1) for key in sorted(due_ids.tolist())).find_present(ranges)

    def find_unreported_tiles(self, satellite: int, ranges: Ranges, epoch: int) -> Ranges:
        """Return the satellite's captures in ranges that no fork has committed before epoch."""
        tiles = TileSet(TileSet(self._list_scheduled_tiles(satellite)).find_present(ranges))
        for commit, report in self._reports[satellite]:
            if commit.epoch >= epoch or not tiles.list_ranges():
                break
            tiles.remove(report.tiles)
        return tiles.list_ranges()

    def _find_report_time(self, commit: Commit, satellite: int) -> float:
        """Return the end of the satellite's last REDUCE hop in the epoch of commit."""
        ends_s = []
        for plan in self._log.epochs[commit.epoch - 1].plans:
            hops = plan.schedule.hops[plan.schedule.hops["source"] == satellite]
            ends_s += hops["end_s"][hops["kind"] == HopKind.REDUCE].tolist()
        return min(max(ends_s, default=commit.time_s) + TIME_TOLERANCE_S, commit.time_s)

    def has_skipped_captures(self, satellite: int) -> bool:
        """Whether a report of satellite may omit captures that it does not count as missed."""
        reports = self._reports[satellite]
        return any(
            report.stop_number - count_tiles(report.tiles) - report.missed_count > first_number
            for (_, report), first_number in zip(
                reports, self._list_first_numbers(satellite), strict=True
            )
        )

    def _list_first_numbers(self, satellite: int) -> Iterator[int]:
        """Yield, for each report, the stop_number of the previous one on its chain."""
        reports = self._reports[satellite]
        for index, (commit, _) in enumerate(reports):
            earlier = (reports[other] for other in reversed(range(index)))
            numbers = (
                report.stop_number
                for other, report in earlier
                if self._tree.is_ancestor(other.epoch, commit.epoch)
            )
            yield next(numbers, self._count_initial_tiles(satellite))

    def _find_skippable(
        self, satellite: int, times_s: FloatArray, epoch: int, skip_epochs: Iterable[int]
    ) -> BoolArray:
        """Return the captures that one of skip_epochs or a gap follows, by the report of epoch."""
        last_epoch = max((number for number in skip_epochs if number <= epoch), default=0)
        later_epochs = range(epoch, last_epoch, -1)
        gap_epochs = (number for number in later_epochs if self._history.has_gap(satellite, number))
        end_s = self._reached_times_s[next(gap_epochs, last_epoch)]
        # A fork that has fallen behind may ask again for tiles that are handed off and deleted.
        return np.asarray(
            (times_s <= end_s) | (not self._tree.is_ancestor(epoch, self._final_epoch))
        )

    def check_reports(
        self,
        satellite: int,
        skip_epochs: set[int],
        has_faults: bool,
        stored: StoredCaptures,
        find_shutdowns: Callable[[FloatArray], BoolArray],
        findings: Findings,
    ) -> None:
        """The reports of a fork must cover disjoint numbers, so no tile gets two first owners.

        skip_epochs are those in which the store was full. See Custody.
        """
        tile_ids = self._sort_tiles(satellite)
        times_s, reports = self._record.schedule.times_s[tile_ids], self._reports[satellite]
        for (commit, (_, stop_number, tiles, missed_count)), first_number in zip(
            reports, self._list_first_numbers(satellite), strict=True
        ):
            covered = TileSet((key, key + 1) for key in tile_ids[first_number:stop_number].tolist())
            others = np.ravel(TileSet(covered.find_absent(tiles)).list_ranges())
            earlier_ids = tile_ids[: first_number if others.size else 0]
            is_repeated = (others.searchsorted(earlier_ids, "right") % 2).any()
            skipped_count = stop_number - first_number - count_tiles(tiles) - missed_count
            subject = f"epoch {commit.epoch}: satellite {satellite}"
            report_s = self._find_report_time(commit, satellite)
            is_explained = min(skipped_count, missed_count) >= 0
            is_in_gap = False
            if skipped_count or missed_count:
                covered_ids = tile_ids[first_number:stop_number]
                absent_ids = covered_ids[~_find_contained(tiles, covered_ids)]
                absent_s = self._record.schedule.times_s[absent_ids]
                faults = (fault for fault in self._faults[satellite] if fault.time_s <= report_s)
                may_miss = _find_missable(absent_s, faults, self.has_capture_log)
                may_miss |= find_shutdowns(absent_s)
                may_skip = self._find_skippable(satellite, absent_s, commit.epoch, skip_epochs)
                # A gap may hide a fault that the log lacks too.
                is_in_gap = is_explained and has_faults and bool(missed_count > may_miss.sum())
                is_in_gap &= self._history.has_gap_between(0, commit.epoch)
                if self.has_capture_log:
                    was_stored = _find_contained(
                        stored.list_earlier_tiles(commit.epoch), absent_ids
                    )
                    may_miss &= ~was_stored
                    is_in_gap &= not was_stored.any()
                    # Only the tiles that the archive will restore take a stored capture's room.
                    may_skip &= ~was_stored | self._log.genesis.has_archive
                is_in_gap &= bool(skipped_count <= may_skip.sum())  # It explains no skip.
                is_explained &= missed_count <= may_miss.sum() and skipped_count <= may_skip.sum()
                is_explained &= bool((may_miss | may_skip).all())
            if is_repeated or find_repeated(tiles) or stop_number <= first_number:
                message = f"{subject} captures some of {format_tiles(tiles)} for the second time"
                findings.add_violation("tile-captured-twice", message)
            elif others.size or stop_number > times_s.searchsorted(report_s, "right"):
                message = f"{subject} reports captures that are not due by {report_s:g} s"
                findings.add_violation("capture-unscheduled", message)
            elif not is_explained:
                message = f"{subject} skips {skipped_count} and misses {missed_count} captures"
                message += " without a cause"
                findings.add_missing_evidence("capture-dropped", message, is_in_gap)
            if not commit.reported[satellite]:
                message = f"{subject} has captures in the commit, but no report"
                findings.add_violation("unreported-knowledge", message)
            findings.counts["captured_tile_count"] += count_tiles(tiles)

    def check_pixels(
        self, stores: Mapping[int, Sequence[tuple[int, int, int]]], findings: Findings
    ) -> None:
        """Check the pieces of the final stores against the references of their tiles."""
        for satellite, pieces in stores.items():
            for first, stop, total in pieces:
                if int(self._record.references[first:stop].sum()) != total:
                    message = f"satellite {satellite} holds other tiles [{first}, {stop})"
                    findings.add_violation("checksum-sum-mismatch", f"{message} than were captured")


def count_captures(log: LogReplay) -> dict[str, int]:
    """Return the keys of summary.json that follow from the captures on the ground's chain."""
    if not log.genesis.class_offsets:
        return {}
    records = (state.record for state in log.head.list_ancestors())
    commits = (record for record in records if isinstance(record, Commit))
    reports = [report for commit in commits for report in commit.captures or ()]
    initial_counts = log.genesis.initial_counts.sum(axis=1).tolist()
    tile_count = sum(initial_counts) + sum(count_tiles(report.tiles) for report in reports)
    missed_count = sum(report.missed_count for report in reports)
    stop_numbers = dict(enumerate(initial_counts))
    stop_numbers |= {report.satellite: report.stop_number for report in sorted(reports)}
    return {
        "tile_count": tile_count,
        "missed_capture_count": missed_count,
        "skipped_capture_count": sum(stop_numbers.values()) - tile_count - missed_count,
    }
