"""Where a store's unreleased tiles are, as the journal's records define it."""

from bisect import bisect_left
from collections.abc import Iterator
from typing import NamedTuple

from msgspec.structs import replace

from orbital_rebalancer.base.arrays import Ranges
from orbital_rebalancer.base.ranges import merge_ranges, subtract_ranges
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
    """Has one copy of a tile: the newest. It does not know whether that is readable."""

    def __init__(self, initial_ranges: Ranges) -> None:
        self._initial_ranges = initial_ranges
        self.extents: list[Extent] = []
        self.ranges: Ranges = []
        self.segments: dict[int, SegmentAdded] = {}
        """In the order of the journal. A segment stays until its file is known to be removed."""
        self.salvaged: dict[int, Ranges] = {}
        """The last SegmentSalvaged record of each source."""
        self.add_segment(SegmentAdded(0, 0, initial_ranges))

    def _set_extents(self, extents: list[Extent]) -> None:
        self.extents = extents
        self.ranges = merge_ranges(extent[:2] for extent in extents)

    def add_segment(self, record: SegmentAdded) -> None:
        if subtract_ranges(added := merge_ranges(record.ranges), self.ranges) != added:
            self.remove_tiles(added)
        extents: list[Extent] = []
        for first, stop, position in record.list_extents():
            if extents and extents[-1].stop == first and not record.positions:
                extents[-1] = extents[-1]._replace(stop=stop)
            else:
                extents.append(Extent(first, stop, record.segment, position, record.epoch))
        self._set_extents(sorted(self.extents + extents))
        if self.segments.pop(record.segment, None) and record.is_in_place:
            # build_records must also cover the tiles that only an earlier record has added.
            extents = [extent for extent in self.extents if extent.segment == record.segment]
            ranges, positions = [row[:2] for row in extents], [row.position for row in extents]
            record = replace(record, ranges=ranges, positions=positions)
        self.segments[record.segment] = record

    def remove_tiles(self, ranges: Ranges) -> None:
        self._set_extents(
            [
                extent.clip_tiles(*bounds)
                for extent in self.extents
                for bounds in subtract_ranges([extent[:2]], ranges)
            ]
        )

    def find_extents(self, first: int, stop: int) -> Iterator[Extent]:
        """Yield the extents' parts inside [first, stop)."""
        index = max(bisect_left(self.extents, (first,)) - 1, 0)
        for extent in self.extents[index : bisect_left(self.extents, (stop,))]:
            if first < extent.stop:
                yield extent.clip_tiles(max(first, extent.first), min(stop, extent.stop))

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
