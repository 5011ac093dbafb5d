"""The records of debits that outlive the history of a lost host: replicas and plans."""

from collections.abc import Iterable

import numpy as np

from orbital_rebalancer.base.arrays import RecordArray
from orbital_rebalancer.checker.run_files import translate_errors
from orbital_rebalancer.records.arrays import LOAD
from orbital_rebalancer.records.history import LoadDebited, read_events
from orbital_rebalancer.records.run_directory import RunDirectory, WorldRecord
from orbital_rebalancer.records.schedule import Schedule


def read_replicated_debits(directory: RunDirectory) -> list[LoadDebited]:
    if not (path := directory.replicated_debits).exists():
        return []
    with translate_errors(path):
        return [event for event in read_events(path) if isinstance(event, LoadDebited)]


def list_lost_loads(
    directory: RunDirectory, recorded: Iterable[LoadDebited]
) -> list[tuple[float, float, float]]:
    """Return (start_s, end_s, power_w) of each replicated load that recorded lacks."""
    replicated_loads, recorded_loads = (
        {(event.satellite, event.key, load) for event in events for load in event.loads}
        for events in (read_replicated_debits(directory), recorded)
    )
    return sorted(load for _, _, load in replicated_loads - recorded_loads)


def build_unrecorded_loads(
    world: WorldRecord, schedule: Schedule, recorded_satellites: Iterable[int]
) -> RecordArray:
    """Return the planned LOAD rows of the other satellites. None can have debited more."""
    satellites = set(range(len(world.idle_w))).difference(recorded_satellites)
    loads = [
        (satellite, start_s, end_s, powers_w[satellite])
        for rows, column, powers_w in (
            (schedule.hops, "source", world.transmit_w),
            (schedule.hops, "target", world.receive_w),
            (schedule.training, "satellite", world.compute_w),
        )
        for satellite, start_s, end_s in rows[[column, "start_s", "end_s"]].tolist()
        if satellite in satellites
    ]
    if (leader := schedule.leader) in satellites:
        end_s = schedule.deadline_s
        loads.append((leader, end_s - schedule.step_s, end_s, world.compute_w[leader]))
    return np.array(loads, LOAD)
