"""Finds the classes that only slow satellites or links supply, and that the target can lack."""

import numpy as np

from orbital_rebalancer.base.arrays import BoolArray, FloatArray
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.planning.planner_state import PlannerState
from orbital_rebalancer.planning.scheduling.budget import compute_work
from orbital_rebalancer.planning.scheduling.links import get_leader_links
from orbital_rebalancer.planning.scheduling.waiting import MAX_WAIT_S
from orbital_rebalancer.planning.search.actions import TrainingOption
from orbital_rebalancer.prediction.placements import predict_held_rounds
from orbital_rebalancer.prediction.progress import MAX_RECALL
from orbital_rebalancer.records.schedule import PlannerInput
from orbital_rebalancer.scenario.schema import TrainingSettings
from orbital_rebalancer.training.cost import RoundCost

STRAGGLER_RATIO = 10.0
"""A straggler needs over this multiple of the search's round duration for its fewest samples,
with the model on its fastest links."""


def find_omitted_classes(
    training: TrainingSettings,
    world: World,
    snapshot: PlannerInput,
    state: PlannerState,
    option: TrainingOption,
) -> BoolArray:
    """Return the classes for which the next round does not wait.

    The target may need them after all. So there are none once the job has overrun its predicted
    rounds, or has taken STRAGGLER_RATIO times those of a job with every class.
    """
    max_absent_share = 1 - training.planned_accuracy / MAX_RECALL
    class_count = snapshot.held_counts.shape[1]
    if max_absent_share < 1 / class_count - 1e-9 or state.overrun > 1 or training.has_recall_target:
        return np.zeros(class_count, bool)
    counts, max_s = snapshot.held_counts, STRAGGLER_RATIO * state.decision.outcome.round_s
    min_totals = 1 if training.samples_per_round == "auto" else counts.sum(1)
    work = compute_work(option.demand.cost, np.minimum(min_totals, training.sample_limit))
    sample_s = work / world.tiles_per_s
    is_fast = sample_s + _estimate_link_times(world, snapshot, option.demand.cost, max_s) <= max_s
    is_slow = counts.any(0) & (is_fast @ counts == 0)
    if not is_slow.any():
        return np.asarray(is_slow)
    is_absent = is_slow | (np.array(state.missed_progress) > 0)
    is_reachable = is_absent.mean() <= max_absent_share + 1e-9
    total = state.decision.action.sample_total * max(is_fast.sum(), 1)
    rounds = predict_held_rounds(option.predictor, counts.sum(0, keepdims=True), total, "quota")
    return np.asarray(is_slow & is_reachable & (snapshot.round_count < STRAGGLER_RATIO * rounds))


def _estimate_link_times(
    world: World, snapshot: PlannerInput, cost: RoundCost, span_s: float
) -> FloatArray:
    """Return each satellite's time for a model and an update on its fastest links.

    It is 0 without a link in the next span_s, because a later contact may be fast.
    """
    end_s = snapshot.time_s + min(span_s, MAX_WAIT_S)
    links = get_leader_links(world, snapshot, snapshot.time_s, end_s)
    times_s = np.zeros(len(world.node_names))
    for nodes, bits in (links.target, cost.broadcast_bits), (links.source, cost.update_bits):
        rates_bps = np.zeros(len(times_s))
        np.maximum.at(rates_bps, nodes, links.rate_bps)
        times_s += bits / np.where(rates_bps > 0, rates_bps, np.inf)
    return times_s[: world.satellite_count]
