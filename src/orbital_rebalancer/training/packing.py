"""Bit packing, exact addition and the linear checksum of updates (see PackedUpdate).

Integer sums are exact, so the aggregate does not depend on the shape of the aggregation forest or
on arrival order. The checksum of a sum is the sum of the checksums modulo 2^64. Everything works
on chunks, so that no operation expands a large update in memory.
"""

from collections.abc import Iterator, Sequence
from functools import reduce
from typing import Any, TypeAlias

import numpy as np
from numpy.typing import NDArray

from orbital_rebalancer.base.arrays import ByteArray
from orbital_rebalancer.records.tiles import compute_splitmix64
from orbital_rebalancer.records.updates import PackedUpdate

UnsignedArray: TypeAlias = NDArray[np.unsignedinteger[Any]]

CHUNK_LENGTH = 2**16
"""A multiple of 8, so that a chunk starts on a byte in every plane."""
PLANE_CHUNK_LENGTH = 2**18
"""For operations on bytes and bits, whose temporary arrays are smaller."""

_stored_keys: NDArray[np.uint64] = np.empty(0, np.uint64)


def count_packed_bytes(value_count: int, width: int) -> int:
    return width // 8 * value_count + width % 8 * -(-value_count // 8)


def get_unsigned_type(width: int) -> np.dtype[Any]:
    """Return the smallest type that holds width bits."""
    return np.min_scalar_type(2**width - 1)


class PackedValues:
    """A view of packed as value_count unsigned values of width bits."""

    def __init__(self, value_count: int, width: int, packed: ByteArray | None = None) -> None:
        if packed is None:
            packed = np.empty(count_packed_bytes(value_count, width), np.uint8)
        self.packed = packed
        self.dtype = get_unsigned_type(width)
        self._value_count, self._width = value_count, width
        boundary = width // 8 * value_count
        self._byte_planes = packed[:boundary].reshape(width // 8, value_count)
        self._bit_planes = packed[boundary:].reshape(width % 8, -(-value_count // 8))

    def iterate_chunks(self, length: int = CHUNK_LENGTH) -> Iterator[slice]:
        for start in range(0, self._value_count, length):
            yield slice(start, min(start + length, self._value_count))

    def read_chunk(self, chunk: slice) -> UnsignedArray:
        *indices, top_index = range(-(-self._width // 8))
        values: UnsignedArray = self._read_byte(top_index, chunk).astype(self.dtype)
        for index in reversed(indices):
            values *= 256
            values |= self._byte_planes[index, chunk]
        return values

    def write_chunk(self, chunk: slice, values: UnsignedArray) -> None:
        for index, plane in enumerate(self._byte_planes):
            plane[chunk] = values >> 8 * index if index else values
        if len(self._bit_planes):
            top_bytes = (values >> 8 * len(self._byte_planes)).astype(np.uint8)
            for index, plane in enumerate(self._view_bits(chunk)):
                plane[:] = np.packbits(top_bytes & 1 << index)

    def write_sum(self, chunk: slice, first: "PackedValues", second: "PackedValues") -> None:
        """Add plane by plane with a ripple carry. Neither term may be wider than the sum."""
        carry = np.zeros(chunk.stop - chunk.start, bool)
        for index, total in enumerate(self._byte_planes[:, chunk]):
            addend = first._read_byte(index, chunk)
            partial_total = addend + second._read_byte(index, chunk)
            np.add(partial_total, carry.view(np.uint8), out=total)
            carry = (partial_total < addend) | (total < partial_total)
        top_planes = [
            term._view_bits(chunk)
            for term in (first, second)
            if len(term._byte_planes) == len(self._byte_planes)
        ]
        carry_bits = np.packbits(carry)
        for index, total in enumerate(self._view_bits(chunk)):
            total[:], carry_bits = carry_bits, np.zeros_like(carry_bits)
            for addend in (planes[index] for planes in top_planes if index < len(planes)):
                carry_bits |= total & addend
                total ^= addend

    def _view_bits(self, chunk: slice) -> ByteArray:
        return self._bit_planes[:, chunk.start // 8 : -(-chunk.stop // 8)]

    def _read_byte(self, index: int, chunk: slice) -> ByteArray:
        """Return byte index of each value, counted from the least significant one."""
        if index < len(self._byte_planes):
            return self._byte_planes[index, chunk]
        count, planes = chunk.stop - chunk.start, self._view_bits(chunk)
        if 8 * index >= self._width:
            return np.zeros(count, np.uint8)
        top_bytes = np.unpackbits(planes[-1], count=count)
        for plane in planes[-2::-1]:
            top_bytes += top_bytes
            top_bytes += np.unpackbits(plane, count=count)
        return top_bytes


def pack_values(values: UnsignedArray, width: int) -> ByteArray:
    """Pack values, which must be below 2^width."""
    target = PackedValues(len(values), width)
    for chunk in target.iterate_chunks(PLANE_CHUNK_LENGTH):
        target.write_chunk(chunk, values[chunk])
    return target.packed


def unpack_values(packed: ByteArray, value_count: int, width: int) -> UnsignedArray:
    source = PackedValues(value_count, width, packed)
    values = np.empty(value_count, source.dtype)
    for chunk in source.iterate_chunks():
        values[chunk] = source.read_chunk(chunk)
    return values


def compute_sum_width(value_bits: int, term_count: int) -> int:
    """Return value_bits + ceil(log2(term_count))."""
    return value_bits + (term_count - 1).bit_length()


def _view_values(update: PackedUpdate) -> PackedValues:
    width = compute_sum_width(update.value_bits, update.term_count)
    return PackedValues(update.value_count, width, update.packed)


def add_updates(updates: Sequence[PackedUpdate]) -> PackedUpdate:
    """Return the exact sum of one or more updates of the same round."""
    formats = {(len(update.exact), update.value_count, update.value_bits) for update in updates}
    if len(formats) > 1:
        raise ValueError(f"updates differ in (len(exact), value_count, value_bits): {formats}")
    return reduce(_add_pair, updates)


def _add_pair(first: PackedUpdate, second: PackedUpdate) -> PackedUpdate:
    term_count, exact = first.term_count + second.term_count, first.exact + second.exact
    target = PackedValues(first.value_count, compute_sum_width(first.value_bits, term_count))
    terms = _view_values(first), _view_values(second)
    for chunk in target.iterate_chunks(PLANE_CHUNK_LENGTH):
        target.write_sum(chunk, *terms)
    return PackedUpdate(term_count, exact, first.value_count, first.value_bits, target.packed)


def compute_checksum(update: PackedUpdate) -> int:
    """Return sum(vector[i] * key[i]) modulo 2^64, with key[i] = splitmix64(i) | 1.

    An odd key is invertible modulo 2^64, so any change to a single element changes the checksum.
    """
    checksum = 0
    for start in range(0, len(update.exact), CHUNK_LENGTH):
        part = update.exact[start : start + CHUNK_LENGTH].view(np.uint64)
        checksum += int(np.dot(part, _get_keys(start, len(part))))
    source = _view_values(update)
    for chunk in source.iterate_chunks():
        values = source.read_chunk(chunk)
        checksum += int(np.dot(values, _get_keys(len(update.exact) + chunk.start, len(values))))
    return checksum % 2**64


def _get_keys(start: int, count: int) -> NDArray[np.uint64]:
    keys = _stored_keys[start : start + count]
    return keys if len(keys) == count else _compute_keys(start, count)


def precompute_keys(count: int) -> None:
    """Store the first checksum keys. Call this before forking, so that processes share them."""
    global _stored_keys
    if count > len(_stored_keys):
        _stored_keys = _compute_keys(0, count)


def _compute_keys(start: int, count: int) -> NDArray[np.uint64]:
    return compute_splitmix64(np.arange(start, start + count, dtype=np.uint64)) | np.uint64(1)
