"""The stage of each round. training/stage_release.py has the rule that follows the accuracies."""

import math
from collections.abc import Sequence

import numpy as np

from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.planning.leadership.timeline import build_timeline
from orbital_rebalancer.planning.planner_state import PlannerState
from orbital_rebalancer.planning.scheduling.epoch import RoundDraft
from orbital_rebalancer.planning.tuning import TUNING
from orbital_rebalancer.prediction.calibration import Calibration
from orbital_rebalancer.prediction.defaults import GENERIC_ERROR_MODEL
from orbital_rebalancer.prediction.formula import SHARE_FLOOR
from orbital_rebalancer.prediction.predictor import Predictor, get_error_model
from orbital_rebalancer.prediction.progress import MAX_RECALL
from orbital_rebalancer.records.arrays import HopKind
from orbital_rebalancer.records.recipe import Stage
from orbital_rebalancer.records.schedule import PlannerInput
from orbital_rebalancer.training.cost import RoundCost
from orbital_rebalancer.training.stage_release import CRITICAL_SAMPLE_COUNT, StageProgress

MAX_UNEVALUATED_PROGRESS = 1.5
"""A stage is released after this multiple of the job's predicted rounds without an accuracy.

A leader that is out of the ground's reach could otherwise stall until the next pass.
"""
EXPECTED_UNEVALUATED_PROGRESS = 0.15
"""The same from the progress at which the pilot released the stage. A forecast thus does too."""
NEXT_PASS_ORBIT_SHARE = 0.5
"""A model that outgrows a pass waits for about this share of an orbit in each round."""
MIN_SCARCITY_SLOWDOWN = 1.5
"""Of the predicted rounds over those of equally large rounds on unlimited, balanced tiles."""
MIN_SCARCE_ACCURACY_SHARE = 0.5
"""Below this share of the target, only an absent class explains a flat accuracy."""


def select_stage(
    snapshot: PlannerInput,
    state: PlannerState,
    stages: Sequence[Stage],
    target_accuracy: float,
    calibration: Calibration | None = None,
    predictor: Predictor | None = None,
    world: World | None = None,
    has_fixed_duration: bool = False,
) -> None:
    """Start a new job in the first of stages, or release the present one if that is due.

    A job that has begun with the whole model, as all those of earlier releases have, keeps it.
    """
    current, progress = state.stage_progress, state.progress
    if not (snapshot.planner_state or snapshot.round_count):
        state.stage_progress = StageProgress(stages[0])
    elif snapshot.follows_rescue and current.is_judged:
        # The optimizer has restarted, so a flat accuracy would not be the stage's fault.
        state.stage_progress = current.start_stage(current.stage)
    elif current.stage is not Stage.WHOLE:
        evaluated_progress = max(progress.evaluated_progress, state.stage_start_progress)
        releases = calibration.release_progress if calibration else {}
        is_expected = progress.progress >= releases.get(current.stage.name, math.inf)
        limit = EXPECTED_UNEVALUATED_PROGRESS if is_expected else MAX_UNEVALUATED_PROGRESS
        is_overdue = progress.progress - evaluated_progress > limit
        if is_overdue and world and predictor and not is_expected:
            is_overdue = not _awaits_downlink(world, snapshot, predictor)
        is_exhausted = current.is_exhausted(target_accuracy)
        if is_exhausted and has_fixed_duration and not is_expected:
            is_kept = _is_limited_by_rare_classes(snapshot, current)
            is_exhausted = current.is_exhausted(target_accuracy, ignores_accuracy=is_kept)
        elif is_exhausted and predictor and not is_expected:
            is_kept = _is_within_forecast(state, predictor, target_accuracy)
            is_kept = is_kept or _is_slowed_by_tiles(snapshot, state, predictor, target_accuracy)
            is_exhausted = current.is_exhausted(target_accuracy, ignores_accuracy=is_kept)
        if is_overdue or is_exhausted:
            state.stage_progress = current.start_stage(stages[stages.index(current.stage) + 1])
            state.stage_start_progress = progress.progress


def _awaits_downlink(world: World, snapshot: PlannerInput, predictor: Predictor) -> bool:
    """Return whether a stage that has sufficed in trials only awaits a slow, open downlink.

    The next stage's checkpoints would be larger, and arrive later still.
    """
    if snapshot.leader is None or get_error_model(predictor) == GENERIC_ERROR_MODEL:
        return False
    return bool(build_timeline(world, snapshot, 0.0, 1).compute_ground_rates()[0, snapshot.leader])


def _is_within_forecast(state: PlannerState, predictor: Predictor, target_accuracy: float) -> bool:
    """Return whether a stage that has sufficed in the predictor's trials does so about in time.

    It may overrun the forecast by as much as a restart of the optimizer costs in the next stage.
    """
    stage = state.stage_progress
    if not stage.version_count or get_error_model(predictor) == GENERIC_ERROR_MODEL:
        return False
    max_progress = 1 + TUNING.restart_progress * stage.next_time_s / stage.time_s
    max_distance = math.log(max_progress / max(state.progress.progress, 1e-9))
    return 0 <= stage.compute_log_distance(target_accuracy) < max_distance


def _is_slowed_by_tiles(
    snapshot: PlannerInput, state: PlannerState, predictor: Predictor, target_accuracy: float
) -> bool:
    """Return whether scarce tiles explain a flat accuracy. A larger model would not raise it."""
    stage, progress = state.stage_progress, state.progress
    is_late = progress.progress + state.remaining_progress > MAX_UNEVALUATED_PROGRESS
    is_low = stage.means[1] < MIN_SCARCE_ACCURACY_SHARE * target_accuracy
    if is_late or not stage.round_count or (is_low and not any(state.missed_progress)):
        return False
    weight = min(stage.training / stage.round_count, 0.99)
    class_count = snapshot.held_counts.shape[1]
    samples = np.full((1, class_count), CRITICAL_SAMPLE_COUNT * weight / (1 - weight) / class_count)
    ideal_progress = progress.round_count / predictor.predict_rounds(samples)
    return ideal_progress > MIN_SCARCITY_SLOWDOWN * progress.progress


def _is_limited_by_rare_classes(snapshot: PlannerInput, stage: StageProgress) -> bool:
    """Return whether the fleet's rare classes explain a flat accuracy.

    They do if it is at least what a recall of MAX_RECALL gives on the other classes alone.
    """
    tile_counts = snapshot.held_counts.sum(0)
    rare_share = float(np.mean(tile_counts < SHARE_FLOOR * tile_counts.mean()))
    return rare_share > 0 and stage.means[1] >= (1 - rare_share) * MAX_RECALL


def record_stage_rounds(
    world: World,
    snapshot: PlannerInput,
    state: PlannerState,
    draft: RoundDraft,
    costs: Sequence[RoundCost],
    repeat_count: int = 1,
) -> None:
    """Add repetitions of draft. costs are those of the present stage and of the later ones."""
    if len(costs) == 1:
        return
    totals, held_counts = draft.sample_totals, snapshot.held_counts
    class_counts = np.ceil(totals / np.maximum(held_counts.sum(1), 1) @ held_counts)
    round_s, first = draft.forest.deadline_s - snapshot.time_s, snapshot.round_count + 1
    state.stage_progress = state.stage_progress.add_rounds(
        class_counts.astype(np.int64),
        range(first, first + repeat_count),
        _estimate_time_ratio(world, draft, round_s, *costs[:2]),
        round_s,
    )


def _estimate_time_ratio(
    world: World, draft: RoundDraft, round_s: float, cost: RoundCost, next_cost: RoundCost
) -> float:
    """Return the time of the next stage over that of draft's, if each has its best round size.

    Rounds with the overhead F, in which the critical samples take S, need (√F + √S)² in all.
    """
    training_s = float((draft.training["end_s"] - draft.training["start_s"]).max())
    critical_s = training_s * CRITICAL_SAMPLE_COUNT / float(draft.sample_totals.sum())
    overhead_s = max(round_s - training_s, 0.0)
    hops = draft.hops[draft.hops["has_model"]]
    durations_s, is_sum = hops["end_s"] - hops["start_s"], hops["kind"] == HopKind.REDUCE
    # Relays forward a tensor as it arrives, so its slowest hop sets its time.
    added_s = (
        durations_s[~is_sum].max(initial=0) * (next_cost.broadcast_bits / cost.broadcast_bits - 1)
        + durations_s[is_sum].max(initial=0) * (next_cost.update_bits / cost.update_bits - 1)
        + (next_cost.step_s - cost.step_s if draft.step_s else next_cost.server_s - cost.server_s)
    )
    if cost.broadcast_bits <= _measure_pass_capacity(world, draft) < next_cost.broadcast_bits:
        added_s += NEXT_PASS_ORBIT_SHARE * float(np.median(world.energy.period_s))
    next_critical_s = critical_s * next_cost.sample_cost / cost.sample_cost
    next_root = math.sqrt(max(overhead_s + added_s, 0.0)) + math.sqrt(next_critical_s)
    return (next_root / (math.sqrt(overhead_s) + math.sqrt(critical_s))) ** 2


def _measure_pass_capacity(world: World, draft: RoundDraft) -> float:
    """Return the most bits of a pass that uplinks draft's whole model, or infinity without one."""
    hops = draft.hops[draft.hops["has_model"] & (draft.hops["kind"] == HopKind.BROADCAST)]
    hops = hops[(hops["source"] >= world.satellite_count) & (hops["contact"] >= 0)]
    if draft.forest.broadcast.stripe_bounds or not len(hops):
        return math.inf
    rows = world.contacts.rows[hops["contact"]]
    return float(((rows["end_s"] - rows["start_s"]) * rows["rate_bps"]).max())
