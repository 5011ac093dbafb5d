"""Packing and addition of updates, against Python's integers."""

import numpy as np
import pytest
from support.rounds import unpack_update

from orbital_rebalancer.records.codec import build_decoder, encode
from orbital_rebalancer.records.updates import PackedUpdate
from orbital_rebalancer.training.codecs.packing import (
    CHUNK_LENGTH,
    PLANE_CHUNK_LENGTH,
    add_updates,
    compute_checksum,
    pack_values,
)


def build_update(values, bits, exact=(5, -7)):
    packed = pack_values(np.asarray(values, np.uint64), bits)
    return PackedUpdate(1, np.array(exact, np.int64), len(values), bits, packed)


def compute_reference_key(index):
    value = (index + 0x9E3779B97F4A7C15) % 2**64
    value = (value ^ value >> 30) * 0xBF58476D1CE4E5B9 % 2**64
    value = (value ^ value >> 27) * 0x94D049BB133111EB % 2**64
    return (value ^ value >> 31) | 1


def test_planes_have_the_documented_order():
    packed = pack_values(np.array([0x1FF, 0x201, 0x302], np.uint16), 10)
    assert packed.tolist() == [0xFF, 0x01, 0x02, 0b10100000, 0b01100000]


@pytest.mark.parametrize("bits", [2, 7, 8, 12, 16, 24, 32])
@pytest.mark.parametrize("value_count", [1, 13, CHUNK_LENGTH + 5, PLANE_CHUNK_LENGTH + 5])
def test_sum_is_exact_in_any_order_and_grows_by_the_carry(bits, value_count):
    terms = np.random.default_rng(0).integers(2**bits, size=(5, value_count))
    terms[:, 0] = 2**bits - 1
    updates = [build_update(values, bits) for values in terms]
    nested = add_updates([add_updates(updates[3:]), updates[2], add_updates(updates[:2])])
    assert encode(nested) == encode(add_updates(updates))
    total = build_decoder(PackedUpdate).decode(encode(nested))
    assert unpack_update(total).tolist() == [25, -35, *terms.sum(axis=0)]
    assert 0 <= 8 * len(total.packed) - (bits + 3) * value_count < 64
    assert compute_checksum(total) == sum(map(compute_checksum, updates)) % 2**64


@pytest.mark.parametrize("bits", [3, 7, 14])
def test_terms_of_very_different_widths_are_added_exactly(bits):
    values = np.random.default_rng(0).integers(2**bits, size=1001)
    total = update = build_update(values, bits)
    for _ in range(12):
        total = add_updates([update, total, total, update])
        assert np.array_equal(unpack_update(total)[2:], total.term_count * values)


def test_large_update_is_decoded_without_a_copy_and_keeps_its_frame():
    update = build_update(np.arange(2**18) % 251, 8)
    frame = bytearray(encode(update))
    packed = build_decoder(PackedUpdate).decode(frame).packed
    assert np.shares_memory(packed, np.frombuffer(frame, np.uint8))
    with pytest.raises(BufferError):
        frame.clear()
    assert np.array_equal(packed, update.packed)
    assert build_decoder(PackedUpdate).decode(bytes(frame)).packed.flags.writeable


def test_checksum_follows_its_definition():
    values = np.random.default_rng(0).integers(2**11, size=CHUNK_LENGTH + 9).tolist()
    vector = [5, -7, *values]
    expected = sum(value * compute_reference_key(index) for index, value in enumerate(vector))
    assert compute_checksum(build_update(values, 11)) == expected % 2**64


def test_updates_of_different_formats_are_not_added():
    with pytest.raises(ValueError, match="value_bits"):
        add_updates([build_update([1, 2], 4), build_update([1, 2], 5)])
