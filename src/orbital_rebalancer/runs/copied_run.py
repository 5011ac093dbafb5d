"""Keeps a copy of a run directory from changing the original's log in etcd."""

import contextlib
import dataclasses
import secrets
from pathlib import Path

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.runs.fingerprint import hash_value
from orbital_rebalancer.runs.identity import read_identity
from orbital_rebalancer.runs.inherited_log import find_original, is_at_recorded_path
from orbital_rebalancer.runs.stopped_log import StoppedLog

MACHINE_ID_PATH = Path("/etc/machine-id")


def read_machine_hash() -> str | None:
    """Return a hash of this machine's id, which must not be published, or None without an id."""
    with contextlib.suppress(OSError):
        if machine_id := MACHINE_ID_PATH.read_bytes().strip():
            return hash_value(["orbital-rebalancer", machine_id])
    return None


def separate_from_original(log: StoppedLog) -> StoppedLog:
    """Return the log that log.directory may append to, finish and delete.

    A directory of `run` that has been copied or moved gets a log of its own. The hosts of `launch`
    share theirs, so a copy is refused while its original exists. If the original may be on another
    machine, the directory uses the log but never deletes it. Format version 1 records no location,
    so any such directory may be a copy.
    """
    identity = read_identity(log.directory)
    if not log.scenario.cluster.etcd_endpoints:
        return log
    if is_at_recorded_path(log.directory, identity):
        if len(identity.options.hosts) <= 1 and log.has_advanced_elsewhere():
            alternative = ", or move this one to another path to continue from its own last version"
            raise InputError(
                f"{log.directory.root} is a backup: the log {identity.options.run_name!r} in etcd "
                "has later commits. Nothing was changed. Restore the newer directory"
                f"{'' if identity.options.hosts else alternative}."
            )
        is_same_machine = identity.machine_hash in (None, read_machine_hash())
        return dataclasses.replace(log, is_shared=identity.is_relocated or not is_same_machine)
    if not identity.options.hosts:
        return log.fork_log(secrets.token_hex(8))
    if original := find_original(identity):
        raise InputError(
            f"{log.directory.root} is a copy of {original.root}, and both use the log "
            f"{identity.options.run_name!r} in etcd. Continue the original, or move it away to "
            "continue the copy instead."
        )
    return dataclasses.replace(log, is_shared=True)
