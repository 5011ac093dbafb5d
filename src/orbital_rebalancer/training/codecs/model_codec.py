"""The rounding and packing of a flat vector, for broadcasts and checkpoints.

Weights are rounded to a grid with one step size for each output. Biases, normalization scales and
buffers are few and sensitive, so they stay float32. Frozen elements are not encoded.
"""

from collections.abc import Iterable, Mapping
from itertools import accumulate, pairwise
from typing import NamedTuple, Protocol, TypeAlias

import numpy as np

from orbital_rebalancer.base.arrays import ByteArray, Float32Array
from orbital_rebalancer.records.recipe import FLOAT_BITS
from orbital_rebalancer.training.codecs.packing import (
    count_packed_bytes,
    get_unsigned_type,
    pack_values,
    unpack_values,
)
from orbital_rebalancer.training.models.layout import Matrix, ParameterLayout

STEP_SIZES = np.exp2(np.arange(256, dtype=np.float32) / 6 - 32)
"""The step size that each one-byte code stands for."""

MIN_GRID_BITS = 6
"""Narrower broadcasts use ShapedCodec."""

FIRST_LAYER_EXTRA_BITS = 5
"""Pixels are strongly correlated, so the first layer's rounding changes the logits 10x more."""
MAX_FIRST_LAYER_SHARE = 0.1
MAX_GRID_BITS = 16

MatrixFactors: TypeAlias = Mapping[str, tuple[list[Float32Array], list[Float32Array]]]
"""The diagonal blocks of the input and output factors, by the matrix's name."""


def compute_grid_range(bits: int) -> float:
    """Return the largest magnitude that a grid of this width covers."""
    return float(STEP_SIZES[-1]) * ((1 << bits) - 1) / 2


MAX_WEIGHT = compute_grid_range(MIN_GRID_BITS)
"""The largest magnitude that the grid of every broadcast and checkpoint covers."""


def fits_range(matrices: Iterable[Matrix], vector: Float32Array, limit: float) -> bool:
    """Return whether no weight of matrices in the flat vector has a magnitude above limit."""
    weights = (vector[matrix.ranges[0]] for matrix in matrices)
    return all(max(values.max(), -values.min()) <= limit for values in weights)


class ModelCodec(Protocol):
    byte_count: int
    value_count: int
    """The rounded values of a vector. The others are copied or omitted."""

    def can_encode(self, vector: Float32Array) -> bool:
        """Return whether every weight of the finite vector is within the codec's range."""

    def encode(self, vector: Float32Array, factors: MatrixFactors) -> ByteArray:
        """Return byte_count bytes. factors may be empty."""

    def decode(self, payload: ByteArray, vector: Float32Array) -> None:
        """Write every element that is not frozen into vector."""


class _GridPart(NamedTuple):
    """A matrix's weights in the flat vector, and its codes and levels in the payload."""

    span: slice
    shape: tuple[int, int]
    step_shape: tuple[int, ...]
    width: int
    center: np.float32
    code_part: slice
    level_part: slice


class GridCodec:
    """The float32 ranges, and then each matrix's step codes and its levels in storage order.

    A weight's error is at most half of its output's step, which is the smallest of STEP_SIZES
    whose grid covers the output's weights.
    """

    def __init__(self, layout: ParameterLayout, bits: int) -> None:
        self.matrices = () if bits == FLOAT_BITS else layout.matrices
        self._widths = dict.fromkeys(self.matrices, bits)
        for matrix in [matrix for matrix in self.matrices if matrix.rows_per_tile][:1]:
            if (
                matrix.input_count * matrix.output_count
                <= MAX_FIRST_LAYER_SHARE * layout.whole_size
            ):
                self._widths[matrix] = min(bits + FIRST_LAYER_EXTRA_BITS, MAX_GRID_BITS)
        self.float_ranges = [part.ranges[0] for part in layout.vectors + layout.buffers]
        for matrix in layout.matrices:
            self.float_ranges += matrix.ranges if bits == FLOAT_BITS else matrix.ranges[1:]
        sizes = [4 * (span.stop - span.start) for span in self.float_ranges]
        for matrix, width in self._widths.items():
            weight_count = matrix.input_count * matrix.output_count
            sizes += [matrix.output_count, count_packed_bytes(weight_count, width)]
        parts = [slice(*bounds) for bounds in pairwise(accumulate(sizes, initial=0))]
        self._float_parts = list(zip(self.float_ranges, parts, strict=False))
        code_parts = parts[len(self.float_ranges) :]
        self._grid_parts = [
            _GridPart(
                matrix.ranges[0],
                (-1, matrix.input_count) if matrix.is_transposed else (-1, matrix.output_count),
                (-1, 1) if matrix.is_transposed else (-1,),
                width,
                np.float32((2**width - 1) / 2),
                *code_parts[2 * index : 2 * index + 2],
            )
            for index, (matrix, width) in enumerate(self._widths.items())
        ]
        self.byte_count = sum(sizes)
        self.value_count = sum(part.input_count * part.output_count for part in self.matrices)

    def can_encode(self, vector: Float32Array) -> bool:
        widths = self._widths.items()
        return all(
            fits_range([matrix], vector, compute_grid_range(bits)) for matrix, bits in widths
        )

    def encode(self, vector: Float32Array, factors: MatrixFactors) -> ByteArray:
        parts = [vector[span].view(np.uint8) for span in self.float_ranges]
        for matrix, width in self._widths.items():
            weights, center = matrix.get_weight(vector), (2**width - 1) / 2
            steps = np.maximum(weights.max(axis=0), -weights.min(axis=0)) / center
            codes = np.searchsorted(STEP_SIZES[:-1], steps).astype(np.uint8)
            levels = (weights / STEP_SIZES[codes]).ravel("F" if matrix.is_transposed else "C")
            levels += center
            np.rint(levels, out=levels).clip(0, 2 * center, out=levels)
            parts += [codes, pack_values(levels.astype(get_unsigned_type(width)), width)]
        return np.concatenate([np.empty(0, np.uint8), *parts])

    def decode(self, payload: ByteArray, vector: Float32Array) -> None:
        source, target = payload.data, vector.data.cast("B")
        for span, part in self._float_parts:
            target[4 * span.start : 4 * span.stop] = source[part]
        for span, shape, step_shape, width, center, code_part, level_part in self._grid_parts:
            stored = vector[span]
            stored[:] = unpack_values(payload[level_part], len(stored), width)
            stored -= center
            weights = stored.reshape(shape)
            weights *= STEP_SIZES.take(payload[code_part]).reshape(step_shape)
