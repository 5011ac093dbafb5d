"""Access to the commit log of a run whose cluster is not running."""

import contextlib
import dataclasses
import secrets
import shutil
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import msgspec
from msgspec.structs import replace

from orbital_rebalancer.base.errors import InfeasibleError, InputError
from orbital_rebalancer.base.files import publish_file, sync_path
from orbital_rebalancer.base.stages import enter_stage
from orbital_rebalancer.checker.replicated_debits import read_replicated_debits
from orbital_rebalancer.checker.run_files import open_log
from orbital_rebalancer.constellation.energy import sum_energy_wh
from orbital_rebalancer.records.chain import ChainResolver, decode_entry
from orbital_rebalancer.records.codec import encode
from orbital_rebalancer.records.facts import Inventories
from orbital_rebalancer.records.history import (
    Appended,
    Debited,
    Elected,
    LoadDebited,
)
from orbital_rebalancer.records.log import (
    Commit,
    Continuation,
    Finish,
    FinishStatus,
    LogRecord,
    Plan,
    StoppingLimits,
    decode_log_record,
    find_finish,
)
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.records.store import Gauge
from orbital_rebalancer.runs.covered_log import find_covered_prefix, has_host_zero_stopped
from orbital_rebalancer.runs.etcd_snapshot import SnapshotDirectory
from orbital_rebalancer.runs.fault_history import read_loads
from orbital_rebalancer.runs.inherited_log import copy_inherited_log, has_later_commits
from orbital_rebalancer.runs.log_guard import (
    build_violation,
    collect_evidence,
    read_stored_payloads,
    require_joined_log,
    verify_log,
)
from orbital_rebalancer.runs.log_reader import LogReader
from orbital_rebalancer.runs.log_summary import LogSummary, summarize_log
from orbital_rebalancer.runs.stale_gauges import discard_stale_gauges
from orbital_rebalancer.runtime.cluster import call_in_child, query_log_state
from orbital_rebalancer.runtime.election import (
    APPROVAL_KEY,
    LEADER_LIMITS_KEY,
    has_job_finished,
    read_newest_payloads,
)
from orbital_rebalancer.runtime.history_handover import collect_history_handovers, delete_handovers
from orbital_rebalancer.runtime.history_writer import (
    HistoryWriter,
    open_idle_history,
)
from orbital_rebalancer.runtime.log_state import LogState
from orbital_rebalancer.runtime.tensor_replication import collect_handover, write_host_handover
from orbital_rebalancer.runtime.topology import Deployment
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.storage.commit_log import CommitLog, FencedError, LogCorruptError
from orbital_rebalancer.storage.sqlite_log import LogPrefix, SqliteLog, copy_log
from orbital_rebalancer.storage.tensor_store import TensorStore

SNAPSHOT_TIMEOUT_S = 3.0
"""A run may have stopped because etcd is unreachable, so its snapshot does not wait long."""
POLL_INTERVAL_S = 0.25
REOPENING_TIMEOUT_FACTOR = 20
"""Failure timeouts for which `resume` waits for another host that may have nothing to do."""


def _has_later_result(log: CommitLog, entry_count: int) -> bool:
    """Return whether log has finished, with a plan after its first entry_count entries."""
    records = (decode_log_record(entry.payload) for entry in log.read_entries(entry_count))
    return has_job_finished(log) and any(isinstance(record, Plan) for record in records)


def _find_open_ground_epoch(log: CommitLog) -> int | None:
    """Return the epoch that the ground has planned for itself but not committed, if any."""
    epoch = None
    for entry in log.read_entries():
        record = decode_log_record(entry.payload)
        if isinstance(record, Plan) and record.schedule.leader is None:
            epoch = record.epoch
        elif isinstance(record, Commit) and record.epoch == epoch:
            epoch = None
    return epoch


@dataclass(frozen=True)
class StoppedLog:
    """The caller holds the lock of directory. Each operation opens the log in a child process."""

    scenario: Scenario
    deployment: Deployment
    directory: RunDirectory
    satellites: range
    """Those of this host."""
    is_shared: bool = False
    """Whether directory may be a copy, whose original still needs the keys in etcd."""

    @enter_stage("Verifying the commit log")
    def verify_log(self, job_id: str) -> None:
        """Raise an error unless the log is job_id's, intact, and as new as the directory."""
        evidence = collect_evidence(self.directory)
        self.inspect_payloads(lambda payloads: verify_log(payloads, job_id, evidence))
        if len(self.deployment.hosts) > 1:
            require_joined_log(
                self.directory, self.deployment.run_name, self.read_first_leader_id()
            )

    def inspect_payloads(self, inspect: Callable[[Iterator[bytes]], object]) -> bool:
        """Call inspect with the log from which the job would continue, and change nothing.

        A host other than 0 has no such log until host 0 has restored it to etcd. Return
        the truth value of inspect's result, or False without a log.
        """

        def inspect_etcd(log: CommitLog) -> object:
            if not log.get_length():
                is_host_zero = self.deployment.host_index == 0
                return is_host_zero and inspect(read_stored_payloads(self.directory))
            try:
                return inspect(entry.payload for entry in log.read_entries())
            except LogCorruptError:
                if not log.is_archived():  # otherwise the job has finished meanwhile
                    raise
                return False

        if self.scenario.cluster.etcd_endpoints:
            return self._use_log(inspect_etcd)
        return bool(inspect(read_stored_payloads(self.directory)))

    def is_empty(self) -> bool:
        return not self._use_log(lambda log: log.get_length() > 0)

    def read_state(self, timeout_s: float | None = None) -> LogState:
        return query_log_state(self.scenario, self.deployment, self.directory.commit_log, timeout_s)

    def read_first_leader_id(self) -> str:
        """Return the random id that tells this log from others of its name, if it has a term."""

        def read_id() -> bytes:
            log = self.deployment.open_log(self.scenario, self.directory.commit_log)
            with contextlib.closing(log):
                return next((term.leader_id for term in log.read_terms()), "").encode()

        return call_in_child(read_id, self.scenario.cluster.failure_timeout_s).decode()

    def read_finish_limits(self) -> StoppingLimits | None:
        """Return the limits under which a leader has finished this job of several hosts, if any."""

        def read_limits() -> bytes:
            log = self.deployment.open_log(self.scenario, self.directory.commit_log)
            with contextlib.closing(log):
                finish = find_finish(read_newest_payloads(log))
            return encode(finish.limits if finish else None)

        if len(self.deployment.hosts) <= 1:
            return None
        reply = call_in_child(read_limits, self.scenario.cluster.failure_timeout_s)
        limits: StoppingLimits | None = msgspec.msgpack.decode(reply, type=StoppingLimits | None)
        return limits

    def write_approved_limits(self, limits: StoppingLimits | None) -> None:
        """Tell the other hosts which limits host 0 has validated. The next entry voids that."""

        def write_approval(log: Any) -> None:
            if length := log.get_length():
                log.write_metadata(APPROVAL_KEY, encode((limits, length)))

        self._use_log(write_approval)

    def has_approved_limits(self, limits: StoppingLimits) -> bool:
        """Return whether host 0 has validated limits for this log, or the job runs under them."""
        return self._use_log(
            lambda log: (
                log.read_metadata(APPROVAL_KEY) == encode((limits, log.get_length()))
                or log.read_metadata(LEADER_LIMITS_KEY) == encode(limits)
            )
        )

    def read_leader_limits(self) -> StoppingLimits | None:
        """Return the limits of the newest term, if this job of several hosts has recorded them."""

        def read_limits() -> bytes:
            log: Any = self.deployment.open_log(self.scenario, self.directory.commit_log)
            with contextlib.closing(log):
                return (log.get_length() and log.read_metadata(LEADER_LIMITS_KEY)) or encode(None)

        if len(self.deployment.hosts) <= 1:
            return None
        reply = call_in_child(read_limits, self.scenario.cluster.failure_timeout_s)
        limits: StoppingLimits | None = msgspec.msgpack.decode(reply, type=StoppingLimits | None)
        return limits

    def publish_gauges(self, gauges: dict[int, Gauge] | None) -> None:
        """Leave this host's gauges for host 0. Pass None before its satellites run again."""
        name, value = f"gauges/{self.deployment.host_index}", encode(gauges) if gauges else None
        self._use_log(lambda log: log.write_metadata(name, value))

    def read_published_gauges(self) -> dict[int, Gauge]:
        """Return by satellite the gauges that the other hosts have published."""
        with tempfile.NamedTemporaryFile() as file:  # The result of a child process must be short.

            def copy_gauges(log: Any) -> None:
                gauges: dict[int, Gauge] = {}
                for host_index in range(1, len(self.deployment.hosts)):
                    if value := log.read_metadata(f"gauges/{host_index}"):
                        gauges |= msgspec.msgpack.decode(value, type=dict[int, Gauge])
                Path(file.name).write_bytes(encode(gauges))

            self._use_log(copy_gauges)
            return msgspec.msgpack.decode(file.read(), type=dict[int, Gauge])

    def discard_stale_gauges(self) -> None:
        """Compare the gauges with the log and the history. See runs/stale_gauges.py."""

        def compare_gauges(log: Any) -> None:
            payloads: Iterator[bytes] = (entry.payload for entry in log.read_entries())
            lines = log.read_debits() if len(self.deployment.hosts) > 1 else ()
            debits = (msgspec.json.decode(line, type=LoadDebited) for line in lines)
            if not log.get_length():
                payloads = read_stored_payloads(self.directory)
            try:
                discard_stale_gauges(self.directory, self.deployment.host_index, payloads, debits)
            except LogCorruptError:
                if not log.is_archived():  # otherwise the job has finished meanwhile
                    raise

        if self.scenario.training.aggregator != "ground":
            self._use_log(compare_gauges)

    def fork_log(self, run_name: str) -> "StoppedLog":
        """Return the log run_name, which restore_snapshot fills from this one's SQLite copy."""

        def copy_entries(log: CommitLog) -> None:
            with self._translate_corruption():
                copy_inherited_log(log, self.directory, self.directory.commit_log)

        if next(read_stored_payloads(self.directory), None) is None:
            self._use_log(copy_entries)
        deployment = dataclasses.replace(self.deployment, run_name=run_name)
        return dataclasses.replace(self, deployment=deployment)

    def has_advanced_elsewhere(self) -> bool:
        """Return whether another directory of this `run` has committed later epochs."""

        def compare_versions(log: CommitLog) -> bool:
            with contextlib.suppress(LogCorruptError):  # verify_log reports it.
                return has_later_commits(log, self.directory)
            return False

        return self._use_log(compare_versions)

    def restore_snapshot(self) -> None:
        """Fill an empty log in etcd from the copy that host 0 saved when the job stopped or ended.

        Other hosts may have continued after that stop, so their log must have been archived.
        """

        def restore_log(log: Any) -> None:
            is_current = len(self.deployment.hosts) <= 1 or self.directory.summary.exists()
            with contextlib.closing(SqliteLog(self.directory.commit_log)) as copy:
                if self.directory.summary.exists() and _has_later_result(log, copy.get_length()):
                    raise build_violation(
                        f"{self.directory.commit_log} has {copy.get_length()} entries, but the job "
                        f"finished with {log.get_length()} in another directory of host 0"
                    )
                if log.get_length() or not copy.get_length():
                    return
                archived_length = log.read_archived_length(copy)
                if archived_length is None and not is_current:
                    raise build_violation(
                        f"etcd has no log {self.deployment.run_name!r}, and the other hosts may "
                        f"have committed more than {self.directory.commit_log} holds"
                    )
                if len(self.deployment.hosts) > 1 and copy.get_length() < (archived_length or 0):
                    raise build_violation(
                        f"{self.directory.commit_log} has {copy.get_length()} entries, but the job "
                        f"finished with {archived_length} in another directory of host 0. To "
                        "continue finished backups of all hosts, first run `free-etcd --delete`"
                    )
                if archived_length == 0 and not (is_current or has_job_finished(copy)):
                    raise build_violation(
                        f"{self.directory.commit_log} has no Finish, but the job finished with "
                        "release 0.3.0 in another directory of host 0"
                    )
                log.restore_log(copy)
                with contextlib.suppress(FencedError):  # This directory still has the debits.
                    log.write_debits(copy.get_leadership().leader_id, self._read_debit_lines())

        if self._has_copy():
            with enter_stage("Copying the commit log back to etcd"):
                self._use_log(restore_log)

    def write_job_alias(self, alias: str, job_id: str) -> None:
        """Let an empty replacement host join, although this release computes another job id."""
        if len(self.deployment.hosts) > 1 and alias != job_id:
            self._use_log(lambda log: log.get_length() and log.write_job_alias(alias, job_id))

    def resolve_job_alias(self, alias: str) -> str:
        """Return the id under which the other hosts know the job whose computed id is alias."""

        def read_job_id() -> bytes:
            log: Any = self.deployment.open_log(self.scenario, self.directory.commit_log)
            with contextlib.closing(log):
                return str(log.resolve_job_alias(alias)).encode()

        if len(self.deployment.hosts) <= 1:
            return alias
        return call_in_child(read_job_id, self.scenario.cluster.failure_timeout_s).decode()

    def copy_from_etcd(self) -> None:
        def copy_run(log: CommitLog) -> None:
            self._update_copy(log)
            collect_handover(self.deployment, self.scenario, TensorStore(self.directory.tensors))
            self._collect_histories(log)

        if self.scenario.cluster.etcd_endpoints:
            self._use_log(copy_run)

    def delete_handovers(self) -> None:
        if len(self.deployment.hosts) > 1 and not self.is_shared:
            self._use_log(lambda _: delete_handovers(self.deployment, self.scenario))

    @enter_stage("Leaving the models in etcd for host 0")
    def hand_over_tensors(self) -> None:
        """Leave this host's newest tensor files in etcd, or print how to copy them."""
        store = TensorStore(self.directory.tensors)
        try:
            self._use_log(
                lambda log: write_host_handover(self.deployment, self.scenario, log, store)
            )
        except InfeasibleError as error:
            print(f"Copy the files in {store.directory} to host 0: {error}", file=sys.stderr)

    def copy_histories(self) -> None:
        """Copy the histories that the other hosts have left in etcd."""
        self.directory.history.mkdir(exist_ok=True)
        self._use_log(self._collect_histories)

    def _collect_histories(self, log: CommitLog) -> None:
        collect_history_handovers(self.deployment, self.scenario, self.directory, log.get_length())
        self._collect_debits(log)

    def _read_debit_lines(self) -> set[bytes]:
        return set(map(msgspec.json.encode, read_replicated_debits(self.directory)))

    def _collect_debits(self, log: Any) -> None:
        stored_lines = self._read_debit_lines()
        if (lines := stored_lines.union(log.read_debits())) != stored_lines:
            publish_file(self.directory.replicated_debits, [b"\n".join(sorted(lines)), b"\n"])

    def save_snapshot(
        self, timeout_s: float | None = SNAPSHOT_TIMEOUT_S, prefix: LogPrefix | None = None
    ) -> None:
        """Copy the entries of an unfinished job from etcd, for its tables, `check` and `report`."""

        def copy_entries(log: CommitLog) -> None:
            if log.get_length():
                self._update_copy(log, prefix)
                if prefix is None:
                    self._collect_debits(log)

        if self.scenario.cluster.etcd_endpoints:
            self._use_log(copy_entries, timeout_s)

    def save_isolated_snapshot(self, copied_prefix: LogPrefix | None) -> None:
        """Like save_snapshot, after a start that has learned nothing about later entries.

        copied_prefix is the result of read_copied_prefix before that start.
        """

        def copy_entries(log: CommitLog) -> None:
            if log.get_length():
                self._update_copy(log, find_covered_prefix(log, self.directory))

        if copied_prefix is None and has_host_zero_stopped(self.directory):
            self._use_log(copy_entries, SNAPSHOT_TIMEOUT_S)
        else:
            self.save_snapshot(prefix=copied_prefix)

    def read_copied_prefix(self) -> LogPrefix | None:
        """Return the size of the directory's copy of the log in etcd, if it has entries."""
        if not self._has_copy():
            return None
        with contextlib.closing(SqliteLog(self.directory.commit_log)) as copy:
            prefix = LogPrefix(copy.get_leadership().term, copy.get_length())
        return prefix if prefix.entry_count else None

    def discard_copy(self) -> None:
        """Delete a copy that is about to become stale, if etcd has all its entries."""

        def delete_copy(log: CommitLog) -> None:
            if log.get_length():
                self._update_copy(log)
                self.directory.commit_log.unlink()

        if self._has_copy():
            self._use_log(delete_copy)

    def is_fully_copied(self) -> bool:
        """Return whether etcd has a log, with the same terms and length as the directory's copy."""

        def compare_logs(log: CommitLog) -> bool:
            with open_log(self.directory, is_reversed=True) as (entries, terms):
                last_index = next((index for index, _, _ in entries), None)
                return (log.get_length() - 1, log.read_terms()) == (last_index, terms)

        return self._has_copy() and self._use_log(compare_logs, SNAPSHOT_TIMEOUT_S)

    def delete_from_etcd(self) -> None:
        if self.scenario.cluster.etcd_endpoints and not self.is_shared:
            self._use_log(lambda log: log.archive_log())
            self.delete_handovers()  # of hosts that were slower than the results

    def require_entries(self) -> None:
        """Raise InputError if the job has not begun. Another host may find it archived instead."""
        state = self.read_state()
        if not (state.has_entries or (state.has_finished and self.deployment.host_index > 0)):
            raise InputError(
                f"{self.directory.root} cannot be finished, because its commit log is empty. "
                "`resume` without --finish starts the job."
            )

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
    def _wait_for_model(self, summary: LogSummary, handover_directory: Path) -> None:
        """Raise InputError unless this host has the model of summary, or a handover brings it."""
        settings, handovers = self.scenario.cluster, TensorStore(handover_directory)
        timeout_s = REOPENING_TIMEOUT_FACTOR * settings.failure_timeout_s
        deadline_s = time.monotonic() + min(timeout_s, settings.stall_timeout_s)
        while not self.has_resulting_model(summary, handovers):
            if time.monotonic() > deadline_s:
                path = self.directory.tensors / summary.select_model_state().files.model
                advice = "Run `resume --finish` on the other hosts, and then repeat this command."
                if self.read_finish_limits():
                    advice = "The job has finished, so run `resume` on every host."
                raise InputError(f"{path}, the resulting model, is missing or damaged. {advice}")
            time.sleep(POLL_INTERVAL_S)
            self._use_log(lambda _: collect_handover(self.deployment, self.scenario, handovers))

    def _prepare_finish(self, status: FinishStatus, reason: str) -> tuple[Finish, int]:
        """Return the Finish of the current log and its index. No file of the directory changes.

        After a refusal, a newer copy of the log would contradict the history of a restored backup.
        """
        with tempfile.TemporaryDirectory() as temporary_directory:
            directory = self.directory
            if self.scenario.cluster.etcd_endpoints:
                path = Path(temporary_directory, directory.commit_log.name)
                if self._has_copy():  # _update_copy refuses a log that does not extend it.
                    shutil.copyfile(directory.commit_log, path)
                directory = SnapshotDirectory(directory.root, path)
                self._use_log(dataclasses.replace(self, directory=directory)._update_copy)
            summary = summarize_log(reader := LogReader(directory))
            if len(self.deployment.hosts) > 1 and status == "stopped":
                self._wait_for_model(summary, Path(temporary_directory, directory.tensors.name))
            if reader.target_epoch is not None:
                status, reason = "reached", "target reached"
            entry_count = sum(1 for _ in read_stored_payloads(directory))
        return Finish(previous_hash=b"", status=status, reason=reason), entry_count

    def finish_job(self, status: FinishStatus, reason: str) -> None:
        """End the job at its last commit."""
        self.require_entries()
        finish, entry_count = self._prepare_finish(status, reason)
        if not self._use_log(lambda log: log.get_length() == entry_count or has_job_finished(log)):
            raise self._build_leader_error()
        self.copy_from_etcd()  # The other hosts' inventories are valid only before the append.

        def append_finish(log: CommitLog) -> None:
            if log.get_length() == entry_count:
                self._append_entry(log, finish, entry_count)
            if not has_job_finished(log):
                raise self._build_leader_error()

        try:
            self._use_log(append_finish)
        except InputError:
            self.save_snapshot(None)  # The history may name a term that the copy lacks.
            raise

    def append_inventories(self, inventories: Inventories) -> None:
        """Append to a finished log and its copy, in the current term. No leader appends then."""

        def append_entry(log: CommitLog) -> None:
            while True:
                term, length = log.get_leadership().term, log.get_length()
                if not has_job_finished(log):
                    raise self._build_leader_error()
                with contextlib.suppress(FencedError):  # A late standby has acquired a term.
                    log.append(term, length, encode(inventories))
                    break
            if self._has_copy():
                self._update_copy(log)

        self._use_log(append_entry)

    def _build_leader_error(self) -> InputError:
        return InputError(
            f"{self.directory.root}: another host still leads this run. Stop its launcher first."
        )

    def remove_summary(self) -> None:
        """Turn a finished run into a stopped one. Until reopen_job, it finishes again unchanged."""
        if self._has_copy():
            self._use_log(self._update_copy)
        self.directory.summary.unlink(missing_ok=True)
        sync_path(self.directory.root)

    @enter_stage("Reopening the commit log")
    def reopen_job(
        self, polls_satellites: bool = True, published_wh: float = 0.0
    ) -> Callable[[], bool]:
        """Revoke the log's Finish, if it has one.

        A budget counts at least published_wh, the summary's energy, as spent.
        Return host 0's function to undo that. Its result is False if a leader has appended since.
        """

        def repeat_finish(log: CommitLog) -> bool:
            length, payloads = log.get_length(), read_newest_payloads(log)
            is_reopened = isinstance(decode_log_record(next(payloads)), Continuation)
            if is_reopened and (finish := find_finish(payloads)):
                self._append_entry(log, finish, length)
            return has_job_finished(log) and log.get_length() == length + 1

        def undo_reopening() -> bool:
            return had_finished and self._use_log(repeat_finish)

        def append_continuation(log: CommitLog) -> None:
            if log.get_length():
                debited_wh = 0.0
                if self.scenario.training.energy_budget_wh:
                    epoch = _find_open_ground_epoch(log)
                    loads = read_loads(self.directory, Debited, LoadDebited, excluded_epoch=epoch)
                    debited_wh = max(sum_energy_wh(loads), published_wh)
                record = Continuation(
                    previous_hash=b"", debited_wh=debited_wh, polls_satellites=polls_satellites
                )
                self._append_entry(log, record)

        had_finished = len(self.deployment.hosts) > 1 and self.read_state().has_finished
        if self.deployment.host_index == 0:
            self._use_log(append_continuation)
        return undo_reopening

    def _has_copy(self) -> bool:
        return bool(self.scenario.cluster.etcd_endpoints) and self.directory.commit_log.exists()

    def _update_copy(self, log: CommitLog, prefix: LogPrefix | None = None) -> None:
        with self._translate_corruption():
            copy_log(log, self.directory.commit_log, prefix)

    @contextlib.contextmanager
    def _translate_corruption(self) -> Iterator[None]:
        try:
            yield
        except LogCorruptError as error:
            raise InputError(
                f"the log {self.deployment.run_name!r} in etcd is damaged or belongs to another "
                f"run: {error}."
            ) from error

    def _use_log(self, action: Callable[[Any], object], timeout_s: float | None = None) -> bool:
        """Return the truth value of action's result."""

        def apply_action() -> bytes:
            log = self.deployment.open_log(self.scenario, self.directory.commit_log, timeout_s)
            with contextlib.closing(log):
                return b"true" if action(log) else b"false"

        return call_in_child(apply_action, self.scenario.cluster.failure_timeout_s) == b"true"

    def _append_entry(
        self, log: CommitLog, record: LogRecord, expected_index: int | None = None
    ) -> None:
        """Lead a term of one entry, unless the job is already finished or open as record asks.

        Append nothing if the entry would not get expected_index.
        """
        if has_job_finished(log) == isinstance(record, Finish):
            if isinstance(record, Finish):
                with self._open_history():  # the last launcher may have died before HostStopped
                    pass
            return
        term = log.acquire_term(log.get_leadership().term, f"0-{secrets.token_hex(8)}")
        if term is None:
            raise self._build_leader_error()
        resolver, index = ChainResolver(), log.get_length()
        for entry in log.read_entries():
            resolver.add_entry(decode_entry(entry.payload))
        with self._open_history() as history:
            history.write(Elected(term, index))
            if expected_index in (None, index):
                payload = encode(replace(record, previous_hash=resolver.head_hash))
                try:
                    log.append(term, index, payload)
                except FencedError as error:
                    raise self._build_leader_error() from error
                history.write(Appended(term, index))

    def _open_history(self) -> contextlib.AbstractContextManager[HistoryWriter]:
        return open_idle_history(self.directory.history, 0, self.satellites)
