"""Bounds on the encoded sizes of plans and reports, and the bits that hops reserve for them."""

from typing import NamedTuple

import numpy as np

from orbital_rebalancer.base.arrays import BoolArray, FloatArray, IntArray, RecordArray
from orbital_rebalancer.planning.scheduling.links import Links
from orbital_rebalancer.planning.scheduling.tree import Tree
from orbital_rebalancer.records.arrays import (
    DISPATCH,
    HOP,
    MAX_RECEIPT_COUNT,
    PLAN_NODE,
    RECEIPT_REQUEST,
    HopKind,
)
from orbital_rebalancer.records.captures import RANGES_PER_CLASS
from orbital_rebalancer.records.schedule import PlannerInput
from orbital_rebalancer.training.cost import RoundCost

HEADER_BITS = 8.0 * 2048
"""Everything in a message besides its tensor and the satellites' parts or reports."""

SLACK_S = 0.0005
MAX_SLACK_BITS = 8.0 * 64_000
"""Each hop reserves SLACK_S, up to this many bits, for rows that the draft did not foresee."""

EXPECTED_HOP_COUNT = 5
"""HOP rows reserved in a satellite's part. Over a whole forest the mean is 4."""

REPORTED_RANGE_COUNT = 3
REPORT_ROW_BYTES = 20
"""A report reserves one range each of lost, reclaimed and unlisted tiles.

Further ones use what the subtree, HEADER_BITS and the slack leave, or else follow in later reports.
"""

HOP_BITS = 8.0 * HOP.itemsize
NODE_BYTES = PLAN_NODE.itemsize + 4 * 4
"""A satellite's row, and its four offsets into the other tables of a plan."""

Counts = IntArray | int


def bound_control_bits(
    snapshot: PlannerInput, hop_counts: Counts, sent_counts: Counts, received_counts: Counts
) -> tuple[FloatArray, FloatArray]:
    """Return the sizes of each satellite's part and report, given its hops and transfers."""
    count = len(snapshot.silent)
    open_counts = np.bincount(snapshot.open_transfers.rows["target"], None, count)[:count]
    range_counts, class_count = snapshot.range_counts, snapshot.held_counts.shape[1]
    dispatch_counts = sent_counts + range_counts * (sent_counts > 0)
    count_bytes = np.min_scalar_type(snapshot.held_counts.max(initial=2**8)).itemsize
    tile_count = snapshot.held_counts.sum() + snapshot.missing_counts.sum()
    range_bytes = 2 * np.min_scalar_type(max(tile_count, 2**16)).itemsize
    byte_counts = NODE_BYTES + count_bytes * class_count + range_bytes * range_counts
    byte_counts = byte_counts + DISPATCH.itemsize * dispatch_counts
    byte_counts += RECEIPT_REQUEST.itemsize * open_counts
    row_counts = REPORTED_RANGE_COUNT + MAX_RECEIPT_COUNT * (received_counts + open_counts)
    row_counts += (RANGES_PER_CLASS * class_count + 1) * (snapshot.captures is not None)
    report_bits = 8.0 * (80 + class_count // 8 + 5 * hop_counts + REPORT_ROW_BYTES * row_counts)
    return 8.0 * byte_counts + HOP_BITS * hop_counts, report_bits


class ControlSize(NamedTuple):
    """The bits reserved for plans, or for reports."""

    satellite_bits: FloatArray
    shared_bits: float = HEADER_BITS
    """Reserved on every hop."""

    def compute_hop_bits(self, links: Links, tree: Tree | None = None) -> FloatArray:
        """Return what the hop on each of tree's links reserves, or the most in any tree."""
        bits = tree.sum_subtrees(self.satellite_bits) if tree else self.satellite_bits.sum()
        slack_bits = np.minimum(links.rate_bps * SLACK_S, MAX_SLACK_BITS)
        # Giving up a part of the slack leaves few distinct sizes, which the log compresses.
        step_bits = np.ldexp(1.0, np.maximum(np.frexp(slack_bits)[1] - 2, 0))
        return np.asarray((np.ceil(bits + self.shared_bits) + slack_bits) // step_bits * step_bits)


class MessageSizes(NamedTuple):
    """The nominal bits of an epoch's messages."""

    plans: ControlSize
    reports: ControlSize
    cost: RoundCost

    def double_control_bits(self) -> "MessageSizes":
        plans, reports = (ControlSize(2 * bits, 2 * shared_bits) for bits, shared_bits in self[:2])
        return MessageSizes(plans, reports, self.cost)


def reserve_sizes(
    snapshot: PlannerInput, cost: RoundCost, transfer_counts: IntArray | int = 0
) -> MessageSizes:
    """Reserve bits for transfer_counts TILES hops at each satellite, and for probing suspects."""
    hop_counts = EXPECTED_HOP_COUNT + transfer_counts
    plans, reports = (
        ControlSize(bits, HEADER_BITS + float(bits[snapshot.silent].sum()))
        for bits in bound_control_bits(snapshot, hop_counts, transfer_counts, transfer_counts)
    )
    return MessageSizes(plans, reports, cost)


def has_control_capacity(
    snapshot: PlannerInput,
    sizes: MessageSizes,
    senders: BoolArray,
    hops: RecordArray,
    transfers: RecordArray,
) -> bool:
    """Return whether each plan and report fits its hop. senders[N] contribute an update."""
    satellite_count = len(senders)

    def count_rows(nodes: IntArray) -> IntArray:
        return np.bincount(nodes, minlength=satellite_count)[:satellite_count]

    hop_counts = count_rows(hops["source"]) + count_rows(hops["target"])
    plans, reports = (hops[hops["kind"] == kind] for kind in (HopKind.BROADCAST, HopKind.REDUCE))
    sent_counts, received_counts = count_rows(transfers["source"]), count_rows(transfers["target"])
    bits, report_bits = bound_control_bits(snapshot, hop_counts, sent_counts, received_counts)
    bits += 8 * RECEIPT_REQUEST.itemsize * received_counts
    bits = Tree(plans["source"], plans["target"]).sum_subtrees(bits)
    if (bits + HEADER_BITS + plans["has_model"] * sizes.cost.broadcast_bits > plans["bits"]).any():
        return False
    tree = Tree(reports["target"], reports["source"])
    bits = tree.sum_subtrees(report_bits) + sizes.cost.count_sum_bits(tree.sum_subtrees(senders))
    return bool((bits + HEADER_BITS <= reports["bits"]).all())
