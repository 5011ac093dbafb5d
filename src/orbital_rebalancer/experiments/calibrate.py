"""Fit the built-in predictor to a scenario's own data, model and skew, with link-free trials."""

import itertools
import math
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from orbital_rebalancer.base.arrays import IntArray
from orbital_rebalancer.base.errors import InfeasibleError, InputError
from orbital_rebalancer.base.processes.parallel import get_core_count, map_in_workers
from orbital_rebalancer.jobs.inputs import load_inputs
from orbital_rebalancer.jobs.outputs import prepare_output_file, write_json
from orbital_rebalancer.prediction.builtin import build_builtin_predictor
from orbital_rebalancer.prediction.calibration import Calibration, JobProfile
from orbital_rebalancer.prediction.calibration_fit import fit_calibration
from orbital_rebalancer.prediction.defaults import REFERENCE_BATCH_SIZE
from orbital_rebalancer.prediction.placements import predict_held_rounds, raise_to_floor
from orbital_rebalancer.prediction.trials import (
    TrialSpec,
    run_trial,
    select_satellites,
)
from orbital_rebalancer.records.recipe import Recipe
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.training.algorithms.registry import sends_one_gradient
from orbital_rebalancer.training.recipes import list_recipes
from orbital_rebalancer.training.trial import render_tile_pool

SAMPLE_TOTALS = (128, 512, 2048)
"""Samples a round of the trials, if training.samples_per_round is "auto"."""
FLOOR_SHARES = (0.0, 0.25, 1.0)
"""Floors of the trials, relative to a class's share of a balanced sample."""

MIN_ROUND_LIMIT = 20
MIN_REACHED_COUNT = 3


def calibrate(
    scenario: Scenario,
    output_path: Path | str,
    seed_count: int = 2,
    max_satellite_count: int = 60,
    max_step_count: int = 6000,
    job_count: int | None = None,
) -> dict[str, Any]:
    """Train the trials, write the file for planner.calibration and return a report.

    A trial ends at the target or after max_step_count batches of 32 on each satellite. Raises
    InfeasibleError if fewer than MIN_REACHED_COUNT trials reach the target.
    """
    if min(seed_count, max_satellite_count, max_step_count) < 1:
        raise InputError("seed_count, max_satellite_count and max_step_count must be at least 1")
    with prepare_output_file(Path(output_path)) as path:
        if path.exists():
            raise InputError(f"{path} exists, and is never overwritten")
    scenario = replace(scenario, planner=replace(scenario.planner, calibration=None))
    scenario = replace(scenario, training=replace(scenario.training, objective="time"))
    inputs = load_inputs(scenario)
    trainer = inputs.trainer
    layout = trainer.model.layout
    pool = render_tile_pool(scenario, inputs.dataset, inputs.world)
    held_counts = select_satellites(inputs.label_counts, max_satellite_count)
    specs = [
        spec
        for recipe in list_recipes(scenario, layout, inputs.world)
        for spec in _list_trials(scenario, recipe, held_counts, seed_count, max_step_count)
    ]
    results = map_in_workers(
        lambda spec: run_trial(scenario, inputs.dataset, pool, trainer, spec),
        specs,
        job_count or get_core_count(),
    )
    if (reached_count := sum(bool(result.round_count) for result in results)) < MIN_REACHED_COUNT:
        best_accuracy = max(max(result.accuracies) for result in results)
        raise InfeasibleError(
            f"{reached_count} of {len(specs)} trials reached training.target_accuracy = "
            f"{scenario.training.target_accuracy:g} (best accuracy {best_accuracy:.3f}), and the "
            f"fit needs {MIN_REACHED_COUNT}; lower the target or raise the step limit"
        )
    calibration = fit_calibration(scenario, layout, results)
    with prepare_output_file(path):
        write_json(path, calibration)

    def predict_rounds(spec: TrialSpec, correction: Calibration | None) -> float:
        predictor = build_builtin_predictor(scenario, JobProfile(layout, correction), spec.recipe)
        counts = raise_to_floor(held_counts, spec.floor_count)
        return predict_held_rounds(
            predictor,
            counts,
            spec.sample_total,
            scenario.training.get_sampler(spec.recipe.algorithm),
        )

    rows = [
        {
            "algorithm": spec.recipe.algorithm,
            "seed": spec.seed,
            "samples_per_round": spec.sample_total,
            "floor": spec.floor_count,
            "reached_target": round_count is not None,
            "round_count": len(accuracies),
            "default_round_count": predict_rounds(spec, None),
            "calibrated_round_count": predict_rounds(spec, calibration),
        }
        for spec, accuracies, round_count, _ in results
    ]
    return {
        "calibration_file": str(path.absolute()),
        "satellite_count": len(held_counts),
        "interval_factor": math.exp(calibration.error_model.log_half_width),
        "trials": rows,
        "notices": list(inputs.notices),
    }


def _list_trials(
    scenario: Scenario, recipe: Recipe, held_counts: IntArray, seed_count: int, max_step_count: int
) -> list[TrialSpec]:
    training = scenario.training
    if training.samples_per_round == "auto":
        sizes = SAMPLE_TOTALS[:1] if sends_one_gradient(recipe.algorithm) else SAMPLE_TOTALS
        totals = {min(total, training.max_samples_per_round) for total in sizes}
    else:
        totals = {training.samples_per_round}
    store_sizes = held_counts.sum(axis=1)
    specs: list[TrialSpec] = []
    for total, share, _ in itertools.product(sorted(totals), FLOOR_SHARES, range(seed_count)):
        balanced_total = min(
            total if training.get_sampler() != "uniform" else math.inf, store_sizes.mean()
        )
        floor_count = math.ceil(share * balanced_total / held_counts.shape[1])
        step_count = math.ceil(min(total, store_sizes.max()) / REFERENCE_BATCH_SIZE)
        round_limit = max(max_step_count // step_count, MIN_ROUND_LIMIT)
        # The run's own seed is left out, so that the calibration does not preview its outcome.
        seed = (scenario.seed + 1 + len(specs)) % 2**32
        specs.append(TrialSpec(recipe, held_counts, total, floor_count, round_limit, seed))
    return specs
