"""The interface between the trainer and a model, and the layout of a flat parameter vector."""

import math
from collections.abc import Mapping
from typing import Protocol, TypeAlias

import numpy as np

from orbital_rebalancer.base.arrays import ByteArray, Float32Array, IntArray

Tensors: TypeAlias = dict[str, Float32Array]
TensorShapes: TypeAlias = Mapping[str, tuple[int, ...]]


class Model(Protocol):
    """A classifier of tiles. It works in place on its own buffers, so it is not thread-safe."""

    parameters: Float32Array
    """The flat vector that compute_logits and compute_gradient read. Callers write into it."""

    def draw_parameters(self, rng: np.random.Generator) -> Float32Array:
        """Return a new flat vector of initial values."""

    def start_training(self, rng: np.random.Generator) -> None:
        """Seed the randomness that the following compute_gradient calls use, such as dropout."""

    def release_buffers(self) -> None:
        """Free what memory can be freed. Write parameters again before the next use."""

    def compute_logits(self, tiles: ByteArray) -> Float32Array:
        """Return logits[n, C] for any number of tiles."""

    def compute_gradient(
        self, tiles: ByteArray, labels: IntArray, logit_offsets: Float32Array
    ) -> Float32Array:
        """Return the flat gradient of the batch's mean cross-entropy of logits + logit_offsets.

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
