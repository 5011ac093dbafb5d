"""Which host runs which process, and on which address."""

import hashlib
import secrets
import ssl
from collections.abc import Sequence
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import NamedTuple

from orbital_rebalancer.base.engines import Engine
from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.records.facts import StoppingLimits
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.storage.commit_log import CommitLog
from orbital_rebalancer.storage.sqlite_log import SqliteLog
from orbital_rebalancer.transport.addresses import (
    create_listener,
    format_address,
    get_wildcard_host,
    is_ip_address,
    is_loopback,
    parse_address,
    resolve_host,
)
from orbital_rebalancer.transport.connection import (
    MAX_PENDING_HANDSHAKE_COUNT,
    Listener,
    PeerRoute,
    Security,
)
from orbital_rebalancer.transport.credentials import Credentials, derive_contexts, load_local_secret

DEFAULT_PORT = 13000
LOOPBACK_ADDRESS = ("127.0.0.1", 0)
LINK_TIMEOUT_FACTOR = 5
"""A connection to a launcher fails after this many failure timeouts without an acknowledgement."""
_DIGEST_BYTES = 32
LOGGED_DIFFERENCES = ("run ids", "stopping settings")
"""Those that a log with entries decides."""
_TOKEN_DIFFERENCES = (
    None,
    "orbital-rebalancer code or library versions",
    "settings, inputs or user modules",
    "etcd clusters behind cluster.etcd_endpoints",
    *LOGGED_DIFFERENCES,
)
"""What each digest of a token stands for."""


class Fingerprint(NamedTuple):
    """What must be equal on every host."""

    code: str
    job: str
    etcd_cluster_id: int = 0
    run_id: str = ""
    limits: StoppingLimits | None = None


def describe_token_difference(own_token: bytes, peer_token: bytes) -> str | None:
    """Return in what another host of this run differs, or None for a peer outside the run."""
    return next(
        (
            difference
            for count, difference in enumerate(_TOKEN_DIFFERENCES, start=1)
            if not peer_token.startswith(own_token[: count * _DIGEST_BYTES])
        ),
        None,
    )


@dataclass(frozen=True)
class Deployment:
    """The command-line settings of one launcher. Without hosts, it runs everything on loopback."""

    run_name: str
    """Points to the run in etcd."""
    hosts: tuple[str, ...] = ()
    """HOST or HOST:PORT of every launcher."""
    host_index: int = 0
    bind_address: str | None = None
    credentials: Credentials | None = None
    log_id: str = ""
    """The key of the log in etcd. While it is empty, open_log follows run_name."""
    engine: Engine = "processes"
    code_hash: str = ""
    """Fingerprint.code. A snapshot is valid only for the code that wrote it."""

    def open_log(
        self, scenario: Scenario, sqlite_path: Path, timeout_s: float | None = None
    ) -> CommitLog:
        """Open the commit log. A process that has opened etcd must not fork."""
        if not scenario.cluster.etcd_endpoints:
            return SqliteLog(sqlite_path)
        from orbital_rebalancer.storage.etcd_log import DEFAULT_TIMEOUT_S, EtcdLog

        return EtcdLog(
            scenario.cluster.etcd_endpoints,
            self.log_id or self.run_name,
            self.credentials,
            timeout_s=timeout_s or DEFAULT_TIMEOUT_S,
            is_log_id=bool(self.log_id),
            archive_path=RunDirectory(sqlite_path.parent).log_archive if sqlite_path.name else None,
        )


@dataclass(frozen=True)
class ClusterTopology:
    """Endpoints are the satellites, and then the coordinator slots."""

    satellite_count: int
    slot_count: int
    host_count: int
    host_index: int
    launcher_routes: list[PeerRoute] = field(default_factory=list)
    routes: list[PeerRoute] = field(default_factory=list)
    """Per endpoint."""
    listeners: dict[int | None, list[Listener]] = field(default_factory=dict)
    """Per local endpoint, and None for the launcher. They outlive restarts of their process."""

    def get_satellites(self, host_index: int) -> range:
        """Return the satellites of a host."""
        count, host_count = self.satellite_count, self.host_count
        return range(host_index * count // host_count, (host_index + 1) * count // host_count)

    def get_slots(self, host_index: int) -> range:
        """Return the coordinator slots of a host."""
        return range(host_index, self.slot_count, self.host_count)

    def find_host(self, satellite: int) -> int:
        """Return the index of the host that runs satellite."""
        return ((satellite + 1) * self.host_count - 1) // self.satellite_count

    def close(self) -> None:
        """Free the ports."""
        for listeners in self.listeners.values():
            for listener in listeners:
                listener.socket.close()


def _choose_bind_host(deployment: Deployment, own_host: str) -> str:
    """Return the IP address on which the other hosts reach own_host, its entry of --hosts.

    A name may resolve differently on its own host, for example to 127.0.1.1 on Debian, so a named
    host listens on every interface. Without credentials, the whole run is on loopback.
    """
    if deployment.bind_address:
        return resolve_host(deployment.bind_address.strip("[]"), "--bind")
    if is_ip_address(own_host) or is_loopback(own_host) or deployment.credentials is None:
        return resolve_host(own_host, "--hosts")
    return get_wildcard_host()


def _build_security(
    scenario: Scenario, deployment: Deployment, fingerprint: Fingerprint, names: Sequence[str]
) -> Security:
    settings = scenario.cluster
    if len(deployment.hosts) > 1 and not settings.etcd_endpoints:
        raise InputError("several hosts need cluster.etcd_endpoints; see `orbital-rebalancer etcd`")
    credentials = deployment.credentials
    if credentials is None and not all(map(is_loopback, names)):
        raise InputError(
            "addresses beyond loopback need a secret in ORBITAL_REBALANCER_SECRET or --secret-file"
        )
    contexts: tuple[ssl.SSLContext | None, ssl.SSLContext | None] = None, None
    if credentials is not None:
        contexts = credentials.server_context(), credentials.client_context()
    elif len(deployment.hosts) > 1:  # Any local user may listen on the port of an absent host.
        contexts = derive_contexts(load_local_secret())
    parts = (
        (deployment.run_name, deployment.hosts),
        fingerprint.code,
        (fingerprint.job, settings.standby_count),
        fingerprint.etcd_cluster_id,
        fingerprint.run_id,
        fingerprint.limits,
    )
    return Security(
        b"".join(hashlib.sha256(repr(part).encode()).digest() for part in parts),
        *contexts,
        LINK_TIMEOUT_FACTOR * settings.failure_timeout_s,
    )


def _bind_listener(topology: ClusterTopology, endpoint: int | None, route: PeerRoute) -> PeerRoute:
    """Listen for endpoint on route, and return it with the port that was bound."""
    try:
        listener = create_listener(route.address, MAX_PENDING_HANDSHAKE_COUNT)
    except (OSError, OverflowError) as error:
        topology.close()
        raise InputError(
            f"cannot listen on {format_address(*route.address)}: {error}. --hosts sets the port, "
            "and --bind the local address"
        ) from error
    topology.listeners.setdefault(endpoint, []).append(Listener(listener, route.security))
    return PeerRoute(listener.getsockname()[:2], route.security)


def list_peer_routes(
    scenario: Scenario, deployment: Deployment, fingerprint: Fingerprint
) -> list[PeerRoute]:
    """Return the routes to the other hosts' launchers, without binding a port."""
    entries = [parse_address(text, DEFAULT_PORT, "--hosts") for text in deployment.hosts]
    hosts = [(resolve_host(name, "--hosts"), port) for name, port in entries]
    security = _build_security(scenario, deployment, fingerprint, [name for name, _ in hosts])
    return [
        PeerRoute(address, security)
        for index, address in enumerate(hosts)
        if index != deployment.host_index
    ]


def build_topology(
    scenario: Scenario, deployment: Deployment, fingerprint: Fingerprint, satellite_count: int
) -> ClusterTopology:
    """Assign the routes and bind this host's ports.

    The processes of one host reach each other on loopback, with a random token in place of TLS.
    Other hosts reach them on consecutive ports from the host's own.
    """
    entries = [parse_address(text, DEFAULT_PORT, "--hosts") for text in deployment.hosts]
    entries = entries or [LOOPBACK_ADDRESS]
    hosts = [(resolve_host(name, "--hosts"), port) for name, port in entries]
    if not 0 <= deployment.host_index < len(hosts) <= satellite_count:
        raise InputError(
            f"--index must be below the number of --hosts ({len(hosts)}), which must not exceed "
            f"the number of satellites ({satellite_count}); got {deployment.host_index}"
        )
    bind_address = _choose_bind_host(deployment, entries[deployment.host_index][0])
    security = _build_security(
        scenario, deployment, fingerprint, [bind_address, *(name for name, _ in hosts)]
    )
    slot_count = 1 + scenario.cluster.standby_count
    topology = ClusterTopology(satellite_count, slot_count, len(hosts), deployment.host_index)
    # Heartbeats find partitions. TCP would also time out a receiver that is only busy or frozen.
    data_security = replace(security, link_timeout_s=scenario.cluster.stall_timeout_s / 2)
    routes: dict[int | None, PeerRoute] = {}
    for host_index, (name, first_port) in enumerate(hosts):
        coordinators = (satellite_count + slot for slot in topology.get_slots(host_index))
        endpoints = (None, *coordinators, *topology.get_satellites(host_index))
        for port, endpoint in enumerate(endpoints, first_port):
            routes[endpoint] = PeerRoute(
                (name, port), security if endpoint is None else data_security
            )
        if host_index == deployment.host_index:
            # The fixed ports come first, so that no ephemeral port can take one of them.
            for port, endpoint in enumerate(endpoints if len(hosts) > 1 else (), first_port):
                _bind_listener(topology, endpoint, PeerRoute((bind_address, port), security))
            local_route = PeerRoute(LOOPBACK_ADDRESS, Security(secrets.token_bytes(32)))
            for endpoint in endpoints:
                routes[endpoint] = _bind_listener(topology, endpoint, local_route)
        topology.launcher_routes.append(routes[None])
    topology.routes.extend(routes[index] for index in range(satellite_count + slot_count))
    return topology
