"""Decides when flows are solved, gives the router its budgets, and packs its routes."""

import math
import time
from collections.abc import Sequence
from itertools import chain

import msgspec
import numpy as np

from orbital_rebalancer.base.arrays import FloatArray, IntArray, RecordArray
from orbital_rebalancer.constellation.income import HOUR_S
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.planning.planner_state import PlannerState, SolvedFlows
from orbital_rebalancer.planning.routing.flow_plan import FlowPlan
from orbital_rebalancer.planning.routing.router import PackedTransfers, Router
from orbital_rebalancer.planning.routing.state import RoutingState
from orbital_rebalancer.planning.scheduling.budget import compute_radio_energy, sum_radio_energy
from orbital_rebalancer.planning.scheduling.epoch import (
    RoundDraft,
    TransferReservation,
    draft_control_epoch,
)
from orbital_rebalancer.planning.scheduling.pricing import (
    RemainingWorkEstimate,
    price_transfer_energy,
)
from orbital_rebalancer.planning.snapshots import apply_transfers
from orbital_rebalancer.planning.strategy import Strategy
from orbital_rebalancer.planning.supply import plan_supply
from orbital_rebalancer.planning.tuning import TUNING
from orbital_rebalancer.records.schedule import PlannerInput
from orbital_rebalancer.scenario.schema import Scenario

BUNDLE_DUTY = 0.5
"""Share of an epoch in which no tile leaves the leading satellite or enters a standby."""

RESTORATION_DUTY = 0.1
"""Share of an epoch for which a satellite without a surplus still relays restorations."""
MIN_INTERVAL_TILE_COUNT = 4


class Redistributor:
    """A solve either blocks its epoch, or runs beside a round and is adopted by a later epoch."""

    def __init__(self, scenario: Scenario, world: World, strategy: Strategy) -> None:
        self._scenario, self._world = scenario, world
        self._strategy, self._budget = strategy, strategy.budget
        self.router = Router(world, scenario.data.tile_bytes)
        self._capacities = np.minimum(world.storage_bytes / scenario.data.tile_bytes, 2**40)
        self.tile_s = self._budget.hop_s * scenario.data.tile_bytes / scenario.training.model_bytes

    def count_free_tiles(self, snapshot: PlannerInput) -> IntArray:
        """Return the tiles that each satellite can store besides those that it owns."""
        owned_counts = (snapshot.held_counts + snapshot.missing_counts).sum(1)
        if snapshot.retained_counts is not None:
            owned_counts += snapshot.retained_counts
        return np.asarray(np.maximum(self._capacities.astype(np.int64) - owned_counts, 0))

    def solve_beside_round(
        self,
        snapshot: PlannerInput,
        state: PlannerState,
        draft: RoundDraft,
        packed: PackedTransfers,
    ) -> SolvedFlows | None:
        """Return the flows that follow the adopted ones, if their solve is due."""
        planning_s = self._strategy.charge_planning(snapshot.leader is not None)
        start_s = max(draft.forest.deadline_s, snapshot.time_s + planning_s)
        remaining = packed.remaining
        if start_s + state.round_s / 2 < (
            remaining.end_s if remaining.routes else state.next_solve_s
        ):
            return None
        # Solve from the state that the flows already under way will leave.
        held_counts = apply_transfers(snapshot, packed.transfers).held_counts
        held_counts = np.maximum(held_counts + remaining.get_count_changes(*held_counts.shape), 0)
        levels_wh = snapshot.levels_wh - compute_radio_energy(self._world, packed.hops)
        levels_wh -= self.compute_plan_energy(remaining)
        snapshot = msgspec.structs.replace(snapshot, held_counts=held_counts, levels_wh=levels_wh)
        return self.solve(snapshot, state, draft, start_s)

    def solve(
        self, snapshot: PlannerInput, state: PlannerState, draft: RoundDraft, start_s: float
    ) -> SolvedFlows | None:
        """Route the demand from start_s on, or return None without one. Back off if none moves."""
        if not self._strategy.may_move(state) or start_s + 1 >= self._world.contacts.end_s:
            return None
        wall_start_s, work = time.perf_counter(), self._estimate_work(snapshot, state)
        interval_s = self._choose_interval(snapshot, draft, work)
        end_s, flows = start_s + interval_s, None
        snapshot = apply_transfers(snapshot, snapshot.open_transfers.list_unsettled())
        energy = price_transfer_energy(self._world, self._budget, snapshot, work, end_s)
        budgets_wh, floor_count = energy.surplus_wh, 0
        # Only the part of a demand that saves time may take energy from training.
        reason, is_planned = state.decision.reason, self._scenario.planner.policy == "planned"
        if reason and (
            is_planned or start_s < reason.time_s + reason.delivery_s + 2 * work.round_s
        ):
            budgets_wh = self._budget.compute_spare_energy(snapshot, end_s).clip(0)
            floor_count = int(state.decision.action.floor_count)
        routing = self._build_state(snapshot, draft, work, budgets_wh, energy.prices_s_per_wh)
        routing = msgspec.structs.replace(routing, waits_for_contacts=not state.is_training)
        if not (hop_cost_s := self.router.estimate_hop_cost(routing)) and state.is_training:
            return None  # The epoch has no inter-satellite link.
        demand = self._strategy.compute_demand(
            snapshot, state, start_s - snapshot.time_s, hop_cost_s
        )
        if floor_count and not is_planned and state.is_training:
            limits = np.maximum(floor_count - snapshot.held_counts, 0)[..., None]
            counts = np.diff(np.minimum(demand.request_counts.cumsum(2), limits), prepend=0)
            demand = msgspec.structs.replace(demand, request_counts=counts)
        plan = self._fit_energy_budget(
            self.router.solve(demand, routing, start_s, end_s), snapshot, state
        )
        if not demand.is_empty:
            wall_s = time.perf_counter() - wall_start_s
            is_displaced = self.compute_plan_energy(plan) > energy.surplus_wh
            flows = SolvedFlows(
                plan.to_bytes(),
                snapshot.time_s,
                snapshot.time_s
                + self._strategy.charge_planning(snapshot.leader is not None, wall_s),
                tuple(np.flatnonzero(is_displaced & (budgets_wh > energy.surplus_wh)).tolist()),
                demand.reason,
            )
        # Satellites that the epoch does not reach may bring a new demand at any time.
        growth = 2 * np.isfinite(draft.forest.arrivals_s[: len(budgets_wh)]).mean()
        backoff_count = min(max(growth * state.backoff_count, 1), TUNING.max_backoff_interval_count)
        state.backoff_count = float(backoff_count * plan.is_empty)
        state.next_solve_s = plan.is_empty * (start_s + state.backoff_count * interval_s)
        return flows

    def solve_supply(
        self, snapshot: PlannerInput, state: PlannerState, draft: RoundDraft
    ) -> SolvedFlows | None:
        """Route the tiles that travel with the leader, for the interval after draft."""
        wall_start_s, world = time.perf_counter(), self._world
        start_s = snapshot.time_s + self._strategy.charge_planning(True)
        start_s = max(draft.forest.deadline_s, start_s)
        if start_s + 1 >= world.contacts.end_s:
            return None
        later = apply_transfers(snapshot, snapshot.open_transfers.list_unsettled())
        later = msgspec.structs.replace(later, time_s=start_s)
        forest = draft_control_epoch(world, self._budget, later, state.path.supply_s).forest
        plan = plan_supply(world, later, state.path, forest, 8 * self._scenario.data.tile_bytes)
        payload = self._fit_energy_budget(plan, snapshot, state).to_bytes()
        planning_s = self._strategy.charge_planning(True, time.perf_counter() - wall_start_s)
        ready_s = snapshot.time_s + planning_s
        return SolvedFlows(payload, snapshot.time_s, ready_s, (), state.supply_reason)

    def _choose_interval(
        self, snapshot: PlannerInput, draft: RoundDraft, work: RemainingWorkEstimate
    ) -> float:
        # Short intervals follow the contacts, and deliver the first tiles of every class early.
        slot_s = self.router.slot_s
        interval_s = min(TUNING.interval_share * slot_s, work.remaining_s / TUNING.min_solve_count)
        # Capacities are whole tiles, so a link needs time for several.
        interval_s = max(interval_s, min(MIN_INTERVAL_TILE_COUNT * self.tile_s, slot_s))
        epoch_s = draft.forest.deadline_s - snapshot.time_s
        planning_s = self._strategy.charge_planning(snapshot.leader is not None)
        return epoch_s * max(round(interval_s / epoch_s), math.ceil(planning_s / epoch_s), 1)

    def _fit_energy_budget(
        self, plan: FlowPlan, snapshot: PlannerInput, state: PlannerState
    ) -> FlowPlan:
        """Scale plan down to the part of training.energy_budget_wh that training does not need."""
        training_wh = state.predict_remaining_share() * state.decision.outcome.training_wh
        spare_wh = (self._scenario.training.energy_budget_wh or math.inf) - snapshot.spent_wh
        # The search has weighed its own move against the budget.
        decided_wh = min(state.decision.outcome.transfer_wh, spare_wh / 2)
        spare_wh = max(spare_wh - TUNING.budget_margin * training_wh, decided_wh, 0)
        if (energy_wh := float(self.compute_plan_energy(plan).sum())) <= spare_wh:
            return plan
        share, replace = spare_wh / energy_wh, msgspec.structs.replace
        routes = [replace(route, tile_count=int(share * route.tile_count)) for route in plan.routes]
        return replace(plan, routes=tuple(route for route in routes if route.tile_count))

    def _estimate_work(self, snapshot: PlannerInput, state: PlannerState) -> RemainingWorkEstimate:
        horizon_s = self._scenario.training.horizon_s
        return state.estimate_remaining_work(max(horizon_s - snapshot.time_s, 1))

    def pack(
        self, plan: FlowPlan, snapshot: PlannerInput, state: PlannerState, draft: RoundDraft
    ) -> PackedTransfers:
        """Fit the plan into the draft. Restorations get the surplus energy and little more."""
        is_continuing = snapshot.open_transfers.is_incomplete.any()
        if plan.is_empty and not snapshot.missing_counts.any() and not is_continuing:
            return PackedTransfers(plan)
        budget, deadline_s = self._budget, draft.forest.deadline_s
        _, reserves_wh = budget.get_relay_reserves(deadline_s)
        reserves_wh = reserves_wh + budget.compute_downlink_reserves(snapshot)
        # A satellite stays eligible only if it starts the next round with a batch's energy.
        batch_size = self._strategy.get_option(state.decision.action).demand.min_sample_count
        batch_wh = 2 * budget.leaf_wh + batch_size * budget.sample_wh
        batch_wh[list(state.adopted_flows.displaced_satellites if state.adopted_flows else ())] = 0
        limits_wh = draft.margins_wh - reserves_wh - batch_wh
        remaining_work = self._estimate_work(snapshot, state)
        # Rounding must not cost a route its last tile.
        budgets_wh = 1.001 * self.compute_plan_energy(plan)
        sources = snapshot.open_transfers.rows["source"][snapshot.open_transfers.is_incomplete]
        if (sources < self._world.satellite_count).any():
            budgets_wh = limits_wh.copy()  # a partial tile may continue on any route
        if snapshot.missing_counts.any():
            energy = price_transfer_energy(
                self._world, budget, snapshot, remaining_work, deadline_s
            )
            radio_w = self._world.energy.transmit_w + self._world.energy.receive_w
            radio_s = max(RESTORATION_DUTY * (deadline_s - snapshot.time_s), 2 * self.tile_s)
            minimum_wh = radio_w * radio_s / HOUR_S
            budgets_wh += np.maximum(energy.surplus_wh, minimum_wh)
            if _has_lost_most_tiles(snapshot):
                budgets_wh = draft.margins_wh
            # Relaying can keep a satellite inside its relay reserve indefinitely.
            limits_wh = np.maximum(limits_wh, np.minimum(minimum_wh, draft.margins_wh))
        budgets_wh = np.maximum(np.minimum(budgets_wh, limits_wh), 0)
        routing = self._build_state(
            snapshot, draft, remaining_work, budgets_wh, np.zeros_like(budgets_wh)
        )
        return self.router.pack(plan, routing)

    def reserve_resources(
        self, plan: FlowPlan, displaced_satellites: Sequence[int], snapshot: PlannerInput
    ) -> TransferReservation:
        """Return what the next round must leave to the plan."""
        is_displaced = np.isin(np.arange(self._world.satellite_count), displaced_satellites)
        energy_wh = self.compute_plan_energy(plan) * is_displaced if displaced_satellites else 0.0
        return TransferReservation(energy_wh, self.count_routes(plan, snapshot))

    def count_routes(self, plan: FlowPlan, snapshot: PlannerInput) -> IntArray:
        """Return how many hops of plan and of partial tiles start or end at each satellite."""
        paths = [route.contacts for route in plan.routes]
        paths += snapshot.open_transfers.routes.values()
        last_s = float(snapshot.open_transfers.hops["end_s"].max(initial=snapshot.time_s))
        rows = self._get_contact_rows(paths, max(plan.look_ahead_end_s, last_s))
        count = self._world.satellite_count
        return np.bincount(np.append(rows["source"], rows["target"]), minlength=count)[:count]

    def _get_contact_rows(self, paths: list[tuple[int, ...]], time_s: float) -> RecordArray:
        """Return the rows of the contacts in paths, which start before time_s."""
        if paths:
            # A planner in a new process has not generated these contacts yet.
            self._world.contacts.get_overlapping(time_s, time_s)
        return self._world.contacts.rows.take(np.fromiter(chain.from_iterable(paths), int))

    def compute_plan_energy(self, plan: FlowPlan) -> FloatArray:
        """Return the watt-hours that the plan's routes cost each satellite."""
        tile_counts = np.repeat(
            [route.tile_count for route in plan.routes],
            np.array([len(route.contacts) for route in plan.routes], int),
        )
        rows = self._get_contact_rows(
            [route.contacts for route in plan.routes], plan.look_ahead_end_s
        )
        durations_s = tile_counts * 8 * self._scenario.data.tile_bytes / rows["rate_bps"]
        return sum_radio_energy(self._world, rows["source"], rows["target"], durations_s)

    def _reserve_bundle_time(self, snapshot: PlannerInput, draft: RoundDraft) -> RecordArray:
        """Return HOP rows that keep tiles off the links of replicas and checkpoints for a while."""
        if not draft.standbys:
            return draft.hops[:0]
        contacts, start_s = self._world.contacts, snapshot.time_s
        end_s = start_s + BUNDLE_DUTY * (draft.forest.deadline_s - start_s)
        indices = contacts.get_overlapping(start_s, end_s)
        rows = contacts.rows[indices]
        indices = indices[
            (rows["source"] == snapshot.leader) | np.isin(rows["target"], draft.standbys)
        ]
        hops = np.zeros(len(indices), draft.hops.dtype)
        hops["contact"], hops["start_s"], hops["end_s"] = indices, start_s, end_s
        return hops

    def _build_state(
        self,
        snapshot: PlannerInput,
        draft: RoundDraft,
        remaining_work: RemainingWorkEstimate,
        budgets_wh: FloatArray,
        prices_s_per_wh: FloatArray,
    ) -> RoutingState:
        forest, count = draft.forest, self._world.satellite_count
        is_member = np.isfinite(forest.arrivals_s[:count])
        return RoutingState(
            start_s=snapshot.time_s,
            end_s=forest.deadline_s,
            window_start_s=np.where(is_member, forest.arrivals_s[:count], snapshot.time_s),
            window_end_s=np.where(is_member, forest.deadline_s, snapshot.time_s),
            reserved_hops=np.concatenate((draft.hops, self._reserve_bundle_time(snapshot, draft))),
            held_counts=snapshot.held_counts,
            missing_counts=snapshot.missing_counts * (snapshot.leader is None),
            free_tile_counts=self.count_free_tiles(snapshot),
            energy_budgets_wh=budgets_wh,
            energy_prices_s_per_wh=prices_s_per_wh,
            failed_links=snapshot.failed_links,
            epoch=snapshot.epoch,
            open_transfers=snapshot.open_transfers,
            leader=snapshot.leader,
            remaining_s=remaining_work.remaining_s,
        )


def _has_lost_most_tiles(snapshot: PlannerInput) -> bool:
    """Return whether restorations are worth more than training on what is left."""
    return bool(snapshot.missing_counts.sum() > snapshot.held_counts.sum())
