"""Set operations on sorted, disjoint, half-open tile id ranges."""

from array import array
from bisect import bisect_left, bisect_right
from collections.abc import Iterable, Iterator, Sequence
from functools import cached_property
from itertools import chain
from typing import TypeAlias, overload

import numpy as np

from orbital_rebalancer.base.arrays import BoolArray, IntArray, Ranges

RangeSequence: TypeAlias = Sequence[tuple[int, int]]
"""Ranges or a RangeSet."""
_MIN_VECTORIZED_RANGE_COUNT = 16
"""Below this, a loop is faster than the calls of NumPy."""


class RangeSet(Sequence[tuple[int, int]]):
    """Immutable merged ranges, which equal a list of the same tuples.

    A satellite's tiles gain some ranges with each transfer. Their bounds are therefore one flat
    array, and the functions of this module run Python code only for the ranges that differ.
    """

    def __init__(self, bounds: "array[int]") -> None:
        """bounds ascends strictly, and has each range's first and stop."""
        self.bounds = bounds

    @staticmethod
    def from_ranges(ranges: Iterable[tuple[int, int]]) -> "RangeSet":
        if type(ranges) is RangeSet:
            return ranges
        return RangeSet(array("q", chain.from_iterable(merge_ranges(ranges))))

    @staticmethod
    def from_columns(firsts: IntArray, stops: IntArray) -> "RangeSet":
        """The ranges are sorted and disjoint, but may be empty or touch."""
        is_used = firsts < stops
        bounds = np.empty(2 * np.count_nonzero(is_used), np.int64)
        bounds[::2], bounds[1::2] = firsts[is_used], stops[is_used]
        is_kept = np.ones(len(bounds), bool)
        is_kept[1:-1:2] = is_kept[2::2] = bounds[1:-1:2] != bounds[2::2]
        return RangeSet(array("q", bounds[is_kept].tobytes()))

    def __len__(self) -> int:
        return len(self.bounds) // 2

    def __iter__(self) -> Iterator[tuple[int, int]]:
        bounds = iter(self.bounds)
        return zip(bounds, bounds, strict=True)

    @overload
    def __getitem__(self, index: int) -> tuple[int, int]: ...
    @overload
    def __getitem__(self, index: slice) -> Ranges: ...
    def __getitem__(self, index: int | slice) -> tuple[int, int] | Ranges:
        if isinstance(index, slice):
            return [self[row] for row in range(*index.indices(len(self)))]
        return self.bounds[2 * index], self.bounds[2 * index + 1]

    def __eq__(self, other: object) -> bool:
        if type(other) is RangeSet:
            return self is other or self.bounds == other.bounds
        return isinstance(other, list) and len(self) == len(other) and list(self) == other

    def __repr__(self) -> str:
        return f"RangeSet({list(self)})"

    def view_bounds(self) -> IntArray:
        return np.frombuffer(self.bounds, np.int64)

    @cached_property
    def offsets(self) -> "array[int]":
        """The number of ids before each range, and then that of all ids."""
        bounds = self.view_bounds()
        return array("q", [0]) + array("q", (bounds[1::2] - bounds[::2]).cumsum().tobytes())

    def count_lower_ids(self, tile_id: int) -> int:
        index = bisect_right(self.bounds, tile_id)
        return self.offsets[index // 2] + (tile_id - self.bounds[index - 1] if index & 1 else 0)

    def list_ids(self, offset: int, tile_count: int) -> list[int]:
        """Return tile_count consecutive members from the offset-th on."""
        tile_ids, offsets = list[int](), self.offsets
        while len(tile_ids) < tile_count:
            row = bisect_right(offsets, position := offset + len(tile_ids)) - 1
            first = self.bounds[2 * row] + position - offsets[row]
            tile_ids += range(first, first + min(offsets[row + 1], offset + tile_count) - position)
        return tile_ids

    def assign_ranges(self, ranges: Iterable[tuple[int, int]], is_member: bool) -> "RangeSet":
        """Return the set with or without ranges, which may overlap and have any order."""
        if not (merged := merge_ranges(ranges)):
            return self
        bounds, result, position = self.bounds, array("q"), 0
        for first, stop in merged:
            low = bisect_left(bounds, first, position)
            result += bounds[position:low]
            position = bisect_right(bounds, stop, low)
            if low & 1 != is_member:
                result.append(first)
            if position & 1 != is_member:
                result.append(stop)
        result += bounds[position:]
        return RangeSet(result)

    def list_absent_ranges(self, ranges: RangeSequence) -> Ranges:
        """Return the parts of ranges outside this set."""
        bounds, absent = self.bounds, list[tuple[int, int]]()
        if type(ranges) is RangeSet and bounds and len(ranges) >= _MIN_VECTORIZED_RANGE_COUNT:
            rows, own = ranges.view_bounds().reshape(-1, 2), self.view_bounds()
            indices = own.searchsorted(rows[:, 0], "right")
            is_covered = (indices & 1 == 1) & (rows[:, 1] <= own.take(indices, mode="clip"))
            ranges = rows[~is_covered].tolist()
        for first, stop in ranges:
            low = bisect_right(bounds, first)
            if first < stop:
                high = bisect_left(bounds, stop, low)
                cuts = [first, *bounds[low:high], stop][low & 1 :]
                absent += zip(cuts[::2], cuts[1::2], strict=False)
        return absent


def merge_ranges(ranges: Iterable[tuple[int, int]]) -> Ranges:
    """Sort ranges and join those that touch or overlap."""
    merged: Ranges = []
    for first, stop in sorted(ranges):
        if merged and first <= merged[-1][1]:
            merged[-1] = (merged[-1][0], max(stop, merged[-1][1]))
        elif first < stop:
            merged.append((first, stop))
    return merged


def unite_ranges(ranges: RangeSequence, added: Iterable[tuple[int, int]]) -> RangeSet:
    """Return the union, with one search for each range that ranges lacks."""
    members = RangeSet.from_ranges(ranges)
    return members.assign_ranges(
        subtract_ranges(added, members) if type(added) is RangeSet else added, True
    )


def exclude_ranges(ranges: RangeSequence, removed: Iterable[tuple[int, int]]) -> RangeSet:
    """Like subtract_ranges, with one search for each range of removed instead of ranges."""
    return RangeSet.from_ranges(ranges).assign_ranges(removed, False)


def clip_ranges(ranges: RangeSequence, first: int, stop: int) -> Ranges:
    """Return the parts of ranges inside [first, stop)."""
    candidates = ranges[max(bisect_left(ranges, (first,)) - 1, 0) : bisect_left(ranges, (stop,))]
    return [(max(low, first), min(high, stop)) for low, high in candidates if high > first]


def subtract_ranges(ranges: RangeSequence, removed: RangeSequence) -> Ranges:
    """Return the parts of ranges outside removed."""
    if ranges == removed:
        return []
    if type(removed) is RangeSet:
        return removed.list_absent_ranges(ranges)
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


def intersect_ranges(ranges: RangeSequence, others: RangeSequence) -> Ranges:
    """Return the parts of ranges inside others."""
    return subtract_ranges(ranges, subtract_ranges(ranges, others))


def count_tiles(ranges: Iterable[tuple[int, int]]) -> int:
    """Return the number of ids in ranges."""
    if type(ranges) is RangeSet:
        return ranges.offsets[-1]
    return sum(stop - first for first, stop in ranges)


def list_tile_ids(ranges: RangeSequence) -> IntArray:
    """Return every id in ranges, in order."""
    return np.concatenate([np.arange(first, stop) for first, stop in ranges])


def contains_tiles(ranges: RangeSequence, tile_ids: IntArray) -> BoolArray:
    """Return whether each of tile_ids is in ranges."""
    if type(ranges) is RangeSet:
        bounds = ranges.view_bounds()
    else:
        bounds = np.fromiter(chain.from_iterable(ranges), np.int64, 2 * len(ranges))
    return np.asarray(bounds.searchsorted(tile_ids, "right") & 1, bool)
