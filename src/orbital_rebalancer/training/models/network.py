"""What the built-in models share: an encoder, one hidden layer, and softmax cross-entropy.

Buffers hold a fixed number of tiles (the capacity): a larger batch accumulates its gradient over
several passes and a smaller one is padded, so scratch memory stays near 1 MB for any batch size.

Every buffer has a leading axis of members. A network with several members computes the gradients
of that many satellites in one pass. Each member has its own matrix products, on equally aligned
operands, so no bit of its result depends on the other members or on their number.
"""

import math
from collections.abc import Callable
from functools import partial
from typing import NamedTuple, Protocol, TypeAlias

import numpy as np

from orbital_rebalancer.base.arrays import ByteArray, Float32Array, IntArray
from orbital_rebalancer.base.scratch import CACHE_LINE_BYTES, Scratch
from orbital_rebalancer.datasets.spec import TileSpec
from orbital_rebalancer.records.recipe import Stage
from orbital_rebalancer.records.work import Kernel
from orbital_rebalancer.training.models.kernels import allocate_aligned, multiply_matrices
from orbital_rebalancer.training.models.layout import Matrix, ParameterLayout
from orbital_rebalancer.training.models.model import (
    LayerObserver,
    Tensors,
    TensorShapes,
    count_parameters,
    split_tensors,
)
from orbital_rebalancer.training.models.stages import add_crops, crop_spec, get_stage_layout
from orbital_rebalancer.training.models.weight_signatures import WeightSignatures

FEATURE_COUNT = 64
HIDDEN_COUNT = 64
MAX_PIXELS_PER_PASS = 32 * 16 * 16
MAX_MEMBER_COUNT = 16
"""The gradients of more members would leave the processor's second-level cache."""

NamedObserver: TypeAlias = Callable[[str, Float32Array, Float32Array], None]
"""Receives a layer's name, its inputs[row, input] and the loss's gradients[row, output]."""


class LayerSize(NamedTuple):
    input_count: int
    output_count: int
    rows_per_tile: int = 1
    kernel: Kernel | None = None


class MemberGradients(NamedTuple):
    """The results of Model.compute_gradient, with a leading axis of members."""

    gradients: Float32Array
    losses: list[float]
    errors: Float32Array


class Encoder(Protocol):
    """The layers that map a tile to FEATURE_COUNT features.

    A layer is one matrix[input width + 1, output width] whose last row is the bias. A layer
    with a Kernel is tied if its matrix has only a row for each input channel. Its gradient
    is one such matrix for each member.
    """

    def __init__(
        self, spec: TileSpec, capacity: int, layers: Tensors, gradients: Tensors, scratch: Scratch
    ): ...

    @staticmethod
    def get_layer_sizes(spec: TileSpec) -> dict[str, LayerSize]:
        """Return the encoder's layers in order."""

    def run_forward(self, tiles: ByteArray) -> Float32Array:
        """Map tiles[member, capacity, byte] to features[member, capacity, FEATURE_COUNT]."""

    def run_backward(self, feature_gradients: Float32Array, observe: NamedObserver | None) -> None:
        """Write the gradients of the last forward pass. May overwrite feature_gradients."""


class Network:
    """A built-in Model. The head's activations have one column per tile and a last row of ones."""

    def __init__(
        self,
        encoder_type: type[Encoder],
        spec: TileSpec,
        batch_size: int,
        stage: Stage = Stage.WHOLE,
        member_count: int = 1,
    ) -> None:
        """spec is that of whole tiles. self.spec is that of the samples of stage."""
        self._encoder_type, self._tile_spec, self._batch_size = encoder_type, spec, batch_size
        self.spec = crop_spec(spec, stage)
        build_layout = partial(_build_layout, encoder_type)
        self.layout = get_stage_layout(add_crops(build_layout(spec), spec, build_layout), stage)
        self._stage_models: dict[Stage, Network] = {}
        self._matrices = {matrix.name: matrix for matrix in self.layout.matrices}
        self._shapes: TensorShapes = {name: matrix.shape for name, matrix in self._matrices.items()}
        self._one_hot = np.eye(spec.class_count, dtype=np.float32)
        self.weight_signatures: WeightSignatures = {}
        self.loss = 0.0
        self.frozen_weights: tuple[Float32Array, ...] = ()
        self.errors: Float32Array = np.empty(0, np.float32)
        self._evaluator: Network | None = None
        self._member_count = member_count
        self._group_networks: dict[int, Network] = {}
        """By capacity, the networks with several members."""
        self._allocate_buffers(self._get_capacity(batch_size))

    def get_stage_model(self, stage: Stage) -> "Network":
        if stage is self.layout.stage:
            return self
        if stage not in self._stage_models:
            self._stage_models[stage] = self._build_network(stage)
        return self._stage_models[stage]

    def _build_network(self, stage: Stage) -> "Network":
        return Network(self._encoder_type, self._tile_spec, self._batch_size, stage)

    def _get_capacity(self, batch_size: int) -> int:
        return max(1, min(batch_size, MAX_PIXELS_PER_PASS // self.spec.tile_size**2))

    def _resize_buffers(self, batch_size: int) -> None:
        if (capacity := self._get_capacity(batch_size)) != self._capacity:
            parameters = self.parameters
            self._allocate_buffers(capacity)
            self.parameters[:] = parameters

    def _allocate_buffers(self, capacity: int) -> None:
        spec, shapes, encoder_type = self.spec, self._shapes, self._encoder_type
        self._scratch = scratch = Scratch()
        self.parameters: Float32Array = scratch.allocate(count_parameters(shapes))
        self._layers = split_tensors(self.parameters, shapes)
        self._gradient = self._allocate_members(scratch.allocate, len(self.parameters))
        self._gradients = {
            name: self._gradient[:, matrix.weight_offset : matrix.ranges[1].stop].reshape(
                -1, *matrix.shape, copy=False
            )
            for name, matrix in self._matrices.items()
        }
        self._capacity = capacity
        self._encoder = encoder_type(spec, capacity, self._layers, self._gradients, scratch)
        self._features = self._allocate_members(allocate_aligned, FEATURE_COUNT + 1, capacity)
        self._hidden = self._allocate_members(allocate_aligned, HIDDEN_COUNT + 1, capacity)
        self._features[:, -1] = self._hidden[:, -1] = 1
        self._logits = self._allocate_members(scratch.allocate, spec.class_count, capacity)
        self._hidden_gradients = scratch.allocate(self._member_count, HIDDEN_COUNT, capacity)
        self._feature_gradients = scratch.allocate(self._member_count, capacity, FEATURE_COUNT)

    def _allocate_members(self, allocate: Callable[..., Float32Array], *shape: int) -> Float32Array:
        """Return zeros[member, *shape], of which each member starts on a cache line."""
        size = math.prod(shape)
        rows = allocate(self._member_count, size + -size % (CACHE_LINE_BYTES // 4))
        return rows[:, :size].reshape(-1, *shape, copy=False)

    def draw_parameters(self, rng: np.random.Generator) -> Float32Array:
        """He initialization, with zero biases."""
        parameters = np.zeros_like(self.parameters)
        for layer in split_tensors(parameters, self._shapes).values():
            weight = layer[:-1]
            weight[:] = rng.normal(0, np.sqrt(2 / len(weight)), weight.shape)
        return parameters

    def start_training(
        self,
        rng: np.random.Generator,
        batch_size: int | None = None,
        freezes_statistics: bool = False,
    ) -> None:
        self._resize_buffers(batch_size or self._batch_size)

    def release_buffers(self) -> None:
        self._group_networks = {}
        self._scratch.release()
        self._evaluator = None
        for model in self._stage_models.values():
            model.release_buffers()

    def compute_logits(self, tiles: ByteArray) -> Float32Array:
        if self._capacity != self._get_capacity(self._batch_size):
            # Resizing would move parameters, and change the rounding of the round's later steps.
            if self._evaluator is None:
                self._evaluator = self._build_network(self.layout.stage)
            self._evaluator.parameters[:] = self.parameters
            return self._evaluator.compute_logits(tiles)
        logits = np.empty((len(tiles), self.spec.class_count), np.float32)
        for start in range(0, len(tiles), self._capacity):
            part = slice(start, start + self._capacity)
            logits[part] = self._run_forward(tiles[None, part])[0].T
        return logits

    def compute_gradient(
        self,
        tiles: ByteArray,
        labels: IntArray,
        logit_offsets: Float32Array,
        class_weights: Float32Array | None = None,
        observe: LayerObserver | None = None,
    ) -> Float32Array:
        def run_pass(start: int) -> Float32Array:
            part = slice(start, start + self._capacity)
            observer = observe and partial(self._observe_layer, observe, len(labels[part]))
            member = tiles[None, part], labels[None, part], logit_offsets[None]
            gradients, losses, errors = self._run_pass(*member, class_weights, len(tiles), observer)
            self.loss += losses[0]
            self.errors[part] = errors[0]
            return gradients

        self.loss, self.errors = 0.0, np.empty(len(tiles), np.float32)
        if len(tiles) <= self._capacity:
            run_pass(0)
        else:
            total = np.zeros_like(self._gradient)
            for start in range(0, len(tiles), self._capacity):
                total += run_pass(start)
            self._gradient[:] = total
        return self._gradient.reshape(-1)

    def count_members(self, batch_size: int) -> int:
        """Return how many batches compute_member_gradients takes. 0 if one needs several passes."""
        return min(self._get_capacity(MAX_PIXELS_PER_PASS) // batch_size, MAX_MEMBER_COUNT)

    def compute_member_gradients(
        self,
        parameters: Float32Array,
        batch_size: int,
        tiles: ByteArray,
        labels: IntArray,
        logit_offsets: Float32Array,
        class_weights: Float32Array | None,
    ) -> MemberGradients:
        """Return what compute_gradient returns for each member after start_training(batch_size).

        tiles, labels and logit_offsets have a leading axis of at most count_members(batch_size).
        """
        count, network = len(tiles), self
        if count == 1:
            self._resize_buffers(batch_size)
        else:
            network = self._get_group_network(batch_size)
            if count < network._member_count:
                padded = np.arange(network._member_count) % count
                tiles, labels, logit_offsets = tiles[padded], labels[padded], logit_offsets[padded]
        network.parameters[:] = parameters
        gradients, losses, errors = network._run_pass(
            tiles, labels, logit_offsets, class_weights, tiles.shape[1], None
        )
        return MemberGradients(gradients[:count], losses[:count], errors[:count])

    def _get_group_network(self, capacity: int) -> "Network":
        if capacity not in self._group_networks:
            stage, member_count = self.layout.stage, self.count_members(capacity)
            network = Network(self._encoder_type, self._tile_spec, capacity, stage, member_count)
            self._group_networks[capacity] = network
        return self._group_networks[capacity]

    def _observe_layer(
        self,
        observe: LayerObserver,
        tile_count: int,
        name: str,
        inputs: Float32Array,
        gradients: Float32Array,
    ) -> None:
        """Group the rows by tile, and drop those of the padding."""
        shape = (self._capacity, self._matrices[name].rows_per_tile, -1)
        inputs, gradients = inputs.reshape(shape), gradients.reshape(shape)
        observe(self._matrices[name], inputs[:tile_count], gradients[:tile_count])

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
        """Return logits[member, C, tile] for tiles[member, tile, byte], a view of the buffer."""
        tile_count, activations = tiles.shape[1], self._hidden[:, :-1]
        if tile_count < self._capacity:
            padding = np.zeros((len(tiles), self._capacity - tile_count, tiles.shape[2]), np.uint8)
            tiles = np.concatenate([tiles, padding], axis=1)
        self._features[:, :-1] = self._encoder.run_forward(tiles).mT
        np.matmul(self._layers["hidden"].T, self._features, out=activations)
        np.maximum(activations, 0, out=activations)
        np.matmul(self._layers["output"].T, self._hidden, out=self._logits)
        return self._logits[..., :tile_count]

    def _run_pass(
        self,
        tiles: ByteArray,
        labels: IntArray,
        logit_offsets: Float32Array,
        class_weights: Float32Array | None,
        batch_size: int,
        observe: NamedObserver | None,
    ) -> MemberGradients:
        """Return the tiles' share of the gradient and of the loss of a batch of batch_size."""
        values = self._run_forward(tiles)
        values += logit_offsets[..., None]
        values -= np.maximum.reduce(values, 1, keepdims=True)
        targets = self._one_hot.take(labels, axis=0).mT
        label_logits = np.add.reduce(values * targets, 1)
        np.exp(values, out=values)
        totals = np.add.reduce(values, 1)
        losses = np.log(totals) - label_logits
        errors = -np.expm1(-losses)
        values /= totals[:, None]
        values -= targets
        values /= batch_size
        if class_weights is not None:
            weights = class_weights[labels]
            values *= weights[:, None]
            losses *= weights
        if tiles.shape[1] < self._capacity:
            self._logits[..., tiles.shape[1] :] = 0

        activations, gradients = self._hidden[:, :-1], self._hidden_gradients
        if observe:
            observe("output", activations.mT, self._logits.mT)
        multiply_matrices(self._hidden, self._logits.mT, self._gradients["output"])
        np.matmul(self._layers["output"][:-1], self._logits, out=gradients)
        gradients *= np.sign(activations)
        if observe:
            observe("hidden", self._features[:, :-1].mT, gradients.mT)
        multiply_matrices(self._features, gradients.mT, self._gradients["hidden"])
        np.matmul(gradients.mT, self._layers["hidden"][:-1].T, out=self._feature_gradients)
        self._encoder.run_backward(self._feature_gradients, observe)
        mean_losses = [loss / batch_size for loss in np.add.reduce(losses, 1).tolist()]
        return MemberGradients(self._gradient, mean_losses, errors)


def _build_layout(encoder_type: type[Encoder], spec: TileSpec) -> ParameterLayout:
    sizes = encoder_type.get_layer_sizes(spec) | {
        "hidden": LayerSize(FEATURE_COUNT, HIDDEN_COUNT),
        "output": LayerSize(HIDDEN_COUNT, spec.class_count),
    }
    matrices: list[Matrix] = []
    offset = flops = 0
    for name, (input_count, output_count, row_count, kernel) in sizes.items():
        # The forward product, the weight gradient and, except in the first layer, the input's.
        flops += (6 if matrices else 4) * row_count * input_count * output_count
        bias_offset = offset + input_count * output_count
        matrices.append(
            Matrix(name, input_count, output_count, offset, bias_offset, False, row_count, kernel)
        )
        offset = bias_offset + output_count
    return ParameterLayout(offset, matrices[-1].output_count, flops, tuple(matrices))
