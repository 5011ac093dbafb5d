"""A coordinator's connections to the launchers, and which hosts take part in an attempt."""

import asyncio
import signal
from collections.abc import Callable, Sequence
from dataclasses import dataclass

from orbital_rebalancer.execution.leader_executor import HarnessEvent
from orbital_rebalancer.protocol.leading.attempt import ConflictError
from orbital_rebalancer.protocol.messages import (
    MESSAGE_DECODER,
    NodeDown,
    Tag,
)
from orbital_rebalancer.records.codec import encode
from orbital_rebalancer.records.facts import Faults
from orbital_rebalancer.records.fault_set import FaultSet
from orbital_rebalancer.records.history import UnscheduledFault
from orbital_rebalancer.runtime.hosts.control import (
    HOST_DECODER,
    EpochReady,
    HostStatus,
    HostWarnings,
    RelayedCall,
    Subscribe,
)
from orbital_rebalancer.runtime.hosts.host import Host
from orbital_rebalancer.runtime.hosts.host_health import HostHealth, HostProblem
from orbital_rebalancer.runtime.processes.activity import TICK_S, ObserverClock
from orbital_rebalancer.runtime.processes.waits import Deadline, Wait, WaitTracker
from orbital_rebalancer.transport.connection import Connection

MAX_LISTED_NAME_COUNT = 10
MAX_STATUS_LAG = 1
"""A launcher counts a tick after it has sent that tick's status."""


@dataclass
class HostLink:
    """The connection to one launcher. status is None until its first one arrives."""

    connection: Connection
    status: HostStatus | None = None
    contact_count: int = 0
    age_s: float = 0.0
    ready: EpochReady | None = None
    overdue_s: float = 0.0
    """Time without a status, although heartbeats show that the launcher has sent newer ones."""


class HostLinks:
    """Keeps a connection to every launcher, and declares a failed host's satellites down.

    While no majority of the hosts can take part, no node is declared down: the attempt waits.
    """

    def __init__(
        self,
        host: Host,
        on_event: Callable[[HarnessEvent], None],
        record_fault: Callable[[UnscheduledFault], None],
        waits: WaitTracker,
    ) -> None:
        self._host = host
        self._topology = topology = host.topology
        self._settings = host.job.scenario.cluster
        self._on_event = on_event
        self._record_fault = record_fault
        self._waits = waits
        self._reset_health()
        self._tag: Tag | None = None
        """Of the present attempt. None while this coordinator does not lead."""
        self._excluded: set[int] = set()
        self._announced: frozenset[int] = frozenset()
        self.warnings: list[str] = []
        self.faults = FaultSet()
        """All that a launcher has reported."""
        self.changed = asyncio.Event()
        self.members: dict[int, HostLink] = {}
        """The hosts that take part in the present attempt."""
        self.links = [self._connect_host(index) for index in range(topology.host_count)]

    def get_statuses(self) -> dict[int, HostStatus]:
        """Return the last status of each reachable host."""
        return {index: link.status for index, link in enumerate(self.links) if link.status}

    def get_self_test_limits_s(self) -> dict[int, float]:
        """Return BeginEpoch.self_test_limits_s."""
        return self._health.get_self_test_limits_s()

    def _reset_health(self) -> None:
        topology, timeout_s = self._topology, self._settings.failure_timeout_s
        self._health = HostHealth(topology.host_count, topology.host_index, timeout_s)
        self._quorum_deadline = Deadline(Wait.MAJORITY, self._settings.stall_timeout_s)
        self._waits.publish_health(True)

    async def wait_until(self, condition: Callable[[], bool], timeout_s: float | None) -> bool:
        """Wait until condition holds, or for timeout_s. Return whether it holds."""
        try:
            async with asyncio.timeout(timeout_s):
                while not condition():
                    self.changed.clear()
                    await self.changed.wait()
        except TimeoutError:
            return False
        return True

    async def select_members(self, tag: Tag, loads: Sequence[float]) -> None:
        """Wait for a quorum, and set members. loads are the attempt's samples per host."""
        if self._tag is None:
            self._health.inherit_stragglers(self.get_statuses())
        self._tag, self.members = tag, {}
        self._health.update_problems(self.get_statuses(), 0.0)
        await self.wait_in_attempt(Wait.MAJORITY, self._health.has_quorum, self._describe_problems)
        self._health.begin_attempt(self.get_statuses(), loads)
        for index, link in enumerate(self.links):
            link.ready = None
            if index in self._health.problems:
                self._exclude_host(index)
            else:
                self.members[index] = link
                self._excluded.discard(index)
        self._send_warnings()

    def end_term(self) -> None:
        """Stop reporting on the hosts."""
        self._tag, self.members, self.warnings = None, {}, []
        self._reset_health()

    def verify_term(self, term: int) -> None:
        """Raise ConflictError if a launcher has seen a later term."""
        latest_term = max((status.term for status in self.get_statuses().values()), default=0)
        if latest_term > term:
            raise ConflictError(f"a launcher has seen term {latest_term}, but the log is at {term}")

    async def wait_in_attempt(
        self, wait: Wait, condition: Callable[[], bool], describe_cause: Callable[[], str]
    ) -> None:
        """Wait until condition holds. Raise ConflictError if this leader is deposed meanwhile.

        Raise InfeasibleError after stall_timeout_s without a quorum, or without a busy satellite.
        """
        assert self._tag is not None, "select_members precedes the waits of an attempt"
        with self._waits.enter_wait(wait) as deadline:
            while not await self.wait_until(condition, TICK_S):
                self.verify_term(self._tag.term)
                if self._quorum_deadline.has_expired() and not self._health.has_quorum():
                    raise self._quorum_deadline.build_error(self._describe_problems())
                is_busy = any(link.status and link.status.is_busy for link in self.members.values())
                if is_busy or not self._health.has_quorum():
                    deadline.restart_timer()
                elif deadline.has_expired():
                    raise deadline.build_error(describe_cause())

    async def wait_for_launchers(self) -> None:
        """Wait for the EpochReady of this host and of each member."""

        def list_awaited_names() -> list[str]:
            own_index = self._topology.host_index
            links = self.members | {own_index: self.links[own_index]}
            return [self._host.get_host_name(index) for index in links if not links[index].ready]

        await self.wait_in_attempt(
            Wait.LAUNCHERS,
            lambda: not list_awaited_names(),
            lambda: f"no answer from {', '.join(list_awaited_names())}",
        )

    async def monitor_hosts(self) -> None:
        """Close the connections to silent hosts, and those that deliver no statuses; reconnect."""
        clock, own_index = ObserverClock(), self._topology.host_index
        while True:
            await asyncio.sleep(TICK_S)
            elapsed_s, own_status = clock.measure_tick_s(), self.links[own_index].status
            for index, link in enumerate(self.links):
                link.age_s += elapsed_s
                is_silent = link.status is None or (own_status and index in own_status.silent_hosts)
                if own_status and link.status:
                    lag = own_status.peer_tick_counts.get(index, 0) - link.status.tick_count
                    link.overdue_s += elapsed_s if lag > MAX_STATUS_LAG else 0.0
                    is_silent = is_silent or link.overdue_s > self._settings.failure_timeout_s
                if link.connection.is_closed:
                    self.links[index] = self._connect_host(index)
                elif (
                    is_silent
                    and index != own_index
                    and link.age_s > self._settings.failure_timeout_s
                ):
                    link.connection.abort()
            self._update_members(elapsed_s)

    def _update_members(self, elapsed_s: float) -> None:
        if self._tag is None:
            return
        health = self._health
        health.update_problems(self.get_statuses(), elapsed_s)
        self._waits.publish_health(health.can_lead())
        if health.has_quorum():
            self._quorum_deadline.restart_timer()
        for index, link in list(self.members.items()):
            if health.has_quorum() and (index in health.problems or link.status is None):
                del self.members[index]
                self._exclude_host(index)
                self._on_event(NodeDown(list(self._topology.get_satellites(index))))
        self._send_warnings()
        self.changed.set()

    def _exclude_host(self, index: int) -> None:
        if index not in self._excluded:
            self._excluded.add(index)
            problem = self._health.problems.get(index, HostProblem.UNREACHABLE)
            self._record_fault(UnscheduledFault(self._host.get_host_name(index), problem.value))

    def _describe_problems(self) -> str:
        return "; ".join(map(self._describe_problem, sorted(self._health.problems)))

    def _describe_problem(self, index: int) -> str:
        text = f"{self._host.get_host_name(index)} {self._health.problems[index]}"
        status = self.links[index].status
        if status is None or not (satellites := status.suspended_satellites):
            return text
        names = ", ".join(map(self._host.get_endpoint_name, satellites[:MAX_LISTED_NAME_COUNT]))
        omitted_count = len(satellites) - MAX_LISTED_NAME_COUNT
        return f"{text} ({names}{f' and {omitted_count} more' if omitted_count > 0 else ''})"

    def _send_warnings(self) -> None:
        health = self._health
        if health.problems.get(self._topology.host_index) == HostProblem.UNREACHABLE:
            return  # the local launcher is still forking
        action = "left out" if health.has_quorum() else "waiting"
        warnings = [f"{action}: {self._describe_problem(host)}" for host in sorted(health.problems)]
        for index in sorted(health.slow_hosts):
            warnings.append(f"{self._host.get_host_name(index)} {HostProblem.STRAGGLER}")
        message = HostWarnings(warnings, frozenset(self._excluded), self.get_self_test_limits_s())
        if (warnings, message.left_out_hosts) != (self.warnings, self._announced):
            self.warnings, self._announced = warnings, message.left_out_hosts
            for index in self.get_statuses():
                self.links[index].connection.send_frame(encode(message))

    def _connect_host(self, index: int) -> HostLink:
        def handle_frame(connection: Connection, frame: bytearray) -> None:
            message = HOST_DECODER.decode(frame)
            if isinstance(message, HostStatus):
                is_first, link.status = link.status is None, message
                link.overdue_s = 0.0
                if is_first:
                    link.contact_count = message.contact_count
                    self._update_members(0.0)
            elif isinstance(message, Faults):
                self.faults.add_fact(message)
            elif isinstance(message, EpochReady):
                if message.tag == self._tag:
                    link.ready = message
            elif isinstance(message, RelayedCall):
                self._on_event(MESSAGE_DECODER.decode(message.frame))
            elif isinstance(message, NodeDown) and link.ready is None:
                return  # the awaited EpochReady supersedes it
            else:
                self._on_event(message)
            self.changed.set()

        def handle_close(connection: Connection) -> None:
            if link.status is not None:
                if index == self._topology.host_index:
                    # A dying launcher's sockets close before the kernel kills its children, which
                    # leaves time to commit an epoch in which every satellite has failed.
                    signal.raise_signal(signal.SIGKILL)
                link.status = None
                self._update_members(0.0)
                self.changed.set()

        loop, route = asyncio.get_running_loop(), self._topology.launcher_routes[index]
        link = HostLink(Connection(loop, *route, handle_frame, handle_close))
        link.connection.queue_frame(self._host.encode_library_versions())
        link.connection.send_frame(encode(Subscribe()))
        return link
