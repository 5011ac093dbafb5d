"""Memory that returns to the kernel after use, so that an idle satellite does not hold it.

Huge pages make that fast: one page fault maps 2 MiB (journal/satellite-memory.md).
"""

import contextlib
import ctypes
import math
import mmap
import platform
from pathlib import Path

import numpy as np

from orbital_rebalancer.base.arrays import ByteArray, Float32Array
from orbital_rebalancer.base.processes.system_limits import (
    is_overcommit_disabled,
    list_address_space_limits,
)

CACHE_LINE_BYTES = 64
HUGE_PAGE_BYTES = 2**21
_MIN_MAPPED_BYTES = 2**17
RETAINED_SCRATCH_BYTES = 2**18
"""Enough for one tile of patch_cnn, whose gradient takes less time than zeroing a huge page."""
_HUGE_HEAP_BLOCK_BYTES, _HUGE_HEAP_BLOCK_COUNT = 2**26, 25
_LARGE_BLOCK_SIZES, _SMALL_BLOCK_SIZES = (2**22, 2**19, 2**16), (2**12, 2**9, 2**7, 24)
_LIBC = ctypes.CDLL(None)
_MALLOC_TRIM = getattr(_LIBC, "malloc_trim", None)
_MALLOPT = getattr(_LIBC, "mallopt", None)
_M_TRIM_THRESHOLD, _M_MMAP_MAX, _M_ARENA_MAX = -1, -4, -8
_MADV_COLLAPSE = 25


def _map_huge_pages(byte_count: int) -> tuple[mmap.mmap, ByteArray]:
    """Return a private mapping, and byte_count zeros in it that start on a huge page."""
    page_count = math.ceil(byte_count / HUGE_PAGE_BYTES) + 1
    mapping = mmap.mmap(-1, page_count * HUGE_PAGE_BYTES, mmap.MAP_PRIVATE)
    with contextlib.suppress(OSError):  # a kernel without transparent huge pages
        mapping.madvise(mmap.MADV_HUGEPAGE)
    memory = np.frombuffer(mapping, np.uint8)
    offset = -memory.__array_interface__["data"][0] % HUGE_PAGE_BYTES
    return mapping, memory[offset : offset + byte_count]


def allocate_transient(byte_count: int) -> ByteArray:
    """Return uninitialized bytes. A large array is unmapped with its last reference."""
    if byte_count < _MIN_MAPPED_BYTES:
        return np.empty(byte_count, np.uint8)
    return _map_huge_pages(byte_count)[1]


def trim_heap() -> None:
    """Return the C heap's free pages to the kernel, which glibc does not do by itself."""
    if _MALLOC_TRIM is not None:
        _MALLOC_TRIM(0)


def compact_heap() -> None:
    """Move this process's anonymous memory to huge pages, which forks and exits handle faster.

    Linux before 6.1 refuses that, and so does every kernel for a range without any used page.
    """
    trim_heap()
    for line in Path("/proc/self/maps").read_text().splitlines():
        addresses, permissions, _, _, _, *name = line.split()
        if permissions == "rw-p" and name in ([], ["[heap]"]):
            first, stop = (int(address, 16) for address in addresses.split("-"))
            first += -first % HUGE_PAGE_BYTES
            for address in range(first, stop - HUGE_PAGE_BYTES + 1, HUGE_PAGE_BYTES):
                _LIBC.madvise(ctypes.c_void_p(address), HUGE_PAGE_BYTES, _MADV_COLLAPSE)


def use_one_heap() -> None:
    """glibc never trims a finished thread's heap, whose page tables every fork would copy."""
    if _MALLOPT is not None:
        _MALLOPT(_M_ARENA_MAX, 1)


def retain_heap() -> None:
    """Have glibc keep all freed memory, so that repeating a computation causes no page fault."""
    if _MALLOPT is not None:
        _MALLOPT(_M_MMAP_MAX, 0)
        _MALLOPT(_M_TRIM_THRESHOLD, -1)


def _has_glibc_allocator() -> bool:
    """Return False for another C library, and if an allocator such as jemalloc is preloaded."""
    if platform.libc_ver()[0] != "glibc":
        return False
    functions = _LIBC.malloc, ctypes.CDLL("libc.so.6").malloc
    return len({ctypes.cast(function, ctypes.c_void_p).value for function in functions}) == 1


def _find_heap_start() -> float:
    """Return the first address of the main heap, or infinity if there is none."""
    lines = Path("/proc/self/maps").read_text().splitlines()
    starts = (int(line.partition("-")[0], 16) for line in lines if line.endswith("[heap]"))
    return min(starts, default=math.inf)


def _allocate_free_blocks(byte_counts: tuple[int, ...]) -> None:
    """Leak the heap's free blocks that hold the last of byte_counts, which are descending.

    glibc maps a large block once none is free. Under `ulimit -s unlimited` it lies below the heap.
    """
    _LIBC.malloc.restype = _LIBC.sbrk.restype = ctypes.c_void_p
    start_address = _find_heap_start()
    trim_heap()
    end_address = _LIBC.sbrk(ctypes.c_ssize_t(0))
    for byte_count in byte_counts:
        while start_address <= (_LIBC.malloc(byte_count) or 0) < end_address - byte_count:
            pass


def seal_heap() -> None:
    """Have glibc serve this process and its later forks from new pages. Call this once.

    A fork would otherwise use each inherited free block in turn, and so copy the pages of all.
    """
    if _has_glibc_allocator():
        _allocate_free_blocks(_LARGE_BLOCK_SIZES + _SMALL_BLOCK_SIZES)


def reserve_huge_heap() -> None:
    """Add a free range of huge pages to glibc's heap, so that trim_heap causes few page faults.

    The range only saves time, so it is omitted wherever unused address space has a cost.
    """
    if not _has_glibc_allocator() or list_address_space_limits() or is_overcommit_disabled():
        return
    retain_heap()
    _allocate_free_blocks(_LARGE_BLOCK_SIZES)  # glibc would use them first
    blocks = [_LIBC.malloc(_HUGE_HEAP_BLOCK_BYTES) for _ in range(_HUGE_HEAP_BLOCK_COUNT)]
    # The last block is never freed or touched. It keeps glibc from unmapping the others.
    for address in list(filter(None, blocks))[:-1]:
        start = ctypes.c_void_p(address + -address % mmap.PAGESIZE)
        _LIBC.madvise(start, _HUGE_HEAP_BLOCK_BYTES + mmap.PAGESIZE, mmap.MADV_HUGEPAGE)
        _LIBC.free(ctypes.c_void_p(address))


class Scratch:
    """Arrays with fixed addresses, whose contents are needed only until release."""

    def __init__(self) -> None:
        self._mappings: list[mmap.mmap] = []
        mapping = mmap.mmap(-1, RETAINED_SCRATCH_BYTES, mmap.MAP_PRIVATE)
        self._unused: ByteArray = np.frombuffer(mapping, np.uint8)

    def allocate(self, *shape: int) -> Float32Array:
        """Return zeros that start on a cache line, so that no result depends on the allocator."""
        byte_count = 4 * math.prod(shape)
        padded_count = byte_count + -byte_count % CACHE_LINE_BYTES
        if padded_count > len(self._unused):
            mapping, self._unused = _map_huge_pages(max(padded_count, HUGE_PAGE_BYTES))
            self._mappings.append(mapping)
        memory, self._unused = self._unused[:byte_count], self._unused[padded_count:]
        return memory.view(np.float32).reshape(shape)

    def release(self) -> None:
        """Free the memory beyond RETAINED_SCRATCH_BYTES, whose arrays then read as zeros."""
        for mapping in self._mappings:
            mapping.madvise(mmap.MADV_DONTNEED)
