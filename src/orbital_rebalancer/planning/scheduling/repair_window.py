"""The time that a round in orbit reserves before its step, to collect lost updates again.

The whole epoch must be known when it starts, since parcels and other forks are scheduled around it.
So the window has a fixed length, and only rounds that expect to lose many updates have one.
"""

import copy

import numpy as np

from orbital_rebalancer.base.arrays import BoolArray
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.planning.scheduling.control_size import reserve_sizes
from orbital_rebalancer.planning.scheduling.epoch import RoundDraft, draft_forest, fit_draft
from orbital_rebalancer.planning.scheduling.forest import ForestSearch
from orbital_rebalancer.records.arrays import TRAINING, HopKind
from orbital_rebalancer.records.schedule import PlannerInput
from orbital_rebalancer.scenario.schema import TrainingSettings
from orbital_rebalancer.training.cost import RoundCost

SPAN_QUANTILE = 0.9
"""The other hops wait for a contact, or leave before it closes."""
DETOUR_RATIO = 1.15
"""A window allows this multiple of the time that the round's own plans and sums take."""
LOSS_COST_RATIO = 0.6
"""Losing a share of every round's updates lengthens a job by about this multiple of it."""


def size_repair_window(
    training: TrainingSettings, world: World, snapshot: PlannerInput, draft: RoundDraft
) -> float:
    """Return the duration of the window, or 0 if the expected loss costs less."""
    if snapshot.leader is None or not (snapshot.loss_share and len(draft.training)):
        return 0.0
    hops, deadline_s = draft.forest.hops, draft.forest.deadline_s
    plans = hops[hops["kind"] == HopKind.BROADCAST]
    sums = hops[(hops["kind"] == HopKind.REDUCE) & hops["has_model"]]
    spans_s = plans["start_s"] - snapshot.time_s, sums["end_s"].max() - sums["start_s"]
    window_s = DETOUR_RATIO * sum(float(np.quantile(times_s, SPAN_QUANTILE)) for times_s in spans_s)
    is_worthwhile = window_s < LOSS_COST_RATIO * snapshot.loss_share * (
        deadline_s - snapshot.time_s
    )
    is_in_time = deadline_s + window_s <= min(training.horizon_s, world.contacts.end_s)
    return window_s if is_worthwhile and is_in_time else 0.0


def shift_deadline(draft: RoundDraft, delay_s: float) -> RoundDraft:
    """Return draft with the same hops, and a deadline that is later by delay_s."""
    forest = copy.copy(draft.forest)
    forest.deadline_s += delay_s
    return draft._replace(forest=forest)


def draft_repair(
    world: World, snapshot: PlannerInput, targets: BoolArray, cost: RoundCost, end_s: float
) -> RoundDraft | None:
    """Return the hops that fetch the updates of targets[N] by end_s, or None if none can."""

    def build_draft(search: ForestSearch) -> RoundDraft | None:
        forest = search.build_forest(end_s)
        if not (reached := targets & forest.trains).any():
            return None
        return draft_forest(search, forest.select_relays(reached), np.zeros(0, TRAINING))

    sizes = reserve_sizes(snapshot, cost._replace(broadcast_bits=0.0))
    return fit_draft(ForestSearch(world, snapshot, sizes, end_s - snapshot.time_s), build_draft)
