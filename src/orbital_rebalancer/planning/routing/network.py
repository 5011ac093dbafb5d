"""The time-expanded contact graph that all classes share."""

from typing import NamedTuple

import numpy as np

from orbital_rebalancer.base.arrays import FloatArray, IntArray, RecordArray
from orbital_rebalancer.planning.routing.state import RoutingState
from orbital_rebalancer.planning.routing.tile_links import (
    TileCosts,
    clip_to_windows,
    compute_hop_costs,
)
from orbital_rebalancer.planning.scheduling.links import Links
from orbital_rebalancer.planning.tuning import TUNING
from orbital_rebalancer.records.arrays import FRAGMENT_COUNT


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


def build_network(
    links: Links, costs: TileCosts, state: RoutingState, slot_bounds_s: FloatArray, end_s: float
) -> FlowNetwork:
    """Expand inter-satellite links over the slots. The energy budgets last until end_s."""
    satellite_count, slot_count = len(state.held_counts), len(slot_bounds_s) - 1
    tile_count = int(state.held_counts.sum())
    usable_s = _compute_usable_seconds(links, costs, state, slot_bounds_s)
    # A tile that takes longer than a slot can begin on a link that is free for much of the slot.
    can_begin = usable_s >= TUNING.min_span_share * np.diff(slot_bounds_s)[:, None]
    link_capacities = np.maximum(usable_s / costs.tile_s, can_begin)
    is_budgeted = slot_bounds_s[:-1] < end_s
    budgets = np.maximum(state.energy_budgets_wh, 0.0)
    affordable_counts = costs.count_affordable(links, budgets)
    link_capacities[is_budgeted] = np.minimum(link_capacities[is_budgeted], affordable_counts)
    slots, link_indices = np.nonzero(link_capacities >= 1)
    arcs = links.select(link_indices)
    costs_s = compute_hop_costs(links, costs, state)[link_indices]
    hop_cost_s = float(np.median(costs_s)) if len(costs_s) else 1.0

    # The contacts of a route in one slot may not be open at the same time, unless they span it.
    open_s = _compute_overlap(arcs.start_s, arcs.end_s, *slot_bounds_s[np.add.outer((0, 1), slots)])
    costs_s *= 1 + TUNING.closure_surcharge * (1 - open_s / np.diff(slot_bounds_s)[slots])

    delivery_offset = (slot_count - 1) * satellite_count
    waiting = np.arange(delivery_offset)
    capacities = np.minimum(link_capacities[slots, link_indices], tile_count).astype(np.int64)
    return FlowNetwork(
        satellite_count=satellite_count,
        vertex_count=slot_count * satellite_count,
        delivery_offset=delivery_offset,
        tails=np.concatenate([slots * satellite_count + arcs.source, waiting]),
        heads=np.concatenate([slots * satellite_count + arcs.target, waiting + satellite_count]),
        capacities=np.concatenate([capacities, np.full(len(waiting), tile_count)]),
        costs_s=np.concatenate(
            [costs_s * (1 + TUNING.slot_surcharge * slots), np.zeros(len(waiting))]
        ),
        links=arcs,
        tile_costs=TileCosts(
            costs.tile_s[link_indices],
            costs.transmit_wh[link_indices] * is_budgeted[slots],
            costs.receive_wh[link_indices] * is_budgeted[slots],
        ),
        energy_budgets_wh=budgets,
        hop_cost_s=hop_cost_s,
    )


def _compute_usable_seconds(
    links: Links, costs: TileCosts, state: RoutingState, bounds_s: FloatArray
) -> FloatArray:
    """Return seconds[slot, link]: exact inside the epoch, and by its duty cycle after it."""
    starts_s, ends_s = bounds_s[:-1, None], bounds_s[1:, None]
    clipped = clip_to_windows(links, state, len(state.held_counts))
    seconds = _compute_overlap(clipped.start_s, clipped.end_s, starts_s, ends_s)
    seconds -= _sum_hop_seconds(state.reserved_hops, clipped, bounds_s)

    windows_s = np.maximum(state.window_end_s - state.window_start_s, 0)
    free_s = np.minimum(windows_s[links.source], windows_s[links.target])
    epoch_bounds_s = np.array([state.start_s, state.end_s])
    free_s -= _sum_hop_seconds(state.reserved_hops, clipped, epoch_bounds_s)[0]
    later_s = _compute_overlap(
        np.maximum(links.start_s, state.end_s), links.end_s, starts_s, ends_s
    )
    seconds += later_s * np.clip(free_s / (state.end_s - state.start_s), 0, 1)

    transfers = state.open_transfers
    seconds -= _sum_hop_seconds(transfers.hops, links, bounds_s)
    rows = transfers.rows[transfers.is_incomplete]
    routes = [transfers.routes.get(transfer_id, ()) for transfer_id in rows["id"].tolist()]
    contacts = np.array([contact for route in routes for contact in route], np.int64)
    sizes = (1 - rows["reserved_count"] / FRAGMENT_COUNT).repeat(list(map(len, routes)))
    hop_indices, link_indices = _match_contacts(contacts, links.contact)
    np.subtract.at(seconds[0], link_indices, sizes[hop_indices] * costs.tile_s[link_indices])
    return seconds


def _sum_hop_seconds(hops: RecordArray, links: Links, bounds_s: FloatArray) -> FloatArray:
    """Return seconds[slot, link] for which hops occupy links."""
    hop_indices, link_indices = _match_contacts(hops["contact"], links.contact)
    hop_seconds = _compute_overlap(
        np.maximum(hops["start_s"][hop_indices], links.start_s[link_indices]),
        np.minimum(hops["end_s"][hop_indices], links.end_s[link_indices]),
        bounds_s[:-1, None],
        bounds_s[1:, None],
    )
    return np.array([np.bincount(link_indices, row, len(links.contact)) for row in hop_seconds])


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
