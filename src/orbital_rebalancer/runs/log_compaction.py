"""Keeps the log in etcd and the replay of a start short, in a process beside a host's job."""

import contextlib
import sys
from collections.abc import Iterable
from functools import partial
from typing import TYPE_CHECKING, cast

from orbital_rebalancer.execution.job import Job
from orbital_rebalancer.protocol.ground.ground_log import GroundLog
from orbital_rebalancer.records.log import Plan, decode_log_record
from orbital_rebalancer.results.log_guard import VerifiedChain
from orbital_rebalancer.runs.stale_gauges import DebitBounds
from orbital_rebalancer.runs.stale_releases import ReleaseReplay
from orbital_rebalancer.runs.stopped_log import StoppedLog
from orbital_rebalancer.runtime.faults.plan_faults import PlanFaults
from orbital_rebalancer.runtime.hosts.control import StopRun
from orbital_rebalancer.runtime.hosts.election import read_newest_entries
from orbital_rebalancer.runtime.processes.activity import ObserverClock
from orbital_rebalancer.runtime.processes.leader_replay import open_leader_snapshot
from orbital_rebalancer.runtime.processes.tasks import Task
from orbital_rebalancer.storage.commit_log import CommitLog, LogEntry
from orbital_rebalancer.storage.log_snapshots import SnapshotFile

if TYPE_CHECKING:
    from orbital_rebalancer.storage.etcd_log import EtcdLog

MIN_INTERVAL_EPOCHS, MAX_INTERVAL_EPOCHS = 16, 256
INTERVAL_SATELLITE_EPOCHS = 2**18
"""A start replays up to one interval, in a time that follows the satellites times the epochs."""


def compute_interval_epochs(satellite_count: int) -> int:
    epoch_count = max(INTERVAL_SATELLITE_EPOCHS // satellite_count, MIN_INTERVAL_EPOCHS)
    return min(epoch_count, MAX_INTERVAL_EPOCHS)


def _list_snapshots(job: Job, log: StoppedLog) -> Iterable[SnapshotFile]:
    yield log.open_snapshot(VerifiedChain(job.job_id))
    if job.scenario.training.aggregator != "ground":
        yield log.open_snapshot(DebitBounds())
    if not job.scenario.ground.archive:
        yield log.open_snapshot(ReleaseReplay())
    if log.deployment.host_index <= job.scenario.cluster.standby_count:
        folds = GroundLog(job.build_leader_config(0), 0), PlanFaults(job)
        yield open_leader_snapshot(job, log.deployment, log.directory, *folds)


def compact_log(log: StoppedLog, commit_log: CommitLog, snapshots: Iterable[SnapshotFile]) -> None:
    """Extend snapshots and this host's archive to the last plan. Every step is safe to repeat."""

    def is_plan(entry: LogEntry) -> bool:
        return isinstance(decode_log_record(entry.payload), Plan)

    if (plan := next(filter(is_plan, read_newest_entries(commit_log)), None)) is None:
        return
    for snapshot in snapshots:
        snapshot.extend_snapshot(commit_log.read_entries, plan.index)
    if log.host_count > 1:  # One host's disk would be the only copy.
        from orbital_rebalancer.storage.log_archive import archive_entries

        hosts = log.deployment.host_index, log.host_count
        archive_entries(cast("EtcdLog", commit_log), *hosts, plan.index + 1)


def _run_compaction(job: Job, log: StoppedLog) -> None:
    with contextlib.closing(log.open_log()) as commit_log:
        compact_log(log, commit_log, _list_snapshots(job, log))


class LogCompactor:
    """Starts one compaction in each interval of epochs. The job neither waits for nor needs it."""

    def __init__(self, job: Job, log: StoppedLog) -> None:
        self._job, self._log = job, log
        self._interval_epochs = compute_interval_epochs(job.world.satellite_count)
        self._interval, self._clock = 0, ObserverClock()
        self._task: Task | None = None

    def observe_epoch(self, epoch: int) -> None:
        if (task := self._task) is not None:
            task.inspect_process(self._clock.measure_tick_s())
            if isinstance(task.outcome, StopRun):
                print(f"The log was not compacted: {task.outcome.reason}", file=sys.stderr)
            self._task = task if task.outcome is None else None
        if self._task is None and (interval := epoch // self._interval_epochs) > self._interval:
            settings, self._interval = self._job.scenario.cluster, interval
            function = partial(_run_compaction, self._job, self._log)
            timeouts_s = settings.failure_timeout_s, settings.stall_timeout_s
            self._task = Task("the compaction of the log", function, *timeouts_s)

    def close(self) -> None:
        if self._task is not None:
            self._task.close()
