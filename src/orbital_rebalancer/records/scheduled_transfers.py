"""The spans that a schedule reserves, and how they change the open transfers."""

import sys

import numpy as np

from orbital_rebalancer.base.arrays import RecordArray
from orbital_rebalancer.records.arrays import (
    FRAGMENT_COUNT,
    OPEN_TRANSFER,
    SPAN,
    TRANSFER,
)
from orbital_rebalancer.records.schedule import Schedule
from orbital_rebalancer.records.transfers import ROW_BITS, OpenTransfers


def get_spans(schedule: "Schedule", epoch: int) -> RecordArray:
    """Return schedule.spans. In format version 1, each transfer arrives before its report."""
    if schedule.spans is not None:
        return schedule.spans
    spans = np.zeros(len(schedule.transfers), SPAN)
    spans["transfer_id"] = (epoch << ROW_BITS) + np.arange(len(spans))
    spans["stop"] = schedule.transfers["tile_count"].astype(np.int64) * FRAGMENT_COUNT
    spans["first_arrival_s"], spans["last_arrival_s"] = schedule.start_s - 1, schedule.start_s
    return spans


class RouteLengths:
    """The hop count of each span of each transfer, over the first plans of a chain's epochs."""

    def __init__(self) -> None:
        self._spans: dict[int, list[tuple[int, int, int]]] = {}

    def add_schedule(self, schedule: "Schedule", epoch: int) -> None:
        spans = get_spans(schedule, epoch)[["transfer_id", "first", "stop"]].tolist()
        hop_counts = np.bincount(schedule.select_tile_hops()["transfer"], minlength=len(spans))
        for (transfer_id, first, stop), hop_count in zip(spans, hop_counts.tolist(), strict=True):
            self._spans.setdefault(transfer_id, []).append((first, stop, hop_count))

    def compute_mean_hop_count(self, transfer_id: int) -> float:
        """Average over the fragments so far, each on its last route. Without any, return 0."""
        fragment_count, hop_total, end = 0, 0, sys.maxsize
        for first, stop, hop_count in reversed(self._spans.get(transfer_id, [])):
            count, end = max(min(stop, end) - first, 0), min(first, end)
            fragment_count, hop_total = fragment_count + count, hop_total + count * hop_count
        return hop_total / max(fragment_count, 1)


def add_scheduled_transfers(
    transfers: OpenTransfers, schedule: "Schedule", epoch: int
) -> OpenTransfers:
    """Return the transfers that are open while the first plan of epoch executes."""
    if len(schedule.transfers) == 0:
        return transfers
    spans, is_new = get_spans(schedule, epoch), schedule.transfers["tile_count"] > 0
    added = np.zeros(np.count_nonzero(is_new), OPEN_TRANSFER)
    added[list(TRANSFER.names or ())] = schedule.transfers[is_new]
    added["id"] = spans["transfer_id"][is_new]
    rows = np.concatenate((transfers.rows, added))
    indices = rows["id"].searchsorted(spans["transfer_id"])
    np.maximum.at(rows["reserved_count"], indices, spans["stop"])
    np.maximum.at(rows["expiry_s"], indices, spans["expiry_s"])
    hops, routes = schedule.select_tile_hops(), dict(transfers.routes)
    bounds = hops["transfer"].searchsorted(np.arange(len(spans) + 1)).tolist()
    for row in np.flatnonzero(spans["stop"] % FRAGMENT_COUNT).tolist():
        contacts = hops["contact"][bounds[row] : bounds[row + 1]]
        routes[int(spans["transfer_id"][row])] = tuple(contacts.tolist())
    return OpenTransfers(
        rows=rows,
        spans=np.concatenate((transfers.spans, spans)),
        routes=routes,
        hops=np.concatenate((transfers.hops, hops)),
        hop_epochs=np.append(transfers.hop_epochs, np.full(len(hops), epoch)),
    )
