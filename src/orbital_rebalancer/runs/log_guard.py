"""Verifies a commit log before a command appends to it or publishes its results (P2)."""

from collections.abc import Iterable, Iterator

import msgspec

from orbital_rebalancer.base.errors import InputError, ViolationError
from orbital_rebalancer.checker.rollback import (
    Evidence,
    LogPosition,
    collect_file_evidence,
    describe_rollback,
)
from orbital_rebalancer.checker.run_files import open_log
from orbital_rebalancer.records.chain import ChainResolver, decode_entry
from orbital_rebalancer.records.log import Commit, Delivery, Genesis, Plan
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.runs.fault_history import find_last_appends


def collect_evidence(directory: RunDirectory) -> Evidence:
    """Call this before the log is read, since other hosts may be appending to it."""
    evidence = collect_file_evidence(directory)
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


def raise_entry_violation(index: int) -> None:
    raise build_violation(f"entry {index} does not match its checksum")


def verify_log(payloads: Iterable[bytes], job_id: str, evidence: Evidence) -> LogPosition:
    """Raise InputError for another job's log, and ViolationError for a damaged or older one."""
    position = _replay_payloads(payloads, job_id)
    if cause := describe_rollback(position, evidence):
        if position.entry_count == 0:
            cause = f"the commit log is empty, although the job has begun: {cause}"
        raise build_violation(cause)
    return position


def read_stored_payloads(directory: RunDirectory) -> Iterator[bytes]:
    """Yield the payloads of the SQLite log, if there is one, without changing its files."""
    if directory.commit_log.exists():
        with open_log(directory, raise_entry_violation) as (entries, _):
            yield from (payload for _, _, payload in entries)


def verify_finished_run(directory: RunDirectory, job_id: str) -> None:
    """Verify the log of a run whose summary is published again, unless the log was deleted."""
    if directory.commit_log.exists():
        evidence = collect_evidence(directory)
        verify_log(read_stored_payloads(directory), job_id, evidence)
