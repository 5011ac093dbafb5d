"""Joins the recorded messages with the hops that the log planned."""

from functools import cached_property
from typing import Any

import numpy as np

from orbital_rebalancer.base.arrays import BoolArray, IntArray, RecordArray
from orbital_rebalancer.checker.findings import Findings
from orbital_rebalancer.checker.log.chain import TIME_TOLERANCE_S, Epoch
from orbital_rebalancer.checker.log.commit_log import LogReplay
from orbital_rebalancer.records.arrays import CONTACT, HOP, LOOPBACK_CONTACT, HopKind

STREAM = np.dtype(
    [(name, "q") for name in ("hop", "first_row", "message_count")]
    + [("bits", "d"), ("byte_count", "q"), ("tensor_byte_count", "q"), ("is_complete", "?")]
)


def describe_message(row: np.void | dict[str, Any]) -> str:
    """row is a SENT row, or the fields of a Sent event."""
    return (
        f"epoch {row['epoch']} attempt {row['attempt']}: the {HopKind(int(row['kind'])).name} "
        f"message from node {row['source']} to node {row['target']} at {row['start_s']} to "
        f"{row['end_s']} s ({row['bits']:g} bits, {row['byte_count']} bytes)"
    )


def report_rows(
    findings: Findings, code: str, sent: RecordArray, is_bad: BoolArray, phrase: str
) -> None:
    """Report each SENT row that is_bad selects."""
    for row in sent[is_bad] if is_bad.any() else ():
        findings.add_violation(code, f"{describe_message(row)} {phrase}")


def find_plans(plan_epochs: IntArray, epochs: IntArray, attempts: IntArray | int) -> IntArray:
    """Return the index of each plan among those with the sorted plan_epochs, or -1."""
    indices = plan_epochs.searchsorted(epochs) + attempts
    is_logged = indices < plan_epochs.searchsorted(epochs, "right")
    return np.where(is_logged & (np.asarray(attempts) >= 0), indices, -1)


class Traffic:
    """The hops of the plans of a window, and the part of each that was used.

    Plans, hops and transfers are numbered from the start of the window.
    """

    def __init__(
        self,
        log: LogReplay,
        epochs: list[Epoch],
        sent: RecordArray,
        contacts: RecordArray,
        findings: Findings,
    ) -> None:
        """sent has the SENT rows that name a plan of epochs, in the order of their indices."""
        self.epochs = epochs
        self.plans = plans = [plan for epoch in epochs for plan in epoch.plans]
        self.first_plan_index = log.plans[epochs[0].number, 0].plan_index if epochs else 0
        """Of plans[0] among all plans of the log."""
        self.node_count = len(log.genesis.node_names)
        self.plan_epochs = np.array([plan.epoch for plan in plans], np.int64)
        self.hops = np.frombuffer(b"".join(plan.schedule.hops.tobytes() for plan in plans), HOP)
        hop_counts = [len(plan.schedule.hops) for plan in plans]
        self.hop_plans = np.repeat(np.arange(len(plans)), np.array(hop_counts, np.int64))
        self.transfer_offsets = np.cumsum([0, *(len(plan.schedule.transfers) for plan in plans)])
        """Per plan, the index of its first transfer among those of all plans."""
        is_known = (self.hops["contact"] >= 0) & (self.hops["contact"] < len(contacts))
        self.contacts = np.zeros(len(self.hops), CONTACT)
        """Per hop. All zero if the contact plan lacks its contact."""
        self.contacts.put(np.flatnonzero(is_known), contacts.take(self.hops["contact"][is_known]))
        sent_hops = self._find_hops(sent)
        is_planned = sent_hops >= 0
        report_rows(findings, "unplanned-traffic", sent, ~is_planned, "is in no logged plan")
        self.is_planned = is_planned
        self.sent = sent if is_planned.all() else sent[is_planned]
        self.hop_indices = sent_hops[is_planned]
        """Per row of self.sent."""
        self.is_loopback = self._find_loopback_hops(log, findings)
        """These hops count as used, though they use no link and record no event."""
        self.used_start_s = np.where(self.is_loopback, self.hops["start_s"], np.inf)
        self.used_end_s = np.where(self.is_loopback, self.hops["end_s"], -np.inf)
        np.minimum.at(self.used_start_s, self.hop_indices, self.sent["start_s"])
        np.maximum.at(self.used_end_s, self.hop_indices, self.sent["end_s"])
        self.is_used = np.isfinite(self.used_start_s)
        self.is_complete = self.used_end_s >= self.hops["end_s"]
        is_outside = (
            self.sent["start_s"] < self.hops["start_s"][self.hop_indices] - TIME_TOLERANCE_S
        ) | (self.sent["end_s"] > self.hops["end_s"][self.hop_indices] + TIME_TOLERANCE_S)
        report_rows(findings, "unplanned-traffic", self.sent, is_outside, "is outside its hop")

    def _find_loopback_hops(self, log: LogReplay, findings: Findings) -> BoolArray:
        """A satellite's plan reaches the leader role only through that satellite."""
        authors = [plan.schedule.leader for plan in self.plans]
        leaders = np.array([-1 if author is None else author for author in authors], np.int64)
        hops, leaders = self.hops, leaders[self.hop_plans]
        is_root = np.maximum(hops["source"], hops["target"]) >= log.satellite_count
        is_loopback = is_root & (np.minimum(hops["source"], hops["target"]) == leaders)
        is_loopback &= (hops["contact"] == LOOPBACK_CONTACT) & (hops["kind"] <= HopKind.REDUCE)
        for plan in np.unique(self.hop_plans[is_root & (leaders >= 0) & ~is_loopback]).tolist():
            message = (
                f"epoch {self.plan_epochs[plan]}: satellite {authors[plan]} plans a ground hop"
            )
            findings.add_violation("unplanned-traffic", message)
        return np.asarray(is_loopback)

    @cached_property
    def streams(self) -> RecordArray:
        """STREAM rows: the totals of each execution of each hop."""
        order = np.lexsort((self.sent["execution"], self.hop_indices))
        hops, executions = self.hop_indices[order], self.sent["execution"][order]
        firsts = np.flatnonzero(np.diff(hops, prepend=-1) | np.diff(executions, prepend=-1))
        streams = np.zeros(len(firsts), STREAM)
        streams["hop"], streams["first_row"] = hops[firsts], order[firsts]
        streams["message_count"] = np.diff(firsts, append=len(order))
        for name in ("bits", "byte_count", "tensor_byte_count"):
            streams[name] = np.add.reduceat(self.sent[name][order], firsts)
        ends_s = np.maximum.reduceat(self.sent["end_s"][order], firsts)
        streams["is_complete"] = ends_s >= self.hops["end_s"][streams["hop"]]
        return streams

    def find_plans(self, epochs: IntArray, attempts: IntArray | int) -> IntArray:
        """Return the index of each plan, or -1."""
        return find_plans(self.plan_epochs, epochs, attempts)

    def find_attempts(self, epoch: int) -> slice:
        """Return the indices of the plans of epoch."""
        return slice(*self.plan_epochs.searchsorted([epoch, epoch + 1]).tolist())

    def _compute_keys(self, plans: IntArray, rows: RecordArray) -> IntArray:
        """Number the streams of all plans, and add the link."""
        transfer_count = int(self.hops["transfer"].max()) + 2
        streams = (plans * len(HopKind) + rows["kind"]) * transfer_count + rows["transfer"]
        senders = streams * self.node_count + rows["source"]
        return np.asarray(senders * self.node_count + rows["target"])

    def _find_hops(self, sent: RecordArray) -> IntArray:
        if len(self.hops) == 0:
            return np.full(len(sent), -1)
        plans = self.find_plans(sent["epoch"] - sent["plan_age"], sent["attempt"])
        hop_keys = self._compute_keys(self.hop_plans, self.hops)
        order = hop_keys.argsort()
        positions = hop_keys[order].searchsorted(self._compute_keys(plans, sent))
        indices = order.take(positions, mode="clip")
        is_match = self.hop_plans[indices] == plans
        for name in ("kind", "source", "target", "transfer"):
            is_match &= self.hops[name][indices] == sent[name]
        return np.where(is_match, indices, -1)
