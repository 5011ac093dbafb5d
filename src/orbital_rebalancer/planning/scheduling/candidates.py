"""The eligible set and the samples per satellite that a given deadline allows."""

import math
from functools import cache
from typing import NamedTuple

import numpy as np

from orbital_rebalancer.base.arrays import BoolArray, FloatArray, IntArray
from orbital_rebalancer.planning.scheduling.budget import (
    BatteryAllocation,
    compute_radio_energy,
    compute_work,
    count_samples,
)
from orbital_rebalancer.planning.scheduling.forest import Forest, ForestSearch
from orbital_rebalancer.planning.scheduling.links import TIME_STEP_S
from orbital_rebalancer.prediction.formula import SHARE_FLOOR
from orbital_rebalancer.prediction.predictor import Predictor, scale_lost_accuracy
from orbital_rebalancer.scenario.schema import TrainingSettings
from orbital_rebalancer.training.cost import RoundCost
from orbital_rebalancer.training.sampler import compute_expected_samples

FAULT_SLACK_SHARE = 0.2
"""Spare trainers, as a share of those that min_participation does not need. Rounded up."""

SILENT_FAULT_SLACK_SHARE = 0.5
"""The same while over MAX_SUSPECT_SHARE of the satellites are suspects."""
MAX_SUSPECT_SHARE = 0.01

FIXED_SAMPLES_SHARE = 0.5
"""With chosen participants and fixed samples_per_round, the deadline waits for this share."""

MAX_DRAW_RATIO = 32
"""With RoundDemand.needs_most_tiles, a tile is drawn at most this multiple of the median's rate."""

LOST_ACCURACY_RATIO = 1.6
"""A round that omits most tiles must be faster even if they cost this multiple of the prediction.

Too few tiles stall the accuracy, and the model overfits them before an evaluation shows that.
"""

FAST_SPEED_RATIO = 4
"""A satellite's speed beyond this multiple of the median is used only while the classes allow."""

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
    is_overdue: BoolArray | bool = True
    """Per class: whether the round must wait for an eligible satellite that holds it."""
    min_duration_s: float = 0.0
    """Shorter rounds have been evaluated already."""
    transfer_counts: IntArray | int = 0
    """Adopted transfers at each satellite. They wait while it is outside the forest."""
    is_direct: bool = False
    """Whether only the leading satellite trains or, on the ground, only those with an uplink."""
    max_totals: FloatArray | float = math.inf
    """The samples that each satellite may draw under a binding training.energy_budget_wh."""
    needs_most_tiles: bool = False
    """Whether the samples must be spread over at least half of the eligible satellites' tiles."""


MIN_PLANNED_FACTOR = 0.01


class Candidate(NamedTuple):
    """A round with one particular deadline."""

    forest: Forest
    sample_totals: IntArray
    """Zero for satellites that do not train."""
    affordable_totals: FloatArray
    eligible: BoolArray
    required_count: int
    """Trainers needed for min_participation, with the slack for faults."""
    spare_count: int
    """The part of required_count that is slack."""
    duration_s: float = math.inf
    """Without the forest's slack. Infinite below min_participation."""
    predicted_rounds: float = math.inf
    blocked_share: float = 0.0
    """Share of RoundDemand.transfer_counts outside forest."""
    omits_most_tiles: bool = False
    """Whether RoundDemand.needs_most_tiles would remove over half of the samples."""


class CandidateBuilder:
    """Builds and caches the candidates of one epoch."""

    def __init__(
        self,
        training: TrainingSettings,
        predictor: Predictor,
        reserved_wh: FloatArray | float,
        search: ForestSearch,
        budget: BatteryAllocation,
        demand: RoundDemand,
    ) -> None:
        self._predictor, self._reserved_wh, self._budget = predictor, reserved_wh, budget
        self.training, self.search, self.demand, world = training, search, demand, search.world
        self.build_candidate, snapshot = cache(self._build_candidate), search.snapshot
        self.max_totals = np.minimum(snapshot.held_counts.sum(1), training.sample_limit)
        self.max_totals = np.minimum(self.max_totals, demand.max_totals).astype(np.int64)
        self._tiles_per_s = self._estimate_speeds()
        self.median_tiles_per_s = float(np.median(self._tiles_per_s))
        self.sample_s = demand.cost.sample_cost / self.median_tiles_per_s
        speed_shares = np.minimum(self._tiles_per_s / self.median_tiles_per_s, 1)
        self.batch_totals = np.clip(self.max_totals, 1, demand.min_sample_count)
        # A slow satellite takes part with a partial batch instead of delaying the deadline.
        self._min_totals = np.maximum(np.floor(self.batch_totals * speed_shares), 1)
        self._min_training_s = self.compute_training_times(self._min_totals)
        longest_s = max(self.compute_median_time(demand.min_sample_count), training.contact_wait_s)
        self.reachable = np.isfinite(search.arrivals_s) & (self.max_totals > 0)
        self.reachable &= self._min_training_s <= longest_s
        slowdowns = self._tiles_per_s / world.tiles_per_s
        self.quota_totals = self.max_totals * np.minimum(slowdowns / np.median(slowdowns), 1) // 1
        """A fixed samples_per_round, which shrinks only while a fault slows the processor."""
        self.is_slow = world.tiles_per_s < world.median_tiles_per_s
        self._partial_totals = self._min_totals
        if training.samples_per_round != "auto":
            self._require_quotas()
        if demand.is_direct:
            targets = search.links.target[search.links.source >= world.satellite_count]
            self.reachable &= np.isin(np.arange(world.satellite_count), targets)
        self._can_return, self._max_spare_count = self.reachable, world.satellite_count
        has_faults = snapshot.silent.mean() > MAX_SUSPECT_SHARE
        self._slack_share = SILENT_FAULT_SLACK_SHARE if has_faults else FAULT_SLACK_SHARE
        self._required_share = training.min_contributor_share
        if training.min_participation == "auto":
            is_free = training.samples_per_round == "auto"
            self._required_share, self._slack_share = 0.0 if is_free else FIXED_SAMPLES_SHARE, 0.0
        self._holds_class = snapshot.held_counts > 0
        self._held_counts = snapshot.held_counts.astype(np.float64)
        self._tile_counts = snapshot.held_counts.sum(1)

    def _require_quotas(self) -> None:
        """Let a slow satellite draw its whole quota, or nothing if that outlasts the horizon."""
        quotas = np.maximum(self.quota_totals, 1)
        self._min_totals = np.where(self.is_slow, quotas, self._min_totals)
        self._min_training_s = self.compute_training_times(self._min_totals)
        arrivals_s = self.search.arrivals_s
        return_s = arrivals_s - self.search.start_s + self.demand.ground_s
        is_late = arrivals_s + self._min_training_s + return_s > self.training.horizon_s
        self.reachable &= ~(self.is_slow & is_late)

    def admit_partial_quotas(self, satellites: BoolArray | None = None) -> None:
        """Let slow satellites draw a part of their quotas, like the others in a short contact.

        By default these are the ones that exclude_late_returns has found unable to draw more.
        """
        satellites = self.reachable & ~self._can_return if satellites is None else satellites
        if (self._min_totals > self._partial_totals)[satellites].any():
            self._min_totals = np.where(satellites, self._partial_totals, self._min_totals)
            self._min_training_s = self.compute_training_times(self._min_totals)
            self.exclude_late_returns()

    def _estimate_speeds(self) -> FloatArray:
        """Return each satellite's tiles_per_s, as the reports have measured it.

        A processor that has all but stopped keeps its nominal speed. Its rounds then stay short,
        and its reports show when it recovers.
        """
        speeds = self.search.world.tiles_per_s.copy()
        for satellite, peer, factor in self.search.snapshot.slow_rates:
            if satellite == peer < len(speeds) and factor >= MIN_PLANNED_FACTOR:
                speeds[satellite] *= factor
        return speeds

    def compute_training_times(self, totals: FloatArray | IntArray) -> FloatArray:
        return compute_work(self.demand.cost, totals) / self._tiles_per_s

    def compute_median_time(self, sample_count: float) -> float:
        """Return the time in which a satellite of median speed trains on sample_count samples."""
        return float(compute_work(self.demand.cost, sample_count)) / self.median_tiles_per_s

    def compute_duration_range(self) -> tuple[float, float]:
        """Return bounds on the duration of any useful round."""
        search, demand = self.search, self.demand
        ready_s = (search.arrivals_s + self._min_training_s)[self.reachable]
        lowest_s = float(ready_s.min()) - search.start_s + demand.ground_s
        training_s = self.compute_median_time(float(self.max_totals.max()))
        if self.training.samples_per_round == "auto":
            training_s = min(training_s, max(self.training.horizon_s - search.start_s, 0))
        else:
            training_s = max(training_s, float(self._min_training_s[self.reachable].max()))
        training_s += self.compute_median_time(demand.min_sample_count)
        highest_s = 2 * search.max_wait_s + training_s + demand.ground_s
        end_s = demand.end_s
        if self.training.has_fixed_duration and self.training.samples_per_round == "auto":
            end_s = min(end_s, self.training.horizon_s - TIME_STEP_S)  # A deadline is rounded up.
        return max(lowest_s, demand.min_duration_s), min(highest_s, end_s - search.start_s)

    def exclude_late_returns(self) -> None:
        """Make satellites ineligible whose update cannot reach the ground within the wait limit.

        Until this is called, every satellite that the model reaches in time is presumed able to.
        """
        limits_s = self.search.arrivals_s + self._min_training_s + self.search.max_wait_s
        bounds_s = limits_s[self.reachable]
        undecided, self._can_return = self.reachable.copy(), np.zeros_like(self.reachable)
        for deadline_s in np.linspace(bounds_s.min(), bounds_s.max(), RETURN_DEADLINE_COUNT):
            if undecided.any():
                returns = self.search.build_forest(deadline_s).windows_s >= self._min_training_s
                self._can_return |= undecided & returns
                undecided &= ~returns & (limits_s > deadline_s)
        self.build_candidate.cache_clear()

    def limit_spares(self, max_count: int) -> None:
        """Let the deadline wait for at most max_count spare trainers."""
        self._max_spare_count = max_count
        self.build_candidate.cache_clear()

    def require_most_tiles(self, min_duration_s: float) -> None:
        """Set RoundDemand.needs_most_tiles, for rounds of at least min_duration_s."""
        self.demand = self.demand._replace(needs_most_tiles=True, min_duration_s=min_duration_s)
        self.build_candidate.cache_clear()

    def has_participation(self, duration_s: float) -> bool:
        """Return whether a round of duration_s meets min_participation."""
        return self.build_candidate(duration_s).duration_s < math.inf

    def compute_samples(self, totals: IntArray) -> FloatArray:
        """Return the expected samples per satellite and class."""
        return compute_expected_samples(self._held_counts, totals, self.training.get_sampler())

    def predict_cautiously(self, candidate: Candidate) -> Candidate:
        """Return candidate with the rounds that follow from LOST_ACCURACY_RATIO."""
        predictor = scale_lost_accuracy(self._predictor, LOST_ACCURACY_RATIO)
        rounds = predictor.predict_rounds(self.compute_samples(candidate.sample_totals))
        return candidate._replace(predicted_rounds=rounds)

    def _build_candidate(self, duration_s: float) -> Candidate:
        """Give each satellite as many samples as its time, energy and tiles allow."""
        search = self.search
        end_s = min(search.start_s + duration_s, search.world.contacts.end_s)
        forest = search.build_forest(end_s - self.demand.ground_s)
        affordable = self._compute_affordable_samples(forest)
        totals = count_samples(self.demand.cost, forest.windows_s * self._tiles_per_s)
        totals = np.minimum(np.minimum(totals, affordable), self.max_totals).astype(np.int64)
        affordable_totals = np.maximum(np.floor(affordable), self.batch_totals)
        trains = totals >= np.minimum(self._min_totals, affordable_totals)
        return_s = forest.deadline_s - forest.departures_s[: len(totals)]
        eligible = self._can_return | (self.reachable & trains & (return_s <= search.max_wait_s))
        eligible &= affordable >= self.batch_totals
        trains &= eligible
        required_count = max(math.ceil(self._required_share * eligible.sum()), 1)
        spare_count = math.ceil(self._slack_share * (eligible.sum() - required_count))
        required_count += (spare_count := min(spare_count, self._max_spare_count))
        candidate = Candidate(
            forest, totals * trains, affordable, eligible, required_count, spare_count
        )
        is_missing = (eligible @ self._holds_class) > (trains @ self._holds_class)
        if trains.sum() < required_count or is_missing.any(where=self.demand.is_overdue):
            return candidate
        candidate = candidate._replace(sample_totals=self._balance_samples(candidate.sample_totals))
        spread_totals = self._spread_samples(candidate.sample_totals, eligible)
        omits_most_tiles = bool(2 * spread_totals.sum() < candidate.sample_totals.sum())
        omits_most_tiles &= self._required_share == 0  # Otherwise the user has fixed the round.
        if self.demand.needs_most_tiles:
            if not spread_totals.any():
                return candidate
            candidate, omits_most_tiles = candidate._replace(sample_totals=spread_totals), False
        duration_s -= forest.compute_slack(self.compute_training_times(candidate.sample_totals))
        rounds = self._predictor.predict_rounds(self.compute_samples(candidate.sample_totals))
        counts = self.demand.transfer_counts
        share = (counts * np.isinf(return_s)).sum() / max(np.sum(counts), 1)
        return candidate._replace(
            duration_s=duration_s,
            predicted_rounds=rounds,
            blocked_share=share,
            omits_most_tiles=omits_most_tiles,
        )

    def _balance_samples(self, totals: IntArray) -> IntArray:
        """Limit the fastest satellites' totals, so that loss weights can balance the classes.

        Further samples of common classes would only lower the weight of the rare ones.
        """
        shares = np.minimum(FAST_SPEED_RATIO * self.median_tiles_per_s / self._tiles_per_s, 1)
        if self._required_share or not totals[shares < 1].any():
            return totals
        class_totals = self.compute_samples(totals).sum(0)
        is_rare = (class_totals > 0) & (class_totals < SHARE_FLOOR * class_totals.mean())
        is_limited = (shares < 1) & ~self._holds_class[:, is_rare].any(1)
        if not (is_rare.any() and totals[is_limited].any()):
            return totals
        max_total = len(class_totals) * np.median(class_totals[is_rare]) / SHARE_FLOOR
        share = (max_total - totals[~is_limited].sum()) / totals[is_limited].sum()
        limits = np.ceil(totals * np.clip(share, shares, 1))
        return np.where(is_limited, limits, totals).astype(np.int64)

    def _spread_samples(self, totals: IntArray, eligible: BoolArray) -> IntArray:
        """Return totals, limited so that no tile is drawn far more often than the median one.

        The result is zero if the trainers hold under half of the eligible satellites' tiles.
        """
        tile_counts = self._tile_counts * eligible
        draw_rates = totals / np.maximum(tile_counts, 1)
        order = draw_rates.argsort(kind="stable")
        median_index = tile_counts[order].cumsum().searchsorted(tile_counts.sum() / 2, "right")
        limits = np.ceil(MAX_DRAW_RATIO * draw_rates[order[median_index]] * tile_counts)
        limits = np.where(limits > 0, np.maximum(limits, self._min_totals), 0)
        return np.asarray(np.minimum(totals, limits), np.int64)

    def _compute_affordable_samples(self, forest: Forest) -> FloatArray:
        """Return the samples that the energy up to each report buys after the model traffic."""
        budget, snapshot, count = self._budget, self.search.snapshot, len(forest.trains)
        end_s = np.where(forest.departures_s > -np.inf, forest.departures_s, forest.deadline_s)
        spare_wh = budget.compute_spare_energy(snapshot, end_s[:count], self._reserved_wh)
        spare_wh -= compute_radio_energy(self.search.world, forest.hops)
        sample_wh = budget.sample_wh * (self.search.world.tiles_per_s / self._tiles_per_s)
        return count_samples(self.demand.cost, spare_wh / np.maximum(sample_wh, 1e-18))
