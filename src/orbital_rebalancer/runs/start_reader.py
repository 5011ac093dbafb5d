"""Reads the arguments of decide_start from a run directory and from its log."""

import contextlib
from collections.abc import Iterator
from typing import TYPE_CHECKING

import msgspec
from msgspec.structs import replace

from orbital_rebalancer.base.errors import InfeasibleError, InputError
from orbital_rebalancer.jobs.fingerprint import hash_value
from orbital_rebalancer.jobs.identity import RunIdentity
from orbital_rebalancer.jobs.location import find_location
from orbital_rebalancer.jobs.outputs import read_json
from orbital_rebalancer.protocol.start.decision import decide_start
from orbital_rebalancer.protocol.start.state import Command, Exit, LogState, Position
from orbital_rebalancer.records import run_files
from orbital_rebalancer.records.log import Genesis, decode_log_record, get_stopping_limits
from orbital_rebalancer.records.log_head import LogHead, hash_payload
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.records.store import JOURNAL_NAME
from orbital_rebalancer.records.tensor_files import FILE_NAME_PATTERN, is_intact
from orbital_rebalancer.results.log_guard import build_violation, raise_entry_violation
from orbital_rebalancer.results.log_reader import LoggedVersion, LogReader
from orbital_rebalancer.results.log_summary import summarize_log
from orbital_rebalancer.runs.ground_files import has_outdated_ground_inventory
from orbital_rebalancer.runs.leader_files import answer_file_query
from orbital_rebalancer.runs.reopening import has_presence_query
from orbital_rebalancer.runs.stopped_log import SNAPSHOT_TIMEOUT_S, StoppedLog
from orbital_rebalancer.runtime.hosts.election import is_reopening
from orbital_rebalancer.runtime.hosts.enrollment import grant_enrollments, request_enrollment
from orbital_rebalancer.runtime.hosts.topology import Deployment
from orbital_rebalancer.runtime.replication.position_file import (
    SeenEntry,
    read_position,
    write_position,
)
from orbital_rebalancer.scenario.stored import read_stored_scenario
from orbital_rebalancer.storage.commit_log import LogCorruptError, read_log_head
from orbital_rebalancer.storage.tensor_store import TensorStore

if TYPE_CHECKING:
    from orbital_rebalancer.storage.etcd_log import EtcdLog


def compute_launch_id(log: StoppedLog, job_id: str) -> str:
    """Return what the launchers of one new run have in common."""
    return hash_value([job_id, log.deployment.hosts or str(log.directory.root)])


class StartReader:
    """Reads the state again for each decision of one command."""

    def __init__(self, has_damaged_stores: bool = False) -> None:
        """has_damaged_stores tells whether `check` misses tiles in the finished run."""
        self._has_damaged_stores = has_damaged_stores
        self._first_length: int | None = None

    def forget_damaged_stores(self) -> None:
        """Call this once a new summary states the missing tiles."""
        self._has_damaged_stores = False

    def read_state(
        self, log: StoppedLog, identity: RunIdentity, command: Command
    ) -> tuple[Position, LogState]:
        """On several hosts, this also requests or grants enrollments."""
        with _translate_malformed_entries():
            position = self._read_position(log, identity, command)
            if not log.scenario.cluster.etcd_endpoints:
                return position, _read_embedded_state(log, position)
        unreachable = LogState(storage="unreachable")
        if not isinstance(decide_start(position, unreachable, command), Exit):
            return self._query_etcd(log, identity, position, None)
        with contextlib.suppress(InputError, InfeasibleError):  # A finished run needs no etcd.
            return self._query_etcd(log, identity, position, SNAPSHOT_TIMEOUT_S)
        return position, unreachable

    def _read_position(self, log: StoppedLog, identity: RunIdentity, command: Command) -> Position:
        directory, is_on_etcd = log.directory, bool(log.scenario.cluster.etcd_endpoints)
        mirror = run_files.read_log_head(directory, raise_entry_violation)
        seen = max(read_position(directory), SeenEntry(mirror.length, mirror.head_hash))
        if not seen.length and _has_job_files(directory):
            seen = SeenEntry(1)
        has_scenario = directory.scenario.exists()
        scenario = read_stored_scenario(directory.scenario) if has_scenario else log.scenario
        position = Position(
            stored_limits=get_stopping_limits(scenario.training),
            host_index=log.deployment.host_index,
            host_count=log.host_count,
            run_id=identity.run_id,
            job_id=identity.job_id,
            is_enrolled=identity.enrollment_id is None,
            length=seen.length,
            head_hash=seen.head_hash,
            mirror=mirror,
            location=find_location(directory, identity) if is_on_etcd else "original",
            is_published=directory.summary.exists(),
        )
        if position.host_index or not mirror.outcome:
            return position
        needs_inventories = False
        if position.is_published:
            summary = read_json(directory.summary)
            is_incomplete = bool(summary["missing_tile_counts"])
            needs_inventories = command.kind == "resume" and (
                bool(summary.get("unverified_tile_count")) or has_outdated_ground_inventory(log)
            )
        else:
            is_incomplete = not any(directory.satellites.glob("*/segment-*"))
        return replace(
            position,
            lacks_tiles=is_incomplete or self._has_damaged_stores,
            needs_inventories=needs_inventories,
            lacks_models=command.kind == "resume" and log.host_count > 1 and _lacks_models(log),
        )

    def _query_etcd(
        self, log: StoppedLog, identity: RunIdentity, position: Position, timeout_s: float | None
    ) -> tuple[Position, LogState]:
        def read_own_or_named_state(own_log: "EtcdLog") -> LogState:
            """Without a log id, own_log is the one that an earlier format has under the name."""
            if identity.log_id:
                state = self._read_etcd_state(log, own_log, identity, position)
                if position.length or state.storage == "stored":
                    return state
            if not (log_id := own_log.read_named_log_id(log.deployment.run_name)):
                return LogState(storage="absent")
            with contextlib.closing(log.select_log(log_id).open_etcd_log(timeout_s)) as named_log:
                return self._read_etcd_state(log, named_log, identity, position)

        state = log.query_log(read_own_or_named_state, LogState, timeout_s)
        if self._first_length is None:
            self._first_length = state.head.length
        mirror = position.mirror
        is_next_entry = position.host_count == 1 and position.length == mirror.length + 1
        if is_next_entry and position.head_hash not in (b"", state.hash_at_position):
            # The only host has recorded an entry, and stopped before it could append it.
            position = replace(position, length=mirror.length, head_hash=mirror.head_hash)
            write_position(log.directory, SeenEntry(mirror.length, mirror.head_hash))
            return self._query_etcd(log, identity, position, timeout_s)
        return position, state

    def _read_etcd_state(
        self, log: StoppedLog, etcd_log: "EtcdLog", identity: RunIdentity, position: Position
    ) -> LogState:
        """Return a state that the log has had, although host 0 may delete or restore it."""
        from orbital_rebalancer.storage.run_registry import is_created_for, read_deleted_head

        run_id = position.run_id if etcd_log.log_id == identity.log_id else etcd_log.log_id
        while True:
            try:
                with _translate_malformed_entries():
                    if (head := read_log_head(etcd_log)).length:
                        if head.outcome and run_id == position.run_id:
                            store = TensorStore(log.directory.tensors)
                            answer_file_query(etcd_log, store, position.host_index)
                        return self._read_stored_state(etcd_log, head, identity, position)
            except LogCorruptError:
                if etcd_log.get_length():
                    raise
            if deleted_head := read_deleted_head(etcd_log):
                count = etcd_log.count_stored_entries()
                return LogState(
                    storage="deleted", run_id=run_id, head=deleted_head, restored_entry_count=count
                )
            is_new = is_created_for(etcd_log, compute_launch_id(log, position.job_id))
            if not (etcd_log.get_length() or etcd_log.is_archived()):
                return LogState(storage="new" if is_new else "absent", run_id=run_id)

    def _read_stored_state(
        self, log: "EtcdLog", head: LogHead, identity: RunIdentity, position: Position
    ) -> LogState:
        from orbital_rebalancer.storage import log_archive

        state = replace(
            _build_stored_state(head, log.read_entry(0).payload, log.read_first_leader_id()),
            is_archive_current=log_archive.is_archive_current(log),
            archived_entry_count=log_archive.count_archived_entries(log),
        )
        if state.is_archive_current and 0 < position.length <= head.length:
            payload = log.read_entry(position.length - 1).payload
            state = replace(state, hash_at_position=hash_payload(payload))
        if self._first_length is not None and head.length > self._first_length:
            state = replace(state, has_leader=not is_reopening(log))
        if position.host_count == 1 or state.run_id != position.run_id:
            return state
        if head.outcome and position.host_index:
            state = replace(state, awaits_majority=has_presence_query(log, head.length))
        deployment = Deployment(**msgspec.structs.asdict(identity.options))
        if identity.enrollment_id is None:
            grant_enrollments(log, deployment)
            if state.is_archive_current and position.head_hash in (b"", state.hash_at_position):
                log_archive.exchange_entries(log, position.host_index)
            return state
        answer = request_enrollment(log, identity.enrollment_id, deployment)
        return replace(state, enrollment=answer)


@contextlib.contextmanager
def _translate_malformed_entries() -> Iterator[None]:
    try:
        yield
    except msgspec.DecodeError as error:
        raise build_violation(f"an entry is malformed: {error}") from error


def _has_job_files(directory: RunDirectory) -> bool:
    """Return whether directory has a file that is written only once the log has entries."""
    tensor_names = TensorStore(directory.tensors).list_files()
    return (
        directory.summary.exists()
        or any(directory.satellites.glob(f"*/{JOURNAL_NAME}"))
        or any(match and int(match[1]) for match in map(FILE_NAME_PATTERN.match, tensor_names))
    )


def _build_stored_state(head: LogHead, first_payload: bytes, first_leader_id: str) -> LogState:
    """Before format version 8, the first leader's random id took the place of the run_id."""
    if not isinstance(genesis := decode_log_record(first_payload), Genesis):
        raise build_violation("entry 0 is no Genesis")
    run_id = genesis.run_id or first_leader_id
    return LogState(storage="stored", run_id=run_id, job_id=genesis.job_id, head=head)


def _read_embedded_state(log: StoppedLog, position: Position) -> LogState:
    """Without etcd, the mirror is the log."""
    if not position.mirror.length:
        return LogState(storage="new" if position.run_id else "absent", run_id=position.run_id)
    with run_files.open_log(log.directory, raise_entry_violation) as (entries, terms):
        state = _build_stored_state(position.mirror, next(entries)[2], terms[0][1])
    return replace(state, hash_at_position=position.mirror.head_hash)


def _lacks_models(log: StoppedLog) -> bool:
    """A published run needs every version, and an unpublished one at least its result."""
    directory = log.directory
    if not directory.summary.exists():
        log.copy_from_etcd()
        return not log.has_resulting_model(summarize_log(LogReader(directory)))
    stored_names = {"", *TensorStore(directory.tensors).list_files()}
    for record in LogReader(directory).read_records():
        if isinstance(record, LoggedVersion) and record.model.files.model not in stored_names:
            path = directory.get_model_path(record.model.version)
            if not (path.is_file() and is_intact(record.model.files.model, path.read_bytes())):
                return True
    return False
