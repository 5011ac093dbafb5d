"""Deployments whose hosts have names or IPv6 addresses."""

import socket
from contextlib import closing

import pytest
from support.etcd import SECRET, read_payloads, require_etcd
from support.launchers import HOST_COUNT, SCENARIO, build_options, get_outcome

from orbital_rebalancer.etcd.config import configure_cluster, parse_addresses
from orbital_rebalancer.runtime.hosts.etcd_cluster import find_free_addresses, run_members
from orbital_rebalancer.storage.etcd_log import EtcdLog

HOST_NAMES = ("alpha", "beta", "gamma")
RESOLVER_SOURCE = """
import os, socket

addresses = {addresses}
addresses[os.environ["OWN_HOST_NAME"]] = "127.0.1.1"

def replace_names(function):
    return lambda name, *rest, **options: function(addresses.get(name, name), *rest, **options)

socket.gethostbyname = replace_names(socket.gethostbyname)
socket.getaddrinfo = replace_names(socket.getaddrinfo)
"""
requires_ipv6 = pytest.mark.skipif(not socket.has_dualstack_ipv6(), reason="no IPv6")


@requires_ipv6
def test_named_hosts_whose_own_name_is_loopback_give_the_result_of_one(
    start_launcher, etcd_settings, host_addresses, reference, tmp_path
):
    """Debian's /etc/hosts maps a host's own name to 127.0.1.1. gamma has only an IPv6 address."""
    addresses = {"alpha": "127.0.0.11", "beta": "127.0.0.12", "gamma": "::1"}
    (tmp_path / "sitecustomize.py").write_text(RESOLVER_SOURCE.format(addresses=addresses))
    entries = zip(HOST_NAMES, host_addresses.split(","), strict=True)
    hosts = ",".join(address.replace("127.0.0.1", name) for name, address in entries)
    settings = etcd_settings | {"cluster.failure_timeout_s": 30, "cluster.stall_timeout_s": 120}
    launchers = []
    for index in range(HOST_COUNT):
        directory = tmp_path / f"host-{index}"
        arguments = ["launch", SCENARIO, "--hosts", hosts, "--index", index, "--output", directory]
        arguments += ["--run-name", tmp_path.name, *build_options(settings)]
        environment = {
            "ORBITAL_REBALANCER_SECRET": SECRET,
            "OWN_HOST_NAME": HOST_NAMES[index],
            "PYTHONPATH": str(tmp_path),
        }
        launchers.append(start_launcher(directory, *arguments, environment=environment))
    summaries = [launcher.wait() for launcher in launchers]
    assert get_outcome(summaries[0]) == get_outcome(reference)


@requires_ipv6
def test_etcd_members_with_ipv6_addresses_serve_a_log(tmp_path):
    require_etcd()
    members = ",".join(f"[::1]:{address.client_port}" for address in find_free_addresses())
    config = configure_cluster(tmp_path, parse_addresses(members), SECRET)
    with run_members(config, range(3)) as cluster:
        cluster.wait_until_ready()
        with closing(EtcdLog(cluster.endpoints, "run", cluster.credentials)) as log:
            log.append(log.acquire_term(0, "leader"), 0, b"entry")
            assert read_payloads(log) == [b"entry"]
