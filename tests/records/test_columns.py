"""Packed arrays decode to the same bits, and malformed ones are refused."""

import msgspec
import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from hypothesis.extra.numpy import arrays

from orbital_rebalancer.records.arrays import CONTRIBUTION, HOP, TRAINING
from orbital_rebalancer.records.codec import ARRAY_TYPES, build_decoder, encode, encode_packed

decode = build_decoder(object).decode


def assert_round_trip(array):
    decoded = decode(encode_packed(array))
    assert (decoded.dtype, decoded.shape) == (array.dtype, array.shape)
    assert decoded.tobytes() == array.tobytes()
    assert decoded.flags.writeable


@pytest.mark.parametrize("dtype", ARRAY_TYPES, ids=range(len(ARRAY_TYPES)))
@pytest.mark.parametrize("distinct_count", [1, 5, 700])
@pytest.mark.parametrize("zero_share", [0, 0.9, 1])
def test_arbitrary_bits_survive(dtype, distinct_count, zero_share):
    rng = np.random.default_rng(distinct_count)
    rows = np.frombuffer(rng.bytes(distinct_count * dtype.itemsize), dtype).copy()
    for column in [rows[name] for name in dtype.names] if dtype.names else [rows]:
        if column.dtype == bool:
            column[:] = column.view(np.uint8) > 127
    rows = rng.choice(rows, 700)
    rows[rng.random(700) < zero_share] = np.zeros((), dtype)
    assert_round_trip(rows)


@settings(max_examples=50, deadline=None)
@given(arrays(np.int64, st.tuples(st.integers(0, 40), st.integers(0, 20))), st.booleans())
def test_tables_of_any_shape_and_order_survive(table, is_transposed):
    assert_round_trip(table.T if is_transposed else table)


def test_size_follows_the_nonzero_sample_counts():
    rng, counts = np.random.default_rng(0), np.zeros((600, 62), np.int64)
    counts[np.arange(600), rng.integers(62, size=600)] = 1
    assert len(encode_packed(counts)) < 1.5 * 600


def test_equal_durations_and_consecutive_satellites_take_no_space():
    training = np.zeros(600, TRAINING)
    training["satellite"] = np.arange(600)
    training["start_s"] = 100 + np.random.default_rng(0).integers(2**16, size=600) / 2**20
    training["end_s"] = training["start_s"] + 10
    assert_round_trip(training)
    assert len(encode_packed(training)) < 3.5 * 600


def test_small_arrays_are_not_packed():
    assert encode_packed(np.zeros(3, HOP)) == encode(np.zeros(3, HOP))


def test_truncated_or_extended_data_is_refused():
    rows = np.zeros(100, CONTRIBUTION)
    rows["satellite"] = np.arange(100)
    code, data = msgspec.msgpack.decode(encode_packed(rows), ext_hook=lambda *pair: pair)
    data = bytes(data)
    with_row_count = [data[:2] + count.to_bytes(4, "little") + data[6:] for count in (0, 99, 101)]
    for malformed in [data[:stop] for stop in range(len(data))] + with_row_count:
        with pytest.raises(msgspec.DecodeError):
            decode(msgspec.msgpack.encode(msgspec.msgpack.Ext(code, malformed)))


def test_cached_array_is_shared_with_no_caller():
    payload = encode_packed(values := np.arange(1000))
    decode(payload)[:] = 0
    assert np.array_equal(decode(payload), values)
    values[0] = 7
    assert decode(encode_packed(values))[0] == 7
    assert decode(encode_packed(values.view(np.float64))).dtype == np.float64
