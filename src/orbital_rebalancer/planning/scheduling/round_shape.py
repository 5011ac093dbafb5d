"""Chooses a round's deadline, and with it every satellite's samples."""

import math
from functools import partial

import numpy as np

from orbital_rebalancer.planning.scheduling.bisection import find_duration
from orbital_rebalancer.planning.scheduling.candidates import Candidate, CandidateBuilder

STEP_RATIO = 1.15
"""Ratio of consecutive durations that are compared by predicted mission time."""

ROUND_COUNT_EXPONENT = 1.05
"""Half as many rounds are worth 3.5% of the time, since each costs energy and a log entry."""

MIN_SAMPLE_COUNT = 48
"""A smaller round costs more, because the predictor is not fitted to it."""

TIGHT_RATIO = 1.01
"""Margin of a deadline over the time that nearly all trainers need."""

SCAN_CUTOFF = 1.6
"""A scan ends at the first duration whose predicted mission time is this far above the best."""

DELAY_QUANTILES = 0.25, 0.5, 0.75, 1.0
"""The shares of the slow satellites for whose fixed samples a round may wait."""

BLOCKED_TRANSFER_COST = 3.0
"""A round may last this many percent longer for each percent of the transfers that it admits."""

MAX_SPARE_DELAY_RATIO = 3.0
"""Spare trainers may make a round this many times as long. Beyond that, repeating it is cheaper."""


def compute_cost(candidate: Candidate) -> float:
    """Return about the time to target with such rounds only. Infinite below min_participation."""
    shortfall = max(MIN_SAMPLE_COUNT / (int(candidate.sample_totals.sum()) + 1), 1)
    rounds = math.pow(candidate.predicted_rounds, ROUND_COUNT_EXPONENT)
    penalty = shortfall**2 * (1 + BLOCKED_TRANSFER_COST * candidate.blocked_share)
    return penalty * candidate.duration_s * rounds


def choose_candidate(builder: CandidateBuilder, previous_s: float) -> Candidate | None:
    """Return the best round, or None if no deadline meets min_participation.

    previous_s is the last round's duration, or 0. If it is still feasible, the search is local.
    """
    best = _search_candidates(builder, previous_s)
    while best and best.spare_count > 0:
        short = builder.build_candidate(best.duration_s / MAX_SPARE_DELAY_RATIO)
        ready_count = int(np.count_nonzero(short.sample_totals))
        if builder.training.samples_per_round != "auto":
            ready_count = _count_quotas(builder, short)
        spare_count = short.spare_count - (short.required_count - ready_count)
        if not 0 <= spare_count < min(short.spare_count, best.spare_count):
            break
        builder.limit_spares(spare_count)
        other = _search_candidates(builder, previous_s)
        if other is None or MAX_SPARE_DELAY_RATIO * other.duration_s > best.duration_s:
            break
        best = other
    if best and best.omits_most_tiles and not builder.demand.min_duration_s:
        # The cost has a further minimum where the slower or more distant satellites count.
        builder.require_most_tiles(best.duration_s)
        if other := _search_candidates(builder, 0.0):
            return min(best, other, key=lambda item: compute_cost(builder.predict_cautiously(item)))
    return best


def _search_candidates(builder: CandidateBuilder, previous_s: float) -> Candidate | None:
    """Return the best round with all the spare trainers that builder requires."""
    if not builder.reachable.any():
        return None
    training, (lowest_s, highest_s) = builder.training, builder.compute_duration_range()
    if highest_s <= 0:
        return None
    start_s = min(max(previous_s + builder.sample_s / 2, lowest_s), highest_s)
    has_slow_quotas = training.samples_per_round != "auto" and builder.is_slow.any()
    is_local = previous_s > 0 and not has_slow_quotas and builder.has_participation(start_s)
    if not is_local and (training.min_participation, training.samples_per_round) != ("auto",) * 2:
        builder.exclude_late_returns()
    if training.samples_per_round != "auto":
        builder.admit_partial_quotas()
        quota_s = builder.compute_median_time(np.median(builder.max_totals[builder.reachable]))
        if duration_s := find_duration(partial(_count_complete, builder), quota_s, highest_s):
            best = builder.build_candidate(duration_s)
            return _add_slow_trainers(builder, best, duration_s, highest_s)
        builder.admit_partial_quotas(builder.reachable)  # The contacts allow no complete round.
        lowest_s = builder.compute_duration_range()[0]
    elif is_local:
        return _search_local_minimum(builder, builder.build_candidate(start_s), highest_s)
    if not (duration_s := find_duration(builder.has_participation, lowest_s, highest_s)):
        return None
    best = builder.build_candidate(duration_s)
    while duration_s < highest_s:
        duration_s = min(max(duration_s * STEP_RATIO**2, duration_s + builder.sample_s), highest_s)
        best = min(best, trial := builder.build_candidate(duration_s), key=compute_cost)
        if SCAN_CUTOFF * compute_cost(best) < compute_cost(trial) < math.inf:
            break
    return best


def _add_slow_trainers(
    builder: CandidateBuilder, best: Candidate, duration_s: float, max_s: float
) -> Candidate:
    """Return best, or a cheaper round in which slower satellites draw samples_per_round too."""
    is_late = best.eligible & builder.is_slow & (best.sample_totals == 0)
    times_s = builder.compute_training_times(builder.quota_totals)
    delays_s = (times_s - best.forest.windows_s)[is_late & (best.forest.windows_s > 0)]
    for delay_s in np.unique(np.quantile(delays_s, DELAY_QUANTILES)) if len(delays_s) else ():
        trial = builder.build_candidate(min(TIGHT_RATIO * (duration_s + float(delay_s)), max_s))
        best = min(best, trial, key=compute_cost)
    return best


def _search_local_minimum(builder: CandidateBuilder, best: Candidate, max_s: float) -> Candidate:
    """Change the duration by STEP_RATIO, and at least by one sample, while the cost falls."""
    start, sample_s = best, builder.sample_s
    for share in 1 / STEP_RATIO - 1, STEP_RATIO - 1:
        trial, duration_s = start, start.duration_s + sample_s / 2
        while trial is best:
            duration_s += math.copysign(max(abs(share) * duration_s, sample_s), share)
            if not 0 < duration_s <= max_s:
                break
            best = min(best, trial := builder.build_candidate(duration_s), key=compute_cost)
    # A few reports may use links that open late, and so keep the deadline from advancing.
    spare_s = best.forest.windows_s - builder.compute_training_times(best.sample_totals)
    tight_s = best.forest.deadline_s - builder.search.start_s + builder.demand.ground_s
    tight_s = TIGHT_RATIO * (tight_s - float(np.quantile(spare_s[best.sample_totals > 0], 0.05)))
    if TIGHT_RATIO * tight_s < best.duration_s:
        return min(best, builder.build_candidate(tight_s), key=compute_cost)
    return best


def _count_complete(builder: CandidateBuilder, duration_s: float) -> int:
    """Return how many satellites draw samples_per_round, or 0 if they are too few."""
    count = _count_quotas(builder, candidate := builder.build_candidate(duration_s))
    return count * (count >= candidate.required_count and builder.has_participation(duration_s))


def _count_quotas(builder: CandidateBuilder, candidate: Candidate) -> int:
    """Return how many satellites draw samples_per_round.

    A satellite that is slowed by a fault, or short of energy or tiles, has a lower quota.
    """
    quotas = np.minimum(builder.quota_totals, candidate.affordable_totals)
    return int((candidate.sample_totals >= np.maximum(quotas, 1)).sum())
