"""Chooses the algorithm and the trainers for the current placement, and drafts their round."""

import math
from functools import cache

import msgspec
import numpy as np
from xxhash import xxh3_64_intdigest

from orbital_rebalancer.base.arrays import IntArray
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.planning.job_model import JobModel, TrainingOption
from orbital_rebalancer.planning.planner_state import SMOOTHING, PlannerState, TrainingChoice
from orbital_rebalancer.planning.policies.balance import compute_balanced_counts
from orbital_rebalancer.planning.reach import sample_reach
from orbital_rebalancer.planning.scheduling.budget import EnergyBudget, compute_radio_energy
from orbital_rebalancer.planning.scheduling.candidates import RoundDemand
from orbital_rebalancer.planning.scheduling.epoch import (
    LOOKAHEAD_ROUND_COUNT,
    MIN_LOOKAHEAD_S,
    RoundDraft,
    TransferReservation,
    draft_round,
)
from orbital_rebalancer.planning.tuning import TUNING
from orbital_rebalancer.prediction.calibration import JobProfile
from orbital_rebalancer.prediction.defaults import ONE_GRADIENT_ALGORITHMS, get_min_sample_count
from orbital_rebalancer.prediction.predictor import bind_held_counts, build_predictor
from orbital_rebalancer.prediction.progress import estimate_remaining_progress
from orbital_rebalancer.records.recipe import Recipe
from orbital_rebalancer.records.schedule import PlannerInput
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.training.cost import compute_round_cost
from orbital_rebalancer.training.recipes import list_recipes


class StrategySelector:
    """The methods update the choice and the measured overheads in the state that they are given."""

    def __init__(
        self,
        scenario: Scenario,
        world: World,
        profile: JobProfile,
        budget: EnergyBudget,
        label_counts: IntArray,
    ) -> None:
        self._training, self._world = scenario.training, world
        self._scenario, self._budget = scenario, budget
        self.recipes = list_recipes(scenario, profile.layout, world, label_counts)
        self.costs = [
            compute_round_cost(recipe, profile.layout, scenario) for recipe in self.recipes
        ]
        self.predictors = [build_predictor(scenario, profile, recipe) for recipe in self.recipes]
        self.demands = [
            RoundDemand(
                cost,
                get_min_sample_count(recipe),
                scenario.ground.round_overhead_s + cost.server_s,
            )
            for recipe, cost in zip(self.recipes, self.costs, strict=True)
        ]
        self._can_pool = [
            recipe.algorithm in ONE_GRADIENT_ALGORITHMS
            and self._training.sampler == "quota"
            and self._training.min_participation == "auto"
            for recipe in self.recipes
        ]
        tile_ratio = scenario.data.tile_bytes / scenario.training.model_bytes
        self.tile_s = budget.hop_s * tile_ratio
        self._tile_wh = float(np.median(budget.leaf_wh)) * tile_ratio

    def get_sampler(self, state: PlannerState, option_index: int) -> str:
        """Return the sampler of an option. A summed gradient depends only on the pooled samples."""
        is_pooled = state.has_transient_trainers is True and self._can_pool[option_index]
        return "pooled" if is_pooled else self._training.sampler

    def get_recipe(self, state: PlannerState) -> Recipe:
        """Return the recipe of the next round."""
        recipe = self.recipes[state.choice.option_index]
        if self.get_sampler(state, state.choice.option_index) != "pooled":
            return recipe
        weight = min(recipe.max_class_weight, TUNING.max_pooled_class_weight)
        return msgspec.structs.replace(recipe, max_class_weight=weight)

    def build_model(
        self, snapshot: PlannerInput, state: PlannerState, round_s: float, remaining_s: float
    ) -> JobModel:
        """Return the model of the job's next remaining_s, in rounds of about round_s."""
        overheads = state.overheads or ((0.0, 0.0),) * len(self.predictors)
        if state.has_transient_trainers is True:
            # A job that outlasts its prediction needs tiles for later contacts too.
            remaining_s = max(remaining_s, TUNING.min_lookahead_ratio * snapshot.time_s)
        return JobModel(
            training=self._training,
            options=[
                TrainingOption(
                    recipe.algorithm,
                    predictor,
                    *overhead,
                    demand.min_sample_count,
                    demand.cost.sample_cost,
                    demand.cost.fixed_sample_cost,
                    self.get_sampler(state, index) == "pooled",
                )
                for index, (recipe, predictor, demand, overhead) in enumerate(
                    zip(self.recipes, self.predictors, self.demands, overheads, strict=True)
                )
            ],
            current_index=state.trained_index,
            switch_count=state.switch_count,
            reach=sample_reach(self._world, self._budget, snapshot, round_s, remaining_s),
            tiles_per_s=self._world.tiles_per_s,
            sample_wh=self._budget.sample_wh,
            remaining_share=estimate_remaining_progress(self.predictors[0], state.progress).median,
            remaining_wh=(self._training.energy_budget_wh or math.inf) - snapshot.spent_wh,
            tile_s=self.tile_s,
            tile_wh=self._tile_wh,
            has_transient_trainers=state.has_transient_trainers is True,
        )

    def draft_round(
        self, snapshot: PlannerInput, state: PlannerState, reservation: TransferReservation
    ) -> RoundDraft | None:
        """Return the best affordable round, or None."""

        @cache
        def draft_choice(choice: TrainingChoice) -> RoundDraft | None:
            return self._draft_choice(snapshot, state, choice, reservation)

        round_s, round_count = state.mean_round_s, state.get_expected_rounds()
        if state.trained_index is None:
            drafts = [draft_choice(TrainingChoice(index)) for index in range(len(self.predictors))]
            if not any(drafts):
                return None
            state.overheads = tuple(self._measure_overhead(snapshot, draft) for draft in drafts)
            round_s, round_count = min(
                (
                    (draft.forest.deadline_s - snapshot.time_s, draft.predicted_rounds)
                    for draft in drafts
                    if draft
                ),
                key=math.prod,
            )
        counts_hash = xxh3_64_intdigest(snapshot.held_counts.tobytes())
        if (
            counts_hash != state.reviewed_counts_hash
            or state.progress.progress >= state.next_review_progress
            or state.choice != TrainingChoice(state.choice.option_index)
        ):
            draft_inputs = state.turnover, state.has_transient_trainers
            self._review_choice(snapshot, state, round_s, round_count)
            state.reviewed_counts_hash = counts_hash
            if (state.turnover, state.has_transient_trainers) != draft_inputs:
                draft_choice.cache_clear()
        draft = draft_choice(state.choice) or draft_choice(
            TrainingChoice(state.choice.option_index)
        )
        return None if draft and self._is_harmful(snapshot, state, draft) else draft

    def record_round(self, snapshot: PlannerInput, state: PlannerState, draft: RoundDraft) -> None:
        """Scale every option's overhead as that of the drafted option has changed."""
        if len(draft.training) == 0:
            return
        state.switch_count += state.trained_index not in (None, state.choice.option_index)
        state.trained_index = state.choice.option_index
        ratios = np.divide(
            self._measure_overhead(snapshot, draft), state.overheads[state.trained_index]
        )
        # A round that waited for a contact says little about the next one.
        time_ratio, energy_ratio = np.minimum(ratios, ratios**SMOOTHING).tolist()
        state.overheads = tuple(
            (overhead_s * time_ratio, trainer_wh * energy_ratio)
            for overhead_s, trainer_wh in state.overheads
        )

    def _is_harmful(self, snapshot: PlannerInput, state: PlannerState, draft: RoundDraft) -> bool:
        """Return whether the round would undo progress, and better contacts are about to open."""
        return (
            self._training.min_participation == "auto"
            and state.has_changing_contacts
            and state.progress.progress > TUNING.min_losable_progress
            and draft.predicted_rounds > TUNING.max_rounds_ratio * state.typical_round_count
            and snapshot.time_s - state.busy_until_s < self._training.max_contact_wait_s
        )

    def _review_choice(
        self, snapshot: PlannerInput, state: PlannerState, round_s: float, round_count: float
    ) -> None:
        share = estimate_remaining_progress(self.predictors[0], state.progress).median
        model = self.build_model(snapshot, state, round_s, share * round_count * round_s)
        is_transient = model.reach.has_transient_trainers(snapshot.held_counts.shape[1])
        if is_transient and any(self._can_pool) and not model.has_transient_trainers:
            state.has_transient_trainers = True
            model = self.build_model(snapshot, state, round_s, share * round_count * round_s)
        if model.has_transient_trainers:
            # The classes in reach change too often to select among one-gradient algorithms.
            balanced = model.choose_strategy(compute_balanced_counts(snapshot.held_counts))
            if model.options[balanced.option_index].is_pooled:
                model = model.restrict_options({balanced.option_index})
        strategy = model.choose_strategy(snapshot.held_counts)
        excluded = np.flatnonzero(~model.select_trainers(snapshot.held_counts, strategy))
        state.choice = TrainingChoice(
            strategy.option_index,
            tuple(excluded.tolist()),
            round(strategy.sample_total) if self._training.energy_budget_wh else None,
        )
        state.turnover = model.reach.turnover
        state.typical_round_count, state.typical_time_s = strategy.round_count, strategy.time_s
        progress = state.progress.progress
        state.next_review_progress = progress + TUNING.review_share * max(progress, 1)

    def _draft_choice(
        self,
        snapshot: PlannerInput,
        state: PlannerState,
        choice: TrainingChoice,
        reservation: TransferReservation,
    ) -> RoundDraft | None:
        held_counts, training = snapshot.held_counts.copy(), self._training
        held_counts[list(choice.excluded_satellites)] = 0
        if choice.max_sample_total is not None:
            training = msgspec.structs.replace(
                training, max_samples_per_round=choice.max_sample_total
            )
        sampler = self.get_sampler(state, choice.option_index)
        training = msgspec.structs.replace(training, sampler=sampler)
        predictor = bind_held_counts(
            self.predictors[choice.option_index], held_counts * state.turnover
        )

        def draft_within(max_wait_s: float) -> RoundDraft | None:
            settings = msgspec.structs.replace(training, max_contact_wait_s=max_wait_s)
            return draft_round(
                msgspec.structs.replace(self._scenario, training=settings),
                self._world,
                predictor,
                self._budget,
                msgspec.structs.replace(snapshot, held_counts=held_counts),
                self.demands[choice.option_index]._replace(
                    end_s=state.path.get_latest_deadline(snapshot.leader, snapshot.time_s)
                ),
                state.round_s if choice.option_index == state.trained_index else 0.0,
                reservation,
            )

        draft = draft_within(training.max_contact_wait_s)
        usual_s = state.overheads[choice.option_index][0] if state.trained_index is not None else 0
        prompt_s = max(LOOKAHEAD_ROUND_COUNT * usual_s, MIN_LOOKAHEAD_S)
        if (
            draft is None
            or training.min_participation != "auto"
            or min(self._measure_overhead(snapshot, draft)[0], training.max_contact_wait_s)
            <= prompt_s
        ):
            return draft
        if draft.hops["start_s"].min() > snapshot.time_s + prompt_s:
            return None  # An idle epoch waits for the uplink, so that the round stays short.
        # The round waits for missing classes, which pays only if prompt rounds stay as poor.
        time_s = (draft.forest.deadline_s - snapshot.time_s) * draft.predicted_rounds
        return draft if time_s < state.typical_time_s else draft_within(prompt_s) or draft

    def _measure_overhead(
        self, snapshot: PlannerInput, draft: RoundDraft | None
    ) -> tuple[float, float]:
        """Return the round's time without its training, and its radio energy per trainer."""
        if draft is None:
            return math.inf, math.inf
        rows = draft.training
        training_s = np.average(
            rows["end_s"] - rows["start_s"], weights=draft.sample_totals[rows["satellite"]]
        )
        overhead_s = draft.forest.deadline_s - snapshot.time_s - float(training_s)
        radio_wh = float(compute_radio_energy(self._world, draft.hops).sum())
        return max(overhead_s, 1e-9), max(radio_wh / len(rows), 1e-18)
