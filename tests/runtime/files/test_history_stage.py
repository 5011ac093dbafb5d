"""Staged events reach the history in their order, and only after a sync of the gauges."""

import contextlib
import json
import os
from pathlib import Path

import pytest

from orbital_rebalancer.records.history import EpochStarted
from orbital_rebalancer.runtime.files.history_stage import (
    CommittingDisk,
    HistoryStage,
    StagingWriter,
)


class Host:
    """The events are EpochStarted, whose epochs identify them."""

    def __init__(self, directory, stack):
        self.stage, self.stack = HistoryStage(directory / "history", directory / "gauges"), stack
        stack.callback(self.stage.close)
        self.syncs = []
        """The name of each synced file, and the epochs that the history had then."""

    def open_writer(self):
        return self.stack.enter_context(contextlib.closing(StagingWriter(self.stage)))

    def record_sync(self, descriptor):
        self.syncs.append(
            (Path(os.readlink(f"/proc/self/fd/{descriptor}")).name, self.list_epochs())
        )

    def list_epochs(self):
        lines = self.stage.history_path.read_bytes().splitlines()
        return [json.loads(line)["epoch"] for line in lines if line.endswith(b"}")]


@pytest.fixture
def host(tmp_path, monkeypatch):
    with contextlib.ExitStack() as stack:
        host = Host(tmp_path, stack)
        monkeypatch.setattr(os, "fdatasync", host.record_sync)
        yield host


def stage_events(writer, *epochs):
    writer.is_staging = True
    for epoch in epochs:
        writer.record(EpochStarted(1, epoch))
    writer.flush()
    writer.is_staging = False


def test_one_sync_precedes_the_events_of_all_writers(host):
    writers = [host.open_writer() for _ in range(3)]
    for epoch, writer in enumerate(writers):
        stage_events(writer, epoch)
    assert host.list_epochs() == []
    for writer in writers:
        writer.stop_staging()
    assert (host.syncs, host.list_epochs()) == ([("gauges", [])], [0, 1, 2])


@pytest.mark.parametrize("is_restarted", [False, True])
def test_direct_event_follows_the_staged_ones_of_its_satellite(host, is_restarted):
    stage_events(writer := host.open_writer(), 0)
    (host.open_writer() if is_restarted else writer).write(EpochStarted(1, 1))
    assert (host.syncs, host.list_epochs()) == ([("gauges", [])], [0, 1])


def test_debit_without_an_event_is_synced_before_a_file_of_the_store(host, tmp_path):
    writer = host.open_writer()
    with contextlib.closing(
        CommittingDisk(tmp_path / "store", lambda *_: None, writer.commit_own_events)
    ) as disk:
        disk.open_directory()
        writer.is_staging = True
        writer.add_debit()
        disk.sync_file("segment")
        disk.sync_file("segment")
    assert [name for name, _ in host.syncs] == ["gauges", "segment", "segment"]


def test_receiver_commits_the_events_of_its_sender(host):
    sender, receiver = host.open_writer(), host.open_writer()
    stage_events(sender, 0)
    receiver.commit_own_events()
    assert host.syncs == []
    receiver.add_dependencies()
    receiver.commit_own_events()
    assert (host.syncs, host.list_epochs()) == ([("gauges", [])], [0])


def test_event_that_is_staged_during_the_sync_awaits_the_next_one(host, monkeypatch):
    first, second = host.open_writer(), host.open_writer()
    stage_events(first, 0)
    with monkeypatch.context() as patch:
        patch.setattr(os, "fdatasync", lambda descriptor: stage_events(second, 1))
        first.stop_staging()
    assert host.list_epochs() == [0]
    first.stop_staging()
    assert (host.syncs, host.list_epochs()) == ([("gauges", [0])], [0, 1])


def test_commit_does_not_split_a_line(host):
    writer = host.open_writer()
    stage_events(writer, 0)
    with open(host.stage.path, "ab", buffering=0) as file:
        for part in b'\n{"epoch":', b"1}\n":
            file.write(part)
            writer.stop_staging()
    assert host.list_epochs() == [0, 1]


@pytest.mark.parametrize("written_share", [0, 0.2, 0.5, 0.99, 1])
def test_kill_during_a_commit_neither_repeats_nor_loses_an_event(host, monkeypatch, written_share):
    """The checker takes a repeated event for an action without a charge."""

    def write_until_killed(descriptor, data, write=os.write):
        write(descriptor, data[: round(written_share * len(data))])
        raise KeyboardInterrupt

    killed, relay, other = (host.open_writer() for _ in range(3))
    stage_events(killed, 0, 1)
    stage_events(other, 2)
    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(os, "write", write_until_killed)
        killed.stop_staging()
    relay.write(EpochStarted(1, 9))
    stage_events(other, 3)
    other.stop_staging()
    assert [epoch for epoch in host.list_epochs() if epoch != 9] == [0, 1, 2, 3]


def test_commits_free_the_stage(host):
    writer = host.open_writer()
    for first in range(0, 10_000, 1000):
        stage_events(writer, *range(first, first + 1000))
        writer.stop_staging()
    assert host.list_epochs() == list(range(10_000))
    assert Path(host.stage.path).stat().st_blocks * 512 < host.stage.history_path.stat().st_size / 4
