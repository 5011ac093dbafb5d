"""The epochs in which a FedBuff job moves and restores tiles. They take at most half of the time.

They have no sessions, because their forests use the same ground links.
"""

import math
from collections.abc import Callable, Sequence
from functools import partial

import numpy as np
from msgspec.structs import replace

from orbital_rebalancer.base.arrays import FloatArray, IntArray
from orbital_rebalancer.constellation.energy import sum_energy_wh
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.planning.demand import Demand, PolicyContext
from orbital_rebalancer.planning.fedbuff.forecast import FedBuffForecast
from orbital_rebalancer.planning.fedbuff.move_budget import compute_move_budget
from orbital_rebalancer.planning.forecast.snapshots import apply_transfers, delay_snapshot
from orbital_rebalancer.planning.leadership.lease_planner import needs_restoration
from orbital_rebalancer.planning.leadership.timeline import build_timeline
from orbital_rebalancer.planning.policies.registry import build_policy, read_table_counts
from orbital_rebalancer.planning.redistribution import count_free_tiles
from orbital_rebalancer.planning.restoration_planner import (
    MAX_POSTPONED_SHARE,
    RESERVED_HOP_COUNT,
    SPENDABLE_ENERGY_SHARE,
    build_transfer_epoch,
)
from orbital_rebalancer.planning.routing.flow_plan import FlowPlan
from orbital_rebalancer.planning.routing.plan_energy import compute_plan_energy, scale_plan
from orbital_rebalancer.planning.routing.router import PackedTransfers, Router
from orbital_rebalancer.planning.routing.state import RoutingState, build_routing_state
from orbital_rebalancer.planning.scheduling.budget import BatteryAllocation
from orbital_rebalancer.planning.scheduling.epoch import RoundDraft, draft_control_epoch
from orbital_rebalancer.planning.spending import compute_restoration_budget
from orbital_rebalancer.prediction.calibration import JobProfile
from orbital_rebalancer.prediction.predictor import build_predictor
from orbital_rebalancer.records.exchange import SESSION, Exchange
from orbital_rebalancer.records.recipe import Recipe
from orbital_rebalancer.records.schedule import PlannerInput, Schedule
from orbital_rebalancer.scenario.planning_charge import compute_planning_charge
from orbital_rebalancer.scenario.schema import Scenario

EPOCH_S = 30.0
MAX_REMAINING_SHARE = 1 / 3
"""Of the time to the horizon. It limits a restoration's epoch and the wait for the next one."""
MOVING_ENERGY_SHARE = 0.5
"""Of a satellite's spare energy, unless tiles are missing."""
POLL_S = 2.0
POLL_INTERVAL_SHARE = 0.1
"""Of training.horizon_s. In its second half, this long without a plan triggers a poll."""
SLOT_S = 10.0
"""The resolution of the search for the next contact with an owner of missing tiles."""


class TransferScheduler:
    """Serves a policy that fixes its demand. The policy "planned" moves nothing."""

    def __init__(
        self,
        scenario: Scenario,
        world: World,
        label_counts: IntArray,
        class_names: Sequence[str],
        profile: JobProfile,
        recipe: Recipe,
        forecast: Callable[[], FedBuffForecast],
    ) -> None:
        """forecast is an argument of compute_move_budget."""
        self._forecast = forecast
        self._scenario, self._world, self._label_counts = scenario, world, label_counts
        satellite_names = world.node_names[: world.satellite_count]
        table_counts = read_table_counts(
            scenario, satellite_names, class_names, label_counts, profile.table_counts
        )
        self._policy = build_policy(scenario.planner.policy, label_counts, table_counts)
        self._predictor = build_predictor(scenario, profile, recipe)
        self._budget = BatteryAllocation(world, scenario.training)
        self._router = Router(world, scenario.data.tile_bytes)

    def schedule_epoch(self, snapshot: PlannerInput) -> tuple[Schedule | None, float]:
        """Return an epoch if it has tiles to send or to confirm, and when to call again."""
        world, start_s = self._world, snapshot.time_s
        open_rows, demand = snapshot.open_transfers.rows, self._compute_demand(snapshot)
        charge = compute_planning_charge(self._scenario.planner, snapshot.held_counts.size)
        planning_s = charge.solve_s if charge and demand is not None else 0.0
        has_room = start_s + EPOCH_S + planning_s < self._get_end_s()
        if not has_room:
            demand, planning_s = None, 0.0
        if not (demand or (has_room and len(open_rows)) or snapshot.missing_counts.any()):
            return self._schedule_poll(snapshot)
        duration_s = EPOCH_S if demand else self._compute_interval_s(start_s)
        undelayed, snapshot = snapshot, delay_snapshot(snapshot, world, planning_s)
        class_counts = np.count_nonzero(snapshot.missing_counts, axis=1)
        if demand is not None:
            class_counts += snapshot.held_counts.shape[1]
        pack = partial(self._pack_transfers, snapshot, demand, duration_s)
        schedule, draft = build_transfer_epoch(snapshot, RESERVED_HOP_COUNT * class_counts, pack)
        has_receipts = np.isin(open_rows["target"], draft.forest.members).any()
        if not (len(schedule.transfers) or has_receipts) or schedule.deadline_s > self._get_end_s():
            return self._schedule_poll(undelayed)
        next_s = 2 * schedule.deadline_s - start_s
        if demand and self._may_restore_tiles():  # A late loss needs an epoch before the end.
            remaining_s = self._get_end_s() - schedule.deadline_s
            next_s = min(next_s, schedule.deadline_s + MAX_REMAINING_SHARE * remaining_s)
        exchange = Exchange(
            sessions=np.zeros(0, SESSION),
            next_transfer_s=next_s,
            move_energy_wh=self._compute_move_energy(schedule),
        )
        reason = demand.reason if demand else None
        return replace(schedule, start_s=start_s, exchange=exchange, move_reason=reason), next_s

    def _compute_move_energy(self, schedule: Schedule) -> float:
        """Return the watt-hours of schedule's tiles, except for those that restore lost ones."""
        hops, count = schedule.select_tile_hops(), self._world.satellite_count
        hops = hops[schedule.transfers["source"][hops["transfer"]] < count]
        return sum_energy_wh(self._world.energy.build_loads(hops, schedule.training))

    def _may_restore_tiles(self) -> bool:
        faults = self._scenario.faults
        return bool((faults.schedule or faults.has_random_faults) and self._scenario.ground.archive)

    def _get_end_s(self) -> float:
        return min(self._scenario.training.horizon_s, self._world.contacts.end_s)

    def _compute_interval_s(self, time_s: float) -> float:
        """Return EPOCH_S, or near the horizon less, so that a late loss is still restored."""
        return min(EPOCH_S, max(MAX_REMAINING_SHARE * (self._get_end_s() - time_s), POLL_S))

    def _pack_transfers(
        self, snapshot: PlannerInput, demand: Demand | None, duration_s: float, hop_counts: IntArray
    ) -> tuple[RoundDraft, PackedTransfers]:
        world = self._world
        draft = draft_control_epoch(world, self._budget, snapshot, duration_s, hop_counts)
        draft = draft.add_probes(world, snapshot)
        share = SPENDABLE_ENERGY_SHARE if snapshot.missing_counts.any() else MOVING_ENERGY_SHARE
        free_counts = count_free_tiles(self._scenario, world, snapshot)
        routing = build_routing_state(snapshot, draft.forest, free_counts, share * draft.margins_wh)
        # Tiles that arrive before the report need no further epoch for their handoff.
        departures_s = draft.forest.departures_s[: world.satellite_count].clip(snapshot.time_s)
        routing, deadline_s = replace(routing, window_end_s=departures_s), draft.forest.deadline_s
        if snapshot.missing_counts.any() and not needs_restoration(self._scenario, snapshot):
            max_wh = compute_restoration_budget(self._scenario.training, snapshot)
            routing = replace(routing, max_restored_tile_wh=max_wh / snapshot.missing_counts.sum())
        plan = FlowPlan() if demand is None else self._solve(demand, routing, snapshot, deadline_s)
        return draft, self._router.pack(plan, routing)

    def _schedule_poll(self, snapshot: PlannerInput) -> tuple[Schedule | None, float]:
        """Return a brief epoch without tiles, if it reaches a satellite whose poll is due."""
        world, time_s = self._world, snapshot.time_s
        next_s = time_s + self._compute_interval_s(time_s)
        due = np.flatnonzero(self._list_poll_times_s(snapshot) <= time_s)
        for duration_s in (POLL_S, SLOT_S) if len(due) else ():
            draft = draft_control_epoch(world, self._budget, snapshot, duration_s)
            draft = draft.add_probes(world, snapshot)
            is_in_time = draft.forest.deadline_s < self._get_end_s()
            if is_in_time and np.isin(due, draft.hops["target"]).any():
                schedule = draft.build_schedule(snapshot, PackedTransfers(FlowPlan()))
                exchange = Exchange(sessions=np.zeros(0, SESSION), next_transfer_s=next_s)
                return replace(schedule, exchange=exchange), next_s
        return None, next_s

    def _list_poll_times_s(self, snapshot: PlannerInput) -> FloatArray:
        """Return when each owner is due for a poll, since without a session it reports no loss."""
        horizon_s = self._scenario.training.horizon_s
        if not (self._may_restore_tiles() and snapshot.exchange):
            return np.full(len(snapshot.silent), math.inf)
        times_s = snapshot.exchange.clients["plan_s"] + POLL_INTERVAL_SHARE * horizon_s
        is_owner = (snapshot.held_counts + snapshot.missing_counts).any(axis=1)
        return np.where(is_owner, times_s.clip(MAX_POSTPONED_SHARE * horizon_s), math.inf)

    def _solve(
        self, demand: Demand, routing: RoutingState, snapshot: PlannerInput, end_s: float
    ) -> FlowPlan:
        """Route demand, and scale it down to what training.energy_budget_wh leaves the moves."""
        plan = self._router.solve(demand, routing, snapshot.time_s, end_s)
        if (training := self._scenario.training).energy_budget_wh is None:
            return plan
        world, tile_bytes = self._world, self._scenario.data.tile_bytes
        spent_wh = snapshot.exchange.move_energy_wh if snapshot.exchange else 0.0
        requested_wh = spent_wh + float(compute_plan_energy(world, tile_bytes, plan).sum())
        if (max_wh := compute_move_budget(training, requested_wh, self._forecast)) <= spent_wh:
            return FlowPlan()
        return scale_plan(world, tile_bytes, plan, max_wh - spent_wh, True)

    def find_restoration_s(self, snapshot: PlannerInput, min_time_s: float) -> float:
        """Return when the ground can next restore tiles, or poll for lost ones, from min_time_s on.

        The search covers the longest epoch of sessions. Return infinity without such a time.
        """
        due_s, span_s = self._list_poll_times_s(snapshot), self._scenario.training.contact_wait_s
        due_s[snapshot.missing_counts.any(axis=1) & ~snapshot.silent] = min_time_s
        if due_s.min() >= min_time_s + span_s or min_time_s >= self._world.contacts.end_s:
            return math.inf
        later = replace(snapshot, time_s=min_time_s, silent=snapshot.silent & np.isinf(due_s))
        timeline = build_timeline(self._world, later, span_s, math.ceil(span_s / SLOT_S))
        times_s = np.maximum(timeline.bounds_s[:-1, None], due_s)
        is_reached = (timeline.compute_ground_rates() > 0) & (times_s < timeline.bounds_s[1:, None])
        return float(times_s[is_reached].min(initial=math.inf))

    def _compute_demand(self, snapshot: PlannerInput) -> Demand | None:
        """Return the policy's demand once the open transfers are complete, unless it is empty."""
        policy, label_counts = self._policy, self._label_counts
        if policy is None or not snapshot.held_counts.any():
            return None
        if snapshot.captures:
            label_counts = snapshot.captures.label_counts
            policy = build_policy(self._scenario.planner.policy, label_counts, None) or policy
        world, training, time_s = self._world, self._scenario.training, snapshot.time_s
        held_counts = apply_transfers(
            snapshot, snapshot.open_transfers.list_unsettled()
        ).held_counts
        indices = world.contacts.get_overlapping(time_s, time_s + EPOCH_S)
        context = PolicyContext(
            scenario=self._scenario,
            predictor=self._predictor,
            time_s=time_s,
            round_count=snapshot.round_count,
            initial_counts=label_counts.copy(),
            held_counts=held_counts,
            sample_totals=np.minimum(held_counts.sum(axis=1), training.sample_limit),
            round_s=time_s / snapshot.round_count if snapshot.round_count else EPOCH_S,
            remaining_s=training.horizon_s - time_s,
            arrival_s=EPOCH_S,
            contacts=world.contacts.rows.take(indices),
            cohort_shares=np.ones(world.satellite_count),
            levels_wh=snapshot.levels_wh.copy(),
            spare_wh=self._budget.compute_spare_energy(snapshot, time_s),
            tiles_per_s=world.tiles_per_s.copy(),
        )
        return None if (demand := policy(context)).is_empty else demand
