"""Fit the built-in predictor to a scenario's own data, model and skew, with link-free trials."""

import itertools
import math
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
import numpy as np

from orbital_rebalancer.base.arrays import ByteArray, FloatArray, IntArray
from orbital_rebalancer.base.errors import InfeasibleError, InputError
from orbital_rebalancer.base.parallel import get_core_count, map_in_workers
from orbital_rebalancer.prediction.calibration import Calibration
from orbital_rebalancer.prediction.defaults import ErrorModel, compute_default_constants
from orbital_rebalancer.prediction.fitting import (
    Observations,
    Regression,
    TrialRecord,
    evaluate_regressions,
    fit_coefficients,
)
from orbital_rebalancer.prediction.progress import STREAK_LENGTH, compute_log_distance
from orbital_rebalancer.prediction.trials import (
    Placement,
    count_rounds_to_target,
    generate_recalls,
    raise_to_floor,
    render_tile_pool,
)
from orbital_rebalancer.runs.inputs import Inputs, load_inputs
from orbital_rebalancer.runs.outputs import prepare_output_file, write_json
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.training.aggregation import DivergenceError
from orbital_rebalancer.training.sampler import compute_expected_samples
from orbital_rebalancer.training.trainer import build_trainer

STEP_COUNTS = (4, 16, 64)
"""Local steps a round of the trials, if training.samples_per_round is "auto"."""
FLOOR_SHARES = (0.0, 0.25, 1.0)
"""Floors of the trials, relative to a class's share of a balanced sample."""

MIN_ROUND_LIMIT = 20
MIN_REACHED_COUNT = 3
SCALE_CONSTANT_NAMES = ("level", "floor")
SCALE_DEVIATION = 2.0
SHAPE_DEVIATION = 0.3
"""Prior deviations of the offsets: the data sets the scale, and only nudges the shape."""
MIN_LOG_HALF_WIDTH = 0.15
_NORMAL_QUANTILE = 1.645


class _Trial(NamedTuple):
    seed: int
    samples_per_round: int
    floor: int


def calibrate(
    scenario: Scenario,
    output_path: Path | str,
    seed_count: int = 2,
    max_satellite_count: int = 60,
    max_step_count: int = 6000,
    job_count: int | None = None,
) -> dict[str, Any]:
    """Train the trials, write the file for planner.calibration and return a report.

    A trial ends at the target or after max_step_count local steps of each satellite. Raises
    InfeasibleError if fewer than MIN_REACHED_COUNT trials reach the target.
    """
    if min(seed_count, max_satellite_count, max_step_count) < 1:
        raise InputError("seed_count, max_satellite_count and max_step_count must be at least 1")
    with prepare_output_file(Path(output_path)) as path:
        if path.exists():
            raise InputError(f"{path} exists, and is never overwritten")
    inputs = load_inputs(scenario)
    build_trainer(scenario, inputs.dataset.spec)  # refuses a bad model before any worker starts
    pool = render_tile_pool(scenario, inputs.dataset, inputs.world)
    held_counts = _select_satellites(inputs.label_counts, max_satellite_count)
    trials = _list_trials(scenario, held_counts, seed_count)
    records = map_in_workers(
        lambda trial: _run_trial(inputs, pool, held_counts, trial, max_step_count),
        trials,
        job_count or get_core_count(),
    )
    observations = Observations(records)
    if (reached_count := int((~observations.is_censored).sum())) < MIN_REACHED_COUNT:
        best_accuracy = max(max(record.accuracies) for record in records)
        raise InfeasibleError(
            f"{reached_count} of {len(trials)} trials reached training.target_accuracy = "
            f"{scenario.training.target_accuracy:g} (best accuracy {best_accuracy:.3f}), and the "
            f"fit needs {MIN_REACHED_COUNT}; lower the target or raise the step limit"
        )
    offsets, default_residuals, residuals = _fit_offsets(scenario, observations)
    calibration = Calibration(
        format_version=1,
        model=scenario.training.model,
        class_count=held_counts.shape[1],
        target_accuracy=scenario.training.target_accuracy,
        offsets=offsets,
        error_model=_fit_error_model(records, residuals[~observations.is_censored]),
    )
    with prepare_output_file(path):
        write_json(path, calibration)
    rows = [
        {
            **trial._asdict(),
            "reached_target": not observations.is_censored[index],
            "round_count": int(round_count),
            "default_round_count": float(round_count * np.exp(-default_residuals[index])),
            "calibrated_round_count": float(round_count * np.exp(-residuals[index])),
        }
        for index, (trial, round_count) in enumerate(
            zip(trials, observations.round_counts, strict=True)
        )
    ]
    return {
        "calibration_file": str(path.absolute()),
        "satellite_count": len(held_counts),
        "interval_factor": math.exp(calibration.error_model.log_half_width),
        "trials": rows,
        "notices": list(inputs.notices),
    }


def _select_satellites(label_counts: IntArray, max_count: int) -> IntArray:
    """Keep evenly spaced non-empty satellites, plus the largest holder of each class they lack."""
    indices = np.flatnonzero(label_counts.any(axis=1))
    indices = indices[np.linspace(0, len(indices) - 1, min(max_count, len(indices))).astype(int)]
    is_lost = label_counts.any(axis=0) & ~label_counts[indices].any(axis=0)
    return label_counts.take(np.union1d(indices, label_counts.argmax(axis=0)[is_lost]), axis=0)


def _list_trials(scenario: Scenario, held_counts: IntArray, seed_count: int) -> list[_Trial]:
    training = scenario.training
    if training.samples_per_round == "auto":
        totals = {min(s * training.batch_size, training.max_samples_per_round) for s in STEP_COUNTS}
    else:
        totals = {training.samples_per_round}
    store_size = held_counts.sum(axis=1).mean()
    trials: list[_Trial] = []
    for total, share, _ in itertools.product(sorted(totals), FLOOR_SHARES, range(seed_count)):
        balanced_total = min(total, store_size) if training.sampler == "quota" else store_size
        floor = math.ceil(share * balanced_total / held_counts.shape[1])
        # The run's own seed is left out, so that the calibration does not preview its outcome.
        trials.append(_Trial((scenario.seed + 1 + len(trials)) % 2**32, total, floor))
    return trials


def _run_trial(
    inputs: Inputs, pool: ByteArray, held_counts: IntArray, trial: _Trial, max_step_count: int
) -> TrialRecord:
    training = inputs.scenario.training
    totals = np.full(len(held_counts), trial.samples_per_round)
    placement = Placement(raise_to_floor(held_counts, trial.floor), totals)
    samples = compute_expected_samples(*placement, training.sampler)
    step_count = math.ceil(samples.sum(axis=1).max() / training.batch_size)
    placements = itertools.repeat(placement, max(max_step_count // step_count, MIN_ROUND_LIMIT))
    scenario = msgspec.structs.replace(inputs.scenario, seed=trial.seed)
    just_below_target = math.nextafter(training.target_accuracy, 0)
    accuracies = []
    try:
        for recalls in generate_recalls(scenario, inputs.dataset, pool, placements):
            has_recall = recalls.min() >= (training.target_class_recall or 0)
            accuracies.append(min(float(recalls.mean()), 1.0 if has_recall else just_below_target))
            if count_rounds_to_target(accuracies[-STREAK_LENGTH:], training.target_accuracy):
                break
    except DivergenceError as error:
        raise InfeasibleError(str(error)) from error
    phases = [0] * len(accuracies)
    return TrialRecord(
        samples[None], phases, accuracies, training.batch_size, [training.target_accuracy]
    )


def _fit_offsets(
    scenario: Scenario, observations: Observations
) -> tuple[dict[str, float], FloatArray, FloatArray]:
    """Return the offsets from the default constants, and the residuals without and with them."""
    defaults = compute_default_constants(scenario.training, scenario.data.source == "synthetic")
    design = np.ones((len(observations.round_counts), 1))
    default_residuals = observations.compute_residuals(
        {name: design[:, 0] * value for name, value in defaults.items()}
    )
    # The robust loss is flat far from the data, so the scale starts at the median residual.
    shift = float(np.median(default_residuals[~observations.is_censored]))
    regressions = {}
    for name, value in defaults.items():
        is_scale = name in SCALE_CONSTANT_NAMES
        deviation = SCALE_DEVIATION if is_scale else SHAPE_DEVIATION
        regressions[name] = Regression(
            design, np.array([value + shift * is_scale]), np.array([deviation])
        )
    coefficients = fit_coefficients(observations, regressions)
    offsets = {name: round(float(coefficients[name][0]) - defaults[name], 4) for name in defaults}
    residuals = observations.compute_residuals(evaluate_regressions(regressions, coefficients))
    return offsets, default_residuals, residuals


def _fit_error_model(records: list[TrialRecord], residuals: FloatArray) -> ErrorModel:
    """Fit the interval to the residuals, and the curve's slope to the trials that finished."""
    # The fit absorbs about half of the degrees of freedom of so few trials.
    deviation = math.sqrt(2 * float(np.mean(residuals**2)))
    distances, unit_distances = 0.0, 1e-9
    for record in records:
        if round_count := count_rounds_to_target(record.accuracies, record.targets[0]):
            gaps = record.targets[0] - np.array(record.accuracies)
            distances += np.log(round_count / np.arange(1, round_count + 1))[gaps > 0].sum()
            unit_distances += compute_log_distance(1.0, gaps).sum()
    return ErrorModel(
        log_half_width=round(min(max(_NORMAL_QUANTILE * deviation, MIN_LOG_HALF_WIDTH), 5), 3),
        curve_slope=round(float(np.clip(distances / unit_distances, 1, 100)), 2),
    )
