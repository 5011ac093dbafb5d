"""Arrays that are mapped from a file, so that each use may read the disk again.

Invariant: a value that was computed from such an array is used only after verify_array or a row
verifier has passed. They follow the computation, and so also cover damage during it.
"""

import mmap
from array import array
from collections.abc import Callable, Iterable
from typing import Any

import numpy as np
from numpy.typing import NDArray
from xxhash import xxh3_64_intdigest, xxh3_128

from orbital_rebalancer.base.errors import ResourceError

BLOCK_BYTES = 2**13


class DamagedMappingError(ResourceError):
    """A mapped file has changed since its hash was verified."""


class FileMapping(mmap.mmap):
    """Call record_digests once the content is final."""

    description: str
    _block_digests: "array[int] | None" = None

    def record_digests(self, description: str, first_offset: int = 0) -> bytes:
        """Return the XXH3-128 digest from first_offset on. Each block is read once for both hashes.

        description names the file in a DamagedMappingError.
        """
        self.description, self._block_digests, digest = description, array("Q"), xxh3_128()
        for offset in range(0, len(self), BLOCK_BYTES):
            block = self[offset : offset + BLOCK_BYTES]
            self._block_digests.append(xxh3_64_intdigest(block))
            digest.update(block[max(first_offset - offset, 0) :])
        return digest.digest()

    def verify_bytes(self, first_offset: int, stop_offset: int) -> None:
        """Raise DamagedMappingError if a block has changed since record_digests, if any."""
        if self._block_digests is None:
            return
        for index in range(first_offset // BLOCK_BYTES, -(-stop_offset // BLOCK_BYTES)):
            offset = index * BLOCK_BYTES
            if xxh3_64_intdigest(self[offset : offset + BLOCK_BYTES]) != self._block_digests[index]:
                raise DamagedMappingError(
                    f"{self.description} was damaged near byte {offset} while it was in use. No "
                    "result depends on the damage. `resume` continues a run that has started."
                )


def map_descriptor(descriptor: int, is_writable: bool = False) -> FileMapping:
    """Map a whole file. Raise ValueError if it is empty."""
    return FileMapping(descriptor, 0, access=mmap.ACCESS_WRITE if is_writable else mmap.ACCESS_READ)


def find_mapping(view: NDArray[Any]) -> FileMapping | None:
    """Return the mapping that holds the elements of view, or None if they are in memory."""
    owner: Any = view
    while isinstance(owner, np.ndarray | memoryview):
        owner = owner.base if isinstance(owner, np.ndarray) else owner.obj
    return owner if isinstance(owner, FileMapping) else None


def _get_offset(view: NDArray[Any], mapping: FileMapping) -> int:
    assert view.flags.c_contiguous
    return view.ctypes.data - np.frombuffer(mapping, np.uint8).ctypes.data


def verify_array(view: NDArray[Any]) -> None:
    """Raise DamagedMappingError if the contiguous view is mapped, and its bytes have changed."""
    if (mapping := find_mapping(view)) is not None:
        offset = _get_offset(view, mapping)
        mapping.verify_bytes(offset, offset + view.nbytes)


def build_row_verifier(view: NDArray[Any]) -> Callable[[Iterable[int]], None]:
    """Return a function that does what verify_array does for view[index], for each given index."""
    if (mapping := find_mapping(view)) is None:
        return lambda indices: None
    offset, row_bytes = _get_offset(view, mapping), view[:1].nbytes

    def verify_rows(indices: Iterable[int]) -> None:
        for index in indices:
            mapping.verify_bytes(offset + index * row_bytes, offset + (index + 1) * row_bytes)

    return verify_rows
