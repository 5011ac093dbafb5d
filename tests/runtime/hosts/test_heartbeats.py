from unittest import mock

import pytest

from orbital_rebalancer.runtime.hosts import heartbeats
from orbital_rebalancer.runtime.hosts.control import LAUNCHER_DECODER, Heartbeat
from orbital_rebalancer.runtime.hosts.launcher import Launcher
from orbital_rebalancer.runtime.processes.process_health import DISK_TIMEOUT_FACTOR, ProcessState

TIMEOUT_S = 2**-10
INTERVAL_COUNT = 2 * DISK_TIMEOUT_FACTOR


@pytest.mark.parametrize(
    ("state", "is_ticking", "expected_count"),
    [
        (ProcessState.RUNNABLE, True, INTERVAL_COUNT),
        (ProcessState.RUNNABLE, False, DISK_TIMEOUT_FACTOR),
        (ProcessState.STOPPED, False, 0),
        (ProcessState.IN_DISK_WAIT, True, INTERVAL_COUNT),
        (ProcessState.IN_DISK_WAIT, False, 2),
    ],
    ids=["running", "blocked in forks", "stopped", "short disk waits", "frozen disk"],
)
def test_heartbeats_outlast_a_blocking_operation(monkeypatch, state, is_ticking, expected_count):
    host, ticks = mock.MagicMock(**{"topology.host_count": 2, "topology.host_index": 0}), [0, 0]
    host.counters.launcher_ticks, host.job.scenario.cluster.failure_timeout_s = ticks, TIMEOUT_S
    host.read_coordinators.return_value = {}
    host.topology.get_satellites.return_value = range(1)
    host.topology.satellite_count = 1

    def generate_intervals():
        for _ in range(INTERVAL_COUNT):
            ticks[0] += is_ticking
            yield TIMEOUT_S

    clock = mock.Mock(measure_tick_s=generate_intervals().__next__)
    connection = mock.Mock(is_connecting=False, is_closed=False, get_segment_bytes=lambda: 1448)
    monkeypatch.setattr(heartbeats, "ObserverClock", lambda: clock)
    monkeypatch.setattr(heartbeats, "EpollPoller", mock.Mock)
    monkeypatch.setattr(heartbeats, "PortProbe", lambda *_: mock.Mock(is_filtered=False))
    monkeypatch.setattr(heartbeats, "Connection", lambda *_: connection)
    monkeypatch.setattr(heartbeats, "read_process_state", lambda _: state)
    with pytest.raises(StopIteration):
        heartbeats.send_heartbeats_forever(host, 0)
    frames = [call.args[0] for call in connection.send_frame.call_args_list]
    monitor = heartbeats.HeartbeatMonitor(2, 1, TIMEOUT_S)
    heard_count = 0
    for frame in frames:
        monitor.advance_time(2 * TIMEOUT_S)
        monitor.record_heartbeat(LAUNCHER_DECODER.decode(frame))
        heard_count += not monitor.list_silent_hosts()
    assert heard_count == expected_count


@pytest.mark.parametrize("is_in_disk_wait", [True, False])
def test_launcher_writes_to_its_disk_before_it_finds_a_peer_in_a_disk_wait_silent(
    tmp_path, is_in_disk_wait
):
    """If both share a frozen disk, the write blocks the launcher, which then counts no time."""
    monitor, path = heartbeats.HeartbeatMonitor(2, 0, 1.5), tmp_path / "run.lock"
    launcher = mock.Mock(_heartbeats=monitor, _stalled_s=0.0, **{"_stop.done.return_value": False})
    launcher._leader.cpu_wait_s, launcher._watchdog.is_busy = 0.0, True
    launcher._host.counters.launcher_ticks, launcher._host.directory.lock = [0, 0], path
    monitor.record_heartbeat(Heartbeat(1, 0, {}))
    monitor.record_heartbeat(Heartbeat(1, 0, {}, is_in_disk_wait=is_in_disk_wait))
    observations = []
    for _ in range(2):
        Launcher._run_tick(launcher, mock.Mock(measure_tick_s=lambda: 1.0))
        observations.append((path.exists(), monitor.list_silent_hosts()))
        path.unlink(missing_ok=True)
    assert observations == [(is_in_disk_wait, []), (False, [1])]
