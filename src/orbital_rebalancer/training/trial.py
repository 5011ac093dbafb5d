"""Federated training in one process, without links, energy or storage.

It uses the run's own tiles, sampler, codecs and algorithms, so its accuracy curves have the
distribution of a real run's. It reads only the training and validation splits.
"""

from collections.abc import Callable
from dataclasses import dataclass
from functools import cached_property, partial

import numpy as np

from orbital_rebalancer.base.arrays import ByteArray, Float32Array, FloatArray, IntArray
from orbital_rebalancer.base.mapped_arrays import verify_array
from orbital_rebalancer.base.processes.worker_monitor import limit_call
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.datasets.archive import TileArchive
from orbital_rebalancer.datasets.dataset import Dataset
from orbital_rebalancer.datasets.images import crop_center_tiles
from orbital_rebalancer.records.recipe import Recipe
from orbital_rebalancer.records.updates import PackedUpdate
from orbital_rebalancer.scenario.loader import apply_overrides
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.training.client_round import SharedClient
from orbital_rebalancer.training.codecs.packing import add_updates
from orbital_rebalancer.training.local_step import LocalStep, TileDraw
from orbital_rebalancer.training.models.model import EVALUATION_CHUNK_SIZE, Tensors
from orbital_rebalancer.training.reuse import adapt_to_reuse
from orbital_rebalancer.training.round import apply_update, build_broadcast
from orbital_rebalancer.training.sampler import compute_sample_counts
from orbital_rebalancer.training.server_state import initialize_state
from orbital_rebalancer.training.step_batch import start_in_batches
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
        verify_array(dataset.training_images)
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
        self._client = SharedClient()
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
        class_offsets = [CLASS_ID_COUNT * index for index in range(held_counts.shape[1] + 1)]
        stop_ids = held_counts.cumsum(axis=0) + class_offsets[:-1]
        bounds = np.stack([stop_ids - held_counts, stop_ids], axis=-1)

        def draw_step(satellite: int) -> LocalStep:
            key = scenario.seed, satellite, self.round_count
            draw = TileDraw(class_offsets, key, sample_counts[satellite].tolist())
            step = LocalStep(model, recipe, broadcast, draw, self._client_states.get(satellite, {}))
            held = [(first, stop) for first, stop in bounds[satellite].tolist() if first < stop]
            step.draw_tiles(held)
            indices = step.tile_ids % CLASS_ID_COUNT % self._pool.shape[1]
            step.tiles = self._pool[step.labels, indices]
            return step

        updates: list[PackedUpdate] = []
        trainers = np.flatnonzero(sample_counts.any(axis=1)).tolist()
        functions = start_in_batches(self._client, map(draw_step, trainers))
        for satellite, compute_result in zip(trainers, functions, strict=True):
            with self._limit_call(f"local training with {recipe.algorithm!r} in the pilot"):
                result = compute_result()
            self._client_states[satellite] = result.client_state
            updates.append(result.update)
            if len(updates) == MAX_PENDING_UPDATES:
                updates = [add_updates(updates)]
        with self._limit_call(f"the server's step of {recipe.algorithm!r} in the pilot"):
            outcome = apply_update(model.layout, self.state, recipe, add_updates(updates))
        self.state = outcome.state
        self.round_count += 1
        return TrialRound(
            outcome.parameters, outcome.loss, outcome.is_recovery, self._evaluate_model
        )

    def _evaluate_model(self, parameters: Float32Array) -> FloatArray:
        tiles, labels, logits = self._validation.tiles, self._validation.labels, []
        self._trainer.model.parameters[:] = parameters
        for start in range(0, len(tiles), EVALUATION_CHUNK_SIZE):
            with self._limit_call(
                f"an evaluation of {self._scenario.training.model!r} in the pilot"
            ):
                chunk = tiles[start : start + EVALUATION_CHUNK_SIZE]
                logits.append(self._trainer.model.compute_logits(chunk).copy())
        verify_array(tiles)
        return self._trainer.compute_recalls(np.concatenate(logits).argmax(axis=1), labels)
