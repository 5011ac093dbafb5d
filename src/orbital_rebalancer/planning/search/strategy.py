"""Builds a job's searches, follows the leader's path, and states the demand of the policy."""

from collections.abc import Callable, Sequence
from functools import cache

import msgspec
import numpy as np

from orbital_rebalancer.base.arrays import IntArray
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.planning.demand import Demand, Policy, PolicyContext
from orbital_rebalancer.planning.forecast.snapshots import delay_snapshot
from orbital_rebalancer.planning.leadership.leader_path import LeaderPath
from orbital_rebalancer.planning.leadership.lease_planner import ORBIT_PLANNING_RATIO, LeaderPlanner
from orbital_rebalancer.planning.leadership.timeline import build_timeline
from orbital_rebalancer.planning.planner_state import PlannerState
from orbital_rebalancer.planning.policies.balance import compute_balanced_counts
from orbital_rebalancer.planning.policies.registry import (
    build_policy,
    get_initial_counts,
    read_table_counts,
)
from orbital_rebalancer.planning.scheduling.budget import BatteryAllocation
from orbital_rebalancer.planning.scheduling.candidates import RoundDemand
from orbital_rebalancer.planning.search.action_search import Search
from orbital_rebalancer.planning.search.actions import Action, Decision, TrainingOption
from orbital_rebalancer.planning.search.cohorts import Cohorts
from orbital_rebalancer.planning.search.cost_model import CostModel
from orbital_rebalancer.planning.tuning import TUNING
from orbital_rebalancer.prediction.calibration import JobProfile
from orbital_rebalancer.prediction.defaults import get_min_sample_count
from orbital_rebalancer.prediction.ground_training import estimate_ground_transfer
from orbital_rebalancer.prediction.predictor import bind_target, build_predictor
from orbital_rebalancer.records.recipe import Recipe, Stage
from orbital_rebalancer.records.schedule import PlannerInput
from orbital_rebalancer.scenario.imports import is_import_path
from orbital_rebalancer.scenario.planning_charge import compute_planning_charge, estimate_cpu_time
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.training.algorithms.registry import sends_one_gradient
from orbital_rebalancer.training.codecs.checkpoint import CHECKPOINT_SIZE_RATIO
from orbital_rebalancer.training.cost import RoundCost, compute_round_cost
from orbital_rebalancer.training.models.stages import adapt_recipe, list_stages
from orbital_rebalancer.training.recipes import list_recipes

BASELINE_POLICIES = "floor:100", "full"
"""The fixed policies that are among the candidates of "planned", besides "none"."""

MIN_SPAN_S = 30.0
STEADY_SPAN_S = 3000.0
"""Contacts are slow to generate, so a fleet that stays in reach this long is assumed to remain."""
MAX_SATELLITE_SECONDS = 8e6
MAX_SATELLITE_SLOT_COUNT = 80_000
"""Bounds on a timeline's span and slots, each times the satellites, and so on a search's time."""


def is_search_blocking(snapshot: PlannerInput, state: PlannerState, selects_orbit: bool) -> bool:
    """Return whether the ground waits for a search: it grants a lease, or starts to lead."""
    is_leading = state.decision.search_s is not None and not state.decision.action.is_in_orbit
    return snapshot.leader is None and (selects_orbit or not is_leading)


class Strategy:
    """What every decision of one job shares. No method modifies its arguments."""

    def __init__(
        self,
        scenario: Scenario,
        world: World,
        label_counts: IntArray,
        class_names: Sequence[str],
        profile: JobProfile,
        omits_frozen: bool = False,
        get_horizon_accuracy: Callable[[], float | None] = lambda: None,
    ) -> None:
        self.scenario, self._world = scenario, world
        self.budget = BatteryAllocation(world, scenario.training)
        self.leaders = LeaderPlanner(scenario, world, self.budget)
        satellite_names = world.node_names[: world.satellite_count]
        self._table_counts = read_table_counts(
            scenario, satellite_names, class_names, label_counts, profile.table_counts
        )
        self._policies = {
            name: build_policy(name, label_counts, self._table_counts)
            for name in (scenario.planner.policy, *BASELINE_POLICIES)
        }
        self.initial_counts = get_initial_counts(scenario, label_counts)
        targets = np.full_like(label_counts, 100), compute_balanced_counts(label_counts)
        self.baseline_targets = dict(zip(BASELINE_POLICIES, targets, strict=True))

        def build_option(recipe: Recipe, stage: Stage, omits_model: bool = False) -> TrainingOption:
            recipe = msgspec.structs.replace(
                adapt_recipe(recipe, stage), omits_frozen=self.omits_frozen, omits_model=omits_model
            )
            cost = compute_round_cost(recipe, profile.layout, scenario, world.median_tiles_per_s)
            ground_s = scenario.ground.round_overhead_s + cost.server_s
            demand = RoundDemand(cost, get_min_sample_count(recipe), ground_s)
            predictor = build_predictor(scenario, profile, recipe)
            return TrainingOption(recipe, bind_target(predictor, get_horizon_accuracy()), demand)

        layout = profile.layout
        self.omits_frozen = omits_frozen or bool(layout.preinstalled and layout.frozen)
        self._layout = layout
        self.max_span_s = MAX_SATELLITE_SECONDS / max(world.satellite_count, 100)
        ground_recipes, orbit_recipes = (
            {
                recipe.algorithm: recipe
                for recipe in list_recipes(scenario, layout, world, label_counts, is_in_orbit)
            }
            for is_in_orbit in (False, True)
        )
        self._algorithms = set(ground_recipes), set(orbit_recipes)
        self.stages = list_stages(scenario, layout)
        # Only the ground has all candidates, and an option_index names one algorithm for both.
        recipes = [*ground_recipes.values()], [*(ground_recipes | orbit_recipes).values()]

        @cache  # A job with captures builds a Strategy for every epoch, which needs few options.
        def list_options(stage: Stage, is_in_orbit: bool) -> list[TrainingOption]:
            return [build_option(recipe, stage) for recipe in recipes[is_in_orbit]]

        @cache
        def list_first_options(is_in_orbit: bool) -> list[TrainingOption]:
            options = list_options(self.stages[0], is_in_orbit)
            return [build_option(option.recipe, self.stages[0], True) for option in options]

        self._list_options, self._list_first_options = list_options, list_first_options
        self._is_preinstalled = layout.preinstalled is not None
        build_predictor(scenario, profile, recipes[False][0])  # This refuses a bad predictor.

    def get_option(self, action: Action, stage: Stage = Stage.WHOLE) -> TrainingOption:
        return self._list_options(stage, action.is_in_orbit)[action.option_index]

    def _get_search_options(self, state: PlannerState, is_in_orbit: bool) -> list[TrainingOption]:
        """Return the options of the present stage. Stage.HEAD has one round, so it is skipped."""
        stage = state.stage_progress.stage
        return self._list_options(self.stages[1] if stage is Stage.HEAD else stage, is_in_orbit)

    def omits_model(self, state: PlannerState) -> bool:
        """Return whether the next round is the one that starts from the preinstalled weights."""
        is_first = state.stage_progress.stage is self.stages[0] and not state.progress.round_count
        return is_first and self._is_preinstalled

    def get_current_option(self, state: PlannerState) -> TrainingOption:
        """Return the option of the next round: that of the decision, in the present stage."""
        action, stage = state.decision.action, state.stage_progress.stage
        if self.omits_model(state):
            return self._list_first_options(action.is_in_orbit)[action.option_index]
        return self.get_option(action, stage)

    def list_stage_costs(self, state: PlannerState) -> list[RoundCost]:
        """Return the decision's cost in the present stage and in each later one."""
        stages = self.stages[self.stages.index(state.stage_progress.stage) :]
        return [self.get_option(state.decision.action, stage).demand.cost for stage in stages]

    def charge_planning(
        self, is_in_orbit: bool, measured_s: float | None = None, is_search: bool = False
    ) -> float:
        """Return the mission time of a solve or search that took measured_s, or is still ahead."""
        charge = compute_planning_charge(self.scenario.planner, self.initial_counts.size)
        search_s, solve_s = charge or estimate_cpu_time(self.initial_counts.size)
        planning_s = search_s if is_search else solve_s
        planning_s = planning_s if charge or measured_s is None else measured_s
        return planning_s * (ORBIT_PLANNING_RATIO if is_in_orbit else 1)

    def charge_search(self, state: PlannerState, is_in_orbit: bool) -> float:
        """Return the mission time of the last search."""
        return self.charge_planning(is_in_orbit, state.search_wall_s or 0.0, True)

    def compute_ready_time(self, snapshot: PlannerInput, state: PlannerState) -> float:
        """Return when the leader can first act on state.decision."""
        if snapshot.leader is not None or state.decision.search_s is None:
            return snapshot.time_s
        return max(state.decision.search_s + self.charge_search(state, False), snapshot.time_s)

    def list_aggregators(self, snapshot: PlannerInput, state: PlannerState) -> list[bool]:
        """Return the values of Action.is_in_orbit that a decision at snapshot can have."""
        aggregator = "ground" if state.decision.ends_lease else self.scenario.training.aggregator
        aggregator = aggregator if snapshot.leader is None else "orbit"
        return {"ground": [False], "orbit": [True], "auto": [False, True]}[aggregator]

    def build_search(
        self,
        snapshot: PlannerInput,
        state: PlannerState,
        time_s: float,
        has_path: bool = False,
        choices: list[bool] | None = None,
    ) -> Search:
        """Return a search whose timeline covers time_s and the job on ideal data, if affordable.

        Unless has_path, state.path is updated first. choices replaces list_aggregators.
        """
        choices = choices or self.list_aggregators(snapshot, state)
        if True in choices and not has_path:
            state = msgspec.structs.replace(state, path=self.update_path(snapshot, state))
        max_span_s = self.max_span_s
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
        is_open = not (snapshot.round_count or (is_in_orbit and state.path.carried_tile_count))
        current, remaining = state.decision.action.option_index, state.remaining_progress
        # One aggregator falls back only to earlier, more robust options, so it never alternates.
        is_running = snapshot.round_count and is_in_orbit == (snapshot.leader is not None)
        restart = TUNING.restart_progress * min(state.progress.progress, 1)
        kept, switched = remaining + restart * (not is_running), min(remaining, 1) + restart
        remaining_progress = {
            index: kept if index == current else switched
            for index, (recipe, _, _) in enumerate(self._get_search_options(state, is_in_orbit))
            if recipe.algorithm in self._algorithms[is_in_orbit]
            if is_open or index == current or sends_one_gradient(recipe.algorithm)
            if index <= current or not is_running
        }
        action = state.decision.action
        is_continued = is_running and action.is_in_orbit == is_in_orbit and not action.is_direct
        is_continued = is_continued and state.path.rules == state.decision.path_rules
        is_blocking = is_search_blocking(snapshot, state, is_in_orbit)
        return CostModel(
            scenario=self.scenario,
            world=world,
            budget=self.budget,
            snapshot=snapshot,
            initial_counts=self.initial_counts,
            cohorts=Cohorts(timeline, state.path if is_in_orbit else None, False),
            options=self._get_search_options(state, is_in_orbit),
            remaining_progress=remaining_progress,
            missed_progress=state.missed_progress,
            fixed_targets=dict(self.baseline_targets),
            planning_s=self.charge_planning(is_in_orbit),
            search_delay_s=is_blocking * self.charge_planning(False, None, True),
            overrun=state.overrun,
            min_turnover=state.decision.turnover if is_continued else 1.0,
        )

    def has_direct_move(self, leader: int | None, decision: Decision) -> bool:
        """Return whether leader trains alone to save energy, and awaits its absent classes."""
        training = self.scenario.training
        if leader is None or decision.reason is None or not decision.action.is_direct:
            return False
        return (
            self.get_policy_name(decision) == "planned"
            and bool(decision.is_budget_binding)
            and training.min_participation == "auto"
            and not self.initial_counts[leader, self.initial_counts.any(0)].all()
            and self.budget.get_direct_budget(False) is self.budget  # The mesh is not slow.
        )

    def count_granted_model_bits(self, snapshot: PlannerInput, state: PlannerState) -> float:
        """Return the size of the model in a new lease. The holder may have the initial one."""
        if snapshot.has_kept_model:
            return 0.0
        size_ratio = self._layout.needs_uplink or CHECKPOINT_SIZE_RATIO * (snapshot.round_count > 0)
        size_ratio *= self.get_current_option(state).demand.cost.model_share
        segments = self._layout.list_uplinked_segments(snapshot.round_count)
        size_ratio += sum(segment.size for segment in segments) / self._layout.size
        return size_ratio * 8 * self.scenario.training.model_bytes

    def get_policy_name(self, decision: Decision) -> str:
        return decision.policy or self.scenario.planner.policy

    def get_policy(self, decision: Decision) -> Policy | None:
        """Return the policy that fixes the demand under decision, if any."""
        return self._policies[self.get_policy_name(decision)]

    def may_move(self, state: PlannerState) -> bool:
        """Return whether compute_demand can be other than empty."""
        has_carried_tiles = state.decision.action.is_in_orbit and state.path.carried_tile_count
        return bool(
            self.get_policy(state.decision) or (state.decision.reason and not has_carried_tiles)
        )

    def compute_demand(
        self, snapshot: PlannerInput, state: PlannerState, delay_s: float, hop_cost_s: float
    ) -> Demand:
        """Return the tiles that should start to move after delay_s."""
        world, decision, start_s = self._world, state.decision, snapshot.time_s
        training = self.scenario.training
        remaining_s = min(state.predict_remaining_time(training, start_s), training.horizon_s)
        span_s = min(max(TUNING.span_ratio * remaining_s, MIN_SPAN_S), TUNING.supply_lookahead_s)
        policy = self.get_policy(decision)
        if policy and not is_import_path(self.scenario.planner.policy):
            span_s = MIN_SPAN_S  # A built-in fixed policy reads no contacts.
        model = self.build_model(snapshot, state, snapshot.leader is not None, span_s)
        if policy is None:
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
            scenario=self.scenario,
            predictor=self.get_option(decision.ideal_action).predictor,
            time_s=start_s,
            round_count=snapshot.round_count,
            initial_counts=self.initial_counts.copy(),
            held_counts=snapshot.held_counts.copy(),
            sample_totals=sample_totals * ~snapshot.silent,
            round_s=round_s,
            remaining_s=min(unmoved_ratio * remaining_s, self.scenario.training.horizon_s),
            arrival_s=delay_s + round_s,
            hop_cost_s=hop_cost_s,
            leader=snapshot.leader,
            contacts=world.contacts.rows.take(contact_indices),
            cohort_shares=model.cohorts.measure_presence(start_s, span_s),
            levels_wh=snapshot.levels_wh.copy(),
            spare_wh=self.budget.compute_spare_energy(snapshot, start_s),
            tiles_per_s=world.tiles_per_s.copy(),
        )
        return policy(context)

    def _is_steady(self, snapshot: PlannerInput, state: PlannerState, choices: list[bool]) -> bool:
        models = (self.build_model(snapshot, state, key, STEADY_SPAN_S) for key in choices)
        return all(model.cohorts.is_member.mean() > TUNING.connected_share for model in models)

    def update_path(self, snapshot: PlannerInput, state: PlannerState) -> LeaderPath:
        """Return state.path if it still applies, and otherwise a new one with the same rules."""
        _, predictor, demand = self._get_search_options(state, True)[
            state.decision.action.option_index
        ]
        uplink_s = 0.0
        if snapshot.leader is None and (bits := self.count_granted_model_bits(snapshot, state)):
            world, start_s = self._world, snapshot.time_s
            uplink_s = estimate_ground_transfer(world, start_s, bits, is_uplink=True)
            end_s = min(world.contacts.end_s, world.energy.end_s)
            uplink_s = max(min(uplink_s, end_s - start_s - MIN_SPAN_S), 0)
            snapshot = delay_snapshot(snapshot, world, uplink_s)
        if state.path.rules.follows_table and self.may_follow_table(snapshot):
            assert self._table_counts is not None
            is_changed = (self._table_counts != snapshot.held_counts).any(1, keepdims=True)
            snapshot = msgspec.structs.replace(
                snapshot, held_counts=self._table_counts * is_changed
            )
        path = self.leaders.update_path(
            snapshot, state.path, predictor, demand, state.remaining_progress
        )
        return msgspec.structs.replace(path, uplink_s=uplink_s)

    def renew_path(self, snapshot: PlannerInput, state: PlannerState) -> LeaderPath:
        """Return update_path for a roll-out, in which no failure isolates the leader."""
        if snapshot.leader is None:
            return self.update_path(snapshot, state)
        _, predictor, demand = self._get_search_options(state, True)[
            state.decision.action.option_index
        ]
        path = self.leaders.renew_path(
            snapshot, state.path, predictor, demand, state.remaining_progress
        )
        return msgspec.structs.replace(path, uplink_s=0.0)

    def may_follow_table(self, snapshot: PlannerInput) -> bool:
        """Return whether the first leader could miss the satellites of a move table.

        Only the satellites in the leader's reach get transfers.
        """
        if self._table_counts is None or snapshot.leader is not None or snapshot.round_count:
            return False
        is_split = np.ptp(build_timeline(self._world, snapshot, 0.0, 1).labels) > 0
        return bool(is_split and (self._table_counts != snapshot.held_counts).any())
