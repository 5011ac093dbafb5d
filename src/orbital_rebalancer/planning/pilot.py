"""Chooses and trains the few link-free trials on which the planner's decisions depend."""

import math

from orbital_rebalancer.base.arrays import IntArray
from orbital_rebalancer.base.errors import InfeasibleError
from orbital_rebalancer.base.parallel import map_in_workers
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.datasets.dataset import Dataset
from orbital_rebalancer.planning.cost_model import select_trainers
from orbital_rebalancer.planning.planner import Planner
from orbital_rebalancer.planning.policies.balance import compute_balanced_counts
from orbital_rebalancer.prediction.calibration import Calibration, JobProfile
from orbital_rebalancer.prediction.trials import (
    MIN_PLATEAU_ROUND_COUNT,
    TrialSpec,
    fit_calibration,
    run_trial,
    select_satellites,
)
from orbital_rebalancer.scenario.imports import is_import_path
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.training.algorithms.registry import sends_one_gradient
from orbital_rebalancer.training.trainer import Trainer
from orbital_rebalancer.training.trial import render_tile_pool

MAX_SATELLITE_COUNT = 24
ALGORITHM_COUNT = 2
"""Algorithms that are tried on each placement: those that the default constants rank first."""
MAX_TIME_RATIO = 1.5
"""An algorithm that is predicted to be this much slower than the first gets no trial."""
ROUND_RATIO = 3.0
"""A trial ends at this multiple of its predicted rounds, or of the run's predicted samples."""
MIN_ROUND_LIMIT, MAX_ROUND_LIMIT = 6, 300
MAX_SAMPLE_COUNT = 300_000


def train_pilot(
    scenario: Scenario, world: World, label_counts: IntArray, dataset: Dataset, trainer: Trainer
) -> tuple[Calibration | None, int, int]:
    """Return the calibration, and the trials and samples that it took."""
    layout = trainer.model.layout
    planner = Planner(scenario, world, label_counts, dataset.spec.class_names, JobProfile(layout))
    has_user_code = any(map(is_import_path, (scenario.training.model, scenario.training.algorithm)))
    timeout_s = scenario.cluster.stall_timeout_s if has_user_code else 0.0
    try:
        specs = _list_trials(scenario, planner)
        pool = render_tile_pool(scenario, dataset, world)
        results = map_in_workers(
            lambda spec: run_trial(scenario, dataset, pool, trainer, spec, timeout_s),
            specs,
            len(specs),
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


def _list_trials(scenario: Scenario, planner: Planner) -> list[TrialSpec]:
    """Shrink the best actions for the initial and the balanced placement to a few satellites."""
    snapshot, specs = planner.build_initial_snapshot(), list[TrialSpec]()
    search = planner.strategy.build_search(snapshot, planner.restore_state(snapshot), 0.0)
    is_in_orbit = search.ideal_actions[0].is_in_orbit
    # Rounds in orbit are the smallest, so the two placements then cover the range of batch sizes.
    has_orbit = max(search.models)
    ideal_actions = [action for action in search.ideal_actions if action.is_in_orbit == has_orbit]
    for counts, actions in (
        (planner.initial_counts, search.list_unmoved_actions(is_in_orbit)),
        (compute_balanced_counts(planner.initial_counts), ideal_actions),
    ):
        best = search.predict_outcome(actions[0])
        for action in actions[:ALGORITHM_COUNT]:
            outcome = search.predict_outcome(action)
            if not outcome.time_s < MAX_TIME_RATIO * best.time_s:
                break
            recipe = planner.strategy.get_option(action).recipe
            trainer_counts = counts[select_trainers(counts, action.trainer_share) & counts.any(1)]
            held_counts = select_satellites(trainer_counts, MAX_SATELLITE_COUNT)
            sample_total = min(action.sample_total, scenario.training.max_samples_per_round)
            if sends_one_gradient(recipe.algorithm):
                # The sum of the gradients does not depend on how many satellites share the batch.
                sample_total = max(outcome.sample_count / outcome.round_count / len(held_counts), 1)
                held_counts = held_counts * math.ceil(len(trainer_counts) / len(held_counts))
            round_limit = min(
                max(ROUND_RATIO * outcome.round_count, MIN_PLATEAU_ROUND_COUNT),
                max(
                    ROUND_RATIO * best.sample_count / sample_total / len(held_counts),
                    MIN_ROUND_LIMIT,
                ),
                MAX_ROUND_LIMIT,
                max(MAX_SAMPLE_COUNT / sample_total / len(held_counts), MIN_PLATEAU_ROUND_COUNT),
                scenario.training.horizon_s / outcome.round_s,
            )
            # The run's own seed is left out, so that the pilot does not preview its outcome.
            seed = (scenario.seed + 1 + len(specs)) % 2**32
            specs.append(
                TrialSpec(recipe, held_counts, round(sample_total), 0, math.ceil(round_limit), seed)
            )
    return specs
