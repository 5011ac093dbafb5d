"""Says what a command is doing whenever it has printed nothing for a while.

A timer signal drives it: commands fork, which is unsafe beside a thread.
"""

import contextlib
import os
import signal
import time
from collections.abc import Callable, Iterator

from orbital_rebalancer.base.stages import get_stage

TICK_S = 0.25
FIRST_INTERVAL_S = 1.5
MAX_INTERVAL_S = 30.0
"""The interval doubles while the stage stays the same."""


def _write_line(text: str) -> None:
    """Unbuffered, since the signal may have interrupted a write to sys.stderr."""
    with contextlib.suppress(OSError):
        os.write(2, os.fsencode(f"{text}\n"))


class Heartbeat:
    """The timer of a command, and the time of its last output."""

    def __init__(self) -> None:
        self.show_line: Callable[[str], None] = _write_line
        self._started_s = self._output_s = time.monotonic()
        self._interval_s = FIRST_INTERVAL_S
        self._stage: str | None = None

    def record_output(self) -> None:
        """Postpone the next line."""
        self._output_s, self._interval_s = time.monotonic(), FIRST_INTERVAL_S

    @contextlib.contextmanager
    def run_timer(self) -> Iterator[None]:
        """Child processes do not inherit the timer."""
        signal.signal(signal.SIGALRM, lambda *_: self._show_stage_if_due())
        signal.setitimer(signal.ITIMER_REAL, TICK_S, TICK_S)
        try:
            yield
        finally:
            signal.setitimer(signal.ITIMER_REAL, 0)

    def _show_stage_if_due(self) -> None:
        now_s, stage = time.monotonic(), get_stage()
        if stage != self._stage:
            self._stage, self._interval_s = stage, FIRST_INTERVAL_S
        if now_s - self._output_s >= self._interval_s:
            self._output_s, self._interval_s = now_s, min(2 * self._interval_s, MAX_INTERVAL_S)
            self.show_line(f"{stage or 'Working'} ... {now_s - self._started_s:.0f} s")


HEARTBEAT = Heartbeat()
