"""The random jobs that the predictor's default constants are fitted to."""

from typing import NamedTuple

import numpy as np

from orbital_rebalancer.constellation.world import build_world
from orbital_rebalancer.datasets.skew import build_label_counts
from orbital_rebalancer.datasets.synthetic import CLASS_NAMES
from orbital_rebalancer.prediction.defaults import NUMPY_MODELS, ONE_GRADIENT_ALGORITHMS
from orbital_rebalancer.prediction.placements import raise_to_floor
from orbital_rebalancer.scenario.loader import load_scenario

MAX_ROUND_SAMPLES = 120_000
MAX_DEEP_ROUND_SAMPLES = 16_000
SKEWS = (
    {"data.skew": "iid"},
    {"data.skew": "ocean"},
    {"data.skew": "ocean"},
    {"data.skew": "hot_spot"},
    {"data.skew": "hot_spot"},
    {"data.skew": "dirichlet", "data.alpha": 0.1},
    {"data.skew": "shards", "data.classes_per_satellite": 2},
    {"data.skew": "shards", "data.classes_per_satellite": 2},
    {"data.skew": "shards", "data.classes_per_satellite": 4},
)


class Design(NamedTuple):
    seed: int
    source: str
    model: str
    algorithm: str
    skew: dict
    satellite_count: int
    sample_total: int
    floor_count: int
    has_slow_uplink: bool = False
    """The recipes then round the broadcast to about 3 bits."""


def draw_design(seed, sources, models, algorithms):
    rng = np.random.default_rng(seed)

    def draw_log_uniform(low, high):
        return float(np.exp(rng.uniform(np.log(low), np.log(high))))

    algorithm = algorithms[seed % len(algorithms)]
    is_one_gradient = algorithm in ONE_GRADIENT_ALGORITHMS
    satellite_count = round(draw_log_uniform(8, 600 if is_one_gradient else 200))
    low, high = (8, 1024) if is_one_gradient else (48, 4096)
    high = min(high, MAX_ROUND_SAMPLES / satellite_count / (4 if is_one_gradient else 1))
    sample_total = round(draw_log_uniform(max(low, 300 / satellite_count), high))
    floor_count = round(sample_total / 10 * draw_log_uniform(1 / 16, 4)) * (rng.random() < 0.55)
    source, model, skew = (values[rng.integers(len(values))] for values in (sources, models, SKEWS))
    if model not in NUMPY_MODELS:  # These cost ten times as much a sample.
        max_count = 60 if is_one_gradient else 24
        max_samples = MAX_DEEP_ROUND_SAMPLES // (2 if is_one_gradient else 1)
        satellite_count = max(min(satellite_count, max_count, max_samples // sample_total), 8)
    return Design(
        seed,
        source,
        model,
        algorithm,
        skew,
        satellite_count,
        sample_total,
        floor_count,
        rng.random() < 0.3,
    )


def build_held_counts(design):
    overrides = {
        "seed": design.seed,
        "constellation.planes": 1,
        "constellation.phasing": 0,
        "constellation.satellites_per_plane": design.satellite_count,
        "data.tiles_per_satellite": 20000,
        "training.horizon_s": 1,
    }
    scenario = load_scenario(None, overrides | design.skew)
    counts = build_label_counts(scenario, CLASS_NAMES, build_world(scenario))
    return raise_to_floor(counts, design.floor_count)
