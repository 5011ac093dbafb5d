"""Compares the faults in the log with those in the history and in summary.json."""

import math
from collections import Counter

import msgspec

from orbital_rebalancer.checker.commit_log import LogReplay
from orbital_rebalancer.checker.findings import Findings
from orbital_rebalancer.checker.history import History
from orbital_rebalancer.records.facts import Faults, Inventories
from orbital_rebalancer.records.history import FaultApplied, FaultInjected, UnscheduledFault
from orbital_rebalancer.scenario.faults import DAMAGING_FAULT_KINDS


def _list_fault_entries(log: LogReplay) -> list[Faults]:
    facts = (fact.faults if isinstance(fact, Inventories) else fact for fact in log.facts.values())
    return [fact for fact in facts if isinstance(fact, Faults)]


def bound_recorded_faults(history: History) -> dict[str, tuple[float, float]]:
    """Return the closed interval of each count, for a summary that was derived from the history."""
    fault_count = len({event.fault_id for event in history.list_events(FaultInjected)})
    is_complete = all(file.is_stopped for file in history.hosts.get(0, ()))
    return {
        "fault_count": (fault_count, fault_count if is_complete else math.inf),
        "unscheduled_fault_count": (len(history.list_events(UnscheduledFault)), math.inf),
    }


def count_logged_faults(log: LogReplay) -> dict[str, tuple[float, float]]:
    """Return the counts as intervals of one value. A disk's damage counts once it is applied."""
    entries = _list_fault_entries(log)
    applied_ids = {fault_id for entry in entries for fault_id in entry.applied_ids}
    scheduled_ids = {
        fault.fault_id
        for entry in entries
        for fault in entry.scheduled
        if fault.includes_coordinator
        or fault.kind not in DAMAGING_FAULT_KINDS
        or fault.fault_id in applied_ids
    }
    unscheduled_ids = {fault.fault_id for entry in entries for fault in entry.unscheduled}
    return {
        "fault_count": (len(scheduled_ids),) * 2,
        "unscheduled_fault_count": (len(unscheduled_ids),) * 2,
    }


def check_logged_faults(log: LogReplay, history: History, findings: Findings) -> None:
    """The log of a finished run has every recorded fault, and none that no host recorded."""
    entries, astuple = _list_fault_entries(log), msgspec.structs.astuple
    injected = history.list_events(FaultInjected)
    recorded: set[tuple[object, ...]] = {
        astuple(event) for event in injected if event.targets or event.includes_coordinator
    }
    logged: set[tuple[object, ...]] = {
        astuple(fault) for entry in entries for fault in entry.scheduled
    }
    for fields in sorted(logged - recorded, key=str):
        message = f"the log has the fault {fields}, which no host recorded"
        is_in_gap = history.has_gap_between(0, len(log.epochs) + 1)
        findings.add_missing_evidence("fault-mismatch", message, is_in_gap)
    recorded |= {(event.fault_id, "applied") for event in history.list_events(FaultApplied)}
    logged |= {(fault_id, "applied") for entry in entries for fault_id in entry.applied_ids}
    unlogged = Counter(map(astuple, history.list_events(UnscheduledFault)))
    unlogged -= Counter(astuple(fault)[1:] for entry in entries for fault in entry.unscheduled)
    # The history of a host without an inventory may have been copied after the last entry.
    may_be_late = len(log.final_stores or ()) < log.satellite_count
    for fields in sorted((recorded - logged).union(unlogged), key=str):
        message = f"the log lacks the recorded fault {fields}"
        findings.add_missing_evidence("fault-mismatch", message, may_be_late)
