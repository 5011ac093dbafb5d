"""What the commit log says about its job, for a host that starts or has been isolated."""

import contextlib
import time
from typing import TYPE_CHECKING, cast

import msgspec

from orbital_rebalancer.runtime.election import RESTART_GRACE_FACTOR, has_job_finished
from orbital_rebalancer.runtime.host import Host
from orbital_rebalancer.runtime.joined_log import JoinedLog
from orbital_rebalancer.storage.commit_log import CommitLog, LogCorruptError, LogUnavailableError

if TYPE_CHECKING:
    from orbital_rebalancer.storage.etcd_log import EtcdLog


class LogState(msgspec.Struct, frozen=True):
    has_entries: bool = False
    has_finished: bool = False
    """The last entry is a Finish, or the log is archived."""
    restored_entry_count: int = 0
    """Of an archived log. It grows while host 0 copies the log back to etcd."""

    @property
    def is_open(self) -> bool:
        return self.has_entries and not self.has_finished


def read_log_state(log: CommitLog) -> LogState:
    """Return a state that log has had, although host 0 may archive or restore it meanwhile."""
    while True:
        was_archived, length = log.is_archived(), log.get_length()
        try:
            has_finished = has_job_finished(log) if length else was_archived
        except LogCorruptError:
            if not log.is_archived() or log.get_length():
                raise
        else:
            if (log.is_archived(), log.get_length() > 0) == (was_archived, length > 0):
                break
    if has_finished and not length:
        return LogState(False, True, cast("EtcdLog", log).count_stored_entries())
    return LogState(length > 0, has_finished)


def wait_for_job_end(host: Host) -> None:
    """Return once the job has finished, and its leader has had time to tell the launchers.

    A host that was partitioned until then finds no launcher that could tell it.
    """
    scenario = host.job.scenario
    interval_s = RESTART_GRACE_FACTOR * scenario.cluster.failure_timeout_s
    with contextlib.closing(host.deployment.open_log(scenario, host.directory.commit_log)) as log:
        had_finished = False
        while True:
            time.sleep(interval_s)
            with contextlib.suppress(LogUnavailableError):
                has_finished = read_log_state(log).has_finished
                if has_finished and had_finished:
                    JoinedLog(host, log).reject_reused_name()
                    return
                had_finished = has_finished
