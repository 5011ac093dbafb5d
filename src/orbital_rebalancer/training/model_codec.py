"""The rounding and packing of a flat vector for the broadcast.

Matrices are rounded to a grid with one step size for each output. The other elements, which are
few or sensitive (normalization scales, variances, frozen weights), stay float32.
"""

import math
from collections.abc import Mapping
from dataclasses import replace
from typing import Protocol, TypeAlias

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

MatrixFactors: TypeAlias = Mapping[str, tuple[list[Float32Array], list[Float32Array]]]
"""The diagonal blocks of the input and output factors, by the matrix's name."""


class ModelCodec(Protocol):
    byte_count: int

    def encode(self, vector: Float32Array, factors: MatrixFactors) -> ByteArray:
        """Return byte_count bytes. factors may be empty."""

    def decode(self, payload: ByteArray) -> Float32Array: ...


def list_other_ranges(layout: ParameterLayout) -> list[slice]:
    """Return the ranges of the flat vector that are in no matrix."""
    is_in_matrix = np.zeros(layout.size, np.float32)
    for matrix in layout.matrices:
        matrix.write(is_in_matrix, np.broadcast_to(np.float32(1), matrix.shape))
    edges = np.flatnonzero(np.diff(is_in_matrix == 0, prepend=False, append=False))
    return [slice(*pair) for pair in edges.reshape(-1, 2).tolist()]


class GridCodec:
    def __init__(self, layout: ParameterLayout, bits: int) -> None:
        self._size, self._bits = layout.size, bits
        self._matrices = () if bits == FLOAT_BITS else layout.matrices
        self._center = (2**bits - 1) / 2
        self._float_ranges = list_other_ranges(replace(layout, matrices=self._matrices))
        sizes = [4 * (part.stop - part.start) for part in self._float_ranges]
        for matrix in self._matrices:
            sizes += [matrix.output_count, count_packed_bytes(math.prod(matrix.shape), bits)]
        self._boundaries = np.cumsum(sizes)[:-1]
        self.byte_count = sum(sizes)

    def encode(self, vector: Float32Array, factors: MatrixFactors) -> ByteArray:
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
