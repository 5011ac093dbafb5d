"""Predicts the schedule of a FedBuff job by planning its epochs. It predicts no accuracy."""

import math
from typing import Protocol

import msgspec
import numpy as np
from msgspec.structs import replace

from orbital_rebalancer.base.arrays import IntArray
from orbital_rebalancer.base.errors import InfeasibleError
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.datasets.capture import ImagingPlan, divide_by_shares
from orbital_rebalancer.planning.fedbuff.state import advance_exchange
from orbital_rebalancer.planning.forecast.snapshots import advance_snapshot, build_initial_snapshot
from orbital_rebalancer.records.arrays import HopKind
from orbital_rebalancer.records.captures import ReportedCaptures
from orbital_rebalancer.records.exchange import BufferedUpdate, ExchangeOutcome, ExchangeState
from orbital_rebalancer.records.schedule import PlannerInput, Schedule
from orbital_rebalancer.scenario.schema import Scenario

MAX_EPOCH_COUNT = 4000
"""The rest of a longer job is extrapolated."""


class SessionPlanner(Protocol):
    """The part of FedBuffPlanner that a forecast uses."""

    scenario: Scenario
    world: World
    initial_counts: IntArray
    buffer_size: int

    def schedule_epoch(self, snapshot: PlannerInput) -> Schedule: ...


class FedBuffForecast(msgspec.Struct, frozen=True, kw_only=True):
    """The totals up to end_s, without a target, a failure or a discarded update."""

    end_s: float
    scheduled_s: float
    """The totals are scaled from the epochs up to this time."""
    stop_reason: str
    """Empty if end_s is the horizon."""
    buffer_size: int
    epoch_count: int
    step_count: int
    update_count: int
    samples_per_update: float
    mean_staleness: float
    moved_tile_count: int
    energy_wh: float
    move_energy_wh: float
    """The part of energy_wh that the moved tiles take."""


def _predict_outcome(state: ExchangeState, schedule: Schedule, version: int) -> ExchangeOutcome:
    if not (schedule.exchange and schedule.recipe):
        return ExchangeOutcome()
    sessions, step_size = schedule.exchange.sessions, schedule.exchange.step_size
    arrivals = tuple(
        BufferedUpdate(
            satellite=satellite,
            epoch=epoch,
            base_version=int(state.clients["update_version"][satellite]),
            checksum=0,
            ranges=[],
        )
        for satellite, epoch in schedule.exchange.list_completed_updates()
    )
    updates = (state.buffer + arrivals)[:step_size]
    applied = [(*item.key, version - item.base_version, 1.0) for item in updates]
    return ExchangeOutcome(
        confirmed=tuple(sessions["satellite"][sessions["base_epoch"] > 0].tolist()),
        arrivals=arrivals,
        applied=tuple(applied) if len(applied) == step_size else (),
        slice_files=tuple((row[0], "") for row in schedule.exchange.update_slices if row[2]),
    )


def forecast_fedbuff(
    planner: SessionPlanner,
    imaging: ImagingPlan | None,
    max_epoch_count: int = MAX_EPOCH_COUNT,
    max_energy_wh: float = math.inf,
) -> FedBuffForecast:
    """Raise InfeasibleError if the job cannot start. Captured tiles count as equally common."""
    world, horizon_s = planner.world, planner.scenario.training.horizon_s
    snapshot = build_initial_snapshot(world, planner.initial_counts)
    state, stop_reason = ExchangeState.build_empty(world.satellite_count), ""
    stalenesses: list[int] = []
    sample_count = training_count = moved_count = 0
    while snapshot.time_s < horizon_s and snapshot.epoch <= max_epoch_count:
        if snapshot.spent_wh > max_energy_wh:
            stop_reason = f"it has spent over {max_energy_wh:g} Wh"
            break
        if imaging is not None:
            totals = imaging.count_due_captures(snapshot.time_s)
            new_counts = (totals - snapshot.held_counts.sum(axis=1)).clip(0)
            added = divide_by_shares(new_counts, np.ones(snapshot.held_counts.shape))
            counts = snapshot.held_counts + added
            captures = ReportedCaptures(totals, counts)
            snapshot = replace(snapshot, held_counts=counts, captures=captures)
        try:
            schedule = planner.schedule_epoch(replace(snapshot, exchange=state))
        except InfeasibleError as error:
            if snapshot.epoch == 1:
                raise
            stop_reason = str(error)
            break
        if schedule.deadline_s > horizon_s:
            snapshot = replace(snapshot, time_s=horizon_s)
            break
        outcome = _predict_outcome(state, schedule, snapshot.round_count)
        senders = schedule.hops["source"][schedule.hops["kind"] == HopKind.REDUCE]
        reported = np.isin(np.arange(world.satellite_count), senders)
        state = advance_exchange(
            state, snapshot.epoch, snapshot.round_count, schedule, outcome, reported
        )
        snapshot = advance_snapshot(snapshot, schedule, world)
        snapshot = replace(snapshot, round_count=snapshot.round_count + bool(outcome.applied))
        stalenesses += (row[2] for row in outcome.applied)
        sample_count += int(schedule.sample_counts.sum())
        training_count += len(schedule.training)
        moved_count += int(schedule.transfers["tile_count"].sum())
    end_s = snapshot.time_s if stop_reason else min(horizon_s, world.contacts.end_s)
    # Only captures keep the moves going after the scheduled epochs.
    once_wh = state.move_energy_wh * (imaging is None)
    recurring_wh = snapshot.spent_wh - once_wh
    if budget_wh := planner.scenario.training.energy_budget_wh:
        end_s = min(end_s, snapshot.time_s * (budget_wh - once_wh) / max(recurring_wh, 1e-30))
    scale = end_s / snapshot.time_s
    return FedBuffForecast(
        end_s=end_s,
        scheduled_s=snapshot.time_s,
        stop_reason=stop_reason
        or ("the contacts or the budget end first" if end_s < horizon_s else ""),
        buffer_size=planner.buffer_size,
        epoch_count=round(scale * (snapshot.epoch - 1)),
        step_count=round(scale * snapshot.round_count),
        update_count=round(scale * len(stalenesses)),
        samples_per_update=sample_count / max(training_count, 1),
        mean_staleness=sum(stalenesses) / max(len(stalenesses), 1),
        moved_tile_count=moved_count,
        energy_wh=once_wh + scale * recurring_wh,
        move_energy_wh=once_wh + scale * (state.move_energy_wh - once_wh),
    )
