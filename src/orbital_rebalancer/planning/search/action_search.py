"""The search over the recipe, trainers, round size and move, on the cost model's estimates."""

import math
from collections.abc import Callable, Iterable, Iterator, Mapping
from functools import cache, cached_property

import numpy as np
from msgspec.structs import replace

from orbital_rebalancer.base.arrays import IntArray
from orbital_rebalancer.planning.horizon import compute_executed_share
from orbital_rebalancer.planning.leadership.leader_path import PathRules
from orbital_rebalancer.planning.search.actions import Action, Decision, Outcome
from orbital_rebalancer.planning.search.cost_model import CARRIED_TILES, IDEAL, CostModel
from orbital_rebalancer.planning.tuning import TUNING
from orbital_rebalancer.records.move_reason import MoveReason
from orbital_rebalancer.scenario.schema import TrainingSettings
from orbital_rebalancer.training.algorithms.registry import sends_one_gradient

OVERSPENDING_EXPONENT = 20.0
"""Weight of the log of the excess over the energy budget, so that any affordable action wins."""


def _compute_budgeted_energy(outcome: Outcome, share: float = 1.0) -> float:
    """Return the watt-hours that the move and share of the rounds need, with the margin."""
    return TUNING.budget_margin * share * outcome.training_wh + outcome.transfer_wh + 1e-12


def compute_overspending_cost(
    training: TrainingSettings, energy_wh: float, transfer_wh: float, budget_wh: float
) -> float:
    """Return the addition to the log of the time if energy_wh exceeds budget_wh.

    energy_wh includes transfer_wh. With a fixed duration it is the energy until the horizon, and
    the job delivers the share of its rounds that the rest of the budget pays for.
    """
    if training.has_fixed_duration:
        return math.log(max((energy_wh - transfer_wh) / max(budget_wh - transfer_wh, 1e-12), 1))
    return OVERSPENDING_EXPONENT * math.log(max(energy_wh / max(budget_wh, 1e-12), 1))


class Search:
    """Branch and bound: no move makes an aggregator and recipe faster than ideal data would."""

    def __init__(self, models: Mapping[bool, CostModel]) -> None:
        """models has the allowed values of Action.is_in_orbit as its keys."""
        self.models, model = dict(models), next(iter(models.values()))
        self._training, self._options = model.scenario.training, model.options
        self._remaining_wh = (self._training.energy_budget_wh or math.inf) - model.snapshot.spent_wh
        self._start_s = model.snapshot.time_s
        self._has_moved = not np.array_equal(model.snapshot.held_counts, model.initial_counts)
        self.predict_outcome: Callable[[Action], Outcome] = cache(
            lambda action: self._get_model(action).predict_outcome(action)
        )

    def select(self, is_in_orbit: bool) -> "Search":
        """Return the search for one aggregator. It shares the outcomes that are known so far."""
        search = Search({is_in_orbit: self.models[is_in_orbit]})
        search.predict_outcome = self.predict_outcome
        return search

    def reduce_budget(self, outcome: Outcome, overspending_cost: float) -> "Search":
        """Return the search whose budget corrects the error of outcome, which has that cost."""
        search = Search(self.models)
        search.predict_outcome = self.predict_outcome
        exponent = 1.0 if self._training.has_fixed_duration else OVERSPENDING_EXPONENT
        budget_wh = self._compute_needed_energy(outcome) / math.exp(overspending_cost / exponent)
        search._remaining_wh = min(budget_wh, self._remaining_wh)
        return search

    def _compute_needed_energy(self, outcome: Outcome) -> float:
        if not self._training.has_fixed_duration:
            return _compute_budgeted_energy(outcome)
        share = compute_executed_share(self._training, self._start_s, outcome.time_s)
        return _compute_budgeted_energy(outcome, share)

    @cached_property
    def ideal_actions(self) -> list[Action]:
        """The best action of each branch on ideal data, the best one first."""
        return sorted(self._list_branches(len(self._options)), key=self.compute_cost)

    def estimate_ideal_time(self) -> float:
        """Return the time on ideal data, from only the first recipe of each aggregator."""
        return self.predict_outcome(min(self._list_branches(1), key=self.compute_cost)).time_s

    def compute_cost(self, action: Action) -> float:
        """Return what the planner minimizes: log time, with energy as a tie-break and a bound."""
        outcome = self.predict_outcome(action)
        energies_wh = self._compute_needed_energy(outcome), outcome.transfer_wh, self._remaining_wh
        return (
            math.log(outcome.expected_s)
            + compute_overspending_cost(self._training, *energies_wh)
            + TUNING.time_tolerance * math.log2(_compute_budgeted_energy(outcome))
            + TUNING.move_tolerance
            * math.log2(1 + 8 * outcome.tile_count / (outcome.sample_count + 1))
            + TUNING.local_step_tolerance * self._has_local_steps(action)
        )

    def decide(self, fixed_targets: Mapping[str, IntArray], may_plan_moves: bool) -> Decision:
        """Return the best action that moves nothing, towards a fixed target, or else to a floor."""
        for model in self.models.values():
            model.fixed_targets |= fixed_targets
        unmoved = best = self.ideal_actions[0]._replace(target_name=None)
        for ideal in self.ideal_actions:
            if self.compute_cost(ideal) <= self.compute_cost(unmoved):
                action = self._optimize_training(ideal._replace(target_name=None))
                unmoved = best = min(unmoved, action, key=self.compute_cost)
        for ideal in self.ideal_actions:
            if self.compute_cost(ideal) + TUNING.min_move_gain < self.compute_cost(best):
                starts = [ideal._replace(target_name=name) for name in fixed_targets]
                for name in [None] if may_plan_moves else fixed_targets:
                    starts += self._list_floors(ideal._replace(target_name=name))
                best = min(best, self._find_local_minimum(starts or [best]), key=self.compute_cost)
        gain = self.compute_cost(unmoved) - self.compute_cost(best)
        if may_plan_moves and not self._has_moved and gain < TUNING.min_move_gain:
            best = unmoved
        reason = self._explain_move(best, unmoved) if best != unmoved else None
        return self._build_decision(best, unmoved, reason)

    def decide_carried_tiles(self) -> Decision:
        """Return the action for tiles that travel with the leader, as if the data were ideal."""
        best = next(action for action in self.ideal_actions if not action.is_direct)
        decision = self._build_decision(best, best, None)
        return replace(
            decision, action=best._replace(target_name=CARRIED_TILES), unmoved_s=math.inf
        )

    def _build_decision(self, best: Action, unmoved: Action, reason: MoveReason | None) -> Decision:
        model = self.models[best.is_in_orbit]
        return Decision(
            best,
            self.predict_outcome(best),
            model.remaining_progress[best.option_index],
            self.ideal_actions[0],
            self.predict_outcome(self.ideal_actions[0]).time_s,
            self.predict_outcome(unmoved).time_s,
            self._get_model(best).turnover,
            reason,
            path_rules=model.cohorts.path.rules if model.cohorts.path else PathRules(),
        )

    def list_unmoved_actions(self, is_in_orbit: bool) -> list[Action]:
        """Return each recipe's best action without a move, the best one first."""
        ideals = [action for action in self.ideal_actions if action.is_in_orbit == is_in_orbit]
        actions = (self._optimize_training(action._replace(target_name=None)) for action in ideals)
        best: dict[int, Action] = {}
        for action in sorted(actions, key=self.compute_cost):
            best.setdefault(action.option_index, action)
        return [*best.values()]

    def _get_model(self, action: Action) -> CostModel:
        model = self.models[action.is_in_orbit]
        return model.direct if action.is_direct else model

    def _list_branches(self, option_count: int) -> Iterator[Action]:
        """Rounds avoid the mesh only if that can halve them."""
        for is_in_orbit, model in self.models.items():
            for index in [*model.remaining_progress][:option_count]:
                action = self._optimize_training(Action(is_in_orbit, index, target_name=IDEAL))
                yield action
                direct, round_s = (
                    action._replace(is_direct=True),
                    self.predict_outcome(action).round_s,
                )
                if (
                    self._may_avoid_mesh(round_s)
                    and 2 * self.predict_outcome(direct).round_s < round_s
                ):
                    yield self._optimize_training(direct)

    def _may_avoid_mesh(self, mesh_round_s: float) -> bool:
        """A numeric min_participation includes the mesh in reach, so a budget must cover that."""
        is_free = self._remaining_wh == math.inf or self._training.min_participation == "auto"
        return is_free or mesh_round_s > self._training.contact_wait_s

    def _optimize_training(self, action: Action) -> Action:
        """Return action with its best round size and trainers."""
        low, high = self._get_sample_range(action)
        totals = low * 8.0 ** np.arange(1 + math.log(high / low, 8) // 1)
        action = min(
            (action._replace(sample_total=x, trainer_share=1.0) for x in totals.tolist()),
            key=self.compute_cost,
        )
        # The cost has one minimum per group of similar satellites.
        shares = (1.0, 1 / 4, 1 / 32) if self._may_select_trainers(action) else (1.0,)
        return self._find_local_minimum(action._replace(trainer_share=share) for share in shares)

    def _list_floors(self, ideal: Action) -> Iterator[Action]:
        highest = min(self.models[ideal.is_in_orbit].max_floor_counts.max(), 4096)
        for floor_count in (4.0 ** np.arange(1, max(math.log(highest + 1, 4), 1) + 0.5)).tolist():
            for share in (1.0, 1 / 8) if self._may_select_trainers(ideal) else (1.0,):
                yield ideal._replace(floor_count=floor_count, trainer_share=share)

    def _find_local_minimum(self, starts: Iterable[Action]) -> Action:
        """Return the local minimum that is reached from the best of starts."""
        action = min(starts, key=self.compute_cost)
        while (
            best := min([action, *self._list_neighbors(action)], key=self.compute_cost)
        ) != action:
            action = best
        return action

    def _list_neighbors(self, action: Action) -> Iterator[Action]:
        low, high = self._get_sample_range(action)
        for ratio in 0.5, 2.0:
            total = low * 2 ** (round(2 * math.log2(action.sample_total / low * ratio**0.5)) / 2)
            if low <= total <= high:
                yield action._replace(sample_total=total)
            if self._may_select_trainers(action) and ratio * action.trainer_share <= 1:
                yield action._replace(trainer_share=ratio * action.trainer_share)
            if ratio * action.floor_count >= 1:
                yield action._replace(floor_count=ratio * action.floor_count)

    def _get_sample_range(self, action: Action) -> tuple[float, float]:
        """A round may outlast its samples, to wait for more satellites."""
        training, low = self._training, self._training.samples_per_round
        if low == "auto":
            low = self._options[action.option_index].demand.min_sample_count
        tiles_per_s = self.models[action.is_in_orbit].world.tiles_per_s.mean()
        waiting_total = float(2 * training.contact_wait_s * tiles_per_s)
        return low, max(low, training.max_samples_per_round, waiting_total)

    def _may_select_trainers(self, action: Action) -> bool:
        """A summed gradient never gains from fewer trainers, except in energy."""
        is_useful = self._has_local_steps(action) or self._remaining_wh < math.inf
        return is_useful and self._training.min_participation == "auto"

    def _has_local_steps(self, action: Action) -> bool:
        return not sends_one_gradient(self._options[action.option_index].recipe.algorithm)

    def _explain_move(self, action: Action, unmoved: Action) -> MoveReason:
        model, outcome = self.models[action.is_in_orbit], self.predict_outcome(action)
        unmoved_s = min(self.predict_outcome(unmoved).time_s, 1e9)
        energy_ratio = 1 + outcome.transfer_wh / (outcome.training_wh + 1e-12)
        targets = model.compute_targets(action, *model.cohorts.timeline.bounds_s[[0, -1]])
        return MoveReason(
            time_s=model.snapshot.time_s,
            floor_count=int(np.median(targets.max(0).clip(max=model.snapshot.held_counts.sum(0)))),
            receiver_count=outcome.receiver_count,
            tile_count=max(round(outcome.tile_count), 1),
            unmoved_algorithm=self._options[unmoved.option_index].recipe.algorithm,
            unmoved_remaining_s=unmoved_s,
            algorithm=self._options[action.option_index].recipe.algorithm,
            gain_s=unmoved_s - outcome.time_s,
            cost_s=outcome.time_s * TUNING.time_tolerance * math.log2(energy_ratio),
            energy_wh=outcome.transfer_wh,
            delivery_s=outcome.delivery_s,
        )
