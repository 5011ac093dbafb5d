"""Unbiased rounding of many tensors to integer levels, in a few array operations."""

from collections.abc import Sequence
from typing import Any, NamedTuple, TypeAlias

import numpy as np
from numpy.typing import NDArray

from orbital_rebalancer.training.codecs.packing import (
    CHUNK_LENGTH,
    UnsignedArray,
    get_unsigned_type,
)

Span: TypeAlias = tuple[int, slice]
"""The index of a flat source array, and a range in it."""

_NOISE = np.tile(np.random.default_rng(0).permutation(CHUNK_LENGTH) + 0.5, 2).astype(np.float32)
_NOISE /= CHUNK_LENGTH
"""A chunk adds the window of this table at a random offset, which is faster than drawing noise.

Each element's noise is then uniform on CHUNK_LENGTH points, and independent between satellites.
"""


class _Chunk(NamedTuple):
    """At most CHUNK_LENGTH consecutive values of the result."""

    spans: list[Span]
    parts: list[tuple[int, slice]]
    """The index of each tensor in the chunk, and its range within the chunk."""
    starts: list[int]
    """Of the ranges in parts."""

    def gather_values(self, sources: Sequence[NDArray[Any]]) -> NDArray[Any]:
        arrays = [sources[source][span] for source, span in self.spans]
        return arrays[0] if len(arrays) == 1 else np.concatenate(arrays)


def _build_chunks(tensors: Sequence[Sequence[Span]]) -> list[_Chunk]:
    chunks, length = [], CHUNK_LENGTH
    for index, spans in enumerate(tensors):
        for source, span in spans:
            start = span.start
            while start < span.stop:
                if length == CHUNK_LENGTH:
                    chunks.append(_Chunk([], [], []))
                    length = 0
                count = min(span.stop - start, CHUNK_LENGTH - length)
                _append_range(chunks[-1].spans, source, start, start + count)
                _append_range(chunks[-1].parts, index, length, length + count)
                start, length = start + count, length + count
    return [chunk._replace(starts=[part.start for _, part in chunk.parts]) for chunk in chunks]


def _append_range(ranges: list[tuple[int, slice]], key: int, start: int, stop: int) -> None:
    """Extend the last range if it has the same key and ends at start."""
    if ranges and (ranges[-1][0], ranges[-1][1].stop) == (key, start):
        start = ranges.pop()[1].start
    ranges.append((key, slice(start, stop)))


class TensorRounder:
    """Concatenates tensors, each given by its spans, as unsigned values of a width of bits."""

    def __init__(self, tensors: Sequence[Sequence[Span]], bits: int) -> None:
        self._chunks, self._tensor_count = _build_chunks(tensors), len(tensors)
        self._max_level, self._unsigned_type = 2 ** (bits - 1) - 1, get_unsigned_type(bits)
        self._float_type: Any = np.float32 if bits <= 16 else np.float64
        size = sum(span.stop - span.start for spans in tensors for _, span in spans)
        self.value_count = size + -size % 8
        """Includes padding, so that every plane of the packed values is whole bytes."""

    def compute_peaks(self, sources: Sequence[NDArray[Any]]) -> list[float]:
        """Return the largest magnitude of each tensor."""
        peaks = [0.0] * self._tensor_count
        for chunk in self._chunks:
            magnitudes = np.maximum.reduceat(np.abs(chunk.gather_values(sources)), chunk.starts)
            for (index, _), magnitude in zip(chunk.parts, magnitudes.tolist(), strict=True):
                if magnitude > peaks[index]:
                    peaks[index] = magnitude
        return peaks

    def round_tensors(
        self,
        sources: Sequence[NDArray[Any]],
        scales: Sequence[float],
        peaks: Sequence[float],
        rng: np.random.Generator,
    ) -> UnsignedArray:
        """Return the rounded value * scale + max_level, clipped to [0, 2 * max_level].

        max_level is 2^(bits - 1) - 1, and peaks is the result of compute_peaks.
        """
        result, offset = np.zeros(self.value_count, self._unsigned_type), 0
        max_level = self._max_level
        for chunk in self._chunks:
            values, clipped_parts = chunk.gather_values(sources), []
            levels = np.empty(len(values), self._float_type)
            for index, part in chunk.parts:
                if peaks[index] * scales[index] < max_level - 1:
                    np.multiply(values[part], self._float_type(scales[index]), levels[part])
                else:  # float64 holds any product, and the clipped one fits into levels
                    products = values[part] * np.float64(scales[index])
                    levels[part] = products.clip(-max_level, max_level)
                    clipped_parts.append(part)
            noise_offset = int(CHUNK_LENGTH * rng.random())
            levels += _NOISE[noise_offset : noise_offset + len(levels)]
            np.floor(levels, levels)
            for part in clipped_parts:  # Floating-point rounding can carry max_level further.
                np.minimum(levels[part], max_level, out=levels[part])
            levels += max_level
            result[offset : offset + len(levels)] = levels
            offset += len(levels)
        return result
