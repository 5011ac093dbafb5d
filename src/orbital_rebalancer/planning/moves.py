"""Moves towards target counts: how much of one the links deliver, and its demand on the router."""

import numpy as np
from scipy.sparse import csr_array

from orbital_rebalancer.base.arrays import FloatArray, IntArray
from orbital_rebalancer.planning.demand import Demand
from orbital_rebalancer.records.move_reason import MoveReason

SEGMENT_BOUNDS = np.array([0, 1 / 16, 1 / 4, 1 / 2, 1])
"""Shares of the floor at which a tile's priority halves, so that every class arrives early."""
_TINY = 1e-9


def estimate_delivery(
    surpluses: FloatArray, capacities: csr_array, hop_limits: FloatArray, free_counts: FloatArray
) -> tuple[FloatArray, FloatArray, float]:
    """Serve the negative surpluses[N, C] from the positive ones, over capacities[target, source].

    The tiles are bounded by the receivers' storage and links, by the links out of each class's
    sources, and by the links and hop_limits[N] of all satellites on the routes. Return the changes
    of the counts, each satellite's hops, and the share of the period that they take.
    """
    offers, requests = np.maximum(surpluses, 0), np.maximum(-surpluses, 0)
    # A sender with a few spare tiles does not shorten the typical route.
    frontier = offers >= np.minimum(requests.max(0), offers.max(0) / 2).clip(1)
    distances = np.where(frontier, 0.0, np.inf)
    cut_counts = ((capacities @ (1.0 * frontier)) * ~frontier).sum(0)
    for distance in range(1, len(offers)):
        frontier = (capacities @ (1.0 * frontier) > 0) & np.isinf(distances)
        distances[frontier] = distance
        if not frontier.any():
            break
    requests[np.isinf(distances)] = distances[np.isinf(distances)] = 0
    requests *= np.minimum(offers.sum(0) / (requests.sum(0) + _TINY), 1)
    requested_count = requests.sum()
    link_counts = np.minimum(capacities.sum(axis=1), hop_limits)
    requests *= np.minimum(free_counts.clip(0, link_counts) / (requests.sum(1) + _TINY), 1)[:, None]
    requests *= np.minimum(cut_counts / (requests.sum(0) + _TINY), 1)
    hop_count = max((requests * distances).sum(), _TINY)
    load = hop_count / (link_counts.sum() + _TINY)
    requests /= max(load, 1)
    time_share = max(load, (requests.sum(0) / (cut_counts + _TINY)).max())
    time_share = min(time_share, 1) if requests.sum() > 0.9 * requested_count else 1.0
    changes = requests - offers * (requests.sum(0) / (offers.sum(0) + _TINY))
    return changes, link_counts * min(load, 1), time_share


def build_floor_demand(
    held_counts: IntArray, target_counts: FloatArray, reason: MoveReason | None
) -> Demand:
    """Request up to target_counts[N, C], first for the highest targets, and offer the excess."""
    targets = target_counts.astype(np.int64)
    levels = np.ceil(targets[..., None] * SEGMENT_BOUNDS).astype(np.int64)
    request_counts = np.diff(np.maximum(levels, held_counts[..., None]))
    offer_counts = np.maximum(held_counts - targets, 0)
    # Routes take one more hop rather than leave a sender with under half of a class.
    spare_counts = np.minimum(held_counts // 2, offer_counts)
    priorities = targets.max(1)[:, None, None] * 0.5 ** np.arange(request_counts.shape[2])
    return Demand.from_segments(request_counts, priorities, offer_counts, spare_counts, reason)
