"""The trials of the predictor study. Each design is a deterministic list."""

import itertools

import msgspec
import numpy as np

from orbital_rebalancer.prediction.trials import Placement, raise_to_floor

SKEWS = ("ocean", "dirichlet", "shards", "hot_spot")
FAMILIES = (*SKEWS, "iid", "imbalanced", "rare_class", "unequal", "partial", "changing")
TRAINING_KEYS = (
    "model", "sampler", "logit_adjustment", "learning_rate", "server_momentum", "batch_size",
)  # fmt: skip
CYCLE_LENGTH = 6
"""Distinct placements of a trial whose participants or sample counts vary between rounds."""


class Trial(msgspec.Struct, frozen=True, kw_only=True):
    family: str
    seed: int
    skew: str
    source: str = "images"  # or "synthetic"
    model: str = "patch_cnn"
    satellite_count: int = 60
    alpha: float = 0.1
    classes_per_satellite: int = 2
    floor: int = 0
    fraction: float = 0.0
    samples: int = 512
    sampler: str = "quota"
    logit_adjustment: bool = True
    learning_rate: float = 0.25
    server_momentum: float = 0.7
    batch_size: int = 32
    stop_accuracy: float = 0.83
    sample_budget: float = 12e6  # summed over rounds and satellites; the trial is censored there


class Curve(msgspec.Struct):
    """The outcome of a trial. Round r used placement phase_indices[r]."""

    trial: Trial
    held_counts: list[list[list[int]]]
    totals: list[list[int]]
    phase_indices: list[int]
    accuracies: list[float]
    min_recalls: list[float]


def read_curves(paths):
    decoder = msgspec.json.Decoder(Curve)
    return [curve for path in paths for curve in decoder.decode_lines(path.read_bytes())]


def draw_trial(seed):
    """Draw one trial of the fitting design. Settings near the defaults are the most frequent."""
    rng = np.random.default_rng([seed, *b"design"])

    def choose(values, weights=None):
        shares = None if weights is None else np.divide(weights, sum(weights))
        return values[rng.choice(len(values), p=shares)]

    family = choose(FAMILIES, [3, 3, 4, 3, 1, 1.5, 1.5, 2, 3, 2])
    skew = family if family in (*SKEWS, "iid") else choose((*SKEWS, "iid"), [2, 2, 3, 1, 1])
    source, model = choose(
        list(itertools.product(("images", "synthetic"), ("patch_cnn", "mlp"))), [66, 14, 13, 7]
    )
    settings = {
        "floor": choose([0, 5, 12, 25, 50, 100, 200, 400], [9, 1, 1, 2, 1, 2, 1, 1]),
        "samples": choose([2**power for power in range(5, 14)], [2, 2, 4, 5, 5, 4, 3, 2, 1]),
        "satellite_count": choose([6, 12, 30, 60, 150, 600], [4, 8, 28, 55, 3, 2]),
    }
    if settings["floor"] == 0 and rng.random() < 0.2:
        settings["fraction"] = choose([0.02, 0.05, 0.1, 0.25, 0.5, 1.0])
    if rng.random() < 0.4:
        settings["alpha"] = choose([0.03, 0.3, 1.0])
        settings["classes_per_satellite"] = choose([1, 3, 5])
    if rng.random() < 0.6:
        settings["sampler"] = choose(["quota", "uniform"], [2, 1])
        settings["logit_adjustment"] = choose([True, False], [2, 1])
        settings["learning_rate"] = choose([0.06, 0.125, 0.25, 0.5], [1, 2, 4, 2])
        settings["server_momentum"] = choose([0.0, 0.5, 0.7, 0.8, 0.9], [2, 1, 3, 2, 3])
        settings["batch_size"] = choose([16, 32, 64, 128], [1, 12, 1, 1])
    budget_per_satellite = (150e3 if source == "images" else 80e3) * (
        2 if settings["samples"] > 2048 else 1
    )
    if settings["satellite_count"] > 60:
        budget_per_satellite = min(budget_per_satellite, 24e6 / settings["satellite_count"])
    return Trial(
        family=family,
        seed=seed,
        skew=skew,
        source=source,
        model=model,
        stop_accuracy=0.83 if source == "images" else 0.9,
        sample_budget=budget_per_satellite * settings["satellite_count"],
        **settings,
    )


def build_placements(trial, label_counts):
    """Return a trial's placements, and a function from the round index to a placement's index."""
    rng = np.random.default_rng([trial.seed, *b"family"])
    held = label_counts.astype(float)
    count, class_count = held.shape
    if trial.family == "imbalanced":
        held *= rng.permutation(np.geomspace(1, rng.choice([0.1, 0.01, 0.002]), class_count))
    elif trial.family == "rare_class":
        for rare_class in rng.permutation(class_count)[: rng.integers(1, 3)]:
            holders = rng.permutation(count)[: rng.choice([1, 2, 4])]
            held[:, rare_class] = 0
            held[holders, rare_class] = 5000
    elif trial.family == "unequal":
        held *= np.minimum(1, rng.lognormal(-3.5, 2, (count, 1)))
    initial = np.rint(held).astype(np.int64)
    balanced = held.sum(1, keepdims=True) * held.sum(0) / held.sum()
    moved = np.rint(held + trial.fraction * (balanced - held)).astype(np.int64)
    held = raise_to_floor(moved, trial.floor)
    totals = np.full(count, trial.samples)

    if trial.family == "changing":
        first_totals = np.clip(totals * rng.choice([0.25, 1, 1, 4]), 32, 8192).astype(np.int64)
        last_held = raise_to_floor(held, int(rng.choice([25, 100, 400])))
        change_round = rng.uniform(0.15, 1.2) * 28 * (first_totals[0] / 2048) ** -0.7
        placements = [Placement(initial, first_totals), Placement(last_held, totals)]
        return placements, lambda index: int(index >= change_round)
    if trial.family == "partial":
        share = rng.choice([0.1, 0.2, 0.3, 0.5, 0.8])
        spread = rng.choice([0, 0, 0.7, 1.5])
        dwell_rounds = rng.choice([1, 1, 10, 10**6])  # rounds before the participants change
        placements = []
        for _ in range(CYCLE_LENGTH):
            takes_part = rng.permutation(count) < max(3, share * count)
            varied = np.clip(totals * rng.lognormal(-(spread**2) / 2, spread, count), 32, 8192)
            placements.append(Placement(held, varied.astype(np.int64) * takes_part))
        return placements, lambda index: int(index // dwell_rounds % CYCLE_LENGTH)
    return [Placement(held, totals)], lambda index: 0
