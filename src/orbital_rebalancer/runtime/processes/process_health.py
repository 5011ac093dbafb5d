"""Decides when a child process is restarted, and when its failures end the run. It does no I/O."""

import signal
from collections.abc import Mapping, Sequence
from enum import StrEnum
from typing import NamedTuple

SLEEP_TIMEOUT_FACTOR = 2
DISK_TIMEOUT_FACTOR = 20
"""Multiples of failure_timeout_s for a process that sleeps, and for one that waits for the disk."""
STOPPED_DECAY_RATE = 0.25
"""Each second in which a process is not stopped cancels this much of its stopped time.

So a process that is stopped for over a fifth of the time is restarted, however short each stop is.
"""
MAX_CRASH_COUNT = 5
MAX_TERMINATION_COUNT = 20
"""The run stops when a process has failed this often without progress in between.

The second limit is for the signals with which another program ends a process.
"""
_TERMINATION_SIGNALS = (signal.SIGKILL, signal.SIGTERM, signal.SIGINT, signal.SIGHUP)


class ProcessState(StrEnum):
    """What the kernel says that a process is doing.

    A process in one state may be waiting for a process in an earlier one.
    """

    STOPPED = "stopped"
    RUNNABLE = "computing alone"
    IN_DISK_WAIT = "waiting for the disk"
    SLEEPING = "blocked"


class ProcessFailure(NamedTuple):
    """Why a process is restarted, and how many consecutive failures end the run."""

    cause: str
    max_count: int = MAX_CRASH_COUNT


def describe_exit(exit_code: int) -> ProcessFailure:
    """Return the failure of a process that has ended. exit_code is negative for a signal."""
    if exit_code >= 0:
        return ProcessFailure(f"exited with status {exit_code}")
    number = -exit_code
    max_count = MAX_TERMINATION_COUNT if number in _TERMINATION_SIGNALS else MAX_CRASH_COUNT
    return ProcessFailure(f"died of signal {number} ({signal.strsignal(number)})", max_count)


def find_fatal_reason(name: str, failures: Sequence[ProcessFailure]) -> str | None:
    """Return why the run ends after these consecutive failures, or None to restart.

    Each failure counts only against its own max_count.
    """
    last = failures[-1]
    if sum(failure.max_count == last.max_count for failure in failures) < last.max_count:
        return None
    return f"the process of {name} failed {len(failures)} times in a row; it {last.cause}"


class StallTimer:
    """Times one process. Stopped time accumulates; the other states must be uninterrupted."""

    def __init__(self, timeouts_s: Mapping[ProcessState, float]) -> None:
        self._timeouts_s = timeouts_s
        self._state: ProcessState | None = None
        self._state_s = self._stopped_s = 0.0

    @property
    def is_idle(self) -> bool:
        """Whether this timer equals a new one."""
        return self._state is None and not self._stopped_s

    def advance_time(self, state: ProcessState | None, elapsed_s: float) -> ProcessFailure | None:
        """Add elapsed_s in state, which is None for a healthy process. Return any timeout."""
        self._state_s = elapsed_s + (self._state_s if state == self._state else 0.0)
        self._state, is_stopped = state, state == ProcessState.STOPPED
        rate = 1.0 if is_stopped else -STOPPED_DECAY_RATE
        self._stopped_s = max(self._stopped_s + rate * elapsed_s, 0.0)
        stalled_s = self._stopped_s if is_stopped else self._state_s
        if state is None or stalled_s < self._timeouts_s[state]:
            return None
        return ProcessFailure(f"was {state} for {stalled_s:.1f} s")
