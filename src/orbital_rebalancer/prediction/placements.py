"""Hypothetical placements of the tiles, without regard to links."""

import numpy as np
from numpy.typing import ArrayLike

from orbital_rebalancer.base.arrays import FloatArray, IntArray
from orbital_rebalancer.prediction.predictor import Predictor, bind_held_counts
from orbital_rebalancer.training.sampler import compute_expected_samples


def predict_held_rounds(
    predictor: Predictor, held_counts: ArrayLike, totals: ArrayLike, sampler: str
) -> float:
    """Return the rounds to target when satellites sample totals[N] from held_counts[N, C]."""
    held = np.asarray(held_counts, np.float64)
    samples = compute_expected_samples(held, np.asarray(totals), sampler)
    return bind_held_counts(predictor, held).predict_rounds(samples)


def match_requests(
    held_counts: IntArray, request_counts: IntArray, offer_counts: IntArray
) -> FloatArray:
    """Return the counts after each class's requests and offers are served proportionally."""
    requested_counts, offered_counts = request_counts.sum(0), offer_counts.sum(0)
    changes = np.minimum(requested_counts, offered_counts) * (
        request_counts / np.maximum(requested_counts, 1)
        - offer_counts / np.maximum(offered_counts, 1)
    )
    return np.asarray(np.maximum(held_counts + changes, 0))


def raise_to_floor(held_counts: IntArray, floor_count: int) -> IntArray:
    """Raise every count to floor_count, as far as the surplus of its class allows."""
    surpluses = held_counts - floor_count
    counts = match_requests(held_counts, np.maximum(-surpluses, 0), np.maximum(surpluses, 0))
    return np.asarray(np.rint(counts), np.int64)
