import contextlib

from support.launchers import SATELLITE_COUNT, find_free_hosts

from orbital_rebalancer.runtime.hosts.topology import Deployment, Fingerprint, build_topology
from orbital_rebalancer.scenario.loader import load_scenario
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
