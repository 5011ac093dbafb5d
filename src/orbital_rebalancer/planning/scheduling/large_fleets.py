"""In a large fleet, only the satellites nearest to the leader train, and the others get no plan.

journal/sparse-plans.md has the measurements.
"""

import numpy as np

from orbital_rebalancer.base.arrays import BoolArray, FloatArray, IntArray, RecordArray
from orbital_rebalancer.planning.scheduling.candidates import Candidate, CandidateBuilder
from orbital_rebalancer.planning.scheduling.participants import COUNT_RATIO
from orbital_rebalancer.prediction.predictor import Predictor
from orbital_rebalancer.records.arrays import HopKind
from orbital_rebalancer.records.schedule import PlannerInput

LARGE_FLEET_SIZE = 2000
"""Up to this size, every satellite in reach reports in every round, and so reveals its faults."""

TIME_TOLERANCE = 1.05
"""Fewer trainers are preferred while they need at most this multiple of the predicted time."""


def select_nearest_trainers(
    predictor: Predictor, builder: CandidateBuilder, candidate: Candidate, samples: FloatArray
) -> BoolArray:
    """Return the satellites that draw their samples[N, C]. They cover all of those classes."""
    if len(available := np.flatnonzero(samples.any(1))) <= LARGE_FLEET_SIZE:
        return np.ones(len(samples), bool)
    forest, training_s = candidate.forest, builder.compute_training_times(candidate.sample_totals)
    duration_s = forest.deadline_s + builder.demand.ground_s - builder.search.start_s
    min_durations_s = duration_s - (forest.windows_s - training_s)
    order = available[min_durations_s[available].argsort(kind="stable")]
    min_count = max(int((samples[order] > 0).argmax(0).max()) + 1, LARGE_FLEET_SIZE)
    count, best_time_s, choice = len(order), np.inf, np.ones(len(samples), bool)
    while count >= min_count:
        is_chosen = np.zeros(len(samples), bool)
        is_chosen[order[:count]] = True
        rounds = predictor.predict_rounds(samples * is_chosen[:, None])
        time_s = rounds * min_durations_s[order[count - 1]]
        if time_s > TIME_TOLERANCE * (best_time_s := min(best_time_s, time_s)):
            break
        count, choice = int(count / COUNT_RATIO), is_chosen
    return choice


def remove_idle_satellites(
    snapshot: PlannerInput, hops: RecordArray, busy_satellites: IntArray
) -> RecordArray:
    """Return a round's hops without the satellites that have no work, and relay for none.

    busy_satellites are the trainers and the standbys.
    """
    count, kinds = len(snapshot.silent), hops["kind"]
    is_small = np.count_nonzero(kinds == HopKind.REDUCE) <= LARGE_FLEET_SIZE
    if is_small or snapshot.captures is not None:  # Only a report names a captured tile.
        return hops
    is_kept = np.ones(max(hops["source"].max(), hops["target"].max(), count) + 1, bool)
    is_kept[:count] = snapshot.silent | snapshot.missing_counts.any(1)
    if snapshot.retained_counts is not None:  # A copy is released after its owner's report.
        is_kept[:count] |= snapshot.range_counts > 0
    is_kept[busy_satellites] = is_kept[list(snapshot.unconfirmed)] = True
    is_tree = hops["transfer"] < 0
    transfers = snapshot.open_transfers
    for rows in hops[~is_tree], transfers.rows, transfers.hops:
        for end in "source", "target":
            is_kept[rows[end][rows[end] < count]] = True
    is_upward = kinds == HopKind.REDUCE
    children = np.where(is_upward, hops["source"], hops["target"])
    parents = np.where(is_upward, hops["target"], hops["source"])
    while (is_missing := is_kept[children] & ~is_kept[parents]).any():
        is_kept[parents[is_missing]] = True
    return hops.compress(is_kept[children])
