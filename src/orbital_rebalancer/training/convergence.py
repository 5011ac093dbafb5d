"""Whether a sequence of validation results has reached a target, or can no longer reach it.

journal/stopping-rule.md has the curves on which the constants were chosen.
"""

import math
from bisect import bisect_right
from collections.abc import Iterable, Sequence

import numpy as np

TARGET_STREAK = 3
"""Consecutive model versions that must meet the target."""
MIN_PLATEAU_ROUND_COUNT = 200
MAX_PLATEAU_GAIN = 0.005
"""The most that a plateau gains when its number of rounds doubles."""
MAX_PLATEAU_LOSS_DECREASE = 0.001
STANDARD_ERROR_COUNT = 2
BLOCK_COUNT = 5
"""Blocks per window. The spread of their means estimates the error of correlated rounds."""


def find_target_round(meets_target: Iterable[bool]) -> int | None:
    """Return the number, from 1, of the first round that completes TARGET_STREAK."""
    streak = 0
    for number, is_met in enumerate(meets_target, 1):
        streak = streak + 1 if is_met else 0
        if streak == TARGET_STREAK:
            return number
    return None


def find_windows(value_count: int, round_counts: Sequence[int] = ()) -> tuple[slice, slice]:
    """Return the indices of the values in the second quarter and the second half of the rounds.

    round_counts has the round of each value. By default, every round has one.
    """
    round_counts = round_counts or range(1, value_count + 1)
    first, middle = (bisect_right(round_counts, round_counts[-1] // n) for n in (4, 2))
    return slice(first, middle), slice(middle, value_count)


def is_stationary(
    values: Sequence[float],
    min_count: int = MIN_PLATEAU_ROUND_COUNT,
    round_counts: Sequence[int] = (),
) -> bool:
    """Whether the second half of the rounds is demonstrably no better than the quarter before."""
    if len(values) < min_count:
        return False
    earlier, later = (np.array(values[rows]) for rows in find_windows(len(values), round_counts))
    if min(len(earlier), len(later)) < BLOCK_COUNT:
        return False
    variance = sum(
        np.var([block.mean() for block in np.array_split(window, BLOCK_COUNT)], ddof=1)
        for window in (earlier, later)
    )
    gain = later.mean() - earlier.mean()
    gain += STANDARD_ERROR_COUNT * math.sqrt(variance / BLOCK_COUNT)
    return bool(max(gain, later.max() - max(values[: -len(later)])) <= MAX_PLATEAU_GAIN)


def is_still_fitting(losses: Sequence[float], round_counts: Sequence[int] = ()) -> bool:
    """Whether the training loss falls, and has not yet halved, so that this is no overfitting.

    With a small learning rate the accuracy can be flat for hundreds of rounds before it rises.
    """
    earlier, later = (np.mean(losses[rows]) for rows in find_windows(len(losses), round_counts))
    return bool(earlier - later > MAX_PLATEAU_LOSS_DECREASE and later > losses[0] / 2)
