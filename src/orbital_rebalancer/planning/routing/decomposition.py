"""Decomposition of one class's arc flows into few routes."""

from collections import defaultdict
from collections.abc import Iterator

import numpy as np

from orbital_rebalancer.base.arrays import IntArray
from orbital_rebalancer.planning.routing.flow_plan import Route
from orbital_rebalancer.planning.routing.network import FlowNetwork


def decompose_flow(
    network: FlowNetwork, class_index: int, flows: IntArray, supplies: IntArray, demands: IntArray
) -> Iterator[Route]:
    """Trace each vertex's demand back to a supply over the arcs with the most flow.

    No path visits a satellite twice, because waiting there would cost less.
    """
    count, arcs = network.satellite_count, np.flatnonzero(flows)
    remaining_flows, remaining_supplies = flows[arcs].tolist(), supplies.tolist()
    tails = network.tails[arcs].tolist()
    contacts = network.links.contact[arcs[arcs < len(network.links.contact)]].tolist()
    incoming: dict[int, list[int]] = defaultdict(list)
    for arc, head in enumerate(network.heads[arcs].tolist()):
        incoming[head].append(arc)
    for sink, remaining_count in enumerate(demands.tolist()):
        while remaining_count:
            vertex, tile_count, path = sink, remaining_count, []
            while not remaining_supplies[vertex]:
                path.append(arc := max(incoming[vertex], key=remaining_flows.__getitem__))
                vertex, tile_count = tails[arc], min(tile_count, remaining_flows[arc])
            tile_count = min(tile_count, remaining_supplies[vertex])
            remaining_supplies[vertex] -= tile_count
            remaining_count -= tile_count
            for arc in path:
                remaining_flows[arc] -= tile_count
            if hops := [arc for arc in reversed(path) if arc < len(contacts)]:
                slot, route = tails[hops[0]] // count, tuple([contacts[arc] for arc in hops])
                yield Route(slot, vertex, sink % count, class_index, tile_count, route)
