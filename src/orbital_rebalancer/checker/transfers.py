"""Checks that every fragment of a handed-off tile crossed a whole route before its receipt."""

from collections import defaultdict
from itertools import pairwise

import numpy as np

from orbital_rebalancer.base.arrays import BoolArray, FloatArray, Ranges, RecordArray
from orbital_rebalancer.checker.chain import TIME_TOLERANCE_S
from orbital_rebalancer.checker.commit_log import LogReplay
from orbital_rebalancer.checker.findings import Findings
from orbital_rebalancer.checker.history import History
from orbital_rebalancer.checker.ownership import Handoff
from orbital_rebalancer.checker.routes import RouteCheck
from orbital_rebalancer.checker.tile_set import TileSet
from orbital_rebalancer.checker.traffic import Traffic, report_rows
from orbital_rebalancer.records.arrays import FRAGMENT_COUNT, SPAN, TRANSFER, HopKind
from orbital_rebalancer.records.transfers import ROW_BITS, get_spans

MAX_CHUNK_HEADER_BYTES = 256
"""The framing of a chunk of tiles, which their nominal size includes."""


class TransferCheck:
    """Spans are numbered through all plans. A hop's offsets count the fragments of its span."""

    def __init__(
        self,
        log: LogReplay,
        history: History,
        traffic: Traffic,
        routes: RouteCheck,
        findings: Findings,
    ) -> None:
        self._log, self._history, self._traffic = log, history, traffic
        self._routes, self._findings = routes, findings
        plans = [logged.plan for logged in log.plans.values()]
        self._bounds_s = np.array([(p.schedule.start_s, p.schedule.deadline_s) for p in plans])
        self._transfers = _join_tables([plan.schedule.transfers for plan in plans], TRANSFER)
        self._spans = _join_tables([get_spans(plan.schedule, plan.epoch) for plan in plans], SPAN)
        self._indices = np.flatnonzero(traffic.hops["kind"] == HopKind.TILES)
        """Of the TILES hops in traffic.hops. Positions in this array number them here."""
        self._hops, self._hop_plans = traffic.hops[self._indices], traffic.hop_plans[self._indices]
        self._hop_spans = traffic.transfer_offsets[self._hop_plans] + self._hops["transfer"]
        self._sizes = (self._spans["stop"] - self._spans["first"])[self._hop_spans]
        self._first_hops = self._hop_spans.searchsorted(np.arange(len(self._spans) + 1)).tolist()
        self._is_complete = np.zeros(len(self._hops), bool)
        self._carried: dict[int, TileSet] = defaultdict(TileSet)
        """The offsets that were sent on each hop, unless one message carried all."""

    def check_routes(self, tile_bits: float) -> None:
        """Each span has a route from its transfer's source to its target, charged at its size."""
        hops, spans, report = self._hops, self._hop_spans, self._routes.report_hops
        epochs, rows = np.divmod(self._spans["transfer_id"][spans], 1 << ROW_BITS)
        openers = self._traffic.transfer_offsets[self._traffic.find_plans(epochs, 0)] + rows
        transfers, ground = self._transfers.take(openers, mode="clip"), self._log.satellite_count
        is_first, is_last = np.diff(spans, prepend=-1) != 0, np.diff(spans, append=-1) != 0
        sources = np.where(is_first, transfers["source"], np.roll(hops["target"], 1))
        is_broken = np.minimum(hops["source"], ground) != np.minimum(sources, ground)
        is_broken |= (openers > spans) | (is_last & (hops["target"] != transfers["target"]))
        report("broken-route", self._indices[is_broken], "does not continue its route")
        is_wrong = ~np.isclose(hops["bits"], self._sizes * tile_bits / FRAGMENT_COUNT, 1e-9, 0)
        report("wrong-nominal-size", self._indices[is_wrong], "has another size than its span")

    def check_chunks(self, tile_bits: float) -> None:
        """A chunk has its hop's pace and lies in its epoch, and a relay forwards what arrived."""
        is_tiles = self._traffic.sent["kind"] == HopKind.TILES
        sent, findings = self._traffic.sent[is_tiles], self._findings
        if len(sent) == 0:
            return
        positions = self._indices.searchsorted(self._traffic.hop_indices[is_tiles])
        hops, sizes = self._hops[positions], self._sizes[positions]
        durations_s = np.maximum(hops["end_s"] - hops["start_s"], np.finfo(float).eps)
        errors_s = sent["bits"] / hops["bits"] * durations_s - (sent["end_s"] - sent["start_s"])
        is_wrong = np.abs(errors_s) > TIME_TOLERANCE_S
        report_rows(findings, "wrong-nominal-size", sent, is_wrong, "does not have its hop's pace")
        excess = sent["byte_count"] - sent["bits"] / tile_bits * self._log.genesis.record_byte_count
        is_wrong = (excess <= 0) | (excess > MAX_CHUNK_HEADER_BYTES)
        report_rows(findings, "implausible-byte-count", sent, is_wrong, "does not fit its payload")
        plans = self._traffic.find_plans(sent["epoch"], sent["attempt"])
        start_s, end_s = (self._bounds_s[plans] + (-TIME_TOLERANCE_S, TIME_TOLERANCE_S)).T
        is_wrong = (plans < 0) | (sent["end_s"] < start_s) | (sent["end_s"] > end_s)
        report_rows(findings, "unplanned-traffic", sent, is_wrong, "is outside its epoch")

        rounding_s = 4 * float(np.spacing(hops["end_s"].max()))
        margin = round(4 * rounding_s * float((sizes / durations_s).max()))
        firsts, stops = (
            np.rint(np.clip((times_s - hops["start_s"]) / durations_s, 0, 1) * sizes).astype(int)
            for times_s in (sent["start_s"] - rounding_s, sent["end_s"] + rounding_s)
        )
        self._is_complete[positions[(firsts == 0) & (stops == sizes)]] = True
        rows = np.column_stack((positions, firsts, stops))[~self._is_complete[positions]]
        for position, first, stop in rows.tolist():
            self._carried[position].add([(first, stop)])
        is_suspect = ~self._is_complete[:-1] & (np.diff(self._hop_spans) == 0)
        for position in np.flatnonzero(is_suspect).tolist():
            forwarded = self._list_carried(position + 1)
            if self._carried[position].find_absent(
                (first + margin, stop - margin) for first, stop in forwarded
            ):
                hop = self._routes.describe_hop(self._indices[position])
                message = f"{hop} carried fewer tiles than its relay forwarded"
                findings.add_missing_evidence(
                    "causality", message, self._has_gap([position], "source")
                )

    def check_handoffs(
        self, handoffs: list[Handoff], light_s: FloatArray, is_admitted: BoolArray
    ) -> None:
        """light_s is per hop. is_admitted[plan, satellite] tells who debited their transfers."""
        spans_by_id = defaultdict(list)
        for (transfer_id, first, *_), bounds in zip(
            self._spans.tolist(), pairwise(self._first_hops), strict=True
        ):
            if route := range(*bounds):
                spans_by_id[transfer_id].append((first, route))
        reports_s, hops = self._find_report_times(), self._hops
        first_arrivals_s = hops["start_s"] + light_s[self._indices]
        paces_s = (hops["end_s"] - hops["start_s"]) / np.maximum(self._sizes, 1)
        for handoff in handoffs:
            required = [(handoff.first * FRAGMENT_COUNT, handoff.stop * FRAGMENT_COUNT)]
            delivered, arrived = TileSet(), TileSet()
            spans = spans_by_id[(handoff.plan_epoch << ROW_BITS) + handoff.transfer]
            for first, route in spans:
                last, ranges = route[-1], self._list_delivered(route)
                if first == 0 or is_admitted[self._hop_plans[last], handoff.target]:
                    wait_s = reports_s[handoff.epoch, handoff.target] - first_arrivals_s[last]
                    stop = int(np.ceil(wait_s / paces_s[last]))
                    delivered.add((first + low, first + high) for low, high in ranges)
                    arrived.add((first + low, first + min(high, stop)) for low, high in ranges)
            subject = (
                f"epoch {handoff.epoch}: transfer {handoff.transfer} of epoch {handoff.plan_epoch}"
            )
            if not spans:
                self._findings.add_violation("broken-route", f"{subject} has no hops")
            elif delivered.find_absent(required):
                positions = [position for _, route in spans for position in route]
                self._findings.add_missing_evidence(
                    "handoff-not-sent",
                    f"{subject} hands off tiles that its routes did not carry",
                    self._has_gap(positions, "source") or self._has_gap(positions, "target"),
                )
            elif arrived.find_absent(required):
                message = f"{subject} hands off tiles that arrived after their receipt had left"
                self._findings.add_violation("causality", message)

    def _find_report_times(self) -> FloatArray:
        """Return, per epoch and satellite, the start of its last REDUCE hop."""
        traffic = self._traffic
        is_report = traffic.hops["kind"] == HopKind.REDUCE
        epochs = traffic.plan_epochs[traffic.hop_plans[is_report]]
        times_s = np.zeros((len(self._log.epochs) + 1, traffic.node_count))
        reports = traffic.hops[is_report]
        np.maximum.at(times_s, (epochs, reports["source"]), reports["start_s"])
        return times_s

    def _list_carried(self, position: int) -> Ranges:
        if self._is_complete[position]:
            return [(0, int(self._sizes[position]))]
        return self._carried[position].list_ranges()

    def _list_delivered(self, route: range) -> Ranges:
        ranges = self._list_carried(route[0])
        for position in route[1:]:
            if not self._is_complete[position]:
                ranges = self._carried[position].find_present(ranges)
        return ranges

    def _has_gap(self, positions: list[int], end: str) -> bool:
        """Whether events of the node at end may be lost in an epoch of one of the hops."""
        plan_epochs, hops = self._traffic.plan_epochs, self._hops[positions]
        last_plans = self._bounds_s[:, 0].searchsorted(hops["end_s"])
        return any(
            self._history.has_gap(node, epoch)
            for node, first, stop in zip(
                hops[end].tolist(), self._hop_plans[positions], last_plans, strict=True
            )
            for epoch in plan_epochs[first:stop].tolist()
        )


def _join_tables(tables: list[RecordArray], row_type: np.dtype[np.void]) -> RecordArray:
    return np.frombuffer(b"".join(table.tobytes() for table in tables), row_type)
