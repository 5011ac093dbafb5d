"""Compares the faults in the log with those in the history and in summary.json."""

import math
from collections import Counter
from itertools import chain

from msgspec.structs import astuple

from orbital_rebalancer.checker.findings import Findings
from orbital_rebalancer.checker.history.events import FaultEvent, History
from orbital_rebalancer.checker.log.commit_log import LogReplay
from orbital_rebalancer.records.facts import Faults, Inventories
from orbital_rebalancer.records.history import (
    FaultApplied,
    FaultInjected,
    UnscheduledFault,
    UpdateCorrupted,
)
from orbital_rebalancer.scenario.faults import DAMAGING_FAULT_KINDS
from orbital_rebalancer.scenario.schema import Scenario


def list_fault_entries(log: LogReplay) -> list[Faults]:
    facts = (fact.faults if isinstance(fact, Inventories) else fact for fact in log.facts.values())
    return [fact for fact in facts if isinstance(fact, Faults)]


def has_low_income(log: LogReplay) -> bool:
    entries = list_fault_entries(log)
    return any(fault.kind == "low_income" for entry in entries for fault in entry.scheduled)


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
    entries = list_fault_entries(log)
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
    updates = {update for entry in entries for update in entry.corrupted_updates}
    return {
        "corrupted_update_count": (len(updates),) * 2,
        "repaired_update_count": (sum(is_repaired for *_, is_repaired in updates),) * 2,
        "fault_count": (len(scheduled_ids),) * 2,
        "unscheduled_fault_count": (len(unscheduled_ids),) * 2,
    }


def is_undisturbed(log: LogReplay, history: History) -> bool:
    """Whether the run had one term, no unscheduled fault and no gap in its history.

    Nothing can then have come between a charge and its debit or refund.
    """
    return not (
        len(set(log.entry_terms)) > 1
        or any(entry.unscheduled for entry in list_fault_entries(log))
        or history.has_gap_between(0, len(log.epochs))
    )


def _find_unlogged_faults(entries: list[Faults], events: list[FaultEvent]) -> set[str]:
    """Return a description of each of events that entries lack."""
    scheduled = {astuple(fault) for entry in entries for fault in entry.scheduled}
    applied_ids = {fault_id for entry in entries for fault_id in entry.applied_ids}
    counts = Counter(astuple(fault)[1:] for entry in entries for fault in entry.unscheduled)
    updates = {update for entry in entries for update in entry.corrupted_updates}
    unlogged = set()
    for event in events:
        if isinstance(event, UnscheduledFault):
            counts[astuple(event)] -= 1
            if counts[astuple(event)] < 0:
                unlogged.add(str(event))
        elif isinstance(event, UpdateCorrupted):
            if astuple(event) not in updates:
                unlogged.add(str(event))
        elif isinstance(event, FaultApplied):
            if event.fault_id not in applied_ids:
                unlogged.add(f"FaultApplied(fault_id={event.fault_id!r})")
        elif (event.targets or event.includes_coordinator) and astuple(event) not in scheduled:
            unlogged.add(str(event))
    return unlogged


def check_logged_faults(
    log: LogReplay, history: History, scenario: Scenario, findings: Findings
) -> None:
    """The log of a finished run has every recorded fault, and none that no host recorded."""
    entries = list_fault_entries(log)
    recorded = set(map(astuple, history.list_events(FaultInjected)))
    logged = {astuple(fault) for entry in entries for fault in entry.scheduled}
    if logged and not scenario.faults.has_faults:
        message = "the log has a scheduled fault, but the scenario has none"
        findings.add_violation("fault-mismatch", message)
    recorded.update(map(astuple, history.list_events(UpdateCorrupted)))
    logged.update(update for entry in entries for update in entry.corrupted_updates)
    for fields in sorted(logged - recorded, key=str):
        message = f"the log has the fault {fields}, which no host recorded"
        is_in_gap = history.has_gap_between(0, len(log.epochs) + 1)
        findings.add_missing_evidence("fault-mismatch", message, is_in_gap)
    # Only the history of another host without an inventory can arrive after the last entry.
    known_hosts = {0, *(history.host_indices[satellite] for satellite in log.final_stores or ())}
    by_host = history.fault_events
    known_events = [event for host in known_hosts for event in by_host.get(host, ())]
    omitted = _find_unlogged_faults(entries, known_events)
    for description in sorted(_find_unlogged_faults(entries, list(chain(*by_host.values())))):
        message = f"the log lacks the recorded fault {description}"
        findings.add_missing_evidence("fault-mismatch", message, description not in omitted)
