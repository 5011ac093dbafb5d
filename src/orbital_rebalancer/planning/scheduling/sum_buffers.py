"""Relays that receive their children's sums completely before they forward their own.

A sum that breaks while it is forwarded chunk by chunk voids every sum up to the leader. A relay
that buffers leaves the broken one out instead. One such relay on each path costs one hop's time.
"""

import numpy as np

from orbital_rebalancer.base.arrays import BoolArray, FloatArray
from orbital_rebalancer.planning.scheduling.links import ROUNDING_MARGIN_S, Links
from orbital_rebalancer.planning.scheduling.tree import Tree, compute_hop_times

MAX_BUFFERED_SHARE = 0.1
"""Of the satellites, behind one buffered sum. Smaller sums leave more hops above the buffers."""


def choose_buffered_senders(tree: Tree, links: Links, node_count: int) -> BoolArray:
    """Return the nodes whose parents buffer their sums. links are those of tree."""
    member_counts = np.zeros(node_count)
    member_counts[links.target] = tree.sum_subtrees(np.ones(node_count))
    is_small = member_counts <= MAX_BUFFERED_SHARE * member_counts.max()
    is_buffered = np.zeros(node_count, bool)
    is_buffered[links.target] = is_small[links.target] & ~is_small[links.source]
    return is_buffered


def compute_buffered_times(
    tree: Tree,
    links: Links,
    root_time_s: float,
    sum_bits: FloatArray,
    report_bits: FloatArray,
    senders: BoolArray,
) -> tuple[tuple[FloatArray, FloatArray], BoolArray]:
    """Return compute_hop_times for links in reversed time, and the senders[node] that are buffered.

    A subtree that would not fit into its contacts stays unbuffered.
    """
    times_s = compute_hop_times(tree, links, root_time_s, sum_bits, report_bits)
    parent_ends_s = np.zeros(len(senders))
    parent_ends_s[links.target] = times_s[1] + links.light_s + ROUNDING_MARGIN_S
    delayed_s = np.maximum(links.start_s, parent_ends_s[links.source])
    is_buffered, senders = senders[links.target], np.zeros_like(senders)
    while is_buffered.any():
        delayed = links._replace(start_s=np.where(is_buffered, delayed_s, links.start_s))
        start_s, end_s = compute_hop_times(tree, delayed, root_time_s, sum_bits, report_bits)
        is_late = np.zeros_like(senders)
        is_late[links.target] = end_s > links.end_s
        if not (is_infeasible := is_buffered & (tree.sum_subtrees(is_late) > 0)).any():
            senders[links.target] = is_buffered
            return (start_s, end_s), senders
        is_buffered &= ~is_infeasible
    return times_s, senders
