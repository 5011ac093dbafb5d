"""Prices one decision by rolling the scheduler and the predictor forward, without training.

A roll-out is a pure function of its start. It schedules long epochs exactly, and samples short
ones, so its cost hardly depends on the number of rounds. journal/roll-outs.md has its error.
"""

import math
from bisect import bisect_left

import numpy as np
from msgspec.structs import replace

from orbital_rebalancer.base.errors import InfeasibleError
from orbital_rebalancer.planning.capture import expect_captures
from orbital_rebalancer.planning.epoch_scheduler import EpochScheduler
from orbital_rebalancer.planning.forecast.snapshots import advance_snapshot, estimate_arrival
from orbital_rebalancer.planning.forecast.strides import Step, take_stride
from orbital_rebalancer.planning.leadership.bundle_routing import route_bundle
from orbital_rebalancer.planning.leadership.lease_planner import MAX_SLOT_COUNT, needs_restoration
from orbital_rebalancer.planning.planner_state import PlannerState
from orbital_rebalancer.planning.scheduling.budget import compute_radio_energy
from orbital_rebalancer.planning.scheduling.waiting import require_feasibility
from orbital_rebalancer.planning.search.actions import Outcome
from orbital_rebalancer.planning.search.cost_model import count_checkpoint_bits
from orbital_rebalancer.planning.spending import EnergyBudgetError
from orbital_rebalancer.planning.tuning import TUNING
from orbital_rebalancer.prediction.predictor import bind_held_counts
from orbital_rebalancer.prediction.progress import STREAK_LENGTH
from orbital_rebalancer.records.arrays import HopKind
from orbital_rebalancer.records.routes import RouteRequest
from orbital_rebalancer.records.schedule import PlannerInput
from orbital_rebalancer.scenario.imports import is_import_path
from orbital_rebalancer.scenario.planning_charge import MAX_REGION_CELL_COUNT

STRIDE_COUNT = 24
"""A job of the estimated length has this many strides."""
MIN_STRIDE_COUNT = 6
"""While the pace is steady, strides double up to this part of the job."""
SPLIT_STRIDE_RATIO = 0.5
"""A cohort with under half of the fleet changes often, so its strides are shorter."""
STEADY_TOLERANCE = 0.06
"""The pace is steady if no tile moves, and two strides' rates of progress differ by this share."""
ELAPSED_SHARE = 0.08
"""Strides grow to this share of the elapsed time if the estimate was too short."""
MAX_MOVING_STRIDE_S = 90.0
"""Routes follow the contacts only if they are solved this often."""

TRAFFIC_EXPONENT = 0.06
"""A job takes (1 + the energy of tiles beside its rounds / that of the rounds) ** this as long.

Neither the strides nor the predictor show that delay. journal/ranking.md has the measurements.
"""

MAX_STEP_COUNT = 128
MAX_WORK = 160
MAX_SATELLITE_STEP_COUNT = 60_000
"""Bounds on a roll-out's work. The rest of the job is extrapolated."""
SOLVE_CELL_COUNT = 12_000
"""A solve is one step of work for each such product of satellites and classes, but at least one."""
STEP_SATELLITE_SECONDS = 20_000
"""An epoch has one more step of work for each such product of its time and the satellites."""
PATH_SEARCH_WORK = 20
IDLE_STEP_WEIGHT = 0.5
MAX_IDLE_STEP_COUNT = 2000
"""Steps for which the first round is awaited."""


class Rollout:
    """The run that follows from snapshot if state.decision is never reviewed and nothing fails."""

    def __init__(
        self,
        planner: EpochScheduler,
        snapshot: PlannerInput,
        state: PlannerState,
        max_step_count: int = MAX_STEP_COUNT,
    ) -> None:
        self.planner, self.decision = planner, state.decision
        state = replace(state, path=replace(state.path, isolation=PlannerState().path.isolation))
        state.is_rollout = True
        self.snapshots = [replace(snapshot, planner_state=state.to_bytes(), failed_links=())]
        """The state before and after each of steps."""
        self.steps: list[Step] = []
        self.progresses = [0.0]
        """At each snapshot: the completed share of decision.remaining_progress * slowdown."""
        self.slowdown, self._transfer_wh, self._traffic_wh = 1.0, 0.0, 0.0
        self.error: InfeasibleError | None = None
        """Why no epoch follows the last snapshot, if none does."""
        self._state, self._start_progress = state, state.progress.progress
        self.work = 0.0
        """The steps so far, weighted by their typical CPU time."""
        self._step_count, self._stride_ratio = 0.0, 1.0
        count = planner.world.satellite_count
        self._max_work = min(MAX_SATELLITE_STEP_COUNT / count, MAX_WORK)
        self._max_step_count = max_step_count
        cell_count = min(snapshot.held_counts.size, MAX_REGION_CELL_COUNT)
        self._solve_work = max(cell_count / SOLVE_CELL_COUNT, 1.0)
        horizon_s = planner.scenario.training.horizon_s - snapshot.time_s
        # An estimate means little beyond the contacts that the search has seen.
        seen_s = max(3 * self.decision.ideal_s, state.path.end_s - snapshot.time_s)
        self._estimate_s = min(self.decision.outcome.time_s, seen_s, horizon_s)

    @property
    def end_s(self) -> float:
        """The time of the last snapshot."""
        return self.snapshots[-1].time_s

    @property
    def is_complete(self) -> bool:
        """Whether no further step will be taken."""
        planner, (first, *_), final = self.planner, self.snapshots, self.snapshots[-1]
        if self.error or self.progresses[-1] >= 1:
            return True
        if final.time_s >= planner.scenario.training.horizon_s:
            return True
        if final.round_count == first.round_count:
            return len(self.steps) >= MAX_IDLE_STEP_COUNT
        return self._count_spare_steps() <= 0 or self._is_distant(final.time_s)

    def advance(self, until_s: float = math.inf) -> None:
        """Take steps until the roll-out is complete, or has passed the mission time until_s."""
        while not self.is_complete and self.end_s < until_s:
            try:
                self._record_step(self._take_step())
            except InfeasibleError as error:
                self.error = error

    def predict_training_end(self, share: float = 1.0) -> float:
        """Return when that share of the progress is complete. It may follow the horizon."""
        times_s = [snapshot.time_s for snapshot in self.snapshots]
        if (index := int(np.searchsorted(self.progresses, share))) < len(times_s):
            pair = slice(max(index - 1, 0), index + 1)
            return float(np.interp(share, self.progresses[pair], times_s[pair]))
        if self.error and not isinstance(self.error, EnergyBudgetError):
            return math.inf
        return times_s[-1] + self.predict_rest(share).time_s

    def predict_arrival(self, share: float = 1.0) -> float:
        """Return when the ground has committed a model with that share of the progress."""
        if (time_s := self.predict_training_end(share)) == math.inf:
            return time_s
        index = min(int(np.searchsorted(self.progresses, share)), len(self.snapshots) - 1)
        snapshot = self.snapshots[index]
        if time_s >= self.planner.scenario.training.horizon_s:
            return time_s
        if self._is_distant(time_s):
            return time_s + self.predict_delivery(snapshot)
        if snapshot.leader is not None and time_s > snapshot.time_s:
            leader = int(self._state.path.get_leaders(time_s))
            snapshot = replace(snapshot, leader=leader if leader >= 0 else snapshot.leader)
        return time_s + self.predict_delivery(replace(snapshot, time_s=time_s))

    def predict_delivered_share(self) -> float:
        """Return the share of the progress that is on the ground by training.horizon_s."""
        planner, horizon_s = self.planner, self.planner.scenario.training.horizon_s
        world, bits = planner.world, self._count_checkpoint_bits()
        if self.end_s < horizon_s and self.progresses[-1] < 1 and not self.error:
            rate = (1 - self.progresses[-1]) / self.predict_rest().time_s
            end_s = min(horizon_s, world.contacts.end_s)
            return min(self.progresses[-1] + rate * (end_s - self.end_s), 1.0)

        def is_late(snapshot: PlannerInput) -> bool:
            wait_s = min(horizon_s - snapshot.time_s, planner.strategy.max_span_s)
            ground = world.satellite_count
            return wait_s < 0 or estimate_arrival(world, snapshot, ground, bits, wait_s) > horizon_s

        index = bisect_left(self.snapshots, True, key=is_late)
        return min(self.progresses[max(index - 1, 0)], 1.0)

    def predict_delivery(self, snapshot: PlannerInput) -> float:
        """Return the time from snapshot until the ground has committed the final checkpoints."""
        if snapshot.leader is None:
            return 0.0  # The ground's own epochs include ground.round_overhead_s.
        world, bits = self.planner.world, self._count_checkpoint_bits()
        arrival_s, free_s = snapshot.time_s, dict[int, float]()
        for _ in range(STREAK_LENGTH):
            request = RouteRequest(
                snapshot.leader, world.satellite_count, snapshot.time_s, bits, free_s
            )
            routing = route_bundle(world, request)
            arrival_s, free_s = max(arrival_s, routing.arrival_s), routing.free_s
        return arrival_s + self.planner.scenario.ground.round_overhead_s - snapshot.time_s

    def predict_rest(self, share: float = 1.0) -> Outcome:
        """Return the job from the last snapshot to that share, at the pace so far.

        Only the later half counts after a move or a new stage, with an overdue class, or if the
        pace collapses.
        """
        if (missing := share - self.progresses[-1]) <= 0:
            return Outcome(0.0)
        rounds = [index for index, step in enumerate(self.steps) if step.schedule.recipe]
        if not rounds:
            return Outcome()
        times_s = [snapshot.time_s for snapshot in self.snapshots]
        middle_s = (times_s[rounds[0]] + times_s[-1]) / 2
        first = min(int(np.searchsorted(times_s, middle_s, "right")) - 1, rounds[-1])
        later_rate, rate = (
            (self.progresses[-1] - self.progresses[index]) / (times_s[-1] - times_s[index])
            for index in (first, rounds[0])
        )
        # Passes come in a daily pattern, so the pace can halve without a trend.
        is_overdue = max(self._state.missed_progress) >= TUNING.max_missed_progress
        stages = {self.steps[index].schedule.get_recipe().stage for index in rounds}
        has_trend = is_overdue or self.count_moved_tiles() or len(stages) > 1
        first = first if has_trend or 4 * later_rate < rate else rounds[0]
        start, final = self.snapshots[first], self.snapshots[-1]
        ratio = missing / max(self.progresses[-1] - self.progresses[first], 1e-30)
        time_s = self._bound_rest(ratio * (final.time_s - start.time_s), share)
        ratio = time_s / (final.time_s - start.time_s)
        return Outcome(
            time_s=time_s,
            round_count=ratio * (final.round_count - start.round_count),
            training_wh=ratio * (final.spent_wh - start.spent_wh - self.sum_transfer_energy(first)),
        )

    def sum_transfer_energy(self, first_step: int = 0) -> float:
        """Return the watt-hours of the transfers from first_step on."""
        return sum(
            float(compute_radio_energy(self.planner.world, step.schedule.select_tile_hops()).sum())
            for step in self.steps[first_step:]
            if len(step.schedule.transfers)
        )

    def count_moved_tiles(self) -> int:
        return sum(int(step.schedule.transfers["tile_count"].sum()) for step in self.steps)

    def measure_absent_share(self) -> float:
        """Return the share of the classes that no round has sampled."""
        counts = sum(step.sample_totals @ step.end.held_counts for step in self.steps)
        return float(np.mean(counts == 0))

    def measure_data_loss(self) -> float:
        """Return the share of the time that balanced data could at most have saved.

        Each round keeps its size. An epoch without a round may be waiting for a class.
        """
        strategy, ideal_s = self.planner.strategy, 0.0
        total = self.decision.remaining_progress * self.slowdown
        for index, (schedule, end, epoch_count, totals) in enumerate(self.steps):
            duration_s, class_count = end.time_s - schedule.start_s, end.held_counts.shape[1]
            if schedule.recipe:
                predictor = strategy.get_option(
                    self.decision.action, schedule.recipe.stage
                ).predictor
                counts = np.full(
                    end.held_counts.shape, end.held_counts.sum() / class_count / len(totals)
                )
                samples = np.asarray(totals[:, None] * np.full(class_count, 1 / class_count))
                rounds = bind_held_counts(predictor, counts).predict_rounds(samples)
                progress = np.ptp(self.progresses[index : index + 2]) * total
                ideal_s += duration_s * min(float(progress) * rounds / epoch_count, 1)
            elif not len(schedule.hops):
                ideal_s += duration_s * (
                    schedule.leader is None
                )  # a lease, or a gap between passes
        return 1 - ideal_s / max(self.end_s - self.snapshots[0].time_s, 1e-9)

    def _bound_rest(self, time_s: float, share: float) -> float:
        """Correct the extrapolated time_s to that share by what the search has seen ahead.

        The pace so far hides a class that will be missed, and carried tiles that still increase.
        """
        if self.progresses[-1] >= 1 or self.error:
            return time_s
        path, start_s = self._state.path, self.snapshots[0].time_s
        estimate_s = start_s + share * self.decision.outcome.time_s - self.end_s
        if not path.carried_tile_count:
            is_missing = max(self._state.missed_progress) > 0 and estimate_s < math.inf
            return max(time_s, estimate_s) if is_missing else time_s
        is_followed = self.end_s < path.finish_s <= path.end_s + path.slot_s
        rest_s = start_s + share * (path.finish_s - start_s) - self.end_s
        return min(time_s, max(rest_s, path.slot_s)) if is_followed else time_s

    def _count_checkpoint_bits(self) -> float:
        cost = self.planner.strategy.get_current_option(self._state).demand.cost
        return count_checkpoint_bits(self.planner.scenario, cost)

    def _count_spare_steps(self) -> float:
        return min(self._max_work - self.work, self._max_step_count - self._step_count)

    def _is_distant(self, time_s: float) -> bool:
        """Return whether the contacts until time_s would be too slow to generate."""
        span_s = time_s - self.snapshots[0].time_s
        return self.planner.world.contacts.is_computed and span_s > self.planner.strategy.max_span_s

    def _take_step(self) -> Step:
        planner, snapshot, state = self.planner, self.snapshots[-1], self._state
        require_feasibility(planner.world, snapshot)
        is_led = self.decision.action.is_in_orbit == (snapshot.leader is not None)
        if self.decision.action.is_in_orbit and self.steps:
            # No fault will make a path outdated, so it is followed to its end.
            path = replace(state.path, expiry_s=max(state.path.expiry_s, state.path.end_s))
            state.path = planner.strategy.renew_path(snapshot, replace(state, path=path))
            if state.path.end_s != path.end_s:  # Its time is proportional to its slots.
                slot_count = (state.path.end_s - snapshot.time_s) / (state.path.slot_s or math.inf)
                self.work += PATH_SEARCH_WORK * max(slot_count, 0) / MAX_SLOT_COUNT
        stride_s, step = self._choose_stride(), None
        if snapshot.leader is not None and planner.scenario.planner.policy != "full-first":
            state.is_training = True  # A stride would discard the solve of an exact first round.
        round_s = state.round_s or self.decision.outcome.round_s
        is_short = is_led and state.is_training and 2 * round_s < stride_s
        if is_short and not needs_restoration(planner.scenario, snapshot):
            share = min(1 - self.progresses[-1], 1 / MIN_STRIDE_COUNT)
            limit = share * self.decision.remaining_progress * self.slowdown
            step = take_stride(planner, snapshot, replace(state), stride_s, limit)
        budget_wh = planner.scenario.training.energy_budget_wh or math.inf
        if step and step.end.spent_wh <= budget_wh:
            return step
        schedule = planner.execute_decision(replace(snapshot, planner_state=state.to_bytes()))
        end = replace(advance_snapshot(snapshot, schedule, planner.world), silent=snapshot.silent)
        return Step(schedule, end, 1.0, schedule.sample_counts.sum(1))

    def _choose_stride(self) -> float:
        planner, time_s = self.planner, self.snapshots[-1].time_s
        has_spare_steps = 2 * self._count_spare_steps() > min(self._max_work, self._max_step_count)
        if has_spare_steps and is_import_path(planner.scenario.planner.policy):
            return 0.0  # The user's demand may change in every epoch.
        elapsed_s = time_s - self.snapshots[0].time_s
        stride_s = self._estimate_s / STRIDE_COUNT * self._stride_ratio
        stride_s = max(stride_s, ELAPSED_SHARE * min(self._stride_ratio, 1) * elapsed_s)
        # The steps must last to the end, even if each has a solve.
        remaining_s = max(self._estimate_s - elapsed_s, elapsed_s / 2)
        is_moving = planner.strategy.may_move(self._state) or self._state.path.carried_tile_count
        min_stride_s = (
            (1 + (self._solve_work if is_moving else 1))
            * remaining_s
            / max(self._count_spare_steps(), min(self._max_work, self._max_step_count) / 4)
        )
        if is_moving and self._state.next_solve_s <= time_s:
            # Tiles count only from the end of their stride, and the first are worth the most.
            stride_s = min(stride_s, max(elapsed_s, stride_s / 4))
            if any(len(step.schedule.transfers) for step in self.steps[-2:]):
                stride_s = min(stride_s, MAX_MOVING_STRIDE_S)
            min_stride_s = max(min_stride_s, 2 * planner.redistributor.tile_s)
        return min(max(stride_s, min_stride_s), planner.scenario.training.horizon_s - time_s)

    def _record_progress(self, share: float) -> None:
        """Append the share of decision.remaining_progress, and rescale all by the new slowdown."""
        transfer_wh = self.sum_transfer_energy(len(self.steps) - 1)
        self._transfer_wh += transfer_wh
        self._traffic_wh += transfer_wh * bool(self.steps[-1].schedule.recipe)
        training_wh = self.snapshots[-1].spent_wh - self.snapshots[0].spent_wh - self._transfer_wh
        ratio = self._traffic_wh * min(share, 1) / training_wh if training_wh > 0 else 0.0
        shares = [*(value * self.slowdown for value in self.progresses), share]
        self.slowdown = (1 + ratio) ** TRAFFIC_EXPONENT
        self.progresses = [value / self.slowdown for value in shares]

    def _record_step(self, step: Step) -> None:
        step = step._replace(end=expect_captures(self.planner, step.end, step.end.time_s))
        schedule, self._state = step.schedule, self.planner.restore_state(step.end)
        progress = self._state.progress.progress - self._start_progress
        self.steps.append(step)
        self.snapshots.append(step.end)
        self._record_progress(progress / self.decision.remaining_progress)
        weight = 1.0 if schedule.recipe else IDLE_STEP_WEIGHT
        if len(schedule.transfers):  # Carried tiles are routed without a linear program.
            weight += 0.25 if self._state.path.carried_tile_count else self._solve_work
        self._step_count += min(weight, 1)
        satellite_s = (schedule.deadline_s - schedule.start_s) * len(step.sample_totals)
        self.work += weight * (1 + satellite_s / STEP_SATELLITE_SECONDS)
        times_s = [snapshot.time_s for snapshot in self.snapshots[-3:]]
        *_, earlier, later = 0.0, *np.diff(self.progresses[-3:]) / np.diff(times_s)
        is_steady = abs(later - earlier) < STEADY_TOLERANCE * later and not len(schedule.transfers)
        self._stride_ratio = min(2 * self._stride_ratio, STRIDE_COUNT / MIN_STRIDE_COUNT)
        self._stride_ratio = self._stride_ratio if is_steady else 1.0
        member_count = np.count_nonzero(schedule.hops["kind"] == HopKind.REDUCE)
        is_progressing = later * self._estimate_s > 0.5
        if is_progressing and 2 * member_count < len(step.sample_totals):
            self._stride_ratio = SPLIT_STRIDE_RATIO
