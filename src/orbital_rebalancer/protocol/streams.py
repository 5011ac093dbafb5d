"""Cutting a transfer into chunks, and their timing on a hop."""

from collections.abc import Iterable, Iterator
from typing import NamedTuple

from orbital_rebalancer.base.arrays import ByteArray, Ranges
from orbital_rebalancer.protocol.effects import Send
from orbital_rebalancer.protocol.messages import Tag, TileChunk
from orbital_rebalancer.protocol.plan_parts import Hop
from orbital_rebalancer.records.arrays import HopKind

CHUNK_TILE_COUNT = 64
"""An interrupted transfer keeps its complete chunks."""


class ChunkPlan(NamedTuple):
    """A chunk that has not been read yet."""

    start_s: float
    hop: Hop
    offset: int
    first_id: int
    stop_id: int
    is_last: bool


def get_tile_time_s(hop: Hop, tile_bits: float, tile_count: int) -> float:
    """Return the time at which hop has carried tile_count tiles."""
    share = tile_count * tile_bits / hop.bits
    return min(hop.start_s + (hop.end_s - hop.start_s) * share, hop.end_s)


def split_transfer(hop: Hop, ranges: Ranges, tile_bits: float) -> Iterator[ChunkPlan]:
    """Yield the chunks that carry ranges over a transfer's first hop."""
    offset = 0
    for first, stop in ranges:
        for first_id in range(first, stop, CHUNK_TILE_COUNT):
            stop_id = min(first_id + CHUNK_TILE_COUNT, stop)
            start_s = get_tile_time_s(hop, tile_bits, offset)
            yield ChunkPlan(start_s, hop, offset, first_id, stop_id, stop_id == ranges[-1][1])
            offset += stop_id - first_id


def group_shipments(rows: Iterable[tuple[int, int, int]]) -> dict[int, Ranges]:
    """Return the ranges of each transfer in (transfer, first, stop) rows."""
    ranges: dict[int, Ranges] = {}
    for transfer, first, stop in rows:
        ranges.setdefault(transfer, []).append((first, stop))
    return ranges


def send_chunk(
    tag: Tag,
    hop: Hop,
    tile_bits: float,
    offset: int,
    first_id: int,
    records: ByteArray,
    is_last: bool,
) -> Send:
    """Send records in their share of hop's interval."""
    start_s = get_tile_time_s(hop, tile_bits, offset)
    end_s = get_tile_time_s(hop, tile_bits, offset + len(records))
    chunk = TileChunk(tag, hop.source, end_s, hop.transfer, offset, first_id, records, is_last)
    return Send(hop.target, chunk, HopKind.TILES, start_s, len(records) * tile_bits)


def decline_stream(tag: Tag, hop: Hop, tile_bits: float, offset: int) -> Send:
    """End the stream on hop after offset tiles."""
    time_s = get_tile_time_s(hop, tile_bits, offset)
    chunk = TileChunk(tag, hop.source, time_s, hop.transfer, offset, 0, None, True)
    return Send(hop.target, chunk, HopKind.TILES, time_s, 0.0)
