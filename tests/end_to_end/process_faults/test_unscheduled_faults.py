"""Faults that the product does not schedule, applied to the processes and files of one host."""

import contextlib
import ctypes
import os
import resource
import shutil
import signal
import sqlite3
import time

import psutil
import pytest
from support.commands import run_json_command, wait_until
from support.launchers import GATE_EPOCH, SATELLITE_COUNT, get_outcome, list_events
from support.processes import send_signals, suspend_processes, wait_for_process_exits

PTRACE_SEIZE, PTRACE_INTERRUPT = 0x4206, 0x4207


@pytest.fixture
def start_gated_run(start_run):
    def start_gated_run(settings=None):
        launcher = start_run(settings, is_gated=True)
        launcher.wait_for_middle_epoch()
        return launcher

    return start_gated_run


def list_faults(summary):
    return [(event.name, event.cause) for event in list_events(summary, "UnscheduledFault")]


def assert_store_was_restored(summary):
    assert summary["restored_tile_count"] > 0
    assert (summary["verdict"], summary["missing_tile_counts"]) == ("passed", {})
    counts = run_json_command("check", summary["directory"])["counts"]
    assert counts["verified_tile_count"] == summary["tile_count"]


@pytest.mark.parametrize("kind", ["emptied", "old_copy", "old_copy_after_kill"])
def test_damaged_stores_are_reported_and_restored(start_gated_run, tmp_path, kind):
    launcher = start_gated_run()
    directories = [launcher.directory / "satellites" / str(index) for index in range(4)]
    with suspend_processes(launcher.list_processes()):
        for directory in directories:
            shutil.copytree(directory, tmp_path / directory.name)
    launcher.advance_to_epoch(9)
    processes = launcher.find_satellites(directory.name for directory in directories)
    with suspend_processes(launcher.list_processes()):
        for directory, process in zip(directories, processes, strict=True):
            for path in directory.iterdir():
                path.unlink()
            if kind != "emptied":
                (tmp_path / directory.name).rename(directory)
            if kind == "old_copy_after_kill":
                process.kill()
    summary = launcher.wait()
    assert summary["unscheduled_fault_count"] >= len(directories)
    assert_store_was_restored(summary)


def test_store_that_is_emptied_after_its_last_plan_makes_the_run_incomplete(
    start_gated_run, reference
):
    launcher = start_gated_run()
    launcher.advance_to_epoch(reference["epoch_count"] - 1)
    wait_until(lambda: launcher.count_log_entries() == 2 * reference["epoch_count"] + 2)
    shutil.rmtree(launcher.directory / "satellites" / "4")
    summary = launcher.wait(exit_status=4)
    assert (summary["violations"], summary["unscheduled_fault_count"]) == ([], 1)


@pytest.mark.parametrize("name", ["sat4", "coordinator 0"])
def test_process_that_a_tracer_holds_is_restarted(start_gated_run, name):
    launcher = start_gated_run()
    process = launcher.find_satellite(4) if name == "sat4" else launcher.find_coordinator()
    libc = ctypes.CDLL(None)
    if libc.ptrace(PTRACE_SEIZE, process.pid, None, None) != 0:
        pytest.skip("this system does not permit PTRACE_SEIZE")
    assert libc.ptrace(PTRACE_INTERRUPT, process.pid, None, None) == 0
    summary = launcher.wait()
    assert os.waitpid(process.pid, 0) == (process.pid, signal.SIGKILL)
    assert [(node, cause[:11]) for node, cause in list_faults(summary)] == [(name, "was stopped")]
    assert (summary["unscheduled_fault_count"], summary["silent_satellites"]) == (1, [])


def test_satellite_whose_pauses_are_each_below_the_timeout_is_restarted(start_gated_run):
    launcher = start_gated_run({"cluster.failure_timeout_s": 3})
    process = launcher.find_satellite(4)

    def pause_process():
        with contextlib.suppress(psutil.NoSuchProcess):
            process.suspend()
            time.sleep(0.8)
            process.resume()
            time.sleep(0.3)
        return not process.is_running()

    wait_until(pause_process)
    faults = list_faults(launcher.wait())
    assert [(node, cause[:11]) for node, cause in faults] == [("sat4", "was stopped")]


def test_stopped_auxiliary_processes_change_nothing(start_gated_run, reference, monkeypatch):
    monkeypatch.setenv("IS_FORECAST_GATED", "1")
    launcher = start_gated_run()
    endpoints = {launcher.find_coordinator(), *launcher.find_satellites(range(SATELLITE_COUNT))}
    send_signals(set(psutil.Process(launcher.process.pid).children()) - endpoints, signal.SIGSTOP)
    for name in ("the forecast", "the history sync"):
        wait_until(lambda name=name: f"{name}, which was stopped" in launcher.read_stderr())
    summary = launcher.wait()
    assert (get_outcome(summary), summary["unscheduled_fault_count"]) == (get_outcome(reference), 0)
    assert (launcher.directory / "forecast.json").exists()


def test_satellites_are_restarted_after_any_fatal_signal(start_gated_run):
    launcher = start_gated_run()
    numbers = [signal.SIGSEGV, signal.SIGABRT, signal.SIGUSR1]
    for satellite, number in enumerate(numbers):
        process = launcher.find_satellite(satellite)
        process.rlimit(resource.RLIMIT_CORE, (0, 0))
        process.send_signal(number)
    summary = launcher.wait()
    assert sorted(list_faults(summary)) == [
        (f"sat{satellite}", f"died of signal {number} ({signal.strsignal(number)})")
        for satellite, number in enumerate(numbers)
    ]
    assert summary["silent_satellites"] == []


def test_satellite_that_keeps_dying_stops_the_run(start_gated_run, start_launcher):
    launcher = start_gated_run()
    launcher.advance_to_epoch(4)

    def kill_satellite():
        if process := launcher.find_child("satellites/4"):
            send_signals([process], signal.SIGUSR1)
            wait_for_process_exits([process])
        return launcher.process.poll() is not None

    wait_until(kill_satellite)
    launcher.wait(exit_status=1)
    assert "sat4 failed 5 times in a row; it died of signal 10" in launcher.read_stderr()
    assert start_launcher(launcher.directory, "resume", launcher.directory).wait()["reached_target"]


@pytest.mark.parametrize("includes_launcher", [True, False])
def test_freeze_changes_nothing(start_gated_run, reference, includes_launcher):
    launcher = start_gated_run({"cluster.standby_count": 1})
    processes = launcher.list_processes()[::-1] if includes_launcher else launcher.list_children()
    with suspend_processes(processes):
        launcher.release()
        time.sleep(4)
    summary = launcher.wait()
    assert (summary["unscheduled_fault_count"], summary["term_count"]) == (0, 1)
    assert get_outcome(summary) == get_outcome(reference)


def test_run_without_satellites_stops_with_their_names_and_resumes(
    start_gated_run, start_launcher, reference
):
    launcher = start_gated_run({"cluster.stall_timeout_s": 15})  # The gate counts towards it.
    send_signals(launcher.find_satellites(range(SATELLITE_COUNT)), signal.SIGSTOP)
    launcher.wait(exit_status=3)
    names = ", ".join(f"sat{index}" for index in range(SATELLITE_COUNT))
    assert names in launcher.read_stderr().splitlines()[-1]
    assert names in run_json_command("status", launcher.directory)["warnings"][0]
    summary = start_launcher(launcher.directory, "resume", launcher.directory).wait()
    assert get_outcome(summary) == get_outcome(reference)


def test_leader_that_finishes_each_slow_plan_does_not_time_out(start_gated_run, reference):
    launcher = start_gated_run({"cluster.stall_timeout_s": 15})
    for epoch in range(GATE_EPOCH - 2, GATE_EPOCH + 6):
        launcher.advance_to_epoch(epoch)
        time.sleep(5)
    assert get_outcome(launcher.wait()) == get_outcome(reference)


def test_planner_that_never_returns_stops_the_run(start_gated_run, start_launcher, reference):
    launcher = start_gated_run({"cluster.stall_timeout_s": 3})
    wait_until(lambda: launcher.process.poll() is not None)
    launcher.wait(exit_status=3)
    assert "cluster.stall_timeout_s = 3 for the planner" in launcher.read_stderr()
    summary = start_launcher(launcher.directory, "resume", launcher.directory).wait()
    assert get_outcome(summary) == get_outcome(reference)


def test_unwritable_log_stops_the_run_with_its_cause(start_gated_run, start_launcher, reference):
    launcher = start_gated_run()
    byte_count = (launcher.directory / "commit-log.sqlite-wal").stat().st_size
    launcher.find_coordinator().rlimit(resource.RLIMIT_FSIZE, (byte_count, byte_count))
    launcher.wait(exit_status=3)
    assert "cannot write the commit log" in launcher.read_stderr()
    summary = start_launcher(launcher.directory, "resume", launcher.directory).wait()
    assert (get_outcome(summary), summary["term_count"]) == (get_outcome(reference), 2)


@pytest.mark.parametrize("is_stopped", [True, False])
def test_log_that_loses_its_last_epochs_stops_the_run(start_gated_run, start_launcher, is_stopped):
    launcher = start_gated_run()
    if is_stopped:
        launcher.stop(signal.SIGKILL)
    with contextlib.closing(sqlite3.connect(launcher.directory / "commit-log.sqlite")) as log, log:
        log.execute("DELETE FROM entries WHERE entry_index >= 3")
    if is_stopped:
        launcher = start_launcher(launcher.directory, "resume", launcher.directory)
    launcher.wait(exit_status=1)
    assert "the commit log lost data" in launcher.read_stderr()


def test_resume_without_the_log_does_not_start_the_job_again(start_gated_run, start_launcher):
    launcher = start_gated_run()
    launcher.stop(signal.SIGKILL)
    for path in launcher.directory.glob("commit-log.sqlite*"):
        path.unlink()
    resumed = start_launcher(launcher.directory, "resume", launcher.directory)
    resumed.wait(exit_status=1)
    assert "the commit log is empty" in resumed.read_stderr()
    assert "Traceback" not in resumed.read_stderr()


def test_renamed_run_directory_is_named_and_can_be_resumed(start_gated_run, start_launcher):
    launcher = start_gated_run()
    directory = launcher.directory.rename(launcher.directory.with_name("renamed"))
    wait_until(lambda: launcher.process.poll() is not None)
    launcher.wait(exit_status=2)
    assert "Traceback" not in launcher.read_stderr()
    assert f"{launcher.directory} was moved or deleted" in launcher.read_stderr()
    start_launcher(directory, "resume", directory).wait()
