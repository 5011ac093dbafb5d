"""The router that every policy shares: solve finds routes, and pack gives them times."""

from typing import NamedTuple

import msgspec
import numpy as np
from scipy.sparse.csgraph import connected_components

from orbital_rebalancer.base.arrays import FloatArray, RecordArray
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.planning.demand import Demand
from orbital_rebalancer.planning.routing.flow_plan import FlowPlan
from orbital_rebalancer.planning.routing.flows import solve_flows
from orbital_rebalancer.planning.routing.links import Links, compute_hop_costs, find_links
from orbital_rebalancer.planning.routing.market import SupplyAndDemand, build_market
from orbital_rebalancer.planning.routing.nearest import route_to_nearest
from orbital_rebalancer.planning.routing.network import Network, build_network
from orbital_rebalancer.planning.routing.packing import pack_routes
from orbital_rebalancer.planning.routing.paths import build_graph
from orbital_rebalancer.planning.routing.reservations import Reservations
from orbital_rebalancer.planning.routing.restoration import restore_missing_tiles
from orbital_rebalancer.planning.routing.state import RoutingState
from orbital_rebalancer.records.arrays import HOP, TRANSFER

SLOT_S = 75.0
"""Preferred slot length: about a third of a typical inter-satellite contact."""
MAX_SLOT_COUNT = 4
MAX_CELL_SLOT_COUNT = 15_000
"""The work budget: large problems get fewer slots, to keep satellites x classes x slots below."""
WAITING_SLOT_COUNT = 8
"""Slots over one orbital period, for RoutingState.waits_for_contacts."""
CONNECTED_SHARE = 0.9
"""A mesh whose largest component has fewer of the satellites gets look-ahead slots."""
DEFERRAL_INTERVAL_COUNT = 6.0
"""Solved intervals by which a request that is not served is assumed to be delayed."""


class PackedTransfers(NamedTuple):
    """The TILES hops and transfers of one epoch, and the routes left for the next."""

    hops: RecordArray
    transfers: RecordArray
    remaining: FlowPlan


class Router:
    """Both stages are pure functions of their arguments."""

    def __init__(self, world: World, tile_bytes: float) -> None:
        self._world = world
        self._tile_bits = 8.0 * tile_bytes

    def estimate_hop_cost(self, state: RoutingState) -> float:
        """Return the median mission seconds that one tile costs on one hop in this epoch."""
        links = self._find_mesh_links(state, state.start_s, state.end_s)
        return float(np.median(compute_hop_costs(links, state))) if len(links.contacts) else 0.0

    def solve(self, demand: Demand, state: RoutingState, start_s: float, end_s: float) -> FlowPlan:
        """Return the routes that serve demand best in [start_s, end_s]."""
        if demand.is_empty:
            return FlowPlan(end_s=end_s)
        bounds_s = self.choose_slots(state, start_s, end_s)
        if demand.ignores_load:
            links = self._find_mesh_links(state, start_s, end_s)
            middle_s = (start_s + end_s) / 2
            is_open = (links.start_s <= middle_s) & (middle_s < links.end_s)
            routes = route_to_nearest(demand, links.select(is_open))
        else:
            routes = solve_flows(*self.build_problem(demand, state, bounds_s, end_s))
        if not routes and state.waits_for_contacts:
            period_s = float(self._world.energy.period_s.max())
            bounds_s = np.append(start_s, end_s + np.linspace(0, period_s, WAITING_SLOT_COUNT + 1))
            routes = solve_flows(*self.build_problem(demand, state, bounds_s, end_s))
        return FlowPlan(routes=tuple(routes), end_s=end_s, look_ahead_end_s=float(bounds_s[-1]))

    def pack(self, plan: FlowPlan | None, state: RoutingState) -> PackedTransfers:
        """Place the plan's routes, and then restorations, in the epoch of state."""
        plan = plan or FlowPlan()
        if plan.is_empty and not state.missing_counts.any():
            return PackedTransfers(np.empty(0, HOP), np.empty(0, TRANSFER), plan)
        node_count = len(self._world.node_names)
        end_s = max(state.end_s, plan.look_ahead_end_s)
        links = find_links(self._world, self._tile_bits, state, state.start_s, end_s)
        reservations = Reservations(links, state, node_count, self._tile_bits)
        later_contacts = set(links.contacts[links.end_s > state.end_s].tolist())
        routes = pack_routes(plan.routes, state, reservations, later_contacts)
        if state.missing_counts.any():
            restore_missing_tiles(state, reservations, node_count)
        is_expired = plan.end_s - state.end_s < (state.end_s - state.start_s) / 2
        remaining = msgspec.structs.replace(plan, routes=() if is_expired else tuple(routes))
        return PackedTransfers(*reservations.build_tables(), remaining)

    def choose_slots(self, state: RoutingState, start_s: float, end_s: float) -> FloatArray:
        """Return the slot bounds of [start_s, end_s], and of a look-ahead in a split mesh."""
        duration_s = end_s - start_s
        max_slot_count = min(MAX_CELL_SLOT_COUNT // state.held_counts.size, MAX_SLOT_COUNT)
        slot_count = max(min(round(duration_s / SLOT_S), max_slot_count, MAX_SLOT_COUNT - 1), 1)
        bounds_s = np.linspace(start_s, end_s, slot_count + 1)
        links = self._find_mesh_links(state, start_s, float(bounds_s[1]))
        satellite_count = self._world.satellite_count
        graph = build_graph(links.sources, links.targets, links.tile_s, satellite_count)
        components = connected_components(graph, directed=False)[1]
        if np.bincount(components).max() >= CONNECTED_SHARE * satellite_count:
            return bounds_s
        slot_s = max(duration_s / slot_count, SLOT_S)
        return np.append(bounds_s, end_s + slot_s * np.arange(1, max_slot_count - slot_count + 1))

    def build_problem(
        self, demand: Demand, state: RoutingState, slot_bounds_s: FloatArray, end_s: float
    ) -> tuple[Network, SupplyAndDemand]:
        """Return the flow problem over the slots, of which those before end_s are executed."""
        start_s = float(slot_bounds_s[0])
        links = self._find_mesh_links(state, start_s, float(slot_bounds_s[-1]))
        network = build_network(links, state, slot_bounds_s, end_s)
        delay_s = DEFERRAL_INTERVAL_COUNT * (end_s - start_s)
        deferral_ratio = delay_s / max(state.remaining_s, delay_s)
        return network, build_market(demand, network, state, deferral_ratio)

    def _find_mesh_links(self, state: RoutingState, start_s: float, end_s: float) -> Links:
        links = find_links(self._world, self._tile_bits, state, start_s, end_s)
        return links.select(links.sources < self._world.satellite_count)
