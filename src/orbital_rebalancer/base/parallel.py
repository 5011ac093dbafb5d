"""A parallel map over forked processes that leaves no thread or process behind."""

import os
import pickle
import signal
import tempfile
from collections.abc import Callable, Sequence
from contextlib import ExitStack
from typing import IO, NoReturn, TypeVar

import psutil

Item = TypeVar("Item")
Result = TypeVar("Result")


class WorkerExitError(RuntimeError):
    """A worker ended without a result, for example by a signal."""


def get_core_count() -> int:
    """Return the number of cores that this process may run on."""
    if psutil.LINUX:
        return len(os.sched_getaffinity(0))
    return os.cpu_count() or 1


def map_in_workers(
    function: Callable[[Item], Result], items: Sequence[Item], max_worker_count: int
) -> list[Result]:
    """Return [function(item) for item in items], re-raising the first worker's exception.

    Unlike multiprocessing's pools, this accepts closures, works in a daemonic process, and its
    workers exit after their current item when the parent is killed.
    """
    worker_count = min(max_worker_count, get_core_count(), len(items))
    if worker_count <= 1:
        return [function(item) for item in items]
    return _map_in_children(function, items, worker_count)


def call_in_worker(function: Callable[[], Result]) -> Result:
    """Return function() from a forked process, so that it has no effect on this one."""
    return _map_in_children(lambda _: function(), [None], 1)[0]


def _map_in_children(
    function: Callable[[Item], Result], items: Sequence[Item], worker_count: int
) -> list[Result]:
    parent_pid = os.getpid()
    running_pids: list[int] = []
    worker_results = []
    with ExitStack() as stack:
        files = [stack.enter_context(tempfile.TemporaryFile()) for _ in range(worker_count)]
        try:
            for worker_index, file in enumerate(files):
                pid = os.fork()
                if pid == 0:
                    _run_worker(function, items[worker_index::worker_count], file, parent_pid)
                running_pids.append(pid)
            for file in files:
                _, status = os.waitpid(running_pids[0], 0)
                running_pids.pop(0)
                if exit_code := os.waitstatus_to_exitcode(status):
                    raise WorkerExitError(f"a worker process exited with code {exit_code}")
                file.seek(0)
                outcome = pickle.load(file)  # written by the child, to an unnamed file
                if isinstance(outcome, Exception):
                    raise outcome
                worker_results.append(outcome)
        finally:
            for pid in running_pids:
                os.kill(pid, signal.SIGKILL)
                os.waitpid(pid, 0)
    return [worker_results[i % worker_count][i // worker_count] for i in range(len(items))]


def _run_worker(
    function: Callable[[Item], Result], items: Sequence[Item], file: IO[bytes], parent_pid: int
) -> NoReturn:
    try:
        outcome: list[Result] | Exception
        try:
            outcome = [function(item) for item in items if os.getppid() == parent_pid]
        except Exception as error:
            outcome = error
        pickle.dump(outcome, file)
        file.flush()
        os._exit(0)
    finally:
        os._exit(1)
