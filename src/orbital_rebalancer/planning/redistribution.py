"""Decides when flows are solved, gives the router its budgets, and packs its routes."""

import math
import time
from collections.abc import Sequence

import numpy as np
from msgspec import UNSET
from msgspec.structs import replace

from orbital_rebalancer.base.arrays import FloatArray, IntArray
from orbital_rebalancer.constellation.income import HOUR_S
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.planning.demand import Demand
from orbital_rebalancer.planning.forecast.snapshots import apply_transfers
from orbital_rebalancer.planning.leadership.lease_planner import needs_restoration
from orbital_rebalancer.planning.planner_state import PlannerState, SolvedFlows, decode_state
from orbital_rebalancer.planning.restoration_planner import count_satellite_hops
from orbital_rebalancer.planning.routing.flow_plan import FlowPlan
from orbital_rebalancer.planning.routing.paths import label_components
from orbital_rebalancer.planning.routing.plan_energy import (
    compute_plan_energy,
    get_contact_rows,
    scale_plan,
)
from orbital_rebalancer.planning.routing.router import PackedTransfers, Router
from orbital_rebalancer.planning.routing.state import RoutingState, build_routing_state
from orbital_rebalancer.planning.scheduling.budget import compute_radio_energy
from orbital_rebalancer.planning.scheduling.epoch import (
    RoundDraft,
    TransferReservation,
    draft_control_epoch,
    omits_connected_satellites,
)
from orbital_rebalancer.planning.scheduling.links import SLOW_LINK_RATIO, get_links
from orbital_rebalancer.planning.scheduling.pricing import compute_surplus_energy
from orbital_rebalancer.planning.search.cost_model import LENGTH_RATIOS
from orbital_rebalancer.planning.search.strategy import Strategy
from orbital_rebalancer.planning.spending import compute_restoration_budget, compute_schedule_energy
from orbital_rebalancer.planning.supply import plan_supply
from orbital_rebalancer.planning.tuning import TUNING
from orbital_rebalancer.prediction.predictor import get_region_map
from orbital_rebalancer.records.schedule import PlannerInput
from orbital_rebalancer.records.transfers import OpenTransfers
from orbital_rebalancer.scenario.imports import is_import_path
from orbital_rebalancer.scenario.schema import Scenario

BUNDLE_DUTY = 0.5
"""Share of an epoch in which no tile leaves the leader, enters a standby or uses a slow link."""

BASELINE_ENERGY_SHARE = 0.1
"""Of its spare energy, what a satellite without a surplus spends on a built-in policy's moves."""

RESTORATION_DUTY = 0.1
"""Share of an epoch for which a satellite without a surplus still relays restorations."""
ESSENTIAL_BUDGET_SHARE = 0.5
"""Of the remaining budget, for one epoch's restorations if the training depends on them."""
MIN_INTERVAL_TILE_COUNT = 4


def _limit_requests(demand: Demand, max_counts: IntArray) -> Demand:
    """Return demand with at most max_counts[N, C] requested tiles, the most valuable ones."""
    limits = np.maximum(max_counts, 0)[..., None]
    counts = np.diff(np.minimum(demand.request_counts.cumsum(2), limits), prepend=0)
    return replace(demand, request_counts=counts)


def count_free_tiles(scenario: Scenario, world: World, snapshot: PlannerInput) -> IntArray:
    """Return the tiles that each satellite can store besides those that it owns."""
    capacities = np.minimum(world.storage_bytes / scenario.data.tile_bytes, 2**40)
    owned_counts = (snapshot.held_counts + snapshot.missing_counts).sum(1)
    if snapshot.retained_counts is not None:
        owned_counts += snapshot.retained_counts
    if snapshot.unrestorable_counts is not None:
        owned_counts += snapshot.unrestorable_counts
    return np.asarray(np.maximum(capacities.astype(np.int64) - owned_counts, 0))


class Redistributor:
    """A solve either blocks its epoch, or runs beside a round and is adopted by a later epoch."""

    def __init__(self, scenario: Scenario, world: World, strategy: Strategy) -> None:
        self._scenario, self._world = scenario, world
        self._strategy, self._budget = strategy, strategy.budget
        self.router = Router(world, scenario.data.tile_bytes)
        self.tile_s = self._budget.hop_s * scenario.data.tile_bytes / scenario.training.model_bytes

    def count_free_tiles(self, snapshot: PlannerInput) -> IntArray:
        return count_free_tiles(self._scenario, self._world, snapshot)

    def blocks_move(self, snapshot: PlannerInput, state: PlannerState, draft: RoundDraft) -> bool:
        """Return whether draft may be too short for its plan to reach the senders of a move."""
        return self._strategy.has_direct_move(
            snapshot.leader, state.decision
        ) or omits_connected_satellites(self._world, self._budget, snapshot, draft)

    def solve_beside_round(
        self,
        snapshot: PlannerInput,
        state: PlannerState,
        draft: RoundDraft,
        packed: PackedTransfers,
    ) -> SolvedFlows | None:
        """Return the flows that follow the adopted ones, if their solve is due."""
        planning_s = self._strategy.charge_planning(snapshot.leader is not None)
        epoch_s = draft.forest.deadline_s - snapshot.time_s
        start_s = snapshot.time_s + epoch_s * max(math.ceil(planning_s / epoch_s), 1)
        remaining = packed.remaining
        if start_s + epoch_s / 2 < (remaining.end_s if remaining.routes else state.next_solve_s):
            return None
        # Solve from the state that the flows already under way will leave.
        transfers = np.concatenate([packed.transfers, remaining.list_transfers()])
        levels_wh = snapshot.levels_wh - compute_radio_energy(self._world, packed.hops)
        levels_wh -= self.compute_plan_energy(remaining)
        snapshot = replace(apply_transfers(snapshot, transfers), levels_wh=levels_wh)
        return self.solve(snapshot, state, draft, start_s)

    def solve(
        self,
        snapshot: PlannerInput,
        state: PlannerState,
        draft: RoundDraft,
        start_s: float,
        interval_s: float | None = None,
    ) -> SolvedFlows | None:
        """Route the demand from start_s on, or return None without one. Back off if none moves."""
        if not self._strategy.may_move(state) or start_s + 1 >= self._world.contacts.end_s:
            return None
        wall_start_s = time.perf_counter()
        interval_s = interval_s or self._choose_interval(snapshot, draft)
        end_s = start_s + interval_s
        snapshot = apply_transfers(snapshot, snapshot.open_transfers.list_unsettled())
        snapshot = replace(snapshot, open_transfers=OpenTransfers())
        surplus_wh = compute_surplus_energy(
            self._world, self._budget, snapshot, state, self._scenario.training, end_s
        )
        budgets_wh, floor_count = surplus_wh, 0
        # The part of a demand that saves time may take energy from training.
        reason = state.decision.reason
        is_planned = self._strategy.get_policy_name(state.decision) == "planned"
        if reason and (
            is_planned
            or start_s < reason.time_s + reason.delivery_s + 2 * state.decision.outcome.round_s
        ):
            budgets_wh = self._budget.compute_spare_energy(snapshot, end_s).clip(0)
            if not is_planned and state.is_training and (2 * surplus_wh < budgets_wh).any():
                floor_count = int(state.decision.action.floor_count)
        if self.blocks_move(snapshot, state, draft):
            draft = draft_control_epoch(self._world, self._budget, snapshot, interval_s)
        routing = self._build_state(snapshot, draft, budgets_wh)
        routing = replace(routing, waits_for_contacts=not state.is_training)
        if not (hop_cost_s := self.router.estimate_hop_cost(routing)) and state.is_training:
            return None  # The epoch has no inter-satellite link.
        demand = self._strategy.compute_demand(
            snapshot, state, start_s - snapshot.time_s, hop_cost_s
        )
        min_wh = 0.0
        if demand.is_mandatory and self._scenario.planner.policy != "planned":
            min_wh = self._compute_mandatory_budget(snapshot, interval_s)
            budgets_wh = np.maximum(budgets_wh, self._compute_mandatory_energy(snapshot, end_s))
            routing = self._build_state(snapshot, draft, budgets_wh)
            routing = replace(routing, waits_for_contacts=not state.is_training)
        if floor_count:
            demand = _limit_requests(demand, floor_count - snapshot.held_counts)
        elif is_planned:
            demand = _limit_requests(
                demand, self._count_drawn_tiles(snapshot, state, draft, demand)
            )
        plan = self.router.solve(demand, routing, start_s, end_s)
        plan = self._fit_energy_budget(plan, snapshot, state, min_wh)
        if plan.is_empty:
            self._back_off(snapshot, state, start_s, interval_s)
        else:
            state.backoff_count = state.next_solve_s = 0.0
        if demand.is_empty:
            return None
        wall_s, is_in_orbit = time.perf_counter() - wall_start_s, snapshot.leader is not None
        ready_s = snapshot.time_s + self._strategy.charge_planning(is_in_orbit, wall_s)
        is_displaced = np.minimum(self.compute_plan_energy(plan), budgets_wh) > surplus_wh
        displaced = tuple(np.flatnonzero(is_displaced).tolist())
        return SolvedFlows(plan.to_bytes(), snapshot.time_s, ready_s, displaced, demand.reason)

    def _back_off(
        self, snapshot: PlannerInput, state: PlannerState, start_s: float, interval_s: float
    ) -> None:
        """Set when a solve is due after an empty one for interval_s from start_s.

        The backoff follows the cost of a solve, not the length of an epoch. It ends, and starts
        anew, with the first contact between two satellites that were not connected at start_s.
        """
        state.backoff_count = min(
            max(2 * state.backoff_count, 1.0), TUNING.max_backoff_interval_count
        )
        planning_s = self._strategy.charge_planning(snapshot.leader is not None)
        unit_s = max(TUNING.interval_share * TUNING.slot_s, planning_s / TUNING.blocking_share)
        end_s = start_s + state.backoff_count * min(interval_s, unit_s)
        links, count = get_links(self._world, start_s, end_s), self._world.satellite_count
        links = links.select(links.is_crosslink(count))
        labels = label_components(links.select(links.start_s <= start_s), count)
        is_joining = labels[links.source] != labels[links.target]
        state.next_solve_s = float(links.start_s.min(initial=end_s, where=is_joining))
        if is_joining.any():
            state.backoff_count = 0.5  # The next one doubles it to a single unit.

    def _compute_mandatory_energy(self, snapshot: PlannerInput, end_s: float) -> FloatArray:
        """Return what a fixed policy's moves may spend by end_s, even if training could use it."""
        spare_wh = self._budget.compute_spare_energy(snapshot, end_s).clip(0)
        if self._has_user_policy():
            return np.asarray(spare_wh)
        energy = self._world.energy
        tile_wh = (energy.transmit_w + energy.receive_w) * self.tile_s / HOUR_S
        return np.asarray(np.maximum(BASELINE_ENERGY_SHARE * spare_wh, tile_wh).clip(max=spare_wh))

    def _compute_mandatory_budget(self, snapshot: PlannerInput, interval_s: float) -> float:
        """Return what a fixed policy gets of training.energy_budget_wh before the training.

        A built-in one gets a share at the start, and then that share of each interval's part.
        """
        training = self._scenario.training
        if self._has_user_policy() or not (budget_wh := training.energy_budget_wh):
            return math.inf
        first_wh = BASELINE_ENERGY_SHARE * budget_wh - snapshot.spent_wh
        return max(first_wh, BASELINE_ENERGY_SHARE * budget_wh * interval_s / training.horizon_s)

    def _has_user_policy(self) -> bool:
        policy = self._scenario.planner.policy
        return policy.startswith("table:") or is_import_path(policy)

    def _count_drawn_tiles(
        self, snapshot: PlannerInput, state: PlannerState, draft: RoundDraft, demand: Demand
    ) -> IntArray:
        """Return the further tiles[N, C] that the satellites will draw, if the job runs long."""
        decision, speeds = state.decision, self._world.tiles_per_s
        share = state.predict_remaining_share(self._scenario.training, snapshot.time_s)
        round_count = LENGTH_RATIOS[-1] * share * decision.outcome.round_count
        totals = decision.action.sample_total * speeds / np.median(speeds)
        if len(draft.training) and decision.action.trainer_share == 1:
            round_count *= len(draft.training) / len(draft.forest.members)  # They take turns.
        class_counts = np.count_nonzero(demand.request_counts.sum(2), axis=1).clip(1)
        counts = np.ceil(round_count * totals / class_counts).clip(1, 2**40).astype(np.int64)
        return np.asarray(counts[:, None] - snapshot.held_counts)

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
        later = replace(later, time_s=start_s)
        payload = self.route_supply(later, state, state.path.supply_s).to_bytes()
        planning_s = self._strategy.charge_planning(True, time.perf_counter() - wall_start_s)
        ready_s = snapshot.time_s + planning_s
        return SolvedFlows(payload, snapshot.time_s, ready_s, (), state.supply_reason)

    def route_supply(
        self, snapshot: PlannerInput, state: PlannerState, interval_s: float
    ) -> FlowPlan:
        """Return the routes of the carried tiles for interval_s from snapshot on."""
        world, tile_bits = self._world, 8 * self._scenario.data.tile_bytes
        forest = draft_control_epoch(world, self._budget, snapshot, interval_s).forest
        region_map = get_region_map(self._strategy.get_current_option(state).predictor)
        plan = plan_supply(world, snapshot, state.path, forest, tile_bits, region_map)
        return self._fit_energy_budget(plan, snapshot, state)

    def _choose_interval(self, snapshot: PlannerInput, draft: RoundDraft) -> float:
        # Short intervals follow the contacts, but a link's capacity is a whole number of tiles.
        slot_s, epoch_s = TUNING.slot_s, draft.forest.deadline_s - snapshot.time_s
        share = np.clip(MIN_INTERVAL_TILE_COUNT * self.tile_s / slot_s, TUNING.interval_share, 1)
        planning_s = self._strategy.charge_planning(snapshot.leader is not None)
        return epoch_s * max(round(share * slot_s / epoch_s), math.ceil(planning_s / epoch_s), 1)

    def _fit_energy_budget(
        self, plan: FlowPlan, snapshot: PlannerInput, state: PlannerState, min_wh: float = 0.0
    ) -> FlowPlan:
        """Scale plan down to what training leaves of training.energy_budget_wh, or to min_wh."""
        training_wh = state.predict_remaining_energy(self._scenario.training, snapshot.time_s)
        spare_wh = (self._scenario.training.energy_budget_wh or math.inf) - snapshot.spent_wh
        spare_wh -= state.decision.reserved_wh
        # The decided move may use the margin, since it was weighed against the budget.
        decided_wh = min(state.decision.outcome.transfer_wh, spare_wh - training_wh)
        min_wh = min(min_wh, spare_wh)
        spare_wh = max(spare_wh - TUNING.budget_margin * training_wh, decided_wh, 0)
        # If the move saves no time, training gets the remainders.
        tile_bytes, uses_remainders = self._scenario.data.tile_bytes, bool(state.decision.reason)
        uses_remainders |= min_wh > spare_wh
        return scale_plan(self._world, tile_bytes, plan, max(spare_wh, min_wh), uses_remainders)

    def pack(
        self, plan: FlowPlan, snapshot: PlannerInput, state: PlannerState, draft: RoundDraft
    ) -> PackedTransfers:
        """Fit the plan into the draft. Restorations get the surplus energy and little more."""
        if not snapshot.missing_counts.any():
            state.restoration_hop_counts = UNSET
        is_continuing = snapshot.open_transfers.is_incomplete.any()
        if plan.is_empty and not snapshot.missing_counts.any() and not is_continuing:
            return PackedTransfers(plan)
        world, budget, end_s = self._world, self._budget, draft.forest.deadline_s
        _, reserves_wh = budget.get_relay_reserves(end_s)
        budgets_wh = draft.margins_wh - reserves_wh - budget.compute_downlink_reserves(snapshot)
        if missing_count := snapshot.missing_counts.sum():
            radio_s = max(RESTORATION_DUTY * (end_s - snapshot.time_s), 2 * self.tile_s)
            minimum_wh = (world.energy.transmit_w + world.energy.receive_w) * radio_s / HOUR_S
            # If most tiles are lost, restorations are worth more than training on the others.
            if missing_count <= snapshot.held_counts.sum():
                surplus_wh = compute_surplus_energy(
                    world, budget, snapshot, state, self._scenario.training, end_s
                )
                allowed_wh = self.compute_plan_energy(plan) + np.maximum(surplus_wh, minimum_wh)
                budgets_wh = np.minimum(budgets_wh, allowed_wh)
            # Relaying can keep a satellite inside its relay reserve indefinitely.
            budgets_wh = np.maximum(budgets_wh, np.minimum(minimum_wh, draft.margins_wh))
        routing = self._build_state(snapshot, draft, budgets_wh)
        if missing_count and self._scenario.training.energy_budget_wh:
            routing = self._limit_restorations(routing, plan, snapshot, state, draft)
        packed = self.router.pack(plan, routing)
        self._note_dropped_restorations(snapshot, state, draft, packed)
        return packed

    def _note_dropped_restorations(
        self,
        snapshot: PlannerInput,
        state: PlannerState,
        draft: RoundDraft,
        packed: PackedTransfers,
    ) -> None:
        """If the plans of draft have rows for none of the restorations, let later ones add them."""
        count = self._world.satellite_count
        indices = np.flatnonzero(packed.transfers["source"] >= count)
        if not len(indices) or len(draft.build_schedule(snapshot, packed).transfers) > indices[0]:
            return
        hops = packed.hops[np.isin(packed.hops["transfer"], indices)]
        counts = np.maximum(count_satellite_hops(hops, count), self._get_restoration_hops(state))
        state.restoration_hop_counts = {
            int(node): int(counts[node]) for node in counts.nonzero()[0]
        }

    def _get_restoration_hops(self, state: PlannerState) -> IntArray:
        counts = np.zeros(self._world.satellite_count, np.int64)
        for satellite, count in (state.restoration_hop_counts or {}).items():
            counts[satellite] = count
        return counts

    def _limit_restorations(
        self,
        routing: RoutingState,
        plan: FlowPlan,
        snapshot: PlannerInput,
        state: PlannerState,
        draft: RoundDraft,
    ) -> RoutingState:
        """Allow only the routes on which all missing tiles would fit after draft and plan.

        If a class has lost nearly all tiles, the training depends on any that can be restored.
        """
        epoch = draft.build_schedule(snapshot, PackedTransfers(plan))
        spent_wh = snapshot.spent_wh + compute_schedule_energy(self._world.energy, epoch)
        later = replace(snapshot, spent_wh=spent_wh + float(self.compute_plan_energy(plan).sum()))
        if needs_restoration(self._scenario, snapshot):
            budget_wh = self._scenario.training.energy_budget_wh or math.inf
            max_wh = ESSENTIAL_BUDGET_SHARE * max(budget_wh - later.spent_wh, 0.0)
            return replace(routing, max_restoration_wh=max_wh)
        max_wh = self.compute_restoration_budget(later, state)
        return replace(routing, max_restored_tile_wh=max_wh / snapshot.missing_counts.sum())

    def compute_restoration_budget(self, snapshot: PlannerInput, state: PlannerState) -> float:
        """Return what the restoration of all missing tiles may spend while the job trains."""
        decision, training = state.decision, self._scenario.training
        predicted_wh = state.predict_remaining_energy(training, snapshot.time_s)
        return compute_restoration_budget(training, snapshot, predicted_wh + decision.reserved_wh)

    def reserve_resources(
        self, plan: FlowPlan, displaced_satellites: Sequence[int], snapshot: PlannerInput
    ) -> TransferReservation:
        """Return what the next round must leave to the plan."""
        count = self._world.satellite_count
        is_displaced = np.isin(np.arange(count), displaced_satellites)
        energy_wh = self.compute_plan_energy(plan) * is_displaced if displaced_satellites else 0.0
        paths = [route.contacts for route in plan.routes]
        paths += snapshot.open_transfers.routes.values()
        last_s = float(snapshot.open_transfers.hops["end_s"].max(initial=snapshot.time_s))
        rows = get_contact_rows(self._world, paths, max(plan.look_ahead_end_s, last_s))
        counts = count_satellite_hops(rows, count)
        if snapshot.leader is None and snapshot.missing_counts.any():
            counts += self._get_restoration_hops(decode_state(snapshot))
        return TransferReservation(energy_wh, counts, plan.bottlenecks)

    def compute_plan_energy(self, plan: FlowPlan) -> FloatArray:
        """Return the watt-hours that the plan's routes cost each satellite."""
        return compute_plan_energy(self._world, self._scenario.data.tile_bytes, plan)

    def _build_state(
        self, snapshot: PlannerInput, draft: RoundDraft, budgets_wh: FloatArray
    ) -> RoutingState:
        """Return what draft leaves, without time for the replicas and checkpoints of a lease."""
        free_counts = self.count_free_tiles(snapshot)
        state = build_routing_state(snapshot, draft.forest, free_counts, budgets_wh)
        if not (draft.standbys or (snapshot.leader is not None and snapshot.slow_rates)):
            return state
        contacts, start_s = self._world.contacts, snapshot.time_s
        end_s = start_s + BUNDLE_DUTY * (draft.forest.deadline_s - start_s)
        indices = contacts.get_overlapping(start_s, end_s)
        rows = contacts.rows[indices]
        is_used = (rows["source"] == snapshot.leader) | np.isin(rows["target"], draft.standbys)
        is_used &= bool(draft.standbys)
        # Tiles would leave a slow link no gap, and hold up the checkpoints that it relays.
        links = get_links(self._world, start_s, end_s, slow_rates=snapshot.slow_rates)
        is_used |= SLOW_LINK_RATIO * links.rate_bps < rows["rate_bps"]
        hops = np.zeros(is_used.sum(), state.reserved_hops.dtype)
        hops["contact"], hops["start_s"], hops["end_s"] = indices[is_used], start_s, end_s
        return replace(state, reserved_hops=np.concatenate((state.reserved_hops, hops)))
