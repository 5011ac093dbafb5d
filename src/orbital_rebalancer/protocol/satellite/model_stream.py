"""Sending and relaying a round's broadcast, in pieces of whole nominal chunks.

On a BROADCAST hop the first piece travels in the PlanMessage, so a small model needs no other.
"""

from collections import defaultdict
from collections.abc import Callable, Iterator

from orbital_rebalancer.base.arrays import ByteArray
from orbital_rebalancer.protocol.effects import Send
from orbital_rebalancer.protocol.messages import ModelChunk, RoundHeader, Tag
from orbital_rebalancer.protocol.plan_parts import Hop
from orbital_rebalancer.records.arrays import CHUNK_COUNT, HopKind

WHOLE_MODEL = -1
"""The stream of the whole broadcast. Other streams are numbered by their stripe."""


def _get_chunk_range(header: RoundHeader, stream: int) -> range:
    if stream == WHOLE_MODEL:
        return range(CHUNK_COUNT)
    return range(*header.stripe_bounds[stream : stream + 2])


def slice_piece(header: RoundHeader, broadcast: ByteArray, stream: int, index: int) -> ByteArray:
    """Return the bytes of piece index of stream."""
    chunks = _get_chunk_range(header, stream)[index * header.chunks_per_piece :]
    chunks, size = chunks[: header.chunks_per_piece], len(broadcast)
    return broadcast[chunks.start * size // CHUNK_COUNT : chunks.stop * size // CHUNK_COUNT]


def _count_pieces(header: RoundHeader, stream: int) -> int:
    return -(-len(_get_chunk_range(header, stream)) // header.chunks_per_piece)


def _build_send(
    tag: Tag, header: RoundHeader, hop: Hop, index: int, data: ByteArray | None
) -> Send:
    """Send a piece in its share of hop's interval. data None ends the stream before it."""
    share = header.chunks_per_piece / len(_get_chunk_range(header, hop.transfer))
    start_s, end_s, bits = hop.slice_interval(index * share, (index + (data is not None)) * share)
    chunk = ModelChunk(tag, hop.source, end_s, hop.transfer, index, data)
    return Send(hop.target, chunk, HopKind(hop.kind), start_s, bits, hop.contact)


def send_broadcast(
    tag: Tag, header: RoundHeader, broadcast: ByteArray, hops: list[Hop]
) -> list[Send]:
    """Return the pieces that no PlanMessage carries over hops, in the order of their ends."""
    sends = [
        _build_send(tag, header, hop, index, slice_piece(header, broadcast, hop.transfer, index))
        for hop in hops
        if hop.carries_broadcast
        for index in range(hop.kind == HopKind.BROADCAST, _count_pieces(header, hop.transfer))
    ]
    return sorted(sends, key=lambda send: send.message.time_s)


class ModelRelay:
    """One satellite's inbound and outbound streams of the broadcast."""

    def __init__(
        self,
        tag: Tag,
        header: RoundHeader,
        satellite: int,
        hops: list[Hop],
        is_trainer: bool,
        share_array: Callable[[str, list[ByteArray]], ByteArray],
    ) -> None:
        self._share_array = share_array
        self._tag, self._header, self._is_trainer = tag, header, is_trainer
        hops = [hop for hop in hops if hop.carries_broadcast]
        self.inbound = {hop.transfer: hop for hop in hops if hop.target == satellite}
        """The streams that have not ended."""
        self._piece_counts = dict.fromkeys(self.inbound, 0)
        self._outbound: dict[int, list[Hop]] = defaultdict(list)
        for hop in hops:
            if hop.source == satellite:
                self._outbound[hop.transfer].append(hop)
        stripes = self.inbound.keys() - self._outbound.keys() - {WHOLE_MODEL}
        self._is_hub = bool(stripes)
        kept_streams = sorted(stripes) or [WHOLE_MODEL] * is_trainer
        self._pieces: dict[int, list[ByteArray]] = {stream: [] for stream in kept_streams}
        self.broadcast: ByteArray | None = None
        """A trainer's copy, once all of it has arrived."""

    def receive_first_piece(self, data: ByteArray) -> Iterator[Send]:
        """Take the piece of the PlanMessage, which was forwarded with the plan."""
        return self._add_piece(WHOLE_MODEL, data)

    def receive_chunk(self, chunk: ModelChunk) -> Iterator[Send]:
        stream = chunk.transfer
        if stream not in self.inbound or chunk.index < self._piece_counts[stream]:
            return
        if chunk.data is None or chunk.index > self._piece_counts[stream]:
            yield from self._abort_stream(stream)
            return
        for hop in self._outbound[stream]:
            yield _build_send(self._tag, self._header, hop, chunk.index, chunk.data)
        yield from self._add_piece(stream, chunk.data)

    def abort_streams(self, source: int) -> Iterator[Send]:
        """End the streams from the node source."""
        for stream in [stream for stream, hop in self.inbound.items() if hop.source == source]:
            yield from self._abort_stream(stream)

    def _abort_stream(self, stream: int) -> Iterator[Send]:
        """End an inbound stream, and the outbound streams that depend on it."""
        del self.inbound[stream]
        for hop in self._outbound.pop(stream, ()):
            yield _build_send(self._tag, self._header, hop, self._piece_counts[stream], None)
        if stream in self._pieces:
            self._pieces = {}
            for hop in self._outbound.pop(WHOLE_MODEL, ()):
                yield _build_send(self._tag, self._header, hop, 0, None)

    def _add_piece(self, stream: int, data: ByteArray) -> Iterator[Send]:
        self._piece_counts[stream] += 1
        if self._piece_counts[stream] == _count_pieces(self._header, stream):
            del self.inbound[stream]
        if stream not in self._pieces:
            return
        name = f"piece{len(self._pieces[stream])}_{stream}"
        self._pieces[stream].append(self._share_array(name, [data]))
        if self.inbound.keys().isdisjoint(self._pieces):
            broadcast = self._share_array(
                "broadcast", [piece for stripe in self._pieces.values() for piece in stripe]
            )
            self._pieces, self.broadcast = {}, broadcast if self._is_trainer else None
            if self._is_hub:
                hops = self._outbound.pop(WHOLE_MODEL, [])
                yield from send_broadcast(self._tag, self._header, broadcast, hops)
