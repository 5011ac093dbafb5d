"""Scheduled disk faults accept a satellite directory that was deleted during a stop."""

import contextlib
from functools import partial
from unittest import mock

import numpy as np
import pytest

from orbital_rebalancer.execution.fault_schedule import FaultSchedule
from orbital_rebalancer.protocol.messages import Tag
from orbital_rebalancer.records.arrays import CONTACT
from orbital_rebalancer.records.history import DiskDamaged, read_events
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.runtime.control import BeginEpoch, Progress
from orbital_rebalancer.runtime.history_writer import HistoryWriter
from orbital_rebalancer.runtime.host import Host
from orbital_rebalancer.runtime.injector import Injector
from orbital_rebalancer.runtime.topology import ClusterTopology
from orbital_rebalancer.scenario.faults import Fault
from orbital_rebalancer.storage.tile_store import TileStore


@pytest.mark.parametrize("kind", ["corrupt_disk", "stale_disk", "wipe_disk"])
def test_disk_fault_applies_to_a_deleted_directory(tmp_path, kind):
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
