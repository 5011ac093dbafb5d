"""The part of a demand that is worth routing now, valued against routing it later."""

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
        return Segments(
            self.satellites[mask], self.classes[mask], self.counts[mask], self.values_s[mask]
        )


class SupplyAndDemand(NamedTuple):
    """Requests with their gains, and offers with their losses."""

    requests: Segments
    offers: Segments


def build_supply_and_demand(
    demand: Demand, network: FlowNetwork, state: RoutingState, deferral_ratio: float
) -> SupplyAndDemand:
    """Keep the requests that are reachable, cover their least cost and fit in storage.

    A request that is not served now can be served later over an idle network, so only the share
    deferral_ratio of its net gain may be spent on detours and on more expensive offers.
    """
    class_count = state.held_counts.shape[1]
    links = network.links
    outbound_counts, inbound_counts = (
        np.bincount(ends, network.capacities[: len(ends)], network.satellite_count).astype(np.int64)
        for ends in (links.source, links.target)
    )
    offer_limits = np.minimum(state.held_counts, outbound_counts[:, None])
    offer_counts = _limit_sum(demand.offer_counts, demand.offer_losses_s, offer_limits)
    loss_unit_s = network.hop_cost_s if demand.is_mandatory else 1.0
    offers = _list_segments(offer_counts, loss_unit_s * demand.offer_losses_s)
    least_costs_s = _compute_least_costs(offers, network, class_count)
    gains_s = demand.request_gains_s
    if demand.is_mandatory:
        counts = np.where(np.isfinite(least_costs_s), demand.request_counts, 0)
        ranks = gains_s / gains_s.max(where=counts > 0, initial=1e-30)
        values_s = (1 + TUNING.max_detour_ratio * ranks) * np.where(counts > 0, least_costs_s, 0.0)
        values_s += TUNING.min_detour_hop_count * network.hop_cost_s
    else:
        counts = np.where(gains_s > least_costs_s, demand.request_counts, 0)
        later_offers = _raise_to_clearing_losses(offers, _list_segments(counts, gains_s))
        later_costs_s = _compute_least_costs(later_offers, network, class_count)
        values_s = gains_s - (1 - deferral_ratio) * np.maximum(gains_s - later_costs_s, 0)
    counts = _limit_sum(counts, -gains_s, inbound_counts[:, None])
    row_shape = (len(counts), -1)
    counts = _limit_sum(
        counts.reshape(row_shape), -gains_s.reshape(row_shape), state.free_tile_counts
    ).reshape(counts.shape)
    requests = _list_segments(counts, values_s)
    best_values_s = np.full(class_count, -np.inf)
    np.maximum.at(best_values_s, requests.classes, requests.values_s)
    return SupplyAndDemand(requests, offers.select(offers.values_s < best_values_s[offers.classes]))


def _raise_to_clearing_losses(offers: Segments, requests: Segments) -> Segments:
    """Price no offer below the loss at which its class's supply meets the requests.

    Cheaper offers will be used up, so a deferred request cannot count on them.
    """
    losses_s = offers.values_s.copy()
    for class_index in np.unique(requests.classes):
        is_offered = offers.classes == class_index
        supply, demand = offers.select(is_offered), requests.select(requests.classes == class_index)
        prices_s = np.concatenate([supply.values_s, demand.values_s])
        order = np.argsort(prices_s, kind="stable")
        # As the price rises, offers enter and requests withdraw; both reduce the shortage.
        reductions = np.concatenate([supply.counts, demand.counts])[order].cumsum()
        clearing_s = prices_s[order[np.searchsorted(reductions, demand.counts.sum())]]
        losses_s[is_offered] = np.maximum(supply.values_s, clearing_s)
    return offers._replace(values_s=losses_s)


def _limit_sum(counts: IntArray, ranks: FloatArray, limits: IntArray) -> IntArray:
    """Limit the sum over the last axis of counts, keeping the elements of the lowest rank."""
    if (counts.sum(-1) <= limits).all():
        return counts
    order = np.argsort(ranks, kind="stable")
    totals = np.take_along_axis(counts, order, -1).cumsum(-1)
    kept_counts = np.diff(np.minimum(totals, np.maximum(limits, 0)[..., None]), prepend=0)
    limited_counts = np.empty_like(counts)
    np.put_along_axis(limited_counts, order, kept_counts, -1)
    return limited_counts


def _list_segments(counts: IntArray, values_s: FloatArray) -> Segments:
    indices = np.nonzero(counts > 0)
    return Segments(indices[0], indices[1], counts[indices], values_s[indices])


def _compute_least_costs(offers: Segments, network: FlowNetwork, class_count: int) -> FloatArray:
    """Return costs[N, C, 1]: the least loss plus path cost of one tile on an empty network."""
    losses_s = np.full((network.satellite_count, class_count), np.inf)
    np.minimum.at(losses_s, (offers.satellites, offers.classes), offers.values_s)
    satellites, classes = np.nonzero(np.isfinite(losses_s))
    base_loss_s = offers.values_s.min(initial=0.0)
    class_vertices = network.vertex_count + np.arange(class_count)
    graph = build_graph(
        np.concatenate([network.tails, class_vertices[classes]]),
        np.concatenate([network.heads, satellites]),
        np.concatenate([network.costs_s, losses_s[satellites, classes] - base_loss_s]),
        network.vertex_count + class_count,
    )
    distances = dijkstra(graph, indices=class_vertices)
    delivery_distances = distances[:, network.delivery_offset : network.vertex_count]
    return np.asarray(delivery_distances.T[..., None] + base_loss_s)
