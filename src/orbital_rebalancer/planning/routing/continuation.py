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
        links, costs = reservations.links, reservations.costs.tile_s
        return ShortestPaths(links, costs, roots, reservations.node_count)

    rows = transfers.rows[transfers.is_incomplete]
    is_idle = ~np.isin(rows["id"], transfers.spans["transfer_id"])
    rows = rows[is_idle & np.isin(rows["target"], reservations.links.target)]
    columns = ["id", "source", "target", "class_index", "reserved_count"]
    for transfer_id, source, target, class_index, first in rows[columns].tolist():
        contacts = transfers.routes.get(transfer_id, ())
        if not contacts or any(contact not in channels for contact in contacts):
            _, contacts = search_paths(source).trace(target)
        if contacts:
            path = [channels[contact] for contact in contacts]
            reservations.continue_transfer(path, class_index, transfer_id, first)
