"""Predicts a whole run by rolling the planner forward, without training and without faults."""

import math
from collections.abc import Sequence
from dataclasses import replace
from typing import Literal, NamedTuple

import msgspec
import numpy as np

from orbital_rebalancer.base.arrays import IntArray, RecordArray
from orbital_rebalancer.base.errors import InfeasibleError
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.planning.job_model import JobModel
from orbital_rebalancer.planning.limits import LimitFinder
from orbital_rebalancer.planning.move_details import MoveDetail, describe_transfers
from orbital_rebalancer.planning.planner import Planner
from orbital_rebalancer.planning.planner_state import decode_state
from orbital_rebalancer.planning.scheduling.budget import compute_radio_energy
from orbital_rebalancer.planning.snapshots import advance_snapshot
from orbital_rebalancer.planning.spending import EnergyBudgetError
from orbital_rebalancer.prediction.calibration import JobProfile
from orbital_rebalancer.prediction.progress import ProgressState, estimate_remaining_progress
from orbital_rebalancer.records.arrays import TRANSFER
from orbital_rebalancer.records.move_reason import MoveReason
from orbital_rebalancer.records.schedule import PlannerInput, Schedule
from orbital_rebalancer.scenario.schema import Scenario

MAX_EPOCH_COUNT = 400
MAX_HOP_COUNT = 250_000
"""The work after which the rest of a run is extrapolated from the second half of its epochs."""
MAX_IDLE_EPOCH_COUNT = 2000
"""Epochs for which the first round is awaited."""
NO_ROUND_ADVICE = (
    "No round is predicted before then: verify that a satellite can reach the ground and has "
    "energy above energy.reserve_wh"
)


class Totals(NamedTuple):
    """What some epochs add up to."""

    duration_s: float
    progress: float
    round_count: float
    sample_total: float
    """Summed over the rounds: the mean samples of a satellite that trains."""
    trainer_total: float
    energy_wh: float
    transfer_energy_wh: float
    moved_tile_count: float
    moved_bits: float


class Phase(msgspec.Struct):
    """Consecutive scheduled rounds of one algorithm."""

    algorithm: str
    start_s: float
    round_count: int = 0


class AlgorithmEstimate(msgspec.Struct, frozen=True):
    """The best use of one algorithm if the whole job trained on one placement."""

    algorithm: str
    placement: Literal["initial", "final"]
    samples_per_round: int
    round_count: int
    round_s: float
    mission_time_s: float


class Forecast(msgspec.Struct, frozen=True, kw_only=True):
    """The predicted run. If reaches_target is false, the figures end where the run stops."""

    mission_time_s: float
    interval_s: tuple[float, float]
    """The 90% interval of mission_time_s."""
    reaches_target: bool
    stop_reason: str
    scheduled_s: float
    """Mission time up to which epochs were scheduled. Later ones are extrapolated."""
    round_count: int
    samples_per_round: float
    trainers_per_round: float
    phases: tuple[Phase, ...]
    algorithms: tuple[AlgorithmEstimate, ...]
    moved_tile_count: int
    moved_share: float
    moved_bits: float
    """Summed over hops."""
    energy_wh: float
    """Training, model traffic and transfers of all satellites, without the idle load."""
    transfer_energy_wh: float
    moves: RecordArray
    """TRANSFER rows, up to scheduled_s."""
    move_details: tuple[MoveDetail, ...]
    """One for each row of moves, if they were requested."""
    move_reasons: tuple[MoveReason, ...]
    final_counts: IntArray
    limit: str
    """What keeps the run from finishing sooner by moving more; see LimitFinder."""


def forecast_run(
    scenario: Scenario,
    world: World,
    label_counts: IntArray,
    class_names: Sequence[str],
    profile: JobProfile,
    has_details: bool = False,
) -> Forecast:
    """Predict the run of scenario.planner.policy. Raise InfeasibleError if it cannot start."""
    planner = Planner(scenario, world, label_counts, class_names, profile)
    horizon_s, limit_finder = scenario.training.horizon_s, LimitFinder(scenario, world, planner)
    snapshot = planner.build_initial_snapshot()
    epochs: list[Totals] = []
    schedules: list[Schedule] = []
    phases: list[Phase] = []
    first_model: JobModel | None = None
    progress, hop_count, stop_reason = 0.0, 0, None
    while progress < 1 and snapshot.time_s < horizon_s and len(epochs) < MAX_IDLE_EPOCH_COUNT:
        is_over_budget = len(epochs) >= MAX_EPOCH_COUNT or hop_count >= MAX_HOP_COUNT
        if is_over_budget and epochs[-1].round_count:
            break
        try:
            schedule = planner.schedule_epoch(snapshot)
        except InfeasibleError as error:
            if not progress and not isinstance(error, EnergyBudgetError):
                raise InfeasibleError(f"{error}. {NO_ROUND_ADVICE}" if epochs else error) from error
            stop_reason = f"the run is predicted to stop early: {error}"
            break
        limit_finder.record_epoch(snapshot, schedule)
        previous, snapshot = snapshot, advance_snapshot(snapshot, schedule, world)
        epochs.append(_total_epoch(world, schedule, previous, snapshot))
        progress, hop_count = progress + epochs[-1].progress, hop_count + len(schedule.hops)
        if len(schedule.transfers):
            schedules.append(schedule)
        if schedule.recipe:
            first_model = first_model or _build_model(planner, previous, snapshot)
            algorithm = schedule.recipe.algorithm
            if not phases or phases[-1].algorithm != algorithm:
                phases.append(Phase(algorithm, schedule.start_s))
            phases[-1].round_count += 1

    totals, bound = _complete_run(scenario, world, epochs, stop_reason is None)
    estimate = estimate_remaining_progress(planner.predictor, ProgressState())
    round_count = max(totals.round_count, 1e-9)
    reasons = dict.fromkeys(schedule.move_reason for schedule in schedules)
    moves = np.concatenate([np.zeros(0, TRANSFER), *(epoch.transfers for epoch in schedules)])
    return Forecast(
        mission_time_s=totals.duration_s,
        interval_s=(totals.duration_s * estimate.low, totals.duration_s * estimate.high),
        reaches_target=totals.progress > 1 - 1e-9,
        stop_reason=stop_reason or bound,
        scheduled_s=snapshot.time_s,
        round_count=round(totals.round_count),
        samples_per_round=totals.sample_total / round_count,
        trainers_per_round=totals.trainer_total / round_count,
        phases=tuple(phases),
        algorithms=_compare_algorithms(first_model, planner.initial_counts, snapshot.held_counts),
        moved_tile_count=round(totals.moved_tile_count),
        moved_share=totals.moved_tile_count / int(label_counts.sum()),
        moved_bits=totals.moved_bits,
        energy_wh=totals.energy_wh,
        transfer_energy_wh=totals.transfer_energy_wh,
        moves=moves[moves["tile_count"] > 0],
        move_details=describe_transfers(world, schedules if has_details else ()),
        move_reasons=tuple(filter(None, reasons)),
        final_counts=snapshot.held_counts,
        limit=limit_finder.find_limit(snapshot),
    )


def build_first_model(scenario: Scenario, world: World, planner: Planner) -> JobModel | None:
    """Return the model that the first round is chosen with, or None if no round is predicted."""
    snapshot = planner.build_initial_snapshot()
    while snapshot.time_s < scenario.training.horizon_s and snapshot.epoch < MAX_IDLE_EPOCH_COUNT:
        schedule = planner.schedule_epoch(snapshot)
        previous, snapshot = snapshot, advance_snapshot(snapshot, schedule, world)
        if schedule.recipe:
            return _build_model(planner, previous, snapshot)
    return None


def _build_model(planner: Planner, before: PlannerInput, after: PlannerInput) -> JobModel:
    state = decode_state(after)
    remaining_work = planner.estimate_remaining_work(before, state)
    model = planner.selector.build_model(
        before, state, remaining_work.round_s, remaining_work.remaining_s
    )
    return replace(model, current_index=None)


def _compare_algorithms(
    model: JobModel | None, initial_counts: IntArray, final_counts: IntArray
) -> tuple[AlgorithmEstimate, ...]:
    placements: dict[Literal["initial", "final"], IntArray] = {"initial": initial_counts}
    if not np.array_equal(initial_counts, final_counts):
        placements["final"] = final_counts
    return tuple(
        AlgorithmEstimate(
            model.options[strategy.option_index].algorithm,
            placement,
            round(strategy.sample_total),
            round(strategy.round_count),
            strategy.round_s,
            strategy.time_s,
        )
        for placement, counts in placements.items()
        if model
        for strategy in sorted(model.list_strategies(counts), key=lambda entry: entry.time_s)
    )


def _total_epoch(
    world: World, schedule: Schedule, before: PlannerInput, after: PlannerInput
) -> Totals:
    trainer_count = len(schedule.training)
    tile_hops = schedule.select_tile_hops()
    return Totals(
        duration_s=after.time_s - before.time_s,
        progress=1 / decode_state(after).predicted_rounds if trainer_count else 0.0,
        round_count=float(trainer_count > 0),
        sample_total=float(schedule.sample_counts.sum()) / max(trainer_count, 1),
        trainer_total=trainer_count,
        energy_wh=after.spent_wh - before.spent_wh,
        transfer_energy_wh=float(compute_radio_energy(world, tile_hops).sum()),
        moved_tile_count=float(schedule.transfers["tile_count"].sum()),
        moved_bits=float(tile_hops["bits"].sum()),
    )


def _complete_run(
    scenario: Scenario, world: World, epochs: Sequence[Totals], may_continue: bool
) -> tuple[Totals, str]:
    """Return the totals at the first bound that the run meets, and a description of that bound."""
    if not epochs:
        return Totals._make([0.0] * len(Totals._fields)), "no epoch is predicted"
    training, columns = scenario.training, np.array(epochs)
    totals, rates = (
        Totals(*rows.sum(0).tolist()) for rows in (columns, columns[len(epochs) // 2 :])
    )
    reached, missed = "the target is predicted", "the target is not predicted"
    horizon = f"{missed} within training.horizon_s = {training.horizon_s:g}"
    if totals.progress < 1 and totals.duration_s >= training.horizon_s:
        return totals._replace(duration_s=training.horizon_s), horizon
    if totals.progress >= 1:
        excess_s = epochs[-1].duration_s * (totals.progress - 1) / epochs[-1].progress
        if totals.duration_s - excess_s <= training.horizon_s:
            return totals._replace(duration_s=totals.duration_s - excess_s), reached
        return totals._replace(duration_s=training.horizon_s, progress=0.0), horizon
    budget_wh = training.energy_budget_wh or math.inf
    bounds = [
        (1 - totals.progress, rates.progress, reached),
        (training.horizon_s - totals.duration_s, rates.duration_s, horizon),
        (
            world.contacts.end_s - totals.duration_s,
            rates.duration_s,
            f"{missed} before the contact or sunlight table is exhausted, at "
            f"{world.contacts.end_s:.0f} s",
        ),
        (
            budget_wh - totals.energy_wh,
            rates.energy_wh,
            f"{missed} within training.energy_budget_wh = {budget_wh:g}",
        ),
    ]
    factor, reason = min((left / rate, reason) for left, rate, reason in bounds if rate > 0)
    return Totals(*np.add(totals, max(factor, 0) * may_continue * np.array(rates)).tolist()), reason
