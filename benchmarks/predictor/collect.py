"""Trains link-free trials of random designs, and appends their accuracy curves to a JSONL file."""

import dataclasses
import functools
import json
from pathlib import Path

import numpy as np

from benchmarks.data_sets import prepare_source
from benchmarks.predictor import designs
from benchmarks.predictor.designs import REGION_COUNT, Design, Family
from orbital_rebalancer.base.processes.parallel import map_in_workers
from orbital_rebalancer.datasets.archive import TileArchive
from orbital_rebalancer.datasets.regions import cluster_images
from orbital_rebalancer.jobs.inputs import load_inputs
from orbital_rebalancer.prediction.trials import StagedTrial
from orbital_rebalancer.scenario.loader import load_scenario
from orbital_rebalancer.training.algorithms.registry import sends_one_gradient
from orbital_rebalancer.training.models.stages import CROP_STAGES
from orbital_rebalancer.training.trainer import build_trainer
from orbital_rebalancer.training.trial import render_tile_pool

RESNET_MODEL = "benchmarks.pretrained_models:build_resnet18"
OTHER_SOURCES = ("eurosat20", "merced", "eurosat30", "mixed45", "mixed62")
ONE_GRADIENT = ("shampoo", "shampoo", "kfac")
KINDS = ("plain", "few_tiles", "cohort", "cohort", "rare_classes")
EUROSAT, PATCH_CNN, SHAMPOO = ("eurosat",), ("patch_cnn",), ("shampoo",)
FAMILIES = {
    "eurosat": Family(
        range(300_000, 300_150), EUROSAT, PATCH_CNN, ONE_GRADIENT, (*KINDS, "rare_classes")
    ),
    "classes": Family(range(301_000, 301_100), OTHER_SOURCES, PATCH_CNN, ONE_GRADIENT, KINDS),
    "regions": Family(
        range(302_000, 302_050), EUROSAT, PATCH_CNN, SHAMPOO, ("regions", "cohort_regions"), 2000
    ),
    "synthetic": Family(
        range(303_000, 303_040), ("synthetic",), PATCH_CNN, ONE_GRADIENT, KINDS, 6000, 0.5
    ),
    "deep": Family(range(305_000, 305_016), EUROSAT, ("conv_net",), ONE_GRADIENT, KINDS, 3000, 0.5),
    "resnet": Family(range(308_000, 308_002), EUROSAT, (RESNET_MODEL,), SHAMPOO, ("plain",), 3000),
    "ground_track": Family(
        range(310_000, 310_030), EUROSAT, PATCH_CNN, ("shampoo", "kfac"), ("ground_track",), 8000
    ),
    "crops": Family(range(309_000, 309_036), EUROSAT, PATCH_CNN, SHAMPOO, KINDS, 2000, 1.0),
    "deep_high": Family(
        range(311_000, 311_006), EUROSAT, ("conv_net",), SHAMPOO, ("plain",), 1500, high_target=0.92
    ),
}
TYPICAL_TARGETS = {
    "synthetic": 0.9, "eurosat": 0.87, "eurosat20": 0.78, "merced": 0.76, "eurosat30": 0.73,
    "mixed45": 0.71, "mixed62": 0.67,
}  # fmt: skip
"""The target that decides when a trial's kernels grow."""
MAX_TRAINING = 64
"""A trial ends after this many rounds of unlimited size, or as many smaller ones as they equal."""
HIGH_TARGET_TRAINING = 170
TRAINING_RATIOS = {"conv_net": 0.9, RESNET_MODEL: 0.22}
CRITICAL_SAMPLE_COUNT = 670
MAX_ROUND_COUNT = 500
EVALUATION_SHARE = 0.05
"""Share of the rounds so far after which the model is evaluated again."""
REGION_TILE_COUNT = 1000


class Collector:
    def __init__(self, data_directory: Path, work_directory: Path, trials_path: Path) -> None:
        self._directories, self._trials_path = (data_directory, work_directory), trials_path
        self._load_source = functools.lru_cache(1)(self._load_source)

    def collect_family(self, name: str, job_count: int) -> None:
        """Train the trials of the family that the file lacks."""
        finished = {trial["design"]["seed"] for trial in read_trials(self._trials_path)}
        seeds = sorted(set(FAMILIES[name].seeds) - finished)
        pending = [designs.draw_design(seed, FAMILIES[name]) for seed in seeds]
        map_in_workers(self._run_trial, sorted(pending, key=lambda item: item.source), job_count)

    def _load_source(self, source: str, tile_size: int, is_clustered: bool):
        """Return the data set, and its tiles[class, index] or tiles[class, region, index]."""
        overrides = {"data.source": source, "data.skew": "iid", "data.tile_size": tile_size}
        overrides |= {"constellation.planes": REGION_COUNT, "constellation.satellites_per_plane": 1}
        inputs = load_inputs(load_scenario(None, overrides | {"data.plane_images": True}))
        scenario, dataset, world = inputs.scenario, inputs.dataset, inputs.world
        if not is_clustered:
            return dataset, render_tile_pool(scenario, dataset, world)
        counts = np.full((REGION_COUNT, dataset.spec.class_count), REGION_TILE_COUNT)
        archive = TileArchive(cluster_images(dataset, REGION_COUNT), counts, scenario, world)
        tiles = archive.render_records(0, int(counts.sum()))[:, : dataset.spec.pixel_byte_count]
        return dataset, tiles.reshape(*counts.T.shape, REGION_TILE_COUNT, -1)

    def _run_trial(self, design: Design) -> None:
        source = design.source
        if source != "synthetic":
            source = str(prepare_source(source, *self._directories))
        target_accuracy = design.high_target or TYPICAL_TARGETS[design.source]
        scenario = designs.build_scenario(design, source, target_accuracy)
        dataset, pool = self._load_source(source, scenario.data.tile_size, design.region_count > 0)
        trainer, held_counts = (
            build_trainer(scenario, dataset.spec),
            designs.build_held_counts(design),
        )
        if not design.has_crops:
            trainer.model.layout = dataclasses.replace(trainer.model.layout, crops=())
        if design.region_count:
            pool = _order_by_owner(pool, held_counts, designs.draw_regions(design))
        recipe = designs.build_recipe(scenario, trainer.model.layout, held_counts)
        trial, rounds = (
            StagedTrial(scenario, dataset, pool, trainer),
            designs.iterate_rounds(design),
        )
        row = {"design": design._asdict(), "rounds": [], "accuracies": []}
        while trial.round_count < _limit_rounds(design):
            for _ in range(max(int(EVALUATION_SHARE * trial.round_count), 1)):
                result = trial.run_round(recipe, *next(rounds))
            accuracy = float(result.recalls.mean())
            if not design.track_exponent:  # A run that keeps to its forecast releases no stage.
                trial.record_accuracy(accuracy)
            row["rounds"].append(trial.round_count)
            row["accuracies"].append(round(accuracy, 3))
        if design.has_crops:
            row["crop_round_count"] = max(trial.release_rounds.get(key, 0) for key in CROP_STAGES)
        with self._trials_path.open("a") as file:
            file.write(json.dumps(row, separators=(",", ":")) + "\n")


def read_trials(path: Path) -> list[dict]:
    return [json.loads(line) for line in path.read_text().splitlines()] if path.exists() else []


def _limit_rounds(design: Design) -> float:
    """Every sixth trial is longer, for the targets near a model's ceiling."""
    is_long = design.seed % 6 == 0 or design.track_exponent > 0
    training = MAX_TRAINING * TRAINING_RATIOS.get(design.model, 1 + is_long)
    training = HIGH_TARGET_TRAINING if design.high_target else training
    if not sends_one_gradient(design.algorithm):
        return training
    return min(training * (1 + CRITICAL_SAMPLE_COUNT / design.round_sample_count), MAX_ROUND_COUNT)


def _order_by_owner(tiles: np.ndarray, held_counts: np.ndarray, regions: np.ndarray) -> np.ndarray:
    """Return the pool in which each satellite's tile ids have the images of its region."""
    indices = np.arange(held_counts.sum(0).max())
    return np.stack(
        [
            tiles[
                label,
                np.resize(regions[:, label].repeat(counts), len(indices)),
                indices % tiles.shape[2],
            ]
            for label, counts in enumerate(held_counts.T)
        ]
    )
