"""Set operations on sorted, disjoint, half-open tile id ranges."""

from bisect import bisect_left
from collections.abc import Iterable
from itertools import chain

import numpy as np

from orbital_rebalancer.base.arrays import BoolArray, IntArray, Ranges


def merge_ranges(ranges: Iterable[tuple[int, int]]) -> Ranges:
    """Sort ranges and join those that touch or overlap."""
    merged: Ranges = []
    for first, stop in sorted(ranges):
        if merged and first <= merged[-1][1]:
            merged[-1] = (merged[-1][0], max(stop, merged[-1][1]))
        elif first < stop:
            merged.append((first, stop))
    return merged


def clip_ranges(ranges: Ranges, first: int, stop: int) -> Ranges:
    """Return the parts of ranges inside [first, stop)."""
    candidates = ranges[max(bisect_left(ranges, (first,)) - 1, 0) : bisect_left(ranges, (stop,))]
    return [(max(low, first), min(high, stop)) for low, high in candidates if high > first]


def subtract_ranges(ranges: Ranges, removed: Ranges) -> Ranges:
    """Return the parts of ranges outside removed."""
    if ranges == removed:
        return []
    remainder, removed_count = [], len(removed)
    for first, stop in ranges:
        index = max(bisect_left(removed, (first,)) - 1, 0)
        while index < removed_count and removed[index][0] < stop:
            low, high = removed[index]
            if first < low:
                remainder.append((first, low))
            first, index = high if high > first else first, index + 1
        if first < stop:
            remainder.append((first, stop))
    return remainder


def intersect_ranges(ranges: Ranges, others: Ranges) -> Ranges:
    """Return the parts of ranges inside others."""
    return subtract_ranges(ranges, subtract_ranges(ranges, others))


def count_tiles(ranges: Iterable[tuple[int, int]]) -> int:
    """Return the number of ids in ranges."""
    return sum(stop - first for first, stop in ranges)


def list_tile_ids(ranges: Ranges) -> IntArray:
    """Return every id in ranges, in order."""
    return np.concatenate([np.arange(first, stop) for first, stop in ranges])


def contains_tiles(ranges: Ranges, tile_ids: IntArray) -> BoolArray:
    """Return whether each of tile_ids is in ranges."""
    bounds = np.fromiter(chain.from_iterable(ranges), np.int64, 2 * len(ranges))
    return np.asarray(bounds.searchsorted(tile_ids, "right") & 1, bool)


def select_window(ranges: Ranges, offset: int, tile_count: int) -> Ranges:
    """Return tile_count consecutive ids of ranges from the offset-th on, wrapping around."""
    window = []
    for first, stop in ranges * 2:
        taken_count = min(stop - first - offset, tile_count)
        if taken_count > 0:
            window.append((first + offset, first + offset + taken_count))
            tile_count -= taken_count
            if tile_count == 0:
                break
        offset = max(offset - (stop - first), 0)
    return window
