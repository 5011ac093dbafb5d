"""Parallel maps that leave no thread or process behind."""

import ctypes
import math
import mmap
import os
import pickle
import signal
import tempfile
import traceback
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager, suppress
from contextvars import copy_context
from functools import cache
from typing import IO, Any, NoReturn, TypeVar

import psutil

from orbital_rebalancer.base.processes.descriptors import advance_log_offsets, separate_read_offsets
from orbital_rebalancer.base.processes.process_tree import PROCESS_ERRORS, list_process_tree
from orbital_rebalancer.base.processes.system_limits import find_cpu_quota
from orbital_rebalancer.base.processes.worker_monitor import (
    allocate_call_state,
    register_call_state,
    wait_for_output,
)

Item = TypeVar("Item")
Result = TypeVar("Result")
SIZE_BYTES = 8
DEFAULT_STALL_TIMEOUT_S = 300.0
EXIT_TIMEOUT_S = 30.0
"""SIGKILL does not end a disk wait, and a tracer may never release a killed worker."""
_PR_SET_PDEATHSIG = 1
_MFD_CLOEXEC = 1
_LIBC = ctypes.CDLL(None, use_errno=True)
_get_cpu_quota = cache(find_cpu_quota)


class WorkerExitError(RuntimeError):
    """A worker ended without a result, for example by a signal."""


class WorkerStallError(WorkerExitError):
    """A worker was killed because it did not run, or a call timed out (exit status 3)."""


def get_core_count() -> int:
    """Return the number of cores that this process may run on, and that its quota can keep busy."""
    core_count = len(os.sched_getaffinity(0)) if psutil.LINUX else os.cpu_count() or 1
    return math.ceil(min(core_count, _get_cpu_quota()))


def set_parent_death_signal() -> None:
    """On Linux, have the kernel kill this process when its parent's thread ends."""
    if psutil.LINUX:
        _LIBC.prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)


@contextmanager
def start_map(
    function: Callable[[Item], Result], items: Sequence[Item], max_worker_count: int
) -> Iterator[Iterator[Result]]:
    """Yield map(function, items). With two or more workers, it is computed in the background.

    Unlike multiprocessing's pools, this accepts closures, works in a daemonic process, and its
    workers end when the parent is killed.
    """
    if (worker_count := min(max_worker_count, get_core_count(), len(items))) <= 1:
        yield map(function, items)
        return
    with _start_workers(function, items, worker_count, DEFAULT_STALL_TIMEOUT_S) as results:
        yield results


def map_in_workers(
    function: Callable[[Item], Result], items: Sequence[Item], max_worker_count: int
) -> list[Result]:
    """Return [function(item) for item in items], re-raising the first item's exception."""
    with start_map(function, items, max_worker_count) as results:
        return list(results)


def map_in_threads(
    function: Callable[[Item], Result], items: Sequence[Item], max_thread_count: int
) -> list[Result]:
    """Return [function(item) for item in items]. Each call has the caller's numpy.errstate."""
    if (thread_count := min(max_thread_count, get_core_count(), len(items))) <= 1:
        return list(map(function, items))
    with ThreadPoolExecutor(thread_count) as executor:
        futures = [executor.submit(copy_context().run, function, item) for item in items]
    return [future.result() for future in futures]


@contextmanager
def start_call(
    function: Callable[[], Result], stall_timeout_s: float = DEFAULT_STALL_TIMEOUT_S
) -> Iterator[Callable[[], Result]]:
    """Call function in a forked process. Yield a function that awaits the result, once."""
    with _start_workers(lambda _: function(), [None], 1, stall_timeout_s) as results:
        yield results.__next__


def call_in_worker(
    function: Callable[[], Result], stall_timeout_s: float = DEFAULT_STALL_TIMEOUT_S
) -> Result:
    """Return function() from a forked process, so that it has no effect on this one."""
    with start_call(function, stall_timeout_s) as await_result:
        return await_result()


def open_unnamed_file() -> IO[bytes]:
    """In memory on Linux, so that a full disk cannot lose a worker's error."""
    if not psutil.LINUX:
        return tempfile.TemporaryFile()
    # conda-forge builds Python against an old glibc, and so without os.memfd_create.
    if (descriptor := _LIBC.memfd_create(b"results", _MFD_CLOEXEC)) < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return os.fdopen(descriptor, "r+b")


class _Worker:
    """A forked process. It appends each result to an unnamed file, so that it does not wait for
    its reader, and then sends the result's size through a pipe.
    """

    def __init__(self, function: Callable[[Item], object], items: Sequence[Item]) -> None:
        self._file, self._offset = open_unnamed_file(), 0
        self._size_reader, size_writer = os.pipe()
        parent_pid, self._call = os.getpid(), allocate_call_state()
        self._pid: int | None = os.fork()
        if self._pid == 0:
            os.close(self._size_reader)
            separate_read_offsets()
            register_call_state(self._call)
            _run_worker(function, items, self._file, size_writer, parent_pid)
        os.close(size_writer)

    def read_result(self, stall_timeout_s: float) -> Any:
        assert self._pid is not None, "the worker is closed"
        if reason := wait_for_output(self._pid, self._size_reader, stall_timeout_s, self._call):
            raise WorkerStallError(reason)
        if not (size := int.from_bytes(os.read(self._size_reader, SIZE_BYTES))):
            raise WorkerExitError(f"a worker process exited with code {self.close()}")
        first, self._offset = self._offset, self._offset + size
        with mmap.mmap(self._file.fileno(), self._offset, prot=mmap.PROT_READ) as data:
            result, error = pickle.loads(data[first:])  # written by the child
        if error is not None:
            raise error
        return result

    def close(self) -> int | None:
        """End the process and its descendants. The first call returns its exit code."""
        if self._pid is None:
            return None
        pid, self._pid = self._pid, None
        descendants = []
        with suppress(*PROCESS_ERRORS):
            descendants = list_process_tree(psutil.Process(pid))[1:]
        os.kill(pid, signal.SIGKILL)
        for descendant in descendants:
            with suppress(*PROCESS_ERRORS):
                descendant.kill()
        os.close(self._size_reader)
        self._file.close()
        with suppress(psutil.TimeoutExpired):
            exit_code = psutil.Process(pid).wait(EXIT_TIMEOUT_S)
            return None if exit_code is None else int(exit_code)
        return None


@contextmanager
def _start_workers(
    function: Callable[[Item], Result],
    items: Sequence[Item],
    worker_count: int,
    stall_timeout_s: float,
) -> Iterator[Iterator[Result]]:
    with advance_log_offsets(), ExitStack() as stack:
        workers = [
            stack.enter_context(closing(_Worker(function, items[index::worker_count])))
            for index in range(worker_count)
        ]
        yield (
            workers[index % worker_count].read_result(stall_timeout_s)
            for index in range(len(items))
        )


def _run_worker(
    function: Callable[[Item], object],
    items: Sequence[Item],
    file: IO[bytes],
    size_writer: int,
    parent_pid: int,
) -> NoReturn:
    offset = 0

    def send_outcome(result: object, error: Exception | None) -> None:
        nonlocal offset
        payload, size = memoryview(pickle.dumps((result, error))), 0
        while size < len(payload):
            size += os.pwrite(file.fileno(), payload[size:], offset + size)
        offset += size
        os.write(size_writer, size.to_bytes(SIZE_BYTES))

    try:
        set_parent_death_signal()  # a worker has inherited its parent's locks and ports
        for item in items:
            if os.getppid() != parent_pid:
                break
            try:
                send_outcome(function(item), None)
            except Exception as error:
                error.add_note(traceback.format_exc())
                send_outcome(None, error)
        os._exit(0)
    finally:
        os._exit(1)
