"""The copies that former owners keep after a handoff in orbit, or without a ground archive (P1).

A fork can be abandoned and a disk can fail, so a copy is released only once the ground has
committed the tile's last handoff, and its owner has since reported it intact.
"""

import numpy as np

from orbital_rebalancer.base.arrays import BoolArray, IntArray, Ranges
from orbital_rebalancer.base.ranges import clip_ranges, merge_ranges, subtract_ranges
from orbital_rebalancer.protocol.ownership import Ownership

OWNED, RETAINED, RECLAIMABLE = range(3)
"""The third column of PlanParts.owned. A reclaimable copy is one that its owner has lost."""


def build_retained(rows: list[tuple[int, int, int, int]]) -> IntArray:
    """Return a table of (first, stop, former owner, epoch of the handoff)."""
    return np.array(rows, np.int64).reshape(-1, 4)


def list_intervals(ownership: Ownership, is_selected: BoolArray) -> Ranges:
    firsts, stops = ownership.bounds[:-1][is_selected], ownership.bounds[1:][is_selected]
    return merge_ranges(zip(firsts.tolist(), stops.tolist(), strict=True))


def list_former_owners(ownership: Ownership, ranges: Ranges, epoch: int) -> IntArray:
    """Return the retained rows for ranges, which leave their owners in epoch."""
    rows, bounds = [], ownership.bounds
    for first, stop in ranges:
        for index in range(bounds.searchsorted(first, "right") - 1, bounds.searchsorted(stop)):
            interval = max(first, int(bounds[index])), min(stop, int(bounds[index + 1]))
            rows.append((*interval, int(ownership.owners[index]), epoch))
    return build_retained(rows)


def find_new_owners(ownership: Ownership, retained: IntArray) -> BoolArray:
    """Return which satellites own a tile that has a retained copy."""
    owners = list_former_owners(ownership, retained[:, :2].tolist(), 0)[:, 2]
    return np.isin(np.arange(ownership.satellite_count), owners)


def release_copies(
    retained: IntArray, ownership: Ownership, is_verified: BoolArray, delivered_epoch: int
) -> IntArray:
    """Return what stays retained after the satellites in is_verified have reported their losses."""
    is_delivered = retained[:, 3] <= delivered_epoch
    if not is_delivered.any():
        return retained
    is_unverified = ownership.is_missing | ~is_verified[ownership.owners]
    intervals = np.column_stack((ownership.bounds[:-1], ownership.bounds[1:]))
    needed = np.concatenate((intervals[is_unverified], retained[~is_delivered, :2]))
    return np.concatenate((_clip_rows(retained[is_delivered], needed), retained[~is_delivered]))


def _clip_rows(rows: IntArray, intervals: IntArray) -> IntArray:
    """Return the parts of the retained rows that lie in the union of intervals."""
    firsts, stops = np.sort(intervals[:, 0]), np.sort(intervals[:, 1])
    is_first = np.ones(len(firsts), bool)
    is_first[1:] = firsts[1:] > stops[:-1]
    firsts, stops = firsts[is_first], stops[np.roll(is_first, -1)]
    first_indices = stops.searchsorted(rows[:, 0], "right")
    counts = firsts.searchsorted(rows[:, 1]) - first_indices
    indices = np.arange(counts.sum()) + (first_indices + counts - counts.cumsum()).repeat(counts)
    parts = rows.repeat(counts, axis=0)
    parts[:, :2] = parts[:, :2].clip(firsts[indices, None], stops[indices, None])
    return parts


def list_reclaimable(ownership: Ownership, retained: IntArray) -> list[tuple[int, int, int]]:
    """Return (first, stop, former owner) of the retained copies of missing tiles."""
    missing = list_intervals(ownership, ownership.is_missing)
    return [
        (*bounds, satellite)
        for first, stop, satellite, _ in (retained.tolist() if missing else ())
        for bounds in clip_ranges(missing, first, stop)
    ]


def list_kept_ranges(ownership: Ownership, retained: IntArray) -> tuple[IntArray, IntArray]:
    """Return the rows of PlanParts.owned, ordered by satellite, and each satellite's row count."""
    ranges, range_counts = ownership.ranges_by_owner
    if len(retained) == 0:
        return ranges, range_counts
    reclaimable = [
        (first, stop, RECLAIMABLE, satellite)
        for first, stop, satellite in list_reclaimable(ownership, retained)
    ]
    owners = np.arange(len(range_counts)).repeat(range_counts)
    rows = np.concatenate(
        (
            np.column_stack((ranges, np.full(len(ranges), OWNED), owners)),
            np.column_stack((retained[:, :2], np.full(len(retained), RETAINED), retained[:, 2])),
            build_retained(reclaimable),
        )
    )
    row_counts = np.bincount(rows[:, 3], minlength=len(range_counts))
    return rows[rows[:, 3].argsort(kind="stable"), :3], row_counts


def select_ranges(rows: IntArray, status: int) -> Ranges:
    """Return the ranges that have status in one satellite's rows of PlanParts.owned."""
    return merge_ranges(
        (first, stop) for first, stop, *rest in rows.tolist() if (rest or [OWNED])[0] == status
    )


def list_returns(
    ownership: Ownership, reclaimed: dict[int, Ranges], locked: Ranges
) -> tuple[tuple[int, int, int], ...]:
    """Return Commit.returns. reclaimed holds each former owner's intact copies."""
    missing = subtract_ranges(list_intervals(ownership, ownership.is_missing), locked)
    returns: list[tuple[int, int, int]] = []
    for satellite, copies in sorted(reclaimed.items()):
        returns += [(satellite, *found) for copy in copies for found in clip_ranges(missing, *copy)]
        missing = subtract_ranges(missing, copies)
    return tuple(returns)
