"""A tree of links, and the times at which a pipelined message crosses them."""

import numpy as np

from orbital_rebalancer.base.arrays import BoolArray, FloatArray, IntArray
from orbital_rebalancer.planning.scheduling.links import ROUNDING_MARGIN_S, Links
from orbital_rebalancer.records.arrays import CHUNK_COUNT


class Tree:
    """Edges from parents to children. A node that is no child is a root."""

    def __init__(self, parents: IntArray, children: IntArray) -> None:
        self.parents, self.children = parents, children
        self.node_count = int(max(parents.max(initial=0), children.max(initial=0))) + 1
        self.levels: list[IntArray] = []
        """Edge indices by depth."""
        is_frontier = np.ones(self.node_count, bool)
        is_frontier[children] = False
        while len(edges := is_frontier[parents].nonzero()[0]):
            self.levels.append(edges)
            is_frontier[:] = False
            is_frontier[children[edges]] = True

    def sum_subtrees(self, values: FloatArray | BoolArray) -> FloatArray:
        """Return, per edge, the sum of values[satellite] over its child's subtree."""
        totals = np.zeros(self.node_count)
        totals[self.children] = values[self.children]
        for edges in reversed(self.levels):
            np.add.at(totals, self.parents[edges], totals[self.children[edges]])
        return totals[self.children]


def compute_hop_times(
    tree: Tree, links: Links, root_time_s: float, tensor_bits: FloatArray, control_bits: FloatArray
) -> tuple[FloatArray, FloatArray]:
    """Return the start and end on each of tree's links, which are in the order of its edges.

    Every hop ends as early as possible. It then starts as late as its children allow, so that a
    fast link behind a slow one does not draw power while it waits.
    """
    durations_s = (tensor_bits + control_bits) / links.rate_bps + ROUNDING_MARGIN_S / 2
    lags_s = (tensor_bits / CHUNK_COUNT + control_bits) / links.rate_bps + ROUNDING_MARGIN_S / 2
    first_chunk_delays_s = lags_s + links.light_s
    first_chunks_s, last_chunks_s = np.full((2, tree.node_count), root_time_s)
    start_s, end_s = np.zeros((2, len(durations_s)))
    for edges in tree.levels:
        parents, children = tree.parents[edges], tree.children[edges]
        ready_s = np.where(tensor_bits[edges] > 0, first_chunks_s[parents], last_chunks_s[parents])
        start_s[edges] = starts_s = np.maximum(ready_s, links.start_s[edges])
        ends_s = np.maximum(starts_s + durations_s[edges], last_chunks_s[parents] + lags_s[edges])
        end_s[edges] = ends_s
        first_chunks_s[children] = starts_s + first_chunk_delays_s[edges]
        last_chunks_s[children] = ends_s + links.light_s[edges]
    first_forwards_s = np.full(tree.node_count, np.inf)
    for edges in reversed(tree.levels):
        latest_s = first_forwards_s[tree.children[edges]] - first_chunk_delays_s[edges]
        latest_s = np.minimum(latest_s, end_s[edges] - durations_s[edges])
        start_s[edges] = np.maximum(start_s[edges], latest_s)
        np.minimum.at(first_forwards_s, tree.parents[edges], start_s[edges])
    return start_s, end_s
