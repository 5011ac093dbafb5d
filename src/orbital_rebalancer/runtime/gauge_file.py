"""The battery gauges of a host's satellites. They are hardware, so no disk fault changes them."""

import os
import struct
from collections.abc import Mapping
from pathlib import Path
from typing import NamedTuple

from orbital_rebalancer.base.files import replace_file, sync_path
from orbital_rebalancer.records.store import Gauge

GAUGE_FILE_NAME = "gauges"
_SLOT = struct.Struct("<?6dQ7x")
"""Whether the slot was written, a Gauge and a start id. No slot crosses a disk sector."""


class StoredGauge(NamedTuple):
    gauge: Gauge
    start_id: int
    """HostStarted.start_id of the start that wrote the gauge, or 0 before format version 8."""


def write_gauges(directory: Path, gauges: Mapping[int, StoredGauge]) -> None:
    """Durably replace all gauges, by satellite. The first call must precede the log's Genesis."""
    with replace_file(directory / GAUGE_FILE_NAME) as path, path.open("wb") as file:
        for satellite, (gauge, start_id) in gauges.items():
            file.seek(satellite * _SLOT.size)
            file.write(_SLOT.pack(True, *gauge, start_id))
    sync_path(directory)


def _decode_slot(data: bytes) -> StoredGauge | None:
    is_written, *values, start_id = _SLOT.unpack(data.ljust(_SLOT.size, b"\0"))
    return StoredGauge(Gauge(*values), start_id) if is_written else None


def read_stored_gauges(directory: Path) -> dict[int, StoredGauge]:
    """Return by satellite the gauges that this host has, without changing the file."""
    path = directory / GAUGE_FILE_NAME
    data = path.read_bytes() if path.exists() else b""
    offsets = range(0, len(data), _SLOT.size)
    slots = (_decode_slot(data[offset : offset + _SLOT.size]) for offset in offsets)
    return {satellite: slot for satellite, slot in enumerate(slots) if slot is not None}


def read_gauges(directory: Path) -> dict[int, Gauge]:
    """Like read_stored_gauges, without the start ids."""
    return {satellite: slot.gauge for satellite, slot in read_stored_gauges(directory).items()}


class GaugeFile:
    def __init__(self, directory: Path, satellite: int, start_id: int, syncs: bool = True) -> None:
        self._descriptor = os.open(directory / GAUGE_FILE_NAME, os.O_RDWR | os.O_CREAT, 0o644)
        self._directory, self._offset = directory, satellite * _SLOT.size
        self._start_id, self._syncs = start_id, syncs
        self._synced_gauge: Gauge | None = None

    def read_gauge(self) -> Gauge | None:
        """Return None if the host has lost the slot."""
        slot = _decode_slot(os.pread(self._descriptor, _SLOT.size, self._offset))
        return slot.gauge if slot else None

    def write_gauge(self, gauge: Gauge) -> None:
        """If syncs, return once gauge is durable, so that no power loss undoes a debit."""
        if gauge == self._synced_gauge == self.read_gauge():
            return
        os.pwrite(self._descriptor, _SLOT.pack(True, *gauge, self._start_id), self._offset)
        if not self._syncs:
            return
        os.fdatasync(self._descriptor)
        if self._synced_gauge is None:
            sync_path(self._directory)
        self._synced_gauge = gauge

    def close(self) -> None:
        os.close(self._descriptor)
