"""Lets the readers of an unfinished run see what other hosts have appended beyond its mirror.

`python -m MODULE RUN_DIRECTORY SQLITE_PATH` copies the log. It has its own interpreter, because a
caller that has threads cannot fork safely, and one that has opened etcd can no longer fork at all.
"""

import contextlib
import subprocess
import sys
import tempfile
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.processes.child_process import start_child
from orbital_rebalancer.jobs.identity import read_identity
from orbital_rebalancer.records.log import Genesis, decode_log_record
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.records.run_files import copy_log_file
from orbital_rebalancer.scenario.stored import read_stored_scenario

REQUEST_TIMEOUT_S = 3.0


@dataclass(frozen=True)
class SnapshotDirectory(RunDirectory):
    """A run directory whose commit_log is the temporary file snapshot_path."""

    snapshot_path: Path

    @property
    def commit_log(self) -> Path:
        return self.snapshot_path


@contextlib.contextmanager
def open_current_log(
    directory: RunDirectory, on_fallback: Callable[[InputError], None] = lambda _: None
) -> Iterator[RunDirectory]:
    """Yield directory, with a temporary commit_log if etcd may have entries that its mirror lacks.

    Raise InputError if the log cannot be copied and directory has no mirror. No file of it changes.
    If directory has one, on_fallback gets that error instead.
    """
    if not _may_lag_behind_etcd(directory):
        yield directory
        return
    with tempfile.TemporaryDirectory() as temporary_directory:
        path = Path(temporary_directory) / directory.commit_log.name
        command = [sys.executable, "-P", "-m", __name__, str(directory.root), str(path)]
        with start_child(command, stderr=subprocess.PIPE) as process:
            cause = process.communicate()[1].decode(errors="replace").strip()
        if process.returncode == 0 and (path.exists() or not directory.commit_log.exists()):
            path.touch()
            yield SnapshotDirectory(directory.root, path)
            return
        error = InputError(f"{directory.root}: cannot read the commit log from etcd: {cause}")
        if not directory.commit_log.exists():  # It also exists if the run has finished meanwhile.
            raise error
        if process.returncode:
            on_fallback(error)
        yield directory


def _may_lag_behind_etcd(directory: RunDirectory) -> bool:
    if directory.summary.exists():
        return False
    if not read_stored_scenario(directory.scenario).cluster.etcd_endpoints:
        return False
    return not directory.commit_log.exists() or len(read_identity(directory).options.hosts) > 1


def _copy_archive(directory: RunDirectory, copy_path: Path) -> Path:
    """EtcdLog opens its archive for writing, and renames a damaged one. So it gets a copy."""
    copy_path.parent.mkdir()
    with contextlib.suppress(InputError):  # Without an archive, etcd may have every entry.
        copy_log_file(directory.log_archive, copy_path)
    return copy_path


def _copy_log(directory: RunDirectory, path: Path) -> None:
    """Create path, unless the log in etcd is empty. Exit with the cause of a failure."""
    from orbital_rebalancer.storage.commit_log import LogCorruptError, LogUnavailableError
    from orbital_rebalancer.storage.etcd_log import EtcdLog
    from orbital_rebalancer.storage.sqlite_log import copy_log
    from orbital_rebalancer.transport.credentials import derive_credentials, read_secret

    identity = read_identity(directory)
    endpoints = read_stored_scenario(directory.scenario).cluster.etcd_endpoints
    try:
        secret, key = read_secret(), identity.log_id or identity.options.run_name
        credentials = derive_credentials(secret, path.parent) if secret else None
        log = EtcdLog(
            endpoints,
            key,
            credentials,
            timeout_s=REQUEST_TIMEOUT_S,
            is_log_id=bool(identity.log_id),
            archive_path=_copy_archive(directory, RunDirectory(path.parent).log_archive),
        )
        with contextlib.closing(log):
            if not log.get_length():
                return
            genesis = decode_log_record(log.read_entry(0).payload)
            if not (
                isinstance(genesis, Genesis)
                and genesis.job_id == identity.job_id
                and identity.run_id in ("", genesis.run_id or log.read_first_leader_id())
            ):
                sys.exit(f"the log {key!r} belongs to another job")
            copy_log(log, path)
    except (InputError, LogCorruptError, LogUnavailableError) as error:
        sys.exit(str(error))


if __name__ == "__main__":
    _copy_log(RunDirectory(Path(sys.argv[1])), Path(sys.argv[2]))
