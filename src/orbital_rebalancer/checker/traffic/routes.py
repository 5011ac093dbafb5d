"""Checks that updates travelled every hop of their routes."""

from collections.abc import Iterable

import numpy as np

from orbital_rebalancer.base.arrays import BoolArray, IntArray, RecordArray
from orbital_rebalancer.checker.findings import Findings
from orbital_rebalancer.checker.history.events import History
from orbital_rebalancer.checker.log.commit_log import LogReplay
from orbital_rebalancer.checker.traffic.hops import Traffic
from orbital_rebalancer.records.arrays import HopKind


def describe_hop(hop: np.void, epoch: int) -> str:
    return (
        f"epoch {epoch}: the {HopKind(hop['kind']).name} hop from node {hop['source']} to node "
        f"{hop['target']} at {hop['start_s']} s"
    )


class RouteCheck:
    """Each method checks one kind of route."""

    def __init__(
        self, log: LogReplay, history: History, traffic: Traffic, findings: Findings
    ) -> None:
        self._log = log
        self._history = history
        self._traffic = traffic
        self._findings = findings
        self._hops = traffic.hops
        self._epochs = traffic.plan_epochs[traffic.hop_plans]
        self.broadcast_hops = self._index_hops(HopKind.BROADCAST, "target")
        self.reduce_hops = self._index_hops(HopKind.REDUCE, "source")

    def _index_hops(self, kind: HopKind, end: str) -> IntArray:
        """Return, per plan and node, the hop of kind that has the node at end, or -1."""
        table = np.full((len(self._traffic.plan_epochs), self._traffic.node_count), -1)
        indices = np.flatnonzero(self._hops["kind"] == kind)
        table[self._traffic.hop_plans[indices], self._hops[end][indices]] = indices
        return table

    def report_hops(self, code: str, indices: IntArray, phrase: str) -> None:
        for index in indices.tolist():
            self._findings.add_violation(code, f"{self.describe_hop(index)} {phrase}")

    def report_unsent(self, code: str, indices: Iterable[int], phrase: str) -> None:
        for index in indices:
            source, epoch = int(self._hops["source"][index]), int(self._epochs[index])
            message = f"{self.describe_hop(index)} {phrase}"
            self._findings.add_missing_evidence(code, message, self._history.has_gap(source, epoch))

    def describe_hop(self, index: int) -> str:
        return describe_hop(self._hops[index], self._epochs[index])

    def list_unsent_reports(self) -> dict[tuple[int, int], RecordArray]:
        """Return, by (epoch, attempt), the HOP rows of the reports that were not sent in full."""
        traffic, reports = self._traffic, {}
        for plan, indices in zip(traffic.plans, self.reduce_hops, strict=True):
            indices = indices[indices >= 0]
            if len(unsent := indices[~traffic.is_complete[indices]]):
                reports[plan.epoch, plan.attempt] = self._hops[unsent]
        return reports

    def check_updates(self) -> None:
        """Each committed contribution reached the leader in messages that can hold a sum."""
        traffic = self._traffic
        is_carried = traffic.is_loopback.copy()
        streams = traffic.streams
        epochs = [self._log.epochs[plan.epoch - 1] for plan in traffic.plans]
        sizes = np.array([epoch.count_update_bytes() for epoch in epochs], np.int64)
        # Only tensor bytes are charged at the nominal size. Format version 1 did not count them.
        versions = np.array([epoch.plans[0].format_version for epoch in epochs])
        indices = traffic.hop_plans[streams["hop"]]
        byte_counts = np.where(
            versions[indices] == 1, streams["byte_count"], streams["tensor_byte_count"]
        )
        is_large = byte_counts >= sizes[indices]
        is_carried[streams["hop"][is_large & streams["is_complete"]]] = True
        is_delivered = self._find_delivered(is_carried)
        is_possible = None
        for epoch in traffic.epochs:
            schedule = epoch.plans[0].schedule
            if epoch.round is None or schedule.ground_round or schedule.exchange:
                continue
            attempts = traffic.find_attempts(epoch.number)
            satellites = epoch.round.contributions["satellite"]
            for satellite in satellites[~is_delivered[attempts, satellites].any(axis=0)].tolist():
                if is_possible is None:
                    is_possible = self._find_delivered(is_carried | self._find_hops_in_gaps())
                self._findings.add_missing_evidence(
                    "contribution-not-sent",
                    f"epoch {epoch.number}: the update of satellite {satellite} is committed, but "
                    "no recorded messages carried it to the leader",
                    bool(is_possible[attempts, satellite].any()),
                )

    def _find_hops_in_gaps(self) -> BoolArray:
        senders = zip(self._hops["source"].tolist(), self._epochs.tolist(), strict=True)
        return np.array([self._history.has_gap(*sender) for sender in senders], bool)

    def _find_delivered(self, is_carried: BoolArray) -> BoolArray:
        """Return, per plan and node, whether carried model hops lead from it to a station."""
        hops, node_count = self._hops, self._traffic.node_count
        indices = np.flatnonzero(is_carried & hops["has_model"] & (hops["kind"] == HopKind.REDUCE))
        offsets = self._traffic.hop_plans[indices] * node_count
        roots = np.arange(self.reduce_hops.size)
        roots[offsets + hops["source"][indices]] = offsets + hops["target"][indices]
        for _ in range(node_count.bit_length()):  # pointer doubling
            roots = roots[roots]
        return (roots % node_count >= self._log.satellite_count).reshape(self.reduce_hops.shape)
