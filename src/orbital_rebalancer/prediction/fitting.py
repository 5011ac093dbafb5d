"""Fit the formula's constants to measured round counts, by censored and robust least squares.

A residual is log(measured / predicted rounds). A trial that missed its target is right-censored,
and is penalized only if it was predicted to reach it.
"""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np
from scipy.optimize import least_squares

from orbital_rebalancer.base.arrays import FloatArray
from orbital_rebalancer.prediction.formula import Summary, compute_rounds

RESIDUAL_SCALE = 0.15
DEGREES_OF_FREEDOM = 5
"""Of the Student t distribution of the residuals."""
_LOGISTIC_SLOPE = 1.7  # the logistic survival function with this slope approximates the normal one


class Observation(NamedTuple):
    """One trial and one target."""

    summary: Summary
    constants: Mapping[str, float]
    """Those that the fit starts from."""
    round_count: float
    is_censored: bool
    weight: float = 1.0


class Effect(NamedTuple):
    """One fitted coefficient, with a normal prior around 0.

    It adds coefficient * values[observation] to each of the named constants.
    """

    constant_names: tuple[str, ...]
    values: FloatArray
    prior_deviation: float


def fit_effects(
    observations: Sequence[Observation], effects: Sequence[Effect]
) -> tuple[FloatArray, FloatArray]:
    """Return the maximum a posteriori coefficients, and the residuals with them."""
    summaries, starts, round_counts, is_censored, weights = zip(*observations, strict=True)
    summary = Summary(*np.array(summaries).T)
    start_constants = {name: np.array([start[name] for start in starts]) for name in starts[0]}
    deviations = np.array([effect.prior_deviation for effect in effects])

    def compute_residuals(scores: FloatArray) -> FloatArray:
        constants = dict(start_constants)
        for effect, coefficient in zip(effects, scores * deviations, strict=True):
            for name in effect.constant_names:
                constants[name] = constants[name] + coefficient * effect.values
        return np.asarray(np.log(np.array(round_counts) / compute_rounds(summary, constants)))

    def compute_deviances(scores: FloatArray, degrees_of_freedom: float) -> FloatArray:
        scaled = compute_residuals(scores) / RESIDUAL_SCALE
        censored = np.sqrt(2 * np.logaddexp(0, _LOGISTIC_SLOPE * scaled))
        scaled = np.where(is_censored, censored, scaled)
        losses = degrees_of_freedom * np.log1p(scaled**2 / degrees_of_freedom)
        return np.concatenate([np.sign(scaled) * np.sqrt(losses * weights), scores])

    # The robust loss is flat far from the data, so a nearly normal fit comes first.
    scores = np.zeros(len(effects))
    for degrees_of_freedom in (1e4, DEGREES_OF_FREEDOM):
        scores = least_squares(compute_deviances, scores, ftol=1e-4, args=(degrees_of_freedom,)).x
    return scores * deviations, compute_residuals(scores)
