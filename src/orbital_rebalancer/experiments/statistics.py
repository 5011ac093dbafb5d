"""Means with their intervals, and the time at which a run reached an accuracy."""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from orbital_rebalancer.training.convergence import find_target_round

CONFIDENCE = 0.95


class Mean(NamedTuple):
    """A mean and its confidence interval, which needs two values."""

    value: float | None
    low: float | None = None
    high: float | None = None


def compute_mean(
    values: Sequence[float], bounds: tuple[float, float] = (-math.inf, math.inf)
) -> Mean:
    """Return the arithmetic mean, with the part of Student's t interval within bounds."""
    from scipy.special import stdtrit

    if not values:
        return Mean(None)
    mean = float(np.mean(values))
    if len(values) == 1:
        return Mean(mean)
    quantile = float(stdtrit(len(values) - 1, (1 + CONFIDENCE) / 2))
    margin = quantile * float(np.std(values, ddof=1)) / math.sqrt(len(values))
    return Mean(mean, max(mean - margin, bounds[0]), min(mean + margin, bounds[1]))


def compute_geometric_mean(values: Sequence[float]) -> Mean:
    """Return the geometric mean of positive values, with the interval of their logs."""
    logs = compute_mean(np.log(values).tolist())
    return Mean(*(None if log is None else math.exp(log) for log in logs))


def find_time_to_accuracy(
    times_s: Sequence[float], accuracies: Sequence[float], target_accuracy: float
) -> float | None:
    """Return the commit time of the third consecutive version at target_accuracy, if any."""
    number = find_target_round(accuracy >= target_accuracy for accuracy in accuracies)
    return None if number is None else times_s[number - 1]
