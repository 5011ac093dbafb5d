"""A launcher's view of the leader on its host."""

import contextlib

import psutil

from orbital_rebalancer.runtime.children import read_process_state
from orbital_rebalancer.runtime.host import Host
from orbital_rebalancer.runtime.process_health import ProcessState
from orbital_rebalancer.runtime.supervisor import Supervisor
from orbital_rebalancer.runtime.waits import Wait, WaitTimer, read_wait_state


def _has_runnable_thread(process: psutil.Process) -> bool:
    with contextlib.suppress(psutil.NoSuchProcess):  # a thread that has just ended was runnable
        states = (read_process_state(thread.id) for thread in process.threads())
        return ProcessState.RUNNABLE in states
    return True


class LeaderMonitor:
    """Publishes which coordinators run and which are impaired, for statuses and heartbeats."""

    def __init__(self, host: Host, supervisor: Supervisor) -> None:
        self._host, self._supervisor = host, supervisor
        timeout_s = host.job.scenario.cluster.failure_timeout_s
        self._timers = {endpoint: WaitTimer(timeout_s) for endpoint in host.coordinators}
        self.cpu_time_s: float | None = None
        """Of the leader's process. None if this host has no leader."""
        self.wait: Wait | None = None

    def inspect_leader(self, elapsed_s: float) -> None:
        """Update the attributes. A wait for the CPU or for the GIL is no part of a write's time."""
        self.cpu_time_s = self.wait = None
        for endpoint in filter(self._is_leading, self._host.coordinators):
            process = psutil.Process(self._supervisor.children[endpoint].process_id)
            state, timer = read_wait_state(self._host.counters, endpoint), self._timers[endpoint]
            self.cpu_time_s, self.wait = sum(process.cpu_times()[:4]), state.wait
            is_writing = state == timer.state and state.wait in (Wait.COMMIT_LOG, Wait.DISK)
            is_blocked = is_writing and not _has_runnable_thread(process)
            timer.advance_time(state, elapsed_s * is_blocked)

    def publish_coordinators(self) -> None:
        """Write the states that Host.read_coordinators returns."""
        counters = self._host.counters
        for endpoint, timer in self._timers.items():
            is_overdue = timer.is_write_overdue and timer.state == read_wait_state(
                counters, endpoint
            )
            cannot_lead = is_overdue or counters.cannot_lead[endpoint]
            is_impaired = cannot_lead and self._is_leading(endpoint)
            token = self._supervisor.get_coordinator_token(endpoint)
            counters.coordinator_tokens[endpoint] = -token if is_impaired else token

    def _is_leading(self, endpoint: int) -> bool:
        is_odd = self._host.counters.transitions[endpoint] % 2 == 1
        return is_odd and self._supervisor.is_running(endpoint)
