"""Shortest paths over links."""

import numpy as np
from scipy.sparse import csr_array
from scipy.sparse.csgraph import dijkstra

from orbital_rebalancer.base.arrays import FloatArray, IntArray
from orbital_rebalancer.planning.scheduling.links import Links


def build_graph(
    tails: IntArray, heads: IntArray, costs: FloatArray, vertex_count: int
) -> csr_array:
    """Return a graph for scipy.sparse.csgraph that keeps parallel arcs and arcs of zero cost."""
    order = np.argsort(tails, kind="stable")
    offsets = np.searchsorted(tails[order], np.arange(vertex_count + 1))
    arrays = (costs[order], heads[order].astype(np.int32), offsets.astype(np.int32))
    return csr_array(arrays, shape=(vertex_count, vertex_count))


class ShortestPaths:
    """The shortest path to every node from the nearest of several roots."""

    def __init__(self, links: Links, costs: FloatArray, roots: IntArray, node_count: int) -> None:
        graph = build_graph(links.source, links.target, costs, node_count)
        predecessors = dijkstra(graph, indices=roots, return_predecessors=True, min_only=True)[1]
        tree = np.flatnonzero(predecessors[links.target] == links.source)
        # Of parallel links, the cheapest comes last and so remains in the dictionary.
        tree_links = links.select(tree[np.argsort(-costs[tree], kind="stable")])
        steps = zip(tree_links.source.tolist(), tree_links.contact.tolist(), strict=True)
        self._steps = dict(zip(tree_links.target.tolist(), steps, strict=True))

    def trace_path(self, node: int) -> tuple[int, tuple[int, ...]]:
        """Return the root and the contacts from it to node; no contacts if it is unreachable."""
        contacts = []
        while node in self._steps:
            node, contact = self._steps[node]
            contacts.append(contact)
        return node, tuple(reversed(contacts))
