"""The part of a log that belongs to a copied or moved directory of `run`, killed or still running.

Such a directory has no copy of its log, and its original may have appended later entries.
"""

import contextlib
import shutil
import tempfile
from itertools import islice
from pathlib import Path

import msgspec

from orbital_rebalancer.base.errors import InputError, ViolationError
from orbital_rebalancer.checker.rollback import LogPosition
from orbital_rebalancer.records.log import Commit, decode_log_record
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.records.tensor_files import FILE_NAME_PATTERN
from orbital_rebalancer.runs.fault_history import find_last_appends, find_last_terms
from orbital_rebalancer.runs.identity import RunIdentity, read_identity
from orbital_rebalancer.runs.log_guard import collect_evidence, verify_log
from orbital_rebalancer.runtime.append_position import read_append_position
from orbital_rebalancer.scenario.paths import decode_path
from orbital_rebalancer.storage.commit_log import CommitLog
from orbital_rebalancer.storage.sqlite_log import LogPrefix, SqliteLog, copy_log
from orbital_rebalancer.storage.tensor_store import TensorStore


def is_at_recorded_path(directory: RunDirectory, identity: RunIdentity) -> bool:
    """Return False for a copied or moved directory. Format version 1 records no path."""
    with contextlib.suppress(OSError):
        return bool(identity.directory and directory.root.samefile(decode_path(identity.directory)))
    return False


def find_original(identity: RunIdentity) -> RunDirectory | None:
    """Return the directory at the recorded path, if it has the same job, host and log."""
    if not identity.directory:
        return None
    original = RunDirectory(Path(decode_path(identity.directory)))
    with contextlib.suppress(InputError, OSError, msgspec.DecodeError):
        other = read_identity(original)
        if (other.job_id, other.options) == (identity.job_id, identity.options):
            return original
    return None


def copy_inherited_log(log: CommitLog, directory: RunDirectory, sqlite_path: Path) -> None:
    """Copy the terms of directory from log, or from an original that has finished and deleted it.

    Create no file if those terms have no entries.
    """
    if log.get_length():
        _copy_inherited_terms(log, directory, sqlite_path)
        return
    original = find_original(read_identity(directory))
    if original and original.summary.exists() and original.commit_log.exists():
        with tempfile.TemporaryDirectory() as temporary_directory:  # SqliteLog opens for writing.
            path = shutil.copyfile(original.commit_log, Path(temporary_directory, "log.sqlite"))
            with contextlib.closing(SqliteLog(path)) as source:
                _copy_inherited_terms(source, directory, sqlite_path)


def has_later_commits(log: CommitLog, directory: RunDirectory) -> bool:
    """Return whether log has an epoch or a model version after the entries of directory."""
    if (prefix := _find_inherited_prefix(log, directory)) is None:
        return False
    # Without an append position, a power loss can explain a commit that has no tensor files.
    records = (decode_log_record(entry.payload) for entry in log.read_entries(prefix.entry_count))
    if read_append_position(directory) and any(isinstance(record, Commit) for record in records):
        return True
    inherited, current = (
        _verify_entries(log, directory, count) for count in (prefix.entry_count, None)
    )
    return current.model_version > inherited.model_version


def _verify_entries(
    log: CommitLog, directory: RunDirectory, entry_count: int | None
) -> LogPosition:
    payloads = (entry.payload for entry in islice(log.read_entries(), entry_count))
    return verify_log(payloads, read_identity(directory).job_id, collect_evidence(directory))


def _copy_inherited_terms(log: CommitLog, directory: RunDirectory, sqlite_path: Path) -> None:
    prefix = _find_inherited_prefix(log, directory)
    if prefix is None or prefix.entry_count:
        copy_log(log, sqlite_path, prefix)


def _find_inherited_prefix(log: CommitLog, directory: RunDirectory) -> LogPrefix | None:
    """Return the part of log that the history of directory covers, or None for all of log.

    A coordinator syncs its Elected event before it appends, so a power loss hides no such term.
    """
    length = log.get_length()  # First, because a running directory advances its position.
    terms, position = log.read_terms(), read_append_position(directory) or LogPrefix(0, 0)
    term_count = max([position.term_count, *find_last_terms(directory).values()])
    term_end = terms[term_count].first_index if term_count < len(terms) else None
    if 0 < position.term_count == term_count <= len(terms):
        # `cp` may have taken the history later than the append position.
        first_index = terms[term_count - 1].first_index
        own_count = max(position.entry_count, first_index, _count_appended_entries(directory))
        is_snapshot = own_count < (length if term_end is None else term_end)
        if is_snapshot and (prefix := _build_prefix(log, directory, term_count, own_count)):
            return prefix
    return _build_prefix(log, directory, term_count, term_end)


def _build_prefix(
    log: CommitLog, directory: RunDirectory, term_count: int, max_entry_count: int | None
) -> LogPrefix | None:
    """Return None if nothing is cut, or if a file of directory is newer than the prefix."""
    try:
        entry_count = _find_snapshot_length(log, directory, max_entry_count) or max_entry_count
        if entry_count is None:
            return None
        _verify_entries(log, directory, entry_count)
    except ViolationError:
        return None
    return LogPrefix(term_count, entry_count)


def _count_appended_entries(directory: RunDirectory) -> int:
    appends = find_last_appends(directory).values()
    return max((event.entry_index + 1 for event in appends), default=0)


def _find_snapshot_length(
    log: CommitLog, directory: RunDirectory, term_end: int | None
) -> int | None:
    """Return the entry count of the history, if directory was copied during its last term.

    A version's tensor files are synced before its commit, so only a copy lacks all of them.
    """
    entry_count = _count_appended_entries(directory)
    if not 0 < entry_count < (log.get_length() if term_end is None else term_end):
        return None
    last_version = _verify_entries(log, directory, term_end).model_version
    matches = map(FILE_NAME_PATTERN.fullmatch, TensorStore(directory.tensors).list_files())
    stored_version = max((int(match[1]) for match in matches if match), default=last_version)
    if stored_version >= last_version:
        return None
    has_state = _verify_entries(log, directory, entry_count).model_version <= stored_version
    return entry_count if has_state else None
