"""What the scheduled disk faults do to a satellite's directory."""

import contextlib
import os
from functools import partial
from unittest import mock

import numpy as np
import pytest

from orbital_rebalancer.execution.fault_schedule import FaultSchedule
from orbital_rebalancer.protocol.messages import Tag
from orbital_rebalancer.records.arrays import CONTACT
from orbital_rebalancer.records.history import DiskDamaged, read_events
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.records.store import Account
from orbital_rebalancer.runtime.faults.disk_faults import (
    copy_directory,
    copy_or_restore_directory,
    corrupt_directory,
    replace_directory,
)
from orbital_rebalancer.runtime.faults.injector import Injector
from orbital_rebalancer.runtime.files.history_writer import HistoryWriter
from orbital_rebalancer.runtime.hosts.control import BeginEpoch, Progress
from orbital_rebalancer.runtime.hosts.host import Host
from orbital_rebalancer.runtime.hosts.topology import ClusterTopology
from orbital_rebalancer.scenario.faults import Fault
from orbital_rebalancer.storage.disk import DirectoryDisk
from orbital_rebalancer.storage.journal import Journal
from orbital_rebalancer.storage.part_store import PartStore
from orbital_rebalancer.storage.tile_store import TileStore


def list_surviving_epochs(directory, rewound_epochs, fault_id):
    with contextlib.closing(DirectoryDisk(directory)) as disk:
        disk.open_directory()
        journal = Journal(disk)
        for epoch in range(100):
            for term in range(1 + (epoch in rewound_epochs)):
                debits = {b"plan-%d" % epoch: (0.0, 0)}
                journal.append(Account(term, epoch, b"", 0.0, 0.0, debits), must_sync=False)
        corrupt_directory(directory, 24, fault_id)
        return {record.epoch for record in Journal(disk).recover()}


@pytest.mark.parametrize("fault_id", ["row-0", "row-1", "row-2"])
def test_corruption_damages_the_same_epochs_after_rewinds(tmp_path, fault_id):
    expected = list_surviving_epochs(tmp_path / "uninterrupted", (), fault_id)
    assert len(expected) < 100
    assert list_surviving_epochs(tmp_path / "resumed", range(20), fault_id) == expected


def test_corruption_of_a_segment_does_not_depend_on_its_number(tmp_path):
    paths, content = [tmp_path / "segment-1.tiles", tmp_path / "segment-2.tiles"], bytes(range(256))
    for path in paths:
        path.write_bytes(content)
    corrupt_directory(tmp_path, 16, "row-0")
    assert paths[0].read_bytes() == paths[1].read_bytes() != content


def test_segment_of_an_interrupted_execution_saves_no_tile_from_corruption(tmp_path):
    content, results = bytes(range(256)), []
    for name, staged in (("uninterrupted", b""), ("resumed", content[64:])):
        (directory := tmp_path / name).mkdir()
        (directory / "segment-3000.tiles").write_bytes(staged)
        (directory / "segment-3001.tiles").write_bytes(content)
        corrupt_directory(directory, 16, "row-0")
        results.append((directory / "segment-3001.tiles").read_bytes())
    assert results[0] == results[1] != content
    assert (directory / "segment-3000.tiles").read_bytes() == results[0][64:] != content[64:]


@pytest.mark.parametrize("save_count", [1, 100])
def test_corruption_of_parts_does_not_depend_on_the_saves_since_a_restart(tmp_path, save_count):
    with contextlib.closing(DirectoryDisk(tmp_path)) as disk:
        disk.open_directory()
        store = PartStore(disk)
        for _ in range(save_count):
            assert store.save_parts({"role": b"state"})
        corrupt_directory(tmp_path, 24, "row-0")
        assert PartStore(disk).load_parts() == {}


def test_corruption_that_a_resume_repeats_does_not_cancel_itself(tmp_path):
    (directory := tmp_path / "store").mkdir()
    (path := directory / "segment-1.tiles").write_bytes(bytes(range(256)))
    contents = []
    for _ in range(2):
        copy_or_restore_directory(directory, tmp_path / "backup")
        corrupt_directory(directory, 16, "row-0")
        contents.append(path.read_bytes())
    assert contents[0] == contents[1] != bytes(range(256))


@pytest.mark.parametrize("kind", ["corrupt_disk", "stale_disk"])
def test_scheduled_fault_leaves_only_durable_files(tmp_path, monkeypatch, kind):
    (directory := tmp_path / "satellites" / "0").mkdir(parents=True)
    (directory / "lost+found").mkdir()
    for segment in (1, 2):
        (directory / f"segment-{segment}.tiles").write_bytes(bytes(range(256)))
    synced = {}

    def record_sync(descriptor):
        path = f"/proc/self/fd/{descriptor}"
        synced[os.fstat(descriptor).st_ino] = read_contents(path)

    monkeypatch.setattr(os, "fsync", record_sync)
    if kind == "corrupt_disk":
        corrupt_directory(directory, 16, "row-0")
        paths = [directory]
    else:
        copy_directory(directory, old_copy := tmp_path / "faults" / "copy")
        replace_directory(directory, old_copy)
        paths = [directory, directory.parent]
    segments = list(directory.glob("*.tiles"))
    assert len(segments) == 2
    for path in paths + segments:
        assert synced.get(path.stat().st_ino) == read_contents(path), path


def read_contents(path):
    if os.path.isdir(path):
        return {entry.name: entry.inode() for entry in os.scandir(path)}
    with open(path, "rb") as file:
        return file.read()


@pytest.mark.parametrize("kind", ["corrupt_disk", "stale_disk", "wipe_disk"])
def test_disk_fault_applies_to_a_deleted_directory(tmp_path, kind):
    """Scheduled disk faults accept a satellite directory that was deleted during a stop."""
    job = mock.Mock(faults=[Fault(5.0, kind, (0,), False, 1.0)], list_intact_tiles=None)
    job.build_tile_store = lambda disk, satellite, record: TileStore(disk, satellite, 16, record)
    job.initial_ranges, job.dataset.spec.record_byte_count = [[(0, 4)]], 200
    job.build_fault_schedule = partial(FaultSchedule, job.faults)
    directory, path = RunDirectory(tmp_path), tmp_path / "history.jsonl"
    job.list_camera_faults.return_value = []
    host = Host(job, mock.Mock(), ClusterTopology(1, 1, 1, 0), directory, path, mock.Mock())
    with contextlib.closing(HistoryWriter(path)) as history:
        injector = Injector(host, mock.MagicMock(), history)
        for epoch, start_s in (1, 0.0), (2, 10.0):
            fields = 0, np.empty(0, CONTACT), {}, Progress(0, 0.0, 0, None, 0, 0), []
            injector.begin_attempt(BeginEpoch(Tag(1, epoch, 0), start_s, start_s + 10, *fields))
    kinds = [event.kind for event in read_events(path) if isinstance(event, DiskDamaged)]
    assert kinds == ["replaced", kind]
    assert directory.get_satellite_directory(0).is_dir()
