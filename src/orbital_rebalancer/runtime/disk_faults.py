"""Damage to a satellite's directory."""

import os
import shutil
import zlib
from collections import defaultdict
from pathlib import Path

import msgspec
import numpy as np

from orbital_rebalancer.base.arrays import ByteArray, Ranges
from orbital_rebalancer.records.store import (
    FRAME_HEADER,
    JOURNAL_NAME,
    PART_PREFIX,
    find_frames,
    get_segment_name,
)
from orbital_rebalancer.records.tiles import get_stored_checksums

CORRUPT_BYTE_COUNT = 8
"""Bytes that corrupt_disk inverts in each file other than the journal and the parts."""
CORRUPT_FRAME_COUNT = 2
"""Records of each type that it damages in the journal."""


class _RecordType(msgspec.Struct):
    type: str


class _AccountDebits(msgspec.Struct):
    debits: dict[bytes, msgspec.Raw]


_TYPE_DECODER = msgspec.msgpack.Decoder(_RecordType)
_ACCOUNT_DECODER = msgspec.msgpack.Decoder(_AccountDebits)


def copy_directory(directory: Path, destination: Path) -> None:
    """Copy directory as it is now. The initial segment never changes, so it is linked."""
    temporary_directory = destination.with_name("partial-copy")
    for path in destination, temporary_directory:
        shutil.rmtree(path, ignore_errors=True)
    temporary_directory.mkdir(parents=True)
    for path in directory.iterdir():
        try:
            copy_file = os.link if path.name == get_segment_name(0) else shutil.copyfile
            copy_file(path, temporary_directory / path.name)
        except FileNotFoundError:
            continue  # the running satellite has just deleted it
    temporary_directory.rename(destination)


def copy_or_restore_directory(directory: Path, backup: Path) -> None:
    """Copy directory to backup. If that exists, undo the changes to directory since."""
    copy_directory(*((backup, directory) if backup.exists() else (directory, backup)))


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
        groups = _group_frames(data) if is_journal else [_list_tiles(data, record_byte_count)]
        if path.name.startswith(PART_PREFIX):  # which manifests share a file depends on restarts
            data ^= 0xFF
            groups = []
        for records in filter(None, groups):
            # A segment's number is no part of the seed, since it can differ after a resume.
            rng = np.random.default_rng(zlib.crc32(f"{fault_id} {len(records)}".encode()))
            indices = rng.integers(
                len(records), size=CORRUPT_FRAME_COUNT if is_journal else CORRUPT_BYTE_COUNT
            )
            firsts, stops = np.concatenate([records[index] for index in np.unique(indices)]).T
            data[rng.integers(firsts, stops)] ^= 0xFF
        path.unlink()  # never write through a hard link into the cache
        data.tofile(path)


def _list_tiles(segment: ByteArray, record_byte_count: int) -> list[Ranges]:
    """Return the byte range of each tile, in the order of their checksums."""
    records = segment[: len(segment) - len(segment) % record_byte_count]
    checksums = get_stored_checksums(records.reshape(-1, record_byte_count))
    firsts = record_byte_count * checksums.argsort()
    return [[(first, first + record_byte_count)] for first in firsts.tolist()]


def _group_frames(journal: ByteArray) -> list[list[Ranges]]:
    """Return, per record type, each record's byte ranges: its frame and any repeats.

    A resume repeats records and can add removals, which must not change the other types' damage.
    """
    groups: dict[str, dict[object, Ranges]] = defaultdict(lambda: defaultdict(list))
    data = journal.tobytes()
    for first, stop in find_frames(data):
        payload = data[first + FRAME_HEADER.size : stop]
        groups[_TYPE_DECODER.decode(payload).type][_identify_record(payload)].append((first, stop))
    return [list(frames.values()) for frames in groups.values()]


def _identify_record(payload: bytes) -> object:
    """An Account that a later term saves again has other bytes, but the same plan ids."""
    try:
        return tuple(_ACCOUNT_DECODER.decode(payload).debits)
    except (msgspec.DecodeError, UnicodeDecodeError):
        return payload
