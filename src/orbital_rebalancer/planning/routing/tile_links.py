"""The links that tiles may use, and the time and energy that one tile takes on each."""

from typing import NamedTuple

import numpy as np
from scipy.sparse.csgraph import connected_components

from orbital_rebalancer.base.arrays import FloatArray, IntArray
from orbital_rebalancer.constellation.income import HOUR_S
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.planning.routing.paths import build_graph
from orbital_rebalancer.planning.routing.state import RoutingState
from orbital_rebalancer.planning.scheduling.links import Links, get_links


class TileCosts(NamedTuple):
    """One element per link."""

    tile_s: FloatArray
    transmit_wh: FloatArray
    receive_wh: FloatArray

    def count_affordable(self, links: Links, budgets_wh: FloatArray) -> FloatArray:
        """Return the tiles that the budgets of both ends pay for on each link."""
        return np.asarray(
            np.minimum(
                budgets_wh[links.source] / np.maximum(self.transmit_wh, 1e-30),
                budgets_wh[links.target] / np.maximum(self.receive_wh, 1e-30),
            )
        )


def find_tile_links(world: World, state: RoutingState, start_s: float, end_s: float) -> Links:
    """Return the contacts in [start_s, end_s] that lead to a satellite and have not failed."""
    links = get_links(world, start_s, end_s, state.failed_links)
    if state.leader is not None:
        links = links.select(links.source < world.satellite_count)
    return links.select((links.target < world.satellite_count) & (links.rate_bps > 0))


def compute_tile_costs(world: World, links: Links, tile_bits: float) -> TileCosts:
    tile_s = tile_bits / links.rate_bps
    transmit_w = pad_ground(world.energy.transmit_w, len(world.node_names), 0.0)
    return TileCosts(
        tile_s,
        tile_s * transmit_w[links.source] / HOUR_S,
        tile_s * world.energy.receive_w[links.target] / HOUR_S,
    )


def pad_ground(values: FloatArray, node_count: int, ground_value: float) -> FloatArray:
    """Extend a per-satellite array with ground_value for each ground station."""
    return np.concatenate([values, np.full(node_count - len(values), ground_value)])


def clip_to_windows(links: Links, state: RoutingState, node_count: int) -> Links:
    """Restrict each link to the windows of both ends. It may become empty."""
    starts = pad_ground(np.maximum(state.window_start_s, state.start_s), node_count, state.start_s)
    ends = pad_ground(state.window_end_s, node_count, state.end_s)
    return links._replace(
        start_s=np.maximum(links.start_s, np.maximum(starts[links.source], starts[links.target])),
        end_s=np.minimum(
            links.end_s, np.minimum(ends[links.source], ends[links.target] - links.light_s)
        ),
    )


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
