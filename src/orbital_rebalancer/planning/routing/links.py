"""The usable contacts of an interval, with the time and energy that one tile takes on each."""

from typing import Any, NamedTuple

import numpy as np

from orbital_rebalancer.base.arrays import BoolArray, FloatArray, IntArray
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.planning.routing.state import RoutingState

SECONDS_PER_HOUR = 3600.0
MIN_LINK_PRICE = 0.02
"""Mission seconds charged for one second of transmission by every satellite at once.

Idle links and spare energy cost no mission time, so without this price any positive gain would
justify any amount of traffic. See journal/move-demand.md.
"""


class Links(NamedTuple):
    """Parallel arrays with one element per directed contact."""

    contacts: IntArray
    sources: IntArray
    targets: IntArray
    start_s: FloatArray
    end_s: FloatArray
    tile_s: FloatArray
    transmit_wh: FloatArray
    receive_wh: FloatArray
    light_s: FloatArray

    def select(self, selection: BoolArray | IntArray) -> "Links":
        """Return the links that a mask or an index array selects."""
        columns: tuple[Any, ...] = self
        return Links._make(column[selection] for column in columns)


def find_links(
    world: World, tile_bits: float, state: RoutingState, start_s: float, end_s: float
) -> Links:
    """Return the contacts in [start_s, end_s] that lead to a satellite and have not failed."""
    contacts = np.asarray(world.contacts.get_overlapping(start_s, end_s), np.int64)
    rows = world.contacts.rows[contacts]
    sources, targets = rows["source"].astype(np.int64), rows["target"].astype(np.int64)
    node_count = len(world.node_names)
    failed = np.array(state.failed_links, np.int64).reshape(-1, 2)
    failed_keys = np.concatenate([failed @ [node_count, 1], failed @ [1, node_count]])
    is_usable = (targets < world.satellite_count) & (rows["rate_bps"] > 0)
    is_usable &= ~np.isin(sources * node_count + targets, failed_keys)
    rows, sources, targets = rows[is_usable], sources[is_usable], targets[is_usable]
    tile_s = tile_bits / rows["rate_bps"]
    transmit_w = pad_ground(world.energy.transmit_w, node_count, 0.0)
    return Links(
        contacts[is_usable],
        sources,
        targets,
        rows["start_s"],
        rows["end_s"],
        tile_s,
        tile_s * transmit_w[sources] / SECONDS_PER_HOUR,
        tile_s * world.energy.receive_w[targets] / SECONDS_PER_HOUR,
        rows["light_s"],
    )


def pad_ground(values: FloatArray, node_count: int, ground_value: float) -> FloatArray:
    """Extend a per-satellite array with ground_value for each ground station."""
    return np.concatenate([values, np.full(node_count - len(values), ground_value)])


def clip_to_windows(links: Links, state: RoutingState, node_count: int) -> Links:
    """Restrict each link to the epoch and to the windows of both ends. It may become empty."""
    starts = pad_ground(np.maximum(state.window_start_s, state.start_s), node_count, state.start_s)
    ends = pad_ground(np.minimum(state.window_end_s, state.end_s), node_count, state.end_s)
    return links._replace(
        start_s=np.maximum(links.start_s, np.maximum(starts[links.sources], starts[links.targets])),
        end_s=np.minimum(
            links.end_s, np.minimum(ends[links.sources], ends[links.targets] - links.light_s)
        ),
    )


def compute_hop_costs(links: Links, state: RoutingState) -> FloatArray:
    """Return the mission seconds that one tile costs on each inter-satellite link."""
    prices = state.energy_prices_s_per_wh
    energy_costs = (
        links.transmit_wh * prices[links.sources] + links.receive_wh * prices[links.targets]
    )
    return np.asarray(energy_costs + links.tile_s * MIN_LINK_PRICE / len(prices))
