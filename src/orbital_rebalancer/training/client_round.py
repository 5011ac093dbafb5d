"""A satellite's side of a round: from the broadcast and its tiles to its encoded update."""

import math
from collections.abc import Callable, Sequence
from functools import partial
from typing import NamedTuple, cast

import numpy as np

from orbital_rebalancer.base.arrays import ByteArray, Float32Array, IntArray
from orbital_rebalancer.base.errors import DivergenceError, InputError
from orbital_rebalancer.records.recipe import Recipe, Stage
from orbital_rebalancer.records.updates import PackedUpdate
from orbital_rebalancer.training.algorithms.gradient import OneGradient
from orbital_rebalancer.training.algorithms.head import compute_sum_bound
from orbital_rebalancer.training.algorithms.interface import LocalTask
from orbital_rebalancer.training.algorithms.registry import ALGORITHMS
from orbital_rebalancer.training.augmentation import (
    crop_randomly,
    jitter_colors,
    orient_randomly,
    shift_randomly,
)
from orbital_rebalancer.training.class_balance import compute_class_weights, compute_logit_offsets
from orbital_rebalancer.training.codecs.corruption import flip_bit, is_intact, remove_outlier
from orbital_rebalancer.training.codecs.packing import IntegerUpdate
from orbital_rebalancer.training.codecs.tally import encode_tally
from orbital_rebalancer.training.codecs.update_codec import (
    MAX_MAGNITUDE,
    Update,
    compute_peak,
    compute_statistic_limit,
)
from orbital_rebalancer.training.components import decode_broadcast, get_components
from orbital_rebalancer.training.global_random import seed_python_and_numpy
from orbital_rebalancer.training.models.model import Model, Tensors
from orbital_rebalancer.training.models.network import Network
from orbital_rebalancer.training.models.whitening import MomentEstimator, count_moment_values
from orbital_rebalancer.training.server_state import add_prefix, select_prefix
from orbital_rebalancer.training.server_step import BUFFER_UNIT

MIN_NORMALIZED_SAMPLE_COUNT = 4
"""On a satellite with fewer samples, BatchNorm uses its running statistics."""


class ClientResult(NamedTuple):
    update: PackedUpdate
    checksum: int
    client_state: Tensors
    """For this satellite's next compute_update. It need not be durable."""
    errors: Float32Array
    """For each tile, 1 minus the probability that the model gave its label."""
    is_repaired: bool = False
    """Whether a corrupted element was removed from the update."""


class ClientInput(NamedTuple):
    tiles: ByteArray
    labels: IntArray
    rng: np.random.Generator
    client_state: Tensors
    flip_seed: int | None = None
    """Injects the fault bit_flip."""


class _Sample(NamedTuple):
    """A ClientInput after its random augmentation."""

    tiles: ByteArray
    labels: IntArray
    rng: np.random.Generator
    flip_seed: int | None
    logit_offsets: Float32Array
    tally: IntArray


class ClientRound:
    """A decoded broadcast, and all that follows from it alike on every satellite."""

    def __init__(self, model: Model, recipe: Recipe, broadcast: ByteArray) -> None:
        self._model, self._recipe = model.get_stage_model(recipe.stage), recipe
        self._tile_spec, stage = model.spec, recipe.stage.uncropped
        self._state_prefix = recipe.algorithm + (f"@{stage.name}" if stage else "")
        """An algorithm's state fits only the stage that it was computed in."""
        self._components = get_components(model.layout, recipe)
        self._received = decode_broadcast(model, recipe, broadcast)
        self._class_mix = self._received.class_mix
        self._class_weights = compute_class_weights(recipe, self._class_mix)
        self._is_built_in = recipe.algorithm in ALGORITHMS
        self._no_moments = np.zeros(count_moment_values(self._model.layout, recipe), np.int64)
        self._measures_moments = self._received.needs_moments and len(self._no_moments) > 0
        self._balances: dict[bytes, tuple[Float32Array, IntArray]] = {}
        """The logit offsets and the encoded tally, by the bytes of a satellite's class counts."""

    def count_members(self, sample_count: int) -> int:
        """Return how many satellites with sample_count tiles start_updates takes, possibly 0."""
        client = self._components.client
        if type(client) is not OneGradient or self._measures_moments:
            return 0
        batch_size = client.get_batch_size(sample_count)
        if not isinstance(self._model, Network) or batch_size < sample_count:
            return 0
        return self._model.count_members(batch_size)

    def compute_update(self, inputs: ClientInput) -> ClientResult:
        """Train on one or more tiles. Raises DivergenceError unless recipe.has_recovery."""
        if self.count_members(len(inputs.labels)):
            return self.start_updates([inputs])[0]()
        recipe, received, sample = self._recipe, self._received, self._augment_tiles(inputs)
        moments, observe = self._no_moments, None
        if self._measures_moments:
            estimator = MomentEstimator(self._model.layout, recipe, sample.rng)
            moments, observe = estimator.moments, estimator.observe
        state = select_prefix(inputs.client_state, self._state_prefix)
        task = LocalTask(
            model=self._model,
            start_parameters=received.parameters,
            server_vectors=received.server_vectors,
            state={name: value.copy() for name, value in state.items()},
            learning_rate=recipe.learning_rate * received.rate_factor,
            tiles=sample.tiles,
            labels=sample.labels,
            order=sample.rng.permutation(len(sample.labels)),
            logit_offsets=sample.logit_offsets,
            class_weights=self._class_weights,
            observe=observe,
        )
        update = self._train_model(task, sample.rng)
        return self._encode_update(sample, update, task.errors, moments, task.state)

    def start_updates(self, members: Sequence[ClientInput]) -> list[Callable[[], ClientResult]]:
        """Compute the members' gradients in one pass, and return the rest of each compute_update.

        The members have equally many tiles, and there are at most count_members of them.
        """
        samples = [self._augment_tiles(inputs) for inputs in members]
        with np.errstate(all="ignore"):
            gradients, losses, errors = cast(Network, self._model).compute_member_gradients(
                self._received.parameters,
                self._components.client.get_batch_size(len(samples[0].labels)),
                np.array([sample.tiles for sample in samples]),
                np.array([sample.labels for sample in samples]),
                np.array([sample.logit_offsets for sample in samples]),
                self._class_weights,
            )
        changes, encode = -gradients, self._encode_update
        updates = [Update(changes[index], {}, loss) for index, loss in enumerate(losses)]
        return [
            partial(encode, sample, updates[index], errors[index], self._no_moments, {})
            for index, sample in enumerate(samples)
        ]

    def _augment_tiles(self, inputs: ClientInput) -> _Sample:
        tiles, labels, rng, _, flip_seed = inputs
        if self._recipe.shifts:
            tiles = shift_randomly(self._tile_spec, tiles, rng)
        if self._recipe.color_jitter:
            tiles = jitter_colors(self._tile_spec, tiles, self._recipe.color_jitter, rng)
        if (crop_size := self._model.spec.tile_size) < self._tile_spec.tile_size:
            tiles = crop_randomly(self._tile_spec, tiles, crop_size, rng)
        if self._recipe.augments:
            tiles = orient_randomly(self._model.spec, tiles, rng)
        return _Sample(tiles, labels, rng, flip_seed, *self._get_balance(labels))

    def _encode_update(
        self,
        sample: _Sample,
        update: Update,
        errors: Float32Array,
        moments: IntArray,
        state: Tensors,
    ) -> ClientResult:
        recipe, codec = self._recipe, self._components.update_codec
        if sample.flip_seed is not None:
            change = flip_bit(self._model.layout, update.change, sample.flip_seed)
            update = update._replace(change=change)
        repaired, failure, is_custom = None, "", not self._is_built_in
        has_only_change = not update.statistics and math.isfinite(update.loss)
        if not (has_only_change and is_intact(update.change, is_custom)):
            is_bounded = recipe.stage is Stage.HEAD and (
                compute_peak(update.change) <= compute_sum_bound(update.statistics["moments"])
            )
            repaired = None if is_bounded else remove_outlier(update.change, is_custom)
            if repaired is not None:
                update = update._replace(change=repaired)
            failure = self._describe_failure(update)
        if failure:
            if not recipe.has_recovery:
                raise DivergenceError(
                    f"local training diverged: {failure}; lower training.learning_rate or "
                    "training.gradient_clip"
                )
            statistics = {name: np.zeros_like(value) for name, value in update.statistics.items()}
            update, state = Update(np.zeros_like(update.change), statistics, MAX_MAGNITUDE), {}
        integers = codec.encode(update, len(sample.labels), self._received.grid, sample.rng)
        if recipe.has_tally:
            exact = np.concatenate([integers.exact, moments, sample.tally])
            integers = IntegerUpdate(exact, integers.values, integers.value_bits)
        return ClientResult(
            integers.pack_values(),
            integers.compute_checksum(),
            add_prefix(state, self._state_prefix) if state else {},
            np.fmin(errors, 1),
            repaired is not None,
        )

    def _get_balance(self, labels: IntArray) -> tuple[Float32Array, IntArray]:
        counts = np.bincount(labels, minlength=len(self._class_mix))
        if (key := counts.tobytes()) not in self._balances:
            weights = self._class_weights
            offsets = compute_logit_offsets(self._recipe, counts, self._class_mix, weights)
            self._balances[key] = offsets, encode_tally(counts, weights, offsets)
        return self._balances[key]

    def _train_model(self, task: LocalTask, rng: np.random.Generator) -> Update:
        model, client, sample_count = self._model, self._components.client, len(task.labels)
        start_parameters = self._received.parameters
        is_frozen = self._recipe.freezes_statistics or sample_count < MIN_NORMALIZED_SAMPLE_COUNT
        model.start_training(rng, client.get_batch_size(sample_count), is_frozen)
        model.parameters[:] = start_parameters
        if not self._is_built_in:
            seed_python_and_numpy(repr(rng.bit_generator.state).encode())
        with np.errstate(all="ignore"):
            try:
                change = client.train(task)
            except np.linalg.LinAlgError:  # a damped factor is singular only if it has overflowed
                if not self._is_built_in:
                    raise
                change = np.full(model.layout.size, np.nan, np.float32)
            for buffer in model.layout.buffers:
                difference = buffer.read(model.parameters) - buffer.read(start_parameters)
                buffer.write(change, (difference / BUFFER_UNIT).clip(-MAX_MAGNITUDE, MAX_MAGNITUDE))
        return Update(change, task.statistics, task.loss_sum / sample_count)

    def _describe_failure(self, update: Update) -> str:
        """Return why update cannot be encoded, or an empty string."""
        magnitude, statistics = compute_peak(update.change), update.statistics
        is_finite = not statistics or all(np.isfinite(value).all() for value in statistics.values())
        if not (is_finite and math.isfinite(update.loss) and magnitude <= MAX_MAGNITUDE):
            return (
                f"the loss is {update.loss}, and a parameter changed by {magnitude} (the limit is "
                f"{MAX_MAGNITUDE})"
            )
        failure = self._describe_large_statistic(statistics) if statistics else ""
        if failure and not self._is_built_in:
            raise InputError(
                f"training.algorithm = {self._recipe.algorithm!r}: {failure}. Scale it down."
            )
        return failure

    def _describe_large_statistic(self, statistics: Tensors) -> str:
        """Name a statistic that the update cannot hold, or return an empty string."""
        bits = self._recipe.update_bits
        limit = compute_statistic_limit(bits, int(self._received.class_counts.sum()))
        for name, value in statistics.items() if math.isfinite(limit) else ():
            if (peak := float(np.abs(value).max(initial=0))) > limit:
                return (
                    f"the statistic {name!r} reaches {peak:g}, but update_bits = {bits} "
                    f"holds at most {limit:g} in this round"
                )
        return ""


UpdateFunction = Callable[[Model, Recipe, ByteArray, ClientInput], ClientResult]
"""Any function with the results of compute_update."""


def compute_update(
    model: Model, recipe: Recipe, broadcast: ByteArray, inputs: ClientInput
) -> ClientResult:
    """Decode broadcast, call ClientRound.compute_update, and free the model's buffers."""
    result = ClientRound(model, recipe, broadcast).compute_update(inputs)
    model.release_buffers()
    return result


def _get_bytes(array: ByteArray) -> bytes:
    """Return the content of array, without a copy if it is a view of a whole bytes object."""
    is_view = isinstance(base := array.base, bytes) and len(base) == len(array)
    return cast(bytes, base) if is_view else array.tobytes()


class SharedClient:
    """For a process that trains for many satellites. It decodes equal broadcasts only once."""

    def __init__(self) -> None:
        self._key: tuple[Model, Recipe, bytes] | None = None
        self._round: ClientRound | None = None

    def get_round(self, model: Model, recipe: Recipe, broadcast: ByteArray) -> ClientRound:
        key = model, recipe, _get_bytes(broadcast)
        if self._round is None or key != self._key:
            self._round = None  # frees the last model before the next one is decoded
            self._round = ClientRound(model, recipe, np.frombuffer(key[2], np.uint8))
            self._key = key
        return self._round

    def compute_update(
        self, model: Model, recipe: Recipe, broadcast: ByteArray, inputs: ClientInput
    ) -> ClientResult:
        """Return the result of the function compute_update, and keep the model's buffers."""
        return self.get_round(model, recipe, broadcast).compute_update(inputs)
