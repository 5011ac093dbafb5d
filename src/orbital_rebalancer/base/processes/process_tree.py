"""Inspects a process and its descendants. /proc may deny access to all others (hidepid)."""

import os
from contextlib import suppress
from pathlib import Path

import psutil

PROCESS_ERRORS = (psutil.Error, OSError)
"""The process has ended, or it belongs to another user."""
_STAT_PREFIX_BYTES = 128
"""It includes the id, the name in parentheses and the state."""


def list_children(process: psutil.Process) -> list[psutil.Process]:
    """Return the children of all threads of process. psutil would read every process's status."""
    children = []
    with suppress(*PROCESS_ERRORS):
        if not Path("/proc/thread-self/children").exists():  # Linux with CONFIG_PROC_CHILDREN
            return list(process.children())
        for thread_directory in Path(f"/proc/{process.pid}/task").iterdir():
            with suppress(OSError):
                for child_id in (thread_directory / "children").read_text().split():
                    with suppress(*PROCESS_ERRORS):
                        children.append(psutil.Process(int(child_id)))
    return children


def list_process_tree(process: psutil.Process) -> list[psutil.Process]:
    """Return process, and then its descendants."""
    subtrees = map(list_process_tree, list_children(process))
    return [process, *(member for subtree in subtrees for member in subtree)]


def _is_running(stat_path: str) -> bool:
    """psutil needs nine times as long for each of a coordinator's 20 threads."""
    descriptor = os.open(stat_path, os.O_RDONLY)
    try:
        return os.read(descriptor, _STAT_PREFIX_BYTES).rpartition(b")")[2].startswith(b" R")
    finally:
        os.close(descriptor)


def has_runnable_thread(process: psutil.Process) -> bool:
    """Return whether a thread of process runs or waits for the CPU."""
    try:
        if not psutil.LINUX:
            return process.status() == psutil.STATUS_RUNNING
        directory = f"/proc/{process.pid}/task"
        return any(_is_running(f"{directory}/{name}/stat") for name in os.listdir(directory))
    except (
        psutil.NoSuchProcess,
        FileNotFoundError,
        ProcessLookupError,
    ):  # it has just been running
        return True
    except PROCESS_ERRORS:
        return False


class CpuWaitMeter:
    """Measures the time in which a process or a descendant was runnable, but none of them ran."""

    def __init__(self) -> None:
        self._cpu_time_s = 0.0

    def measure_wait_s(self, tree: list[psutil.Process], elapsed_s: float) -> float:
        """Return that part of the elapsed_s since the previous call. tree has the processes."""
        previous_time_s, self._cpu_time_s = self._cpu_time_s, 0.0
        for member in tree:
            with suppress(*PROCESS_ERRORS):
                self._cpu_time_s += sum(member.cpu_times()[:4])  # includes its reaped children
        if not any(map(has_runnable_thread, tree)):
            return 0.0
        return max(elapsed_s - max(self._cpu_time_s - previous_time_s, 0.0), 0.0)
