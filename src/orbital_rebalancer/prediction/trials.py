"""Link-free trials on a job's own data and model, and the calibration that they give."""

import math
from collections.abc import Sequence
from typing import NamedTuple

import msgspec
import numpy as np

from orbital_rebalancer.base.arrays import ByteArray, FloatArray, IntArray
from orbital_rebalancer.datasets.dataset import Dataset
from orbital_rebalancer.prediction.builtin import build_builtin_predictor
from orbital_rebalancer.prediction.calibration import Calibration, JobProfile
from orbital_rebalancer.prediction.defaults import GENERIC_ERROR_MODEL, ErrorModel
from orbital_rebalancer.prediction.fitting import Effect, Observation, fit_effects
from orbital_rebalancer.prediction.placements import raise_to_floor
from orbital_rebalancer.prediction.progress import STREAK_LENGTH, compute_log_distance
from orbital_rebalancer.records.recipe import Recipe
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.training.layout import ParameterLayout
from orbital_rebalancer.training.sampler import compute_expected_samples
from orbital_rebalancer.training.trainer import Trainer, compute_balanced_accuracy
from orbital_rebalancer.training.trial import Trial

JOB_DEVIATION, ALGORITHM_DEVIATION, SHAPE_DEVIATION = 2.0, 0.5, 0.4
"""Prior deviations: the data and the model set the scale, and only nudge the shape."""

CURVE_EXPONENT = 0.6
"""A curve that ends below the target is extrapolated as limit - scale * round ** -exponent."""
MAX_EXTRAPOLATION_RATIO = 4.0
MIN_PLATEAU_ROUND_COUNT = 40
"""A shorter curve says nothing about the accuracy that it approaches."""

MIN_LOG_HALF_WIDTH = 0.5
"""Trials have fewer satellites than the run, and another seed."""
_NORMAL_QUANTILE = 1.645


class TrialSpec(NamedTuple):
    """floor_count is applied to held_counts before the first round."""

    recipe: Recipe
    held_counts: IntArray
    sample_total: int
    floor_count: int
    max_round_count: int
    seed: int


class TrialResult(NamedTuple):
    spec: TrialSpec
    accuracies: list[float]
    round_count: int | None
    """None if the trial ended before the target."""


def select_satellites(label_counts: IntArray, max_count: int) -> IntArray:
    """Keep evenly spaced non-empty satellites, plus the largest holder of each class they lack."""
    indices = np.flatnonzero(label_counts.any(axis=1))
    indices = indices[np.linspace(0, len(indices) - 1, min(max_count, len(indices))).astype(int)]
    is_lost = label_counts.any(axis=0) & ~label_counts[indices].any(axis=0)
    return label_counts.take(np.union1d(indices, label_counts.argmax(axis=0)[is_lost]), axis=0)


def run_trial(
    scenario: Scenario,
    dataset: Dataset,
    pool: ByteArray,
    trainer: Trainer,
    spec: TrialSpec,
    call_timeout_s: float = 0.0,
) -> TrialResult:
    """Train until the scenario's targets are met, or for spec.max_round_count rounds."""
    training = scenario.training
    trial = Trial(
        msgspec.structs.replace(scenario, seed=spec.seed), dataset, pool, trainer, call_timeout_s
    )
    held_counts = raise_to_floor(spec.held_counts, spec.floor_count)
    just_below_target = math.nextafter(training.target_accuracy, 0)
    accuracies: list[float] = []
    while len(accuracies) < spec.max_round_count:
        recalls = trial.run_round(spec.recipe, held_counts, spec.sample_total).recalls
        has_recall = recalls.min() >= (training.target_class_recall or 0)
        accuracies.append(
            min(compute_balanced_accuracy(recalls), 1.0 if has_recall else just_below_target)
        )
        if count_rounds_to_target(accuracies[-STREAK_LENGTH:], training.target_accuracy):
            return TrialResult(spec, accuracies, len(accuracies))
    return TrialResult(spec, accuracies, None)


def count_rounds_to_target(accuracies: Sequence[float], target_accuracy: float) -> int | None:
    """Return the round that completes the first streak at target_accuracy, or None."""
    streak = 0
    for round_count, accuracy in enumerate(accuracies, start=1):
        streak = streak + 1 if accuracy >= target_accuracy else 0
        if streak == STREAK_LENGTH:
            return round_count
    return None


def extrapolate_curve(accuracies: Sequence[float], target_accuracy: float) -> tuple[float, float]:
    """Return the accuracy that the curve approaches, and its rounds to the target or infinity."""
    first = len(accuracies) // 3
    if len(accuracies) - first < 3:
        return 1.0, math.inf
    positions = np.arange(first + 1, len(accuracies) + 1) ** -CURVE_EXPONENT
    slope, limit = np.polyfit(positions, accuracies[first:], 1).tolist()
    if slope >= 0 or limit <= target_accuracy:
        return max(limit, *accuracies), math.inf
    round_count = (-slope / (limit - target_accuracy)) ** (1 / CURVE_EXPONENT)
    return limit, max(round_count, len(accuracies)) + STREAK_LENGTH - 1


def fit_calibration(
    scenario: Scenario, layout: ParameterLayout, results: Sequence[TrialResult]
) -> Calibration:
    """Fit one scale for the job, and a scale and a shape for each algorithm with a trial."""
    target_accuracy = scenario.training.target_accuracy
    observations = [_observe_trial(scenario, layout, result) for result in results]
    algorithms = np.array([result.spec.recipe.algorithm for result in results])
    effects = [("", Effect(("level",), np.ones(len(results)), JOB_DEVIATION))]
    for algorithm in dict.fromkeys(algorithms.tolist()):
        values = 1.0 * (algorithms == algorithm)
        effects += [
            (algorithm, Effect(("level",), values, ALGORITHM_DEVIATION)),
            (algorithm, Effect(("skew",), values, ALGORITHM_DEVIATION)),
            *((algorithm, Effect((name,), values, SHAPE_DEVIATION)) for name in ("batch", "reuse")),
        ]
    coefficients, residuals = fit_effects(observations, [effect for _, effect in effects])
    offsets: dict[str, dict[str, float]] = {}
    for (algorithm, effect), coefficient in zip(effects, coefficients.tolist(), strict=True):
        totals = offsets.setdefault(algorithm, {})
        for name in effect.constant_names:
            totals[name] = round(totals.get(name, 0) + coefficient, 3)
    limits = [
        extrapolate_curve(result.accuracies, target_accuracy)[0]
        if result.round_count is None and len(result.accuracies) >= MIN_PLATEAU_ROUND_COUNT
        else 1.0
        for result in results
    ]
    is_measured = [not observation.is_censored for observation in observations]
    return Calibration(
        format_version=2,
        model=scenario.training.model,
        class_count=results[0].spec.held_counts.shape[1],
        target_accuracy=target_accuracy,
        offsets=offsets.pop(""),
        algorithm_offsets=offsets,
        error_model=_fit_error_model(results, target_accuracy, residuals[is_measured]),
        max_accuracy=round(min(max(limits), 1.0), 3),
    )


def _observe_trial(scenario: Scenario, layout: ParameterLayout, result: TrialResult) -> Observation:
    spec, training = result.spec, scenario.training
    held_counts = raise_to_floor(spec.held_counts, spec.floor_count).astype(np.float64)
    predictor = build_builtin_predictor(scenario, JobProfile(layout), spec.recipe)
    samples = compute_expected_samples(
        held_counts, spec.sample_total, training.get_sampler(spec.recipe.algorithm)
    )
    summary = msgspec.structs.replace(predictor, held_counts=held_counts).summarize(samples)
    constants = {name: float(value) for name, value in predictor.constants.items()}
    max_round_count = MAX_EXTRAPOLATION_RATIO * len(result.accuracies)
    round_count = (
        result.round_count or extrapolate_curve(result.accuracies, training.target_accuracy)[1]
    )
    return Observation(
        summary, constants, min(round_count, max_round_count), round_count > max_round_count
    )


def _fit_error_model(
    results: Sequence[TrialResult], target_accuracy: float, residuals: FloatArray
) -> ErrorModel:
    """Fit the interval to the residuals, and the curve's slope to the trials that finished."""
    distances, unit_distances = 0.0, 1e-9
    for _, accuracies, round_count in results:
        if round_count:
            gaps = target_accuracy - np.array(accuracies)
            distances += np.log(round_count / np.arange(1, round_count + 1))[gaps > 0].sum()
            unit_distances += compute_log_distance(1.0, gaps).sum()
    if not distances:
        return GENERIC_ERROR_MODEL
    # The fit absorbs about half of the degrees of freedom of so few trials.
    deviation = math.sqrt(2 * float(np.mean(residuals**2)))
    return ErrorModel(
        log_half_width=round(min(max(_NORMAL_QUANTILE * deviation, MIN_LOG_HALF_WIDTH), 5), 3),
        curve_slope=round(float(np.clip(distances / unit_distances, 1, 100)), 2),
    )
