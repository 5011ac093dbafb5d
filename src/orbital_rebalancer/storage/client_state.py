"""The tensors that an algorithm keeps on a satellite from one round to the next.

A file is a CRC-32 (u32) and a safetensors payload, and is named after the model version that the
round started from. A round reads only the state of an earlier version, so one that is repeated,
or that committed no version, leaves no trace. A lost or damaged state is empty.
"""

import contextlib
import zlib
from collections.abc import Callable

from orbital_rebalancer.records.store import CLIENT_STATE_PREFIX
from orbital_rebalancer.records.tensor_files import NamedTensors, decode_tensors, encode_tensors
from orbital_rebalancer.storage.disk import Disk


def _list_state_files(disk: Disk, model_version: int) -> tuple[list[str], str | None]:
    """Return all state files, and the newest one from before model_version."""
    names = sorted(name for name in disk.list_files() if name.startswith(CLIENT_STATE_PREFIX))
    return names, max((name for name in names if name < _format_name(model_version)), default=None)


def _format_name(model_version: int) -> str:
    return f"{CLIENT_STATE_PREFIX}{model_version:09d}"


def _compute_crc(payload: bytes) -> bytes:
    return zlib.crc32(payload).to_bytes(4, "little")


def load_client_state(
    disk: Disk, model_version: int, record_damage: Callable[[str], None] = lambda name: None
) -> NamedTensors:
    """Return the state for the round that starts from model_version.

    record_damage receives the name of the file if that is corrupt.
    """
    with contextlib.suppress(OSError):
        if name := _list_state_files(disk, model_version)[1]:
            data = disk.read_file(name)
            if data[:4] == _compute_crc(payload := data[4:]) and payload:
                return decode_tensors(payload)
            record_damage(name)
    return {}


def save_client_state(disk: Disk, model_version: int, state: NamedTensors) -> None:
    """Store the state after the round that started from model_version, if the disk accepts it."""
    payload, name = encode_tensors(state), _format_name(model_version)
    with contextlib.suppress(OSError):
        names, previous_name = _list_state_files(disk, model_version)
        for obsolete_name in names:
            if obsolete_name != previous_name:
                disk.remove(obsolete_name)
        disk.append(name, _compute_crc(payload) + payload)
        disk.sync_file(name)
        disk.sync_directory()
