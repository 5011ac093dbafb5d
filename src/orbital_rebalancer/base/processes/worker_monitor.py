"""Waits for a forked worker's output, and detects that the worker is stopped, blocked or loops."""

import ctypes
import mmap
import os
import select
import signal
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import psutil

from orbital_rebalancer.base.processes.process_tree import (
    PROCESS_ERRORS,
    CpuWaitMeter,
    has_runnable_thread,
    list_process_tree,
)

POLL_INTERVAL_S = 1.0
STOPPED_TIMEOUT_S = 3.0
"""A worker that is stopped for this long while its parent runs receives SIGCONT."""
MAX_NAME_BYTES = 1024


class CallState(ctypes.Structure):
    """The call that a worker executes under limit_call. timeout_s is 0 between calls."""

    _fields_ = (
        ("sequence_number", ctypes.c_int64),
        ("timeout_s", ctypes.c_double),
        ("name", ctypes.c_char * MAX_NAME_BYTES),
    )


_call_states: dict[int, CallState] = {}
"""By the worker's process id, so that a process that a worker forks does not write to it."""


def allocate_call_state() -> CallState:
    """Return a CallState in memory that is shared with the processes that are forked later."""
    return CallState.from_buffer(mmap.mmap(-1, ctypes.sizeof(CallState)))


def register_call_state(call: CallState) -> None:
    """Make limit_call in this process write to call."""
    _call_states[os.getpid()] = call


@contextmanager
def limit_call(name: str, timeout_s: float) -> Iterator[None]:
    """Have a worker's parent end it if the block runs or is blocked for timeout_s.

    timeout_s is cluster.stall_timeout_s. This has no effect outside a worker, or if nested.
    """
    if (call := _call_states.get(os.getpid())) is None or call.timeout_s:
        yield
        return
    call.sequence_number += 1
    call.name, call.timeout_s = os.fsencode(name)[:MAX_NAME_BYTES], timeout_s
    try:
        yield
    finally:
        call.timeout_s = 0.0


def wait_for_output(
    process_id: int, descriptor: int, stall_timeout_s: float, call: CallState
) -> str | None:
    """Return None when descriptor is readable, or the reason if the worker stalls first.

    A worker stalls if neither it nor a descendant runs for stall_timeout_s, or if call times out.
    Only polls are counted, so a freeze of this process expires no timeout.
    """
    poller = select.poll()
    poller.register(descriptor, select.POLLIN)
    if poller.poll(0):
        return None
    process, meter = psutil.Process(process_id), CpuWaitMeter()
    cpu_times_s: dict[int, float] = {}
    stalled_s = stopped_s = call_s = 0.0
    sequence_number = None
    while not poller.poll(1000 * POLL_INTERVAL_S):
        previous_times_s, cpu_times_s, is_active = cpu_times_s, {}, False
        for member in (tree := list_process_tree(process)):
            with suppress(*PROCESS_ERRORS):
                cpu_times_s[member.pid] = sum(member.cpu_times()[:4])
                is_active |= has_runnable_thread(member) or _waits_for_lock(member.pid)
        status = process.status()
        if status == psutil.STATUS_STOPPED:
            if (stopped_s := stopped_s + POLL_INTERVAL_S) >= STOPPED_TIMEOUT_S:
                os.kill(process_id, signal.SIGCONT)
                os.write(2, f"Continuing worker {process_id}, which was stopped\n".encode())
                stopped_s = 0.0
        elif timeout_s := call.timeout_s:
            stalled_s = 0.0
            call_s += POLL_INTERVAL_S - meter.measure_wait_s(tree, POLL_INTERVAL_S)
            if sequence_number != call.sequence_number:
                sequence_number, call_s = call.sequence_number, 0.0
            elif call_s >= timeout_s:
                name = os.fsdecode(call.name)
                return f"{name} did not return within cluster.stall_timeout_s = {timeout_s:g}"
        elif is_active or cpu_times_s != previous_times_s:
            stalled_s = 0.0
        elif (stalled_s := stalled_s + POLL_INTERVAL_S) >= stall_timeout_s:
            return (
                f"a worker process did not run for {stall_timeout_s:g} s (its state was {status})"
            )
    return None


def _waits_for_lock(process_id: int) -> bool:
    """Whether the process is queued for a file lock, as when another command fills the cache."""
    with suppress(OSError):
        rows = map(str.split, Path("/proc/locks").read_text().splitlines())
        return any(row[1] == "->" and row[5] == str(process_id) for row in rows)
    return False
