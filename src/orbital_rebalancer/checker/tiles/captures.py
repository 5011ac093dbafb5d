"""Compares the captured tiles with the cameras' schedule (P1, and the tiles of P3)."""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence

import numpy as np

from orbital_rebalancer.base.arrays import BoolArray, FloatArray, Ranges
from orbital_rebalancer.checker.findings import Findings
from orbital_rebalancer.checker.history.events import History
from orbital_rebalancer.checker.log.chain import TIME_TOLERANCE_S, EpochTree
from orbital_rebalancer.checker.log.commit_log import LogReplay
from orbital_rebalancer.checker.tiles.tile_set import (
    TileSet,
    count_tiles,
    find_repeated,
    format_tiles,
)
from orbital_rebalancer.records.arrays import HopKind
from orbital_rebalancer.records.captures import CaptureRecord, CaptureReport
from orbital_rebalancer.records.history import FaultInjected
from orbital_rebalancer.records.log import Commit
from orbital_rebalancer.scenario.faults import (
    DISK_FAULT_KINDS,
    OLD_COPY_FAULT_KINDS,
    PROCESS_FAULT_KINDS,
)


def _find_missable(times_s: FloatArray, faults: Iterable[FaultInjected]) -> BoolArray:
    """Return the captures that one of faults has prevented, or may have destroyed."""
    is_missable = np.zeros(len(times_s), bool)
    for fault in faults:
        if fault.kind in (*PROCESS_FAULT_KINDS, *DISK_FAULT_KINDS):
            is_instant = fault.kind in (*OLD_COPY_FAULT_KINDS, "wipe_live_disk")
            end_s = fault.time_s + (0.0 if is_instant else fault.duration_s)
            start_s = fault.time_s if fault.kind in ("crash", "pause", "full_disk") else -np.inf
            is_missable |= (start_s <= times_s) & (times_s < end_s)
    return is_missable


class CaptureCheck:
    """Has the captures of every fork, by satellite."""

    def __init__(
        self, record: CaptureRecord, log: LogReplay, history: History, tree: EpochTree
    ) -> None:
        self._log, self._history = log, history
        self._faults: dict[int, set[FaultInjected]] = defaultdict(set)
        """By target."""
        for fault in history.list_events(FaultInjected):
            for target in fault.targets:
                self._faults[target].add(fault)
        deadlines_s = (epoch.plans[-1].schedule.deadline_s for epoch in log.epochs)
        self._reached_times_s = np.maximum.accumulate([-np.inf, *deadlines_s])
        """By epoch, a bound on the mission time of any fork until the next epoch begins."""
        self._record, self._tree, counts = record, tree, record.schedule.label_counts
        self._stops = counts.T.cumsum().reshape(counts.T.shape).T
        self._firsts, self._final_epoch = self._stops - counts, log.head.base_epoch
        self._reports: dict[int, list[tuple[Commit, CaptureReport]]] = defaultdict(list)
        for commit in filter(None, (epoch.commit for epoch in log.epochs)):
            for report in commit.captures or ():
                self._reports[report.satellite].append((commit, report))

    def _list_scheduled_tiles(self, satellite: int) -> Ranges:
        bounds = self._firsts[satellite].tolist(), self._stops[satellite].tolist()
        return list(zip(*bounds, strict=True))

    def find_future_tiles(self, ranges: Ranges, time_s: float) -> Ranges:
        """Return those of ranges that have a tile whose capture follows time_s."""
        times_s = self._record.schedule.times_s
        return [(first, stop) for first, stop in ranges if (times_s[first:stop] > time_s).any()]

    def list_unreported_tiles(self, satellite: int) -> TileSet:
        """Return the satellite's scheduled tiles that no commit of any fork has."""
        tiles = TileSet(self._list_scheduled_tiles(satellite))
        tiles.remove(bounds for _, report in self._reports[satellite] for bounds in report.tiles)
        return tiles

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
            yield next(numbers, 0)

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
        self, satellite: int, skip_epochs: set[int], has_faults: bool, findings: Findings
    ) -> None:
        """The reports of a fork must cover disjoint numbers, so no tile gets two first owners.

        skip_epochs are those in which the store was full, or was found damaged.
        """
        scheduled = self._list_scheduled_tiles(satellite)
        tile_ids = np.concatenate([np.arange(*bounds) for bounds in scheduled])
        tile_ids = tile_ids[self._record.schedule.times_s[tile_ids].argsort(kind="stable")]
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
            if skipped_count or missed_count:
                numbers, bounds = (
                    slice(first_number, stop_number),
                    np.ravel(TileSet(tiles).list_ranges()),
                )
                absent_s = times_s[numbers][
                    bounds.searchsorted(tile_ids[numbers], "right") % 2 == 0
                ]
                faults = (fault for fault in self._faults[satellite] if fault.time_s <= report_s)
                may_miss = _find_missable(absent_s, faults)
                may_miss |= has_faults and self._history.has_gap_between(0, commit.epoch)
                may_skip = self._find_skippable(satellite, absent_s, commit.epoch, skip_epochs)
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
                findings.add_violation("capture-dropped", f"{message} without a cause")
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
    tile_count = sum(count_tiles(report.tiles) for report in reports)
    missed_count = sum(report.missed_count for report in reports)
    stop_numbers = {report.satellite: report.stop_number for report in sorted(reports)}
    return {
        "tile_count": tile_count,
        "missed_capture_count": missed_count,
        "skipped_capture_count": sum(stop_numbers.values()) - tile_count - missed_count,
    }
