"""Forked processes that cannot outlive their launcher."""

import contextlib
import ctypes
import errno
import faulthandler
import gc
import math
import mmap
import os
import signal
import socket
import struct
import sys
import time
import traceback
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from functools import partial
from itertools import chain
from pathlib import Path
from typing import NoReturn

import psutil

from orbital_rebalancer.base.errors import (
    DivergenceError,
    InfeasibleError,
    InputError,
    LimitsChangedError,
    ViolationError,
)
from orbital_rebalancer.base.processes.descriptors import (
    close_other_descriptors,
    list_descriptor_numbers,
    separate_read_offsets,
)
from orbital_rebalancer.base.processes.parallel import get_core_count, set_parent_death_signal
from orbital_rebalancer.base.processes.process_tree import has_runnable_thread
from orbital_rebalancer.records.codec import encode
from orbital_rebalancer.runtime.hosts.control import CHILD_MESSAGE_BYTES, StopRun
from orbital_rebalancer.runtime.processes.process_health import ProcessState
from orbital_rebalancer.storage.commit_log import LogCorruptError, LogUnavailableError

Main = Callable[[socket.socket], None]
Entry = tuple[Main, Iterable[socket.socket]]
"""A child's main function, and the sockets that it keeps besides its control socket."""
_Fork = Callable[[int, Main, Callable[[], None]], None]

_control: socket.socket | None = None
"""In a child, the socket to its launcher."""
_MIN_FORKS_PER_FORKER = 12
_MAX_FORK_CORE_COUNT = 16
"""Forks and exits lock the mappings that siblings share. More cores would only spin."""
_PR_SET_CHILD_SUBREAPER = 36
_LIBC = ctypes.CDLL(None)
_PRCTL = _LIBC.prctl
_SCHED_SETATTR_NUMBERS = {"x86_64": 314, "aarch64": 274}
_SCHED_ATTR = struct.Struct("IIQiIQQQ")
_NICENESS = 10
_TIME_SLICE_NS = 100_000_000
_LAUNCHER_SIGNALS = {signal.SIGINT, signal.SIGTERM, signal.SIGCHLD}
_EXIT_POLL_INTERVAL_S = 0.0005
_FORKER_POLLS_PER_INSPECTION = 200
_FORKER_BLOCKED_TIMEOUT_S = 5.0


_STATES: dict[str, ProcessState] = {
    psutil.STATUS_RUNNING: ProcessState.RUNNABLE,
    psutil.STATUS_STOPPED: ProcessState.STOPPED,
    psutil.STATUS_TRACING_STOP: ProcessState.STOPPED,
    psutil.STATUS_ZOMBIE: ProcessState.STOPPED,
    psutil.STATUS_DISK_SLEEP: ProcessState.IN_DISK_WAIT,
}


@dataclass(frozen=True)
class PreparedMain:
    """A Main whose first step may run before the fork, or again if that process fails.

    The pages that prepare writes are then shared (journal/satellite-memory.md).
    """

    prepare: Callable[[socket.socket], Main]

    def __call__(self, control: socket.socket) -> None:
        self.prepare(control)(control)


def read_process_state(process_id: int) -> ProcessState:
    """Return the state of the main thread of a process that has not been reaped."""
    return _STATES.get(psutil.Process(process_id).status(), ProcessState.SLEEPING)


def read_work_state(process_id: int) -> ProcessState:
    """Like read_process_state, but a process is runnable while it awaits its own threads' work."""
    state = read_process_state(process_id)
    if state == ProcessState.SLEEPING and has_runnable_thread(psutil.Process(process_id)):
        return ProcessState.RUNNABLE
    return state


def _wait_for_exit(process_id: int) -> int | None:
    """Reap a killed child and return its exit code, or None if a tracer holds it.

    The end of a traced process is reported to its tracer, which may never wait for it.
    """
    is_zombie = False
    while not (result := os.waitpid(process_id, os.WNOHANG))[0]:
        if is_zombie:
            return None
        is_zombie = psutil.Process(process_id).status() == psutil.STATUS_ZOMBIE
        time.sleep(_EXIT_POLL_INTERVAL_S)
    return os.waitstatus_to_exitcode(result[1])


@dataclass
class Child:
    """A process, and the launcher's end of its control socket."""

    process_id: int
    control: socket.socket
    is_stopped: bool = False
    has_scheduled_fault: bool = False
    """Whether a stop or the end of this process is part of a scheduled fault."""
    exit_code: int | None = None
    """Negative for a signal."""

    def poll(self) -> None:
        """Update is_stopped and exit_code."""
        while self.exit_code is None:
            options = os.WNOHANG | os.WUNTRACED | os.WCONTINUED
            process_id, status = os.waitpid(self.process_id, options)
            if process_id == 0:
                return
            self.is_stopped = os.WIFSTOPPED(status)
            if os.WIFEXITED(status) or os.WIFSIGNALED(status):
                self.exit_code = os.waitstatus_to_exitcode(status)

    def send_signal(self, number: int) -> None:
        """Signal the process, unless it has been reaped."""
        if self.exit_code is None:
            os.kill(self.process_id, number)
        if number in (signal.SIGSTOP, signal.SIGCONT):
            self.has_scheduled_fault = number == signal.SIGSTOP

    def read_state(self) -> ProcessState:
        """Return the state of the process, which must not have been reaped."""
        return read_work_state(self.process_id)

    def read_cpu_time(self) -> float:
        """Return the seconds for which the process has run. It must not have been reaped."""
        return float(sum(psutil.Process(self.process_id).cpu_times()[:2]))

    def has_pending_stop(self) -> bool:
        """Whether the process has received SIGSTOP, but has not had the CPU since."""
        status = Path(f"/proc/{self.process_id}/status").read_text()
        pending_mask = int(status.partition("ShdPnd:")[2].split()[0], 16)
        return bool(pending_mask >> (signal.SIGSTOP - 1) & 1)

    def kill(self) -> None:
        """End the process and close its control socket."""
        self.send_signal(signal.SIGKILL)
        if self.exit_code is None:
            self.exit_code = _wait_for_exit(self.process_id)
        self.control.close()


def signal_exits(children: Iterable[Child]) -> None:
    """Send SIGKILL to all children at once. Child.kill then reaps each."""
    cores = sorted(os.sched_getaffinity(0))[-_MAX_FORK_CORE_COUNT:]
    for child in children:
        if child.exit_code is None:
            with contextlib.suppress(OSError):
                os.sched_setaffinity(child.process_id, cores)
        child.send_signal(signal.SIGKILL)


def enter_batch_scheduling() -> None:
    """Yield to launchers and coordinators, so that load does not delay heartbeats.

    Linux 6.12 and later also grant a long time slice, in which a training step keeps its cache.
    """
    niceness = os.nice(_NICENESS)
    if number := _SCHED_SETATTR_NUMBERS.get(os.uname().machine):
        fields = (_SCHED_ATTR.size, os.SCHED_BATCH, 0, niceness, 0, _TIME_SLICE_NS, 0, 0)
        _LIBC.syscall(number, 0, _SCHED_ATTR.pack(*fields), 0)


DISK_ERROR_NUMBERS = (errno.ENOSPC, errno.EDQUOT, errno.EFBIG, errno.EROFS, errno.EACCES)


def describe_lost_log(conflict: Exception) -> str:
    """For a ConflictError of a leader that no other one has deposed."""
    return f"the commit log lost data, which violates model durability (P2): {conflict}"


def describe_failure(error: BaseException) -> StopRun:
    """Return how error ends the run."""
    if isinstance(error, InputError) or getattr(error, "errno", None) in DISK_ERROR_NUMBERS:
        return StopRun("bad_input", str(error))
    if isinstance(error, ViolationError | LogCorruptError):
        return StopRun("violated", str(error))
    if isinstance(error, LimitsChangedError):
        return StopRun("new_limits", str(error))
    if isinstance(error, DivergenceError):
        return StopRun("diverged", str(error))
    if isinstance(error, InfeasibleError | LogUnavailableError):
        return StopRun("stalled", str(error))
    return StopRun(
        "failed", "".join(traceback.format_exception(error))[-CHILD_MESSAGE_BYTES // 4 :]
    )


def _exit_with_failure(control: socket.socket, error: BaseException) -> None:
    """Tell the launcher about error, and end this process."""
    try:
        control.setblocking(True)
        control.send(encode(describe_failure(error)))
    finally:
        os._exit(1)


def abort_process(error: Exception) -> NoReturn:
    """End a child with error, even if the user's code would catch it. A launcher raises error."""
    if _control is not None:
        _exit_with_failure(_control, error)
    raise error


def _clear_attribute_cache() -> None:
    """A child that evicts an inherited entry would copy the page of the entry's name."""
    if sys.version_info >= (3, 13):
        sys._clear_internal_caches()
    else:
        sys._clear_type_cache()


def _close_other_descriptors(kept: Iterable[socket.socket]) -> None:
    # Inherited objects are never collected, so their pages stay shared and their finalizers
    # cannot close descriptor numbers that this process reuses.
    gc.freeze()
    signal.set_wakeup_fd(-1)
    close_other_descriptors(kept_socket.fileno() for kept_socket in kept)
    separate_read_offsets()


def _run_child(
    main: Main, control: socket.socket, isolate_descriptors: Callable[[], None], launcher_id: int
) -> NoReturn:
    global _control
    _control = control
    try:
        isolate_descriptors()
        os.setpgid(0, 0)  # terminal signals reach only the launcher
        for number in (signal.SIGINT, signal.SIGTERM):
            signal.signal(number, signal.SIG_IGN)  # discards one that was sent to the old group
        has_start_signal = bool(control.recv(1))  # sent once the launcher has become the parent
        set_parent_death_signal()
        if has_start_signal and os.getppid() == launcher_id:
            for number in _LAUNCHER_SIGNALS:
                signal.signal(number, signal.SIG_DFL)
            signal.signal(signal.SIGTTOU, signal.SIG_IGN)
            signal.pthread_sigmask(signal.SIG_UNBLOCK, _LAUNCHER_SIGNALS)
            faulthandler.enable(2)  # a fatal signal prints its traceback on standard error
            main(control)
    except BaseException as error:
        _exit_with_failure(control, error)
    os._exit(0)


def _wait_for_forker(process_id: int) -> None:
    """Reap a forker. Kill it if it is stopped, traced or blocked: the caller forks the rest."""
    blocked_s = 0.0
    while blocked_s < _FORKER_BLOCKED_TIMEOUT_S:
        for _ in range(_FORKER_POLLS_PER_INSPECTION):
            if os.waitpid(process_id, os.WNOHANG)[0]:
                return
            time.sleep(_EXIT_POLL_INTERVAL_S)
        if (state := read_process_state(process_id)) == ProcessState.STOPPED:
            break
        if state != ProcessState.RUNNABLE:
            blocked_s += _FORKER_POLLS_PER_INSPECTION * _EXIT_POLL_INTERVAL_S
    os.kill(process_id, signal.SIGKILL)
    _wait_for_exit(process_id)


def _fork_share(entries: dict[int, Entry], controls: list[socket.socket], fork: _Fork) -> None:
    """In a forker: prepare all entries, and then fork them, so that they share those pages."""
    sockets = {index: [controls[index], *kept] for index, (_, kept) in entries.items()}
    _close_other_descriptors(chain.from_iterable(sockets.values()))
    mains, owned, known = {}, {}, list_descriptor_numbers()
    for index, (main, _) in entries.items():
        mains[index] = main.prepare(controls[index]) if isinstance(main, PreparedMain) else main
        opened = list_descriptor_numbers() - known
        owned[index] = opened.union(kept.fileno() for kept in sockets[index])
        known |= opened
    descriptors = set[int]().union(*owned.values())

    def isolate_descriptors(own: set[int]) -> None:
        for descriptor in descriptors:
            if descriptor not in own:
                os.close(descriptor)
        separate_read_offsets(excluded=own)

    gc.freeze()
    for index, main in mains.items():
        fork(index, main, partial(isolate_descriptors, owned[index]))


def _run_forkers(count: int, fork_share: Callable[[range], None]) -> None:
    """Divide count entries among short-lived processes, and adopt their children."""
    core_count = min(get_core_count(), _MAX_FORK_CORE_COUNT)
    forker_count = min(math.isqrt(count), count // _MIN_FORKS_PER_FORKER)
    launcher_id, forker_ids = os.getpid(), list[int]()
    _PRCTL(_PR_SET_CHILD_SUBREAPER, 1)
    for first in range(forker_count):
        if len(forker_ids) >= core_count:
            _wait_for_forker(forker_ids.pop(0))
        if (process_id := os.fork()) == 0:
            try:
                set_parent_death_signal()
                if os.getppid() == launcher_id:
                    fork_share(range(first, count, forker_count))
            finally:
                os._exit(0)
        forker_ids.append(process_id)
    for process_id in forker_ids:
        _wait_for_forker(process_id)
    _PRCTL(_PR_SET_CHILD_SUBREAPER, 0)


def fork_children(entries: Sequence[Entry]) -> list[Child]:
    """Run each main(control socket) in a process that has only its sockets and the user's files.

    A fork takes milliseconds and copies every descriptor. So short-lived processes, which keep only
    the descriptors of their share, fork a long list, and this process adopts their children
    (journal/wall-clock-time.md).
    """
    pairs = [socket.socketpair(type=socket.SOCK_SEQPACKET) for _ in entries]
    launcher_id, controls = os.getpid(), [control for _, control in pairs]
    process_ids = memoryview(mmap.mmap(-1, 8 * len(entries))).cast("q")

    def fork_entry(index: int, main: Main, isolate_descriptors: Callable[[], None]) -> None:
        if (process_id := os.fork()) == 0:
            _run_child(main, pairs[index][1], isolate_descriptors, launcher_id)
        process_ids[index] = process_id

    def fork_share(share: range) -> None:
        _fork_share({index: entries[index] for index in share}, controls, fork_entry)

    def list_unforked() -> list[int]:
        return [index for index, process_id in enumerate(process_ids) if not process_id]

    _clear_attribute_cache()
    previous_mask = signal.pthread_sigmask(signal.SIG_BLOCK, _LAUNCHER_SIGNALS)
    try:
        if len(entries) >= 2 * _MIN_FORKS_PER_FORKER:
            _run_forkers(len(entries), fork_share)
            # A failed forker may not have recorded its last child, which exits on a closed socket.
            for index in list_unforked():
                for end in pairs[index]:
                    end.close()
                pairs[index] = socket.socketpair(type=socket.SOCK_SEQPACKET)
        try:
            for index in list_unforked():
                main, kept = entries[index]
                fork_entry(index, main, partial(_close_other_descriptors, [pairs[index][1], *kept]))
        except BlockingIOError as error:
            raise OSError(f"could not fork {len(entries)} processes; see `ulimit -u`") from error
        for launcher_end, child_end in pairs:
            child_end.close()
            with contextlib.suppress(BrokenPipeError):  # the caller finds that the child has died
                launcher_end.send(b"\0")
            launcher_end.setblocking(False)
    finally:
        signal.pthread_sigmask(signal.SIG_SETMASK, previous_mask)
    return [Child(process_id, pair[0]) for process_id, pair in zip(process_ids, pairs, strict=True)]
