"""Cuts a PackedUpdate into pieces that can be added one by one, and joins them again."""

from collections.abc import Sequence

import numpy as np

from orbital_rebalancer.base.arrays import ByteArray
from orbital_rebalancer.records.updates import PackedUpdate
from orbital_rebalancer.training.codecs.packing import compute_sum_width


def _view_planes(update: PackedUpdate) -> tuple[ByteArray, ByteArray]:
    """Return the byte planes and the bit planes, one row each."""
    width, count = compute_sum_width(update.value_bits, update.term_count), update.value_count
    byte_planes, bit_planes = np.split(update.packed, [width // 8 * count])
    return byte_planes.reshape(width // 8, count), bit_planes.reshape(width % 8, -(-count // 8))


def slice_update(update: PackedUpdate, index: int, piece_count: int) -> PackedUpdate:
    """Return piece index of piece_count. Its values start at a multiple of 8."""
    if piece_count == 1:
        return update

    def get_bounds(length: int) -> slice:
        return slice(index * length // piece_count, (index + 1) * length // piece_count)

    byte_planes, bit_planes = _view_planes(update)
    groups = get_bounds(bit_planes.shape[1])
    values = range(update.value_count)[8 * groups.start : 8 * groups.stop]
    planes = byte_planes[:, values.start : values.stop], bit_planes[:, groups]
    exact, packed = update.exact[get_bounds(len(update.exact))], np.concatenate(planes, axis=None)
    return PackedUpdate(update.term_count, exact, len(values), update.value_bits, packed)


def join_update(pieces: Sequence[PackedUpdate]) -> PackedUpdate:
    """Undo slice_update."""
    first = pieces[0]
    if len(pieces) == 1:
        return first
    planes = [np.hstack(parts) for parts in zip(*map(_view_planes, pieces), strict=True)]
    return PackedUpdate(
        first.term_count,
        np.concatenate([piece.exact for piece in pieces]),
        sum(piece.value_count for piece in pieces),
        first.value_bits,
        np.concatenate(planes, axis=None),
    )
