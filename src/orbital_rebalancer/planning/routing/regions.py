"""Bounds the size of a solve by restricting it to one region of a large fleet.

The region has the receivers around the one with the most urgent requests, and the paths to their
nearest offers. Served requests lose their priority, so the next solve moves on to another region.
journal/regional-solves.md has the measurements.
"""

import numpy as np
from msgspec.structs import replace
from scipy.sparse.csgraph import dijkstra

from orbital_rebalancer.base.arrays import IntArray
from orbital_rebalancer.planning.demand import Demand
from orbital_rebalancer.planning.routing.flow_plan import FlowPlan
from orbital_rebalancer.planning.routing.flows import solve_flows
from orbital_rebalancer.planning.routing.network import FlowNetwork
from orbital_rebalancer.planning.routing.paths import build_graph
from orbital_rebalancer.planning.routing.reservations import TileCosts
from orbital_rebalancer.planning.routing.state import RoutingState
from orbital_rebalancer.planning.routing.supply_demand import build_supply_and_demand
from orbital_rebalancer.scenario.planning_charge import MAX_REGION_CELL_COUNT

DEMAND_FIELDS = "request_counts", "request_gains_s", "offer_counts", "offer_losses_s"


def solve_region(network: FlowNetwork, demand: Demand, state: RoutingState) -> FlowPlan:
    """Return the flows within the most urgent region, which is the whole of a small fleet."""
    max_count = MAX_REGION_CELL_COUNT // max(int(demand.request_counts.any((0, 2)).sum()), 1)
    if network.satellite_count <= max_count:
        return solve_flows(network, build_supply_and_demand(demand, network, state))
    if not len(satellites := select_region(network, demand, state, max_count)):
        return FlowPlan()
    network = _restrict_network(network, satellites)
    demand = replace(demand, **{name: getattr(demand, name)[satellites] for name in DEMAND_FIELDS})
    state = replace(
        state,
        held_counts=state.held_counts[satellites],
        free_tile_counts=state.free_tile_counts[satellites],
    )
    plan, indices = (
        solve_flows(network, build_supply_and_demand(demand, network, state)),
        satellites.tolist(),
    )
    routes = (
        replace(route, source=indices[route.source], target=indices[route.target])
        for route in plan.routes
    )
    return replace(plan, routes=tuple(routes))


def select_region(
    network: FlowNetwork, demand: Demand, state: RoutingState, max_count: int
) -> IntArray:
    """Return max_count satellites, or more if the paths to the first receiver need them."""
    count, links = network.satellite_count, network.links
    graph = build_graph(links.source, links.target, network.costs_s[: len(links.source)], count)
    is_offered = demand.offer_counts.any(2) & (state.held_counts > 0)
    gains_s = np.einsum("nck,nck->nc", demand.request_counts, demand.request_gains_s)
    predecessors = np.full(gains_s.T.shape, -1)
    for index in np.flatnonzero(gains_s.any(0) & is_offered.any(0)):
        senders = np.flatnonzero(is_offered[:, index])
        predecessors[index] = dijkstra(
            graph, indices=senders, return_predecessors=True, min_only=True
        )[1]
    gains_s *= (predecessors.T >= 0) & (state.free_tile_counts > 0)[:, None]
    if (urgencies_s := gains_s.sum(1)).max() <= 0:
        return np.zeros(0, np.int64)
    distances_s = dijkstra(graph, directed=False, indices=[urgencies_s.argmax()], min_only=True)
    receivers = np.lexsort((-urgencies_s, distances_s))
    receivers = receivers[urgencies_s[receivers] > 0][:max_count]
    # A satellite ranks like the first of the receivers whose paths include it.
    ranks, classes = np.nonzero(gains_s[receivers] > 0)
    nodes, first_ranks = receivers[ranks], np.full(count, count)
    while len(nodes):
        np.minimum.at(first_ranks, nodes, ranks)
        has_predecessor = (nodes := predecessors[classes, nodes]) >= 0
        nodes, ranks, classes = (column[has_predecessor] for column in (nodes, ranks, classes))
    order = np.lexsort((distances_s, first_ranks))
    return np.sort(order[: max(max_count, int(np.count_nonzero(first_ranks == 0)))])


def _restrict_network(network: FlowNetwork, satellites: IntArray) -> FlowNetwork:
    """Return the arcs between satellites, which are renumbered by their index in that array."""
    count, slot_count = len(satellites), network.vertex_count // network.satellite_count
    vertices = (network.satellite_count * np.arange(slot_count)[:, None] + satellites).ravel()
    indices = np.full(network.vertex_count, -1)
    indices[vertices] = np.arange(len(vertices))
    tails, heads = indices[network.tails], indices[network.heads]
    is_kept = (tails >= 0) & (heads >= 0)
    links = network.links.select(is_link_kept := is_kept[: len(network.links.source)])
    return network._replace(
        satellite_count=count,
        vertex_count=len(vertices),
        delivery_offset=len(vertices) - count,
        tails=tails[is_kept],
        heads=heads[is_kept],
        capacities=network.capacities[is_kept],
        costs_s=network.costs_s[is_kept],
        links=links._replace(source=indices[links.source], target=indices[links.target]),
        tile_costs=TileCosts._make(column[is_link_kept] for column in network.tile_costs),
        energy_budgets_wh=network.energy_budgets_wh[satellites],
    )
