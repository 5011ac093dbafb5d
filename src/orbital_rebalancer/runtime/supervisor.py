"""Starts, watches and restarts a host's processes."""

import asyncio
import contextlib
import secrets
import signal
from collections.abc import Callable, Sequence
from functools import partial

import psutil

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
from orbital_rebalancer.runtime.activity import set_parity
from orbital_rebalancer.runtime.children import Child, Main, fork_child, fork_children
from orbital_rebalancer.runtime.control import (
    CHILD_DECODER,
    CHILD_MESSAGE_BYTES,
    FaultFired,
    LogFailure,
    Probe,
    StopRun,
)
from orbital_rebalancer.runtime.coordinator_process import run_coordinator
from orbital_rebalancer.runtime.host import Host
from orbital_rebalancer.runtime.satellite_process import run_satellite
from orbital_rebalancer.training.rehearsal import warm_up_training

ChildEvent = (
    DeliveryFailure
    | Conflict
    | TickDone
    | NodeDown
    | FaultFired
    | StopRun
    | LogFailure
    | UnscheduledFault
)

MAX_CRASH_COUNT = 5
MAX_TERMINATION_COUNT = 20
"""The run stops when a process has failed this often without training or committing in between.

The second limit is for the signals with which another program ends a process.
"""
_TERMINATION_SIGNALS = (signal.SIGKILL, signal.SIGTERM, signal.SIGINT, signal.SIGHUP)


class Supervisor:
    """Children are keyed by endpoint. The kernel reports their deaths at once."""

    def __init__(self, host: Host, on_event: Callable[[int, ChildEvent], None]) -> None:
        self._host = host
        self._on_event = on_event
        self._satellite_count = host.topology.satellite_count
        self._loop = asyncio.get_running_loop()
        self.children: dict[int, Child] = {}
        self._services: dict[Main, Child] = {}
        self._coordinator_ids: dict[int, str] = {}
        self.on_coordinator_change: Callable[[], None] = lambda: None
        self._loop.add_signal_handler(signal.SIGCHLD, self._schedule_poll)
        self._is_poll_scheduled = False
        warm_up_training(host.job.scenario, host.job.trainer, host.job.dataset, host.job.world)

    def start_service(self, main: Main) -> None:
        """Run main in a process that has no endpoint, and restart it if a signal ends it."""
        self._services[main] = fork_child(main)

    def start_children(self, endpoints: Sequence[int], is_fresh: bool = False) -> None:
        """Fork the processes of endpoints. is_fresh means that the stores were just provisioned."""
        if not endpoints:
            return
        listeners = self._host.topology.listeners
        entries = [
            (self._build_main(node, is_fresh), [listener.socket for listener in listeners[node]])
            for node in endpoints
        ]
        for endpoint in endpoints:
            set_parity(self._host.counters.transitions, endpoint, endpoint < self._satellite_count)
        for endpoint, child in zip(endpoints, fork_children(entries), strict=True):
            self.children[endpoint] = child
            self._loop.add_reader(child.control, self._read_control, endpoint, child)

    def _build_main(self, endpoint: int, is_fresh: bool) -> Main:
        if endpoint < self._satellite_count:
            return partial(run_satellite, self._host, endpoint, is_fresh)
        slot, is_first = endpoint - self._satellite_count, endpoint not in self._coordinator_ids
        coordinator_id = self._coordinator_ids[endpoint] = f"{slot}-{secrets.token_hex(8)}"
        return partial(run_coordinator, self._host, slot, coordinator_id, is_first, is_fresh)

    def kill_child(self, endpoint: int) -> None:
        """Kill the process of endpoint, if it has one, without restarting it."""
        if child := self.children.pop(endpoint, None):
            self._loop.remove_reader(child.control)
            child.kill()

    def kill_children(self) -> None:
        """End every process."""
        self._loop.remove_signal_handler(signal.SIGCHLD)
        for child in (*self._services.values(), *self.children.values()):
            child.send_signal(signal.SIGKILL)
        for endpoint in list(self.children):
            self.kill_child(endpoint)
        while self._services:
            self._services.popitem()[1].kill()

    def restart_child(self, endpoint: int, cause: str, max_count: int = MAX_CRASH_COUNT) -> None:
        """Replace a process after an unscheduled fault, or stop the run at max_count in a row."""
        name, counts = self._host.get_endpoint_name(endpoint), self._host.counters.failures
        self.kill_child(endpoint)
        self._on_event(endpoint, UnscheduledFault(name, cause))
        counts[endpoint] += 1
        if counts[endpoint] >= max_count:
            reason = f"the process of {name} failed {counts[endpoint]} times in a row; it {cause}"
            self._on_event(endpoint, StopRun("failed", reason))
        else:
            self.start_children([endpoint])
            self._report_down(endpoint)

    def is_running(self, endpoint: int) -> bool:
        """Whether endpoint has a process that no scheduled fault has stopped."""
        return endpoint in self.children and not self.children[endpoint].has_scheduled_fault

    def list_coordinator_ids(self) -> list[str]:
        """Return the ids of the running coordinators."""
        return [
            coordinator_id
            for endpoint, coordinator_id in self._coordinator_ids.items()
            if self.is_running(endpoint)
        ]

    def measure_leader_cpu_time_s(self) -> float | None:
        """Return the CPU time of the leader's process, or None if this host has no leader."""
        for endpoint in filter(self.is_running, self._coordinator_ids):
            if self._host.counters.transitions[endpoint] % 2:
                return sum(psutil.Process(self.children[endpoint].process_id).cpu_times()[:4])
        return None

    def send_message(self, satellite: int, message: Timeout | Tick | Probe) -> bool:
        """Write to the control socket of a running satellite. Return whether that worked."""
        try:
            self.children[satellite].control.send(encode(message))
        except OSError:
            return False
        return True

    def send_timer_event(self, event: Timeout | Tick) -> None:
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
        for main, service in self._services.items():
            service.poll()
            if (service.exit_code or 0) < 0:
                service.control.close()
                self.start_service(main)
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
            number = -exit_code
            max_count = MAX_TERMINATION_COUNT if number in _TERMINATION_SIGNALS else MAX_CRASH_COUNT
            cause = f"died of signal {number} ({signal.strsignal(number)})"
            self.restart_child(endpoint, cause, max_count)
