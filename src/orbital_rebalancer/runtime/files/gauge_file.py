"""The battery gauges of a host's satellites. They are hardware, so no disk fault changes them.

A slot also holds the satellite's newest account if its journal has not synced that. One sync then
makes a debit durable in both. And it lists the client states that the satellite has saved, so that
their loss shows.
"""

import os
import struct
import zlib
from collections.abc import Callable, Mapping
from functools import partial
from pathlib import Path
from typing import NamedTuple

from orbital_rebalancer.base.files import replace_file, sync_path
from orbital_rebalancer.base.sectors import read_descriptor, read_sectors
from orbital_rebalancer.records.store import Gauge
from orbital_rebalancer.storage.journal import MAX_ACCOUNT_COPY_BYTES, AccountCopy

GAUGE_FILE_NAME = "gauges"
SLOT_VERSION = 3
_SLOT = struct.Struct(f"<B6dQQI{MAX_ACCOUNT_COPY_BYTES}sIHx")
"""SLOT_VERSION, a Gauge, a start id, an AccountCopy, and the versions of the client states.

The copy's stop is relative to its synced_byte_count. The versions are the newest one plus 1, and
its distance from the previous one. 0 stands for none.
"""
_CRC_BYTES, _MAX_VERSION_DISTANCE = 4, 2**16 - 1
SLOT_BYTES = _SLOT.size + _CRC_BYTES
"""One disk sector. It ends with the CRC-32 of the rest, and is lost if that does not match."""
_NO_COPY = AccountCopy(0, 0, b"")


class StoredGauge(NamedTuple):
    gauge: Gauge
    start_id: int
    """HostStarted.start_id of the last start that opened it, or 0 before format version 8."""
    account_copy: AccountCopy | None = None
    """Its frame is padded with zeros."""
    state_versions: tuple[int, ...] = ()
    """See ClientStateLog."""


def _encode_slot(
    gauge: Gauge, start_id: int, account_copy: AccountCopy | None, versions: tuple[int, ...]
) -> bytes:
    synced_count, stop, frame = account_copy or _NO_COPY
    newest, distance = (versions[-1], versions[-1] - versions[0]) if versions else (-1, 0)
    fields = synced_count, stop - synced_count, frame, newest + 1
    data = _SLOT.pack(
        SLOT_VERSION, *gauge, start_id, *fields, distance * (distance <= _MAX_VERSION_DISTANCE)
    )
    return data + zlib.crc32(data).to_bytes(_CRC_BYTES, "little")


def write_gauges(directory: Path, gauges: Mapping[int, StoredGauge]) -> None:
    """Durably replace all gauges, by satellite. The first call must precede the log's Genesis."""
    with replace_file(directory / GAUGE_FILE_NAME) as path, path.open("wb") as file:
        for satellite, slot in gauges.items():
            file.seek(satellite * SLOT_BYTES)
            file.write(_encode_slot(*slot))
    sync_path(directory)


def _decode_slot(data: bytes) -> StoredGauge | None:
    if zlib.crc32(data[: _SLOT.size]).to_bytes(_CRC_BYTES, "little") != data[_SLOT.size :]:
        return None
    _, *values, start_id, synced_count, size, frame, stop_version, distance = _SLOT.unpack_from(
        data
    )
    account_copy = AccountCopy(synced_count, synced_count + size, frame) if size else None
    versions = sorted({stop_version - 1 - distance, stop_version - 1} - {-1})
    return StoredGauge(Gauge(*values), start_id, account_copy, tuple(versions))


def _read_bytes(descriptor: int, offset: int, byte_count: int) -> bytes:
    """Unreadable and absent bytes are zero."""
    data = bytearray(byte_count)
    read_sectors(partial(read_descriptor, descriptor), offset, memoryview(data))
    return bytes(data)


def read_stored_gauges(directory: Path) -> dict[int, StoredGauge]:
    """Return by satellite the gauges that this host has, without changing the file."""
    if not (path := directory / GAUGE_FILE_NAME).exists():
        return {}
    with path.open("rb") as file:
        data = _read_bytes(file.fileno(), 0, path.stat().st_size)
    offsets = range(0, len(data), SLOT_BYTES)
    slots = (_decode_slot(data[offset : offset + SLOT_BYTES]) for offset in offsets)
    return {satellite: slot for satellite, slot in enumerate(slots) if slot is not None}


def read_gauges(directory: Path) -> dict[int, Gauge]:
    """Like read_stored_gauges, without the start ids."""
    return {satellite: slot.gauge for satellite, slot in read_stored_gauges(directory).items()}


class GaugeFile:
    """One satellite's slot. record_damage is called if that is corrupt, or needed and absent."""

    def __init__(
        self,
        directory: Path,
        satellite: int,
        start_id: int,
        syncs: bool = True,
        record_damage: Callable[[], None] = lambda: None,
    ) -> None:
        self._descriptor = os.open(directory / GAUGE_FILE_NAME, os.O_RDWR | os.O_CREAT, 0o644)
        self._directory, self._offset = directory, satellite * SLOT_BYTES
        self._start_id, self._syncs = start_id, syncs
        self._synced_slot: bytes | None = None
        self._is_name_durable = False
        self._record_damage = record_damage
        self._slot = slot = _decode_slot(data := self._read_slot())
        """What was last written."""
        self.state_versions = slot.state_versions if slot else ()
        if slot is None and any(data):
            record_damage()
        elif slot and slot.start_id != start_id:
            # This start has verified the gauge. Its history may repeat a debit without a new write.
            self.write_gauge(slot.gauge, slot.account_copy)

    def _read_slot(self) -> bytes:
        return _read_bytes(self._descriptor, self._offset, SLOT_BYTES)

    def read_gauge(self) -> Gauge | None:
        """Return None if the host has lost the slot."""
        if (slot := _decode_slot(self._read_slot())) is None:
            self._record_damage()
        return slot.gauge if slot else None

    def read_account_copy(self) -> AccountCopy | None:
        slot = _decode_slot(self._read_slot())
        return slot.account_copy if slot else None

    def write_gauge(
        self, gauge: Gauge, account_copy: AccountCopy | None = None, defers_sync: bool = False
    ) -> None:
        """If syncs, return once both are durable, unless the caller defers_sync to a commit."""
        self._slot = StoredGauge(gauge, self._start_id, account_copy, self.state_versions)
        slot = _encode_slot(*self._slot)
        if slot == self._synced_slot and slot == self._read_slot():
            return
        os.pwrite(self._descriptor, slot, self._offset)
        self._synced_slot = None
        if defers_sync or not self._syncs:
            return
        os.fdatasync(self._descriptor)
        if not self._is_name_durable:
            sync_path(self._directory)
            self._is_name_durable = True
        self._synced_slot = slot

    def write_state_versions(self, versions: tuple[int, ...]) -> None:
        """The next debit syncs them. Until then, a power loss can only restore earlier ones."""
        self.state_versions = versions
        if self._slot is not None:
            self._slot = self._slot._replace(state_versions=versions)
            os.pwrite(self._descriptor, _encode_slot(*self._slot), self._offset)

    def close(self) -> None:
        os.close(self._descriptor)
