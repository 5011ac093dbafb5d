"""Finds events in a run's history, for starts and figures. The summary reads none of them."""

from collections import Counter
from collections.abc import Iterable, Iterator
from itertools import chain
from pathlib import Path
from typing import Any, TypeAlias

import numpy as np

from orbital_rebalancer.base.arrays import Ranges, RecordArray
from orbital_rebalancer.base.ranges import merge_ranges
from orbital_rebalancer.records.arrays import HOP, LOAD, HopKind
from orbital_rebalancer.records.history import (
    Appended,
    Debited,
    DiskDamaged,
    Elected,
    EpochStarted,
    FaultInjected,
    HistoryEvent,
    LoadDebited,
    ParcelSent,
    Recovered,
    Stored,
)
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.records.run_files import (
    find_last_event,
    list_history_files,
    read_replicated_debits,
)
from orbital_rebalancer.runtime.faults.history_scanner import find_events

Debits: TypeAlias = dict[tuple[int, str | tuple[int, int]], list[tuple[float, float, float]]]
"""Loads by satellite and either LoadDebited.key or (epoch, attempt)."""


def _find_events(
    directory: RunDirectory, file_pattern: str, *types: type[HistoryEvent]
) -> Iterator[Any]:
    """Yield the events of these types, without decoding the others."""
    for path in list_history_files(directory):
        if path.match(file_pattern):
            yield from find_events(path, types)[0]


def find_last_appends(directory: RunDirectory) -> dict[Path, Appended]:
    """Return the last complete Appended event of each history file that has one."""
    events = {path: find_last_event(path, Appended) for path in list_history_files(directory)}
    return {path: event for path, event in events.items() if event is not None}


def find_last_terms(directory: RunDirectory) -> dict[Path, int]:
    """Return the last term that each history file acquired or took part in, if it has one."""
    terms = {}
    for path in list_history_files(directory):
        events = find_last_event(path, Elected), find_last_event(path, EpochStarted)
        if any(events):
            terms[path] = max(event.term for event in events if event)
    return terms


def read_injected_faults(directory: RunDirectory, host_pattern: str = "*") -> list[FaultInjected]:
    """Return each scheduled fault once, in time order."""
    events = _find_events(directory, f"host-{host_pattern}-*.jsonl", FaultInjected)
    faults = {fault.fault_id: fault for fault in events}
    return sorted(faults.values(), key=lambda fault: fault.time_s)


def read_disk_damage(
    directory: RunDirectory, host_index: int
) -> Iterator[tuple[DiskDamaged, list[FaultInjected]]]:
    """Yield each damage of a host's disks, with the faults that had begun before it."""
    begun: dict[str, FaultInjected] = {}
    for event in _find_events(directory, f"host-{host_index}-*.jsonl", FaultInjected, DiskDamaged):
        if isinstance(event, FaultInjected):
            begun[event.fault_id] = event
        else:
            yield event, list(begun.values())


def read_undamaged_tiles(directory: RunDirectory, satellites: set[int]) -> dict[int, Ranges]:
    """Return the tiles that each of satellites has verified or stored since its last damage."""
    tiles: dict[int, Ranges] = {satellite: [] for satellite in satellites}
    events = _find_events(directory, "host-*.jsonl", DiskDamaged, Recovered, Stored)
    for event in events if satellites else ():
        if event.satellite in tiles:
            earlier = tiles[event.satellite] if isinstance(event, Stored) else []
            added = [] if isinstance(event, DiskDamaged) else event.ranges
            tiles[event.satellite] = merge_ranges(earlier + added)
    return tiles


def read_debits(directory: RunDirectory, *types: type[Debited | LoadDebited]) -> Debits:
    """Return the debits of these types. A load that was recorded again counts once."""
    return _merge_debits(_find_events(directory, "host-*.jsonl", *types))


def list_debiting_satellites(directory: RunDirectory, file_name: str) -> set[int]:
    return {event.satellite for event in _find_events(directory, file_name, Debited, LoadDebited)}


def _merge_debits(events: Iterable[Debited | LoadDebited]) -> Debits:
    debits: Debits = {}
    for event in events:
        key = event.key if isinstance(event, LoadDebited) else (event.epoch, event.attempt)
        previous = debits.setdefault((event.satellite, key), event.loads)
        if previous != event.loads:  # The action was executed again at another time.
            loads = Counter(previous)
            loads |= Counter(event.loads)
            debits[event.satellite, key] = list(loads.elements())
    return debits


def read_loads(directory: RunDirectory, *types: type[Debited | LoadDebited]) -> RecordArray:
    """Return the LOAD rows of the debits of these types, with those that format 7 replicated."""
    replicated = read_replicated_debits(directory) if LoadDebited in types else []
    debits = _merge_debits(chain(_find_events(directory, "host-*.jsonl", *types), replicated))
    rows = ((satellite, *load) for (satellite, _), loads in debits.items() for load in loads)
    return np.fromiter(rows, LOAD)


def read_parcel_hops(directory: RunDirectory) -> RecordArray:
    """Return each transmission of a parcel as a HOP row, ordered by start_s."""
    rows = set()
    for parcel in _find_events(directory, "host-*.jsonl", ParcelSent):
        link = HopKind.MODEL, True, parcel.source, parcel.target, parcel.contact, -1
        duration_s = max(sum(end_s - start_s for start_s, end_s in parcel.segments), 1e-12)
        for start_s, end_s in parcel.segments:
            rows.add((*link, start_s, end_s, parcel.bits * (end_s - start_s) / duration_s))
    return np.sort(np.array(list(rows), HOP), order="start_s")
