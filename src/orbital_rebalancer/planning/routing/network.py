"""The time-expanded contact graph that all classes share."""

from typing import NamedTuple

import numpy as np

from orbital_rebalancer.base.arrays import FloatArray, IntArray
from orbital_rebalancer.planning.routing.links import Links, clip_to_windows, compute_hop_costs
from orbital_rebalancer.planning.routing.state import RoutingState

SLOT_SURCHARGE = 0.5
"""Relative increase of a hop's cost per slot, so that nothing is deferred without a reason."""


class Network(NamedTuple):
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
    """One element per link arc. Energy is zero for arcs beyond the solved interval."""
    energy_budgets_wh: FloatArray
    hop_cost_s: float
    """Median cost of the link arcs."""


def build_network(
    links: Links, state: RoutingState, slot_bounds_s: FloatArray, end_s: float
) -> Network:
    """Expand inter-satellite links over the slots. The energy budgets last until end_s."""
    satellite_count, slot_count = len(state.held_counts), len(slot_bounds_s) - 1
    tile_count = int(state.held_counts.sum())
    link_capacities = _compute_usable_seconds(links, state, slot_bounds_s) / links.tile_s
    is_budgeted = slot_bounds_s[:-1] < end_s
    budgets = np.maximum(state.energy_budgets_wh, 0.0)
    affordable_counts = np.minimum(
        budgets[links.sources] / np.maximum(links.transmit_wh, 1e-30),
        budgets[links.targets] / np.maximum(links.receive_wh, 1e-30),
    )
    link_capacities[is_budgeted] = np.minimum(link_capacities[is_budgeted], affordable_counts)
    slots, link_indices = np.nonzero(link_capacities >= 1)
    arcs = links.select(link_indices)
    costs_s = compute_hop_costs(arcs, state)
    hop_cost_s = float(np.median(costs_s)) if len(costs_s) else 1.0

    delivery_offset = (slot_count - 1) * satellite_count
    waiting = np.arange(delivery_offset)
    capacities = np.minimum(link_capacities[slots, link_indices], tile_count).astype(np.int64)
    return Network(
        satellite_count=satellite_count,
        vertex_count=slot_count * satellite_count,
        delivery_offset=delivery_offset,
        tails=np.concatenate([slots * satellite_count + arcs.sources, waiting]),
        heads=np.concatenate([slots * satellite_count + arcs.targets, waiting + satellite_count]),
        capacities=np.concatenate([capacities, np.full(len(waiting), tile_count)]),
        costs_s=np.concatenate([costs_s * (1 + SLOT_SURCHARGE * slots), np.zeros(len(waiting))]),
        links=arcs._replace(
            transmit_wh=arcs.transmit_wh * is_budgeted[slots],
            receive_wh=arcs.receive_wh * is_budgeted[slots],
        ),
        energy_budgets_wh=budgets,
        hop_cost_s=hop_cost_s,
    )


def _compute_usable_seconds(links: Links, state: RoutingState, bounds_s: FloatArray) -> FloatArray:
    """Return seconds[slot, link]: exact inside the epoch, and by its duty cycle after it."""
    satellite_count = len(state.held_counts)
    starts_s, ends_s = bounds_s[:-1, None], bounds_s[1:, None]
    clipped = clip_to_windows(links, state, satellite_count)
    seconds = _compute_overlap(clipped.start_s, clipped.end_s, starts_s, ends_s)

    hop_indices, link_indices = _match_contacts(state.reserved_hops["contact"], links.contacts)
    hops = state.reserved_hops[hop_indices]
    reserved_seconds = _compute_overlap(
        np.maximum(hops["start_s"], clipped.start_s[link_indices]),
        np.minimum(hops["end_s"], clipped.end_s[link_indices]),
        starts_s,
        ends_s,
    )
    np.subtract.at(seconds.T, link_indices, reserved_seconds.T)

    duties = np.clip(
        (state.window_end_s - state.window_start_s) / (state.end_s - state.start_s), 0, 1
    )
    later_seconds = _compute_overlap(
        np.maximum(links.start_s, state.end_s), links.end_s, starts_s, ends_s
    )
    return np.asarray(
        seconds + later_seconds * np.minimum(duties[links.sources], duties[links.targets])
    )


def _match_contacts(hop_contacts: IntArray, link_contacts: IntArray) -> tuple[IntArray, IntArray]:
    """Return the indices of the hops that use a link, and of their links."""
    order = np.argsort(link_contacts)
    hop_indices = np.flatnonzero(np.isin(hop_contacts, link_contacts))
    positions = np.searchsorted(link_contacts, hop_contacts[hop_indices], sorter=order)
    return hop_indices, order[positions]


def _compute_overlap(
    starts_s: FloatArray, ends_s: FloatArray, other_starts_s: FloatArray, other_ends_s: FloatArray
) -> FloatArray:
    overlap = np.minimum(ends_s, other_ends_s) - np.maximum(starts_s, other_starts_s)
    return np.asarray(np.maximum(overlap, 0.0))
