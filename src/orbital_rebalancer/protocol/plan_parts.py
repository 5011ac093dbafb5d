"""Splitting a plan so that each subtree of the BROADCAST forest receives only its own parts."""

import struct
from collections import defaultdict
from collections.abc import Iterable, Iterator
from functools import cache
from typing import Any, NamedTuple

import numpy as np

from orbital_rebalancer.base.arrays import (
    ByteArray,
    FloatArray,
    IntArray,
    RecordArray,
)
from orbital_rebalancer.base.segments import expand_ranges
from orbital_rebalancer.protocol.effects import Send
from orbital_rebalancer.protocol.messages import PlanHeader, PlanMessage, PlanParts, Tag
from orbital_rebalancer.protocol.state.committed_state import CommittedState
from orbital_rebalancer.protocol.state.retention import list_kept_ranges
from orbital_rebalancer.protocol.state.transfer_ledger import TransferLedger
from orbital_rebalancer.records.arrays import CHUNK_COUNT, PLAN_NODE, HopKind
from orbital_rebalancer.records.log import Plan

NODE_ROW = np.dtype([*PLAN_NODE.descr, ("offsets", "<u4", 4)])
"""A row of PlanParts.nodes."""
_NODE = struct.Struct("<2i?3d4I")
_HOP = struct.Struct("<B?4i3d")
_RECEIPT_REQUEST = struct.Struct("<3q")


class Hop(NamedTuple):
    """A HOP row as Python values."""

    kind: int
    has_model: bool
    source: int
    target: int
    contact: int
    transfer: int
    start_s: float
    end_s: float
    bits: float

    @property
    def carries_broadcast(self) -> bool:
        return self.has_model and self.kind != HopKind.REDUCE

    def slice_interval(self, first_share: float, stop_share: float) -> tuple[float, float, float]:
        """Return (start_s, end_s, bits) of the part between two shares of the hop."""
        duration_s = self.end_s - self.start_s
        end_s = self.start_s + stop_share * duration_s if stop_share < 1 else self.end_s
        bits = (min(stop_share, 1) - first_share) * self.bits
        return self.start_s + first_share * duration_s, end_s, bits


class Part(NamedTuple):
    """One satellite's part of a plan."""

    satellite: int
    is_collected: bool
    level_wh: float
    training: tuple[float, float] | None
    sample_counts: list[int]
    hops: list[Hop]
    owned: IntArray
    """See retention.list_kept_ranges."""
    dispatches: bytearray
    """DISPATCH rows."""
    receipt_requests: list[tuple[int, int, int]]


def list_hops(hops: RecordArray) -> list[Hop]:
    """Convert HOP rows."""
    return list(map(Hop._make, hops.tolist()))


def _order_forest(broadcast_hops: RecordArray, satellite_count: int) -> tuple[list[int], list[int]]:
    """Return the satellites in preorder, and their subtree sizes."""
    parents = np.minimum(broadcast_hops["source"], satellite_count).tolist()
    parent_of = dict(zip(broadcast_hops["target"].tolist(), parents, strict=True))
    children = defaultdict(list)
    for child, parent in parent_of.items():
        children[parent].append(child)
    order, stack = [], children[satellite_count]
    while stack:
        order.append(stack.pop())
        stack += children[order[-1]]
    if len(order) != len(broadcast_hops):
        raise ValueError("the BROADCAST hops do not form a forest rooted at ground stations")
    sizes = [1] * (satellite_count + 1)
    for satellite in reversed(order):
        sizes[parent_of[satellite]] += sizes[satellite]
    return order, [sizes[satellite] for satellite in order]


def _group_rows(
    rows: RecordArray, positions: IntArray, group_count: int
) -> tuple[RecordArray, IntArray]:
    """Order rows by position, without those at group_count, and count the rows per position."""
    counts = np.bincount(positions, minlength=group_count + 1)[:group_count]
    return rows.take(positions.argsort(kind="stable")[: counts.sum()]), counts


def _narrow_integers(rows: IntArray) -> tuple[RecordArray, str]:
    """Return rows, which are not negative, in the smallest unsigned type, and a row's format."""
    dtype = np.min_scalar_type(rows.max(initial=0)).newbyteorder("<")
    return rows.astype(dtype), f"<{rows.shape[1]}{'BHIQ'[dtype.itemsize.bit_length() - 1]}"


@cache
def _build_row_type(row_format: str) -> np.dtype[Any]:
    """Return the type of a row with a format of _narrow_integers."""
    item_bytes = struct.calcsize(f"<{row_format[-1]}")
    return np.dtype((f"<u{item_bytes}", (int(row_format[1:-1]),)))


class RowTables(NamedTuple):
    """The tables in which each node has any number of rows, ordered by node."""

    hops: RecordArray
    owned: IntArray
    dispatches: RecordArray
    receipt_requests: RecordArray


def pack_parts(
    nodes: RecordArray, sample_counts: IntArray, row_counts: IntArray, row_tables: RowTables
) -> PlanParts:
    """nodes has PLAN_NODE rows. row_counts[node] has its rows in each of row_tables."""
    hops, owned, dispatches, receipt_requests = row_tables
    counts, count_format = _narrow_integers(sample_counts)
    ranges, owned_format = _narrow_integers(owned)
    row_bytes = hops.itemsize, struct.calcsize(owned_format)
    byte_counts = row_counts * (*row_bytes, dispatches.itemsize, receipt_requests.itemsize)
    rows = np.zeros(len(nodes), NODE_ROW)
    rows[list(PLAN_NODE.names or ())] = nodes
    rows["offsets"] = byte_counts.cumsum(axis=0) - byte_counts
    tables = rows, counts, hops, ranges, dispatches, receipt_requests
    return PlanParts(count_format, owned_format, *(bytearray(table.tobytes()) for table in tables))


def build_parts(
    plan: Plan, committed: CommittedState, ledger: TransferLedger, levels_wh: FloatArray
) -> PlanParts:
    """Return the parts of every satellite in the BROADCAST forest. ledger has the epoch's plan."""
    schedule, satellite_count = plan.schedule, len(levels_wh)
    hops = schedule.hops
    order, subtree_sizes = _order_forest(hops[hops["kind"] == HopKind.BROADCAST], satellite_count)
    node_count = len(order)
    satellites = np.array(order, np.int64)
    positions = np.full(satellite_count + 1, node_count)
    positions[satellites] = np.arange(node_count)

    nodes = np.zeros(node_count, PLAN_NODE)
    nodes["satellite"] = satellites
    nodes["subtree_size"] = subtree_sizes
    nodes["is_collected"] = plan.targets[satellites]
    nodes["level_wh"] = levels_wh[satellites]
    trainers = positions[schedule.training["satellite"]]
    nodes["training_start_s"][trainers] = schedule.training["start_s"]
    nodes["training_end_s"][trainers] = schedule.training["end_s"]

    # Each hop goes to both of its ends. take() clips every station to the last position.
    ends = np.column_stack((hops["source"], hops["target"])).ravel()
    end_hops, hop_counts = _group_rows(
        hops.repeat(2), positions.take(ends, mode="clip"), node_count
    )
    dispatches = ledger.build_dispatches(plan)
    senders = positions.take(schedule.transfers["source"][dispatches["transfer"]], mode="clip")
    dispatches, dispatch_counts = _group_rows(dispatches, senders, node_count)
    receivers = positions.take(ledger.transfers.rows["target"], mode="clip")
    requests, request_counts = _group_rows(ledger.build_receipt_requests(), receivers, node_count)
    ranges, range_counts = list_kept_ranges(
        committed.ownership,
        committed.retained,
        committed.has_archive,
        plan.get_delivered_epoch(),
        committed.captures or None,
    )
    range_firsts = range_counts.cumsum() - range_counts
    owned = ranges.take(expand_ranges(range_firsts[satellites], range_counts[satellites]), axis=0)
    row_counts = np.column_stack(
        (hop_counts, range_counts[satellites], dispatch_counts, request_counts)
    )
    sample_counts = schedule.sample_counts[satellites]
    row_tables = RowTables(end_hops, owned, dispatches, requests)
    return pack_parts(nodes, sample_counts, row_counts, row_tables)


def slice_parts(parts: PlanParts, first: int, stop: int) -> PlanParts:
    """Return the parts at the preorder positions [first, stop)."""
    nodes, size = parts.nodes, _NODE.size
    *_, hop_base, owned_base, dispatch_base, request_base = _NODE.unpack_from(nodes)
    *_, hop_first, owned_first, dispatch_first, request_first = _NODE.unpack_from(
        nodes, first * size
    )
    hop_stop = owned_stop = dispatch_stop = request_stop = 2**32
    if stop * size < len(nodes):
        *_, hop_stop, owned_stop, dispatch_stop, request_stop = _NODE.unpack_from(
            nodes, stop * size
        )
    count_bytes = len(parts.sample_counts) * size // len(nodes)
    return PlanParts(
        parts.sample_count_format,
        parts.owned_format,
        nodes[first * size : stop * size],
        parts.sample_counts[first * count_bytes : stop * count_bytes],
        parts.hops[hop_first - hop_base : hop_stop - hop_base],
        parts.owned[owned_first - owned_base : owned_stop - owned_base],
        parts.dispatches[dispatch_first - dispatch_base : dispatch_stop - dispatch_base],
        parts.receipt_requests[request_first - request_base : request_stop - request_base],
    )


def read_first_part(parts: PlanParts) -> Part:
    """Return the part of the subtree's root."""
    if len(parts.nodes) > _NODE.size:
        parts = slice_parts(parts, 0, 1)
    satellite, _, is_collected, level_wh, start_s, end_s, *_ = _NODE.unpack(parts.nodes)
    return Part(
        satellite,
        is_collected,
        level_wh,
        (start_s, end_s) if end_s > start_s else None,
        list(struct.unpack(parts.sample_count_format, parts.sample_counts)),
        list(map(Hop._make, _HOP.iter_unpack(parts.hops))),
        np.frombuffer(parts.owned, _build_row_type(parts.owned_format)),
        parts.dispatches,
        list(_RECEIPT_REQUEST.iter_unpack(parts.receipt_requests)),
    )


def forward_plan(
    tag: Tag,
    header: PlanHeader,
    parts: PlanParts,
    first_piece: ByteArray | None,
    broadcast_hops: Iterable[Hop],
    position: int,
) -> Iterator[Send]:
    """Send each subtree, from position on, over the hop in broadcast_hops to its root."""
    hop_to = {hop.target: hop for hop in broadcast_hops}
    while position * _NODE.size < len(parts.nodes):
        child, subtree_size, *_ = _NODE.unpack_from(parts.nodes, position * _NODE.size)
        hop = hop_to[child]
        subtree = slice_parts(parts, position, position + subtree_size)
        piece = first_piece if hop.has_model else None
        share = header.round.chunks_per_piece / CHUNK_COUNT if hop.has_model else 1
        start_s, end_s, bits = hop.slice_interval(0, share)
        message = PlanMessage(tag, hop.source, end_s, header, subtree, piece)
        yield Send(child, message, HopKind.BROADCAST, start_s, bits, hop.contact)
        position += subtree_size
