"""The competitor that downlinks a class-balanced sample, and trains on it on the ground.

The training is real, and finds the smallest sample that reaches the target. The link time is
computed, and favours this competitor: every ground contact carries tiles of the right class from
time 0, as fast as its rate and the sender's battery allow. Relaying and training cost nothing,
so it tries every stage of the kernels: one with fewer parameters may need fewer tiles.
"""

import bisect
import sys
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

import numpy as np
from design import Run, build_scenario
from msgspec.structs import replace

from orbital_rebalancer.base.arrays import ByteArray
from orbital_rebalancer.base.parallel import map_in_workers
from orbital_rebalancer.constellation.world import build_world
from orbital_rebalancer.datasets.dataset import load_dataset
from orbital_rebalancer.prediction.ground_training import estimate_sample_downlink
from orbital_rebalancer.records.recipe import Stage
from orbital_rebalancer.scenario.loader import apply_overrides
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.training.convergence import find_target_round
from orbital_rebalancer.training.recipes import list_recipes
from orbital_rebalancer.training.stages import list_stages
from orbital_rebalancer.training.trainer import build_trainer, compute_balanced_accuracy
from orbital_rebalancer.training.trial import Trial, render_tile_pool

GROUND_SETTINGS = {
    "training.algorithm": "shampoo",
    "training.grow_kernels": True,
    "training.update_bits": 64,
    "training.weight_decay": 0.12,
}
CLASS_TILE_COUNTS = [round(20 * 2 ** (step / 7)) for step in range(63)]
"""The sample sizes that are searched, 10% apart."""
ROUND_SAMPLE_COUNT = 500
MAX_ROUND_COUNT = 800
EVALUATION_INTERVAL = 20


class GroundResult(NamedTuple):
    scenario: str
    seed: int
    tile_count: int
    mission_time_s: float
    energy_wh: float
    """Of the downlinks alone."""
    rate_bps: float


def iterate_accuracies(
    scenario: Scenario, pool: ByteArray, sample_count: int, stage: Stage = Stage.WHOLE
) -> Iterator[float]:
    """Train on pool[class, tile] on one node, and yield the last known accuracy in each round."""
    dataset = load_dataset(scenario)
    trainer = build_trainer(scenario, dataset.spec)
    (recipe,) = list_recipes(scenario, trainer.model.layout, is_led_from_orbit=True)
    trial, accuracy = Trial(scenario, dataset, pool, trainer), 0.0
    held_counts = np.full((1, len(pool)), pool.shape[1])
    while True:
        result = trial.run_round(replace(recipe, stage=stage), held_counts, sample_count)
        is_due = trial.round_count % EVALUATION_INTERVAL == 0
        if is_due or accuracy >= scenario.training.target_accuracy:
            accuracy = compute_balanced_accuracy(result.recalls)
        yield accuracy


def find_smallest_sample(scenario: Scenario) -> int:
    """Return the fewest tiles with which three consecutive models reach the target."""
    scenario, target = apply_overrides(scenario, GROUND_SETTINGS), scenario.training.target_accuracy
    dataset = load_dataset(scenario)
    pool = render_tile_pool(scenario, dataset, build_world(scenario))
    stages = list_stages(scenario, build_trainer(scenario, dataset.spec).model.layout)

    def reaches_target_in_stage(class_tile_count: int, stage: Stage) -> bool:
        sample = pool[:, :class_tile_count]
        accuracies = iterate_accuracies(scenario, sample, ROUND_SAMPLE_COUNT, stage)
        round_count = find_target_round(next(accuracies) >= target for _ in range(MAX_ROUND_COUNT))
        print(target, scenario.seed, stage.name, class_tile_count, round_count, file=sys.stderr)
        return round_count is not None

    def reaches_target(class_tile_count: int) -> bool:
        uncropped = dict.fromkeys(stage.uncropped for stage in stages)
        return any(reaches_target_in_stage(class_tile_count, stage) for stage in uncropped)

    index = bisect.bisect_left(CLASS_TILE_COUNTS, True, key=reaches_target)
    if index == len(CLASS_TILE_COUNTS):
        raise ValueError(f"{CLASS_TILE_COUNTS[-1]} tiles a class do not reach {target}")
    return len(pool) * CLASS_TILE_COUNTS[index]


def measure_ground_training(
    runs: Sequence[Run], data_directory: Path, job_count: int
) -> list[GroundResult]:
    """Scenarios with the same model, target and seed share one search."""
    scenarios = {run: build_scenario(run, data_directory) for run in runs}

    def get_job_key(scenario: Scenario) -> tuple[str, float, int]:
        return scenario.training.model, scenario.training.target_accuracy, scenario.seed

    jobs = dict(sorted({get_job_key(value): value for value in scenarios.values()}.items()))
    counts = map_in_workers(find_smallest_sample, list(jobs.values()), job_count)
    tile_counts = dict(zip(jobs, counts, strict=True))

    def build_result(run: Run) -> GroundResult:
        scenario = scenarios[run]
        tile_count, rate_bps = tile_counts[get_job_key(scenario)], scenario.ground.rate_bps
        bits = 8 * scenario.data.tile_bytes * tile_count
        time_s = round(estimate_sample_downlink(build_world(scenario), bits), 1)
        energy_wh = round(scenario.energy.transmit_w * bits / rate_bps / 3600, 1)
        return GroundResult(run.scenario, run.seed, tile_count, time_s, energy_wh, rate_bps)

    return map_in_workers(build_result, runs, job_count)
