"""Verifies a commit log before a command appends to it or publishes its results (P2)."""

import contextlib
import os
import re
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import NamedTuple

import msgspec

from orbital_rebalancer.base.errors import InputError, ViolationError
from orbital_rebalancer.checker.run_files import open_log
from orbital_rebalancer.records.chain import ChainResolver, decode_entry
from orbital_rebalancer.records.log import Commit, Delivery, Genesis, Plan
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.records.store import FRAME_HEADER, JOURNAL_NAME, find_frames
from orbital_rebalancer.records.tensor_files import FILE_NAME_PATTERN
from orbital_rebalancer.runs.fault_history import find_last_appends

JOURNAL_TAIL_BYTES = 2**16
"""A satellite appends an Account for each plan, so the newest one is near the end."""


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


def _read_account_epoch(journal_path: Path) -> int:
    """Return the epoch of the journal's last debit, or 0 if none is readable."""
    epoch = 0
    with contextlib.suppress(OSError, msgspec.DecodeError), journal_path.open("rb") as file:
        file.seek(max(os.fstat(file.fileno()).st_size - JOURNAL_TAIL_BYTES, 0))
        tail = file.read()
        for first, stop in find_frames(tail):
            payload = tail[first + FRAME_HEADER.size : stop]
            if (record := msgspec.msgpack.decode(payload, type=_RecordEpoch)).type == "account":
                epoch = record.epoch
    return epoch


def collect_evidence(directory: RunDirectory) -> Evidence:
    """Call this before the log is read, since other hosts may be appending to it."""
    evidence = {}
    for path in sorted(directory.models.glob("version-*"), reverse=True):
        if match := re.fullmatch(r"version-(\d+)\.safetensors", path.name):
            evidence[path] = LogPosition(model_version=int(match[1]))
    for path in sorted(directory.tensors.glob("*"), reverse=True):
        if match := FILE_NAME_PATTERN.fullmatch(path.name):  # stored before its version commits
            evidence[path] = LogPosition(model_version=int(match[1]) - 1)
    for path in sorted(directory.satellites.glob(f"*/{JOURNAL_NAME}")):
        evidence[path] = LogPosition(epoch=_read_account_epoch(path))
    for path, appended in find_last_appends(directory).items():
        evidence[path] = LogPosition(entry_count=appended.entry_index + 1)
    return evidence


def _replay_payloads(payloads: Iterable[bytes], job_id: str) -> LogPosition:
    resolver, entry_count, model_version, epoch = ChainResolver(), 0, 0, 0
    for payload in payloads:
        try:
            entry = decode_entry(payload)
        except msgspec.DecodeError as error:
            raise build_violation(f"entry {entry_count} is malformed: {error}") from error
        if isinstance(entry.record, Plan):
            epoch = max(epoch, entry.record.epoch)
        head_hash = resolver.head_hash
        for record, digest in resolver.add_entry(entry):
            if isinstance(record, Genesis):
                _require_job_id(record, job_id)
            elif record.previous_hash != head_hash:
                raise build_violation(f"entry {entry_count} breaks the hash chain")
            head_hash = digest
            if isinstance(record, Commit) and record.model is not None:
                model_version = record.model.version
            elif isinstance(record, Delivery) and record.checkpoints:
                model_version = record.checkpoints[-1].model.version
        entry_count += 1
    return LogPosition(entry_count, model_version, epoch)


def _require_job_id(genesis: Genesis, job_id: str) -> None:
    if genesis.job_id != job_id:
        raise InputError(
            f"the commit log belongs to another job: its job {genesis.job_id} and this job "
            f"{job_id} have different settings, inputs or user modules."
        )


def build_violation(cause: str) -> ViolationError:
    return ViolationError(
        f"the commit log lost data, which violates model durability (P2): {cause}. Nothing was "
        "changed. Restore an intact and current copy of the log, or start a new run."
    )


def verify_log(payloads: Iterable[bytes], job_id: str, evidence: Evidence) -> None:
    """Raise InputError for another job's log, and ViolationError for a damaged or older one."""
    position = _replay_payloads(payloads, job_id)
    for path, minimum in evidence.items():
        for name, value, minimum_value in zip(LogPosition._fields, position, minimum, strict=True):
            if value < minimum_value:
                raise build_violation(
                    f"it ends at {name} = {value}, but {path} shows that it had reached "
                    f"{minimum_value}"
                )


def read_stored_payloads(directory: RunDirectory) -> Iterator[bytes]:
    """Yield the payloads of the SQLite log, if there is one, without changing its files."""

    def raise_violation(index: int) -> None:
        raise build_violation(f"entry {index} does not match its checksum")

    if directory.commit_log.exists():
        with open_log(directory, raise_violation) as (entries, _):
            yield from (payload for _, _, payload in entries)


def verify_finished_run(directory: RunDirectory, job_id: str) -> None:
    """Verify the log of a run whose summary is published again, unless the log was deleted."""
    if directory.commit_log.exists():
        evidence = collect_evidence(directory)
        verify_log(read_stored_payloads(directory), job_id, evidence)
