"""Host 0's copy of a log in etcd.

Invariant: commit-log.sqlite is a prefix of the log. What host 0 appends is in it before anything
acts on that. What a leader on another host appends follows within one poll of the log monitor.
"""

import contextlib
from collections.abc import Iterator

from orbital_rebalancer.base.errors import InfeasibleError
from orbital_rebalancer.records.log_head import hash_payload
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.runtime.hosts.topology import Deployment
from orbital_rebalancer.runtime.replication.position_file import SeenEntry, write_position
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.storage.commit_log import (
    CommitLog,
    FencedError,
    Leadership,
    LogEntry,
    LogUnwritableError,
    TermRecord,
)
from orbital_rebalancer.storage.sqlite_log import SqliteLog, copy_log


class MirrorUnwritableError(InfeasibleError):
    """Host 0 cannot write its mirror. The log itself, and so the other hosts, can continue."""


class MirroredLog:
    """Implements CommitLog on source, and copies each of its own writes to the mirror."""

    def __init__(self, source: CommitLog, directory: RunDirectory, is_only_host: bool) -> None:
        self._source, self._directory, self._is_only_host = source, directory, is_only_host
        self._mirror: SqliteLog | None = None

    def update_mirror(self) -> None:
        """Copy what the mirror lacks. Raise LogCorruptError if it is no prefix of the log."""
        with self._translate_write_errors():
            if self._mirror is None:
                copy_log(self._source, self._directory.commit_log)
                self._mirror = SqliteLog(self._directory.commit_log)
            else:
                self._mirror.import_log(self._source)

    def acquire_term(self, expected_term: int, leader_id: str) -> int | None:
        if term := self._source.acquire_term(expected_term, leader_id):
            self.update_mirror()
        return term

    def append(self, term: int, index: int, payload: bytes) -> None:
        if self._is_only_host:
            write_position(self._directory, SeenEntry(index + 1, hash_payload(payload)))
        self._source.append(term, index, payload)
        if self._mirror is not None:
            with contextlib.suppress(FencedError), self._translate_write_errors():
                return self._mirror.append(term, index, payload)
        return self.update_mirror()

    @contextlib.contextmanager
    def _translate_write_errors(self) -> Iterator[None]:
        try:
            yield
        except LogUnwritableError as error:  # Reading source never raises it.
            raise MirrorUnwritableError(str(error)) from error

    def get_leadership(self) -> Leadership:
        return self._source.get_leadership()

    def read_entries(self, first_index: int = 0) -> Iterator[LogEntry]:
        return self._source.read_entries(first_index)

    def read_entry(self, index: int) -> LogEntry:
        return self._source.read_entry(index)

    def read_terms(self) -> list[TermRecord]:
        return self._source.read_terms()

    def get_length(self) -> int:
        return self._source.get_length()

    def is_archived(self) -> bool:
        return self._source.is_archived()

    def close(self) -> None:
        if self._mirror is not None:
            self._mirror.close()
        self._source.close()


def add_mirror(
    log: CommitLog, scenario: Scenario, deployment: Deployment, directory: RunDirectory
) -> CommitLog:
    """Return the log through which this host must acquire terms and append."""
    if deployment.host_index > 0 or not scenario.cluster.etcd_endpoints:
        return log
    return MirroredLog(log, directory, is_only_host=len(deployment.hosts) <= 1)
