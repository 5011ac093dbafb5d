"""Each entry runs exactly once, even if the process that forks it fails."""

import fcntl
import os
import signal
import time
from functools import partial
from pathlib import Path

import pytest

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.records.codec import encode
from orbital_rebalancer.runtime.hosts.control import StopRun
from orbital_rebalancer.runtime.processes import children

pytestmark = pytest.mark.filterwarnings("ignore:.*multi-threaded:DeprecationWarning")

ENTRY_COUNT = 24
FAULTS = {
    "killed": lambda: signal.raise_signal(signal.SIGKILL),
    "stopped": lambda: signal.raise_signal(signal.SIGSTOP),
    "blocked": lambda: time.sleep(600),
}


def send_identity(index, control):
    control.send(f"{index} {os.getpid()}".encode())


@pytest.mark.processes
@pytest.mark.parametrize("kind", FAULTS)
def test_share_of_a_failed_forker_is_forked_again(monkeypatch, kind):
    launcher_id, fork, fork_ids = os.getpid(), os.fork, []

    def fork_with_fault():
        """Each forker fails after its third fork, before it records that child."""
        if (process_id := fork()) and os.getpid() != launcher_id:
            fork_ids.append(process_id)
            if len(fork_ids) == 3:
                FAULTS[kind]()
        return process_id

    monkeypatch.setattr(os, "fork", fork_with_fault)
    monkeypatch.setattr(children, "_FORKER_BLOCKED_TIMEOUT_S", 0.2, raising=False)
    entries = [(partial(send_identity, index), []) for index in range(ENTRY_COUNT)]
    for index, child in enumerate(children.fork_children(entries)):
        child.control.settimeout(60)
        assert child.control.recv(100) == f"{index} {child.process_id}".encode()
        assert child.control.recv(100) == b""
        child.kill()


@pytest.mark.processes
@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM])
def test_child_discards_a_signal_to_the_launchers_process_group(monkeypatch, signal_number):
    set_process_group = os.setpgid

    def set_process_group_after_signal(*arguments):
        signal.raise_signal(signal_number)
        set_process_group(*arguments)

    monkeypatch.setattr(os, "setpgid", set_process_group_after_signal)
    (child,) = children.fork_children([(partial(send_identity, 0), [])])
    child.control.settimeout(60)
    assert child.control.recv(100) == f"0 {child.process_id}".encode()
    child.kill()


@pytest.mark.processes
def test_prepared_child_keeps_only_its_own_files_with_their_flags(tmp_path):
    def prepare_child(index, _):
        descriptor = os.open(tmp_path / str(index), os.O_RDWR | os.O_CREAT | os.O_DSYNC)
        forker_id = os.getpid()

        def send_files(control):
            paths = (path.resolve() for path in Path("/proc/self/fd").iterdir())
            names = [path.name for path in paths if path.parent == tmp_path.resolve()]
            is_synced = bool(fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_DSYNC)
            control.send(f"{names} {is_synced} {forker_id != os.getpid()}".encode())

        return send_files

    mains = (children.PreparedMain(partial(prepare_child, index)) for index in range(ENTRY_COUNT))
    for index, child in enumerate(children.fork_children([(main, []) for main in mains])):
        child.control.settimeout(60)
        assert child.control.recv(1000) == f"['{index}'] True True".encode()
        child.kill()


@pytest.mark.processes
def test_failed_preparation_is_reported_by_its_own_child():
    def prepare_child(index, _):
        if index == 5:
            raise InputError("no space for entry 5")
        return partial(send_identity, index)

    mains = (children.PreparedMain(partial(prepare_child, index)) for index in range(ENTRY_COUNT))
    for index, child in enumerate(children.fork_children([(main, []) for main in mains])):
        child.control.settimeout(60)
        expected = f"{index} {child.process_id}".encode()
        if index == 5:
            expected = encode(StopRun("bad_input", "no space for entry 5"))
        assert child.control.recv(1000) == expected
        child.kill()
