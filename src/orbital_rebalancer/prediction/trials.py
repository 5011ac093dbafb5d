"""Federated training in one process, without links, energy or storage.

It uses the run's own tiles, sampler, trainer and server optimizer, so its accuracy curves have the
distribution of a real run's. It reads only the training and validation splits.
"""

from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple

import numpy as np

from orbital_rebalancer.base.arrays import ByteArray, FloatArray, IntArray
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.datasets.archive import TileArchive
from orbital_rebalancer.datasets.dataset import Dataset
from orbital_rebalancer.prediction.progress import STREAK_LENGTH
from orbital_rebalancer.scenario.loader import apply_overrides
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.training.aggregation import apply_update, encode_update
from orbital_rebalancer.training.sampler import compute_sample_counts
from orbital_rebalancer.training.trainer import build_trainer

POOL_BYTES = 256_000_000
"""Size of the tile pool that stands in for the satellites' stores."""

MAX_POOL_TILES_PER_CLASS = 32_768


class Placement(NamedTuple):
    """The tiles held and the samples drawn in one round."""

    held_counts: IntArray  # [N, C]
    totals: IntArray  # [N]; 0 for a satellite that does not take part


def render_tile_pool(scenario: Scenario, dataset: Dataset, world: World) -> ByteArray:
    """Return pool[C, n, pixel_byte_count]. Tile i of class c is pool[c, i % n]."""
    spec = dataset.spec
    tile_count = POOL_BYTES // (spec.class_count * spec.record_byte_count)
    tile_count = min(max(tile_count, 1), MAX_POOL_TILES_PER_CLASS)
    counts = np.full((1, spec.class_count), tile_count)
    scenario = apply_overrides(scenario, {"data.plane_images": False})
    records = TileArchive(dataset, counts, scenario, world).render_records(0, int(counts.sum()))
    return records.reshape(spec.class_count, tile_count, -1)[..., : spec.pixel_byte_count]


def generate_recalls(
    scenario: Scenario, dataset: Dataset, pool: ByteArray, placements: Iterable[Placement]
) -> Iterator[FloatArray]:
    """Train one round for each placement, and yield the validation recalls[C] after it."""
    trainer = build_trainer(scenario, dataset.spec)
    parameters = trainer.initialize(scenario.seed)
    momentum = np.zeros_like(parameters)
    for round_index, (held_counts, totals) in enumerate(placements):
        rng = np.random.default_rng([scenario.seed, round_index, *b"trial"])
        sample_counts = compute_sample_counts(held_counts, totals, scenario.training.sampler, rng)
        first_ids = held_counts.cumsum(axis=0) - held_counts
        update_sum = np.zeros(len(parameters), np.int64)
        for satellite in np.flatnonzero(sample_counts.any(axis=1)):
            labels, offsets = _draw_windows(held_counts[satellite], sample_counts[satellite], rng)
            tiles = pool[labels, (first_ids[satellite, labels] + offsets) % pool.shape[1]]
            update_sum += encode_update(trainer.train(parameters, tiles, labels, rng), len(labels))
        parameters, momentum = apply_update(
            parameters,
            momentum,
            update_sum,
            int(sample_counts.sum()),
            scenario.training.server_momentum,
        )
        yield trainer.evaluate(parameters, dataset.validation.tiles, dataset.validation.labels)


def _draw_windows(
    held_counts: IntArray, sample_counts: IntArray, rng: np.random.Generator
) -> tuple[IntArray, IntArray]:
    """Return each sample's class and its offset in a random cyclic window of the held tiles."""
    labels = np.repeat(np.arange(len(held_counts)), sample_counts)
    starts = rng.integers(np.maximum(held_counts, 1))
    return labels, (starts[labels] + np.arange(len(labels))) % held_counts[labels]


def raise_to_floor(held_counts: IntArray, floor: int) -> IntArray:
    """Raise every count to floor, as far as the surplus of its class allows."""
    deficits = np.maximum(floor - held_counts, 0)
    surpluses = np.maximum(held_counts - floor, 0)
    moved_counts = np.minimum(deficits.sum(axis=0), surpluses.sum(axis=0))
    changes = moved_counts * (
        deficits / np.maximum(deficits.sum(axis=0), 1)
        - surpluses / np.maximum(surpluses.sum(axis=0), 1)
    )
    return np.asarray(np.rint(held_counts + changes), np.int64)


def count_rounds_to_target(accuracies: Sequence[float], target_accuracy: float) -> int | None:
    """Return the round that completes the first streak at target_accuracy, or None."""
    streak = 0
    for round_count, accuracy in enumerate(accuracies, start=1):
        streak = streak + 1 if accuracy >= target_accuracy else 0
        if streak == STREAK_LENGTH:
            return round_count
    return None
