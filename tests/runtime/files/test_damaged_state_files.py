"""No inverted bit of a small state file is believed."""

import contextlib
from unittest.mock import Mock

import msgspec
import numpy as np
import pytest
from support.scheduling_worlds import build_profile

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.execution.fault_schedule import FaultCheckpoint
from orbital_rebalancer.prediction.calibration import read_profile
from orbital_rebalancer.records.arrays import CONTACT
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.records.store import Gauge
from orbital_rebalancer.runs.host_directory import write_profile
from orbital_rebalancer.runtime.faults.disk_injector import read_fault_checkpoint
from orbital_rebalancer.runtime.faults.state_files import write_durably
from orbital_rebalancer.runtime.files.contact_file import ContactFile
from orbital_rebalancer.runtime.files.gauge_file import (
    GAUGE_FILE_NAME,
    GaugeFile,
    StoredGauge,
    read_gauges,
    write_gauges,
)
from orbital_rebalancer.runtime.files.stale_release_file import StaleReleaseFile
from orbital_rebalancer.runtime.replication.position_file import (
    SeenEntry,
    read_position,
    write_position,
)
from orbital_rebalancer.scenario.schema import Scenario


@pytest.fixture
def directory(tmp_path):
    return RunDirectory(tmp_path)


def invert_each_bit(path, byte_count=None, step=1):
    """Yield once for each of the first bits of path, while it is inverted."""
    content = path.read_bytes()
    path.chmod(0o600)
    for bit in range(0, 8 * (byte_count or len(content)), step):
        damaged = bytearray(content)
        damaged[bit // 8] ^= 1 << bit % 8
        path.write_bytes(damaged)
        yield


def test_corrupt_gauge_is_lost_and_reported(tmp_path):
    gauges = {0: Gauge(18.0, 60.0, clock_s=18.0), 1: Gauge(17.0, 50.0)}
    write_gauges(tmp_path, {key: StoredGauge(gauge, 1) for key, gauge in gauges.items()})
    for _ in invert_each_bit(tmp_path / GAUGE_FILE_NAME, 512):
        assert read_gauges(tmp_path) == {1: gauges[1]}
        record_damage = Mock()
        with contextlib.closing(GaugeFile(tmp_path, 0, 2, record_damage=record_damage)) as file:
            record_damage.assert_called_once()
            assert file.read_gauge() is None


def test_corrupt_position_counts_as_absent(directory, capsys):
    write_position(directory, entry := SeenEntry(17, b"h" * 32))
    assert read_position(directory) == entry
    for _ in invert_each_bit(directory.position):
        assert read_position(directory) == SeenEntry()
        assert f"{directory.position} is damaged" in capsys.readouterr().err


def test_corrupt_profile_is_refused(directory):
    write_profile(directory, build_profile(Scenario()))
    expected = read_profile(directory)
    for _ in invert_each_bit(directory.profile, step=41):
        try:
            assert read_profile(directory) == expected
        except InputError as error:
            assert str(directory.profile) in str(error)


def test_corrupt_fault_checkpoint_is_refused(directory):
    directory.injector.mkdir()
    checkpoint = msgspec.structs.replace(FaultCheckpoint(), start_s=12.5)
    write_durably(directory.fault_checkpoint, checkpoint)
    assert read_fault_checkpoint(directory) == checkpoint
    for _ in invert_each_bit(directory.fault_checkpoint):
        with pytest.raises(InputError, match="checkpoint is damaged"):
            read_fault_checkpoint(directory)


def test_corrupt_stale_releases_count_as_absent(tmp_path):
    file = StaleReleaseFile(path := tmp_path / "stale-releases")
    file.add_causes(3, {"cause": [(10, 20)]})
    assert file.read_tiles() == {3: [(10, 20)]}
    for _ in invert_each_bit(path):
        assert file.read_tiles() == {}


def test_corrupt_contacts_are_cut_and_reported(directory):
    file, rows, events = ContactFile(directory), np.ones(5, CONTACT), []
    file.write_rows(0, rows[:2])
    file.write_rows(2, rows[2:])
    file.verify_rows(events.append)
    assert not events
    directory.contacts.write_bytes(rows.tobytes()[:-1] + b"\0")
    file.verify_rows(events.append)
    assert [event.name for event in events] == [directory.contacts.name]
    assert directory.contacts.read_bytes() == rows[:2].tobytes()
