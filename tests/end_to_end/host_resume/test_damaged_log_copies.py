"""Jobs on several hosts with a damaged archive or mirror, while etcd is intact."""

import signal
import sqlite3
from contextlib import closing

import pytest
from support.commands import run_command
from support.etcd import SECRET
from support.launchers import HOST_COUNT, stop_launchers

SETTINGS = {"cluster.failure_timeout_s": 30}
ENVIRONMENT = {"COMPACTION_EPOCHS": "1"}
"""The hosts compact their log in every epoch. See observe_epoch_and_wait in gated_policy.py."""
ARCHIVE, MIRROR = "log-archive/entries.sqlite", "commit-log.sqlite"


@pytest.fixture
def stopped_directories(start_host):
    """Those of a killed job whose first entries have left etcd."""
    launchers = [
        start_host(index, SETTINGS, ENVIRONMENT, is_gated=True) for index in range(HOST_COUNT)
    ]
    for launcher in launchers:
        launcher.wait_for_middle_epoch()
    stop_launchers(launchers, signal.SIGKILL)
    return [launcher.directory for launcher in launchers]


def damage_entry(path, index):
    with closing(sqlite3.connect(path)) as connection, connection:
        statement = "UPDATE entries SET payload = x'00' WHERE entry_index = ?"
        assert connection.execute(statement, [index]).rowcount == 1


def damage_header(path):
    with closing(sqlite3.connect(path)) as connection:  # moves the WAL's header page into the file
        connection.execute("PRAGMA wal_checkpoint(TRUNCATE)")
    with path.open("r+b") as file:
        file.write(b"damaged")


def test_resume_replaces_damaged_archives_and_a_damaged_mirror(stopped_directories, resume_host):
    damage_entry(stopped_directories[0] / MIRROR, 2)
    for index in 1, 2:
        damage_entry(stopped_directories[index] / ARCHIVE, index)
        for path in stopped_directories[index].glob("snapshots/*"):
            path.unlink()
    launchers = list(map(resume_host, stopped_directories))
    summary = launchers[0].wait()
    assert (summary["reached_target"], summary["violations"]) == (True, [])
    assert "was damaged, and was copied again from etcd" in launchers[0].read_stderr()
    for launcher in launchers[1:]:
        assert launcher.wait()["host_index"] > 0
        assert any(launcher.directory.glob("log-archive-damaged-*"))


def test_finish_replaces_an_unreadable_mirror(stopped_directories, resume_host):
    damage_header(stopped_directories[0] / MIRROR)
    for directory in stopped_directories[1:]:
        resume_host(directory, "--finish").wait()
    launcher = resume_host(stopped_directories[0], "--finish")
    launcher.wait(exit_status=3)
    assert "finished early on request" in launcher.read_stderr()


def test_status_leaves_a_damaged_archive_in_place(stopped_directories, monkeypatch):
    monkeypatch.setenv("ORBITAL_REBALANCER_SECRET", SECRET)
    run_command("status", stopped_directories[1])  # It has no mirror, and so reads the archive.
    damage_header(path := stopped_directories[0] / ARCHIVE)
    expected = path.read_bytes()
    run_command("status", stopped_directories[0])
    assert path.read_bytes() == expected
