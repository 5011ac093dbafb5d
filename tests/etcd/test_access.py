"""An etcd that is started without a secret serves only the user who started it."""

import json
import shutil
import socket
import stat
import subprocess
from contextlib import ExitStack, closing

import pytest
from support.etcd import read_payloads, require_etcd

from orbital_rebalancer.base.processes.child_process import start_child
from orbital_rebalancer.etcd.config import remove_tls
from orbital_rebalancer.runtime.hosts.etcd_cluster import find_free_addresses, run_local_etcd
from orbital_rebalancer.storage.commit_log import LogUnavailableError
from orbital_rebalancer.storage.etcd_log import EtcdLog
from orbital_rebalancer.transport.credentials import get_local_directory, load_local_secret


def assert_plaintext_is_refused(cluster, monkeypatch, state_directory):
    monkeypatch.setenv("XDG_STATE_HOME", str(state_directory))  # that of another user
    log = EtcdLog(list(map(remove_tls, cluster.endpoints)), "foreign", timeout_s=1)
    with closing(log), pytest.raises(LogUnavailableError):
        log.acquire_term(0, "another user")
    for address in cluster.config.addresses:
        with socket.create_connection((address.host, address.peer_port), 30) as connection:
            connection.sendall(b"GET /members HTTP/1.0\r\n\r\n")
            assert b"200 OK" not in connection.recv(4096)


@pytest.mark.processes
def test_only_the_starting_user_can_write(tmp_path, monkeypatch):
    require_etcd()
    with run_local_etcd(tmp_path / "etcd") as cluster:
        for index, scheme in enumerate(["https://", "http://", ""]):
            endpoints = [f"{scheme}{address}" for address in cluster.config.addresses]
            with closing(EtcdLog(endpoints, "run")) as log:
                log.append(log.acquire_term(index, "a"), index, b"entry")
        assert stat.S_IMODE(get_local_directory().stat().st_mode) == 0o700
        assert_plaintext_is_refused(cluster, monkeypatch, tmp_path / "state")


def test_loopback_secret_is_readable_only_by_its_owner(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path))
    secret, path = load_local_secret(), get_local_directory() / "secret"
    assert stat.S_IMODE(path.stat().st_mode) == 0o400
    path.chmod(0o444)
    assert (load_local_secret(), stat.S_IMODE(path.stat().st_mode)) == (secret, 0o400)


@pytest.mark.processes
def test_plaintext_cluster_is_reachable_and_is_upgraded_with_its_data(tmp_path, monkeypatch):
    require_etcd()
    load_local_secret()
    directory, addresses = tmp_path / "etcd", find_free_addresses()
    endpoints = [f"http://{address}" for address in addresses]
    peer_urls = [f"http://{address.host}:{address.peer_port}" for address in addresses]
    initial_cluster = ",".join(f"member{i}={url}" for i, url in enumerate(peer_urls))
    with ExitStack() as stack:
        for index in range(3):
            command = [shutil.which("etcd"), f"--name=member{index}"]
            command.append(f"--initial-cluster={initial_cluster}")
            command.append(f"--data-dir={directory}/member{index}/data")
            for flag in ("listen-client-urls", "advertise-client-urls"):
                command.append(f"--{flag}={endpoints[index]}")
            for flag in ("listen-peer-urls", "initial-advertise-peer-urls"):
                command.append(f"--{flag}={peer_urls[index]}")
            process = stack.enter_context(start_child(command, stderr=subprocess.DEVNULL))
            stack.callback(process.kill)
        with closing(EtcdLog(endpoints, "run")) as log:
            log.append(log.acquire_term(0, "a"), 0, b"entry")
    (directory / "endpoints-v1.json").write_text(json.dumps(endpoints))
    with run_local_etcd(directory) as cluster:
        with closing(EtcdLog(endpoints, "run")) as log:
            assert read_payloads(log) == [b"entry"]
        assert_plaintext_is_refused(cluster, monkeypatch, tmp_path / "state")
