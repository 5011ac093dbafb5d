"""The interface between the trainer and a model, and the layout of a flat parameter vector."""

import math
from collections.abc import Callable, Mapping
from typing import Any, NamedTuple, Protocol, TypeAlias

import numpy as np

from orbital_rebalancer.base.arrays import ByteArray, Float32Array, IntArray
from orbital_rebalancer.datasets.spec import TileSpec
from orbital_rebalancer.records.recipe import Stage
from orbital_rebalancer.training.models.layout import Matrix, ParameterLayout
from orbital_rebalancer.training.models.weight_signatures import WeightSignatures

Tensors: TypeAlias = dict[str, Float32Array]
NamedArrays: TypeAlias = dict[str, np.typing.NDArray[Any]]
TensorShapes: TypeAlias = Mapping[str, tuple[int, ...]]
LayerObserver: TypeAlias = Callable[[Matrix, Float32Array, Float32Array], None]
"""Receives a matrix's inputs[tile, row, input] and the loss's gradients[tile, row, output].

The inputs have no column for the bias. Both arrays are valid only during the call. A batch that
takes several passes gives one call for each, in the order of its tiles.
"""
EVALUATION_CHUNK_SIZE = 64
"""Splitting the tiles of compute_logits at a multiple of this changes no bit of the result."""


class ClassTensor(NamedTuple):
    """An exported tensor that has one slice for each class."""

    names: tuple[str, ...]
    """Several if the tensor is tied."""
    axis: int


class Model(Protocol):
    """A classifier of tiles. It works in place on its own buffers, so it is not thread-safe."""

    parameters: Float32Array
    """The flat vector that compute_logits and compute_gradient read. Callers write into it."""
    spec: TileSpec
    layout: ParameterLayout
    frozen_weights: tuple[Float32Array, ...]
    """The job's values of layout.frozen. The satellites of a host share this one copy."""
    weight_signatures: WeightSignatures
    """Of the tensors that the factory does not draw from the seed."""
    loss: float
    """The loss of the last compute_gradient."""
    errors: Float32Array
    """For each of its tiles, 1 minus the probability of the label."""

    def get_stage_model(self, stage: Stage) -> "Model":
        """Return the model that executes stage, which may share memory with this one.

        Its layout is that of stages.get_stage_layout.
        """

    def draw_parameters(self, rng: np.random.Generator) -> Float32Array:
        """Return a new flat vector of initial values."""

    def start_training(
        self,
        rng: np.random.Generator,
        batch_size: int | None = None,
        freezes_statistics: bool = False,
    ) -> None:
        """Prepare for compute_gradient calls, most of them with batch_size tiles.

        rng seeds their randomness, such as dropout. This may move parameters to another array.
        With freezes_statistics, BatchNorm uses its running statistics and does not update them.
        """

    def release_buffers(self) -> None:
        """Free what memory can be freed. Write parameters again before the next use."""

    def compute_logits(self, tiles: ByteArray) -> Float32Array:
        """Return logits[n, C] for any number of tiles."""

    def compute_gradient(
        self,
        tiles: ByteArray,
        labels: IntArray,
        logit_offsets: Float32Array,
        class_weights: Float32Array | None = None,
        observe: LayerObserver | None = None,
    ) -> Float32Array:
        """Return the flat gradient of the batch's mean cross-entropy of logits + logit_offsets.

        class_weights multiply each tile's loss. observe is called for every matrix that has
        rows_per_tile. Buffers are updated in parameters, and their gradient is 0.
        The result is valid until the next call, and the caller may overwrite it.
        """

    def export_tensors(self) -> Tensors:
        """Return a copy of the model's state as named tensors."""

    def import_tensors(self, tensors: Tensors) -> None:
        """Load the result of export_tensors."""


def count_parameters(tensor_shapes: TensorShapes) -> int:
    """Return the length of the flat vector."""
    return sum(math.prod(shape) for shape in tensor_shapes.values())


def split_tensors(vector: Float32Array, tensor_shapes: TensorShapes) -> Tensors:
    """Return a view of the flat vector for each named tensor."""
    tensors = {}
    offset = 0
    for name, shape in tensor_shapes.items():
        tensors[name] = vector[offset : offset + math.prod(shape)].reshape(shape)
        offset += math.prod(shape)
    return tensors
