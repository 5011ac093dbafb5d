"""Scans over flat arrays that hold one contiguous segment per group."""

import numpy as np
from numpy.typing import ArrayLike, NDArray

from orbital_rebalancer.base.arrays import FloatArray, IntArray, RecordArray


def build_keys(groups: IntArray, values: ArrayLike) -> NDArray[np.complex128]:
    """Return keys that order by group, then by value, with no rounding.

    NumPy compares complex numbers lexicographically.
    """
    keys = np.empty(len(groups), np.complex128)
    keys.real = groups
    keys.imag = values
    return keys


def accumulate_maximum(groups: IntArray, values: FloatArray) -> FloatArray:
    """Return the running maximum of values within each group. groups is ascending."""
    return np.maximum.accumulate(build_keys(groups, values)).imag


def expand_ranges(starts: IntArray, counts: IntArray) -> IntArray:
    """Return the concatenation of range(starts[i], starts[i] + counts[i])."""
    stops = counts.cumsum()
    offsets: IntArray = (starts - stops + counts).repeat(counts)
    return offsets + np.arange(len(offsets))


def find_interval_runs(groups: IntArray, rows: RecordArray, join_adjacent: bool) -> IntArray:
    """Return the first index of each run of overlapping intervals.

    rows has start_s and end_s columns and is ordered by groups, then by start_s.
    """
    reach_s = accumulate_maximum(groups, rows["end_s"])[:-1]
    is_apart = rows["start_s"][1:] > reach_s if join_adjacent else rows["start_s"][1:] >= reach_s
    is_first = np.ones(len(rows), bool)
    is_first[1:] = is_apart | (groups[1:] != groups[:-1])
    return np.flatnonzero(is_first)


def merge_intervals(groups: IntArray, rows: RecordArray) -> RecordArray:
    """Return the union of each group's intervals, ordered by group and start_s."""
    order = np.lexsort((rows["start_s"], groups))
    rows = rows[order]
    firsts = find_interval_runs(groups[order], rows, join_adjacent=True)
    merged = rows[firsts]
    merged["end_s"] = np.maximum.reduceat(rows["end_s"], firsts)
    return merged
