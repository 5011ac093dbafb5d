"""The client states and gauges of format versions 7 and 8 are converted without loss."""

import struct
import zlib

import numpy as np
import pytest

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.compat.conversion.client_states import convert_client_states
from orbital_rebalancer.compat.conversion.gauges import convert_gauges
from orbital_rebalancer.compat.conversion.unsynced_run import (
    BOOT_ID_PATH,
    MARKER_NAME,
    sync_marked_files,
)
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.records.store import Gauge
from orbital_rebalancer.records.tensor_files import encode_tensors
from orbital_rebalancer.runtime.files.gauge_file import (
    GAUGE_FILE_NAME,
    StoredGauge,
    read_gauges,
    read_stored_gauges,
)
from orbital_rebalancer.storage.client_state import LOG_NAME, ClientStateLog
from orbital_rebalancer.storage.disk import DirectoryDisk
from orbital_rebalancer.storage.journal import AccountCopy


def test_client_states_survive_a_repeated_conversion(tmp_path):
    directory = RunDirectory(tmp_path)
    (store := directory.get_satellite_directory(0)).mkdir(parents=True)
    for versions in (9, 10), (10,):  # The first conversion has left the second file.
        for version in versions:
            payload = encode_tensors({"variate": np.array([version])})
            crc = zlib.crc32(payload).to_bytes(4, "little")
            (store / f"client-state-{version:09d}").write_bytes(crc + payload)
        convert_client_states(directory)
    disk = DirectoryDisk(store)
    disk.open_directory()
    assert disk.list_files() == [LOG_NAME]
    log = ClientStateLog(disk)
    assert [log.load_state(key)["variate"].item() for key in (10, 11)] == [9, 10]
    disk.close()


def test_gauges_survive_a_repeated_conversion(tmp_path):
    gauges = {satellite: Gauge(satellite, 2.0, 3.0, 4.0, 5.0, 6.0) for satellite in (1, 8, 9)}
    slots = (
        struct.pack("<?6d15x", True, *gauges[key]) if key in gauges else bytes(64)
        for key in range(10)
    )
    (tmp_path / GAUGE_FILE_NAME).write_bytes(b"".join(slots))
    for _ in range(2):
        convert_gauges(RunDirectory(tmp_path))
        assert read_gauges(tmp_path) == gauges


def test_gauges_of_format_8_keep_their_starts_and_accounts(tmp_path):
    gauge, copy = Gauge(1.0, 2.0, 3.0, 4.0, 5.0, 6.0), AccountCopy(50, 482, b"a" * 432)
    slot = struct.pack("<B6dQ7x2Q432s", 2, *gauge, 77, *copy)
    (tmp_path / GAUGE_FILE_NAME).write_bytes(bytes(512) + slot)
    for _ in range(2):
        convert_gauges(RunDirectory(tmp_path))
        assert read_stored_gauges(tmp_path) == {1: StoredGauge(gauge, 77, copy)}


def test_unsynced_run_of_format_8_continues_only_in_its_own_boot(tmp_path):
    (marker := tmp_path / MARKER_NAME).write_text("another boot")
    with pytest.raises(InputError, match="the machine has restarted"):
        sync_marked_files(RunDirectory(tmp_path))
    marker.write_bytes(BOOT_ID_PATH.read_bytes())
    sync_marked_files(RunDirectory(tmp_path))
    assert not marker.exists()
