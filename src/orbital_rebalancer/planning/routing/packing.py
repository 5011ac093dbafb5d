"""The order in which partial tiles and the routes of a flow plan get one epoch's link time."""

from itertools import takewhile

import numpy as np
from msgspec.structs import replace

from orbital_rebalancer.planning.routing.flow_plan import Route
from orbital_rebalancer.planning.routing.paths import ShortestPaths
from orbital_rebalancer.planning.routing.reservations import Reservations
from orbital_rebalancer.planning.routing.state import RoutingState


def continue_transfers(state: RoutingState, reservations: Reservations) -> None:
    """Continue each transfer, oldest first, on its last route or else on the shortest one."""
    transfers, channels = state.open_transfers, reservations.channels
    rows = transfers.rows[transfers.is_incomplete]
    rows = rows[~np.isin(rows["id"], transfers.spans["transfer_id"])]
    if not len(rows):
        return
    stations = range(len(state.held_counts), reservations.node_count)
    links = reservations.links.select(reservations.sum_free_seconds() > 0)
    rows = rows[np.isin(rows["target"], links.target)]
    paths = ShortestPaths(links, 1 / links.rate_bps, reservations.node_count)
    columns = ["id", "source", "target", "class_index", "reserved_count"]
    for transfer_id, source, target, class_index, first in rows[columns].tolist():
        if source not in stations and state.held_counts[source, class_index] < 0:
            continue  # The source has lost tiles that its open transfers have locked.
        contacts = transfers.routes.get(transfer_id, ())
        is_open = bool(contacts) and all(contact in channels for contact in contacts)
        # The model changes uplinks from round to round. A move waits for its own route instead.
        if not is_open or (source in stations and not channels[contacts[0]].gaps):
            _, contacts = paths.trace_path(stations if source in stations else [source], target)
        if contacts:
            path = [channels[contact] for contact in contacts]
            reservations.continue_transfer(path, class_index, transfer_id, first)


def pack_routes(
    routes: tuple[Route, ...], state: RoutingState, reservations: Reservations, later: set[int]
) -> list[Route]:
    """Reserve as much of the routes as fits, and return what a later epoch can still execute.

    later holds the contacts that are usable after this epoch. A route whose next contact is one of
    them and is not open now hands its tiles off at the satellite where they wait.
    """
    held_counts, free_counts = state.held_counts.tolist(), state.free_tile_counts.tolist()
    channels, remaining = reservations.channels, []
    # A long path fits worst, so it comes first in its slot.
    for route in sorted(routes, key=lambda route: (route.slot, -len(route.contacts))):
        path = [channels[contact] for contact in takewhile(channels.__contains__, route.contacts)]
        if not later.issuperset(rest := route.contacts[len(path) :]):
            continue
        held, unsent_count = held_counts[route.source], route.tile_count
        while path and unsent_count:  # Each transfer fills one gap.
            max_count = min(unsent_count, held[route.class_index], free_counts[path[-1].target])
            if not (count := reservations.reserve_transfer(path, route.class_index, max_count)):
                break
            held[route.class_index] -= count
            free_counts[path[-1].target] -= count
            unsent_count -= count
        if rest and (count := route.tile_count - unsent_count):
            remaining.append(
                replace(route, source=path[-1].target, tile_count=count, contacts=rest)
            )
        if unsent_count and later.issuperset(route.contacts):
            remaining.append(replace(route, tile_count=unsent_count))
    return remaining
