"""Turns the committed state into the next epoch of a job that trains on the ground."""

import math

import msgspec
from msgspec.structs import replace

from orbital_rebalancer.base.arrays import BoolArray
from orbital_rebalancer.base.errors import InfeasibleError
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.planning.forecast.snapshots import delay_snapshot
from orbital_rebalancer.planning.ground.downlinks import DownlinkScheduler, count_class_tiles
from orbital_rebalancer.planning.ground.rounds import (
    RoundScheduler,
    TrainingProgress,
    count_balanced_tiles,
)
from orbital_rebalancer.planning.leadership.lease_planner import build_idle_schedule
from orbital_rebalancer.planning.restoration_planner import (
    RestorationPlanner,
    may_postpone_restoration,
    must_restore_now,
    should_postpone_restoration,
)
from orbital_rebalancer.planning.scheduling.waiting import (
    BACKOFF_SHARE,
    MAX_WAIT_S,
    MIN_WAIT_S,
    require_ground_contacts,
)
from orbital_rebalancer.planning.spending import EnergyBudgetError
from orbital_rebalancer.prediction.calibration import JobProfile
from orbital_rebalancer.records.arrays import FRAGMENT_COUNT
from orbital_rebalancer.records.schedule import PlannerInput, Schedule
from orbital_rebalancer.records.scheduled_transfers import add_scheduled_transfers
from orbital_rebalancer.scenario.schema import Scenario

MIN_BACKLOG_S = 120.0
"""The ground requests the tiles that it could draw in this time, or in the mission time so far."""
MAX_BACKLOG_RATIO, MIN_BACKLOG_COUNT = 20, 10_000
"""While tiles are captured, common classes stop at that ratio of a balanced sample's share."""
SUPPLIED_PAUSE_SHARE, MAX_SUPPLIED_PAUSE_S = 0.01, 45.0
"""Once a class has all the tiles that it can use, plans are this share of the time so far apart."""
MIN_RETRY_S = 5.0
POLL_INTERVAL_S = 600.0
"""A plan goes to every satellite in reach this often, to learn of captures or of lost tiles."""
MIN_POLL_COUNT = 10
"""A shorter job polls this many times per horizon, so that it can restore tiles in time."""
RESTORATION_SHARE = 0.5
"""Epochs with uplinks take at most this share of the time."""
MIN_AWAITED_SHARE = 0.01
"""An idle epoch lasts until the ground's tiles have grown by this share."""


class GroundState(msgspec.Struct):
    """Its encoding also decodes as a PlannerState, which then has its defaults."""

    ground_progress: TrainingProgress | None = None
    """None if the job trains in orbit."""
    next_plan_s: float = 0.0
    last_transfer_s: float = 0.0
    next_poll_s: float = 0.0
    next_restoration_s: float = 0.0
    missing_ground_count: int | msgspec.UnsetType = msgspec.UNSET
    restorable_count: int | msgspec.UnsetType = msgspec.UNSET
    """Both are those of the last snapshot, unless they were 0."""


def decode_ground_state(snapshot: PlannerInput) -> GroundState:
    data = snapshot.planner_state
    return msgspec.msgpack.decode(data, type=GroundState) if data else GroundState()


class GroundPlanner:
    """An epoch has a round on the ground, a plan for the free downlinks, both or neither."""

    def __init__(self, scenario: Scenario, world: World, profile: JobProfile) -> None:
        self.scenario, self.world, self.profile = scenario, world, profile
        self.rounds = RoundScheduler(scenario, profile)
        self._downlinks = DownlinkScheduler(scenario, world)

    def _needs_loss_reports(self, snapshot: PlannerInput) -> bool:
        """Return whether the job polls for lost tiles, since it may not do so after a target."""
        if snapshot.missing_ground_count:
            return True  # A satellite offers its copy only in a report.
        scenario, training = self.scenario, self.scenario.training
        may_lose_tiles = training.has_fixed_duration or scenario.faults.has_faults
        may_lose_tiles = may_lose_tiles or bool(snapshot.missing_counts.any())
        is_postponed = may_postpone_restoration(training, snapshot.time_s)
        return scenario.ground.archive and may_lose_tiles and not is_postponed

    def _choose_poll_interval(self, snapshot: PlannerInput) -> float:
        if not (self._needs_loss_reports(snapshot) or self._has_restorable_tiles(snapshot)):
            return POLL_INTERVAL_S
        interval_s = self.scenario.training.horizon_s / MIN_POLL_COUNT
        return min(max(interval_s, MIN_RETRY_S), POLL_INTERVAL_S)

    def _has_restorable_tiles(self, snapshot: PlannerInput) -> bool:
        return bool(snapshot.missing_counts[~snapshot.silent].any())

    def _is_restoration_due(self, snapshot: PlannerInput, poll_s: float) -> bool:
        """An owner's last pass may precede the target, and the second half of the horizon."""
        arguments = self.scenario, self.world, snapshot, poll_s, RESTORATION_SHARE
        if may_postpone_restoration(self.scenario.training, snapshot.time_s):
            return must_restore_now(*arguments)
        return not should_postpone_restoration(*arguments)

    def schedule_amendment(self, snapshot: PlannerInput, targets: BoolArray) -> None:
        """No satellite has an update to collect again."""

    def schedule_epoch(self, snapshot: PlannerInput, search_s: float = 0.0) -> Schedule:
        """Plan the next epoch, which begins with search_s of planning if it is the first."""
        state, start_s = decode_ground_state(snapshot), snapshot.time_s
        if (progress := state.ground_progress) is None:
            progress = state.ground_progress = self.rounds.start_progress()
            snapshot = delay_snapshot(snapshot, self.world, search_s) if search_s else snapshot
        if snapshot.ground_counts is None or snapshot.time_s >= self.world.energy.end_s:
            self._require_tiles(snapshot)
        self.rounds.update_stage(snapshot, progress)
        schedule = self._schedule_satellites(snapshot, state, progress)
        if self.rounds.is_round_due(snapshot, progress):
            ground_round, recipe, deadline_s = self.rounds.schedule_round(snapshot, progress)
            schedule = schedule or build_idle_schedule(snapshot, deadline_s - snapshot.time_s)
            deadline_s = max(deadline_s, schedule.deadline_s)
            schedule = replace(
                schedule, ground_round=ground_round, recipe=recipe, deadline_s=deadline_s
            )
        elif schedule is None:
            schedule = build_idle_schedule(snapshot, self._choose_wait(snapshot, state, progress))
        encoded_state = msgspec.msgpack.encode(state, enc_hook=float)  # for NumPy scalars
        times_s = {"start_s": start_s, "deadline_s": float(schedule.deadline_s)}
        return replace(schedule, **times_s, planner_state=encoded_state)

    def _require_tiles(self, snapshot: PlannerInput) -> None:
        if len(snapshot.open_transfers.hops) == 0 or snapshot.time_s >= self.world.energy.end_s:
            require_ground_contacts(self.world, snapshot)
        has_tiles = snapshot.held_counts.any() or snapshot.missing_counts.any()
        if not (has_tiles or snapshot.captures is not None):
            raise InfeasibleError("no satellite owns a tile")

    def _schedule_satellites(
        self, snapshot: PlannerInput, state: GroundState, progress: TrainingProgress
    ) -> Schedule | None:
        """Return the satellites' part of the epoch, if a plan is due. Set the time of the next."""
        time_s, ground_counts = snapshot.time_s, snapshot.ground_counts
        if snapshot.missing_ground_count > (state.missing_ground_count or 0):
            state.next_plan_s = state.next_poll_s = time_s
        state.missing_ground_count = snapshot.missing_ground_count or msgspec.UNSET
        restorable_count = int(snapshot.missing_counts.sum())
        if restorable_count > (state.restorable_count or 0):  # The owner's pass may soon end.
            state.next_plan_s = time_s
        state.restorable_count = restorable_count or msgspec.UNSET
        if time_s < state.next_plan_s:
            return None
        if time_s + MIN_WAIT_S >= min(self.world.contacts.end_s, self.scenario.training.horizon_s):
            state.next_plan_s = time_s + MIN_RETRY_S
            return None
        intact_counts = snapshot.held_counts.sum(0) + (
            0 if ground_counts is None else ground_counts
        )
        if snapshot.missing_counts[:, intact_counts == 0].any() and snapshot.epoch % 2:
            return RestorationPlanner(self.scenario, self.world, None).schedule_epoch(snapshot)
        max_count = self.rounds.count_useful_tiles(progress, max(time_s, MIN_BACKLOG_S))
        if (imaging := self.profile.imaging) and time_s < imaging.end_s and intact_counts.any():
            balanced_count = count_balanced_tiles(intact_counts[intact_counts > 0])
            backlog_count = max(round(MAX_BACKLOG_RATIO * balanced_count), MIN_BACKLOG_COUNT)
            max_count = min(max_count, backlog_count)
        max_count = math.ceil(max_count / len(intact_counts))
        poll_s = self._choose_poll_interval(snapshot)
        polls_all = self._needs_loss_reports(snapshot) or snapshot.captures is not None
        awaits_receipts = bool(
            (snapshot.open_transfers.rows["source"] >= len(snapshot.silent)).any()
        )
        polls_all = (polls_all or awaits_receipts) and time_s >= state.next_poll_s
        has_uplinks = (
            time_s >= state.next_restoration_s
            and self._has_restorable_tiles(snapshot)
            and self._is_restoration_due(snapshot, poll_s)
        )
        try:
            schedule = self._downlinks.schedule_downlinks(
                snapshot, max_count, polls_all, has_uplinks
            )
        except EnergyBudgetError:  # The ground's rounds cost the satellites nothing.
            schedule, progress.is_budget_spent = None, not progress.sample_count or msgspec.UNSET
        if schedule is not None and has_uplinks:
            state.next_restoration_s = time_s + (schedule.deadline_s - time_s) / RESTORATION_SHARE
        later, retry_s = snapshot, math.inf
        if schedule is not None:
            transfers = add_scheduled_transfers(snapshot.open_transfers, schedule, snapshot.epoch)
            later = replace(snapshot, open_transfers=transfers)
            state.next_poll_s = time_s + poll_s if polls_all else state.next_poll_s
        if schedule is not None and len(schedule.transfers):
            state.last_transfer_s = time_s
        else:
            retry_s = max(BACKOFF_SHARE * (time_s - state.last_transfer_s), MIN_RETRY_S)
            retry_s = min(retry_s, poll_s)
        state.next_plan_s = min(self._downlinks.find_next_opening(later), time_s + retry_s)
        if count_class_tiles(later).max() >= max_count:
            pause_s = min(SUPPLIED_PAUSE_SHARE * time_s, MAX_SUPPLIED_PAUSE_S)
            state.next_plan_s = max(state.next_plan_s, time_s + pause_s)
        if schedule is not None and (schedule.transfers["source"] >= len(snapshot.silent)).any():
            state.next_plan_s = state.next_poll_s = schedule.deadline_s  # for the receipts
        if schedule is None or len(schedule.transfers):
            return schedule
        has_doubts = snapshot.silent.any() or snapshot.unconfirmed or snapshot.failed_links
        awaits_reports = polls_all or has_uplinks or snapshot.captures is not None
        return schedule if has_doubts or awaits_reports else None

    def _choose_wait(
        self, snapshot: PlannerInput, state: GroundState, progress: TrainingProgress
    ) -> float:
        """Return the time until a plan or a round may be due."""
        time_s, spans = snapshot.time_s, snapshot.open_transfers.spans
        end_s = min(state.next_plan_s, time_s + MAX_WAIT_S)
        if snapshot.ground_counts is not None:
            end_s = min(end_s, self.rounds.find_idle_end(progress))
        if len(spans):
            tile_count = 0 if snapshot.ground_counts is None else snapshot.ground_counts.sum()
            order = spans["last_arrival_s"].argsort(kind="stable")
            arrived_counts = (spans["stop"] - spans["first"])[order].cumsum() / FRAGMENT_COUNT
            index = arrived_counts.searchsorted(MIN_AWAITED_SHARE * tile_count)
            end_s = min(end_s, spans["last_arrival_s"][order[min(index, len(order) - 1)]] + 1e-6)
        end_s = min(max(end_s, time_s + MIN_WAIT_S), self.scenario.training.horizon_s)
        return float(min(end_s, self.world.energy.end_s) - time_s)
