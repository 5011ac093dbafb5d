"""Online correction: the remaining work, from the rounds so far and the validation curve.

Each round adds 1 / predicted rounds of progress, so a perfectly predicted run ends at progress 1.
The unknown is the log of the progress at which this run ends. Its prior is the predictor's error;
the likelihood comes from extrapolating the smoothed accuracy along the error model's curve.
"""

import math
from typing import NamedTuple

import msgspec
import numpy as np

from orbital_rebalancer.base.arrays import BoolArray, FloatArray
from orbital_rebalancer.prediction.defaults import ErrorModel
from orbital_rebalancer.prediction.predictor import Predictor, get_error_model
from orbital_rebalancer.scenario.schema import TrainingSettings

STREAK_LENGTH = 3
"""Consecutive model versions that must reach the target."""

MAX_MISSED_PROGRESS = 0.25
SHARED_PROGRESS = 0.65
"""Rounds that lack a class count up to SHARED_PROGRESS times the squared share of the classes that
they have, and at least up to MAX_MISSED_PROGRESS (journal/pass-deadlines.md)."""
MAX_RECALL = 0.9
"""The mean recall that is assumed for the classes that do train."""

MIN_CURVE_PROGRESS = 1e-3
"""Rounds on too few tiles for the target raise the accuracy at first, with almost no progress."""

SMOOTHING_SHARE = 0.1
"""The accuracy is averaged over about this share of the rounds so far."""

PRIOR_DEGREES_OF_FREEDOM = 2
PRIOR_QUANTILE = 2.92
"""The 95th percentile of that Student t distribution. Its heavy tails let the curve overrule it."""

# The extrapolation and its error in log progress; see journal/online-correction.md.
CURVE_KNEE = 0.18
CURVE_BIAS = 0.05
CURVE_SCALE = 0.045
CURVE_SCALE_PER_DISTANCE = 0.2
CURVE_DEGREES_OF_FREEDOM = 5

_LOG_OFFSETS = np.geomspace(1e-3, 16, 400)
"""Candidates for the final log progress, relative to the earliest possible one."""


class ProgressState(msgspec.Struct, frozen=True):
    """What the predictor keeps between rounds. The default is the state before round 1."""

    progress: float = 0.0  # sum of 1 / predicted rounds over the committed rounds
    round_count: int = 0
    last_step: float = 0.0  # the progress of the last round
    evaluated_count: int = 0  # rounds whose accuracy is known
    evaluated_progress: float = 0.0
    mean_accuracy: float = 0.0  # moving average
    mean_progress: float = 0.0  # of the same rounds, with the same weights
    streak: int = 0  # trailing evaluated versions at or above the target
    target_accuracy: float = 0.0


class Estimate(NamedTuple):
    """A median with its 90% interval."""

    median: float
    low: float
    high: float


def record_progress(state: ProgressState, predicted_rounds: float) -> ProgressState:
    """Return the state after a committed round whose sample counts predict predicted_rounds."""
    step = 1 / predicted_rounds
    return msgspec.structs.replace(
        state, progress=state.progress + step, round_count=state.round_count + 1, last_step=step
    )


def limit_progress(
    progress: float, missed: FloatArray, is_absent: BoolArray, training: TrainingSettings
) -> tuple[float, FloatArray]:
    """Return the part of progress that counts, and the progress since each class last trained.

    A model goes only so far without classes that its target needs. A recall target needs all.
    """
    missed, max_accuracy = missed * is_absent, (1 - is_absent.mean()) * MAX_RECALL
    if is_absent.any() and (training.has_recall_target or max_accuracy < training.planned_accuracy):
        limit = (not training.has_recall_target) * SHARED_PROGRESS * (1 - is_absent.mean()) ** 2
        limit = max(limit, MAX_MISSED_PROGRESS)
        progress = min(progress, max(limit - missed.max(), progress / 1e4))
    return progress, missed + progress * is_absent


def record_accuracy(
    state: ProgressState, accuracy: float, target_accuracy: float, round_count: int | None = None
) -> ProgressState:
    """Add the validation accuracy after round_count rounds, or else after the next round."""
    pending_count = state.round_count - state.evaluated_count
    if pending_count < 1:
        raise ValueError(f"all {state.round_count} recorded rounds already have an accuracy")
    new_count = round_count - state.evaluated_count if round_count else 1
    progress = state.evaluated_progress
    progress += (state.progress - progress) * new_count / pending_count
    weight = new_count / (new_count + SMOOTHING_SHARE * state.evaluated_count)
    return msgspec.structs.replace(
        state,
        evaluated_count=state.evaluated_count + new_count,
        evaluated_progress=progress,
        mean_accuracy=state.mean_accuracy + weight * (accuracy - state.mean_accuracy),
        mean_progress=state.mean_progress + weight * (progress - state.mean_progress),
        streak=state.streak + 1 if accuracy >= target_accuracy else 0,
        target_accuracy=target_accuracy,
    )


def estimate_remaining_progress(predictor: Predictor, state: ProgressState) -> Estimate:
    """Return the share of a from-scratch run that remains.

    Without accuracies, as in a forecast, the median falls from 1 to 0. With them it is at least
    one round: only the caller knows that the run has ended.
    """
    model = get_error_model(predictor)
    if state.evaluated_progress < MIN_CURVE_PROGRESS:
        ends = np.exp([0, -model.log_half_width, model.log_half_width])
        return Estimate(*np.maximum(ends - state.progress, 0.0).tolist())
    ends = _estimate_final_progress(model, state)
    return Estimate(*np.maximum(ends - state.progress, state.last_step).tolist())


def compute_log_distance(curve_slope: float, accuracy_gaps: FloatArray | float) -> FloatArray:
    """Return log(final progress / current progress) at accuracy_gaps below the target."""
    return np.asarray(
        curve_slope * CURVE_KNEE * np.log1p(np.maximum(accuracy_gaps, 0) / CURVE_KNEE)
    )


def _estimate_final_progress(model: ErrorModel, state: ProgressState) -> FloatArray:
    """Return the posterior's median, 5th and 95th percentiles."""
    # Half a round less, because the run ends at a whole round.
    earliest = (
        state.evaluated_progress + max(STREAK_LENGTH - state.streak - 0.5, 0) * state.last_step
    )
    candidates = math.log(earliest) + _LOG_OFFSETS
    log_density = _compute_log_t_density(
        candidates * PRIOR_QUANTILE / model.log_half_width, PRIOR_DEGREES_OF_FREEDOM
    )
    # Beyond a complete streak the run waits for target_class_recall, which the curve does not show.
    if state.streak <= STREAK_LENGTH:
        distance = compute_log_distance(
            model.curve_slope, state.target_accuracy - state.mean_accuracy
        )
        errors = candidates - (math.log(state.mean_progress) + distance + CURVE_BIAS)
        scale = CURVE_SCALE + CURVE_SCALE_PER_DISTANCE * distance
        log_density += _compute_log_t_density(errors / scale, CURVE_DEGREES_OF_FREEDOM)
    masses = np.exp(log_density) * _LOG_OFFSETS  # a geometric grid's spacing is proportional
    cumulative = masses.cumsum() / masses.sum()
    return np.exp(np.interp([0.5, 0.05, 0.95], cumulative, candidates))


def _compute_log_t_density(values: FloatArray, degrees_of_freedom: int) -> FloatArray:
    return -(degrees_of_freedom + 1) / 2 * np.log1p(values**2 / degrees_of_freedom)
