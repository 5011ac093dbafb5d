"""Predicts a whole run by rolling the planner forward, without training and without faults."""

import math
from itertools import groupby

import msgspec
import numpy as np

from orbital_rebalancer.base.arrays import IntArray, RecordArray
from orbital_rebalancer.base.errors import InfeasibleError
from orbital_rebalancer.base.parallel import map_in_workers
from orbital_rebalancer.constellation.income import HOUR_S
from orbital_rebalancer.planning.actions import Decision, Outcome
from orbital_rebalancer.planning.bundle_routing import route_bundle
from orbital_rebalancer.planning.cost_model import count_checkpoint_bits
from orbital_rebalancer.planning.lease_energy import LeaseEnergy, predict_lease_energy
from orbital_rebalancer.planning.move_details import MoveDetail, describe_transfers
from orbital_rebalancer.planning.planner import Planner
from orbital_rebalancer.planning.scheduling.budget import compute_radio_energy
from orbital_rebalancer.planning.scheduling.links import get_links
from orbital_rebalancer.planning.snapshots import advance_snapshot
from orbital_rebalancer.planning.spending import EnergyBudgetError
from orbital_rebalancer.planning.tuning import TUNING
from orbital_rebalancer.prediction.progress import (
    STREAK_LENGTH,
    ProgressState,
    estimate_remaining_progress,
)
from orbital_rebalancer.records.arrays import HOP, TRANSFER
from orbital_rebalancer.records.move_reason import MoveReason
from orbital_rebalancer.records.routes import RouteRequest
from orbital_rebalancer.records.schedule import PlannerInput, Schedule
from orbital_rebalancer.records.time_use import TimeUse, split_epoch_time

MAX_EPOCH_COUNT = 160
MAX_HOP_COUNT = 150_000
"""The work after which the rest of a run comes from the cost model instead of from schedules."""
IDLE_EPOCH_RATIO = 4
"""Including those without a round or a transfer, the epochs may be this many times as many."""
SPLIT_HOP_COUNT = 2.5
"""An epoch that reaches under half of the fleet counts as this many hops per satellite."""
MAX_IDLE_EPOCH_COUNT = 2000
"""Epochs for which the first round is awaited."""
MIN_INTERVAL_RATIO = 1.35
"""A run takes other decisions than its forecast once it sees accuracies."""
MAX_UNSAVED_SHARE = 0.2
"""Returns are diminishing if ideal data would save less than this share of the time."""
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
    """TRANSFER rows of the scheduled epochs. The cost model predicts the rest."""
    move_details: tuple[MoveDetail, ...]
    """One for each row of moves, if they were requested."""
    move_reasons: tuple[MoveReason, ...]
    final_counts: IntArray
    limit: str
    """What keeps the run from finishing sooner by moving more. docs/planning.md lists them."""
    time_use: TimeUse


def forecast_run(
    planner: Planner, has_details: bool = False, max_epoch_count: int = MAX_EPOCH_COUNT
) -> Forecast:
    """Predict the run of planner's scenario. Raise InfeasibleError if it cannot start."""
    scenario, world, training = planner.scenario, planner.world, planner.scenario.training
    snapshots, schedules, stop_reason = _schedule_epochs(planner, max_epoch_count)
    final, states = snapshots[-1], list(map(planner.restore_state, snapshots))
    progresses = np.maximum.accumulate([state.progress.progress for state in states])

    def predict_end(progress: float) -> tuple[float, Outcome]:
        """Return when a model with that progress is on the ground, and the unscheduled part."""
        if (index := int(progresses.searchsorted(progress))) < len(snapshots):
            times_s = [snapshot.time_s for snapshot in snapshots]
            time_s = float(np.interp(progress, progresses, times_s))
            return time_s + _predict_delivery(planner, snapshots[index]), Outcome(0.0)
        if stop_reason:
            return math.inf, Outcome(0.0)
        state = msgspec.structs.replace(states[-1], remaining_progress=progress - progresses[-1])
        outcome, path = planner.strategy.predict_outcome(final, state), state.path
        if final.leader is None:
            return final.time_s + outcome.time_s, outcome
        if path.stock_count and not path.is_stock_extrapolated:
            # The path search has followed the tiles that travel with the leader to the job's end.
            job_s = path.finish_s - schedules[0].deadline_s
            outcome = outcome._replace(time_s=max(progress * job_s - final.time_s, 0))
        return final.time_s + outcome.time_s + scenario.ground.round_overhead_s, outcome

    predictor = planner.strategy.get_option(states[-1].decision.action).predictor
    _, low, high = estimate_remaining_progress(predictor, ProgressState())
    (time_s, rest), *bounds = map_in_workers(predict_end, [1.0, low, high], 3)
    end_s = min(time_s, final.time_s if stop_reason else world.contacts.end_s, training.horizon_s)
    lease_end_s = end_s if time_s == end_s else min(final.time_s, end_s)
    lease_energy = predict_lease_energy(planner, snapshots, schedules, rest, lease_end_s)
    if time_s > end_s:
        rest = _truncate_outcome(rest, end_s - final.time_s)
    scheduled_wh = final.spent_wh + rest.training_wh + rest.transfer_wh
    budget_wh = training.energy_budget_wh or math.inf
    min_budget_wh = lease_energy.compute_min_budget(scheduled_wh)
    missed = "the target is not predicted"
    if time_s > end_s == training.horizon_s:
        stop_reason = f"{missed} within training.horizon_s = {training.horizon_s:g}"
        if (earliest_s := bounds[0][0]) < end_s:
            stop_reason += f", although its 90% interval starts at {earliest_s:.0f} s"
    elif time_s > end_s and not stop_reason:
        stop_reason = (
            f"{missed} before the contact or sunlight table is exhausted, at {end_s:.0f} s"
        )
    elif min_budget_wh > budget_wh and (scheduled_wh > budget_wh or not stop_reason):
        stop_reason = f"{missed} within training.energy_budget_wh = {budget_wh:g}"
        stop_reason += f": this plan needs {min_budget_wh:.4g} Wh"
    stop_reason = planner.profile.unreachable_reason or stop_reason
    low_s, high_s = (min(bound_s, end_s) if stop_reason else bound_s for bound_s, _ in bounds)
    rounds = [schedule for schedule in schedules if schedule.recipe]
    trainer_count = sum(len(schedule.training) for schedule in rounds)
    moving = [schedule for schedule in schedules if len(schedule.transfers)]
    moves = np.concatenate([np.zeros(0, TRANSFER), *(epoch.transfers for epoch in moving)])
    tile_hops = np.concatenate([np.zeros(0, HOP), *map(Schedule.select_tile_hops, moving)])
    tile_count = int(moves["tile_count"].sum()) + round(rest.tile_count)
    time_use = _split_time(planner, snapshots, schedules, end_s, is_delivered=time_s == end_s)
    decision = states[min(1, len(schedules))].decision
    return Forecast(
        mission_time_s=end_s,
        interval_s=(
            min(low_s, end_s / MIN_INTERVAL_RATIO),
            min(max(high_s, end_s * MIN_INTERVAL_RATIO), 1e9),
        ),
        reaches_target=not stop_reason,
        stop_reason=stop_reason or "the target is predicted",
        round_count=len(rounds) + round(rest.round_count),
        samples_per_round=sum(int(epoch.sample_counts.sum()) for epoch in rounds)
        / max(trainer_count, 1),
        trainers_per_round=trainer_count / max(len(rounds), 1),
        phases=tuple(
            Phase(algorithm, next(group).start_s, 1 + len(list(group)))
            for algorithm, group in groupby(rounds, lambda epoch: epoch.get_recipe().algorithm)
        ),
        aggregator="ground" if final.leader is None else "orbit",
        moved_tile_count=tile_count,
        moved_share=tile_count / int(planner.initial_counts.sum()),
        moved_bits=float(tile_hops["bits"].sum()) + 8 * scenario.data.tile_bytes * rest.tile_count,
        energy_wh=max(scheduled_wh, min(scheduled_wh + lease_energy.spent_wh, budget_wh)),
        scheduled_wh=scheduled_wh,
        lease_energy=lease_energy,
        transfer_energy_wh=float(compute_radio_energy(world, tile_hops).sum()) + rest.transfer_wh,
        moves=moves[moves["tile_count"] > 0],
        move_details=describe_transfers(world, moving if has_details else ()),
        move_reasons=tuple(filter(None, dict.fromkeys(epoch.move_reason for epoch in moving))),
        final_counts=final.held_counts,
        limit=_name_limit(planner, final, decision, time_use),
        time_use=time_use,
    )


def _schedule_epochs(
    planner: Planner, max_epoch_count: int
) -> tuple[list[PlannerInput], list[Schedule], str | None]:
    """Return the snapshots, the schedules between them, and why the run stops, if it does."""
    snapshots, schedules, hop_count = [planner.build_initial_snapshot()], list[Schedule](), 0.0
    count = planner.world.satellite_count
    split_count = count * SPLIT_HOP_COUNT
    while planner.restore_state(snapshot := snapshots[-1]).progress.progress < 1:
        if snapshot.time_s >= planner.scenario.training.horizon_s:
            return snapshots, schedules, "the horizon has passed"
        active_count = sum(bool(epoch.recipe or len(epoch.transfers)) for epoch in schedules)
        work_count = max(active_count, len(schedules) / IDLE_EPOCH_RATIO)
        is_exhausted = work_count >= max_epoch_count or hop_count >= MAX_HOP_COUNT
        if is_exhausted if snapshot.round_count else len(schedules) >= MAX_IDLE_EPOCH_COUNT:
            break
        try:
            schedules.append(planner.schedule_epoch(snapshot))
        except InfeasibleError as error:
            if snapshot.round_count or isinstance(error, EnergyBudgetError):
                return snapshots, schedules, f"the run is predicted to stop early: {error}"
            raise InfeasibleError(f"{error}. {NO_ROUND_ADVICE}" if schedules else error) from error
        snapshots.append(advance_snapshot(snapshot, schedules[-1], planner.world))
        hop_count += len(hops) if len(hops := schedules[-1].hops) >= count else split_count
    return snapshots, schedules, None


def _predict_delivery(planner: Planner, snapshot: PlannerInput) -> float:
    """Return the time from snapshot until the ground has committed the final checkpoints."""
    if snapshot.leader is None:
        return 0.0  # The ground's own epochs include ground.round_overhead_s.
    world, bits = planner.world, count_checkpoint_bits(planner.scenario)
    arrival_s, free_s = snapshot.time_s, dict[int, float]()
    for _ in range(STREAK_LENGTH):
        request = RouteRequest(
            snapshot.leader, world.satellite_count, snapshot.time_s, bits, free_s
        )
        routing = route_bundle(world, request)
        arrival_s, free_s = max(arrival_s, routing.arrival_s), routing.free_s
    return arrival_s + planner.scenario.ground.round_overhead_s - snapshot.time_s


def _truncate_outcome(outcome: Outcome, duration_s: float) -> Outcome:
    """Return the rounds, moves and energy of the first duration_s of outcome."""
    share = min(max(duration_s, 0) / max(outcome.time_s, 1e-9), 1)
    move_share = min(max(duration_s, 0) / max(outcome.delivery_s, 1e-9), 1)
    return outcome._replace(
        round_count=share * outcome.round_count,
        training_wh=share * outcome.training_wh,
        tile_count=move_share * outcome.tile_count,
        transfer_wh=move_share * outcome.transfer_wh,
    )


def _split_time(
    planner: Planner,
    snapshots: list[PlannerInput],
    schedules: list[Schedule],
    end_s: float,
    is_delivered: bool,
) -> TimeUse:
    """Split end_s by cause. The rest of the job has the shares of the scheduled epochs.

    Leases and the final delivery do not recur, so they are not scaled.
    """
    final, contacts = snapshots[-1], planner.world.contacts.rows
    parts_s, single_s = np.zeros(len(TimeUse())), 0.0
    for schedule, later in zip(schedules, snapshots[1:], strict=True):
        time_use = split_epoch_time(schedule, schedule.deadline_s, contacts)
        gap_s, is_handover = later.time_s - schedule.deadline_s, schedule.leader is not None
        parts_s += time_use._replace(store_and_forward_s=gap_s * is_handover)
        single_s += gap_s * (not is_handover)
    if is_delivered and end_s > final.time_s:
        single_s += min(_predict_delivery(planner, final), end_s - final.time_s)
    single_s = min(single_s, end_s)
    time_use = TimeUse(*(parts_s * (end_s - single_s) / max(parts_s.sum(), 1e-9)).tolist())
    return time_use._replace(store_and_forward_s=time_use.store_and_forward_s + single_s)


def _name_limit(planner: Planner, final: PlannerInput, first: Decision, time_use: TimeUse) -> str:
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
