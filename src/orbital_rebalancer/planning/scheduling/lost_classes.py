"""Detects a round that would damage the model, because failures withhold classes from it.

A model forgets the classes that its rounds lack, so its class-balanced accuracy falls to at most
the share of the sampled classes. journal/bugs/isolated-leader-damages-model.md has measurements.
"""

import math
from collections.abc import Callable

import numpy as np
from msgspec.structs import replace

from orbital_rebalancer.base.arrays import BoolArray
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.planning.planner_state import PlannerState
from orbital_rebalancer.planning.scheduling.budget import BatteryAllocation
from orbital_rebalancer.planning.scheduling.epoch import RoundDraft
from orbital_rebalancer.planning.scheduling.links import get_links, label_components
from orbital_rebalancer.prediction.progress import STREAK_LENGTH
from orbital_rebalancer.records.schedule import PlannerInput
from orbital_rebalancer.scenario.schema import TrainingSettings

DRAINED_HOP_COUNT = 8
DRAINED_SAMPLE_COUNT = 64
"""A satellite without the energy for these model hops and samples may be absent to charge."""


def _estimate_accuracy(
    training: TrainingSettings, snapshot: PlannerInput, state: PlannerState, is_absent: BoolArray
) -> float:
    """Return the model's accuracy, including the unevaluated rounds that had the absent classes.

    From scratch, the accuracy is assumed to grow with the cube root of the progress.
    """
    missed_progress = np.broadcast_to(state.missed_progress, is_absent.shape)[is_absent].min()
    progress = max(state.progress.progress - state.progress.evaluated_progress - missed_progress, 0)
    evaluated = max(snapshot.accuracies[-STREAK_LENGTH:], default=0.0)
    target = training.planned_accuracy
    return float(min(max(evaluated + target * progress, target * math.cbrt(progress)), target))


def _find_reachable(world: World, snapshot: PlannerInput) -> BoolArray:
    """Return the satellites that the next orbit's contacts link to the leader without a suspect."""
    labels = label_components(world, snapshot.time_s, snapshot.silent)
    if snapshot.leader is not None:
        return np.asarray(labels == labels[snapshot.leader])
    end_s = min(snapshot.time_s + float(world.energy.period_s.max()), world.contacts.end_s)
    links, count = get_links(world, snapshot.time_s, end_s), world.satellite_count
    roots = links.target[(links.source >= count) & (links.target < count)]
    return np.asarray(np.isin(labels, labels[roots]) & ~snapshot.silent)


def select_safe_round(
    training: TrainingSettings,
    world: World,
    budget: BatteryAllocation,
    snapshot: PlannerInput,
    state: PlannerState,
    draft: RoundDraft,
    draft_round: Callable[[PlannerInput], RoundDraft | None],
) -> RoundDraft | None:
    """Return draft, unless failures leave it too few classes for the model's accuracy.

    Then return a round that tries the failed links again, or None to wait for the classes.
    The wait has no timeout while every path to the classes crosses a suspect. Otherwise the
    classes may alternate among the rounds, so it ends training.contact_wait_s after the last
    round with enough classes, or after an orbit if their holders are drained.
    """
    holds_class = snapshot.held_counts > 0
    is_absent = np.asarray(~holds_class[draft.sample_totals > 0].any(0))
    is_holder = holds_class[:, is_absent].any(1)
    if state.is_rollout or not is_holder.any():
        return draft
    accuracy = _estimate_accuracy(training, snapshot, state, is_absent)

    def has_enough_classes(satellites: BoolArray) -> bool:
        return bool(holds_class[satellites].any(0).mean() >= accuracy)

    min_wh = DRAINED_HOP_COUNT * budget.leaf_wh + DRAINED_SAMPLE_COUNT * budget.sample_wh
    has_drained = (budget.compute_spare_energy(snapshot, snapshot.time_s) < min_wh)[is_holder].any()
    has_failures = snapshot.silent.any() or snapshot.failed_links or snapshot.slow_rates
    if has_enough_classes(draft.sample_totals > 0) or not (has_drained or has_failures):
        return draft
    timeout_s = float(world.energy.period_s.max()) if has_drained else training.contact_wait_s
    had_enough_classes = np.mean(np.array(state.missed_progress) == 0) >= accuracy
    is_recent = had_enough_classes and snapshot.time_s < state.busy_until_s + timeout_s
    if not is_recent and (
        not snapshot.silent.any() or has_enough_classes(_find_reachable(world, snapshot))
    ):
        return draft
    # A fleet that only meets in small groups lacks the classes without any failure.
    levels_wh = np.maximum(snapshot.levels_wh, world.energy.battery_wh * has_drained)
    healthy = replace(snapshot, silent=np.zeros_like(snapshot.silent), levels_wh=levels_wh)
    healthy_draft = draft_round(replace(healthy, failed_links=(), slow_rates=()))
    if not (healthy_draft and has_enough_classes(healthy_draft.sample_totals > 0)):
        return draft
    # Only suspects get probes. A retry that fails does not commit, and yields the suspects.
    retry = draft_round(replace(snapshot, failed_links=())) if snapshot.failed_links else None
    return retry if retry and has_enough_classes(retry.sample_totals > 0) else None
