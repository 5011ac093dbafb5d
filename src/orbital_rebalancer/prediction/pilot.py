"""Chooses and trains the few link-free trials that calibrate the predictor for a job.

They measure what the default constants cannot know: the accuracy that the model approaches on
these images, and how fast. The formula supplies the effects of the fleet.
"""

import math

import numpy as np
from msgspec.structs import replace

from orbital_rebalancer.base.arrays import IntArray
from orbital_rebalancer.base.errors import InfeasibleError
from orbital_rebalancer.base.processes.parallel import map_in_workers
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.datasets.dataset import Dataset
from orbital_rebalancer.prediction.calibration import Calibration
from orbital_rebalancer.prediction.calibration_fit import MIN_PLATEAU_ROUND_COUNT, fit_calibration
from orbital_rebalancer.prediction.progress import STREAK_LENGTH
from orbital_rebalancer.prediction.trials import TrialSpec, run_trial, select_satellites
from orbital_rebalancer.records.recipe import Recipe
from orbital_rebalancer.scenario.imports import is_import_path
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.training.algorithms.registry import sends_one_gradient
from orbital_rebalancer.training.models.layout import ParameterLayout
from orbital_rebalancer.training.recipes import list_recipes
from orbital_rebalancer.training.trainer import Trainer
from orbital_rebalancer.training.trial import render_tile_pool

BATCH_SIZES = (320, 1600)
"""Typical samples of a round in orbit and of one that the ground leads."""
GRADIENT_SATELLITE_COUNT = 4
"""A sum of gradients does not depend on how many satellites share the batch."""
MAX_CLASS_TILE_COUNT = 4096
MAX_SATELLITE_COUNT, LOCAL_SAMPLE_COUNT = 24, 128
"""Of a trial with local steps."""
LENGTH_RATIO = 1.6
"""The curve beyond the target shows the accuracy that it approaches."""
MAX_ROUND_COUNT, MAX_SAMPLE_COUNT = 300, 150_000
LAST_SEED = 2**32 - 1
"""Trials count their seeds down from it, so that they do not preview the outcome of a run."""


def list_pilot_trials(
    scenario: Scenario, world: World, label_counts: IntArray, layout: ParameterLayout
) -> list[TrialSpec]:
    """Return the trials. Candidates with local steps get some only if they are the only ones."""
    training, recipes = scenario.training, list_recipes(scenario, layout, world)
    first, *others = [item for item in recipes if sends_one_gradient(item.algorithm)] or recipes
    fixed_total = None if training.samples_per_round == "auto" else training.samples_per_round
    trials: list[tuple[Recipe, IntArray, int]]
    if sends_one_gradient(first.algorithm):
        counts = _pool_tiles(label_counts)
        small, large = (size // GRADIENT_SATELLITE_COUNT for size in BATCH_SIZES)
        trials = [(first, counts, small), *((recipe, counts, large) for recipe in (first, *others))]
    else:
        counts = select_satellites(label_counts, MAX_SATELLITE_COUNT)
        balanced_counts = np.broadcast_to(-(-counts.sum(0) // len(counts)), counts.shape)
        total = fixed_total or min(LOCAL_SAMPLE_COUNT, training.max_samples_per_round)
        trials = [(first, counts, total), (first, balanced_counts.copy(), total)]
    specs = []
    for index, (recipe, counts, total) in enumerate(trials):
        round_sample_count = int(counts.sum(1).clip(max=total).sum())
        round_limit = max(MAX_SAMPLE_COUNT / round_sample_count, MIN_PLATEAU_ROUND_COUNT)
        affordable_count = training.horizon_s * world.tiles_per_s.sum() / round_sample_count
        round_limit = max(min(round_limit, affordable_count, MAX_ROUND_COUNT), STREAK_LENGTH)
        seed = LAST_SEED - index
        specs.append(
            TrialSpec(recipe, counts, total, 0, math.ceil(round_limit), seed, LENGTH_RATIO)
        )
    return specs


def train_pilot(
    scenario: Scenario, world: World, dataset: Dataset, trainer: Trainer, specs: list[TrialSpec]
) -> tuple[Calibration | None, int]:
    """Return the calibration, and the samples that it took."""
    has_user_code = any(map(is_import_path, (scenario.training.model, scenario.training.algorithm)))
    timeout_s = scenario.cluster.stall_timeout_s if has_user_code else 0.0
    pool = render_tile_pool(replace(scenario, seed=LAST_SEED), dataset, world)
    try:
        results = map_in_workers(
            lambda spec: run_trial(scenario, dataset, pool, trainer, spec, timeout_s),
            specs,
            len(specs),
        )
    except InfeasibleError:
        return None, 0  # The run diverges too, and reports why.
    sample_count = sum(
        len(accuracies) * int(spec.held_counts.sum(1).clip(max=spec.sample_total).sum())
        for spec, accuracies, *_ in results
    )
    return fit_calibration(scenario, trainer.model.layout, results), sample_count


def _pool_tiles(label_counts: IntArray) -> IntArray:
    """Divide the fleet's tiles evenly. Rounding to powers of two lets most seeds share a pilot."""
    totals = label_counts.sum(0).clip(max=MAX_CLASS_TILE_COUNT)
    totals = (totals > 0) * 2 ** np.rint(np.log2(totals.clip(1))).astype(np.int64)
    offsets = np.arange(GRADIENT_SATELLITE_COUNT)[::-1, np.newaxis]
    return np.asarray((totals + offsets) // GRADIENT_SATELLITE_COUNT)
