import fcntl
import os
import signal
import sqlite3
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing

import pytest

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.storage.commit_log import LogCorruptError, LogUnavailableError
from orbital_rebalancer.storage.memory_log import MemoryLog
from orbital_rebalancer.storage.sqlite_log import SqliteLog, copy_log

WRITER = """
import itertools, os, sys
from orbital_rebalancer.storage.sqlite_log import SqliteLog
log = SqliteLog(sys.argv[1])
if term := log.acquire_term(0, str(os.getpid())):
    for index in itertools.count():
        log.append(term, index, index.to_bytes(4) * 50_000)
        print(index, flush=True)
"""


@pytest.mark.processes
def test_one_of_several_processes_leads_and_its_entries_survive_sigkill(tmp_path):
    path = tmp_path / "log.sqlite"
    command = [sys.executable, "-c", WRITER, path]
    with ExitStack() as stack:
        writers = [
            stack.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE)) for _ in range(4)
        ]
        for writer in writers:
            stack.callback(writer.kill)
        (leader,) = [writer for writer in writers if writer.stdout.readline()]
        leader.stdout.readline()
        leader.kill()
        acknowledged_count = 2 + len(leader.stdout.readlines())
        assert sorted(writer.wait() for writer in writers) == [-signal.SIGKILL, 0, 0, 0]
    with closing(SqliteLog(path, create=False)) as log:
        assert log.get_leadership() == (1, str(leader.pid))
        assert log.get_length() - acknowledged_count in (0, 1)
        assert all(e.payload == e.index.to_bytes(4) * 50_000 for e in log.read_entries())


def test_held_write_lock_blocks_writers_but_not_readers(tmp_path):
    path = tmp_path / "log.sqlite"
    SqliteLog(path).close()
    with closing(sqlite3.connect(path, isolation_level=None)) as paused_writer:
        paused_writer.execute("BEGIN IMMEDIATE")
        with closing(SqliteLog(path, timeout_s=0.02)) as log:
            assert log.get_leadership() == (0, "")
            with pytest.raises(LogUnavailableError, match="locked"):
                log.acquire_term(0, "a")
            paused_writer.rollback()
            assert log.acquire_term(0, "a") == 1


def test_other_writers_are_excluded_until_the_commit_has_returned(tmp_path):
    """The automatic checkpoint runs inside COMMIT, after SQLite has released its write lock."""
    descriptor, locked_statements = os.open(tmp_path, os.O_RDONLY), []

    def record_if_locked(statement):
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
            fcntl.flock(descriptor, fcntl.LOCK_UN)
        except BlockingIOError:
            locked_statements.append(statement)

    with closing(SqliteLog(tmp_path / "log.sqlite", timeout_s=0.02)) as log:
        log._connection.set_trace_callback(record_if_locked)
        assert log.acquire_term(0, "a") == 1
        assert "COMMIT" in locked_statements
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        with pytest.raises(LogUnavailableError, match="locked"):
            log.append(1, 0, b"entry")
    os.close(descriptor)


def test_commits_are_synced(tmp_path):
    with closing(SqliteLog(tmp_path / "log.sqlite")) as log:
        assert log._query_rows("PRAGMA synchronous") == [(2,)]


def test_use_in_another_process_is_refused(tmp_path, monkeypatch):
    with closing(SqliteLog(tmp_path / "log.sqlite")) as log, monkeypatch.context() as patch:
        patch.setattr("os.getpid", lambda: -1)
        with pytest.raises(RuntimeError, match="before a fork"):
            log.get_length()


def test_missing_and_corrupt_files_are_named(tmp_path):
    path = tmp_path / "log.sqlite"
    with pytest.raises(InputError, match=r"log\.sqlite"):
        SqliteLog(path, create=False)
    path.write_bytes(b"not a database" * 100)
    with pytest.raises(LogCorruptError, match=r"log\.sqlite"):
        SqliteLog(path)


def build_memory_log(payload):
    log = MemoryLog()
    log.append(log.acquire_term(0, "a"), 0, payload)
    return log


def test_interrupted_first_copy_leaves_no_log(tmp_path, monkeypatch):
    def raise_interrupt(first_index):
        raise KeyboardInterrupt

    source, path = build_memory_log(b"zero"), tmp_path / "log.sqlite"
    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(source, "read_entries", raise_interrupt)
        copy_log(source, path)
    assert not path.exists()
    copy_log(source, path)
    assert list(tmp_path.iterdir()) == [path]
    with closing(SqliteLog(path)) as log:
        assert list(log.read_entries()) == list(source.read_entries())


def test_two_first_copies_at_once_keep_every_entry(tmp_path, monkeypatch):
    source, path = build_memory_log(b"zero"), tmp_path / "log.sqlite"
    read_entries, flock = source.read_entries, fcntl.flock
    has_overlapped, second_copies = threading.Event(), []

    def report_blocking_lock(descriptor, operation):
        if operation == fcntl.LOCK_EX and threading.current_thread() != threading.main_thread():
            has_overlapped.set()
        flock(descriptor, operation)

    def start_second_copy(first_index):
        """Continue the first copy once the second has ended or waits for a lock."""
        second_copies.append(executor.submit(copy_log, build_memory_log(b"zero"), path))
        second_copies[0].add_done_callback(lambda _: has_overlapped.set())
        has_overlapped.wait()
        return read_entries(first_index)

    monkeypatch.setattr(fcntl, "flock", report_blocking_lock)
    monkeypatch.setattr(source, "read_entries", start_second_copy)
    with ThreadPoolExecutor(1) as executor:
        copy_log(source, path)
        second_copies[0].result()
    assert list(tmp_path.iterdir()) == [path]
    with closing(SqliteLog(path)) as log:
        assert [entry.payload for entry in log.read_entries()] == [b"zero"]


def test_first_copy_ignores_the_wal_of_a_deleted_log(tmp_path):
    path, wal_path = tmp_path / "log.sqlite", tmp_path / "log.sqlite-wal"
    with closing(SqliteLog(path)) as log:
        log.import_log(build_memory_log(b"old"))
        wal_data = wal_path.read_bytes()
    path.unlink()
    wal_path.write_bytes(wal_data)
    copy_log(build_memory_log(b"new"), path)
    with closing(SqliteLog(path)) as log:
        assert [entry.payload for entry in log.read_entries()] == [b"new"]
