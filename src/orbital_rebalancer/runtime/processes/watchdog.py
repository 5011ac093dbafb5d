"""Finds a host's hung processes without mistaking load or a freeze for a failure.

A satellite counts its transitions between waiting and working in shared memory. While any counter
changes, nothing else is examined. On a quiet host, the waiting satellites are probed, and the
kernel's process state tells why one does not answer. Time counts against a satellite only while
no other one could be the cause of its wait (journal/unscheduled-faults.md).
"""

import asyncio
from collections import defaultdict

import numpy as np

from orbital_rebalancer.base.arrays import BoolArray
from orbital_rebalancer.base.files import probe_disk
from orbital_rebalancer.runtime.hosts.control import Probe
from orbital_rebalancer.runtime.hosts.host import Host
from orbital_rebalancer.runtime.hosts.quorum import has_majority
from orbital_rebalancer.runtime.processes.activity import TICK_S
from orbital_rebalancer.runtime.processes.process_health import (
    DISK_TIMEOUT_FACTOR,
    SLEEP_TIMEOUT_FACTOR,
    ProcessFailure,
    ProcessState,
    StallTimer,
)
from orbital_rebalancer.runtime.processes.supervisor import Supervisor

MAX_PINGS_PER_S = 1200
"""A quiet host's pings delay the boundaries and hops that the whole job waits for."""
_ANSWER_POLL_INTERVAL_S = 0.002


class Watchdog:
    """The launcher calls inspect_processes once per tick."""

    def __init__(self, host: Host, supervisor: Supervisor) -> None:
        settings, satellites = host.job.scenario.cluster, host.satellites
        self._host = host
        self._supervisor = supervisor
        self._timeout_s = settings.failure_timeout_s
        self._timeouts_s = {
            ProcessState.STOPPED: self._timeout_s,
            ProcessState.RUNNABLE: settings.stall_timeout_s,
            ProcessState.IN_DISK_WAIT: DISK_TIMEOUT_FACTOR * self._timeout_s,
            ProcessState.SLEEPING: SLEEP_TIMEOUT_FACTOR * self._timeout_s,
        }
        transitions = np.frombuffer(host.counters.transitions, np.int64)
        self._shared_counts = transitions[satellites.start : satellites.stop]
        self._counts = self._shared_counts.copy()
        self._is_probed = np.zeros(len(satellites), bool)
        self._timers: dict[int, StallTimer] = defaultdict(lambda: StallTimer(self._timeouts_s))
        """Per endpoint that has stalled recently."""
        self._cpu_times_s: dict[int, float] = {}
        """Per satellite that computed alone in the last tick."""
        self._stalled: dict[int, ProcessState] = {}
        self._is_resuming = False
        """Whether most satellites were stalled, and some of them still are."""
        self._quiet_s = self._self_test_elapsed_s = 0.0
        self._pending_s = np.zeros(len(satellites))
        """Per satellite, the time in one handler since the last probe of the disk."""
        self._coordinator_wait_s = 0.0
        self._is_self_testing = False
        self.is_busy = True
        """Whether a satellite made progress in the last tick, or waited for the CPU or disk."""
        self.busy_s = 0.0
        """The total time in which satellites had work.

        Under a lease, one alone does not count: leading and relaying do not make its host slow.
        """
        self.is_led_by_ground = True
        self.blocked_s = 0.0
        """The part of busy_s in which no satellite ran or waited for the CPU."""
        self.suspended: list[int] = []
        """The hung satellites, if they are the majority. They are awaited, not restarted."""
        self.self_test_s: float | None = None
        """While the host is left out: how long it last took all satellites to sync a write."""

    def inspect_processes(self, elapsed_s: float) -> None:
        """Update the attributes, and restart the processes that hang while their peers run."""
        previous, self._counts = self._counts, self._shared_counts.copy()
        increments = self._counts - previous
        has_progressed = bool((increments > 2 * self._is_probed).any())
        if self._host.workers is not None:
            # Satellites and the leader sleep while the workers compute.
            has_progressed |= self._host.workers.poll_activity() and not self._is_frozen()
        self._is_probed &= increments == 0
        pending = self._list_running(self._is_probed | (self._counts % 2 == 1))
        has_work = len(pending) > (0 if self.is_led_by_ground else 1)
        self.busy_s += elapsed_s if has_work else 0.0
        if has_work and self._host.topology.host_count > 1 and self._are_blocked(pending):
            self.blocked_s += elapsed_s
        self._quiet_s = 0.0 if has_progressed else self._quiet_s + elapsed_s
        state, stalled = (None, []) if has_progressed else self._find_stalled(pending)
        self.is_busy = has_progressed or state in (ProcessState.RUNNABLE, ProcessState.IN_DISK_WAIT)
        self._probe_stalled_disk(increments == 0, elapsed_s)
        self._probe_coordinator_disk(elapsed_s)
        self._time_out_satellites(state, stalled, elapsed_s)
        # On a loaded machine, a satellite with a pending SIGSTOP still looks runnable.
        self._time_out_coordinators(0.0 if pending else elapsed_s)
        self._supervisor.inspect_tasks(0.0 if self._is_frozen() else elapsed_s)
        if self._host.counters.exclusions[self._host.topology.host_index] % 2:
            self._continue_self_test(elapsed_s, is_complete=not pending)
            return
        self._is_self_testing, self.self_test_s = False, None
        if self._quiet_s >= max(self._timeout_s / 3, len(self._counts) / MAX_PINGS_PER_S):
            self._quiet_s = 0.0
            self._send_probes(Probe("ping"), ~self._is_probed & (self._counts % 2 == 0))

    async def verify_stores(self) -> None:
        """Have each satellite record whether its directory changed since its last plan."""
        counts = self._shared_counts.copy()
        self._is_probed[:] = False
        self._send_probes(Probe("verify_store"), ~self._is_probed)
        for _ in range(int(self._timeout_s / _ANSWER_POLL_INTERVAL_S)):
            if (self._shared_counts >= counts + 2 - counts % 2)[self._is_probed].all():
                return
            await asyncio.sleep(_ANSWER_POLL_INTERVAL_S)

    def _list_running(self, mask: BoolArray) -> list[int]:
        satellites = (np.flatnonzero(mask) + self._host.satellites.start).tolist()
        return list(filter(self._supervisor.is_running, satellites))

    def _send_probes(self, probe: Probe, mask: BoolArray) -> None:
        for satellite in self._list_running(mask):
            self._is_probed[satellite - self._host.satellites.start] = True
            self._supervisor.send_message(satellite, probe)

    def _are_blocked(self, satellites: list[int]) -> bool:
        children = self._supervisor.children
        return ProcessState.RUNNABLE not in (children[node].read_state() for node in satellites)

    def _probe_stalled_disk(self, is_unchanged: BoolArray, elapsed_s: float) -> None:
        """Under a lease, probe the disk if a handler waits for it after failure_timeout_s.

        A frozen disk then blocks the launcher. Its heartbeats report that, and only hosts whose
        own disks answer leave it out.
        """
        if self.is_led_by_ground or self._host.topology.host_count == 1:
            return
        is_pending = is_unchanged & (self._is_probed | (self._counts % 2 == 1))
        self._pending_s = np.where(is_pending, self._pending_s + elapsed_s, 0.0)
        children = self._supervisor.children
        overdue = self._list_running(self._pending_s >= self._timeout_s)
        if any(children[node].read_state() == ProcessState.IN_DISK_WAIT for node in overdue):
            self._pending_s[:] = 0.0
            probe_disk(self._host.directory.lock)

    def _probe_coordinator_disk(self, elapsed_s: float) -> None:
        """Do the same under any leader if a coordinator waits for the disk that long."""
        if self._host.topology.host_count == 1:
            return
        endpoints = filter(self._supervisor.is_running, self._host.coordinators)
        states = (self._supervisor.children[endpoint].read_state() for endpoint in endpoints)
        is_waiting = ProcessState.IN_DISK_WAIT in states
        self._coordinator_wait_s = self._coordinator_wait_s + elapsed_s if is_waiting else 0.0
        if self._coordinator_wait_s >= self._timeout_s:
            self._coordinator_wait_s = 0.0
            probe_disk(self._host.directory.lock)

    def _find_stalled(self, pending: list[int]) -> tuple[ProcessState | None, list[int]]:
        """Return the first state that a pending satellite is in, and the satellites to time."""
        groups = defaultdict(list)
        for satellite in pending:
            state = self._supervisor.children[satellite].read_state()
            is_probed = self._is_probed[satellite - self._host.satellites.start]
            if not (is_probed and state == ProcessState.RUNNABLE):  # it is about to answer
                groups[state].append(satellite)
            if len(groups[ProcessState.RUNNABLE]) > 1:
                return ProcessState.RUNNABLE, []
        return next(((item, groups[item]) for item in ProcessState if groups[item]), (None, []))

    def _list_stopped(self) -> list[int]:
        """The kernel reports each SIGSTOP, so these are found while others make progress."""
        children = self._supervisor.children
        if not any(child.is_stopped for child in children.values()):
            return []
        running = list(filter(self._supervisor.is_running, self._host.satellites))
        stopped = {
            node
            for node in running
            if children[node].is_stopped and children[node].read_state() == ProcessState.STOPPED
        }
        # On a loaded machine, a freeze may not have reached the others yet.
        return [
            node
            for node in running
            if stopped and (node in stopped or children[node].has_pending_stop())
        ]

    def _time_out_satellites(
        self, state: ProcessState | None, stalled: list[int], elapsed_s: float
    ) -> None:
        satellites = self._host.satellites
        previous, was_majority = self._stalled, self._is_majority(len(self._stalled))
        self._stalled = dict.fromkeys(self._list_stopped(), ProcessState.STOPPED)
        if state is not None:
            self._stalled |= dict.fromkeys(stalled, state)
        # A majority that shrinks is being continued one process after the other.
        self._is_resuming |= was_majority
        if self._is_resuming and not previous.items() <= self._stalled.items():
            self._timers.clear()
        elif not previous.keys() <= self._stalled.keys() and state != ProcessState.STOPPED:
            for satellite in stalled:  # they wait in a queue that has advanced
                self._timers[satellite].advance_time(None, 0.0)
        self._is_resuming &= bool(self._stalled)
        timed = self._stalled.keys() | filter(satellites.__contains__, self._timers)
        failures = {
            satellite: failure
            for satellite in sorted(timed)
            if (failure := self._advance_timer(satellite, self._stalled.get(satellite), elapsed_s))
        }
        is_suspended = bool(failures) and self._is_majority(len(self._stalled))
        self.suspended = sorted(self._stalled) if is_suspended else []
        for satellite in () if is_suspended else failures:
            self._is_probed[satellite - satellites.start] = False
            del self._timers[satellite], self._stalled[satellite]
            self._supervisor.restart_child(satellite, failures[satellite])

    def _advance_timer(
        self, endpoint: int, state: ProcessState | None, elapsed_s: float
    ) -> ProcessFailure | None:
        last_cpu_s = self._cpu_times_s.pop(endpoint, None)
        if state == ProcessState.RUNNABLE:  # A process that waits for the CPU is not looping.
            cpu_s = self._supervisor.children[endpoint].read_cpu_time()
            self._cpu_times_s[endpoint] = cpu_s
            if last_cpu_s is not None:
                elapsed_s = min(elapsed_s, max(cpu_s - last_cpu_s, 0.0))
        failure = self._timers[endpoint].advance_time(state, elapsed_s)
        if self._timers[endpoint].is_idle:
            del self._timers[endpoint]
        return failure

    def _is_majority(self, satellite_count: int) -> bool:
        running = filter(self._supervisor.is_running, self._host.satellites)
        return satellite_count > 0 and has_majority(satellite_count, sum(1 for _ in running))

    def _is_frozen(self) -> bool:
        return self._is_majority(list(self._stalled.values()).count(ProcessState.STOPPED))

    def _time_out_coordinators(self, elapsed_s: float) -> None:
        supervisor = self._supervisor
        for endpoint in filter(supervisor.is_running, self._host.coordinators):
            state = supervisor.children[endpoint].read_state()
            is_alone = state == ProcessState.STOPPED and not self._is_majority(len(self._stalled))
            if failure := self._advance_timer(endpoint, state if is_alone else None, elapsed_s):
                del self._timers[endpoint]
                supervisor.restart_child(endpoint, failure)

    def _continue_self_test(self, elapsed_s: float, is_complete: bool) -> None:
        """Repeat a synced write on all satellites, with a pause of failure_timeout_s / 3."""
        self._self_test_elapsed_s += elapsed_s
        if self._is_self_testing and not is_complete:
            if self.self_test_s is not None:
                self.self_test_s = max(self.self_test_s, self._self_test_elapsed_s)
        elif self._is_self_testing:
            self.self_test_s = max(self._self_test_elapsed_s - TICK_S, 0.0)
            self._is_self_testing, self._self_test_elapsed_s = False, 0.0
        elif is_complete and self._self_test_elapsed_s >= self._timeout_s / 3:
            self._is_self_testing, self._self_test_elapsed_s = True, 0.0
            self._send_probes(Probe("sync_disk"), ~self._is_probed)
