"""From a satellite's tensors to integers, and from the integers' sum to the weighted mean.

journal/update-quantization.md compares the options.
"""

import math
import operator
from collections.abc import Collection
from typing import Any, NamedTuple, Protocol

import numpy as np
from numpy.typing import NDArray

from orbital_rebalancer.base.arrays import Float32Array, FloatArray, IntArray
from orbital_rebalancer.records.recipe import EXACT_BITS
from orbital_rebalancer.records.updates import PackedUpdate
from orbital_rebalancer.training.codecs.packing import (
    CHUNK_LENGTH,
    IntegerUpdate,
    compute_sum_width,
    unpack_values,
)
from orbital_rebalancer.training.codecs.rounding import TensorRounder
from orbital_rebalancer.training.codecs.sketches import (
    ELEMENTS_PER_BUCKET,
    MAX_BUCKET_VALUE,
    MAX_PEAK,
    MIN_PEAK,
    PEAK_WORD_COUNT,
    decode_peaks,
    decode_sketch,
    encode_peaks,
    encode_sketch,
)
from orbital_rebalancer.training.models.layout import ParameterLayout
from orbital_rebalancer.training.models.model import (
    Tensors,
    TensorShapes,
    count_parameters,
    split_tensors,
)

FIXED_POINT_SCALE = 2**24
MAX_MAGNITUDE = 2**10
MAX_SAMPLE_COUNT = 2**29 - 1
"""With these bounds no sum of updates overflows: 2^24 * 2^10 * (2^29 - 1) < 2^63."""
MAX_STATISTIC_SUM = 2**37
"""Bounds a statistic times the round's planned samples. Four times as many would still fit."""
SCALAR_SCALE = 2**32
"""Fixed-point scale of the unquantized values beside a quantized update, whose weight is near 1."""
SEED_COUNT = 2**24
SAMPLE_NOISE_RATIO = 3.0
"""A typical ratio of one tile's gradient to the mean gradient of a satellite's tiles."""
FACTOR_HEADROOM_RATIO = 0.5
"""Without sketches_factors, a factor needs resolution more than range."""
INITIAL_FACTOR_RANGE = 32
MAX_EXACT_OVERFLOW_SIZE = 256
"""The most elements of a statistic to which Recipe.has_exact_overflow applies, at 8 bytes each."""
MAX_RANGE_DECAY = 0.9
RANGE_RAMP_ROUNDS = 4
"""The initial ranges are a guess, so ranges may shrink faster in the first rounds."""


class Update(NamedTuple):
    """One satellite's result, or the mean of a round's results weighted by their samples."""

    change: Float32Array
    """A flat vector: the change of the parameters, or the negative gradient."""
    statistics: Tensors
    loss: float


class UpdateGrid(NamedTuple):
    """The quantization parameters of one round, which the broadcast carries."""

    weight_unit: float
    """A satellite encodes its update times sample_count / weight_unit."""
    ranges: Float32Array
    """The largest magnitude on each tensor's grid."""
    seed: int
    """Of the overflow sketch. It is below SEED_COUNT, and differs between rounds."""


class UpdateCodec(Protocol):
    exact_count: int
    """Length of PackedUpdate.exact."""
    value_count: int
    initial_ranges: Float32Array
    """UpdateGrid.ranges of the first round."""

    def encode(
        self, update: Update, sample_count: int, grid: UpdateGrid, rng: np.random.Generator
    ) -> IntegerUpdate:
        """Encode a finite update. All of a round's satellites share grid."""

    def decode(self, total: PackedUpdate) -> tuple[Update, Float32Array]:
        """Return the mean of the updates in total, and each tensor's peak for predict_ranges."""

    def predict_ranges(
        self, ranges: Float32Array, peaks: Float32Array, headroom: float, step_count: int
    ) -> Float32Array:
        """Return the ranges of the round after step_count, which had ranges and peaks.

        step_count is 0 after a round that only measured the model.
        """


class FixedPointCodec:
    """rint(value * 2^24) * sample_count as int64, followed by sample_count and the loss.

    Frozen weights are left out. The caller keeps the statistics within compute_statistic_limit.
    """

    value_count = 0
    initial_ranges = np.empty(0, np.float32)

    def __init__(self, layout: ParameterLayout, statistic_shapes: TensorShapes) -> None:
        self._layout_size, self._statistic_shapes = layout.size, statistic_shapes
        starts = [0, *(part.offset + part.size for part in layout.frozen)]
        stops = [*(part.offset for part in layout.frozen), layout.size]
        self._spans = list(map(slice, starts, stops))
        self._size = sum(stops) - sum(starts)
        self.exact_count = self._size + count_parameters(statistic_shapes) + 2

    def encode(
        self, update: Update, sample_count: int, grid: UpdateGrid, rng: np.random.Generator
    ) -> IntegerUpdate:
        statistics = [update.statistics[name].ravel() for name in self._statistic_shapes]
        changes = [update.change[span] for span in self._spans]
        tail = [1 / FIXED_POINT_SCALE, update.loss]
        values = np.concatenate([*changes, *statistics, tail], dtype=np.float32)
        for part in (values[: self._size], values[-1:]):
            part.clip(-MAX_MAGNITUDE, MAX_MAGNITUDE, out=part)
        values *= FIXED_POINT_SCALE  # exact, since the scale is a power of two
        exact = np.rint(values, out=values).astype(np.int64)
        exact *= sample_count
        return IntegerUpdate(exact, np.empty(0, np.uint8), 0)

    def decode(self, total: PackedUpdate) -> tuple[Update, Float32Array]:
        sample_count = int(total.exact[-2])
        if not 0 < sample_count <= MAX_SAMPLE_COUNT:
            raise ValueError(
                f"sample_count must be between 1 and {MAX_SAMPLE_COUNT}, got {sample_count}"
            )
        mean = (total.exact / float(FIXED_POINT_SCALE * sample_count)).astype(np.float32)
        # Before format version 4, an update held the frozen weights too.
        spans = self._spans if len(mean) == self.exact_count else [slice(0, self._layout_size)]
        change, offset = np.zeros(self._layout_size, np.float32), 0
        for span in spans:
            change[span] = mean[offset : offset + span.stop - span.start]
            offset += span.stop - span.start
        statistics = split_tensors(mean[offset:], self._statistic_shapes)
        return Update(change, statistics, float(mean[-1])), np.empty(0, np.float32)

    def predict_ranges(
        self, ranges: Float32Array, peaks: Float32Array, headroom: float, step_count: int
    ) -> Float32Array:
        return ranges


class StochasticCodec:
    """Unbiased rounding of each tensor to a grid over [-range, range] that all satellites share.

    The part of an element beyond the range enters a count sketch, so the decoded mean is unbiased
    for any ranges. Good ranges only make it precise.

    The statistics in factor_names are Kronecker factors. Without sketches_factors, as before format
    version 6, one that exceeds its range is scaled down as a whole, and the server restores the
    magnitude of the mean. That is biased.

    The exact part is the weight, the loss, the seed, each tensor's magnitude and the share of the
    grid that it fills, the buffers, each tensor's peak words, and the sketches.
    """

    def __init__(
        self,
        layout: ParameterLayout,
        statistic_shapes: TensorShapes,
        bits: int,
        factor_names: Collection[str] = (),
        sketches_factors: bool = True,
        has_exact_overflow: bool = False,
    ) -> None:
        self._layout, self._statistic_shapes, self._bits = layout, statistic_shapes, bits
        shapes = [part.shape for part in layout.trainable] + list(statistic_shapes.values())
        sizes = np.array([math.prod(shape) for shape in shapes])
        self._offsets: list[int] = [0, *sizes.cumsum().tolist()]
        self._is_factor = np.array(
            [False] * len(layout.trainable) + [name in factor_names for name in statistic_shapes]
        )
        self._is_scaled = self._is_factor & (not sketches_factors)
        self._max_level = 2 ** (bits - 1) - 1
        self._scaled_indices: list[int] = np.flatnonzero(self._is_scaled).tolist()
        spans = [[(0, span) for span in part.ranges] for part in layout.trainable]
        for source, size in enumerate(sizes[len(spans) :].tolist(), 1):
            spans.append([(source, slice(0, size))])
        self._rounder = TensorRounder(spans, bits)
        bucket_counts = np.where(self._is_scaled, 0, -(-sizes // ELEMENTS_PER_BUCKET))
        if has_exact_overflow:
            is_exact = ~self._is_factor & (sizes <= MAX_EXACT_OVERFLOW_SIZE)
            is_exact[: len(layout.trainable)] = False
            bucket_counts = np.where(is_exact, sizes, bucket_counts)
        buffer_size = sum(part.size for part in layout.buffers)
        counts = [2, 1, 2 * len(sizes), buffer_size, PEAK_WORD_COUNT * len(sizes), *bucket_counts]
        self._bucket_counts: list[int] = bucket_counts.tolist()
        self._exact_boundaries: list[int] = np.cumsum(counts)[:-1].tolist()
        self.exact_count = int(sum(counts))
        self.value_count = self._rounder.value_count
        factor_range = INITIAL_FACTOR_RANGE if sketches_factors else 0
        self.initial_ranges = np.where(self._is_factor, factor_range, 1).astype(np.float32)

    def encode(
        self, update: Update, sample_count: int, grid: UpdateGrid, rng: np.random.Generator
    ) -> IntegerUpdate:
        weight, max_level = sample_count / grid.weight_unit, self._max_level
        sources = [
            update.change,
            *[update.statistics[key].ravel() for key in self._statistic_shapes],
        ]
        magnitudes = self._rounder.compute_peaks(sources)
        peaks = [weight * magnitude for magnitude in magnitudes]
        limits = [max(limit, MIN_PEAK) for limit in grid.ranges.tolist()]
        extents = limits.copy()
        for index in self._scaled_indices:
            limits[index], extents[index] = max(limits[index], peaks[index]), peaks[index]
        scales = [weight * max_level / limit for limit in limits]
        values = self._rounder.round_tensors(sources, scales, magnitudes, rng)

        exact = np.zeros(self.exact_count, np.int64)
        header = [
            round(SCALAR_SCALE * weight),
            round(SCALAR_SCALE * weight * min(update.loss, MAX_MAGNITUDE)),
            grid.seed,
            *[round(SCALAR_SCALE * min(extent, MAX_PEAK)) for extent in extents],
            *[round(SCALAR_SCALE * share) for share in map(operator.truediv, extents, limits)],
        ]
        exact[: len(header)] = header
        buffer_start, peak_start, *sketch_starts = self._exact_boundaries[2:]
        if self._layout.buffers:
            changes = np.concatenate([part.read(update.change) for part in self._layout.buffers])
            changes = changes.clip(-MAX_MAGNITUDE, MAX_MAGNITUDE).astype(np.float64)
            exact[buffer_start:peak_start] = np.rint(SCALAR_SCALE * weight * changes)
        exact[peak_start : sketch_starts[0]] = encode_peaks(peaks)
        for index, start in enumerate(sketch_starts):
            if peaks[index] > limits[index]:
                levels = np.concatenate(self._list_segments(update)[index], dtype=np.float64)
                levels *= scales[index]
                levels -= levels.clip(-max_level, max_level)
                sketch = encode_sketch(levels, self._bucket_counts[index], grid.seed, rng)
                exact[start : start + len(sketch)] = sketch
        return IntegerUpdate(exact, values, self._bits)

    def decode(self, total: PackedUpdate) -> tuple[Update, Float32Array]:
        (weight, loss), seed, scales, buffers, peak_words, *sketches = self._split_exact(
            total.exact
        )
        magnitudes, grid_shares = scales.reshape(2, -1)
        steps = magnitudes / np.maximum(grid_shares, 1) * SCALAR_SCALE / weight / self._max_level
        width = compute_sum_width(total.value_bits, total.term_count)
        values = unpack_values(total.packed, total.value_count, width)
        statistics = {
            name: np.empty(shape, np.float32) for name, shape in self._statistic_shapes.items()
        }
        mean = Update(np.zeros(self._layout.size, np.float32), statistics, float(loss / weight))
        for index, segments in enumerate(self._list_segments(mean)):
            levels = values[self._offsets[index] : self._offsets[index + 1]].astype(np.float64)
            levels -= total.term_count * self._max_level
            if sketches[index].any():
                levels += decode_sketch(sketches[index], len(levels), seed[0] // total.term_count)
            for segment in segments:
                np.multiply(levels[: len(segment)], steps[index], out=segment)
                levels = levels[len(segment) :]
        for buffer in self._layout.buffers:
            buffer.write(mean.change, buffers[: buffer.size] / weight)
            buffers = buffers[buffer.size :]
        return mean, decode_peaks(peak_words)

    def predict_ranges(
        self, ranges: Float32Array, peaks: Float32Array, headroom: float, step_count: int
    ) -> Float32Array:
        decay = min(MAX_RANGE_DECAY, 1 / (1 + (RANGE_RAMP_ROUNDS / max(step_count, 1)) ** 2))
        factor_headroom = max(FACTOR_HEADROOM_RATIO * headroom, 1.0)
        predicted = peaks * np.where(self._is_scaled, factor_headroom, headroom)
        # Factors differ by orders of magnitude, so their first peaks replace the initial range.
        is_initial = self._is_factor & (step_count <= 1)
        min_ranges = np.where(is_initial, 0, decay * ranges)
        is_measured = (peaks > 0) & (self._is_factor | (step_count > 0))
        predicted = np.where(is_measured, np.maximum(predicted, min_ranges), ranges)
        # A multiple of MIN_PEAK is exact in fixed point, so decode recovers the range exactly.
        return np.asarray(np.ceil(predicted.clip(0, MAX_PEAK) / MIN_PEAK) * MIN_PEAK, np.float32)

    def measure_overflow_noise(self, total: PackedUpdate) -> FloatArray:
        """Return the error that each tensor's sketch adds to an element, over its range."""
        sketches = self._split_exact(total.exact)[-len(self.initial_ranges) :]
        noise = np.zeros(len(sketches))
        for index, (sketch, size) in enumerate(zip(sketches, np.diff(self._offsets), strict=True)):
            levels = sketch.astype(np.float64)
            has_collisions = 0 < len(sketch) < size
            if has_collisions or (np.abs(levels) >= MAX_BUCKET_VALUE / 2).any():
                noise[index] = np.sqrt(np.mean(levels**2)) / (total.term_count * self._max_level)
        return noise

    def _split_exact(self, exact: IntArray) -> list[IntArray]:
        return np.split(exact, self._exact_boundaries)

    def _list_segments(self, update: Update) -> list[list[NDArray[Any]]]:
        """Return each tensor as flat views, in the order of storage."""
        tensors = [[update.change[span] for span in part.ranges] for part in self._layout.trainable]
        return tensors + [[update.statistics[name].ravel()] for name in self._statistic_shapes]


def compute_statistic_limit(bits: int, planned_sample_count: int) -> float:
    """Return the largest magnitude of a statistic whose sum over a round cannot overflow."""
    if bits != EXACT_BITS:
        return math.inf
    return max(MAX_STATISTIC_SUM / max(planned_sample_count, 1), MAX_MAGNITUDE)


def compute_peak(values: NDArray[Any]) -> float:
    """Return the largest magnitude in flat values, or NaN. A chunk is read from memory once."""
    if len(values) > 2 * CHUNK_LENGTH:
        chunks = np.array_split(values, len(values) // CHUNK_LENGTH)
        values = np.array([compute_peak(chunk) for chunk in chunks])
    return max(float(values[values.argmax()]), -float(values[values.argmin()]))  # faster than max


def compute_weight_unit(sample_counts: IntArray, class_weights: Float32Array | None) -> float:
    """Return the expected magnitude of the largest satellite's sum, in mean gradients.

    It follows the plan's sample_counts[N, C], so that the ranges need not.
    """
    weights = np.ones(sample_counts.shape[1]) if class_weights is None else class_weights
    magnitudes = sample_counts @ weights + SAMPLE_NOISE_RATIO * np.sqrt(sample_counts @ weights**2)
    return max(float(magnitudes.max()), 1.0)


def build_update_codec(
    layout: ParameterLayout,
    statistic_shapes: TensorShapes,
    bits: int,
    factor_names: Collection[str] = (),
    sketches_factors: bool = True,
    has_exact_overflow: bool = False,
) -> UpdateCodec:
    if bits == EXACT_BITS:
        return FixedPointCodec(layout, statistic_shapes)
    return StochasticCodec(
        layout, statistic_shapes, bits, factor_names, sketches_factors, has_exact_overflow
    )
