"""Lossless compression of the arrays in log entries, one column at a time.

A column is a sequence of 64-bit integers, and a float stands for its bits. It is stored as a
_Method byte and that method's data. All columns of an array form one zlib stream, in which each
byte plane has its own Huffman code. journal/sparse-plans.md has the measurements.
"""

import struct
import zlib
from collections.abc import Iterator
from enum import IntEnum
from io import BytesIO
from typing import Any

import numpy as np
from numpy.typing import NDArray

from orbital_rebalancer.base.arrays import IntArray

_PLANES_HEADER = struct.Struct("<qB")
_COUNT = struct.Struct("<I")
_MAX_VALUE_BYTES = 32
"""Bounds a column's decompressed size per value. The worst method needs 17."""
_MAX_HEADER_BYTES = 256


class _Method(IntEnum):
    PLANES = 0  # a base, a width, and that many byte planes of the zigzag-coded offsets
    SPARSE = 1  # a count, the indices of the nonzero values, and those values
    DICTIONARY = 2  # a count, the distinct values, and each value's index among them
    ROW_DELTA = 3  # the differences from the previous row
    COLUMN_DELTA = 4  # the differences from the previous column


def _center_values(values: IntArray) -> tuple[int, NDArray[np.uint64]]:
    """Return the median and the zigzag-coded offsets from it."""
    base = int(np.partition(values, len(values) // 2)[len(values) // 2])
    offsets = values - base
    return base, (offsets << 1 ^ offsets >> 63).view(np.uint64)


def _estimate_bits(values: IntArray) -> int:
    return int(np.frexp(_center_values(values[:: len(values) // 64 + 1])[1])[1].sum())


def _pack_planes(values: IntArray) -> Iterator[bytes]:
    base, offsets = _center_values(values)
    width = (int(offsets.max()).bit_length() + 7) // 8
    yield bytes([_Method.PLANES]) + _PLANES_HEADER.pack(base, width)
    planes = offsets.astype("<u8", copy=False).view(np.uint8).reshape(-1, 8).T
    yield from (plane.tobytes() for plane in planes[:width])


def _pack_deltas(values: IntArray) -> Iterator[bytes]:
    yield bytes([_Method.ROW_DELTA])
    yield from _pack_planes(np.diff(values, prepend=0))


def _pack_column(values: IntArray, previous: IntArray | None) -> Iterator[bytes]:
    if 0 < (count := np.count_nonzero(values)) < len(values) // 4:
        yield bytes([_Method.SPARSE]) + _COUNT.pack(count)
        yield from _pack_deltas(indices := values.nonzero()[0])
        yield from _pack_planes(values[indices])
        return
    if (values == values[0]).all():
        yield bytes([_Method.PLANES]) + _PLANES_HEADER.pack(values[0], 0)
        return
    residuals = {b"": values, bytes([_Method.ROW_DELTA]): np.diff(values, prepend=0)}
    if previous is not None:
        residuals[bytes([_Method.COLUMN_DELTA])] = values - previous
    prefix, values = min(residuals.items(), key=lambda item: _estimate_bits(item[1]))
    yield prefix
    distinct, indices = np.unique(values, return_inverse=True)
    if int(distinct[-1]) - int(distinct[0]) >= 2**16 and len(distinct) < 0.75 * len(values):
        yield bytes([_Method.DICTIONARY]) + _COUNT.pack(len(distinct))
        yield from _pack_deltas(distinct)
        values = indices
    yield from _pack_planes(values)


def _unpack_column(stream: BytesIO, row_count: int, previous: IntArray | None) -> IntArray:
    method = _Method(stream.read(1)[0])
    if method == _Method.PLANES:
        base, width = _PLANES_HEADER.unpack(stream.read(_PLANES_HEADER.size))
        planes = np.zeros((row_count, 8), np.uint8)
        data = stream.read(width * row_count)
        planes.T[:width] = np.frombuffer(data, np.uint8).reshape(width, row_count)
        offsets = planes.view("<u8")[:, 0]
        return (offsets >> 1 ^ -(offsets & 1)).view(np.int64) + base  # type: ignore[no-any-return]
    if method == _Method.ROW_DELTA:
        return _unpack_column(stream, row_count, None).cumsum()
    if method == _Method.COLUMN_DELTA:
        if previous is None:
            raise ValueError("a COLUMN_DELTA column has no previous column")
        return _unpack_column(stream, row_count, None) + previous
    if (count := _COUNT.unpack(stream.read(_COUNT.size))[0]) > row_count:
        raise ValueError(f"a {method.name} column of {row_count} rows lists {count} values")
    listed = _unpack_column(stream, count, None)
    if method == _Method.DICTIONARY:
        return listed[_unpack_column(stream, row_count, None)]
    values = np.zeros(row_count, np.int64)
    values[listed] = _unpack_column(stream, count, None)
    return values


def _list_columns(array: NDArray[Any]) -> list[NDArray[Any]]:
    """Return integer views of the fields of array, which is contiguous."""
    rows = array.reshape(-1)
    columns = [rows[name] for name in rows.dtype.names] if rows.dtype.names else [rows]
    return [
        column.view(f"<i{column.itemsize}") if column.dtype.kind == "f" else column
        for column in columns
    ]


def pack_array(array: NDArray[Any]) -> bytes:
    """Return the elements of array, which is not empty, without its type and shape."""
    compressor, parts, previous = zlib.compressobj(strategy=zlib.Z_RLE), [], None
    for column in _list_columns(np.ascontiguousarray(array)):
        values = column.astype(np.int64)
        for data in _pack_column(values, previous):
            parts.append(compressor.compress(data))
            if len(data) > _MAX_HEADER_BYTES:
                parts.append(compressor.flush(zlib.Z_BLOCK))
        previous = values
    return b"".join((*parts, compressor.flush()))


def unpack_array(data: memoryview, dtype: np.dtype[Any], shape: tuple[int, ...]) -> NDArray[Any]:
    """Invert pack_array. Malformed data raises IndexError, ValueError or a zlib or struct error."""
    array, previous = np.empty(shape, dtype), None
    columns, decompressor = _list_columns(array), zlib.decompressobj()
    max_byte_count = len(columns) * (_MAX_HEADER_BYTES + _MAX_VALUE_BYTES * array.size)
    stream = BytesIO(decompressor.decompress(data, max_byte_count))
    for column in columns:
        column[:] = previous = _unpack_column(stream, array.size, previous)
    if stream.read(1) or not decompressor.eof:
        raise ValueError(f"the packed data does not end after the elements of shape {shape}")
    return array
