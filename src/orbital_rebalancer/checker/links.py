"""Checks each message against the contact plan and the injected link faults."""

import numpy as np

from orbital_rebalancer.base.arrays import BoolArray, FloatArray, IntArray, RecordArray
from orbital_rebalancer.checker.bundles import describe_parcel
from orbital_rebalancer.checker.chain import TIME_TOLERANCE_S
from orbital_rebalancer.checker.commit_log import LogReplay
from orbital_rebalancer.checker.findings import Findings
from orbital_rebalancer.checker.history import History
from orbital_rebalancer.checker.traffic import Traffic, report_rows
from orbital_rebalancer.checker.true_rates import RecordedRates
from orbital_rebalancer.records.arrays import CONTACT
from orbital_rebalancer.records.history import ParcelSent


def check_links(
    log: LogReplay,
    history: History,
    traffic: Traffic,
    parcels: list[ParcelSent],
    contacts: RecordArray,
    rates: RecordedRates,
    findings: Findings,
) -> None:
    """Check every planned Sent event."""
    _check_contacts(history, traffic, contacts, rates, findings)
    _check_overlaps(log, traffic, parcels, findings)
    _check_faults(log, history, traffic, findings)
    findings.counts["message_count"] = len(history.sent)


def _check_contacts(
    history: History,
    traffic: Traffic,
    contacts: RecordArray,
    rates: RecordedRates,
    findings: Findings,
) -> None:
    sent, indices = traffic.sent, traffic.hops["contact"][traffic.hop_indices]
    is_known = (indices >= 0) & (indices < len(contacts))
    rows = np.append(contacts, np.zeros(1, CONTACT)).take(np.where(is_known, indices, -1))
    is_open = (
        (rows["source"] == sent["source"])
        & (rows["target"] == sent["target"])
        & (rows["start_s"] - TIME_TOLERANCE_S <= sent["start_s"])
        & (sent["end_s"] <= rows["end_s"] + TIME_TOLERANCE_S)
    )
    # Host 0 writes the contact file, and only when an attempt's announcement reaches it.
    is_lost = indices >= len(contacts)
    if is_lost.any():
        last_epoch = max((file.last_epoch or 0 for file in history.hosts[0]), default=0)
        if history.is_single_host or history.has_gap(0, last_epoch):
            is_lost &= history.has_gap(0, last_epoch)
        else:
            is_lost &= sent["epoch"] >= last_epoch
        findings.unverified["closed-link"] += int(is_lost.sum())
    report_rows(findings, "closed-link", sent, ~is_open & ~is_lost, "is outside its contact")
    columns = (sent[name] for name in ("source", "target", "start_s", "end_s"))
    durations_s = rates.compute_nominal_durations("slow_link", *columns)
    capacities = rows["rate_bps"] * (durations_s + TIME_TOLERANCE_S)
    is_too_fast = is_open & (sent["bits"] > capacities)
    report_rows(findings, "rate-exceeded", sent, is_too_fast, "exceeds its contact's true rate")


def find_overlaps(starts_s: FloatArray, ends_s: FloatArray, *keys: IntArray) -> BoolArray:
    """Return which intervals overlap the preceding one that has the same keys."""
    order = np.lexsort((starts_s + ends_s, *keys))
    earlier, later = order[:-1], order[1:]
    is_early = starts_s[later] < ends_s[earlier] - TIME_TOLERANCE_S
    for key in keys:
        is_early &= key[earlier] == key[later]
    is_overlapping = np.zeros(len(order), bool)
    is_overlapping[later] = is_early
    return is_overlapping


def _check_overlaps(
    log: LogReplay, traffic: Traffic, parcels: list[ParcelSent], findings: Findings
) -> None:
    """After the first Lease, all forks and parcels share the links. Rewound terms are void."""
    sent = traffic.sent
    epochs, last_terms = sent["epoch"].clip(0, len(log.epochs)), np.zeros(len(log.epochs) + 1, int)
    np.maximum.at(last_terms, epochs, sent["term"])
    is_shared = (epochs > log.ground_epoch_count) & (sent["term"] == last_terms[epochs])
    segments = [(parcel, segment) for parcel in parcels for segment in parcel.segments]
    rows = np.reshape(
        [(parcel.source, parcel.target, *segment) for parcel, segment in segments], (-1, 4)
    )
    sources, targets, starts_s, ends_s = (
        np.append(sent[name], column)
        for name, column in zip(("source", "target", "start_s", "end_s"), rows.T, strict=True)
    )
    executions = np.pad(np.where(is_shared, 0, traffic.executions), (0, len(rows)))
    links = (sources * traffic.node_count + targets).astype(np.int64)
    is_overlapping = find_overlaps(starts_s, ends_s, executions, links)
    phrase = "overlaps the message before it"
    report_rows(findings, "link-overlap", sent, is_overlapping[: len(sent)], phrase)
    for index in np.flatnonzero(is_overlapping[len(sent) :]).tolist():
        findings.add_violation("link-overlap", f"{describe_parcel(segments[index][0])} {phrase}")


def _check_faults(log: LogReplay, history: History, traffic: Traffic, findings: Findings) -> None:
    """A fault binds the satellites of the hosts that recorded it, while their attempt lasts."""
    if not history.link_faults:
        return
    sent = history.sent
    # In format version 1 the receiver dropped the uplinks of a cut link, so stations record them.
    is_bound = traffic.is_planned & (sent["source"] < log.satellite_count)
    is_bound &= ~history.find_late_messages()
    for epoch in log.epochs:
        if len(epoch.plans) > 1:
            # An amendment's start ends faults that a later term's repetition then precedes.
            term = log.entry_terms[log.plans[epoch.number, 1].entry_index]
            is_bound &= (sent["epoch"] != epoch.number) | (sent["term"] <= term)
    # A fragment that is on the link when an epoch starts is subject to that epoch's faults.
    epoch_starts_s = np.array([0.0, *(epoch.plans[0].schedule.start_s for epoch in log.epochs)])
    starts_s = np.maximum(sent["start_s"], epoch_starts_s.take(sent["epoch"], mode="clip"))
    starts_s, ends_s = np.where(is_bound, starts_s, np.inf), sent["end_s"].copy()
    indices = sent["index"].copy()
    for fault, first, stop in history.link_faults:
        rows = slice(*indices.searchsorted([first, stop]))
        end_s = fault.time_s + fault.duration_s
        during = sent[rows][(ends_s[rows] >= fault.time_s) & (starts_s[rows] < end_s)]
        is_target = np.zeros(traffic.node_count, np.int64)
        is_target[log.satellite_count :] = fault.includes_coordinator
        is_target[list(fault.targets)] = 1
        end_counts = is_target[during["source"]] + is_target[during["target"]]
        is_cut = end_counts == (2 if fault.kind == "link_drop" else 1)
        phrase = f"crosses the {fault.kind} {fault.fault_id}"
        report_rows(findings, "traffic-across-fault", during, is_cut, phrase)
    findings.counts["link_fault_count"] = len(
        {link_fault.fault.fault_id for link_fault in history.link_faults}
    )
