"""The copies of tiles on satellites that do not own them, and when they may be deleted (P1).

A fork can be abandoned and a disk can fail. In orbit or without a ground archive, a copy is
therefore released only once the ground has committed the epoch that recorded it, and the tile's
owner has since reported it intact. Its row stays until its holder has executed the release.
"""

import math
from bisect import bisect_right
from collections.abc import Iterable, Sequence

import numpy as np

from orbital_rebalancer.base.arrays import BoolArray, IntArray, Ranges
from orbital_rebalancer.base.ranges import (
    RangeSet,
    clip_ranges,
    intersect_ranges,
    merge_ranges,
    subtract_ranges,
    unite_ranges,
)
from orbital_rebalancer.base.segments import expand_ranges
from orbital_rebalancer.protocol.state.ownership import Ownership
from orbital_rebalancer.records.captures import ReportedCaptures
from orbital_rebalancer.records.ground import select_reported
from orbital_rebalancer.records.log import Commit

STATUS_COUNT = 6
OWNED, RETAINED, RECLAIMABLE, RELEASED, UNVERIFIED, CAPTURE_COUNT = range(STATUS_COUNT)
"""The third column of PlanParts.owned, modulo STATUS_COUNT.

OWNED: all that the satellite owns of a class, which may be an empty range. It owns its initial
    tiles of each class without such a row.
RECLAIMABLE: the tile is missing, so the satellite offers any copy that it holds.
RELEASED: the satellite deletes its copy. With an archive, a plan omits the copy instead.
    The quotient is the report epoch: the epoch of the owner's report on which the release rests.
UNVERIFIED: the owner reads the tile, because a release of another copy rests on its report.
CAPTURE_COUNT: the range holds no ids, but the numbers of the captures that the chain covers.
"""

RELEASED_EPOCH = -1
"""The epoch of a retained row that is released is RELEASED_EPOCH minus its report epoch."""


def build_retained(rows: list[tuple[int, int, int, int]]) -> IntArray:
    """Return a table of (first, stop, holder, epoch of the commit that recorded the copy)."""
    return np.array(rows, np.int64).reshape(-1, 4)


def select_unreleased(retained: IntArray) -> IntArray:
    """Return the rows of the copies that their holders keep during the next epoch."""
    return np.asarray(retained[retained[:, 3] > RELEASED_EPOCH])


def _select_intervals(ownership: Ownership, is_selected: BoolArray) -> IntArray:
    return np.column_stack((ownership.bounds[:-1][is_selected], ownership.bounds[1:][is_selected]))


def list_intervals(ownership: Ownership, is_selected: BoolArray) -> Ranges:
    return list(RangeSet.from_columns(*_select_intervals(ownership, is_selected).T))


def _split_by_owner(ownership: Ownership, rows: IntArray) -> IntArray:
    """Return (first, stop, owner) for each part of the rows, which start with first and stop."""
    bounds = ownership.bounds
    first_indices = bounds.searchsorted(rows[:, 0], "right") - 1
    counts = bounds.searchsorted(rows[:, 1]) - first_indices
    indices = expand_ranges(first_indices, counts)
    parts = (
        rows[:, :2].repeat(counts, axis=0).clip(bounds[indices, None], bounds[indices + 1, None])
    )
    return np.column_stack((parts, ownership.owners[indices]))


def list_former_owners(
    ownership: Ownership, returns: Iterable[tuple[int, int, int]], epoch: int
) -> IntArray:
    """Return the retained rows of the satellites that lose tiles by the Commit.returns of epoch."""
    return build_retained(
        [
            (first, stop, owner, epoch)
            for satellite, *bounds in returns
            for first, stop, owner in _split_by_owner(ownership, np.array([bounds])).tolist()
            if owner not in (satellite, ownership.satellite_count)
        ]
    )


def find_new_owners(ownership: Ownership, retained: IntArray) -> BoolArray:
    """Return which satellites own a tile that has a retained copy."""
    return np.isin(np.arange(ownership.satellite_count), _split_by_owner(ownership, retained)[:, 2])


def update_releases(retained: IntArray, ownership: Ownership, commit: Commit) -> IntArray:
    """Drop the executed releases. Revoke those of tiles that are, or may be, lost after commit."""
    is_released = retained[:, 3] <= RELEASED_EPOCH
    if not is_released.any():
        return retained
    is_unverified = commit.silent | (commit.reported & ~commit.find_complete_reports())
    is_safe = select_reported(~is_unverified, ownership.owners)
    at_risk = _select_intervals(ownership, ownership.is_missing | ~is_safe)
    is_pending = is_released & ~commit.reported[retained[:, 2]]
    revoked, pending = _partition_rows(retained[is_pending], at_risk)
    revoked[:, 3] = 0  # the ground had committed their epochs before the release
    return np.concatenate((pending, revoked, retained[~is_released]))


def release_copies(
    retained: IntArray,
    ownership: Ownership,
    is_verified: BoolArray,
    delivered_epoch: int,
    report_epoch: int = 0,
) -> IntArray:
    """Return retained after the satellites in is_verified have reported all their losses."""
    is_undelivered = retained[:, 3] > delivered_epoch
    is_releasable = ~is_undelivered & (retained[:, 3] > RELEASED_EPOCH)
    if not is_releasable.any():
        return retained
    is_safe = select_reported(is_verified, ownership.owners) & ~ownership.is_unowned
    unverified = _select_intervals(ownership, ownership.is_missing | ~is_safe)
    needed = np.concatenate((unverified, retained[is_undelivered, :2]))
    kept, released = _partition_rows(retained[is_releasable], needed)
    released[:, 3] = RELEASED_EPOCH - report_epoch
    return np.concatenate((kept, released, retained[~is_releasable]))


def _partition_rows(rows: IntArray, intervals: IntArray) -> tuple[IntArray, IntArray]:
    """Return the parts of the retained rows inside and outside the union of intervals."""
    firsts, stops = np.sort(intervals[:, 0]), np.sort(intervals[:, 1])
    is_first = np.ones(len(firsts), bool)
    is_first[1:] = firsts[1:] > stops[:-1]
    firsts, stops = firsts[is_first], stops[np.roll(is_first, -1)]
    gaps = np.append(0, stops), np.append(firsts, np.iinfo(np.int64).max)
    return _clip_rows(rows, firsts, stops), _clip_rows(rows, *gaps)


def _clip_rows(rows: IntArray, firsts: IntArray, stops: IntArray) -> IntArray:
    first_indices = stops.searchsorted(rows[:, 0], "right")
    counts = firsts.searchsorted(rows[:, 1]) - first_indices
    indices = expand_ranges(first_indices, counts)
    parts = rows.repeat(counts, axis=0)
    parts[:, :2] = parts[:, :2].clip(firsts[indices, None], stops[indices, None])
    return parts


def list_reclaimable(ownership: Ownership, retained: IntArray) -> list[tuple[int, int, int]]:
    """Return (first, stop, holder) of the retained copies of missing tiles."""
    missing = list_intervals(ownership, ownership.is_missing)
    return [
        (*bounds, satellite)
        for first, stop, satellite, _ in (retained.tolist() if missing else ())
        for bounds in clip_ranges(missing, first, stop)
    ]


def list_kept_ranges(
    ownership: Ownership,
    retained: IntArray,
    has_archive: bool,
    delivered_epoch: float = math.inf,
    captures: ReportedCaptures | None = None,
) -> tuple[IntArray, IntArray]:
    """Return the rows of PlanParts.owned, ordered by satellite, and each satellite's row count.

    The default delivered_epoch gives an upper bound on the counts.
    """
    ranges, range_counts = ownership.changed_ranges
    unreleased = select_unreleased(retained)
    if not (len(unreleased if has_archive else retained) or ownership.is_missing.any() or captures):
        return ranges, range_counts
    missing = _split_by_owner(ownership, _select_intervals(ownership, ownership.is_missing))
    copies = np.array(list_reclaimable(ownership, retained), np.int64).reshape(-1, 3)
    tables = {
        RETAINED: unreleased,
        RECLAIMABLE: np.concatenate((missing, copies)),
    }
    if not has_archive:
        tables[RELEASED] = retained[retained[:, 3] <= RELEASED_EPOCH]
        tables[UNVERIFIED] = _split_by_owner(ownership, retained[retained[:, 3] <= delivered_epoch])
    if captures:
        counts = captures.stop_numbers
        tables[CAPTURE_COUNT] = np.column_stack((0 * counts, counts, np.arange(len(counts))))
    rows = np.concatenate(
        [np.insert(table[:, :3], 2, key, axis=1) for key, table in tables.items()]
    )
    rows = rows[rows[:, 3] < len(range_counts)]  # The ground gets no part of a plan.
    if not has_archive:
        rows[rows[:, 2] == RELEASED, 2] += STATUS_COUNT * (RELEASED_EPOCH - tables[RELEASED][:, 3])
    rows = rows[rows[:, 3].argsort(kind="stable")]
    row_counts = range_counts + np.bincount(rows[:, 3], minlength=len(range_counts))
    # Each satellite's OWNED rows come first. They are by far the most, so they are only copied.
    is_owned = np.ones(len(ranges) + len(rows), bool)
    is_owned[range_counts.cumsum()[rows[:, 3]] + np.arange(len(rows))] = False
    table = np.full((len(is_owned), 3), OWNED)
    table[~is_owned] = rows[:, :3]
    table[:, 0][is_owned], table[:, 1][is_owned] = ranges.T
    return table, row_counts


def select_ranges(rows: Iterable[Sequence[int]], status: int) -> Ranges:
    """Return the ranges that have status in a result of list_status_rows."""
    return merge_ranges((first, stop) for first, stop, key in rows if key % STATUS_COUNT == status)


def select_owned(rows: IntArray, initial_ranges: Ranges, class_offsets: Sequence[int]) -> RangeSet:
    """Return what a satellite owns, given its rows of PlanParts.owned."""
    firsts, stops = rows[:, 0], rows[:, 1]
    if rows.shape[1] > 2:
        firsts, stops = firsts[is_owned := rows[:, 2] == OWNED], stops[is_owned]
    row_counts = np.diff(firsts.searchsorted(class_offsets)).tolist()
    unchanged = (
        row for row in initial_ranges if not row_counts[bisect_right(class_offsets, row[0]) - 1]
    )
    return unite_ranges(RangeSet.from_columns(firsts, stops), unchanged)


def list_status_rows(rows: IntArray) -> list[list[int]]:
    """Return a satellite's rows of PlanParts.owned that have a status other than OWNED."""
    return rows[rows[:, 2] != OWNED].tolist() if rows.shape[1] > 2 else []


def select_stale_releases(rows: IntArray, stale_tiles: dict[int, Ranges]) -> Ranges:
    """Return the released tiles in rows whose report epoch is not after their key in stale_tiles.

    rows are one satellite's rows of PlanParts.owned. The result does not depend on earlier plans,
    which may belong to another fork.
    """
    released = list_status_rows(rows)
    return merge_ranges(
        bounds
        for epoch, tiles in stale_tiles.items()
        for bounds in intersect_ranges(
            tiles,
            select_ranges((row for row in released if row[2] // STATUS_COUNT <= epoch), RELEASED),
        )
    )


def list_returns(
    ownership: Ownership, reclaimed: dict[int, Ranges], locked: Ranges
) -> tuple[tuple[int, int, int], ...]:
    """Return Commit.returns. reclaimed holds each satellite's intact copies."""
    missing = subtract_ranges(list_intervals(ownership, ownership.is_missing), locked)
    returns: list[tuple[int, int, int]] = []
    for satellite, copies in sorted(reclaimed.items()):
        returns += [(satellite, *found) for copy in copies for found in clip_ranges(missing, *copy)]
        missing = subtract_ranges(missing, copies)
    return tuple(returns)
