"""Checks each message against the contact plan and the injected link faults."""

from collections import defaultdict

import numpy as np
from msgspec.structs import asdict

from orbital_rebalancer.base.arrays import BoolArray, FloatArray, IntArray, RecordArray
from orbital_rebalancer.checker.findings import Findings
from orbital_rebalancer.checker.history.events import History
from orbital_rebalancer.checker.log.chain import TIME_TOLERANCE_S
from orbital_rebalancer.checker.log.commit_log import LogReplay
from orbital_rebalancer.checker.traffic.bundles import describe_parcel
from orbital_rebalancer.checker.traffic.hops import Traffic, describe_message, report_rows
from orbital_rebalancer.checker.traffic.true_rates import RecordedRates
from orbital_rebalancer.records.history import ParcelSent

TRANSMISSION = np.dtype(
    [(name, "q") for name in ("index", "source", "target", "term", "epoch", "execution")]
    + [("start_s", "d"), ("end_s", "d"), ("is_planned", "?")]
)
"""The columns of a SENT row that the checks of its sender need."""


def list_transmissions(sent: RecordArray, is_planned: BoolArray) -> RecordArray:
    rows = np.empty(len(sent), TRANSMISSION)
    for name in TRANSMISSION.names or ():
        rows[name] = is_planned if name == "is_planned" else sent[name]
    return rows


def check_contacts(
    history: History, traffic: Traffic, contact_count: int, rates: RecordedRates, findings: Findings
) -> None:
    """Check every planned Sent event."""
    sent, indices = traffic.sent, traffic.hops["contact"][traffic.hop_indices]
    rows = traffic.contacts.take(traffic.hop_indices)
    is_open = (
        (rows["source"] == sent["source"])
        & (rows["target"] == sent["target"])
        & (rows["start_s"] - TIME_TOLERANCE_S <= sent["start_s"])
        & (sent["end_s"] <= rows["end_s"] + TIME_TOLERANCE_S)
    )
    # Host 0 writes the contact file, and only when an attempt's announcement reaches it.
    is_lost = indices >= contact_count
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


class OverlapCheck:
    """After the first Lease, all forks and parcels share the links. Rewound terms are void."""

    def __init__(self, log: LogReplay, history: History, parcels: list[ParcelSent]) -> None:
        self._log, self._history = log, history
        self._last_terms = np.zeros(len(log.epochs) + 1, np.int64)
        self._segments: dict[int, list[tuple[ParcelSent, tuple[float, float]]]] = defaultdict(list)
        """By source. All stations have the key satellite_count."""
        for parcel in parcels:
            segments = self._segments[min(parcel.source, log.satellite_count)]
            segments += ((parcel, segment) for segment in parcel.segments)

    def add_terms(self, transmissions: RecordArray) -> None:
        """Call this for all TRANSMISSION rows before check_sender."""
        rows = transmissions[["epoch", "term"]][transmissions["is_planned"]]
        np.maximum.at(self._last_terms, rows["epoch"].clip(0, len(self._log.epochs)), rows["term"])

    def check_sender(self, node: int, transmissions: RecordArray, findings: Findings) -> None:
        """Check the TRANSMISSION rows of a satellite, or with satellite_count of all stations."""
        log, sent = self._log, transmissions[transmissions["is_planned"]]
        sent, segments = sent.take(sent["index"].argsort()), self._segments.get(node, [])
        epochs = sent["epoch"].clip(0, len(log.epochs))
        is_shared = (epochs > log.ground_epoch_count) & (sent["term"] == self._last_terms[epochs])
        rows = np.reshape(
            [(parcel.source, parcel.target, *segment) for parcel, segment in segments], (-1, 4)
        )
        sources, targets, starts_s, ends_s = (
            np.concatenate((sent[name], column))
            for name, column in zip(("source", "target", "start_s", "end_s"), rows.T, strict=True)
        )
        executions = np.zeros(len(sources), np.int64)
        executions[: len(sent)] = np.where(is_shared, 0, sent["execution"])
        links = (sources * len(log.genesis.node_names) + targets).astype(np.int64)
        for index in np.flatnonzero(find_overlaps(starts_s, ends_s, executions, links)).tolist():
            if index < len(sent):
                subject = describe_message(asdict(self._history.read_event(sent["index"][index])))
            else:
                subject = describe_parcel(segments[index - len(sent)][0])
            findings.add_violation("link-overlap", f"{subject} overlaps the message before it")


def check_link_faults(
    log: LogReplay, history: History, traffic: Traffic, sent: RecordArray, findings: Findings
) -> None:
    """A fault binds the satellites of the hosts that recorded it, while their attempt lasts."""
    if not history.link_faults:
        return
    # In format version 1 the receiver dropped the uplinks of a cut link, so stations record them.
    is_bound = traffic.is_planned & (sent["source"] < log.satellite_count)
    is_bound &= ~history.find_late_messages(sent)
    numbers, positions = np.unique(sent["epoch"], return_inverse=True)
    for number in numbers.tolist():
        if amendment := log.plans.get((number, 1)):
            # An amendment's start ends faults that a later term's repetition then precedes.
            term = log.entry_terms[amendment.entry_index]
            is_bound &= (sent["epoch"] != number) | (sent["term"] <= term)
    # A fragment that is on the link when an epoch starts is subject to that epoch's faults.
    epoch_starts_s = [
        log.epochs[number - 1].plans[0].schedule.start_s if number else 0.0
        for number in numbers.clip(0, len(log.epochs)).tolist()
    ]
    starts_s = np.maximum(sent["start_s"], np.array(epoch_starts_s)[positions])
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
