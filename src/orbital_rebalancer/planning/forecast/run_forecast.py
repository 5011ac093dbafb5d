"""Predicts a whole run. It is the roll-out for which the planner takes its first decision."""

import math

import msgspec
import numpy as np
from msgspec.structs import replace

from orbital_rebalancer.base.arrays import IntArray, RecordArray
from orbital_rebalancer.base.errors import InfeasibleError
from orbital_rebalancer.constellation.income import HOUR_S
from orbital_rebalancer.planning.epoch_scheduler import EpochScheduler
from orbital_rebalancer.planning.forecast.move_details import MoveDetail, describe_transfers
from orbital_rebalancer.planning.forecast.rollout import MAX_STEP_COUNT, Rollout
from orbital_rebalancer.planning.forecast.tile_load import TileLoad, measure_tile_load
from orbital_rebalancer.planning.leadership.lease_energy import LeaseEnergy, predict_lease_energy
from orbital_rebalancer.planning.planner import Planner
from orbital_rebalancer.planning.scheduling.large_fleets import LARGE_FLEET_SIZE
from orbital_rebalancer.planning.scheduling.links import get_links
from orbital_rebalancer.planning.search.actions import Decision
from orbital_rebalancer.planning.search.selection import Candidate, select_first_decision
from orbital_rebalancer.planning.spending import EnergyBudgetError
from orbital_rebalancer.planning.tuning import TUNING
from orbital_rebalancer.prediction.progress import (
    ProgressState,
    estimate_remaining_progress,
)
from orbital_rebalancer.records.arrays import TRANSFER
from orbital_rebalancer.records.move_reason import MoveReason
from orbital_rebalancer.records.schedule import PlannerInput
from orbital_rebalancer.records.time_use import TimeUse, split_epoch_time

MIN_INTERVAL_RATIO = 1.35
"""A run takes other decisions than its forecast once it sees accuracies."""
MAX_UNSAVED_SHARE = 0.2
"""Returns are diminishing if ideal data would save less than this share of the time."""
IDLE_DECAY_PER_ORBIT = 4.0
"""Half of an orbit brings most satellites near the leader once."""
PLANNED_GROWTH_EXPONENT = 0.1
"""The satellites that have ever had a plan grow with this power of the number of rounds.

See journal/bugs/estimate-of-large-fleets.md.
"""
NO_ROUND_ADVICE = (
    "No round is predicted before then: verify that a satellite can reach the ground and has "
    "energy above energy.reserve_wh"
)


class Phase(msgspec.Struct):
    """Consecutive scheduled rounds of one algorithm."""

    algorithm: str
    start_s: float
    round_count: int = 0


class Forecast(msgspec.Struct, frozen=True, kw_only=True):
    """The predicted run. If reaches_target is false, the figures end where the run stops."""

    mission_time_s: float
    interval_s: tuple[float, float]
    """The 90% interval of mission_time_s."""
    reaches_target: bool
    stop_reason: str
    round_count: int
    samples_per_round: float
    trainers_per_round: float
    phases: tuple[Phase, ...]
    aggregator: str
    moved_tile_count: int
    moved_share: float
    moved_bits: float
    """Summed over hops."""
    energy_wh: float
    """What all satellites spend until mission_time_s, without the idle load."""
    scheduled_wh: float
    """The part for the rounds and transfers up to the target."""
    lease_energy: LeaseEnergy
    transfer_energy_wh: float
    moves: RecordArray
    """TRANSFER rows."""
    move_details: tuple[MoveDetail, ...]
    """One for each row of moves, if they were requested."""
    move_reasons: tuple[MoveReason, ...]
    final_counts: IntArray
    limit: str
    """Why moving more would not be sooner. docs/guides/forecast.md lists the values."""
    time_use: TimeUse
    idle_satellite_count: int = 0
    """Of a large fleet, the satellites that get no plan in the whole run."""
    tile_load: TileLoad = TileLoad()


def forecast_run(
    planner: Planner, has_details: bool = False, max_epoch_count: int = MAX_STEP_COUNT
) -> Forecast:
    """Predict the run of planner's scenario. Raise InfeasibleError if it cannot start.

    A roll-out schedules at most about max_epoch_count epochs. A run uses the default.
    """
    selection = select_first_decision(planner, max_epoch_count)
    return forecast_candidate(selection.best, selection.explain_move(), has_details)


def forecast_candidate(
    candidate: Candidate, reason: MoveReason | None = None, has_details: bool = False
) -> Forecast:
    """Predict the run under a first decision. Raise InfeasibleError if it cannot start."""
    time_s, rollout = candidate.arrival_s, candidate.rollout
    planner, final, steps = rollout.planner, rollout.snapshots[-1], rollout.steps
    world, training = planner.world, planner.scenario.training
    stop_reason = None
    if error := rollout.error:
        if not (final.round_count or isinstance(error, EnergyBudgetError)):
            raise InfeasibleError(f"{error}. {NO_ROUND_ADVICE}" if steps else error) from error
        stop_reason = f"the run is predicted to stop early: {error}"
    elif final.time_s >= training.horizon_s and rollout.progresses[-1] < 1:
        stop_reason = "the horizon has passed"
    predictor = planner.strategy.get_option(rollout.decision.action).predictor
    _, *shares = estimate_remaining_progress(predictor, ProgressState())
    bounds_s = [rollout.predict_arrival(share) for share in shares]
    end_s = min(time_s, final.time_s if stop_reason else world.contacts.end_s, training.horizon_s)
    lease_energy = predict_lease_energy(
        rollout, end_s if time_s == end_s else min(final.time_s, end_s)
    )
    rest = rollout.predict_rest()
    rest_share = min(max(end_s - final.time_s, 0) / max(rest.time_s, 1e-9), 1)
    scheduled_wh = final.spent_wh + rest_share * rest.training_wh
    budget_wh = training.energy_budget_wh or math.inf
    min_budget_wh = lease_energy.compute_min_budget(scheduled_wh)
    missed = "the target is not predicted"
    if time_s > end_s == training.horizon_s:
        stop_reason = f"{missed} within training.horizon_s = {training.horizon_s:g}"
        if (earliest_s := bounds_s[0]) < end_s:
            stop_reason += f", although its 90% interval starts at {earliest_s:.0f} s"
    elif time_s > end_s and not stop_reason:
        stop_reason = (
            f"{missed} before the contact or sunlight table is exhausted, at {end_s:.0f} s"
        )
    elif min_budget_wh > budget_wh and (scheduled_wh > budget_wh or not stop_reason):
        stop_reason = f"{missed} within training.energy_budget_wh = {budget_wh:g}"
        min_budget_wh = lease_energy.compute_min_budget(final.spent_wh + rest.training_wh)
        stop_reason += f": this plan needs {min_budget_wh:.4g} Wh"
    stop_reason = planner.profile.unreachable_reason or stop_reason
    low_s, high_s = (min(bound_s, end_s) if stop_reason else bound_s for bound_s in bounds_s)
    rounds = [step for step in steps if step.schedule.recipe]
    trainer_count = sum(step.epoch_count * len(step.schedule.training) for step in rounds)
    sample_count = sum(step.epoch_count * int(step.sample_totals.sum()) for step in rounds)
    moving = [step.schedule for step in steps if len(step.schedule.transfers)]
    moving = [replace(epoch, move_reason=reason) for epoch in moving] if reason else moving
    moves = np.concatenate([np.zeros(0, TRANSFER), *(epoch.transfers for epoch in moving)])
    round_count = final.round_count + round(rest_share * rest.round_count)
    time_use = _split_time(rollout, end_s, is_delivered=time_s == end_s)
    return Forecast(
        mission_time_s=end_s,
        interval_s=(
            min(low_s, end_s / MIN_INTERVAL_RATIO),
            min(max(high_s, end_s * MIN_INTERVAL_RATIO), 1e9),
        ),
        reaches_target=not stop_reason,
        stop_reason=stop_reason or "the target is predicted",
        round_count=round_count,
        samples_per_round=sample_count / max(trainer_count, 1),
        trainers_per_round=trainer_count / max(final.round_count, 1),
        phases=tuple(
            Phase(step.schedule.get_recipe().algorithm, step.schedule.start_s, final.round_count)
            for step in rounds[:1]
        ),
        aggregator="ground" if final.leader is None else "orbit",
        moved_tile_count=rollout.count_moved_tiles(),
        moved_share=rollout.count_moved_tiles() / int(planner.initial_counts.sum()),
        moved_bits=sum(float(epoch.select_tile_hops()["bits"].sum()) for epoch in moving),
        energy_wh=max(scheduled_wh, min(scheduled_wh + lease_energy.spent_wh, budget_wh)),
        scheduled_wh=scheduled_wh,
        lease_energy=lease_energy,
        transfer_energy_wh=rollout.sum_transfer_energy(),
        moves=moves[moves["tile_count"] > 0],
        move_details=describe_transfers(world, moving if has_details else ()),
        move_reasons=tuple(filter(None, dict.fromkeys(epoch.move_reason for epoch in moving))),
        final_counts=final.held_counts,
        limit=_name_limit(planner, final, rollout.decision, time_use),
        time_use=time_use,
        idle_satellite_count=_count_idle_satellites(rollout, end_s, round_count),
        tile_load=measure_tile_load(
            (step.schedule for step in steps), planner.scenario.data.tile_bytes
        ),
    )


def _count_idle_satellites(rollout: Rollout, end_s: float, round_count: int) -> int:
    """Return 0 for a small fleet, whose sampled epochs miss many of those that get a plan."""
    world = rollout.planner.world
    if (count := world.satellite_count) <= LARGE_FLEET_SIZE or not rollout.steps:
        return 0
    targets = np.concatenate([step.schedule.hops["target"] for step in rollout.steps])
    orbit_count = max(end_s - rollout.end_s, 0) / float(np.median(world.energy.period_s))
    share = math.exp(-IDLE_DECAY_PER_ORBIT * orbit_count)
    scheduled_count = sum(step.schedule.has_round for step in rollout.steps)
    growth = max(round_count / max(scheduled_count, 1), 1) ** PLANNED_GROWTH_EXPONENT
    return round(share * max(count - growth * len(np.unique(targets[targets < count])), 0))


def _split_time(rollout: Rollout, end_s: float, is_delivered: bool) -> TimeUse:
    """Split end_s by cause. The rest of the job has the shares of the roll-out's steps.

    Leases and the final delivery do not recur, so they are not scaled.
    """
    contacts, parts_s, single_s = rollout.planner.world.contacts.rows, np.zeros(len(TimeUse())), 0.0
    for schedule, end, epoch_count, *_ in rollout.steps:
        time_use = split_epoch_time(schedule, schedule.deadline_s, contacts)
        gap_s = max(end.time_s - schedule.start_s - epoch_count * sum(time_use), 0)
        parts_s += epoch_count * np.array(time_use)
        parts_s[-1] += gap_s * (schedule.leader is not None)
        single_s += gap_s * (schedule.leader is None)
    if is_delivered:
        single_s += end_s - rollout.predict_training_end()
    single_s = min(single_s, end_s)
    time_use = TimeUse(*(parts_s * (end_s - single_s) / max(parts_s.sum(), 1e-9)).tolist())
    return time_use._replace(store_and_forward_s=time_use.store_and_forward_s + single_s)


def _name_limit(
    planner: EpochScheduler, final: PlannerInput, first: Decision, time_use: TimeUse
) -> str:
    scenario, world, state = planner.scenario, planner.world, planner.restore_state(final)
    if not final.round_count:
        return "energy" if time_use.energy_wait_s > time_use.contact_wait_s else "ground contacts"
    if not get_links(world, 0, final.time_s).is_crosslink(world.satellite_count).any():
        return "links"
    if scenario.planner.policy != "planned":
        may_move = planner.strategy.may_move(state)
        if not may_move or planner.strategy.compute_demand(final, state, 0.0, 0.0).is_empty:
            return "policy"
    elif first.ideal_s > (1 - MAX_UNSAVED_SHARE) * first.outcome.time_s:
        return "diminishing returns"
    if final.leader is None and 2 * time_use.contact_wait_s > sum(time_use):
        return "ground contacts"
    if np.median(planner.redistributor.count_free_tiles(final)) < final.held_counts.shape[1]:
        return "storage"
    if final.spent_wh > (scenario.training.energy_budget_wh or math.inf) / 2:
        return "energy budget"
    # Could the median satellite afford to keep one link busy for one more router slot?
    radio_w = world.energy.transmit_w + world.energy.receive_w
    link_wh = radio_w * TUNING.slot_s / HOUR_S
    spare_wh = planner.budget.compute_spare_energy(final, final.time_s)
    return "energy" if np.median(spare_wh - link_wh) < 0 else "links"
