"""Earliest-arrival store-and-forward routes for leases, state, checkpoints and notices."""

import math
from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from orbital_rebalancer.base.arrays import FloatArray, IntArray, RecordArray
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

Route = list[tuple[int, float]]
"""(contact, end of the transmission) of each hop."""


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
    best = _route_fragments(world, request, fragment_count)
    while fragment_count < MAX_FRAGMENT_COUNT and best.arrival_s > latest_s:
        if best.routes and request.bits / fragment_count <= capacity_bits:
            break
        fragment_count = min(2 * fragment_count, MAX_FRAGMENT_COUNT)
        routing = _route_fragments(world, request, fragment_count)
        best = routing if routing.arrival_s < best.arrival_s else best
    return best


def _route_fragments(world: World, request: RouteRequest, fragment_count: int) -> Routing:
    """Route the fragments one after another, each around the links that the earlier ones use."""
    free_s = {key: time_s for key, time_s in request.free_s.items() if time_s > request.ready_s}
    routes = []
    for _ in range(fragment_count):
        if not (route := _choose_route(world, request, request.bits / fragment_count, free_s)):
            return Routing()
        free_s.update(route)
        routes.append(route)
    contacts, ends_s = map(np.array, zip(*(hop for route in routes for hop in route), strict=True))
    rows, hops = world.contacts.rows[contacts], np.zeros(len(contacts), HOP)
    hops["source"], hops["target"] = rows["source"], rows["target"]
    hops["end_s"] = request.bits / fragment_count / rows["rate_bps"]
    route_hops = np.split(hops, np.cumsum(list(map(len, routes)))[:-1])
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
    dead_links = {link[:2] for link in request.dead_links if link[2] > request.ready_s}
    rows = world.contacts.rows[[contact for contact, _ in route] if dead_links else []]
    return any(tuple(sorted(ends)) in dead_links for ends in rows[["source", "target"]].tolist())


def _choose_route(
    world: World, request: RouteRequest, bits: float, free_s: dict[int, float]
) -> Route:
    """Prefer the stations without avoided contacts, since a whole station may have failed."""
    route = find_route(world, request, bits, free_s)
    if _uses_dead_link(world, route, request):  # It may be back, and the parcel does not wait.
        route = find_route(world, request := replace(request, dead_links=()), bits, free_s)
    failed = _list_stations(world, request.avoided_contacts)
    failure_count = sum(map(failed.count, _list_stations(world, [hop[0] for hop in route])))
    if not failure_count:
        return route
    latest_s = route[-1][1] + SUSPECT_DELAY_S * STATION_DELAY_RATIO ** (failure_count - 1)
    window_s = min(latest_s - request.ready_s, MAX_WINDOW_S)
    detour = find_route(world, request, bits, free_s, window_s, failed)
    return detour if detour and detour[-1][1] <= latest_s else route


def find_route(
    world: World,
    request: RouteRequest,
    bits: float,
    free_s: dict[int, float],
    max_window_s: float = MAX_WINDOW_S,
    avoided_stations: Sequence[int] = (),
) -> Route:
    """Search growing windows, since distant contacts are slow to generate."""
    window_s, limit_s = FIRST_WINDOW_S, math.inf
    if request.avoided_nodes and world.contacts.is_computed:
        limit_s = DETOUR_ORBIT_COUNT * float(world.energy.period_s.max())
    while True:
        end_s = request.ready_s + window_s
        indices = world.contacts.get_overlapping(request.ready_s, end_s)
        if avoided_stations:
            rows = world.contacts.rows[indices]
            indices = indices[
                ~np.isin(np.maximum(rows["source"], rows["target"]), avoided_stations)
            ]
        route = _search_contacts(world, request, bits, free_s, indices)
        is_last = end_s >= world.contacts.end_s or window_s >= min(max_window_s, limit_s)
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


def _search_contacts(
    world: World, request: RouteRequest, bits: float, free_s: dict[int, float], indices: IntArray
) -> Route:
    """Relax the contacts of the nodes whose arrival has improved, until none has."""
    ground = world.satellite_count
    rows = world.contacts.rows[indices]
    sources, targets = np.minimum(rows["source"], ground), np.minimum(rows["target"], ground)
    starts_s, durations_s = rows["start_s"].copy(), bits / rows["rate_bps"]
    for position in np.flatnonzero(np.isin(indices, list(free_s))).tolist():
        starts_s[position] = max(starts_s[position], free_s[int(indices[position])])
    if request.spare_wh is not None:
        energy = world.energy
        for nodes, powers_w in (sources, energy.transmit_w), (targets, energy.receive_w):
            costs_wh = durations_s * powers_w.take(nodes, mode="clip") / HOUR_S
            is_drained = (nodes < ground) & (request.spare_wh.take(nodes, mode="clip") < costs_wh)
            starts_s[is_drained] = np.maximum(starts_s[is_drained], request.ready_s + RECHARGE_S)
    is_suspect = np.isin(targets, request.suspects) & (targets != request.destination)
    starts_s[is_suspect] = np.maximum(starts_s[is_suspect], request.ready_s + SUSPECT_DELAY_S)
    if request.dead_links:
        _delay_dead_links(starts_s, rows, request.dead_links, len(world.node_names))
    is_usable = ~np.isin(targets, request.avoided_nodes)
    is_usable &= ~np.isin(indices, request.avoided_contacts)
    is_usable &= (targets != ground) | (request.destination == ground)
    arrivals_s, parents = np.full(ground + 1, np.inf), np.full(ground + 1, -1)
    arrivals_s[request.source] = request.ready_s
    is_improved = np.isfinite(arrivals_s)
    while len(links := np.flatnonzero(is_improved[sources] & is_usable)):
        ends_s = np.maximum(arrivals_s[sources[links]], starts_s[links]) + durations_s[links]
        times_s = ends_s + rows["light_s"][links]
        is_better = times_s < np.minimum(
            arrivals_s[targets[links]], arrivals_s[request.destination]
        )
        is_better &= ends_s <= rows["end_s"][links]
        links, times_s = links[is_better], times_s[is_better]
        order = times_s.argsort(kind="stable")
        nodes, firsts = np.unique(targets[links[order]], return_index=True)
        arrivals_s[nodes], parents[nodes] = times_s[order[firsts]], links[order[firsts]]
        is_improved = np.zeros_like(is_improved)
        is_improved[nodes] = True
    route, node = [], request.destination
    while (link := parents[node]) >= 0:
        route.append((int(indices[link]), float(arrivals_s[node] - rows["light_s"][link])))
        node = sources[link]
    return route[::-1]
