"""The tensors that an algorithm keeps on a satellite from one round to the next.

They form a log, which is read from its end. A record is a MessagePack list of (name, dtype, shape,
bytes), followed by a _TRAILER with the model version that the round started from. Versions increase
along the log. A round reads only the state of an earlier version, so one that is repeated, or that
committed no version, leaves no trace. A lost or damaged state is empty.

A full log is synced, and replaces the previous one. A power loss can undo the records since.
"""

import contextlib
import struct
import zlib
from collections.abc import Callable, Iterator
from typing import NamedTuple

import msgspec
import numpy as np

from orbital_rebalancer.records.store import CLIENT_STATE_PREFIX
from orbital_rebalancer.records.tensor_files import NamedTensors
from orbital_rebalancer.storage.disk import Disk

LOG_NAME = f"{CLIENT_STATE_PREFIX}1"
PREVIOUS_LOG_NAME = f"{CLIENT_STATE_PREFIX}0"
FULL_LOG_BYTES = 2**17

_MAGIC = b"\xffstate\xff\n"
_TRAILER = struct.Struct("<QII8s")
"""The payload's length, the model version, the payload's CRC-32, and _MAGIC."""
_ENCODER = msgspec.msgpack.Encoder()
_DECODER = msgspec.msgpack.Decoder(list[tuple[str, str, tuple[int, ...], bytearray]])


class _Record(NamedTuple):
    name: str
    stop: int
    """The offset after the trailer."""
    payload_byte_count: int
    model_version: int
    crc: int


def encode_record(model_version: int, state: NamedTensors) -> memoryview:
    tensors = zip(state, map(np.ascontiguousarray, state.values()), strict=True)
    record = bytearray()
    _ENCODER.encode_into(
        [(name, tensor.dtype.str, tensor.shape, tensor.data) for name, tensor in tensors], record
    )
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


def _iterate_records(disk: Disk, record_damage: Callable[[str], None]) -> Iterator[_Record]:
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
                record_damage(name)
                stop = disk.read_file(name).rfind(_MAGIC, 0, stop - 1) + len(_MAGIC)


def _find_record(
    disk: Disk, model_version: int, record_damage: Callable[[str], None]
) -> _Record | None:
    """Return the newer of the last two records that precede model_version.

    Older records do not count, since their presence depends on when a log became full.
    """
    for _, record in zip(range(2), _iterate_records(disk, record_damage), strict=False):
        if record.model_version < model_version:
            return record
    return None


def load_client_state(
    disk: Disk, model_version: int, record_damage: Callable[[str], None] = lambda name: None
) -> NamedTensors:
    """Return the state for the round that starts from model_version.

    record_damage receives the name of a file that is corrupt.
    """
    with contextlib.suppress(OSError):
        if record := _find_record(disk, model_version, record_damage):
            stop = record.stop - _TRAILER.size
            payload = _read_bytes(disk, record.name, stop, record.payload_byte_count)
            if payload and zlib.crc32(payload) == record.crc:
                return {
                    name: np.ndarray(shape, dtype, data)
                    for name, dtype, shape, data in _DECODER.decode(payload)
                }
            record_damage(record.name)
    return {}


def save_client_state(disk: Disk, model_version: int, state: NamedTensors) -> None:
    """Store the state after the round that started from model_version, if the disk accepts it."""
    with contextlib.suppress(OSError):
        try:
            previous = _find_record(disk, model_version, lambda name: None)
        except OSError:  # a sector that fails for good would otherwise block every later save
            previous = None
        if previous is None or previous.name != LOG_NAME:
            obsolete_names = {LOG_NAME} if previous else {LOG_NAME, PREVIOUS_LOG_NAME}
            for name in sorted(obsolete_names.intersection(disk.list_files())):
                disk.remove(name)
        if previous is not None and previous.stop < disk.get_size(previous.name):
            disk.truncate(previous.name, previous.stop)
        if previous is not None and previous.name == LOG_NAME and previous.stop >= FULL_LOG_BYTES:
            disk.sync_file(LOG_NAME)
            disk.rename(LOG_NAME, PREVIOUS_LOG_NAME)
            disk.sync_directory()
        _append_record(disk, encode_record(model_version, state))


def _append_record(disk: Disk, record: memoryview) -> None:
    size = _get_size(disk, LOG_NAME)
    try:
        disk.append(LOG_NAME, record)
    except OSError:  # the next load would report the partial record as damage
        if _get_size(disk, LOG_NAME) > size:
            disk.truncate(LOG_NAME, size)
