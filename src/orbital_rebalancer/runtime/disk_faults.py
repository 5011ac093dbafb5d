"""Damage to a satellite's directory."""

import os
import shutil
import zlib
from pathlib import Path

import msgspec
import numpy as np

from orbital_rebalancer.base.arrays import ByteArray, IntArray
from orbital_rebalancer.records.store import FRAME_HEADER, JOURNAL_NAME, get_segment_name
from orbital_rebalancer.records.tiles import get_stored_checksums

CORRUPT_BYTE_COUNT = 8
"""Bytes that corrupt_disk inverts in each file."""


class _AccountDebits(msgspec.Struct):
    debits: dict[bytes, msgspec.Raw]


_ACCOUNT_DECODER = msgspec.msgpack.Decoder(_AccountDebits)


def copy_directory(directory: Path, destination: Path) -> None:
    """Copy directory as it is now. The initial segment never changes, so it is linked."""
    shutil.rmtree(destination, ignore_errors=True)
    destination.mkdir(parents=True)
    for path in directory.iterdir():
        try:
            copy_file = os.link if path.name == get_segment_name(0) else shutil.copyfile
            copy_file(path, destination / path.name)
        except FileNotFoundError:
            continue  # the running satellite has just deleted it


def replace_directory(directory: Path, old_copy: Path | None) -> None:
    """Replace directory with old_copy, or if that is None with an empty one."""
    shutil.rmtree(directory)
    if old_copy is None:
        directory.mkdir()
    else:
        old_copy.rename(directory)


def corrupt_directory(directory: Path, record_byte_count: int, fault_id: str) -> None:
    """Invert bytes of each file. The order in which tiles arrived does not affect which are hit."""
    for path in sorted(directory.iterdir()):
        data = np.fromfile(path, np.uint8)
        if path.name == JOURNAL_NAME:
            firsts, stops = _list_frames(data)
        else:
            records = data[: len(data) - len(data) % record_byte_count]
            checksums = get_stored_checksums(records.reshape(-1, record_byte_count))
            firsts = record_byte_count * checksums.argsort()
            stops = firsts + record_byte_count
        if len(firsts):
            rng = np.random.default_rng(zlib.crc32(f"{fault_id} {path.name}".encode()))
            indices = rng.integers(len(firsts), size=CORRUPT_BYTE_COUNT)
            data[rng.integers(firsts[indices], stops[indices])] ^= 0xFF
            path.unlink()  # never write through a hard link into the cache
            data.tofile(path)


def _list_frames(journal: ByteArray) -> tuple[IntArray, IntArray]:
    """Return the first and the stop offset of each frame, except the repeats after a rewind."""
    frames: dict[object, tuple[int, int]] = {}
    first = 0
    while (start := first + FRAME_HEADER.size) <= len(journal):
        stop = min(start + FRAME_HEADER.unpack_from(journal.data, first)[0], len(journal))
        frames.setdefault(_identify_record(journal[start:stop].tobytes()), (first, stop))
        first = stop
    firsts, stops = np.array(list(frames.values()), np.int64).reshape(-1, 2).T
    return firsts, stops


def _identify_record(payload: bytes) -> object:
    """An Account that a later term saves again has other bytes, but the same plan ids."""
    try:
        return tuple(_ACCOUNT_DECODER.decode(payload).debits)
    except (msgspec.DecodeError, UnicodeDecodeError):
        return payload
