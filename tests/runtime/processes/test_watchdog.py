from functools import partial
from itertools import count
from unittest import mock

import pytest

from orbital_rebalancer.runtime.processes.activity import SharedCounters
from orbital_rebalancer.runtime.processes.process_health import ProcessState
from orbital_rebalancer.runtime.processes.watchdog import Watchdog
from orbital_rebalancer.scenario.schema import ClusterSettings

STATES = {
    "R": ProcessState.RUNNABLE,
    "P": ProcessState.RUNNABLE,  # with a pending SIGSTOP
    "Q": ProcessState.RUNNABLE,  # but it gets no CPU time
    "T": ProcessState.STOPPED,
    "D": ProcessState.IN_DISK_WAIT,
    "S": ProcessState.SLEEPING,
}


def build_watchdog(codes, is_leader_stopped=False):
    """Each code is the state in which a satellite stays inside a handler, or "." if idle."""
    counters, restarted = SharedCounters(len(codes), 1), []
    host = mock.Mock(satellites=range(len(codes)), coordinators=[], counters=counters, workers=None)
    host.topology.host_index, host.topology.host_count = 0, 1
    host.job.scenario.cluster = ClusterSettings(failure_timeout_s=1.5, stall_timeout_s=60)

    def answer_probe(satellite, probe):
        counters.transitions[satellite] += 2 * (codes[satellite] == ".")

    supervisor = mock.Mock(children={}, send_message=answer_probe)
    supervisor.is_running = lambda satellite: satellite not in restarted
    supervisor.restart_child = lambda satellite, cause: restarted.append(satellite)
    for satellite, code in enumerate(codes):
        counters.transitions[satellite] = code != "."
        supervisor.children[satellite] = mock.Mock(
            read_state=lambda code=code: STATES[code],
            read_cpu_time=partial(next, count(step=code != "Q")),
            is_stopped=code == "T",
            has_scheduled_fault=False,
            has_pending_stop=lambda code=code: code == "P",
        )
    if is_leader_stopped:
        host.coordinators = [len(codes)]
        supervisor.children[len(codes)] = mock.Mock(read_state=lambda: ProcessState.STOPPED)
    return Watchdog(host, supervisor), restarted


@pytest.mark.parametrize(
    ("codes", "is_led_by_ground", "expected_s"),
    [("R..", True, 1), ("R..", False, 0), ("RR.", False, 1)],
)
def test_work_of_a_leading_satellite_does_not_count_for_its_host(
    codes, is_led_by_ground, expected_s
):
    watchdog, _ = build_watchdog(codes)
    watchdog.is_led_by_ground = is_led_by_ground
    watchdog.inspect_processes(1.0)
    assert watchdog.busy_s == expected_s


def run_watchdog(codes, duration_s, is_leader_stopped=False):
    watchdog, restarted = build_watchdog(codes, is_leader_stopped)
    for _ in range(4 * duration_s):
        watchdog.inspect_processes(0.25)
    return restarted, watchdog.suspended, watchdog.is_busy


@pytest.mark.parametrize(
    ("codes", "duration_s", "expected"),
    [
        (".....", 100, ([], [], False)),
        ("RR...", 100, ([], [], True)),
        ("RSSSS", 50, ([], [], True)),
        ("R....", 61, ([0], [], False)),
        ("Q....", 200, ([], [], True)),
        ("D....", 29, ([], [], True)),
        ("D....", 31, ([0], [], False)),
        ("S....", 2, ([], [], False)),
        ("S....", 4, ([0], [], False)),
        ("T....", 1, ([], [], False)),
        ("TSSSS", 2, ([0], [], False)),
        ("TRSSS", 2, ([0], [], True)),
        ("TTT..", 100, ([], [0, 1, 2], False)),
        ("TPP..", 100, ([], [0, 1, 2], True)),
    ],
)
def test_only_a_satellite_that_hangs_while_its_peers_run_is_restarted(codes, duration_s, expected):
    assert run_watchdog(codes, duration_s) == expected


@pytest.mark.parametrize(
    ("codes", "duration_s", "expected"),
    [(".....", 2, [5]), ("T....", 4, [0, 5]), ("TTTTT", 100, []), ("RRTTT", 100, [])],
)
def test_stopped_leader_is_restarted_only_if_the_satellites_answer(codes, duration_s, expected):
    assert run_watchdog(codes, duration_s, is_leader_stopped=True)[0] == expected


@pytest.mark.parametrize(
    ("codes", "is_progressing", "expected_count"),
    [
        ("D..", False, 2),
        ("DD.", False, 2),
        ("D..", True, 0),
        ("RD.", True, 2),
        ("R..", False, 0),
        ("...", False, 0),
    ],
)
def test_launcher_probes_the_disk_for_which_satellites_wait_under_a_lease(
    codes, is_progressing, expected_count
):
    watchdog, _ = build_watchdog(codes)
    watchdog._host.topology.host_count, watchdog.is_led_by_ground = 3, False
    with mock.patch(f"{Watchdog.__module__}.probe_disk", create=True) as probe_disk:
        for _ in range(12):
            watchdog._host.counters.transitions[0] += 2 * is_progressing
            watchdog.inspect_processes(0.25)
    assert probe_disk.call_args_list == [mock.call(watchdog._host.directory.lock)] * expected_count


@pytest.mark.parametrize("is_led_by_ground", [True, False])
@pytest.mark.parametrize(("code", "expected_count"), [("D", 2), ("R", 0), ("S", 0)])
def test_launcher_probes_the_disk_for_which_a_coordinator_waits(
    is_led_by_ground, code, expected_count
):
    watchdog, _ = build_watchdog("...", is_leader_stopped=True)
    watchdog._supervisor.children[3].read_state = lambda: STATES[code]
    watchdog._host.topology.host_count, watchdog.is_led_by_ground = 3, is_led_by_ground
    with mock.patch(f"{Watchdog.__module__}.probe_disk") as probe_disk:
        for _ in range(12):
            watchdog.inspect_processes(0.25)
    assert probe_disk.call_args_list == [mock.call(watchdog._host.directory.lock)] * expected_count


@pytest.mark.parametrize(("satellite_count", "expected_count"), [(600, 8), (2400, 2)])
def test_quiet_host_limits_the_rate_of_its_pings(satellite_count, expected_count):
    watchdog, _ = build_watchdog("." * satellite_count)
    for _ in range(16):
        watchdog.inspect_processes(0.25)
    assert watchdog._shared_counts.tolist() == [2 * expected_count] * satellite_count
