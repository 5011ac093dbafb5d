"""Only finished work is a leader's progress, and a wait for the CPU is no stall."""

import asyncio
import subprocess
import sys
from unittest import mock

import psutil
import pytest
from support.commands import wait_until

from orbital_rebalancer.base.processes import process_tree
from orbital_rebalancer.runtime.hosts import leader_monitor
from orbital_rebalancer.runtime.hosts.launcher import Launcher
from orbital_rebalancer.runtime.processes.activity import SharedCounters
from orbital_rebalancer.runtime.processes.waits import Wait, WaitTracker
from orbital_rebalancer.runtime.replication import tensor_transfer
from orbital_rebalancer.runtime.replication.tensor_replication import TensorReplicator
from orbital_rebalancer.scenario.schema import ClusterSettings

STALL_TIMEOUT_S = 10
LEADER_PROGRAM = """
import subprocess, sys, threading
code = "import os; parent = os.getppid(); print(flush=True)\\nwhile os.getppid() == parent: pass"
threading.Thread(target=subprocess.run, args=[[sys.executable, "-c", code]]).start()
"""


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
    launcher._heartbeats.has_peer_in_disk_wait.return_value = False
    launcher._leader = leader_monitor.LeaderMonitor(host, mock.MagicMock())
    cpu_times_s = [0.0] * 4
    process = mock.Mock(cpu_times=lambda: cpu_times_s)
    monkeypatch.setattr(leader_monitor.psutil, "Process", lambda _: process)
    monkeypatch.setattr(leader_monitor, "list_process_tree", lambda process: [process])

    def run_ticks(ticks, is_runnable, cpu_share):
        for module in (leader_monitor, process_tree):
            monkeypatch.setattr(module, "has_runnable_thread", lambda _: is_runnable)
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


@pytest.mark.processes
def test_wait_of_a_subprocess_for_the_cpu_is_not_counted():
    counters, supervisor = SharedCounters(1, 1), mock.MagicMock()
    counters.transitions[0] = 1
    host = mock.Mock(coordinators=[0], counters=counters)
    monitor, tick_s = leader_monitor.LeaderMonitor(host, supervisor), 1e6
    command = [sys.executable, "-c", LEADER_PROGRAM]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as leader:
        try:
            leader.stdout.readline()
            threads = [psutil.Process(item.id) for item in psutil.Process(leader.pid).threads()]
            wait_until(lambda: {item.status() for item in threads} == {psutil.STATUS_SLEEPING})
            supervisor.children[0].process_id = leader.pid
            for _ in range(3):
                monitor.inspect_leader(tick_s)  # The subprocess runs for a tiny share of tick_s.
        finally:
            leader.kill()
    assert monitor.cpu_wait_s == pytest.approx(tick_s, rel=0.01)


@pytest.mark.parametrize(("chunk_count", "pass_count"), [(4 * STALL_TIMEOUT_S, 1), (9, 4)])
def test_each_new_chunk_of_a_tensor_copy_is_progress(
    run_ticks, monkeypatch, tmp_path, chunk_count, pass_count
):
    host = mock.MagicMock(**{"topology.host_index": 0, "topology.host_count": 3})
    host.directory.tensors, reasons = tmp_path, []

    async def send_request(request, timeout_s):
        reasons.append(run_ticks(range(1), False, 0.01))
        return bytes(request.offset + 1 < chunk_count)

    client = mock.Mock(send_request=send_request)
    is_intact = mock.Mock(side_effect=[False] * (pass_count - 1) + [True])
    monkeypatch.setattr(tensor_transfer, "CHUNK_BYTES", 1)
    monkeypatch.setattr(tensor_transfer, "LauncherClient", lambda _: client)
    monkeypatch.setattr(tensor_transfer, "is_intact", is_intact)
    replicator = TensorReplicator(host, lambda: [0, 1], run_ticks.waits)
    assert asyncio.run(replicator.load_file(f"00001-model-{'0' * 64}.safetensors"))
    assert any(reasons) == (pass_count > 1)


def test_each_replayed_entry_is_progress(run_ticks):
    assert run_ticks(run_ticks.waits.track_items(range(5 * STALL_TIMEOUT_S)), True, 1.0) is None
