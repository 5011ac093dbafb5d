"""Subnets: the sets of satellites that persistent links join, such as an orbital plane's ring."""

from functools import lru_cache

import numpy as np
from scipy.sparse import csr_array
from scipy.sparse.csgraph import connected_components

from orbital_rebalancer.base.arrays import FloatArray, IntArray
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.planning.scheduling.links import get_links

PERSISTENT_SHARE = 0.8
WINDOW_S = 1500.0
"""A link is persistent if it is open for PERSISTENT_SHARE of the job's first WINDOW_S."""


@lru_cache(maxsize=1)
def find_subnets(world: World) -> IntArray:
    """Return the index of each satellite's subnet."""
    count, links = world.satellite_count, get_links(world, 0.0, WINDOW_S)
    links = links.select(links.is_crosslink(count))
    open_s = links.end_s.clip(max=WINDOW_S) - links.start_s
    graph = csr_array((open_s, (links.source, links.target)), shape=(count, count))
    return np.asarray(connected_components(graph > PERSISTENT_SHARE * WINDOW_S)[1], np.int64)


def sum_groups(groups: IntArray, values: FloatArray | IntArray) -> FloatArray:
    """Return the sum of the rows of values for each index in groups."""
    column_count = values.shape[1]
    cells = (column_count * groups[:, None] + np.arange(column_count)).ravel()
    return np.asarray(np.bincount(cells, values.ravel()).reshape(-1, column_count), np.float64)
