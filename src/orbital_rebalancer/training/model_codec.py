"""The rounding and packing of a flat vector for the broadcast.

Matrices are rounded to a grid with one step size for each output. The other elements, which are
few or sensitive (normalization scales, variances, frozen weights), stay float32.
"""

import math

import numpy as np

from orbital_rebalancer.base.arrays import ByteArray, Float32Array
from orbital_rebalancer.records.recipe import FLOAT_BITS
from orbital_rebalancer.training.layout import ParameterLayout
from orbital_rebalancer.training.packing import (
    count_packed_bytes,
    get_unsigned_type,
    pack_values,
    unpack_values,
)

STEP_SIZES = np.exp2(np.arange(256, dtype=np.float32) / 8 - 26)
"""The step size that each one-byte code stands for."""


class ModelCodec:
    def __init__(self, layout: ParameterLayout, bits: int) -> None:
        self._size, self._bits = layout.size, bits
        self._matrices = () if bits == FLOAT_BITS else layout.matrices
        self._center = (2**bits - 1) / 2
        is_rounded = np.zeros(layout.size, np.float32)
        for matrix in self._matrices:
            matrix.write(is_rounded, np.broadcast_to(np.float32(1), matrix.shape))
        edges = np.flatnonzero(np.diff(is_rounded == 0, prepend=False, append=False))
        self._float_ranges = [slice(*pair) for pair in edges.reshape(-1, 2).tolist()]
        sizes = [4 * (part.stop - part.start) for part in self._float_ranges]
        for matrix in self._matrices:
            sizes += [matrix.output_count, count_packed_bytes(math.prod(matrix.shape), bits)]
        self._boundaries = np.cumsum(sizes)[:-1]
        self.byte_count = sum(sizes)

    def encode(self, vector: Float32Array) -> ByteArray:
        parts = [vector[part].view(np.uint8) for part in self._float_ranges]
        for matrix in self._matrices:
            weights = matrix.read(vector)
            steps = np.abs(weights).max(axis=0) / self._center
            codes = np.searchsorted(STEP_SIZES[:-1], steps).astype(np.uint8)
            levels = np.rint(weights / STEP_SIZES[codes] + self._center).clip(0, 2 * self._center)
            values = levels.astype(get_unsigned_type(self._bits)).ravel()
            parts += [codes, pack_values(values, self._bits)]
        return np.concatenate(parts)

    def decode(self, payload: ByteArray) -> Float32Array:
        vector = np.empty(self._size, np.float32)
        parts = iter(np.split(payload, self._boundaries))
        for float_range in self._float_ranges:
            vector[float_range] = next(parts).view(np.float32)
        for matrix in self._matrices:
            steps = STEP_SIZES[next(parts)]
            values = unpack_values(next(parts), math.prod(matrix.shape), self._bits)
            weights = values.reshape(matrix.shape).astype(np.float32)
            weights -= self._center
            weights *= steps
            matrix.write(vector, weights)
        return vector
