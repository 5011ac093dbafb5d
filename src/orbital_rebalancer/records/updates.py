"""A model update, or the exact sum of several, as it crosses a link."""

import msgspec

from orbital_rebalancer.base.arrays import ByteArray, FloatArray, IntArray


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


class WeightedSum(PackedUpdate, frozen=True):
    """The exact sum of FedBuff's buffer. The server's step applies terms with their weights."""

    terms: tuple[PackedUpdate, ...]
    weights: FloatArray
