"""Predicts a job that trains on the ground, by running its planner without a cluster."""

import math
from functools import cached_property

import numpy as np
from msgspec.structs import replace

from orbital_rebalancer.base.arrays import FloatArray
from orbital_rebalancer.base.errors import InfeasibleError
from orbital_rebalancer.planning.capture import expect_captures
from orbital_rebalancer.planning.forecast.move_details import describe_transfers
from orbital_rebalancer.planning.forecast.run_forecast import MIN_INTERVAL_RATIO, Forecast, Phase
from orbital_rebalancer.planning.forecast.snapshots import advance_snapshot, build_initial_snapshot
from orbital_rebalancer.planning.forecast.tile_load import measure_tile_load
from orbital_rebalancer.planning.ground.planner import MIN_BACKLOG_S, GroundPlanner
from orbital_rebalancer.planning.leadership.lease_energy import LeaseEnergy
from orbital_rebalancer.planning.planner import Planner
from orbital_rebalancer.prediction.placements import predict_held_rounds
from orbital_rebalancer.prediction.predictor import Predictor, bind_target, build_predictor
from orbital_rebalancer.prediction.progress import ProgressState, estimate_remaining_progress
from orbital_rebalancer.records.arrays import TRAINING, TRANSFER
from orbital_rebalancer.records.captures import ReportedCaptures
from orbital_rebalancer.records.schedule import Schedule
from orbital_rebalancer.records.time_use import TimeUse, split_epoch_time

MAX_EPOCH_COUNT = 600
"""After these epochs, tiles and samples are assumed to go on at their mean rates."""
MAX_TIME_RATIO = 1e6
JITTER_TILE_RATIO = 1.6
"""With the ground's color jitter, a tile is worth this many of those that the predictor knows."""
REFERENCE_SAMPLE_COUNT, SAMPLE_RATIO = 200, 2.3
"""The job needs this ratio of the samples that rounds of that size would need on its final tiles.

The earlier rounds had fewer tiles. See journal/ground-training.md.
"""


class GroundRollout:
    """The schedules of a run without faults, up to the predicted target."""

    def __init__(self, planner: GroundPlanner, orbit: Planner) -> None:
        self._planner, self._orbit = planner, orbit
        self._search_s, counts = orbit.strategy.charge_planning(False), orbit.initial_counts
        self._tile_counts = counts.sum(0)
        self.snapshot = build_initial_snapshot(planner.world, counts)
        if imaging := planner.profile.imaging:
            self._tile_counts = np.full(counts.shape[1], sum(imaging.counts[-1]) // counts.shape[1])
            captures = ReportedCaptures(0 * counts.sum(1), 0 * counts)
            self.snapshot = replace(self.snapshot, held_counts=0 * counts, captures=captures)
        self.recipe = planner.rounds.get_final_recipe()
        self._has_target = not planner.scenario.training.has_fixed_duration
        self._schedules: list[Schedule] = []
        self._sample_count, self._parts_s = 0, np.zeros(len(TimeUse()))
        self._error: InfeasibleError | None = None
        self._ground_counts = [0]
        """The ground's tiles at the start, and after each epoch."""

    @cached_property
    def _predictor(self) -> Predictor:
        predictor = build_predictor(self._planner.scenario, self._planner.profile, self.recipe)
        return bind_target(predictor, self._orbit.get_horizon_accuracy())

    def predict_horizon_progress(self) -> float:
        """Return the progress at training.horizon_s, or when the job stops. It may exceed 1."""
        self.advance()
        time_s, horizon_s = self.snapshot.time_s, self._planner.scenario.training.horizon_s
        return self._predict_progress(1.0 if self._error or not time_s else horizon_s / time_s)

    def _has_reached_target(self) -> bool:
        return self._has_target and self._predict_progress() >= 1

    def _predict_progress(self, time_ratio: float = 1.0) -> float:
        """Return the samples over those that the target needs, after time_ratio times as long."""
        if (counts := self.snapshot.ground_counts) is None or not self._sample_count:
            return 0.0
        held_counts: FloatArray = np.minimum(
            self._limit_ratio(time_ratio) * counts, self._tile_counts
        )
        total = min(REFERENCE_SAMPLE_COUNT, held_counts.sum())
        ratio = JITTER_TILE_RATIO if self._planner.profile.tolerates_color_jitter else 1.0
        held_counts = ratio * held_counts[None]
        round_count = predict_held_rounds(self._predictor, held_counts, total, "quota")
        return float(time_ratio * self._sample_count / (SAMPLE_RATIO * total * round_count))

    def _limit_ratio(self, time_ratio: float) -> float:
        """Return the growth of the downlinked tiles that training.energy_budget_wh pays for."""
        budget_wh = self._planner.scenario.training.energy_budget_wh or math.inf
        return min(time_ratio, budget_wh / max(float(self.snapshot.spent_wh), 1e-9))

    def advance(self, end_s: float = math.inf) -> None:
        """Schedule epochs until the target, the horizon or end_s, or until MAX_EPOCH_COUNT."""
        planner = self._planner
        end_s = min(end_s, planner.scenario.training.horizon_s)
        while self.snapshot.time_s < end_s and not (self._error or self._has_reached_target()):
            if len(self._schedules) >= MAX_EPOCH_COUNT * (1 if self._sample_count else 4):
                return
            try:
                schedule = planner.schedule_epoch(self.snapshot, self._search_s)
            except InfeasibleError as error:
                self._error = error
                return
            self._schedules.append(schedule)
            contacts, hops = planner.world.contacts.rows, self.snapshot.open_transfers.hops
            self._parts_s += split_epoch_time(schedule, schedule.deadline_s, contacts, hops)
            snapshot = advance_snapshot(self.snapshot, schedule, planner.world)
            self.snapshot = expect_captures(self._orbit, snapshot, snapshot.time_s)
            self._sample_count += int(schedule.get_trainer_counts().sum())
            counts = snapshot.ground_counts
            self._ground_counts.append(0 if counts is None else int(counts.sum()))

    def predict_arrival(self) -> float:
        """Return when the ground has the finished model, even if that is after the horizon."""
        if self._has_reached_target():
            return self.snapshot.time_s
        high = MAX_TIME_RATIO
        if self._error or not self._has_target or self._predict_progress(high) < 1:
            return math.inf
        low = 1.0
        while high > 1.001 * low:
            middle = math.sqrt(low * high)
            low, high = (middle, high) if self._predict_progress(middle) < 1 else (low, middle)
        return high * self.snapshot.time_s

    def build_forecast(self, has_details: bool = False) -> Forecast:
        """Complete the roll-out. Raise InfeasibleError if the job cannot start."""
        self.advance()
        final, schedules, world = self.snapshot, self._schedules, self._planner.world
        if self._error and not schedules:
            raise self._error
        training, time_s = self._planner.scenario.training, self.predict_arrival()
        end_s = min(time_s, final.time_s if self._error else training.horizon_s)
        stop_reason = self._planner.profile.unreachable_reason
        if self._error:
            stop_reason = stop_reason or f"the run is predicted to stop early: {self._error}"
        elif time_s > end_s and not stop_reason:
            stop_reason = f"the target is not predicted within training.horizon_s = {end_s:g}"
        _, *shares = estimate_remaining_progress(self._predictor, ProgressState())
        spread = max(math.sqrt(shares[1] / shares[0]), MIN_INTERVAL_RATIO)
        time_ratio, tile_count = end_s / final.time_s, int(self._tile_counts.sum())
        downlinked_count = self._ground_counts[-1]
        max_count = min(tile_count, max(self._count_useful_tiles(time_ratio), downlinked_count))
        tile_ratio = min(self._limit_ratio(time_ratio), max_count / max(downlinked_count, 1))
        hops = np.concatenate([schedule.select_tile_hops() for schedule in schedules])
        moves = np.concatenate([np.zeros(0, TRANSFER), *(item.transfers for item in schedules)])
        energy_wh = tile_ratio * self._sum_past_energy()
        rounds = [schedule for schedule in schedules if schedule.has_round]
        round_count = round(time_ratio * len(rounds))
        time_use = TimeUse(*(time_ratio * self._parts_s).tolist())
        return Forecast(
            mission_time_s=end_s,
            interval_s=(end_s / spread, min(end_s * spread, 1e9)),
            reaches_target=not stop_reason,
            stop_reason=stop_reason or "the target is predicted",
            round_count=round_count,
            samples_per_round=self._sample_count / max(len(rounds), 1),
            trainers_per_round=1.0,
            phases=tuple(Phase(self.recipe.algorithm, s.start_s, round_count) for s in rounds[:1]),
            aggregator="ground",
            moved_tile_count=round(tile_ratio * downlinked_count),
            moved_share=tile_ratio * downlinked_count / max(tile_count, 1),
            moved_bits=tile_ratio * float(hops["bits"][hops["end_s"] <= final.time_s].sum()),
            energy_wh=energy_wh,
            scheduled_wh=energy_wh,
            lease_energy=LeaseEnergy(),
            transfer_energy_wh=energy_wh,
            moves=moves[moves["tile_count"] > 0],
            move_details=describe_transfers(world, schedules if has_details else ()),
            move_reasons=(),
            final_counts=final.held_counts,
            limit="diminishing returns" if 2 * time_use.arithmetic_s > end_s else "ground contacts",
            time_use=time_use,
            tile_load=measure_tile_load(
                schedules,
                self._planner.scenario.data.tile_bytes,
                int(np.diff(self._ground_counts).max()),
            ),
        )

    def _count_useful_tiles(self, time_ratio: float) -> int:
        """Return the most tiles that the planner has requested after time_ratio times as long."""
        rounds, end_s = self._planner.rounds, time_ratio * self.snapshot.time_s
        backlog_count = rounds.count_useful_tiles(
            rounds.start_progress(), max(end_s, MIN_BACKLOG_S)
        )
        return round(time_ratio * self._sample_count) + backlog_count

    def _sum_past_energy(self) -> float:
        """A plan is charged at once for hops that end after the roll-out."""
        energy, snapshot = self._planner.world.energy, self.snapshot
        loads = energy.build_loads(snapshot.open_transfers.hops, np.zeros(0, TRAINING))
        return float(snapshot.spent_wh - energy.sum_later_energy(loads, snapshot.time_s).sum())
