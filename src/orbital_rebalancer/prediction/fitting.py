"""Fit the formula's constants to measured round counts, by censored and robust least squares.

A residual is log(measured / predicted rounds). A trial that missed its target is right-censored,
and is penalized only if it was predicted to reach it.
"""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np

from orbital_rebalancer.base.arrays import FloatArray
from orbital_rebalancer.prediction.formula import Summary, compute_rounds

RESIDUAL_SCALE = 0.15
DEGREES_OF_FREEDOM = 5
"""Of the Student t distribution of the residuals."""
_STEP = 1e-6
_LOGISTIC_SLOPE = 1.7  # the logistic survival function with this slope approximates the normal one


class Observation(NamedTuple):
    """One trial and one target."""

    summary: Summary
    """Its values may be arrays over some of the trial's rounds, equally long in all trials."""
    constants: Mapping[str, float]
    """Those that the fit starts from."""
    round_count: float
    is_censored: bool
    weight: float = 1.0


class Effect(NamedTuple):
    """One fitted coefficient, with a normal prior around 0.

    It adds coefficient * values[observation] to the named constant.
    """

    constant_name: str
    values: FloatArray
    prior_deviation: float


def fit_effects(
    observations: Sequence[Observation], effects: Sequence[Effect]
) -> tuple[FloatArray, FloatArray]:
    """Return the maximum a posteriori coefficients, and the residuals with them."""
    summaries, starts, round_counts, is_censored, weights = zip(*observations, strict=True)
    summary = Summary(
        *np.reshape(summaries, (len(starts), len(Summary._fields), -1)).swapaxes(0, 1)
    )
    start_constants = {name: np.array([[start[name]] for start in starts]) for name in starts[0]}
    deviations = np.array([effect.prior_deviation for effect in effects])
    slopes = deviations * np.transpose([effect.values for effect in effects])
    names = np.array([effect.constant_name for effect in effects])

    def compute_residuals(scores: FloatArray, shifted_name: str = "") -> FloatArray:
        constants = {
            name: values
            + (slopes @ (scores * (names == name)))[:, None]
            + _STEP * (name == shifted_name)
            for name, values in start_constants.items()
        }
        progress = np.mean(1 / compute_rounds(summary, constants), axis=1)
        return np.asarray(np.log(round_counts * progress))

    def compute_deviances(scores: FloatArray, shifted_name: str = "") -> FloatArray:
        scaled = compute_residuals(scores, shifted_name) / RESIDUAL_SCALE
        censored = np.sqrt(2 * np.logaddexp(0, _LOGISTIC_SLOPE * scaled))
        scaled = np.where(is_censored, censored, scaled)
        losses = degrees_of_freedom * np.log1p(scaled**2 / degrees_of_freedom)
        return np.concatenate([np.sign(scaled) * np.sqrt(losses * weights), scores])

    def compute_jacobian(scores: FloatArray) -> FloatArray:
        """Differentiate by each constant, since there are far fewer of them than effects."""
        deviances = compute_deviances(scores)
        changes = {name: compute_deviances(scores, name) - deviances for name in set(names)}
        derivatives = np.transpose([changes[name][: len(starts)] for name in names]) / _STEP
        return np.concatenate([derivatives * slopes, np.eye(len(effects))])

    from scipy.optimize import least_squares  # slow to import, and most runs fit nothing

    # The robust loss is flat far from the data, so a nearly normal fit comes first.
    scores = np.zeros(len(effects))
    for degrees_of_freedom in (1e4, DEGREES_OF_FREEDOM):  # noqa: B007 (compute_deviances reads it)
        scores = least_squares(compute_deviances, scores, compute_jacobian, ftol=1e-4).x
    return scores * deviations, compute_residuals(scores)
