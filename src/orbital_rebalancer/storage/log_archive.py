"""Moves the old entries of a log from etcd to the disks of all hosts, and back on demand.

Each host copies the log to its archive, which is always a prefix of it, and then publishes the
archive's length in etcd. These invariants hold:

- An entry leaves etcd only after every host has published a length beyond the next entry. So a host
  that has only been absent finds all that it lacks in etcd, however long it was away.
- An archive is current if it overlaps the entries in etcd, so that its last entry can be compared
  with the log. A host joins the job only with a current archive.
- A host serves entries only from a file that overlaps etcd in this way. Without a current archive,
  that is a damaged one or the mirror. So damage to different entries on all hosts loses none.
- A host whose disk is old or empty publishes its shorter length. That stops the trimming, and asks
  any other host to put the next entries back, one bounded batch at a time. A client without an
  archive asks for such batches too, but does not stop the trimming.
"""

import contextlib
from collections.abc import Callable, Iterator
from functools import partial
from itertools import islice
from pathlib import Path

from orbital_rebalancer.base.files import sync_path
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.storage.commit_log import (
    LogCorruptError,
    LogEntry,
    LogTrimmedError,
    LogUnavailableError,
)
from orbital_rebalancer.storage.etcd_log import READ_REQUESTS, EtcdLog
from orbital_rebalancer.storage.sqlite_log import SqliteLog, copy_log

MAX_BATCH_ENTRY_COUNT = 4096
MAX_BATCH_BYTES = 2**25
SCRUB_FACTOR = 4
"""The old entries that a host verifies for each one that it adds to its archive."""
_SCRUB_INDICES = "archives/scrubbed/"
"""By host, the next entry of its archive to verify."""
_LENGTHS = "archives/lengths/"
_BATCHES = "archives/batches/"
"""By host, the end of the batch that is in etcd for it."""


def _read_lengths(log: EtcdLog) -> dict[int, int]:
    return {int(key): int(value) for key, value in log.list_metadata(_LENGTHS).items()}


def publish_archive_length(log: EtcdLog, host_index: int) -> int:
    length, name = log.get_archive_length(), f"{_LENGTHS}{host_index}"
    if log.read_metadata(name) != b"%d" % length:
        log.write_stored_metadata(name, b"%d" % length)
    return length


def is_archive_current(log: EtcdLog) -> bool:
    trimmed_length = log.get_trimmed_length()
    return not trimmed_length or log.get_archive_length() > trimmed_length


def count_archived_entries(log: EtcdLog) -> int:
    """Return a number that changes whenever a host has fetched a batch."""
    return sum(_read_lengths(log).values()) if log.get_trimmed_length() else 0


def archive_entries(log: EtcdLog, host_index: int, host_count: int, length: int) -> None:
    """Extend a current archive to length, and trim what all hosts had before. The job is open.

    Raise LogTrimmedError if the archive is damaged, or has yet to be fetched again.
    """
    previous_length = log.get_archive_length()
    try:
        if not is_archive_current(log):
            raise LogTrimmedError(f"{log.archive_path} lacks entries that have left etcd")
        _scrub_archive(log, host_index, previous_length, length - previous_length)
        _extend_archive(log, length)
    except LogCorruptError as error:
        if not log.get_length():  # The job has finished, and host 0 has deleted its log.
            raise
        raise log.set_archive_aside(error) from error
    finally:
        publish_archive_length(log, host_index)
    if len(lengths := _read_lengths(log)) == host_count:
        expected = {f"{_LENGTHS}{host}": b"%d" % value for host, value in lengths.items()}
        log.trim_entries(min(previous_length, *lengths.values()) - 1, expected)


def _scrub_archive(log: EtcdLog, host_index: int, length: int, added_count: int) -> None:
    """Read the next entries in a cycle. A snapshot would hide their damage from every replay."""
    name = f"{_SCRUB_INDICES}{host_index}"
    first = min(int(log.read_metadata(name) or 0), length)
    stop = min(first + SCRUB_FACTOR * max(added_count, 0), length)
    for _ in log.read_archive(first, stop):
        pass
    log.write_stored_metadata(name, b"%d" % (stop if stop < length else 0))


def _extend_archive(log: EtcdLog, length: int) -> None:
    assert log.archive_path is not None
    log.archive_path.parent.mkdir(exist_ok=True)
    sync_path(log.archive_path.parent.parent)
    # A log that host 0 restores from its mirror may lack a term without entries, and reuse it.
    copy_log(log, log.archive_path, length, has_open_terms=False)


def exchange_entries(log: EtcdLog, host_index: int) -> None:
    """Take one step towards current archives on all hosts. Only a host of the run may call this."""
    if not (trimmed_length := log.get_trimmed_length()):
        return
    if (length := publish_archive_length(log, host_index)) > trimmed_length:
        read_entries = partial(_read_verified_archive, log, length)
        _serve_batches(log, trimmed_length, read_entries)
        _serve_clients(log, trimmed_length, read_entries)
    elif length == trimmed_length:
        _extend_archive(log, length + 1)
    else:
        for path in _list_other_copies(log):
            _serve_batches(log, trimmed_length, partial(_read_intact_entries, log, path))
        _fetch_batch(log, host_index)


def _fetch_batch(log: EtcdLog, host_index: int) -> None:
    if stop := log.read_metadata(f"{_BATCHES}{host_index}"):
        with contextlib.suppress(LogTrimmedError):  # Another host has deleted a part of the batch.
            _extend_archive(log, int(stop))
        log.delete_trimmed_entries(publish_archive_length(log, host_index))
        log.write_metadata(f"{_BATCHES}{host_index}", None)


def _list_other_copies(log: EtcdLog) -> list[Path]:
    """Return this host's damaged archives, and on host 0 its mirror."""
    assert log.archive_path is not None
    mirror_path = RunDirectory(log.archive_path.parent.parent).commit_log
    return log.list_damaged_archives() + [mirror_path] * mirror_path.exists()


def _read_verified_archive(log: EtcdLog, length: int, first: int, stop: int) -> Iterator[LogEntry]:
    if next(log.read_archive(length - 1, length)) != log.read_entry(length - 1):
        raise LogCorruptError(f"{log.archive_path} is not a prefix of the log")
    return log.read_archive(first, stop)


def _read_intact_entries(log: EtcdLog, path: Path, first: int, stop: int) -> Iterator[LogEntry]:
    """Yield entries up to the first damaged one, if a later one shows that path copies this log."""
    errors = LogCorruptError, LogUnavailableError
    with contextlib.suppress(*errors), contextlib.closing(SqliteLog(path, create=False)) as copy:
        for index in reversed(range(stop, copy.get_length())):
            try:
                entry = copy.read_entry(index)
            except LogCorruptError:
                continue
            if index < log.get_length() and entry == log.read_entry(index):
                yield from islice(copy.read_entries(first), stop - first)
            return


def _serve_batches(
    log: EtcdLog, trimmed_length: int, read_entries: Callable[[int, int], Iterator[LogEntry]]
) -> None:
    """A batch starts with the last entry of its host, which then verifies its archive."""
    served = log.list_metadata(_BATCHES)
    for host, host_length in _read_lengths(log).items():
        if host_length >= trimmed_length or str(host) in served:
            continue
        first = max(host_length - 1, 0)
        batch = _take_batch(read_entries(first, trimmed_length))
        if first + len(batch) > host_length:
            log.put_entries(batch)
            log.write_stored_metadata(f"{_BATCHES}{host}", b"%d" % (first + len(batch)))


def _serve_clients(
    log: EtcdLog, trimmed_length: int, read_entries: Callable[[int, int], Iterator[LogEntry]]
) -> None:
    """Serve one request at a time. Its batch replaces earlier ones, and lasts until a trim."""
    if requests := log.list_metadata(READ_REQUESTS):
        if (first := min(map(int, requests))) < trimmed_length:
            log.delete_trimmed_entries(first)
            log.put_entries(_take_batch(read_entries(first, trimmed_length)))
        log.write_metadata(f"{READ_REQUESTS}{first}", None)


def _take_batch(entries: Iterator[LogEntry]) -> list[LogEntry]:
    batch, byte_count = list[LogEntry](), 0
    for entry in islice(entries, MAX_BATCH_ENTRY_COUNT):
        batch.append(entry)
        if (byte_count := byte_count + len(entry.payload)) > MAX_BATCH_BYTES and batch[1:]:
            break
    return batch
