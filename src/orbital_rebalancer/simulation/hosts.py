"""Hosts, one tick at a time, under the production rules for membership, takeover and restarts.

Processes, the network and the log are modelled. simulation/host_faults.py draws the faults.
"""

import itertools
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from random import Random

from orbital_rebalancer.runtime.hosts.control import Heartbeat, HostStatus
from orbital_rebalancer.runtime.hosts.heartbeats import STOPPED_TIMEOUT_SHARE, HeartbeatMonitor
from orbital_rebalancer.runtime.hosts.host_health import HostHealth
from orbital_rebalancer.runtime.hosts.quorum import has_majority
from orbital_rebalancer.runtime.hosts.takeover import LeaderState, TakeoverRule
from orbital_rebalancer.runtime.processes.activity import TICK_S
from orbital_rebalancer.runtime.processes.process_health import ProcessState, StallTimer
from orbital_rebalancer.runtime.processes.waits import Wait, WaitState, WaitTimer
from orbital_rebalancer.scenario.schema import ClusterSettings
from orbital_rebalancer.storage.commit_log import Leadership

TIMEOUT_S = ClusterSettings().failure_timeout_s
ETCD_HOSTS = range(3)
SYNCS_PER_ROUND = 2
LEADER_START_S = 1.0
"""A new leader loads the solvers and replays the log."""

Ticks = Iterator[None]
"""A process. It yields at the end of each tick."""


@dataclass
class StoppableProcess:
    """A child that is stopped in the ticks for which is_stopped is true, until its restart."""

    timer: StallTimer
    is_stopped: Callable[[int], bool] = lambda tick: False


@dataclass
class SimulatedHost:
    """A launcher's state, and the conditions of its machine."""

    index: int
    heartbeats: HeartbeatMonitor
    satellite: StoppableProcess
    heartbeat_service: StoppableProcess
    is_up: bool = True
    sync_s: float = 0.0
    cpu_share: float = 1.0
    """The probability that the satellites get the CPU in a tick."""
    has_log_access: bool = True
    remaining_compute_s: float = 0.0
    remaining_sync_s: float = 0.0
    busy_s: float = 0.0
    blocked_s: float = 0.0
    self_test_limit_s: float | None = None
    can_lead: bool = True
    wait_state: WaitState = field(default_factory=lambda: WaitState(None, 0, 0))
    wait_timer: WaitTimer = field(default_factory=lambda: WaitTimer(TIMEOUT_S))
    status: HostStatus | None = None

    @property
    def has_work(self) -> bool:
        return max(self.remaining_compute_s, self.remaining_sync_s) > TICK_S / 2


def _sleep(duration_s: float) -> Ticks:
    return itertools.repeat(None, round(duration_s / TICK_S))


class HostSimulation:
    """The first coordinator_count hosts have a coordinator, and host 0 leads at first."""

    def __init__(self, rng: Random, host_count: int, coordinator_count: int, compute_s: float):
        self._rng, self._coordinator_count, self._compute_s = rng, coordinator_count, compute_s
        self.hosts = [
            SimulatedHost(
                index,
                HeartbeatMonitor(host_count, index, TIMEOUT_S),
                StoppableProcess(StallTimer({ProcessState.STOPPED: TIMEOUT_S})),
                StoppableProcess(
                    StallTimer({ProcessState.STOPPED: STOPPED_TIMEOUT_SHARE * TIMEOUT_S})
                ),
            )
            for index in range(host_count)
        ]
        self.cut_links: set[tuple[int, int]] = set()
        """(source, target) pairs whose packets are lost."""
        self.leadership = Leadership(1, "0-leader")
        self.tick = self.restart_count = 0
        self.commit_ticks: list[int] = []
        self.excluded_hosts: set[int] = set()
        """Those that a leader has left out at any time."""
        self.last_members: set[int] = set()
        self.min_member_count = host_count
        for host in self.hosts * 10:  # the hosts join
            self._run_launcher(host)
        self._coordinators = list(map(self._run_coordinator, self.hosts[:coordinator_count]))

    def advance_time(self, duration_s: float) -> None:
        """Run the hosts, in a new random order in each tick."""
        for _ in _sleep(duration_s):
            self.tick += 1
            for host in self._rng.sample(self.hosts, len(self.hosts)):
                if host.is_up:
                    self._run_satellites(host)
                    self._run_launcher(host)
                    if host.index < self._coordinator_count:
                        next(self._coordinators[host.index])

    def has_healthy_majority(self) -> bool:
        """Whether some connected majority has a coordinator that reaches the log."""
        return any(
            self._are_connected(*group)
            and any(index < self._coordinator_count and self._reaches_log(index) for index in group)
            for group in itertools.combinations(range(len(self.hosts)), len(self.hosts) // 2 + 1)
        )

    def _are_connected(self, *indices: int) -> bool:
        are_up = all(self.hosts[index].is_up for index in indices)
        return are_up and self.cut_links.isdisjoint(itertools.permutations(indices, 2))

    def _reaches_log(self, index: int) -> bool:
        return self.hosts[index].has_log_access and any(
            self._are_connected(index, member) and self._are_connected(member, peer)
            for member, peer in itertools.permutations(ETCD_HOSTS, 2)
        )

    def _get_statuses(self, host: SimulatedHost) -> dict[int, HostStatus]:
        """A coordinator's connection lasts until either end finds the other one silent."""
        silent_hosts = host.heartbeats.list_silent_hosts()
        return {
            peer.index: peer.status
            for peer in self.hosts
            if peer.status is not None and peer.index not in silent_hosts
            if host.index not in peer.status.silent_hosts
        }

    def _run_satellites(self, host: SimulatedHost) -> None:
        if not host.has_work:
            return
        host.busy_s += TICK_S
        if host.satellite.is_stopped(self.tick):
            host.blocked_s += TICK_S
        elif host.remaining_sync_s > TICK_S / 2:
            host.blocked_s += TICK_S
            host.remaining_sync_s -= TICK_S
        elif self._rng.random() < host.cpu_share:
            host.remaining_compute_s -= TICK_S

    def _run_launcher(self, host: SimulatedHost) -> None:
        for process in (host.satellite, host.heartbeat_service):
            state = ProcessState.STOPPED if process.is_stopped(self.tick) else None
            if process.timer.advance_time(state, TICK_S):
                process.is_stopped = lambda tick: False
                self.restart_count += 1
        host.wait_timer.advance_time(host.wait_state, TICK_S)
        is_impaired = host.wait_timer.is_write_overdue or not host.can_lead
        coordinators = {f"{host.index}-leader": not is_impaired}
        for peer in self.hosts:
            is_delivered = (host.index, peer.index) not in self.cut_links and peer is not host
            is_due = (self.tick + host.index) % 2 == 0 or self.tick == 0
            if is_delivered and is_due and not host.heartbeat_service.is_stopped(self.tick):
                peer.heartbeats.record_heartbeat(Heartbeat(host.index, 0, coordinators))
        host.heartbeats.advance_time(TICK_S)
        host.status = HostStatus(
            term=0,
            coordinators=host.heartbeats.get_coordinators() | coordinators,
            contact_count=0,
            is_busy=host.has_work,
            busy_s=host.busy_s,
            suspended_satellites=[],
            self_test_s=None if host.self_test_limit_s is None else host.sync_s,
            silent_hosts=host.heartbeats.list_silent_hosts(),
            blocked_s=host.blocked_s,
            self_test_limit_s=host.self_test_limit_s,
        )

    def _run_coordinator(self, host: SimulatedHost) -> Ticks:
        coordinator_id = f"{host.index}-leader"
        rule = TakeoverRule(len(self.hosts), host.index, coordinator_id, TIMEOUT_S)
        while True:
            if self.leadership.leader_id == coordinator_id:
                for _ in self._run_term(host):
                    yield
                    if self.leadership.leader_id != coordinator_id:  # it is fenced
                        break
                host.can_lead = True
                host.wait_state = WaitState(None, 0, 0)
            elif not self._reaches_log(host.index):
                rule.clear_suspicion()
            elif rule.should_acquire_term(self.leadership, self._get_statuses(host)):
                self.leadership = Leadership(self.leadership.term + 1, coordinator_id)
            elif rule.leader_state == LeaderState.IMPAIRED:
                yield from _sleep(host.sync_s)
            yield

    def _run_term(self, host: SimulatedHost) -> Ticks:
        health, members = HostHealth(len(self.hosts), host.index, TIMEOUT_S), set[int]()

        def wait_until(wait: Wait, condition: Callable[[], bool]) -> Ticks:
            host.wait_state = WaitState(wait, 0, self.tick)
            while not condition():
                yield
                health.update_problems(self._get_statuses(host), TICK_S)
                host.can_lead = health.can_lead()
                members.difference_update(health.problems if health.has_quorum() else ())

        def has_all_reports() -> bool:
            has_work = any(self.hosts[index].has_work for index in members)
            return not has_work and self._are_connected(host.index, *members)

        def is_replicated() -> bool:
            holder_count = sum(self._are_connected(host.index, peer.index) for peer in self.hosts)
            return has_majority(holder_count, len(self.hosts))

        def is_synced() -> bool:
            return (self.tick - host.wait_state.sequence_number) * TICK_S >= host.sync_s

        yield from _sleep(LEADER_START_S)
        health.inherit_stragglers(self._get_statuses(host))
        health.update_problems(self._get_statuses(host), 0.0)
        while True:
            yield from wait_until(Wait.MAJORITY, health.has_quorum)
            health.begin_attempt(statuses := self._get_statuses(host), [1.0] * len(self.hosts))
            members.clear()
            members.update(statuses.keys() - health.problems.keys())
            self.min_member_count = min(self.min_member_count, len(members))
            for peer in (self.hosts[index] for index in statuses):
                peer.self_test_limit_s = health.get_self_test_limits_s().get(peer.index)
                if peer.index in members:
                    peer.remaining_compute_s = self._compute_s
                    peer.remaining_sync_s = SYNCS_PER_ROUND * peer.sync_s
            yield from wait_until(Wait.REPORTS, has_all_reports)
            self.excluded_hosts.update(set(range(len(self.hosts))) - members)
            yield from wait_until(Wait.DISK, is_synced)
            yield from wait_until(Wait.REPLICATION, is_replicated)
            yield from wait_until(Wait.COMMIT_LOG, lambda: self._reaches_log(host.index))
            self.commit_ticks.append(self.tick)
            self.last_members = set(members)
