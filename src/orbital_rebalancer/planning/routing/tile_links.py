"""What one tile costs on a link, and which nodes the links connect."""

from typing import NamedTuple

import numpy as np
from scipy.sparse.csgraph import connected_components

from orbital_rebalancer.base.arrays import FloatArray, IntArray
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.planning.routing.paths import build_graph
from orbital_rebalancer.planning.scheduling.links import Links, get_links


class TileCosts(NamedTuple):
    """One element per link."""

    tile_s: FloatArray
    transmit_wh: FloatArray
    receive_wh: FloatArray

    def count_affordable(self, links: Links, budgets_wh: FloatArray) -> FloatArray:
        """Return the tiles that the budgets of both ends pay for on each link."""
        sent_counts: FloatArray = budgets_wh[links.source] / self.transmit_wh.clip(1e-30)
        return sent_counts.clip(max=budgets_wh[links.target] / self.receive_wh.clip(1e-30))


def label_components(links: Links, node_count: int) -> IntArray:
    """Return the index of each node's connected component."""
    graph = build_graph(links.source, links.target, links.rate_bps, node_count)
    return np.asarray(connected_components(graph, directed=False)[1])


def find_isolation_ends(world: World, times_s: FloatArray) -> FloatArray:
    """Return the last of the leading times_s at which a satellite has no path to a station."""
    count, links = world.satellite_count, get_links(world, times_s[0], times_s[-1])
    ends_s, is_isolated = np.full(count, -np.inf), np.ones(count, bool)
    for time_s in times_s.tolist():
        is_open = (links.start_s <= time_s) & (time_s <= links.end_s)
        labels = label_components(links.select(is_open), len(world.node_names))
        is_isolated &= ~np.isin(labels[:count], labels[count:])
        if not is_isolated.any():
            break
        ends_s[is_isolated] = time_s
    return ends_s
