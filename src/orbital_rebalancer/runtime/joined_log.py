"""Which log in etcd a launcher of several hosts has joined. Another job may reuse its name."""

import contextlib
from collections.abc import Iterable
from typing import TYPE_CHECKING, cast

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.files import publish_file
from orbital_rebalancer.records.log import Genesis, decode_log_record
from orbital_rebalancer.runtime.host import Host
from orbital_rebalancer.storage.commit_log import CommitLog, LogCorruptError

if TYPE_CHECKING:
    from orbital_rebalancer.storage.etcd_log import EtcdLog


def begins_job(job_id: str, payloads: Iterable[bytes]) -> bool:
    """Return whether the first of payloads is the Genesis of job_id."""
    genesis = next(map(decode_log_record, payloads), None)
    return isinstance(genesis, Genesis) and genesis.job_id == job_id


class JoinedLog:
    """Its record is in the launcher's shared memory, so it outlives a coordinator."""

    def __init__(self, host: Host, log: CommitLog) -> None:
        self._host, self._log = host, cast("EtcdLog", log)
        self._has_several_hosts = host.topology.host_count > 1
        self._is_genesis_verified = False

    @property
    def initial_term(self) -> int:
        """The first nonzero term that a coordinator of this launcher has read or acquired."""
        return self._host.counters.initial_term[0]

    def record_term(self, term: int, first_leader_id: str = "") -> None:
        """Record the log that has term, unless one is recorded. By default the id is read."""
        if self._has_several_hosts and term and not self.initial_term:
            buffer = self._host.counters.first_leader_id
            data = (first_leader_id or self._log.read_first_leader_id()).encode()
            publish_file(self._host.directory.log_id, [data])
            buffer[:] = data.ljust(len(buffer), b"\0")[: len(buffer)]
            self._host.counters.initial_term[0] = term

    def is_job_archived(self) -> bool:
        """Return whether the recorded log is archived, even if its name is reused."""
        if not (self._has_several_hosts and self.initial_term):
            return False
        first_leader_id = self._host.counters.first_leader_id[:].rstrip(b"\0")
        return self._log.is_job_archived(first_leader_id.decode())

    def reject_reused_name(self) -> None:
        """Raise InputError if the recorded log is archived, and a later job has a term."""
        if self.is_job_archived() and self._log.get_leadership().term:
            # A launcher that ends as finished would hand its history to that job.
            raise InputError("this job has finished, and another job uses its run name")

    def verify_genesis(self) -> None:
        """Raise InputError if another job has begun the log since the launcher found it empty."""
        if self._is_genesis_verified or not self._has_several_hosts:
            return
        with contextlib.suppress(LogCorruptError):  # The replay of a term reports it.
            if entry := next(self._log.read_entries(), None):
                if not begins_job(self._host.job.job_id, [entry.payload]):
                    raise InputError(
                        f"the commit log {self._host.deployment.run_name!r} belongs to another "
                        "job. Use another --run-name."
                    )
                self._is_genesis_verified = True
