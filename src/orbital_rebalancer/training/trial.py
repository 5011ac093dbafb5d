"""Federated training in one process, without links, energy or storage.

It uses the run's own tiles, sampler, codecs and algorithms, so its accuracy curves have the
distribution of a real run's. It reads only the training and validation splits.
"""

from collections.abc import Callable
from dataclasses import dataclass
from functools import cached_property, partial
from typing import NamedTuple

import numpy as np

from orbital_rebalancer.base.arrays import BoolArray, ByteArray, Float32Array, FloatArray, IntArray
from orbital_rebalancer.base.worker_monitor import limit_call
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.datasets.archive import TileArchive
from orbital_rebalancer.datasets.dataset import Dataset
from orbital_rebalancer.datasets.images import crop_center_tiles
from orbital_rebalancer.records.recipe import Recipe
from orbital_rebalancer.records.updates import PackedUpdate
from orbital_rebalancer.scenario.loader import apply_overrides
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.training.model import EVALUATION_CHUNK_SIZE, Tensors
from orbital_rebalancer.training.packing import add_updates
from orbital_rebalancer.training.replay import ReplayRound, ReplayTable
from orbital_rebalancer.training.reuse import adapt_to_reuse
from orbital_rebalancer.training.round import (
    apply_update,
    build_broadcast,
    compute_update,
)
from orbital_rebalancer.training.sampler import compute_sample_counts
from orbital_rebalancer.training.server_state import initialize_state
from orbital_rebalancer.training.trainer import Trainer

POOL_BYTES = 256_000_000
"""Size of the tile pool that stands in for the satellites' stores."""
MAX_POOL_TILES_PER_CLASS = 32_768
MAX_PENDING_UPDATES = 16
CLASS_ID_COUNT = 2**40
"""In a trial, the tile ids of class c start at c times this."""


def render_tile_pool(scenario: Scenario, dataset: Dataset, world: World) -> ByteArray:
    """Return pool[C, n, pixel_byte_count]. Tile i of class c is pool[c, i % n]."""
    spec = dataset.spec
    tile_count = POOL_BYTES // (spec.class_count * spec.record_byte_count)
    tile_count = min(max(tile_count, 1), MAX_POOL_TILES_PER_CLASS)
    if dataset.tile_images is not None:
        # A class that exceeds the pool is sampled evenly, and a smaller one is repeated.
        sizes = np.bincount(dataset.training_labels, minlength=spec.class_count)[:, np.newaxis]
        ranks = np.arange(tile_count) * np.maximum(sizes, tile_count) // tile_count
        tile_ids = sizes.cumsum(axis=0) - sizes + ranks % np.maximum(sizes, 1)
        images = dataset.training_images[dataset.tile_images.take(tile_ids.ravel(), mode="clip")]
        return crop_center_tiles(images, spec).reshape(spec.class_count, tile_count, -1)
    counts = np.full((1, spec.class_count), tile_count)
    scenario = apply_overrides(scenario, {"data.plane_images": False})
    records = TileArchive(dataset, counts, scenario, world).render_records(0, int(counts.sum()))
    return records.reshape(spec.class_count, tile_count, -1)[..., : spec.pixel_byte_count]


@dataclass
class TrialRound:
    """The result of a round. Its model is evaluated only if recalls is read."""

    parameters: Float32Array
    loss: float
    is_recovery: bool
    evaluate: Callable[[Float32Array], FloatArray]

    @cached_property
    def recalls(self) -> FloatArray:
        return self.evaluate(self.parameters)


class Trial:
    """A job's training from model version 0. Recipe and placement may change in every round."""

    def __init__(
        self,
        scenario: Scenario,
        dataset: Dataset,
        pool: ByteArray,
        trainer: Trainer,
        call_timeout_s: float = 0.0,
    ) -> None:
        """In a worker, call_timeout_s limits each update, step and evaluated chunk, unless 0."""
        self._limit_call = partial(limit_call, timeout_s=call_timeout_s)
        self._scenario, self._validation = scenario, dataset.validation
        self._pool, self._trainer = pool, trainer
        self._client_states: dict[int, Tensors] = {}
        self.state = initialize_state(trainer.initialize(scenario.seed))
        self.round_count = 0

    def run_round(
        self, recipe: Recipe, held_counts: IntArray, totals: IntArray | int
    ) -> TrialRound:
        """Train on totals[N] of each satellite's held_counts[N, C] tiles. 0 leaves one out."""
        scenario, model = self._scenario, self._trainer.model
        rng = np.random.default_rng([scenario.seed, self.round_count, *b"trial"])
        sample_counts = compute_sample_counts(
            held_counts, totals, scenario.training.get_sampler(recipe.algorithm), rng
        )
        recipe = adapt_to_reuse(
            recipe, scenario.training, sample_counts, held_counts, self.round_count
        )
        broadcast = build_broadcast(model.layout, self.state, recipe, sample_counts)
        first_ids = held_counts.cumsum(axis=0) - held_counts
        first_ids += CLASS_ID_COUNT * np.arange(held_counts.shape[1])
        class_offsets = [CLASS_ID_COUNT * index for index in range(held_counts.shape[1] + 1)]
        replay_round = ReplayRound(recipe.replay_share, class_offsets, sample_counts.sum(axis=0))
        updates: list[PackedUpdate] = []
        for satellite in np.flatnonzero(sample_counts.any(axis=1)).tolist():
            held = _HeldTiles(first_ids[satellite], held_counts[satellite])
            client_state = self._client_states.get(satellite, {})
            tile_ids = held.draw_windows(sample_counts[satellite], rng)
            table = ReplayTable.from_state(client_state)
            if recipe.replay_share:
                is_held = held.contains_tiles(table.tile_ids)
                tile_ids = table.substitute_tiles(tile_ids, is_held, replay_round, rng)
            labels, indices = np.divmod(tile_ids, CLASS_ID_COUNT)
            tiles = self._pool[labels, indices % self._pool.shape[1]]
            with self._limit_call(f"local training with {recipe.algorithm!r} in the pilot"):
                update, _, client_state, errors = compute_update(
                    model, recipe, broadcast, tiles, labels, rng, client_state
                )
            if recipe.replay_share:
                client_state |= table.add_round(tile_ids, errors).to_state()
            self._client_states[satellite] = client_state
            updates.append(update)
            if len(updates) == MAX_PENDING_UPDATES:
                updates = [add_updates(updates)]
        with self._limit_call(f"the server's step of {recipe.algorithm!r} in the pilot"):
            result = apply_update(model.layout, self.state, recipe, add_updates(updates))
        self.state = result.state
        self.round_count += 1
        return TrialRound(result.parameters, result.loss, result.is_recovery, self._evaluate_model)

    def _evaluate_model(self, parameters: Float32Array) -> FloatArray:
        tiles, labels, logits = self._validation.tiles, self._validation.labels, []
        self._trainer.model.parameters[:] = parameters
        for start in range(0, len(tiles), EVALUATION_CHUNK_SIZE):
            with self._limit_call(
                f"an evaluation of {self._scenario.training.model!r} in the pilot"
            ):
                chunk = tiles[start : start + EVALUATION_CHUNK_SIZE]
                logits.append(self._trainer.model.compute_logits(chunk).copy())
        return self._trainer.compute_recalls(np.concatenate(logits).argmax(axis=1), labels)


class _HeldTiles(NamedTuple):
    """A satellite's consecutive tile ids of each class."""

    first_ids: IntArray
    counts: IntArray

    def draw_windows(self, sample_counts: IntArray, rng: np.random.Generator) -> IntArray:
        """Return the ids of a random cyclic window of each class."""
        labels = np.repeat(np.arange(len(self.counts)), sample_counts)
        offsets = rng.integers(np.maximum(self.counts, 1))[labels] + np.arange(len(labels))
        return np.asarray(self.first_ids[labels] + offsets % self.counts[labels])

    def contains_tiles(self, tile_ids: IntArray) -> BoolArray:
        labels = tile_ids // CLASS_ID_COUNT
        offsets = tile_ids - self.first_ids[labels]
        return np.asarray((offsets >= 0) & (offsets < self.counts[labels]))
