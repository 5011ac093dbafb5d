"""Finds, signals and awaits real processes. Any of them may exit at any time."""

import contextlib
import signal

import psutil
from support.commands import wait_until

_ENDED_STATUSES = psutil.STATUS_ZOMBIE, psutil.STATUS_DEAD


def inspect_process(function, default=None):
    """Return function(), or default if the process that it inspects has exited."""
    try:
        return function()
    except (psutil.NoSuchProcess, FileNotFoundError, ProcessLookupError):
        return default


def list_descendants(process_id):
    return inspect_process(lambda: psutil.Process(process_id).children(recursive=True), [])


def list_open_paths(process):
    with contextlib.suppress(psutil.AccessDenied):  # /proc/PID/fd of an exiting process
        return [file.path for file in inspect_process(process.open_files, [])]
    return []


def list_listening_addresses(process):
    connections = inspect_process(lambda: process.net_connections("tcp"), [])
    return {item.laddr for item in connections if item.status == psutil.CONN_LISTEN}


def is_alive(process):
    return inspect_process(
        lambda: process.is_running() and process.status() not in _ENDED_STATUSES, False
    )


def is_stopped(process):
    """Whether no thread of process can run. A signal reaches its threads one after another."""

    def is_thread_stopped(thread):
        status = inspect_process(lambda: psutil.Process(thread.id).status(), psutil.STATUS_DEAD)
        return status in (psutil.STATUS_STOPPED, *_ENDED_STATUSES)

    return not is_alive(process) or all(
        map(is_thread_stopped, inspect_process(process.threads, []))
    )


def send_signals(processes, signal_number):
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.send_signal(signal_number)


def stop_processes(processes):
    """Send SIGSTOP, and wait for its effect. It is repeated if a supervisor continues a process."""

    def stop_running_processes():
        running = [process for process in processes if not is_stopped(process)]
        send_signals(running, signal.SIGSTOP)
        return not running

    send_signals(processes, signal.SIGSTOP)
    wait_until(stop_running_processes)


@contextlib.contextmanager
def suspend_processes(processes):
    """Stop processes in their order, and then any that they have meanwhile forked."""
    stopped = []
    try:
        while processes := [process for process in processes if process not in stopped]:
            stopped += processes
            stop_processes(processes)
            processes = {child for parent in processes for child in list_descendants(parent.pid)}
        yield
    finally:
        send_signals(reversed(stopped), signal.SIGCONT)


def wait_for_process_exits(processes):
    wait_until(lambda: not any(map(is_alive, processes)))
