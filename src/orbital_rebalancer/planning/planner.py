"""Turns the committed state into the next epoch's schedule."""

import copy
import math
from collections.abc import Sequence
from functools import partial
from typing import NamedTuple

import msgspec
import numpy as np

from orbital_rebalancer.base.arrays import BoolArray, IntArray
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.planning.flow_pipeline import FlowPipeline
from orbital_rebalancer.planning.planner_state import PlannerState, restore_state
from orbital_rebalancer.planning.redistribution import Redistributor
from orbital_rebalancer.planning.routing.flow_plan import FlowPlan
from orbital_rebalancer.planning.routing.router import PackedTransfers
from orbital_rebalancer.planning.scheduling.amendment import schedule_amendment
from orbital_rebalancer.planning.scheduling.budget import EnergyBudget, compute_radio_energy
from orbital_rebalancer.planning.scheduling.candidates import RoundDemand
from orbital_rebalancer.planning.scheduling.control_size import limit_transfers
from orbital_rebalancer.planning.scheduling.epoch import (
    Draft,
    TransferReservation,
    draft_control_epoch,
    draft_round,
)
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
from orbital_rebalancer.prediction.predictor import build_predictor
from orbital_rebalancer.records.arrays import HOP, TRANSFER
from orbital_rebalancer.records.schedule import PlannerInput, Schedule
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.training.cost import RoundCost
from orbital_rebalancer.training.sampler import compute_sample_counts

SAMPLE_COUNT_STREAM = 0x5C4ED
"""Separates the random stream of the sample counts from the seed's other uses."""

MIN_AMENDMENT_HOP_COUNT = 20
"""An amendment may last this many model hops, however short the round was."""

LINK_RETRY_RATIO = 3.0
"""A round tries the failed links again if avoiding them makes it this much longer."""

MAX_TRANSFER_EPOCH_S = 150.0

MAX_STALLED_ORBIT_COUNT = 1.5
"""A policy that moves first starts training once no tile has moved for this long."""


class PreparedEpoch(NamedTuple):
    """An epoch before its probes and transfers are placed."""

    snapshot: PlannerInput
    """The state when the ground starts to transmit, which is after any blocking solve."""
    draft: Draft
    plan: FlowPlan


class Planner:
    """Schedules are pure functions of the snapshot, unless planner.planning_s is "measured"."""

    def __init__(
        self, scenario: Scenario, world: World, label_counts: IntArray, class_names: Sequence[str]
    ) -> None:
        self._scenario, self._training, self._world = scenario, scenario.training, world
        self.predictor = build_predictor(scenario, label_counts.shape[1])
        self.budget = EnergyBudget(world, scenario.training)
        model_bits = 8 * scenario.training.model_bytes
        self._cost = RoundCost(model_bits, model_bits, 0.0, 1.0, 0.0, 0.0)
        self.redistributor = Redistributor(
            scenario, world, self.predictor, self.budget, label_counts, class_names
        )
        self.initial_counts = self.redistributor.initial_counts
        self.pipeline = FlowPipeline(scenario.planner, world, self.redistributor)

    def build_initial_snapshot(self) -> PlannerInput:
        """Return the state before the first epoch."""
        return build_initial_snapshot(self._world, self.initial_counts)

    def schedule_amendment(self, snapshot: PlannerInput, targets: BoolArray) -> Schedule | None:
        """Plan an amendment that fetches the updates of targets[N].

        Return None if no target is reachable in less time than repeating the round would take.
        """
        state = restore_state(snapshot, self.predictor, self._training.target_accuracy)
        round_s = max(snapshot.time_s - state.busy_until_s, state.round_s)
        max_duration_s = max(round_s, MIN_AMENDMENT_HOP_COUNT * self.budget.hop_s, MIN_WAIT_S)
        return schedule_amendment(
            self._scenario, self._world, snapshot, targets, self._cost, max_duration_s
        )

    def schedule_epoch(self, snapshot: PlannerInput) -> Schedule:
        """Plan the next epoch. Raise InfeasibleError if no round can ever commit."""
        require_feasibility(self._world, snapshot)
        if snapshot.round_count == 0:
            require_model_capacity(self._scenario, self._world, self._cost.broadcast_bits)
        start_s = snapshot.time_s
        state = restore_state(snapshot, self.predictor, self._training.target_accuracy)
        if state.pending_flows and state.pending_flows.ready_s <= start_s:
            state.adopted_flows, state.pending_flows = state.pending_flows, None
        state.is_training |= not self.redistributor.moves_before_training

        prepared = None if state.is_training else self._prepare_transfer_epoch(snapshot, state)
        snapshot, draft, plan = prepared or self._prepare_round(snapshot, state)
        state.record_draft(draft, snapshot.time_s)
        state.silent_count = int(snapshot.silent.sum())
        outlook = self.estimate_outlook(snapshot, state)

        probe_hops = build_probe_hops(self._world, snapshot, draft.forest, draft.margins_wh)
        draft = draft._replace(
            margins_wh=draft.margins_wh - compute_radio_energy(self._world, probe_hops)
        )
        packed, plan_age_s = PackedTransfers(np.zeros(0, HOP), np.zeros(0, TRANSFER), plan), 0.0
        if not plan.is_empty or snapshot.missing_counts.any():
            packed = self.redistributor.pack(plan, snapshot, draft, outlook)
        tile_hops, transfers, plan = packed
        hops = [draft.hops, probe_hops, tile_hops]
        if flows := state.adopted_flows:
            plan_age_s = (
                float(tile_hops["start_s"].max(initial=flows.snapshot_s)) - flows.snapshot_s
            )
            flows = msgspec.structs.replace(flows, payload=plan.to_bytes())
            state.adopted_flows = None if plan.is_empty else flows
        if len(draft.training):
            if snapshot.time_s == start_s:
                self.pipeline.solve_beside_round(snapshot, state, draft, outlook, packed)
        elif len(transfers) == 0 and len(probe_hops) == 0:
            hops = [probe_hops]
        elif not state.is_training and len(transfers):
            state.busy_until_s = draft.forest.deadline_s

        all_hops, transfers = limit_transfers(
            snapshot, draft.forest.sizes, draft.sample_totals > 0, np.concatenate(hops), transfers
        )
        rng = np.random.default_rng([self._scenario.seed, SAMPLE_COUNT_STREAM, snapshot.epoch])
        return Schedule(
            start_s=start_s,
            deadline_s=draft.forest.deadline_s,
            hops=all_hops,
            training=draft.training,
            sample_counts=compute_sample_counts(
                snapshot.held_counts, draft.sample_totals, self._training.sampler, rng
            ),
            eligible=draft.eligible,
            transfers=transfers,
            stripe_bounds=draft.forest.broadcast.stripe_bounds,
            paused_satellite_s=draft.paused_satellite_s,
            plan_age_s=plan_age_s,
            planner_state=state.to_bytes(),
        )

    def draft_epoch(
        self, snapshot: PlannerInput, state: PlannerState, reservation: TransferReservation
    ) -> Draft:
        """Draft a round, or else an epoch without one."""
        training, world = self._training, self._world
        # Silent satellites rejoin one hop per epoch. While many do, a short epoch of probes
        # costs less than a round without them.
        tolerated_count = (1 - training.min_contributor_share) * world.satellite_count
        if tolerated_count < snapshot.silent.sum() < state.silent_count:
            return draft_control_epoch(world, self.budget, snapshot, MIN_WAIT_S)
        ground_s = self._scenario.ground.round_overhead_s + self._cost.server_s
        demand = RoundDemand(self._cost, training.batch_size, ground_s)
        draft_from = partial(draft_round, self._scenario, world, self.predictor, self.budget)
        draft = draft_from(snapshot, demand, state.round_s, reservation)
        duration_s = draft.forest.deadline_s - snapshot.time_s if draft else math.inf
        if snapshot.failed_links and 0 < LINK_RETRY_RATIO * state.mean_round_s < duration_s:
            # If a link is still down, the satellites behind it become silent and ineligible.
            healed = msgspec.structs.replace(snapshot, failed_links=())
            retry = draft_from(healed, demand, state.round_s, reservation)
            if (
                retry
                and LINK_RETRY_RATIO * (retry.forest.deadline_s - snapshot.time_s) < duration_s
            ):
                return retry
        if draft is not None:
            return draft
        wait_s = choose_wait(training, world, snapshot, snapshot.time_s - state.busy_until_s)
        return draft_control_epoch(world, self.budget, snapshot, wait_s)

    def estimate_outlook(
        self, snapshot: PlannerInput, state: PlannerState
    ) -> RemainingWorkEstimate:
        max_remaining_s = max(self._training.horizon_s - snapshot.time_s, MIN_WAIT_S)
        return state.estimate_outlook(self.predictor, max_remaining_s)

    def _prepare_round(self, snapshot: PlannerInput, state: PlannerState) -> PreparedEpoch:
        """Draft the epoch, and draft it again if it is worth waiting for a solve."""
        prepared = self._draft_around_flows(snapshot, state)
        if len(prepared.draft.training) == 0:
            return prepared
        preview = copy.copy(state)
        preview.record_draft(prepared.draft, snapshot.time_s)
        outlook = self.estimate_outlook(snapshot, preview)
        flows = self.pipeline.solve_before_round(snapshot, state, prepared.draft, outlook)
        if flows is None:
            return prepared
        state.adopted_flows = flows
        snapshot = delay_snapshot(snapshot, self._world, flows.ready_s - snapshot.time_s)
        return self._draft_around_flows(snapshot, state)

    def _draft_around_flows(self, snapshot: PlannerInput, state: PlannerState) -> PreparedEpoch:
        flows = state.adopted_flows
        plan = flows.decode_plan() if flows else FlowPlan()
        displaced_satellites = flows.displaced_satellites if flows else ()
        reservation = self.redistributor.reserve_resources(plan, displaced_satellites, snapshot)
        return PreparedEpoch(snapshot, self.draft_epoch(snapshot, state, reservation), plan)

    def _prepare_transfer_epoch(
        self, snapshot: PlannerInput, state: PlannerState
    ) -> PreparedEpoch | None:
        """Draft an epoch of a policy that moves first. Return None once nothing more can move."""
        world = self._world
        outlook = self.estimate_outlook(snapshot, state)
        idle_s = snapshot.time_s - state.busy_until_s
        draft = draft_control_epoch(world, self.budget, snapshot, MAX_TRANSFER_EPOCH_S)
        start_s = snapshot.time_s + self.pipeline.planning_s
        problem = self.redistributor.build_problem(
            snapshot, draft, outlook, start_s, start_s + MAX_TRANSFER_EPOCH_S
        )
        request_count = int(problem.demand.request_counts.sum((1, 2)).max())
        needed_s = self.redistributor.tile_s * request_count
        duration_s = min(max(needed_s, idle_s, MIN_WAIT_S), MAX_TRANSFER_EPOCH_S)
        flows = None
        if idle_s < MAX_STALLED_ORBIT_COUNT * world.energy.period_s.max():
            flows = self.pipeline.solve(
                snapshot, state, problem._replace(end_s=start_s + duration_s)
            )
        plan = flows.decode_plan() if flows else FlowPlan()
        if flows is None or plan.is_empty or not self.pipeline.can_wait(flows):
            state.is_training, state.adopted_flows = True, None
            state.busy_until_s = snapshot.time_s
            return None
        state.adopted_flows = flows
        snapshot = delay_snapshot(snapshot, world, flows.ready_s - snapshot.time_s)
        draft = draft_control_epoch(
            world, self.budget, snapshot, duration_s, self.redistributor.count_routes(plan)
        )
        return PreparedEpoch(snapshot, draft, plan)
