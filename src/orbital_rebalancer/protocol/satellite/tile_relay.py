"""Executes the part of a satellite's reservations that falls into one epoch."""

from collections.abc import Iterator
from typing import NamedTuple

from orbital_rebalancer.base.arrays import Ranges
from orbital_rebalancer.base.ranges import (
    RangeSequence,
    clip_ranges,
    merge_ranges,
    subtract_ranges,
    unite_ranges,
)
from orbital_rebalancer.protocol.effects import Effects, GetHeldRanges, ReadTiles, Send, SyncTiles
from orbital_rebalancer.protocol.messages import Tag, TileChunk
from orbital_rebalancer.protocol.plan_parts import Hop, list_hops
from orbital_rebalancer.protocol.satellite.tile_inbox import StreamKey, TileInbox
from orbital_rebalancer.protocol.satellite.tile_stream import (
    ALL_TRANSFERS,
    TileStream,
    fill_fragments,
    get_tile_range,
    group_dispatches,
    slice_fragments,
    split_span,
)
from orbital_rebalancer.records.store import Fragments, Reservation, TransferBuffer


class RelayScope(NamedTuple):
    """The satellite, the execution and its interval of mission time."""

    satellite: int
    tag: Tag
    start_s: float
    end_s: float
    tile_bits: float
    record_byte_count: int
    max_tile_count: float
    reserved: RangeSequence = ()
    """Tiles that keep their storage even while they are missing."""


class TileRelay:
    """Sends, forwards and receives tiles. planned_hops have priority on their links."""

    def __init__(
        self,
        scope: RelayScope,
        reservations: list[Reservation],
        planned_hops: list[Hop],
        buffer: TransferBuffer,
    ) -> None:
        self.scope, self._reservations = scope, reservations
        self._inbox = TileInbox(
            buffer, scope.tag.epoch, scope.record_byte_count, scope.max_tile_count
        )
        self.inbound: dict[StreamKey, tuple[int, int, int]] = {}
        """The source, next offset and stop offset of each stream that has not ended."""
        self._streams: dict[StreamKey, TileStream] = {}
        """The outbound streams, including those of later epochs."""
        self._unsent: dict[StreamKey, Ranges] = {}
        """The offsets that are left to send on each stream whose receiver still waits."""
        for reservation in reservations:
            for hop in list_hops(reservation.hops):
                stream = TileStream.from_hop(reservation.epoch, hop, scope.tile_bits)
                self._add_stream((reservation.epoch, hop.transfer), stream, planned_hops)
        self._spool = {
            (epoch, transfer, fragments.offset): fragments
            for epoch, transfer, fragments in buffer.spool
            if (outbound := self._streams.get((epoch, transfer)))
            and fragments.stop_offset > outbound.get_offset(scope.start_s)
        }
        self._is_changed = False

    def _add_stream(self, key: StreamKey, stream: TileStream, planned_hops: list[Hop]) -> None:
        hop, scope = stream.hop, self.scope
        first, stop = stream.get_offset(scope.start_s), stream.get_offset(scope.end_s)
        if hop.source != scope.satellite:
            if first < stop:
                self.inbound[key] = (hop.source, first, stop)
            return
        self._streams[key] = stream
        if first < stop:
            preempted = merge_ranges(
                (stream.get_offset(other.start_s), stream.get_offset(other.end_s) + 1)
                for other in planned_hops
                if other.target == hop.target
                and stream.plan_epoch < scope.tag.epoch
                and hop.start_s < other.end_s
            )
            self._unsent[key] = subtract_ranges([(first, stop)], preempted)

    def start_streams(self) -> Effects[None]:
        """Send the satellite's own tiles, and what it received for relaying in earlier epochs."""
        if fragment_counts := {
            key: stop - first
            for key, (_, first, stop) in self.inbound.items()
            if key not in self._streams
        }:
            held = unite_ranges((yield GetHeldRanges()), self.scope.reserved)
            self._inbox.allocate_storage(held, fragment_counts)
        for (epoch, transfer, _), fragments in sorted(self._spool.items()):
            yield from self._forward_fragments((epoch, transfer), fragments)
        chunks = [
            (self._streams[key].get_time_s(fragments.offset), key, fragments)
            for reservation in self._reservations
            for transfer, dispatches in group_dispatches(reservation.dispatches).items()
            if (key := (reservation.epoch, transfer)) in self._unsent
            for fragments in split_span(dispatches, self._unsent[key])
        ]
        for start_s, key, fragments in sorted(chunks, key=lambda chunk: chunk[:2]):
            ranges = [get_tile_range(fragments)]
            if not subtract_ranges(ranges, (yield GetHeldRanges())):
                records = yield ReadTiles(ranges, start_s)
                if records is not None:
                    yield from self._forward_fragments(key, fill_fragments(fragments, records))
        for key in sorted(self._unsent.keys() - self.inbound.keys()):
            yield from self._end_stream(key)

    def receive_chunk(self, chunk: TileChunk) -> Effects[None]:
        """Forward or store a chunk."""
        key, fragments = (chunk.plan_epoch, chunk.transfer), chunk.fragments
        if chunk.transfer == ALL_TRANSFERS:
            yield from self.abort_streams(chunk.source, chunk.plan_epoch)
        if key not in self.inbound:
            return
        source, offset, stop = self.inbound[key]
        if fragments is not None and fragments.offset >= offset:
            self.inbound[key] = (source, fragments.stop_offset, stop)
            if key in self._streams:
                yield from self._forward_fragments(key, fragments)
                self._spool_fragments(key, fragments)
            else:
                self._is_changed = True
                yield from self._inbox.add_fragments(key, fragments, chunk.time_s)
        if fragments is None or fragments.stop_offset == stop:
            yield from self._end_stream(key)

    def abort_streams(self, source: int, plan_epoch: int | None = None) -> Iterator[Send]:
        """Stop waiting for the streams from source: all, or those of the plan of plan_epoch."""
        for key, (stream_source, _, _) in list(self.inbound.items()):
            if stream_source == source and plan_epoch in (None, key[0]):
                yield from self._end_stream(key)

    def sync_buffer(self, time_s: float) -> Effects[None]:
        """Make what has arrived durable, or verify the disk before receipts are repeated."""
        received, partial_tiles = self._inbox.received, list(self._inbox.partial_tiles.values())
        if self._is_changed:
            spool = [
                (epoch, transfer, fragments)
                for (epoch, transfer, _), fragments in self._spool.items()
            ]
            additions = self.scope.tag.epoch, merge_ranges(self._inbox.added)
            buffer = TransferBuffer(sorted(received), partial_tiles, spool, *additions)
            yield SyncTiles(time_s, buffer)
        elif received:
            yield SyncTiles(time_s, None)

    def _slice_offsets(self, fragments: Fragments, first: int, stop: int) -> Fragments:
        shift, size = fragments.first - fragments.offset, self.scope.record_byte_count
        return slice_fragments(fragments, first + shift, stop + shift, size)

    def _forward_fragments(self, key: StreamKey, fragments: Fragments) -> Iterator[Send]:
        stream, scope, unsent = self._streams[key], self.scope, self._unsent.get(key, [])
        for first, stop in clip_ranges(unsent, fragments.offset, fragments.stop_offset):
            yield stream.send_fragments(scope.tag, self._slice_offsets(fragments, first, stop))
            if stop == stream.get_offset(scope.end_s):
                del self._unsent[key]

    def _spool_fragments(self, key: StreamKey, fragments: Fragments) -> None:
        """Keep the fragments that leave in a later epoch."""
        first = max(self._streams[key].get_offset(self.scope.end_s), fragments.offset)
        if first < fragments.stop_offset:
            self._spool[*key, first] = self._slice_offsets(fragments, first, fragments.stop_offset)
            self._is_changed = True

    def _end_stream(self, key: StreamKey) -> Iterator[Send]:
        self.inbound.pop(key, None)
        if self._unsent.pop(key, None) is not None:
            stream, scope = self._streams[key], self.scope
            yield stream.send_end(scope.tag, max(stream.hop.start_s, scope.start_s))
