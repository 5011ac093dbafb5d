"""Waits for a forked worker's output, and detects that the worker is stopped or blocked."""

import os
import select
import signal
from contextlib import suppress
from pathlib import Path

import psutil

POLL_INTERVAL_S = 1.0
STOPPED_TIMEOUT_S = 3.0
"""A worker that is stopped for this long while its parent runs receives SIGCONT."""


def wait_for_output(process_id: int, descriptor: int, stall_timeout_s: float) -> str | None:
    """Return None when descriptor is readable, or the worker's status if it stalls first.

    A worker stalls if neither it nor a descendant runs for stall_timeout_s. Only polls are
    counted, so a freeze of this process expires no timeout.
    """
    poller, process = select.poll(), psutil.Process(process_id)
    poller.register(descriptor, select.POLLIN)
    cpu_times_s: dict[int, float] = {}
    stalled_s = stopped_s = 0.0
    while not poller.poll(1000 * POLL_INTERVAL_S):
        previous_times_s, cpu_times_s, is_active = cpu_times_s, {}, False
        for member in (process, *process.children(recursive=True)):
            with suppress(psutil.NoSuchProcess):
                cpu_times_s[member.pid] = sum(member.cpu_times()[:4])
                is_active |= member.status() == psutil.STATUS_RUNNING or _waits_for_lock(member.pid)
        status = process.status()
        if status == psutil.STATUS_STOPPED:
            if (stopped_s := stopped_s + POLL_INTERVAL_S) >= STOPPED_TIMEOUT_S:
                os.kill(process_id, signal.SIGCONT)
                os.write(2, f"Continuing worker {process_id}, which was stopped\n".encode())
                stopped_s = 0.0
        elif is_active or cpu_times_s != previous_times_s:
            stalled_s = 0.0
        elif (stalled_s := stalled_s + POLL_INTERVAL_S) >= stall_timeout_s:
            return status
    return None


def _waits_for_lock(process_id: int) -> bool:
    """Whether the process is queued for a file lock, as when another command fills the cache."""
    with suppress(OSError):
        rows = map(str.split, Path("/proc/locks").read_text().splitlines())
        return any(row[1] == "->" and row[5] == str(process_id) for row in rows)
    return False
