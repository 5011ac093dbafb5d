"""Starts a new leader from its host's snapshot of the log."""

from collections.abc import Iterator

from orbital_rebalancer.execution.job import Job
from orbital_rebalancer.protocol.ground.ground_log import GroundLog
from orbital_rebalancer.records.log import get_stopping_limits
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.runtime.faults.plan_faults import PlanFaults
from orbital_rebalancer.runtime.hosts.host import Host
from orbital_rebalancer.runtime.hosts.topology import Deployment
from orbital_rebalancer.storage.commit_log import CommitLog, select_payloads
from orbital_rebalancer.storage.log_snapshots import SnapshotFile


def open_leader_snapshot(
    job: Job, deployment: Deployment, directory: RunDirectory, log: GroundLog, faults: PlanFaults
) -> SnapshotFile:
    """The stopping rule depends on the limits, so new limits cost one replay of the whole log."""
    key = f"{deployment.code_hash} {job.job_id} {get_stopping_limits(job.scenario.training)}"
    return SnapshotFile(directory.snapshots / type(log).__name__, key, (log, faults))


def read_leader_payloads(
    host: Host, commit_log: CommitLog, term: int, log: GroundLog, faults: PlanFaults
) -> Iterator[bytes]:
    """Restore the new log and faults, and yield the payloads that log still lacks."""
    snapshot = open_leader_snapshot(host.job, host.deployment, host.directory, log, faults)
    entries = snapshot.restore_folds(commit_log.read_entries, term)
    yield from faults.replay_log(select_payloads(entries, term))
