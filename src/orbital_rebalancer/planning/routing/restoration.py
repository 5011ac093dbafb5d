"""Uplinks of lost tiles from the ground archive, in the link time and energy that is left."""

import math
from bisect import bisect_left

import msgspec
import numpy as np

from orbital_rebalancer.base.arrays import IntArray
from orbital_rebalancer.planning.routing.paths import ShortestPaths
from orbital_rebalancer.planning.routing.reservations import Reservations
from orbital_rebalancer.planning.routing.state import RoutingState

MAX_PASS_COUNT = 6
"""Each pass gives every satellite one more route."""

PRIORITY_SHARE = 0.04
"""Share of one link's time that restorations get ahead of the moves."""


def restore_missing_tiles(
    state: RoutingState, reservations: Reservations, max_tile_count: float = math.inf
) -> RoutingState:
    """Reserve restorations that level each satellite's held counts from the rarest class up.

    Return state without the reserved tiles in its missing_counts.
    """
    held_counts, missing_counts = state.held_counts.copy(), state.missing_counts.copy()
    state = msgspec.structs.replace(state, missing_counts=missing_counts)
    links, channels = reservations.links, reservations.channels
    node_count, costs = reservations.node_count, reservations.costs
    stations = range(len(held_counts), node_count)
    for _ in range(MAX_PASS_COUNT):
        # A relay pays for two hops.
        affordable_counts = costs.count_affordable(links, np.array(reservations.energies_wh) / 2)
        capacities = np.minimum(reservations.sum_free_seconds() / costs.tile_s, affordable_counts)
        is_open = capacities * costs.tile_s >= 2 * reservations.min_spans_s
        paths = ShortestPaths(links.select(is_open), 1 / capacities[is_open], node_count)
        contact_capacities = dict(zip(links.contact.tolist(), capacities.tolist(), strict=True))
        restored_count = 0
        targets = np.flatnonzero(missing_counts.any(1))
        for target in targets[np.argsort(held_counts[targets].sum(1), kind="stable")].tolist():
            _, contacts = paths.trace_path(stations, target)
            if not contacts:
                continue
            path = [channels[contact] for contact in contacts]
            held, missing = held_counts[target], missing_counts[target]
            level = _find_level(held, missing, min(map(contact_capacities.__getitem__, contacts)))
            for class_index in np.lexsort((missing, held)).tolist():
                max_count = int(
                    min(missing[class_index], level - held[class_index], max_tile_count)
                )
                count = reservations.reserve_transfer(path, class_index, max_count)
                held[class_index] += count
                missing[class_index] -= count
                restored_count += count
                if (max_tile_count := max_tile_count - count) == 0:
                    return state
        if not restored_count or not missing_counts.any():
            break
    return state


def _find_level(held_counts: IntArray, missing_counts: IntArray, capacity: float) -> int:
    """Return the lowest held count that takes at least capacity restored tiles to reach."""
    levels = range(int((held_counts + missing_counts).max()))
    return bisect_left(
        levels, capacity, key=lambda level: np.clip(level - held_counts, 0, missing_counts).sum()
    )
