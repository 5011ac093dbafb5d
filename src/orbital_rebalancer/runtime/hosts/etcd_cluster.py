"""Runs this host's etcd members. The calling process gets no thread and does not load gRPC."""

import random
import socket
import subprocess
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path
from urllib.parse import urlsplit

import psutil

from orbital_rebalancer.base.processes.process_tree import list_children
from orbital_rebalancer.etcd.config import (
    DEFAULT_QUOTA_BYTES,
    MEMBER_COUNT,
    PORTS_PER_MEMBER,
    ClusterConfig,
    MemberAddress,
    build_loopback_addresses,
    configure_cluster,
    parse_addresses,
    read_saved_endpoints,
)
from orbital_rebalancer.etcd.process import start_supervisor
from orbital_rebalancer.etcd.restart import MemberStatus
from orbital_rebalancer.etcd.status import fetch_status
from orbital_rebalancer.storage.commit_log import LogUnavailableError

_POLL_INTERVAL_S = 0.05


class EtcdCluster:
    """The members that this process has started, each under its own supervisor process."""

    def __init__(self, config: ClusterConfig) -> None:
        self.config = config
        self.endpoints = config.endpoints
        self.credentials = config.credentials
        self.supervisors: dict[int, subprocess.Popen[bytes]] = {}

    def start_member(self, index: int) -> None:
        self.config.verify_ports_free(index)
        self.supervisors[index] = start_supervisor(self.config, index)

    def kill_member(self, index: int) -> None:
        """Kill a member and its supervisor, and wait until their ports are free."""
        supervisor = self.supervisors.pop(index)
        if supervisor.poll() is None:
            process = psutil.Process(supervisor.pid)
            process.suspend()  # It must not start another etcd.
            for child in list_children(process):
                with suppress(psutil.NoSuchProcess):
                    child.kill()
                    while child.status() != psutil.STATUS_ZOMBIE or child.num_threads() > 1:
                        time.sleep(0.002)
            supervisor.kill()
        supervisor.wait()

    def get_status(self, index: int) -> MemberStatus | None:
        reply = fetch_status(self.config, index)
        return reply if isinstance(reply, MemberStatus) else None

    def is_ready(self) -> bool:
        """Return whether every started member votes. Raises if a supervisor has exited."""
        self.verify_supervisors()
        return all((status := self.get_status(i)) and status.is_ready for i in self.supervisors)

    def wait_until_ready(self, timeout_s: float = 60.0) -> None:
        deadline = time.monotonic() + timeout_s
        while not self.is_ready():
            if time.monotonic() > deadline:
                raise LogUnavailableError(
                    f"etcd in {self.config.directory} is not ready after {timeout_s:g} s"
                )
            time.sleep(_POLL_INTERVAL_S)

    def verify_supervisors(self) -> None:
        for index, supervisor in self.supervisors.items():
            if (status := supervisor.poll()) is not None:
                raise LogUnavailableError(f"supervisor {index} exited with status {status}")


@contextmanager
def run_members(config: ClusterConfig, indices: Sequence[int]) -> Iterator[EtcdCluster]:
    """Start the members `indices` without waiting for them, and kill them on exit."""
    cluster = EtcdCluster(config)
    for index in indices:
        config.verify_ports_free(index)
    try:
        for index in indices:
            cluster.start_member(index)
        yield cluster
    finally:
        for index in list(cluster.supervisors):
            cluster.kill_member(index)


@contextmanager
def run_local_etcd(
    directory: Path, secret: str | None = None, quota_bytes: int = DEFAULT_QUOTA_BYTES
) -> Iterator[EtcdCluster]:
    """Run a ready cluster on free loopback ports, or on the ports that `directory` last used."""
    if saved_endpoints := read_saved_endpoints(directory):
        addresses = parse_addresses(",".join(urlsplit(url).netloc for url in saved_endpoints))
    else:
        addresses = find_free_addresses()
    config = configure_cluster(directory, addresses, secret, quota_bytes)
    with run_members(config, range(MEMBER_COUNT)) as cluster:
        cluster.wait_until_ready()
        yield cluster


def find_free_addresses() -> tuple[MemberAddress, ...]:
    """Return loopback addresses whose ports are free and below Linux's ephemeral range."""
    port_count = MEMBER_COUNT * PORTS_PER_MEMBER
    for first_port in random.SystemRandom().sample(range(20000, 32000, port_count), 100):
        with suppress(OSError), socket.socket(socket.AF_UNIX) as reservation:
            # The members bind later, so this name keeps other processes out until this one exits.
            reservation.bind(f"\0orbital-rebalancer-ports-{first_port}")
            for port in range(first_port, first_port + port_count):
                socket.create_server(("127.0.0.1", port)).close()
            reservation.detach()
            return build_loopback_addresses(first_port)
    raise LogUnavailableError(f"found no {port_count} consecutive free ports on loopback")
