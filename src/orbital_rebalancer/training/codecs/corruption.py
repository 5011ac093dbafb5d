"""Single corrupted elements of an update: their injection, and their repair.

The test compares an update only with itself. It is independent of the update's scale, so the large
updates of rare classes pass like any other (journal/corrupted-updates.md).
"""

import math

import numpy as np

from orbital_rebalancer.base.arrays import Float32Array
from orbital_rebalancer.training.codecs.update_codec import MAX_MAGNITUDE, compute_peak
from orbital_rebalancer.training.models.layout import ParameterLayout

MAX_DOMINANCE = 16.0
"""The most by which an intact element exceeds the norm of all others. 8 was measured."""


def flip_bit(layout: ParameterLayout, change: Float32Array, seed: int) -> Float32Array:
    """Return a copy of change in which one bit of one trainable element is inverted."""
    spans = [span for part in layout.trainable for span in part.ranges]
    stops = np.cumsum([span.stop - span.start for span in spans])
    rank, bit = divmod(seed % (32 * int(stops[-1])), 32)
    span_index = int(stops.searchsorted(rank, "right"))
    flipped = np.array(change, np.float32)
    flipped.view(np.uint32)[spans[span_index].stop + rank - stops[span_index]] ^= np.uint32(
        1 << bit
    )
    return flipped


def is_intact(change: Float32Array, is_custom: bool) -> bool:
    """Return True for most updates that are within MAX_MAGNITUDE and have no corrupted element."""
    peak = compute_peak(change)
    return peak <= MAX_MAGNITUDE and (is_custom or peak**2 <= 0.9 * float(change.dot(change)))


def remove_outlier(change: Float32Array, is_custom: bool = False) -> Float32Array | None:
    """Return a copy of change with 0 in place of a corrupted element, or None if it has none.

    An update that has diverged has many large elements, and is not repaired. MAX_DOMINANCE was
    measured for the built-in algorithms. If is_custom, any element up to MAX_MAGNITUDE is valid.
    """
    if is_intact(change, is_custom):
        return None
    with np.errstate(all="ignore"):
        peak = compute_peak(change)
        index, others = int(np.abs(change).argmax()), change.copy()  # argmax prefers a NaN
        others[index] = 0
        norm = math.sqrt(np.square(others, dtype=np.float64).sum())
    if not compute_peak(others) <= MAX_MAGNITUDE:
        return None
    # An algorithm may send a single element on purpose.
    max_peak = MAX_DOMINANCE * norm if norm else MAX_MAGNITUDE
    return None if peak <= max_peak else others
