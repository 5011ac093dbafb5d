"""Chooses which of the satellites that could train in a round do."""

import math

import numpy as np

from orbital_rebalancer.base.arrays import BoolArray, FloatArray
from orbital_rebalancer.prediction.predictor import Predictor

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

    Satellites are drawn at random, and holders of rare classes more often, until they cover all
    classes and are about the fastest.
    """
    available = np.flatnonzero(samples.any(1))
    mixes = samples[available] / samples[available].sum(1, keepdims=True)
    weights = (mixes / np.maximum(mixes.sum(0), np.finfo(float).tiny)).sum(1)
    order = available[rng.exponential(1 / weights).argsort()]
    covering_count = int((samples[order] > 0).argmax(0).max()) + 1
    min_count = min(max(covering_count, MIN_PARTICIPANT_COUNT), len(order))
    count, fewest_rounds = len(order), math.inf
    while count >= min_count:
        is_chosen = np.zeros(len(samples), bool)
        is_chosen[order[:count]] = True
        rounds = predictor.predict_rounds(samples * is_chosen[:, None])
        fewest_rounds = min(fewest_rounds, rounds)
        if rounds <= ROUNDS_TOLERANCE * fewest_rounds:
            choice = is_chosen, rounds
        elif rounds > SCAN_CUTOFF * fewest_rounds:
            break
        count = int(count / COUNT_RATIO)
    return choice
