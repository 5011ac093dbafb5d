"""A launcher awaits the exit of a killed satellite only if that can matter."""

import asyncio
import signal
from unittest import mock

import pytest

from orbital_rebalancer.runtime.processes import supervisor
from orbital_rebalancer.runtime.processes.activity import SharedCounters


@pytest.mark.parametrize("is_working", [False, True])
@pytest.mark.parametrize("restarts", [False, True])
def test_idle_satellite_is_reaped_before_its_restart_or_the_end(monkeypatch, is_working, restarts):
    host, child = mock.MagicMock(counters=SharedCounters(1, 1)), mock.Mock()
    host.topology.satellite_count = 1
    for owner, name in (asyncio, "get_running_loop"), (supervisor, "warm_up_training"):
        monkeypatch.setattr(owner, name, mock.Mock())
    monkeypatch.setattr(supervisor, "fork_children", lambda _: [child])
    processes = supervisor.Supervisor(host, mock.Mock())
    processes.start_children([0])
    host.counters.transitions[0] = is_working
    processes.kill_child(0)
    child.send_signal.assert_called_once_with(signal.SIGKILL)
    assert child.kill.call_count == is_working
    if restarts:
        processes.start_children([0])
    else:
        processes.kill_children()
    assert child.kill.call_count == 1
