"""Auxiliary processes are restarted when they die, stop or block."""

import asyncio
import os
import signal
import time
from unittest import mock

import pytest

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.processes.parallel import call_in_worker
from orbital_rebalancer.runtime.hosts.control import FetchTensors, StopRun
from orbital_rebalancer.runtime.processes import supervisor
from orbital_rebalancer.runtime.processes.activity import allocate_counters
from orbital_rebalancer.runtime.processes.tasks import Task
from orbital_rebalancer.runtime.replication import tensor_service

pytestmark = pytest.mark.processes

FAULTS = {
    "killed": lambda: signal.raise_signal(signal.SIGKILL),
    "stopped": lambda: signal.raise_signal(signal.SIGSTOP),
    "blocked": lambda: time.sleep(600),
    "worker_stopped": lambda: call_in_worker(lambda: signal.raise_signal(signal.SIGSTOP)),
}


def fail_once(marker_path, kind, result):
    if not marker_path.exists():
        marker_path.touch()
        FAULTS[kind]()
    return result


@pytest.mark.parametrize("kind", FAULTS)
def test_failed_process_is_restarted(tmp_path, kind):
    blocked_timeout_s = 0.3 if kind == "blocked" else 600
    task = Task(
        "the task", lambda: fail_once(tmp_path / "marker", kind, b"done"), 0.2, blocked_timeout_s
    )
    assert task.wait_for_outcome(60) == b"done"


def test_process_that_dies_before_its_start_signal_is_restarted(tmp_path, monkeypatch):
    monkeypatch.setattr(os, "setpgid", lambda *_: fail_once(tmp_path / "marker", "killed", None))
    assert Task("the task", lambda: b"done", 60, 60).wait_for_outcome(60) == b"done"


def test_repeated_failures_errors_and_the_deadline_end_the_task():
    def raise_input_error():
        raise InputError("invalid key")

    outcome = Task("the task", FAULTS["killed"], 60, 60).wait_for_outcome(60)
    assert "the task failed 20 times in a row; it died of signal 9" in outcome.reason
    outcome = Task("the task", raise_input_error, 60, 60).wait_for_outcome(60)
    assert outcome == StopRun("bad_input", "invalid key")
    outcome = Task("the task", FAULTS["blocked"], 60, 60).wait_for_outcome(0.2)
    assert outcome == StopRun("stalled", "the task did not end within 0.2 s")


def test_failures_with_progress_between_them_do_not_end_the_task():
    counters = allocate_counters(1)

    def fail_after_progress():
        counters[0] += 1
        return b"done" if counters[0] > 25 else FAULTS["killed"]()

    task = Task("the task", fail_after_progress, 60, 60, get_progress_count=lambda: counters[0])
    assert task.wait_for_outcome(60) == b"done"


def test_child_closes_only_the_range_of_open_descriptors(monkeypatch):
    monkeypatch.setattr(os, "closerange", close_range := mock.Mock(wraps=os.closerange))
    monkeypatch.setattr(os, "close", close := mock.Mock(wraps=os.close))

    def get_last_stop():
        calls = close_range.call_args_list + close.call_args_list
        return str(max(call.args[-1] for call in calls)).encode()

    max_descriptor = max(map(int, os.listdir("/proc/self/fd")))
    assert int(Task("the task", get_last_stop, 60, 60).wait_for_outcome(60)) <= max_descriptor + 4


@pytest.mark.parametrize("kind", ["killed", "stopped", "blocked"])
def test_tensor_request_is_answered_after_its_worker_fails(tmp_path, monkeypatch, kind):
    async def fetch_tensors():
        host = mock.Mock(**{"job.scenario.cluster.failure_timeout_s": 0.05})
        host_supervisor = supervisor.Supervisor(host, mock.Mock())
        service = tensor_service.TensorService(host, host_supervisor)
        service.handle_request(connection, FetchTensors([], [], [0], False))
        try:
            while not connection.send_frame.called:
                await asyncio.sleep(0.05)
                host_supervisor.inspect_tasks(0.05)
        finally:
            service.close()

    connection, expected = mock.Mock(), tensor_service.CONFIRMATION
    monkeypatch.setattr(supervisor, "warm_up_training", mock.Mock())
    monkeypatch.setattr(
        tensor_service, "_serve_fetch", lambda *_: fail_once(tmp_path / "marker", kind, expected)
    )
    asyncio.run(asyncio.wait_for(fetch_tensors(), 60))
    connection.send_frame.assert_called_once_with(expected)
