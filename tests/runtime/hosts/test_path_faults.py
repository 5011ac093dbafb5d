"""Faults of the path to a host whose small, outgoing packets still arrive."""

import asyncio
import contextlib
import socket
from types import SimpleNamespace
from unittest import mock

import pytest
from support.commands import wait_until

from orbital_rebalancer.runtime.hosts import heartbeats, host_links
from orbital_rebalancer.runtime.hosts.control import LAUNCHER_DECODER, HostStatus
from orbital_rebalancer.runtime.hosts.port_probe import PortProbe
from orbital_rebalancer.runtime.hosts.takeover import TakeoverRule
from orbital_rebalancer.runtime.processes.process_health import ProcessState
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.storage.commit_log import Leadership


def poll_until(probe, is_filtered):
    wait_until(lambda: probe.poll_connection(0.5) or probe.is_filtered == is_filtered)


def test_probe_follows_a_port_that_refuses_and_then_accepts():
    with socket.socket() as listener:
        listener.bind(("127.0.0.1", 0))
        probe = PortProbe(listener.getsockname(), 1.0)
        poll_until(probe, True)
        listener.listen()
        poll_until(probe, False)
        listener.accept()[0].close()
        for _ in range(10):
            probe.poll_connection(0.0)
            assert not probe.is_filtered
        probe.reset_connection()


def test_probe_times_out_if_its_packets_are_dropped():
    with (
        socket.create_server(("127.0.0.1", 0), backlog=0) as listener,
        socket.create_connection(listener.getsockname()),  # a full backlog drops each SYN
    ):
        probe = PortProbe(listener.getsockname(), 1.0)
        poll_until(probe, True)
        probe.reset_connection()


@pytest.mark.parametrize(
    ("filtered_port", "expected"),
    [(None, [9000, 1448, 9000]), (3, []), (4, []), (5, []), (7, []), (9, [9000, 1448, 9000])],
)
def test_heartbeats_fill_a_segment_and_need_each_satellite_port(
    monkeypatch, filtered_port, expected
):
    host = mock.MagicMock(**{"topology.host_count": 2, "topology.host_index": 0})
    host.counters.launcher_ticks, host.job.scenario.cluster.failure_timeout_s = [0, 0], 2**-10
    host.read_coordinators.return_value = {}
    host.topology.get_satellites.return_value = range(3, 6)
    host.topology.routes = [SimpleNamespace(address=port) for port in range(10)]
    host.topology.satellite_count, host.topology.get_slots.return_value = 6, [1, 3]
    host.counters.leader_endpoint = [7]  # Endpoint 9 is a standby.
    clock = mock.Mock(measure_tick_s=iter([0.0] * 3).__next__)
    connection = mock.Mock(is_connecting=False, is_closed=False)
    connection.get_segment_bytes.side_effect = [0, 1448, 65483]  # handshake, Ethernet, loopback
    monkeypatch.setattr(heartbeats, "ObserverClock", lambda: clock)
    monkeypatch.setattr(heartbeats, "EpollPoller", mock.Mock)
    monkeypatch.setattr(heartbeats, "Connection", lambda *_: connection)
    monkeypatch.setattr(
        heartbeats, "PortProbe", lambda port, *_: mock.Mock(is_filtered=port == filtered_port)
    )
    monkeypatch.setattr(heartbeats, "read_process_state", lambda _: ProcessState.SLEEPING)
    with pytest.raises(StopIteration):
        heartbeats.send_heartbeats_forever(host, 0)
    frames = [call.args[0] for call in connection.send_frame.call_args_list]
    assert [len(LAUNCHER_DECODER.decode(frame).padding) for frame in frames] == expected


@pytest.mark.parametrize(
    ("heartbeat_tick_count", "is_aborted"),
    [(8, False), (20, True)],
    ids=["launcher is blocked in forks", "statuses are lost"],
)
def test_subscription_without_statuses_is_closed(monkeypatch, heartbeat_tick_count, is_aborted):
    host = mock.MagicMock(**{"topology.host_count": 2, "topology.host_index": 0})
    host.job.scenario = Scenario()
    clock = mock.Mock(measure_tick_s=mock.Mock(side_effect=[1.0, 1.0, asyncio.CancelledError]))
    monkeypatch.setattr(host_links, "ObserverClock", lambda: clock)
    monkeypatch.setattr(host_links, "Connection", lambda *_: mock.Mock(is_closed=False))

    async def monitor_hosts():
        hosts = host_links.HostLinks(host, mock.Mock(), mock.Mock(), mock.Mock())
        fields = 1, {}, 0, False, 0.0, [], None, []
        hosts.links[0].status = HostStatus(*fields, peer_tick_counts={1: heartbeat_tick_count})
        hosts.links[1].status = HostStatus(*fields, tick_count=7)
        with contextlib.suppress(asyncio.CancelledError):
            await hosts.monitor_hosts()
        return [link.connection.abort.called for link in hosts.links]

    assert asyncio.run(monitor_hosts()) == [False, is_aborted]


@pytest.mark.parametrize(("filtered_hosts", "expected"), [({0, 2}, True), ({0, 1, 2}, False)])
def test_standby_with_a_filtered_port_does_not_replace_the_leader(filtered_hosts, expected):
    statuses = {}
    for index in range(3):
        fields = 1, {"0-a": False}, 0, False, 0.0, [], None, [] if index else [1, 2]
        statuses[index] = HostStatus(*fields, filtered_hosts=sorted(filtered_hosts - {index}))
    rule = TakeoverRule(3, 1, "1-b", 1.0)
    polls = (rule.should_acquire_term(Leadership(1, "0-a"), statuses) for _ in range(100))
    assert any(polls) == expected


@pytest.mark.parametrize(("probe_count", "expected_s"), [(400, 2), (13_000, 26)])
def test_probes_of_a_large_fleet_send_fewer_keepalives(probe_count, expected_s):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        probe = PortProbe(listener.getsockname(), 1.0, probe_count)
        probe.poll_connection(0.0)
        assert probe._socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE) == expected_s
        probe.reset_connection()
