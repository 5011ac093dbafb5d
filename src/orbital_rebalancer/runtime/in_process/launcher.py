"""The in-process engine: one child runs all nodes, and the command's process supervises it.

The child keeps the state of the user's code out of the process that writes the results, and can be
killed at any point, like the processes of the other engine (journal/in-process-engine.md).
"""

import contextlib
import gc
import os
import select
import signal
import socket
from collections.abc import Callable, Iterator, Sequence
from functools import partial

import msgspec
import psutil

from orbital_rebalancer.base.errors import ViolationError
from orbital_rebalancer.protocol.leading.attempt import ConflictError
from orbital_rebalancer.records.codec import build_decoder, encode
from orbital_rebalancer.records.history import HostStopped
from orbital_rebalancer.runtime.files.history_writer import HistoryWriter
from orbital_rebalancer.runtime.hosts.control import CHILD_MESSAGE_BYTES, Progress, StopRun
from orbital_rebalancer.runtime.hosts.host import Host
from orbital_rebalancer.runtime.in_process.host import InProcessHost
from orbital_rebalancer.runtime.processes.activity import TICK_S, ObserverClock, allocate_counters
from orbital_rebalancer.runtime.processes.children import Child, describe_lost_log, fork_children
from orbital_rebalancer.runtime.processes.process_health import ProcessState, describe_exit
from orbital_rebalancer.runtime.processes.tasks import Task

GC_ALLOCATION_COUNT = 10_000
"""A round's objects outlive the default of 700, so collections would take 3% of the time."""


class _ProgressReport(msgspec.Struct, frozen=True, tag=True):
    progress: Progress


_DECODER = build_decoder(_ProgressReport | StopRun)


def _run_nodes(host: Host, is_fresh: bool, step_counts: memoryview, control: socket.socket) -> None:
    """The main function of the child."""

    def send_progress(progress: Progress) -> None:
        control.send(encode(_ProgressReport(progress)))

    nodes = InProcessHost(host, is_fresh, send_progress)
    gc.freeze()
    gc.set_threshold(GC_ALLOCATION_COUNT)
    try:
        while nodes.run_step():
            step_counts[0] += 1
    except ConflictError as error:
        raise ViolationError(describe_lost_log(error)) from None
    nodes.finish()
    control.send(encode(StopRun("finished")))


class _StepTimer:
    """Measures how long the child's present step has taken, except for its wait for a core."""

    def __init__(self, child: Child, step_counts: memoryview) -> None:
        self._child, self._step_counts = child, step_counts
        self._process = psutil.Process(child.process_id)
        self._step_count, self._cpu_time_s, self._duration_s = 0, 0.0, 0.0

    def measure_duration_s(self, elapsed_s: float) -> float:
        previous_cpu_time_s, self._cpu_time_s = self._cpu_time_s, sum(self._process.cpu_times()[:2])
        if self._step_count != self._step_counts[0]:
            self._step_count, self._duration_s = self._step_counts[0], 0.0
        elif self._child.read_state() == ProcessState.RUNNABLE:
            self._duration_s += self._cpu_time_s - previous_cpu_time_s
        else:
            self._duration_s += elapsed_s
        return self._duration_s


@contextlib.contextmanager
def _collect_stop_signals() -> Iterator[list[int]]:
    """Yield the list of the signals that have arrived. None of them interrupts the final sync."""
    received: list[int] = []
    previous_handlers = {
        number: signal.signal(number, lambda number, frame: received.append(number))
        for number in (signal.SIGINT, signal.SIGTERM)
    }
    try:
        yield received
    finally:
        for number, handler in previous_handlers.items():
            signal.signal(number, handler)


def _receive_message(child: Child) -> _ProgressReport | StopRun | None:
    """Wait for up to one tick. The end of child's process gives a StopRun."""
    poller = select.poll()
    poller.register(child.control, select.POLLIN)
    if not poller.poll(1000 * TICK_S):
        return None
    with contextlib.suppress(ConnectionResetError):  # It died before it read its start signal.
        if data := child.control.recv(CHILD_MESSAGE_BYTES):
            message: _ProgressReport | StopRun = _DECODER.decode(data)
            return message
    child.kill()
    cause = describe_exit(child.exit_code or 0).cause
    reason = f"the in-process engine {cause}. `resume` continues the run."
    return StopRun("stalled" if child.exit_code == -signal.SIGKILL else "failed", reason)


def run_in_process(
    host: Host, is_fresh: bool, on_progress: Callable[[Progress], None], tasks: Sequence[Task]
) -> StopRun | None:
    """Return why the run ended, or None if a signal interrupted it, like Launcher.run."""
    step_counts, clock = allocate_counters(1), ObserverClock()
    timeout_s = host.job.scenario.cluster.stall_timeout_s
    process_key = os.getpid(), psutil.Process().create_time()
    with _collect_stop_signals() as signals, contextlib.ExitStack() as stack:
        history = stack.enter_context(contextlib.closing(HistoryWriter(host.history_path)))
        stack.callback(history.write, HostStopped())
        (child,) = fork_children([(partial(_run_nodes, host, is_fresh, step_counts), ())])
        stack.callback(child.kill)
        timer = _StepTimer(child, step_counts)
        while not signals:
            if isinstance(message := _receive_message(child), StopRun):
                # A service manager signals each process, in any order.
                return None if child.exit_code == -signal.SIGTERM else message
            if message is not None:
                on_progress(msgspec.structs.replace(message.progress, launcher=process_key))
            elapsed_s = clock.measure_tick_s()
            for task in tasks:
                task.inspect_process(elapsed_s)
            if timer.measure_duration_s(elapsed_s) > timeout_s:
                return StopRun(
                    "stalled",
                    "one step of the in-process engine took longer than "
                    f"cluster.stall_timeout_s = {timeout_s:g} s",
                )
    return None
