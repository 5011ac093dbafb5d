import struct

import msgspec
import numpy as np
import pytest

from orbital_rebalancer.base.arrays import RecordArray
from orbital_rebalancer.records.codec import ARRAY_TYPES, build_decoder, encode

DECODER = build_decoder(RecordArray)


@pytest.mark.parametrize("dtype", ARRAY_TYPES, ids=range(len(ARRAY_TYPES)))
def test_arrays_round_trip(dtype):
    array = np.random.default_rng(0).integers(2, size=12 * dtype.itemsize, dtype="u1").view(dtype)
    for value in (array, array[:0], array[::2], array.reshape(3, 4), array.reshape(3, 4).T):
        decoded = DECODER.decode(encode(value))
        assert (decoded.dtype, decoded.shape) == (dtype, value.shape)
        assert decoded.tobytes() == value.tobytes()


def test_stored_form_is_stable():
    assert encode(np.array([[1, 2]], "u1")).hex() == "c70c01" + "0102" + "01000000020000000102"


@pytest.mark.parametrize(
    "payload",
    [
        b"",
        b"\x01",
        b"\x01\x02\x01\x00\x00\x00",
        struct.pack("<BBI", len(ARRAY_TYPES), 1, 1) + bytes(8),
        struct.pack("<BBI", 2, 1, 1) + bytes(7),
        struct.pack("<BBI", 2, 1, 1) + bytes(16),
        struct.pack("<BBII", 2, 2, 2**32 - 1, 2**32 - 1) + bytes(8),
    ],
)
def test_malformed_array_is_a_decode_error(payload):
    with pytest.raises(msgspec.DecodeError):
        DECODER.decode(encode(msgspec.msgpack.Ext(1, payload)))


def test_object_arrays_have_no_encoding():
    with pytest.raises(KeyError):
        encode(np.array([object()]))
