"""Geometric means, and the time at which a run reached an accuracy."""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from orbital_rebalancer.training.convergence import find_target_round

CONFIDENCE = 0.95


class GeometricMean(NamedTuple):
    """A geometric mean and its confidence interval, which needs two values."""

    value: float | None
    low: float | None = None
    high: float | None = None


def compute_geometric_mean(values: Sequence[float]) -> GeometricMean:
    """Return the geometric mean of positive values, with Student's t interval of their logs."""
    from scipy.special import stdtrit

    if not values:
        return GeometricMean(None)
    logs = np.log(values)
    mean = float(logs.mean())
    if len(values) == 1:
        return GeometricMean(math.exp(mean))
    quantile = float(stdtrit(len(values) - 1, (1 + CONFIDENCE) / 2))
    margin = quantile * float(logs.std(ddof=1)) / math.sqrt(len(values))
    return GeometricMean(math.exp(mean), math.exp(mean - margin), math.exp(mean + margin))


def find_time_to_accuracy(
    times_s: Sequence[float], accuracies: Sequence[float], target_accuracy: float
) -> float | None:
    """Return the commit time of the third consecutive version at target_accuracy, if any."""
    number = find_target_round(accuracy >= target_accuracy for accuracy in accuracies)
    return None if number is None else times_s[number - 1]
