"""Verifies a commit log before a command appends to it or publishes its results (P2)."""

from collections.abc import Iterable, Iterator
from typing import Self

import msgspec

from orbital_rebalancer.base.errors import InputError, ViolationError
from orbital_rebalancer.records.chain import ChainEntry, ChainResolver
from orbital_rebalancer.records.log import Commit, Delivery, Genesis, Plan
from orbital_rebalancer.records.log_fold import FoldState, LogFold
from orbital_rebalancer.records.rollback import (
    Evidence,
    LogPosition,
    collect_file_evidence,
    describe_rollback,
)
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.records.run_files import open_log
from orbital_rebalancer.results.fault_history import find_last_appends
from orbital_rebalancer.storage.commit_log import LogEntry


def collect_evidence(directory: RunDirectory) -> Evidence:
    """Call this before the log is read, since other hosts may be appending to it."""
    evidence = collect_file_evidence(directory)
    for path, appended in find_last_appends(directory).items():
        evidence[path] = LogPosition(entry_count=appended.entry_index + 1)
    return evidence


class VerifiedChain(LogFold):
    """Raises InputError for another job's log, and ViolationError for a damaged one."""

    def __init__(self, job_id: str) -> None:
        self._job_id, self._resolver, self._position = job_id, ChainResolver(), LogPosition()

    def import_state(self, state: FoldState) -> None:
        job_id = self._job_id
        super().import_state(state)
        _require_job_id(self._job_id, job_id)

    def add_payloads(self, payloads: Iterable[bytes]) -> Self:
        try:
            return super().add_payloads(payloads)
        except msgspec.DecodeError as error:
            index = self._position.entry_count
            raise build_violation(f"entry {index} is malformed: {error}") from error

    def add_entry(self, entry: ChainEntry, payload: bytes) -> None:
        entry_count, model_version, epoch = self._position
        if isinstance(entry.record, Plan):
            epoch = max(epoch, entry.record.epoch)
        head_hash = self._resolver.head_hash
        for record, digest in self._resolver.add_entry(entry):
            if isinstance(record, Genesis):
                _require_job_id(record.job_id, self._job_id)
            elif record.previous_hash != head_hash:
                raise build_violation(f"entry {entry_count} breaks the hash chain")
            head_hash = digest
            if isinstance(record, Commit) and record.model is not None:
                model_version = record.model.version
            elif isinstance(record, Delivery) and record.checkpoints:
                model_version = record.checkpoints[-1].model.version
        self._position = LogPosition(entry_count + 1, model_version, epoch)

    def require_evidence(self, evidence: Evidence) -> None:
        """Raise ViolationError if the log is older than a file of its run."""
        if cause := describe_rollback(self._position, evidence):
            if self._position.entry_count == 0:
                cause = f"the commit log is empty, although the job has begun: {cause}"
            raise build_violation(cause)


def _require_job_id(logged_id: str, job_id: str) -> None:
    if logged_id != job_id:
        raise InputError(
            f"the commit log belongs to another job: its job {logged_id} and this job "
            f"{job_id} have different settings, inputs or user modules."
        )


def build_violation(cause: str) -> ViolationError:
    return ViolationError(
        f"the commit log lost data, which violates model durability (P2): {cause}. Nothing was "
        "changed. Restore an intact and current copy of the log, or start a new run."
    )


def raise_entry_violation(index: int) -> None:
    raise build_violation(f"entry {index} does not match its checksum")


def verify_log(payloads: Iterable[bytes], job_id: str, evidence: Evidence) -> None:
    """Raise InputError for another job's log, and ViolationError for a damaged or older one."""
    VerifiedChain(job_id).add_payloads(payloads).require_evidence(evidence)


def read_stored_entries(directory: RunDirectory, first_index: int = 0) -> Iterator[LogEntry]:
    """Yield the entries of the SQLite log, if there is one, without changing its files."""
    if directory.commit_log.exists():
        with open_log(directory, raise_entry_violation, first_index=first_index) as (entries, _):
            yield from map(LogEntry._make, entries)


def read_stored_payloads(directory: RunDirectory) -> Iterator[bytes]:
    return (entry.payload for entry in read_stored_entries(directory))


def verify_finished_run(directory: RunDirectory, job_id: str) -> None:
    """Verify the log of a run whose summary is published again, unless the log was deleted."""
    if directory.commit_log.exists():
        evidence = collect_evidence(directory)
        verify_log(read_stored_payloads(directory), job_id, evidence)
