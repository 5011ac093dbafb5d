"""Tells a run directory from its copies, which would otherwise share its log in etcd."""

import contextlib
from pathlib import Path
from typing import Literal

import msgspec

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.jobs.fingerprint import hash_value
from orbital_rebalancer.jobs.identity import RunIdentity, read_identity
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.scenario.paths import decode_path

MACHINE_ID_PATH = Path("/etc/machine-id")


def read_machine_hash() -> str | None:
    """Return a hash of this machine's id, which must not be published, or None without an id."""
    with contextlib.suppress(OSError):
        if machine_id := MACHINE_ID_PATH.read_bytes().strip():
            return hash_value(["orbital-rebalancer", machine_id])
    return None


def find_location(
    directory: RunDirectory, identity: RunIdentity
) -> Literal["original", "moved", "copy"]:
    """Return Position.location. A directory on another machine cannot tell that it is a copy."""
    if not identity.directory:  # Format version 1 records no path.
        return "moved"
    recorded = RunDirectory(Path(decode_path(identity.directory)))
    with contextlib.suppress(InputError, OSError, msgspec.DecodeError):
        if directory.root.samefile(recorded.root):
            is_same_machine = identity.machine_hash in (None, read_machine_hash())
            return "original" if is_same_machine and not identity.is_relocated else "moved"
        other = read_identity(recorded)
        if other.log_id == identity.log_id and other.options.is_same_host(identity.options):
            return "copy"
    return "moved"
