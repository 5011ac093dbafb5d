"""Reads the last Raft log position from a stopped member's write-ahead log.

No etcd API reports it: a member without a quorum serves no client, and the status call returns
the commit index, which is not synced and can be behind acknowledged entries.
"""

from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

import google_crc32c
from google.protobuf.empty_pb2 import Empty
from google.protobuf.message import DecodeError
from google.protobuf.unknown_fields import UnknownFieldSet

_ENTRY_RECORD, _STATE_RECORD, _CRC_RECORD, _SNAPSHOT_RECORD = 2, 3, 4, 5


class LogPosition(NamedTuple):
    """Ordered as Raft orders logs in an election. The default stands for no log."""

    term: int = 0
    entry_index: int = 0


def read_log_position(data_directory: Path) -> LogPosition:
    """Return the position of the last entry before any torn or corrupt record."""
    last_entry, commit_index, snapshots = LogPosition(), 0, []
    for record_type, data in _read_records(data_directory / "member" / "wal"):
        if record_type == _ENTRY_RECORD:  # raftpb.Entry; a later record overwrites a suffix.
            fields = _parse_fields(data)
            last_entry = LogPosition(fields[2], fields[3])
        elif record_type == _STATE_RECORD:  # raftpb.HardState
            commit_index = _parse_fields(data)[3]
        elif record_type == _SNAPSHOT_RECORD:  # walpb.PlannerInput
            fields = _parse_fields(data)
            snapshots.append(LogPosition(fields[2], fields[1]))
    # Like etcd, ignore a snapshot whose installation was interrupted.
    return max(
        [last_entry, *(snapshot for snapshot in snapshots if snapshot.entry_index <= commit_index)]
    )


def _read_records(wal_directory: Path) -> Iterator[tuple[int, bytes]]:
    """Yield the type and data of each walpb.Record while the rolling CRC-32C matches."""
    crc = None
    for path in sorted(wal_directory.glob("*.wal")):
        for frame in _split_frames(path.read_bytes()):
            try:
                fields = _parse_fields(frame)
            except DecodeError:
                return
            record_type, data = fields.get(1), fields.get(3, b"")
            if crc is None and record_type == _CRC_RECORD:
                crc = fields.get(2)
            if not (isinstance(crc, int) and isinstance(data, bytes) and record_type):
                return
            crc = google_crc32c.extend(crc, data)
            if crc != fields.get(2):
                return
            yield record_type, data


def _split_frames(content: bytes) -> Iterator[bytes]:
    """A frame's 64-bit header holds the length in its low 56 bits, and the padding above."""
    offset = 0
    while header := int.from_bytes(content[offset : offset + 8], "little"):
        length, padding = header & (2**56 - 1), (header >> 56) & 7
        yield content[offset + 8 : offset + 8 + length]
        offset += 8 + length + padding


def _parse_fields(message: bytes) -> dict[int, Any]:
    return {field.field_number: field.data for field in UnknownFieldSet(Empty.FromString(message))}
