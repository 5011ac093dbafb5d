"""Snapshots that follow from a plan when nothing fails."""

import msgspec
import numpy as np

from orbital_rebalancer.base.arrays import IntArray, RecordArray
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.planning.leadership.bundle_routing import (
    MAX_WINDOW_S,
    SearchBounds,
    find_route,
)
from orbital_rebalancer.planning.planner_state import decode_state
from orbital_rebalancer.planning.spending import compute_schedule_energy
from orbital_rebalancer.records.arrays import FRAGMENT_COUNT, LOAD
from orbital_rebalancer.records.ground import select_reported
from orbital_rebalancer.records.routes import RouteRequest
from orbital_rebalancer.records.schedule import PlannerInput, Schedule
from orbital_rebalancer.records.scheduled_transfers import add_scheduled_transfers
from orbital_rebalancer.records.transfers import count_transferred

GRANT_BYTES, GRANT_BYTES_PER_SATELLITE = 2500, 30
MAX_LEASE_BITS = 8 * 20e3
"""The bound on count_grant_bits for the predicted arrival of a lease."""


def count_grant_bits(world: World) -> int:
    """Return the typical size of a Grant with the parcel's header, and without a model."""
    return 8 * (GRANT_BYTES + GRANT_BYTES_PER_SATELLITE * world.satellite_count)


def build_initial_snapshot(world: World, held_counts: IntArray) -> PlannerInput:
    """Return the state before the first epoch."""
    return PlannerInput(
        epoch=1,
        time_s=0.0,
        round_count=0,
        held_counts=held_counts,
        missing_counts=np.zeros_like(held_counts),
        range_counts=np.zeros(world.satellite_count, np.int64),
        levels_wh=world.energy.initial_wh,
        silent=np.zeros(world.satellite_count, bool),
        failed_links=(),
        accuracies=(),
        planner_state=b"",
    )


def delay_snapshot(snapshot: PlannerInput, world: World, delay_s: float) -> PlannerInput:
    """Return the state after every satellite has idled for delay_s."""
    time_s = snapshot.time_s + delay_s
    idle = world.energy.integrate(snapshot.levels_wh, snapshot.time_s, time_s, np.zeros(0, LOAD))
    return msgspec.structs.replace(snapshot, time_s=time_s, levels_wh=idle.end_levels_wh)


def apply_transfers(snapshot: PlannerInput, transfers: RecordArray) -> PlannerInput:
    """Return the state with the counts changed by the TRANSFER rows."""
    sent, received, restored = count_transferred(transfers, snapshot.held_counts.shape)
    is_move = (transfers["source"] < len(sent)) & (transfers["tile_count"] > 0)
    range_counts = np.bincount(transfers["target"][is_move], minlength=len(sent))[: len(sent)]
    ground_counts = snapshot.ground_counts
    if (downlinked_counts := sent.sum(0) - received.sum(0)).any():
        ground_counts = downlinked_counts + (0 if ground_counts is None else ground_counts)
    return msgspec.structs.replace(
        snapshot,
        held_counts=np.maximum(snapshot.held_counts - sent + received + restored, 0),
        ground_counts=ground_counts,
        missing_counts=snapshot.missing_counts - restored,
        range_counts=snapshot.range_counts + range_counts,
    )


def estimate_arrival(
    world: World, snapshot: PlannerInput, target: int, bits: float, max_wait_s: float = MAX_WINDOW_S
) -> float:
    """Return when bits from the leader reach target, or infinity if not in about max_wait_s."""
    source = world.satellite_count if snapshot.leader is None else snapshot.leader
    if source == target:
        return snapshot.time_s
    request = RouteRequest(source, target, snapshot.time_s, bits)
    route = find_route(world, request, bits, {}, SearchBounds(max_wait_s))
    return route[-1][1] if route else np.inf


def advance_snapshot(snapshot: PlannerInput, schedule: Schedule, world: World) -> PlannerInput:
    """Return the state after every action of schedule succeeded. accuracies is unchanged."""
    energy, transfers = world.energy, snapshot.open_transfers
    trajectory = energy.debit_loads(
        snapshot.levels_wh,
        schedule.start_s,
        schedule.deadline_s,
        energy.build_loads(schedule.hops, schedule.training),
        energy.build_loads(transfers.hops, schedule.training[:0]),
    )
    has_reported = np.isin(np.arange(world.satellite_count), schedule.hops["source"])
    transfers = add_scheduled_transfers(transfers, schedule, snapshot.epoch)
    count = world.satellite_count
    due_counts = transfers.count_due_fragments(schedule.hops, count, schedule.deadline_s)
    handoffs = transfers.list_unsettled()
    handoffs["tile_count"] = due_counts // FRAGMENT_COUNT - transfers.rows["settled_tile_count"]
    has_trained = np.isin(np.arange(world.satellite_count), schedule.training["satellite"])
    if snapshot.has_trained is not None:
        has_trained |= snapshot.has_trained
    snapshot = msgspec.structs.replace(
        apply_transfers(snapshot, handoffs[select_reported(has_reported, handoffs["target"])]),
        open_transfers=transfers.settle_tiles(due_counts, has_reported, schedule.deadline_s),
        epoch=snapshot.epoch + 1,
        time_s=schedule.deadline_s,
        round_count=snapshot.round_count + schedule.has_round,
        levels_wh=trajectory.end_levels_wh,
        spent_wh=snapshot.spent_wh + compute_schedule_energy(energy, schedule),
        silent=snapshot.silent & ~has_reported,
        unconfirmed=tuple(node for node in snapshot.unconfirmed if not has_reported[node]),
        planner_state=schedule.planner_state,
        has_trained=has_trained,
        standbys=schedule.standbys,
    )
    if schedule.successor is None:
        return snapshot
    path = decode_state(snapshot).path
    lease_bits = min(count_grant_bits(world), MAX_LEASE_BITS)
    bits = lease_bits if snapshot.leader is None else path.state_bits
    if path.uplink_s:
        snapshot = delay_snapshot(snapshot, world, path.uplink_s)
    arrival_s = min(estimate_arrival(world, snapshot, schedule.successor, bits), energy.end_s)
    leader = schedule.successor if schedule.successor < world.satellite_count else None
    snapshot = delay_snapshot(snapshot, world, max(arrival_s - snapshot.time_s, 0))
    return msgspec.structs.replace(snapshot, leader=leader)
