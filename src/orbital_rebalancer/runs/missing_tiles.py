"""Counts the tiles that a run has lost, from its log and from the inventories of its stores."""

from itertools import chain
from typing import NamedTuple

import numpy as np

from orbital_rebalancer.base.arrays import Ranges
from orbital_rebalancer.base.ranges import (
    count_tiles,
    intersect_ranges,
    merge_ranges,
    subtract_ranges,
)
from orbital_rebalancer.checker.inventory import list_uninventoried_satellites, read_inventories
from orbital_rebalancer.protocol.committed_state import CommittedState
from orbital_rebalancer.protocol.ownership import Ownership
from orbital_rebalancer.protocol.retention import list_intervals
from orbital_rebalancer.records.arrays import OWNED_RANGE
from orbital_rebalancer.records.run_directory import RunDirectory


class MissingTiles(NamedTuple):
    ownership: Ownership
    """The final ownership, in which all of these tiles are marked as missing."""
    recoverable_count: int
    """The tiles of which some final store has an intact copy."""


def count_missing_tiles(
    directory: RunDirectory, final: CommittedState, has_finished: bool
) -> MissingTiles:
    """Count the tiles that their owner reported lost or that its final store lacks.

    A tile is present only on evidence, so all tiles of a host without an inventory count too.
    """
    ownership = final.ownership
    if not has_finished:
        return MissingTiles(ownership, 0)
    absent = list_uninventoried_satellites(directory, ownership.satellite_count)
    intact: dict[int, Ranges] = {satellite: [] for satellite in absent}
    for satellite, pieces in read_inventories(directory).stores.items():
        intact[satellite] = merge_ranges(piece[:2] for piece in pieces)
    expected: list[Ranges] = [[] for _ in range(ownership.satellite_count)]
    rows = np.column_stack((ownership.owners, ownership.bounds[:-1], ownership.bounds[1:]))
    for owner, first, stop in rows[~ownership.is_missing].tolist():
        expected[owner].append((first, stop))
    unreported = np.array(
        [
            (owner, *bounds)
            for owner, ranges in intact.items()
            for bounds in subtract_ranges(expected[owner], ranges)
        ],
        OWNED_RANGE,
    )
    ownership = ownership.assign_ranges(unreported, unreported["satellite"], True)
    missing = list_intervals(ownership, ownership.is_missing)
    copies = intersect_ranges(missing, merge_ranges(chain.from_iterable(intact.values())))
    return MissingTiles(ownership, count_tiles(copies))
