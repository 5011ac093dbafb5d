"""Detects a commit log that is older than the other files of its run (P2)."""

import contextlib
import os
import re
from pathlib import Path
from typing import NamedTuple

import msgspec

from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.records.store import FRAME_HEADER, JOURNAL_NAME, find_frames
from orbital_rebalancer.records.tensor_files import FILE_NAME_PATTERN

JOURNAL_TAIL_BYTES = (2**11, 2**16)
"""A satellite appends an Account for each plan, so the newest one is usually in the first tail."""


class LogPosition(NamedTuple):
    """How far a log extends. No field decreases when an entry is appended."""

    entry_count: int = 0
    model_version: int = 0
    epoch: int = 0


Evidence = dict[Path, LogPosition]
"""Per file of a run directory, a position that the log is known to have reached."""


class _RecordEpoch(msgspec.Struct):
    type: str
    epoch: int = 0


_EPOCH_DECODER = msgspec.msgpack.Decoder(_RecordEpoch)


def _read_account_epoch(journal_path: Path) -> int:
    """Return the epoch of the journal's last debit, or 0 if none is readable."""
    with contextlib.suppress(OSError, msgspec.DecodeError), journal_path.open("rb", 0) as file:
        size = os.fstat(file.fileno()).st_size
        for byte_count in JOURNAL_TAIL_BYTES:
            tail = os.pread(file.fileno(), byte_count, max(size - byte_count, 0))
            for first, stop in reversed(list(find_frames(tail))):
                payload = tail[first + FRAME_HEADER.size : stop]
                if (record := _EPOCH_DECODER.decode(payload)).type == "account":
                    return record.epoch
    return 0


def collect_file_evidence(directory: RunDirectory) -> Evidence:
    """Return what the stored models and the satellites' journals show."""
    evidence = {}
    for path in sorted(directory.models.glob("version-*"), reverse=True):
        if match := re.fullmatch(r"version-(\d+)\.safetensors", path.name):
            evidence[path] = LogPosition(model_version=int(match[1]))
    for path in sorted(directory.tensors.glob("*"), reverse=True):
        if match := FILE_NAME_PATTERN.fullmatch(path.name):  # stored before its version commits
            evidence[path] = LogPosition(model_version=int(match[1]) - 1)
    for path in sorted(directory.satellites.glob(f"*/{JOURNAL_NAME}")):
        evidence[path] = LogPosition(epoch=_read_account_epoch(path))
    return evidence


def describe_rollback(position: LogPosition, evidence: Evidence) -> str | None:
    """Name the first file that is ahead of a log at position, if there is one."""
    for path, minimum in evidence.items():
        for name, value, minimum_value in zip(LogPosition._fields, position, minimum, strict=True):
            if value < minimum_value:
                return f"the log ends at {name} = {value}, but {path} shows {minimum_value}"
    return None
