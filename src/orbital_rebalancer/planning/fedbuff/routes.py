"""The contacts through which the ground can hold a session, and what it knows of their rates.

A satellite's passes are too far apart for PlannerInput.slow_rates, which expire within minutes.
ExchangeState.link_factors therefore keeps each measurement until a later one replaces it.
"""

import math
from collections import defaultdict
from functools import lru_cache
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.planning.scheduling.links import SLOW_LINK_RATIO, Links, get_links
from orbital_rebalancer.records.arrays import NO_CARRIER, HopKind
from orbital_rebalancer.records.exchange import REACH_S, ExchangeState
from orbital_rebalancer.records.log import Commit
from orbital_rebalancer.records.schedule import PlannerInput, Schedule

POLL_STRETCH = 16
"""A poll's hops last at least this many times their nominal duration, to cross a slowed link."""


class Link(NamedTuple):
    """The fields of Links for one contact, and the ground's knowledge of it."""

    contact: int
    source: int
    target: int
    start_s: float
    end_s: float
    rate_bps: float
    light_s: float
    factor: float = 1.0
    """The expected rate over rate_bps."""
    needs_poll: bool = False
    """The link has failed, or may be slow and no report has measured this contact."""
    failure_s: float = -math.inf
    """When it was last found to have failed, if no report has shown since that it works."""

    def get_rate_bps(self, is_poll: bool) -> float:
        return self.rate_bps * min(self.factor, 1 / POLL_STRETCH if is_poll else 1)


class Route(NamedTuple):
    uplink: Link
    downlink: Link

    @property
    def needs_poll(self) -> bool:
        return self.uplink.needs_poll or self.downlink.needs_poll

    @property
    def failure_s(self) -> float:
        return max(self.uplink.failure_s, self.downlink.failure_s)


def list_routes(
    world: World, snapshot: PlannerInput, state: ExchangeState, end_s: float
) -> dict[int, list[Route]]:
    """Return each satellite's routes that open before end_s, in the order of their contacts."""
    count = world.satellite_count
    links = get_links(world, snapshot.time_s, end_s)
    links = links.select(((links.source < count) != (links.target < count)) & (links.rate_bps > 0))
    uplinks: dict[int, list[Link]] = defaultdict(list)
    downlinks: dict[int, list[Link]] = defaultdict(list)
    rows = (Link(*row) for row in zip(*(column.tolist() for column in links), strict=True))
    for link in sorted(rows, key=lambda link: link.start_s):
        (uplinks[link.target] if link.target < count else downlinks[link.source]).append(link)
    return {
        key: _pair_links(uplinks[key], downlinks[key], snapshot, state) for key in sorted(uplinks)
    }


def _add_knowledge(link: Link, snapshot: PlannerInput, state: ExchangeState, is_pass: bool) -> Link:
    """A report measures a link only in a two-way pass. Otherwise its station's rate counts."""
    if not (state.link_factors or snapshot.failed_links):
        return link
    nodes = satellite, station = min(link.source, link.target), max(link.source, link.target)
    factor, measured_s = state.link_factors.get(nodes, (1.0, -math.inf))
    report_s = float(state.clients["report_s"][satellite])
    is_measured = is_pass and report_s >= max(link.start_s, measured_s)
    if is_measured and measured_s < report_s:  # A report lists every slow link that is open.
        factor = 1.0
    has_failed = not factor or nodes in snapshot.failed_links
    factor = factor or 1.0
    if not is_measured:
        factor = min(factor, state.link_factors.get((station, station), (1.0,))[0])
    is_unanswered = measured_s > report_s
    return link._replace(
        factor=factor,
        needs_poll=has_failed or (is_pass and factor < 1 and not is_measured),
        failure_s=max(measured_s, 0.0) if has_failed or is_unanswered else -math.inf,
    )


def _pair_links(
    uplinks: list[Link], downlinks: list[Link], snapshot: PlannerInput, state: ExchangeState
) -> list[Route]:
    """Pair the two directions of each pass. A one-way contact pairs with any other contact."""
    routes = [Route(uplink, downlink) for uplink in uplinks for downlink in downlinks]
    passes = {
        Route(uplink, downlink)
        for uplink, downlink in routes
        if uplink.source == downlink.target
        and max(uplink.start_s, downlink.start_s) < min(uplink.end_s, downlink.end_s)
    }
    paired = {link for route in passes for link in route}
    return [
        Route(*(_add_knowledge(link, snapshot, state, route in passes) for link in route))
        for route in routes
        if route in passes or not paired.issuperset(route)
    ]


@lru_cache(maxsize=1)
def _get_ground_links(world: World) -> Links:
    """Return a contact table's uplinks and downlinks in the order of their start."""
    links = get_links(world, 0.0, math.inf)
    links = links.select(~links.is_crosslink(world.satellite_count))
    return links.select(links.start_s.argsort(kind="stable"))


def is_overtaken(
    world: World, snapshot: PlannerInput, state: ExchangeState, link: Link, bits: float
) -> bool:
    """Return whether a much faster pass can carry all bits before the slower ones have done so.

    Slices on link would then hardly advance their arrival, and cost far more energy.
    """
    if world.contacts.is_computed:  # All of its stations have one rate.
        return False
    links, start_s = _get_ground_links(world), link.start_s
    satellite, is_uplink = min(link.source, link.target), link.source > link.target
    links = links.select(
        (np.minimum(links.source, links.target) == satellite)
        & (links.end_s > start_s)
        & (links.start_s < start_s + REACH_S)
    )
    is_parallel = (links.source > links.target) == is_uplink
    reverse, links = links.select(~is_parallel), links.select(is_parallel)
    min_bps, starts_s = SLOW_LINK_RATIO * link.get_rate_bps(False), links.start_s.clip(start_s)
    for index in np.flatnonzero((links.rate_bps >= min_bps) & (links.start_s > start_s)).tolist():
        earlier_s = (links.end_s.clip(max=starts_s[index]) - starts_s).clip(0)
        if earlier_s @ links.rate_bps.clip(max=link.get_rate_bps(False)) >= bits:
            return False
        other = Link(*(column[index].item() for column in links))
        other = _add_knowledge(other, snapshot, state, True)
        ends_s = np.minimum(reverse.end_s, other.end_s)
        usable_s = (ends_s - np.maximum(reverse.start_s, other.start_s)).max(initial=0.0)
        rate_bps = other.get_rate_bps(False)
        if other.failure_s < 0 and rate_bps >= min_bps and usable_s * rate_bps >= bits:
            return True
    return False


def record_link_factors(state: ExchangeState, schedule: Schedule, commit: Commit) -> ExchangeState:
    """Return state with what the stations and the reports of commit have measured."""
    clients, factors, count = state.clients.copy(), dict(state.link_factors), len(state.clients)
    measured = {rate[:2]: rate[2] for rate in commit.get_measured_rates()}
    for kind, source, target in (hop for hops in commit.missed_hops for hop in hops or ()):
        if kind == NO_CARRIER:
            measured[min(source, target), max(source, target)] = 0.0
    hops = schedule.hops[schedule.hops["kind"] != HopKind.TILES]
    reports = hops[hops["kind"] == HopKind.REDUCE]
    reports = reports[commit.reported[reports["source"]]]
    clients["report_s"][reports["source"]] = reports["end_s"]
    for satellite, station in map(sorted, hops[["source", "target"]].tolist()):
        if station < count:
            continue
        factors.pop((station, station), None)
        if (station_factor := measured.get((station, station), 1.0)) < 1:
            factors[station, station] = station_factor, commit.time_s
        if commit.reported[satellite]:
            factors.pop((satellite, station), None)
        elif schedule.recipe and commit.missed_hops[0] is not None:  # else the ground was down
            factors[satellite, station] = station_factor * (station_factor < 1), commit.time_s
    for (satellite, station), factor in measured.items():
        if satellite < count <= station and commit.reported[satellite]:
            factors[satellite, station] = factor, float(clients["report_s"][satellite])
    return replace(state, clients=clients, link_factors=factors)
