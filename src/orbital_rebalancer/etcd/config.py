"""The addresses, directory and etcd command line of one member of a three-member cluster."""

import hashlib
import re
import shutil
import subprocess
from collections.abc import Collection, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

import msgspec

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.file_lock import lock_file
from orbital_rebalancer.base.files import publish_file, sync_path
from orbital_rebalancer.transport.addresses import (
    create_listener,
    format_address,
    get_wildcard_host,
    is_loopback,
    parse_address,
    resolve_host,
)
from orbital_rebalancer.transport.credentials import (
    SECRET_VARIABLE,
    Credentials,
    derive_credentials,
    get_local_directory,
    load_local_secret,
)

MEMBER_COUNT = 3
PORTS_PER_MEMBER = 3
DEFAULT_PORT = 12379  # Debian's etcd service occupies 2379 and 2380.
DEFAULT_QUOTA_BYTES = 8 * 2**30
_ENDPOINTS_FILE_NAME = "endpoints-v1.json"
PLAINTEXT_MARKER_NAME = "plaintext-peer"
"""In the directory of a member whose peer URL in etcd's member list is still http://."""


class MemberAddress(NamedTuple):
    """A member listens on three consecutive ports."""

    host: str
    client_port: int

    @property
    def peer_port(self) -> int:
        return self.client_port + 1

    @property
    def status_port(self) -> int:
        return self.client_port + 2

    def __str__(self) -> str:
        return format_address(self.host, self.client_port)


@dataclass(frozen=True)
class ClusterConfig:
    directory: Path
    addresses: tuple[MemberAddress, ...]
    credentials: Credentials
    executable: str
    quota_bytes: int

    @property
    def endpoints(self) -> list[str]:
        """The client URL of each member."""
        return [self._format_url(host, port) for host, port in self.addresses]

    @property
    def peer_urls(self) -> list[str]:
        return [self._format_url(address.host, address.peer_port) for address in self.addresses]

    def get_member_directory(self, index: int) -> Path:
        return self.directory / f"member{index}"

    def get_listen_host(self, index: int) -> str:
        # A host's own name may resolve to loopback or to a translated address, so it is not used.
        if not all(is_loopback(address.host) for address in self.addresses):
            return get_wildcard_host()
        return resolve_host(self.addresses[index].host, "--members")

    def verify_ports_free(self, index: int) -> None:
        host, first_port = self.get_listen_host(index), self.addresses[index].client_port
        for port in range(first_port, first_port + PORTS_PER_MEMBER):
            try:
                create_listener((host, port)).close()
            except OSError as error:
                address = format_address(host, port)
                raise InputError(f"cannot listen on {address}: {error.strerror}") from error

    def build_command(
        self, index: int, bootstrap_token: str | None, plaintext_indices: Collection[int] = ()
    ) -> list[str]:
        """Return the command line of member `index`; `bootstrap_token` starts a new cluster.

        The members `plaintext_indices` have joined without TLS, and not rejoined since.
        """
        address, listen_host = self.addresses[index], self.get_listen_host(index)
        peer_urls = [
            remove_tls(url) if i in plaintext_indices else url
            for i, url in enumerate(self.peer_urls)
        ]
        listen_peer_url = self._format_url(listen_host, address.peer_port)
        if index in plaintext_indices:
            listen_peer_url = remove_tls(listen_peer_url)
        flags: dict[str, object] = {
            "name": f"member{index}",
            "data-dir": self.get_member_directory(index) / "data",
            "listen-client-urls": self._format_url(listen_host, address.client_port),
            "listen-peer-urls": listen_peer_url,
            "advertise-client-urls": self.endpoints[index],
            "initial-advertise-peer-urls": peer_urls[index],
            "initial-cluster": ",".join(f"member{i}={url}" for i, url in enumerate(peer_urls)),
            "initial-cluster-state": "existing" if bootstrap_token is None else "new",
            "initial-cluster-token": bootstrap_token or "unused",
            "quota-backend-bytes": self.quota_bytes,
            "snapshot-count": 100,
            "auto-compaction-mode": "revision",
            "auto-compaction-retention": 1000,
            "pre-vote": "true",
            # The check delays an addition by 5 s after any reconnection. It protects the quorum,
            # which removing a stopped member and adding a learner cannot break.
            "strict-reconfig-check": "false",
            "enable-grpc-gateway": "false",
            "logger": "zap",
            "log-level": "warn",
        }
        for side in ("", "peer-"):
            flags[f"{side}cert-file"] = self.credentials.certificate_path
            flags[f"{side}key-file"] = self.credentials.key_path
            flags[f"{side}trusted-ca-file"] = self.credentials.ca_path
            flags[f"{side}client-cert-auth"] = "true"
        # The certificate is still verified; only its match with the source address is not.
        prefix = "experimental-" if read_version(self.executable) < (3, 6) else ""
        flags[f"{prefix}peer-skip-client-san-verification"] = "true"
        return [self.executable, *(f"--{name}={value}" for name, value in flags.items())]

    def _format_url(self, host: str, port: int) -> str:
        return f"https://{format_address(host, port)}"


def remove_tls(url: str) -> str:
    """Return url with the scheme http."""
    return url.replace("https://", "http://", 1)


def read_version(executable: str) -> tuple[int, int]:
    """Return the major and minor version of an etcd executable."""
    output = subprocess.run([executable, "--version"], capture_output=True, text=True).stdout
    if (match := re.search(r"etcd Version: (\d+)\.(\d+)", output)) is None:
        raise InputError(f"`{executable} --version` printed no etcd version: {output!r}")
    return int(match[1]), int(match[2])


def parse_addresses(text: str) -> tuple[MemberAddress, ...]:
    """Parse `HOST[:PORT],HOST[:PORT],HOST[:PORT]`."""
    addresses = (parse_address(entry, DEFAULT_PORT, "member") for entry in text.split(","))
    return tuple(map(MemberAddress._make, addresses))


def build_loopback_addresses(first_port: int) -> tuple[MemberAddress, ...]:
    ports = (first_port + PORTS_PER_MEMBER * index for index in range(MEMBER_COUNT))
    return tuple(MemberAddress("127.0.0.1", port) for port in ports)


def read_saved_endpoints(directory: Path) -> list[str] | None:
    """Return the endpoints of the cluster that has used `directory`, if they are readable."""
    try:
        return msgspec.json.decode((directory / _ENDPOINTS_FILE_NAME).read_bytes(), type=list[str])
    except (FileNotFoundError, NotADirectoryError, msgspec.DecodeError):
        return None


def configure_cluster(
    directory: Path,
    addresses: Sequence[MemberAddress],
    secret: str | None = None,
    quota_bytes: int = DEFAULT_QUOTA_BYTES,
) -> ClusterConfig:
    """Validate the arguments and prepare `directory`. `secret` defaults to this user's own."""
    _validate_addresses(addresses, has_secret=secret is not None)
    executable = shutil.which("etcd")
    if executable is None:
        raise InputError("etcd is not on PATH; on Debian or Ubuntu, install etcd-server")
    directory = directory.resolve()
    hosts = [address.host for address in addresses]
    try:
        directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        with lock_file(directory / "probe.lock"):  # The supervisors and etcd require file locks.
            pass
    except OSError as error:
        raise InputError(f"{directory}: {error.strerror}") from error
    if secret is None:
        secret = load_local_secret()
        derive_credentials(secret, get_local_directory())  # for this user's clients
    # A running etcd reads its files at each handshake, so another secret must not replace them.
    secret_digest = hashlib.sha256(secret.encode(errors="surrogateescape")).hexdigest()[:8]
    credentials = derive_credentials(secret, directory / f"tls-{secret_digest}", hosts)
    config = ClusterConfig(directory, tuple(addresses), credentials, executable, quota_bytes)
    # etcd stores its peers' URLs, so with other ones it would start and never reach a quorum.
    saved_endpoints = read_saved_endpoints(directory)
    if saved_endpoints != config.endpoints:
        if saved_endpoints == list(map(remove_tls, config.endpoints)):
            for data_directory in directory.glob("member*/data"):
                (data_directory.parent / PLAINTEXT_MARKER_NAME).touch()
                sync_path(data_directory.parent)
        elif saved_endpoints is not None and any(directory.glob("member*/data")):
            raise InputError(
                f"{directory} holds a cluster at {', '.join(saved_endpoints)}, "
                f"not at {', '.join(config.endpoints)}"
            )
        publish_file(directory / _ENDPOINTS_FILE_NAME, [msgspec.json.encode(config.endpoints)])
        sync_path(directory)
    return config


def _validate_addresses(addresses: Sequence[MemberAddress], *, has_secret: bool) -> None:
    if len(addresses) != MEMBER_COUNT:
        raise InputError(f"expected {MEMBER_COUNT} member addresses, got {len(addresses)}")
    sockets: set[tuple[str, int]] = set()
    for address in addresses:
        if address.client_port < 1 or address.status_port > 65535:
            raise InputError(f"member {address}: the port must be between 1 and 65533")
        if not has_secret and not is_loopback(address.host):
            raise InputError(
                f"member {address} is not on loopback, so a secret is required: "
                f"set ${SECRET_VARIABLE} or pass --secret-file"
            )
        own = {(address.host, address.client_port + offset) for offset in range(PORTS_PER_MEMBER)}
        if own & sockets:
            raise InputError(f"member {address}: its {PORTS_PER_MEMBER} ports overlap another's")
        sockets |= own
