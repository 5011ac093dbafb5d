"""Searches over an epoch's duration."""

from bisect import bisect_left
from collections.abc import Callable

import numpy as np

SCAN_RATIO = 1.4
STEP_COUNT = 32
"""Durations grow by SCAN_RATIO, and the last interval is bisected into this many."""

STRAGGLER_EXTENSION = 1.2
"""A sufficient duration grows by at most this factor to include more satellites."""


def find_duration(
    count_served: Callable[[float], int], lowest_s: float, highest_s: float
) -> float | None:
    """Return the first duration with count_served > 0, extended for stragglers, or None."""

    def bisect_durations(low_s: float, high_s: float, count: int) -> float:
        durations_s = np.geomspace(low_s, high_s, STEP_COUNT).tolist()
        return float(durations_s[bisect_left(durations_s[:-1], count, key=count_served)])

    low_s = high_s = min(lowest_s, highest_s)
    while not count_served(high_s):
        if high_s >= highest_s:
            return None
        low_s, high_s = high_s, min(high_s * SCAN_RATIO, highest_s)
    duration_s = bisect_durations(low_s, high_s, 1)
    if (count := count_served(duration_s * STRAGGLER_EXTENSION)) > count_served(duration_s):
        return bisect_durations(duration_s, duration_s * STRAGGLER_EXTENSION, count)
    return duration_s
