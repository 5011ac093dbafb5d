"""Estimates how much of a move the links deliver, without routing it."""

import numpy as np
from scipy.sparse import csr_array

from orbital_rebalancer.base.arrays import FloatArray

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
