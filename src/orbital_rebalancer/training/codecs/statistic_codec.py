"""Quantization of a user's statistics, whose magnitudes are not known in advance.

Invariant: the server's step never sees a statistic that did not fit its range. Such a round only
corrects the range. journal/bugs/large-statistics.md compares the options.
"""

from collections.abc import Collection

import numpy as np
from msgspec.structs import replace

from orbital_rebalancer.base.arrays import Float32Array, FloatArray, IntArray
from orbital_rebalancer.records.updates import PackedUpdate
from orbital_rebalancer.training.codecs.packing import IntegerUpdate
from orbital_rebalancer.training.codecs.update_codec import StochasticCodec, Update, UpdateGrid
from orbital_rebalancer.training.models.model import TensorShapes

MAX_OVERFLOW_NOISE = 0.05
"""The noise that the overflow sketch may add to the mean, relative to the range."""
MAX_INITIAL_RANGE_RATIO = 16
"""Before the first step, a range may exceed its statistic's peak by this factor."""
MAX_EXPONENT = 100
"""Units and values stay within 2 ** this, which float32 holds."""


class StatisticCodec:
    """Encodes each statistic in units of a power of two near its range, so no magnitude saturates.

    The exact part of inner is followed by the units' exponents.
    """

    def __init__(
        self, inner: StochasticCodec, shapes: TensorShapes, factor_names: Collection[str]
    ) -> None:
        self._inner = inner
        self.value_count, self.initial_ranges = inner.value_count, inner.initial_ranges
        self._names = [name for name in shapes if name not in factor_names]
        first_index = len(inner.initial_ranges) - len(shapes)
        self._indices = [first_index + list(shapes).index(name) for name in self._names]
        self.exact_count = inner.exact_count + len(self._names)

    def encode(
        self, update: Update, sample_count: int, grid: UpdateGrid, rng: np.random.Generator
    ) -> IntegerUpdate:
        exponents = self._compute_exponents(grid.ranges)
        statistics = dict(update.statistics)
        for name, exponent in zip(self._names, exponents, strict=True):
            values = np.ldexp(np.asarray(statistics[name], np.float64), -exponent)
            statistics[name] = values.clip(-(2.0**MAX_EXPONENT), 2.0**MAX_EXPONENT).astype("f4")
        grid = grid._replace(ranges=(grid.ranges / self._list_units(exponents)).astype(np.float32))
        result = self._inner.encode(update._replace(statistics=statistics), sample_count, grid, rng)
        return result._replace(exact=np.concatenate([result.exact, exponents]))

    def decode(self, total: PackedUpdate) -> tuple[Update, Float32Array]:
        total, exponents = self._split_exponents(total)
        mean, peaks = self._inner.decode(total)
        for name, exponent in zip(self._names, exponents, strict=True):
            with np.errstate(over="ignore"):  # The noise of an unfit range has no bound.
                np.ldexp(mean.statistics[name], exponent, out=mean.statistics[name])
        return mean, (peaks * self._list_units(exponents)).astype(np.float32)

    def predict_ranges(
        self, ranges: Float32Array, peaks: Float32Array, headroom: float, step_count: int
    ) -> Float32Array:
        """Until the first step, a statistic's range follows its peak at once."""
        units = self._list_units(self._compute_exponents(ranges))
        ranges, peaks = ((values / units).astype(np.float32) for values in (ranges, peaks))
        predicted = self._inner.predict_ranges(ranges, peaks, headroom, step_count) * units
        for index in self._indices:
            if peaks[index] and (step_count <= 1 or headroom * peaks[index] > ranges[index]):
                predicted[index] = headroom * peaks[index] * units[index]
        predicted[self._indices] = predicted[self._indices].clip(
            2.0**-MAX_EXPONENT, 2.0**MAX_EXPONENT
        )
        return predicted.astype(np.float32)

    def has_unfit_range(
        self, total: PackedUpdate, ranges: Float32Array, peaks: Float32Array, step_count: int
    ) -> bool:
        """Return whether a statistic of total is imprecise, after step_count earlier steps."""
        noise = self._inner.measure_overflow_noise(self._split_exponents(total)[0])[self._indices]
        ranges, peaks = ranges[self._indices], peaks[self._indices]
        is_too_wide = (peaks > 0) & (ranges > MAX_INITIAL_RANGE_RATIO * peaks) & (step_count == 0)
        return bool((noise > MAX_OVERFLOW_NOISE).any() or is_too_wide.any())

    def _compute_exponents(self, ranges: Float32Array) -> IntArray:
        return np.frexp(ranges[self._indices])[1].astype(np.int64) - 1

    def _list_units(self, exponents: IntArray) -> FloatArray:
        units = np.ones(len(self.initial_ranges))
        units[self._indices] = np.exp2(exponents)
        return units

    def _split_exponents(self, total: PackedUpdate) -> tuple[PackedUpdate, IntArray]:
        exact, exponent_sums = np.split(total.exact, [self._inner.exact_count])
        return replace(total, exact=exact), exponent_sums // total.term_count
