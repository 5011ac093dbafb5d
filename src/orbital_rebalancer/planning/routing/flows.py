"""Integral min-cost flows, one class at a time."""

import numpy as np

from orbital_rebalancer.base.arrays import FloatArray, IntArray
from orbital_rebalancer.planning.routing.decomposition import decompose_flow
from orbital_rebalancer.planning.routing.flow_plan import Route
from orbital_rebalancer.planning.routing.min_cost_flow import Arcs, solve_min_cost_flow
from orbital_rebalancer.planning.routing.network import FlowNetwork
from orbital_rebalancer.planning.routing.relaxation import estimate_flows
from orbital_rebalancer.planning.routing.supply_demand import Segments, SupplyAndDemand

COST_STEPS_PER_HOP = 32
MAX_COST_STEPS = 2**20
"""Resolution and range of the integer costs. Solve time grows with the range's logarithm."""

MAX_FULL_LINK_COUNT = 10_000
"""With more link arcs, a class gets only those that its fractional flow uses."""


def solve_flows(network: FlowNetwork, supply_demand: SupplyAndDemand) -> list[Route]:
    """Route each class over what earlier classes left and later classes do not need."""
    classes = np.unique(supply_demand.requests.classes)
    if not len(classes):
        return []
    estimates = estimate_flows(network, supply_demand, classes)
    energy = network.build_energy_matrix()
    links, costs, link_count = network.links, network.tile_costs, len(network.links.contact)
    residual_counts = network.capacities.copy()
    residual_wh = network.energy_budgets_wh.copy()
    later_flows = estimates.sum(0)
    routes: list[Route] = []
    for class_index, estimate in zip(classes.tolist(), estimates, strict=True):
        spare_wh = np.maximum(residual_wh - energy @ later_flows, 0.0)
        later_flows -= estimate
        spare_counts = costs.count_affordable(links, spare_wh)
        spare_counts[(costs.transmit_wh == 0) & (costs.receive_wh == 0)] = np.inf
        limits = np.maximum(residual_counts - later_flows, estimate)
        limits[:link_count] = np.minimum(
            limits[:link_count], estimate[:link_count] + spare_counts / 2
        )
        capacities = np.rint(np.minimum(limits, residual_counts)).astype(np.int64)
        if link_count > MAX_FULL_LINK_COUNT:
            capacities[:link_count][estimate[:link_count] == 0] = 0
        flows, supplies, deliveries = _solve_class(
            network,
            capacities,
            supply_demand.requests.select(supply_demand.requests.classes == class_index),
            supply_demand.offers.select(supply_demand.offers.classes == class_index),
        )
        residual_counts[:link_count] -= flows[:link_count]
        residual_wh -= energy @ flows
        routes += decompose_flow(network, class_index, flows, supplies, deliveries)
    return routes


def _solve_class(
    network: FlowNetwork, capacities: IntArray, requests: Segments, offers: Segments
) -> tuple[IntArray, IntArray, IntArray]:
    """Return the flow of each arc, and the tiles that each satellite supplies and receives.

    Every requested tile comes either from an offer or over a bypass arc whose cost is the gain
    that is forgone, so the flow stops where the gain no longer covers the cost.
    """
    source = network.vertex_count
    base_s = min(float(offers.values_s.min()), 0.0)
    step_s = max(
        network.hop_cost_s / COST_STEPS_PER_HOP, (requests.values_s.max() - base_s) / MAX_COST_STEPS
    )

    def convert_costs(costs_s: FloatArray) -> IntArray:
        return np.asarray(np.rint(np.minimum(costs_s / step_s, 2 * MAX_COST_STEPS)), np.int64)

    arcs = np.flatnonzero(capacities > 0)
    network_arcs = Arcs(
        network.tails[arcs],
        network.heads[arcs],
        capacities[arcs],
        np.maximum(convert_costs(network.costs_s[arcs]), 1),
    )
    offer_arcs, bypass_arcs = (
        Arcs(
            np.full(len(segments.counts), source),
            segments.satellites + offset,
            segments.counts,
            convert_costs(segments.values_s - base_s) + tie_break,
        )
        for segments, offset, tie_break in ((offers, 0, 0), (requests, network.delivery_offset, 1))
    )
    requested_counts = _sum_by_satellite(network, requests.satellites, requests.counts)
    supplies = np.zeros(source + 1, np.int64)
    supplies[network.delivery_offset + np.arange(network.satellite_count)] = -requested_counts
    supplies[source] = requested_counts.sum()
    flows = np.zeros_like(capacities)
    flows[arcs], offer_flows, bypass_flows = solve_min_cost_flow(
        [network_arcs, offer_arcs, bypass_arcs], supplies
    )
    return (
        flows,
        _sum_by_satellite(network, offers.satellites, offer_flows),
        requested_counts - _sum_by_satellite(network, requests.satellites, bypass_flows),
    )


def _sum_by_satellite(network: FlowNetwork, satellites: IntArray, counts: IntArray) -> IntArray:
    return np.bincount(satellites, counts, network.satellite_count).astype(np.int64)
