"""Predicts the time and energy of the rest of the job under one action, without scheduling it."""

import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from functools import cached_property
from itertools import pairwise

import numpy as np

from orbital_rebalancer.base.arrays import BoolArray, FloatArray, IntArray
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.planning.actions import Action, Outcome, TrainingOption
from orbital_rebalancer.planning.cohorts import Cohorts
from orbital_rebalancer.planning.leader_path import compute_downlink_times
from orbital_rebalancer.planning.leadership import ORBIT_PLANNING_RATIO
from orbital_rebalancer.planning.moves import estimate_delivery
from orbital_rebalancer.planning.scheduling.budget import EnergyBudget, compute_work, count_samples
from orbital_rebalancer.planning.scheduling.standbys import compute_step_duration
from orbital_rebalancer.planning.tuning import TUNING
from orbital_rebalancer.prediction.predictor import bind_held_counts
from orbital_rebalancer.prediction.progress import limit_progress
from orbital_rebalancer.records.schedule import PlannerInput
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.training.checkpoint import CHECKPOINT_SIZE_RATIO
from orbital_rebalancer.training.sampler import compute_expected_samples

MIN_TRAINER_COUNT = 8
"""The predictor was not fitted to fewer."""

IDEAL = "ideal"
"""As Action.target_name: every satellite holds max_floor_counts, at once and at no cost."""


def select_trainers(held_counts: IntArray, share: float) -> BoolArray:
    """Return the share of the satellites whose classes are the most even."""
    if share == 1:
        return np.ones(len(held_counts), bool)
    evenness = np.sqrt(np.minimum(held_counts, held_counts.mean() / 16)).sum(1)
    # Equally even satellites are taken in turn from each dominant class.
    classes = held_counts.argmax(1)
    ranks = classes.argsort(kind="stable").argsort() - np.sort(classes).searchsorted(classes)
    order = np.lexsort((ranks, -evenness))
    return np.asarray(order.argsort() < max(share * len(order), MIN_TRAINER_COUNT))


def count_final_bits(scenario: Scenario) -> float:
    """Return the size of two checkpoints. The first of the last three is already under way."""
    return 2 * 8 * scenario.training.model_bytes * CHECKPOINT_SIZE_RATIO


def count_distinct_tiles(
    held_counts: FloatArray | IntArray, initial_counts: IntArray, turnover: float
) -> FloatArray:
    """Members that replace the present ones bring tiles of their own, but reuse the moved ones."""
    return np.asarray(held_counts + (turnover - 1) * np.minimum(held_counts, initial_counts))


@dataclass(frozen=True, eq=False)
class CostModel:
    """The model of one snapshot and one aggregator."""

    scenario: Scenario
    world: World
    budget: EnergyBudget
    snapshot: PlannerInput
    initial_counts: IntArray
    cohorts: Cohorts
    options: Sequence[TrainingOption]
    remaining_progress: Mapping[int, float]
    """Per candidate option: the remaining rounds, as a share of those predicted for a whole job."""
    missed_progress: Sequence[float]
    fixed_targets: Mapping[str, IntArray]
    planning_s: float

    def predict_outcome(self, action: Action) -> Outcome:
        """Roll the placement, the batteries and the progress forward, period by period."""
        option, start_s = self.options[action.option_index], self.snapshot.time_s
        link_s, round_s = self._estimate_round(action)
        counts = first_counts = self.snapshot.held_counts.astype(np.float64)
        if action.target_name == IDEAL:
            counts = first_counts = np.broadcast_to(self.max_floor_counts, counts.shape)
        is_trainer = select_trainers(self.snapshot.held_counts, action.trainer_share)
        cost = option.demand.cost
        radio_wh = self._bit_wh * (cost.broadcast_bits + cost.update_bits + 2 * cost.carry_bits)
        radio_wh = radio_wh / is_trainer.mean() ** 0.15  # Sparse trainers need relays.
        remaining, spent_wh = self.remaining_progress[action.option_index], np.zeros(len(counts))
        has_move = action.floor_count or action.target_name in self.fixed_targets
        missed_progress = np.array(self.missed_progress)
        tile_count = transfer_wh = delivery_s = 0.0
        sums = [np.zeros(5)]  # progress, active time, rounds, energy and samples, after each period
        last: tuple[FloatArray, FloatArray, float] | None = None

        def predict_rounds(counts: FloatArray, totals: FloatArray) -> float:
            """Reuse the last result if the round is about the same."""
            nonlocal last
            if not (
                last and last[0] is counts and abs(totals - last[1]).sum() <= totals.sum() / 20
            ):
                samples = compute_expected_samples(
                    counts, totals, self.scenario.training.get_sampler(option.recipe.algorithm)
                )
                distinct_counts = count_distinct_tiles(counts, self.initial_counts, self.turnover)
                predictor = bind_held_counts(option.predictor, distinct_counts)
                last = counts, totals, predictor.predict_rounds(samples) if samples.any() else 1e30
            return last[2]

        for period, (first_s, last_s) in enumerate(pairwise(self.cohorts.active_bounds_s.tolist())):
            duration_s, earlier_counts, unmoved_share = last_s - first_s, counts, 0.0
            if last_s > self.planning_s and has_move:
                counts, energy_wh, time_share = self._predict_move(action, period, counts, spent_wh)
                if counts is not earlier_counts:
                    delay_s = max(self.planning_s + round_s - first_s, 0)
                    unmoved_share = min(delay_s / duration_s + time_share / 2, 1)
                    tile_count += float(np.maximum(counts - earlier_counts, 0).sum())
                    spent_wh, transfer_wh = spent_wh + energy_wh, transfer_wh + energy_wh.sum()
                    delivery_s = self.cohorts.get_time(first_s + time_share * duration_s) - start_s
            middle_s = self.cohorts.get_time(first_s + duration_s / 2)
            presence = self.cohorts.measure_presence(middle_s, round_s)
            presence *= is_trainer & (presence * round_s >= link_s / 2)
            totals = np.minimum(self.count_samples(action, presence), np.einsum("nc->n", counts))
            round_count = duration_s / round_s
            energy_wh = compute_work(cost, totals) * self.budget.sample_wh + radio_wh * (totals > 0)
            energy_wh = round_count * energy_wh + 1e-30
            duty = ((self._spare_wh[period] - spent_wh) / energy_wh).clip(0, 1)
            spent_wh = spent_wh + duty * energy_wh
            progress = sum(
                share * round_count / predict_rounds(placement, duty * totals)
                for share, placement in (
                    (unmoved_share, earlier_counts),
                    (1 - unmoved_share, counts),
                )
                if share
            )
            is_absent = (self._period_members[period] & is_trainer) @ counts < 1
            progress, missed_progress = limit_progress(
                progress, missed_progress, is_absent, self.scenario.training.target_accuracy
            )
            work = round_count, duty @ energy_wh, round_count * (duty @ totals)
            sums.append(sums[-1] + (progress, duration_s, *work))
            if sums[-1][0] >= remaining:
                break
        # A job that outlasts the timeline goes on as in its later periods.
        step = sums[-1] - sums[-2 if sums[-1][0] >= remaining else len(sums) // 2]
        if step[0] < 1e-20:
            return Outcome(round_s=round_s)
        _, active_s, *final = sums[-1] + step * (remaining - sums[-1][0]) / step[0]
        ratio = max(active_s / self.cohorts.active_bounds_s[-1], 1)
        time_s = ratio * (self.cohorts.get_time(active_s) - start_s)
        time_s += action.is_in_orbit and self._lease_s
        values = time_s, *final, round_s, tile_count, transfer_wh, delivery_s
        return Outcome._make((*map(float, values), int((counts > first_counts).any(1).sum())))

    def count_samples(self, action: Action, presence: FloatArray | float) -> FloatArray:
        """Return what each satellite draws if it is in the cohort for that share of a round."""
        training, cost = self.scenario.training, self.options[action.option_index].demand.cost
        work = compute_work(cost, action.sample_total + 1e-3) * self._relative_speeds
        return np.minimum(count_samples(cost, work * presence), training.sample_limit)

    def compute_targets(self, action: Action, start_s: float, end_s: float) -> FloatArray:
        """Return the counts[N, C] that the move of action aims at during the interval."""
        if action.target_name:
            limits = np.maximum(self.snapshot.held_counts, action.floor_count or math.inf)
            return np.asarray(np.minimum(self.fixed_targets[action.target_name], limits))
        speeds = self._speeds * select_trainers(self.snapshot.held_counts, action.trainer_share)
        shares = self.cohorts.compute_floor_shares(start_s, end_s, speeds)
        floor_counts = np.minimum(action.floor_count, self.max_floor_counts / action.trainer_share)
        return np.asarray(np.rint(shares[:, None] * floor_counts))

    @cached_property
    def lease_risk(self) -> float:
        """The log of the gain that a leader in orbit must predict, since a lease is seldom undone.

        If the job takes longer than predicted, a small cohort may have lost its classes or its
        downlink. A job that the ground has begun needs a clear reason to change.
        """
        isolation = 1 - self._cohort_size / self.world.satellite_count
        return TUNING.lease_tolerance * max(isolation, 0.6 if self.snapshot.round_count else 0.3)

    @cached_property
    def max_floor_counts(self) -> FloatArray:
        """Per class: what each member of a typical cohort would hold if it had all the tiles."""
        return np.asarray(self.snapshot.held_counts.sum(0) / self._cohort_size)

    def _predict_move(
        self, action: Action, period: int, counts: FloatArray, spent_wh: FloatArray
    ) -> tuple[FloatArray, FloatArray, float]:
        """Return the counts after the period, and its transfers' energy and share of the time."""
        (satellites, bits), tile_bytes = self.cohorts.meshes[period], self.scenario.data.tile_bytes
        start_s, end_s = map(self.cohorts.get_time, self.cohorts.active_bounds_s[period:][:2])
        surpluses = (counts - self.compute_targets(action, start_s, end_s))[satellites]
        tile_wh, energy_wh = 8 * tile_bytes * self._bit_wh + 1e-30, np.zeros(len(counts))
        if surpluses.min(initial=0) > -0.5:
            return counts, energy_wh, 0.0
        delivery = estimate_delivery(
            surpluses,
            bits * (TUNING.link_efficiency / (8 * tile_bytes)),
            (np.maximum(self._spare_wh[period] - spent_wh, 0) / tile_wh)[satellites],
            (self.world.storage_bytes // tile_bytes - counts.sum(1))[satellites],
        )
        counts = counts.copy()
        counts[satellites] += delivery.count_changes
        energy_wh[satellites] = delivery.hop_counts
        return counts, energy_wh * tile_wh, delivery.time_share

    def _estimate_round(self, action: Action) -> tuple[float, float]:
        """Return the time that a round spends on links, and its duration."""
        cost, _, server_s = self.options[action.option_index].demand[:3]
        sum_bits = cost.update_bits + cost.carry_bits * math.log2(self._cohort_size)
        if action.is_in_orbit:
            server_s = compute_step_duration(self.scenario, cost)
            link_s = (cost.broadcast_bits + sum_bits) / self._mesh_bps
        else:
            link_s = cost.broadcast_bits / self._ground_bps[0] + sum_bits / self._ground_bps[1]
        link_s += TUNING.hop_latency_s * math.sqrt(self._cohort_size)
        tiles_per_s = self.world.tiles_per_s[0] / self._relative_speeds[0]
        return link_s, link_s + server_s + compute_work(cost, action.sample_total) / tiles_per_s

    @cached_property
    def _lease_s(self) -> float:
        """The time to plan a lease, and to bring its last checkpoints to the ground."""
        timeline, is_member = self.cohorts.timeline, self.cohorts.is_member
        waits_s = (compute_downlink_times(timeline) - timeline.bounds_s[:-1, None])[is_member]
        downlink_s = count_final_bits(self.scenario) / self._ground_bps[1]
        planning_s = (self.snapshot.leader is None) * self.planning_s / ORBIT_PLANNING_RATIO
        return float(planning_s + waits_s.mean() + downlink_s)

    @cached_property
    def _ground_bps(self) -> tuple[float, float]:
        """Typical rates from and to the ground. A component's uplinks share a broadcast."""
        timeline = self.cohorts.timeline
        uplink_bps, downlink_bps = (
            float(np.median(rates[rates > 0])) if rates.any() else self.scenario.ground.rate_bps
            for rates in (timeline.sum_components(timeline.uplink_bps), timeline.downlink_bps)
        )
        return min(uplink_bps, self._mesh_bps), min(downlink_bps, self._mesh_bps)

    @cached_property
    def _period_members(self) -> list[BoolArray]:
        bounds_s = pairwise(map(self.cohorts.get_time, self.cohorts.active_bounds_s))
        return [self.cohorts.measure_presence(start, end - start) > 1e-9 for start, end in bounds_s]

    @cached_property
    def _mesh_bps(self) -> float:
        """A stream runs at the rate of the slowest link of its path."""
        rates_bps = self.cohorts.timeline.graph.data
        return float(np.quantile(rates_bps, 0.25)) if len(rates_bps) else math.inf

    @cached_property
    def _bit_wh(self) -> FloatArray:
        """Each satellite's energy to receive and send one bit."""
        return self.budget.leaf_wh / (8 * self.scenario.training.model_bytes)

    @cached_property
    def _cohort_size(self) -> float:
        is_member = self.cohorts.is_member
        return float(max(is_member.sum(), 1) / max(is_member.any(1).sum(), 1))

    @cached_property
    def turnover(self) -> float:
        """The satellites that are in the cohort at some time, relative to those at one time."""
        return float(max(self.cohorts.is_member.any(0).sum() / self._cohort_size, 1))

    @cached_property
    def _relative_speeds(self) -> FloatArray:
        return np.asarray(self.world.tiles_per_s / np.median(self.world.tiles_per_s))

    @cached_property
    def _speeds(self) -> FloatArray:
        """The samples per second that each satellite has the arithmetic and the energy for."""
        bounds_s = self.cohorts.timeline.bounds_s
        member_s = self.cohorts.is_member.mean(0) * (bounds_s[-1] - bounds_s[0])
        affordable = self._spare_wh[-1] / (self.budget.sample_wh * member_s + 1e-30)
        return np.asarray(affordable.clip(0, self.world.tiles_per_s))

    @cached_property
    def _spare_wh(self) -> list[FloatArray]:
        """Per period: what each satellite can have spent by its end."""
        snapshot, energy = self.snapshot, self.world.energy
        return [
            snapshot.levels_wh
            + energy.get_net_income_wh(snapshot.time_s, time_s)
            - np.add(*self.budget.get_relay_reserves(time_s))
            for time_s in map(self.cohorts.get_time, self.cohorts.active_bounds_s[1:])
        ]
