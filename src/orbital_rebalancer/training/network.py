"""What the built-in models share: an encoder, one hidden layer, and softmax cross-entropy.

An "error" is the loss's derivative with respect to an activation. All buffers are allocated once,
for a fixed number of tiles (the capacity): a larger batch accumulates its gradient over several
passes and a smaller one is padded, so scratch memory stays near 1 MB for any batch size.
"""

from typing import Protocol

import numpy as np

from orbital_rebalancer.base.arrays import ByteArray, Float32Array, IntArray
from orbital_rebalancer.base.scratch import Scratch
from orbital_rebalancer.datasets.spec import TileSpec
from orbital_rebalancer.training.kernels import Relu, allocate_aligned
from orbital_rebalancer.training.model import (
    Tensors,
    TensorShapes,
    count_parameters,
    split_tensors,
)

FEATURE_COUNT = 64
HIDDEN_COUNT = 64
MAX_PIXELS_PER_PASS = 32 * 16 * 16

LayerWidths = dict[str, tuple[int, int]]
"""Each layer's input and output width."""


class Encoder(Protocol):
    """The layers that map a tile to FEATURE_COUNT features.

    A layer is one matrix[input width + 1, output width] whose last row is the bias.
    """

    def __init__(
        self, spec: TileSpec, capacity: int, layers: Tensors, gradients: Tensors, scratch: Scratch
    ): ...

    @staticmethod
    def get_layer_widths(spec: TileSpec) -> LayerWidths:
        """Return the encoder's layers in order."""

    def run_forward(self, tiles: ByteArray) -> Float32Array:
        """Map tiles[capacity, pixel_byte_count] to features[capacity, FEATURE_COUNT]."""

    def run_backward(self, feature_errors: Float32Array) -> None:
        """Write the gradients of the last forward pass. May overwrite feature_errors."""


class Network:
    """A built-in Model. The head's activations have one column per tile and a last row of ones."""

    def __init__(self, encoder_type: type[Encoder], spec: TileSpec, batch_size: int) -> None:
        self._widths = encoder_type.get_layer_widths(spec) | {
            "hidden": (FEATURE_COUNT, HIDDEN_COUNT),
            "output": (HIDDEN_COUNT, spec.class_count),
        }
        shapes = {name: (rows + 1, columns) for name, (rows, columns) in self._widths.items()}
        self._shapes: TensorShapes = shapes
        self._scratch = scratch = Scratch()
        self.parameters = scratch.allocate(count_parameters(shapes))
        self._gradient = scratch.allocate(len(self.parameters))
        self._layers = split_tensors(self.parameters, shapes)
        self._gradients = split_tensors(self._gradient, shapes)
        capacity = max(1, min(batch_size, MAX_PIXELS_PER_PASS // spec.tile_size**2))
        self._capacity = capacity
        self._encoder = encoder_type(spec, capacity, self._layers, self._gradients, scratch)
        self._features = allocate_aligned(FEATURE_COUNT + 1, capacity)
        self._hidden = allocate_aligned(HIDDEN_COUNT + 1, capacity)
        self._features[-1] = self._hidden[-1] = 1
        self._relu = Relu(self._hidden[:-1])
        self._logits = scratch.allocate(spec.class_count, capacity)
        self._hidden_errors = scratch.allocate(HIDDEN_COUNT, capacity)
        self._feature_errors = scratch.allocate(capacity, FEATURE_COUNT)
        self._one_hot = np.eye(spec.class_count, dtype=np.float32)

    def draw_parameters(self, rng: np.random.Generator) -> Float32Array:
        """He initialization, with zero biases."""
        parameters = np.zeros_like(self.parameters)
        for layer in split_tensors(parameters, self._shapes).values():
            weight = layer[:-1]
            weight[:] = rng.normal(0, np.sqrt(2 / len(weight)), weight.shape)
        return parameters

    def start_training(self, rng: np.random.Generator) -> None:
        """These models use no randomness."""

    def release_buffers(self) -> None:
        self._scratch.release()

    def compute_logits(self, tiles: ByteArray) -> Float32Array:
        logits = np.empty((len(tiles), len(self._logits)), np.float32)
        for start in range(0, len(tiles), self._capacity):
            part = slice(start, start + self._capacity)
            logits[part] = self._run_forward(tiles[part]).T
        return logits

    def compute_gradient(
        self, tiles: ByteArray, labels: IntArray, logit_offsets: Float32Array
    ) -> Float32Array:
        if len(tiles) <= self._capacity:
            return self._run_pass(tiles, labels, logit_offsets, len(tiles))
        total = np.zeros_like(self._gradient)
        for start in range(0, len(tiles), self._capacity):
            part = slice(start, start + self._capacity)
            total += self._run_pass(tiles[part], labels[part], logit_offsets, len(tiles))
        self._gradient[:] = total
        return self._gradient

    def export_tensors(self) -> Tensors:
        """Return NAME.weight[output, input] and NAME.bias, the layout of torch.nn.Linear."""
        tensors = {}
        for name, layer in self._layers.items():
            tensors[f"{name}.weight"] = layer[:-1].T.copy()
            tensors[f"{name}.bias"] = layer[-1].copy()
        return tensors

    def import_tensors(self, tensors: Tensors) -> None:
        for name, layer in self._layers.items():
            layer[:-1] = tensors[f"{name}.weight"].T
            layer[-1] = tensors[f"{name}.bias"]

    def _run_forward(self, tiles: ByteArray) -> Float32Array:
        """Return logits[C, len(tiles)], a view of the buffer."""
        tile_count = len(tiles)
        if tile_count < self._capacity:
            padding = np.zeros((self._capacity - tile_count, tiles.shape[1]), np.uint8)
            tiles = np.concatenate([tiles, padding])
        self._features[:-1] = self._encoder.run_forward(tiles).T
        np.dot(self._layers["hidden"].T, self._features, out=self._hidden[:-1])
        self._relu.run_forward()
        np.dot(self._layers["output"].T, self._hidden, out=self._logits)
        return self._logits[:, :tile_count]

    def _run_pass(
        self, tiles: ByteArray, labels: IntArray, logit_offsets: Float32Array, batch_size: int
    ) -> Float32Array:
        """Return the gradient of the tiles' summed loss divided by batch_size."""
        values = self._run_forward(tiles)
        values += logit_offsets[:, None]
        values -= np.maximum.reduce(values)
        np.exp(values, out=values)
        values /= np.add.reduce(values)
        values -= self._one_hot.take(labels, axis=1)
        values /= batch_size
        if len(tiles) < self._capacity:
            self._logits[:, len(tiles) :] = 0

        # Each activation buffer is overwritten with its errors once it has been used.
        np.dot(self._hidden, self._logits.T, out=self._gradients["output"])
        np.dot(self._layers["output"][:-1], self._logits, out=self._hidden_errors)
        self._relu.run_backward(self._hidden_errors)
        errors = self._hidden[:-1].T
        np.dot(self._features, errors, out=self._gradients["hidden"])
        np.dot(errors, self._layers["hidden"][:-1].T, out=self._feature_errors)
        self._encoder.run_backward(self._feature_errors)
        return self._gradient
