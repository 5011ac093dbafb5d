"""Splits the mission time and the energy of an epoch by their causes."""

from typing import NamedTuple

import numpy as np

from orbital_rebalancer.base.arrays import BoolArray, RecordArray
from orbital_rebalancer.protocol.committed_state import CommittedState
from orbital_rebalancer.records.arrays import LOOPBACK_CONTACT, HopKind
from orbital_rebalancer.records.run_directory import WorldRecord
from orbital_rebalancer.records.schedule import Schedule
from orbital_rebalancer.runs.log_reader import LoggedEpoch


class TimeBreakdown(NamedTuple):
    """Parts of the mission time. Each instant counts for the first cause that applies."""

    arithmetic_s: float = 0.0
    """A satellite trains, or takes the server's step."""
    link_s: float = 0.0
    """Plans, models or updates are on a link. Tiles count only in an epoch without a round."""
    energy_wait_s: float = 0.0
    contact_wait_s: float = 0.0
    store_and_forward_s: float = 0.0
    """No epoch is open: a lease, a leader's state or the last checkpoint is on its way."""
    overhead_s: float = 0.0
    """The ground's step and commit, and the recovery from faults."""


def split_epoch_time(epoch: LoggedEpoch) -> TimeBreakdown:
    """Return parts that add up to the time from the previous state to the epoch's commit."""
    schedule, start_s = epoch.plans[0].schedule, epoch.previous.time_s
    training, hops, end_s = schedule.training, schedule.hops, schedule.deadline_s - schedule.step_s
    if len(training):
        hops = hops[hops["kind"] != HopKind.TILES]
        end_s = min(end_s, float(hops["end_s"].max()))
    elif schedule.leader is None and schedule.successor is not None:  # the job's first plan
        end_s = start_s
    training_s, busy_s = _measure_union([training], end_s), _measure_union([training, hops], end_s)
    wait_s = max(end_s - start_s - busy_s, 0.0)
    # In an epoch without a round, the wait is divided by the share of satellites that lack energy.
    paused_s = 0.0 if len(training) else schedule.paused_satellite_s / len(schedule.eligible)
    return TimeBreakdown(
        arithmetic_s=training_s + schedule.step_s,
        link_s=busy_s - training_s,
        energy_wait_s=min(paused_s, wait_s),
        contact_wait_s=max(wait_s - paused_s, 0.0),
        overhead_s=max(epoch.commit.time_s - end_s - schedule.step_s, 0.0),
    )


def _measure_union(tables: list[RecordArray], limit_s: float) -> float:
    """Return the time before limit_s that at least one row of tables covers."""
    starts_s, ends_s = (
        np.sort(np.concatenate([table[name] for table in tables])).clip(max=limit_s)
        for name in ("start_s", "end_s")
    )
    starts_s[1:] = np.maximum(starts_s[1:], ends_s[:-1])
    return float((ends_s - starts_s).sum())


def compute_hop_energy(world: WorldRecord, hops: RecordArray) -> float:
    """Return the watt-hours that the satellites at both ends of hops draw."""
    hops, satellite_count = hops[hops["contact"] != LOOPBACK_CONTACT], len(world.transmit_w)
    powers_w = sum(
        np.append(values_w, 0.0)[hops[end].clip(max=satellite_count)]
        for end, values_w in (("source", world.transmit_w), ("target", world.receive_w))
    )
    return float((powers_w * (hops["end_s"] - hops["start_s"])).sum()) / 3600


def compute_planned_energy(world: WorldRecord, schedule: Schedule) -> float:
    """Return the watt-hours of schedule if no satellite refuses an action."""
    rows = schedule.training
    joules = float((world.compute_w[rows["satellite"]] * (rows["end_s"] - rows["start_s"])).sum())
    if schedule.leader is not None:
        joules += float(world.compute_w[schedule.leader]) * schedule.step_s
    return joules / 3600 + compute_hop_energy(world, schedule.hops)


def compute_move_energy(world: WorldRecord, epoch: LoggedEpoch) -> float:
    """Return the commit's transfer_energy_wh without the share of the restorations."""
    schedule, energy_wh = epoch.plans[0].schedule, epoch.commit.transfer_energy_wh
    is_move = schedule.transfers["source"] < len(schedule.eligible)
    if is_move.all() or not energy_wh:
        return energy_wh
    hops = schedule.select_tile_hops()
    move_hops = hops[is_move[hops["transfer"]]]
    return energy_wh * compute_hop_energy(world, move_hops) / compute_hop_energy(world, hops)


def find_emptied_satellites(state: CommittedState) -> BoolArray:
    """Return which satellites have lost all of their tiles."""
    held_counts, missing_counts = state.ownership.counts.sum(axis=2)
    return np.asarray((held_counts == 0) & (missing_counts > 0))


def count_missed_updates(epoch: LoggedEpoch) -> int:
    """Return the updates that the epoch's round lacks because of failures.

    These satellites were planned to train, or were left out because they were silent or had lost
    all of their tiles.
    """
    if (outcome := epoch.commit.get_round()) is None:
        return 0
    is_missed = epoch.previous.suspects | find_emptied_satellites(epoch.previous)
    is_missed[epoch.plans[0].schedule.training["satellite"]] = True
    is_missed[outcome.contributions["satellite"]] = False
    return int(is_missed.sum())
