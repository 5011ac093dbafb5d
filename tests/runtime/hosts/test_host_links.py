import asyncio
import signal
import socket
from unittest import mock

import pytest

from orbital_rebalancer.protocol.messages import NodeDown, Tag
from orbital_rebalancer.records.codec import encode
from orbital_rebalancer.runtime.hosts.control import (
    LAUNCHER_DECODER,
    CompareLibraries,
    HostStatus,
    HostWarnings,
)
from orbital_rebalancer.runtime.hosts.host_links import HostLinks
from orbital_rebalancer.runtime.hosts.topology import ClusterTopology
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.transport.connection import Listener, PeerRoute, Security, serve_connections

SECURITY = Security(b"token")


@pytest.mark.parametrize(
    ("lost_host", "expected_action"), [(0, signal.SIGKILL), (1, NodeDown([2, 3]))]
)
def test_coordinator_outlives_only_a_remote_launcher(lost_host, expected_action):
    async def lose_launcher():
        actions, accepted = asyncio.Queue(), {}

        def start_launcher(index):
            def send_status(connection, frame):
                accepted[index] = connection
                connection.send_frame(encode(HostStatus(1, {}, 0, False, 0.0, [], None, [])))

            listener = socket.create_server(("127.0.0.1", 0))
            topology.launcher_routes.append(PeerRoute(listener.getsockname(), SECURITY))
            serve_connections(asyncio.get_running_loop(), Listener(listener, SECURITY), send_status)
            return listener

        topology = ClusterTopology(6, 1, 3, 0)
        servers = [start_launcher(index) for index in range(3)]
        host = mock.Mock(topology=topology, **{"job.scenario": Scenario()})
        host.encode_library_versions.return_value = encode(CompareLibraries(0, {}))
        hosts = HostLinks(host, actions.put_nowait, mock.Mock(), mock.MagicMock())
        assert await hosts.wait_until(lambda: len(hosts.get_statuses()) == 3, 60)
        await hosts.select_members(Tag(1, 1, 0), [1.0] * 3)
        with mock.patch.object(signal, "raise_signal", actions.put_nowait):
            accepted[lost_host].abort()
            action = await asyncio.wait_for(actions.get(), 60)
            for resource in (
                *(link.connection for link in hosts.links),
                *accepted.values(),
                *servers,
            ):
                resource.close()
        return action

    assert asyncio.run(lose_launcher()) == expected_action


def test_slow_host_of_the_leader_learns_its_limit_within_the_attempt():
    """A standby may take over before the next BeginEpoch, and inherits the limit from the host."""

    async def block_own_host():
        warnings, accepted = asyncio.Queue(), {}

        def send_status(index, blocked_s):
            status = HostStatus(1, {}, 0, False, blocked_s, [], None, [], blocked_s)
            accepted[index].send_frame(encode(status))

        def start_launcher(index):
            def handle_frame(connection, frame):
                if isinstance(message := LAUNCHER_DECODER.decode(frame), CompareLibraries):
                    accepted[index] = connection
                    send_status(index, 0.0)
                elif isinstance(message, HostWarnings) and message.warnings and index == 0:
                    warnings.put_nowait(message)

            listener = socket.create_server(("127.0.0.1", 0))
            topology.launcher_routes.append(PeerRoute(listener.getsockname(), SECURITY))
            serve_connections(
                asyncio.get_running_loop(), Listener(listener, SECURITY), handle_frame
            )
            return listener

        topology = ClusterTopology(6, 1, 3, 0)
        servers = [start_launcher(index) for index in range(3)]
        host = mock.Mock(topology=topology, **{"job.scenario": Scenario()})
        host.encode_library_versions.return_value = encode(CompareLibraries(0, {}))
        hosts = HostLinks(host, mock.Mock(), mock.Mock(), mock.MagicMock())
        assert await hosts.wait_until(lambda: len(hosts.get_statuses()) == 3, 60)
        await hosts.select_members(Tag(1, 1, 0), [1.0] * 3)
        send_status(0, 100.0)
        monitor = asyncio.create_task(hosts.monitor_hosts())
        message = await asyncio.wait_for(warnings.get(), 60)
        monitor.cancel()
        with mock.patch.object(signal, "raise_signal"):
            for resource in (
                *(link.connection for link in hosts.links),
                *accepted.values(),
                *servers,
            ):
                resource.close()
        return message

    message = asyncio.run(block_own_host())
    assert message.left_out_hosts == message.self_test_limits_s.keys() == {0}
