"""The stored form of a tile that has never left its first owner.

The pixels of such a tile follow from its id and the run's data set, so its store holds only a
reference: two little-endian uint32 values, computed modulo 2**32.

    digest = sum(pixel[i] * key[i]), where key[i] = splitmix64(i) | 1
    check = (tile_id + 1 + digest * DIGEST_KEY) * ID_KEY

Invariant: a store can produce a tile only while it has the tile's reference or record. No
reference is zero, and a change of either value alone implies another id. The digest is linear, so
one matrix product gives it for every crop of every image. See journal/tile-references.md.
"""

from collections.abc import Callable
from functools import cache

import numpy as np
from numpy.typing import NDArray

from orbital_rebalancer.base.arrays import ByteArray, IntArray, RecordArray
from orbital_rebalancer.records.log import Genesis
from orbital_rebalancer.records.tiles import MAX_MATMUL_BYTES, compute_splitmix64

REFERENCE_BYTES = 8
REFERENCE = np.dtype("<u8")
"""The digest is the low half, and the check the high half."""
_FIRST_FORMAT_VERSION = 8
_DIGEST_KEY, _ID_KEY = 0x85EBCA6B, 0x9E3779B1
_DIGEST_FACTOR = np.uint64(1 + ((_DIGEST_KEY * _ID_KEY % 2**32) << 32))
_ID_FACTOR = np.uint64(_ID_KEY << 32)
_ID_KEY_INVERSE = np.uint32(pow(_ID_KEY, -1, 2**32))

Digests = NDArray[np.uint32]
TileRenderer = Callable[[IntArray], ByteArray]
"""Returns the records of the given tile ids."""


def has_tile_references(genesis: Genesis) -> bool:
    """Return whether segment 0 of each store holds references. Otherwise it holds records."""
    return genesis.format_version >= _FIRST_FORMAT_VERSION


@cache
def get_digest_keys(pixel_byte_count: int) -> Digests:
    keys = compute_splitmix64(np.arange(pixel_byte_count, dtype=np.uint64))
    return keys.astype(np.uint32) | np.uint32(1)


def compute_digests(pixels: ByteArray) -> Digests:
    """Return the digest of each row of pixels."""
    keys, is_small = get_digest_keys(pixels.shape[1]), pixels.size <= MAX_MATMUL_BYTES
    digests: Digests = pixels @ keys if is_small else np.einsum("ij,j->i", pixels, keys)
    return digests


def build_references(tile_ids: IntArray, digests: Digests) -> RecordArray:
    references: RecordArray = (tile_ids + 1).view(np.uint64) * _ID_FACTOR
    references += digests * _DIGEST_FACTOR
    return references


def encode_reference(tile_id: int, pixels: ByteArray) -> bytes:
    """Return the stored bytes of build_references for one tile."""
    digest = int(get_digest_keys(len(pixels)).dot(pixels.astype(np.uint32)))
    check = (tile_id + 1 + digest * _DIGEST_KEY) * _ID_KEY % 2**32
    return (digest | check << 32).to_bytes(REFERENCE_BYTES, "little")


def identify_references(references: RecordArray) -> NDArray[np.uint32]:
    """Return the tile id that each reference implies. That of a corrupt one is arbitrary."""
    digests, checks = references.view("<u4").reshape(-1, 2).T
    tile_ids: NDArray[np.uint32] = checks * _ID_KEY_INVERSE
    tile_ids -= digests * np.uint32(_DIGEST_KEY)
    tile_ids -= np.uint32(1)
    return tile_ids
