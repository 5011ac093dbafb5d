"""Moves the old entries of a log from etcd to the disks of all hosts, and back on demand.

Each host copies the log to its archive, which is always a prefix of it, and then publishes the
archive's length in etcd. These invariants hold:

- An entry leaves etcd only after every host has published a length beyond the next entry. So a host
  that has only been absent finds all that it lacks in etcd, however long it was away.
- An archive is current if it overlaps the entries in etcd, so that its last entry can be compared
  with the log. A host joins the job only with a current archive, and only then serves others.
- A host whose disk is old or empty publishes its shorter length. That stops the trimming, and asks
  any other host to put the next entries back, one bounded batch at a time.
"""

import contextlib
from itertools import islice

from orbital_rebalancer.storage.commit_log import LogCorruptError, LogEntry, LogTrimmedError
from orbital_rebalancer.storage.etcd_log import EtcdLog
from orbital_rebalancer.storage.sqlite_log import copy_log

MAX_BATCH_ENTRY_COUNT = 4096
MAX_BATCH_BYTES = 2**25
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
    """Extend a current archive to length, and trim what all hosts had before. The job is open."""
    if not is_archive_current(log):
        return
    previous_length = log.get_archive_length()
    _extend_archive(log, length)
    publish_archive_length(log, host_index)
    if len(lengths := _read_lengths(log)) == host_count:
        expected = {f"{_LENGTHS}{host}": b"%d" % value for host, value in lengths.items()}
        log.trim_entries(min(previous_length, *lengths.values()) - 1, expected)


def _extend_archive(log: EtcdLog, length: int) -> None:
    assert log.archive_path is not None
    log.archive_path.parent.mkdir(exist_ok=True)
    # A log that host 0 restores from its mirror may lack a term without entries, and reuse it.
    copy_log(log, log.archive_path, length, has_open_terms=False)


def exchange_entries(log: EtcdLog, host_index: int) -> None:
    """Take one step towards current archives on all hosts. Only a host of the run may call this."""
    if not (trimmed_length := log.get_trimmed_length()):
        return
    if (length := publish_archive_length(log, host_index)) > trimmed_length:
        _serve_batches(log, length, trimmed_length)
    elif length == trimmed_length:
        _extend_archive(log, length + 1)
    elif stop := log.read_metadata(f"{_BATCHES}{host_index}"):
        with contextlib.suppress(LogTrimmedError):  # Another host has deleted a part of the batch.
            _extend_archive(log, int(stop))
        log.delete_trimmed_entries(publish_archive_length(log, host_index))
        log.write_metadata(f"{_BATCHES}{host_index}", None)


def _serve_batches(log: EtcdLog, length: int, trimmed_length: int) -> None:
    """A batch starts with the last entry of its host, which then verifies its archive."""
    served = log.list_metadata(_BATCHES)
    for host, host_length in _read_lengths(log).items():
        if host_length >= trimmed_length or str(host) in served:
            continue
        if next(log.read_archive(length - 1, length)) != log.read_entry(length - 1):
            raise LogCorruptError(f"{log.archive_path} is not a prefix of the log")
        first, batch, byte_count = max(host_length - 1, 0), list[LogEntry](), 0
        for entry in islice(log.read_archive(first, trimmed_length), MAX_BATCH_ENTRY_COUNT):
            batch.append(entry)
            if (byte_count := byte_count + len(entry.payload)) > MAX_BATCH_BYTES and batch[1:]:
                break
        log.put_entries(batch)
        log.write_stored_metadata(f"{_BATCHES}{host}", b"%d" % (first + len(batch)))
