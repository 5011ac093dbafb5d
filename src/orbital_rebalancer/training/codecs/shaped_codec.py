"""A model in two to five bits a parameter, by rounding where it changes the loss least.

The loss grows by about trace(E^T A E G) for a matrix's rounding error E and its Kronecker factors
A and G. Each element is rounded after absorbing the errors of the elements before it (Babai's
nearest plane, as in GPTQ), on a grid that is the finer the more it matters. The integers are
Huffman-coded. journal/broadcast-quantization.md has the measurements.
"""

import itertools
import math
import zlib
from dataclasses import replace
from typing import NamedTuple

import numpy as np
from xxhash import xxh3_128

from orbital_rebalancer.base.arrays import ByteArray, Float32Array
from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.training.codecs.model_codec import GridCodec, MatrixFactors, fits_range
from orbital_rebalancer.training.models.layout import Matrix, ParameterLayout

DAMPINGS = (0.01, 0.05)
"""Of the input and output factors, relative to their mean eigenvalues."""
SCALE_CODES_PER_OCTAVE = 2
MAX_LEVEL = 127
MAX_SHAPED_WEIGHT = 1e12
"""A matrix's sum of squares must be finite in float32."""
SIZE_TOLERANCE_BITS = 0.03
MAX_SEARCH_STEPS = 6
UNFACTORED_BITS = 8
"""The width of a matrix that has no Kronecker factors, such as a grouped convolution."""
MAX_STEP_OCTAVES = 2.65
"""A step is at most 2 ** (MAX_STEP_OCTAVES - bits) deviations: 0.6 bits less than the mean."""
MAX_ERROR_OCTAVES = 2.25
MAX_RELATIVE_ERROR = 0.8
DAMPING_FACTORS = (1.0, 8.0, 64.0)
"""More damping gives less feedback and a smaller error. After the last, there is no feedback."""


class AxisMetric(NamedTuple):
    """One side's factor as |diag(weights) feedback error|^2, block by block."""

    feedbacks: list[tuple[slice, Float32Array]]
    """Lower triangular, with a unit diagonal."""
    weights: Float32Array


def _decompose_factor(blocks: list[Float32Array], length: int, damping: float) -> AxisMetric:
    if not blocks:
        return AxisMetric([], np.ones(length, np.float32))
    feedbacks, weights, start = [], [], 0
    floor = damping * max(sum(float(block.trace()) for block in blocks) / length, 1e-20)
    for block in blocks:
        values, vectors = np.linalg.eigh(block.astype(np.float64))
        damped = (vectors * (np.maximum(values, 0) + max(floor, -values[0]))) @ vectors.T
        root = np.linalg.cholesky(damped[::-1, ::-1])[::-1, ::-1].T.astype(np.float32)
        feedbacks.append((slice(start, start + len(block)), root / root.diagonal()[:, None]))
        weights.append(root.diagonal())
        start += len(block)
    return AxisMetric(feedbacks, np.concatenate(weights))


def round_with_feedback(
    values: Float32Array, steps: Float32Array, left: Float32Array, right: Float32Array
) -> Float32Array:
    """Return the levels for which |left @ (levels * steps - values) @ right.T| <= steps / 2.

    An element depends on those above it and to its left, so each antidiagonal is one operation.
    """
    row_count, column_count = values.shape
    levels, errors = np.zeros((2, row_count, column_count), np.float32)
    products = np.zeros((column_count, row_count), np.float32)  # right @ errors.T
    for diagonal in range(row_count + column_count - 1):
        rows = np.arange(max(diagonal - column_count + 1, 0), min(diagonal + 1, row_count))
        columns = diagonal - rows
        row_range, column_range = slice(rows[0], rows[-1] + 1), slice(columns[-1], columns[0] + 1)
        from_left = np.vecdot(errors[row_range], right[column_range][::-1])
        from_above = np.vecdot(left[row_range], products[column_range][::-1])
        value, step = values[rows, columns], steps[rows, columns]
        level = np.rint((value - from_left - from_above) / step).clip(-MAX_LEVEL, MAX_LEVEL)
        levels[rows, columns] = level
        errors[rows, columns] = error = level * step - value
        products[columns, rows] = error + from_left
    return levels


def _compute_steps(base_step: float, scale_codes: ByteArray, row_count: int) -> Float32Array:
    scales = np.exp2(scale_codes.view(np.int8) / np.float32(SCALE_CODES_PER_OCTAVE))
    return np.outer(scales[:row_count] * np.float32(base_step), scales[row_count:])


def bound_relative_error(bits: float) -> float:
    """Return the bound on the norm of a matrix's error over the norm of the matrix.

    A matrix with an outlier may instead have an error of max(abs(W)) / (2 * MAX_LEVEL) an element.
    """
    return min(MAX_RELATIVE_ERROR, math.pow(2, MAX_ERROR_OCTAVES - bits))


class MatrixRounder:
    """Rounds one matrix at any resolution, within bound_relative_error(bits).

    The factors describe the loss only near the matrix, so a matrix that they call unimportant
    still needs that bound.
    """

    def __init__(
        self, matrix: Matrix, vector: Float32Array, factors: MatrixFactors, bits: float
    ) -> None:
        self._values, self._bits = np.ascontiguousarray(matrix.read(vector)), bits
        self._max_error = bound_relative_error(bits) * float(np.linalg.norm(self._values))
        self._factors = factors.get(matrix.name, ([], []))
        self._damping_factors = iter(DAMPING_FACTORS if matrix.name in factors else ())
        log_sensitivity = self._build_next_metrics()
        self.log_importance = math.log2(self._deviation) + log_sensitivity
        """The log of the square root of the loss that an error of one deviation adds."""

    def _build_next_metrics(self) -> float:
        """Advance to the next of DAMPING_FACTORS, and return the log of the mean sensitivity."""
        factor = next(self._damping_factors, 0.0)
        sides = self._factors if factor else ([], [])
        dampings = [factor * damping for damping in DAMPINGS]
        self._metrics = list(map(_decompose_factor, sides, self._values.shape, dampings))
        logs = [-np.log2(metric.weights) for metric in self._metrics]
        codes = np.concatenate([SCALE_CODES_PER_OCTAVE * (log - log.mean()) for log in logs])
        self.scale_codes = np.rint(codes).astype(np.int8).view(np.uint8)
        relative_values = self._values / _compute_steps(1.0, self.scale_codes, len(self._values))
        self._deviation = math.sqrt(np.mean(relative_values**2)) + 1e-20
        self._min_step = float(np.abs(relative_values).max()) / MAX_LEVEL + 1e-20
        return -float(sum(log.mean() for log in logs))

    def round_values(self, log_step: float) -> tuple[float, ByteArray]:
        """Return the base step, which is about 2 ** log_step deviations, and the levels."""
        relative_step = math.pow(2, min(log_step, MAX_STEP_OCTAVES - self._bits))
        while True:
            base_step = max(self._deviation * relative_step, self._min_step)
            steps = _compute_steps(base_step, self.scale_codes, len(self._values))
            levels = np.rint(self._values / steps)
            feedbacks = [metric.feedbacks for metric in self._metrics]
            for (rows, left), (columns, right) in itertools.product(*feedbacks):
                block = rows, columns
                levels[block] = round_with_feedback(self._values[block], steps[block], left, right)
            if not feedbacks[0] or np.linalg.norm(levels * steps - self._values) <= self._max_error:
                return base_step, levels.astype(np.int8).view(np.uint8).ravel()
            self._build_next_metrics()


class ShapedCodec:
    """GridCodec's bytes for all but the factored matrices, their base steps, and a deflate stream.

    The stream is padded to a fixed size, which the planner can know in advance.
    """

    def __init__(self, layout: ParameterLayout, bits: float) -> None:
        self._bits = bits
        self.matrices = tuple(matrix for matrix in layout.matrices if matrix.rows_per_tile)
        others = tuple(matrix for matrix in layout.matrices if not matrix.rows_per_tile)
        self.grid_codec = GridCodec(replace(layout, matrices=others), UNFACTORED_BITS)
        self._sizes = [math.prod(matrix.shape) for matrix in self.matrices]
        # The second term lets the coarsest grid fit beside its scale codes and Huffman tables.
        self._stream_bytes = max(
            math.ceil(bits * sum(self._sizes) / 8),
            math.ceil((bits - 0.3) * sum(self._sizes) / 8)
            + sum(sum(matrix.shape) // 4 + 48 for matrix in self.matrices),
        )
        self.byte_count = self.grid_codec.byte_count + 4 * len(self._sizes) + self._stream_bytes
        self.value_count = self.grid_codec.value_count + sum(self._sizes)
        self._cached = b"", b""
        """The digest of the last arguments of encode, and their stream."""

    def can_encode(self, vector: Float32Array) -> bool:
        is_in_range = fits_range(self.matrices, vector, MAX_SHAPED_WEIGHT)
        return is_in_range and self.grid_codec.can_encode(vector)

    def encode(self, vector: Float32Array, factors: MatrixFactors) -> ByteArray:
        digest = xxh3_128(vector.tobytes())
        for name, (inputs, outputs) in factors.items():
            digest.update(b"".join([name.encode(), *(item.tobytes() for item in inputs + outputs)]))
        key, stream = self._cached
        if key != digest.digest():  # FedBuff broadcasts one version under many headers.
            stream = self._search_resolution(vector, factors) or self._search_resolution(vector, {})
            self._cached = digest.digest(), stream
        if not stream:
            raise InputError(
                f"training.broadcast_bits = {self._bits} cannot hold this model's weights within a "
                f"relative error of {bound_relative_error(self._bits):.2f}. Raise it."
            )
        payload = self.grid_codec.encode(vector, {}).tobytes() + stream
        return np.frombuffer(payload.ljust(self.byte_count, b"\0"), np.uint8)

    def _search_resolution(self, vector: Float32Array, factors: MatrixFactors) -> bytes:
        """Return the base steps and the stream of the finest resolution that fits, if any.

        All elements add equally to the loss. Halving the steps costs about a bit a value.
        """
        rounders = [MatrixRounder(matrix, vector, factors, self._bits) for matrix in self.matrices]
        weights = np.array([matrix.name in factors for matrix in self.matrices]) * self._sizes
        logs = np.array([rounder.log_importance for rounder in rounders])
        log_steps = 2 - self._bits - (weights > 0) * (logs - logs @ weights / max(weights.sum(), 1))
        best = b""
        for step_count in itertools.count(1):
            base_steps, levels = zip(
                *map(MatrixRounder.round_values, rounders, log_steps), strict=True
            )
            scale_codes = np.concatenate([rounder.scale_codes for rounder in rounders])
            stream = _compress_parts([scale_codes, *levels])
            spare_bits = 8 * (self._stream_bytes - len(stream)) / sum(self._sizes)
            if spare_bits >= 0:
                best = max(best, np.array(base_steps, np.float32).tobytes() + stream, key=len)
            elif log_steps.min() >= MAX_STEP_OCTAVES - self._bits:
                break
            if best and (0 <= spare_bits <= SIZE_TOLERANCE_BITS or step_count >= MAX_SEARCH_STEPS):
                break
            gain = max(1, step_count - MAX_SEARCH_STEPS // 2)
            log_steps += gain * (SIZE_TOLERANCE_BITS / 2 - spare_bits)
        return best

    def decode(self, payload: ByteArray, vector: Float32Array) -> None:
        matrices, offset = self.matrices, self.grid_codec.byte_count
        grid_payload, base_steps, stream = np.split(payload, [offset, offset + 4 * len(matrices)])
        self.grid_codec.decode(grid_payload, vector)
        data = zlib.decompressobj(-zlib.MAX_WBITS).decompress(stream.data)
        sizes = [sum(matrix.shape) for matrix in matrices] + self._sizes
        parts = np.split(np.frombuffer(data, np.uint8), np.cumsum(sizes))
        for index, matrix in enumerate(matrices):
            base_step = base_steps.view(np.float32)[index]
            values = _compute_steps(base_step, parts[index], matrix.shape[0])
            values *= parts[len(matrices) + index].view(np.int8).reshape(matrix.shape)
            matrix.write(vector, values)


def _compress_parts(parts: list[ByteArray]) -> bytes:
    """Give each part its own Huffman table. LZ77 string matching gains too little."""
    compressor = zlib.compressobj(9, wbits=-zlib.MAX_WBITS, strategy=zlib.Z_HUFFMAN_ONLY)
    blocks = [compressor.compress(part.data) + compressor.flush(zlib.Z_BLOCK) for part in parts]
    return b"".join(blocks) + compressor.flush()
