"""Checks that every fragment of a handed-off tile crossed a whole route before its receipt."""

from collections import defaultdict
from functools import lru_cache
from itertools import pairwise

import numpy as np
from numpy.typing import NDArray

from orbital_rebalancer.base.arrays import BoolArray, FloatArray, IntArray, Ranges, RecordArray
from orbital_rebalancer.base.spool import concatenate_rows
from orbital_rebalancer.checker.findings import Findings
from orbital_rebalancer.checker.history.events import History
from orbital_rebalancer.checker.log.chain import TIME_TOLERANCE_S
from orbital_rebalancer.checker.log.commit_log import LogReplay
from orbital_rebalancer.checker.recorded_run import RecordedRun
from orbital_rebalancer.checker.tiles.tile_set import TileSet
from orbital_rebalancer.checker.traffic.hops import Traffic, find_plans, report_rows
from orbital_rebalancer.checker.traffic.routes import RouteCheck
from orbital_rebalancer.records.arrays import FRAGMENT_COUNT, SPAN, TRANSFER, HopKind
from orbital_rebalancer.records.log import Admission
from orbital_rebalancer.records.scheduled_transfers import get_spans
from orbital_rebalancer.records.transfers import ROW_BITS

MAX_CHUNK_HEADER_BYTES = 256
"""The framing of a chunk of tiles, which their nominal size includes."""
DELIVERY = np.dtype(
    [(name, "q") for name in ("transfer_id", "plan_index", "row", "first", "low", "high")]
    + [("first_arrival_s", "d"), ("pace_s", "d")]
)
"""The whole route of a span, which starts at the fragment first, carried the offsets [low, high).

The span is a row of the plan at plan_index in the log. If it delivered nothing, its range is empty.
"""


class PlanTimes:
    """The epoch, start_s and deadline_s of every plan of the log."""

    def __init__(self, log: LogReplay) -> None:
        self.plans = [logged.plan for logged in log.plans.values()]
        self.epochs = np.array([plan.epoch for plan in self.plans], np.int64)
        bounds_s = [(plan.schedule.start_s, plan.schedule.deadline_s) for plan in self.plans]
        self.bounds_s = np.reshape(bounds_s, (-1, 2))

    def has_gap(self, history: History, plan_index: int, hops: RecordArray, end: str) -> bool:
        """Whether events of the node at end may be lost in an epoch of one of a plan's hops."""
        stops = self.bounds_s[:, 0].searchsorted(hops["end_s"])
        return any(
            history.has_gap(node, epoch)
            for node, stop in zip(hops[end].tolist(), stops, strict=True)
            for epoch in self.epochs[plan_index:stop].tolist()
        )


class TransferCheck:
    """Spans are numbered through the window. A hop's offsets count the fragments of its span."""

    def __init__(
        self,
        log: LogReplay,
        history: History,
        traffic: Traffic,
        routes: RouteCheck,
        times: PlanTimes,
        findings: Findings,
    ) -> None:
        self._log, self._history, self._traffic = log, history, traffic
        self._routes, self._findings = routes, findings
        self._times = times
        spans = [get_spans(plan.schedule, plan.epoch) for plan in traffic.plans]
        self._spans = concatenate_rows(spans, SPAN)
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
        ground = self._log.satellite_count
        transfers, is_unopened = self._find_transfers(self._spans["transfer_id"][spans])
        is_first, is_last = np.diff(spans, prepend=-1) != 0, np.diff(spans, append=-1) != 0
        sources = np.where(is_first, transfers["source"], np.roll(hops["target"], 1))
        is_broken = np.minimum(hops["source"], ground) != np.minimum(sources, ground)
        is_elsewhere = np.minimum(hops["target"], ground) != np.minimum(transfers["target"], ground)
        is_broken |= is_unopened | (is_last & is_elsewhere)
        report("broken-route", self._indices[is_broken], "does not continue its route")
        is_wrong = ~np.isclose(hops["bits"], self._sizes * tile_bits / FRAGMENT_COUNT, 1e-9, 0)
        report("wrong-nominal-size", self._indices[is_wrong], "has another size than its span")

    def _find_transfers(self, transfer_ids: IntArray) -> tuple[RecordArray, BoolArray]:
        """Return each hop's TRANSFER row, and whether neither its span nor an earlier opens it."""
        transfers, is_unopened = np.zeros(len(self._hops), TRANSFER), np.ones(len(self._hops), bool)
        epochs, rows = np.divmod(transfer_ids, 1 << ROW_BITS)
        plan_indices = self._traffic.first_plan_index + self._hop_plans
        for epoch in np.unique(epochs).tolist():
            if logged := self._log.plans.get((epoch, 0)):
                table = logged.plan.schedule.transfers
                is_opened = (epochs == epoch) & (rows < len(table))
                is_opened &= plan_indices >= logged.plan_index + (rows > self._hops["transfer"])
                transfers[is_opened], is_unopened[is_opened] = table[rows[is_opened]], False
        return transfers, is_unopened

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
        plans = find_plans(self._times.epochs, sent["epoch"], sent["attempt"])
        start_s, end_s = (self._times.bounds_s[plans] + (-TIME_TOLERANCE_S, TIME_TOLERANCE_S)).T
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
                plan_index = self._traffic.first_plan_index + self._hop_plans[position]
                is_in_gap = self._times.has_gap(
                    self._history, plan_index, self._hops[[position]], "source"
                )
                findings.add_missing_evidence("causality", message, is_in_gap)

    def list_deliveries(self, light_s: FloatArray) -> RecordArray:
        """After check_chunks, return the DELIVERY rows. light_s is per hop of the window."""
        ranges = [
            (span, route[-1], *bounds)
            for span, route in enumerate(range(*pair) for pair in pairwise(self._first_hops))
            if route
            for bounds in self._list_delivered(route) or [(0, 0)]
        ]
        rows = np.empty(len(ranges), DELIVERY)
        spans, lasts, rows["low"], rows["high"] = np.array(ranges, np.int64).reshape(-1, 4).T
        hops = self._hops[lasts]
        for name in "transfer_id", "first":
            rows[name] = self._spans[name][spans]
        rows["plan_index"] = self._traffic.first_plan_index + self._hop_plans[lasts]
        rows["row"] = hops["transfer"]
        rows["first_arrival_s"] = hops["start_s"] + light_s[self._indices[lasts]]
        rows["pace_s"] = (hops["end_s"] - hops["start_s"]) / np.maximum(self._sizes[lasts], 1)
        return rows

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


def check_handoffs(
    run: RecordedRun,
    times: PlanTimes,
    deliveries: RecordArray,
    admissions: NDArray[np.int8],
    findings: Findings,
) -> None:
    """deliveries has the DELIVERY rows of all windows. admissions is per plan and satellite."""
    log, history, handoffs = run.log, run.history, run.ownership.handoffs

    @lru_cache(1)
    def find_report_times(epoch: int) -> FloatArray:
        """Return, per satellite, the start of its last REDUCE hop, and the ground's deadline."""
        times_s = np.zeros(len(log.genesis.node_names))
        for plan in log.epochs[epoch - 1].plans:
            reports = plan.schedule.hops[plan.schedule.hops["kind"] == HopKind.REDUCE]
            np.maximum.at(times_s, reports["source"], reports["start_s"])
        times_s[log.satellite_count] = log.epochs[epoch - 1].plans[0].schedule.deadline_s
        return times_s

    def has_gap(plan_index: int, row: int) -> bool:
        hops = times.plans[plan_index].schedule.select_tile_hops()
        hops = hops[hops["transfer"] == row]
        return any(times.has_gap(history, plan_index, hops, end) for end in ("source", "target"))

    order = deliveries["transfer_id"].argsort(kind="stable")
    sorted_ids = deliveries["transfer_id"][order]
    ids = np.array([(item.plan_epoch << ROW_BITS) + item.transfer for item in handoffs], np.int64)
    for handoff, start, end in zip(
        handoffs, sorted_ids.searchsorted(ids), sorted_ids.searchsorted(ids, "right"), strict=True
    ):
        required = [(handoff.first * FRAGMENT_COUNT, handoff.stop * FRAGMENT_COUNT)]
        delivered, arrived, rows = TileSet(), TileSet(), deliveries.take(order[start:end]).tolist()
        for _, plan_index, _, first, low, high, first_arrival_s, pace_s in rows:
            is_ground = handoff.target == log.satellite_count
            if first == 0 or is_ground or admissions[plan_index, handoff.target] == Admission.ALL:
                wait_s = find_report_times(handoff.epoch)[handoff.target] - first_arrival_s
                delivered.add([(first + low, first + high)])
                arrived.add([(first + low, first + min(high, int(np.ceil(wait_s / pace_s))))])
        subject = (
            f"epoch {handoff.epoch}: transfer {handoff.transfer} of epoch {handoff.plan_epoch}"
        )
        if not rows:
            findings.add_violation("broken-route", f"{subject} has no hops")
        elif delivered.find_absent(required):
            findings.add_missing_evidence(
                "handoff-not-sent",
                f"{subject} hands off tiles that its routes did not carry",
                any(has_gap(*row[1:3]) for row in rows),
            )
        elif arrived.find_absent(required):
            message = f"{subject} hands off tiles that arrived after their receipt had left"
            findings.add_violation("causality", message)
