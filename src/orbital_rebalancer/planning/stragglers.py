"""Finds the classes that only very slow satellites hold, and that the target does not need."""

import numpy as np

from orbital_rebalancer.base.arrays import BoolArray, FloatArray
from orbital_rebalancer.planning.actions import TrainingOption
from orbital_rebalancer.planning.planner_state import PlannerState
from orbital_rebalancer.planning.scheduling.budget import compute_work
from orbital_rebalancer.prediction.placements import predict_held_rounds
from orbital_rebalancer.prediction.progress import MAX_RECALL
from orbital_rebalancer.records.schedule import PlannerInput
from orbital_rebalancer.scenario.schema import TrainingSettings

STRAGGLER_RATIO = 10.0
"""A straggler needs over this multiple of the search's round duration for one sample."""


def find_omitted_classes(
    training: TrainingSettings,
    tiles_per_s: FloatArray,
    snapshot: PlannerInput,
    state: PlannerState,
    option: TrainingOption,
) -> BoolArray:
    """Return the classes for which the next round does not wait.

    The target may need them after all. So there are none once the job has overrun its predicted
    rounds, or has taken STRAGGLER_RATIO times those of a job with every class.
    """
    counts, max_s = snapshot.held_counts, STRAGGLER_RATIO * state.decision.outcome.round_s
    is_fast = compute_work(option.demand.cost, 1) <= max_s * tiles_per_s
    is_slow = counts.any(0) & (is_fast @ counts == 0)
    if not is_slow.any() or state.overrun > 1 or training.target_class_recall:
        return np.zeros(len(is_slow), bool)
    is_absent = is_slow | (np.array(state.missed_progress) > 0)
    is_reachable = (1 - is_absent.mean()) * MAX_RECALL >= training.target_accuracy
    total = state.decision.action.sample_total * max(is_fast.sum(), 1)
    rounds = predict_held_rounds(option.predictor, counts.sum(0, keepdims=True), total, "quota")
    return np.asarray(is_slow & is_reachable & (snapshot.round_count < STRAGGLER_RATIO * rounds))
