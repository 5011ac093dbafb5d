"""Short integer summaries that stay meaningful when the satellites' summaries are added."""

import math
from collections.abc import Sequence

import numpy as np

from orbital_rebalancer.base.arrays import Float32Array, FloatArray, IntArray

ELEMENTS_PER_BUCKET = 128
MAX_BUCKET_VALUE = 2**47
"""A sum of 2^16 buckets fits in int64."""

PEAK_NORM_ORDER = 10
OCTAVES_PER_WORD = 4
"""A word is at most 2^(PEAK_NORM_ORDER * OCTAVES_PER_WORD), so a sum of 2^23 fits in int64."""
PEAK_WORD_COUNT = 10
MIN_PEAK = 2.0**-26
MAX_PEAK = MIN_PEAK * 2.0 ** (OCTAVES_PER_WORD * PEAK_WORD_COUNT)


def encode_sketch(
    values: FloatArray, bucket_count: int, seed: int, rng: np.random.Generator
) -> IntArray:
    """Return the count sketch of values (Charikar et al. 2002), rounded stochastically."""
    buckets, signs = _draw_hashes(len(values), bucket_count, seed)
    sums = np.bincount(buckets, signs * values, bucket_count) + rng.random(bucket_count)
    return np.floor(sums).clip(-MAX_BUCKET_VALUE, MAX_BUCKET_VALUE).astype(np.int64)


def decode_sketch(sketch: IntArray, value_count: int, seed: int) -> IntArray:
    """Return an estimate of the sum of the encoded values, which is unbiased over seed."""
    buckets, signs = _draw_hashes(value_count, len(sketch), seed)
    return signs * sketch[buckets]


def _draw_hashes(value_count: int, bucket_count: int, seed: int) -> tuple[IntArray, IntArray]:
    signs = 2 * np.random.default_rng([seed, *b"sketch"]).integers(2, size=value_count) - 1
    return np.arange(value_count) % bucket_count, signs


def encode_peaks(peaks: Sequence[float]) -> list[int]:
    """Return each (peak / MIN_PEAK) ** PEAK_NORM_ORDER, rounded up, in PEAK_WORD_COUNT words."""
    words = [0] * (PEAK_WORD_COUNT * len(peaks))
    for offset, peak in zip(range(0, len(words), PEAK_WORD_COUNT), peaks, strict=True):
        if peak > 0:
            octave = math.log2(min(max(peak, MIN_PEAK), MAX_PEAK) / MIN_PEAK)
            index = min(int(octave // OCTAVES_PER_WORD), PEAK_WORD_COUNT - 1)
            power = 2.0 ** (PEAK_NORM_ORDER * (octave - OCTAVES_PER_WORD * index))
            words[offset + index] = math.ceil(power)
    return words


def decode_peaks(words: IntArray) -> Float32Array:
    """Return the norm of each tensor's peaks in a sum of encode_peaks.

    It is at least the largest peak, and at most about twice that for 1,000 terms.
    """
    units = np.exp2(PEAK_NORM_ORDER * OCTAVES_PER_WORD * np.arange(PEAK_WORD_COUNT))
    powers = words.reshape(-1, PEAK_WORD_COUNT) @ units
    return np.asarray(MIN_PEAK * powers ** (1 / PEAK_NORM_ORDER), np.float32)
