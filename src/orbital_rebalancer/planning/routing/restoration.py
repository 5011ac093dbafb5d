"""Uplinks of lost tiles from the ground archive, in the link time and energy that is left."""

import math

import numpy as np
from msgspec.structs import replace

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
    """Reserve restorations for the emptiest satellite and its rarest class first.

    Return state without the reserved tiles in its missing_counts, and without their energy.
    """
    held_counts, missing_counts = state.held_counts, state.missing_counts.copy()
    links, channels = reservations.links, reservations.channels
    node_count, costs = reservations.node_count, reservations.costs
    stations, spare_wh = range(len(held_counts), node_count), state.max_restoration_wh
    for _ in range(MAX_PASS_COUNT):
        if max_tile_count <= 0 or not len(targets := np.flatnonzero(missing_counts.any(1))):
            break
        # A relay pays for two hops.
        affordable_counts = costs.count_affordable(links, np.array(reservations.energies_wh) / 2)
        capacities = np.minimum(reservations.sum_free_seconds() / costs.tile_s, affordable_counts)
        is_open = (capacities > 0) & (capacities * costs.tile_s >= 2 * reservations.min_spans_s)
        paths = ShortestPaths(links.select(is_open), 1 / capacities[is_open], node_count)
        for target in targets[np.argsort(held_counts[targets].sum(1), kind="stable")].tolist():
            path = [channels[contact] for contact in paths.trace_path(stations, target)[1]]
            missing = missing_counts[target]
            tile_wh = max(sum(channel.transmit_wh + channel.receive_wh for channel in path), 1e-30)
            if not path or tile_wh > state.max_restored_tile_wh:
                continue
            for class_index in np.lexsort((missing, held_counts[target])).tolist():
                max_count = int(min(missing[class_index], max_tile_count, spare_wh / tile_wh))
                count = reservations.reserve_transfer(path, class_index, max_count)
                missing[class_index] -= count
                max_tile_count -= count
                spare_wh -= count * tile_wh
    return replace(state, missing_counts=missing_counts, max_restoration_wh=spare_wh)
