"""Client states that are durable only as copies in their host's file."""

import contextlib
import errno
import itertools
import os
from random import Random
from unittest.mock import Mock

import numpy as np
import pytest

from orbital_rebalancer.base.sectors import SECTOR_BYTES
from orbital_rebalancer.runtime.files.state_copy_file import STATE_COPY_FILE_NAME, StateCopyFile
from orbital_rebalancer.simulation.memory_disk import MemoryDisk
from orbital_rebalancer.storage.client_state import (
    LOG_NAME,
    MAX_COPY_BYTES,
    ClientStateLog,
    MemoryStateVersions,
)

SATELLITES = range(5, 8)


class AtomicRenameDisk(MemoryDisk):
    """A power loss of MemoryDisk can undo half of a rename, which loses the file."""

    def rename(self, name, new_name):
        try:
            super().rename(name, new_name)
        finally:
            self._synced_names = dict(self._files)


class Satellite:
    """One of SATELLITES. A power loss keeps any subset of the unsynced sectors of the copies."""

    def __init__(self, directory, monkeypatch, seed=0, **disk_options):
        self.rng, self.path = Random(seed), directory / STATE_COPY_FILE_NAME
        self.disk, self.damaged_names = AtomicRenameDisk(self.rng, **disk_options), []
        self.versions, self.synced_copies = MemoryStateVersions(), b""
        self.copies = StateCopyFile(directory, SATELLITES)
        monkeypatch.setattr(os, "fdatasync", self.record_sync)
        monkeypatch.setattr(os, "fsync", lambda descriptor: None)
        self.restart()

    def record_sync(self, descriptor):
        self.synced_copies = self.path.read_bytes()

    def restart(self):
        self.copies.close()
        self.disk.open_directory()
        self.log = ClientStateLog(
            self.disk, self.damaged_names.append, True, self.versions, self.copies, SATELLITES[1]
        )

    def lose_power(self):
        data = bytearray(self.path.read_bytes())
        synced = self.synced_copies.ljust(len(data), b"\0")
        for start in range(0, len(data), SECTOR_BYTES):
            if self.rng.random() < 0.5:
                data[start : start + SECTOR_BYTES] = synced[start : start + SECTOR_BYTES]
        self.path.write_bytes(data)
        self.synced_copies = bytes(data)
        self.disk.lose_power()
        self.restart()

    def save_value(self, model_version, value, byte_count=3000):
        self.log.save_state(model_version, {"table": np.full(byte_count // 8, value)})

    def load_value(self, model_version):
        state = self.log.load_state(model_version)
        return np.unique(state["table"]).item() if state else None


@pytest.fixture
def satellite(tmp_path, monkeypatch):
    satellite = Satellite(tmp_path, monkeypatch)
    for version in range(6):
        satellite.load_value(version)
        satellite.save_value(version, version)
        satellite.copies.sync_slots()
    yield satellite
    satellite.copies.close()


def test_only_the_first_state_is_synced_in_the_log(satellite):
    synced_bytes = satellite.disk.get_synced_bytes(LOG_NAME)
    assert 6 * len(synced_bytes) == satellite.disk.get_size(LOG_NAME)
    satellite.disk.cut_file(LOG_NAME, len(synced_bytes))
    satellite.restart()
    assert [satellite.load_value(5), satellite.load_value(6)] == [4, 5]
    assert not satellite.damaged_names


def test_copies_do_not_replace_a_lost_log(satellite):
    satellite.disk.replace_files({})
    satellite.restart()
    assert satellite.load_value(6) is None
    assert satellite.damaged_names == [LOG_NAME]


def test_loss_of_the_copies_and_the_unsynced_states_is_reported(satellite):
    satellite.disk.cut_file(LOG_NAME, len(satellite.disk.get_synced_bytes(LOG_NAME)))
    satellite.path.unlink()
    satellite.restart()
    assert satellite.load_value(6) == 0
    assert satellite.damaged_names == [LOG_NAME]


def test_state_is_synced_in_the_log_if_its_copy_fails(satellite, monkeypatch):
    monkeypatch.setattr(os, "pwrite", lambda descriptor, data, offset: 0)
    satellite.save_value(6, 6)
    assert satellite.disk.get_synced_bytes(LOG_NAME) == satellite.disk.read_file(LOG_NAME)


def test_slots_do_not_overlap(tmp_path):
    keys = list(itertools.product(SATELLITES, range(2)))
    contents = [Random(index).randbytes(MAX_COPY_BYTES - index) for index in range(len(keys))]
    with contextlib.closing(StateCopyFile(tmp_path, SATELLITES)) as copies:
        assert all(copies.write_slot(*key, data) for key, data in zip(keys, contents, strict=True))
        assert [copies.read_slot(*key) for key in keys] == contents


@pytest.mark.parametrize("seed", range(20))
def test_reported_state_survives_a_power_loss_or_kill_at_any_point(tmp_path, monkeypatch, seed):
    """Rounds repeat with other states, logs become full, and some states are too large to copy."""

    def interrupt_operation():
        if rng.random() < 0.03:
            raise KeyboardInterrupt

    rng, version, previous = Random(seed), 0, None
    satellite = Satellite(tmp_path, monkeypatch, seed, on_operation=interrupt_operation)
    for value in range(150):
        try:
            assert satellite.load_value(version) == previous
            byte_count = rng.choices([8, 3000, 15000, MAX_COPY_BYTES], [4, 8, 8, 1])[0]
            satellite.save_value(version, value, byte_count)
            interrupt_operation()
            satellite.copies.sync_slots()
            if rng.random() < 0.9:  # Otherwise the round is not committed.
                version, previous = version + 1, value
            interrupt_operation()
        except KeyboardInterrupt:
            rng.choice([satellite.restart, satellite.lose_power, satellite.lose_power])()
    satellite.copies.close()
    assert not satellite.damaged_names


def test_logs_are_synced_if_the_sync_of_the_copies_fails(tmp_path, monkeypatch):
    """The last satellite has saved no state."""
    paths = [tmp_path / "satellites" / str(index) / LOG_NAME for index in SATELLITES[:-1]]
    for path in paths:
        path.parent.mkdir(parents=True)
        path.touch()
    synced_inodes = []
    monkeypatch.setattr(os, "fdatasync", Mock(side_effect=OSError(errno.EIO, "I/O error")))
    monkeypatch.setattr(os, "fsync", lambda key: synced_inodes.append(os.fstat(key).st_ino))
    with contextlib.closing(StateCopyFile(tmp_path, SATELLITES)) as copies:
        assert copies.write_slot(SATELLITES[0], 0, b"state")
        assert not copies.sync_slots()
        with pytest.raises(OSError, match="I/O error"):
            copies.clear_slots(SATELLITES[0])
    assert synced_inodes == [path.stat().st_ino for path in paths]
