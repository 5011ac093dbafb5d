"""The transfers that are open between epochs, and how a commit changes them.

A transfer is a stream of fragments. Each row of Schedule.transfers reserves one route for one span
of such a stream. A row with a positive tile_count opens a transfer, and the others continue one.
"""

from collections.abc import Iterable
from typing import Self

import msgspec
import numpy as np

from orbital_rebalancer.base.arrays import BoolArray, FloatArray, IntArray, RecordArray
from orbital_rebalancer.records.arrays import (
    FRAGMENT_COUNT,
    HOP,
    OPEN_TRANSFER,
    SPAN,
    TRANSFER,
    HopKind,
)
from orbital_rebalancer.records.ground import select_reported

ROW_BITS = 32
"""A transfer's id is (epoch << ROW_BITS) + row of the schedule that opened it."""


def count_transferred(transfers: RecordArray, shape: tuple[int, ...]) -> IntArray:
    """Return the sent, received and restored tiles of TRANSFER rows, by satellite and class."""
    counts, is_move = np.zeros((3, *shape), np.int64), transfers["source"] < shape[0]
    for table, rows, end in (
        (counts[0], transfers[is_move], "source"),
        (counts[1], transfers[is_move & (transfers["target"] < shape[0])], "target"),
        (counts[2], transfers[~is_move], "target"),
    ):
        np.add.at(table, (rows[end], rows["class_index"]), rows["tile_count"])
    return counts


class OpenTransfers(msgspec.Struct, frozen=True, kw_only=True, eq=False):
    """Follows from the log. Tiles that are not settled cannot be part of another transfer."""

    rows: RecordArray = msgspec.field(default_factory=lambda: np.zeros(0, OPEN_TRANSFER))
    """OPEN_TRANSFER rows, ordered by id."""
    spans: RecordArray = msgspec.field(default_factory=lambda: np.zeros(0, SPAN))
    """The SPAN rows of these transfers that have not fully arrived."""
    routes: dict[int, tuple[int, ...]] = {}
    """By id, the latest contacts of each transfer that has reserved only a part of its tile."""
    hops: RecordArray = msgspec.field(default_factory=lambda: np.zeros(0, HOP))
    """The TILES hops that have not ended. They stay reserved even if their transfer is closed."""
    hop_epochs: IntArray = msgspec.field(default_factory=lambda: np.zeros(0, np.int64))
    """The epoch whose plan reserved each of hops."""

    def __eq__(self, other: object) -> bool:
        return isinstance(other, OpenTransfers) and all(
            map(np.array_equal, msgspec.structs.astuple(self), msgspec.structs.astuple(other))
        )

    @property
    def is_incomplete(self) -> BoolArray:
        """Which rows need another span."""
        tile_counts = self.rows["tile_count"].astype(np.int64)
        return np.asarray(self.rows["reserved_count"] < tile_counts * FRAGMENT_COUNT)

    def list_unsettled(self) -> RecordArray:
        """Return TRANSFER rows with the tiles that are still to be handed off."""
        transfers = self.rows[list(TRANSFER.names or ())].astype(TRANSFER)
        transfers["tile_count"] -= self.rows["settled_tile_count"]
        return transfers

    def count_due_fragments(
        self, hops: RecordArray, satellite_count: int, deadline_s: float = -np.inf
    ) -> IntArray:
        """Return, per row, the leading fragments that arrive before its target's REDUCE hop.

        On the ground, those that arrive by deadline_s are due.
        """
        rows, spans, reports = self.rows, self.spans, hops[hops["kind"] == HopKind.REDUCE]
        report_times_s: FloatArray = np.append(np.full(satellite_count, -np.inf), deadline_s)
        report_times_s[reports["source"]] = reports["start_s"]
        indices = rows["id"].searchsorted(spans["transfer_id"])
        times_s = report_times_s.take(rows["target"][indices], mode="clip")
        is_late = times_s < spans["last_arrival_s"]
        spans, start_s = spans[is_late], spans["first_arrival_s"][is_late]
        shares = np.maximum((times_s[is_late] - start_s) / (spans["last_arrival_s"] - start_s), 0)
        arrived_counts = (shares * (spans["stop"] - spans["first"])).astype(np.int64)
        due_counts = rows["reserved_count"].copy()
        np.minimum.at(due_counts, indices[is_late], spans["first"] + arrived_counts)
        return np.asarray(np.maximum(due_counts, rows["settled_tile_count"] * FRAGMENT_COUNT))

    def settle_tiles(
        self,
        due_counts: IntArray,
        reported: BoolArray,
        time_s: float,
        rewinds: Iterable[tuple[int, int]] = (),
    ) -> Self:
        """Return what stays open after a commit at time_s with reported[N] and rewinds."""
        rows, spans = self.rows.copy(), self.spans[self.spans["last_arrival_s"] > time_s]
        is_reported = select_reported(reported, rows["target"])
        rows["settled_tile_count"][is_reported] = due_counts[is_reported] // FRAGMENT_COUNT
        is_open = np.ones(len(rows), bool)
        for transfer_id, fragment_count in rewinds:
            index = rows["id"].searchsorted(transfer_id)
            rows["settled_tile_count"][index], rows["reserved_count"][index] = 0, fragment_count
            is_open[index] = fragment_count > 0
            spans = spans[spans["transfer_id"] != transfer_id]
        is_open &= rows["settled_tile_count"] < rows["tile_count"]
        is_open &= (rows["reserved_count"] % FRAGMENT_COUNT == 0) | (time_s < rows["expiry_s"])
        ids, is_reserved = rows["id"][is_open], self.hops["end_s"] > time_s
        return type(self)(
            rows=rows[is_open],
            spans=spans[np.isin(spans["transfer_id"], ids)],
            routes={key: self.routes[key] for key in ids.tolist() if key in self.routes},
            hops=self.hops[is_reserved],
            hop_epochs=self.hop_epochs[is_reserved],
        )
