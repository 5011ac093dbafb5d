"""Predicts what a lease spends besides its schedules: bundles, standbys and surplus rounds."""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from orbital_rebalancer.base.arrays import FloatArray, IntArray
from orbital_rebalancer.constellation.income import HOUR_S
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.planning.epoch_scheduler import EpochScheduler
from orbital_rebalancer.planning.forecast.rollout import Rollout
from orbital_rebalancer.planning.forecast.snapshots import count_grant_bits
from orbital_rebalancer.planning.forecast.strides import Step
from orbital_rebalancer.planning.leadership.bundle_routing import route_bundle
from orbital_rebalancer.planning.planner_state import decode_state
from orbital_rebalancer.planning.scheduling.budget import compute_radio_energy
from orbital_rebalancer.planning.scheduling.waiting import BACKOFF_SHARE
from orbital_rebalancer.planning.search.cost_model import count_checkpoint_bits
from orbital_rebalancer.planning.tuning import TUNING
from orbital_rebalancer.prediction.placements import predict_held_rounds
from orbital_rebalancer.prediction.progress import STREAK_LENGTH
from orbital_rebalancer.records.arrays import HopKind
from orbital_rebalancer.records.lease_rules import (
    CHECKPOINT_SHARE,
    CHECKPOINTS_PER_PASS,
    FINAL_REPORT_COUNT,
    HEARTBEAT_INTERVAL_SHARE,
    MESSAGE_BUDGET_SHARE,
    MIN_HEARTBEAT_INTERVAL_S,
)
from orbital_rebalancer.records.routes import RouteRequest
from orbital_rebalancer.records.schedule import PlannerInput, Schedule

MAX_ROUTED_ORBIT_COUNT = 1.0
"""Distant contacts are slow to generate, so later checkpoints cost the mean of the earlier ones."""
RENEWAL_BYTES = 1300
"""The typical size with the parcel's header."""


class LeaseEnergy(NamedTuple):
    """Watt-hours in addition to the rounds and transfers up to the target."""

    spent_wh: float = 0.0
    """Until the mission time ends, if no budget stops the leader."""
    required_wh: float = 0.0
    """Until the last checkpoint that the target needs is sent, with the reserve for reports."""
    grant_wh: float = 0.0
    """The part of spent_wh that uplinks the leases. It is required in addition to required_wh."""

    def compute_min_budget(self, energy_wh: float) -> float:
        """Return the training.energy_budget_wh for rounds and transfers that spend energy_wh.

        The search has applied its margin to energy_wh, but not to required_wh. grant_wh needs
        none, because it does not depend on the number of rounds.
        """
        withheld_share = MESSAGE_BUDGET_SHARE * (self.required_wh > 0)
        energy_wh += self.grant_wh + TUNING.budget_margin * self.required_wh
        return energy_wh / (1 - withheld_share)


def predict_lease_energy(rollout: Rollout, end_s: float) -> LeaseEnergy:
    """After the steps of rollout, rounds go on at their recent rate until end_s."""
    planner, snapshots, steps = rollout.planner, rollout.snapshots, rollout.steps
    scenario, world, final = planner.scenario, planner.world, snapshots[-1]
    schedules, rest = [step.schedule for step in steps], rollout.predict_rest()
    grant_wh, renewal_wh = _predict_uplinks(planner, snapshots, schedules)
    if not any(epoch.recipe and epoch.leader is not None for epoch in schedules):
        return LeaseEnergy(grant_wh, 0.0, grant_wh)
    rounds = [
        (time_s, -1 if step.schedule.leader is None else step.schedule.leader)
        for step in steps
        if step.schedule.recipe
        for time_s in np.linspace(step.schedule.deadline_s, step.end.time_s, int(step.epoch_count))
    ]
    times_s, leaders = map(np.array, zip(*rounds, strict=True))
    round_wh, path = 0.0, decode_state(final).path
    if final.leader is not None:
        round_s, round_wh = _measure_recent_rounds(world, snapshots, schedules)
        later_s = np.arange(final.time_s + round_s, end_s, round_s)
        later_leaders = path.get_leaders(later_s)
        times_s = np.append(times_s, later_s)
        leaders = np.append(leaders, np.where(later_leaders < 0, final.leader, later_leaders))
    routed_end_s = final.time_s + MAX_ROUTED_ORBIT_COUNT * float(world.energy.period_s.max())
    leadership_transfers = (
        RouteRequest(int(leaders[index]), int(leaders[index + 1]), times_s[index], path.state_bits)
        for index in np.flatnonzero(
            (np.diff(leaders) != 0) & (leaders[:-1] >= 0) & (leaders[1:] >= 0)
        )
    )
    leadership_transfer_wh = sum(
        route_bundle(world, request).energy_wh for request in leadership_transfers
    )
    cost = planner.strategy.get_current_option(planner.restore_state(final)).demand.cost
    bits = count_checkpoint_bits(scenario, cost)
    checkpoints_wh = _predict_checkpoints(world, times_s, leaders, bits, routed_end_s)
    target_count = min(len(rounds) + rest.round_count, 1e15)
    skipped_count = _count_skipped_rounds(planner, final, steps, times_s[math.ceil(target_count) :])
    standby_wh = _predict_standby_energy(world, schedules)
    surplus_wh = (round_wh + standby_wh) * max(len(times_s) - target_count - skipped_count, 0)
    role_wh = leadership_transfer_wh + standby_wh * min(target_count, len(times_s))
    spent_wh = role_wh + sum(checkpoints_wh.values()) + surplus_wh
    renewals_wh = _predict_renewals(
        world, times_s, leaders, renewal_wh, scenario.training.horizon_s
    )
    spent_wh += renewal_wh + float(renewals_wh.sum())
    if final.leader is None or not checkpoints_wh:
        return LeaseEnergy(spent_wh + grant_wh, spent_wh, grant_wh)
    streak = [count for count in checkpoints_wh if count >= target_count][:STREAK_LENGTH]
    last_count = streak[-1] if len(streak) == STREAK_LENGTH else len(times_s)
    sent_wh = [energy_wh for count, energy_wh in checkpoints_wh.items() if count <= last_count]
    surplus = slice(math.ceil(target_count), last_count)
    gap_count = _count_gap_rounds(world, times_s[surplus], leaders[surplus], routed_end_s)
    surplus_count = max(last_count - target_count - gap_count, 0)
    required_wh = role_wh + sum(sent_wh) + (round_wh + standby_wh) * surplus_count
    required_wh += renewal_wh + float(renewals_wh[:last_count].sum())
    required_wh += FINAL_REPORT_COUNT * max(sent_wh)
    return LeaseEnergy(spent_wh + grant_wh, required_wh, grant_wh)


def _predict_standby_energy(world: World, schedules: Sequence[Schedule]) -> float:
    """Return the standbys' mean watt-hours per round: their steps, and one hop of the sum each."""
    energies_wh = []
    for epoch in (epoch for epoch in schedules if epoch.recipe):
        hops = epoch.hops[(epoch.hops["kind"] == HopKind.REDUCE) & epoch.hops["has_model"]]
        hops = hops[hops["target"] == epoch.leader]
        hop_wh = compute_radio_energy(world, hops).sum() / max(len(hops), 1)
        steps_wh = epoch.step_s * world.energy.compute_w[list(epoch.standbys)] / HOUR_S
        energies_wh.append((hop_wh + steps_wh).sum())
    return float(np.mean(energies_wh))


def _predict_uplinks(
    planner: EpochScheduler, snapshots: Sequence[PlannerInput], schedules: Sequence[Schedule]
) -> tuple[float, float]:
    """Return the watt-hours of all Grants, and of one renewal on the routes of the last Grant."""
    world, ground, grant_wh, renewal_wh = planner.world, planner.world.satellite_count, 0.0, 0.0
    for snapshot, schedule in zip(snapshots[:-1], schedules, strict=True):
        if snapshot.leader is None and schedule.successor is not None:
            bits = planner.strategy.count_granted_model_bits(
                snapshot, planner.restore_state(snapshot)
            )
            bits += count_grant_bits(world)
            # Computed uplinks all have one rate, and distant ones are slow to generate.
            routed_bits = 8 * RENEWAL_BYTES if world.contacts.is_computed else bits
            request = RouteRequest(ground, schedule.successor, schedule.deadline_s, routed_bits)
            wh_per_bit = route_bundle(world, request).energy_wh / routed_bits
            grant_wh, renewal_wh = grant_wh + bits * wh_per_bit, 8 * RENEWAL_BYTES * wh_per_bit
    return grant_wh, renewal_wh


def _predict_renewals(
    world: World, times_s: FloatArray, leaders: IntArray, renewal_wh: float, horizon_s: float
) -> FloatArray:
    """Return, per round, the watt-hours of the renewal that answers its heartbeat, if any.

    Computed uplinks all cost renewal_wh. Those of a table may differ from pass to pass, so each
    renewal is routed behind the earlier ones when its heartbeat arrives, if that is by horizon_s.
    """
    renewals_wh, due_s, free_s = np.zeros(len(times_s)), 0.0, dict[int, float]()
    ground = world.satellite_count
    for index, (time_s, leader) in enumerate(zip(times_s.tolist(), leaders.tolist(), strict=True)):
        if leader < 0 or time_s <= due_s:
            continue
        due_s = time_s + max(MIN_HEARTBEAT_INTERVAL_S, HEARTBEAT_INTERVAL_SHARE * time_s)
        if world.contacts.is_computed:
            renewals_wh[index] = renewal_wh
            continue
        arrival_s = route_bundle(world, RouteRequest(leader, ground, time_s, 1.0)).arrival_s
        if arrival_s <= horizon_s:
            request = RouteRequest(ground, leader, arrival_s, 8 * RENEWAL_BYTES, free_s)
            if (routing := route_bundle(world, request)).routes:
                renewals_wh[index], free_s = routing.energy_wh, routing.free_s
    return renewals_wh


def _count_skipped_rounds(
    planner: EpochScheduler, final: PlannerInput, steps: Sequence[Step], times_s: FloatArray
) -> int:
    """Return how many of the surplus rounds at times_s the leader skips, awaiting an evaluation.

    See Planner._should_skip_round.
    """
    fleet_counts = final.held_counts.sum(0, keepdims=True)
    if planner.scenario.training.min_participation != "auto" or not fleet_counts.all():
        return 0
    predictor = planner.strategy.get_option(decode_state(final).decision.action).predictor
    totals = next(step.sample_totals for step in reversed(steps) if step.schedule.recipe)
    round_count = predict_held_rounds(predictor, fleet_counts, totals.max(), "quota")
    period_s, skipped_count, last_round_s = float(planner.world.energy.period_s.max()), 0, 0.0
    for index, time_s in enumerate(times_s.tolist()):
        is_due = time_s - last_round_s > min(period_s, BACKOFF_SHARE * time_s)
        if is_due or index < TUNING.max_round_ratio * round_count:
            last_round_s = time_s
        else:
            skipped_count += 1
    return skipped_count


def _count_gap_rounds(
    world: World, times_s: FloatArray, leaders: IntArray, routed_end_s: float
) -> int:
    """Return how many of the rounds at times_s end while a heartbeat waits for a downlink.

    A leader whose budget ends meanwhile sends its checkpoints earlier, and needs none of them.
    """
    gap_count = index = 0
    while index < len(times_s) and (time_s := float(times_s[index])) <= routed_end_s:
        request = RouteRequest(int(leaders[index]), world.satellite_count, time_s, 1.0)
        arrival_s = route_bundle(world, request).arrival_s if leaders[index] >= 0 else time_s
        gap_count += max(int(times_s.searchsorted(arrival_s)) - index - 1, 0)
        index = int(times_s.searchsorted(max(arrival_s, (1 + CHECKPOINT_SHARE) * time_s), "right"))
    return gap_count


def _measure_recent_rounds(
    world: World, snapshots: Sequence[PlannerInput], schedules: Sequence[Schedule]
) -> tuple[float, float]:
    """Return the interval and the energy, without transfers, of the later half of the rounds."""
    indices = [index for index, epoch in enumerate(schedules) if epoch.recipe]
    first = indices[len(indices) // 2]
    start, final = snapshots[first], snapshots[-1]
    transfer_wh = sum(
        compute_radio_energy(world, epoch.select_tile_hops()).sum() for epoch in schedules[first:]
    )
    round_count = final.round_count - start.round_count
    energy_wh = float(final.spent_wh - start.spent_wh - transfer_wh)
    return (final.time_s - start.time_s) / round_count, energy_wh / round_count


def _predict_checkpoints(
    world: World, times_s: FloatArray, leaders: IntArray, bits: float, routed_end_s: float
) -> dict[int, float]:
    """Return each checkpoint's energy by its round count. See LeaderOutbox._send_report."""
    energies_wh, free_s, index = dict[int, float](), dict[int, float](), 0
    due_count = 0
    while index < len(times_s):
        round_count, time_s, leader = index + 1, float(times_s[index]), int(leaders[index])
        due_index = int(times_s.searchsorted(time_s / (1 - 2 * CHECKPOINT_SHARE))) - 1
        index = max(min(index + int(CHECKPOINT_SHARE * round_count), due_index), index + 1)
        if leader < 0:
            continue
        due_count += 1
        if time_s > routed_end_s:
            energies_wh[round_count] = sum(energies_wh.values()) / max(due_count - 1, 1)
            continue
        request = RouteRequest(leader, world.satellite_count, time_s, bits, free_s)
        if (routing := route_bundle(world, request)).arrival_s == math.inf:
            continue
        if max(free_s.values(), default=0) > time_s:
            unloaded = route_bundle(world, replace(request, free_s={}))
            if routing.arrival_s > (1 + CHECKPOINT_SHARE) * unloaded.arrival_s:
                continue
        interval_s = time_s * max(CHECKPOINT_SHARE, 1 / round_count)
        if (later_s := time_s + CHECKPOINTS_PER_PASS * interval_s) < routing.arrival_s:
            later = route_bundle(world, replace(request, ready_s=later_s))
            if later.arrival_s < routing.arrival_s + interval_s:
                continue
        energies_wh[round_count], free_s = routing.energy_wh, routing.free_s
    return energies_wh
