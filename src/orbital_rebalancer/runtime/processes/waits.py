"""The leader's waits. Each has a name and a deadline, and its launcher sees the present one."""

from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from enum import StrEnum
from typing import NamedTuple, TypeVar

from orbital_rebalancer.base.errors import InfeasibleError
from orbital_rebalancer.runtime.processes.activity import ObserverClock, SharedCounters

Item = TypeVar("Item")
MIN_WRITE_BYTES_PER_S = 5e6
"""A write's deadline is extended by its size at this rate."""


class Wait(StrEnum):
    """What a leader waits for."""

    COMMIT_LOG = "the commit log"
    DISK = "its disk"
    MAJORITY = "a majority of the hosts"
    LAUNCHERS = "the launchers to begin the attempt"
    REPORTS = "the satellites' reports"
    REPLICATION = "a majority of the hosts to store a model version"
    TENSOR_COPY = "another host's copy of a tensor file"
    PLANNER = "the planner"


_WAITS = (None, *Wait)


class WaitState(NamedTuple):
    """One wait. sequence_number distinguishes it from earlier ones of its kind."""

    wait: Wait | None
    byte_count: int
    sequence_number: int


def read_wait_state(counters: SharedCounters, endpoint: int) -> WaitState:
    """Return the present wait of the coordinator at endpoint."""
    return WaitState(
        _WAITS[counters.wait_kinds[endpoint]],
        counters.wait_byte_counts[endpoint],
        counters.wait_counts[endpoint],
    )


class Deadline:
    """Expires after timeout_s in which this process ran. Poll it at least once per tick."""

    def __init__(self, wait: Wait, timeout_s: float) -> None:
        self._wait, self._timeout_s = wait, timeout_s
        self.restart_timer()

    def restart_timer(self) -> None:
        """Record progress."""
        self._clock, self._waited_s = ObserverClock(), 0.0

    def has_expired(self) -> bool:
        self._waited_s += self._clock.measure_tick_s()
        return self._waited_s > self._timeout_s

    def build_error(self, cause: str) -> InfeasibleError:
        """Return the error that ends the run at this deadline."""
        return InfeasibleError(
            f"the leader waited cluster.stall_timeout_s = {self._timeout_s:g} for {self._wait}: "
            f"{cause}. The run can be resumed."
        )


class WaitTracker:
    """A coordinator's side."""

    def __init__(self, counters: SharedCounters, endpoint: int, stall_timeout_s: float) -> None:
        self._counters, self._endpoint, self._timeout_s = counters, endpoint, stall_timeout_s

    @contextmanager
    def enter_wait(self, wait: Wait, byte_count: int = 0) -> Iterator[Deadline]:
        """Publish wait, which writes byte_count bytes, and yield its deadline."""
        counters, endpoint = self._counters, self._endpoint
        counters.wait_counts[endpoint] += 1
        counters.wait_byte_counts[endpoint] = byte_count
        counters.wait_kinds[endpoint] = _WAITS.index(wait)
        try:
            yield Deadline(wait, self._timeout_s)
        finally:
            counters.wait_kinds[endpoint] = 0

    def track_items(self, items: Iterable[Item]) -> Iterator[Item]:
        """Yield items, and publish each one as progress."""
        for item in items:
            self.publish_progress()
            yield item

    def publish_progress(self) -> None:
        """Tell the launcher that the leader has completed a step of a long operation."""
        self._counters.wait_counts[self._endpoint] += 1

    def publish_health(self, can_lead: bool) -> None:
        """Tell the launcher the result of HostHealth.can_lead."""
        self._counters.cannot_lead[self._endpoint] = not can_lead


class WaitTimer:
    """A launcher's side: it times the leader's waits, since a blocked leader cannot. No I/O."""

    def __init__(self, failure_timeout_s: float) -> None:
        self._timeout_s = failure_timeout_s
        self._waited_s = 0.0
        self.state = WaitState(None, 0, 0)

    def advance_time(self, state: WaitState, blocked_s: float) -> None:
        """Add blocked_s, in which the leader was in state and none of its threads was runnable."""
        self._waited_s = self._waited_s + blocked_s if state == self.state else 0.0
        self.state = state

    @property
    def is_write_overdue(self) -> bool:
        """Whether the leader is late with a write that a leader on another host could complete."""
        timeout_s = self._timeout_s + self.state.byte_count / MIN_WRITE_BYTES_PER_S
        return self.state.wait in (Wait.COMMIT_LOG, Wait.DISK) and self._waited_s > timeout_s
