"""From a satellite's tensors to integers, and from the integers' sum to the weighted mean.

journal/update-quantization.md compares the options.
"""

import math
from typing import Any, NamedTuple, Protocol

import numpy as np

from orbital_rebalancer.base.arrays import Float32Array
from orbital_rebalancer.records.recipe import EXACT_BITS
from orbital_rebalancer.records.updates import PackedUpdate
from orbital_rebalancer.training.layout import ParameterLayout
from orbital_rebalancer.training.model import Tensors, TensorShapes, count_parameters, split_tensors
from orbital_rebalancer.training.packing import (
    compute_sum_width,
    get_unsigned_type,
    pack_values,
    unpack_values,
)

FIXED_POINT_SCALE = 2**24
MAX_MAGNITUDE = 2**10
MAX_SAMPLE_COUNT = 2**29 - 1
"""With these bounds no sum of updates overflows: 2^24 * 2^10 * (2^29 - 1) < 2^63."""
SCALAR_SCALE = 2**32
"""Fixed-point scale of the unquantized values beside a quantized update, whose weight is near 1."""


class Update(NamedTuple):
    """One satellite's result, or the mean of a round's results weighted by their samples."""

    change: Float32Array
    """A flat vector: the change of the parameters, or the negative gradient."""
    statistics: Tensors
    loss: float


class UpdateCodec(Protocol):
    exact_count: int
    """Length of PackedUpdate.exact."""
    value_count: int
    range_count: int

    def encode(
        self,
        update: Update,
        sample_count: int,
        max_sample_count: int,
        ranges: Float32Array,
        rng: np.random.Generator,
    ) -> PackedUpdate:
        """Encode a finite update. All of a round's satellites share max_sample_count and ranges."""

    def decode(self, total: PackedUpdate) -> tuple[Update, Float32Array]:
        """Return the mean of the updates in total, and that of each tensor's largest magnitude."""


class FixedPointCodec:
    """rint(value * 2^24) * sample_count as int64, followed by sample_count and the loss."""

    value_count = range_count = 0

    def __init__(self, layout: ParameterLayout, statistic_shapes: TensorShapes) -> None:
        self._size, self._statistic_shapes = layout.size, statistic_shapes
        self.exact_count = layout.size + count_parameters(statistic_shapes) + 2

    def encode(
        self,
        update: Update,
        sample_count: int,
        max_sample_count: int,
        ranges: Float32Array,
        rng: np.random.Generator,
    ) -> PackedUpdate:
        statistics = [update.statistics[name].ravel() for name in self._statistic_shapes]
        tail = [1 / FIXED_POINT_SCALE, update.loss]
        values = np.concatenate([update.change, *statistics, tail], dtype=np.float32)
        values.clip(-MAX_MAGNITUDE, MAX_MAGNITUDE, out=values)
        values *= FIXED_POINT_SCALE  # exact, since the scale is a power of two
        exact = np.rint(values, out=values).astype(np.int64)
        exact *= sample_count
        return PackedUpdate(1, exact, 0, 0, np.empty(0, np.uint8))

    def decode(self, total: PackedUpdate) -> tuple[Update, Float32Array]:
        sample_count = int(total.exact[-2])
        if not 0 < sample_count <= MAX_SAMPLE_COUNT:
            raise ValueError(
                f"sample_count must be between 1 and {MAX_SAMPLE_COUNT}, got {sample_count}"
            )
        mean = (total.exact / float(FIXED_POINT_SCALE * sample_count)).astype(np.float32)
        statistics = split_tensors(mean[self._size :], self._statistic_shapes)
        return Update(mean[: self._size], statistics, float(mean[-1])), np.empty(0, np.float32)


class StochasticCodec:
    """Unbiased rounding of each tensor to a grid over [-range, range] that all satellites share.

    A tensor that exceeds its range is scaled down as a whole, which keeps its direction and keeps
    a factor positive semidefinite. With a range of 0, as in the first round, every tensor is
    scaled to fill the grid. Each satellite reports its tensors' true and encoded magnitudes, and
    the server restores the mean's magnitude from their sums.

    The exact part is the weight, the loss, both magnitudes of each tensor, and the buffers.
    """

    def __init__(self, layout: ParameterLayout, statistic_shapes: TensorShapes, bits: int) -> None:
        self._layout, self._statistic_shapes, self._bits = layout, statistic_shapes, bits
        self._shapes = [part.shape for part in layout.trainable] + list(statistic_shapes.values())
        self._offsets = np.cumsum([0, *map(math.prod, self._shapes)]).tolist()
        self._max_level = 2 ** (bits - 1) - 1
        self._float_type: Any = np.float32 if bits <= 16 else np.float64
        self.value_count = 8 * math.ceil(self._offsets[-1] / 8)  # every plane is whole bytes
        self.range_count = len(self._shapes)
        self.exact_count = 2 + 2 * self.range_count + sum(part.size for part in layout.buffers)

    def encode(
        self,
        update: Update,
        sample_count: int,
        max_sample_count: int,
        ranges: Float32Array,
        rng: np.random.Generator,
    ) -> PackedUpdate:
        weight = sample_count / max_sample_count
        tensors = [part.read(update.change) for part in self._layout.trainable]
        tensors += [update.statistics[name] for name in self._statistic_shapes]
        values = np.zeros(self.value_count, get_unsigned_type(self._bits))
        scalars = [weight, weight * min(update.loss, MAX_MAGNITUDE)]
        for tensor, offset, limit in zip(tensors, self._offsets, ranges.tolist(), strict=False):
            magnitude = weight * max(float(tensor.max()), -float(tensor.min()))
            limit = max(limit, magnitude, 1 / SCALAR_SCALE)
            levels = rng.random(tensor.shape, self._float_type)
            levels += tensor * self._float_type(weight * self._max_level / limit)
            levels += self._max_level
            # Floating-point rounding can carry the largest value to the next level.
            np.minimum(levels, 2 * self._max_level, out=levels)
            values[offset : offset + tensor.size] = levels.ravel()
            scalars += [min(magnitude, MAX_MAGNITUDE), magnitude / limit]
        buffers = [
            weight * part.read(update.change).clip(-MAX_MAGNITUDE, MAX_MAGNITUDE)
            for part in self._layout.buffers
        ]
        exact = np.rint(np.concatenate([scalars, *buffers]) * SCALAR_SCALE).astype(np.int64)
        return PackedUpdate(1, exact, len(values), self._bits, pack_values(values, self._bits))

    def decode(self, total: PackedUpdate) -> tuple[Update, Float32Array]:
        scalars = total.exact / total.exact[0]
        offset = 2 + 2 * self.range_count
        magnitudes, grid_shares = scalars[2:offset].reshape(-1, 2).T
        limits = magnitudes / np.maximum(grid_shares, 1 / SCALAR_SCALE)
        steps = limits * SCALAR_SCALE / total.exact[0] / self._max_level
        width = compute_sum_width(total.value_bits, total.term_count)
        parts = np.split(unpack_values(total.packed, total.value_count, width), self._offsets[1:])
        zero_level = float(total.term_count * self._max_level)
        tensors = (
            ((part - zero_level) * step).astype(np.float32).reshape(shape)
            for part, step, shape in zip(parts, steps, self._shapes, strict=False)
        )
        change = np.zeros(self._layout.size, np.float32)
        for trainable in self._layout.trainable:
            trainable.write(change, next(tensors))
        for buffer in self._layout.buffers:
            buffer.write(change, scalars[offset : offset + buffer.size])
            offset += buffer.size
        statistics = dict(zip(self._statistic_shapes, tensors, strict=True))
        return Update(change, statistics, float(scalars[1])), magnitudes.astype(np.float32)


def build_update_codec(
    layout: ParameterLayout, statistic_shapes: TensorShapes, bits: int
) -> UpdateCodec:
    if bits == EXACT_BITS:
        return FixedPointCodec(layout, statistic_shapes)
    return StochasticCodec(layout, statistic_shapes, bits)
