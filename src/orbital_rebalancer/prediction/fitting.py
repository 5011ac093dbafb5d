"""Fit the formula's constants to accuracy curves, by censored and robust least squares.

An observation is one trial and one target. Its residual is the log of the progress, the sum of
1 / predicted rounds, at which the trial reached the target: 0 for a perfect prediction. A trial
that missed the target is right-censored, and is penalized only if it was predicted to reach it.
"""

from collections.abc import Callable, Mapping, Sequence
from typing import NamedTuple, TypeAlias

import numpy as np
from scipy.optimize import least_squares

from orbital_rebalancer.base.arrays import FloatArray
from orbital_rebalancer.prediction.formula import (
    SUMMARY_CONSTANT_NAMES,
    Constants,
    Summary,
    compute_rounds,
    summarize_samples,
)
from orbital_rebalancer.prediction.trials import count_rounds_to_target

RESIDUAL_SCALE = 0.2
DEGREES_OF_FREEDOM = 5
"""Of the Student t distribution of the residuals."""
_LOGISTIC_SLOPE = 1.7  # the logistic survival function with this slope approximates the normal one
_STEP = 1e-5

Summarizer: TypeAlias = Callable[[FloatArray, FloatArray, Constants], Summary]


class TrialRecord(NamedTuple):
    """A finished trial. Round r sampled sample_counts[phase_indices[r]]."""

    sample_counts: FloatArray  # [phases, N, C]
    phase_indices: Sequence[int]
    accuracies: Sequence[float]
    batch_size: int
    targets: Sequence[float]  # one observation each


class Regression(NamedTuple):
    """One constant as design[observations, J] @ coefficients, with a normal prior."""

    design: FloatArray
    prior_means: FloatArray
    prior_deviations: FloatArray


class Observations:
    """The observations of some trials, ordered by trial and then by target."""

    def __init__(
        self, records: Sequence[TrialRecord], summarize: Summarizer = summarize_samples
    ) -> None:
        self._summarize = summarize
        self._phase_count = 0
        groups: dict[tuple[int, ...], list[tuple[int, int, int, FloatArray]]] = {}
        outcomes: list[tuple[int, bool]] = []
        terms = []  # (observation, phase, rounds spent in that phase)
        for record in records:
            for phase, counts in enumerate(record.sample_counts, start=self._phase_count):
                row = (phase, len(outcomes), record.batch_size, counts)
                groups.setdefault(counts.shape, []).append(row)
            for target in record.targets:
                round_count = count_rounds_to_target(record.accuracies, target)
                durations = np.bincount(record.phase_indices[:round_count])
                terms += [
                    (len(outcomes), self._phase_count + phase, durations[phase])
                    for phase in np.flatnonzero(durations)
                ]
                outcomes.append((durations.sum(), round_count is None))
            self._phase_count += len(record.sample_counts)
        self._groups = [
            [np.array(column) for column in zip(*rows, strict=True)] for rows in groups.values()
        ]
        self._term_observations, self._term_phases, self._term_rounds = np.array(terms).T
        self.round_counts = np.array([outcome[0] for outcome in outcomes])
        self.is_censored = np.array([outcome[1] for outcome in outcomes])

    def summarize_phases(self, constants: Constants) -> FloatArray:
        """Return the Summary fields of every phase, with its trial's first row of constants."""
        fields = np.empty((len(Summary._fields), self._phase_count))
        for phases, observations, batch_sizes, counts in self._groups:
            selected = {name: values[observations] for name, values in constants.items()}
            fields[:, phases] = self._summarize(counts, batch_sizes, selected)
        return fields

    def compute_residuals(
        self, constants: Constants, summaries: FloatArray | None = None
    ) -> FloatArray:
        """Return each observation's log progress. constants holds one value per observation."""
        summaries = self.summarize_phases(constants) if summaries is None else summaries
        rounds = compute_rounds(
            Summary(*summaries[:, self._term_phases]),
            {name: values[self._term_observations] for name, values in constants.items()},
        )
        return np.log(np.bincount(self._term_observations, self._term_rounds / rounds))

    def compute_deviances(self, residuals: FloatArray) -> FloatArray:
        """Return values whose half squares are the negative log-likelihoods, up to a constant."""
        scaled = residuals / RESIDUAL_SCALE
        censored = np.sqrt(2 * np.logaddexp(0, _LOGISTIC_SLOPE * scaled))
        scaled = np.where(self.is_censored, censored, scaled)
        losses = DEGREES_OF_FREEDOM * np.log1p(scaled**2 / DEGREES_OF_FREEDOM)
        return np.asarray(np.sign(scaled) * np.sqrt(losses))


def evaluate_regressions(
    regressions: Mapping[str, Regression], coefficients: Mapping[str, FloatArray]
) -> dict[str, FloatArray]:
    """Return each constant's value for every observation."""
    return {name: entry.design @ coefficients[name] for name, entry in regressions.items()}


def fit_coefficients(
    observations: Observations,
    regressions: Mapping[str, Regression],
    weights: FloatArray | float = 1.0,
) -> dict[str, FloatArray]:
    """Return the maximum a posteriori coefficients. A weight of 0 holds an observation out."""
    means = np.concatenate([entry.prior_means for entry in regressions.values()])
    deviations = np.concatenate([entry.prior_deviations for entry in regressions.values()])
    boundaries = np.cumsum([len(entry.prior_means) for entry in regressions.values()])[:-1]

    def split_coefficients(scores: FloatArray) -> dict[str, FloatArray]:
        parts = np.split(means + deviations * scores, boundaries)
        return dict(zip(regressions, parts, strict=True))

    def compute_errors(constants: Constants, summaries: FloatArray | None = None) -> FloatArray:
        residuals = observations.compute_residuals(constants, summaries)
        return np.asarray(np.sqrt(weights) * observations.compute_deviances(residuals))

    def compute_objective(scores: FloatArray) -> FloatArray:
        constants = evaluate_regressions(regressions, split_coefficients(scores))
        return np.concatenate([compute_errors(constants), scores])

    def compute_jacobian(scores: FloatArray) -> FloatArray:
        # One finite difference per constant; the chain rule gives those of its coefficients.
        constants = evaluate_regressions(regressions, split_coefficients(scores))
        summaries = observations.summarize_phases(constants)
        errors = compute_errors(constants, summaries)
        blocks = []
        for name, entry in regressions.items():
            shifted = {**constants, name: constants[name] + _STEP}
            reused = None if name in SUMMARY_CONSTANT_NAMES else summaries
            slopes = (compute_errors(shifted, reused) - errors) / _STEP
            blocks.append(slopes[:, None] * entry.design * entry.prior_deviations)
        return np.vstack([np.hstack(blocks), np.eye(len(scores))])

    result = least_squares(compute_objective, np.zeros(len(means)), compute_jacobian, ftol=1e-3)
    return split_coefficients(result.x)
