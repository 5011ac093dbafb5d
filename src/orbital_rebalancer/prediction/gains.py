"""Marginal gains: the rounds saved when one satellite's count of one class changes."""

import numpy as np
from numpy.typing import ArrayLike

from orbital_rebalancer.base.arrays import FloatArray, IntArray
from orbital_rebalancer.prediction.builtin import BuiltinPredictor
from orbital_rebalancer.prediction.predictor import Predictor
from orbital_rebalancer.prediction.replacements import RowReplacements
from orbital_rebalancer.training.sampler import compute_expected_samples

PROBE_COUNT = 12
"""Satellites on which a custom predictor is evaluated. The others use their nearest probe."""

PROBE_LEVEL_COUNT = 10
ROUNDING_ERROR = 1e-13
"""Gains below this share of the rounds are floating-point noise, and are returned as 0."""

CHUNK_ELEMENT_COUNT = 1 << 16
"""Elements of one block of hypothetical holdings; small enough for the L2 cache."""


def predict_held_rounds(
    predictor: Predictor, held_counts: ArrayLike, totals: ArrayLike, sampler: str
) -> float:
    """Return the rounds to target when satellites sample totals[N] from held_counts[N, C]."""
    samples = compute_expected_samples(np.asarray(held_counts), np.asarray(totals), sampler)
    return predictor.predict_rounds(samples)


def compute_class_gains(
    predictor: Predictor,
    held_counts: ArrayLike,
    totals: ArrayLike,
    sampler: str,
    breakpoints: ArrayLike,
) -> FloatArray:
    """Return gains[N, C, K]: the rounds saved if held_counts[n, c] alone were breakpoints[k].

    totals is the samples a round, a scalar or [N]; it is capped at what a satellite holds, and 0
    excludes the satellite. breakpoints holds absolute tile counts, as [K] or [N, C, K]. A gain is
    0 at the current count and negative for a loss. It counts rounds from scratch: multiply it by
    the remaining progress. Gains of many simultaneous changes do not add up exactly, so evaluate
    a whole candidate with predict_held_rounds.
    """
    held = np.asarray(held_counts, np.float64)
    sample_totals = np.broadcast_to(np.asarray(totals, np.float64), held.shape[:1])
    levels = np.asarray(breakpoints, np.float64)
    levels = np.broadcast_to(levels, (*held.shape, levels.shape[-1]))
    if isinstance(predictor, BuiltinPredictor):
        return _compute_builtin_gains(predictor, held, sample_totals, sampler, levels)
    return _compute_probed_gains(predictor, held, sample_totals, sampler, levels)


def _vary_holdings(held: FloatArray, levels: FloatArray) -> FloatArray:
    """Return varied[n, c, k, :], a copy of held[n] with class c set to levels[n, c, k]."""
    is_varied = np.eye(held.shape[1], dtype=bool)[:, None, :]
    return np.where(is_varied, levels[..., None], held[:, None, None, :])


def _compute_builtin_gains(
    predictor: BuiltinPredictor,
    held: FloatArray,
    totals: FloatArray,
    sampler: str,
    levels: FloatArray,
) -> FloatArray:
    samples = compute_expected_samples(held, totals, sampler)
    replacements = RowReplacements(predictor, samples)
    rounds = predictor.predict_rounds(samples)
    gains = np.empty(levels.shape)
    chunk_size = max(1, CHUNK_ELEMENT_COUNT // (levels[0].size * held.shape[1]))
    for start in range(0, len(held), chunk_size):
        rows = slice(start, start + chunk_size)
        varied = _vary_holdings(held[rows], levels[rows])
        varied = varied.reshape(len(varied), -1, held.shape[1])
        varied_samples = compute_expected_samples(varied, totals[rows, None], sampler)
        varied_rounds = replacements.predict_rounds(rows, varied_samples)
        gains[rows] = rounds - varied_rounds.reshape(-1, *levels.shape[1:])
    return np.where(np.abs(gains) > ROUNDING_ERROR * rounds, gains, 0.0)


def _select_probes(samples: FloatArray) -> tuple[list[int], IntArray]:
    """Choose dissimilar rows by farthest-point traversal; return them and each row's nearest."""
    points = np.sqrt(samples)
    probes = [int(samples.sum(1).argmax())]
    distances = [np.square(points - points[probes[0]]).sum(1)]
    while len(probes) < PROBE_COUNT and (nearest := np.min(distances, 0)).max() > 0:
        probes.append(int(nearest.argmax()))
        distances.append(np.square(points - points[probes[-1]]).sum(1))
    return probes, np.argmin(distances, 0)


def _compute_probed_gains(
    predictor: Predictor, held: FloatArray, totals: FloatArray, sampler: str, levels: FloatArray
) -> FloatArray:
    """Interpolate the gains from a bounded number of predict_rounds calls."""
    samples = compute_expected_samples(held, totals, sampler)
    probes, nearest_probes = _select_probes(samples)
    max_count = max(held.max(), levels.max(), 2.0)
    grid = np.concatenate([[0.0], np.geomspace(1, max_count, PROBE_LEVEL_COUNT - 1)])
    gains = np.zeros(levels.shape)
    for probe_index, probe in enumerate(probes):
        members = (nearest_probes == probe_index) & (totals > 0)
        varied = _vary_holdings(held[[probe]], np.tile(grid, (1, held.shape[1], 1)))[0]
        trial = samples.copy()
        for class_index, rows in enumerate(
            compute_expected_samples(varied, totals[probe], sampler)
        ):
            curve = []
            for row in rows:
                trial[probe] = row
                curve.append(predictor.predict_rounds(trial))
            before = np.interp(np.log1p(held[members, class_index]), np.log1p(grid), curve)
            after = np.interp(np.log1p(levels[members, class_index]), np.log1p(grid), curve)
            gains[members, class_index] = before[:, None] - after
    return gains
