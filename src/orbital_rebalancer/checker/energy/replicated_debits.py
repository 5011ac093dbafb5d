"""The records of debits that outlive the history of a lost host: replicas and plans."""

from collections.abc import Iterable

import numpy as np

from orbital_rebalancer.base.arrays import RecordArray
from orbital_rebalancer.records.arrays import LOAD
from orbital_rebalancer.records.facts import ChargedLoad
from orbital_rebalancer.records.history import LoadDebited
from orbital_rebalancer.records.run_directory import RunDirectory, WorldRecord
from orbital_rebalancer.records.run_files import read_replicated_debits
from orbital_rebalancer.records.schedule import Schedule


def list_lost_loads(
    directory: RunDirectory, recorded: Iterable[LoadDebited]
) -> list[tuple[float, float, float]]:
    """Return (start_s, end_s, power_w) of each replicated load that recorded lacks."""
    replicated_loads, recorded_loads = (
        {(event.satellite, event.key, load) for event in events for load in event.loads}
        for events in (read_replicated_debits(directory), recorded)
    )
    return sorted(load for _, _, load in replicated_loads - recorded_loads)


def list_planned_loads(world: WorldRecord, schedule: Schedule) -> list[ChargedLoad]:
    """Return the load of each hop's satellites and of each computation in schedule."""
    return [
        (satellite, start_s, end_s, float(powers_w[satellite]))
        for rows, column, powers_w in (
            (schedule.hops, "source", world.transmit_w),
            (schedule.hops, "target", world.receive_w),
            (schedule.build_compute_rows(), "satellite", world.compute_w),
        )
        for satellite, start_s, end_s in rows[[column, "start_s", "end_s"]].tolist()
        if satellite < len(world.idle_w)
    ]


def build_unrecorded_loads(
    world: WorldRecord, schedule: Schedule, recorded_satellites: Iterable[int]
) -> RecordArray:
    """Return the planned LOAD rows of the other satellites. None can have debited more."""
    recorded, loads = set(recorded_satellites), list_planned_loads(world, schedule)
    return np.array([load for load in loads if load[0] not in recorded], LOAD)
