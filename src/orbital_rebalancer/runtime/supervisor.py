"""Starts, watches and restarts a host's processes."""

import asyncio
import contextlib
import secrets
import signal
from collections.abc import Callable, Sequence
from functools import partial

import psutil

from orbital_rebalancer.protocol.messages import Conflict, DeliveryFailure, NodeDown, Timeout
from orbital_rebalancer.records.codec import encode
from orbital_rebalancer.runtime.children import Child, Main, fork_children
from orbital_rebalancer.runtime.control import (
    CHILD_DECODER,
    CHILD_MESSAGE_BYTES,
    FaultFired,
    StopRun,
)
from orbital_rebalancer.runtime.coordinator_process import run_coordinator
from orbital_rebalancer.runtime.host import Host
from orbital_rebalancer.runtime.satellite_process import run_satellite

ChildEvent = DeliveryFailure | Conflict | NodeDown | FaultFired | StopRun

_RESTARTED_SIGNALS = (signal.SIGKILL, signal.SIGTERM, signal.SIGINT, signal.SIGHUP)


class Supervisor:
    """Children are keyed by endpoint. The kernel reports their deaths and stops at once."""

    def __init__(self, host: Host, on_event: Callable[[int, ChildEvent], None]) -> None:
        self._host = host
        self._on_event = on_event
        self._satellite_count = host.topology.satellite_count
        self._loop = asyncio.get_running_loop()
        self.children: dict[int, Child] = {}
        self._coordinator_ids: dict[int, str] = {}
        self.on_coordinator_change: Callable[[], None] = lambda: None
        self.on_blocking_operation: Callable[[], None] = lambda: None
        """Called after each kill, fork and disk fault: a series of them blocks the event loop."""
        self._loop.add_signal_handler(signal.SIGCHLD, self.poll_children)

    def start_children(self, endpoints: Sequence[int], is_fresh: bool = False) -> None:
        """Fork the processes of endpoints. is_fresh means that the stores were just provisioned."""
        if not endpoints:
            return
        self.on_blocking_operation()
        listeners = self._host.topology.listeners
        entries = [
            (self._build_main(item, is_fresh), [listener.socket for listener in listeners[item]])
            for item in endpoints
        ]
        for endpoint, child in zip(endpoints, fork_children(entries), strict=True):
            self.children[endpoint] = child
            self._loop.add_reader(child.control, self._read_control, endpoint, child)
        self.on_blocking_operation()

    def _build_main(self, endpoint: int, is_fresh: bool) -> Main:
        if endpoint < self._satellite_count:
            return partial(run_satellite, self._host, endpoint, is_fresh)
        slot, is_first = endpoint - self._satellite_count, endpoint not in self._coordinator_ids
        coordinator_id = self._coordinator_ids[endpoint] = f"{slot}-{secrets.token_hex(8)}"
        return partial(run_coordinator, self._host, slot, coordinator_id, is_first)

    def kill_child(self, endpoint: int) -> None:
        """Kill the process of endpoint, if it has one, without restarting it."""
        if child := self.children.pop(endpoint, None):
            self._loop.remove_reader(child.control)
            child.kill()
            self.on_blocking_operation()

    def kill_children(self) -> None:
        """End every process."""
        self._loop.remove_signal_handler(signal.SIGCHLD)
        self.on_blocking_operation = lambda: None
        for child in self.children.values():
            child.send_signal(signal.SIGKILL)
        for endpoint in list(self.children):
            self.kill_child(endpoint)

    def is_running(self, endpoint: int) -> bool:
        """Whether endpoint has a process that is not stopped."""
        return endpoint in self.children and not self.children[endpoint].is_stopped

    def list_coordinator_ids(self) -> list[str]:
        """Return the ids of the running coordinators."""
        return [
            item for endpoint, item in self._coordinator_ids.items() if self.is_running(endpoint)
        ]

    def measure_cpu_time_s(self) -> float:
        """Return the CPU time that the satellites' present processes have used."""
        total_s = 0.0
        for endpoint, child in self.children.items():
            if endpoint < self._satellite_count:
                total_s += sum(psutil.Process(child.process_id).cpu_times()[:2])
        return total_s

    def send_expiry(self, expiry: Timeout) -> None:
        """Pass expiry on. A satellite that cannot take it counts as down."""
        if self.is_running(expiry.satellite):
            try:
                self.children[expiry.satellite].control.send(encode(expiry))
            except OSError:
                self._on_event(expiry.satellite, NodeDown([expiry.satellite]))

    def _read_control(self, endpoint: int, child: Child) -> None:
        with contextlib.suppress(BlockingIOError, ConnectionResetError):
            while self.children.get(endpoint) is child:
                if not (data := child.control.recv(CHILD_MESSAGE_BYTES)):
                    self._loop.remove_reader(child.control)
                    return
                self._on_event(endpoint, CHILD_DECODER.decode(data))

    def poll_children(self) -> None:
        """Report the processes that have stopped or ended, and restart the latter."""
        for endpoint, child in list(self.children.items()):
            was_stopped = child.is_stopped
            child.poll()
            if child.exit_code is None and child.is_stopped == was_stopped:
                continue
            self._read_control(endpoint, child)
            if self.children.get(endpoint) is not child:
                continue  # its last message was a fault, which killed it
            if child.exit_code is not None:
                self.kill_child(endpoint)
                if -child.exit_code in _RESTARTED_SIGNALS:
                    self.start_children([endpoint])
                else:
                    reason = f"the process of endpoint {endpoint} ended with code {child.exit_code}"
                    self._on_event(endpoint, StopRun("failed", reason))
            if endpoint >= self._satellite_count:
                self.on_coordinator_change()
            elif child.exit_code is not None or child.is_stopped:
                self._on_event(endpoint, NodeDown([endpoint]))
