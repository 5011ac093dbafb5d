"""Starts, watches and restarts a host's processes."""

import asyncio
import contextlib
import secrets
import signal
from collections.abc import Callable, Sequence
from functools import partial

from orbital_rebalancer.base.scratch import compact_heap
from orbital_rebalancer.protocol.messages import (
    Conflict,
    DeliveryFailure,
    NodeDown,
    Tick,
    TickDone,
    Timeout,
)
from orbital_rebalancer.records.codec import encode
from orbital_rebalancer.records.history import UnscheduledFault
from orbital_rebalancer.runtime.hosts.control import (
    CHILD_DECODER,
    CHILD_MESSAGE_BYTES,
    FaultFired,
    LogFailure,
    Probe,
    RelayedCall,
    StopRun,
)
from orbital_rebalancer.runtime.hosts.host import Host
from orbital_rebalancer.runtime.processes.activity import set_parity
from orbital_rebalancer.runtime.processes.children import (
    Child,
    Main,
    PreparedMain,
    fork_children,
    signal_exits,
)
from orbital_rebalancer.runtime.processes.coordinator_process import run_coordinator
from orbital_rebalancer.runtime.processes.process_health import (
    ProcessFailure,
    describe_exit,
    find_fatal_reason,
)
from orbital_rebalancer.runtime.processes.process_limits import (
    MAX_FORK_BATCH_SIZE,
    can_keep_listeners,
)
from orbital_rebalancer.runtime.processes.satellite_process import prepare_satellite
from orbital_rebalancer.runtime.processes.satellite_progress import MIN_PLAN_COUNT
from orbital_rebalancer.runtime.processes.tasks import Task
from orbital_rebalancer.training.validation import warm_up_training
from orbital_rebalancer.transport.addresses import Address, create_listener
from orbital_rebalancer.transport.connection import MAX_PENDING_HANDSHAKE_COUNT, Listener

MIN_COMPACTION_FORK_COUNT = 100
"""compact_heap takes about 0.1 s, and saves 5 ms of CPU time for each process."""

ChildEvent = (
    DeliveryFailure
    | Conflict
    | TickDone
    | NodeDown
    | FaultFired
    | StopRun
    | LogFailure
    | UnscheduledFault
    | RelayedCall
)


def _close_listeners(listeners: list[Listener]) -> list[Address]:
    addresses = [listener.socket.getsockname()[:2] for listener in listeners]
    for listener in listeners:
        listener.socket.close()
    return addresses


def _reopen_listeners(listeners: list[Listener], addresses: list[Address]) -> None:
    listeners[:] = [
        Listener(create_listener(address, MAX_PENDING_HANDSHAKE_COUNT), listener.security)
        for listener, address in zip(listeners, addresses, strict=True)
    ]


class Supervisor:
    """Satellites and coordinators are children, keyed by endpoint. Other processes are tasks."""

    def __init__(self, host: Host, on_event: Callable[[int, ChildEvent], None]) -> None:
        self._host = host
        self._on_event = on_event
        self._satellite_count = host.topology.satellite_count
        self._loop = asyncio.get_running_loop()
        self.children: dict[int, Child] = {}
        self._exiting: dict[int, Child] = {}
        """The killed satellites that have not been reaped."""
        self._tasks: dict[Task, Callable[[bytes | StopRun], None]] = {}
        self._coordinator_tokens: dict[int, int] = {}
        self._failures: dict[int, list[ProcessFailure]] = {}
        """Per endpoint. The list is obsolete once progress has reset SharedCounters.failures."""
        self._start_epochs: dict[int, int] = {}
        self._lent_addresses: dict[int, list[Address]] = {}
        """Of the listeners that only their satellite's process has open."""
        self.epoch = 0
        """The epoch that the leader has begun last."""
        self.on_coordinator_change: Callable[[], None] = lambda: None
        self._loop.add_signal_handler(signal.SIGCHLD, self._schedule_poll)
        self._is_poll_scheduled = False
        warm_up_training(host.job.scenario, host.job.trainer, host.job.dataset, host.job.world)

    def watch_task(self, task: Task, on_outcome: Callable[[bytes | StopRun], None]) -> None:
        """Supervise task until it has an outcome, or until release_task."""
        self._tasks[task] = on_outcome
        self._loop.add_reader(task.child.control, self._inspect_task, task, 0.0)

    def release_task(self, task: Task) -> None:
        """Stop supervising task. Its process goes on."""
        if self._tasks.pop(task, None):
            self._loop.remove_reader(task.child.control)

    def cancel_task(self, task: Task) -> None:
        """End the process of task, without an outcome."""
        self.release_task(task)
        task.close()

    def inspect_tasks(self, elapsed_s: float) -> None:
        """Restart the tasks that hang, elapsed_s after the previous call."""
        for task in filter(self._tasks.__contains__, list(self._tasks)):
            self._inspect_task(task, elapsed_s)

    def _inspect_task(self, task: Task, elapsed_s: float) -> None:
        on_outcome = self._tasks[task]
        self.release_task(task)  # a restart replaces the control socket
        task.inspect_process(elapsed_s)
        if task.outcome is None:
            self.watch_task(task, on_outcome)
        else:
            on_outcome(task.outcome)

    def start_children(self, endpoints: Sequence[int], is_fresh: bool = False) -> None:
        """Fork the processes of endpoints. is_fresh means that the stores were just provisioned."""
        if len(endpoints) >= MIN_COMPACTION_FORK_COUNT:
            compact_heap()
        for first in range(0, len(endpoints), MAX_FORK_BATCH_SIZE):
            self._start_batch(endpoints[first : first + MAX_FORK_BATCH_SIZE], is_fresh)

    def _start_batch(self, endpoints: Sequence[int], is_fresh: bool) -> None:
        listeners, host_count = self._host.topology.listeners, len(self._host.deployment.hosts)
        keeps_listeners = can_keep_listeners(len(self._host.satellites), host_count)
        entries = [
            (self._build_main(node, is_fresh), [listener.socket for listener in listeners[node]])
            for node in endpoints
        ]
        for endpoint in endpoints:
            if exiting := self._exiting.pop(endpoint, None):
                exiting.kill()  # Its peers must find their old connections closed.
            set_parity(self._host.counters.transitions, endpoint, endpoint < self._satellite_count)
        for endpoint, child in zip(endpoints, fork_children(entries), strict=True):
            self.children[endpoint], self._start_epochs[endpoint] = child, self.epoch
            self._loop.add_reader(child.control, self._read_control, endpoint, child)
            if endpoint < self._satellite_count and not keeps_listeners:
                self._lent_addresses[endpoint] = _close_listeners(listeners[endpoint])

    def _build_main(self, endpoint: int, is_fresh: bool) -> Main:
        if endpoint < self._satellite_count:
            return PreparedMain(partial(prepare_satellite, self._host, endpoint, is_fresh))
        slot, is_first = endpoint - self._satellite_count, endpoint not in self._coordinator_tokens
        token = self._coordinator_tokens[endpoint] = 1 + secrets.randbits(62)
        coordinator_id = self._host.format_coordinator_id(endpoint, token)
        return partial(run_coordinator, self._host, slot, coordinator_id, is_first, is_fresh)

    def kill_child(self, endpoint: int) -> None:
        """Kill the process of endpoint, if it has one, without restarting it.

        It then changes no file. An exit can take 0.3 s, so an idle satellite's is not awaited.
        """
        if child := self.children.pop(endpoint, None):
            self._loop.remove_reader(child.control)
            child.send_signal(signal.SIGKILL)
            is_idle = self._host.counters.transitions[endpoint] % 2 == 0
            if is_idle and endpoint < self._satellite_count and not self._lent_addresses:
                self._exiting[endpoint] = child
            else:
                child.kill()
        if addresses := self._lent_addresses.pop(endpoint, None):
            _reopen_listeners(self._host.topology.listeners[endpoint], addresses)

    def kill_children(self) -> None:
        """End every satellite and coordinator."""
        self._loop.remove_signal_handler(signal.SIGCHLD)
        self._lent_addresses.clear()
        signal_exits(self.children.values())
        for endpoint in list(self.children):
            self.kill_child(endpoint)
        while self._exiting:
            self._exiting.popitem()[1].kill()

    def restart_child(self, endpoint: int, failure: ProcessFailure) -> None:
        """Replace a process after an unscheduled fault, or stop the run if it keeps failing."""
        name, counts = self._host.get_endpoint_name(endpoint), self._host.counters.failures
        self.kill_child(endpoint)
        self._on_event(endpoint, UnscheduledFault(name, failure.cause))
        is_consecutive = counts[endpoint] > 0 and not self._was_idle(endpoint)
        failures = [*self._failures[endpoint], failure] if is_consecutive else [failure]
        self._failures[endpoint], counts[endpoint] = failures, len(failures)
        if reason := find_fatal_reason(name, failures):
            self._on_event(endpoint, StopRun("failed", reason))
        else:
            self.start_children([endpoint])
            self._report_down(endpoint)

    def _was_idle(self, endpoint: int) -> bool:
        """Whether a satellite outlived several epochs, and failed while it had no work.

        One without a contact gets no plan, so it cannot show progress in another way.
        """
        counters = self._host.counters
        return (
            endpoint < self._satellite_count
            and counters.transitions[endpoint] % 2 == 0
            and not counters.has_unfinished_training[endpoint]
            and self.epoch > self._start_epochs[endpoint] + MIN_PLAN_COUNT
        )

    def is_running(self, endpoint: int) -> bool:
        """Whether endpoint has a process that no scheduled fault has stopped."""
        return endpoint in self.children and not self.children[endpoint].has_scheduled_fault

    def get_coordinator_token(self, endpoint: int) -> int:
        """Return the random part of a coordinator's id, or 0 unless it is running."""
        return self._coordinator_tokens[endpoint] if self.is_running(endpoint) else 0

    def send_message(self, satellite: int, message: Timeout | Tick | Probe | RelayedCall) -> bool:
        """Write to the control socket of a running satellite. Return whether that worked."""
        try:
            self.children[satellite].control.send(encode(message))
        except OSError:
            return False
        return True

    def send_timer_event(self, event: Timeout | Tick | RelayedCall) -> None:
        """Forward event to its satellite, and report the satellite down if the send fails."""
        if self.is_running(event.satellite) and not self.send_message(event.satellite, event):
            self._report_down(event.satellite)

    def _report_down(self, endpoint: int) -> None:
        if endpoint >= self._satellite_count:
            self.on_coordinator_change()
        else:
            self._on_event(endpoint, NodeDown([endpoint]))

    def _read_control(self, endpoint: int, child: Child) -> None:
        with contextlib.suppress(BlockingIOError):
            while self.children.get(endpoint) is child:
                try:
                    data = child.control.recv(CHILD_MESSAGE_BYTES)
                except ConnectionResetError:
                    continue  # it died with unread messages; those that it sent follow
                if not data:
                    self._loop.remove_reader(child.control)
                    return
                event = CHILD_DECODER.decode(data)
                child.has_scheduled_fault |= isinstance(event, FaultFired)
                if endpoint < self._satellite_count or not isinstance(event, FaultFired):
                    self._on_event(endpoint, event)

    def _schedule_poll(self) -> None:
        """Poll once for all the signals of one turn of the event loop."""
        if not self._is_poll_scheduled:
            self._is_poll_scheduled = True
            self._loop.call_soon(self._poll_children)

    def _poll_children(self) -> None:
        """Restart the processes that have ended. Watchdog times out unscheduled stops."""
        self._is_poll_scheduled = False
        for endpoint, child in list(self._exiting.items()):
            child.poll()
            if child.exit_code is not None:
                self._exiting.pop(endpoint).control.close()
        for endpoint, child in list(self.children.items()):
            was_stopped = child.is_stopped
            child.poll()
            if child.exit_code is None and child.is_stopped == was_stopped:
                continue
            self._read_control(endpoint, child)
            if self.children.get(endpoint) is not child:
                continue  # its last message was a fault, which killed it
            if child.exit_code is not None:
                self._handle_exit(endpoint, child.exit_code)
            elif endpoint >= self._satellite_count:
                self.on_coordinator_change()

    def _handle_exit(self, endpoint: int, exit_code: int) -> None:
        if exit_code >= 0:
            self.kill_child(endpoint)
            name = self._host.get_endpoint_name(endpoint)
            reason = f"the process of {name} exited with status {exit_code}"
            self._on_event(endpoint, StopRun("failed", reason))
        elif self.children[endpoint].has_scheduled_fault:
            self.kill_child(endpoint)
            self.start_children([endpoint])
            self._report_down(endpoint)
        else:
            self.restart_child(endpoint, describe_exit(exit_code))
