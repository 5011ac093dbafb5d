"""Replaces host 0's damaged mirror with a copy from etcd, before a command relies on it."""

import contextlib
import sys
import time
from collections.abc import Iterator
from pathlib import Path
from typing import TYPE_CHECKING

from orbital_rebalancer.base.errors import InfeasibleError, InputError
from orbital_rebalancer.records import run_files
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.runs.stopped_log import StoppedLog
from orbital_rebalancer.runtime.replication.position_file import read_position
from orbital_rebalancer.storage.sqlite_log import copy_log

if TYPE_CHECKING:
    from orbital_rebalancer.storage.etcd_log import EtcdLog


def _read_rows(directory: RunDirectory) -> Iterator[run_files.Entry | None]:
    """Yield each entry, or None for a damaged one. Raise InputError if SQLite cannot go on."""
    damaged_indices: list[int] = []
    with run_files.open_log(directory, damaged_indices.append) as (entries, _):
        for expected_index, entry in enumerate(entries):
            yield None if damaged_indices or entry[0] != expected_index else entry
            damaged_indices.clear()


def has_damaged_mirror(log: StoppedLog) -> bool:
    """Read the whole mirror, if this host has one."""
    if not (log.is_on_etcd and log.deployment.log_id and log.directory.commit_log.exists()):
        return False
    try:
        return None in _read_rows(log.directory)
    except InputError:
        return True


def _find_copy_length(log: "EtcdLog", directory: RunDirectory) -> int:
    """Return the length that the mirror had, or 0 if its intact entries are not those of log."""
    entries, length = log.read_entries(), 0
    try:
        for row in _read_rows(directory):
            entry, length = next(entries, None), length + 1
            if entry is None or row not in (None, entry):
                return 0
    except InputError:
        return max(length, min(read_position(directory).length, log.get_length()))
    return length


def _replace_mirror(log: "EtcdLog", directory: RunDirectory) -> bool:
    from orbital_rebalancer.storage.log_archive import is_archive_current

    if not (is_archive_current(log) and (length := _find_copy_length(log, directory))):
        return False
    path = directory.commit_log
    damaged_path = path.with_stem(f"{path.stem}-damaged-{time.time_ns()}")
    for suffix in "", "-wal":
        with contextlib.suppress(FileNotFoundError):
            Path(f"{path}{suffix}").rename(f"{damaged_path}{suffix}")
    copy_log(log, path, length)
    return True


def repair_mirror(log: StoppedLog) -> bool:
    """Return whether the mirror is intact, or has been replaced with as many entries from etcd."""
    if not has_damaged_mirror(log):
        return True
    path = log.directory.commit_log
    try:
        is_replaced = log.use_log(lambda source: _replace_mirror(source, log.directory))
    except InfeasibleError as error:
        raise InfeasibleError(f"{path} is damaged, and was not copied again: {error}") from error
    if is_replaced:
        print(f"{path} was damaged, and was copied again from etcd.", file=sys.stderr)
    return is_replaced
