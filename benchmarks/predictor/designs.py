"""The random jobs that the predictor's default constants are fitted to."""

from typing import NamedTuple

import numpy as np

from orbital_rebalancer.constellation.world import build_world
from orbital_rebalancer.datasets.skew import build_label_counts
from orbital_rebalancer.datasets.synthetic import CLASS_NAMES
from orbital_rebalancer.prediction.defaults import NUMPY_MODELS
from orbital_rebalancer.prediction.placements import raise_to_floor
from orbital_rebalancer.scenario.loader import load_scenario
from orbital_rebalancer.training.algorithms.registry import sends_one_gradient

SKEWS = (
    {"data.skew": "iid"},
    {"data.skew": "ocean"},
    {"data.skew": "hot_spot"},
    {"data.skew": "dirichlet", "data.alpha": 0.1},
    {"data.skew": "shards", "data.classes_per_satellite": 2},
    {"data.skew": "shards", "data.classes_per_satellite": 2},
    {"data.skew": "shards", "data.classes_per_satellite": 4},
)
KINDS = ("plain", "plain", "absent_classes", "few_tiles", "scarce_classes", "water")
COHORT_SAMPLE_COUNT = 5000
"""Samples for which the same classes are absent."""


class Design(NamedTuple):
    seed: int
    source: str
    model: str
    algorithm: str
    skew: dict
    satellite_count: int
    sample_total: int
    floor_count: int = 0
    has_slow_uplink: bool = False
    """The recipes then round the broadcast to about 3 bits."""
    tile_count: int = 20000
    water_share: float = 0.0
    """Share of the satellites that start with water only."""
    absent_count: int = 0
    absent_round_count: int = 12
    class_ratio: float = 1.0
    """Each class keeps a log-uniform share of its tiles, between 1 / class_ratio and 1."""


def draw_design(seed, sources, models, algorithms, kinds):
    rng = np.random.default_rng(seed)

    def draw_count(low, high):
        return max(round(float(np.exp(rng.uniform(np.log(low), np.log(max(high, low)))))), 1)

    source, model, skew = (values[rng.integers(len(values))] for values in (sources, models, SKEWS))
    algorithm, satellite_count = algorithms[seed % len(algorithms)], draw_count(8, 60)
    design = Design(seed, source, model, algorithm, skew, satellite_count, 0, 0, rng.random() < 0.2)
    max_batch = 40_000 if model in NUMPY_MODELS else 12_000
    if not sends_one_gradient(algorithm):
        total = draw_count(48, max_batch / satellite_count)
        floor_count = draw_count(total / 160, total / 2) * (rng.random() < 0.55)
        return design._replace(sample_total=total, floor_count=floor_count)
    batch = draw_count(32, max_batch / 3)
    satellite_count = min(satellite_count, max(batch // 16, 4))
    design = design._replace(
        satellite_count=satellite_count,
        sample_total=round(batch / satellite_count),
        skew=skew if satellite_count >= 20 else SKEWS[0],
    )
    return {
        "plain": design,
        "absent_classes": design._replace(
            skew=SKEWS[0],
            absent_count=draw_count(0.7, 6),
            absent_round_count=6 + COHORT_SAMPLE_COUNT // batch,
        ),
        "few_tiles": design._replace(
            tile_count=max(draw_count(300, 30_000) // satellite_count, 20)
        ),
        "scarce_classes": design._replace(
            skew=SKEWS[0],
            tile_count=draw_count(2000, 100_000) // satellite_count,
            class_ratio=draw_count(5, 300),
        ),
        "water": design._replace(
            skew=SKEWS[0],
            water_share=round(rng.uniform(0.4, 0.95), 2),
            floor_count=draw_count(100, 3000) // satellite_count * (rng.random() < 0.5),
        ),
    }[kinds[rng.integers(len(kinds))]]


def build_scenario(design, source):
    overrides = {
        "seed": design.seed % 200,  # Seeds from 200 on are kept for measurements.
        "data.source": source,
        "training.model": design.model,
        "training.algorithm": design.algorithm,
        "training.aggregator": "ground",
        "ground.rate_bps": 1e9,
        "ground.uplink_rate_bps": 250e3 if design.has_slow_uplink else 1e9,
    }
    return load_scenario(None, overrides)


def build_held_counts(design):
    overrides = {
        "seed": design.seed,
        "constellation.planes": 1,
        "constellation.phasing": 0,
        "constellation.satellites_per_plane": design.satellite_count,
        "data.tiles_per_satellite": design.tile_count,
        "training.horizon_s": 1,
    }
    scenario = load_scenario(None, overrides | design.skew)
    counts = build_label_counts(scenario, CLASS_NAMES, build_world(scenario))
    water_counts = design.tile_count * (np.array(CLASS_NAMES) == scenario.data.water_class)
    counts[: int(design.water_share * len(counts))] = water_counts
    exponents = np.random.default_rng(design.seed).random(len(CLASS_NAMES))
    counts = np.ceil(counts / design.class_ratio**exponents).astype(np.int64)
    return raise_to_floor(counts, design.floor_count)


def remove_absent_classes(design, held_counts, round_index):
    rng = np.random.default_rng([design.seed, round_index // design.absent_round_count])
    return held_counts * (rng.permutation(held_counts.shape[1]) >= design.absent_count)
