import numpy as np
import psutil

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
