"""The eligible set and the samples per satellite that a given deadline allows."""

import math
from typing import NamedTuple

import numpy as np

from orbital_rebalancer.base.arrays import BoolArray, FloatArray, IntArray
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.planning.scheduling.budget import EnergyBudget, compute_work, count_samples
from orbital_rebalancer.planning.scheduling.forest import Forest, ForestSearch
from orbital_rebalancer.records.schedule import PlannerInput
from orbital_rebalancer.scenario.schema import TrainingSettings
from orbital_rebalancer.training.cost import RoundCost

FAULT_SLACK_SHARE = 0.2
"""Spare trainers, as a share of those that min_participation does not need. Rounded up."""

SILENT_FAULT_SLACK_SHARE = 0.5
"""The same while over MAX_SUSPECT_SHARE of the satellites are suspects."""
MAX_SUSPECT_SHARE = 0.01

MIN_CHARGED_SHARE = 0.5
"""If fewer satellites have stored energy for a batch, drained ones train on the round's income."""

FIXED_SAMPLES_SHARE = 0.5
"""With chosen participants and fixed samples_per_round, the deadline waits for this share."""

RETURN_DEADLINE_COUNT = 6
"""Deadlines at which the return path is tested. One between two counts as eligible."""


class RoundDemand(NamedTuple):
    """What the algorithm needs of a round."""

    cost: RoundCost
    min_sample_count: int
    """A satellite of median speed that can draw fewer does not train."""
    ground_s: float
    """From the last report's arrival to the commit."""
    end_s: float = math.inf
    """The latest deadline, if the planner chooses the participants."""
    min_duration_s: float = 0.0
    """Shorter rounds have been evaluated already."""
    required_classes: tuple[int, ...] = ()
    """A round whose participants the planner chooses must sample one of these, if any is given."""

    def has_required_class(self, held_counts: IntArray, trains: BoolArray) -> bool:
        classes = list(self.required_classes)
        return not classes or bool(held_counts[trains][:, classes].any())


class Candidate(NamedTuple):
    """A round with one particular deadline."""

    forest: Forest
    sample_totals: IntArray
    """Zero for satellites that do not train."""
    affordable_totals: FloatArray
    eligible: BoolArray
    required_count: int
    """Trainers needed for min_participation, with the slack for faults."""
    has_min_participation: bool


class CandidateBuilder:
    """Builds and caches the candidates of one epoch."""

    def __init__(
        self,
        training: TrainingSettings,
        world: World,
        snapshot: PlannerInput,
        search: ForestSearch,
        budget: EnergyBudget,
        demand: RoundDemand,
    ) -> None:
        self._world, self._snapshot, self._search, self._budget = world, snapshot, search, budget
        self.demand, self.max_wait_s = demand, search.max_wait_s
        self._cache: dict[float, Candidate] = {}
        self._forests: dict[float, Forest] = {}
        self.max_totals = np.minimum(snapshot.held_counts.sum(1), training.sample_limit)
        self.median_tiles_per_s = float(np.median(world.tiles_per_s))
        self.speed_shares = np.minimum(world.tiles_per_s / self.median_tiles_per_s, 1)
        self.batch_totals = np.clip(self.max_totals, 1, demand.min_sample_count)
        # A slow satellite takes part with a partial batch instead of delaying the deadline.
        self._min_totals = np.maximum(np.floor(self.batch_totals * self.speed_shares), 1)
        self._min_training_s = self.compute_training_times(self._min_totals)
        longest_s = max(self.compute_median_time(demand.min_sample_count), training.contact_wait_s)
        self.reachable = np.isfinite(search.arrivals_s) & (self.max_totals > 0)
        self.reachable &= self._min_training_s <= longest_s
        self._can_return = self.reachable
        has_faults = snapshot.silent.mean() > MAX_SUSPECT_SHARE
        self._slack_share = SILENT_FAULT_SLACK_SHARE if has_faults else FAULT_SLACK_SHARE
        self._required_share = training.min_contributor_share
        if training.min_participation == "auto":
            is_free = training.samples_per_round == "auto"
            self._required_share, self._slack_share = 0.0 if is_free else FIXED_SAMPLES_SHARE, 0.0
        self._stored_wh = budget.compute_spare_energy(snapshot, snapshot.time_s)
        self._holds_class = snapshot.held_counts > 0

    def compute_training_times(self, totals: FloatArray | IntArray) -> FloatArray:
        return compute_work(self.demand.cost, totals) / self._world.tiles_per_s

    def compute_median_time(self, sample_count: float) -> float:
        """Return the time in which a satellite of median speed trains on sample_count samples."""
        return float(compute_work(self.demand.cost, sample_count)) / self.median_tiles_per_s

    def compute_min_duration(self) -> float:
        """Return a lower bound on the duration of any round."""
        ready_s = (self._search.arrivals_s + self._min_training_s)[self.reachable]
        duration_s = float(ready_s.min()) - self._search.start_s + self.demand.ground_s
        return max(duration_s, self.demand.min_duration_s)

    def exclude_late_returns(self) -> None:
        """Make satellites ineligible whose update cannot reach the ground within the wait limit.

        Until this is called, every satellite that the model reaches in time is presumed able to.
        """
        count = self._world.satellite_count
        ready_s = self._search.arrivals_s + self._min_training_s - self._search.start_s
        limits_s = np.where(self.reachable, ready_s + self.max_wait_s, 0)
        bounds_s = limits_s[self.reachable]
        undecided, self._can_return = self.reachable.copy(), np.zeros(count, bool)
        for duration_s in np.linspace(bounds_s.min(), bounds_s.max(), RETURN_DEADLINE_COUNT):
            if not undecided.any():
                break
            forest = self._build_forest(float(duration_s) + self.demand.ground_s)
            returns = self._compute_time_limits(forest) >= self._min_totals
            self._can_return |= undecided & returns
            undecided &= ~returns & (limits_s > duration_s)
        self._cache.clear()

    def build_candidate(self, duration_s: float) -> Candidate:
        """Give each satellite as many samples as its time, energy and tiles allow."""
        if duration_s in self._cache:
            return self._cache[duration_s]
        forest = self._build_forest(duration_s)
        affordable = self._compute_affordable_samples(forest)
        totals = np.minimum(self._compute_time_limits(forest), affordable)
        totals = np.minimum(totals, self.max_totals)
        trains = totals >= self._min_totals
        return_s = forest.deadline_s - forest.departures_s[: len(totals)]
        eligible = self._can_return | (self.reachable & trains & (return_s <= self.max_wait_s))
        eligible &= affordable >= self.batch_totals
        trains &= eligible
        eligible_count = int(eligible.sum())
        required_count = max(math.ceil(self._required_share * eligible_count), 1)
        required_count += math.ceil(self._slack_share * (eligible_count - required_count))
        has_min_participation = bool(trains.sum() >= required_count) and self._covers_classes(
            trains, eligible
        )
        has_min_participation &= self.demand.has_required_class(self._snapshot.held_counts, trains)
        sample_totals = np.where(trains, totals, 0).astype(np.int64)
        candidate = Candidate(
            forest, sample_totals, affordable, eligible, required_count, has_min_participation
        )
        self._cache[duration_s] = candidate
        return candidate

    def compute_shortfalls(self, forest: Forest, totals: FloatArray) -> FloatArray:
        """Return the seconds that each satellite lacks in forest to train on totals samples."""
        windows_s = (forest.departures_s - forest.model_arrivals_s)[: len(totals)]
        return np.asarray(self.compute_training_times(totals) - windows_s)

    def _compute_affordable_samples(self, forest: Forest) -> FloatArray:
        """Count the round's own income only if stored energy buys under 2 * max_totals."""
        affordable = self._budget.compute_affordable_samples(self._stored_wh, forest)
        if (affordable >= 2 * self.max_totals).all():
            return affordable
        departures_s = forest.departures_s[: len(affordable)]
        end_s = np.where(np.isfinite(departures_s), departures_s, forest.deadline_s)
        spare_wh = self._budget.compute_spare_energy(self._snapshot, end_s)
        with_income = self._budget.compute_affordable_samples(spare_wh, forest)
        # A drained satellite recharges for one round and then trains whole rounds again, which
        # converges faster than many shortened ones (journal/energy-budget.md).
        is_charged = affordable >= self.batch_totals
        candidate_count = (self.reachable & (with_income >= self.batch_totals)).sum()
        if (self.reachable & is_charged).sum() < MIN_CHARGED_SHARE * candidate_count:
            return with_income
        return np.where(is_charged, with_income, 0.0)

    def _covers_classes(self, trains: BoolArray, eligible: BoolArray) -> bool:
        """Return whether the trainers hold every class that the eligible satellites hold."""
        return np.array_equal(trains @ self._holds_class, eligible @ self._holds_class)

    def _build_forest(self, duration_s: float) -> Forest:
        if duration_s not in self._forests:
            end_s = min(self._search.start_s + duration_s, self._world.contacts.end_s)
            self._forests[duration_s] = self._search.build_forest(end_s - self.demand.ground_s)
        return self._forests[duration_s]

    def _compute_time_limits(self, forest: Forest) -> FloatArray:
        windows_s = (forest.departures_s - forest.model_arrivals_s)[: self._world.satellite_count]
        return count_samples(self.demand.cost, windows_s * self._world.tiles_per_s)
