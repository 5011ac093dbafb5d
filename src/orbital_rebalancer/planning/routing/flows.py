"""Integral min-cost flows, one class at a time."""

import numpy as np

from orbital_rebalancer.base.arrays import IntArray
from orbital_rebalancer.planning.routing.decomposition import decompose_flow
from orbital_rebalancer.planning.routing.flow_plan import FlowPlan, Route
from orbital_rebalancer.planning.routing.min_cost_flow import solve_min_cost_flow
from orbital_rebalancer.planning.routing.network import FlowNetwork
from orbital_rebalancer.planning.routing.relaxation import estimate_flows
from orbital_rebalancer.planning.routing.supply_demand import Segments, SupplyAndDemand

COST_STEPS_PER_HOP = 32
MAX_COST_STEPS = 2**20
"""Resolution and range of the integer costs. Solve time grows with the range's logarithm."""

MAX_FULL_LINK_COUNT = 10_000
"""With more link arcs, a class gets only those that its fractional flow uses."""


def solve_flows(network: FlowNetwork, supply_demand: SupplyAndDemand) -> FlowPlan:
    """Route each class over what earlier classes left and later classes do not need."""
    classes = np.unique(supply_demand.requests.classes)
    if not (len(classes) and len(network.links.contact)):
        return FlowPlan()
    estimates, bottlenecks = estimate_flows(network, supply_demand, classes)
    energy = network.build_energy_matrix()
    link_count, residual_wh = len(network.links.contact), network.energy_budgets_wh.copy()
    residual_counts, later_flows = network.capacities.copy(), estimates.sum(0)
    routes: list[Route] = []
    for class_index, estimate in zip(classes.tolist(), estimates, strict=True):
        # A relay pays for two hops.
        spare_wh = np.maximum(residual_wh - energy @ later_flows, 1e-20) / 2
        spare_counts = network.tile_costs.count_affordable(network.links, spare_wh)
        if link_count > MAX_FULL_LINK_COUNT:
            spare_counts[estimate[:link_count] == 0] = 0
        spare_counts = (residual_counts - later_flows)[:link_count].clip(0, spare_counts)
        capacities = residual_counts.copy()
        capacities[:link_count] = np.rint(estimate[:link_count] + spare_counts)
        requests, offers = (each.select(each.classes == class_index) for each in supply_demand)
        flows, *ends = _solve_class(network, capacities.clip(0, residual_counts), requests, offers)
        residual_counts[:link_count] -= flows[:link_count]
        residual_wh -= energy @ flows
        later_flows -= estimate
        routes += decompose_flow(network, class_index, flows, *ends)
    return FlowPlan(routes=tuple(routes), bottlenecks=tuple(bottlenecks.tolist()))


def _solve_class(
    network: FlowNetwork, capacities: IntArray, requests: Segments, offers: Segments
) -> tuple[IntArray, IntArray, IntArray]:
    """Return the flow of each arc, and the tiles that each vertex supplies and receives.

    Every requested tile comes either from an offer or over a bypass arc whose cost is the gain
    that is forgone, so the flow stops where the gain no longer covers the cost.
    """
    source, sinks = network.vertex_count, requests.satellites + network.delivery_offset
    values_s = np.append(offers.values_s, requests.values_s) - offers.values_s.min(initial=0)
    max_gain_s = values_s[len(offers.counts) :].max()
    step_s = max(network.hop_cost_s / COST_STEPS_PER_HOP, max_gain_s / MAX_COST_STEPS)
    costs = np.append(network.costs_s, values_s) / step_s
    heads = np.concatenate([network.heads, offers.satellites, sinks])
    tails = np.append(network.tails, np.full(len(values_s), source))
    capacities = np.concatenate([capacities, offers.counts, requests.counts])
    arcs = np.array([tails, heads, capacities, costs.round().clip(1, 2 * MAX_COST_STEPS)], np.int64)

    def sum_by_vertex(vertices: IntArray, counts: IntArray) -> IntArray:
        return np.bincount(vertices, counts, source).astype(np.int64)

    supplies = np.append(-sum_by_vertex(sinks, requests.counts), requests.counts.sum())
    flows = np.zeros_like(capacities)
    flows[capacities > 0] = solve_min_cost_flow(arcs[:, capacities > 0], supplies)
    flows, offered, bypassed = np.split(flows, [len(network.tails), -len(sinks)])
    deliveries = sum_by_vertex(sinks, requests.counts - bypassed)
    return flows, sum_by_vertex(offers.satellites, offered), deliveries
