"""Turns the committed state into the next epoch's schedule."""

import copy
import math
from collections.abc import Sequence
from typing import NamedTuple, TypeGuard

import msgspec
import numpy as np

from orbital_rebalancer.base.arrays import BoolArray, IntArray
from orbital_rebalancer.base.errors import InfeasibleError
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.planning.flow_pipeline import FlowPipeline
from orbital_rebalancer.planning.leadership import (
    ORBIT_PLANNING_RATIO,
    LeaderPlanner,
    build_lease_schedule,
)
from orbital_rebalancer.planning.planner_state import PlannerState, restore_state
from orbital_rebalancer.planning.redistribution import Redistributor
from orbital_rebalancer.planning.routing.flow_plan import FlowPlan
from orbital_rebalancer.planning.scheduling.amendment import schedule_amendment
from orbital_rebalancer.planning.scheduling.budget import EnergyBudget, compute_radio_energy
from orbital_rebalancer.planning.scheduling.control_size import limit_transfers
from orbital_rebalancer.planning.scheduling.epoch import (
    RoundDraft,
    TransferReservation,
    draft_control_epoch,
)
from orbital_rebalancer.planning.scheduling.links import get_links
from orbital_rebalancer.planning.scheduling.pricing import RemainingWorkEstimate
from orbital_rebalancer.planning.scheduling.probes import build_probe_hops
from orbital_rebalancer.planning.scheduling.waiting import (
    MIN_WAIT_S,
    choose_wait,
    require_feasibility,
    require_model_capacity,
)
from orbital_rebalancer.planning.snapshots import (
    build_initial_snapshot,
    delay_snapshot,
)
from orbital_rebalancer.planning.spending import (
    is_within_budget,
    require_budget,
)
from orbital_rebalancer.planning.strategy import StrategySelector
from orbital_rebalancer.planning.tuning import TUNING
from orbital_rebalancer.prediction.calibration import JobProfile
from orbital_rebalancer.prediction.progress import estimate_remaining_progress
from orbital_rebalancer.records.schedule import PlannerInput, Schedule
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.training.sampler import compute_sample_counts

SAMPLE_COUNT_STREAM = 0x5C4ED
"""Separates the random stream of the sample counts from the seed's other uses."""

MIN_AMENDMENT_HOP_COUNT = 20
"""An amendment may last this many model hops, however short the round was."""

AMENDMENT_SUCCESS_PROBABILITY = 0.5
"""A suspect may have failed before it relayed the model, and then its subtree has no updates."""


def _exclude_unconfirmed(snapshot: PlannerInput, draft: RoundDraft, min_share: float) -> BoolArray:
    """Return the eligible satellites without the unconfirmed ones, if the rest can commit."""
    eligible = draft.eligible.copy()
    eligible[list(snapshot.unconfirmed)] = False
    trainer_count = np.count_nonzero(draft.sample_totals[eligible])
    return eligible if trainer_count >= max(min_share * eligible.sum(), 1) else draft.eligible


class PreparedEpoch(NamedTuple):
    """An epoch before its probes and transfers are placed."""

    snapshot: PlannerInput
    """The state when the ground starts to transmit, which is after any blocking solve."""
    draft: RoundDraft
    plan: FlowPlan


class Planner:
    """Schedules are pure functions of the snapshot, unless planner.planning_s is "measured"."""

    def __init__(
        self,
        scenario: Scenario,
        world: World,
        label_counts: IntArray,
        class_names: Sequence[str],
        profile: JobProfile,
    ) -> None:
        self._scenario, self._training, self._world = scenario, scenario.training, world
        self.budget = EnergyBudget(world, scenario.training)
        self.selector = StrategySelector(scenario, world, profile, self.budget, label_counts)
        self.predictor = self.selector.predictors[0]
        """All of them share one error model, which is all that progress estimates read."""
        self.redistributor = Redistributor(
            scenario, world, self.selector, self.budget, label_counts, class_names
        )
        self._leaders = LeaderPlanner(scenario, world, self.budget)
        self.initial_counts = self.redistributor.initial_counts
        self.pipeline = FlowPipeline(scenario.planner, world, self.redistributor)
        self._orbit_pipeline = FlowPipeline(
            scenario.planner, world, self.redistributor, ORBIT_PLANNING_RATIO
        )

    def _get_pipeline(self, snapshot: PlannerInput) -> FlowPipeline:
        return self.pipeline if snapshot.leader is None else self._orbit_pipeline

    def build_initial_snapshot(self) -> PlannerInput:
        """Return the state before the first epoch."""
        return build_initial_snapshot(self._world, self.initial_counts)

    def schedule_amendment(self, snapshot: PlannerInput, targets: BoolArray) -> Schedule | None:
        """Plan an amendment that fetches the updates of targets[N].

        Return None if no target is reachable in less time than repeating the round would take.
        """
        state = restore_state(snapshot, self._training.target_accuracy)
        round_s = max(snapshot.time_s - state.busy_until_s, state.round_s)
        round_s *= AMENDMENT_SUCCESS_PROBABILITY if snapshot.silent.any() else 1.0
        max_duration_s = max(round_s, MIN_AMENDMENT_HOP_COUNT * self.budget.hop_s, MIN_WAIT_S)
        training, world = self._training, self._world
        cost = self.selector.costs[state.choice.option_index]
        schedule = schedule_amendment(
            self._scenario, world, snapshot, targets, cost, max_duration_s
        )
        if schedule and is_within_budget(training.energy_budget_wh, world, snapshot, schedule):
            return schedule
        return None

    def schedule_epoch(self, snapshot: PlannerInput) -> Schedule:
        """Plan the next epoch. Raise InfeasibleError if no round can ever commit."""
        schedule = self._build_schedule(snapshot)
        require_budget(self._training.energy_budget_wh, self._world, snapshot, schedule)
        return schedule

    def _build_schedule(self, snapshot: PlannerInput) -> Schedule:
        require_feasibility(self._world, snapshot)
        is_in_orbit = snapshot.leader is not None or self._training.aggregator == "orbit"
        if snapshot.round_count == 0 and not is_in_orbit:
            model_bits = min(cost.broadcast_bits for cost in self.selector.costs)
            require_model_capacity(self._scenario, self._world, model_bits)
            server_s = min(cost.server_s for cost in self.selector.costs)
            if server_s >= self._training.horizon_s:
                raise InfeasibleError(
                    f"the server's step takes {server_s:.3g} s at ground.flops = "
                    f"{self._scenario.ground.flops:g}, which exceeds training.horizon_s"
                )
        start_s = snapshot.time_s
        state = restore_state(snapshot, self._training.target_accuracy)
        if is_in_orbit:
            index = state.choice.option_index
            state.path = self._leaders.update_path(
                snapshot,
                state.path,
                self.selector.predictors[index],
                self.selector.demands[index],
                estimate_remaining_progress(self.predictor, state.progress).median,
            )
            if snapshot.leader is None:
                snapshot = msgspec.structs.replace(snapshot, planner_state=state.to_bytes())
                return build_lease_schedule(snapshot, state.path, self.pipeline.planning_s)
        if state.pending_flows and state.pending_flows.ready_s <= start_s:
            state.adopted_flows, state.pending_flows = state.pending_flows, None
        state.is_training |= not self.redistributor.moves_before_training

        prepared = None if state.is_training else self._prepare_transfer_epoch(snapshot, state)
        snapshot, draft, plan = prepared or self._prepare_round(snapshot, state)
        state.record_draft(draft, snapshot.time_s)
        self.selector.record_round(snapshot, state, draft)
        state.silent_count = int(snapshot.silent.sum())
        remaining_work = self.estimate_remaining_work(snapshot, state)

        probe_hops = build_probe_hops(self._world, snapshot, draft.forest, draft.margins_wh)
        draft = draft._replace(
            margins_wh=draft.margins_wh - compute_radio_energy(self._world, probe_hops)
        )
        packed, plan_age_s = self.redistributor.pack(plan, snapshot, draft, remaining_work), 0.0
        plan, tile_hops, transfers, spans = packed
        hops = [draft.hops, probe_hops, tile_hops]
        if flows := state.adopted_flows:
            plan_age_s = (
                float(tile_hops["start_s"].max(initial=flows.snapshot_s)) - flows.snapshot_s
            )
            flows = msgspec.structs.replace(flows, payload=plan.to_bytes())
            state.adopted_flows = None if plan.is_empty else flows
        if len(draft.training):
            if snapshot.time_s == start_s:
                self._get_pipeline(snapshot).solve_beside_round(
                    snapshot, state, draft, remaining_work, packed
                )
        elif len(transfers) == 0 and len(probe_hops) == 0:
            if not np.isin(snapshot.open_transfers.rows["target"], draft.forest.members).any():
                hops = [probe_hops]
        elif not state.is_training and len(transfers):
            state.busy_until_s = draft.forest.deadline_s

        all_hops, transfers = limit_transfers(
            snapshot, draft.forest.sizes, draft.sample_totals > 0, np.concatenate(hops), transfers
        )
        rng = np.random.default_rng([self._scenario.seed, SAMPLE_COUNT_STREAM, snapshot.epoch])
        sampler = self.selector.get_sampler(state, state.choice.option_index)
        successor = self._leaders.choose_successor(
            snapshot, state.path, draft.forest.deadline_s, state.round_s
        )
        return Schedule(
            start_s=start_s,
            deadline_s=draft.forest.deadline_s,
            hops=all_hops,
            training=draft.training,
            sample_counts=compute_sample_counts(
                snapshot.held_counts, draft.sample_totals, sampler, rng
            ),
            eligible=_exclude_unconfirmed(snapshot, draft, self._training.min_contributor_share),
            transfers=transfers,
            spans=spans[: len(transfers)],
            recipe=self.selector.get_recipe(state) if len(draft.training) else None,
            stripe_bounds=draft.forest.broadcast.stripe_bounds,
            paused_satellite_s=draft.paused_satellite_s,
            plan_age_s=plan_age_s,
            planner_state=state.to_bytes(),
            move_reason=flows.reason if flows and len(transfers) else None,
            leader=snapshot.leader,
            step_s=draft.step_s,
            standbys=draft.standbys if successor is None else (),
            successor=successor,
        )

    def _draft_epoch(
        self, snapshot: PlannerInput, state: PlannerState, reservation: TransferReservation
    ) -> RoundDraft:
        """Draft a round, or else an epoch without one."""
        training, world = self._training, self._world
        draft = self.selector.draft_round(snapshot, state, reservation)
        duration_s = draft.forest.deadline_s - snapshot.time_s if draft else math.inf
        ratio = TUNING.link_retry_ratio

        def is_much_shorter(other: RoundDraft | None) -> TypeGuard[RoundDraft]:
            return (
                other is not None
                and ratio * (other.forest.deadline_s - snapshot.time_s) < duration_s
            )

        if 0 < ratio * state.mean_round_s < duration_s:
            # If a link is still down, the satellites behind it become suspects.
            healed = msgspec.structs.replace(snapshot, failed_links=())
            if snapshot.failed_links:
                retry = self.selector.draft_round(healed, state, reservation)
                if is_much_shorter(retry):
                    return retry
            if draft and snapshot.silent.sum() > state.silent_count:
                # New suspects may have restarted. If a short round needs them, probe them first.
                healed = msgspec.structs.replace(healed, silent=np.zeros_like(snapshot.silent))
                if is_much_shorter(
                    self.selector.draft_round(healed, copy.copy(state), reservation)
                ):
                    draft = None
        if draft is not None:
            return draft
        wait_s = choose_wait(training, world, snapshot, snapshot.time_s - state.busy_until_s)
        end_s = state.path.get_latest_deadline(snapshot.leader, snapshot.time_s)
        return draft_control_epoch(
            world, self.budget, snapshot, min(wait_s, end_s - snapshot.time_s)
        )

    def estimate_remaining_work(
        self, snapshot: PlannerInput, state: PlannerState
    ) -> RemainingWorkEstimate:
        max_remaining_s = max(self._training.horizon_s - snapshot.time_s, MIN_WAIT_S)
        return state.estimate_remaining_work(self.predictor, max_remaining_s)

    def _prepare_round(self, snapshot: PlannerInput, state: PlannerState) -> PreparedEpoch:
        """Draft the epoch, and draft it again if it is worth waiting for a solve."""
        prepared = self._draft_around_flows(snapshot, state)
        if len(prepared.draft.training) == 0:
            return prepared
        preview = copy.copy(state)
        preview.record_draft(prepared.draft, snapshot.time_s)
        remaining_work = self.estimate_remaining_work(snapshot, preview)
        flows = self._get_pipeline(snapshot).solve_before_round(
            snapshot, state, prepared.draft, remaining_work
        )
        if flows is None:
            return prepared
        state.adopted_flows = flows
        snapshot = delay_snapshot(snapshot, self._world, flows.ready_s - snapshot.time_s)
        plan = flows.decode_plan()
        if flows.reason and flows.reason.delays_training and not plan.is_empty:
            return self._draft_delivery(snapshot, plan, flows.reason.delivery_s)
        return self._draft_around_flows(snapshot, state)

    def _draft_delivery(
        self, snapshot: PlannerInput, plan: FlowPlan, duration_s: float
    ) -> PreparedEpoch:
        """Draft an epoch without a round for the transfers of plan."""
        route_counts = self.redistributor.count_routes(plan, snapshot)
        duration_s = max(duration_s, MIN_WAIT_S)
        draft = draft_control_epoch(self._world, self.budget, snapshot, duration_s, route_counts)
        commit_s = draft.forest.deadline_s
        if snapshot.leader is None:
            commit_s += self._scenario.ground.round_overhead_s
        forest = draft.forest._replace(deadline_s=min(commit_s, self._world.contacts.end_s))
        return PreparedEpoch(snapshot, draft._replace(forest=forest), plan)

    def _draft_around_flows(self, snapshot: PlannerInput, state: PlannerState) -> PreparedEpoch:
        flows = state.adopted_flows
        plan = flows.decode_plan() if flows else FlowPlan()
        displaced_satellites = flows.displaced_satellites if flows else ()
        reservation = self.redistributor.reserve_resources(plan, displaced_satellites, snapshot)
        return PreparedEpoch(snapshot, self._draft_epoch(snapshot, state, reservation), plan)

    def _prepare_transfer_epoch(
        self, snapshot: PlannerInput, state: PlannerState
    ) -> PreparedEpoch | None:
        """Draft an epoch of a policy that moves first. Return None once nothing more can move."""
        world, pipeline = self._world, self._get_pipeline(snapshot)
        remaining_work = self.estimate_remaining_work(snapshot, state)
        idle_s = snapshot.time_s - state.busy_until_s
        # While nothing moves, epochs grow until they reach the satellites that a round would.
        max_duration_s = max(
            2 * pipeline.interval_s, min(idle_s, 2 * self._training.max_contact_wait_s)
        )
        draft = draft_control_epoch(world, self.budget, snapshot, max_duration_s)
        start_s = snapshot.time_s + pipeline.planning_s
        problem = self.redistributor.build_problem(
            snapshot, state, draft, remaining_work, start_s, start_s + max_duration_s
        )
        request_count = int(problem.demand.request_counts.sum((1, 2)).max())
        needed_s = self.redistributor.tile_s * request_count
        duration_s = min(max(needed_s, idle_s, MIN_WAIT_S), max_duration_s)
        timeout_s = TUNING.max_stalled_orbit_count * float(world.energy.period_s.max()) - idle_s
        latest_s = TUNING.max_moving_horizon_share * self._training.horizon_s
        flows, timeout_s = None, min(timeout_s, latest_s - start_s)
        if timeout_s > 0:
            flows = pipeline.solve(snapshot, state, problem._replace(end_s=start_s + duration_s))
        plan = flows.decode_plan() if flows else FlowPlan()
        # Later epochs reach other satellites, so an empty plan does not show that nothing can move.
        is_stalled = (
            flows
            and plan.is_empty
            and (
                np.isfinite(draft.forest.arrivals_s[: world.satellite_count]).all()
                or not self._has_mesh_contact(start_s, start_s + max(timeout_s, 0))
            )
        )
        if flows is None or is_stalled or not pipeline.can_wait(flows):
            state.is_training, state.adopted_flows = True, None
            state.busy_until_s = snapshot.time_s
            return None
        state.adopted_flows = flows
        snapshot = delay_snapshot(snapshot, world, flows.ready_s - snapshot.time_s)
        return self._draft_delivery(snapshot, plan, duration_s)

    def _has_mesh_contact(self, start_s: float, end_s: float) -> bool:
        links = get_links(self._world, start_s, end_s)
        return bool((np.maximum(links.source, links.target) < self._world.satellite_count).any())
