"""The random jobs that the predictor's default constants are fitted to."""

import functools
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from benchmarks.data_sets import DATA_SETS
from orbital_rebalancer.constellation.world import build_world
from orbital_rebalancer.datasets.skew import build_label_counts
from orbital_rebalancer.datasets.synthetic import CLASS_NAMES
from orbital_rebalancer.prediction.placements import raise_to_floor
from orbital_rebalancer.scenario.loader import load_scenario
from orbital_rebalancer.training.algorithms.registry import sends_one_gradient
from orbital_rebalancer.training.recipes import list_recipes

SKEWS = (
    {"data.skew": "iid"},
    {"data.skew": "ocean"},
    {"data.skew": "hot_spot"},
    {"data.skew": "dirichlet", "data.alpha": 0.1},
    {"data.skew": "shards", "data.classes_per_satellite": 2},
    {"data.skew": "shards", "data.classes_per_satellite": 2},
    {"data.skew": "shards", "data.classes_per_satellite": 4},
)
COHORT_SAMPLE_COUNT = 5000
"""Samples for which the same classes are absent."""
TRACK_SHARES = (0.02, 0.06, 0.1, 0.0003, 0.0003, 0.05, 0.007, 0.0006, 0.003, 0.76)
"""Of EuroSAT's classes under the ground tracks of sun-synchronous orbits."""
FLEET_SIZE = 200
REGION_COUNT = 24
MIN_COHORT_CLASS_SHARE = 0.75
"""The planner skips rounds with far fewer classes."""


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
    rare_class_ratio: float = 1.0
    """The same, but drawn for each tile, so that many satellites have none of a rare class."""
    track_exponent: float = 0.0
    """If not 0, the class shares are this power of TRACK_SHARES."""
    cohort_size: int = 0
    """If not 0, only that many satellites train in a round."""
    dwell_round_count: int = 1
    """The mean rounds after which a random satellite replaces a member of the cohort."""
    region_count: int = 0
    """If not 0, the images are clustered, and the tiles come from that many of the clusters."""
    grows_kernels: bool = False
    has_crops: bool = False
    """Whether its first stages are crops. A run skips them if links limit its rounds."""
    high_target: float = 0.0
    """If not 0, the trial is long, and its kernels grow as in a job with this target accuracy."""

    @property
    def class_count(self) -> int:
        return DATA_SETS[self.source].class_count if self.source in DATA_SETS else len(CLASS_NAMES)

    @property
    def round_sample_count(self) -> int:
        return self.sample_total * (self.cohort_size or self.satellite_count)


class Family(NamedTuple):
    """Designs are drawn from the product of these lists, in which repeated values weigh more."""

    seeds: range
    sources: tuple[str, ...]
    models: tuple[str, ...]
    algorithms: tuple[str, ...]
    kinds: tuple[str, ...]
    max_batch_size: int = 6000
    crop_share: float = 0.0
    high_target: float = 0.0


def draw_design(seed: int, family: Family) -> Design:
    rng = np.random.default_rng(seed)

    def draw_count(low, high):
        return max(round(float(np.exp(rng.uniform(np.log(low), np.log(max(high, low)))))), 1)

    source, model, algorithm, kind, skew = (
        values[rng.integers(len(values))] for values in (*family[1:5], SKEWS)
    )
    design = Design(seed, source, model, algorithm, skew, draw_count(8, 60), 0)
    design = design._replace(
        has_slow_uplink=bool(rng.random() < 0.2 + 0.5 * (algorithm == "kfac")),
        grows_kernels=algorithm in ("shampoo", "kfac", "local_soap", "local_kfac", "local_muon"),
        has_crops=seed % 4 < 4 * family.crop_share,
        high_target=family.high_target,
    )
    class_ratio = design.class_count / len(CLASS_NAMES)
    if count := skew.get("data.classes_per_satellite"):
        skew = skew | {"data.classes_per_satellite": round(count * class_ratio)}
    if not sends_one_gradient(algorithm):
        total = draw_count(48, 3 * family.max_batch_size / design.satellite_count)
        floor_count = draw_count(total / 160, total / 2) * (rng.random() < 0.55)
        return design._replace(skew=skew, sample_total=total, floor_count=floor_count)
    is_pretrained = ":" in model  # Each of its rounds and trainers takes seconds.
    min_batch_size = 200 if algorithm == "kfac" or is_pretrained or family.high_target else 48
    batch_size = draw_count(min_batch_size, family.max_batch_size)
    size = min(design.satellite_count, max(batch_size // 24, 3), 3 if is_pretrained else 24)
    iid = design._replace(skew=SKEWS[0], satellite_count=size, sample_total=batch_size // size)
    skewed = iid._replace(skew=skew) if size >= 20 else iid
    cohort = iid._replace(
        skew=skew,
        satellite_count=FLEET_SIZE,
        tile_count=draw_count(300, 3000),
        cohort_size=size,
        dwell_round_count=draw_count(1, 60),
    )
    if kind == "rare_classes":
        cohort = cohort._replace(skew=SKEWS[0], rare_class_ratio=draw_count(30, 1000))
    if kind == "ground_track":
        exponent, dwell_round_count = round(rng.uniform(0.75, 1.05), 2), draw_count(1, 20)
        cohort = cohort._replace(
            skew=SKEWS[0], track_exponent=exponent, dwell_round_count=dwell_round_count
        )
    while _measure_class_share(cohort) < MIN_COHORT_CLASS_SHARE and size < FLEET_SIZE / 4:
        size += size // 2
        cohort = cohort._replace(cohort_size=size, sample_total=max(batch_size // size, 2))
    region_count = draw_count(3, REGION_COUNT)
    return {
        "plain": skewed,
        "few_tiles": skewed._replace(
            tile_count=max(
                draw_count(500 * class_ratio, 20_000 * class_ratio) // iid.satellite_count, 20
            )
        ),
        "cohort": cohort,
        "rare_classes": cohort,
        "ground_track": cohort,
        "regions": iid._replace(
            satellite_count=region_count,
            sample_total=max(batch_size // region_count, 4),
            tile_count=draw_count(100, 3000),
            region_count=region_count,
        ),
        "cohort_regions": cohort._replace(region_count=REGION_COUNT),
    }[kind]


def build_scenario(design: Design, source: str, target_accuracy: float = 0.8):
    is_pretrained = ":" in design.model
    overrides = {
        "seed": design.seed % 200,  # Seeds from 200 on are kept for measurements.
        "data.source": source,
        "data.tile_size": 32 if is_pretrained else 16,
        "training.model": design.model,
        "training.algorithm": design.algorithm,
        "training.grow_kernels": design.grows_kernels,
        "training.target_accuracy": target_accuracy,
        "training.aggregator": "ground",
        "ground.rate_bps": 1e9,
        "ground.uplink_rate_bps": 250e3 if design.has_slow_uplink else 1e9,
    }
    return load_scenario(None, overrides)


def build_recipe(scenario, layout, held_counts=None):
    """Return the recipe of the scenario's algorithm, with what "auto" adds to it."""
    recipe = list_recipes(scenario, layout, None, held_counts)[-1]
    freezes_statistics = recipe.freezes_statistics or layout.is_pretrained
    return replace(recipe, has_recovery=True, has_tally=True, freezes_statistics=freezes_statistics)


def build_held_counts(design: Design) -> np.ndarray:
    overrides = {
        "seed": design.seed,
        "data.tiles_per_satellite": design.tile_count,
    }
    scenario = load_scenario(None, overrides | design.skew)
    class_names = [*CLASS_NAMES, *map(str, range(design.class_count - len(CLASS_NAMES)))]
    counts = build_label_counts(scenario, class_names, _build_world(design.satellite_count))
    water_counts = design.tile_count * (np.array(class_names) == scenario.data.water_class)
    counts[: int(design.water_share * len(counts))] = water_counts
    rng = np.random.default_rng(design.seed)
    exponents = rng.random(len(class_names))
    if design.track_exponent:
        shares = np.array(TRACK_SHARES) ** design.track_exponent
        return rng.multinomial(design.tile_count, shares / shares.sum(), len(counts))
    counts = np.ceil(counts / design.class_ratio**exponents).astype(np.int64)
    return raise_to_floor(
        rng.binomial(counts, design.rare_class_ratio**-exponents), design.floor_count
    )


def draw_regions(design: Design) -> np.ndarray:
    """Return the region of each satellite's tiles of each class."""
    rng = np.random.default_rng([design.seed, *b"regions"])
    regions = [rng.permutation(REGION_COUNT) for _ in range(design.class_count)]
    return np.transpose(regions)[np.arange(design.satellite_count) % design.region_count]


def iterate_rounds(design: Design) -> Iterator[tuple[np.ndarray, np.ndarray]]:
    """Yield each round's tiles[satellite, class], and the samples of each satellite."""
    held_counts, rng = build_held_counts(design), np.random.default_rng([design.seed, *b"cohort"])
    count, class_count = held_counts.shape
    totals = design.sample_total * (rng.permutation(count) < (design.cohort_size or count))
    for round_index in range(2**31):
        period_rng = np.random.default_rng([design.seed, round_index // design.absent_round_count])
        yield held_counts * (period_rng.permutation(class_count) >= design.absent_count), totals
        totals = totals.copy()
        members = np.flatnonzero(totals)
        if design.cohort_size:
            leaving = members[rng.random(len(members)) * design.dwell_round_count < 1]
            totals[rng.choice(np.flatnonzero(totals == 0), len(leaving), False)] = (
                design.sample_total
            )
            totals[leaving] = 0


def _measure_class_share(design: Design) -> float:
    """Return the mean share of the classes that a cohort holds."""
    holder_shares = (build_held_counts(design) > 0).mean(0)
    return float(1 - np.mean((1 - holder_shares) ** design.cohort_size))


@functools.cache
def _build_world(satellite_count: int):
    overrides = {
        "constellation.planes": 1,
        "constellation.phasing": 0,
        "constellation.satellites_per_plane": satellite_count,
        "training.horizon_s": 1,
    }
    return build_world(load_scenario(None, overrides))
