"""A tree of links, and the times at which a pipelined message crosses them."""

import numpy as np

from orbital_rebalancer.base.arrays import BoolArray, FloatArray, IntArray
from orbital_rebalancer.planning.scheduling.links import ROUNDING_MARGIN_S, Links
from orbital_rebalancer.records.arrays import CHUNK_COUNT


class Tree:
    """Edges from parents to children. A node that is no child is a root.

    The methods use pointer jumping, so they take log2(depth) array operations.
    """

    def __init__(self, parents: IntArray, children: IntArray) -> None:
        self._children, edges = children, np.arange(len(children))
        incoming = np.full(max(parents.max(initial=0), children.max(initial=0)) + 1, -1)
        incoming[children] = edges
        ancestors = np.append(incoming[parents], -1)
        self._jumps: list[tuple[IntArray, IntArray]] = []
        """Element k has the edges with an ancestor 2**k levels up, and those ancestors."""
        while len(edges := (ancestors >= 0).nonzero()[0]):
            self._jumps.append((edges, ancestors[edges]))
            ancestors = ancestors[ancestors]

    def sum_subtrees(self, values: FloatArray | BoolArray) -> FloatArray:
        """Return, per edge, the sum of values[satellite] over its child's subtree."""
        totals = values[self._children].astype(np.float64)
        for edges, ancestors in self._jumps:
            np.add.at(totals, ancestors, totals[edges])
        return totals

    def propagate_times(
        self, min_times_s: FloatArray, delays_s: FloatArray, is_upward: bool = False
    ) -> FloatArray:
        """Return the earliest times at which each edge follows its parent edge by its delays_s.

        If is_upward, each edge follows all of its child edges instead.
        """
        offsets_s = delays_s.copy()
        for edges, ancestors in self._jumps:
            offsets_s[edges] += offsets_s[ancestors]
        offsets_s = delays_s - offsets_s if is_upward else offsets_s
        times_s = min_times_s - offsets_s
        for jump in self._jumps:
            later, earlier = jump[::-1] if is_upward else jump
            np.maximum.at(times_s, later, times_s[earlier])
        return np.maximum(times_s + offsets_s, min_times_s)


def compute_hop_times(
    tree: Tree, links: Links, root_time_s: float, tensor_bits: FloatArray, control_bits: FloatArray
) -> tuple[FloatArray, FloatArray]:
    """Return the start and end on each of tree's links, which are in the order of its edges.

    Every hop ends as early as possible. It then starts as late as its children allow, so that a
    fast link behind a slow one does not draw power while it waits.
    """
    durations_s = (tensor_bits + control_bits) / links.rate_bps + ROUNDING_MARGIN_S / 2
    lags_s = (tensor_bits / CHUNK_COUNT + control_bits) / links.rate_bps + ROUNDING_MARGIN_S / 2
    light_s = links.light_s + ROUNDING_MARGIN_S / 4
    delays_s, open_s = lags_s + light_s, np.maximum(links.start_s, root_time_s)
    start_s = tree.propagate_times(open_s + delays_s, delays_s) - delays_s
    end_s = tree.propagate_times(start_s + durations_s + light_s, delays_s) - light_s
    return np.maximum(-tree.propagate_times(durations_s - end_s, delays_s, True), open_s), end_s
