"""Decomposition of one class's arc flows into few routes."""

from collections import defaultdict

import numpy as np

from orbital_rebalancer.base.arrays import IntArray
from orbital_rebalancer.planning.routing.flow_plan import Route
from orbital_rebalancer.planning.routing.network import FlowNetwork


def decompose_flow(
    network: FlowNetwork,
    class_index: int,
    flows: IntArray,
    supplies: IntArray,
    deliveries: IntArray,
) -> list[Route]:
    """Trace each delivery back to a supply over the arcs with the most flow.

    The flow is acyclic because every link arc has a positive cost. Paths that use the same contacts
    in different slots become one route.
    """
    satellite_count, link_count = network.satellite_count, len(network.links.contact)
    arcs = np.flatnonzero(flows)
    remaining_flows = flows[arcs].tolist()
    get_flow = remaining_flows.__getitem__
    tails = network.tails[arcs].tolist()
    contacts = network.links.contact[arcs[arcs < link_count]].tolist()
    incoming: dict[int, list[int]] = defaultdict(list)
    for arc, head in enumerate(network.heads[arcs].tolist()):
        incoming[head].append(arc)
    remaining_supplies = supplies.tolist() + [0] * (network.vertex_count - satellite_count)
    routes: dict[tuple[int, ...], Route] = {}
    for target, remaining_count in enumerate(deliveries.tolist()):
        while remaining_count:
            vertex, tile_count, path = network.delivery_offset + target, remaining_count, []
            while not remaining_supplies[vertex]:
                choices = incoming[vertex]
                arc = max(choices, key=get_flow) if len(choices) > 1 else choices[0]
                if remaining_flows[arc] < tile_count:
                    tile_count = remaining_flows[arc]
                path.append(arc)
                vertex = tails[arc]
            tile_count = min(tile_count, remaining_supplies[vertex])
            remaining_supplies[vertex] -= tile_count
            remaining_count -= tile_count
            for arc in path:
                remaining_flows[arc] -= tile_count
            hops = [arc for arc in reversed(path) if arc < len(contacts)]
            if vertex == target:
                continue
            key = tuple([contacts[arc] for arc in hops])
            slot = tails[hops[0]] // satellite_count
            if merged := routes.get(key):
                slot, tile_count = min(slot, merged.slot), tile_count + merged.tile_count
            routes[key] = Route(slot, vertex, target, class_index, tile_count, key)
    return list(routes.values())
