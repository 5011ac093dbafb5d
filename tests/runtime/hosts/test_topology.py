import asyncio
import contextlib
import socket

from support.launchers import SATELLITE_COUNT, find_free_hosts

from orbital_rebalancer.runtime.hosts.topology import (
    Deployment,
    Fingerprint,
    build_topology,
    list_peer_routes,
)
from orbital_rebalancer.scenario.loader import load_scenario
from orbital_rebalancer.transport.connection import Connection
from orbital_rebalancer.transport.credentials import derive_credentials


def test_only_routes_within_a_host_go_without_tls(tmp_path):
    scenario = load_scenario(None, {"cluster.etcd_endpoints": ["https://127.0.0.1:1"]})
    hosts = tuple(find_free_hosts(2).split(","))
    credentials = derive_credentials("the secret of this test", tmp_path)
    with contextlib.ExitStack() as stack:
        first, second = (
            stack.enter_context(
                contextlib.closing(
                    build_topology(
                        scenario, deployment, Fingerprint("code", "job"), SATELLITE_COUNT
                    )
                )
            )
            for deployment in (Deployment("run", hosts, i, None, credentials) for i in range(2))
        )
        for satellite in first.get_satellites(0):
            securities = {
                listener.socket.getsockname(): listener.security
                for listener in first.listeners[satellite]
            }
            local, remote = first.routes[satellite], second.routes[satellite]
            assert securities.keys() == {local.address, remote.address}
            assert securities[remote.address].server_context is not None
            assert securities[remote.address].token == remote.security.token
            assert remote.security.client_context is not None
            assert securities[local.address] == local.security
            assert local.security.client_context is None
            assert local.security.token not in {route.security.token for route in second.routes}


def test_host_without_a_secret_sends_no_token_to_a_listener_without_a_certificate():
    scenario = load_scenario(None, {"cluster.etcd_endpoints": ["https://127.0.0.1:1"]})
    with socket.create_server(("127.0.0.1", 0)) as listener:
        hosts = "127.0.0.1:1", f"127.0.0.1:{listener.getsockname()[1]}"
        (route,) = list_peer_routes(scenario, Deployment("run", hosts), Fingerprint("code", "job"))

        async def read_first_bytes():
            loop = asyncio.get_running_loop()
            connection = Connection(loop, *route, lambda *_: None, lambda _: None)
            connection.send_frame(b"request")
            listener.setblocking(False)
            accepted, _ = await loop.sock_accept(listener)
            with accepted, contextlib.closing(connection):
                return await loop.sock_recv(accepted, 2**16)

        assert route.security.token[:32] not in asyncio.run(read_first_bytes())
