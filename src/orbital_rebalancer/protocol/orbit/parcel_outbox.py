"""A node's waiting parcels: it reroutes, copies, merges and drops them as it learns more."""

from collections.abc import Iterable

import msgspec
from msgspec.structs import replace

from orbital_rebalancer.protocol.effects import Effects
from orbital_rebalancer.protocol.orbit.calls import Parcel, get_posting_time_ms
from orbital_rebalancer.protocol.orbit.failure_records import (
    FailureRecords,
    affects_route,
    list_recoveries,
    merge_failures,
)
from orbital_rebalancer.protocol.orbit.rerouting import Rerouter
from orbital_rebalancer.records.routes import FailureRecord
from orbital_rebalancer.training.convergence import TARGET_STREAK

MAX_DELIVERED_COUNT = 64
"""Bundles with copies that a node remembers as delivered."""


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
    failures: FailureRecords = ()
    committed_checkpoint: str = ""
    """The newest that this node has heard of. See Acknowledge."""
    delivered: list[tuple[str, int, float]] = []
    """Parcel.delivery_id of the last bundles with copies that are known to have arrived."""


class ParcelOutbox:
    """Changes queue, and data, which holds the bytes of each of its parcels by key."""

    def __init__(self, node: int, ground: int, queue: BundleQueue, data: dict[str, bytes]) -> None:
        self._node, self._ground, self._queue, self._data = node, ground, queue, data
        self._unreviewed: dict[str, FailureRecords] = {}
        """By key, the parcels for review_parcels, and the records that their routes ignore."""

    @property
    def _time_s(self) -> float:
        return self._queue.clock_s

    def find_parcel(self, key: str) -> Parcel | None:
        return next((parcel for parcel in self._queue.outbox if parcel.key == key), None)

    def enqueue_parcel(self, parcel: Parcel, data: bytes, ignored: FailureRecords = ()) -> None:
        if parcel.spare_copies is not None:
            parcel = replace(parcel, committed_checkpoint=self._queue.committed_checkpoint)
        if parcel.key in self._data or self._is_outdated(parcel):
            return
        outbox, index = self._queue.outbox, len(self._queue.outbox)
        for other in reversed(self._list_queue(parcel)):
            if not (other.awaits_recovery and other.ready_s > parcel.ready_s):
                break
            index = outbox.index(other)
        outbox.insert(index, parcel)
        self._data[parcel.key], self._unreviewed[parcel.key] = data, ignored

    def build_rerouter(self) -> Rerouter:
        return Rerouter(self._node, self._ground, self._time_s, self._queue.failures)

    def add_failures(self, records: Iterable[FailureRecord]) -> None:
        """Merge records, and let review_parcels compare the new ones with the queued routes."""
        bundle_queue, known = self._queue, self._queue.failures
        bundle_queue.failures = merge_failures([*known, *records], self._time_s)
        if added := tuple(record for record in bundle_queue.failures if record not in known):
            for parcel in bundle_queue.outbox:
                if not parcel.retry_count:
                    self._unreviewed[parcel.key] = self._unreviewed.get(parcel.key, ()) + added

    def note_completed_hop(self, parcel: Parcel) -> None:
        """Both ends of the first hop of parcel work, so the parcels that await them go on."""
        for hop in parcel.planned_hops[:1] if self._queue.failures else ():
            bits = parcel.bits if parcel.is_urgent else 0.0  # A tensor may have drained an end.
            self.add_failures(list_recoveries(self._queue.failures, hop, bits, self._time_s))
            self._queue.outbox = [
                replace(other, ready_s=min(other.ready_s, self._time_s))
                if other.awaits_recovery and other.route[0] == parcel.route[0]
                else other
                for other in self._queue.outbox
            ]
            for index, other in enumerate(self._queue.outbox):
                if other.is_ground_traffic and parcel.route[0] in other.avoided_contacts:
                    contacts = tuple(
                        item for item in other.avoided_contacts if item != parcel.route[0]
                    )
                    self._queue.outbox[index] = replace(other, avoided_contacts=contacts)

    def note_delivery(self, parcel: Parcel) -> None:
        if parcel.spare_copies is not None:
            delivered = [*self._queue.delivered, parcel.delivery_id]
            self._queue.delivered = delivered[-MAX_DELIVERED_COUNT:]

    def _list_queue(self, parcel: Parcel) -> list[Parcel]:
        """Return the parcels that use the next contact of parcel in order, with its urgency."""
        queue = parcel.route[0], parcel.is_urgent
        outbox = self._queue.outbox
        return [other for other in outbox if (other.route[0], other.is_urgent) == queue]

    def _may_have_begun(self, parcel: Parcel) -> bool:
        """Such a parcel must stay as it is, because its hop is debited at its end."""
        open_s = parcel.planned_hops[0].open_s if parcel.planned_hops else 0.0
        return max(open_s, parcel.ready_s) < self._time_s and self._list_queue(parcel)[0] is parcel

    def replace_parcel(self, parcel: Parcel, parcels: list[Parcel]) -> None:
        """parcel has not begun its hop. On its contact, the first of parcels keeps its index."""
        data, outbox = self._data.pop(parcel.key), self._queue.outbox
        index, queue = outbox.index(parcel), self._list_queue(parcel)
        if parcels and parcels[0].route[0] == parcel.route[0]:
            outbox[index], self._data[parcel.key], parcels = parcels[0], data, parcels[1:]
        else:
            for other in queue[1:] if queue[0] is parcel else ():  # the link was idle until now
                outbox[outbox.index(other)] = replace(
                    other, ready_s=max(other.ready_s, self._time_s)
                )
            del outbox[index]
        for other in parcels:
            self.enqueue_parcel(other, data)

    def review_parcels(self) -> Effects[None]:
        """Reroute, merge and copy the parcels that this call has added or has learned about."""
        while self._unreviewed:
            ignored = self._unreviewed.pop(key := next(iter(self._unreviewed)))
            if (parcel := self.find_parcel(key)) is None or not parcel.is_ground_traffic:
                continue
            if not (ignored or parcel.spare_copies is not None) or self._may_have_begun(parcel):
                continue
            rerouter = self.build_rerouter()
            if affects_route(ignored, parcel, self._time_s):
                self.replace_parcel(parcel, [(yield from rerouter.update_route(parcel, ignored))])
                self._unreviewed[key] = ()
            elif parcel.spare_copies is not None:
                self._drop_redundant_parcels(parcel)
                if kept := self.find_parcel(key):
                    self.replace_parcel(kept, (yield from rerouter.split_parcel(kept)))

    def _drop_redundant_parcels(self, parcel: Parcel) -> None:
        """Merge parcel into a copy on its contact, or keep only the newest of its kind there."""
        rivals = [
            other
            for other in self._list_queue(parcel)
            if other.spare_copies is not None
            if other.origin == parcel.origin  # another may lead a fork that is abandoned
            if (other.destination, other.kind) == (parcel.destination, parcel.kind)
        ]
        twins = (other for other in rivals if other.bundle == parcel.bundle and other is not parcel)
        if not parcel.confers_leadership and (twin := next(twins, None)):
            spares = *(twin.spare_copies or ()), parcel.copy, *(parcel.spare_copies or ())
            outbox = self._queue.outbox
            outbox[outbox.index(twin)] = replace(twin, spare_copies=spares)
            self.replace_parcel(parcel, [])
            return
        rivals.sort(key=lambda other: get_posting_time_ms(other.bundle))
        if parcel.is_checkpoint and parcel.destination == self._ground:
            # The oldest one that stays must have the entries of those that are dropped.
            candidates = enumerate(rivals[: 1 - TARGET_STREAK])
            first = max((index for index, other in candidates if other.has_all_entries), default=0)
            self._drop_waiting_parcels(rivals[:first])
        elif parcel.kind in ("Heartbeat", "Notice") and self._node != self._ground:
            self._drop_waiting_parcels(rivals[:-1])

    def _drop_waiting_parcels(self, parcels: list[Parcel]) -> None:
        for key in [parcel.key for parcel in parcels]:
            if (parcel := self.find_parcel(key)) and not self._may_have_begun(parcel):
                self.replace_parcel(parcel, [])

    def _is_outdated(self, parcel: Parcel) -> bool:
        """Whether the ground has taken a checkpoint that makes parcel needless.

        An earlier Grant would start a fork that cannot be committed.
        """
        checkpoint = self._queue.committed_checkpoint
        if parcel.is_checkpoint and parcel.destination == self._ground:
            return parcel.bundle == checkpoint or parcel.precedes_bundle(checkpoint)
        is_dispensable = parcel.kind == "Grant" or (parcel.copy > 0 and not parcel.is_checkpoint)
        return is_dispensable and parcel.precedes_bundle(checkpoint)

    def note_committed_checkpoint(self, checkpoint: str) -> None:
        """Drop the waiting parcels that the bundle checkpoint has outdated. See Acknowledge."""
        bundle_queue = self._queue
        if get_posting_time_ms(checkpoint) > get_posting_time_ms(bundle_queue.committed_checkpoint):
            bundle_queue.committed_checkpoint = checkpoint
            self._drop_waiting_parcels(list(filter(self._is_outdated, bundle_queue.outbox)))
