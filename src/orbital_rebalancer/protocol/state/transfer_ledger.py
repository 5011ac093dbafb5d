"""The open transfers with their tile ids, and the handoffs that receipts allow."""

from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field

import numpy as np

from orbital_rebalancer.base.arrays import BoolArray, IntArray, Ranges, RecordArray
from orbital_rebalancer.base.ranges import clip_ranges, merge_ranges
from orbital_rebalancer.base.segments import expand_ranges
from orbital_rebalancer.protocol.messages import NodeReport
from orbital_rebalancer.records.arrays import (
    DISPATCH,
    FRAGMENT_COUNT,
    RECEIPT_REQUEST,
    SHIPMENT,
    STREAM_RANGE,
)
from orbital_rebalancer.records.ground import select_reported
from orbital_rebalancer.records.log import Commit, Plan
from orbital_rebalancer.records.scheduled_transfers import add_scheduled_transfers, get_spans
from orbital_rebalancer.records.transfers import ROW_BITS, OpenTransfers


@dataclass(frozen=True, eq=False)
class TransferLedger:
    """The state after a commit, or with add_plan the state during the next epoch."""

    transfers: OpenTransfers = field(default_factory=OpenTransfers)
    ranges: RecordArray = field(default_factory=lambda: np.zeros(0, STREAM_RANGE))
    """STREAM_RANGE rows of every tile of transfers, ordered by id and offset."""
    due_counts: IntArray = field(default_factory=lambda: np.zeros(0, np.int64))
    """During an epoch, OpenTransfers.count_due_fragments of its first plan."""

    def add_plan(self, plan: Plan) -> "TransferLedger":
        """Return the state during the epoch whose first plan is plan."""
        shipments, transfers = (
            plan.shipments,
            add_scheduled_transfers(self.transfers, plan.schedule, plan.epoch),
        )
        added = np.zeros(len(shipments), STREAM_RANGE)
        added["id"] = (plan.epoch << ROW_BITS) + shipments["transfer"].astype(np.int64)
        added["first"], added["stop"] = shipments["first"], shipments["stop"]
        sizes = added["stop"] - added["first"]
        offsets = sizes.cumsum() - sizes
        added["offset"] = offsets - offsets[added["id"].searchsorted(added["id"])]
        hops, deadline_s = plan.schedule.hops, plan.schedule.deadline_s
        due_counts = transfers.count_due_fragments(hops, len(plan.targets), deadline_s)
        return TransferLedger(transfers, np.concatenate((self.ranges, added)), due_counts)

    def apply_commit(self, commit: Commit) -> "TransferLedger":
        """Return the state after the commit of this epoch."""
        if commit.format_version == 1:  # its transfers ended with their epoch
            return TransferLedger()
        transfers = self.transfers.settle_tiles(
            self.due_counts, commit.reported, commit.time_s, commit.rewinds
        )
        is_open = np.isin(self.ranges["id"], transfers.rows["id"])
        return TransferLedger(transfers, self.ranges[is_open])

    def find_transfers(self, ids: IntArray) -> RecordArray:
        """Return the OPEN_TRANSFER row of each of ids."""
        return self.transfers.rows.take(self.transfers.rows["id"].searchsorted(ids))

    def _map_to_tiles(self, ids: IntArray, firsts: IntArray, stops: IntArray) -> RecordArray:
        """Return STREAM_RANGE rows for the tile offsets [firsts, stops) of the transfers ids."""
        lows = self.ranges["id"].searchsorted(ids)
        counts = self.ranges["id"].searchsorted(ids, "right") - lows
        ranges = self.ranges[expand_ranges(lows, counts)]
        shifts = ranges["first"] - ranges["offset"]
        ranges["first"] = np.maximum(ranges["first"], firsts.repeat(counts) + shifts)
        ranges["stop"] = np.minimum(ranges["stop"], stops.repeat(counts) + shifts)
        ranges["offset"] = ranges["first"] - shifts
        return np.asarray(ranges[ranges["first"] < ranges["stop"]])

    def list_locked_ranges(self) -> RecordArray:
        """Return STREAM_RANGE rows of the tiles that no other transfer may carry."""
        rows = self.transfers.rows
        return self._map_to_tiles(rows["id"], rows["settled_tile_count"], rows["tile_count"])

    def build_dispatches(self, plan: Plan) -> RecordArray:
        """Return the DISPATCH rows of plan, ordered by their row in its transfers."""
        spans = get_spans(plan.schedule, plan.epoch)
        ids = spans["transfer_id"]
        lows = self.ranges["id"].searchsorted(ids)
        counts = self.ranges["id"].searchsorted(ids, "right") - lows
        ranges, spans = self.ranges[expand_ranges(lows, counts)], spans.repeat(counts)
        shifts = (ranges["first"] - ranges["offset"]) * FRAGMENT_COUNT
        rows = np.zeros(len(ranges), DISPATCH)
        rows["transfer"], rows["transfer_id"] = np.arange(len(ids)).repeat(counts), ranges["id"]
        rows["first"] = np.maximum(ranges["first"] * FRAGMENT_COUNT, spans["first"] + shifts)
        rows["stop"] = np.minimum(ranges["stop"] * FRAGMENT_COUNT, spans["stop"] + shifts)
        return rows

    def build_receipt_requests(self) -> RecordArray:
        """Return one RECEIPT_REQUEST row per open transfer."""
        rows = self.transfers.rows
        requests = np.zeros(len(rows), RECEIPT_REQUEST)
        requests["transfer_id"], requests["stop"] = rows["id"], self.due_counts
        requests["first"] = rows["settled_tile_count"] * FRAGMENT_COUNT
        return requests

    def list_due_tiles(self, reported: BoolArray) -> RecordArray:
        """Return the STREAM_RANGE rows that are handed off if reported[N] has lost nothing."""
        is_reported = select_reported(reported, self.transfers.rows["target"])
        rows, stops = self.transfers.rows[is_reported], self.due_counts[is_reported]
        return self._map_to_tiles(rows["id"], rows["settled_tile_count"], stops // FRAGMENT_COUNT)

    def evaluate_receipts(
        self, reports: Iterable[NodeReport], lost: Ranges
    ) -> tuple[RecordArray, tuple[tuple[int, int], ...]]:
        """Return the STREAM_RANGE rows to hand off, and Commit.rewinds.

        lost holds the tiles that their owners report missing.
        """
        receipts: dict[int, dict[int, Ranges]] = {}
        for report in reports:
            receipts[report.satellite] = defaultdict(list)
            for transfer_id, first, stop in report.receipts:
                receipts[report.satellite][transfer_id].append((first, stop))
        rows, confirmed, rewinds = self.transfers.rows, [], {}
        columns = (rows["target"], rows["tile_count"], self.build_receipt_requests())
        for target, tile_count, (transfer_id, first, stop) in zip(
            *(column.tolist() for column in columns), strict=True
        ):
            if target not in receipts or first == stop:
                continue
            ranges = clip_ranges(merge_ranges(receipts[target][transfer_id]), first, stop)
            confirmed += [
                (transfer_id, -(-low // FRAGMENT_COUNT), high // FRAGMENT_COUNT)
                for low, high in ranges
            ]
            if tile_count == 1 and ranges != [(0, stop)]:
                rewinds[transfer_id] = ranges[0][1] if ranges and ranges[0][0] == 0 else 0
        for transfer_id, _, first, stop in self.list_locked_ranges().tolist() if lost else ():
            is_move = self.find_transfers(transfer_id)["source"] in receipts
            if is_move and clip_ranges(lost, first, stop):
                rewinds[transfer_id] = 0  # a locked tile cannot be restored
        tiles = self._map_to_tiles(*np.array(confirmed, np.int64).reshape(-1, 3).T)
        return tiles, tuple(sorted(rewinds.items()))


def convert_to_handoffs(tiles: RecordArray) -> tuple[RecordArray, IntArray]:
    """Return Commit.handoffs and Commit.handoff_epochs for STREAM_RANGE rows."""
    handoffs = np.zeros(len(tiles), SHIPMENT)
    epochs, handoffs["transfer"] = np.divmod(tiles["id"], 1 << ROW_BITS)
    handoffs["first"], handoffs["stop"] = tiles["first"], tiles["stop"]
    return handoffs, epochs
