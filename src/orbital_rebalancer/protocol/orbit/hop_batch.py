"""Runs consecutive hops between satellites together, with the result of running them one by one.

1. The satellites execute their ends of the predicted hops in memory, all at once. The batch ends
   at the first hop whose outcome differs from the prediction.
2. One Charge has the loads and the hops. From then on, a later term completes the batch.
3. Each satellite syncs all its debits. It records a hop only after the previous sender has, so no
   history shows a parcel beyond a relay that has not paid for it.
4. The satellites save their parts. One that had custody of a parcel waits for that parcel's path.
"""

from collections.abc import Callable, Iterator
from graphlib import CycleError, TopologicalSorter
from itertools import takewhile

from msgspec.structs import replace

from orbital_rebalancer.protocol.effects import Effects
from orbital_rebalancer.protocol.orbit import calls
from orbital_rebalancer.protocol.orbit.bundle_forwarder import (
    build_forwarded_header,
    build_sent_header,
)
from orbital_rebalancer.protocol.orbit.hop_forecast import PredictedHop
from orbital_rebalancer.records.facts import BatchedHop

_UNREAD_KINDS = "Replication", "Report"
"""The large bundles of every epoch. A relay must not read their data, which may be omitted."""

CallSatellites = Callable[[dict[int, calls.BatchCall]], Effects[dict[int, calls.Reply | None]]]
"""Sends the calls at once, and returns the replies by satellite. None stands for a failure."""


def _list_origins(hops: list[BatchedHop]) -> list[int]:
    """Return for each hop the satellite that had its parcel before the first of hops."""
    origins, origin_by_holder = [], dict[tuple[int, str], int]()
    for hop in hops:
        origins.append(origin_by_holder.pop((hop.source, hop.key), hop.source))
        origin_by_holder[hop.target, hop.key] = origins[-1]
    return origins


def _build_save_order(hops: list[BatchedHop]) -> TopologicalSorter[int]:
    """Raise CycleError if two satellites would each wait for the other."""
    order = TopologicalSorter[int]()
    for hop, origin in zip(hops, _list_origins(hops), strict=True):
        order.add(origin, hop.target)
    order.prepare()
    return order


def count_orderable_hops(hops: list[BatchedHop]) -> int:
    """Return the length of the longest prefix of hops whose satellites have an order of saving."""
    for count in range(len(hops), 0, -1):
        try:
            _build_save_order(hops[:count])
        except CycleError:
            continue
        return count
    return 0


class HopBatch:
    """The caller prepares the hops, sees to their Charge, and then calls commit_hops."""

    def __init__(self, hops: list[BatchedHop], call_satellites: CallSatellites) -> None:
        self.hops, self._call_satellites = hops, call_satellites
        self._saved: set[int] = set()
        """The satellites whose parts include the batch."""
        self._headers: dict[int, calls.Parcel] = {}
        """By the index of a hop, the header that its receiver was given."""
        self._results: dict[tuple[int, int], calls.PreparedHop] = {}
        """By the index of a hop, and the satellite at either end."""

    def _list_hop_indices(self) -> dict[int, list[int]]:
        """Return the hops of each satellite that has not saved them."""
        indices: dict[int, list[int]] = {}
        for index, hop in enumerate(self.hops):
            for satellite in {hop.source, hop.target} - self._saved:
                indices.setdefault(satellite, []).append(index)
        return dict(sorted(indices.items()))

    def prepare_predicted_hops(self, predictions: list[PredictedHop]) -> Effects[None]:
        """Keep the hops that succeed, and that would have been the next events."""
        yield from self._prepare_hops(is_inherited=False, omits_data=True)
        self._limit_hops(predictions)
        ends = ((own[-1], satellite) for satellite, own in self._list_hop_indices().items())
        if any(self._results[end].lacks_data for end in ends):
            yield from self._prepare_hops(is_inherited=False, omits_data=False)
            self._limit_hops(predictions)

    def prepare_inherited_hops(self) -> Effects[bool]:
        """Return whether all hops, of which an earlier term may have run any, go as charged."""
        yield from self._prepare_hops(is_inherited=True, omits_data=False)
        for index, hop in enumerate(self.hops):
            received = self._results.get((index, hop.target))
            if not self._is_hop_prepared(index) or (received or hop).step_loads != hop.step_loads:
                return False
        return True

    def _prepare_hops(self, is_inherited: bool, omits_data: bool) -> Effects[None]:
        """With omits_data, a relay that forwards a parcel and keeps no copy gets only its size."""
        parcels = yield from self._read_parcels(is_inherited)
        indices, arrivals, self._results = self._list_hop_indices(), {}, {}
        arrival_indices: dict[tuple[int, str], int] = {}
        omitted_indices = set()
        for index, hop in enumerate(self.hops):
            stored = parcels.pop((hop.source, hop.key), None)
            if stored and stored[0].route[:1] == (hop.contact,):
                parcel, data = stored
                if omits_data and parcel.kind in _UNREAD_KINDS and not parcel.is_kept:
                    omitted_indices.add(arrival_indices.get((hop.source, hop.key)))
                self._headers[index] = header = build_sent_header(parcel, hop.source)
                arrivals[index] = calls.Arrival(header, data, hop.segments)
                parcels[hop.target, hop.key] = build_forwarded_header(header, hop.time_s), data
                arrival_indices[hop.target, hop.key] = index
        requests: dict[int, calls.BatchCall] = {}
        for satellite, own_indices in indices.items():
            request = calls.PrepareHops([])
            for index in takewhile(arrivals.__contains__, own_indices):
                hop, arrival = self.hops[index], arrivals[index]
                if hop.target == satellite and index in omitted_indices:
                    request.omitted_byte_counts[len(request.hops)] = len(arrival.data)
                    arrival = replace(arrival, data=b"")
                request.hops.append((hop, arrival if hop.target == satellite else None))
                requests[satellite] = request
        for satellite, reply in (yield from self._call_satellites(requests)).items():
            if isinstance(reply, calls.PreparedHops):
                keys = ((index, satellite) for index in indices[satellite])
                self._results.update(zip(keys, reply.hops, strict=False))

    def _read_parcels(
        self, is_inherited: bool
    ) -> Effects[dict[tuple[int, str], tuple[calls.Parcel, bytes]]]:
        """Return the parcels by origin and key, and note which satellites have saved the batch."""
        indices = self._list_hop_indices()
        keys: dict[int, list[str]] = {satellite: [] for satellite in indices if is_inherited}
        for hop, origin in zip(self.hops, _list_origins(self.hops), strict=True):
            if hop.source == origin:
                keys.setdefault(origin, []).append(hop.key)
        requests: dict[int, calls.BatchCall] = {
            satellite: calls.ReadParcels(own_keys) for satellite, own_keys in keys.items()
        }
        parcels: dict[tuple[int, str], tuple[calls.Parcel, bytes]] = {}
        for satellite, reply in (yield from self._call_satellites(requests)).items():
            if not isinstance(reply, calls.StoredParcels):
                continue
            if is_inherited and reply.clock_s >= self.hops[indices[satellite][-1]].time_s:
                self._saved.add(satellite)
            parcels |= {(satellite, stored[0].key): stored for stored in reply.parcels}
        return parcels

    def _is_hop_prepared(self, index: int) -> bool:
        hop = self.hops[index]
        if hop.source not in self._saved:
            result = self._results.get((index, hop.source))
            if result is None or result.sent_header != self._headers[index]:
                return False
        return hop.target in self._saved or (index, hop.target) in self._results

    def _limit_hops(self, predictions: list[PredictedHop]) -> None:
        due_times_s: dict[int, float] = {}
        hops = []
        for index, (hop, predicted) in enumerate(zip(self.hops, predictions, strict=False)):
            if not self._is_hop_prepared(index):
                break
            if min(due_times_s.values(), default=hop.time_s) < hop.time_s:
                break
            hops.append(replace(hop, step_loads=self._results[index, hop.target].step_loads))
            source, target = (self._results[index, end].status for end in (hop.source, hop.target))
            due_times_s |= {hop.source: source.due_s, hop.target: target.due_s}
            if (source.parcels, target.parcels) != predicted[2:]:
                break
        self.hops = hops

    def commit_hops(self) -> Effects[dict[int, calls.Status] | None]:
        """Return the new statuses, or None once a satellite has failed."""
        indices = self._list_hop_indices()
        for requests in self._schedule_commits(indices):
            replies = (yield from self._call_satellites(requests)).values()
            if not all(isinstance(reply, calls.Status) and reply.is_durable for reply in replies):
                return None
        return {node: self._results[own[-1], node].status for node, own in indices.items()}

    def _schedule_commits(
        self, indices: dict[int, list[int]]
    ) -> Iterator[dict[int, calls.BatchCall]]:
        """Yield the calls of each stage. Those of a stage require the replies to all before."""
        unsent = {index for index, hop in enumerate(self.hops) if hop.source not in self._saved}
        counts = dict.fromkeys(indices, -1)
        while unsent:
            requests: dict[int, calls.BatchCall] = {}
            sent = set()
            for satellite, own_indices in indices.items():
                count = max(counts[satellite], 0)
                for index in own_indices[count:]:
                    if index in unsent and self.hops[index].target == satellite:
                        break
                    count += 1
                sends = unsent.intersection(own_indices[:count])
                if sends or counts[satellite] < 0:  # The first call syncs the debits.
                    requests[satellite] = calls.CommitHops(len(own_indices), count, False)
                    counts[satellite] = count
                sent |= sends
            unsent -= sent
            yield requests
        order = _build_save_order(self.hops)
        while satellites := order.get_ready():
            yield {
                satellite: calls.CommitHops(len(indices[satellite]), len(indices[satellite]), True)
                for satellite in sorted(indices.keys() & satellites)
            }
            order.done(*satellites)
