"""The battery gauges of a host's satellites. They are hardware, so no disk fault changes them.

A slot also holds the satellite's newest account if its journal has not synced that. One sync then
makes a debit durable in both.
"""

import os
import struct
from collections.abc import Mapping
from pathlib import Path
from typing import NamedTuple

from orbital_rebalancer.base.files import replace_file, sync_path
from orbital_rebalancer.records.store import Gauge
from orbital_rebalancer.storage.journal import MAX_ACCOUNT_COPY_BYTES, AccountCopy

GAUGE_FILE_NAME = "gauges"
SLOT_VERSION = 2
_SLOT = struct.Struct(f"<B6dQ7x2Q{MAX_ACCOUNT_COPY_BYTES}s")
"""One disk sector: SLOT_VERSION if it was written, a Gauge, a start id and an AccountCopy."""
SLOT_BYTES = _SLOT.size
_NO_COPY = AccountCopy(0, 0, b"")


class StoredGauge(NamedTuple):
    gauge: Gauge
    start_id: int
    """HostStarted.start_id of the last start that opened it, or 0 before format version 8."""
    account_copy: AccountCopy | None = None
    """Its frame is padded with zeros."""


def _encode_slot(gauge: Gauge, start_id: int, account_copy: AccountCopy | None) -> bytes:
    return _SLOT.pack(SLOT_VERSION, *gauge, start_id, *(account_copy or _NO_COPY))


def write_gauges(directory: Path, gauges: Mapping[int, StoredGauge]) -> None:
    """Durably replace all gauges, by satellite. The first call must precede the log's Genesis."""
    with replace_file(directory / GAUGE_FILE_NAME) as path, path.open("wb") as file:
        for satellite, slot in gauges.items():
            file.seek(satellite * SLOT_BYTES)
            file.write(_encode_slot(*slot))
    sync_path(directory)


def _decode_slot(data: bytes) -> StoredGauge | None:
    version, *values, start_id, synced_count, stop, frame = _SLOT.unpack(
        data.ljust(SLOT_BYTES, b"\0")
    )
    account_copy = AccountCopy(synced_count, stop, frame) if stop else None
    return StoredGauge(Gauge(*values), start_id, account_copy) if version == SLOT_VERSION else None


def read_stored_gauges(directory: Path) -> dict[int, StoredGauge]:
    """Return by satellite the gauges that this host has, without changing the file."""
    path = directory / GAUGE_FILE_NAME
    data = path.read_bytes() if path.exists() else b""
    offsets = range(0, len(data), SLOT_BYTES)
    slots = (_decode_slot(data[offset : offset + SLOT_BYTES]) for offset in offsets)
    return {satellite: slot for satellite, slot in enumerate(slots) if slot is not None}


def read_gauges(directory: Path) -> dict[int, Gauge]:
    """Like read_stored_gauges, without the start ids."""
    return {satellite: slot.gauge for satellite, slot in read_stored_gauges(directory).items()}


class GaugeFile:
    def __init__(self, directory: Path, satellite: int, start_id: int, syncs: bool = True) -> None:
        self._descriptor = os.open(directory / GAUGE_FILE_NAME, os.O_RDWR | os.O_CREAT, 0o644)
        self._directory, self._offset = directory, satellite * SLOT_BYTES
        self._start_id, self._syncs = start_id, syncs
        self._synced_slot: bytes | None = None
        if (slot := _decode_slot(self._read_slot())) and slot.start_id != start_id:
            # This start has verified the gauge. Its history may repeat a debit without a new write.
            self.write_gauge(slot.gauge, slot.account_copy)

    def _read_slot(self) -> bytes:
        return os.pread(self._descriptor, SLOT_BYTES, self._offset)

    def read_gauge(self) -> Gauge | None:
        """Return None if the host has lost the slot."""
        slot = _decode_slot(self._read_slot())
        return slot.gauge if slot else None

    def read_account_copy(self) -> AccountCopy | None:
        slot = _decode_slot(self._read_slot())
        return slot.account_copy if slot else None

    def write_gauge(self, gauge: Gauge, account_copy: AccountCopy | None = None) -> None:
        """If syncs, return once both are durable, so that no power loss undoes a debit."""
        slot = _encode_slot(gauge, self._start_id, account_copy)
        if slot == self._synced_slot and slot == self._read_slot():
            return
        os.pwrite(self._descriptor, slot, self._offset)
        if not self._syncs:
            return
        os.fdatasync(self._descriptor)
        if self._synced_slot is None:
            sync_path(self._directory)
        self._synced_slot = slot

    def close(self) -> None:
        os.close(self._descriptor)
