"""A model in two to five bits a parameter, by rounding where it changes the loss least.

The loss grows by about trace(E^T A E G) for a matrix's rounding error E and its Kronecker factors
A and G. Each element is rounded after absorbing the errors of the elements before it (Babai's
nearest plane, as in GPTQ), on a grid that is the finer the more it matters. The integers are
Huffman-coded. journal/broadcast-quantization.md has the measurements.
"""

import itertools
import math
import zlib
from typing import NamedTuple

import numpy as np

from orbital_rebalancer.base.arrays import ByteArray, Float32Array
from orbital_rebalancer.training.layout import Matrix, ParameterLayout
from orbital_rebalancer.training.model_codec import MatrixFactors, list_other_ranges

DAMPINGS = (0.01, 0.05)
"""Of the input and output factors, relative to their mean eigenvalues."""
SCALE_CODES_PER_OCTAVE = 2
MAX_LEVEL = 127
SIZE_TOLERANCE_BITS = 0.03
MAX_SEARCH_STEPS = 6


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


class MatrixRounder:
    """Rounds one matrix at any resolution."""

    def __init__(self, matrix: Matrix, vector: Float32Array, factors: MatrixFactors) -> None:
        self._values = np.ascontiguousarray(matrix.read(vector))
        self._metrics = list(
            map(_decompose_factor, factors.get(matrix.name, ([], [])), matrix.shape, DAMPINGS)
        )
        logs = [-np.log2(metric.weights) for metric in self._metrics]
        codes = np.concatenate([SCALE_CODES_PER_OCTAVE * (log - log.mean()) for log in logs])
        self.scale_codes = np.rint(codes).astype(np.int8).view(np.uint8)
        relative_values = self._values / _compute_steps(1.0, self.scale_codes, len(self._values))
        deviation = math.sqrt(np.mean(relative_values**2)) + 1e-20
        self._min_step = float(np.abs(relative_values).max()) / MAX_LEVEL + 1e-20
        self._unit_step = deviation
        if matrix.name in factors:
            self._unit_step = float(2 ** sum(log.mean() for log in logs))
        self.log_deviation = math.log2(deviation / self._unit_step)

    def round_values(self, resolution: float) -> tuple[float, ByteArray]:
        """Return the base step and the levels. All elements add equally to the loss."""
        base_step = max(self._unit_step * resolution, self._min_step)
        steps = _compute_steps(base_step, self.scale_codes, len(self._values))
        levels = np.rint(self._values / steps)
        feedbacks = (metric.feedbacks for metric in self._metrics)
        for (rows, left), (columns, right) in itertools.product(*feedbacks):
            block = rows, columns
            levels[block] = round_with_feedback(self._values[block], steps[block], left, right)
        return base_step, levels.astype(np.int8).view(np.uint8).ravel()


class ShapedCodec:
    """The other elements and each matrix's base step as float32, and then one deflate stream.

    The stream is padded to a fixed size, which the planner can know in advance.
    """

    def __init__(self, layout: ParameterLayout, bits: float) -> None:
        self._layout, self._bits = layout, bits
        self._other_ranges = list_other_ranges(layout)
        self._sizes = [math.prod(matrix.shape) for matrix in layout.matrices]
        self._float_bytes = 4 * (layout.size - sum(self._sizes) + len(self._sizes))
        # The second term lets the coarsest grid, which leaves only scale codes and zeros, fit.
        self._stream_bytes = max(
            math.ceil(bits * sum(self._sizes) / 8),
            sum(self._sizes) // 8 + sum(sum(matrix.shape) + 32 for matrix in layout.matrices),
        )
        self.byte_count = self._float_bytes + self._stream_bytes

    def encode(self, vector: Float32Array, factors: MatrixFactors) -> ByteArray:
        """Search for the finest resolution that fits. Halving it costs about a bit a value."""
        rounders = [MatrixRounder(matrix, vector, factors) for matrix in self._layout.matrices]
        log_deviations = [rounder.log_deviation for rounder in rounders]
        log_resolution = float(np.average(log_deviations, weights=self._sizes)) + 2 - self._bits
        best = b""
        for step_count in itertools.count(1):
            base_steps, levels = zip(
                *(rounder.round_values(2**log_resolution) for rounder in rounders), strict=True
            )
            scale_codes = np.concatenate([rounder.scale_codes for rounder in rounders])
            stream = _compress_parts([scale_codes, *levels])
            spare_bits = 8 * (self._stream_bytes - len(stream)) / sum(self._sizes)
            if spare_bits >= 0:
                best = max(best, np.array(base_steps, np.float32).tobytes() + stream, key=len)
            if best and (0 <= spare_bits <= SIZE_TOLERANCE_BITS or step_count >= MAX_SEARCH_STEPS):
                break
            gain = max(1, step_count - MAX_SEARCH_STEPS // 2)
            log_resolution += gain * (SIZE_TOLERANCE_BITS / 2 - spare_bits)
        payload = b"".join([*(vector[part].tobytes() for part in self._other_ranges), best])
        return np.frombuffer(payload.ljust(self.byte_count, b"\0"), np.uint8)

    def decode(self, payload: ByteArray) -> Float32Array:
        vector, matrices = np.empty(self._layout.size, np.float32), self._layout.matrices
        floats = payload[: self._float_bytes].view(np.float32)
        for part in self._other_ranges:
            vector[part], floats = np.split(floats, [part.stop - part.start])
        stream = zlib.decompressobj(-zlib.MAX_WBITS).decompress(payload[self._float_bytes :].data)
        sizes = [sum(matrix.shape) for matrix in matrices] + self._sizes
        parts = np.split(np.frombuffer(stream, np.uint8), np.cumsum(sizes))
        for index, matrix in enumerate(matrices):
            values = _compute_steps(floats[index], parts[index], matrix.shape[0])
            values *= parts[len(matrices) + index].view(np.int8).reshape(matrix.shape)
            matrix.write(vector, values)
        return vector


def _compress_parts(parts: list[ByteArray]) -> bytes:
    """Give each part its own Huffman table. LZ77 string matching gains too little."""
    compressor = zlib.compressobj(9, wbits=-zlib.MAX_WBITS, strategy=zlib.Z_HUFFMAN_ONLY)
    blocks = [compressor.compress(part.data) + compressor.flush(zlib.Z_BLOCK) for part in parts]
    return b"".join(blocks) + compressor.flush()
