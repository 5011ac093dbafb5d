"""Arrays of images that may exceed memory. They are then mapped from files in the cache."""

import math
import os
import tempfile
from collections.abc import Callable
from typing import IO, Any

import numpy as np
from numpy.typing import DTypeLike, NDArray
from xxhash import xxh3_128_hexdigest

from orbital_rebalancer.base.arrays import IntArray
from orbital_rebalancer.base.mapped_arrays import find_mapping, map_descriptor, verify_array
from orbital_rebalancer.base.processes.system_limits import list_memory_limits
from orbital_rebalancer.datasets.cache import check_free_space, get_cache_directory, lock_entry

PEAK_COPY_COUNT = 5
"""Copies of the resized images that exist at once while a data set is built."""
CHUNK_BYTES = 2**24
"""An array up to this size is always in memory."""


def fits_in_memory(byte_count: int) -> bool:
    return byte_count <= CHUNK_BYTES or PEAK_COPY_COUNT * byte_count <= min(list_memory_limits())[0]


def allocate_array(shape: tuple[int, ...], dtype: DTypeLike) -> NDArray[Any]:
    """Like np.empty. The kernel can write the pages of a large result to an unnamed file."""
    if fits_in_memory(byte_count := math.prod(shape) * np.dtype(dtype).itemsize):
        return np.empty(shape, dtype)
    with (
        lock_entry(xxh3_128_hexdigest(b"large arrays")) as entry,  # /tmp may be in memory.
        tempfile.TemporaryFile(dir=entry) as file,
    ):
        check_free_space(entry, byte_count)
        file.truncate(byte_count)
        if hasattr(os, "posix_fallocate"):  # A full disk would otherwise raise SIGBUS.
            os.posix_fallocate(file.fileno(), 0, byte_count)
        return np.frombuffer(map_descriptor(file.fileno(), is_writable=True), dtype).reshape(shape)


def count_chunk_images(images: NDArray[Any]) -> int:
    return max(CHUNK_BYTES // int(images[0].nbytes), 1)


def map_images(
    function: Callable[[NDArray[Any]], NDArray[Any]], images: NDArray[Any], indices: IntArray
) -> NDArray[Any]:
    """Return function(images[indices]), for a function that treats each image separately."""
    step, example = count_chunk_images(images), function(images[:1])
    results = allocate_array((len(indices), *example.shape[1:]), example.dtype)
    for first in range(0, len(indices), step):
        results[first : first + step] = function(images[indices[first : first + step]])
    verify_array(images)
    _record_digests(results)
    return results


def _record_digests(array: NDArray[Any]) -> None:
    if (mapping := find_mapping(array)) is not None:
        mapping.record_digests(f"A temporary file in {get_cache_directory()}")


def read_array(file: IO[bytes], shape: tuple[int, ...], dtype: DTypeLike) -> NDArray[Any]:
    """Read the elements in C order into allocate_array. Raise EOFError if file is too short."""
    array = allocate_array(shape, dtype)
    content = array.reshape(-1).view(np.uint8)
    for first in range(0, len(content), CHUNK_BYTES):
        chunk = content[first : first + CHUNK_BYTES]
        if len(data := file.read(len(chunk))) < len(chunk):
            raise EOFError(f"an array ends after {first + len(data):,} of {len(content):,} bytes")
        chunk[:] = np.frombuffer(data, np.uint8)
    _record_digests(array)
    return array


class ArrayPool:
    """Keeps copies of array_count arrays of similar sizes in few large ones."""

    def __init__(self, array_count: int) -> None:
        self._remaining_count, self._free = array_count, np.empty(0, np.uint8)

    def copy_array(self, array: NDArray[Any]) -> NDArray[Any]:
        aligned_bytes = -(-array.nbytes // 8) * 8
        if len(self._free) < aligned_bytes:
            self._free = allocate_array((self._remaining_count * aligned_bytes,), np.uint8)
        copy = self._free[: array.nbytes].view(array.dtype).reshape(array.shape)
        copy[...] = array
        self._remaining_count, self._free = self._remaining_count - 1, self._free[aligned_bytes:]
        return copy
