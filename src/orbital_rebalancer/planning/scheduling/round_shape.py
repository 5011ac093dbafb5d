"""Chooses a round's deadline, and with it every satellite's samples."""

import math
from functools import cache
from typing import NamedTuple

import numpy as np

from orbital_rebalancer.base.arrays import FloatArray
from orbital_rebalancer.planning.scheduling.bisection import (
    STRAGGLER_EXTENSION,
    extend_for_stragglers,
    find_shortest_duration,
)
from orbital_rebalancer.planning.scheduling.candidates import Candidate, CandidateBuilder
from orbital_rebalancer.prediction.predictor import Predictor
from orbital_rebalancer.records.schedule import PlannerInput
from orbital_rebalancer.scenario.schema import TrainingSettings
from orbital_rebalancer.training.sampler import compute_expected_samples

STEP_RATIO = 1.15
"""Ratio of consecutive durations that are compared by predicted mission time."""

ROUND_COUNT_EXPONENT = 1.05
"""Half as many rounds are worth 3.5% of the time, since each costs energy and a log entry."""

MIN_SAMPLE_COUNT = 48
"""A smaller round costs more, because the predictor is not fitted to it."""

TIGHT_RATIO = 1.01
"""Margin of a deadline over the time that nearly all trainers need."""

SCAN_CUTOFF = 1.6
"""A scan ends at the first duration whose predicted mission time is this far above the best."""


class RoundShape(NamedTuple):
    """A candidate with the predictor's rounds to target for it."""

    duration_s: float
    candidate: Candidate
    predicted_rounds: float

    @property
    def shortfall(self) -> float:
        return max(MIN_SAMPLE_COUNT / (int(self.candidate.sample_totals.sum()) + 1), 1)

    @property
    def cost(self) -> float:
        """About the time to target with such rounds only. Infinite below min_participation."""
        return float(
            self.shortfall**2 * self.duration_s * self.predicted_rounds**ROUND_COUNT_EXPONENT
        )


class DeadlineSearch:
    """The search over the deadlines of one epoch."""

    def __init__(
        self,
        training: TrainingSettings,
        predictor: Predictor,
        snapshot: PlannerInput,
        builder: CandidateBuilder,
    ) -> None:
        self._training, self._predictor = training, predictor
        self._snapshot, self._builder = snapshot, builder
        training_s = builder.compute_median_time(float(builder.max_totals.max()))
        min_training_s = builder.compute_median_time(builder.demand.min_sample_count)
        if training.samples_per_round == "auto":
            training_s = min(training_s, max(training.horizon_s - snapshot.time_s, 0))
        self._highest_s = 2 * builder.max_wait_s + training_s + min_training_s
        self._highest_s += builder.demand.ground_s
        self._highest_s = min(self._highest_s, builder.demand.end_s - snapshot.time_s)
        self._sample_s = builder.demand.cost.sample_cost / builder.median_tiles_per_s
        self._evaluate = cache(self._evaluate_duration)

    def choose_shape(self, is_connected: bool, previous_s: float) -> RoundShape | None:
        """Return the best round, or None if no deadline meets min_participation.

        In a connected mesh the predicted time is smooth in the deadline, so the search starts at
        previous_s, the last round's duration (0 if none). Otherwise it scans all deadlines.
        """
        builder = self._builder
        if not builder.reachable.any():
            return None
        is_auto = self._training.samples_per_round == "auto"
        if is_connected and is_auto and previous_s > 0:
            shape = self._evaluate(min(previous_s + self._sample_s / 2, self._highest_s))
            if shape.candidate.has_min_participation:
                return self._search_local_minimum(shape)
        if (
            not is_connected
            and self._training.min_participation == "auto"
            and is_auto
            and (shape_or_none := self._scan_deadlines())
        ):
            return shape_or_none
        if not is_connected:
            builder.exclude_late_returns()
        shape_or_none = (
            self._scan_deadlines()
            if is_auto
            else self._fit_fixed_samples(previous_s if is_connected else 0)
        )
        if shape_or_none is None and is_connected:
            return self.choose_shape(False, previous_s)
        return shape_or_none

    def _evaluate_duration(self, duration_s: float) -> RoundShape:
        candidate = self._builder.build_candidate(duration_s)
        if not candidate.has_min_participation:
            return RoundShape(duration_s, candidate, np.inf)
        samples = compute_expected_samples(
            self._snapshot.held_counts, candidate.sample_totals, self._training.get_sampler()
        )
        training_s = self._builder.compute_training_times(candidate.sample_totals)
        duration_s -= candidate.forest.compute_slack(training_s)
        return RoundShape(duration_s, candidate, self._predictor.predict_rounds(samples))

    def _step_duration(self, duration_s: float, step_count: int) -> float:
        """Change duration_s by STEP_RATIO ** step_count, and at least by one sample."""
        change_s = max(abs(STEP_RATIO**step_count - 1) * duration_s, self._sample_s)
        return duration_s + math.copysign(change_s, step_count)

    def _search_local_minimum(self, best: RoundShape) -> RoundShape:
        for direction in -1, 1:
            start, duration_s = best, best.duration_s + self._sample_s / 2
            while 0 < (duration_s := self._step_duration(duration_s, direction)) <= self._highest_s:
                trial = self._evaluate(duration_s)
                if trial.cost >= best.cost:
                    break
                best = trial
            if best is not start:
                break
        # A few reports may use links that open late, and so keep the deadline from advancing.
        forest, totals = best.candidate.forest, best.candidate.sample_totals
        shortfalls_s = self._builder.compute_shortfalls(forest, totals.astype(float))[totals > 0]
        tight_s = forest.deadline_s - self._snapshot.time_s + self._builder.demand.ground_s
        tight_s = TIGHT_RATIO * (tight_s + float(np.quantile(shortfalls_s, 0.95)))
        if TIGHT_RATIO * tight_s < best.duration_s:
            return min(best, self._evaluate(tight_s), key=lambda shape: shape.cost)
        return best

    def _scan_deadlines(self) -> RoundShape | None:
        builder = self._builder
        self._evaluate.cache_clear()
        lowest_s = builder.compute_min_duration()
        shortest_s = find_shortest_duration(
            lambda trial_s: builder.build_candidate(trial_s).has_min_participation,
            lowest_s,
            self._highest_s,
        )
        return None if shortest_s is None else self._scan_upwards(shortest_s)

    def _scan_upwards(self, duration_s: float) -> RoundShape:
        best = self._evaluate(duration_s)
        while (duration_s := self._step_duration(duration_s, 2)) <= self._highest_s:
            trial = self._evaluate(duration_s)
            if trial.cost < best.cost:
                best = trial
            elif SCAN_CUTOFF * best.cost * trial.shortfall**2 < trial.cost < np.inf:
                break
        return best

    def _fit_fixed_samples(self, guess_s: float) -> RoundShape | None:
        """Return the shortest round in which the required participants draw samples_per_round.

        A satellite that is slower than the median or short of energy or tiles has a lower quota.
        """
        builder = self._builder
        self._evaluate.cache_clear()
        required_sample_counts = np.floor(builder.max_totals * builder.speed_shares)

        def count_complete(duration_s: float) -> int:
            candidate = builder.build_candidate(duration_s)
            totals = np.clip(candidate.affordable_totals, 1, np.maximum(required_sample_counts, 1))
            return (
                int((candidate.sample_totals >= totals).sum())
                if candidate.has_min_participation
                else 0
            )

        def is_sufficient(duration_s: float) -> bool:
            return count_complete(duration_s) >= builder.build_candidate(duration_s).required_count

        def is_energy_bound(duration_s: float) -> bool:
            affordable = builder.build_candidate(duration_s).affordable_totals
            return bool(np.mean((affordable < required_sample_counts)[builder.reachable]) > 0.5)

        if guess_s:
            trial_s = self._extrapolate_duration(guess_s, required_sample_counts)
            if is_sufficient(trial_s) and not is_energy_bound(trial_s):
                return self._evaluate(trial_s)
        lowest_s = builder.compute_median_time(
            float(np.median(builder.max_totals[builder.reachable]))
        )
        duration_s = find_shortest_duration(is_sufficient, lowest_s, self._highest_s)
        if duration_s is None:
            # The contacts are too short for samples_per_round.
            return self._scan_deadlines()
        if is_energy_bound(duration_s):
            return self._scan_upwards(duration_s)
        return self._evaluate(extend_for_stragglers(count_complete, duration_s))

    def _extrapolate_duration(self, guess_s: float, required_sample_counts: FloatArray) -> float:
        """Return the duration of required_sample_counts if the paths of guess_s stay open."""
        candidate = self._builder.build_candidate(guess_s)
        shortfalls_s = self._builder.compute_shortfalls(candidate.forest, required_sample_counts)
        needed_s = np.sort(guess_s + shortfalls_s[candidate.sample_totals > 0])
        if len(needed_s) < candidate.required_count:
            return guess_s
        limit_s = STRAGGLER_EXTENSION * needed_s[candidate.required_count - 1]
        return float(needed_s[needed_s <= limit_s][-1]) + 1e-6
