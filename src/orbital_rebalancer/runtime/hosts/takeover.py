"""Decides when a standby replaces the leader. It does no I/O (journal/leader-replacement.md)."""

from collections.abc import Mapping
from enum import Enum, auto

from orbital_rebalancer.runtime.hosts.control import HostStatus
from orbital_rebalancer.runtime.hosts.host_health import HostHealth
from orbital_rebalancer.runtime.hosts.quorum import has_majority
from orbital_rebalancer.runtime.processes.activity import TICK_S
from orbital_rebalancer.storage.commit_log import Leadership


class LeaderState(Enum):
    """What a standby knows about the leader."""

    HEALTHY = auto()
    """Also any leader that this standby could not improve on."""
    IMPAIRED = auto()
    """It runs, but lacks a majority, is late with a write, or is on a slow host."""
    ABSENT = auto()


class TakeoverRule:
    """One coordinator's rule, which it polls once per tick in which the commit log answers."""

    def __init__(
        self, host_count: int, own_index: int, coordinator_id: str, failure_timeout_s: float
    ) -> None:
        self._host_count, self._own_index = host_count, own_index
        self._coordinator_id, self._timeout_s = coordinator_id, failure_timeout_s
        self.clear_suspicion()

    def clear_suspicion(self) -> None:
        """Discard the earlier polls, because this coordinator could not have led."""
        self._leadership: Leadership | None = None
        self._poll_count = 0
        self.leader_state = LeaderState.HEALTHY

    def should_acquire_term(
        self, leadership: Leadership, statuses: Mapping[int, HostStatus]
    ) -> bool:
        """Add a poll. statuses has an item for each reachable host.

        The rule counts polls, not time, so a standby that is as slow as the leader does not act.
        """
        state = self._classify_leader(leadership.leader_id, statuses)
        is_unchanged = (leadership, state) == (self._leadership, self.leader_state)
        self._poll_count = self._poll_count + 1 if is_unchanged else 1
        self._leadership, self.leader_state = leadership, state
        if state == LeaderState.HEALTHY:
            return False
        is_urgent = state == LeaderState.ABSENT and not self._is_own_host_slow(statuses)
        # Two polls are the minimum, because a new leader may precede its launcher's status.
        return self._poll_count >= 2 + (0 if is_urgent else self._timeout_s / TICK_S)

    def _is_own_host_slow(self, statuses: Mapping[int, HostStatus]) -> bool:
        own_status = statuses.get(self._own_index)
        return own_status is not None and own_status.self_test_limit_s is not None

    def _classify_leader(self, leader_id: str, statuses: Mapping[int, HostStatus]) -> LeaderState:
        if not has_majority(len(statuses), self._host_count):
            return LeaderState.HEALTHY
        leader_host = int(leader_id.partition("-")[0] or 0) % self._host_count
        sources = [statuses[leader_host]] if leader_host in statuses else statuses.values()
        reports = [
            status.coordinators[leader_id] for status in sources if leader_id in status.coordinators
        ]
        if not reports or leader_id == self._coordinator_id:
            return LeaderState.ABSENT
        if any(reports) or self._is_own_host_slow(statuses):
            return LeaderState.HEALTHY
        health = HostHealth(self._host_count, self._own_index, self._timeout_s)
        usable_statuses = {
            index: status
            for index, status in statuses.items()
            if self._own_index not in status.filtered_hosts
        }
        health.update_problems(usable_statuses, 0.0)
        return LeaderState.IMPAIRED if health.has_quorum() else LeaderState.HEALTHY
