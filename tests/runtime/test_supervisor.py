import asyncio
from unittest import mock

from orbital_rebalancer.runtime import supervisor as supervisor_module
from orbital_rebalancer.runtime.supervisor import Supervisor


def test_launcher_can_send_heartbeats_between_forks_and_kills(monkeypatch):
    monkeypatch.setattr(asyncio, "get_running_loop", mock.Mock)
    monkeypatch.setattr(
        supervisor_module, "fork_children", lambda entries: [mock.Mock() for _ in entries]
    )
    host, child_counts = mock.Mock(), []
    host.topology.satellite_count = 3
    host.topology.listeners = {satellite: [] for satellite in range(3)}
    supervisor = Supervisor(host, mock.Mock())
    supervisor.on_blocking_operation = lambda: child_counts.append(len(supervisor.children))
    supervisor.start_children(range(3))
    supervisor.kill_child(0)
    supervisor.kill_child(1)
    supervisor.kill_children()  # a host that has stopped sends no heartbeat
    assert child_counts == [0, 3, 2, 1]
