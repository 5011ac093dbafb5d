"""One link-free training job, with each round's mission time estimated from its RoundCost."""

import math
import time
from dataclasses import dataclass, field, fields
from functools import cache
from pathlib import Path

import numpy as np
from scipy.sparse import coo_array
from scipy.sparse.csgraph import connected_components

from orbital_rebalancer.constellation.world import build_world
from orbital_rebalancer.datasets.dataset import load_dataset
from orbital_rebalancer.datasets.skew import build_label_counts
from orbital_rebalancer.prediction.trials import count_rounds_to_target, raise_to_floor
from orbital_rebalancer.scenario.loader import load_scenario
from orbital_rebalancer.training.cost import compute_round_cost
from orbital_rebalancer.training.recipes import build_recipe
from orbital_rebalancer.training.round import DivergenceError
from orbital_rebalancer.training.trainer import build_trainer
from orbital_rebalancer.training.trial import Trial, render_tile_pool

LAB_SCENARIO = Path(__file__).parents[2] / "examples" / "lab.toml"
IMAGE_KEYS = ("data.source", "data.tile_size", "data.bands")
LIGHT_ROUND_TRIP_S = 0.15
GROUND_LINK_COUNT = 16


@dataclass(frozen=True)
class Case:
    algorithm: str = "kfac"
    seed: int = 0
    trainers: int = 600
    """The most participants of a round. They are drawn from those that reach allows."""
    samples: int = 20
    floor: int = 0
    """Tiles of every class that each satellite holds from the start, at no cost."""
    reach: str = "all"
    """"all", "contacts" (connected to the ground) or "window" (a fifth, with similar labels)."""
    horizon_s: float = 200.0
    evaluation_interval: int = 1
    """Rounds between evaluations, while the last accuracy is below the target."""
    overrides: dict = field(default_factory=dict)
    """Scenario keys."""
    settings: dict = field(default_factory=dict)
    """Recipe fields."""


def build_case(values):
    """Split flat values into the fields of Case, dotted scenario keys and Recipe fields."""
    own = {
        case_field.name: values[case_field.name]
        for case_field in fields(Case)
        if case_field.name in values
    }
    overrides = {key: value for key, value in values.items() if "." in key}
    settings = {key: value for key, value in values.items() if key not in own | overrides}
    return Case(**own, overrides=overrides, settings=settings)


def load_images(case):
    return _load_images(
        tuple(override for override in case.overrides.items() if override[0] in IMAGE_KEYS)
    )


@cache
def _load_images(overrides):
    scenario = load_scenario(LAB_SCENARIO, dict(overrides))
    dataset = load_dataset(scenario)
    return dataset, render_tile_pool(scenario, dataset, build_world(scenario))


def list_reachable(case, world, held_counts, round_index, time_s):
    count = world.satellite_count
    if case.reach == "all":
        return np.arange(count)
    if case.reach == "window":
        order = np.argsort(held_counts.argmax(axis=1), kind="stable")
        return np.roll(order, -round_index * (count // 5))[: count // 5]
    time_s += 300 * (case.seed % 10)
    indices = world.contacts.get_overlapping(time_s, time_s)
    rows = world.contacts.rows[indices]
    ends = [np.minimum(rows[name], count) for name in ("source", "target")]
    graph = coo_array((np.ones(len(rows)), tuple(ends)), (count + 1, count + 1))
    components = connected_components(graph, directed=False)[1]
    return np.flatnonzero(components[:count] == components[count])


def estimate_round_s(scenario, cost, trainer_count, sample_count):
    """Assume cut-through, and stripes over all ground links where the uplink is the slower way."""
    ground = scenario.ground
    uplink_rate_bps = min(ground.rate_bps, GROUND_LINK_COUNT * (ground.uplink_rate_bps or math.inf))
    return (
        LIGHT_ROUND_TRIP_S
        + cost.broadcast_bits / uplink_rate_bps
        + float(cost.compute_work(sample_count)) / scenario.training.tiles_per_s
        + cost.count_sum_bits(math.ceil(2 * trainer_count / GROUND_LINK_COUNT)) / ground.rate_bps
        + ground.round_overhead_s
        + cost.server_s
    )


def run_case(values):
    """Return the rounds and the time to the target, and a score in seconds that has no ties."""
    case, start_s = build_case(values), time.process_time()
    scenario = load_scenario(LAB_SCENARIO, case.overrides | {"seed": case.seed})
    (dataset, pool), world = load_images(case), build_world(scenario)
    held_counts = build_label_counts(scenario, dataset.spec.class_names, world)
    held_counts = raise_to_floor(held_counts, case.floor)
    trainer = build_trainer(scenario, dataset.spec)
    recipe = build_recipe(case.algorithm, scenario.training, case.settings)
    cost = compute_round_cost(recipe, trainer.model.layout, scenario, scenario.training.tiles_per_s)
    trial = Trial(scenario, dataset, pool, trainer)
    rng, target = np.random.default_rng(case.seed), scenario.training.target_accuracy
    accuracies, time_s, round_s, round_count, recovery_count = [], 0.0, 0.0, None, 0
    while time_s < case.horizon_s and not round_count:
        reachable = list_reachable(case, world, held_counts, trial.round_count, time_s)
        participants = rng.permutation(reachable)[: case.trainers]
        round_s = estimate_round_s(scenario, cost, max(len(participants), 1), case.samples)
        time_s += round_s
        if not len(participants):
            continue
        totals = case.samples * np.bincount(participants, minlength=len(held_counts))
        try:
            result = trial.run_round(recipe, held_counts, totals)
        except DivergenceError:
            break
        is_due = len(accuracies) % case.evaluation_interval == 0 or accuracies[-1] >= target
        accuracies.append(round(float(result.recalls.mean()), 5) if is_due else accuracies[-1])
        recovery_count += result.is_recovery
        round_count = count_rounds_to_target(accuracies, target)
    streaks = [min(accuracies[index - 3 : index]) for index in range(3, len(accuracies) + 1)]
    previous, last = np.maximum.accumulate([0, 0, *streaks])[-2:]
    if round_count:
        score_s = time_s - round_s * (last - target) / (last - previous)
    else:
        score_s = case.horizon_s * math.exp(10 * (target - last))
    return {
        "round_count": round_count,
        "time_s": time_s,
        "score_s": score_s,
        "recovery_count": recovery_count,
        "cpu_s": time.process_time() - start_s,
        "accuracies": accuracies,
    }
