"""Decides from the launchers' statuses which hosts the leader leaves out. It does no I/O."""

import math
import statistics
from collections import Counter, deque
from collections.abc import Mapping, Sequence
from enum import StrEnum

from orbital_rebalancer.runtime.hosts.control import HostStatus
from orbital_rebalancer.runtime.hosts.quorum import has_majority

SLOWDOWN_FACTOR = 5
"""A host is slow if it works this many times as long as the others."""
BLOCKED_SLOWDOWN_FACTOR = 1.5
"""This suffices if it is blocked SLOWDOWN_FACTOR times as long, which CPU load cannot cause."""
MAX_SLOW_ROUND_COUNT = 3
WINDOW_ROUND_COUNT = 5
"""A host is left out if it was slow in MAX_SLOW_ROUND_COUNT of this many recent rounds."""
MAX_BLOCKED_TIMEOUT_FACTOR = 3
"""A slow host that is blocked for this many failure timeouts in one round is left out at once."""


class HostProblem(StrEnum):
    """Why a host is left out."""

    UNREACHABLE = "is unreachable"
    SUSPENDED = "has satellites that do not run"
    PARTITIONED = "cannot reach another host"
    STRAGGLER = "is slow"


class HostHealth:
    """statuses arguments have an item for each reachable host."""

    def __init__(self, host_count: int, own_index: int, failure_timeout_s: float) -> None:
        self._host_count = host_count
        self._own_index = own_index
        self._timeout_s = failure_timeout_s
        self._min_slow_s = failure_timeout_s / 2
        """Shorter times are within the scheduling noise of a loaded machine."""
        self._loads: dict[int, float] = {}
        self._initial_statuses: Mapping[int, HostStatus] = {}
        self._windows = [deque[bool](maxlen=WINDOW_ROUND_COUNT) for _ in range(host_count)]
        """Per host, whether it was slow in each of its recent rounds."""
        self._exclusion_counts: Counter[int] = Counter()
        self._stragglers: dict[int, float] = {}
        """Per straggler, the longest self-test that counts as a recovery."""
        self._recovered_s: dict[int, float] = {}
        self.problems: dict[int, HostProblem] = {}
        self.slow_hosts: set[int] = set()
        """The hosts that are slow in this attempt or were in the last one, but still take part."""

    def has_quorum(self) -> bool:
        """Whether a majority of the hosts takes part, and the local launcher has answered."""
        is_connected = self.problems.get(self._own_index) != HostProblem.UNREACHABLE
        return is_connected and has_majority(
            self._host_count - len(self.problems), self._host_count
        )

    def can_lead(self) -> bool:
        """Whether there is a quorum, and the local host is not the slow one."""
        return self.has_quorum() and self.problems.get(self._own_index) != HostProblem.STRAGGLER

    def get_self_test_limits_s(self) -> dict[int, float]:
        """Return BeginEpoch.self_test_limits_s."""
        return {
            index: self._stragglers[index]
            for index, problem in self.problems.items()
            if problem == HostProblem.STRAGGLER
        }

    def inherit_stragglers(self, statuses: Mapping[int, HostStatus]) -> None:
        """Keep leaving out the hosts that the previous leader found slow."""
        for index, status in statuses.items():
            if status.self_test_limit_s is not None:
                self._add_straggler(index, status.self_test_limit_s)

    def _add_straggler(self, index: int, self_test_limit_s: float) -> None:
        self._windows[index].clear()
        self._exclusion_counts[index] += 1
        self._stragglers[index], self._recovered_s[index] = self_test_limit_s, 0.0

    def update_problems(self, statuses: Mapping[int, HostStatus], elapsed_s: float) -> None:
        """Recompute problems and slow_hosts, elapsed_s after the previous call."""
        absent = set(range(self._host_count)) - statuses.keys()
        problems = dict.fromkeys(absent, HostProblem.UNREACHABLE)
        for index, status in statuses.items():
            if status.suspended_satellites:
                problems[index] = HostProblem.SUSPENDED
        usable = {index: status for index, status in statuses.items() if index not in problems}
        problems |= dict.fromkeys(self._find_partitioned(usable), HostProblem.PARTITIONED)
        self._readmit_stragglers(statuses, elapsed_s)
        expected_s = self._find_slow(statuses)
        for index in expected_s.keys() - self._stragglers.keys():
            blocked_s = statuses[index].blocked_s - self._initial_statuses[index].blocked_s
            # Without a self-test, a host would rejoin each time that one slow sync completes.
            is_suspended = problems.get(index) == HostProblem.SUSPENDED
            if is_suspended or blocked_s > MAX_BLOCKED_TIMEOUT_FACTOR * self._timeout_s:
                self._add_straggler(index, expected_s[index])
                del self._loads[index]
        for index in self._stragglers:
            if has_majority(self._host_count - len(problems) - 1, self._host_count):
                problems.setdefault(index, HostProblem.STRAGGLER)
        self.problems = problems
        slow_hosts = {index for index, window in enumerate(self._windows) if window and window[-1]}
        self.slow_hosts = (slow_hosts | expected_s.keys()) - problems.keys()

    def begin_attempt(self, statuses: Mapping[int, HostStatus], loads: Sequence[float]) -> None:
        """Judge the attempt that has ended. loads are the next one's samples per host."""
        expected_s = self._find_slow(statuses)
        for index, load in self._loads.items():
            window = self._windows[index]
            if load or index in expected_s:
                window.append(index in expected_s)
            if sum(window) >= MAX_SLOW_ROUND_COUNT:
                self._add_straggler(index, expected_s[index])
        self._loads = {}
        self.update_problems(statuses, 0.0)
        self._loads = {index: loads[index] for index in statuses if index not in self.problems}
        self._initial_statuses = dict(statuses)

    def _find_partitioned(self, statuses: Mapping[int, HostStatus]) -> list[int]:
        """Return a greedy vertex cover of the host pairs between which heartbeats are lost."""
        edges = [
            (index, peer)
            for index, status in statuses.items()
            for peer in status.silent_hosts
            if peer in statuses
        ]
        cover = []
        while edges:
            degrees = Counter(index for edge in set(map(frozenset, edges)) for index in edge)
            del degrees[self._own_index]
            # A host that has just failed is silent to others, and itself reports nothing.
            silent_hosts = {peer for _, peer in edges}
            ranks = [
                (degrees[host], host in self.problems, host in silent_hosts, host)
                for host in degrees
            ]
            cover.append(max(ranks)[-1])
            edges = [edge for edge in edges if cover[-1] not in edge]
        return cover

    def _find_slow(self, statuses: Mapping[int, HostStatus]) -> dict[int, float]:
        """Return the slow hosts of this attempt, each with the time that the others would take."""
        initial = self._initial_statuses
        indices = self._loads.keys() & statuses.keys()
        busy_s = {index: statuses[index].busy_s - initial[index].busy_s for index in indices}
        blocked_s = {
            index: statuses[index].blocked_s - initial[index].blocked_s for index in indices
        }
        slow = {}
        for index in (index for index in indices if busy_s[index] > self._min_slow_s):
            expected_s = self._estimate_from_peers(index, busy_s)
            is_blocked = blocked_s[index] > max(
                self._min_slow_s, SLOWDOWN_FACTOR * self._estimate_from_peers(index, blocked_s)
            )
            factor = BLOCKED_SLOWDOWN_FACTOR if is_blocked else SLOWDOWN_FACTOR
            if busy_s[index] > factor * expected_s:
                slow[index] = max(expected_s, self._min_slow_s / SLOWDOWN_FACTOR)
        return slow

    def _estimate_from_peers(self, index: int, times_s: Mapping[int, float]) -> float:
        """Return the median of the other hosts' times_s at the load of host index, or infinity."""
        loads = self._loads
        estimates_s = [
            times_s[peer] * (loads[index] / loads[peer] if loads[index] > loads[peer] else 1.0)
            for peer in times_s
            if peer != index and (loads[peer] or not loads[index])
        ]
        return statistics.median(estimates_s or [math.inf])

    def _readmit_stragglers(self, statuses: Mapping[int, HostStatus], elapsed_s: float) -> None:
        """Self-tests must pass for failure_timeout_s, and twice as long after each relapse."""
        for index, limit_s in list(self._stragglers.items()):
            self_test_s = statuses[index].self_test_s if index in statuses else None
            has_passed = self_test_s is not None and self_test_s <= limit_s
            self._recovered_s[index] = self._recovered_s[index] + elapsed_s if has_passed else 0.0
            if self._recovered_s[index] >= self._timeout_s * 2 ** (
                self._exclusion_counts[index] - 1
            ):
                del self._stragglers[index]
