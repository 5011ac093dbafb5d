"""Chooses and trains the few link-free trials on which the planner's decisions depend."""

import math

from orbital_rebalancer.base.arrays import IntArray
from orbital_rebalancer.base.errors import InfeasibleError
from orbital_rebalancer.base.parallel import map_in_workers
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.datasets.dataset import Dataset
from orbital_rebalancer.planning.forecast import build_first_model
from orbital_rebalancer.planning.planner import Planner
from orbital_rebalancer.planning.policies.balance import compute_balanced_counts
from orbital_rebalancer.prediction.calibration import Calibration, JobProfile
from orbital_rebalancer.prediction.defaults import ONE_GRADIENT_ALGORITHMS
from orbital_rebalancer.prediction.trials import (
    MIN_PLATEAU_ROUND_COUNT,
    TrialSpec,
    fit_calibration,
    run_trial,
    select_satellites,
)
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.training.trainer import Trainer
from orbital_rebalancer.training.trial import render_tile_pool

MAX_SATELLITE_COUNT = 24
ALGORITHM_COUNT = 2
"""Algorithms that are tried on each placement: those that the default constants rank first."""
MAX_TIME_RATIO = 1.5
"""An algorithm that is predicted to be this much slower than the first gets no trial."""
ROUND_RATIO = 3.0
"""A trial ends at this multiple of its predicted rounds, or of the run's predicted samples."""
MIN_ROUND_LIMIT, MAX_ROUND_LIMIT = 6, 150


def train_pilot(
    scenario: Scenario, world: World, label_counts: IntArray, dataset: Dataset, trainer: Trainer
) -> tuple[Calibration | None, int, int]:
    """Return the calibration, and the trials and samples that it took."""
    layout = trainer.model.layout
    planner = Planner(scenario, world, label_counts, dataset.spec.class_names, JobProfile(layout))
    try:
        specs = _list_trials(scenario, world, planner)
        pool = render_tile_pool(scenario, dataset, world)
        results = map_in_workers(
            lambda spec: run_trial(scenario, dataset, pool, trainer, spec), specs, len(specs)
        )
    except InfeasibleError:
        results = []  # The run has no round or diverges too, and reports why.
    if not results:
        return None, 0, 0
    sample_count = sum(
        len(accuracies) * int(spec.held_counts.sum(1).clip(max=spec.sample_total).sum())
        for spec, accuracies, _ in results
    )
    return fit_calibration(scenario, layout, results), len(specs), sample_count


def _list_trials(scenario: Scenario, world: World, planner: Planner) -> list[TrialSpec]:
    """Shrink the best strategies for the initial and the balanced placement to a few satellites."""
    model, initial_counts = build_first_model(scenario, world, planner), planner.initial_counts
    specs: list[TrialSpec] = []
    if model is None:
        return specs
    for counts in initial_counts, compute_balanced_counts(initial_counts):
        strategies = sorted(model.list_strategies(counts), key=lambda strategy: strategy.time_s)
        best = strategies[0]
        trainer_count = best.trainer_share * model.reach.can_train.sum(1).max()
        run_sample_count = best.round_count * best.sample_total * trainer_count
        for strategy in strategies[:ALGORITHM_COUNT]:
            if strategy.time_s > MAX_TIME_RATIO * best.time_s:
                break
            recipe = planner.selector.recipes[strategy.option_index]
            trainer_counts = counts[model.select_trainers(counts, strategy) & counts.any(1)]
            held_counts = select_satellites(trainer_counts, MAX_SATELLITE_COUNT)
            sample_total = strategy.sample_total
            if recipe.algorithm in ONE_GRADIENT_ALGORITHMS:
                # The sum of the gradients does not depend on how many satellites share the batch.
                ratio = len(trainer_counts) / len(held_counts)
                sample_total, held_counts = sample_total * ratio, held_counts * math.ceil(ratio)
            round_limit = min(
                max(ROUND_RATIO * strategy.round_count, MIN_PLATEAU_ROUND_COUNT),
                max(
                    ROUND_RATIO * run_sample_count / sample_total / len(held_counts),
                    MIN_ROUND_LIMIT,
                ),
                MAX_ROUND_LIMIT,
                scenario.training.horizon_s / strategy.round_s,
            )
            # The run's own seed is left out, so that the pilot does not preview its outcome.
            seed = (scenario.seed + 1 + len(specs)) % 2**32
            specs.append(
                TrialSpec(recipe, held_counts, round(sample_total), 0, math.ceil(round_limit), seed)
            )
    return specs
