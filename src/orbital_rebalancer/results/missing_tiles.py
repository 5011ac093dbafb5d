"""Counts the tiles that a run has lost, from its commits and its hosts' final inventories."""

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
from orbital_rebalancer.protocol.state.committed_state import CommittedState
from orbital_rebalancer.protocol.state.ownership import Ownership
from orbital_rebalancer.protocol.state.retention import list_intervals
from orbital_rebalancer.records.arrays import OWNED_RANGE
from orbital_rebalancer.results.logged_facts import LoggedFacts


class MissingTiles(NamedTuple):
    ownership: Ownership
    """The final ownership, in which all of these tiles are marked as missing."""
    recoverable_count: int
    """The tiles of which some final store has an intact copy."""
    unverified_count: int
    """The tiles that are missing only because their owner's host has given no inventory."""


def count_missing_tiles(final: CommittedState, facts: LoggedFacts) -> MissingTiles:
    """Count the tiles of a finished job that their owner reported lost or has not verified.

    A tile is present only on evidence, so all tiles of a host without an inventory count. Until
    host 0 has logged the inventories, only those of the silent satellites do.
    """
    ownership, is_unverified = final.ownership, final.silent | facts.has_logged_inventories
    intact: dict[int, Ranges] = {}
    for inventory in facts.inventories.values():
        is_unverified[list(inventory.satellites)] = False
        intact |= {satellite: [] for satellite in inventory.satellites}
        for satellite, first, stop in inventory.intact.tolist():
            intact[satellite].append((first, stop))
    intact |= {satellite: [] for satellite in np.flatnonzero(is_unverified).tolist()}
    unverified_count = int(ownership.counts[0][is_unverified].sum())
    expected: list[Ranges] = [[] for _ in range(ownership.satellite_count)]
    rows = np.column_stack((ownership.owners, ownership.bounds[:-1], ownership.bounds[1:]))
    is_in_orbit = ~ownership.is_unowned & (ownership.owners < ownership.satellite_count)
    for owner, first, stop in rows[~ownership.is_missing & is_in_orbit].tolist():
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
    if facts.has_logged_inventories:  # A file may have been restored after the last commit.
        ground = ownership.satellite_count
        owned = list_intervals(ownership, ownership.owners == ground)
        for ranges, is_missing in (owned, False), (facts.lost_ground_tiles, True):
            tiles = np.array([(ground, *bounds) for bounds in ranges], OWNED_RANGE)
            ownership = ownership.assign_ranges(tiles, tiles["satellite"], is_missing)
    missing = list_intervals(ownership, ownership.is_missing)
    copies = intersect_ranges(missing, merge_ranges(chain.from_iterable(intact.values())))
    return MissingTiles(ownership, count_tiles(copies), unverified_count)
