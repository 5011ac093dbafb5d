"""A node's custody of parcels: it keeps each one until the next node has stored it."""

import math
from collections.abc import Iterator
from itertools import pairwise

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
    Resignation,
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
from orbital_rebalancer.protocol.orbit.failure_records import (
    decode_failures,
    encode_failures,
    merge_failures,
)
from orbital_rebalancer.protocol.orbit.parcel_outbox import BundleQueue, ParcelOutbox
from orbital_rebalancer.protocol.orbit.rerouting import (
    MAX_FAILURE_COUNT,
    build_failure_record,
    delay_parcel,
    get_arrival_s,
)
from orbital_rebalancer.protocol.state.committed_state import CommittedState
from orbital_rebalancer.records.codec import build_decoder, encode
from orbital_rebalancer.records.history import BundleReceived, ParcelSent
from orbital_rebalancer.records.routes import FailureRecord, RouteRequest, Routing
from orbital_rebalancer.training.cost import compute_nominal_ratio

HEADER_BYTES = 1024
"""Charged for a parcel's header, besides its route."""
ROUTE_BYTES_PER_HOP = 5
COPY_COUNTS = {
    "Heartbeat": 2,
    "Notice": 2,
    "Report": 4,
    "Grant": 8,
    "ModelRequest": 8,
    "CheckpointOrder": 8,
}
"""By kind, the most copies of a bundle that exist at once. Nobody trains during the last three."""
COPY_BUDGET_SHARE = 0.002
"""A bundle gets no copies if its route costs more than this share of the remaining budget."""
MAX_GRANT_DELAY_S = 20.0
"""A relay leads in place of the holder if a Grant with its model would be later by more."""
MAX_INBOX_BUNDLE_COUNT = 16
"""Incomplete bundles that a node keeps. Some of their fragments may never come."""

_FRAGMENT_DECODER = build_decoder(tuple[bytes, bytes])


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
        self.outbox = ParcelOutbox(node, self._ground, bundle_queue, self.data)
        self._budget_wh = config.scenario.training.energy_budget_wh or math.inf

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
        if not isinstance(bundle, Replication | Resignation | LeadershipTransferFailure):
            request = self._add_known_failures(request, state)
        if state is None:
            return request
        spare_wh = state.levels_wh - self._energy.get_floors(state.time_s)
        suspects = tuple(state.suspects.nonzero()[0].tolist())
        is_checkpoint = destination == self._ground and bundle.tensors
        request = replace(request, suspects=suspects, dead_links=state.dead_links)
        remaining_wh = self._budget_wh - state.spent_wh
        request = replace(request, max_copy_wh=COPY_BUDGET_SHARE * remaining_wh)
        return replace(request, spare_wh=spare_wh if is_checkpoint else None)

    def _add_known_failures(
        self, request: RouteRequest, state: CommittedState | None
    ) -> RouteRequest:
        rates = state.slow_rates if state else ()
        slow = [FailureRecord(*rate[:2], end_s, rate[2]) for rate, end_s in rates]
        slow = [record for record in slow if record.first != record.second]
        failures = merge_failures([*self.bundle_queue.failures, *slow], self.time_s)
        expects_failures = any(record.is_outage for record in failures)
        expects_failures |= state is not None and bool(state.dead_links)
        return replace(request, failures=failures, expects_failures=expects_failures)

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
        routing: Routing = yield AskService(self._add_known_failures(request, state))
        return routing.arrival_s

    def post_bundle(
        self,
        destination: int,
        bundle: Bundle,
        routing: Routing,
        depositary: int | None = None,
        has_all_entries: bool = False,
    ) -> str:
        """Queue an equal part of bundle for each route of routing. Return its name, or ""."""
        bundle_queue, count = self.bundle_queue, len(routing.routes)
        if count == 0:
            return ""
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
                planned_hops=routing.planned_hops[index],
                has_model=count == 1 and isinstance(bundle, Grant) and bundle.has_model,
                has_all_entries=count == 1 and has_all_entries,
            )
            self._post_parcel(parcel, data, routing)
        return name

    def _post_parcel(self, parcel: Parcel, data: bytes, routing: Routing) -> None:
        parcel = replace(parcel, failures=encode_failures(routing.failures))
        if not routing.allows_copies and parcel.count == 1:  # fragments would count as copies
            parcel = replace(parcel, spare_copies=())
        self.outbox.enqueue_parcel(self._allot_copies(parcel, routing.expects_failures), data)

    def _allot_copies(self, parcel: Parcel, expects_failures: bool = False) -> Parcel:
        """Let parcel be copied from now on, if this node expects failures.

        Copies of a Grant with its model would each start a fork.
        """
        if parcel.spare_copies is not None or parcel.kind not in COPY_COUNTS or parcel.count > 1:
            return parcel
        expects_failures |= any(record.is_outage for record in self.bundle_queue.failures)
        if not expects_failures or parcel.failure_count >= MAX_FAILURE_COUNT:
            return parcel
        count = 1 if parcel.has_model else COPY_COUNTS[parcel.kind]
        return replace(parcel, spare_copies=tuple(range(1, count)))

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
        request = self._add_known_failures(request, None)
        for parcel in parcels:
            routing = yield from self.route_request(
                replace(request, bits=parcel.bits, free_s=total.free_s, is_divisible=False)
            )
            if not routing.routes:
                return routing
            total = replace(
                routing,
                routes=total.routes + routing.routes,
                arrival_s=max(total.arrival_s, routing.arrival_s),
                energies_wh=total.energies_wh + routing.energies_wh,
                planned_hops=total.planned_hops + routing.planned_hops,
            )
        return total

    def post_parcels(
        self, parcels: list[Parcel], fragments: dict[int, bytes], routing: Routing, lease: int
    ) -> None:
        """Queue the results of build_parcels. routing is empty, or has a route for each."""
        for parcel, route, hops in zip(parcels, routing.routes, routing.planned_hops, strict=False):
            if parcel.key not in self.data:
                bits = parcel.bits + 8 * ROUTE_BYTES_PER_HOP * len(route)
                parcel = replace(parcel, bits=bits, route=route, ready_s=self.time_s, lease=lease)
                parcel = replace(parcel, planned_hops=hops, repost_s=self.time_s)
                self._post_parcel(parcel, fragments[parcel.index], routing)
                self.bundle_queue.free_s = routing.free_s

    def find_parcel(self, key: str) -> Parcel | None:
        """Return None if a disk fault has removed the parcel from the outbox."""
        return self.outbox.find_parcel(key)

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
                    parcel.copy,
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
        bundle_queue.last_arrival = parcel.key, self.time_s
        self.outbox.add_failures(carried := decode_failures(parcel.failures))
        self.outbox.note_completed_hop(parcel)
        self.outbox.note_committed_checkpoint(parcel.committed_checkpoint)
        if parcel.delivery_id in bundle_queue.delivered:
            return []
        if parcel.destination != self.node:
            parcel = self._allot_copies(build_forwarded_header(parcel, self.time_s))
            ignored = tuple(record for record in bundle_queue.failures if record not in carried)
            if ignored and parcel.is_ground_traffic:
                parcel = replace(parcel, failures=encode_failures(bundle_queue.failures))
            self.outbox.enqueue_parcel(parcel, data, ignored)
            return []
        if parcel.kind not in BUNDLE_KINDS:
            return []
        self.data[parcel.key] = data
        self.outbox.note_delivery(parcel)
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
        record = None if call.is_accepted else build_failure_record(parcel, call, self.time_s)
        self.outbox.add_failures([record] if record else [])
        if parcel.is_report_fragment and call.segments and not call.is_sent:
            rerouted = yield from self.outbox.build_rerouter().reroute_refused_fragment(parcel)
            self.outbox.replace_parcel(parcel, [rerouted])
            return []
        data = self.data.pop(parcel.key)
        bundle_queue.outbox = list_remaining_parcels(
            bundle_queue.outbox, parcel, call.segments, self.time_s
        )
        if call.is_accepted:
            self.outbox.note_completed_hop(parcel)
            self.outbox.note_committed_checkpoint(call.committed_checkpoint)
            if len(parcel.route) == 1:
                self.outbox.note_delivery(parcel)
            return []
        may_open = parcel.confers_leadership and self.node != self._ground
        has_last_hop_failed = call.is_sent and len(parcel.route) == 1
        if parcel.is_leadership_transfer or not (may_open and has_last_hop_failed):
            parcels = yield from self.outbox.build_rerouter().reroute_failed_parcel(
                self._allot_copies(parcel), call, record
            )
            if parcels and not (may_open and _is_late_grant(parcel, parcels[0])):
                for rerouted in parcels:
                    self.outbox.enqueue_parcel(rerouted, data)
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


def build_sent_header(parcel: Parcel, sender: int) -> Parcel:
    """Return the header that crosses the link. It omits the parcel's progress at sender."""
    if parcel.is_kept:
        copies = [node for node in (sender, parcel.depositary) if node is not None]
        checkpoint_holders = list(dict.fromkeys((*copies, *parcel.checkpoint_holders)))
        del checkpoint_holders[CHECKPOINT_HOLDER_COUNT:-CHECKPOINT_HOLDER_COUNT]
        parcel = replace(parcel, checkpoint_holders=tuple(checkpoint_holders), depositary=None)
    return replace(parcel, ready_s=0.0, pauses=(), retry_count=0)


def build_forwarded_header(parcel: Parcel, time_s: float) -> Parcel:
    """Return the header with which a relay queues parcel, which has arrived at time_s."""
    parcel = replace(parcel, route=parcel.route[1:], planned_hops=parcel.planned_hops[1:])
    return delay_parcel(parcel, time_s)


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


def _is_late_grant(parcel: Parcel, rerouted: Parcel) -> bool:
    """A second retry counts as late."""
    delay_s = get_arrival_s(rerouted) - get_arrival_s(parcel)
    is_late = delay_s > MAX_GRANT_DELAY_S or rerouted.retry_count > 1
    return is_late and parcel.has_model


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
