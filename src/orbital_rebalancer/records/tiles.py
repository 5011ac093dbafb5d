"""The stored and transmitted form of a tile.

A tile record is the tile's pixels (a multiple of 8 bytes) followed by a little-endian 64-bit
checksum. The first owner computes it once, so it detects corrupt and misplaced tiles.
It is a multilinear hash modulo 2**64, which NumPy evaluates for many records in one call:

    (tile_id + 1) * key[0] + sum((word[i] ^ (word[i] >> 29)) * key[i + 1])

word holds the pixels as little-endian uint64, and key[i] = splitmix64(i) | 1. Every term is a
bijection, so a wrong id or a change within one word is always detected. Without the shift, flips
of bit 63 in two words would cancel.
It is not a defence against deliberate forgery. See journal/tile-checksum.md.
"""

from functools import cache
from typing import TypeVar

import numpy as np

from orbital_rebalancer.base.arrays import BoolArray, ByteArray, IntArray, Ranges, RecordArray

CHECKSUM_BYTES = 8
_MAX_TILE_COUNT = 2**36
"""A corrupt record's checksum implies an id below this with a probability of 2**-28."""
_BLOCK_BYTES = 1 << 16  # bounds the intermediate array
MAX_MATMUL_BYTES = 1 << 13
"""Above this size einsum is faster. Below it, the cost of its call dominates."""
_MASK = 2**64 - 1
_Words = TypeVar("_Words", int, RecordArray)


def compute_class_offsets(initial_counts: IntArray) -> IntArray:
    """Return each class's first tile id, and then the number of tiles."""
    return np.concatenate(([0], initial_counts.sum(axis=0).cumsum()))


def compute_splitmix64(values: _Words) -> _Words:
    """Return the first SplitMix64 output for one seed, or for each one in a uint64 array."""
    state = values + 0x9E3779B97F4A7C15
    state &= _MASK
    for shift, factor in (30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB):
        state ^= state >> shift
        state *= factor
        state &= _MASK
    state ^= state >> 31
    return state


@cache
def _get_keys(word_count: int) -> tuple[RecordArray, RecordArray]:
    """Return the id's key, and the keys of a record's words."""
    keys = compute_splitmix64(np.arange(word_count + 1, dtype=np.uint64)) | np.uint64(1)
    keys[-1] = 0  # excludes the checksum column; slicing it off would make the rows strided
    return keys[:1], keys[1:]


def compute_checksums(records: ByteArray, tile_ids: IntArray) -> RecordArray:
    """Hash the pixels of each row of records, whose last axis is contiguous, with its tile id."""
    words = records.view("<u8")
    id_key, word_keys = _get_keys(words.shape[1])
    checksums: RecordArray = (tile_ids + 1).astype(np.uint64) * id_key
    if records.size <= MAX_MATMUL_BYTES:
        checksums += ((words >> 29) ^ words) @ word_keys
        return checksums
    block_row_count = max(1, _BLOCK_BYTES // records.shape[1])
    buffer = np.empty_like(words[:block_row_count])
    for start in range(0, len(records), block_row_count):
        block = words[start : start + block_row_count]
        mixed = np.right_shift(block, 29, out=buffer[: len(block)])
        mixed ^= block
        checksums[start : start + block_row_count] += np.einsum("ij,j->i", mixed, word_keys)
    return checksums


def write_checksum(record: ByteArray, tile_id: int) -> None:
    """Store the result of compute_checksums in one flat record."""
    words = record.view("<u8")
    id_key, word_keys = _get_keys(len(words))
    words[-1] = ((tile_id + 1) * id_key.item() + int(word_keys.dot(words >> 29 ^ words))) & _MASK


def get_stored_checksums(records: ByteArray) -> RecordArray:
    """Return a writable view of the checksum column."""
    return records[:, -CHECKSUM_BYTES:].view("<u8")[:, 0]


def verify_records(records: ByteArray, tile_ids: IntArray) -> BoolArray:
    """Return which records are intact copies of tile_ids."""
    return np.asarray(compute_checksums(records, tile_ids) == get_stored_checksums(records))


def identify_records(records: ByteArray) -> IntArray:
    """Return the tile id that each record's checksum implies, or -1 if the record is corrupt."""
    pixel_sums = compute_checksums(records, np.full(len(records), -1))
    id_key = int(_get_keys(records.shape[1] // CHECKSUM_BYTES)[0][0])
    factors = (get_stored_checksums(records) - pixel_sums) * np.uint64(pow(id_key, -1, 2**64))
    return np.where(factors <= _MAX_TILE_COUNT, factors, 0).astype(np.int64) - 1


def list_id_runs(tile_ids: IntArray) -> Ranges:
    """Return the runs of consecutive ids, in the order of tile_ids."""
    if len(tile_ids) == 0:
        return []
    is_first = np.append(True, np.diff(tile_ids) != 1)
    firsts, stops = tile_ids[is_first], tile_ids[np.roll(is_first, -1)] + 1
    return list(zip(firsts.tolist(), stops.tolist(), strict=True))
