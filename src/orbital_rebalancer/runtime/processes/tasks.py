"""Auxiliary processes: every child of a launcher that is not a satellite or a coordinator."""

import contextlib
import math
import select
import socket
import sys
from collections.abc import Callable, Sequence

import psutil

from orbital_rebalancer.base.processes.process_tree import PROCESS_ERRORS, list_process_tree
from orbital_rebalancer.runtime.hosts.control import CHILD_DECODER, CHILD_MESSAGE_BYTES, StopRun
from orbital_rebalancer.runtime.processes.activity import TICK_S, ObserverClock
from orbital_rebalancer.runtime.processes.children import fork_children, read_work_state
from orbital_rebalancer.runtime.processes.process_health import (
    DISK_TIMEOUT_FACTOR,
    ProcessFailure,
    ProcessState,
    StallTimer,
    describe_exit,
    find_fatal_reason,
)

_RESULT_PREFIX = b"\0"
"""Distinguishes a result from an encoded StopRun."""


def _read_process_tree(process_id: int) -> dict[int, tuple[ProcessState, int]]:
    """Return the state and the context switch count of a process and of each descendant."""
    tree = {}
    with contextlib.suppress(*PROCESS_ERRORS):
        for member in list_process_tree(psutil.Process(process_id)):
            with contextlib.suppress(*PROCESS_ERRORS):
                if member.status() != psutil.STATUS_ZOMBIE:
                    switch_count = sum(member.num_ctx_switches())
                    tree[member.pid] = read_work_state(member.pid), switch_count
    return tree


class Task:
    """Runs an idempotent function in a child process, and again if that process dies or hangs."""

    def __init__(
        self,
        name: str,
        function: Callable[[], bytes | None],
        stopped_timeout_s: float,
        blocked_timeout_s: float,
        kept_sockets: Sequence[socket.socket] = (),
        get_progress_count: Callable[[], int] = lambda: 0,
    ) -> None:
        """blocked_timeout_s limits the time in which neither the process nor a descendant runs.

        Failures are not consecutive if the result of get_progress_count changes between them.
        """
        self._get_progress_count = get_progress_count
        self._name, self._function, self._kept_sockets = name, function, kept_sockets
        self._timeouts_s = {
            ProcessState.STOPPED: stopped_timeout_s,
            ProcessState.IN_DISK_WAIT: max(
                blocked_timeout_s, DISK_TIMEOUT_FACTOR * stopped_timeout_s
            ),
            ProcessState.SLEEPING: blocked_timeout_s,
        }
        self._failures: list[ProcessFailure] = []
        self.outcome: bytes | StopRun | None = None
        """The function's short result, or why there is none. None while the task runs."""
        self._start_process()

    def inspect_process(self, elapsed_s: float) -> None:
        """Set outcome if the task is over, and restart its process if that has failed."""
        if self.outcome is not None:
            return
        self.child.poll()  # precedes the read, so that the last message of a dead process is seen
        try:
            message = self.child.control.recv(CHILD_MESSAGE_BYTES)
        except BlockingIOError:
            message = None
        except ConnectionResetError:  # it died before it read its start signal
            message = b""
        if message:
            self.close()
            is_result = message.startswith(_RESULT_PREFIX)
            self.outcome = message[1:] if is_result else CHILD_DECODER.decode(message)
        elif message is not None or self.child.exit_code is not None:
            self.close()
            self._restart_process(describe_exit(self.child.exit_code or 0))
        elif failure := self._timer.advance_time(self._read_stalled_state(), elapsed_s):
            self.close()
            self._restart_process(failure)
        else:
            self._uptime_s += elapsed_s

    def wait_for_outcome(self, timeout_s: float = math.inf) -> bytes | StopRun:
        """Supervise the task without an event loop. After timeout_s, end it as stalled."""
        clock, waited_s = ObserverClock(), 0.0
        with contextlib.closing(self):
            while self.outcome is None and waited_s < timeout_s:
                poller = select.poll()
                poller.register(self.child.control, select.POLLIN)
                poller.poll(1000 * TICK_S)
                self.inspect_process(elapsed_s := clock.measure_tick_s())
                waited_s += elapsed_s
        if self.outcome is None:
            self.outcome = StopRun("stalled", f"{self._name} did not end within {timeout_s:g} s")
        return self.outcome

    def close(self) -> None:
        """End the process."""
        self.child.kill()

    def _start_process(self) -> None:
        def send_result(control: socket.socket) -> None:
            control.send(_RESULT_PREFIX + (self._function() or b""))

        self._timer, self._uptime_s = StallTimer(self._timeouts_s), 0.0
        self._start_progress_count = self._get_progress_count()
        self._tree: dict[int, tuple[ProcessState, int]] = {}
        (self.child,) = fork_children([(send_result, self._kept_sockets)])

    def _restart_process(self, failure: ProcessFailure) -> None:
        has_progressed = self._uptime_s > 2 * max(self._timeouts_s.values())
        has_progressed |= self._get_progress_count() != self._start_progress_count
        self._failures = [failure] if has_progressed else [*self._failures, failure]
        if reason := find_fatal_reason(self._name, self._failures):
            self.outcome = StopRun("failed", reason)
        else:
            print(f"Restarting {self._name}, which {failure.cause}", file=sys.stderr, flush=True)
            self._start_process()

    def _read_stalled_state(self) -> ProcessState | None:
        previous_tree, self._tree = self._tree, _read_process_tree(self.child.process_id)
        states = {state for state, _ in self._tree.values()}
        state = next(filter(states.__contains__, ProcessState), ProcessState.STOPPED)
        has_run = state == ProcessState.RUNNABLE or self._tree != previous_tree
        return None if has_run and state != ProcessState.STOPPED else state
