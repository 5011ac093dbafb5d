"""The new routes of a parcel: a detour, a retry of a failed hop, or a copy on another route."""

import math

from msgspec.structs import replace

from orbital_rebalancer.protocol.effects import Effects
from orbital_rebalancer.protocol.leading.suspicion import LINK_AVOIDANCE_S
from orbital_rebalancer.protocol.orbit.calls import Acknowledge, AskService, Parcel
from orbital_rebalancer.protocol.orbit.failure_records import (
    FailureRecords,
    affects_route,
    encode_failures,
)
from orbital_rebalancer.records.routes import (
    MAX_OUTAGE_DETOUR_S,
    MIN_WAIT_S,
    RECHARGE_S,
    FailureRecord,
    RouteRequest,
    Routing,
)

MAX_FAILURE_COUNT = 4
"""A parcel is dropped after more failed hops. Its origin sends again what is still needed."""
MAX_DETOUR_COUNT = 32
"""A parcel changes its route this often for failed relays, before those count as failures."""
MAX_LEADERSHIP_TRANSFER_DETOUR_COUNT = 2
"""A leadership transfer tries this many other last hops, since only one link may be down."""
LEADERSHIP_TRANSFER_DETOUR_RATIO = 4
"""Such a detour may take this multiple of the failed hop's duration for each of its hops."""
RETRY_DELAY_S = 1.0
RETRY_DELAY_RATIO = 4
MAX_RETRY_DELAY_S = 60.0
MIN_RETRY_GAIN_S = 120.0
"""A failed hop is tried again only if its success would save this much time."""
COPY_DELAY_PER_HOP_S = 60.0
"""A copy may arrive this much later for each remaining hop of the original."""
RECHARGE_DELAY_S = 30.0
"""A fragment that its sender cannot afford is tried again after this time."""
DRAINED_SIZE_SHARE = 0.5
"""A node that cannot afford a parcel is expected to afford those below this share of its size."""


def build_failure_record(parcel: Parcel, call: Acknowledge, time_s: float) -> FailureRecord | None:
    """Return what the failed hop of parcel shows about its link or its target."""
    if not (call.segments and parcel.planned_hops) or call.cause == "closed":
        return None
    hop, min_bits = parcel.planned_hops[0], DRAINED_SIZE_SHARE * parcel.bits
    link = min(hop.source, hop.target), max(hop.source, hop.target)
    if not call.is_sent:
        record = FailureRecord(*link, time_s + RECHARGE_S, min_bits=min_bits)
        return record if parcel.is_report_fragment else None
    if call.cause == "timeout":
        return FailureRecord(*link, time_s + LINK_AVOIDANCE_S, call.link_factor)
    first, second = (hop.target, hop.target) if len(parcel.route) > 1 else link
    if call.cause == "refused":
        return FailureRecord(first, second, time_s + RECHARGE_S, min_bits=min_bits)
    return FailureRecord(first, second, time_s + LINK_AVOIDANCE_S)


def _compute_backoff_s(retry_count: int) -> float:
    return float(min(RETRY_DELAY_S * RETRY_DELAY_RATIO**retry_count, MAX_RETRY_DELAY_S))


def delay_parcel(parcel: Parcel, time_s: float) -> Parcel:
    """Return parcel, ready from time_s, or after a backoff if its route waits for an outage."""
    expiry_s = parcel.planned_hops[0].ready_s if parcel.planned_hops else 0.0
    backoff_s = _compute_backoff_s(parcel.detour_count + parcel.failure_count)
    return replace(parcel, ready_s=max(time_s, min(expiry_s, time_s + backoff_s)), pauses=())


def _get_wait_end_s(parcel: Parcel, time_s: float) -> float:
    """Return the start of the first hop for which parcel waits after time_s, or 0 without one."""
    starts_s = (max(hop.open_s, hop.ready_s) for hop in parcel.planned_hops)
    return next((start_s for start_s in starts_s if start_s > time_s + MIN_WAIT_S), 0.0)


def get_arrival_s(parcel: Parcel | None) -> float:
    if parcel is None:
        return math.inf
    return parcel.planned_hops[-1].end_s if parcel.planned_hops else parcel.ready_s


def _build_copy(parcel: Parcel, copies: tuple[int, ...]) -> Parcel:
    """Only the original may be opened by a relay, or deposited."""
    parcel = replace(parcel, confers_leadership=False, depositary=None)
    return replace(parcel, copy=copies[0], spare_copies=copies[1:])


class Rerouter:
    """Routes the parcels that wait on node at time_s, with what node knows of failures."""

    def __init__(self, node: int, ground: int, time_s: float, failures: FailureRecords) -> None:
        self._node, self._ground, self._time_s, self._failures = node, ground, time_s, failures

    def _build_request(self, parcel: Parcel, ready_s: float) -> RouteRequest:
        request = RouteRequest(
            self._node,
            parcel.destination,
            ready_s,
            parcel.bits,
            avoided_nodes=parcel.avoided_nodes,
            avoided_contacts=parcel.avoided_contacts,
            is_divisible=False,
            may_ignore_outages=False,
        )
        if not parcel.is_ground_traffic:
            return request
        expects_failures = any(record.is_outage for record in self._failures)
        return replace(request, failures=self._failures, expects_failures=expects_failures)

    def _find_route(self, parcel: Parcel, request: RouteRequest) -> Effects[Parcel | None]:
        routing: Routing = yield AskService(request)
        if not routing.routes:
            return None
        parcel = replace(
            parcel,
            route=routing.routes[0],
            planned_hops=routing.planned_hops[0],
            failures=encode_failures(self._failures),
        )
        return delay_parcel(parcel, request.ready_s)

    def update_route(self, parcel: Parcel, records: FailureRecords) -> Effects[Parcel]:
        """Return parcel, whose next hop has not begun, on the route that is best with records.

        It keeps its route if avoiding an outage, which may have ended, would cost too much time.
        """
        if parcel.detour_count >= MAX_DETOUR_COUNT:
            return parcel
        counted = replace(parcel, detour_count=parcel.detour_count + 1)
        updated = yield from self._find_route(counted, self._build_request(parcel, self._time_s))
        latest_s = max(get_arrival_s(parcel), self._time_s) + MAX_OUTAGE_DETOUR_S
        measured = tuple(record for record in records if not record.is_outage)
        if get_arrival_s(updated) > latest_s and not affects_route(measured, parcel, self._time_s):
            return parcel
        return updated or parcel

    def split_parcel(self, parcel: Parcel) -> Effects[list[Parcel]]:
        """Return parcel and, if it is about to wait, a copy with half of its spare_copies.

        Until it waits, a failed hop costs no time, since the other routes are still open.
        """
        hops, spares, time_s = parcel.planned_hops, parcel.spare_copies, self._time_s
        if not (hops and spares) or time_s < parcel.next_copy_s:
            return [parcel]
        if (start_s := max(hops[0].open_s, parcel.ready_s)) <= time_s + MIN_WAIT_S:
            return [parcel]
        relays = tuple(hop.target for hop in hops[:-1])
        request = replace(
            self._build_request(parcel, time_s),
            avoided_contacts=(*parcel.avoided_contacts, parcel.route[0]),
            expects_failures=True,
            shared_relays=relays,
            latest_s=get_arrival_s(parcel) + COPY_DELAY_PER_HOP_S * len(hops),
        )
        copy = yield from self._find_route(parcel, request)
        parcel = replace(parcel, next_copy_s=start_s)
        if copy is None or get_arrival_s(copy) > request.latest_s:
            return [parcel]
        kept_count = len(spares) // 2
        copy = replace(copy, next_copy_s=_get_wait_end_s(copy, time_s))
        return [
            replace(parcel, spare_copies=spares[:kept_count]),
            _build_copy(copy, spares[kept_count:]),
        ]

    def reroute_refused_fragment(self, parcel: Parcel) -> Effects[Parcel]:
        """Return parcel on a route that its node may afford, or else delayed on its own."""
        detour = yield from self._find_route(parcel, self._build_request(parcel, self._time_s))
        if detour is not None and get_arrival_s(detour) < self._time_s + RECHARGE_S:
            return detour
        return replace(parcel, ready_s=self._time_s + RECHARGE_DELAY_S, pauses=())

    def reroute_failed_parcel(
        self, parcel: Parcel, call: Acknowledge, record: FailureRecord | None
    ) -> Effects[list[Parcel]]:
        """Return what replaces parcel after call. record is that of build_failure_record."""
        if parcel.failure_count >= MAX_FAILURE_COUNT:
            return []
        has_relay_failed = call.is_sent and len(parcel.route) > 1
        is_detour = has_relay_failed or call.cause in ("closed", "timeout")
        is_detour &= parcel.detour_count < MAX_DETOUR_COUNT
        is_detour |= parcel.is_report_fragment and not call.is_sent  # it may wait for many passes
        counted = replace(
            parcel,
            failure_count=parcel.failure_count + (not is_detour),
            detour_count=parcel.detour_count + is_detour,
            next_copy_s=0.0,
        )
        # Without is_sent, this node was down or lacked the energy, or the contact had closed.
        delay_s = RETRY_DELAY_S * (RETRY_DELAY_RATIO**parcel.failure_count - 1) * (not call.is_sent)
        if not parcel.is_ground_traffic:
            detour = yield from self._route_around(counted, call, self._time_s + delay_s)
        elif call.cause == "closed" or (record is not None and record.factor):
            detour = yield from self._find_route(counted, self._build_request(parcel, self._time_s))
        else:
            detour = yield from self._find_detour(counted, call, self._time_s + delay_s)
            if call.is_sent and get_arrival_s(detour) > get_arrival_s(parcel) + MIN_RETRY_GAIN_S:
                return (yield from self._choose_retry(counted, call, detour, record))
        return [detour] if detour else []

    def _avoid_contact(self, parcel: Parcel, call: Acknowledge) -> Parcel:
        """A station may have failed as a whole. See bundle_routing.STATION_DELAY_RATIO."""
        has_link_failed = call.is_sent and (len(parcel.route) == 1 or self._node == self._ground)
        # A relay that cannot afford a downlink may afford a detour.
        if has_link_failed or (call.segments and call.target == self._ground):
            return replace(parcel, avoided_contacts=(*parcel.avoided_contacts, parcel.route[0]))
        return parcel

    def _find_detour(
        self, parcel: Parcel, call: Acknowledge, ready_s: float
    ) -> Effects[Parcel | None]:
        """Return parcel on a route without the failed relay or link. Later ones may use a relay."""
        avoiding = replace(self._avoid_contact(parcel, call), retry_count=0)
        request = self._build_request(avoiding, ready_s)
        if call.cause == "timeout" and avoiding.avoided_contacts == parcel.avoided_contacts:
            request = replace(request, avoided_contacts=(*parcel.avoided_contacts, parcel.route[0]))
        if not call.is_sent or call.cause == "timeout" or len(parcel.route) == 1:
            return (yield from self._find_route(avoiding, request))
        nodes = *parcel.avoided_nodes, call.target
        detour = yield from self._find_route(avoiding, replace(request, avoided_nodes=nodes))
        if detour is None and self._node == self._ground:  # the station may have failed instead
            return (yield from self._find_route(avoiding, request))
        return detour

    def _choose_retry(
        self, parcel: Parcel, call: Acknowledge, detour: Parcel | None, record: FailureRecord | None
    ) -> Effects[list[Parcel]]:
        """Try the failed hop again while detour can wait. Otherwise a spare copy stays for that."""
        delay_s = _compute_backoff_s(parcel.retry_count)
        request = self._build_request(parcel, self._time_s + delay_s)
        retry = yield from self._find_route(
            replace(parcel, retry_count=parcel.retry_count + 1),
            replace(request, failures=tuple(item for item in self._failures if item != record)),
        )
        if retry is None or get_arrival_s(retry) + MIN_RETRY_GAIN_S >= get_arrival_s(detour):
            return [detour] if detour else []
        if detour is None or max(detour.planned_hops[0].open_s, detour.ready_s) >= retry.ready_s:
            return [retry]
        if spares := parcel.spare_copies:
            return [replace(detour, spare_copies=spares[1:]), _build_copy(retry, spares[:1])]
        later = yield from self._find_detour(parcel, call, retry.ready_s)
        return [retry if get_arrival_s(later) <= get_arrival_s(detour) + delay_s else detour]

    def _route_around(
        self, parcel: Parcel, call: Acknowledge, ready_s: float
    ) -> Effects[Parcel | None]:
        """Avoid the failed relay for good. A bundle between leaders cannot wait for it."""
        is_transfer = parcel.is_leadership_transfer
        if is_transfer and len(parcel.avoided_contacts) >= MAX_LEADERSHIP_TRANSFER_DETOUR_COUNT:
            return None
        options = [self._avoid_contact(parcel, call)]
        if call.is_sent and len(parcel.route) > 1:
            options = [replace(parcel, avoided_nodes=(*parcel.avoided_nodes, call.target))]
            contacts = *parcel.avoided_contacts, parcel.route[0]  # only the link may have failed
            options += [replace(parcel, avoided_contacts=contacts)] if is_transfer else []
        for option in options:
            if detour := (
                yield from self._find_route(option, self._build_request(option, ready_s))
            ):
                hop_s = max(sum(end_s - start_s for start_s, end_s in call.segments), RETRY_DELAY_S)
                latest_s = ready_s + LEADERSHIP_TRANSFER_DETOUR_RATIO * hop_s * len(detour.route)
                return None if is_transfer and get_arrival_s(detour) > latest_s else detour
        return None
