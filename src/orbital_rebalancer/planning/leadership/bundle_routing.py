"""Earliest-arrival store-and-forward routes for leases, state, checkpoints and renewals."""

import math
from collections.abc import Sequence
from functools import lru_cache
from itertools import accumulate, islice, pairwise
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from orbital_rebalancer.base.arrays import BoolArray, FloatArray, IntArray, RecordArray
from orbital_rebalancer.constellation.contacts import ContactPlan
from orbital_rebalancer.constellation.energy import sum_energy_wh
from orbital_rebalancer.constellation.income import HOUR_S
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.records.arrays import HOP, TRAINING
from orbital_rebalancer.records.routes import (
    MAX_OUTAGE_DETOUR_S,
    MIN_WAIT_S,
    RECHARGE_S,
    FailureRecord,
    PlannedHop,
    RouteRequest,
    Routing,
)

MAX_FRAGMENT_S = 30.0
"""A bundle that occupies a link for longer is cut, so that it can use several links and passes."""
MAX_FRAGMENT_COUNT = 256
SUSPECT_DELAY_S = 30.0
"""A suspect relays a bundle only if that is sooner even when it waits for this long."""
STATION_DELAY_RATIO = 10
"""So does a station with one avoided contact. Each further one multiplies its wait by this."""
RELAY_PENALTY_S = 6.0
SHARED_RELAY_PENALTY_S = 50.0
"""Added to a route's arrival for each relay after a wait. See RouteRequest.expects_failures."""
EXPIRY_TOLERANCE_S = 1e-6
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


class _HopTimes(NamedTuple):
    """For each contact of a _Window, when a parcel may first use it, and for how long."""

    starts_s: FloatArray
    durations_s: FloatArray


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
    earliest = replace(_remove_outages(request), expects_failures=False)
    if not (first_route := find_route(world, earliest, 1.0, {})):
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
    energies_wh = tuple(map(sum_energy_wh, loads))
    ready_s = np.zeros(len(rows))
    for record in request.failures:
        is_delayed = _select_delayed(record, rows, ends_s - hops["end_s"])
        ready_s[is_delayed] = np.maximum(ready_s[is_delayed], record.expiry_s)
    columns = rows["source"], rows["target"], rows["start_s"], ends_s, ready_s
    planned_hops = map(PlannedHop, *(column.tolist() for column in columns))
    return Routing(
        tuple(tuple(contact for contact, _ in route) for route in routes),
        float((ends_s + rows["light_s"]).max()),
        energies_wh,
        free_s,
        tuple(tuple(islice(planned_hops, len(route))) for route in routes),
        request.failures,
        request.expects_failures,
        sum(energies_wh) <= request.max_copy_wh,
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


def _remove_outages(request: RouteRequest) -> RouteRequest:
    return replace(request, failures=tuple(item for item in request.failures if not item.is_outage))


def _find_timely_route(
    world: World, request: RouteRequest, bits: float, free_s: dict[int, float], min_end_s: float
) -> Route:
    """With may_ignore_outages, the route tries an outage at once instead of waiting for its end."""
    bounds = SearchBounds(min_end_s=min_end_s)
    route = find_route(world, request, bits, free_s, bounds)
    if not (request.may_ignore_outages and any(item.is_outage for item in request.failures)):
        return route
    rows = world.contacts.rows[[contact for contact, _ in route]]
    starts_s = np.array([end_s for _, end_s in route]) - bits / rows["rate_bps"]
    others = [item for item in request.failures if not _select_delayed(item, rows, starts_s).any()]
    if len(others) < len(request.failures):
        request = replace(request, failures=tuple(others))
        return _find_timely_route(world, request, bits, free_s, min_end_s)
    latest_s = route[-1][1] - MAX_OUTAGE_DETOUR_S if route else math.inf
    if latest_s > max(request.ready_s, min_end_s):
        direct = find_route(world, _remove_outages(request), bits, free_s, bounds)
        return direct if direct and direct[-1][1] < latest_s else route
    return route


def _choose_route(
    world: World, request: RouteRequest, bits: float, free_s: dict[int, float], min_end_s: float
) -> Route:
    """Prefer the stations without avoided contacts, since a whole station may have failed."""
    route = _find_timely_route(world, request, bits, free_s, min_end_s)
    if _uses_dead_link(world, route, request):  # It may be back, and the parcel does not wait.
        request = replace(request, dead_links=())
        route = _find_timely_route(world, request, bits, free_s, 0.0)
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
    window_s, limit_s = FIRST_WINDOW_S, request.latest_s - request.ready_s
    if request.avoided_nodes and world.contacts.is_computed:
        limit_s = min(limit_s, DETOUR_ORBIT_COUNT * float(world.energy.period_s.max()))
    while True:
        end_s = request.ready_s + window_s
        if end_s >= min(min_end_s, request.ready_s + min(max_window_s, limit_s)):
            window = _load_window(contacts, ground, request.ready_s, end_s, tuple(avoided_stations))
            hop_times = _compute_hop_times(world, request, bits, free_s, window)
            route = _search_contacts(world, request, window, hop_times)
            is_last = end_s >= contacts.end_s or window_s >= min(max_window_s, limit_s)
            if is_last or (route and route[-1][1] <= end_s):
                return _reduce_relays(world, request, window, hop_times, route)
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


def _select_covered(record: FailureRecord, rows: RecordArray) -> BoolArray:
    """Return which of the CONTACT rows record applies to."""
    sources, targets = rows["source"], rows["target"]
    if record.first == record.second:
        return np.asarray(targets == record.first)
    is_forward = (sources == record.first) & (targets == record.second)
    return np.asarray(is_forward | ((sources == record.second) & (targets == record.first)))


def _select_delayed(record: FailureRecord, rows: RecordArray, starts_s: FloatArray) -> BoolArray:
    """Return which hops, on the CONTACT rows from starts_s, wait for the end of an outage."""
    if not record.is_outage:
        return np.zeros(len(rows), bool)
    is_at_expiry = np.abs(starts_s - record.expiry_s) < EXPIRY_TOLERANCE_S
    return np.asarray(_select_covered(record, rows) & is_at_expiry)


def _apply_failures(
    request: RouteRequest, bits: float, window: _Window, hop_times: _HopTimes, ground: int
) -> None:
    """Delay or lengthen the hops that request.failures cover."""
    (starts_s, durations_s), rows = hop_times, window.rows
    expiries_s = np.zeros(ground + 1)
    for record in request.failures:
        if bits < record.min_bits or record.expiry_s <= request.ready_s or record.factor == 1:
            continue
        if record.first == record.second:
            expiries_s[record.first] = max(expiries_s[record.first], record.expiry_s)
            continue
        is_link = _select_covered(record, rows)
        if record.factor:
            durations_s[is_link] /= record.factor
        else:
            if record.second >= ground:  # passes are scarce, so each new one is tried
                is_link &= rows["start_s"] <= request.ready_s
            starts_s[is_link] = np.maximum(starts_s[is_link], record.expiry_s)
    expiries_s[request.destination] = 0.0
    np.maximum(starts_s, expiries_s[window.targets], out=starts_s)


def _compute_hop_times(
    world: World, request: RouteRequest, bits: float, free_s: dict[int, float], window: _Window
) -> _HopTimes:
    indices, durations_s = window.indices, bits / window.rates_bps
    starts_s = _delay_contacts(world, request, window, durations_s)
    for index, position in zip(free_s, indices.searchsorted(list(free_s)).tolist(), strict=True):
        if position < len(indices) and indices[position] == index:
            starts_s[position] = max(starts_s[position], free_s[index])
    hop_times = _HopTimes(starts_s, durations_s)
    if request.failures:
        _apply_failures(request, bits, window, hop_times, world.satellite_count)
    return hop_times


def _reduce_relays(
    world: World, request: RouteRequest, window: _Window, hop_times: _HopTimes, route: Route
) -> Route:
    """Return route, or one with a lower sum of its arrival and its relays' penalties.

    A failed relay before the first wait costs nothing, since every other route is still open then.
    """
    if not (request.expects_failures and route):
        return route
    penalties_s = np.full(world.satellite_count + 1, RELAY_PENALTY_S)
    penalties_s[list(request.shared_relays)] += SHARED_RELAY_PENALTY_S
    penalties_s[request.destination] = 0.0

    def compute_cost_s(candidate: Route) -> float:
        later = [contact for contact, end_s in candidate if end_s > request.ready_s + MIN_WAIT_S]
        relays = window.targets[window.indices.searchsorted(later)]
        return candidate[-1][1] + float(penalties_s[relays].sum()) if candidate else math.inf

    if compute_cost_s(route) == route[-1][1]:
        return route
    other = _search_contacts(world, request, window, hop_times, penalties_s)
    return min(route, other, key=compute_cost_s)


def _search_contacts(
    world: World,
    request: RouteRequest,
    window: _Window,
    hop_times: _HopTimes,
    penalties_s: FloatArray | None = None,
) -> Route:
    """Relax the contacts of the nodes whose cost has improved, until none has.

    A cost is the arrival, plus penalties_s of each node that is reached after MIN_WAIT_S. A lower
    cost can then have a later arrival, so a hop follows its source as that was before its step.
    """
    indices, _, sources, targets, _, closings_s, lights_s = window
    (starts_s, durations_s), destination = hop_times, request.destination
    arrivals_s = np.full(world.satellite_count + 1, np.inf)
    arrivals_s[request.source], parents = request.ready_s, np.full(len(arrivals_s), -1)
    costs_s = arrivals_s if penalties_s is None else arrivals_s.copy()
    steps = [(parents.copy(), arrivals_s.copy(), np.ones(len(arrivals_s), bool))]
    links = (sources == request.source).nonzero()[0]
    while True:
        senders, nodes = sources[links], targets[links]
        ends_s = np.maximum(arrivals_s[senders], starts_s[links]) + durations_s[links]
        new_costs_s = times_s = ends_s + lights_s[links]
        if penalties_s is not None:
            added_s = penalties_s[nodes] * (ends_s > request.ready_s + MIN_WAIT_S)
            new_costs_s = times_s + added_s + (costs_s[senders] - arrivals_s[senders])
        is_better = new_costs_s < np.minimum(costs_s[nodes], costs_s[destination])
        better = (is_better & (ends_s <= closings_s[links])).nonzero()[0]
        if not len(better):
            break
        links, new_costs_s, nodes = links[better], new_costs_s[better], nodes[better]
        np.minimum.at(costs_s, nodes, new_costs_s)
        parents[nodes], is_best = len(indices), new_costs_s == costs_s[nodes]
        np.minimum.at(parents, nodes[is_best], links[is_best])
        is_improved = np.zeros(len(arrivals_s), bool)
        is_improved[nodes] = True
        if penalties_s is not None:
            is_chosen = parents[nodes] == links
            arrivals_s[nodes[is_chosen]] = times_s[better][is_chosen]
            steps.append((parents.copy(), arrivals_s.copy(), is_improved))
        links = is_improved.take(sources).nonzero()[0]
    route, node = [], destination
    while parents[node] >= 0:
        route.append(
            (int(indices[link := parents[node]]), float(arrivals_s[node] - lights_s[link]))
        )
        if penalties_s is not None:
            while not steps.pop()[2][node]:
                pass
            parents, arrivals_s, _ = steps[-1]
        node = sources[link]
    return route[::-1]
