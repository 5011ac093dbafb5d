"""Compares each removal of a segment with the bytes on all simulated disks."""

from collections import defaultdict
from collections.abc import Callable, Iterable

import numpy as np

from orbital_rebalancer.base.arrays import Ranges
from orbital_rebalancer.base.ranges import intersect_ranges, merge_ranges, subtract_ranges
from orbital_rebalancer.records.store import get_segment_name, list_segments
from orbital_rebalancer.records.tiles import list_id_runs
from orbital_rebalancer.simulation.memory_disk import MemoryDisk
from orbital_rebalancer.simulation.tile_locator import TileLocator


class RemovalAudit:
    """Watches one disk. It takes the releases from the plans, not from the store's events."""

    def __init__(
        self,
        disk: MemoryDisk,
        list_disks: Callable[[], Iterable[MemoryDisk]],
        tile_count: int,
        locator: TileLocator,
    ) -> None:
        self._disk, self._list_disks, self._locator = disk, list_disks, locator
        self._protected: dict[int, Ranges] = defaultdict(lambda: [(0, tile_count)])
        """By segment, the tiles that have been neither released nor synced in another segment."""

    def _list_intact(self, name: str, data: bytes) -> Ranges:
        return list_id_runs(np.unique([row[0] for row in self._locator.locate_tiles(name, data)]))

    def add_plan(self, kept: Ranges) -> None:
        """Note that a plan releases the copies outside kept."""
        for segment in list_segments(self._disk.list_files()):
            self._protected[segment] = intersect_ranges(self._protected[segment], kept)

    def add_copy(self, new_segment: int, ranges: Ranges) -> None:
        """Note that the tiles in ranges have been synced in new_segment."""
        self._protected.pop(new_segment, None)
        for segment in set(list_segments(self._disk.list_files())) - {new_segment}:
            self._protected[segment] = subtract_ranges(
                self._protected[segment], merge_ranges(ranges)
            )

    def check_removal(self, name: str) -> None:
        """Raise AssertionError if the file name has the last intact copy of a protected tile."""
        for segment in list_segments([name]):
            intact = self._list_intact(name, self._disk.get_synced_bytes(name))
            tiles = intersect_ranges(intact, self._protected[segment])
            for disk in self._list_disks() if tiles else ():
                files = disk.copy_files()
                for other in map(get_segment_name, list_segments(files)):
                    if disk is not self._disk or other != name:
                        tiles = subtract_ranges(tiles, self._list_intact(other, files[other]))
            assert not tiles, f"a store removed {name}, the last intact copy of the tiles {tiles}"
