import ctypes.util
import os
import platform
import resource
import subprocess
import sys

import numpy as np
import psutil
import pytest

from orbital_rebalancer.base.scratch import HUGE_PAGE_BYTES, Scratch, allocate_transient

BYTE_COUNT = 16 * HUGE_PAGE_BYTES


def measure_resident_bytes():
    return psutil.Process().memory_info().rss


def test_arrays_are_aligned_and_disjoint():
    scratch = Scratch()
    shapes = [(3, 5), (1,), (HUGE_PAGE_BYTES // 4 - 8,), (7,), (2, HUGE_PAGE_BYTES), (9,)]
    arrays = [scratch.allocate(*shape) for shape in shapes]
    for index, array in enumerate(arrays):
        array += index + 1
    for index, array in enumerate(arrays):
        assert (array.shape, array.ctypes.data % 64) == (shapes[index], 0)
        assert np.all(array == index + 1)


def test_release_frees_the_memory_and_keeps_the_arrays_usable():
    scratch = Scratch()
    array = scratch.allocate(BYTE_COUNT // 4)
    array[:] = 1
    resident_bytes = measure_resident_bytes()
    scratch.release()
    assert resident_bytes - measure_resident_bytes() > BYTE_COUNT / 2
    array += 2
    assert np.all(array == 2)


def test_transient_array_is_freed_with_its_last_view():
    view = allocate_transient(BYTE_COUNT)[1:]
    view[:] = 1
    resident_bytes = measure_resident_bytes()
    del view
    assert resident_bytes - measure_resident_bytes() > BYTE_COUNT / 2


RESERVATION_SOURCE = """
import psutil, resource, sys
from orbital_rebalancer.base.scratch import reserve_huge_heap

initial_bytes = psutil.Process().memory_info().vms
if sys.argv[1]:
    resource.setrlimit(getattr(resource, sys.argv[1]), (initial_bytes + 2**29,) * 2)
reserve_huge_heap()
print(psutil.Process().memory_info().vms - initial_bytes)
"""


@pytest.mark.processes
@pytest.mark.parametrize(
    ("limit_name", "allocator", "is_reserved"),
    [
        ("", "", True),
        ("RLIMIT_AS", "", False),
        ("RLIMIT_DATA", "", False),
        ("", "libjemalloc.so.2", False),
    ],
)
def test_heap_is_reserved_only_with_glibc_and_without_a_limit(limit_name, allocator, is_reserved):
    if allocator and not ctypes.util.find_library("jemalloc"):
        pytest.skip("`apt-get install libjemalloc2` enables the test of another allocator")
    command = [sys.executable, "-c", RESERVATION_SOURCE, limit_name]
    output = subprocess.check_output(command, env=os.environ | {"LD_PRELOAD": allocator})
    assert (int(output) > 2**26) == is_reserved


SEALING_SOURCE = """
import ctypes, sys
from orbital_rebalancer.base.scratch import seal_heap

libc = ctypes.CDLL(None)
libc.malloc.restype = ctypes.c_void_p
sizes = [2000 + 16 * index for index in range(300)]
addresses = [libc.malloc(size) for size in sizes for _ in range(2)]
for address in addresses[::2]:
    libc.free(ctypes.c_void_p(address))
if sys.argv[1]:
    seal_heap()
print(sum(libc.malloc(size) < max(addresses) for size in sizes))
"""


@pytest.mark.processes
@pytest.mark.skipif(platform.libc_ver()[0] != "glibc", reason="other allocators are left alone")
def test_sealed_heap_reuses_no_earlier_free_block():
    def count_reused_blocks(flag):
        return int(subprocess.check_output([sys.executable, "-c", SEALING_SOURCE, flag]))

    assert count_reused_blocks("") > 200
    assert count_reused_blocks("seal") == 0


SEALING_GROWTH_SOURCE = """
import psutil, resource
from orbital_rebalancer.base.scratch import seal_heap

initial_bytes = psutil.Process().memory_info().vms
resource.setrlimit(resource.RLIMIT_AS, (initial_bytes + 2**29,) * 2)
seal_heap()
print(psutil.Process().memory_info().vms - initial_bytes)
"""


@pytest.mark.processes
@pytest.mark.skipif(
    resource.getrlimit(resource.RLIMIT_STACK)[1] != resource.RLIM_INFINITY,
    reason="the hard limit of the stack size is finite",
)
def test_sealing_leaks_no_address_space_under_an_unlimited_stack():
    """Linux then places new mappings below the heap."""
    command = ["sh", "-c", 'ulimit -s unlimited && exec "$@"', "sh", sys.executable]
    assert int(subprocess.check_output([*command, "-c", SEALING_GROWTH_SOURCE])) < 2**26
