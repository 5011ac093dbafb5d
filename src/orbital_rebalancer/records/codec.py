"""MessagePack encoding of records and messages.

An array is extension type 1: a type code (u8), a dimension count (u8), each dimension (u32) and
the little-endian data. Only the element types in ARRAY_TYPES decode, so no input creates objects.
"""

import struct
from typing import Any

import msgspec
import numpy as np

from orbital_rebalancer.records import arrays

FORMAT_VERSION = 8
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
)
"""An element type's index is its stored type code, so only append to this tuple."""

_TYPE_CODES = {dtype: code for code, dtype in enumerate(ARRAY_TYPES)}
_ARRAY_EXTENSION = 1
_MIN_VIEW_BYTES = 2**18
"""A byte array of this size stays in the frame that it was decoded from, if that is writable."""


def _encode_array(value: Any) -> Any:
    if isinstance(value, np.generic):
        return value.item()
    header = struct.pack(f"<BB{value.ndim}I", _TYPE_CODES[value.dtype], value.ndim, *value.shape)
    return msgspec.msgpack.Ext(_ARRAY_EXTENSION, b"".join((header, value.ravel())))


def _decode_array(code: int, data: memoryview) -> Any:
    try:
        shape = struct.unpack_from(f"<{data[1]}I", data, 2)
        elements, dtype = data[2 + 4 * len(shape) :], ARRAY_TYPES[data[0]]
        if len(elements) >= _MIN_VIEW_BYTES and dtype.itemsize == 1 and not elements.readonly:
            return np.frombuffer(elements, dtype).reshape(shape)
        # The bytearray copy is aligned and writable, and does not keep the frame alive.
        return np.frombuffer(bytearray(elements), dtype).reshape(shape)
    except (IndexError, ValueError, struct.error) as error:
        raise msgspec.DecodeError(f"malformed array in extension {code}: {error}") from error


encode = msgspec.msgpack.Encoder(enc_hook=_encode_array).encode


def build_decoder(record_type: Any) -> msgspec.msgpack.Decoder[Any]:
    """Return a validating decoder for record_type, a Struct or a tagged union of them."""
    return msgspec.msgpack.Decoder(record_type, ext_hook=_decode_array)
