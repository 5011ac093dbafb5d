"""The checker's result as a JSON object."""

from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import msgspec

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.stages import enter_stage
from orbital_rebalancer.checker.check import check_run
from orbital_rebalancer.checker.run_files import exclude_launchers
from orbital_rebalancer.jobs.identity import read_identity
from orbital_rebalancer.jobs.outputs import RESULT_FILE
from orbital_rebalancer.records.history import HostStopped
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.records.run_files import (
    find_last_event,
    list_history_files,
    open_log,
    read_log_head,
)
from orbital_rebalancer.results.etcd_snapshot import open_current_log
from orbital_rebalancer.results.fault_history import find_last_appends, find_last_terms
from orbital_rebalancer.results.status import require_contained_run
from orbital_rebalancer.scenario.stored import read_stored_scenario


@enter_stage("Checking the history and the stores")
def build_check_report(directory: Path, observed_path: Path | None = None) -> dict[str, Any]:
    run_directory = require_contained_run(directory)
    if (directory / RESULT_FILE).exists() and not run_directory.history.exists():
        raise InputError(
            f"{directory}: the grid checked this run and then deleted its history. {RESULT_FILE} "
            "has the verdict, and --keep-runs keeps the history."
        )
    with exclude_launchers(run_directory), open_checkable_log(run_directory) as run_directory:
        return check_directory(run_directory, observed_path)


def check_directory(directory: RunDirectory, observed_path: Path | None = None) -> dict[str, Any]:
    """directory is one that open_checkable_log has yielded."""
    report: dict[str, Any] = msgspec.to_builtins(check_run(directory, observed_path))
    return report


@contextmanager
def open_checkable_log(directory: RunDirectory) -> Iterator[RunDirectory]:
    """Yield directory, with a temporary copy of the log in etcd if other hosts may have gone on.

    The history of a host 0 that has stopped cleanly covers only the entries of its mirror.
    """
    is_on_etcd = bool(read_stored_scenario(directory.scenario).cluster.etcd_endpoints)
    if directory.summary.exists() or not is_on_etcd:
        yield directory
        return
    options = read_identity(directory).options
    if options.host_index:
        raise InputError(f"{directory.root} is one host's part of a run. Use host 0's directory.")
    if len(options.hosts) > 1 and 0 not in list_history_files(directory).values():
        raise InputError(f"{directory.root}: this host has no history. Resume the run first.")
    is_complete = _is_mirror_complete(directory)
    if is_complete and _has_host_zero_stopped(directory):
        yield directory
        return

    def require_complete_mirror(error: InputError) -> None:
        if not is_complete:
            raise error

    with open_current_log(directory, require_complete_mirror) as current_directory:
        path = current_directory.commit_log
        if not (path.exists() and path.stat().st_size):
            raise InputError(f"{directory.commit_log} is absent, and etcd has no log of this run.")
        if not directory.commit_log.exists() and _has_host_zero_stopped(directory):
            _refuse_later_terms(directory, current_directory)
        yield current_directory


def _refuse_later_terms(directory: RunDirectory, current_directory: RunDirectory) -> None:
    """A history without a gap would contradict the epochs that followed its end."""
    with open_log(current_directory, lambda index: None) as (_, terms):
        if len(terms) > max(find_last_terms(directory).values()):
            raise InputError(
                f"{directory.commit_log} is absent, and the log in etcd has continued beyond this "
                "directory's history. Resume the run on all hosts first."
            )


def _has_host_zero_stopped(directory: RunDirectory) -> bool:
    """Return whether the last start of host 0 that took part in a term recorded HostStopped."""
    host_indices = list_history_files(directory)
    paths = [path for path in find_last_terms(directory) if host_indices[path] == 0]
    return bool(paths and find_last_event(paths[-1], HostStopped))


def _is_mirror_complete(directory: RunDirectory) -> bool:
    """Under a leader on another host, the mirror can lag behind the history until HostStopped."""
    if not directory.commit_log.exists():
        return False
    with open_log(directory, lambda index: None) as (_, terms):
        if max(find_last_terms(directory).values(), default=0) > len(terms):
            return False
    if not terms or terms[-1][1].startswith("0-"):
        return True  # Coordinator 0 runs on host 0, and mirrors each entry before anything acts.
    appended_counts = (event.entry_index + 1 for event in find_last_appends(directory).values())
    is_current = max(appended_counts, default=0) <= read_log_head(directory).length
    return is_current and _has_host_zero_stopped(directory)
