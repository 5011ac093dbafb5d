"""Earliest-arrival store-and-forward routes for leases, state, checkpoints and renewals."""

import math
from collections.abc import Sequence
from functools import lru_cache
from itertools import accumulate, pairwise
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from orbital_rebalancer.base.arrays import FloatArray, IntArray, RecordArray
from orbital_rebalancer.constellation.contacts import ContactPlan
from orbital_rebalancer.constellation.energy import sum_energy_wh
from orbital_rebalancer.constellation.income import HOUR_S
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.records.arrays import HOP, TRAINING
from orbital_rebalancer.records.routes import RouteRequest, Routing

MAX_FRAGMENT_S = 30.0
"""A bundle that occupies a link for longer is cut, so that it can use several links and passes."""
MAX_FRAGMENT_COUNT = 256
RECHARGE_S = 300.0
"""A hop that one of its ends cannot afford now is assumed to be affordable after this time."""
SUSPECT_DELAY_S = 30.0
"""A suspect relays a bundle only if that is sooner even when it waits for this long."""
STATION_DELAY_RATIO = 10
"""So does a station with one avoided contact. Each further one multiplies its wait by this."""
FIRST_WINDOW_S = 60.0
MAX_WINDOW_S = 2 * 86400.0
DETOUR_ORBIT_COUNT = 2
"""A search around avoided nodes may never find a route, and so generates only this many orbits."""
CACHED_WINDOW_COUNT = 8
"""A leader's requests before one epoch search the same windows."""

Route = list[tuple[int, float]]
"""(contact, end of the transmission) of each hop."""


class _Window(NamedTuple):
    """The contacts of an interval, with contiguous columns. All stations are the node ground."""

    indices: IntArray
    rows: RecordArray
    sources: IntArray
    targets: IntArray
    rates_bps: FloatArray
    ends_s: FloatArray
    lights_s: FloatArray


@lru_cache(CACHED_WINDOW_COUNT)
def _load_window(
    contacts: ContactPlan,
    ground: int,
    start_s: float,
    end_s: float,
    avoided_stations: tuple[int, ...],
) -> _Window:
    indices = contacts.get_overlapping(start_s, end_s)
    rows = contacts.rows.take(indices)
    if avoided_stations:
        is_usable = ~np.isin(np.maximum(rows["source"], rows["target"]), avoided_stations)
        indices, rows = indices[is_usable], rows[is_usable]
    ends = "source", "target"
    sources, targets = (np.minimum(rows[end], ground, dtype=np.intp) for end in ends)
    columns = (rows[name].copy() for name in ("rate_bps", "end_s", "light_s"))
    return _Window(indices, rows, sources, targets, *columns)


def route_bundle(world: World, request: RouteRequest) -> Routing:
    """Halve the fragments while they have no route, or wait over an orbit for longer contacts."""
    if not request.is_divisible:
        return _route_fragments(world, request, 1)
    if not (first_route := find_route(world, request, 1.0, {})):
        return Routing()
    rows = world.contacts.rows[[contact for contact, _ in first_route]]
    capacity_bits = ((rows["end_s"] - rows["start_s"]) * rows["rate_bps"]).min()
    latest_s = first_route[-1][1] + world.energy.period_s.max()
    fragment_count = _count_fragments(world, request, first_route)
    best = _route_fragments(world, request, fragment_count, first_route[-1][1])
    while fragment_count < MAX_FRAGMENT_COUNT and best.arrival_s > latest_s:
        if best.routes and request.bits / fragment_count <= capacity_bits:
            break
        fragment_count = min(2 * fragment_count, MAX_FRAGMENT_COUNT)
        routing = _route_fragments(world, request, fragment_count, first_route[-1][1])
        best = routing if routing.arrival_s < best.arrival_s else best
    return best


def _route_fragments(
    world: World, request: RouteRequest, fragment_count: int, min_end_s: float = 0.0
) -> Routing:
    """Route the fragments one after another, each around the links that the earlier ones use."""
    free_s = {key: time_s for key, time_s in request.free_s.items() if time_s > request.ready_s}
    routes, bits = [], request.bits / fragment_count
    for _ in range(fragment_count):
        if not (route := _choose_route(world, request, bits, free_s, min_end_s)):
            return Routing()
        free_s.update(route)
        routes.append(route)
    contacts, ends_s = map(np.array, zip(*(hop for route in routes for hop in route), strict=True))
    rows, hops = world.contacts.rows[contacts], np.zeros(len(contacts), HOP)
    hops["source"], hops["target"] = rows["source"], rows["target"]
    hops["end_s"] = bits / rows["rate_bps"]
    route_hops = (hops[first:stop] for first, stop in pairwise([0, *accumulate(map(len, routes))]))
    loads = (world.energy.build_loads(part, np.zeros(0, TRAINING)) for part in route_hops)
    return Routing(
        tuple(tuple(contact for contact, _ in route) for route in routes),
        float((ends_s + rows["light_s"]).max()),
        tuple(map(sum_energy_wh, loads)),
        free_s,
    )


def find_ground_end_s(world: World, is_uplink: bool) -> float:
    """Return the time after which nothing leaves, or reaches, the ground. Only a table has one."""
    contacts, ground = world.contacts, world.satellite_count
    if contacts.is_computed:
        return contacts.end_s
    satellite, station = ("target", "source") if is_uplink else ("source", "target")
    rows = contacts.rows[(contacts.rows[satellite] < ground) & (contacts.rows[station] >= ground)]
    return min(float((rows["end_s"] + rows["light_s"]).max(initial=0)), contacts.end_s)


def find_last_departures_s(world: World) -> FloatArray:
    """Return each satellite's latest time with a route to the ground. Only a table has one."""
    ground = world.satellite_count
    if world.contacts.is_computed:
        return np.full(ground, np.inf)
    rows = world.contacts.rows[world.contacts.rows["source"] < ground]
    targets = np.minimum(rows["target"], ground)
    departures_s = np.append(np.full(ground, -np.inf), np.inf)
    while True:
        ends_s = np.minimum(rows["end_s"], departures_s[targets])
        is_later = ends_s > np.maximum(rows["start_s"], departures_s[rows["source"]])
        if not is_later.any():
            return departures_s[:ground]
        np.maximum.at(departures_s, rows["source"][is_later], ends_s[is_later])


def _count_fragments(world: World, request: RouteRequest, route: Route) -> int:
    """route is that of a single bit."""
    indices = world.contacts.get_overlapping(request.ready_s, route[-1][1])
    rows = world.contacts.rows
    contact_s = float(np.median(rows["end_s"][indices] - rows["start_s"][indices]))
    rate_bps = float(rows["rate_bps"][[contact for contact, _ in route]].min())
    fragment_bits = rate_bps * min(MAX_FRAGMENT_S, contact_s / 2)
    return min(math.ceil(request.bits / fragment_bits), MAX_FRAGMENT_COUNT)


def _list_stations(world: World, contacts: Sequence[int]) -> list[int]:
    """Return the station of each of contacts that has one."""
    rows = world.contacts.rows[list(contacts)]
    nodes = np.maximum(rows["source"], rows["target"]).tolist()
    return [node for node in nodes if node >= world.satellite_count]


def _uses_dead_link(world: World, route: Route, request: RouteRequest) -> bool:
    if not (dead_links := {link[:2] for link in request.dead_links if link[2] > request.ready_s}):
        return False
    rows = world.contacts.rows[[contact for contact, _ in route]]
    return any(tuple(sorted(ends)) in dead_links for ends in rows[["source", "target"]].tolist())


def _choose_route(
    world: World, request: RouteRequest, bits: float, free_s: dict[int, float], min_end_s: float
) -> Route:
    """Prefer the stations without avoided contacts, since a whole station may have failed."""
    route = find_route(world, request, bits, free_s, SearchBounds(min_end_s=min_end_s))
    if _uses_dead_link(world, route, request):  # It may be back, and the parcel does not wait.
        route = find_route(world, request := replace(request, dead_links=()), bits, free_s)
    if not request.avoided_contacts:
        return route
    failed = _list_stations(world, request.avoided_contacts)
    failure_count = sum(map(failed.count, _list_stations(world, [hop[0] for hop in route])))
    if not failure_count:
        return route
    latest_s = route[-1][1] + SUSPECT_DELAY_S * STATION_DELAY_RATIO ** (failure_count - 1)
    window_s = min(latest_s - request.ready_s, MAX_WINDOW_S)
    detour = find_route(world, request, bits, free_s, SearchBounds(window_s, failed))
    return detour if detour and detour[-1][1] <= latest_s else route


class SearchBounds(NamedTuple):
    """The contacts that find_route considers."""

    max_window_s: float = MAX_WINDOW_S
    avoided_stations: Sequence[int] = ()
    min_end_s: float = 0.0
    """The caller may know that no route ends earlier."""


DEFAULT_BOUNDS = SearchBounds()


def find_route(
    world: World,
    request: RouteRequest,
    bits: float,
    free_s: dict[int, float],
    bounds: SearchBounds = DEFAULT_BOUNDS,
) -> Route:
    """Search growing windows, since distant contacts are slow to generate."""
    max_window_s, avoided_stations, min_end_s = bounds
    contacts, ground = world.contacts, world.satellite_count
    window_s, limit_s = FIRST_WINDOW_S, math.inf
    if request.avoided_nodes and world.contacts.is_computed:
        limit_s = DETOUR_ORBIT_COUNT * float(world.energy.period_s.max())
    while True:
        end_s = request.ready_s + window_s
        if end_s >= min(min_end_s, request.ready_s + min(max_window_s, limit_s)):
            window = _load_window(contacts, ground, request.ready_s, end_s, tuple(avoided_stations))
            route = _search_contacts(world, request, bits, free_s, window)
            is_last = end_s >= contacts.end_s or window_s >= min(max_window_s, limit_s)
            if is_last or (route and route[-1][1] <= end_s):
                return route
        window_s = min(3 * window_s, limit_s)


def _delay_dead_links(
    starts_s: FloatArray,
    rows: RecordArray,
    dead_links: Sequence[tuple[int, int, float]],
    node_count: int,
) -> None:
    """Raise starts_s for the CONTACT rows of dead_links."""
    firsts, seconds, ends_s = map(np.array, zip(*dead_links, strict=True))
    dead_keys, ends = firsts * node_count + seconds, np.sort([rows["source"], rows["target"]], 0)
    keys = ends[0].astype(np.int64) * node_count + ends[1]
    positions = dead_keys.searchsorted(keys).clip(max=len(dead_keys) - 1)
    np.maximum(starts_s, ends_s[positions], out=starts_s, where=dead_keys[positions] == keys)


def _delay_contacts(
    world: World, request: RouteRequest, window: _Window, durations_s: FloatArray
) -> FloatArray:
    """Return when the request may first use each contact of window. Infinity excludes one."""
    ground, sources, targets = world.satellite_count, window.sources, window.targets
    starts_s = window.rows["start_s"].copy()
    if request.spare_wh is not None:
        energy = world.energy
        max_power_w = max(energy.transmit_w.max(), energy.receive_w.max())
        may_be_drained = request.spare_wh.min() < durations_s.max(initial=0) * max_power_w / HOUR_S
        radios = (sources, energy.transmit_w), (targets, energy.receive_w)
        for nodes, powers_w in radios if may_be_drained else ():
            costs_wh = durations_s * powers_w.take(nodes, mode="clip") / HOUR_S
            is_drained = (nodes < ground) & (request.spare_wh.take(nodes, mode="clip") < costs_wh)
            starts_s[is_drained] = np.maximum(starts_s[is_drained], request.ready_s + RECHARGE_S)
    if request.suspects:
        is_suspect = np.isin(targets, request.suspects) & (targets != request.destination)
        starts_s[is_suspect] = np.maximum(starts_s[is_suspect], request.ready_s + SUSPECT_DELAY_S)
    if request.dead_links:
        _delay_dead_links(starts_s, window.rows, request.dead_links, len(world.node_names))
    if request.avoided_nodes:
        starts_s[np.isin(targets, request.avoided_nodes)] = np.inf
    if request.avoided_contacts:
        starts_s[np.isin(window.indices, request.avoided_contacts)] = np.inf
    if request.destination != ground:
        starts_s[targets == ground] = np.inf
    return starts_s


def _search_contacts(
    world: World, request: RouteRequest, bits: float, free_s: dict[int, float], window: _Window
) -> Route:
    """Relax the contacts of the nodes whose arrival has improved, until none has."""
    indices, _, sources, targets, rates_bps, closings_s, lights_s = window
    durations_s, destination = bits / rates_bps, request.destination
    starts_s = _delay_contacts(world, request, window, durations_s)
    for index, position in zip(free_s, indices.searchsorted(list(free_s)).tolist(), strict=True):
        if position < len(indices) and indices[position] == index:
            starts_s[position] = max(starts_s[position], free_s[index])
    arrivals_s = np.full(world.satellite_count + 1, np.inf)
    arrivals_s[request.source], parents = request.ready_s, np.full(len(arrivals_s), -1)
    links = (sources == request.source).nonzero()[0]
    while True:
        ends_s = np.maximum(arrivals_s[sources[links]], starts_s[links]) + durations_s[links]
        times_s, nodes = ends_s + lights_s[links], targets[links]
        is_better = times_s < np.minimum(arrivals_s[nodes], arrivals_s[destination])
        better = (is_better & (ends_s <= closings_s[links])).nonzero()[0]
        if not len(better):
            break
        links, times_s, nodes = links[better], times_s[better], nodes[better]
        np.minimum.at(arrivals_s, nodes, times_s)
        parents[nodes], is_best = len(indices), times_s == arrivals_s[nodes]
        np.minimum.at(parents, nodes[is_best], links[is_best])
        is_improved = np.zeros(len(arrivals_s), bool)
        is_improved[nodes] = True
        links = is_improved.take(sources).nonzero()[0]
    route, node = [], destination
    while (link := parents[node]) >= 0:
        route.append((int(indices[link]), float(arrivals_s[node] - lights_s[link])))
        node = sources[link]
    return route[::-1]
