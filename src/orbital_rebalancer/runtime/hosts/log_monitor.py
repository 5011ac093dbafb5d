"""Follows the log for the launcher of one of several hosts, which may hear from no leader."""

import contextlib
import dataclasses
import time
from pathlib import Path
from typing import TYPE_CHECKING, cast

from orbital_rebalancer.base.errors import LimitsChangedError
from orbital_rebalancer.records.log_head import hash_payload
from orbital_rebalancer.runtime.hosts.election import (
    RESTART_GRACE_FACTOR,
    has_job_finished,
    require_logged_limits,
)
from orbital_rebalancer.runtime.hosts.enrollment import grant_enrollments
from orbital_rebalancer.runtime.hosts.host import Host
from orbital_rebalancer.runtime.replication.mirror import MirroredLog
from orbital_rebalancer.runtime.replication.position_file import SeenEntry, write_position
from orbital_rebalancer.storage.commit_log import LogCorruptError, LogUnavailableError

if TYPE_CHECKING:
    from orbital_rebalancer.storage.etcd_log import EtcdLog

POLL_INTERVAL_S = 0.5


class _LogMonitor:
    def __init__(self, host: Host, log: "EtcdLog") -> None:
        self._host, self._log = host, log
        self._mirror = MirroredLog(log, host.directory, is_only_host=False)
        self._checked_term = 0
        """The last term whose first entry has been read."""

    def follow_log(self) -> None:
        """Raise LimitsChangedError unless the launcher has the limits and the log of its run."""
        from orbital_rebalancer.storage.log_archive import exchange_entries  # which loads gRPC

        log, term = self._log, self._log.get_leadership().term
        if not (length := log.get_length()):
            self._require_unused_name()
            return
        if term != self._checked_term:
            last_term = log.read_entry(length - 1).term
            require_logged_limits(log, self._host.job.scenario.training)
            self._checked_term = last_term
            self.record_position()
        connections = enumerate(self._host.counters.connected_hosts)
        running_hosts = [index for index, is_connected in connections if is_connected]
        grant_enrollments(log, self._host.deployment, running_hosts)
        exchange_entries(log, self._host.topology.host_index)
        # Until an attempt has begun here, the history has no gap for what a backup has missed.
        if self._host.topology.host_index == 0 and self._host.counters.leader_endpoint[0]:
            self._mirror.update_mirror()

    def _require_unused_name(self) -> None:
        """A host that has found no log and created one must follow a log that host 0 restores."""
        host, log = self._host, self._log
        log_id = log.read_named_log_id(host.deployment.run_name)
        if log_id in ("", log.log_id) or log.is_archived():
            return
        deployment = dataclasses.replace(host.deployment, log_id=log_id)
        with contextlib.closing(deployment.open_log(host.job.scenario, Path())) as named_log:
            if named_log.get_length():
                raise LimitsChangedError(f"the run's name points to the log {log_id}")

    def record_position(self) -> None:
        if length := self._log.get_length():
            head_hash = hash_payload(self._log.read_entry(length - 1).payload)
            write_position(self._host.directory, SeenEntry(length, head_hash))


def monitor_log(host: Host) -> None:
    """Return once the job has finished, and its leader has had time to tell the launchers.

    A host that was partitioned until then finds no launcher that could tell it.
    """
    scenario = host.job.scenario
    interval_s = RESTART_GRACE_FACTOR * scenario.cluster.failure_timeout_s
    log = cast("EtcdLog", host.deployment.open_log(scenario, host.directory.commit_log))
    with contextlib.closing(log):
        monitor, had_finished = _LogMonitor(host, log), False
        inspection_s = time.monotonic() + interval_s
        while True:
            time.sleep(min(POLL_INTERVAL_S, interval_s))
            with contextlib.suppress(LogUnavailableError):
                try:
                    monitor.follow_log()
                    if time.monotonic() < inspection_s:
                        continue
                    monitor.record_position()
                    has_finished = log.is_archived() or has_job_finished(log)
                except LogCorruptError:
                    if not log.is_archived():  # Otherwise host 0 has deleted it meanwhile.
                        raise
                    continue
                if has_finished and had_finished:
                    return
                had_finished, inspection_s = has_finished, time.monotonic() + interval_s
