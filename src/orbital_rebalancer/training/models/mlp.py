"""The encoder of mlp: one dense layer over all pixels."""

import numpy as np

from orbital_rebalancer.base.arrays import ByteArray, Float32Array
from orbital_rebalancer.base.scratch import Scratch
from orbital_rebalancer.datasets.spec import TileSpec
from orbital_rebalancer.training.models.kernels import Relu, multiply_matrices
from orbital_rebalancer.training.models.model import Tensors
from orbital_rebalancer.training.models.network import FEATURE_COUNT, LayerSize, NamedObserver


class DenseEncoder:
    """See network.Encoder."""

    def __init__(
        self, spec: TileSpec, capacity: int, layers: Tensors, gradients: Tensors, scratch: Scratch
    ) -> None:
        self._layer, self._gradient = layers["input"], gradients["input"]
        self._means = np.tile(np.array(spec.pixel_mean, np.float32), spec.tile_size**2)
        self._factors = np.tile(1 / np.array(spec.pixel_scale, np.float32), spec.tile_size**2)
        self._pixels = scratch.allocate(len(self._gradient), capacity, spec.pixel_byte_count)
        self._features = scratch.allocate(len(self._gradient), capacity, FEATURE_COUNT)
        self._relu = Relu(self._features)

    @staticmethod
    def get_layer_sizes(spec: TileSpec) -> dict[str, LayerSize]:
        return {"input": LayerSize(spec.pixel_byte_count, FEATURE_COUNT)}

    def run_forward(self, tiles: ByteArray) -> Float32Array:
        self._pixels[:] = tiles
        self._pixels -= self._means
        self._pixels *= self._factors
        np.matmul(self._pixels, self._layer[:-1], out=self._features)
        self._features += self._layer[-1]
        self._relu.run_forward()
        return self._features

    def run_backward(self, feature_gradients: Float32Array, observe: NamedObserver | None) -> None:
        self._relu.run_backward(feature_gradients)
        if observe:
            observe("input", self._pixels, self._features)
        multiply_matrices(self._pixels.mT, self._features, self._gradient[:, :-1])
        self._features.sum(axis=1, out=self._gradient[:, -1])
