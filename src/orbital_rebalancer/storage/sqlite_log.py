"""The embedded commit log: one SQLite file that several processes of one host open."""

import fcntl
import os
import sqlite3
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing, contextmanager
from functools import partial
from itertools import islice, product
from pathlib import Path
from typing import Any, TypeVar

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.file_lock import acquire_lock, lock_file
from orbital_rebalancer.base.files import sync_path
from orbital_rebalancer.records.chain import compute_entry_checksum, matches_checksum
from orbital_rebalancer.storage.commit_log import (
    CommitLog,
    FencedError,
    Leadership,
    LogCorruptError,
    LogEntry,
    LogUnavailableError,
    LogUnwritableError,
    TermRecord,
    validate_entry,
)

Result = TypeVar("Result")

_SETUP = """
PRAGMA page_size = 65536;
PRAGMA journal_mode = WAL;
PRAGMA synchronous = FULL;
PRAGMA wal_autocheckpoint = 128;
CREATE TABLE IF NOT EXISTS entries (
    entry_index INTEGER PRIMARY KEY, term INTEGER NOT NULL, payload BLOB NOT NULL);
CREATE TABLE IF NOT EXISTS terms (
    term INTEGER PRIMARY KEY, leader_id TEXT NOT NULL, first_index INTEGER NOT NULL);
CREATE TABLE IF NOT EXISTS checksums (entry_index INTEGER PRIMARY KEY, checksum BLOB NOT NULL);
"""
_RETRY_INTERVAL_S = 0.005
_LOCK_ERROR_CODES = (sqlite3.SQLITE_BUSY, sqlite3.SQLITE_PROTOCOL)
_WRITE_RETRY_S = 2.0
_IMPORT_BATCH_SIZE = 64
_WRITE_ADVICE = "Check the free disk space, the disk quota and `ulimit -f`, then resume the run."


class SqliteLog:
    """Implements CommitLog. Readers never wait for a writer; writers wait up to `timeout_s`.

    With `create=False`, a missing file is an InputError instead of a new, empty log.
    """

    def __init__(self, path: Path | str, *, create: bool = True, timeout_s: float = 30.0) -> None:
        self._path = Path(path)
        if not create and not self._path.is_file():
            raise InputError(f"{self._path}: commit log not found")
        self._timeout_s = timeout_s
        self._process_id = os.getpid()
        self._lock = threading.RLock()
        # SQLite skips its busy handler when the journal mode changes, so this call must retry.
        self._connection = sqlite3.connect(
            self._path, timeout=0, isolation_level=None, check_same_thread=False
        )
        try:
            self._run_with_retries(lambda: self._connection.executescript(_SETUP))
        except BaseException:
            self._connection.close()
            raise

    def get_leadership(self) -> Leadership:
        rows = self._query_rows("SELECT term, leader_id FROM terms ORDER BY term DESC LIMIT 1")
        return Leadership(*rows[0]) if rows else Leadership()

    def acquire_term(self, expected_term: int, leader_id: str) -> int | None:
        term = expected_term + 1

        def swap_term() -> int | None:
            if self.get_leadership().term == expected_term:
                self._insert_term(TermRecord(term, leader_id, self.get_length()))
            return term if self.get_leadership() == (term, leader_id) else None

        return self._run_in_transaction(swap_term)

    def append(self, term: int, index: int, payload: bytes) -> None:
        validate_entry(term, index, payload)
        entry = LogEntry(index, term, payload)

        def insert_if_current() -> None:
            head = (self.get_leadership().term, self.get_length())
            if head == (term, index):
                self._insert_entry(entry)
            elif index >= head[1] or self.read_entry(index) != entry:
                raise FencedError(term, index, *head)

        self._run_in_transaction(insert_if_current)

    def read_entries(self, first_index: int = 0) -> Iterator[LogEntry]:
        # One query per entry: an open cursor would block checkpoints while the caller works.
        for index in range(first_index, self.get_length()):
            yield self.read_entry(index)

    def read_terms(self) -> list[TermRecord]:
        rows = self._query_rows("SELECT term, leader_id, first_index FROM terms ORDER BY term")
        return [TermRecord(*row) for row in rows]

    def get_length(self) -> int:
        return int(self._query_rows("SELECT coalesce(max(entry_index) + 1, 0) FROM entries")[0][0])

    def import_log(
        self, source: CommitLog, max_length: int | None = None, has_open_terms: bool = True
    ) -> None:
        """Add what `source` holds beyond this log, up to `max_length` entries.

        This log must be a prefix of `source`, and stays one at every instant. No transaction waits
        for `source`, and several processes may import at once. Unless `has_open_terms`, terms that
        begin after the last entry are left out.
        """
        own_terms, own_length = self.read_terms(), self.get_length()  # before source is read
        length = source.get_length()
        is_same_term = source.get_leadership() == (own_terms[-1][:2] if own_terms else None)
        terms = own_terms if is_same_term else source.read_terms()
        if (
            own_terms != terms[: len(own_terms)]
            or own_length > length
            or (own_length and source.read_entry(own_length - 1) != self.read_entry(own_length - 1))
        ):
            raise LogCorruptError(f"{self._path} is not a prefix of the source log")
        if max_length is not None:
            length = max(min(length, max_length), own_length)
        entries = islice(source.read_entries(own_length), length - own_length)
        while batch := list(islice(entries, _IMPORT_BATCH_SIZE)):
            self._run_in_transaction(partial(self._insert_missing, terms[: batch[-1].term], batch))
        terms = [record for record in terms if record.first_index < length + has_open_terms]
        if len(terms) > self.get_leadership().term:
            self._run_in_transaction(partial(self._insert_missing, terms, []))

    def _insert_missing(self, terms: list[TermRecord], entries: list[LogEntry]) -> None:
        term_count, length = self.get_leadership().term, self.get_length()
        for record in terms[term_count:]:
            self._insert_term(record)
        for entry in entries:
            if entry.index >= length:
                self._insert_entry(entry)

    def is_archived(self) -> bool:
        return False

    def close(self) -> None:
        self._run_with_retries(self._connection.close)

    def read_entry(self, index: int) -> LogEntry:
        rows = self._query_rows(
            "SELECT term, payload, checksum FROM entries LEFT JOIN checksums USING (entry_index) "
            "WHERE entry_index = ?",
            index,
        )
        if not rows:
            raise LogCorruptError(f"{self._path}: entry {index} is missing")
        term, payload, checksum = rows[0]
        if not matches_checksum(index, term, payload, checksum):
            raise LogCorruptError(f"{self._path}: entry {index} does not match its checksum")
        return LogEntry(index, term, payload)

    def _insert_entry(self, entry: LogEntry) -> None:
        self._connection.execute("INSERT INTO entries VALUES (?, ?, ?)", entry)
        row = entry.index, compute_entry_checksum(*entry)
        self._connection.execute("INSERT OR REPLACE INTO checksums VALUES (?, ?)", row)

    def _insert_term(self, record: TermRecord) -> None:
        self._connection.execute("INSERT INTO terms VALUES (?, ?, ?)", record)

    def _query_rows(self, statement: str, *parameters: int) -> list[Any]:
        return self._run_with_retries(
            lambda: self._connection.execute(statement, parameters).fetchall()
        )

    def _run_in_transaction(self, operation: Callable[[], Result]) -> Result:
        def run_transaction() -> Result:
            with self._lock_directory():
                self._connection.execute("BEGIN IMMEDIATE")
                with self._connection:
                    return operation()

        return self._run_with_retries(run_transaction, is_write=True)

    @contextmanager
    def _lock_directory(self) -> Iterator[None]:
        """Exclude other writers during the checkpoint that follows a commit.

        Before SQLite 3.51.3, a commit that resets the WAL while another process begins a checkpoint
        can corrupt the database. Closing a descriptor of the database would drop SQLite's locks.
        """
        descriptor = os.open(self._path.parent, os.O_RDONLY)
        with ExitStack() as stack:
            stack.callback(os.close, descriptor)
            acquire_lock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB, self._path.parent)
            stack.callback(fcntl.flock, descriptor, fcntl.LOCK_UN)
            yield

    def _run_with_retries(self, operation: Callable[[], Result], is_write: bool = False) -> Result:
        """Run `operation`. Retry while another process holds the lock, and briefly if is_write."""
        if os.getpid() != self._process_id:
            raise RuntimeError(f"{self._path} was opened before a fork; open it in the child")
        waited_s = 0.0  # not read from a clock, which also advances while this process is frozen
        while True:
            try:
                with self._lock:
                    return operation()
            except BlockingIOError as error:
                if waited_s >= self._timeout_s:
                    raise LogUnavailableError(f"{self._path}: database is locked") from error
            except sqlite3.OperationalError as error:
                is_locked = error.sqlite_errorcode & 0xFF in _LOCK_ERROR_CODES
                if is_write and not is_locked:
                    if waited_s >= min(_WRITE_RETRY_S, self._timeout_s):
                        raise LogUnwritableError(
                            f"cannot write the commit log {self._path}: {error}. {_WRITE_ADVICE}"
                        ) from error
                elif not is_locked or waited_s >= self._timeout_s:
                    raise LogUnavailableError(f"{self._path}: {error}") from error
            except sqlite3.ProgrammingError:
                raise
            except sqlite3.DatabaseError as error:
                raise LogCorruptError(f"{self._path}: {error}") from error
            time.sleep(_RETRY_INTERVAL_S)
            waited_s += _RETRY_INTERVAL_S


def copy_log(
    source: CommitLog,
    sqlite_path: Path | str,
    max_length: int | None = None,
    has_open_terms: bool = True,
) -> None:
    """Copy up to `max_length` entries of `source` to a SQLite log, or extend an earlier copy.

    An interrupted call leaves at least the earlier copy, or no file at sqlite_path. Several
    processes may copy one log at once.
    """
    if not (path := Path(sqlite_path)).exists():
        with lock_file(lock_path := path.with_name(f".{path.name}.lock")):
            if is_creator := not path.exists():
                _create_copy(source, path, max_length, has_open_terms)
            lock_path.unlink(missing_ok=True)  # Any later holder finds that path exists.
        if is_creator:
            return
    with closing(SqliteLog(path)) as destination:
        destination.import_log(source, max_length, has_open_terms)


def _create_copy(
    source: CommitLog, path: Path, max_length: int | None, has_open_terms: bool
) -> None:
    written_path = path.with_name(f".{path.name}.partial")
    # SQLite would apply the WAL of a deleted log to the renamed file.
    for stem, suffix in product((path, written_path), ("", "-wal", "-shm")):
        Path(f"{stem}{suffix}").unlink(missing_ok=True)
    with closing(SqliteLog(written_path)) as destination:
        destination.import_log(source, max_length, has_open_terms)
    if Path(f"{written_path}-wal").exists():  # close does not report a failed checkpoint
        raise LogUnwritableError(f"cannot write the commit log {path}. {_WRITE_ADVICE}")
    written_path.replace(path)
    sync_path(path.parent)
