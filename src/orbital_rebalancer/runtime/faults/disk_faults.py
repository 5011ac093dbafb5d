"""Damage to a satellite's directory."""

import os
import shutil
import zlib
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from itertools import groupby
from pathlib import Path

import msgspec
import numpy as np

from orbital_rebalancer.base.arrays import ByteArray, Ranges
from orbital_rebalancer.base.files import replace_file, sync_path
from orbital_rebalancer.records.references import REFERENCE_BYTES
from orbital_rebalancer.records.store import (
    CLIENT_STATE_PREFIX,
    FRAME_HEADER,
    JOURNAL_NAME,
    PART_PREFIX,
    SEGMENTS_PER_EPOCH,
    find_frames,
    get_segment_name,
    is_store_file,
    list_segments,
)
from orbital_rebalancer.records.tiles import get_stored_checksums

CORRUPT_BYTE_COUNT = 8
"""Bytes that corrupt_disk inverts in each file other than the journal, parts and client state."""
CORRUPT_FRAME_COUNT = 2
"""Records of each type that it damages in the journal."""


class _RecordType(msgspec.Struct):
    type: str


class _AccountDebits(msgspec.Struct):
    debits: dict[bytes, msgspec.Raw]


_TYPE_DECODER = msgspec.msgpack.Decoder(_RecordType)
_ACCOUNT_DECODER = msgspec.msgpack.Decoder(_AccountDebits)


def _list_store_files(directory: Path) -> list[Path]:
    return sorted(path for path in directory.iterdir() if is_store_file(path.name))


def copy_directory(directory: Path, destination: Path) -> None:
    """Durably copy a store as it is now. The initial segment never changes, so it is linked."""
    temporary_directory = destination.with_name("partial-copy")
    shutil.rmtree(temporary_directory, ignore_errors=True)
    temporary_directory.mkdir(parents=True)
    for path in _list_store_files(directory):
        try:
            copy_file = os.link if path.name == get_segment_name(0) else shutil.copyfile
            copy_file(path, temporary_directory / path.name)
        except FileNotFoundError:
            continue  # the running satellite has just deleted it
        sync_path(temporary_directory / path.name)
    sync_path(temporary_directory)
    shutil.rmtree(destination, ignore_errors=True)
    temporary_directory.rename(destination)
    for path in destination.parents[:2]:  # the parent may be new too
        sync_path(path)


@contextmanager
def link_temporary_copy(directory: Path, destination: Path) -> Iterator[None]:
    """Fill destination with a copy of a store's journal, and hard links to its segments."""
    shutil.rmtree(destination, ignore_errors=True)
    destination.mkdir()
    segment_names = map(get_segment_name, list_segments(os.listdir(directory)))
    for name in (JOURNAL_NAME, *segment_names):
        with suppress(FileNotFoundError):  # The running satellite may delete a segment.
            copy_file = shutil.copyfile if name == JOURNAL_NAME else os.link
            copy_file(directory / name, destination / name)
    yield
    shutil.rmtree(destination)


def copy_or_restore_directory(directory: Path, backup: Path) -> None:
    """Copy directory to backup. If that exists, undo the changes to directory since."""
    copy_directory(*((backup, directory) if backup.exists() else (directory, backup)))


def remove_copy(copy: Path) -> None:
    """Durably remove a copy of a store, without ever leaving a part of it under its name."""
    removed_directory = copy.with_name("removed-copy")
    shutil.rmtree(removed_directory, ignore_errors=True)
    copy.rename(removed_directory)
    sync_path(copy.parent)
    shutil.rmtree(removed_directory)


def replace_directory(directory: Path, old_copy: Path | None) -> None:
    """Durably replace directory with old_copy, or if that is None with an empty one."""
    shutil.rmtree(directory, ignore_errors=not directory.exists())
    if old_copy is None:
        directory.mkdir()
    else:
        old_copy.rename(directory)
        sync_path(old_copy.parent)
    sync_path(directory.parent)


def corrupt_directory(
    directory: Path, record_byte_count: int, fault_id: str, has_references: bool = False
) -> None:
    """Invert bytes of each file. The order in which tiles arrived does not affect which are hit.

    If has_references, segment 0 holds those.
    """
    paths = _list_store_files(directory)
    repeats = _find_repeated_segments(directory, record_byte_count)
    damaged_records: dict[Path, dict[bytes, ByteArray]] = {}  # views, by their original bytes
    for path in sorted(paths, key=repeats.__contains__):
        data = np.fromfile(path, np.uint8)
        records = _split_records(data, record_byte_count)
        if path in repeats:
            for record in records:
                record[:] = damaged_records[repeats[path]][record.tobytes()]
        else:
            if path in repeats.values():
                damaged_records[path] = {record.tobytes(): record for record in records}
            holds_references = has_references and path.name == get_segment_name(0)
            row_byte_count = REFERENCE_BYTES if holds_references else record_byte_count
            _corrupt_file(path.name, data, row_byte_count, fault_id)
        with replace_file(path) as temporary_path:  # a copy of the store may be a hard link
            data.tofile(temporary_path)
    sync_path(directory)


def _split_records(segment: ByteArray, record_byte_count: int) -> ByteArray:
    return segment[: len(segment) - len(segment) % record_byte_count].reshape(-1, record_byte_count)


def _find_repeated_segments(directory: Path, record_byte_count: int) -> dict[Path, Path]:
    """Map each segment that a resume has written again in the same epoch to the later one.

    Both get the same damage, or else the first would save tiles that an uninterrupted run loses.
    """
    repeats = {}
    segments = list_segments(path.name for path in directory.iterdir())
    for epoch, group in groupby(reversed(segments), lambda segment: segment // SEGMENTS_PER_EPOCH):
        contents: dict[Path, set[bytes]] = {}
        for path in (directory / get_segment_name(segment) for segment in group if epoch):
            records = set(
                map(bytes, _split_records(np.fromfile(path, np.uint8), record_byte_count))
            )
            if later := next((key for key, other in contents.items() if records <= other), None):
                repeats[path] = later
            else:
                contents[path] = records
    return repeats


def _corrupt_file(name: str, data: ByteArray, record_byte_count: int, fault_id: str) -> None:
    if name.startswith((PART_PREFIX, CLIENT_STATE_PREFIX)):  # Their layout depends on restarts.
        data ^= 0xFF
        return
    is_journal = name == JOURNAL_NAME
    groups = _group_frames(data) if is_journal else [_list_tiles(data, record_byte_count)]
    for records in filter(None, groups):
        # A segment's number is no part of the seed, since it can differ after a resume.
        rng = np.random.default_rng(zlib.crc32(f"{fault_id} {len(records)}".encode()))
        indices = rng.integers(
            len(records), size=CORRUPT_FRAME_COUNT if is_journal else CORRUPT_BYTE_COUNT
        )
        firsts, stops = np.concatenate([records[index] for index in np.unique(indices)]).T
        data[rng.integers(firsts, stops)] ^= 0xFF


def _list_tiles(segment: ByteArray, record_byte_count: int) -> list[Ranges]:
    """Return the byte range of each tile, in the order of their checksums."""
    checksums = get_stored_checksums(_split_records(segment, record_byte_count))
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
