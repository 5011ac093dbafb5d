"""A launcher's view of the leader on its host."""

import psutil

from orbital_rebalancer.base.processes.process_tree import (
    CpuWaitMeter,
    has_runnable_thread,
    list_process_tree,
)
from orbital_rebalancer.runtime.hosts.host import Host
from orbital_rebalancer.runtime.processes.supervisor import Supervisor
from orbital_rebalancer.runtime.processes.waits import (
    Deadline,
    Wait,
    WaitState,
    WaitTimer,
    read_wait_state,
)


class LeaderMonitor:
    """Publishes which coordinators run and which are impaired, for statuses and heartbeats."""

    def __init__(self, host: Host, supervisor: Supervisor) -> None:
        self._host, self._supervisor = host, supervisor
        timeout_s = host.job.scenario.cluster.failure_timeout_s
        self._timers = {endpoint: WaitTimer(timeout_s) for endpoint in host.coordinators}
        self._cpu_wait_meter = CpuWaitMeter()
        self.state: WaitState | None = None
        """None if this host has no leader."""
        self.has_progressed = False
        """Whether the leader began or ended a wait in the last tick."""
        self.cpu_wait_s = 0.0
        """The part of the last tick in which the leader or a subprocess only waited for the CPU."""

    def inspect_leader(self, elapsed_s: float) -> None:
        """Update the attributes. A wait for the CPU or for the GIL is no part of a write's time."""
        previous_state, self.state, self.cpu_wait_s = self.state, None, 0.0
        for endpoint in filter(self._is_leading, self._host.coordinators):
            process = psutil.Process(self._supervisor.children[endpoint].process_id)
            state, timer = read_wait_state(self._host.counters, endpoint), self._timers[endpoint]
            self.state = state
            if state == previous_state:
                tree = list_process_tree(process)  # a custom policy may start subprocesses
                self.cpu_wait_s = self._cpu_wait_meter.measure_wait_s(tree, elapsed_s)
            is_runnable = state != timer.state or has_runnable_thread(process)
            timer.advance_time(state, 0.0 if is_runnable else elapsed_s)
        self.has_progressed = self.state != previous_state

    def find_stall_reason(self, stalled_s: float, log_failure: str | None) -> str | None:
        """Return why the run ends after stalled_s without progress on any host, or None."""
        timeout_s = self._host.job.scenario.cluster.stall_timeout_s
        wait = None if self.state is None else self.state.wait
        if wait == Wait.PLANNER and stalled_s > timeout_s:
            cause = "it did not return a plan"
            return str(Deadline(wait, timeout_s).build_error(cause))
        if stalled_s <= 2 * timeout_s:
            return None
        cause = log_failure or "no leader is reachable"
        if wait is not None:
            cause = f"the leader waits for {wait}"
        elif self.state is not None:
            cause = "the leader's process did not finish a plan or a model update"
        return f"no progress for {stalled_s:.0f} s, twice cluster.stall_timeout_s: {cause}"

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
