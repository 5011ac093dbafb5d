"""MessagePack encoding of records and messages.

An array is extension type 1: a type code (u8), a dimension count (u8), each dimension (u32) and
the little-endian data. In extension type 2, which only log entries use, columns.py has packed the
data. Only the element types in ARRAY_TYPES decode, so no input creates objects.
"""

import math
import struct
import zlib
from functools import lru_cache
from typing import Any

import msgspec
import numpy as np

from orbital_rebalancer.records import arrays, exchange
from orbital_rebalancer.records.columns import pack_array, unpack_array

FORMAT_VERSION = 9
"""Version of the commit log, history, world and satellite journal formats."""

ARRAY_TYPES: tuple[np.dtype[Any], ...] = (
    np.dtype("?"),
    np.dtype("u1"),
    np.dtype("<i8"),
    np.dtype("<f4"),
    np.dtype("<f8"),
    arrays.CONTACT,
    arrays.SUNLIGHT,
    arrays.HOP,
    arrays.TRAINING,
    arrays.TRANSFER,
    arrays.SHIPMENT,
    arrays.OWNED_RANGE,
    arrays.CONTRIBUTION,
    arrays.PLAN_NODE,
    arrays.SPAN,
    arrays.DISPATCH,
    arrays.RECEIPT_REQUEST,
    np.dtype("<u2"),
    np.dtype("<u4"),
    np.dtype("<u8"),
    arrays.OPEN_TRANSFER,
    arrays.STREAM_RANGE,
    exchange.SESSION,
    exchange.CLIENT,
)
"""An element type's index is its stored type code, so only append to this tuple."""

_TYPE_CODES = {dtype: code for code, dtype in enumerate(ARRAY_TYPES)}
_ARRAY_EXTENSION, _PACKED_EXTENSION = 1, 2
_MIN_PACKED_BYTES = 512
_MAX_CACHED_BYTES, _CACHED_ARRAY_COUNT = 2**17, 24
"""A node reads the entries of an epoch several times, and the next epoch repeats some arrays."""
_MIN_VIEW_BYTES = 2**18
"""A byte array of this size stays in the frame that it was decoded from, if that is writable."""


def _encode_header(value: Any) -> bytes:
    return struct.pack(f"<BB{value.ndim}I", _TYPE_CODES[value.dtype], value.ndim, *value.shape)


def _encode_array(value: Any) -> Any:
    if isinstance(value, np.generic):
        return value.item()
    if value.nbytes < _MIN_VIEW_BYTES:  # Exporting a buffer costs more than copying a small array.
        return msgspec.msgpack.Ext(_ARRAY_EXTENSION, _encode_header(value) + value.tobytes())
    return msgspec.msgpack.Ext(_ARRAY_EXTENSION, b"".join((_encode_header(value), value.ravel())))


@lru_cache(_CACHED_ARRAY_COUNT)
def _pack_elements(elements: bytes, type_code: int) -> bytes:
    return pack_array(np.frombuffer(elements, ARRAY_TYPES[type_code]))


@lru_cache(_CACHED_ARRAY_COUNT)
def _unpack_elements(packed: bytes, type_code: int, shape: tuple[int, ...]) -> bytes:
    return unpack_array(memoryview(packed), ARRAY_TYPES[type_code], shape).tobytes()


def _encode_packed_array(value: Any) -> Any:
    if value.nbytes < _MIN_PACKED_BYTES:
        return _encode_array(value)
    header, is_cached = _encode_header(value), value.nbytes <= _MAX_CACHED_BYTES
    packed = _pack_elements(value.tobytes(), header[0]) if is_cached else pack_array(value)
    return msgspec.msgpack.Ext(_PACKED_EXTENSION, header + packed)


def _decode_array(code: int, data: memoryview) -> Any:
    try:
        shape = struct.unpack_from(f"<{data[1]}I", data, 2)
        elements, dtype = data[2 + 4 * len(shape) :], ARRAY_TYPES[data[0]]
        if code == _PACKED_EXTENSION:
            if math.prod(shape) * dtype.itemsize > _MAX_CACHED_BYTES:
                return unpack_array(elements, dtype, shape)
            elements = memoryview(_unpack_elements(bytes(elements), data[0], shape))
        if len(elements) >= _MIN_VIEW_BYTES and dtype.itemsize == 1 and not elements.readonly:
            return np.frombuffer(elements, dtype).reshape(shape)
        # The bytearray copy is aligned and writable, and does not keep the frame alive.
        array = np.frombuffer(bytearray(elements), dtype)
        return array if array.shape == shape else array.reshape(shape)
    except (IndexError, ValueError, struct.error, zlib.error, MemoryError) as error:
        raise msgspec.DecodeError(f"malformed array in extension {code}: {error}") from error


encode = msgspec.msgpack.Encoder(enc_hook=_encode_array).encode
encode_packed = msgspec.msgpack.Encoder(enc_hook=_encode_packed_array).encode
"""Slower, and several times smaller for tables of satellites."""


def build_decoder(record_type: Any) -> msgspec.msgpack.Decoder[Any]:
    """Return a validating decoder for record_type, a Struct or a tagged union of them."""
    return msgspec.msgpack.Decoder(record_type, ext_hook=_decode_array)
