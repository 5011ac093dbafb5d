"""Bit packing, exact addition and the linear checksum of updates (see PackedUpdate).

Integer sums are exact, so the aggregate does not depend on the shape of the aggregation forest or
on arrival order. The checksum of a sum is the sum of the checksums modulo 2^64. Everything works
on chunks, so that no operation expands a large update in memory.
"""

from collections.abc import Sequence
from functools import cache, reduce
from typing import Any, NamedTuple, TypeAlias

import numpy as np
from numpy.typing import NDArray

from orbital_rebalancer.base.arrays import ByteArray, IntArray
from orbital_rebalancer.records.tiles import compute_splitmix64
from orbital_rebalancer.records.updates import PackedUpdate

UnsignedArray: TypeAlias = NDArray[np.unsignedinteger[Any]]

CHUNK_LENGTH = 2**16
"""A multiple of 8, so that a chunk starts on a byte in every plane."""
PLANE_CHUNK_LENGTH = 2**18
"""For operations on bytes and bits, whose temporary arrays are smaller."""

_BIT_MASKS = [(1 << np.arange(count, dtype=np.uint8))[:, None] for count in range(8)]
"""By the number of bit planes, a column that holds each plane's bit."""
_SHIFTS = [np.arange(count, dtype=np.uint64)[:, None] for count in range(8)]

_stored_keys: NDArray[np.uint64] = np.empty(0, np.uint64)

_Planes: TypeAlias = tuple[ByteArray, ByteArray]
"""The byte planes and the bit planes of packed values, one row each."""


class IntegerUpdate(NamedTuple):
    """One satellite's PackedUpdate before its values are packed."""

    exact: IntArray
    values: UnsignedArray
    value_bits: int

    def pack_values(self) -> PackedUpdate:
        packed = pack_values(self.values, self.value_bits)
        return PackedUpdate(1, self.exact, len(self.values), self.value_bits, packed)

    def compute_checksum(self) -> int:
        """Return the checksum of the result of pack_values."""
        return (_sum_products(self.exact, 0) + _sum_products(self.values, len(self.exact))) % 2**64


def count_packed_bytes(value_count: int, width: int) -> int:
    return width // 8 * value_count + width % 8 * -(-value_count // 8)


@cache
def get_unsigned_type(width: int) -> np.dtype[Any]:
    """Return the smallest type that holds width bits."""
    return np.min_scalar_type(2**width - 1)


def view_planes(packed: ByteArray, value_count: int, width: int) -> _Planes:
    byte_count, bit_count = divmod(width, 8)
    boundary = byte_count * value_count
    return (
        packed[:boundary].reshape(byte_count, value_count),
        packed[boundary:].reshape(bit_count, -(-value_count // 8)),
    )


def _split_planes(packed: ByteArray, value_count: int, width: int) -> list[_Planes]:
    """Return views of the planes of each PLANE_CHUNK_LENGTH values."""
    planes = byte_planes, bit_planes = view_planes(packed, value_count, width)
    if value_count <= PLANE_CHUNK_LENGTH:
        return [planes] if value_count else []
    return [
        (
            byte_planes[:, start : start + PLANE_CHUNK_LENGTH],
            bit_planes[:, start // 8 : (start + PLANE_CHUNK_LENGTH) // 8],
        )
        for start in range(0, value_count, PLANE_CHUNK_LENGTH)
    ]


def _list_bytes(planes: _Planes, max_count: int = 8) -> list[ByteArray]:
    """Return at most max_count bytes of each value, from the least significant one."""
    byte_planes, bit_planes = planes
    rows = [byte_planes[index] for index in range(len(byte_planes))]
    if len(bit_planes) and len(rows) < max_count:
        words = np.unpackbits(bit_planes, 1).view(np.uint64)  # No bit leaves its byte below.
        words <<= _SHIFTS[len(words)]
        rows.append(np.add.reduce(words).view(np.uint8)[: byte_planes.shape[1]])
    return rows


def _read_values(planes: _Planes, dtype: np.dtype[Any]) -> UnsignedArray:
    rows = _list_bytes(planes)
    values: UnsignedArray = rows.pop().astype(dtype)
    while rows:
        values <<= 8
        values |= rows.pop()
    return values


def pack_values(values: UnsignedArray, width: int) -> ByteArray:
    """Pack values, which must be below 2^width."""
    packed, start = np.empty(count_packed_bytes(len(values), width), np.uint8), 0
    for byte_planes, bit_planes in _split_planes(packed, len(values), width):
        remainders, start = values[start : start + PLANE_CHUNK_LENGTH], start + PLANE_CHUNK_LENGTH
        for index in range(width // 8):
            byte_planes[index] = remainders
            if 8 * index + 8 < width:
                remainders = remainders >> np.uint8(8)
        if width % 8:
            bit_planes[:] = np.packbits(remainders.astype(np.uint8) & _BIT_MASKS[width % 8], 1)
    return packed


def unpack_values(packed: ByteArray, value_count: int, width: int) -> UnsignedArray:
    """Return the values. The result is packed itself if width is 8."""
    if width == 8:
        return packed
    values, start = np.empty(value_count, get_unsigned_type(width)), 0
    for planes in _split_planes(packed, value_count, width):
        values[start : start + PLANE_CHUNK_LENGTH] = _read_values(planes, values.dtype)
        start += PLANE_CHUNK_LENGTH
    return values


def compute_sum_width(value_bits: int, term_count: int) -> int:
    """Return value_bits + ceil(log2(term_count))."""
    return value_bits + (term_count - 1).bit_length()


def _split_update(update: PackedUpdate) -> list[_Planes]:
    width = compute_sum_width(update.value_bits, update.term_count)
    return _split_planes(update.packed, update.value_count, width)


def add_updates(updates: Sequence[PackedUpdate]) -> PackedUpdate:
    """Return the exact sum of one or more updates of the same round."""
    if len(updates) == 1:
        return updates[0]
    formats = {(len(update.exact), update.value_count, update.value_bits) for update in updates}
    if len(formats) > 1:
        raise ValueError(f"updates differ in (len(exact), value_count, value_bits): {formats}")
    return reduce(_add_pair, updates)


def _add_pair(wide: PackedUpdate, narrow: PackedUpdate) -> PackedUpdate:
    if wide.term_count < narrow.term_count:
        wide, narrow = narrow, wide
    term_count, value_count = wide.term_count + narrow.term_count, wide.value_count
    width = compute_sum_width(wide.value_bits, term_count)
    packed = np.empty(count_packed_bytes(value_count, width), np.uint8)
    totals = _split_planes(packed, value_count, width)
    for chunks in zip(totals, _split_update(wide), _split_update(narrow), strict=True):
        _add_planes(*chunks)
    return PackedUpdate(term_count, wide.exact + narrow.exact, value_count, wide.value_bits, packed)


def _add_planes(total: _Planes, wide: _Planes, narrow: _Planes) -> None:
    """Add with a ripple carry. total is as wide as wide, or one bit wider."""
    total_bytes, total_bits = total
    byte_count, carry = len(total_bytes), None
    addends = _list_bytes(narrow, byte_count)
    for index, augend in enumerate(_list_bytes(wide, byte_count)):
        plane = total_bytes[index]
        if carry is None:
            carry = np.add(augend, addends[index], plane) < augend
        elif index >= len(narrow[0]):  # The addend is below 128, so it can absorb the carry.
            addend = carry.view(np.uint8)
            if index < len(addends):
                addend += addends[index]
            carry = np.add(augend, addend, plane) < augend
        else:
            partial_sum = augend + addends[index]
            carry = np.add(partial_sum, carry.view(np.uint8), plane) < partial_sum
            carry |= partial_sum < augend
    if not len(total_bits):
        return
    carry_bits = np.zeros(total_bits.shape[1], np.uint8) if carry is None else np.packbits(carry)
    wide_bits, narrow_bits = wide[1], narrow[1]
    narrow_count = len(narrow_bits) if len(narrow[0]) == byte_count else 0
    for index in range(len(wide_bits)):
        augend, plane = wide_bits[index], total_bits[index]
        np.bitwise_xor(augend, carry_bits, plane)
        carry_bits &= augend
        if index < narrow_count:
            carry_bits |= plane & narrow_bits[index]
            plane ^= narrow_bits[index]
    if len(total_bits) > len(wide_bits):
        total_bits[-1] = carry_bits


def compute_checksum(update: PackedUpdate) -> int:
    """Return sum(vector[i] * key[i]) modulo 2^64, with key[i] = splitmix64(i) | 1.

    An odd key is invertible modulo 2^64, so any change to a single element changes the checksum.
    """
    checksum, offset = _sum_products(update.exact, 0), len(update.exact)
    dtype = get_unsigned_type(compute_sum_width(update.value_bits, update.term_count))
    for planes in _split_update(update):
        checksum += _sum_products(_read_values(planes, dtype), offset)
        offset += PLANE_CHUNK_LENGTH
    return checksum % 2**64


def _sum_products(vector: IntArray | UnsignedArray, offset: int) -> int:
    """Return the share of the checksum of the elements in vector, which start at index offset."""
    checksum = 0
    for start in range(0, len(vector), CHUNK_LENGTH):
        part = vector[start : start + CHUNK_LENGTH].astype(np.uint64)
        checksum += int(part.dot(_get_keys(offset + start, len(part))))
    return checksum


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
