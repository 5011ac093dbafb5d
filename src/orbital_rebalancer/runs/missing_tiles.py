"""Counts the tiles that a run has lost, from its log and from the inventories of its stores."""

import numpy as np

from orbital_rebalancer.base.arrays import IntArray, Ranges
from orbital_rebalancer.base.ranges import count_tiles, merge_ranges, subtract_ranges
from orbital_rebalancer.checker.inventory import list_uninventoried_satellites, read_inventories
from orbital_rebalancer.protocol.committed_state import CommittedState
from orbital_rebalancer.records.run_directory import RunDirectory


def count_missing_tiles(
    directory: RunDirectory, final: CommittedState, has_finished: bool
) -> IntArray:
    """Return, per satellite, the tiles that it reported lost or that its final store lacks.

    On a host that delivered no inventory, all tiles of the silent satellites count too.
    """
    ownership = final.ownership
    held_counts, missing_counts = ownership.counts.sum(axis=2)
    if not has_finished:
        return np.asarray(missing_counts)
    absent = list_uninventoried_satellites(directory, ownership.satellite_count)
    missing_counts[absent] += (held_counts * final.silent)[absent]
    expected: list[Ranges] = [[] for _ in range(ownership.satellite_count)]
    rows = np.column_stack((ownership.owners, ownership.bounds[:-1], ownership.bounds[1:]))
    for owner, first, stop in rows[~ownership.is_missing].tolist():
        expected[owner].append((first, stop))
    for satellite, pieces in read_inventories(directory).items():
        intact = merge_ranges(piece[:2] for piece in pieces)
        missing_counts[satellite] += count_tiles(subtract_ranges(expected[satellite], intact))
    return np.asarray(missing_counts)
