"""Further spans for the transfers that have reserved only a part of their tile."""

from functools import cache

import numpy as np

from orbital_rebalancer.planning.routing.paths import ShortestPaths
from orbital_rebalancer.planning.routing.reservations import Reservations
from orbital_rebalancer.planning.routing.state import RoutingState


def continue_transfers(state: RoutingState, reservations: Reservations) -> None:
    """Continue each transfer, oldest first, on its last route or else on the shortest one."""
    transfers, channels = state.open_transfers, reservations.channels
    stations = np.arange(len(state.held_counts), reservations.node_count)

    @cache
    def search_paths(source: int) -> ShortestPaths:
        roots = stations if source in stations else np.array([source])
        is_free = np.array([bool(channel.gaps) for channel in channels.values()])
        links, costs = reservations.links.select(is_free), reservations.costs.tile_s[is_free]
        return ShortestPaths(links, costs, roots, reservations.node_count)

    rows = transfers.rows[transfers.is_incomplete]
    is_idle = ~np.isin(rows["id"], transfers.spans["transfer_id"])
    rows = rows[is_idle & np.isin(rows["target"], reservations.links.target)]
    columns = ["id", "source", "target", "class_index", "reserved_count"]
    for transfer_id, source, target, class_index, first in rows[columns].tolist():
        contacts = transfers.routes.get(transfer_id, ())
        is_open = bool(contacts) and all(contact in channels for contact in contacts)
        # The model changes uplinks from round to round. A move waits for its own route instead.
        if not is_open or (source in stations and not channels[contacts[0]].gaps):
            _, contacts = search_paths(source).trace_path(target)
        if contacts:
            path = [channels[contact] for contact in contacts]
            reservations.continue_transfer(path, class_index, transfer_id, first)
