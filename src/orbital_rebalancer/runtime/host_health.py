"""Decides from the launchers' statuses which hosts the leader leaves out. It does no I/O."""

import statistics
from collections import Counter, deque
from collections.abc import Mapping, Sequence
from enum import StrEnum

from orbital_rebalancer.runtime.control import HostStatus

SLOWDOWN_FACTOR = 5
"""A host is slow if it works this many times as long as the others."""
MAX_SLOW_ROUND_COUNT = 3
WINDOW_ROUND_COUNT = 5
"""A host is left out if it was slow in MAX_SLOW_ROUND_COUNT of this many recent rounds."""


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
        self._initial_busy_s: dict[int, float] = {}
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
        """Whether at least half of the hosts take part, and the local launcher has answered."""
        is_connected = self.problems.get(self._own_index) != HostProblem.UNREACHABLE
        return is_connected and 2 * len(self.problems) <= self._host_count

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
        for index in self._stragglers:
            if 2 * (len(problems) + 1) <= self._host_count:
                problems.setdefault(index, HostProblem.STRAGGLER)
        self.problems = problems
        slow_hosts = {index for index, window in enumerate(self._windows) if window and window[-1]}
        self.slow_hosts = (slow_hosts | self._find_slow(statuses).keys()) - problems.keys()

    def begin_attempt(self, statuses: Mapping[int, HostStatus], loads: Sequence[float]) -> None:
        """Judge the attempt that has ended. loads are the next one's samples per host."""
        expected_s = self._find_slow(statuses)
        for index, load in self._loads.items():
            window = self._windows[index]
            if load or index in expected_s:
                window.append(index in expected_s)
            if sum(window) >= MAX_SLOW_ROUND_COUNT:
                window.clear()
                self._exclusion_counts[index] += 1
                self._stragglers[index], self._recovered_s[index] = expected_s[index], 0.0
        self._loads = {}
        self.update_problems(statuses, 0.0)
        self._loads = {index: loads[index] for index in statuses if index not in self.problems}
        self._initial_busy_s = {index: statuses[index].busy_s for index in self._loads}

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
        loads = self._loads
        busy_s = {
            index: statuses[index].busy_s - self._initial_busy_s[index]
            for index in loads.keys() & statuses.keys()
        }
        slow = {}
        for index in (index for index in busy_s if busy_s[index] > self._min_slow_s):
            estimates_s = [
                busy_s[peer] * (loads[index] / loads[peer] if loads[index] > loads[peer] else 1.0)
                for peer in busy_s
                if peer != index and (loads[peer] or not loads[index])
            ]
            if estimates_s and busy_s[index] > SLOWDOWN_FACTOR * statistics.median(estimates_s):
                slow[index] = max(
                    statistics.median(estimates_s), self._min_slow_s / SLOWDOWN_FACTOR
                )
        return slow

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
