"""Chooses which of the satellites that could train in a round do."""

import math
from collections.abc import Callable

import numpy as np

from orbital_rebalancer.base.arrays import BoolArray, FloatArray, IntArray
from orbital_rebalancer.prediction.predictor import Predictor, bind_samples

ROUNDS_TOLERANCE = 1.01
"""Fewer participants are preferred while they need at most this multiple of the rounds."""

MIN_PARTICIPANT_COUNT = 20
"""With fewer, one failed relay often costs the whole round."""

COUNT_RATIO = 1.25
SCAN_CUTOFF = 1.1
"""Counts shrink by COUNT_RATIO until the predicted rounds are SCAN_CUTOFF times the fewest."""


def choose_participants(
    predictor: Predictor, samples: FloatArray, rng: np.random.Generator
) -> tuple[BoolArray, float]:
    """Return the satellites that draw their samples[N, C], and the predicted rounds.

    Satellites are drawn at random, and holders of rare classes more often. If the most balanced
    satellites alone need fewer rounds than all together, they are chosen instead.
    """
    available = np.flatnonzero(samples.any(1))
    mixes = samples[available] / samples[available].sum(1, keepdims=True)
    weights = (mixes / np.maximum(mixes.sum(0), np.finfo(float).tiny)).sum(1)
    sampling_keys = rng.exponential(1 / weights)
    # Rounding lets sampling_keys break the ties between about equally balanced satellites.
    imbalances = np.round(np.log2((mixes**2).sum(1)) * 8)
    predict_rounds = bind_samples(predictor, samples)
    sampled = _choose_prefix(predict_rounds, samples, available[sampling_keys.argsort()])
    balanced_order = available[np.lexsort((sampling_keys, imbalances))]
    balanced = _choose_prefix(predict_rounds, samples, balanced_order)
    return balanced if ROUNDS_TOLERANCE**2 * balanced[1] < sampled[1] else sampled


def _choose_prefix(
    predict_rounds: Callable[[BoolArray], float], samples: FloatArray, order: IntArray
) -> tuple[BoolArray, float]:
    """Return the shortest prefix of order that covers all classes and is about the fastest."""
    covering_count = int((samples[order] > 0).argmax(0).max()) + 1
    min_count = min(max(covering_count, MIN_PARTICIPANT_COUNT), len(order))
    count, fewest_rounds = len(order), math.inf
    while count >= min_count:
        is_chosen = np.zeros(len(samples), bool)
        is_chosen[order[:count]] = True
        rounds = predict_rounds(is_chosen)
        fewest_rounds = min(fewest_rounds, rounds)
        if rounds <= ROUNDS_TOLERANCE * fewest_rounds:
            choice = is_chosen, rounds
        elif rounds > SCAN_CUTOFF * fewest_rounds:
            break
        count = int(count / COUNT_RATIO)
    return choice
