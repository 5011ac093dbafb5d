"""Lets a host's satellites train in the order of the reduction, so that few updates are buffered.

The order changes no result, and is only advisory: it is ignored while the workers stay idle, so
the entries of stopped satellites block no other (journal/large-model-rounds.md).
"""

import mmap
import time
from collections.abc import Iterator
from contextlib import contextmanager

import numpy as np

REQUESTS_PER_WORKER = 2
MAX_IDLE_S = 3.0
"""During a broadcast, a worker with a pending request can wait seconds for a core."""
MIN_SECONDS_PER_PARAMETER = 5e-9
"""A lower bound on the duration of one request."""


class TrainingQueue:
    """Created before the forks. Each satellite writes only its own entry."""

    def __init__(
        self, satellite_count: int, parameter_count: int, worker_transitions: memoryview
    ) -> None:
        """A worker's counter in worker_transitions is odd while it serves a request."""
        self._due_times_s = np.frombuffer(mmap.mmap(-1, 8 * satellite_count), np.float64)
        self._due_times_s.fill(np.inf)
        self._transitions = np.frombuffer(worker_transitions, np.int64)
        self._transition_count, self._active_clock_s = 0, 0.0
        self._interval_s = MIN_SECONDS_PER_PARAMETER * parameter_count / len(self._transitions)

    @contextmanager
    def hold_entry(self, satellite: int, due_s: float) -> Iterator[None]:
        """Queue satellite, whose update must leave at the mission time due_s."""
        self._due_times_s[satellite] = due_s
        self._active_clock_s = time.monotonic()
        try:
            yield
        finally:
            self.remove_entry(satellite)

    def remove_entry(self, satellite: int) -> None:
        self._due_times_s[satellite] = np.inf

    def poll_delay_s(self, satellite: int) -> float:
        """Return the time until satellite should poll again, or 0 if it may train."""
        previous_count, self._transition_count = self._transition_count, self._transitions.sum()
        if previous_count != self._transition_count or (self._transitions % 2).any():
            self._active_clock_s = time.monotonic()
        elif time.monotonic() - self._active_clock_s >= MAX_IDLE_S:
            return 0.0
        before, after = np.split(self._due_times_s, [satellite])
        rank = int((before <= after[0]).sum() + (after < after[0]).sum())
        if (excess_count := rank + 1 - REQUESTS_PER_WORKER * len(self._transitions)) > 0:
            return excess_count * self._interval_s
        self._due_times_s[satellite] = -np.inf  # no later entry can overtake its request
        return 0.0
