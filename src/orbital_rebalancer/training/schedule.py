"""Step sizes and averaging, from the samples that each round really had.

A round's weight is the share of a noise-free step that its samples support. Warm-up, decay and
moving averages advance by that weight, so one recipe serves rounds of any size.
"""

import math
from typing import NamedTuple

import numpy as np

from orbital_rebalancer.base.arrays import IntArray
from orbital_rebalancer.records.recipe import Recipe
from orbital_rebalancer.training.server_state import ServerState, get_scalar

RATE_WEIGHT_POWER = 0.7
COVERAGE_POWER = 0.7
MIN_WEIGHT = 1e-4


class StepSchedule(NamedTuple):
    weight: float
    rate_factor: float
    """The factor of the weight, warm-up and decay on the step size."""
    average_decay: float
    progress: float
    """The summed weights of the job's rounds, including this one."""
    optimizer_progress: float
    """The same, since the optimizer's state was empty."""
    inherited_progress: float
    """The part of progress from before a restart. The average of the weights continues from it."""


def compute_round_weight(recipe: Recipe, class_counts: IntArray | None) -> float:
    """Return the weight of a round with class_counts[C] samples."""
    if class_counts is None or not recipe.critical_sample_count:
        return 1.0
    sample_count = int(class_counts.sum())
    # Of the classes that a balanced draw of this size would have. One class teaches nothing.
    expected_count = len(class_counts) * (1 - (1 - 1 / len(class_counts)) ** sample_count)
    coverage = min(
        max(int(np.count_nonzero(class_counts)) - 1, 0.1) / max(expected_count - 1, 0.1), 1
    )
    weight = sample_count / (sample_count + recipe.critical_sample_count)
    return max(weight * math.pow(coverage, COVERAGE_POWER), MIN_WEIGHT)


def compute_schedule(
    state: ServerState, recipe: Recipe, class_counts: IntArray | None
) -> StepSchedule:
    """Return the schedule of the round that follows state."""
    weight = compute_round_weight(recipe, class_counts)
    round_count, inherited = (
        get_scalar(state, "round_count"),
        get_scalar(state, "inherited_progress"),
    )
    if (mean_count := get_scalar(state, "mean_sample_count")) and recipe.critical_sample_count:
        inherited = round_count * mean_count / (mean_count + recipe.critical_sample_count)
    progress = get_scalar(state, "progress", inherited or weight * round_count)
    step_count = get_scalar(state, f"{recipe.algorithm}/step_count")
    earlier = get_scalar(state, f"{recipe.algorithm}/progress", weight * step_count)
    current = earlier + weight
    warmup = min(current / (recipe.warmup_rounds + weight), 1.0)
    divisor = math.pow(1 + recipe.rate_decay * progress, recipe.rate_decay_power)
    return StepSchedule(
        weight=weight,
        rate_factor=math.pow(weight, RATE_WEIGHT_POWER) * warmup / divisor,
        average_decay=min(
            math.pow(recipe.average_decay, weight),
            (inherited + earlier) / (inherited + current + recipe.average_ramp * weight),
        ),
        progress=progress + weight,
        optimizer_progress=current,
        inherited_progress=inherited,
    )
