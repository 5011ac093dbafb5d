"""Where a store's unreleased tiles are, as the journal's records define it."""

from bisect import bisect_left
from collections import Counter
from collections.abc import Iterator
from typing import NamedTuple

from msgspec.structs import replace

from orbital_rebalancer.base.arrays import Ranges
from orbital_rebalancer.base.ranges import (
    RangeSequence,
    RangeSet,
    count_tiles,
    exclude_ranges,
    merge_ranges,
    subtract_ranges,
    unite_ranges,
)
from orbital_rebalancer.records.store import (
    JournalRecord,
    SegmentAdded,
    SegmentSalvaged,
    TilesRemoved,
)


class Extent(NamedTuple):
    """Tiles [first, stop), from record position of segment on, which arrived in epoch."""

    first: int
    stop: int
    segment: int
    position: int
    epoch: int

    def clip_tiles(self, first: int, stop: int) -> "Extent":
        """Return the part [first, stop) of the extent."""
        return Extent(first, stop, self.segment, self.position + first - self.first, self.epoch)


class TileIndex:
    """Has one copy of a tile: the newest. It does not know whether that is readable.

    A record changes only the extents that it overlaps, since a store gains some in each epoch.
    """

    def __init__(self, initial_ranges: Ranges) -> None:
        self._initial_ranges = initial_ranges
        self.extents: list[Extent] = []
        self._ranges: RangeSet | None = None
        """None until its first use, which spares the replay of a journal its updates."""
        self.segments: dict[int, SegmentAdded] = {}
        """In the order of the journal. A segment stays until its file is known to be removed."""
        self.released_segments: set[int] = set()
        """The keys of segments that have no indexed tile."""
        self.in_place_segments: set[int] = set()
        """The keys of segments whose record has is_in_place."""
        self._tile_counts: Counter[int] = Counter()
        """The indexed tiles of each segment."""
        self.salvaged: dict[int, Ranges] = {}
        """The last SegmentSalvaged record of each source."""
        self.add_segment(SegmentAdded(0, 0, initial_ranges))

    @property
    def ranges(self) -> RangeSet:
        if self._ranges is None:
            self._ranges = RangeSet.from_ranges(extent[:2] for extent in self.extents)
        return self._ranges

    def _add_tile_count(self, segment: int, tile_count: int) -> None:
        self._tile_counts[segment] += tile_count
        if self._tile_counts[segment]:
            self.released_segments.discard(segment)
        else:
            self.released_segments.add(segment)

    def add_segment(self, record: SegmentAdded) -> None:
        extents: list[Extent] = []
        for first, stop, position in record.list_extents():
            if extents and extents[-1].stop == first and not record.positions:
                extents[-1] = extents[-1]._replace(stop=stop)
            else:
                extents.append(Extent(first, stop, record.segment, position, record.epoch))
        for extent in extents:
            self.extents.insert(self._remove_extents(extent.first, extent.stop), extent)
        if self._ranges is not None:
            self._ranges = unite_ranges(self._ranges, record.ranges)
        self._add_tile_count(record.segment, count_tiles(record.ranges))
        if self.segments.pop(record.segment, None) and record.is_in_place:
            # build_records must also cover the tiles that only an earlier record has added.
            extents = [extent for extent in self.extents if extent.segment == record.segment]
            ranges, positions = [row[:2] for row in extents], [row.position for row in extents]
            record = replace(record, ranges=ranges, positions=positions)
        self.segments[record.segment] = record
        self.in_place_segments.discard(record.segment)
        if record.is_in_place:
            self.in_place_segments.add(record.segment)

    def remove_segment(self, segment: int) -> None:
        """Forget one of released_segments."""
        self.released_segments.remove(segment)
        self.in_place_segments.discard(segment)
        del self.segments[segment], self._tile_counts[segment]

    def remove_tiles(self, ranges: Ranges) -> None:
        for first, stop in ranges:
            self._remove_extents(first, stop)
        if self._ranges is not None:
            self._ranges = exclude_ranges(self._ranges, ranges)

    def _remove_extents(self, first: int, stop: int) -> int:
        """Cut [first, stop) out of extents, and return the index of the gap."""
        rows = self._find_rows(first, stop)
        if not (extents := self.extents[rows]):
            return int(rows.start)
        for extent in extents:
            self._add_tile_count(extent.segment, max(first, extent.first) - min(stop, extent.stop))
        head, tail = extents[0], extents[-1]
        before = [head.clip_tiles(head.first, first)] if head.first < first else []
        after = [tail.clip_tiles(stop, tail.stop)] if stop < tail.stop else []
        self.extents[rows] = before + after
        return int(rows.start) + len(before)

    def _find_rows(self, first: int, stop: int) -> slice:
        """Return the indices of the extents that overlap [first, stop)."""
        index = bisect_left(self.extents, (first,))
        index -= index > 0 and first < self.extents[index - 1].stop
        if index == len(self.extents) or stop <= self.extents[index].first:
            return slice(index, index)
        return slice(index, bisect_left(self.extents, (stop,), index))

    def find_extents(self, first: int, stop: int) -> Iterator[Extent]:
        """Yield the extents' parts inside [first, stop)."""
        for extent in self.extents[self._find_rows(first, stop)]:
            is_inside = first <= extent.first and extent.stop <= stop
            yield (
                extent
                if is_inside
                else extent.clip_tiles(max(first, extent.first), min(stop, extent.stop))
            )

    def list_extents(self, ranges: RangeSequence) -> list[Extent]:
        """Return the extents' parts inside ranges."""
        if ranges is self._ranges:
            return self.extents.copy()
        return [extent for bounds in ranges for extent in self.find_extents(*bounds)]

    def find_tile(self, tile_id: int) -> tuple[int, int]:
        """Return the segment and the position of tile_id, or -1 for both."""
        if index := bisect_left(self.extents, (tile_id + 1,)):
            first, stop, segment, position, _ = self.extents[index - 1]
            if tile_id < stop:
                return segment, position + tile_id - first
        return -1, -1

    def group_ranges(self) -> dict[int, Ranges]:
        """Return each segment's indexed tiles. A released segment has none."""
        groups: dict[int, Ranges] = {segment: [] for segment in self.segments}
        for extent in self.extents:
            groups[extent.segment].append(extent[:2])
        return groups

    def build_records(self) -> list[JournalRecord]:
        """Return the records of a new journal from which this index follows."""
        records = list(self.segments.values())
        added = [bounds for record in records for bounds in record.ranges]
        removed = subtract_ranges(merge_ranges(self._initial_ranges + added), self.ranges)
        salvaged = (SegmentSalvaged(*item) for item in self.salvaged.items())
        return [*records, TilesRemoved(removed), *salvaged]
