"""Turns the events of a history into the faults that the commit log records."""

from collections import Counter
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from typing import Literal

import msgspec

from orbital_rebalancer.base.arrays import Ranges
from orbital_rebalancer.base.ranges import (
    RangeSequence,
    RangeSet,
    exclude_ranges,
    subtract_ranges,
    unite_ranges,
)
from orbital_rebalancer.records.facts import RealFault, ScheduledFault
from orbital_rebalancer.records.fault_set import FIRST_FACT_FORMAT_VERSION, FaultSet
from orbital_rebalancer.records.history import (
    Deleted,
    DiskDamaged,
    EpochStarted,
    FaultApplied,
    FaultInjected,
    FileDamaged,
    HistoryEvent,
    HostStarted,
    HostZeroSeen,
    Recovered,
    Stored,
    UnscheduledFault,
    UpdateCorrupted,
)
from orbital_rebalancer.scenario.faults import DISK_FAULT_KINDS, LIVE_DISK_FAULT_KINDS

STORE_EVENT_TYPES = (DiskDamaged, FileDamaged, FaultApplied, Recovered, Stored, Deleted)
_HOST_EVENT_TYPES = (HostStarted, HostZeroSeen, EpochStarted, FaultInjected, UnscheduledFault)
EVENT_TYPES = (*_HOST_EVENT_TYPES, *STORE_EVENT_TYPES, UpdateCorrupted)
"""The events that FaultCollector reads."""

_StoreEvent = DiskDamaged | FileDamaged | FaultApplied | Recovered | Stored | Deleted


@dataclass
class _StoreState:
    """Separates a store's unscheduled damage from that of the scheduled faults.

    A scheduled fault explains exactly the tiles that it destroyed. It explains a replaced directory
    or a shorter journal until the attempt after the store has recovered from it.
    """

    stage: Literal["undiscovered", "discovered", "recovered"] | None = None
    """Of the last scheduled fault. A process that survives one discovers it at its next plan."""
    was_target: bool = False
    expected_tiles: RangeSequence = ()
    """Tiles that only a Deleted event or a scheduled fault may remove."""
    journal_byte_count: int = 0

    def add_event(self, event: _StoreEvent) -> str | None:
        """Return the unscheduled damage that event shows, if any."""
        match event:
            case DiskDamaged() if event.kind in (*DISK_FAULT_KINDS, "rewound"):
                cause = self._find_loss(event.intact_ranges)
                is_live = event.kind in LIVE_DISK_FAULT_KINDS
                self.stage = "undiscovered" if is_live else "discovered"
                self.was_target, self.expected_tiles = True, []
                return cause
            case FaultApplied():
                self.expected_tiles = event.intact_ranges
            case Deleted():
                deleted = event.ranges + event.set_aside_ranges
                self.expected_tiles = exclude_ranges(self.expected_tiles, deleted)
            case FileDamaged(error=str()):
                return f"a disk error: {event.error}"
            case DiskDamaged(kind="replaced"):
                return self._attribute_rollback("its directory was replaced")
            case DiskDamaged():
                self.expected_tiles = []  # A restart would not find all of them in the journal.
                return self._attribute_corruption("its journal was damaged")
            case FileDamaged() if self.stage == "recovered":  # No further Recovered event follows.
                return None
            case FileDamaged():
                return self._attribute_corruption(f"its file {event.name} was damaged")
            case Recovered() | Stored():
                return self._add_tiles(event)
        return None

    def _add_tiles(self, event: Recovered | Stored) -> str | None:
        causes = []
        if event.journal_byte_count is not None:
            if event.journal_byte_count < self.journal_byte_count:
                causes.append(self._attribute_rollback("its journal became shorter"))
            self.journal_byte_count = event.journal_byte_count
        if isinstance(event, Recovered) and event.has_bad_tiles:
            causes.append(self._attribute_corruption("its tiles or its journal were damaged"))
        if self.stage != "undiscovered":  # Otherwise, event may describe the previous directory.
            if isinstance(event, Recovered):
                causes.append(self._find_loss(event.ranges))
                self.stage = self.stage and "recovered"
            self.expected_tiles = unite_ranges(self.expected_tiles, event.ranges)
        return next(filter(None, causes), None)

    def _find_loss(self, intact: Ranges | None) -> str | None:
        if intact is not None and subtract_ranges(
            self.expected_tiles, RangeSet.from_ranges(intact)
        ):
            return "it lost tiles that no scheduled fault had damaged"
        return None

    def _attribute_rollback(self, cause: str) -> str | None:
        self.stage = self.stage and "discovered"
        return None if self.stage else cause

    def _attribute_corruption(self, cause: str) -> str | None:
        """No recovery repairs the initial segment, so a target shows bad tiles at every start."""
        self.stage = self.stage and "discovered"
        return None if self.was_target else cause


class FaultCollector:
    """A fault's id depends only on the events, so a history that is read twice adds nothing."""

    def __init__(self, node_names: Sequence[str]) -> None:
        self.faults = FaultSet()
        self._node_names = node_names
        self._stores: dict[int, _StoreState] = {}
        self._damaged_stores: dict[int, _StoreState] = {}
        """Those with a stage."""
        self._failure_counts: Counter[str] = Counter()
        self._has_applied_events = True
        self._start_ids: set[int] = set()
        self._seen_start_ids: set[int] = set()
        """The starts of host 0 that have a history, and those that another host has seen."""

    def add_events(self, source: str, events: Iterable[HistoryEvent]) -> None:
        """Add the next events of the history file with the name source."""
        for event in events:
            match event:
                case HostStarted():
                    self._has_applied_events = event.format_version >= FIRST_FACT_FORMAT_VERSION
                    self._start_ids.add(event.start_id)
                case HostZeroSeen():
                    self._seen_start_ids.add(event.start_id)
                case EpochStarted():
                    self._end_recoveries()
                case FaultInjected():
                    self._add_scheduled_fault(event)
                case UpdateCorrupted():
                    self.faults.corrupted_updates.add(msgspec.structs.astuple(event))
                case UnscheduledFault():
                    self._failure_counts[source] += 1
                    fault_id = f"{source}-{self._failure_counts[source]}"
                    self.faults.unscheduled[fault_id] = RealFault(fault_id, event.name, event.cause)
                case _ if isinstance(event, STORE_EVENT_TYPES):
                    self._add_store_event(event)

    def add_lost_starts(self) -> None:
        """Call this after the histories of all hosts. A lost start of host 0 shows a rollback."""
        if self._seen_start_ids - self._start_ids:
            fault = RealFault("lost-history", "host 0", "it has lost the history of a start")
            self.faults.unscheduled[fault.fault_id] = fault

    def _add_scheduled_fault(self, event: FaultInjected) -> None:
        if event.targets or event.includes_coordinator:  # A role may be vacant.
            self.faults.scheduled[event.fault_id] = ScheduledFault(*msgspec.structs.astuple(event))
            if not self._has_applied_events:
                self.faults.applied_ids.add(event.fault_id)

    def _add_store_event(self, event: _StoreEvent) -> None:
        """The damage of one store counts as one fault, however often it shows."""
        if isinstance(event, FaultApplied):
            self.faults.applied_ids.add(event.fault_id)
        store = self._stores.setdefault(event.satellite, _StoreState())
        if cause := store.add_event(event):
            fault = RealFault(f"store-{event.satellite}", self._node_names[event.satellite], cause)
            self.faults.unscheduled.setdefault(fault.fault_id, fault)
        if store.stage:
            self._damaged_stores[event.satellite] = store

    def _end_recoveries(self) -> None:
        for satellite, store in list(self._damaged_stores.items()):
            if store.stage == "recovered":
                store.stage = None
                del self._damaged_stores[satellite]
