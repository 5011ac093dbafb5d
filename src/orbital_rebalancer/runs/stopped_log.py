"""Access to the commit log of a run whose cluster is not running."""

import contextlib
import dataclasses
import secrets
import sys
import tempfile
import time
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Any, TypeVar, cast

import msgspec
from msgspec.structs import replace

from orbital_rebalancer.base.errors import InfeasibleError, InputError
from orbital_rebalancer.base.stages import enter_stage
from orbital_rebalancer.records.chain import ChainResolver, decode_entry
from orbital_rebalancer.records.codec import encode, encode_packed
from orbital_rebalancer.records.facts import Fact, FactRecord, Inventories
from orbital_rebalancer.records.history import (
    Appended,
    DiskDamaged,
    Elected,
)
from orbital_rebalancer.records.log import Continuation, Finish, FinishStatus
from orbital_rebalancer.records.log_fold import LogFold
from orbital_rebalancer.records.log_head import LogHead, hash_payload
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.results.etcd_snapshot import SnapshotDirectory
from orbital_rebalancer.results.log_guard import (
    VerifiedChain,
    build_violation,
    collect_evidence,
    read_stored_entries,
    read_stored_payloads,
    verify_log,
)
from orbital_rebalancer.results.log_reader import LogReader
from orbital_rebalancer.results.log_summary import LogSummary, summarize_log
from orbital_rebalancer.runs.host_directory import remove_summary
from orbital_rebalancer.runs.reopening import find_revoked_finish
from orbital_rebalancer.runs.stale_gauges import DebitBounds, discard_stale_gauges
from orbital_rebalancer.runtime.files.history_writer import (
    HistoryWriter,
    open_idle_history,
    truncate_at_holes,
)
from orbital_rebalancer.runtime.hosts.cluster import call_in_child
from orbital_rebalancer.runtime.hosts.election import has_job_finished
from orbital_rebalancer.runtime.hosts.topology import Deployment
from orbital_rebalancer.runtime.replication.history_upload import (
    collect_history_uploads,
    delete_result_uploads,
)
from orbital_rebalancer.runtime.replication.mirror import add_mirror
from orbital_rebalancer.runtime.replication.tensor_replication import (
    collect_result_upload,
    write_host_upload,
)
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.storage.commit_log import CommitLog, FencedError, LogCorruptError
from orbital_rebalancer.storage.log_snapshots import EntryReader, SnapshotFile
from orbital_rebalancer.storage.sqlite_log import SqliteLog, copy_log
from orbital_rebalancer.storage.tensor_store import TensorStore

if TYPE_CHECKING:
    from orbital_rebalancer.storage.etcd_log import EtcdLog

SNAPSHOT_TIMEOUT_S = 3.0
"""A run may have stopped because etcd is unreachable, so its snapshot does not wait long."""
POLL_INTERVAL_S = 0.25
REOPENING_TIMEOUT_FACTOR = 20
"""Failure timeouts for which `resume` waits for another host that may have nothing to do."""

_Result = TypeVar("_Result")
_Fold = TypeVar("_Fold", bound=LogFold)


@dataclass(frozen=True)
class StoppedLog:
    """The caller holds the lock of directory. Each operation opens the log in a child process."""

    scenario: Scenario
    deployment: Deployment
    directory: RunDirectory
    satellites: range
    """Those of this host."""

    @property
    def is_on_etcd(self) -> bool:
        return bool(self.scenario.cluster.etcd_endpoints)

    @property
    def host_count(self) -> int:
        return max(len(self.deployment.hosts), 1)

    def select_log(self, log_id: str) -> "StoppedLog":
        deployment = dataclasses.replace(self.deployment, log_id=log_id)
        return dataclasses.replace(self, deployment=deployment)

    def open_log(self, timeout_s: float | None = None) -> CommitLog:
        """Call this only in a child process."""
        return self.deployment.open_log(self.scenario, self.directory.commit_log, timeout_s)

    def open_snapshot(self, fold: LogFold) -> SnapshotFile:
        path = self.directory.snapshots / type(fold).__name__
        return SnapshotFile(path, self.deployment.code_hash, [fold])

    def open_etcd_log(self, timeout_s: float | None = None) -> "EtcdLog":
        """Call this only inside an action of query_log or use_log."""
        return cast("EtcdLog", self.deployment.open_log(self.scenario, Path(), timeout_s))

    def query_log(
        self,
        action: Callable[[Any], _Result],
        result_type: type[_Result] | Any,
        timeout_s: float | None = None,
    ) -> _Result:
        """Return the short result of the idempotent action on the opened log."""

        def apply_action() -> bytes:
            with contextlib.closing(self.open_log(timeout_s)) as log:
                return encode(action(log))

        reply = call_in_child(apply_action, self.scenario.cluster.failure_timeout_s)
        return cast(_Result, msgspec.msgpack.decode(reply, type=result_type))

    def use_log(self, action: Callable[[Any], object], timeout_s: float | None = None) -> bool:
        """Return the truth value of action's result."""
        return self.query_log(lambda log: bool(action(log)), bool, timeout_s)

    def write_log(self, action: Callable[[CommitLog], object]) -> bool:
        """Like use_log, for an action that appends. Host 0's mirror follows."""

        def apply_action(log: CommitLog) -> object:
            written_log = add_mirror(log, self.scenario, self.deployment, self.directory)
            with contextlib.closing(written_log):
                return action(written_log)

        return self.use_log(apply_action)

    def _replay_fold(self, fold: _Fold, read_entries: EntryReader) -> _Fold:
        entries = self.open_snapshot(fold).restore_folds(read_entries)
        return fold.add_payloads(entry.payload for entry in entries)

    def inspect_fold(self, build: Callable[[], _Fold], inspect: Callable[[_Fold], object]) -> None:
        """Replay the log into a new fold and inspect that, unless the log has been deleted."""

        def inspect_etcd(log: CommitLog) -> None:
            try:
                if not log.is_archived():
                    inspect(self._replay_fold(build(), log.read_entries))
            except LogCorruptError:
                if not log.is_archived():  # otherwise the job has finished meanwhile
                    raise

        if self.is_on_etcd:
            self.use_log(inspect_etcd)
        else:
            inspect(self._replay_fold(build(), partial(read_stored_entries, self.directory)))

    @enter_stage("Verifying the commit log")
    def verify_log(self, job_id: str) -> None:
        """Raise an error unless the log is job_id's, intact, and as new as the directory."""
        evidence = collect_evidence(self.directory)
        if not self.is_on_etcd and self.directory.snapshots.exists():
            for _ in read_stored_entries(self.directory):  # verifies what a snapshot would skip
                pass
        build_chain = partial(VerifiedChain, job_id)
        self.inspect_fold(build_chain, lambda chain: chain.require_evidence(evidence))

    def discard_stale_gauges(self) -> None:
        """Compare the gauges with the log and the history. See runs/stale_gauges.py."""

        def compare_gauges(log: CommitLog) -> None:
            try:
                bounds = self._replay_fold(DebitBounds(), log.read_entries)
                entries = log.read_entries() if bounds.may_have_stale_gauge(self.directory) else ()
                payloads = (entry.payload for entry in entries)
                discard_stale_gauges(self.directory, self.deployment.host_index, payloads)
            except LogCorruptError:
                if not log.is_archived():  # otherwise the job has finished meanwhile
                    raise

        if self.scenario.training.aggregator != "ground":
            self.use_log(compare_gauges)

    def update_mirror(self, max_length: int | None = None, timeout_s: float | None = None) -> None:
        """On host 0, copy the entries that the mirror lacks."""
        if self.is_on_etcd:
            self.use_log(lambda log: self._copy_entries(log, max_length), timeout_s)

    def _copy_entries(self, log: CommitLog, max_length: int | None = None) -> None:
        try:
            if log.get_length():
                copy_log(log, self.directory.commit_log, max_length)
        except LogCorruptError as error:
            raise build_violation(f"the log in etcd is damaged or has diverged: {error}") from error

    @enter_stage("Copying the commit log back to etcd")
    def restore_from_mirror(self, job_id: str) -> None:
        """Fill the absent or deleted log, unless the mirror is damaged or has rolled back."""

        def restore_log(log: "EtcdLog") -> None:
            from orbital_rebalancer.storage.run_registry import restore_run

            with contextlib.closing(SqliteLog(self.directory.commit_log)) as mirror:
                restore_run(log, self.deployment.run_name, mirror)

        verify_log(read_stored_payloads(self.directory), job_id, collect_evidence(self.directory))
        self.use_log(restore_log)

    def delete_from_etcd(self, head: LogHead) -> None:
        """Replace the log with its record, unless it has grown beyond head, that of the mirror."""

        def archive_log(log: "EtcdLog") -> None:
            from orbital_rebalancer.storage.run_registry import archive_run

            if archive_run(log, self.deployment.run_name, head) and self.host_count > 1:
                delete_result_uploads(self.deployment, self.scenario)

        self.use_log(archive_log)

    def copy_from_etcd(self) -> None:
        """On host 0, complete the mirror, and fetch the files that other hosts have left for it."""

        def copy_run(log: CommitLog) -> None:
            self._copy_entries(log)
            collect_result_upload(
                self.deployment, self.scenario, TensorStore(self.directory.tensors)
            )
            self.directory.history.mkdir(exist_ok=True)
            length = log.get_length()
            collect_history_uploads(self.deployment, self.scenario, self.directory, length)

        if self.is_on_etcd:
            self.use_log(copy_run)

    def delete_result_uploads(self) -> None:
        if self.host_count > 1:
            self.use_log(lambda _: delete_result_uploads(self.deployment, self.scenario))

    @enter_stage("Leaving the models in etcd for host 0")
    def upload_tensors(self) -> None:
        """Leave this host's newest tensor files in etcd, or print how to copy them."""
        store = TensorStore(self.directory.tensors)
        try:
            self.use_log(lambda log: write_host_upload(self.deployment, self.scenario, log, store))
        except InfeasibleError as error:
            print(f"Copy the files in {store.directory} to host 0: {error}", file=sys.stderr)

    def has_resulting_model(self, summary: LogSummary, *other_stores: TensorStore) -> bool:
        """Return whether the directory or other_stores have the model of summary, or its state."""
        state = summary.select_model_state()
        return (
            state.files.inline_state is not None
            or self.directory.get_model_path(state.model_version).exists()
            or any(
                store.read_file(state.files.model) or store.read_file(state.files.state)
                for store in (TensorStore(self.directory.tensors), *other_stores)
            )
        )

    @enter_stage("Waiting for the resulting model from another host")
    def _wait_for_model(self, summary: LogSummary, result_upload_directory: Path) -> None:
        """Raise InputError unless this host has the model of summary, or another uploads it."""
        settings, result_uploads = self.scenario.cluster, TensorStore(result_upload_directory)
        timeout_s = REOPENING_TIMEOUT_FACTOR * settings.failure_timeout_s
        deadline_s = time.monotonic() + min(timeout_s, settings.stall_timeout_s)
        while not self.has_resulting_model(summary, result_uploads):
            if time.monotonic() > deadline_s:
                path = self.directory.tensors / summary.select_model_state().files.model
                raise InputError(
                    f"{path}, the resulting model, is missing or damaged. Run `resume --finish` on "
                    "the other hosts, and then repeat this command."
                )
            time.sleep(POLL_INTERVAL_S)
            self.use_log(
                lambda _: collect_result_upload(self.deployment, self.scenario, result_uploads)
            )

    def _prepare_finish(self, status: FinishStatus, reason: str) -> tuple[Finish, int]:
        """Return the Finish of the current log and its index. No file of the directory changes.

        After a refusal, a newer mirror would contradict the history of a restored backup.
        """
        with tempfile.TemporaryDirectory() as temporary_directory:
            directory = self.directory
            if self.host_count > 1:
                path = Path(temporary_directory, directory.commit_log.name)
                directory = SnapshotDirectory(directory.root, path)
                self.use_log(dataclasses.replace(self, directory=directory)._copy_entries)
            summary = summarize_log(reader := LogReader(directory))
            if self.host_count > 1 and status == "stopped":
                self._wait_for_model(summary, Path(temporary_directory, directory.tensors.name))
            if reader.target_epoch is not None:
                status, reason = "reached", "target reached"
            entry_count = sum(1 for _ in read_stored_payloads(directory))
        return Finish(previous_hash=b"", status=status, reason=reason), entry_count

    def finish_job(self, status: FinishStatus, reason: str) -> None:
        """On host 0, end the job at its last commit, unless it has finished."""
        finish, index = self._prepare_finish(status, reason)
        if self.use_log(has_job_finished):
            return
        if finish.status == "stopped" and (
            revoked := self.query_log(find_revoked_finish, Finish | None)
        ):
            finish = replace(finish, status=revoked.status, reason=revoked.reason)
        remove_summary(self.directory)  # A backup can have one although the log is open.
        if self.host_count > 1 and self.use_log(lambda log: log.get_length() == index):
            self.copy_from_etcd()  # An uploaded inventory is valid only at this length.
        if not (self.append_record(finish, index) or self.use_log(has_job_finished)):
            raise self._build_leader_error()

    def append_inventories(self, inventories: Inventories) -> None:
        """Append to a finished log and its mirror, in the current term. No leader appends then."""

        def append_entry(log: CommitLog) -> None:
            while True:
                term, length = log.get_leadership().term, log.get_length()
                if not has_job_finished(log):
                    raise self._build_leader_error()
                preceding_hash = hash_payload(log.read_entry(length - 1).payload)
                record = replace(inventories, preceding_hash=preceding_hash)
                with contextlib.suppress(FencedError):  # A late standby has acquired a term.
                    return log.append(term, length, encode_packed(record))

        self.write_log(append_entry)

    def _build_leader_error(self) -> InputError:
        return InputError(
            f"{self.directory.root}: another host still leads this run. Stop its launcher first."
        )

    def append_record(self, record: Finish | Continuation | FactRecord, index: int) -> bool:
        """Lead a term of one entry. Return False, and append nothing, unless it gets index."""

        def lead_term(log: CommitLog) -> bool:
            expected_term, linked = log.get_leadership().term, record
            if not isinstance(record, Fact):
                resolver = ChainResolver()
                for entry in log.read_entries():
                    resolver.add_entry(decode_entry(entry.payload))
                linked = replace(record, previous_hash=resolver.head_hash)
            leader_id = f"{self.deployment.host_index}-{secrets.token_hex(8)}"
            if isinstance(linked, Continuation):
                linked = replace(linked, leader_id=leader_id)
            if log.get_length() != index or not (
                term := log.acquire_term(expected_term, leader_id)
            ):
                return False
            with self._open_history() as history, contextlib.suppress(FencedError):
                history.write(Elected(term, log.get_length()))
                log.append(term, index, encode(linked))
                history.write(Appended(term, index))
                return True
            return False

        return self.write_log(lead_term)

    def record_start(self) -> None:
        """Write the history file of a start without satellites. It names the absent stores."""
        with self._open_history() as history:
            for satellite in self.satellites:
                if not self.directory.get_satellite_directory(satellite).exists():
                    history.write(DiskDamaged(satellite, "replaced"))

    def _open_history(self) -> contextlib.AbstractContextManager[HistoryWriter]:
        self.directory.history.mkdir(exist_ok=True)
        truncate_at_holes(self.directory.history)
        return open_idle_history(
            self.directory.history, self.deployment.host_index, self.satellites
        )
