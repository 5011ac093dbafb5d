import builtins
import errno
import os
import select
import signal
import subprocess
import sys
import threading
import time

import psutil
import pytest

from orbital_rebalancer.base.file_lock import lock_file
from orbital_rebalancer.base.files import remove_abandoned_files
from orbital_rebalancer.base.processes import worker_monitor
from orbital_rebalancer.base.processes.parallel import (
    WorkerExitError,
    WorkerStallError,
    call_in_worker,
    map_in_workers,
    start_call,
    start_map,
)
from orbital_rebalancer.base.processes.worker_monitor import limit_call

pytestmark = pytest.mark.filterwarnings("ignore:.*multi-threaded:DeprecationWarning")


def test_results_keep_their_order_beyond_the_capacity_of_a_pipe():
    assert map_in_workers(lambda value: -value, range(30_000), 3) == [*range(0, -30_000, -1)]
    assert list(map(len, map_in_workers(bytes, [2**22, 0, 5], 2))) == [2**22, 0, 5]


def test_exception_follows_the_earlier_results():
    with start_map(int, ["7", "x"], 2) as results:
        assert next(results) == 7
        with pytest.raises(ValueError, match="invalid literal"):
            next(results)


def test_exit_without_a_result_raises():
    with pytest.raises(WorkerExitError, match="code 3"):
        call_in_worker(lambda: os._exit(3))


def test_leaving_the_context_ends_a_busy_worker():
    children = set(psutil.Process().children())
    with start_call(lambda: time.sleep(600)):
        assert set(psutil.Process().children()) - children
    assert set(psutil.Process().children()) <= children


@pytest.mark.processes
def test_worker_ends_in_mid_item_when_its_parent_is_killed():
    program = """
import os, time
from orbital_rebalancer.base.processes.parallel import call_in_worker
call_in_worker(lambda: (os.write(1, b"started\\n"), time.sleep(30), os.write(1, b"orphaned")))
"""
    with subprocess.Popen([sys.executable, "-c", program], stdout=subprocess.PIPE) as parent:
        assert parent.stdout.readline() == b"started\n"
        parent.kill()
        assert parent.stdout.read() == b""


@pytest.fixture
def short_timeouts(monkeypatch):
    monkeypatch.setattr(worker_monitor, "POLL_INTERVAL_S", 0.02)
    monkeypatch.setattr(worker_monitor, "STOPPED_TIMEOUT_S", 0.1)


def test_stopped_worker_is_continued(short_timeouts, capfd):
    assert call_in_worker(lambda: signal.raise_signal(signal.SIGSTOP) or 7) == 7
    assert "which was stopped" in capfd.readouterr().err


@pytest.mark.parametrize("is_nested", [False, True])
def test_deadlocked_worker_raises_and_is_killed(short_timeouts, monkeypatch, is_nested):
    def wait_forever():
        monkeypatch.undo()  # a nested wait polls at the default interval
        return call_in_worker(threading.Event().wait) if is_nested else threading.Event().wait()

    children = set(psutil.Process().children())
    with pytest.raises(WorkerStallError, match=r"did not run for 0\.2 s"):
        call_in_worker(wait_forever, 0.2)
    assert set(psutil.Process().children()) <= children


def test_worker_whose_descendant_computes_does_not_stall(short_timeouts):
    def compute_result():
        while time.process_time() < 0.8:
            pass
        return 7

    assert call_in_worker(lambda: call_in_worker(compute_result), 0.3) == 7


@pytest.fixture
def hidden_process_id(monkeypatch):
    """The id of a process whose files in /proc cannot be opened, as with hidepid=1."""
    process_id, open_file = os.getppid(), open

    def open_unless_hidden(path, *arguments, **options):
        if str(path).startswith(f"/proc/{process_id}/"):
            raise PermissionError(errno.EPERM, os.strerror(errno.EPERM), path)
        return open_file(path, *arguments, **options)

    monkeypatch.setattr(builtins, "open", open_unless_hidden)
    return process_id


def test_worker_is_monitored_if_other_processes_are_hidden(short_timeouts, hidden_process_id):
    assert call_in_worker(lambda: signal.raise_signal(signal.SIGSTOP) or 7) == 7


def test_temporary_file_of_a_hidden_process_is_kept(hidden_process_id, tmp_path):
    (path := tmp_path / f".name.{hidden_process_id}.tmp").touch()
    remove_abandoned_files(tmp_path)
    assert path.exists()


def use_cpu_time(duration_s):
    end_s = time.process_time() + duration_s
    while time.process_time() < end_s:
        pass


@pytest.mark.parametrize("function", [use_cpu_time, time.sleep])
def test_limited_call_that_does_not_return_raises(short_timeouts, function):
    with pytest.raises(WorkerStallError, match=r"the policy did not return within .* = 0\.2"):
        call_in_worker(limit_call("the policy", 0.2)(lambda: function(600)))


def test_limit_applies_to_each_call_and_not_between_calls(short_timeouts):
    def repeat_calls():
        for _ in range(150):
            with limit_call("the policy", 1.0):
                use_cpu_time(0.01)
        use_cpu_time(1.2)
        return 7

    assert call_in_worker(repeat_calls) == 7


def test_limit_of_a_call_replaces_the_stall_timeout(short_timeouts):
    assert call_in_worker(limit_call("the policy", 600)(lambda: time.sleep(1) or 7), 0.3) == 7


def test_worker_that_waits_for_a_file_lock_does_not_stall(short_timeouts, tmp_path):
    def acquire_lock():
        with lock_file(tmp_path / "lock"):
            return 7

    def hold_lock():
        with lock_file(tmp_path / "lock"):
            os.write(writer, b"\0")
            time.sleep(1)

    reader, writer = os.pipe()
    with start_call(hold_lock):
        os.read(reader, 1)
        assert call_in_worker(acquire_lock, 0.3) == 7
    os.close(reader)
    os.close(writer)


def test_subprocess_of_a_timed_out_call_is_ended(short_timeouts):
    def run_solver():
        solver = subprocess.Popen(["sleep", "90"], pass_fds=[writer])
        with limit_call("the policy", 0.2):
            solver.wait()

    reader, writer = os.pipe()
    with pytest.raises(WorkerStallError):
        call_in_worker(run_solver)
    os.close(writer)
    with open(reader) as pipe:
        assert select.select([pipe], [], [], 30)[0], "the subprocess still holds the pipe"
