"""The debits outside plans that outlive the history of a lost host."""

from collections.abc import Iterable

from orbital_rebalancer.checker.run_files import translate_errors
from orbital_rebalancer.records.history import LoadDebited, read_events
from orbital_rebalancer.records.run_directory import RunDirectory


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
