"""Predicts the time and energy of the rest of the job under one action, without scheduling it."""

import math
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, replace
from functools import cache, cached_property, partial
from itertools import pairwise
from statistics import geometric_mean

import msgspec
import numpy as np

from orbital_rebalancer.base.arrays import BoolArray, FloatArray, IntArray
from orbital_rebalancer.constellation.income import HOUR_S
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.planning.forecast.snapshots import estimate_arrival
from orbital_rebalancer.planning.leadership.leader_path import compute_downlink_times
from orbital_rebalancer.planning.scheduling.budget import (
    BatteryAllocation,
    compute_work,
    count_samples,
)
from orbital_rebalancer.planning.scheduling.links import get_ground_rate
from orbital_rebalancer.planning.search.actions import (
    Action,
    Outcome,
    TrainingOption,
    estimate_link_time,
)
from orbital_rebalancer.planning.search.cohorts import Cohorts
from orbital_rebalancer.planning.search.moves import estimate_delivery
from orbital_rebalancer.planning.tuning import TUNING
from orbital_rebalancer.prediction.ground_training import estimate_ground_transfer
from orbital_rebalancer.prediction.predictor import bind_held_counts, bind_regions
from orbital_rebalancer.prediction.progress import STREAK_LENGTH, limit_progress
from orbital_rebalancer.records.lease_rules import (
    CHECKPOINT_SHARE,
    FINAL_REPORT_COUNT,
    MAX_CHECKPOINT_ROUND_COUNT,
)
from orbital_rebalancer.records.schedule import PlannerInput
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.training.codecs.checkpoint import CHECKPOINT_SIZE_RATIO
from orbital_rebalancer.training.cost import RoundCost
from orbital_rebalancer.training.sampler import compute_expected_samples

MIN_TRAINER_COUNT = 8
"""The predictor was not fitted to fewer."""

IDEAL = "ideal"
"""As Action.target_name: every satellite holds max_floor_counts, at once and at no cost."""

CARRIED_TILES = "stock"
"""As Action.target_name: tiles travel with the leader. Only a roll-out predicts their time."""

LENGTH_RATIOS = 0.69, 0.9, 1.11, 1.45
"""Equally likely ratios of a job's real to its predicted rounds: the middles of the quartiles."""
SLACK_WEIGHT = 0.05
"""Weight of the training time itself. Of two actions that make the same pass, one is safer."""
LEADER_LINK_COUNT = 3
"""A leader pays for that many trainers' model traffic: for children, standbys and checkpoints."""
MAX_EXTRAPOLATION_RATIO = 1e22
"""Actions are compared even if the target is out of reach, which can predict 1e18 rounds."""
MAX_GAP_S = 3840.0
"""A longer wait for a station counts as this, because distant contacts are slow to generate."""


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


def count_checkpoint_bits(scenario: Scenario, cost: RoundCost) -> float:
    return 8 * scenario.training.model_bytes * cost.model_share * CHECKPOINT_SIZE_RATIO


def count_final_bits(scenario: Scenario, cost: RoundCost) -> float:
    """Return the size of two checkpoints, for a quick estimate. A third usually overlaps them."""
    return 2 * count_checkpoint_bits(scenario, cost)


def count_distinct_tiles(
    held_counts: FloatArray | IntArray, initial_counts: IntArray, turnover: float
) -> FloatArray:
    """Members that replace the present ones bring tiles of their own, but reuse the moved ones."""
    if turnover == 1:
        return np.asarray(held_counts, np.float64)
    return np.asarray(held_counts + (turnover - 1) * np.minimum(held_counts, initial_counts))


@dataclass(eq=False, kw_only=True)
class CostModel:
    """The model of one snapshot and one aggregator."""

    scenario: Scenario
    world: World
    budget: BatteryAllocation
    snapshot: PlannerInput
    initial_counts: IntArray
    cohorts: Cohorts
    options: Sequence[TrainingOption]
    remaining_progress: Mapping[int, float]
    """Per candidate option: the remaining rounds, as a share of those predicted for a whole job."""
    missed_progress: Sequence[float]
    fixed_targets: dict[str, IntArray]
    planning_s: float
    search_delay_s: float
    """The time for which the job waits for this search."""
    overrun: float
    min_turnover: float = 1.0
    """That of an earlier search, since a late timeline is shorter than the model's memory."""

    def predict_outcome(self, action: Action) -> Outcome:
        """Roll the placement, the batteries and the progress forward, period by period."""
        option, start_s = self.options[action.option_index], self.snapshot.time_s
        (cost, _, server_s), path = option.demand[:3], self.cohorts.path
        server_s = cost.step_s if path else server_s
        link_s = estimate_link_time(cost, self.cohorts.mean_size, self._rates_bps[:2])
        training_s = float(compute_work(cost, action.sample_total)) / self._tiles_per_s
        round_s, turnover = link_s + server_s + training_s, self.turnover
        counts = first_counts = self.snapshot.held_counts.astype(np.float64)
        if action.target_name == IDEAL:
            counts = first_counts = np.broadcast_to(self.max_floor_counts, counts.shape)
        is_trainer = self._select_trainers(action.trainer_share)
        radio_wh = self.budget.leaf_wh / (8 * self.scenario.training.model_bytes)
        radio_wh *= cost.broadcast_bits + cost.update_bits + 2 * cost.carry_bits
        leader_wh = server_s * self.world.energy.compute_w.mean() / HOUR_S + 1e-30
        leader_wh += min(self.cohorts.mean_size - 1, LEADER_LINK_COUNT) * radio_wh.mean()
        radio_wh = radio_wh / is_trainer.mean() ** 0.15  # Sparse trainers need relays.
        remaining, spent_wh = self.remaining_progress[action.option_index], np.zeros(len(counts))
        has_move = action.floor_count or action.target_name in self.fixed_targets
        missed_progress = np.array(self.missed_progress)
        tile_count = transfer_wh = delivery_s = 0.0
        sums = [np.zeros(5)]  # progress, active time, rounds, energy and samples, after each period
        last: tuple[FloatArray, FloatArray, float] | None = None
        held_totals, members, is_absent = np.einsum("nc->n", counts), None, np.zeros(0, bool)

        def predict_rounds(counts: FloatArray, totals: FloatArray) -> float:
            """Reuse the last result if the round is about the same."""
            nonlocal last
            if not (
                last and last[0] is counts and abs(totals - last[1]).sum() <= totals.sum() / 20
            ):
                sampler = self.scenario.training.get_sampler(option.recipe.algorithm)
                if action.target_name == IDEAL and totals.any():
                    # All trainers hold the same tiles, so they draw like one that holds them all.
                    pooled = np.count_nonzero(totals) * counts[:1]
                    mix = compute_expected_samples(pooled, totals.sum(keepdims=True), sampler)
                    samples = totals[:, None] * (mix / mix.sum())
                else:
                    samples = compute_expected_samples(counts, totals, sampler)
                distinct_counts = count_distinct_tiles(counts, self.initial_counts, turnover)
                predictor = bind_regions(option.predictor, counts, turnover)
                predictor = bind_held_counts(predictor, distinct_counts, self.overrun)
                last = counts, totals, predictor.predict_rounds(samples) if samples.any() else 1e30
            return last[2]

        for period, (first_s, last_s) in enumerate(pairwise(self.cohorts.active_bounds_s.tolist())):
            duration_s, earlier_counts, unmoved_share = last_s - first_s, counts, 0.0
            if last_s > self.planning_s and has_move and sums[-1][0] < remaining:
                counts, energy_wh, time_share = self._predict_move(action, period, counts, spent_wh)
                if counts is not earlier_counts:
                    held_totals, members = np.einsum("nc->n", counts), None
                    delay_s = max(self.planning_s + round_s - first_s, 0)
                    unmoved_share = min(delay_s / duration_s + time_share / 2, 1)
                    tile_count += float(np.maximum(counts - earlier_counts, 0).sum())
                    spent_wh, transfer_wh = spent_wh + energy_wh, transfer_wh + energy_wh.sum()
                    delivery_s = self.cohorts.get_time(first_s + time_share * duration_s) - start_s
            middle_s = self.cohorts.get_time(first_s + duration_s / 2)
            presence = self.cohorts.measure_presence(middle_s, round_s)
            presence *= is_trainer & (presence * round_s >= link_s / 2)
            totals = np.minimum(self.count_samples(action, presence), held_totals)
            affordable_count = max(self._leaders_wh[period] / leader_wh - sums[-1][2], 0)
            round_count = min(duration_s / round_s, affordable_count)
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
            if members is None or not np.array_equal(members, self._period_members[period]):
                members = self._period_members[period]
                is_absent = (members & is_trainer) @ counts < 1
            progress, missed_progress = limit_progress(
                progress, missed_progress, is_absent, self.scenario.training
            )
            work = round_count, duty @ energy_wh, round_count * (duty @ totals)
            sums.append(sums[-1] + (progress, duration_s, *work))
            if sums[-1][0] >= LENGTH_RATIOS[-1] * remaining:
                break
        else:  # A job that outlasts the timeline goes on as in its later periods.
            sums.append(sums[-1] + MAX_EXTRAPOLATION_RATIO * (sums[-1] - sums[len(sums) // 2]))
        if sums[-1][0] < LENGTH_RATIOS[-1] * remaining:
            return Outcome(round_s=float(round_s))
        progresses, active_s, *columns = np.transpose(sums)
        ends_s = np.interp(remaining * np.append(1, LENGTH_RATIOS), progresses, active_s)
        time_s, *times_s = (self._predict_arrival(end_s) - start_s + 1e-9 for end_s in ends_s)
        expected_s = geometric_mean(times_s) * (1 + SLACK_WEIGHT * ends_s[0] / time_s)
        final = [np.interp(remaining, progresses, column) for column in columns]
        if self.scenario.training.energy_budget_wh:  # Otherwise energy only breaks ties.
            final[1] += self._estimate_ground_link_energy(action, final[0], ends_s[0])
        values = map(float, (time_s, *final, round_s, tile_count, transfer_wh, delivery_s))
        return Outcome._make((*values, int((counts > first_counts).any(1).sum()), expected_s))

    def count_samples(self, action: Action, presence: FloatArray | float) -> FloatArray:
        """Return what each satellite draws if it is in the cohort for that share of a round."""
        training, cost = self.scenario.training, self.options[action.option_index].demand.cost
        work = compute_work(cost, action.sample_total + 1e-3) / self._tiles_per_s
        work = work * self.world.tiles_per_s
        return np.minimum(count_samples(cost, work * presence), training.sample_limit)

    def compute_targets(self, action: Action, start_s: float, end_s: float) -> FloatArray:
        """Return the counts[N, C] that the move of action aims at during the interval."""
        if action.target_name:
            limits = np.maximum(self.snapshot.held_counts, action.floor_count or math.inf)
            return np.asarray(np.minimum(self.fixed_targets[action.target_name], limits))
        speeds = self._speeds * self._select_trainers(action.trainer_share)
        shares = self.cohorts.compute_floor_shares(start_s, end_s, speeds)
        floor_counts = np.minimum(action.floor_count, self.max_floor_counts / action.trainer_share)
        return np.asarray(np.rint(shares[:, None] * floor_counts))

    @cached_property
    def direct(self) -> "CostModel":
        """The model of the rounds that use no inter-satellite link."""
        cohorts = Cohorts(self.cohorts.timeline, self.cohorts.path, True)
        budget = self.budget.get_direct_budget(cohorts.path is not None)
        return replace(self, cohorts=cohorts, budget=budget)

    @cached_property
    def turnover(self) -> float:
        """See Cohorts.measure_turnover."""
        turnover = self.cohorts.measure_turnover(self.initial_counts)
        return turnover if self.cohorts.is_direct else max(turnover, self.min_turnover)

    @cached_property
    def max_floor_counts(self) -> FloatArray:
        """Per class: what each member of a typical cohort would hold if it had all the tiles."""
        return np.asarray(self.snapshot.held_counts.sum(0) / self.cohorts.mean_size)

    def _estimate_ground_link_energy(
        self, action: Action, round_count: float, active_s: float
    ) -> float:
        """Return what the links to and from stations cost beyond a typical link, in Wh."""
        timeline, energy = self.cohorts.timeline, self.world.energy
        model_bits = 8 * self.scenario.training.model_bytes
        uplink_bps, downlink_bps = (
            float(np.median(rates[rates > 0])) if rates.any() else self._default_rate_bps
            for rates in (timeline.uplink_bps, timeline.downlink_bps)
        )
        uplink_wh_per_bit = energy.receive_w.mean() / HOUR_S / uplink_bps
        downlink_wh_per_bit = energy.transmit_w.mean() / HOUR_S / downlink_bps
        if self.cohorts.path:
            bits = count_checkpoint_bits(self.scenario, self.options[0].demand.cost)
            # After 1 / CHECKPOINT_SHARE rounds, the count grows with the log of the rounds.
            due_count = math.log1p(CHECKPOINT_SHARE * round_count) / CHECKPOINT_SHARE
            capped_count = round_count - MAX_CHECKPOINT_ROUND_COUNT / CHECKPOINT_SHARE
            if capped_count > 0:  # From then on, it grows linearly again.
                due_count = math.log1p(MAX_CHECKPOINT_ROUND_COUNT) / CHECKPOINT_SHARE
                due_count += capped_count / MAX_CHECKPOINT_ROUND_COUNT
            link_count = ((timeline.downlink_bps > 0) & self.cohorts.is_member).sum(1).mean()
            count = min(due_count, link_count * active_s * downlink_bps / bits) + STREAK_LENGTH
            # During a lease, snapshot.spent_wh includes the reserve for the final reports.
            count += FINAL_REPORT_COUNT * (self.snapshot.leader is None)
            return float(count * bits * downlink_wh_per_bit)
        cost, is_root = self.options[action.option_index].demand.cost, timeline.uplink_bps > 0
        slot_count = max(is_root.any(1).sum(), 1)
        root_count = max(action.trainer_share * is_root.sum() / slot_count, 1)
        # The roots of one component share a broadcast, but each sends its own sum.
        component_count = min(len(np.unique(timeline.labels[is_root])) / slot_count, root_count)
        broadcast_count = root_count if self.cohorts.is_direct else component_count
        round_wh = broadcast_count * cost.broadcast_bits * uplink_wh_per_bit
        round_wh += root_count * cost.update_bits * downlink_wh_per_bit
        leaf_wh = self.budget.leaf_wh.mean() * (cost.broadcast_bits + cost.update_bits) / model_bits
        return float(round_count * max(round_wh - root_count * leaf_wh, 0))

    def _predict_move(
        self, action: Action, period: int, counts: FloatArray, spent_wh: FloatArray
    ) -> tuple[FloatArray, FloatArray, float]:
        """Return the counts after the period, and its transfers' energy and share of the time."""
        (satellites, bits), tile_bytes = self.cohorts.meshes[period], self.scenario.data.tile_bytes
        start_s, end_s = self.cohorts.bounds_s[period : period + 2]
        surpluses = (counts - self.compute_targets(action, start_s, end_s))[satellites]
        bit_wh = self.budget.mesh_leaf_wh / (8 * self.scenario.training.model_bytes)
        tile_wh, energy_wh = 8 * tile_bytes * bit_wh + 1e-30, np.zeros(len(counts))
        if surpluses.min(initial=0) > -0.5:
            return counts, energy_wh, 0.0
        changes, energy_wh[satellites], time_share = estimate_delivery(
            surpluses,
            bits * (TUNING.link_efficiency / (8 * tile_bytes)),
            (np.maximum(self._spare_wh[period] - spent_wh, 0) / tile_wh)[satellites],
            (self.world.storage_bytes // tile_bytes - counts.sum(1))[satellites],
        )
        counts = counts.copy()
        counts[satellites] += changes
        return counts, energy_wh * tile_wh, time_share

    def _predict_arrival(self, active_s: float) -> float:
        """Return when the ground has a model that the cohort completes after active_s."""
        bounds_s = self.cohorts.timeline.bounds_s
        excess = max(active_s / self.cohorts.active_bounds_s[-1] - 1, 0)
        time_s: float = self.cohorts.get_time(active_s) + excess * (bounds_s[-1] - bounds_s[0])
        time_s += self.search_delay_s
        if self.cohorts.path is None:
            return time_s + (excess and self._final_gap_s)
        downlink_s = (
            count_final_bits(self.scenario, self.options[0].demand.cost) / self._rates_bps[2]
        )
        contact_s = self._downlink_times_s[bounds_s[1:].searchsorted(time_s + downlink_s)]
        if contact_s > bounds_s[-1]:
            contact_s = bounds_s[-1] + self._final_gap_s
        return float(max(time_s, contact_s) + downlink_s)

    @cached_property
    def _downlink_times_s(self) -> FloatArray:
        """Per slot, and after the last: when a message from the cohort can reach a station."""
        times_s = compute_downlink_times(self.cohorts.timeline)
        return np.append(times_s.min(1, initial=np.inf, where=self.cohorts.is_member), np.inf)

    @cached_property
    def _final_gap_s(self) -> float:
        """The time from the timeline's end until the ground next reaches the cohort."""
        world, end_s = self.world, float(self.cohorts.timeline.bounds_s[-1]) - 1e-4
        if self.cohorts.path is None:
            return min(estimate_ground_transfer(world, end_s, 1.0, is_uplink=True), MAX_GAP_S)
        leader = int(self.cohorts.path.get_leaders(end_s))
        later = msgspec.structs.replace(self.snapshot, time_s=end_s, leader=leader)
        arrival_s = estimate_arrival(world, later, world.satellite_count, 1.0, MAX_GAP_S)
        return min(arrival_s - end_s, MAX_GAP_S)

    @cached_property
    def _leaders_wh(self) -> list[float]:
        """Per period: what the satellites that have led by its end can have spent."""
        if (path := self.cohorts.path) is None:
            return [math.inf] * TUNING.period_count
        counts = np.searchsorted(path.starts_s, self.cohorts.bounds_s[1:])
        periods = zip(self._spare_wh, counts, strict=True)
        return [spare_wh[[*{*path.leaders[:count]}]].clip(0).sum() for spare_wh, count in periods]

    @cached_property
    def _select_trainers(self) -> Callable[[float], BoolArray]:
        return cache(partial(select_trainers, self.snapshot.held_counts))

    @cached_property
    def _default_rate_bps(self) -> float:
        """The rate of a ground link if the timeline has none."""
        return get_ground_rate(self.world, self.scenario.ground.rate_bps, is_uplink=False)

    @cached_property
    def _rates_bps(self) -> list[float]:
        """The typical rates of a broadcast, a sum and a checkpoint, on their slowest links."""
        timeline, mesh_bps = self.cohorts.timeline, math.inf
        uplink_bps = timeline.uplink_bps
        if timeline.graph.nnz and not self.cohorts.is_direct:
            uplink_bps = timeline.sum_components(uplink_bps)  # They share a broadcast.
            mesh_bps = float(np.quantile(timeline.graph.data, 0.25))
        up_bps, down_bps = (
            min(np.median(rates[rates > 0]) if rates.any() else self._default_rate_bps, mesh_bps)
            for rates in (uplink_bps, timeline.downlink_bps)
        )
        return [mesh_bps, mesh_bps, down_bps] if self.cohorts.path else [up_bps, down_bps, down_bps]

    @cached_property
    def _period_members(self) -> list[BoolArray]:
        bounds_s = pairwise(self.cohorts.bounds_s)
        return [self.cohorts.measure_presence(start, end - start) > 1e-9 for start, end in bounds_s]

    @cached_property
    def _tiles_per_s(self) -> float:
        """The speed that sets a round's duration. A fixed round waits for its slowest trainer."""
        training, speeds = self.scenario.training, self.world.tiles_per_s
        if training.samples_per_round == "auto" or training.min_participation == "auto":
            return float(np.median(speeds))
        return float(np.sort(speeds)[-math.ceil(training.min_participation * len(speeds))])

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
            for time_s in self.cohorts.bounds_s[1:]
        ]
