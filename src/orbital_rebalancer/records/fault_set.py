"""The union of several Faults records, in which each fault counts once."""

from collections.abc import Iterable

from orbital_rebalancer.records.facts import (
    CorruptedUpdate,
    Fact,
    Faults,
    Inventories,
    RealFault,
    ScheduledFault,
)
from orbital_rebalancer.scenario.faults import DAMAGING_FAULT_KINDS

FIRST_FACT_FORMAT_VERSION = 8
"""Earlier logs have no faults or inventories, and earlier histories no FaultApplied."""


class FaultSet:
    """Faults by id. Every host reports every scheduled fault, and repeats it after a restart."""

    def __init__(self, facts: Iterable[Fact] = ()) -> None:
        self.scheduled: dict[str, ScheduledFault] = {}
        self.applied_ids: set[str] = set()
        self.unscheduled: dict[str, RealFault] = {}
        self.corrupted_updates: set[CorruptedUpdate] = set()
        for fact in facts:
            self.add_fact(fact)

    def add_fact(self, fact: Fact) -> None:
        """Add the faults of a log entry, if it has any."""
        if isinstance(faults := fact.faults if isinstance(fact, Inventories) else fact, Faults):
            self.scheduled.update((fault.fault_id, fault) for fault in faults.scheduled)
            self.applied_ids.update(faults.applied_ids)
            self.unscheduled.update((fault.fault_id, fault) for fault in faults.unscheduled)
            self.corrupted_updates.update(faults.corrupted_updates)

    def build_record(self, excluded: "FaultSet | None" = None) -> Faults:
        """Return the faults that excluded lacks."""
        excluded = excluded or FaultSet()
        scheduled_ids = self.scheduled.keys() - excluded.scheduled.keys()
        unscheduled_ids = self.unscheduled.keys() - excluded.unscheduled.keys()
        return Faults(
            scheduled=tuple(map(self.scheduled.__getitem__, sorted(scheduled_ids))),
            applied_ids=tuple(sorted(self.applied_ids - excluded.applied_ids)),
            unscheduled=tuple(map(self.unscheduled.__getitem__, sorted(unscheduled_ids))),
            corrupted_updates=tuple(sorted(self.corrupted_updates - excluded.corrupted_updates)),
        )

    def list_applied_faults(self) -> list[ScheduledFault]:
        """Return the scheduled faults in time order, without those whose damage is still due."""
        faults = (
            fault
            for fault in self.scheduled.values()
            if fault.kind not in DAMAGING_FAULT_KINDS
            or fault.includes_coordinator
            or fault.fault_id in self.applied_ids
        )
        return sorted(faults, key=lambda fault: (fault.time_s, fault.fault_id))
