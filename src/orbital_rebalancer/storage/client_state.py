"""The tensors that an algorithm keeps on a satellite from one round to the next.

They form a log, which is read from its end. A record is a MessagePack list of (name, dtype, shape,
bytes), followed by a _TRAILER with the model version that the round started from. Versions increase
along the log. A round reads only the state of an earlier version, so one that is repeated, or that
committed no version, leaves no trace. A full log replaces the previous one.

Invariant: a state is durable before a report of its round reaches the leader or another host. If
the disk has lost it nevertheless, the round gets an older or an empty state, and the damage is
recorded.

A small record that extends the log is not synced there. It is copied to StateCopies, which one sync
makes durable for a whole host. A copy names its base, which is the log's last synced record, and
is valid only while the log has that record. It therefore replaces only what a power loss can cut.
"""

import contextlib
import struct
import zlib
from collections.abc import Callable, Iterator
from itertools import islice
from typing import NamedTuple, Protocol

import msgspec
import numpy as np

from orbital_rebalancer.records.store import CLIENT_STATE_PREFIX
from orbital_rebalancer.records.tensor_files import NamedTensors
from orbital_rebalancer.storage.disk import Disk

LOG_NAME = f"{CLIENT_STATE_PREFIX}1"
PREVIOUS_LOG_NAME = f"{CLIENT_STATE_PREFIX}0"
FULL_LOG_BYTES = 2**17
MAX_CACHED_BYTES = 2**14
MAX_COPY_BYTES = 2**14
COPY_SLOT_COUNT = 2
"""A repeated round reads the state before the newest one."""

_MAGIC = b"\xffstate\xff\n"
_TRAILER = struct.Struct("<QII8s")
"""The payload's length, the model version, the payload's CRC-32, and _MAGIC."""
_BASE = struct.Struct("<QQII")
"""Precedes the record in a copy. It has the fields of the base's _Record, without the name."""
_ENCODER = msgspec.msgpack.Encoder()
_decode = msgspec.msgpack.Decoder(list[tuple[str, str, tuple[int, ...], bytearray]]).decode


class _Record(NamedTuple):
    name: str
    stop: int
    """The offset after the trailer."""
    payload_byte_count: int
    model_version: int
    crc: int


class StateVersions(Protocol):
    """Lists the records that the log must have. It is stored outside the satellite's disk."""

    state_versions: tuple[int, ...]
    """Of up to the last two saved states, in ascending order."""

    def write_state_versions(self, versions: tuple[int, ...]) -> None:
        """Replace state_versions."""


class MemoryStateVersions:
    def __init__(self) -> None:
        self.state_versions: tuple[int, ...] = ()

    def write_state_versions(self, versions: tuple[int, ...]) -> None:
        self.state_versions = versions


class StateCopies(Protocol):
    """COPY_SLOT_COUNT slots for each of a host's satellites, outside their disks."""

    satellites: range
    file_name: str

    def read_slot(self, satellite: int, slot: int) -> bytes:
        """Return the content, which is empty if the slot is unused or corrupt."""

    def write_slot(self, satellite: int, slot: int, content: bytes) -> bool:
        """Replace the content without a sync. Return False after a short write."""

    def clear_slots(self, satellite: int) -> None:
        """Durably empty the slots of satellite, once the syncs of its log have completed."""

    def sync_slots(self) -> bool:
        """Make the slots of all satellites durable. Else sync their logs, and return False."""


def encode_record(model_version: int, state: NamedTensors) -> memoryview:
    record, rows = bytearray(), []
    for name, tensor in zip(state, map(np.ascontiguousarray, state.values()), strict=True):
        # Exporting a buffer costs more than copying a small array.
        data = tensor.tobytes() if tensor.nbytes <= MAX_CACHED_BYTES else tensor.data
        rows.append((name, tensor.dtype.str, tensor.shape, data))
    _ENCODER.encode_into(rows, record)
    record += _TRAILER.pack(len(record), model_version, zlib.crc32(record), _MAGIC)
    return memoryview(record)


def _read_bytes(disk: Disk, name: str, stop: int, byte_count: int) -> bytearray:
    data = bytearray(byte_count)
    disk.read_into(name, stop - byte_count, memoryview(data))
    return data


def _get_size(disk: Disk, name: str) -> int:
    try:
        return disk.get_size(name)
    except FileNotFoundError:
        return 0


def _iterate_records(disk: Disk) -> Iterator[_Record]:
    """Yield the records from the newest to the oldest, and skip the bytes of no record."""
    for name in LOG_NAME, PREVIOUS_LOG_NAME:
        stop = _get_size(disk, name)
        while stop >= _TRAILER.size:
            byte_count, version, crc, magic = _TRAILER.unpack(
                _read_bytes(disk, name, stop, _TRAILER.size)
            )
            if magic == _MAGIC and byte_count + _TRAILER.size <= stop:
                yield _Record(name, stop, byte_count, version, crc)
                stop -= byte_count + _TRAILER.size
            else:
                stop = disk.read_file(name).rfind(_MAGIC, 0, stop - 1) + len(_MAGIC)


def _find_record(disk: Disk, model_version: int) -> _Record | None:
    """Return the newer of the last two records that precede model_version.

    Older records do not count, since their presence depends on when a log became full.
    """
    for _, record in zip(range(2), _iterate_records(disk), strict=False):
        if record.model_version < model_version:
            return record
    return None


def _read_state(disk: Disk, record: _Record) -> NamedTensors | None:
    """Return None if the record is corrupt."""
    stop = record.stop - _TRAILER.size
    payload = _read_bytes(disk, record.name, stop, record.payload_byte_count)
    if not payload or zlib.crc32(payload) != record.crc:
        return None
    return {name: np.ndarray(shape, dtype, data) for name, dtype, shape, data in _decode(payload)}


def _parse_trailer(data: bytes | memoryview, stop: int) -> _Record:
    """Return the _Record of data, which ends at the offset stop of the current log."""
    return _Record(LOG_NAME, stop, *_TRAILER.unpack(data[-_TRAILER.size :])[:-1])


def _has_base(disk: Disk, base: _Record) -> bool:
    if _get_size(disk, LOG_NAME) < base.stop:
        return False
    trailer = bytes(_read_bytes(disk, LOG_NAME, base.stop, _TRAILER.size))
    return _parse_trailer(trailer, base.stop) == base


def _restore_records(disk: Disk, copies: list[bytes]) -> bool:
    """Append the valid copies to their base unless the log has them. Return whether any is valid.

    The log may have one later record, whose process died before it wrote the copy.
    """
    bases = {copy: _Record(LOG_NAME, *_BASE.unpack_from(copy)) for copy in copies if copy}
    if not (bases := {copy: base for copy, base in bases.items() if _has_base(disk, base)}):
        return False
    records = [copy[_BASE.size :] for copy in bases]
    stored = [
        _read_bytes(disk, record.name, record.stop, record.payload_byte_count + _TRAILER.size)
        for record in islice(_iterate_records(disk), COPY_SLOT_COUNT + 1)
        if record.payload_byte_count < MAX_COPY_BYTES
    ]
    if not all(record in stored for record in records):
        disk.truncate(LOG_NAME, max(base.stop for base in bases.values()))
        for record in sorted(records, key=lambda data: _parse_trailer(data, 0).model_version):
            disk.append(LOG_NAME, record)
    return True


class ClientStateLog:
    """Each state is read from the disk, so a restart finds the same one.

    If caches_state, a small state also stays in memory. That is for jobs without scheduled faults,
    whose results after a damaged disk need not be repeatable.
    record_damage receives the name of a file that lacks a state, or has a corrupt one.
    copies has the slots of satellite. Without it, each record is synced in the log.
    """

    def __init__(
        self,
        disk: Disk,
        record_damage: Callable[[str], None] = lambda name: None,
        caches_state: bool = False,
        versions: StateVersions | None = None,
        copies: StateCopies | None = None,
        satellite: int = 0,
    ) -> None:
        self._copies, self._satellite = copies, satellite
        self._base: _Record | None = None
        """The last record that this object has synced in the log."""
        self._copy_count = 0
        """The records that follow _base. It is also positive if an earlier process left copies."""
        self._is_recovered = False
        self._versions = versions or MemoryStateVersions()
        self._is_name_durable = False
        self._caches_state = caches_state
        self._cached_state: NamedTensors | None = None
        """The state of _newest."""
        self._disk, self._record_damage = disk, record_damage
        self._newest: _Record | None = None
        """The last appended record, until a load does not use it. It saves the search."""

    def load_state(self, model_version: int) -> NamedTensors:
        """Return the state for the round that starts from model_version."""
        newest = self._newest
        is_previous = newest is not None and newest.model_version < model_version
        if is_previous and self._cached_state is not None:
            return self._cached_state
        self._newest = None
        with contextlib.suppress(OSError):
            if newest and is_previous and (state := _read_state(self._disk, newest)) is not None:
                self._newest = newest
                return state
        record = state = None
        self._recover_copies()
        with contextlib.suppress(OSError):
            if record := _find_record(self._disk, model_version):
                state = _read_state(self._disk, record)
        expected_version = max(self._list_earlier_versions(model_version), default=-1)
        if (record.model_version if record else -1) < expected_version or (
            record and state is None
        ):
            self._record_damage(record.name if record else LOG_NAME)
        return state or {}

    def _recover_copies(self) -> None:
        if self._copies is None or self._is_recovered:
            return
        self._is_recovered, self._copy_count = True, 1  # After an error, any copy may be valid.
        with contextlib.suppress(OSError):
            slots = range(COPY_SLOT_COUNT)
            copies = [self._copies.read_slot(self._satellite, slot) for slot in slots]
            self._copy_count = int(_restore_records(self._disk, copies))

    def _list_earlier_versions(self, model_version: int) -> tuple[int, ...]:
        return tuple(key for key in self._versions.state_versions if key < model_version)

    def save_state(self, model_version: int, state: NamedTensors) -> None:
        """Store the state after the round from model_version, if the disk accepts it.

        It is durable after the next StateCopies.sync_slots, or at once if it has no copy.
        """
        newest, self._newest, record = self._newest, None, encode_record(model_version, state)
        earlier_versions = self._list_earlier_versions(model_version)
        if earlier_versions != self._versions.state_versions:  # _prepare_log drops the others.
            self._versions.write_state_versions(earlier_versions)
        with contextlib.suppress(OSError):
            if newest and newest.model_version < model_version and newest.stop < FULL_LOG_BYTES:
                size = newest.stop
            else:
                size = self._prepare_log(model_version)
            try:
                self._disk.append(LOG_NAME, record)
                if not (is_copied := self._write_copy(record)):
                    self._sync_log(is_new_file=size == 0)
                    self._clear_copies()
            except OSError:  # The record may be partial, or readable without being durable.
                if _get_size(self._disk, LOG_NAME) > size:
                    self._disk.truncate(LOG_NAME, size)
                raise
            self._newest = _parse_trailer(record, size + len(record))
            is_cached = self._caches_state and len(record) <= MAX_CACHED_BYTES
            self._cached_state = {key: state[key].copy() for key in state} if is_cached else None
            versions = (*earlier_versions[-1:], model_version)
            if is_copied:  # The next debit writes versions. Until then, the copy repairs a loss.
                self._versions.state_versions = versions
            else:
                self._base = self._newest
                self._versions.write_state_versions(versions)

    def _write_copy(self, record: memoryview) -> bool:
        """Return False if record must be synced in the log instead."""
        copies, base = self._copies, self._base
        if copies is None or base is None or _BASE.size + len(record) > MAX_COPY_BYTES:
            return False
        self._copy_count += 1
        slot, content = self._copy_count % COPY_SLOT_COUNT, _BASE.pack(*base[1:]) + record
        try:
            return copies.write_slot(self._satellite, slot, content)
        except OSError:
            return False

    def _clear_copies(self) -> None:
        """Call this after a sync of the log. The copies would otherwise undo its later changes."""
        if self._copies is not None and self._copy_count:
            self._copies.clear_slots(self._satellite)
        self._base, self._copy_count = None, 0

    def _sync_log(self, is_new_file: bool) -> None:
        """The previous process may have died before it synced the file's name."""
        self._is_name_durable &= not is_new_file
        self._disk.sync_file(LOG_NAME)
        if not self._is_name_durable:
            self._disk.sync_directory()
            self._is_name_durable = True

    def _prepare_log(self, model_version: int) -> int:
        """Drop the records from model_version on, and replace a full log. Return the log's size."""
        disk, self._base = self._disk, None
        self._recover_copies()
        try:
            previous = _find_record(disk, model_version)
        except OSError:  # a sector that fails for good would otherwise block every later save
            previous = None
        is_last = previous and previous[:2] == (LOG_NAME, _get_size(disk, LOG_NAME))
        if self._copy_count and not is_last:
            with contextlib.suppress(OSError):  # The disk reports the error itself.
                disk.sync_file(LOG_NAME)
            self._clear_copies()
        if previous is not None and previous.stop < disk.get_size(previous.name):
            disk.truncate(previous.name, previous.stop)
        if previous is None or previous.name != LOG_NAME:
            obsolete_names = {LOG_NAME} if previous else {LOG_NAME, PREVIOUS_LOG_NAME}
            for name in sorted(obsolete_names.intersection(disk.list_files())):
                disk.remove(name)
            return 0
        if previous.stop < FULL_LOG_BYTES:
            return previous.stop
        disk.sync_file(LOG_NAME)
        disk.rename(LOG_NAME, PREVIOUS_LOG_NAME)
        disk.sync_directory()
        self._copy_count = 0  # The new log lacks their base.
        return 0
