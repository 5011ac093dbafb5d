"""A node's custody of parcels: it keeps each one until the next node has stored it."""

import math
from collections.abc import Iterator
from itertools import pairwise

import msgspec
from msgspec.structs import replace

from orbital_rebalancer.protocol.effects import Effect, Effects, Record
from orbital_rebalancer.protocol.leading.leader_config import LeaderConfig
from orbital_rebalancer.protocol.orbit.bundles import (
    BUNDLE_DECODER,
    BUNDLE_KINDS,
    AnyBundle,
    Bundle,
    Grant,
    LeadershipTransferFailure,
    LeaseRenewal,
    Replication,
    Report,
)
from orbital_rebalancer.protocol.orbit.calls import (
    CHECKPOINT_HOLDER_COUNT,
    Acknowledge,
    Arrival,
    AskService,
    Parcel,
    Segments,
    SendArrival,
    Transmit,
)
from orbital_rebalancer.protocol.state.committed_state import CommittedState
from orbital_rebalancer.records.codec import build_decoder, encode
from orbital_rebalancer.records.history import BundleReceived, ParcelSent
from orbital_rebalancer.records.routes import RouteRequest, Routing
from orbital_rebalancer.training.cost import compute_nominal_ratio

HEADER_BYTES = 1024
"""Charged for a parcel's header, besides its route."""
ROUTE_BYTES_PER_HOP = 5
MAX_FAILURE_COUNT = 4
"""A parcel is dropped after more failed hops. Its origin sends again what is still needed."""
MAX_AVOIDED_NODE_COUNT = 32
"""Detours around this many relays do not count as failures."""
MAX_LEADERSHIP_TRANSFER_DETOUR_COUNT = 2
"""A leadership transfer tries this many other last hops, since only one link may be down."""
LEADERSHIP_TRANSFER_DETOUR_RATIO = 4
"""Such a detour may take this multiple of the failed hop's duration for each of its hops."""
RETRY_DELAY_S = 1.0
RECHARGE_DELAY_S = 30.0
"""A fragment that its sender cannot afford is tried again after this time."""
MAX_INBOX_BUNDLE_COUNT = 16
"""Incomplete bundles that a node keeps. Some of their fragments may never come."""

_FRAGMENT_DECODER = build_decoder(tuple[bytes, bytes])


class BundleQueue(msgspec.Struct):
    """The durable state of a BundleForwarder, without the parcels' data."""

    clock_s: float = 0.0
    outbox: list[Parcel] = []
    inbox: list[Parcel] = []
    """The fragments of incomplete bundles. ready_s is their arrival."""
    bundle_count: int = 0
    last_arrival: tuple[str, float] = ("", 0.0)
    """A hop that a rewind repeats is not accepted twice."""
    free_s: dict[int, float] = {}
    """See RouteRequest."""
    reassembly_deadline_s: float = 0.0
    """After a fragment, further ones are expected for as long as its bundle has taken so far."""
    failed_contacts: tuple[int, ...] = ()
    """Parcel.avoided_contacts of the last renewal. Bundles to the ground avoid their stations."""


class BundleForwarder:
    """data holds the bytes of each parcel of bundle_queue, by its key."""

    def __init__(
        self, config: LeaderConfig, node: int, bundle_queue: BundleQueue, parts: dict[str, bytes]
    ) -> None:
        self.node, self.bundle_queue = node, bundle_queue
        self._energy = config.energy
        self._ground = len(config.genesis.levels_wh)
        self._nominal_ratio = compute_nominal_ratio(config.model.layout, config.scenario)
        self.data = {
            parcel.key: parts[parcel.key] for parcel in bundle_queue.outbox + bundle_queue.inbox
        }

    @property
    def time_s(self) -> float:
        return self.bundle_queue.clock_s

    def count_bits(self, byte_count: int, tensor_byte_count: int = 0) -> float:
        """Return the nominal size of a parcel whose byte_count includes tensor_byte_count."""
        return 8 * (HEADER_BYTES + byte_count + (self._nominal_ratio - 1) * tensor_byte_count)

    def build_request(
        self, destination: int, bundle: Bundle, state: CommittedState | None = None
    ) -> RouteRequest:
        """state tells which relays are suspects or drained, and which links have no carrier."""
        tensor_byte_count = len(bundle.tensors)
        bits = self.count_bits(len(_encode_fields(bundle)) + tensor_byte_count, tensor_byte_count)
        free_s = self.bundle_queue.free_s if bundle.tensors else {}
        request = RouteRequest(self.node, destination, self.time_s, bits, free_s)
        if destination == self._ground:
            request = replace(request, avoided_contacts=self.bundle_queue.failed_contacts)
        if state is None:
            return request
        spare_wh = state.levels_wh - self._energy.get_floors(state.time_s)
        suspects = tuple(state.suspects.nonzero()[0].tolist())
        is_checkpoint = destination == self._ground and bundle.tensors
        request = replace(request, suspects=suspects, dead_links=state.dead_links)
        return replace(request, spare_wh=spare_wh if is_checkpoint else None)

    def route_bundle(
        self, destination: int, bundle: Bundle, state: CommittedState | None = None
    ) -> Effects[Routing]:
        return self.route_request(self.build_request(destination, bundle, state))

    def route_request(self, request: RouteRequest) -> Effects[Routing]:
        routing: Routing = yield AskService(request)
        return routing

    def predict_arrival_s(
        self, source: int, destination: int, time_s: float, state: CommittedState | None = None
    ) -> Effects[float]:
        """Return when a small bundle arrives that leaves source at time_s. See build_request."""
        request = RouteRequest(source, destination, time_s, self.count_bits(0), is_divisible=False)
        if state is not None:
            suspects = tuple(state.suspects.nonzero()[0].tolist())
            request = replace(request, suspects=suspects, dead_links=state.dead_links)
        routing: Routing = yield AskService(request)
        return routing.arrival_s

    def post_bundle(
        self, destination: int, bundle: Bundle, routing: Routing, depositary: int | None = None
    ) -> None:
        """Queue one parcel for each route of routing. Each has an equal part of the tensors."""
        bundle_queue, count = self.bundle_queue, len(routing.routes)
        if count == 0:
            return
        bundle_queue.bundle_count += 1
        bundle_queue.free_s = routing.free_s if bundle.tensors else bundle_queue.free_s
        name = f"{self.node}-{round(1000 * self.time_s)}-{bundle_queue.bundle_count}"
        is_leadership_transfer = isinstance(bundle, Replication) and bundle.downlink is not None
        fields = _split_bytes(_encode_fields(bundle), count)
        for index, tensors in enumerate(_split_bytes(bundle.tensors, count)):
            data, route = encode((fields[index], tensors)), routing.routes[index]
            parcel = Parcel(
                bundle=name,
                kind=str(bundle.__struct_config__.tag),
                index=index,
                count=count,
                destination=destination,
                bits=self.count_bits(len(data) + ROUTE_BYTES_PER_HOP * len(route), len(tensors)),
                tensor_byte_count=len(tensors),
                route=route,
                ready_s=self.time_s,
                lease=bundle.lease,
                confers_leadership=count == 1
                and (is_leadership_transfer or isinstance(bundle, Grant)),
                former_leader=self.node if is_leadership_transfer and count > 1 else None,
                depositary=depositary,
            )
            bundle_queue.outbox.append(parcel)
            self.data[parcel.key] = data

    def build_parcels(
        self, bundle: str, kind: str, count: int, fragments: dict[int, bytes], destination: int
    ) -> list[Parcel]:
        """Return unrouted headers for fragments, by index, of a bundle that was posted before."""
        parcels = []
        for index, data in fragments.items():
            size = len(_FRAGMENT_DECODER.decode(data)[1])
            bits = self.count_bits(len(data), size)
            parcels.append(Parcel(bundle, kind, index, count, destination, bits, size, (), 0.0, 0))
        return parcels

    def route_parcels(self, parcels: list[Parcel], request: RouteRequest) -> Effects[Routing]:
        """Route the results of build_parcels one after another. request has the other fields."""
        total = Routing(arrival_s=0.0, free_s=self.bundle_queue.free_s)
        for parcel in parcels:
            routing = yield from self.route_request(
                replace(request, bits=parcel.bits, free_s=total.free_s, is_divisible=False)
            )
            if not routing.routes:
                return routing
            total = Routing(
                total.routes + routing.routes,
                max(total.arrival_s, routing.arrival_s),
                total.energies_wh + routing.energies_wh,
                routing.free_s,
            )
        return total

    def post_parcels(
        self, parcels: list[Parcel], fragments: dict[int, bytes], routing: Routing, lease: int
    ) -> None:
        """Queue the results of build_parcels. routing is empty, or has a route for each."""
        for parcel, route in zip(parcels, routing.routes, strict=False):
            if parcel.key not in self.data:
                bits = parcel.bits + 8 * ROUTE_BYTES_PER_HOP * len(route)
                parcel = replace(parcel, bits=bits, route=route, ready_s=self.time_s, lease=lease)
                self.bundle_queue.outbox.append(parcel)
                self.data[parcel.key] = fragments[parcel.index]
                self.bundle_queue.free_s = routing.free_s

    def find_parcel(self, key: str) -> Parcel | None:
        """Return None if a disk fault has removed the parcel from the outbox."""
        return next((parcel for parcel in self.bundle_queue.outbox if parcel.key == key), None)

    def list_common_checkpoint_holders(self, parcel: Parcel) -> tuple[int, ...]:
        """Return parcel's checkpoint holders that have each received fragment of its bundle."""
        others = [other for other in self.bundle_queue.inbox if other.bundle == parcel.bundle]
        return tuple(
            checkpoint_holder
            for checkpoint_holder in parcel.checkpoint_holders
            if all(checkpoint_holder in other.checkpoint_holders for other in others)
        )

    def restart_parcels(self, time_s: float) -> None:
        """Discard the progress of the outbox before time_s."""
        self.bundle_queue.outbox = [
            replace(parcel, ready_s=max(parcel.ready_s, time_s))
            for parcel in self.bundle_queue.outbox
        ]

    def discard_parcels(self, parcels: list[Parcel]) -> None:
        for parcel in parcels:
            del self.data[parcel.key]
        for queue in self.bundle_queue.outbox, self.bundle_queue.inbox:
            queue[:] = [parcel for parcel in queue if parcel.key in self.data]

    def transmit_parcel(self, parcel: Parcel, call: Transmit) -> Iterator[Effect]:
        if call.is_complete:
            data = self.data[parcel.key]
            sizes = parcel.bits, len(data), parcel.tensor_byte_count
            link = call.source, call.target, parcel.route[0]
            yield Record(
                ParcelSent(
                    *link,
                    parcel.bundle,
                    parcel.kind,
                    parcel.index,
                    parcel.count,
                    call.segments,
                    *sizes,
                )
            )
            if call.is_delivered:
                arrival = Arrival(build_sent_header(parcel, self.node), data, call.segments)
                yield SendArrival(min(call.target, self._ground), arrival)

    def accept_parcel(self, parcel: Parcel, data: bytes) -> Effects[list[bytes]]:
        """Take custody. Return the fragments of a bundle for this node, once all have arrived."""
        bundle_queue = self.bundle_queue
        if bundle_queue.last_arrival == (parcel.key, self.time_s) or parcel.key in self.data:
            return []
        bundle_queue.last_arrival, self.data[parcel.key] = (parcel.key, self.time_s), data
        if parcel.destination != self.node:
            bundle_queue.outbox.append(build_forwarded_header(parcel, self.time_s))
            return []
        if parcel.kind not in BUNDLE_KINDS:
            del self.data[parcel.key]
            return []
        if parcel.kind == "Notice":
            bundle_queue.failed_contacts = parcel.avoided_contacts
        bundle_queue.inbox.append(replace(parcel, ready_s=self.time_s))
        first_s = min(
            other.ready_s for other in bundle_queue.inbox if other.bundle == parcel.bundle
        )
        deadline_s = self.time_s + (self.time_s - first_s)
        bundle_queue.reassembly_deadline_s = max(bundle_queue.reassembly_deadline_s, deadline_s)
        keys = [replace(parcel, index=index).key for index in range(parcel.count)]
        bundles = list(dict.fromkeys(other.bundle for other in bundle_queue.inbox))
        fragments = [self.data[key] for key in keys] if self.data.keys() >= set(keys) else []
        if fragments:
            bundles.remove(parcel.bundle)
            yield self._record_reception(parcel, fragments)
        for other in list(bundle_queue.inbox):
            if other.bundle not in bundles[-MAX_INBOX_BUNDLE_COUNT:]:
                bundle_queue.inbox.remove(other)
                del self.data[other.key]
        return fragments

    def acknowledge_parcel(self, parcel: Parcel, call: Acknowledge) -> Effects[list[bytes]]:
        """Release or reroute parcel. Return its bundle's fragments if this node is to open it."""
        bundle_queue = self.bundle_queue
        if parcel.is_report_fragment and call.segments and not call.is_sent:
            # It stays first in its queue, so that the oldest bundle gets all of the income.
            delayed = replace(parcel, ready_s=self.time_s + RECHARGE_DELAY_S, pauses=())
            bundle_queue.outbox[bundle_queue.outbox.index(parcel)] = delayed
            return []
        data = self.data.pop(parcel.key)
        bundle_queue.outbox = list_remaining_parcels(
            bundle_queue.outbox, parcel, call.segments, self.time_s
        )
        if call.is_accepted:
            return []
        may_open = parcel.confers_leadership and self.node != self._ground
        may_retry, max_hop_s = parcel.failure_count < MAX_FAILURE_COUNT, math.inf
        has_last_hop_failed = call.is_sent and len(parcel.route) == 1
        if parcel.is_leadership_transfer or (may_open and has_last_hop_failed):
            # Nobody trains until it arrives, and the destination may be down.
            may_retry &= parcel.is_leadership_transfer
            may_retry &= len(parcel.avoided_contacts) < MAX_LEADERSHIP_TRANSFER_DETOUR_COUNT
            max_hop_s = _compute_max_detour_hop_s(call)
        if may_retry:
            rerouted = yield from self._reroute_parcel(parcel, call, max_hop_s)
            if rerouted is not None:
                bundle_queue.outbox.append(rerouted)
                self.data[parcel.key] = data
                return []
        if parcel.former_leader is not None:
            return (
                yield from self._abandon_leadership_transfer(parcel, data, parcel.former_leader)
            )
        if may_open:
            yield self._record_reception(parcel, [data])
        return [data] if may_open else []

    def _abandon_leadership_transfer(
        self, parcel: Parcel, data: bytes, former_leader: int
    ) -> Effects[list[bytes]]:
        """Return the bundle's fragments if this relay has them all, or else tell former_leader."""
        others = [other for other in self.bundle_queue.outbox if other.bundle == parcel.bundle]
        if former_leader == self.node or len(others) + 1 < parcel.count:
            return (yield from self._report_failed_leadership_transfer(parcel, former_leader))
        data_by_index = {other.index: self.data[other.key] for other in others}
        fragments = [data_by_index.get(index, data) for index in range(parcel.count)]
        self.discard_parcels(others)
        yield self._record_reception(parcel, fragments)
        return fragments

    def _record_reception(self, parcel: Parcel, fragments: list[bytes]) -> Record:
        head_hash = _get_head_hash(join_fragments(fragments))
        return Record(BundleReceived(self.node, parcel.bundle, self.time_s, head_hash.hex()))

    def _report_failed_leadership_transfer(
        self, parcel: Parcel, former_leader: int
    ) -> Effects[list[bytes]]:
        """Send the failure report, or return its fragment if former_leader is this node."""
        failure = LeadershipTransferFailure(lease=parcel.lease, bundle=parcel.bundle)
        if former_leader == self.node:
            return [encode((_encode_fields(failure), b""))]
        request = replace(
            self.build_request(former_leader, failure), suspects=(parcel.destination,)
        )
        self.post_bundle(former_leader, failure, (yield from self.route_request(request)))
        return []

    def _reroute_parcel(
        self, parcel: Parcel, call: Acknowledge, max_hop_s: float
    ) -> Effects[Parcel | None]:
        """Return parcel with a new route, unless that takes more than max_hop_s for each hop."""
        nodes, contacts = parcel.avoided_nodes, parcel.avoided_contacts
        if call.is_sent and len(parcel.route) > 1:
            nodes += (call.target,)
            contacts += parcel.route[:1] if self.node == self._ground else ()
        elif call.is_sent or (call.segments and call.target == self._ground):
            contacts += parcel.route  # a relay that cannot afford a downlink may afford a detour
        # Otherwise this node was down or lacked the energy, or the contact closed.
        delay_s = 0.0 if call.is_sent else RETRY_DELAY_S * (4**parcel.failure_count - 1)
        ready_s = self.time_s + delay_s
        request = RouteRequest(
            self.node, parcel.destination, ready_s, parcel.bits, {}, nodes, contacts, False
        )
        routing: Routing = yield AskService(request)
        may_suspect_link = self.node == self._ground or parcel.is_leadership_transfer
        if not routing.routes and nodes != parcel.avoided_nodes and may_suspect_link:
            nodes = parcel.avoided_nodes  # the station or the link may have failed, not the relay
            if parcel.is_leadership_transfer:
                contacts += parcel.route[:1]
            request = replace(request, avoided_nodes=nodes, avoided_contacts=contacts)
            routing = yield AskService(request)
        if not routing.routes:
            return None
        if routing.arrival_s > ready_s + max_hop_s * len(routing.routes[0]):
            return None
        is_detour = nodes != parcel.avoided_nodes and len(nodes) <= MAX_AVOIDED_NODE_COUNT
        is_detour |= parcel.is_report_fragment and not call.is_sent  # it may wait for many passes
        return replace(
            parcel,
            route=routing.routes[0],
            ready_s=ready_s,
            pauses=(),
            failure_count=parcel.failure_count + (not is_detour),
            avoided_nodes=nodes,
            avoided_contacts=contacts,
        )


def _sum_durations_s(segments: Segments) -> float:
    return sum(end_s - start_s for start_s, end_s in segments)


def _compute_max_detour_hop_s(call: Acknowledge) -> float:
    return LEADERSHIP_TRANSFER_DETOUR_RATIO * max(_sum_durations_s(call.segments), RETRY_DELAY_S)


def build_sent_header(parcel: Parcel, sender: int) -> Parcel:
    """Return the header that crosses the link. It omits the parcel's progress at sender."""
    if parcel.is_kept:
        copies = [node for node in (sender, parcel.depositary) if node is not None]
        checkpoint_holders = list(dict.fromkeys((*copies, *parcel.checkpoint_holders)))
        del checkpoint_holders[CHECKPOINT_HOLDER_COUNT:-CHECKPOINT_HOLDER_COUNT]
        parcel = replace(parcel, checkpoint_holders=tuple(checkpoint_holders), depositary=None)
    return replace(parcel, ready_s=0.0, pauses=())


def build_forwarded_header(parcel: Parcel, time_s: float) -> Parcel:
    """Return the header with which a relay queues parcel, which has arrived at time_s."""
    return replace(parcel, route=parcel.route[1:], ready_s=time_s, pauses=())


def list_remaining_parcels(
    outbox: list[Parcel], sent: Parcel, segments: Segments, time_s: float
) -> list[Parcel]:
    """Return outbox without sent, which has used its contact during segments."""
    return [
        _yield_link(other, sent, segments, time_s) if other.route[0] == sent.route[0] else other
        for other in outbox
        if other is not sent
    ]


def _yield_link(waiting: Parcel, sent: Parcel, segments: Segments, time_s: float) -> Parcel:
    """Return waiting after sent has used their contact during segments.

    Without segments, a failure has left it unknown how the contact was used before time_s.
    """
    if not segments:
        return replace(waiting, ready_s=max(waiting.ready_s, time_s))
    if sent.is_urgent and not waiting.is_urgent:
        return replace(waiting, pauses=(*waiting.pauses, *segments))
    return replace(waiting, ready_s=max(waiting.ready_s, segments[-1][1]))


def _get_head_hash(bundle: AnyBundle) -> bytes:
    """Return the digest of the log entry up to which bundle holds a chain, or b"" for none."""
    if isinstance(bundle, Grant):
        return bundle.renewal.head_hash
    if isinstance(bundle, Replication):
        if bundle.replica is not None:
            return bundle.replica.head_hash
        return bundle.entries[-1][0] if bundle.entries else bundle.parent_hash
    return bundle.head_hash if isinstance(bundle, LeaseRenewal | Report) else b""


def _encode_fields(bundle: Bundle) -> bytes:
    return encode(replace(bundle, tensors=b""))


def _split_bytes(data: bytes, count: int) -> list[bytes]:
    bounds = (len(data) * index // count for index in range(count + 1))
    return [data[first:stop] for first, stop in pairwise(bounds)]


def join_fragments(fragments: list[bytes]) -> AnyBundle:
    """Return the bundle that post_bundle cut into fragments."""
    fields, tensors = zip(*map(_FRAGMENT_DECODER.decode, fragments), strict=True)
    return replace(BUNDLE_DECODER.decode(b"".join(fields)), tensors=b"".join(tensors))
