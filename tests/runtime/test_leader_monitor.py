"""Only finished work is a leader's progress, and a wait for the CPU is no stall."""

import asyncio
from unittest import mock

import pytest

from orbital_rebalancer.runtime import leader_monitor
from orbital_rebalancer.runtime.activity import SharedCounters
from orbital_rebalancer.runtime.launcher import Launcher
from orbital_rebalancer.runtime.waits import Wait, WaitTracker
from orbital_rebalancer.scenario.schema import ClusterSettings

STALL_TIMEOUT_S = 10


@pytest.fixture
def run_ticks(monkeypatch):
    """Return a function that runs a launcher's ticks of 1 s, and returns why the run ended."""
    counters = SharedCounters(1, 1)
    counters.transitions[0] = 1
    host = mock.Mock(coordinators=[0], counters=counters)
    host.job.scenario.cluster = ClusterSettings(stall_timeout_s=STALL_TIMEOUT_S)
    launcher = mock.Mock(_host=host, _stalled_s=0.0, _log_failure=None)
    launcher._stop = mock.Mock(asyncio.Future, done=lambda: False)
    launcher._watchdog.is_busy = False
    launcher._leader = leader_monitor.LeaderMonitor(host, mock.MagicMock())
    cpu_times_s = [0.0] * 4
    process = mock.Mock(cpu_times=lambda: cpu_times_s)
    monkeypatch.setattr(leader_monitor.psutil, "Process", lambda _: process)

    def run_ticks(ticks, is_runnable, cpu_share):
        monkeypatch.setattr(leader_monitor, "_has_runnable_thread", lambda _: is_runnable)
        for _ in ticks:
            cpu_times_s[0] += cpu_share
            Launcher._run_tick(launcher, mock.Mock(measure_tick_s=lambda: 1.0))
        call = launcher._request_stop.call_args
        return call and call.args[0].reason

    run_ticks.waits = WaitTracker(counters, 0, STALL_TIMEOUT_S)
    return run_ticks


@pytest.mark.parametrize(
    ("is_runnable", "cpu_share"), [(False, 0.01), (True, 1.0)], ids=["deadlock", "endless loop"]
)
def test_planner_without_a_result_times_out(run_ticks, is_runnable, cpu_share):
    with run_ticks.waits.enter_wait(Wait.PLANNER):
        assert run_ticks(range(STALL_TIMEOUT_S), is_runnable, cpu_share) is None
        assert "for the planner" in run_ticks(range(2), is_runnable, cpu_share)


def test_endless_loop_in_the_main_thread_times_out(run_ticks):
    assert run_ticks(range(2 * STALL_TIMEOUT_S), True, 1.0) is None
    assert "did not finish a plan" in run_ticks(range(2), True, 1.0)


def test_wait_for_the_cpu_is_not_counted(run_ticks):
    with run_ticks.waits.enter_wait(Wait.PLANNER):
        assert run_ticks(range(50 * STALL_TIMEOUT_S), True, 0.01) is None


def test_each_replayed_entry_is_progress(run_ticks):
    assert run_ticks(run_ticks.waits.track_items(range(5 * STALL_TIMEOUT_S)), True, 1.0) is None
