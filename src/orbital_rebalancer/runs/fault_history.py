"""The faults and the unplanned traffic and loads in a run's history."""

import contextlib
import mmap
import re
from collections import Counter
from collections.abc import Iterable, Iterator
from itertools import chain
from pathlib import Path
from typing import Any, Literal, TypeAlias

import msgspec
import numpy as np

from orbital_rebalancer.base.arrays import Ranges, RecordArray
from orbital_rebalancer.base.ranges import merge_ranges
from orbital_rebalancer.checker.inventory import read_inventories
from orbital_rebalancer.checker.replicated_debits import read_replicated_debits
from orbital_rebalancer.checker.run_files import find_last_event, list_history_files
from orbital_rebalancer.records.arrays import HOP, LOAD, HopKind
from orbital_rebalancer.records.history import (
    EVENT_DECODER,
    Appended,
    Debited,
    DiskDamaged,
    Elected,
    EpochStarted,
    FaultInjected,
    FileDamaged,
    HistoryEvent,
    HostStarted,
    HostZeroSeen,
    LoadDebited,
    ParcelSent,
    Recovered,
    Stored,
    UnscheduledFault,
)
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.scenario.faults import DISK_FAULT_KINDS

Debits: TypeAlias = dict[tuple[int, str | tuple[int, int]], list[tuple[float, float, float]]]
"""Loads by satellite and either LoadDebited.key or (epoch, attempt)."""


def _find_events(
    directory: RunDirectory, file_pattern: str, *types: type[HistoryEvent]
) -> Iterator[Any]:
    """Yield the events of these types, without decoding the others."""
    names = "|".join(event_type.__name__ for event_type in types)
    line_pattern = re.compile(rf'\{{"event":"(?:{names})".*'.encode())
    for path in list_history_files(directory):
        if not path.match(file_pattern) or path.stat().st_size == 0:
            continue
        with path.open("rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as data:
            lines = line_pattern.findall(data)
        for line in lines:
            with contextlib.suppress(msgspec.DecodeError):  # a partial line
                yield EVENT_DECODER.decode(line)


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


def build_load_rows(debits: Debits) -> RecordArray:
    """Return the LOAD rows of debits."""
    rows = ((satellite, *load) for (satellite, _), loads in debits.items() for load in loads)
    return np.fromiter(rows, LOAD)


def read_loads(
    directory: RunDirectory, *types: type[Debited | LoadDebited], excluded_epoch: int | None = None
) -> RecordArray:
    """Return the LOAD rows of the debits of these types, including the replicated ones."""
    replicated = read_replicated_debits(directory) if LoadDebited in types else []
    events = chain(_find_events(directory, "host-*.jsonl", *types), replicated)
    included = (
        event for event in events if isinstance(event, LoadDebited) or event.epoch != excluded_epoch
    )
    return build_load_rows(_merge_debits(included))


def read_unplanned_loads(directory: RunDirectory) -> list[tuple[float, float, float]]:
    """Return (start_s, end_s, power_w) of each parcel's hop and each standby's step."""
    return sorted(load[1:] for load in read_loads(directory, LoadDebited).tolist())


def read_parcel_hops(directory: RunDirectory) -> RecordArray:
    """Return each transmission of a parcel as a HOP row, ordered by start_s."""
    rows = set()
    for parcel in _find_events(directory, "host-*.jsonl", ParcelSent):
        link = HopKind.MODEL, True, parcel.source, parcel.target, parcel.contact, -1
        duration_s = max(sum(end_s - start_s for start_s, end_s in parcel.segments), 1e-12)
        for start_s, end_s in parcel.segments:
            rows.add((*link, start_s, end_s, parcel.bits * (end_s - start_s) / duration_s))
    return np.sort(np.array(list(rows), HOP), order="start_s")


class _DamageAttribution:
    """Finds the satellites whose stores show damage that no scheduled fault explains.

    A fault explains all damage until the attempt after the recovery that follows its discovery.
    It also explains bad tiles and files later on, since no recovery repairs the initial segment.
    """

    def __init__(self) -> None:
        self.unscheduled: set[int] = set()
        self._stages: dict[int, Literal["injected", "discovered", "recovered"]] = {}
        self._targets: set[int] = set()
        self._journal_byte_counts: dict[int, int] = {}

    def add_event(self, event: HistoryEvent) -> None:
        match event:
            case EpochStarted():
                self._stages = {
                    key: stage for key, stage in self._stages.items() if stage != "recovered"
                }
            case DiskDamaged() if event.kind in (*DISK_FAULT_KINDS, "rewound"):
                self._stages[event.satellite] = "injected"
                self._targets.add(event.satellite)
            case FileDamaged(error=str()):
                self.unscheduled.add(event.satellite)
            case DiskDamaged(kind="replaced"):
                self._add_damage(event.satellite, is_corruption=False)
            case DiskDamaged() | FileDamaged() | Recovered(has_bad_tiles=True):
                self._add_damage(event.satellite, is_corruption=True)
        if isinstance(event, Recovered | Stored) and event.journal_byte_count is not None:
            if event.journal_byte_count < self._journal_byte_counts.get(event.satellite, 0):
                self._add_damage(event.satellite, is_corruption=False)
            self._journal_byte_counts[event.satellite] = event.journal_byte_count
        if isinstance(event, Recovered) and self._stages.get(event.satellite) == "discovered":
            self._stages[event.satellite] = "recovered"

    def _add_damage(self, satellite: int, is_corruption: bool) -> None:
        if satellite in self._stages:
            self._stages[satellite] = "discovered"
        elif not (is_corruption and satellite in self._targets):
            self.unscheduled.add(satellite)


def count_unscheduled_faults(directory: RunDirectory) -> int:
    """Count the failed processes, hosts and disks, and the stores with unscheduled damage.

    The result is at least 1 if host 0 has lost the history of a start, with its failures.
    """
    fault_count, damage = 0, _DamageAttribution()
    seen_start_ids, start_ids = set(), set()
    types = (UnscheduledFault, HostStarted, HostZeroSeen, EpochStarted)
    store_types = (DiskDamaged, FileDamaged, Recovered, Stored)
    events = _find_events(directory, "host-*.jsonl", *types, *store_types)
    for event in chain(events, read_inventories(directory).list_recoveries()):
        match event:
            case UnscheduledFault():
                fault_count += 1
            case HostStarted(host_index=0):
                start_ids.add(event.start_id)
            case HostZeroSeen():
                seen_start_ids.add(event.start_id)
            case _:
                damage.add_event(event)
    return max(fault_count + len(damage.unscheduled), int(not seen_start_ids <= start_ids))
