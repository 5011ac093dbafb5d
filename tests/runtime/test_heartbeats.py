from unittest import mock

import pytest

from orbital_rebalancer.runtime import heartbeats
from orbital_rebalancer.runtime.process_health import DISK_TIMEOUT_FACTOR, ProcessState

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
    assert connection.send_frame.call_count == expected_count
