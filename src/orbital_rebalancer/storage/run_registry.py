"""The runs in one etcd: their names, and the records that their deleted logs leave."""

from collections.abc import Sequence
from contextlib import closing, suppress
from typing import NamedTuple

import msgspec

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.records.log_head import LogHead
from orbital_rebalancer.storage.commit_log import CommitLog, LogCorruptError, read_log_head
from orbital_rebalancer.storage.etcd_log import EtcdLog, list_log_ids, read_deletion_records
from orbital_rebalancer.transport.credentials import Credentials

_NAME_KEY = "name"
_LAUNCH_KEY = "launch"


class DeletedLog(msgspec.Struct, frozen=True):
    """The permanent record of a deleted log."""

    run_name: str
    head: LogHead


class ListedLog(NamedTuple):
    """A commit log, or with "/" in log_id the files that a host has left for host 0."""

    run_name: str
    entry_count: int
    log_id: str


def create_run(log: EtcdLog, run_name: str, expected_log_id: str, launch_id: str) -> bool:
    """Point run_name to the empty log, unless another host has changed it from expected_log_id.

    launch_id identifies the job and its hosts. Return whether run_name points to log.
    """
    log.write_metadata(_LAUNCH_KEY, launch_id.encode())
    log.write_metadata(_NAME_KEY, run_name.encode())
    if not (is_created := log.swap_name(run_name, expected_log_id)):
        for key in (_LAUNCH_KEY, _NAME_KEY):
            log.write_metadata(key, None)
    return is_created


def is_created_for(log: EtcdLog, launch_id: str) -> bool:
    """Return whether create_run has created log with launch_id. Any deletion revokes that."""
    return log.read_metadata(_LAUNCH_KEY) == launch_id.encode()


def assign_name(log: EtcdLog, run_name: str) -> None:
    """Point run_name to a log that has entries, so that empty hosts find it."""
    if log.read_metadata(_NAME_KEY) is None:
        log.write_metadata(_NAME_KEY, run_name.encode())
    if (log_id := log.read_named_log_id(run_name)) != log.log_id:
        log.swap_name(run_name, log_id)


def archive_run(log: EtcdLog, run_name: str, head: LogHead) -> bool:
    """Replace log with its record, unless it has grown beyond head. Return whether it is gone."""
    return log.archive_log(msgspec.json.encode(DeletedLog(run_name, head)), head.length)


def restore_run(log: EtcdLog, run_name: str, source: CommitLog) -> None:
    """Fill the absent or deleted log from source, and point run_name to it."""
    log.restore_log(source, msgspec.json.encode(DeletedLog(run_name, read_log_head(source))))
    assign_name(log, run_name)


def read_deleted_head(log: EtcdLog) -> LogHead | None:
    """Return the head that log had when it was deleted, or None without such a record."""
    record = log.read_deletion_record()
    return msgspec.json.decode(record, type=DeletedLog).head if record else None


def list_logs(endpoints: Sequence[str], credentials: Credentials | None) -> list[ListedLog]:
    """Return every log that has keys. One without a stored name is listed under its id."""
    rows, names = [], dict[str, str]()
    for log_id in sorted(list_log_ids(endpoints, credentials)):
        owner_id, separator, suffix = log_id.partition("/")
        with closing(EtcdLog(endpoints, log_id, credentials, is_log_id=True)) as log:
            if name := log.read_metadata(_NAME_KEY):
                names[log_id] = name.decode(errors="replace")
            entry_count = 0
            with suppress(LogCorruptError):  # A damaged log is listed, so that it can be deleted.
                entry_count = log.get_length()
        run_name = names.get(owner_id, owner_id) + separator + suffix
        rows.append(ListedLog(run_name, entry_count, log_id))
    return sorted(rows)


def delete_runs(
    endpoints: Sequence[str], credentials: Credentials | None, names: Sequence[str]
) -> None:
    """Delete the logs with these run names or log ids, and the files that they left for host 0.

    A name without a log loses the records of its deleted logs instead, so that their backups can
    continue. Raise InputError, and delete nothing, if a name is unknown or ambiguous.
    """
    rows, records = list_logs(endpoints, credentials), read_deletion_records(endpoints, credentials)
    deleted_names = {
        log_id: msgspec.json.decode(record, type=DeletedLog).run_name
        for log_id, record in records.items()
    }
    selected, forgotten_ids = list[ListedLog](), list[str]()
    for name in names:
        matches = [row for row in rows if name in (row.run_name, row.log_id)]
        begun_ids = [row.log_id for row in matches if row.entry_count]
        record_ids = [log_id for log_id, value in deleted_names.items() if name in (value, log_id)]
        if len(begun_ids) > 1:
            raise InputError(f"--delete: the logs {begun_ids} are named {name!r}. Name one log_id.")
        if not (matches or record_ids):
            known_names = sorted({row.run_name for row in rows})
            raise InputError(f"--delete: etcd has no log {name!r}, only {known_names}")
        prefixes = tuple(f"{row.log_id}/" for row in matches)
        selected += [*matches, *(row for row in rows if row.log_id.startswith(prefixes))]
        forgotten_ids += [] if begun_ids else record_ids
    for row in selected:
        with closing(EtcdLog(endpoints, row.log_id, credentials, is_log_id=True)) as log:
            _delete_log(log, row.run_name)
    for log_id in forgotten_ids:
        with closing(EtcdLog(endpoints, log_id, credentials, is_log_id=True)) as log:
            log.delete_deletion_record()


def _delete_log(log: EtcdLog, run_name: str) -> None:
    """Only an intact commit log of a run leaves a record."""
    with suppress(LogCorruptError, msgspec.DecodeError):
        while log.read_metadata(_NAME_KEY) and (head := read_log_head(log)).length:
            if archive_run(log, run_name, head):
                return
    log.delete_log()
