"""Runs the search when a review is due, and states the demand of the policy that constrains it."""

import math
import time
from collections.abc import Sequence

import msgspec
import numpy as np

from orbital_rebalancer.base.arrays import IntArray
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.planning.actions import Action, Decision, Outcome, TrainingOption
from orbital_rebalancer.planning.cohorts import Cohorts
from orbital_rebalancer.planning.cost_model import LENGTH_RATIOS, CostModel, count_final_bits
from orbital_rebalancer.planning.demand import Demand, PolicyContext
from orbital_rebalancer.planning.leadership import ORBIT_PLANNING_RATIO, LeaderPlanner
from orbital_rebalancer.planning.planner_state import PlannerState
from orbital_rebalancer.planning.policies.balance import compute_balanced_counts
from orbital_rebalancer.planning.policies.registry import (
    build_policy,
    get_initial_counts,
    read_table_counts,
)
from orbital_rebalancer.planning.scheduling.budget import EnergyBudget
from orbital_rebalancer.planning.scheduling.candidates import RoundDemand
from orbital_rebalancer.planning.scheduling.links import label_components
from orbital_rebalancer.planning.search import Search
from orbital_rebalancer.planning.snapshots import delay_snapshot, estimate_arrival
from orbital_rebalancer.planning.supply import explain_supply
from orbital_rebalancer.planning.timeline import build_timeline
from orbital_rebalancer.planning.tuning import TUNING
from orbital_rebalancer.planning.verification import has_extrapolated_stock, verify_outcome
from orbital_rebalancer.prediction.calibration import JobProfile
from orbital_rebalancer.prediction.defaults import get_min_sample_count
from orbital_rebalancer.prediction.ground_training import estimate_ground_transfer
from orbital_rebalancer.prediction.predictor import build_predictor
from orbital_rebalancer.records.recipe import Recipe
from orbital_rebalancer.records.schedule import PlannerInput
from orbital_rebalancer.scenario.imports import is_import_path
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.training.algorithms.registry import sends_one_gradient
from orbital_rebalancer.training.checkpoint import CHECKPOINT_SIZE_RATIO
from orbital_rebalancer.training.cost import compute_round_cost
from orbital_rebalancer.training.recipes import list_recipes

MIN_SPAN_S = 30.0
STEADY_SPAN_S = 3000.0
"""Contacts are slow to generate, so a fleet that stays in reach this long is assumed to remain."""
MAX_SATELLITE_SECONDS = 8e6
MAX_SATELLITE_SLOT_COUNT = 80_000
"""Bounds on a timeline's span and slots, each times the satellites, and so on a search's time."""


def _sum_groups(labels: IntArray, counts: IntArray) -> IntArray:
    """Return, for each label, the sum of the rows of counts that have it."""
    sums = np.zeros((labels.max() + 1, counts.shape[1]), np.int64)
    np.add.at(sums, labels, counts)
    return sums


def _is_search_blocking(snapshot: PlannerInput, state: PlannerState, selects_orbit: bool) -> bool:
    """Return whether the ground waits for a search: it grants a lease, or starts to lead."""
    is_leading = state.decision.search_s is not None and not state.decision.action.is_in_orbit
    return snapshot.leader is None and (selects_orbit or not is_leading)


class Strategy:
    """The methods update the decision and the leader's path in the state that they are given."""

    def __init__(
        self,
        scenario: Scenario,
        world: World,
        label_counts: IntArray,
        class_names: Sequence[str],
        profile: JobProfile,
        omits_frozen: bool = False,
    ) -> None:
        self._scenario, self._world = scenario, world
        self.budget = EnergyBudget(world, scenario.training)
        self.leaders = LeaderPlanner(scenario, world, self.budget)
        satellite_names = world.node_names[: world.satellite_count]
        self._table_counts = read_table_counts(
            scenario, satellite_names, class_names, label_counts, profile.table_counts
        )
        self._policy = build_policy(scenario, label_counts, self._table_counts)
        self.initial_counts = get_initial_counts(scenario, label_counts)
        balanced_counts = compute_balanced_counts(label_counts)
        self._baselines = {"full": balanced_counts, "floor:100": np.full_like(label_counts, 100)}

        def build_option(recipe: Recipe) -> TrainingOption:
            recipe = msgspec.structs.replace(recipe, omits_frozen=omits_frozen)
            cost = compute_round_cost(recipe, profile.layout, scenario, world.median_tiles_per_s)
            ground_s = scenario.ground.round_overhead_s + cost.server_s
            demand = RoundDemand(cost, get_min_sample_count(recipe), ground_s)
            return TrainingOption(recipe, build_predictor(scenario, profile, recipe), demand)

        layout = profile.layout
        self._is_pretrained = layout.is_pretrained
        self._max_span_s = MAX_SATELLITE_SECONDS / max(world.satellite_count, 100)
        ground_options, orbit_options = (
            {
                recipe.algorithm: build_option(recipe)
                for recipe in list_recipes(scenario, layout, world, label_counts, is_in_orbit)
            }
            for is_in_orbit in (False, True)
        )
        self._algorithms = set(ground_options), set(orbit_options)
        # Only the ground has all candidates, and an option_index names one algorithm for both.
        self._options = [*ground_options.values()], [*(ground_options | orbit_options).values()]

    def get_option(self, action: Action) -> TrainingOption:
        return self._options[action.is_in_orbit][action.option_index]

    def charge_planning(self, is_in_orbit: bool, measured_s: float = 0.0) -> float:
        """Return the mission time of a search or solve that took measured_s of wall-clock time."""
        planning_s = self._scenario.planner.planning_s
        planning_s = measured_s if planning_s == "measured" else planning_s
        return planning_s * (ORBIT_PLANNING_RATIO if is_in_orbit else 1)

    def charge_search(self, state: PlannerState, is_in_orbit: bool) -> float:
        """Return the mission time of the last search."""
        return self.charge_planning(is_in_orbit, state.search_wall_s or 0.0)

    def review_decision(self, snapshot: PlannerInput, state: PlannerState) -> None:
        """Search if that is due. Until the result is ready, the last one applies if it can."""
        is_in_orbit, start_s = snapshot.leader is not None, snapshot.time_s
        if is_in_orbit:
            self._update_path(snapshot, state)
        is_due = start_s >= state.review_s or state.progress.progress >= state.review_progress
        if is_in_orbit != (state.pending_decision or state.decision).action.is_in_orbit or (
            is_due and not state.pending_decision
        ):
            started_s = time.perf_counter()
            decision, last = self.decide(snapshot, state), state.decision
            if self._scenario.planner.planning_s == "measured":
                state.search_wall_s = time.perf_counter() - started_s
            due_s = start_s + LENGTH_RATIOS[-1] * decision.outcome.time_s
            state.pending_decision = msgspec.structs.replace(
                decision,
                search_s=start_s,
                progress=state.progress.progress,
                due_s=last.due_s if is_in_orbit else due_s,
                ends_lease=last.ends_lease or self._is_lease_slow(snapshot, state),
            )
            is_deferred = not _is_search_blocking(snapshot, state, decision.action.is_in_orbit)
            state.review_s = start_s + is_deferred * self.charge_search(state, is_in_orbit)
        if state.pending_decision and state.review_s <= start_s:
            state.adopt_decision(state.pending_decision, start_s)
        if state.decision.action.is_in_orbit and state.path.stock_count and not state.supply_reason:
            self._review_stock(snapshot, state)

    def compute_ready_time(self, snapshot: PlannerInput, state: PlannerState) -> float:
        """Return when the leader can first act on state.decision."""
        if snapshot.leader is not None or state.decision.search_s is None:
            return snapshot.time_s
        return max(state.decision.search_s + self.charge_search(state, False), snapshot.time_s)

    def decide(self, snapshot: PlannerInput, state: PlannerState) -> Decision:
        """Return the best way to finish the job from snapshot."""
        return self._run_search(snapshot, state)[1]

    def predict_outcome(self, snapshot: PlannerInput, state: PlannerState) -> Outcome:
        """Return the verified rest of the job under the result of decide."""
        return self._verify_decision(state, *self._run_search(snapshot, state))

    def build_search(self, snapshot: PlannerInput, state: PlannerState, time_s: float) -> Search:
        """Return a search whose timeline covers time_s and the job on ideal data, if affordable."""
        aggregator = "ground" if state.decision.ends_lease else self._scenario.training.aggregator
        aggregator = aggregator if snapshot.leader is None else "orbit"
        choices = {"ground": [False], "orbit": [True], "auto": [False, True]}[aggregator]
        if True in choices:
            self._update_path(snapshot, state)
        max_span_s = self._max_span_s
        while True:
            span_s = min(max(TUNING.span_ratio * time_s, MIN_SPAN_S), max_span_s)
            if span_s > STEADY_SPAN_S and self._is_steady(snapshot, state, choices):
                span_s = max_span_s = STEADY_SPAN_S
            search = Search(
                {key: self.build_model(snapshot, state, key, span_s) for key in choices}
            )
            time_s = min(search.estimate_ideal_time(), 16 * span_s)
            if time_s <= span_s or span_s == max_span_s:
                return search

    def build_model(
        self, snapshot: PlannerInput, state: PlannerState, is_in_orbit: bool, span_s: float
    ) -> CostModel:
        """Return the cost model over the next span_s."""
        world = self._world
        span_s = max(min(span_s, world.energy.end_s - snapshot.time_s), 1e-3)
        slot_count = min(MAX_SATELLITE_SLOT_COUNT / world.satellite_count, span_s / 10)
        timeline = build_timeline(world, snapshot, span_s, max(int(slot_count), 4))
        # Local steps need every class on each trainer. Tiles that travel with the leader do not
        # provide that, and whatever slows one gradient a round slows local steps more.
        is_open = not (snapshot.round_count or (is_in_orbit and state.path.stock_count))
        current, remaining = state.decision.action.option_index, state.remaining_progress
        # One aggregator falls back only to earlier, more robust options, so it never alternates.
        is_running = snapshot.round_count and is_in_orbit == (snapshot.leader is not None)
        restart = TUNING.restart_progress * min(state.progress.progress, 1)
        kept, switched = remaining + restart * (not is_running), min(remaining, 1) + restart
        remaining_progress = {
            index: kept if index == current else switched
            for index, (recipe, _, _) in enumerate(self._options[is_in_orbit])
            if recipe.algorithm in self._algorithms[is_in_orbit]
            if is_open or index == current or sends_one_gradient(recipe.algorithm)
            if index <= current or not is_running
        }
        return CostModel(
            self._scenario,
            world,
            self.budget,
            snapshot,
            self.initial_counts,
            Cohorts(timeline, state.path if is_in_orbit else None, False),
            self._options[is_in_orbit],
            remaining_progress,
            state.missed_progress,
            dict(self._baselines),
            self.charge_planning(is_in_orbit),
            _is_search_blocking(snapshot, state, is_in_orbit) * self.charge_planning(False),
            state.overrun,
        )

    def has_direct_move(self, leader: int | None, decision: Decision) -> bool:
        """Return whether leader trains alone to save energy, and awaits its absent classes."""
        training = self._scenario.training
        if leader is None or decision.reason is None or not decision.action.is_direct:
            return False
        return (
            self._scenario.planner.policy == "planned"
            and bool(training.energy_budget_wh)
            and training.min_participation == "auto"
            and not self.initial_counts[leader, self.initial_counts.any(0)].all()
            and self.budget.get_direct_budget(False) is self.budget  # The mesh is not slow.
        )

    def count_granted_model_bits(self, snapshot: PlannerInput) -> float:
        """Return the size of the model in a new lease. An untrained one follows from the seed."""
        size_ratio = self._is_pretrained or CHECKPOINT_SIZE_RATIO * (snapshot.round_count > 0)
        return size_ratio * 8 * self._scenario.training.model_bytes

    def may_move(self, state: PlannerState) -> bool:
        """Return whether compute_demand can be other than empty."""
        has_stock = state.decision.action.is_in_orbit and state.path.stock_count
        return bool(self._policy or (state.decision.reason and not has_stock))

    def compute_demand(
        self, snapshot: PlannerInput, state: PlannerState, delay_s: float, hop_cost_s: float
    ) -> Demand:
        """Return the tiles that should start to move after delay_s."""
        world, decision, start_s = self._world, state.decision, snapshot.time_s
        remaining_s = min(state.predict_remaining_time(), self._scenario.training.horizon_s)
        span_s = min(max(TUNING.span_ratio * remaining_s, MIN_SPAN_S), TUNING.supply_lookahead_s)
        if self._policy and not is_import_path(self._scenario.planner.policy):
            span_s = MIN_SPAN_S  # A built-in fixed policy reads no contacts.
        model = self.build_model(snapshot, state, snapshot.leader is not None, span_s)
        if self._policy is None:
            if self.has_direct_move(snapshot.leader, decision):
                model = model.direct
            targets = model.compute_targets(decision.action, start_s, start_s)
            demand = Demand.from_targets(snapshot.held_counts, targets)
            return msgspec.structs.replace(demand, reason=decision.reason)
        round_s = state.round_s or decision.outcome.round_s
        sample_totals = model.count_samples(decision.ideal_action, 1.0).clip(1).astype(np.int64)
        contact_indices = world.contacts.get_overlapping(start_s, start_s + span_s)
        unmoved_ratio = decision.unmoved_s / decision.outcome.time_s if decision.reason else 1.0
        context = PolicyContext(
            scenario=self._scenario,
            predictor=self.get_option(decision.ideal_action).predictor,
            time_s=start_s,
            round_count=snapshot.round_count,
            initial_counts=self.initial_counts.copy(),
            held_counts=snapshot.held_counts.copy(),
            sample_totals=sample_totals * ~snapshot.silent,
            round_s=round_s,
            remaining_s=min(unmoved_ratio * remaining_s, self._scenario.training.horizon_s),
            arrival_s=delay_s + round_s,
            hop_cost_s=hop_cost_s,
            leader=snapshot.leader,
            contacts=world.contacts.rows.take(contact_indices),
            cohort_shares=model.cohorts.measure_presence(start_s, span_s),
            levels_wh=snapshot.levels_wh.copy(),
            spare_wh=self.budget.compute_spare_energy(snapshot, start_s),
            tiles_per_s=world.tiles_per_s.copy(),
        )
        return self._policy(context)

    def _run_search(self, snapshot: PlannerInput, state: PlannerState) -> tuple[Search, Decision]:
        """Search, and search again over a longer timeline if the result far outlasts the first.

        If verification delays the result, the other aggregator's is verified too, and may win.
        """
        time_s = state.predict_remaining_time() if state.review_s else 0.0
        search = self.build_search(snapshot, state, time_s)
        decision = self._constrain_search(snapshot, state, search)
        if decision.outcome.time_s > 2 * (time_s := max(time_s, decision.ideal_s)):
            search = self.build_search(snapshot, state, min(decision.outcome.time_s, 8 * time_s))
            decision = self._constrain_search(snapshot, state, search)
        if (key := not decision.action.is_in_orbit) not in search.models:
            return search, decision
        if (outcome := self._verify_decision(state, search, decision)) == decision.outcome:
            return search, decision
        other = self._constrain_search(snapshot, state, Search({key: search.models[key]}))
        other_outcome = self._verify_decision(state, search, other)
        cost = search.compute_aggregator_cost(decision.action, outcome)
        is_better = search.compute_aggregator_cost(other.action, other_outcome) < cost
        return search, other if is_better else decision

    def _verify_decision(self, state: PlannerState, search: Search, decision: Decision) -> Outcome:
        model = search.models[decision.action.is_in_orbit]
        if has_extrapolated_stock(model, decision):  # The search's timeline may end much sooner.
            span_s = min(TUNING.span_ratio * decision.outcome.time_s, self._max_span_s)
            model = self.build_model(model.snapshot, state, True, span_s)
        return verify_outcome(model, decision)

    def _constrain_search(
        self, snapshot: PlannerInput, state: PlannerState, search: Search
    ) -> Decision:
        if self._scenario.planner.policy == "planned":
            return search.decide(self._baselines, True)
        unmoved = search.decide({}, False)
        if self._policy is None:
            return unmoved
        preview = msgspec.structs.replace(state, decision=unmoved)
        demand = self.compute_demand(snapshot, preview, 0.0, 0.0)
        changes = demand.request_counts.sum(2) - demand.offer_counts.sum(2)
        return search.decide({"policy": np.maximum(snapshot.held_counts + changes, 0)}, False)

    def _is_lease_slow(self, snapshot: PlannerInput, state: PlannerState) -> bool:
        """Return whether the ground would beat an overdue lease's pace within the budget."""
        last, time_s, replace = state.decision, snapshot.time_s, msgspec.structs.replace
        world, is_auto = self._world, self._scenario.training.aggregator == "auto"
        if snapshot.leader is None or time_s < last.due_s or not is_auto:
            return False
        rate = (state.progress.progress - last.progress) / (time_s - (last.search_s or 0) + 1e-9)
        # A stall is assumed to last no longer than the job so far.
        limit_s = min(state.remaining_progress / max(rate, 1e-30), time_s)
        limit_s /= math.exp(TUNING.restart_tolerance)
        bits = count_final_bits(self._scenario)
        wait_s = estimate_arrival(world, snapshot, world.satellite_count, bits, limit_s) - time_s
        if wait_s >= min(limit_s, world.energy.end_s - time_s):
            return False
        later = delay_snapshot(replace(snapshot, leader=None), world, wait_s)
        ended = replace(state, decision=replace(last, ends_lease=True))
        ground = self.decide(later, ended).outcome
        fits_pass = ground.round_s <= self._scenario.training.contact_wait_s
        energy_wh = TUNING.budget_margin * ground.training_wh + ground.transfer_wh
        budget_wh = self._scenario.training.energy_budget_wh or math.inf
        fits_budget = snapshot.spent_wh + energy_wh <= budget_wh
        return bool(fits_pass and fits_budget and wait_s + ground.expected_s < limit_s)

    def _is_steady(self, snapshot: PlannerInput, state: PlannerState, choices: list[bool]) -> bool:
        models = (self.build_model(snapshot, state, key, STEADY_SPAN_S) for key in choices)
        return all(model.cohorts.is_member.mean() > TUNING.connected_share for model in models)

    def _update_path(self, snapshot: PlannerInput, state: PlannerState) -> None:
        index = state.decision.action.option_index
        _, predictor, demand = self._options[True][index]
        uplink_s = 0.0
        if snapshot.leader is None and (bits := self.count_granted_model_bits(snapshot)):
            world, start_s = self._world, snapshot.time_s
            uplink_s = estimate_ground_transfer(world, start_s, bits, is_uplink=True)
            end_s = min(world.contacts.end_s, world.energy.end_s)
            uplink_s = max(min(uplink_s, end_s - start_s - MIN_SPAN_S), 0)
            snapshot = delay_snapshot(snapshot, world, uplink_s)
        if snapshot.leader is None and not snapshot.round_count:
            snapshot = self._select_table_satellites(snapshot)
        path = self.leaders.update_path(
            snapshot, state.path, predictor, demand, state.remaining_progress
        )
        state.path = msgspec.structs.replace(path, uplink_s=uplink_s)

    def _select_table_satellites(self, snapshot: PlannerInput) -> PlannerInput:
        """In a split mesh, keep only the satellites of a move table, with their final counts.

        Only satellites in the leader's reach get transfers, so its first path must meet them. It
        does not if no part of the mesh would hold as many classes on them as some part already
        has, or if the next orbit's crosslinks cannot carry the table before the horizon.
        """
        if (counts := self._table_counts) is None:
            return snapshot
        is_changed = (counts != snapshot.held_counts).any(1)
        labels = build_timeline(self._world, snapshot, 0.0, 1).labels.ravel()
        if not is_changed.any() or not np.ptp(labels):
            return snapshot
        horizon_s = self._scenario.training.horizon_s
        later_labels = label_components(self._world, snapshot.time_s, max_end_s=horizon_s)
        if _sum_groups(later_labels, counts - snapshot.held_counts).any():
            return snapshot
        counts = counts * is_changed[:, None]
        later_count, present_count = (
            np.count_nonzero(_sum_groups(labels, item), axis=1).max()
            for item in (counts, snapshot.held_counts)
        )
        if later_count < present_count:
            return snapshot
        return msgspec.structs.replace(snapshot, held_counts=counts)

    def _review_stock(self, snapshot: PlannerInput, state: PlannerState) -> None:
        """Let tiles travel with the leader only if that beats the best action without a move."""
        decision = state.decision
        if state.path.finish_s > (decision.search_s or 0) + decision.unmoved_s:
            state.path = msgspec.structs.replace(state.path, stock_count=0.0, supply_s=0.0)
            return
        tile_ratio = self._scenario.data.tile_bytes / self._scenario.training.model_bytes
        tile_wh = float(self.budget.leaf_wh.mean()) * tile_ratio
        algorithm = self.get_option(decision.action).recipe.algorithm
        state.supply_reason = explain_supply(snapshot, state.path, algorithm, tile_wh)
