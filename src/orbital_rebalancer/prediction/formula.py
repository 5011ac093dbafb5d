"""The built-in formula for the rounds to target. journal/predictor-form.md derives it.

The rounds grow as a power of the difficulty, which is the inverse of the gap between the target and
the accuracy that the sampled tiles can support. Absent classes and few distinct tiles narrow that
gap. Below a critical batch, a round is worth only its samples. Local steps divide the rounds, but
only on satellites that sample most pairs of classes.

Constants are unconstrained: exp or the logistic function maps each to its range.
"""

from collections.abc import Mapping
from typing import NamedTuple, TypeAlias

import numpy as np

from orbital_rebalancer.base.arrays import FloatArray

Value: TypeAlias = FloatArray | float
"""A fit evaluates the formula for all observations at once."""
Constants: TypeAlias = Mapping[str, Value]

MIN_ROUNDS = 3.0
REFERENCE_GAP = 0.08
MIN_GAP = 0.02
REFERENCE_STEP_COUNT = 16
SHARE_FLOOR = 0.1
"""Of a balanced class share. It is the inverse of the largest loss weight of a rare class."""
RARE_SHARE = 0.02
"""Of a balanced class share. No loss weight makes up for a class that is rarer than this."""
PAIR_FLOOR = 0.03
"""Coverage of a pair of classes that no satellite samples together."""
MAX_PARTNER_COUNT = 32
"""Each class is paired with at most this many others, which keeps the cost linear in classes."""
SCARCE_TILE_COUNT, SCARCITY_EXPONENT = 10, 0.65
"""A class with n distinct tiles costs accuracy in proportion to (1 + n / count) ** -exponent."""
LOSS_EXPONENT = 5
"""The difficulty grows with this power of the lost accuracy, relative to the gap."""
MAX_REPETITION_COST = 0.12
"""Far below the gap, repeated tiles still add difficulty, up to this share."""
WORST_ERROR_RATIO = 2.0
"""The error rate of the worst class over the mean of all classes."""
PROGRESS_WINDOW = 0.1
_TINY = 1e-9


class Summary(NamedTuple):
    """The statistics of a round. Means over satellites are weighted by their samples."""

    sample_count: Value
    imbalance: Value
    """Log of the factor by which balancing the sampled classes raises the gradient's variance."""
    absent_share: Value
    scarcity: Value
    """From 0, if no tile is sampled twice, to 1."""
    log_steps: Value = 0.0
    pair_deficit: Value = 0.0
    """Mean over the pairs of classes of -log(coverage). It is 0 if every satellite is balanced."""
    concentration: Value = 0.0
    """1 / effective number of satellites."""
    region_noise: Value = 0.0
    """The variance from regions that change between rounds, as an inverse sample count."""
    rarity: Value = 0.0
    """About the share of the classes that are sampled, but below RARE_SHARE."""


def summarize_round(
    sample_counts: FloatArray,
    held_counts: FloatArray | None,
    step_sample_count: float,
    has_recall_target: bool = False,
    region_errors: Value = 0.0,
) -> Summary:
    """Summarize sample_counts[N, C], which are drawn from held_counts[N, C] or from new tiles.

    region_errors is added to the inverse of each class's distinct tiles.
    """
    class_totals = np.einsum("nc->c", sample_counts)  # faster than sum on a short axis
    total, class_count = max(float(class_totals.sum()), _TINY), len(class_totals)
    shares = class_totals * (class_count / total)
    # A class is absent if it has under about 1/4 of a sample and 1/20 of a balanced share.
    presence = -np.expm1(-4 * class_totals - 20 * shares)
    present_share = max(float(presence.sum()) / class_count, _TINY)
    variance = (presence / (shares * present_share + SHARE_FLOOR)).sum() * (1 + SHARE_FLOOR)
    scarcity = 0.0
    if held_counts is not None:
        squares = np.einsum("nc,nc->c", sample_counts, sample_counts / np.maximum(held_counts, 1))
        tile_counts = class_totals**2 / np.maximum(
            squares + region_errors * class_totals**2, _TINY**2
        )
        scarcities = presence * (1 + tile_counts / SCARCE_TILE_COUNT) ** -SCARCITY_EXPONENT
        scarcity = scarcities.sum()
        if has_recall_target:
            scarcity = max(scarcity, class_count * scarcities.max() / WORST_ERROR_RATIO)
    imbalance = np.log(max(variance / (present_share * class_count), 1))
    rarity = (presence / (1 + shares / RARE_SHARE) ** 2).mean()
    summary = Summary(total, imbalance, 1 - present_share, scarcity / class_count, rarity=rarity)
    if step_sample_count == np.inf:
        return summary
    totals = np.einsum("nc->n", sample_counts)
    roots = np.sqrt(sample_counts)
    partners = np.arange(0, class_count, -(-class_count // MAX_PARTNER_COUNT))
    coverage = roots.T @ roots[:, partners] * (class_count / total)
    coverage[partners, np.arange(len(partners))] = 1
    return summary._replace(
        log_steps=totals @ np.log(np.maximum(totals / step_sample_count, 1)) / total,
        pair_deficit=max(-np.log((coverage + PAIR_FLOOR) / (1 + PAIR_FLOOR)).mean(), 0),
        concentration=totals @ totals / total**2,
    )


def compute_rounds(summary: Summary, constants: Constants, overrun: Value = 1.0) -> Value:
    """Return the rounds until three consecutive versions reach the target.

    A job that has taken overrun times its predicted rounds has a narrower gap than was assumed.
    """
    exp, gap = np.exp, np.maximum(constants["ceiling"] - constants["target"], MIN_GAP)
    log_gap_ratio = np.log(REFERENCE_GAP / gap)
    lost_accuracy = exp(constants["absence"]) * summary.absent_share
    lost_accuracy += exp(constants["reuse"]) * summary.scarcity
    # A loss costs little until it nears the gap. The power replaces a pole, which has no slope.
    lost_share = overrun**0.5 * lost_accuracy / gap
    repetition_cost = np.minimum(lost_share**2, MAX_REPETITION_COST)
    log_difficulty = log_gap_ratio + np.log1p(repetition_cost + lost_share**LOSS_EXPONENT)
    critical_batch = exp(
        constants["batch"]
        + constants["batch_power"] * log_difficulty
        + exp(constants["imbalance"]) * summary.imbalance
    )
    serial_share = 1 / (1 + exp(-constants["serial"]))
    step_ratio = exp(-exp(constants["step_gain"]) * summary.log_steps)
    noise = 1 / summary.sample_count + summary.region_noise
    work = serial_share + (1 - serial_share) * step_ratio + critical_batch * noise
    relative_steps = summary.log_steps - np.log(REFERENCE_STEP_COUNT)
    log_skew = constants["skew"] + constants["skew_gap"] * log_gap_ratio
    drift = exp(log_skew + constants["skew_power"] * relative_steps) * summary.pair_deficit
    drift += np.log1p(exp(constants["concentration"]) * summary.concentration)
    log_scale = constants["level"] + constants["level_power"] * log_difficulty
    log_scale += constants["level_gap"] * log_gap_ratio
    log_scale += np.log1p(exp(constants["rarity"] + log_gap_ratio) * summary.rarity)
    # A round teaches only the pairs of classes that it has.
    log_scale -= 2 * np.log1p(_TINY - summary.absent_share)
    rounds: Value = MIN_ROUNDS + work * exp(log_scale + drift)
    return rounds


def compute_marginal_rounds(summary: Summary, constants: Constants, progress: float) -> float:
    """Return the inverse of the progress that the round adds to a job at progress, up to 1.

    Scarce tiles do not slow a model that is still far below the accuracy that they support. Over a
    job of equal rounds, the results add up to compute_rounds.
    """
    first = min(max(progress - PROGRESS_WINDOW / 2, 0), 1 - PROGRESS_WINDOW)
    shares = np.array([first, first + PROGRESS_WINDOW])
    return float(np.diff(shares * compute_rounds(summary, constants, shares))[0] / PROGRESS_WINDOW)
