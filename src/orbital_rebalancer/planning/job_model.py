"""The time and energy of the rest of the job, for any placement of the tiles.

It compares algorithms, round sizes and trainer sets without scheduling them: a round takes its
algorithm's measured communication time plus its samples.
"""

import math
from collections import deque
from collections.abc import Callable, Container, Sequence
from dataclasses import dataclass, field, replace
from functools import cached_property, lru_cache
from typing import TYPE_CHECKING, NamedTuple, TypeAlias

import numpy as np

from orbital_rebalancer.base.arrays import BoolArray, FloatArray, IntArray
from orbital_rebalancer.planning.tuning import TUNING
from orbital_rebalancer.prediction.predictor import Predictor, bind_held_counts, bind_samples
from orbital_rebalancer.scenario.schema import TrainingSettings
from orbital_rebalancer.training.sampler import compute_expected_samples

if TYPE_CHECKING:
    from orbital_rebalancer.planning.reach import Reach

SAMPLE_RATIO = 2**0.5
"""Ratio of consecutive round sizes that are compared."""
EVENNESS_STEP_COUNT = 20
"""Satellites whose sample evenness, from 0 to 1, falls into the same step rank equally."""
RESTARTING_ALGORITHMS = ("soap", "local_soap")
RESTART_RATIO = 2.0
"""Their first steps are so large that they undo what another algorithm has learned."""
PRUNING_RATIO = 1.5
"""Another round size is not expected to make an option faster by this factor."""
OVERSPENDING_EXPONENT = 20.0
"""Weight of the log of the excess over the energy budget, so that any affordable plan wins."""

GridPoint: TypeAlias = tuple[int, int]


class TrainingOption(NamedTuple):
    """One recipe, as far as it affects the job's time and energy."""

    algorithm: str
    predictor: Predictor
    overhead_s: float
    """Duration of a round without its training. Infinite if no round can be scheduled."""
    trainer_wh: float
    """Radio energy of a round, per satellite that trains."""
    min_sample_total: int
    sample_cost: float = 1.0
    fixed_sample_cost: float = 0.0
    is_pooled: bool = False
    """Whether its rounds use the "pooled" sampler."""


class Strategy(NamedTuple):
    """How to train on one placement, and what a run from scratch would then take."""

    option_index: int
    sample_total: float
    trainer_share: float
    """Share of the satellites in reach that train: those with the most even samples."""
    round_count: float
    round_s: float
    round_wh: float

    @property
    def time_s(self) -> float:
        return self.round_count * self.round_s


class _Placement(NamedTuple):
    """held_counts[N, C], and the results that the searches on it share."""

    held_counts: FloatArray
    rankings: dict[float, tuple[FloatArray, FloatArray, IntArray]]
    """Per sample total: the expected samples, their row sums, and the satellites, best first."""
    strategies: dict[tuple[int, GridPoint], Strategy]
    """Per option index and grid point."""


@dataclass(frozen=True, kw_only=True, eq=False)
class JobModel:
    """The model at one snapshot."""

    training: TrainingSettings
    options: Sequence[TrainingOption]
    current_index: int | None
    """The option of the last round, if there was one."""
    switch_count: int
    reach: "Reach"
    tiles_per_s: FloatArray
    sample_wh: FloatArray
    remaining_share: float
    """Share of a run from scratch that remains."""
    remaining_wh: float
    """What training.energy_budget_wh leaves. Infinite without a budget."""
    tile_s: float
    tile_wh: float
    """Time and energy of one tile on a typical hop."""
    has_transient_trainers: bool = False
    _start_points: dict[int, GridPoint] = field(default_factory=dict)
    _placements: deque[_Placement] = field(default_factory=lambda: deque(maxlen=2))
    """The latest ones. Policies alternate between the actual and the balanced placement."""

    def compute_objective(self, time_s: float, energy_wh: float) -> float:
        """Return what the planner minimizes: log time, with energy as a tie-break and a bound."""
        log_energy = math.log(max(energy_wh, 1e-12))
        excess = max(log_energy - math.log(max(self.remaining_wh, 1e-12)), 0)
        energy_weight = TUNING.time_tolerance / math.log(2)
        return math.log(time_s) + energy_weight * log_energy + OVERSPENDING_EXPONENT * excess

    def count_remaining_rounds(self, strategy: Strategy) -> float:
        """Return the rounds to the target if strategy is used from the next round on."""
        is_switch = self.current_index not in (None, strategy.option_index)
        round_count = max(self.remaining_share * strategy.round_count, 1)
        return self.add_switch_cost(strategy, round_count) if is_switch else round_count

    def add_switch_cost(self, strategy: Strategy, round_count: float) -> float:
        """Return what round_count becomes if strategy follows another algorithm.

        Earlier switches make an advantage less likely to last.
        """
        if self.options[strategy.option_index].algorithm in RESTARTING_ALGORITHMS:
            round_count = RESTART_RATIO * max(round_count, strategy.round_count)
        share = TUNING.switch_share * TUNING.switch_share_ratio**self.switch_count
        switched_count = (1 + share) * round_count + TUNING.switch_round_count
        if self.switch_count or round_count >= strategy.round_count:
            return switched_count
        return min(switched_count, strategy.round_count)  # At worst, it starts from scratch.

    def choose_strategy(self, held_counts: IntArray | FloatArray) -> Strategy:
        """Return the best algorithm, round size and trainer share for held_counts[N, C]."""
        placement = self._get_placement(held_counts)
        strategies: list[Strategy] = []
        for index in self._list_feasible_options():
            bound = min(map(self._score_strategy, strategies), default=math.inf)
            strategies.append(self._optimize_option(index, placement, bound))
        return min(strategies, key=self._score_strategy)

    def list_strategies(self, held_counts: IntArray | FloatArray) -> list[Strategy]:
        """Return the best strategy of each option that can be scheduled."""
        placement = self._get_placement(held_counts)
        return [
            self._optimize_option(index, placement, math.inf)
            for index in self._list_feasible_options()
        ]

    def restrict_options(self, indices: Container[int]) -> "JobModel":
        """Return the model in which only the options of indices can be scheduled."""
        options = [
            option if index in indices else option._replace(overhead_s=math.inf)
            for index, option in enumerate(self.options)
        ]
        return replace(self, options=options)

    def _list_feasible_options(self) -> list[int]:
        return [index for index, option in enumerate(self.options) if option.overhead_s < math.inf]

    def select_trainers(self, held_counts: IntArray, strategy: Strategy) -> BoolArray:
        """Return the satellites that may train in the next round.

        Without an energy budget, all satellites that rank equally with a chosen one are admitted,
        so that their data takes its turn.
        """
        _, steps, order = self._rank_satellites(held_counts, strategy.sample_total)
        chosen = _take_share(order, self.reach.can_train[0], strategy.trainer_share)
        if strategy.trainer_share == 1 or len(chosen) == 0:
            return np.ones(len(order), bool)
        if self.remaining_wh < math.inf:
            return np.isin(np.arange(len(order)), chosen)
        # With changing contacts, the chosen satellites may be out of reach within the round.
        return np.asarray((steps >= steps[chosen[-1]]) | (len(self._slices) > 1))

    def scale_sample_total(self, sample_total: float) -> FloatArray:
        """Return each satellite's samples in the time in which the median draws sample_total."""
        totals = sample_total * self.tiles_per_s / self._median_tiles_per_s
        return np.minimum(totals, self._max_sample_total)

    @cached_property
    def _slices(self) -> list[tuple[BoolArray, float]]:
        """The distinct nonempty slices and their shares of the time. Similar slices are merged."""
        masks: list[BoolArray] = []
        weights: list[float] = []
        for mask in filter(np.any, self.reach.can_train):
            if not masks or (mask ^ masks[-1]).sum() > 0.1 * mask.sum():
                masks.append(mask)
                weights.append(0.0)
            weights[-1] += 1 / len(self.reach.can_train)
        return list(zip(masks, weights, strict=True))

    def _score_strategy(self, strategy: Strategy) -> float:
        round_count = self.count_remaining_rounds(strategy)
        energy_wh = TUNING.budget_margin * round_count * strategy.round_wh
        return self.compute_objective(round_count * strategy.round_s, energy_wh)

    def _rank_satellites(
        self, held_counts: IntArray | FloatArray, sample_total: float
    ) -> tuple[FloatArray, IntArray, IntArray]:
        """Return the expected samples, their evenness steps, and the satellites, best first."""
        totals = self.scale_sample_total(sample_total)
        samples = compute_expected_samples(held_counts, totals, self.training.sampler)
        evenness = np.sqrt(samples).sum(1) / np.sqrt(totals * samples.shape[1])
        steps = np.rint(EVENNESS_STEP_COUNT * evenness).astype(np.int64)
        return samples, steps, np.lexsort((self.reach.ground_hop_counts, -steps))

    @cached_property
    def _median_tiles_per_s(self) -> float:
        return float(np.median(self.tiles_per_s))

    @property
    def _max_sample_total(self) -> int:
        total = self.training.samples_per_round
        return self.training.max_samples_per_round if total == "auto" else total

    def _get_placement(self, held_counts: IntArray | FloatArray) -> _Placement:
        for placement in self._placements:
            if np.array_equal(placement.held_counts, held_counts):
                return placement
        self._placements.append(_Placement(held_counts.astype(np.float64), {}, {}))
        return self._placements[-1]

    def _get_ranking(
        self, placement: _Placement, sample_total: float
    ) -> tuple[FloatArray, FloatArray, IntArray]:
        if sample_total not in placement.rankings:
            samples, _, order = self._rank_satellites(placement.held_counts, sample_total)
            placement.rankings[sample_total] = samples, samples.sum(1), order
        return placement.rankings[sample_total]

    def _optimize_option(self, index: int, placement: _Placement, bound: float) -> Strategy:
        """Search round sizes and shares, unless the option's score is far above bound."""
        option, training = self.options[index], self.training
        predictor = bind_held_counts(option.predictor, placement.held_counts * self.reach.turnover)
        size_count = share_count = 1
        if training.samples_per_round == "auto":
            size_ratio = max(self._max_sample_total / option.min_sample_total, 1)
            size_count += int(math.log(size_ratio, SAMPLE_RATIO) + 1e-9)
        if training.min_participation == "auto":
            share_count += int(math.log2(self.reach.can_train.sum(1).max()))

        @lru_cache(3)  # A point and its neighbors have three round sizes.
        def bind_sample_total(total: float) -> Callable[[BoolArray], float]:
            if option.is_pooled:
                totals = self.scale_sample_total(total)
                return lambda trains: predictor.predict_rounds(
                    compute_expected_samples(placement.held_counts, totals * trains, "pooled")
                )
            return bind_samples(predictor, self._get_ranking(placement, total)[0])

        def build_strategy(point: GridPoint) -> Strategy:
            if (index, point) not in placement.strategies:
                placement.strategies[index, point] = evaluate_point(point)
            return placement.strategies[index, point]

        def evaluate_point(point: GridPoint) -> Strategy:
            total, share = self._max_sample_total / SAMPLE_RATIO ** point[0], 0.5 ** point[1]
            _, sample_totals, order = self._get_ranking(placement, total)
            predict_rounds = bind_sample_total(total)
            costs = option.fixed_sample_cost + option.sample_cost * sample_totals
            energies_wh = costs * self.sample_wh + option.trainer_wh
            progress = round_wh = 0.0
            for can_train, weight in self._slices:
                trains = np.zeros(len(order), bool)
                trains[_take_share(order, can_train, share)] = True
                progress += weight / predict_rounds(trains)
                round_wh += weight * float((energies_wh * trains).sum())
            cost = option.fixed_sample_cost + option.sample_cost * total
            round_s = option.overhead_s + cost / self._median_tiles_per_s
            return Strategy(index, total, share, 1 / progress, round_s, round_wh)

        def score_point(point: GridPoint) -> float:
            return self._score_strategy(build_strategy(point))

        # The objective has one minimum per group of similar satellites, so every share is tried.
        size_index = self._start_points.get(index, (size_count // 2, 0))[0]
        start = min(((size_index, step) for step in range(min(share_count, 5))), key=score_point)
        if index in self._start_points and score_point(start) > bound + math.log(PRUNING_RATIO):
            return build_strategy(start)
        point = search_local_minimum(score_point, start, (size_count, share_count))
        self._start_points[index] = point
        best, unrestricted = build_strategy(point), build_strategy((point[0], 0))
        is_tie = unrestricted.time_s <= (1 + TUNING.time_tolerance) * best.time_s
        return unrestricted if is_tie and self.remaining_wh == math.inf else best


def search_local_minimum(
    compute_score: Callable[[GridPoint], float], start: GridPoint, shape: GridPoint
) -> GridPoint:
    """Descend from start to a point of the grid that none of its eight neighbors improves on."""
    while True:
        points = [
            (row, column)
            for row in range(max(start[0] - 1, 0), min(start[0] + 2, shape[0]))
            for column in range(max(start[1] - 1, 0), min(start[1] + 2, shape[1]))
        ]
        best = min([start, *points], key=compute_score)
        if best == start:
            return best
        start = best


def _take_share(order: IntArray, can_train: BoolArray, share: float) -> IntArray:
    candidates = order[can_train[order]]
    return candidates[: math.ceil(share * len(candidates))]
