"""The parts of an epoch's energy, and the updates that its round lacks."""

from enum import IntEnum

import numpy as np

from orbital_rebalancer.base.arrays import BoolArray, FloatArray, IntArray, RecordArray
from orbital_rebalancer.protocol.state.committed_state import CommittedState
from orbital_rebalancer.records.arrays import LOOPBACK_CONTACT
from orbital_rebalancer.records.log import Admission
from orbital_rebalancer.records.run_directory import WorldRecord
from orbital_rebalancer.records.schedule import Schedule
from orbital_rebalancer.results.log_reader import LoggedEpoch


class PrepaidUse(IntEnum):
    """The actions that are charged to the epoch in which they begin, and can end later."""

    RESTORATION = 0
    MOVE = 1
    TRAINING = 2  # with FedBuff


def _compute_hop_powers(
    hops: RecordArray, transmit_w: FloatArray, receive_w: FloatArray
) -> FloatArray:
    source_w, target_w = (
        np.append(values_w, 0.0)[hops[end].clip(max=len(values_w))]
        for end, values_w in (("source", transmit_w), ("target", receive_w))
    )
    return np.asarray(source_w + target_w)


def _compute_durations(actions: RecordArray, before_s: float) -> FloatArray:
    return np.asarray((actions["end_s"].clip(max=before_s) - actions["start_s"]).clip(min=0.0))


def compute_hop_energy(world: WorldRecord, hops: RecordArray, before_s: float = np.inf) -> float:
    """Return the watt-hours that the satellites at both ends of hops draw until before_s."""
    hops = hops[hops["contact"] != LOOPBACK_CONTACT]
    powers_w = _compute_hop_powers(hops, world.transmit_w, world.receive_w)
    return float((powers_w * _compute_durations(hops, before_s)).sum()) / 3600


def compute_amendment_energy(world: WorldRecord, schedule: Schedule) -> float:
    """Return what the satellites debit for an amendment. That includes its loopback hops."""
    powers_w = _compute_hop_powers(schedule.hops, world.transmit_w, world.receive_w)
    return float(powers_w @ _compute_durations(schedule.hops, np.inf)) / 3600


def compute_planned_energy(
    world: WorldRecord, schedule: Schedule, before_s: float = np.inf
) -> float:
    """Return the watt-hours that the actions draw until before_s, if none is refused."""
    rows = schedule.training
    joules = float((world.compute_w[rows["satellite"]] * _compute_durations(rows, before_s)).sum())
    if schedule.leader is not None:
        step_s = max(schedule.step_s - max(schedule.deadline_s - before_s, 0.0), 0.0)
        joules += float(world.compute_w[schedule.leader]) * step_s
    return joules / 3600 + compute_hop_energy(world, schedule.hops, before_s)


def compute_started_shares(
    world: WorldRecord, schedule: Schedule, time_s: float
) -> tuple[float, float]:
    """Return the shares of the energy of schedule, and of its tile hops, drawn until time_s."""
    hops = schedule.select_tile_hops()
    total_wh, transfer_wh = compute_planned_energy(world, schedule), compute_hop_energy(world, hops)
    return (
        compute_planned_energy(world, schedule, time_s) / (total_wh or 1.0),
        compute_hop_energy(world, hops, time_s) / (transfer_wh or 1.0),
    )


def compute_move_energy(world: WorldRecord, epoch: LoggedEpoch) -> float:
    """Return the commit's transfer_energy_wh without the share of the restorations."""
    schedule, energy_wh = epoch.plans[0].schedule, epoch.commit.transfer_energy_wh
    is_move = schedule.transfers["source"] < len(schedule.eligible)
    if is_move.all() or not energy_wh:
        return energy_wh
    hops = schedule.select_tile_hops()
    move_hops = hops[is_move[hops["transfer"]]]
    return energy_wh * compute_hop_energy(world, move_hops) / compute_hop_energy(world, hops)


def build_prepaid_loads(world: WorldRecord, epoch: LoggedEpoch) -> FloatArray:
    """Return (start_s, end_s, power_w, use) of the charged actions that outlast epoch."""
    if epoch.commit.is_unsent:
        return np.empty((0, 4))
    schedule, satellite_count = epoch.plans[0].schedule, len(world.transmit_w)
    hops = schedule.select_tile_hops()
    hops = hops[(hops["end_s"] > schedule.deadline_s) & (hops["contact"] != LOOPBACK_CONTACT)]
    refusals = epoch.commit.refusals
    is_charged = np.ones(satellite_count, bool)
    is_charged[[satellite for attempt, satellite, _ in refusals if attempt == 0]] = False
    powers_w = _compute_hop_powers(
        hops, world.transmit_w * is_charged, world.receive_w * is_charged
    )
    is_move = schedule.transfers["source"][hops["transfer"]] < satellite_count
    uses = np.where(is_move, PrepaidUse.MOVE, PrepaidUse.RESTORATION)
    rows = schedule.training[schedule.training["end_s"] > schedule.deadline_s]
    relays = [item[1] for item in refusals if item[0] == 0 and item[2] == Admission.RELAY_ONLY]
    rows = rows[~np.isin(rows["satellite"], relays)]
    training_w = world.compute_w[rows["satellite"]]
    training_uses = np.full(len(rows), PrepaidUse.TRAINING)
    return np.vstack(
        (
            np.column_stack((hops["start_s"], hops["end_s"], powers_w, uses)),
            np.column_stack((rows["start_s"], rows["end_s"], training_w, training_uses)),
        )
    )


def sum_prepaid_energy(loads: FloatArray, time_s: float) -> list[float]:
    """Return the watt-hours that build_prepaid_loads rows draw after time_s, by PrepaidUse."""
    starts_s, ends_s, powers_w, uses = loads.T
    energies_wh = powers_w * (ends_s - starts_s.clip(min=time_s)).clip(min=0.0) / 3600
    return [float(energies_wh @ (uses == use)) for use in PrepaidUse]


def find_emptied_satellites(state: CommittedState) -> BoolArray:
    """Return which satellites have lost all of their tiles."""
    held_counts, missing_counts = state.ownership.counts.sum(axis=2)
    return np.asarray((held_counts == 0) & (missing_counts > 0))


def count_eligible_satellites(schedule: Schedule) -> int:
    """Count the satellites that could train. schedule.eligible omits the unconfirmed trainers."""
    return len(np.union1d(np.flatnonzero(schedule.eligible), schedule.training["satellite"]))


def find_missed_updates(epoch: LoggedEpoch, initial_counts: IntArray) -> BoolArray:
    """Return the satellites whose updates the epoch's round lacks because of failures.

    These satellites were planned to train, or were left out because they were silent or had lost
    all of their tiles. A relay without tiles, now and in initial_counts, has no update to miss.
    """
    if (outcome := epoch.commit.get_round()) is None or epoch.plans[0].schedule.ground_round:
        return np.zeros(len(initial_counts), bool)
    previous = epoch.previous
    is_missed = previous.suspects | (previous.silent & epoch.commit.silent)
    is_missed &= (initial_counts + previous.ownership.counts[0]).any(axis=1)
    is_missed |= find_emptied_satellites(previous)
    is_missed[epoch.plans[0].schedule.round_training["satellite"]] = True
    is_missed[outcome.contributions["satellite"]] = False
    return np.asarray(is_missed)
