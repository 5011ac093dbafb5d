"""The part of a demand that is worth routing, and its value in mission seconds."""

from typing import NamedTuple

import numpy as np
from scipy.sparse.csgraph import dijkstra

from orbital_rebalancer.base.arrays import BoolArray, FloatArray, IntArray
from orbital_rebalancer.planning.demand import Demand
from orbital_rebalancer.planning.routing.network import FlowNetwork
from orbital_rebalancer.planning.routing.paths import build_graph
from orbital_rebalancer.planning.routing.state import RoutingState
from orbital_rebalancer.planning.tuning import TUNING


class Segments(NamedTuple):
    """Parallel arrays with one element per nonempty request or offer segment."""

    satellites: IntArray
    classes: IntArray
    counts: IntArray
    values_s: FloatArray

    def select(self, mask: BoolArray) -> "Segments":
        """Return the segments that mask selects."""
        return Segments._make(column[mask] for column in self)


class SupplyAndDemand(NamedTuple):
    """Requests with their gains, and offers with their losses."""

    requests: Segments
    offers: Segments


def build_supply_and_demand(
    demand: Demand, network: FlowNetwork, state: RoutingState
) -> SupplyAndDemand:
    """Keep the requests that are reachable, cover their least cost and fit in storage."""
    offer_counts = _limit_sum(demand.offer_counts, demand.offer_losses_s, state.held_counts)
    loss_unit_s = network.hop_cost_s if demand.is_mandatory else 1.0
    offers = _list_segments(offer_counts, loss_unit_s * demand.offer_losses_s)
    least_costs_s = _compute_least_costs(offers, network, state.held_counts.shape[1])
    values_s = gains_s = demand.request_gains_s
    if demand.is_mandatory:
        # A premium in proportion to the least cost serves distant receivers as early as near ones.
        is_open = np.isfinite(least_costs_s) & (demand.request_counts > 0)
        ranks = np.where(is_open, gains_s - gains_s.min(where=is_open, initial=0.0), 0.0)
        ranks = (ranks / ranks.max(initial=1e-30)) ** 2
        values_s = (1 + TUNING.max_detour_ratio * ranks) * np.where(is_open, least_costs_s, 0.0)
        values_s += TUNING.min_detour_hop_count * network.hop_cost_s
    counts = np.where(values_s > least_costs_s, demand.request_counts, 0)
    row_counts, row_ranks = counts.reshape(len(counts), -1), -gains_s.reshape(len(counts), -1)
    counts = _limit_sum(row_counts, row_ranks, state.free_tile_counts).reshape(counts.shape)
    requests = _list_segments(counts, values_s)
    return SupplyAndDemand(requests, offers.select(np.isin(offers.classes, requests.classes)))


def _limit_sum(counts: IntArray, ranks: FloatArray, limits: IntArray) -> IntArray:
    """Limit the sum over the last axis of counts, keeping the elements of the lowest rank."""
    if (counts.sum(-1) <= limits).all():
        return counts
    order = np.argsort(ranks, kind="stable")
    totals = np.take_along_axis(counts, order, -1).cumsum(-1)
    kept_counts = np.diff(np.minimum(totals, np.maximum(limits, 0)[..., None]), prepend=0)
    return np.take_along_axis(kept_counts, order.argsort(), -1)


def _list_segments(counts: IntArray, values_s: FloatArray) -> Segments:
    indices = np.nonzero(counts > 0)
    return Segments(indices[0], indices[1], counts[indices], values_s[indices])


def _compute_least_costs(offers: Segments, network: FlowNetwork, class_count: int) -> FloatArray:
    """Return costs[N, C, 1]: the least loss plus path cost of one tile on an empty network."""
    base_loss_s = offers.values_s.min(initial=0.0)
    class_vertices = network.vertex_count + np.arange(class_count)
    graph = build_graph(
        np.concatenate([network.tails, class_vertices[offers.classes]]),
        np.concatenate([network.heads, offers.satellites]),
        np.concatenate([network.costs_s, offers.values_s - base_loss_s]),
        network.vertex_count + class_count,
    )
    distances = dijkstra(graph, indices=class_vertices)
    delivery_distances = distances[:, network.delivery_offset : network.vertex_count]
    return np.asarray(delivery_distances.T[..., None] + base_loss_s)
