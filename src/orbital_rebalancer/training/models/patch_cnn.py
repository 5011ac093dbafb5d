"""The encoder of patch_cnn: two 2x2 convolutions of stride 2, and a mean over positions.

Pixels are stored in patch order, so each convolution is one matrix product: over the 2x2 patches,
then over the 4x4 blocks. Nearly all of a run's arithmetic is here (journal/sgd-step.md).
With tied taps, the second product reads the mean of each block's four patches.
"""

import math
from functools import cache, partial

import numpy as np

from orbital_rebalancer.base.arrays import ByteArray, Float32Array
from orbital_rebalancer.base.scratch import Scratch
from orbital_rebalancer.datasets.spec import TileSpec
from orbital_rebalancer.records.work import Kernel
from orbital_rebalancer.training.models.kernels import (
    Bias,
    Relu,
    allocate_aligned,
    has_small_matrix_kernel,
)
from orbital_rebalancer.training.models.model import Tensors
from orbital_rebalancer.training.models.network import FEATURE_COUNT, LayerSize, NamedObserver

PATCH_CHANNEL_COUNT = 32
BLOCK_INPUT_COUNT = 4 * PATCH_CHANNEL_COUNT
ROWS_PER_PRODUCT = 64
"""Products this small take 10% off a step on the small-matrix kernel, and add 4% without it."""


class PatchEncoder:
    """See network.Encoder."""

    def __init__(
        self, spec: TileSpec, capacity: int, layers: Tensors, gradients: Tensors, scratch: Scratch
    ) -> None:
        self._patch_layer, self._patch_gradient = layers["patch"], gradients["patch"]
        self._block_layer, self._block_weight = layers["block"], layers["block"][:-1]
        self._block_gradient = gradients["block"]
        self._normalization = _build_normalization(spec)
        self._raw_layer = scratch.allocate(*self._patch_layer.shape)
        input_count = len(self._block_weight)
        self._transposed_block_weight = scratch.allocate(FEATURE_COUNT, input_count)

        member_count, position_count = len(self._patch_gradient), (spec.tile_size // 4) ** 2
        block_count, allocate = capacity * position_count, partial(scratch.allocate, member_count)
        self._raw_gradient = allocate(*self._patch_layer.shape)
        self._pixels = allocate(4 * block_count, 4 * spec.band_count)
        self._ones = allocate_aligned(4 * block_count)
        self._ones[:] = 1
        self._patches = allocate(4 * block_count, PATCH_CHANNEL_COUNT)
        self._is_tied = input_count < BLOCK_INPUT_COUNT
        self._block_patches = self._patches.reshape(-1, 4, PATCH_CHANNEL_COUNT)
        self._block_inputs = self._patches.reshape(-1, block_count, BLOCK_INPUT_COUNT)
        if self._is_tied:
            self._block_inputs = allocate(block_count, input_count)
        self._blocks = allocate(block_count, FEATURE_COUNT)
        self._tile_blocks = self._blocks.reshape(-1, capacity, position_count, FEATURE_COUNT)
        self._features = allocate(capacity, FEATURE_COUNT)
        self._patch_bias, self._block_bias = (
            Bias(self._patches, scratch),
            Bias(self._blocks, scratch),
        )
        self._patch_relu = Relu(self._block_patches)
        self._block_relu = Relu(self._tile_blocks)
        self._pooling_weights = allocate_aligned(position_count)
        self._pooling_weights[:] = 1 / position_count

        is_split = has_small_matrix_kernel() and block_count % ROWS_PER_PRODUCT == 0
        product_count = block_count // ROWS_PER_PRODUCT if is_split else 1
        stack = member_count, product_count
        self._stacked_inputs = self._block_inputs.reshape(*stack, -1, input_count)
        self._stacked_blocks = self._blocks.reshape(*stack, -1, FEATURE_COUNT)
        # The partial gradients are summed before the activation gradients overwrite them.
        partial_count = math.prod(stack) * self._block_weight.size if product_count > 1 else 0
        shared = scratch.allocate(max(partial_count, self._block_inputs.size))
        self._partial_gradients = self._block_gradient[:, None, :-1]
        if partial_count:
            self._partial_gradients = shared[:partial_count].reshape(*stack, input_count, -1)
        self._input_gradients = shared[: self._block_inputs.size].reshape(
            len(self._block_patches), -1, PATCH_CHANNEL_COUNT
        )
        self._stacked_gradients = self._input_gradients.reshape(self._stacked_inputs.shape)

    @staticmethod
    def get_layer_sizes(spec: TileSpec) -> dict[str, LayerSize]:
        block_count, side = (spec.tile_size // 4) ** 2, spec.tile_size // 2
        kernel = Kernel(2, PATCH_CHANNEL_COUNT, FEATURE_COUNT, (side, side), block_count)
        return {
            "patch": LayerSize(4 * spec.band_count, PATCH_CHANNEL_COUNT, 4 * block_count),
            "block": LayerSize(BLOCK_INPUT_COUNT, FEATURE_COUNT, block_count, kernel),
        }

    def run_forward(self, tiles: ByteArray) -> Float32Array:
        self._pixels[:] = tiles.reshape(self._pixels.shape)
        np.dot(self._normalization, self._patch_layer, out=self._raw_layer)
        np.matmul(self._pixels, self._raw_layer[:-1], out=self._patches)
        self._patch_bias.add_vector(self._raw_layer[-1])
        self._patch_relu.run_forward()
        if self._is_tied:
            sums = self._block_inputs.reshape(-1, PATCH_CHANNEL_COUNT)
            np.einsum("bpc->bc", self._block_patches, out=sums)
            self._block_inputs *= 0.25
        np.matmul(self._stacked_inputs, self._block_weight, out=self._stacked_blocks)
        self._block_bias.add_vector(self._block_layer[-1])
        self._block_relu.run_forward()
        np.matmul(self._pooling_weights, self._tile_blocks, out=self._features)
        return self._features

    def run_backward(self, feature_gradients: Float32Array, observe: NamedObserver | None) -> None:
        ones = self._ones  # a product with ones sums columns 10 times faster than np.sum
        feature_gradients *= self._pooling_weights[0]
        self._block_relu.run_backward(feature_gradients[:, :, None])
        if observe:
            observe("block", self._block_inputs, self._blocks)
        partials = self._partial_gradients
        np.matmul(self._stacked_inputs.mT, self._stacked_blocks, out=partials)
        member_count, product_count = partials.shape[:2]
        if product_count > 1:
            terms = partials.reshape(member_count, product_count, -1)
            sums = self._block_gradient[:, :-1].reshape(member_count, -1, copy=False)
            np.matmul(ones[:product_count], terms, out=sums)
        np.matmul(ones[: self._blocks.shape[1]], self._blocks, out=self._block_gradient[:, -1])

        self._transposed_block_weight[:] = self._block_weight.T
        np.matmul(self._stacked_blocks, self._transposed_block_weight, out=self._stacked_gradients)
        if self._is_tied:
            self._input_gradients *= 0.25
        self._patch_relu.run_backward(self._input_gradients)
        if observe:
            inputs = self._pixels @ self._normalization[:-1, :-1]
            inputs += self._normalization[-1, :-1]
            observe("patch", inputs, self._patches)
        np.matmul(self._pixels.mT, self._patches, out=self._raw_gradient[:, :-1])
        np.matmul(ones, self._patches, out=self._raw_gradient[:, -1])
        np.matmul(self._normalization.T, self._raw_gradient, out=self._patch_gradient)


@cache
def _build_normalization(spec: TileSpec) -> Float32Array:
    """Return the matrix that maps a row [raw patch, 1] to [(raw patch - mean) / scale, 1].

    Applying it to the first layer's few weights is cheaper than applying it to every patch.
    """
    means, scales = np.tile(spec.pixel_mean, 4), np.tile(spec.pixel_scale, 4)
    matrix = allocate_aligned(len(means) + 1, len(means) + 1)
    matrix[:-1, :-1] = np.diag(1 / scales)
    matrix[-1] = np.append(-means / scales, 1)
    return matrix
