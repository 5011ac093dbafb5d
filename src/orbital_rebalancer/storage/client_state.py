"""The tensors that an algorithm keeps on a satellite from one round to the next.

They form a log, which is read from its end. A record is a MessagePack list of (name, dtype, shape,
bytes), followed by a _TRAILER with the model version that the round started from. Versions increase
along the log. A round reads only the state of an earlier version, so one that is repeated, or that
committed no version, leaves no trace. A full log replaces the previous one.

Invariant: a state is durable before its round's update leaves the satellite. If the disk has lost
it nevertheless, the round gets an older or an empty state, and the damage is recorded.
"""

import contextlib
import struct
import zlib
from collections.abc import Callable, Iterator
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

_MAGIC = b"\xffstate\xff\n"
_TRAILER = struct.Struct("<QII8s")
"""The payload's length, the model version, the payload's CRC-32, and _MAGIC."""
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


class ClientStateLog:
    """Each state is read from the disk, so a restart finds the same one.

    If caches_state, a small state also stays in memory. That is for jobs without scheduled faults,
    whose results after a damaged disk need not be repeatable.
    record_damage receives the name of a file that lacks a state, or has a corrupt one.
    """

    def __init__(
        self,
        disk: Disk,
        record_damage: Callable[[str], None] = lambda name: None,
        caches_state: bool = False,
        versions: StateVersions | None = None,
    ) -> None:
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
        with contextlib.suppress(OSError):
            if record := _find_record(self._disk, model_version):
                state = _read_state(self._disk, record)
        expected_version = max(self._list_earlier_versions(model_version), default=-1)
        if (record.model_version if record else -1) < expected_version or (
            record and state is None
        ):
            self._record_damage(record.name if record else LOG_NAME)
        return state or {}

    def _list_earlier_versions(self, model_version: int) -> tuple[int, ...]:
        return tuple(key for key in self._versions.state_versions if key < model_version)

    def save_state(self, model_version: int, state: NamedTensors) -> None:
        """Durably store the state after the round from model_version, if the disk accepts it."""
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
                self._sync_log(is_new_file=size == 0)
            except OSError:  # The record may be partial, or readable without being durable.
                if _get_size(self._disk, LOG_NAME) > size:
                    self._disk.truncate(LOG_NAME, size)
                raise
            trailer = _TRAILER.unpack(record[-_TRAILER.size :])
            self._newest = _Record(LOG_NAME, size + len(record), *trailer[:-1])
            is_cached = self._caches_state and len(record) <= MAX_CACHED_BYTES
            self._cached_state = {key: state[key].copy() for key in state} if is_cached else None
            self._versions.write_state_versions((*earlier_versions[-1:], model_version))

    def _sync_log(self, is_new_file: bool) -> None:
        """The previous process may have died before it synced the file's name."""
        self._is_name_durable &= not is_new_file
        self._disk.sync_file(LOG_NAME)
        if not self._is_name_durable:
            self._disk.sync_directory()
            self._is_name_durable = True

    def _prepare_log(self, model_version: int) -> int:
        """Drop the records from model_version on, and replace a full log. Return the log's size."""
        disk = self._disk
        try:
            previous = _find_record(disk, model_version)
        except OSError:  # a sector that fails for good would otherwise block every later save
            previous = None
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
        return 0
