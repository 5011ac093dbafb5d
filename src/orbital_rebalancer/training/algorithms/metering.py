"""Counts the passes that a user's ClientAlgorithm makes through the model.

Forward passes are charged, and a second gradient from one tile in a round is refused (P3).
"""

from collections import Counter, defaultdict
from contextlib import suppress
from copy import deepcopy
from dataclasses import dataclass
from functools import cached_property, lru_cache
from typing import Any, cast

import numpy as np
from xxhash import xxh3_64_intdigest

from orbital_rebalancer.base.arrays import ByteArray, Float32Array, IntArray
from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.datasets.spec import TileSpec
from orbital_rebalancer.training.algorithms.interface import ClientAlgorithm, LocalTask
from orbital_rebalancer.training.models.layout import ParameterLayout
from orbital_rebalancer.training.models.model import Model, Tensors, TensorShapes

PROBE_BATCH_COUNTS = (2, 4)


class MeteredModel:
    """Delegates to a Model. Tiles are identified by their pixels, and altered ones are counted.

    parameters is an ordinary array, which the client may modify, replace or keep. The model's own
    vector receives a copy of it before each use. In training, the buffers change only by passes.
    """

    def __init__(self, model: Model, tiles: ByteArray, algorithm_name: str) -> None:
        self._model, self._algorithm_name = model, algorithm_name
        self._unused_counts = Counter(_hash_tiles(tiles, model.spec))
        self._remaining_count = len(tiles)
        self.forward_count = 0
        self.parameters = model.parameters.copy()
        self._trained_buffers = self._copy_buffers()
        self.gradient_count, self.loss_sum = 0, 0.0

    def __getattr__(self, name: str) -> Any:
        return getattr(self._model, name)

    def write_parameters(self) -> None:
        """Copy parameters into the model."""
        shape, expected_shape = np.shape(self.parameters), self._model.parameters.shape
        if shape != expected_shape:
            raise InputError(
                f"training.algorithm = {self._algorithm_name!r} set task.model.parameters to an "
                f"array of shape {shape}, expected {expected_shape}."
            )
        self._model.parameters[:] = self.parameters

    def write_training_parameters(self) -> None:
        """Call write_parameters, but keep the buffers of the last gradient's pass."""
        self.write_parameters()
        self._write_buffers(self._model.parameters)

    def _copy_buffers(self) -> list[Float32Array]:
        return [buffer.read(self._model.parameters).copy() for buffer in self._model.layout.buffers]

    def _write_buffers(self, parameters: Float32Array) -> None:
        for buffer, values in zip(self._model.layout.buffers, self._trained_buffers, strict=True):
            buffer.write(parameters, values)

    def export_tensors(self) -> Tensors:
        self.write_parameters()
        return self._model.export_tensors()

    def import_tensors(self, tensors: Tensors) -> None:
        self.write_parameters()
        self._model.import_tensors(tensors)
        self.parameters[:] = self._model.parameters

    def compute_logits(self, tiles: ByteArray) -> Float32Array:
        self.forward_count += len(tiles)
        self.write_parameters()
        return self._model.compute_logits(tiles).copy()

    def compute_gradient(self, tiles: ByteArray, *arguments: Any, **keywords: Any) -> Float32Array:
        hashes = [value for value in _hash_tiles(tiles, self.spec) if value in self._unused_counts]
        self._unused_counts.subtract(hashes)
        self._remaining_count -= len(tiles)
        if self._remaining_count < 0 or any(self._unused_counts[value] < 0 for value in hashes):
            raise InputError(
                f"training.algorithm = {self._algorithm_name!r} computes a second gradient from "
                "one tile in a round, but a round counts each tile at most once (P3). Make one "
                "pass over task.order. For more local steps, raise training.samples_per_round."
            )
        self.write_training_parameters()
        gradient = self._model.compute_gradient(tiles, *arguments, **keywords)
        self._trained_buffers = self._copy_buffers()
        self._write_buffers(self.parameters)
        self.gradient_count += len(tiles)
        self.loss_sum += self._model.loss * len(tiles)
        return gradient.copy()  # The model reuses its array.


def _copy_tensors(tensors: Tensors) -> Tensors:
    return {name: np.array(tensor) for name, tensor in tensors.items()}


def _hash_tiles(tiles: ByteArray, spec: TileSpec) -> list[int]:
    """Flips and rotations keep a hash, because they can turn one tile of a sample into another."""
    return [
        min(xxh3_64_intdigest(row.tobytes()) for row in tile.take(_list_permutations(spec)))
        for tile in tiles
    ]


@lru_cache(maxsize=2)
def _list_permutations(spec: TileSpec) -> IntArray:
    return spec.list_orientations(spec.to_images(np.arange(spec.pixel_byte_count)[None])[0])


class _ConstantModel:
    """Has the layout of the real model, which the planner does not load, and zero outputs."""

    loss = errors = 1.0

    def __init__(self, layout: ParameterLayout) -> None:
        self.layout, self.parameters = layout, np.zeros(layout.size, np.float32)
        self.spec = TileSpec(tuple(map(str, range(layout.class_count))), 4, 1, (0.0,), (1.0,))

    def compute_logits(self, tiles: ByteArray) -> Float32Array:
        return np.zeros((len(tiles), self.layout.class_count), np.float32)

    def compute_gradient(self, *arguments: Any, **keywords: Any) -> Float32Array:
        return np.zeros(self.layout.size, np.float32)


@dataclass
class MeteredClient(ClientAlgorithm):
    """Adds the forward passes of a probe to the charges, and refuses a round that exceeds them."""

    inner: ClientAlgorithm

    def train(self, task: LocalTask) -> Float32Array:
        model, meter = task.model, MeteredModel(task.model, task.tiles, self.recipe.algorithm)
        sample_count, task.model = len(task.labels), cast(Model, meter)
        # Satellites that train in one process share these arrays.
        task.logit_offsets, task.class_weights = deepcopy((task.logit_offsets, task.class_weights))
        task.start_parameters = task.start_parameters.copy()
        task.server_vectors = _copy_tensors(task.server_vectors)
        change = self.inner.train(task)
        meter.write_training_parameters()
        if meter.gradient_count:  # The round divides by sample_count, which includes unused tiles.
            task.loss_sum = meter.loss_sum * (sample_count / meter.gradient_count)
        # The state may hold views of the model's buffers, such as a gradient, which are reused.
        task.model, task.state = model, _copy_tensors(task.state)
        sample_flops, round_flops = self.count_flops()
        used_flops = meter.forward_count * self.layout.forward_flops
        if used_flops > 1.001 * (sample_flops * sample_count + round_flops):
            raise InputError(
                f"training.algorithm = {self.recipe.algorithm!r} passed {meter.forward_count} "
                f"tiles to compute_logits in a round of {sample_count} samples, which is more "
                "than the round was charged for. Return their largest number times "
                "layout.forward_flops from count_flops."
            )
        return change

    def get_batch_size(self, sample_count: int) -> int:
        return self.inner.get_batch_size(sample_count)

    def get_statistic_shapes(self) -> TensorShapes:
        return self.inner.get_statistic_shapes()

    def count_flops(self) -> tuple[float, float]:
        """The declared operations may already include the counted ones."""
        sample_flops, round_flops = map(max, self.inner.count_flops(), self._probed_flops)
        return sample_flops, round_flops

    def count_parameter_flops(self) -> tuple[float, float]:
        return self.inner.count_parameter_flops()

    @cached_property
    def _probed_flops(self) -> tuple[float, float]:
        small, large = (count * self.recipe.batch_size for count in PROBE_BATCH_COUNTS)
        small_count, large_count = map(self._count_forward_passes, (small, large))
        slope = max(large_count - small_count, 0) / (large - small)
        fixed_count = max(small_count - slope * small, 0)
        return slope * self.layout.forward_flops, fixed_count * self.layout.forward_flops

    def _count_forward_passes(self, sample_count: int) -> int:
        model, order = _ConstantModel(self.layout), np.arange(sample_count)
        tiles = np.zeros((sample_count, model.spec.pixel_byte_count), np.uint8)
        meter = MeteredModel(cast(Model, model), tiles, self.recipe.algorithm)
        task = LocalTask(
            model=cast(Model, meter),
            start_parameters=model.parameters.copy(),
            server_vectors=defaultdict(model.compute_gradient),
            state={},
            learning_rate=self.recipe.learning_rate,
            tiles=tiles,
            labels=order % self.layout.class_count,
            order=order,
            logit_offsets=np.zeros(self.layout.class_count, np.float32),
            class_weights=None,
        )
        # An algorithm that needs real values fails here. train still verifies its charges.
        with suppress(Exception), np.errstate(all="ignore"):
            self.inner.train(task)
        return meter.forward_count
