"""Which classes the recent rounds have sampled, and when training must wait for the others."""

import numpy as np

from orbital_rebalancer.base.arrays import IntArray
from orbital_rebalancer.planning.leader_path import update_recency
from orbital_rebalancer.prediction.predictor import Predictor
from orbital_rebalancer.prediction.progress import MAX_RECALL
from orbital_rebalancer.records.schedule import PlannerInput

MAX_ROUND_PROGRESS = 0.03
"""A class starves only after several rounds, however short the job is."""

MIN_STARVED_SHARE = 0.75
MIN_STOCK_STARVED_SHARE = 0.35
"""Training waits only from that share of starved classes on, or from this one with a stock.

A stock will complete the classes permanently, so it also waits for any class that has long been
starved. Without one, the rounds between two contacts are needed too.
"""

INITIAL_RECENCY = 0.3
MIN_RECENCY = 0.25
"""A class with a lower recency is starved."""
MIN_STOCK_RECENCY = 5e-4
"""The recency of a class that rounds worth a whole job have lacked."""


def record_classes(
    recency: tuple[float, ...], sample_counts: IntArray, predictor: Predictor
) -> tuple[float, ...]:
    """Return the recency after a round. It moves the model as far as a balanced round would."""
    previous = np.broadcast_to(recency or INITIAL_RECENCY, sample_counts.shape[1])
    if not sample_counts.any():
        return tuple(previous.tolist())
    balanced = sample_counts.mean(1, keepdims=True).repeat(len(previous), 1)
    progress = min(1 / predictor.predict_rounds(balanced), MAX_ROUND_PROGRESS)
    presence = np.asarray(sample_counts.any(0), np.float64)
    return tuple(update_recency(previous, presence, progress).tolist())


def find_required_classes(
    recency: tuple[float, ...], snapshot: PlannerInput, target_accuracy: float, has_stock: bool
) -> tuple[int, ...]:
    """Return the starved classes, if the others cannot reach target_accuracy without them."""
    values = np.where(snapshot.held_counts.any(0), recency or 1.0, 1.0)
    is_starved, min_share = values < MIN_RECENCY, MIN_STARVED_SHARE
    if has_stock:
        min_share = MIN_STOCK_STARVED_SHARE * bool(values.min() > MIN_STOCK_RECENCY)
    share = is_starved.mean()
    is_required = share >= min_share and MAX_RECALL * (1 - share) < target_accuracy
    return tuple(np.flatnonzero(is_starved & is_required).tolist())
