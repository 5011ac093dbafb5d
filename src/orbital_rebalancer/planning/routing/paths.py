"""Shortest paths over links."""

from collections.abc import Sequence
from functools import cache, partial

import numpy as np
from scipy.sparse import csr_array
from scipy.sparse.csgraph import connected_components, dijkstra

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


def label_components(links: Links, node_count: int) -> IntArray:
    """Return the index of each node's connected component."""
    graph = build_graph(links.source, links.target, links.rate_bps, node_count)
    return np.asarray(connected_components(graph, directed=False)[1])


class ShortestPaths:
    """Shortest paths over links. Each set of roots is searched once."""

    def __init__(self, links: Links, costs: FloatArray, node_count: int) -> None:
        graph = build_graph(links.source, links.target, costs, node_count)
        search = partial(dijkstra, graph, return_predecessors=True, min_only=True)
        self._find_predecessors = cache(lambda roots: search(indices=roots)[1])
        # Of parallel links, the cheapest comes last and so remains in the dictionary.
        rows = np.column_stack(links[:3])[np.argsort(-costs, kind="stable")].tolist()
        self._contacts = {(source, target): contact for contact, source, target in rows}

    def trace_path(self, roots: Sequence[int], node: int) -> tuple[int, tuple[int, ...]]:
        """Return the nearest of roots and the contacts from it to node; none if unreachable."""
        predecessors, contacts = self._find_predecessors(tuple(roots)), []
        while (source := int(predecessors[node])) >= 0:
            contacts.append(self._contacts[source, node])
            node = source
        return node, tuple(reversed(contacts))
