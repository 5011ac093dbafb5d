"""The battery gauges of a host's satellites. They are hardware, so no disk fault changes them."""

import os
import struct
from collections.abc import Mapping
from pathlib import Path

from orbital_rebalancer.base.files import replace_file, sync_path
from orbital_rebalancer.records.store import Gauge

GAUGE_FILE_NAME = "gauges"
_SLOT = struct.Struct("<?6d15x")
"""Whether the slot was written, and a Gauge. No slot crosses a disk sector."""


def initialize_gauges(directory: Path, gauges: Mapping[int, Gauge]) -> None:
    """Durably replace all gauges, by satellite. The first call must precede the log's Genesis."""
    with replace_file(directory / GAUGE_FILE_NAME) as path, path.open("wb") as file:
        for satellite, gauge in gauges.items():
            file.seek(satellite * _SLOT.size)
            file.write(_SLOT.pack(True, *gauge))
    sync_path(directory)


def _decode_slot(data: bytes) -> Gauge | None:
    is_written, *values = _SLOT.unpack(data.ljust(_SLOT.size, b"\0"))
    return Gauge(*values) if is_written else None


def read_gauges(directory: Path, satellite_count: int) -> dict[int, Gauge]:
    """Return by satellite the gauges that this host has, without changing the file."""
    path = directory / GAUGE_FILE_NAME
    data = path.read_bytes() if path.exists() else b""
    offsets = range(0, satellite_count * _SLOT.size, _SLOT.size)
    gauges = (_decode_slot(data[offset : offset + _SLOT.size]) for offset in offsets)
    return {satellite: gauge for satellite, gauge in enumerate(gauges) if gauge is not None}


class GaugeFile:
    def __init__(self, directory: Path, satellite: int) -> None:
        self._descriptor = os.open(directory / GAUGE_FILE_NAME, os.O_RDWR | os.O_CREAT, 0o644)
        self._directory, self._offset = directory, satellite * _SLOT.size
        self._synced_gauge: Gauge | None = None

    def read_gauge(self) -> Gauge | None:
        """Return None if the host has lost the slot."""
        return _decode_slot(os.pread(self._descriptor, _SLOT.size, self._offset))

    def write_gauge(self, gauge: Gauge) -> None:
        """Return once gauge is durable, so that no power loss undoes a debit after its action."""
        if gauge == self._synced_gauge == self.read_gauge():
            return
        os.pwrite(self._descriptor, _SLOT.pack(True, *gauge), self._offset)
        os.fdatasync(self._descriptor)
        if self._synced_gauge is None:
            sync_path(self._directory)
        self._synced_gauge = gauge
