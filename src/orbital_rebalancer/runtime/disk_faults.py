"""Damage to a satellite's directory."""

import os
import shutil
import zlib
from pathlib import Path

import msgspec
import numpy as np

from orbital_rebalancer.base.arrays import ByteArray, Ranges
from orbital_rebalancer.records.store import (
    FRAME_HEADER,
    JOURNAL_NAME,
    find_frames,
    get_segment_name,
)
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
        is_journal = path.name == JOURNAL_NAME
        records = _list_frames(data) if is_journal else _list_tiles(data, record_byte_count)
        if records:
            # A segment's number is no part of the seed, since it differs after a resume.
            rng = np.random.default_rng(zlib.crc32(f"{fault_id} {len(records)}".encode()))
            indices = rng.integers(len(records), size=CORRUPT_BYTE_COUNT)
            firsts, stops = np.concatenate([records[index] for index in indices]).T
            data[rng.integers(firsts, stops)] ^= 0xFF
            path.unlink()  # never write through a hard link into the cache
            data.tofile(path)


def _list_tiles(segment: ByteArray, record_byte_count: int) -> list[Ranges]:
    """Return the byte range of each tile, in the order of their checksums."""
    records = segment[: len(segment) - len(segment) % record_byte_count]
    checksums = get_stored_checksums(records.reshape(-1, record_byte_count))
    firsts = record_byte_count * checksums.argsort()
    return [[(first, first + record_byte_count)] for first in firsts.tolist()]


def _list_frames(journal: ByteArray) -> list[Ranges]:
    """Return the byte ranges of each record: its frame, and the repeats after a rewind."""
    frames: dict[object, Ranges] = {}
    data = journal.tobytes()
    for first, stop in find_frames(data):
        identity = _identify_record(data[first + FRAME_HEADER.size : stop])
        frames.setdefault(identity, []).append((first, stop))
    return list(frames.values())


def _identify_record(payload: bytes) -> object:
    """An Account that a later term saves again has other bytes, but the same plan ids."""
    try:
        return tuple(_ACCOUNT_DECODER.decode(payload).debits)
    except (msgspec.DecodeError, UnicodeDecodeError):
        return payload
