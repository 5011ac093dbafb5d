"""A model update, or the exact sum of several, as it crosses a link."""

from collections.abc import Sequence

import msgspec
import numpy as np

from orbital_rebalancer.base.arrays import ByteArray, FloatArray, IntArray

SLICE_ALIGNMENT = 8
"""The size of an element of PackedUpdate.exact."""


class PackedUpdate(msgspec.Struct, frozen=True, array_like=True):
    """One integer vector: the elements of exact, and then value_count unsigned values.

    Each value has width = value_bits + ceil(log2(term_count)) bits. packed stores them in planes,
    least significant first: width // 8 planes of one byte a value, and then width % 8 planes of
    one bit a value, each in the format of numpy.packbits.

    The checksum is sum(vector[i] * (splitmix64(i) | 1)) modulo 2^64.
    """

    term_count: int
    """How many satellites' updates were added."""
    exact: IntArray
    value_count: int
    value_bits: int
    packed: ByteArray

    @property
    def nbytes(self) -> int:
        return self.exact.nbytes + self.packed.nbytes


def slice_bytes(update: PackedUpdate, first_byte: int, stop_byte: int | None) -> PackedUpdate:
    """Return a range of the bytes of exact and packed, between multiples of SLICE_ALIGNMENT."""
    bounds = first_byte, update.nbytes if stop_byte is None else stop_byte
    exact = update.exact[slice(*(bound // SLICE_ALIGNMENT for bound in bounds))]
    packed = update.packed[slice(*(max(bound - update.exact.nbytes, 0) for bound in bounds))]
    return msgspec.structs.replace(update, exact=exact, packed=packed)


def join_slices(slices: Sequence[PackedUpdate]) -> PackedUpdate:
    """Undo slice_bytes."""
    exact = np.concatenate([item.exact for item in slices])
    packed = np.concatenate([item.packed for item in slices])
    return msgspec.structs.replace(slices[0], exact=exact, packed=packed)


class WeightedSum(PackedUpdate, frozen=True):
    """The exact sum of FedBuff's buffer. The server's step applies terms with their weights."""

    terms: tuple[PackedUpdate, ...]
    weights: FloatArray
