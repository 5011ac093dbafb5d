"""Cutting a span into chunks, and their timing on a hop.

Fragment k of a tile has the address tile_id * FRAGMENT_COUNT + k, and an equal share of its record.
"""

from collections import defaultdict
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from orbital_rebalancer.base.arrays import ByteArray, Ranges, RecordArray
from orbital_rebalancer.base.ranges import clip_ranges
from orbital_rebalancer.protocol.effects import Send
from orbital_rebalancer.protocol.messages import Tag, TileChunk
from orbital_rebalancer.protocol.plan_parts import Hop
from orbital_rebalancer.records.arrays import FRAGMENT_COUNT, HopKind
from orbital_rebalancer.records.store import Fragments

CHUNK_TILE_COUNT = 64
"""An interrupted transfer keeps its complete chunks."""

ALL_TRANSFERS = -1
"""As TileChunk.transfer, ends every stream of a plan on the link."""

_NO_DATA = np.zeros(0, np.uint8)


class TileStream(NamedTuple):
    """A TILES hop of the plan of plan_epoch. Offsets count the fragments on the hop."""

    plan_epoch: int
    hop: Hop
    fragment_count: int

    @classmethod
    def from_hop(cls, plan_epoch: int, hop: Hop, tile_bits: float) -> "TileStream":
        return cls(plan_epoch, hop, round(hop.bits / tile_bits * FRAGMENT_COUNT))

    def get_offset(self, time_s: float) -> int:
        """Return the number of fragments that have left by time_s."""
        share = (time_s - self.hop.start_s) / (self.hop.end_s - self.hop.start_s)
        return int(min(max(share, 0.0), 1.0) * self.fragment_count)

    def get_time_s(self, offset: int) -> float:
        """Return the time at which offset fragments have left."""
        hop, share = self.hop, offset / self.fragment_count
        return min(hop.start_s + (hop.end_s - hop.start_s) * share, hop.end_s)

    def send_fragments(self, tag: Tag, fragments: Fragments) -> Send:
        """Send fragments in their share of the hop's interval."""
        hop, end_s = self.hop, self.get_time_s(fragments.stop_offset)
        chunk = TileChunk(tag, hop.source, end_s, self.plan_epoch, hop.transfer, fragments)
        bits = hop.bits * (fragments.stop - fragments.first) / self.fragment_count
        start_s = self.get_time_s(fragments.offset)
        return Send(hop.target, chunk, HopKind.TILES, start_s, bits, hop.contact)

    def send_end(self, tag: Tag, time_s: float) -> Send:
        """End the stream for this execution, which stands in for the receiver's timeout."""
        return send_stream_end(
            tag, self.hop.source, self.hop.target, self.plan_epoch, self.hop.transfer, time_s
        )


def send_stream_end(
    tag: Tag, source: int, target: int, plan_epoch: int, transfer: int, time_s: float
) -> Send:
    """Tell target that nothing more of transfer arrives under tag."""
    chunk = TileChunk(tag, source, time_s, plan_epoch, transfer, None)
    return Send(target, chunk, HopKind.TILES, time_s, 0.0)


def group_dispatches(dispatches: RecordArray) -> dict[int, list[tuple[int, int, int]]]:
    """Return the (transfer_id, first, stop) of DISPATCH rows by their row in the plan."""
    groups = defaultdict(list)
    for transfer, transfer_id, first, stop in dispatches.tolist():
        groups[transfer].append((transfer_id, first, stop))
    return groups


def split_span(dispatches: list[tuple[int, int, int]], offsets: Ranges) -> Iterator[Fragments]:
    """Yield, without their data, the chunks of a span that lie inside offsets."""
    offset, step = 0, CHUNK_TILE_COUNT * FRAGMENT_COUNT
    for transfer_id, first, stop in dispatches:
        shift = first - offset
        for start in range(offset, stop - shift, step):
            for low, high in clip_ranges(offsets, start, min(start + step, stop - shift)):
                yield Fragments(transfer_id, low, low + shift, high + shift, _NO_DATA)
        offset = stop - shift


def get_tile_range(fragments: Fragments) -> tuple[int, int]:
    """Return the ids [first, stop) of the tiles that fragments belong to."""
    return fragments.first // FRAGMENT_COUNT, -(-fragments.stop // FRAGMENT_COUNT)


def slice_fragments(
    fragments: Fragments, first: int, stop: int, record_byte_count: int
) -> Fragments:
    """Return the fragments with the addresses [first, stop)."""
    base, low, high = (
        address * record_byte_count // FRAGMENT_COUNT for address in (fragments.first, first, stop)
    )
    offset, data = fragments.offset + first - fragments.first, fragments.data
    return Fragments(fragments.transfer_id, offset, first, stop, data[low - base : high - base])


def fill_fragments(fragments: Fragments, records: ByteArray) -> Fragments:
    """Return fragments with their bytes of records, which hold get_tile_range(fragments)."""
    first, stop = (tile_id * FRAGMENT_COUNT for tile_id in get_tile_range(fragments))
    offset = fragments.offset + first - fragments.first
    tiles = Fragments(fragments.transfer_id, offset, first, stop, records.reshape(-1))
    return slice_fragments(tiles, fragments.first, fragments.stop, records.shape[1])
