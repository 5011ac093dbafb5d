"""Predicts from the parcels' headers which hops the time service will run next."""

from collections.abc import Callable, Iterator
from typing import NamedTuple

from orbital_rebalancer.protocol.orbit.bundle_forwarder import (
    build_forwarded_header,
    build_sent_header,
    list_remaining_parcels,
)
from orbital_rebalancer.protocol.orbit.calls import Parcel
from orbital_rebalancer.protocol.orbit.link_occupancy import Transmission

FAULT, POLL, HOP, WAKE = range(4)
"""The kinds of events, in the order in which simultaneous ones run."""
Event = tuple[float, int, int, int]
"""(time, kind, node, index of the parcel)"""


class PredictedHop(NamedTuple):
    """A hop, and the outboxes of its ends if it succeeds and changes nothing else."""

    parcel: Parcel
    transmission: Transmission
    source_parcels: list[Parcel]
    target_parcels: list[Parcel]


def list_queue_heads(parcels: list[Parcel]) -> list[tuple[int, Parcel]]:
    """Return, with their indices, the first urgent and the first other parcel of each contact."""
    heads: dict[tuple[int, bool], tuple[int, Parcel]] = {}
    for index, parcel in enumerate(parcels):
        heads.setdefault((parcel.route[0], parcel.is_urgent), (index, parcel))
    return list(heads.values())


def predict_hops(
    outboxes: dict[int, list[Parcel]],
    transmissions: dict[tuple[int, Parcel], Transmission],
    find_transmission: Callable[[Parcel], Transmission],
    end_event: Event,
) -> Iterator[PredictedHop]:
    """Yield the hops that precede end_event, and assume that each succeeds.

    outboxes has the parcels of the satellites, and transmissions the time service's cache for them.
    The result of find_transmission may depend on the hops that were yielded. A hop that the caller
    cannot assume to succeed ends the prediction.
    """
    outboxes, transmissions = dict(outboxes), dict(transmissions)

    def find_first_event(node: int) -> Event:
        events = [end_event]
        for index, parcel in list_queue_heads(outboxes[node]):
            if (hop := transmissions.get((node, parcel))) is None:
                hop = transmissions[node, parcel] = find_transmission(parcel)
            events.append((hop.due_s, HOP, node, index))
        return min(events)

    events = {node: find_first_event(node) for node in outboxes}
    while (event := min(events.values(), default=end_event)) < end_event:
        _, _, source, index = event
        parcel = outboxes[source][index]
        hop = transmissions[source, parcel]
        if hop.segments and (delayed := find_transmission(parcel)) != hop:
            transmissions[source, parcel] = delayed
            events[source] = find_first_event(source)
            continue
        target, waiting = hop.target, outboxes.get(hop.target, [])
        if len(parcel.route) > 1:
            sent = build_sent_header(parcel, source)
            waiting = [*waiting, build_forwarded_header(sent, hop.due_s)]
        outboxes[source] = list_remaining_parcels(outboxes[source], parcel, hop.segments, hop.due_s)
        outboxes[target] = waiting
        yield PredictedHop(parcel, hop, outboxes[source], waiting)
        events[source], events[target] = find_first_event(source), find_first_event(target)
