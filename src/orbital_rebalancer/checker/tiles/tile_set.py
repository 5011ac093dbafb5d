"""Sets of tile ids."""

from bisect import bisect_left, bisect_right
from collections.abc import Iterable

from orbital_rebalancer.base.arrays import Ranges

_SHOWN_RANGE_COUNT = 3


class TileSet:
    """The sorted bounds first, stop, first, stop, ... of disjoint, non-adjacent ranges."""

    __slots__ = ("_bounds",)

    def __init__(self, ranges: Iterable[tuple[int, int]] = ()) -> None:
        self._bounds: list[int] = []
        self.add(ranges)

    def __eq__(self, other: object) -> bool:
        return isinstance(other, TileSet) and self._bounds == other._bounds

    def add(self, ranges: Iterable[tuple[int, int]]) -> None:
        """Insert ranges."""
        self._assign_ranges(ranges, 0)

    def remove(self, ranges: Iterable[tuple[int, int]]) -> None:
        """Remove ranges, whether or not they are members."""
        self._assign_ranges(ranges, 1)

    def _assign_ranges(self, ranges: Iterable[tuple[int, int]], parity: int) -> None:
        """A bound is inserted where its index has this parity: even is outside the set."""
        bounds = self._bounds
        for first, stop in ranges:
            if first < stop and not parity and (not bounds or bounds[-1] < first):
                bounds += first, stop
            elif first < stop:
                low, high = bisect_left(bounds, first), bisect_right(bounds, stop)
                inserted = [first] if low & 1 == parity else []
                if high & 1 == parity:
                    inserted.append(stop)
                bounds[low:high] = inserted

    def find_absent(self, ranges: Iterable[tuple[int, int]]) -> Ranges:
        """Return the parts of ranges that are not members."""
        return self._select_ranges(ranges, 0)

    def find_present(self, ranges: Iterable[tuple[int, int]]) -> Ranges:
        """Return the parts of ranges that are members."""
        return self._select_ranges(ranges, 1)

    def _select_ranges(self, ranges: Iterable[tuple[int, int]], parity: int) -> Ranges:
        bounds, selected = self._bounds, []
        bound_count = len(bounds)
        for first, stop in ranges:
            index = bisect_right(bounds, first)
            while index < bound_count and bounds[index] < stop:
                if index & 1 == parity:
                    selected.append((first, bounds[index]))
                first = bounds[index]
                index += 1
            if index & 1 == parity and first < stop:
                selected.append((first, stop))
        return selected

    def list_ranges(self) -> Ranges:
        """Return the members."""
        return list(zip(self._bounds[::2], self._bounds[1::2], strict=True))


def count_tiles(ranges: Ranges) -> int:
    """Return the total length of ranges."""
    return sum([stop - first for first, stop in ranges])


def find_repeated(ranges: Ranges) -> Ranges:
    """Return the tiles that occur in ranges more than once."""
    repeated, previous_stop = [], 0
    for first, stop in sorted(ranges):
        if first < previous_stop:
            repeated.append((first, min(stop, previous_stop)))
        if stop > previous_stop:
            previous_stop = stop
    return repeated


def format_tiles(ranges: Ranges) -> str:
    """Return ranges as a phrase for a message."""
    shown = ", ".join(f"[{first}, {stop})" for first, stop in ranges[:_SHOWN_RANGE_COUNT])
    return f"{count_tiles(ranges)} tiles {shown}{', ...' * (len(ranges) > _SHOWN_RANGE_COUNT)}"
