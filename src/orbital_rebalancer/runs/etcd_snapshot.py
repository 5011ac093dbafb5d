"""Lets the readers of a run directory see a commit log that is still in etcd.

`python -m MODULE RUN_DIRECTORY SQLITE_PATH [--truncate]` copies the log. It has its own
interpreter, because a caller that has threads cannot fork safely, and one that has opened etcd can
no longer fork at all.
"""

import contextlib
import subprocess
import sys
import tempfile
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path

from orbital_rebalancer.base.child_process import start_child
from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.records.log import Genesis, decode_log_record
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.runs.identity import read_identity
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
    directory: RunDirectory,
    on_fallback: Callable[[InputError], None] = lambda _: None,
    is_truncated: bool = False,
) -> Iterator[RunDirectory]:
    """Yield directory, with a temporary commit_log if etcd may have entries that its own lacks.

    Raise InputError if the log cannot be copied and directory has none. No file of it changes.
    If directory has one, on_fallback gets that error instead.
    If is_truncated, the copy ends at find_covered_prefix.
    """
    if not _may_lag_behind_etcd(directory):
        yield directory
        return
    with tempfile.TemporaryDirectory() as temporary_directory:
        path = Path(temporary_directory) / directory.commit_log.name
        command = [sys.executable, "-P", "-m", __name__, str(directory.root), str(path)]
        command += ["--truncate"] if is_truncated else []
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
    # Other hosts may have continued after host 0 saved its copy.
    return not directory.commit_log.exists() or len(read_identity(directory).options.hosts) > 1


def _copy_log(directory: RunDirectory, path: Path, is_truncated: bool) -> None:
    """Create path, unless the log in etcd is empty. Exit with the cause of a failure."""
    from orbital_rebalancer.runs.covered_log import find_covered_prefix
    from orbital_rebalancer.runs.inherited_log import (
        copy_inherited_log,
        has_later_commits,
        is_at_recorded_path,
    )
    from orbital_rebalancer.runs.log_guard import require_joined_log
    from orbital_rebalancer.storage.commit_log import LogCorruptError, LogUnavailableError
    from orbital_rebalancer.storage.etcd_log import EtcdLog
    from orbital_rebalancer.storage.sqlite_log import copy_log
    from orbital_rebalancer.transport.credentials import derive_credentials, read_secret

    identity = read_identity(directory)
    endpoints = read_stored_scenario(directory.scenario).cluster.etcd_endpoints
    try:
        secret, run_name = read_secret(), identity.options.run_name
        credentials = derive_credentials(secret, path.parent) if secret else None
        log = EtcdLog(endpoints, run_name, credentials, timeout_s=REQUEST_TIMEOUT_S)
        with contextlib.closing(log):
            if entry := next(log.read_entries(), None):
                genesis = decode_log_record(entry.payload)
                if not (isinstance(genesis, Genesis) and genesis.job_id == identity.job_id):
                    sys.exit(f"the log {run_name!r} belongs to another job")
                if len(identity.options.hosts) > 1:
                    require_joined_log(directory, run_name, log.read_first_leader_id())
            if not identity.options.hosts and (
                not is_at_recorded_path(directory, identity) or has_later_commits(log, directory)
            ):
                copy_inherited_log(log, directory, path)
            elif entry:
                copy_log(log, path, find_covered_prefix(log, directory) if is_truncated else None)
    except (InputError, LogCorruptError, LogUnavailableError) as error:
        sys.exit(str(error))


if __name__ == "__main__":
    _copy_log(RunDirectory(Path(sys.argv[1])), Path(sys.argv[2]), "--truncate" in sys.argv[3:])
