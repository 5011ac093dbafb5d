"""Trimming of a flow plan against the head state, and its placement in one epoch."""

from msgspec.structs import replace

from orbital_rebalancer.planning.routing.flow_plan import Route
from orbital_rebalancer.planning.routing.reservations import Channel, Reservations
from orbital_rebalancer.planning.routing.state import RoutingState


def pack_routes(
    routes: tuple[Route, ...],
    state: RoutingState,
    reservations: Reservations,
    later_contacts: set[int],
) -> list[Route]:
    """Reserve as much of the routes as fits, and return what a later epoch can still execute.

    later_contacts are usable after this epoch. A route whose next contact is one of them and is
    not open now hands its tiles off at the satellite where they wait.
    """
    available_counts = state.held_counts.tolist()
    free_counts = state.free_tile_counts.tolist()
    remaining_routes = []
    # A long path fits worst, so it comes first in its slot.
    for route in sorted(routes, key=lambda route: (route.slot, -len(route.contacts))):
        source, class_index, tile_count = route.source, route.class_index, route.tile_count
        contacts = route.contacts
        path, later = _split_route(source, contacts, reservations.channels)
        if later and not later_contacts.issuperset(later):
            continue
        sent_count = 0
        while path and sent_count < tile_count:  # Each transfer fills one gap.
            receiver = path[-1].target
            max_count = min(
                tile_count - sent_count,
                available_counts[source][class_index],
                free_counts[receiver],
            )
            count = reservations.reserve_transfer(path, class_index, max_count)
            available_counts[source][class_index] -= count
            free_counts[receiver] -= count
            sent_count += count
            if not count:
                break
        if sent_count and later:
            remaining_routes.append(
                replace(route, source=path[-1].target, tile_count=sent_count, contacts=later)
            )
        if sent_count < tile_count and later_contacts.issuperset(contacts):
            remaining_routes.append(replace(route, tile_count=tile_count - sent_count))
    return remaining_routes


def _split_route(
    source: int, contacts: tuple[int, ...], channels: dict[int, Channel]
) -> tuple[list[Channel], tuple[int, ...]]:
    """Return the leading contacts that are open in this epoch, without loops, and the rest."""
    path: list[Channel] = []
    nodes = [source]
    for index, contact in enumerate(contacts):
        channel = channels.get(contact)
        if channel is None:
            return path, contacts[index:]
        if channel.target in nodes:
            length = nodes.index(channel.target)
            del path[length:], nodes[length + 1 :]
        else:
            path.append(channel)
            nodes.append(channel.target)
    return path, ()
