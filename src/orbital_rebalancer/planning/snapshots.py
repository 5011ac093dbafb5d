"""Snapshots that follow from a plan when nothing fails."""

import msgspec
import numpy as np

from orbital_rebalancer.base.arrays import IntArray, RecordArray
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.planning.spending import compute_schedule_energy
from orbital_rebalancer.records.arrays import LOAD
from orbital_rebalancer.records.schedule import PlannerInput, Schedule


def build_initial_snapshot(world: World, held_counts: IntArray) -> PlannerInput:
    """Return the state before the first epoch."""
    return PlannerInput(
        epoch=1,
        time_s=0.0,
        round_count=0,
        held_counts=held_counts,
        missing_counts=np.zeros_like(held_counts),
        range_counts=np.count_nonzero(held_counts, axis=1),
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
    held_counts, missing_counts = snapshot.held_counts.copy(), snapshot.missing_counts.copy()
    is_restoration = transfers["source"] >= len(held_counts)
    for counts, rows, column, sign in (
        (held_counts, transfers, "target", 1),
        (held_counts, transfers[~is_restoration], "source", -1),
        (missing_counts, transfers[is_restoration], "target", -1),
    ):
        np.add.at(counts, (rows[column], rows["class_index"]), sign * rows["tile_count"])
    received_counts = np.bincount(transfers["target"][~is_restoration], minlength=len(held_counts))
    return msgspec.structs.replace(
        snapshot,
        held_counts=held_counts,
        missing_counts=missing_counts,
        range_counts=snapshot.range_counts + received_counts,
    )


def advance_snapshot(snapshot: PlannerInput, schedule: Schedule, world: World) -> PlannerInput:
    """Return the state after every action of schedule succeeded. accuracies is unchanged."""
    loads = world.energy.build_loads(schedule.hops, schedule.training)
    trajectory = world.energy.integrate(
        snapshot.levels_wh, schedule.start_s, schedule.deadline_s, loads
    )
    has_reported = np.isin(np.arange(world.satellite_count), schedule.hops["source"])
    return msgspec.structs.replace(
        apply_transfers(snapshot, schedule.transfers),
        epoch=snapshot.epoch + 1,
        time_s=schedule.deadline_s,
        round_count=snapshot.round_count + (len(schedule.training) > 0),
        levels_wh=trajectory.end_levels_wh,
        spent_wh=snapshot.spent_wh + compute_schedule_energy(world, schedule),
        silent=snapshot.silent & ~has_reported,
        planner_state=schedule.planner_state,
    )
