"""Splitting a plan so that each subtree of the BROADCAST forest receives only its own parts."""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from typing import NamedTuple

import numpy as np

from orbital_rebalancer.base.arrays import (
    ByteArray,
    FloatArray,
    IntArray,
    RecordArray,
)
from orbital_rebalancer.base.segments import expand_ranges
from orbital_rebalancer.protocol.committed_state import CommittedState
from orbital_rebalancer.protocol.effects import Send
from orbital_rebalancer.protocol.messages import PlanHeader, PlanMessage, PlanParts, Tag
from orbital_rebalancer.protocol.retention import list_kept_ranges
from orbital_rebalancer.protocol.transfer_ledger import TransferLedger
from orbital_rebalancer.records.arrays import CHUNK_COUNT, PLAN_NODE, HopKind
from orbital_rebalancer.records.log import Plan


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


def _narrow_integers(values: IntArray) -> RecordArray:
    """Return values, which are not negative, in the smallest unsigned type."""
    return values.astype(np.min_scalar_type(values.max(initial=0)))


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
    requests, request_counts = _group_rows(
        ledger.build_receipt_requests(), positions[ledger.transfers.rows["target"]], node_count
    )
    ranges, range_counts = list_kept_ranges(
        committed.ownership, committed.retained, committed.has_archive, plan.get_delivered_epoch()
    )
    range_firsts = range_counts.cumsum() - range_counts
    owned = ranges[expand_ranges(range_firsts[satellites], range_counts[satellites])]
    offsets = np.zeros((node_count + 1, 4), np.int64)
    offsets[1:] = np.column_stack(
        (hop_counts, range_counts[satellites], dispatch_counts, request_counts)
    )
    tables = schedule.sample_counts[satellites], offsets.cumsum(axis=0), owned
    sample_counts, offsets, owned = map(_narrow_integers, tables)
    return PlanParts(nodes, sample_counts, offsets, end_hops, owned, dispatches, requests)


def slice_parts(parts: PlanParts, first: int, stop: int) -> PlanParts:
    """Return the parts at the preorder positions [first, stop)."""
    base = parts.offsets[0]
    lows, highs = (parts.offsets[first] - base).tolist(), (parts.offsets[stop] - base).tolist()
    return PlanParts(
        parts.nodes[first:stop],
        parts.sample_counts[first:stop],
        parts.offsets[first : stop + 1],
        parts.hops[lows[0] : highs[0]],
        parts.owned[lows[1] : highs[1]],
        parts.dispatches[lows[2] : highs[2]],
        parts.receipt_requests[lows[3] : highs[3]],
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
    while position < len(parts.nodes):
        child, subtree_size, *_ = parts.nodes[position].item()
        hop = hop_to[child]
        subtree = slice_parts(parts, position, position + subtree_size)
        piece = first_piece if hop.has_model else None
        share = header.round.chunks_per_piece / CHUNK_COUNT if hop.has_model else 1
        start_s, end_s, bits = hop.slice_interval(0, share)
        message = PlanMessage(tag, hop.source, end_s, header, subtree, piece)
        yield Send(child, message, HopKind.BROADCAST, start_s, bits)
        position += subtree_size
