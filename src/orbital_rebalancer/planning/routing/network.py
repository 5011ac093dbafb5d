"""The time-expanded contact graph that all classes share."""

from typing import NamedTuple

import numpy as np
from scipy.sparse import csr_array

from orbital_rebalancer.base.arrays import FloatArray, IntArray
from orbital_rebalancer.planning.routing.reservations import (
    LONG_TILE_SHARE,
    Reservations,
    TileCosts,
)
from orbital_rebalancer.planning.routing.state import RoutingState
from orbital_rebalancer.planning.scheduling.links import Links
from orbital_rebalancer.planning.tuning import TUNING

OVERBOOKING_RATIO = 1.35
"""A later epoch may leave a link more time than this one, and should have routes to fill it."""
MAX_BOOKED_SHARE = 1.1
"""Of a link's time. Routes that cannot fit displace those of the last receivers at random."""


class FlowNetwork(NamedTuple):
    """Arcs between (slot, satellite) vertices, numbered slot * satellite_count + satellite.

    Offers enter at slot 0 and requests leave at the last slot, which starts at delivery_offset.
    The link arcs come first. The others wait for the next slot.
    """

    satellite_count: int
    vertex_count: int
    delivery_offset: int
    tails: IntArray
    heads: IntArray
    capacities: IntArray
    costs_s: FloatArray
    links: Links
    """One element per link arc."""
    tile_costs: TileCosts
    """Energy is zero for arcs beyond the solved interval."""
    energy_budgets_wh: FloatArray
    hop_cost_s: float
    """Median cost of the link arcs."""

    def build_energy_matrix(self) -> csr_array:
        """Return the watt-hours that one tile on each arc (column) costs each satellite (row)."""
        satellites = np.append(self.links.source, self.links.target)
        arcs = np.tile(np.arange(len(self.links.contact)), 2)
        energies_wh = np.append(self.tile_costs.transmit_wh, self.tile_costs.receive_wh)
        return csr_array((energies_wh, (satellites, arcs)), (self.satellite_count, len(self.tails)))


def build_network(
    links: Links, epoch: Reservations, state: RoutingState, slot_bounds_s: FloatArray, end_s: float
) -> FlowNetwork:
    """Expand links, which are those of epoch, over the slots. The budgets last until end_s."""
    satellite_count, tile_count = len(state.held_counts), int(state.held_counts.sum())
    costs, usable_s = epoch.costs, _compute_usable_seconds(links, epoch, state, slot_bounds_s)
    # A tile that takes longer than a slot can begin on a link that is free for much of the slot.
    can_begin = usable_s >= LONG_TILE_SHARE * np.diff(slot_bounds_s)[:, None]
    capacities = np.maximum(usable_s / costs.tile_s, can_begin).clip(max=tile_count)
    is_budgeted = slot_bounds_s[:-1] < end_s
    affordable_counts = costs.count_affordable(links, state.energy_budgets_wh)
    capacities[is_budgeted] = np.minimum(capacities[is_budgeted], affordable_counts)
    slots, link_indices = np.nonzero(capacities >= 1)
    arcs, offsets = links.select(link_indices), slots * satellite_count
    tile_s, transmit_wh, receive_wh = (column[link_indices] for column in costs)
    costs_s = tile_s * TUNING.min_link_price / satellite_count
    waiting = np.arange((len(capacities) - 1) * satellite_count)
    arc_capacities = np.append(capacities[slots, link_indices], np.full(len(waiting), tile_count))
    return FlowNetwork(
        satellite_count=satellite_count,
        vertex_count=len(waiting) + satellite_count,
        delivery_offset=len(waiting),
        tails=np.append(offsets + arcs.source, waiting),
        heads=np.append(offsets + arcs.target, waiting + satellite_count),
        capacities=arc_capacities.astype(np.int64),
        costs_s=np.pad(costs_s * (1 + TUNING.slot_surcharge * slots), (0, len(waiting))),
        links=arcs,
        tile_costs=TileCosts(
            tile_s, *(wh * is_budgeted[slots] for wh in (transmit_wh, receive_wh))
        ),
        energy_budgets_wh=state.energy_budgets_wh,
        hop_cost_s=float(np.median(costs_s)) if len(costs_s) else 1.0,
    )


def _compute_usable_seconds(
    links: Links, epoch: Reservations, state: RoutingState, bounds_s: FloatArray
) -> FloatArray:
    """Return seconds[slot, link], if later epochs have the windows and the hops of this one."""

    def split_over_slots(starts_s: FloatArray, ends_s: FloatArray) -> FloatArray:
        return np.diff(np.clip(bounds_s[:, None], starts_s, ends_s), axis=0)

    clipped, free_s = epoch.links, epoch.sum_free_seconds()
    open_s = np.maximum(clipped.end_s - clipped.start_s, 1e-30)
    windows_s = state.window_end_s - state.window_start_s
    later_s = np.minimum(windows_s[links.source], windows_s[links.target]) - (open_s - free_s)
    seconds = split_over_slots(np.maximum(links.start_s, state.end_s), links.end_s)
    free_shares = later_s / (state.end_s - state.start_s)
    seconds *= np.clip(OVERBOOKING_RATIO * free_shares, 0, MAX_BOOKED_SHARE)
    return np.asarray(seconds + split_over_slots(clipped.start_s, clipped.end_s) * free_s / open_s)
