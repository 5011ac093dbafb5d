"""Fits a calibration to the accuracy curves of a job's trials."""

import math
from collections.abc import Iterator, Sequence

import numpy as np
from msgspec.structs import replace

from orbital_rebalancer.base.arrays import FloatArray
from orbital_rebalancer.prediction.builtin import build_builtin_predictor
from orbital_rebalancer.prediction.calibration import Calibration, JobProfile
from orbital_rebalancer.prediction.defaults import GENERIC_ERROR_MODEL, ErrorModel
from orbital_rebalancer.prediction.fitting import Effect, Observation, fit_effects
from orbital_rebalancer.prediction.placements import raise_to_floor
from orbital_rebalancer.prediction.progress import compute_log_distance
from orbital_rebalancer.prediction.trials import (
    TrialResult,
    count_rounds_to_target,
    extrapolate_curve,
)
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.training.models.layout import ParameterLayout
from orbital_rebalancer.training.models.stages import CROP_STAGES
from orbital_rebalancer.training.sampler import compute_expected_samples

JOB_DEVIATIONS = {"level": 2.0, "ceiling": 0.04, "batch": 0.4, "reuse": 0.2}
ALGORITHM_DEVIATIONS = {"level": 0.3, "skew": 0.5}
"""Prior deviations: the data and the model set the scale and the ceiling, and nudge the rest."""
CEILING_MARGIN = 0.07
"""The prior ceiling is this far above the best accuracy of the trials."""
TARGET_WEIGHTS = {-0.12: 0.1, -0.08: 0.2, -0.05: 0.3, -0.025: 0.4, 0.0: 0.8, 0.01: 0.4, 0.02: 0.3}
"""A curve is observed at these distances from the target, because one crossing is noisy."""

MAX_EXTRAPOLATION_RATIO = 4.0
MIN_PLATEAU_ROUND_COUNT = 40
"""A shorter curve says nothing about the accuracy that it approaches."""

MIN_LOG_HALF_WIDTH = 0.55
"""Trials have other tiles and trainers than the run, and another seed."""
_NORMAL_QUANTILE = 1.645


def fit_calibration(
    scenario: Scenario, layout: ParameterLayout, results: Sequence[TrialResult]
) -> Calibration:
    """Fit the ceiling and the scale of the job, and a scale for each algorithm with a trial."""
    target_accuracy, profile = scenario.training.target_accuracy, JobProfile(layout)
    first_constants = build_builtin_predictor(scenario, profile, results[0].spec.recipe).constants
    best_accuracy = max(max(result.accuracies) for result in results)
    # A recall target has moved the formula's target, and the ceiling must keep its distance.
    shift = best_accuracy + CEILING_MARGIN + first_constants["target"] - target_accuracy
    shift -= first_constants["ceiling"]
    rows = [
        (result.spec.recipe.algorithm, observation)
        for result in results
        for observation in _observe_trial(scenario, profile, result, shift)
    ]
    algorithms, observations = np.array([row[0] for row in rows]), [row[1] for row in rows]
    effects = [
        ("", Effect(name, np.ones(len(rows)), deviation))
        for name, deviation in JOB_DEVIATIONS.items()
    ]
    effects += [
        (algorithm, Effect(name, 1.0 * (algorithms == algorithm), deviation))
        for algorithm in dict.fromkeys(algorithms.tolist())
        for name, deviation in ALGORITHM_DEVIATIONS.items()
    ]
    coefficients, residuals = fit_effects(observations, [effect for _, effect in effects])
    offsets: dict[str, dict[str, float]] = {}
    for (algorithm, effect), value in zip(effects, coefficients.tolist(), strict=True):
        value += shift * (effect.constant_name == "ceiling")
        offsets.setdefault(algorithm, {})[effect.constant_name] = round(value, 3)
    limits = [
        extrapolate_curve(result.accuracies, target_accuracy)[0]
        if result.round_count is None and len(result.accuracies) >= MIN_PLATEAU_ROUND_COUNT
        else 1.0
        for result in results
    ]
    is_measured = [not observation.is_censored for observation in observations]
    round_count = results[0].round_count or len(results[0].accuracies)
    release_progress = {
        stage.name: round(count / round_count, 2)
        for stage, count in results[0].release_rounds.items()
        if count < round_count and stage not in CROP_STAGES
    }
    return Calibration(
        format_version=2,
        model=scenario.training.model,
        class_count=results[0].spec.held_counts.shape[1],
        target_accuracy=target_accuracy,
        offsets=offsets.pop(""),
        algorithm_offsets=offsets,
        error_model=_fit_error_model(results, target_accuracy, residuals[is_measured]),
        max_accuracy=round(min(max(limits), 1.0), 3),
        release_progress=release_progress,
    )


def _observe_trial(
    scenario: Scenario, profile: JobProfile, result: TrialResult, ceiling_shift: float
) -> Iterator[Observation]:
    spec, training, accuracies = result.spec, scenario.training, result.accuracies
    held_counts = raise_to_floor(spec.held_counts, spec.floor_count).astype(np.float64)
    predictor = build_builtin_predictor(scenario, profile, spec.recipe)
    samples = compute_expected_samples(
        held_counts, spec.sample_total, training.get_sampler(spec.recipe.algorithm)
    )
    summary = replace(predictor, held_counts=held_counts).summarize(samples)
    constants = predictor.constants | {"ceiling": predictor.constants["ceiling"] + ceiling_shift}
    max_round_count = MAX_EXTRAPOLATION_RATIO * len(accuracies)
    # The accuracies do not show when a recall target would have been met at other levels.
    weights = {0.0: 1.0} if training.target_class_recall else TARGET_WEIGHTS
    for offset, weight in weights.items():
        target = training.target_accuracy + offset
        round_count: float | None = count_rounds_to_target(accuracies, target)
        if round_count or offset <= 0:
            round_count = round_count or extrapolate_curve(accuracies, target)[1]
            yield Observation(
                summary,
                constants | {"target": constants["target"] + offset},
                min(round_count, max_round_count),
                round_count > max_round_count,
                weight,
            )


def _fit_error_model(
    results: Sequence[TrialResult], target_accuracy: float, residuals: FloatArray
) -> ErrorModel:
    """Fit the interval to the residuals, and the curve's slope to the trials that finished."""
    distances, unit_distances = 0.0, 1e-9
    for _, accuracies, round_count, _ in results:
        if round_count:
            gaps = target_accuracy - np.array(accuracies[:round_count])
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
