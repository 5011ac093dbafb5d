"""The target's side of transfers: reassembling tiles, and receipts for what is durable."""

from collections import defaultdict

import numpy as np
from msgspec.structs import replace

from orbital_rebalancer.base.arrays import Ranges
from orbital_rebalancer.base.ranges import (
    RangeSequence,
    clip_ranges,
    count_tiles,
    exclude_ranges,
    merge_ranges,
    subtract_ranges,
)
from orbital_rebalancer.protocol.effects import Effects, StageTiles
from orbital_rebalancer.protocol.satellite.tile_stream import slice_fragments
from orbital_rebalancer.records.arrays import FRAGMENT_COUNT, MAX_RECEIPT_COUNT
from orbital_rebalancer.records.store import Fragments, TransferBuffer

StreamKey = tuple[int, int]
"""The epoch of the plan that reserved a span, and the span's row in that plan."""
ReceiptRequests = list[tuple[int, int, int]]
"""RECEIPT_REQUEST rows."""


def drop_settled(buffer: TransferBuffer, requests: ReceiptRequests) -> TransferBuffer:
    """Return buffer without the tiles that the RECEIPT_REQUEST rows no longer ask for."""
    if not (buffer.received or buffer.partial_tiles):
        return buffer
    settled_counts = {key: first // FRAGMENT_COUNT for key, first, _ in requests}
    received = []
    for transfer_id, offset, first, stop in buffer.received:
        if transfer_id in settled_counts:
            skipped_count = max(settled_counts[transfer_id] - offset, 0)
            if first + skipped_count < stop:
                received.append((transfer_id, offset + skipped_count, first + skipped_count, stop))
    partial_tiles = [tile for tile in buffer.partial_tiles if tile.transfer_id in settled_counts]
    return replace(buffer, received=received, partial_tiles=partial_tiles)


def list_receipts(
    buffer: TransferBuffer, requests: ReceiptRequests, held: RangeSequence
) -> tuple[list[tuple[int, int, int]], Ranges]:
    """Return NodeReport.receipts for requests, and the whole tiles that they may cover."""
    if not requests:
        return [], []
    bounds = {transfer_id: (first, stop) for transfer_id, first, stop in requests}
    fragments: dict[int, Ranges] = defaultdict(list)
    tiles = []
    for tile in buffer.partial_tiles:
        first = _get_tile_offset(tile) * FRAGMENT_COUNT
        fragments[tile.transfer_id].append((first, first + tile.stop - tile.first))
    for transfer_id, offset, first, stop in buffer.received:
        shift = first - offset
        for low, high in clip_ranges(held, first, stop) if transfer_id in bounds else ():
            fragments[transfer_id].append(
                ((low - shift) * FRAGMENT_COUNT, (high - shift) * FRAGMENT_COUNT)
            )
            first_id, stop_id = (bound // FRAGMENT_COUNT + shift for bound in bounds[transfer_id])
            tiles += clip_ranges([(low, high)], first_id, stop_id)
    receipts = []
    for transfer_id, (first, stop) in bounds.items():
        ranges = clip_ranges(merge_ranges(fragments[transfer_id]), first, stop)
        ranges.sort(key=lambda bounds: bounds[0] - bounds[1])
        receipts += [
            (transfer_id, *bounds) for bounds in ranges[:MAX_RECEIPT_COUNT] if first < stop
        ]
    return receipts, merge_ranges(tiles)


def _get_tile_offset(fragments: Fragments) -> int:
    """Return the position in its transfer of the tile that fragments begin.

    Only the span that opens a transfer begins tiles, so its offsets are those of the transfer.
    """
    return fragments.offset // FRAGMENT_COUNT


class TileInbox:
    """Adds arriving fragments to a TransferBuffer. Tolerates duplicates and gaps."""

    def __init__(
        self, buffer: TransferBuffer, epoch: int, record_byte_count: int, max_tile_count: float
    ) -> None:
        self._max_tile_count = max_tile_count
        self.received = set(buffer.received)
        self.partial_tiles = {tile.transfer_id: tile for tile in buffer.partial_tiles}
        self._epoch, self._record_byte_count = epoch, record_byte_count
        self.added = list(buffer.added) if buffer.epoch == epoch else []
        self._earlier_tiles: RangeSequence = []
        self._quotas: dict[StreamKey, float] = {}

    def allocate_storage(self, held: RangeSequence, fragment_counts: dict[StreamKey, int]) -> None:
        """Divide the free storage among the streams, so that their order of arrival is irrelevant.

        No leader knows every copy that a satellite keeps, so a plan may exceed the storage. The
        newest streams go first, since only the last span of a tile completes it.
        """
        self._earlier_tiles = exclude_ranges(held, self.added)
        free_count = max(self._max_tile_count - count_tiles(self._earlier_tiles), 0)
        for key, fragment_count in sorted(fragment_counts.items(), reverse=True):
            self._quotas[key] = min(-(-fragment_count // FRAGMENT_COUNT), free_count)
            free_count -= self._quotas[key]

    def add_fragments(self, key: StreamKey, fragments: Fragments, time_s: float) -> Effects[None]:
        """Stage the tiles that fragments complete, and keep the start of the next one."""
        transfer_id, size = fragments.transfer_id, self._record_byte_count
        head = self.partial_tiles.get(transfer_id)
        if head is not None and head.first <= fragments.first <= head.stop:
            if fragments.stop <= head.stop:
                return
            tail = slice_fragments(fragments, head.stop, fragments.stop, size)
            fragments = replace(head, stop=tail.stop, data=np.concatenate((head.data, tail.data)))
            del self.partial_tiles[transfer_id]
        first_id, stop_id = -(-fragments.first // FRAGMENT_COUNT), fragments.stop // FRAGMENT_COUNT
        boundary = stop_id * FRAGMENT_COUNT
        new_tiles = subtract_ranges([(first_id, stop_id)], self._earlier_tiles)
        if first_id < stop_id and count_tiles(new_tiles) <= self._quotas[key]:
            self._quotas[key] -= count_tiles(new_tiles)
            tiles = slice_fragments(fragments, first_id * FRAGMENT_COUNT, boundary, size)
            records = tiles.data.reshape(-1, size)
            if (yield StageTiles(self._epoch, first_id, records, time_s, self._max_tile_count)):
                self.received.add((transfer_id, _get_tile_offset(tiles), first_id, stop_id))
                self.added += new_tiles
        if fragments.first <= boundary < fragments.stop:
            tail = slice_fragments(fragments, boundary, fragments.stop, size)
            self.partial_tiles[transfer_id] = replace(tail, data=tail.data.copy())
