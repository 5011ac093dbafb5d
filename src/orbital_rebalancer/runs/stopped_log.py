"""Access to the commit log of a run whose cluster is not running."""

import contextlib
import hashlib
import secrets
import time
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

from msgspec.structs import replace

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.files import sync_path
from orbital_rebalancer.records.codec import FORMAT_VERSION, encode
from orbital_rebalancer.records.history import Appended, Elected, HostStarted, HostStopped
from orbital_rebalancer.records.log import (
    Continuation,
    Finish,
    FinishStatus,
    LogRecord,
    decode_log_record,
)
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.runs.log_summary import read_summary
from orbital_rebalancer.runtime.cluster import call_in_child
from orbital_rebalancer.runtime.history_writer import HistoryWriter
from orbital_rebalancer.runtime.tensor_replication import collect_handover
from orbital_rebalancer.runtime.topology import Deployment
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.storage.commit_log import CommitLog
from orbital_rebalancer.storage.sqlite_log import copy_log
from orbital_rebalancer.storage.tensor_store import TensorStore


@dataclass(frozen=True)
class StoppedLog:
    """The caller holds the lock of directory. Each operation opens the log in a child process."""

    scenario: Scenario
    deployment: Deployment
    directory: RunDirectory
    satellites: range
    """Those of this host."""

    def copy_from_etcd(self) -> None:
        def copy_run(log: CommitLog) -> None:
            copy_log(log, self.directory.commit_log)
            collect_handover(self.deployment, self.scenario, TensorStore(self.directory.tensors))

        if self.scenario.cluster.etcd_endpoints:
            self._use_log(copy_run)

    def delete_from_etcd(self) -> None:
        if self.scenario.cluster.etcd_endpoints:
            self._use_log(lambda log: log.archive_log())

    def finish_job(self, status: FinishStatus, reason: str) -> None:
        """End the job at its last commit."""
        self.copy_from_etcd()
        finish = Finish(previous_hash=b"", status=status, reason=reason)
        if read_summary(self.directory)["reached_target"]:
            finish = Finish(previous_hash=b"", status="reached", reason="target reached")
        self._use_log(lambda log: self._append_entry(log, finish))

    def reopen_job(self) -> None:
        """Turn a finished run into a stopped one. After a crash it finishes again, unchanged."""
        directory = self.directory

        def reopen_log(log: CommitLog) -> None:
            if self.deployment.host_index == 0 and log.get_length() == 0:
                raise InputError(f"{directory.root} cannot continue: etcd no longer has its log.")
            directory.summary.unlink()
            sync_path(directory.root)
            if log.get_length():
                for path in directory.history.glob("host-*.inventory.json"):
                    path.unlink()
            if self.deployment.host_index == 0:
                if self.scenario.cluster.etcd_endpoints:
                    directory.commit_log.unlink(missing_ok=True)
                self._append_entry(log, Continuation(previous_hash=b""))

        self._use_log(reopen_log)

    def _use_log(self, action: Callable[[Any], None]) -> None:
        def apply_action() -> bytes:
            log = self.deployment.open_log(self.scenario, self.directory.commit_log)
            with contextlib.closing(log):
                action(log)
            return b"done"

        call_in_child(apply_action)

    def _append_entry(self, log: CommitLog, record: LogRecord) -> None:
        """Lead a term of one entry, unless the job is already finished or open as record asks."""
        (last,) = log.read_entries(log.get_length() - 1)
        if isinstance(decode_log_record(last.payload), Finish) == isinstance(record, Finish):
            return
        term = log.acquire_term(log.get_leadership().term, f"0-{secrets.token_hex(8)}")
        if term is None:
            raise InputError(f"{self.directory.root}: another host still leads this run.")
        record = replace(record, previous_hash=hashlib.sha256(last.payload).digest())
        path = self.directory.history / f"host-0-{time.time_ns()}.jsonl"
        with contextlib.closing(HistoryWriter(path)) as history:
            first, stop = self.satellites.start, self.satellites.stop
            history.write(HostStarted(FORMAT_VERSION, 0, first, stop, None))
            history.write(Elected(term, last.index + 1))
            log.append(term, last.index + 1, encode(record))
            history.write(Appended(term, last.index + 1))
            history.write(HostStopped())
