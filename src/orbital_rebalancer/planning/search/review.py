"""Decides again when the job no longer keeps pace with the roll-out of its decision."""

import math
import time

import numpy as np
from msgspec.structs import replace

from orbital_rebalancer.planning.epoch_scheduler import EpochScheduler
from orbital_rebalancer.planning.leadership.isolation import (
    MAX_DEFERRAL_S,
    has_better_group,
    is_isolation_unconfirmed,
)
from orbital_rebalancer.planning.leadership.leader_path import Isolation
from orbital_rebalancer.planning.planner_state import PlannerState
from orbital_rebalancer.planning.search.selection import select_decision, select_first_decision
from orbital_rebalancer.planning.search.strategy import is_search_blocking
from orbital_rebalancer.planning.tuning import TUNING
from orbital_rebalancer.records.codec import encode
from orbital_rebalancer.records.schedule import PlannerInput

PACE_TOLERANCE = 1.25
"""A decision stands while the time and the rounds stay within this multiple of its forecast."""
MAX_LOST_SHARE = 0.5
"""A leader that loses this share of its time is compared with the best other one."""


def review_decision(planner: EpochScheduler, snapshot: PlannerInput, state: PlannerState) -> None:
    """Update the decision and the path in state. Until a result is ready, the last one applies."""
    strategy, start_s = planner.get_strategy(snapshot), snapshot.time_s
    decision, has_lease = state.pending_decision or state.decision, snapshot.leader is not None
    is_outdated = decision.search_s is None or has_lease > decision.action.is_in_orbit
    is_outdated |= state.has_lease > has_lease
    returned_count = decision.suspect_count - int(snapshot.silent.sum())
    if decision.ends_lease and returned_count > 0:  # It has assumed that they never return.
        state.decision = replace(state.decision, ends_lease=False)
        state.pending_decision, is_outdated = None, True
    if snapshot.follows_outage:  # The lease protocol has dealt with that leader's failure.
        state.pace = replace(state.pace, lost_s=0.0)
    is_due = start_s >= state.review_s or state.progress.progress >= state.review_progress
    is_due |= (
        returned_count > len(snapshot.silent) - decision.suspect_count
    )  # The fleet has doubled.
    is_due = is_due and not state.pending_decision and not _is_on_pace(planner, snapshot, state)
    had_lease, state.has_lease = state.has_lease, has_lease
    if has_lease or (decision.action.is_in_orbit and not (is_outdated or is_due)):
        state.path = strategy.update_path(snapshot, state)
    if is_due and (isolation := state.path.isolation):
        # A search would assume that the suspects never recover, and could return the lease.
        is_due = not is_isolation_unconfirmed(planner.world, snapshot, isolation)
    if is_due and has_lease and state.path.carried_tile_count and snapshot.silent.any():
        # The path expects the suspects back. A roll-out does not, and misses every rendezvous.
        if has_better_group(planner.world, snapshot, Isolation()):
            is_due = start_s >= state.review_s + MAX_DEFERRAL_S
        else:
            silent = np.zeros_like(snapshot.silent)
            snapshot = replace(snapshot, silent=silent, unconfirmed=(), failed_links=())
    if is_outdated:
        state.pace = replace(state.pace, lost_s=0.0)
        _decide(planner, snapshot, state, is_leader_failing=False)
    elif is_due:
        elapsed_s, late_s = start_s - (decision.search_s or 0.0), _measure_lateness(start_s, state)
        is_leader_failing = state.pace.lost_s > MAX_LOST_SHARE * elapsed_s
        # A lease that arrives late has been delayed by the ground's links.
        is_in_orbit = decision.action.is_in_orbit and (had_lease or not has_lease)
        state.pace = state.pace.record_interval(is_in_orbit, elapsed_s, late_s)
        _decide(planner, snapshot, state, is_leader_failing)
    if state.pending_decision and state.review_s <= start_s:
        state.adopt_decision(state.pending_decision, start_s)


def _decide(
    planner: EpochScheduler, snapshot: PlannerInput, state: PlannerState, is_leader_failing: bool
) -> None:
    """Set state.pending_decision, and the time from which it applies."""
    started_s, has_lease = time.perf_counter(), snapshot.leader is not None
    is_measured = planner.scenario.planner.planning_s == "measured"
    if _is_initial(planner, snapshot, state) and not is_measured:
        selection = select_first_decision(planner)
    else:
        selection = select_decision(planner, snapshot, state, is_leader_failing)
    state.pending_decision = decision = selection.build_decision()
    if is_measured:
        state.search_wall_s = time.perf_counter() - started_s
    state.pace = selection.best.pace
    if decision.path_rules.has_carried_tiles:
        state.supply_reason = selection.explain_move()
    if decision.action.is_in_orbit and not has_lease:
        state.path = selection.best.proposal.path
    is_deferred = not is_search_blocking(snapshot, state, decision.action.is_in_orbit)
    state.review_s = snapshot.time_s + is_deferred * planner.strategy.charge_search(
        state, has_lease
    )


def _is_initial(planner: EpochScheduler, snapshot: PlannerInput, state: PlannerState) -> bool:
    """Return whether a forecast starts from the same state, apart from the plans' sizes."""
    if snapshot.time_s or state.decision.search_s is not None:
        return False
    initial = planner.build_initial_snapshot()
    names = "range_counts", "has_trained", "unrestorable_counts"
    return encode(replace(snapshot, **{name: getattr(initial, name) for name in names})) == encode(
        initial
    )


def _measure_lateness(time_s: float, state: PlannerState) -> float:
    """Return for how long the next milestone has been overdue. A planned wait is no delay."""
    decision = state.decision
    share = (state.progress.progress - decision.progress) / decision.remaining_progress
    index = int(share * len(decision.milestones_s))
    return (
        max(time_s - decision.milestones_s[index], 0) if index < len(decision.milestones_s) else 0
    )


def _is_on_pace(planner: EpochScheduler, snapshot: PlannerInput, state: PlannerState) -> bool:
    """Return whether the job still follows the roll-out of its decision."""
    decision, progress = state.decision, state.progress.progress
    elapsed_s = snapshot.time_s - (decision.search_s or 0.0)
    late_s = _measure_lateness(snapshot.time_s, state)
    late_s *= late_s > TUNING.min_change_gain * decision.outcome.time_s  # No change gains less.
    delay_s = max(late_s, state.pace.lost_s)
    final_progress = decision.progress + decision.remaining_progress
    training = planner.scenario.training
    needed_wh = TUNING.budget_margin * state.predict_remaining_energy(training, snapshot.time_s)
    return (
        snapshot.time_s < decision.expiry_s
        and snapshot.silent.sum() >= decision.suspect_count
        and elapsed_s <= PACE_TOLERANCE * (elapsed_s - delay_s)
        and progress + state.remaining_progress <= PACE_TOLERANCE * final_progress
        and snapshot.spent_wh + needed_wh <= (training.energy_budget_wh or math.inf)
    )
