"""The router that every policy shares: solve finds routes, and pack gives them times."""

import math
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from orbital_rebalancer.base.arrays import FloatArray, RecordArray
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.planning.demand import Demand
from orbital_rebalancer.planning.routing.flow_plan import FlowPlan
from orbital_rebalancer.planning.routing.nearest import route_to_nearest
from orbital_rebalancer.planning.routing.network import FlowNetwork, build_network
from orbital_rebalancer.planning.routing.packing import continue_transfers, pack_routes
from orbital_rebalancer.planning.routing.paths import label_components
from orbital_rebalancer.planning.routing.regions import solve_region
from orbital_rebalancer.planning.routing.reservations import Reservations
from orbital_rebalancer.planning.routing.restoration import PRIORITY_SHARE, restore_missing_tiles
from orbital_rebalancer.planning.routing.state import RoutingState
from orbital_rebalancer.planning.routing.supply_demand import (
    SupplyAndDemand,
    build_supply_and_demand,
)
from orbital_rebalancer.planning.scheduling.links import Links, get_links
from orbital_rebalancer.planning.tuning import TUNING
from orbital_rebalancer.records.arrays import HOP, SPAN, TRANSFER

MAX_START_DELAY_S = 230.0
"""From packing to a hop's start. With the solve before it, a plan stays younger than 240 s."""
MAX_SLOT_COUNT = 4
MAX_CELL_SLOT_COUNT = 15_000
"""The work budget: large problems get fewer slots, to keep satellites x classes x slots below."""
WAITING_SLOT_COUNT = 8
"""Slots over one orbital period, for RoutingState.waits_for_contacts."""


class PackedTransfers(NamedTuple):
    """The routes left for the next epoch, and the TILES hops, transfers and spans of this one."""

    remaining: FlowPlan
    hops: RecordArray = np.zeros(0, HOP)
    transfers: RecordArray = np.zeros(0, TRANSFER)
    spans: RecordArray = np.zeros(0, SPAN)


class Router:
    """Both stages are pure functions of their arguments."""

    def __init__(self, world: World, tile_bytes: float) -> None:
        self._world = world
        self._tile_bits = 8.0 * tile_bytes

    def estimate_hop_cost(self, state: RoutingState) -> float:
        """Return the median mission seconds that one tile costs on one hop in this epoch."""
        links = self._find_links(state, state.start_s, state.end_s)
        costs_s = self._tile_bits / links.rate_bps * TUNING.min_link_price / len(state.held_counts)
        return float(np.median(costs_s)) if len(costs_s) else 0.0

    def solve(self, demand: Demand, state: RoutingState, start_s: float, end_s: float) -> FlowPlan:
        """Return the routes that serve demand best in [start_s, end_s]."""
        if demand.is_empty:
            return FlowPlan(end_s=end_s)
        bounds_s = self.choose_slots(state, start_s, end_s)
        if demand.ignores_load:
            links = self._find_links(state, start_s, end_s)
            middle_s = (start_s + end_s) / 2
            is_open = (links.start_s <= middle_s) & (middle_s < links.end_s)
            plan = FlowPlan(routes=tuple(route_to_nearest(demand, links.select(is_open))))
        else:
            plan = solve_region(self._build_network(state, bounds_s, end_s), demand, state)
        if plan.is_empty and state.waits_for_contacts:
            period_s = float(self._world.energy.period_s.max())
            bounds_s = np.append(start_s, end_s + np.linspace(0, period_s, WAITING_SLOT_COUNT + 1))
            plan = solve_region(self._build_network(state, bounds_s, end_s), demand, state)
        return replace(plan, end_s=end_s, look_ahead_end_s=float(bounds_s[-1]))

    def pack(self, plan: FlowPlan, state: RoutingState) -> PackedTransfers:
        """Continue the open transfers, and then place the plan's routes and restorations."""
        end_s = max(state.end_s, plan.look_ahead_end_s)
        state = replace(self._extend_windows(state, end_s), bottlenecks=plan.bottlenecks)
        links = self._find_links(state, state.start_s, end_s, has_uplinks=state.leader is None)
        reservations = Reservations(self._world, links, state, self._tile_bits)
        continue_transfers(state, reservations)
        # Neither moves nor restorations starve: tiles that outlast an epoch alternate.
        sources = state.open_transfers.rows["source"][state.open_transfers.is_incomplete]
        min_count = int((sources < self._world.satellite_count).all())
        reserved_s = PRIORITY_SHARE * (state.end_s - state.start_s)
        tile_count = int(reserved_s * links.rate_bps.max(initial=0) / self._tile_bits)
        state = restore_missing_tiles(state, reservations, max(tile_count, min_count))
        continued_count = len(reservations.transfers)
        later_contacts = set(links.contact[links.end_s > state.end_s].tolist())
        reservations.max_start_s = max_start_s = state.start_s + MAX_START_DELAY_S
        routes = pack_routes(plan.routes, state, reservations, later_contacts)
        reservations.max_start_s = math.inf
        # The limit yields if it leaves nothing to move, unless a newer plan can serve the route.
        if len(reservations.transfers) == continued_count and plan.routes:
            deferred = self._find_deferred_contacts(state, links, max_start_s)
            due = tuple(route for route in plan.routes if deferred.isdisjoint(route.contacts))
            routes = [route for route in routes if not deferred.isdisjoint(route.contacts)]
            routes += pack_routes(due, state, reservations, later_contacts)
        restore_missing_tiles(state, reservations)
        is_expired = plan.end_s - state.end_s < (state.end_s - state.start_s) / 2
        remaining = replace(plan, routes=() if is_expired else tuple(routes))
        return PackedTransfers(remaining, *reservations.build_tables())

    def _find_deferred_contacts(self, state: RoutingState, links: Links, time_s: float) -> set[int]:
        """Return the contacts that open after time_s, between satellites in reach at time_s."""
        count, node_count = self._world.satellite_count, len(self._world.node_names)
        links = links.select(links.is_crosslink(count) & (links.start_s > time_s))
        if not len(links.contact):
            return set()
        mesh = get_links(self._world, time_s, time_s, state.failed_links, state.slow_rates)
        if state.leader is not None:
            mesh = mesh.select(mesh.is_crosslink(count))
        labels = label_components(mesh, node_count)
        roots = labels[count:] if state.leader is None else labels[state.leader]
        is_reached = np.isin(labels[:count], roots) & (state.window_start_s <= time_s)
        return set(links.contact[is_reached[links.source] & is_reached[links.target]].tolist())

    def _extend_windows(self, state: RoutingState, end_s: float) -> RoutingState:
        """Let the satellites that leave ground reach reserve their links until they return."""
        if end_s <= state.end_s or state.leader is not None:
            return state
        count, links = self._world.satellite_count, get_links(self._world, state.end_s, end_s)
        ends_s, is_isolated = state.window_end_s.copy(), state.window_end_s >= state.end_s
        for time_s in np.linspace(state.end_s, end_s, WAITING_SLOT_COUNT):
            is_open = (links.start_s <= time_s) & (time_s <= links.end_s)
            labels = label_components(links.select(is_open), len(self._world.node_names))
            is_isolated &= ~np.isin(labels[:count], labels[count:])
            ends_s[is_isolated] = time_s
        return replace(state, window_end_s=ends_s)

    def choose_slots(self, state: RoutingState, start_s: float, end_s: float) -> FloatArray:
        """Return the slot bounds of [start_s, end_s], and of a look-ahead in a split mesh."""
        max_count = min(MAX_CELL_SLOT_COUNT // state.held_counts.size, MAX_SLOT_COUNT)
        count = max(min(round((end_s - start_s) / TUNING.slot_s), max_count, MAX_SLOT_COUNT - 1), 1)
        bounds_s = np.linspace(start_s, end_s, count + 1)
        links = self._find_links(state, start_s, float(bounds_s[1]))
        labels = label_components(links, self._world.satellite_count)
        if np.bincount(labels).max() >= TUNING.connected_share * len(labels):
            return bounds_s
        slot_s = max(bounds_s[1] - start_s, TUNING.slot_s)
        return np.append(bounds_s, end_s + slot_s * np.arange(1, max_count - count + 1))

    def build_problem(
        self, demand: Demand, state: RoutingState, slot_bounds_s: FloatArray, end_s: float
    ) -> tuple[FlowNetwork, SupplyAndDemand]:
        """Return the flow problem over the slots, of which those before end_s are executed."""
        network = self._build_network(state, slot_bounds_s, end_s)
        return network, build_supply_and_demand(demand, network, state)

    def _build_network(
        self, state: RoutingState, slot_bounds_s: FloatArray, end_s: float
    ) -> FlowNetwork:
        start_s = float(slot_bounds_s[0])
        links = self._find_links(state, start_s, float(slot_bounds_s[-1]))
        epoch = Reservations(self._world, links, state, self._tile_bits)
        return build_network(links, epoch, state, slot_bounds_s, end_s)

    def _find_links(
        self, state: RoutingState, start_s: float, end_s: float, has_uplinks: bool = False
    ) -> Links:
        links = get_links(self._world, start_s, end_s, state.failed_links, state.slow_rates)
        ends = links.target if has_uplinks else np.maximum(links.source, links.target)
        return links.select((ends < self._world.satellite_count) & (links.rate_bps > 0))
