"""Mutual TLS from one shared secret: every host derives the same certificate authority."""

import errno
import functools
import hashlib
import os
import secrets
import ssl
import tempfile
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.file_lock import lock_file
from orbital_rebalancer.base.files import PRIVATE_MODE, publish_file, replace_file

SECRET_VARIABLE = "ORBITAL_REBALANCER_SECRET"
MIN_SECRET_LENGTH = 16
SERVER_NAME = "orbital-rebalancer"
_MAX_CREDENTIAL_BYTES = 2**16
_DEFAULT_NAMES = frozenset({SERVER_NAME, "localhost", "127.0.0.1"})


@dataclass(frozen=True)
class Credentials:
    """PEM files. `server_name` is in every server's certificate; None means its host name."""

    ca_path: Path
    certificate_path: Path
    key_path: Path
    server_name: str | None = None

    def server_context(self) -> ssl.SSLContext:
        """Return a context that accepts only clients with a certificate of this authority."""
        context = self._build_context(ssl.PROTOCOL_TLS_SERVER)
        context.num_tickets = 0
        return context

    def client_context(self) -> ssl.SSLContext:
        """Return a context that accepts any server with a certificate of this authority."""
        return self._build_context(ssl.PROTOCOL_TLS_CLIENT)

    def _build_context(self, protocol: int) -> ssl.SSLContext:
        context = ssl.SSLContext(protocol)
        context.minimum_version = ssl.TLSVersion.TLSv1_3
        # Whoever holds the secret can issue any name, so a host name check would add nothing.
        context.check_hostname = False
        context.verify_mode = ssl.CERT_REQUIRED
        context.load_verify_locations(self.ca_path)
        context.load_cert_chain(self.certificate_path, self.key_path)
        return context


def read_secret(secret_file: Path | None = None) -> str | None:
    """Return the secret in `secret_file`, or else in the environment, or else None."""
    if secret_file is None:
        return os.environ.get(SECRET_VARIABLE, "").strip() or None
    try:
        return secret_file.read_text(encoding="utf-8-sig").strip()
    except (OSError, UnicodeDecodeError) as error:
        raise InputError(f"{secret_file}: cannot read the secret: {error}") from error


def get_local_directory() -> Path:
    """Return the directory of this user's secret for loopback, and of its PEM files.

    Its first part is "~" if the user has no home directory.
    """
    state_directory = os.environ.get("XDG_STATE_HOME") or os.path.expanduser("~/.local/state")
    return Path(state_directory, "orbital-rebalancer", "loopback")


def load_local_secret() -> str:
    """Return this user's random secret for loopback. The first call creates it."""
    directory = get_local_directory()
    path = directory / "secret"
    try:
        if directory.parts[0] == "~":
            raise FileNotFoundError(errno.ENOENT, "this user has no home directory")
        directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        directory.chmod(0o700)
        with lock_file(directory / "lock"):
            if not path.exists():
                publish_file(path, [secrets.token_hex(32).encode()], PRIVATE_MODE)
            path.chmod(PRIVATE_MODE)
            return path.read_text().strip()
    except OSError as error:
        raise InputError(
            f"cannot store a secret in {directory}: {error.strerror}; set ${SECRET_VARIABLE} or "
            "$XDG_STATE_HOME, or pass --secret-file"
        ) from error


def find_local_credentials() -> Credentials | None:
    """Return the credentials of load_local_secret, if this user has started an etcd with them."""
    credentials = _name_pem_files(get_local_directory(), _DEFAULT_NAMES)
    return credentials if os.access(credentials.key_path, os.R_OK) else None


def derive_credentials(secret: str, directory: Path, host_names: Iterable[str] = ()) -> Credentials:
    """Write the PEM files for `secret` to `directory`, readable by their owner only.

    `host_names` matter only to clients that check them, such as etcd's peers. Concurrent calls
    with one secret may share a directory.
    """
    # Imported here so that processes without TLS do not load the cryptography package.
    from orbital_rebalancer.transport.certificates import build_pem_files

    if len(secret) < MIN_SECRET_LENGTH:
        raise InputError(
            f"the secret has {len(secret)} characters; at least {MIN_SECRET_LENGTH} are required "
            "(generate one with `openssl rand -hex 32`)"
        )
    names = sorted(_DEFAULT_NAMES.union(host_names))
    directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    credentials = _name_pem_files(directory, names)
    paths = (credentials.ca_path, credentials.certificate_path, credentials.key_path)
    for path, content in zip(paths, build_pem_files(secret, names), strict=True):
        with replace_file(path, is_durable=False) as temporary_path:
            temporary_path.touch(0o600)
            temporary_path.write_bytes(content)
    return credentials


@functools.cache
def derive_contexts(secret: str) -> tuple[ssl.SSLContext, ssl.SSLContext]:
    """Return the server's and the client's context for secret. No file remains."""
    with tempfile.TemporaryDirectory() as directory:
        credentials = derive_credentials(secret, Path(directory))
        return credentials.server_context(), credentials.client_context()


def has_credentials(path: Path, secret: str) -> bool:
    """Whether the file at path is the secret, or the private key that follows from it."""
    from orbital_rebalancer.transport.certificates import build_pem_files

    if path.stat().st_size > _MAX_CREDENTIAL_BYTES:
        return False
    content = path.read_bytes()
    if content.decode("utf-8-sig", "surrogateescape").strip() == secret:
        return True
    return b"PRIVATE KEY" in content and content == build_pem_files(secret, [SERVER_NAME])[2]


def _name_pem_files(directory: Path, names: Iterable[str]) -> Credentials:
    names_digest = hashlib.sha256("\n".join(sorted(names)).encode()).hexdigest()[:12]
    directory = directory.resolve()
    paths = (directory / "ca.pem", directory / f"host-{names_digest}.pem", directory / "key.pem")
    return Credentials(*paths, server_name=SERVER_NAME)
