from itertools import accumulate

import pytest

from orbital_rebalancer.runtime.hosts.control import HostStatus
from orbital_rebalancer.runtime.hosts.host_health import HostHealth, HostProblem

TIMEOUT_S = 1.5


def build_status(busy_s=0.0, self_test_s=None, silent_hosts=(), blocked_s=0.0):
    return HostStatus(1, {}, 0, False, busy_s, [], self_test_s, list(silent_hosts), blocked_s)


def run_rounds(health, round_count, times_s, loads):
    for index in range(round_count + 1):
        statuses = {host: build_status(index * time_s) for host, time_s in enumerate(times_s)}
        health.begin_attempt(statuses, loads)


@pytest.mark.parametrize(
    ("silent_hosts", "expected"),
    [
        ({1: [2], 2: [1]}, {2}),
        ({3: [1]}, {1}),
        ({3: [0]}, {3}),
        ({1: [2, 3, 4], 2: [1], 3: [1], 4: [1]}, {1}),
        ({1: [3, 4], 2: [3, 4], 3: [1, 2], 4: [1, 2]}, {3, 4}),
    ],
)
def test_fewest_partitioned_hosts_are_left_out(silent_hosts, expected):
    health = HostHealth(5, 0, TIMEOUT_S)
    statuses = {index: build_status(silent_hosts=silent_hosts.get(index, ())) for index in range(5)}
    health.update_problems(statuses, 0.1)
    assert (health.problems.keys(), health.has_quorum()) == (expected, True)


@pytest.mark.parametrize(
    ("times_s", "loads"),
    [
        ([2, 2, 9], [1, 1, 1]),
        ([0.1, 0.1, 0.7], [1, 1, 1]),
        ([1, 1, 20], [1, 1, 10]),
        ([0.1, 0.1, 20], [0, 0, 1]),
        ([60, 60, 60], [1, 1, 1]),
    ],
)
def test_host_is_not_slow_if_its_time_is_short_or_explained(times_s, loads):
    health = HostHealth(3, 0, TIMEOUT_S)
    run_rounds(health, 5, times_s, loads)
    assert (health.problems, health.slow_hosts) == ({}, set())


def test_straggler_is_named_at_once_and_left_out_after_three_rounds():
    named, excluded = HostHealth(3, 0, TIMEOUT_S), HostHealth(3, 0, TIMEOUT_S)
    run_rounds(named, 2, [1, 1, 6], [1, 1, 1])
    assert (named.slow_hosts, named.problems) == ({2}, {})
    run_rounds(excluded, 3, [1, 1, 6], [1, 1, 1])
    for self_test_s, expected in [(5.0, {2: HostProblem.STRAGGLER}), (0.5, {})]:
        statuses = dict.fromkeys(range(3), build_status(self_test_s=self_test_s))
        excluded.update_problems(statuses, TIMEOUT_S)
        assert excluded.problems == expected


@pytest.mark.parametrize(
    ("times_s", "expected"), [([6, 4, 6, 4, 6], {2}), ([6, 1, 1, 6, 1, 1, 6], set())]
)
def test_host_is_left_out_if_three_of_five_rounds_are_slow(times_s, expected):
    health = HostHealth(3, 0, TIMEOUT_S)
    for index, busy_s in enumerate(accumulate(times_s, initial=0)):
        health.begin_attempt(dict(enumerate(map(build_status, [index, index, busy_s]))), [1, 1, 1])
    assert health.problems.keys() == expected


@pytest.mark.parametrize(("reachable_count", "expected"), [(2, False), (3, True)])
def test_half_of_the_hosts_are_no_quorum(reachable_count, expected):
    health = HostHealth(4, 0, TIMEOUT_S)
    health.update_problems(dict.fromkeys(range(reachable_count), build_status()), 0.1)
    assert health.has_quorum() == expected


@pytest.mark.parametrize(
    ("blocked_s", "expected"), [([0, 0, 2], {2}), ([0, 0, 0], set()), ([1, 1, 2], set())]
)
def test_cpu_load_does_not_hide_a_slow_disk(blocked_s, expected):
    health = HostHealth(3, 0, TIMEOUT_S)
    for index in range(4):
        statuses = {
            host: build_status(index * busy_s, blocked_s=index * blocked_s[host])
            for host, busy_s in enumerate([1, 1, 3])
        }
        health.begin_attempt(statuses, [1, 1, 1])
    assert health.problems.keys() == expected


def test_suspended_host_rejoins_only_after_its_self_test():
    health, statuses = HostHealth(3, 0, TIMEOUT_S), dict.fromkeys(range(3), build_status())
    health.begin_attempt(statuses, [1, 1, 1])
    for suspended in ([7, 8], []):
        statuses[2] = HostStatus(1, {}, 0, False, 3.0, suspended, None, [], 3.0)
        health.update_problems(statuses, 0.1)
    assert health.problems == {2: HostProblem.STRAGGLER}
