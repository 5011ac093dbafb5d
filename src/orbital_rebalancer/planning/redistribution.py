"""Connects the policy and the router to an epoch's draft."""

import math
from collections.abc import Sequence
from itertools import chain
from typing import NamedTuple

import msgspec
import numpy as np

from orbital_rebalancer.base.arrays import BoolArray, FloatArray, IntArray, RecordArray
from orbital_rebalancer.constellation.income import HOUR_S
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.planning.demand import Demand, PlanningContext
from orbital_rebalancer.planning.planner_state import PlannerState
from orbital_rebalancer.planning.policies.balance import compute_balanced_counts
from orbital_rebalancer.planning.policies.no_transfer import NonePolicy
from orbital_rebalancer.planning.policies.registry import (
    build_policy,
    get_initial_counts,
    moves_before_training,
)
from orbital_rebalancer.planning.routing.flow_plan import FlowPlan
from orbital_rebalancer.planning.routing.router import PackedTransfers, Router
from orbital_rebalancer.planning.routing.state import RoutingState
from orbital_rebalancer.planning.scheduling.budget import EnergyBudget, sum_radio_energy
from orbital_rebalancer.planning.scheduling.epoch import RoundDraft, TransferReservation
from orbital_rebalancer.planning.scheduling.pricing import (
    RemainingWorkEstimate,
    price_transfer_energy,
)
from orbital_rebalancer.planning.snapshots import apply_transfers
from orbital_rebalancer.planning.strategy import StrategySelector
from orbital_rebalancer.planning.tuning import TUNING
from orbital_rebalancer.planning.valuation import (
    compute_transfer_allowance,
    limit_to_training_reserve,
)
from orbital_rebalancer.records.recipe import Recipe
from orbital_rebalancer.records.schedule import PlannerInput
from orbital_rebalancer.scenario.schema import Scenario

RESTORATION_DUTY = 0.1
"""Share of an epoch for which a satellite without a surplus still relays restorations."""


class FlowProblem(NamedTuple):
    """The arguments of Router.solve, and where its budgets exceed the surplus."""

    demand: Demand
    state: RoutingState
    start_s: float
    end_s: float
    displaces_training: BoolArray
    max_energy_wh: float = math.inf
    """What training.energy_budget_wh leaves for these flows."""


class Redistributor:
    """States flow problems, solves them and packs the result around a round."""

    def __init__(
        self,
        scenario: Scenario,
        world: World,
        selector: StrategySelector,
        budget: EnergyBudget,
        label_counts: IntArray,
        class_names: Sequence[str],
    ) -> None:
        self._scenario, self._world = scenario, world
        self._selector, self._budget = selector, budget
        satellite_names = world.node_names[: world.satellite_count]
        self.policy = build_policy(scenario, satellite_names, class_names, label_counts)
        self.router = Router(world, scenario.data.tile_bytes)
        self._capacities = np.minimum(world.storage_bytes / scenario.data.tile_bytes, 2**40)
        self.tile_s = selector.tile_s
        self.initial_counts = get_initial_counts(self.policy, label_counts)
        self.moves_before_training = moves_before_training(self.policy)

    def build_context(
        self,
        snapshot: PlannerInput,
        planner_state: PlannerState,
        remaining_work: RemainingWorkEstimate,
        delay_s: float,
        hop_cost_s: float,
    ) -> PlanningContext:
        """Return what a policy reads to decide on transfers that start after delay_s."""
        model = self._selector.build_model(
            snapshot, planner_state, remaining_work.round_s, remaining_work.remaining_s
        )
        # Skew favours small rounds, which hide the value of moving.
        strategy = model.choose_strategy(compute_balanced_counts(snapshot.held_counts))
        sample_totals = np.ceil(model.scale_sample_total(strategy.sample_total)).astype(np.int64)
        return PlanningContext(
            scenario=self._scenario,
            predictor=model.options[strategy.option_index].predictor,
            time_s=snapshot.time_s,
            round_count=snapshot.round_count,
            initial_counts=self.initial_counts,
            held_counts=snapshot.held_counts,
            sample_totals=sample_totals * ~snapshot.silent,
            round_s=remaining_work.round_s,
            remaining_s=remaining_work.remaining_s,
            arrival_s=delay_s + remaining_work.round_s,
            job_model=model,
            hop_cost_s=hop_cost_s,
        )

    def count_free_tiles(self, snapshot: PlannerInput) -> IntArray:
        """Return the tiles that each satellite can store besides those that it owns."""
        owned_counts = (snapshot.held_counts + snapshot.missing_counts).sum(1)
        if snapshot.retained_counts is not None:
            owned_counts += snapshot.retained_counts
        return np.asarray(np.maximum(self._capacities.astype(np.int64) - owned_counts, 0))

    def build_problem(
        self,
        snapshot: PlannerInput,
        planner_state: PlannerState,
        draft: RoundDraft,
        remaining_work: RemainingWorkEstimate,
        start_s: float,
        end_s: float,
    ) -> FlowProblem:
        """Ask the policy what should move in [start_s, end_s]."""
        snapshot = apply_transfers(snapshot, snapshot.open_transfers.list_unsettled())
        energy = price_transfer_energy(self._world, self._budget, snapshot, remaining_work, end_s)
        state = self._build_state(
            snapshot, draft, remaining_work, energy.budgets_wh, energy.prices_s_per_wh
        )
        no_demand = Demand.from_counts(snapshot.held_counts, 0, 0)
        if isinstance(self.policy, NonePolicy):
            return FlowProblem(no_demand, state, start_s, end_s, np.zeros_like(snapshot.silent))
        context = self.build_context(
            snapshot,
            planner_state,
            remaining_work,
            start_s - snapshot.time_s,
            self.router.estimate_hop_cost(state),
        )
        demand = self.policy.compute_demand(context)
        is_training = remaining_work.sample_total > 0
        if is_training and demand.is_mandatory and not demand.is_empty:
            demand, state = limit_to_training_reserve(demand, context, state, energy)
        if self.moves_before_training and (is_training or _is_balanced(demand, context)):
            demand = no_demand
        state = msgspec.structs.replace(state, waits_for_contacts=not is_training)
        return FlowProblem(
            demand,
            state,
            start_s,
            end_s,
            state.energy_budgets_wh > energy.surplus_wh,
            compute_transfer_allowance(context, demand),
        )

    def solve(self, problem: FlowProblem) -> FlowPlan:
        """Return the routes of problem, scaled down to its max_energy_wh."""
        plan = self.router.solve(problem.demand, problem.state, problem.start_s, problem.end_s)
        energy_wh = float(self.compute_plan_energy(plan).sum())
        if energy_wh <= problem.max_energy_wh:
            return plan
        share, replace = problem.max_energy_wh / energy_wh, msgspec.structs.replace
        routes = [replace(route, tile_count=int(share * route.tile_count)) for route in plan.routes]
        return replace(plan, routes=tuple(route for route in routes if route.tile_count))

    def pack(
        self,
        plan: FlowPlan,
        snapshot: PlannerInput,
        draft: RoundDraft,
        remaining_work: RemainingWorkEstimate,
    ) -> PackedTransfers:
        """Fit the plan into the draft. Restorations get the surplus energy and little more."""
        is_continuing = snapshot.open_transfers.is_incomplete.any()
        if plan.is_empty and not snapshot.missing_counts.any() and not is_continuing:
            return PackedTransfers(plan)
        budget, deadline_s = self._budget, draft.forest.deadline_s
        _, reserves_wh = budget.get_relay_reserves(deadline_s)
        # A satellite stays eligible only if it starts the next round with a batch's energy.
        reserves_wh += 2 * budget.leaf_wh + Recipe().batch_size * budget.sample_wh
        limits_wh = draft.margins_wh - reserves_wh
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
        state = self._build_state(
            snapshot, draft, remaining_work, budgets_wh, np.zeros_like(budgets_wh)
        )
        return self.router.pack(plan, state)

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
            reserved_hops=draft.hops,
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


def _is_balanced(demand: Demand, context: PlanningContext) -> bool:
    return bool(demand.request_counts.sum() <= TUNING.balance_tolerance * context.held_counts.sum())
