"""Decides whether a host other than 0 joins a job that had finished when the host started."""

import time
from collections.abc import Callable, Iterable

from orbital_rebalancer.base.errors import InfeasibleError
from orbital_rebalancer.base.stages import enter_stage
from orbital_rebalancer.records.log import Continuation, decode_log_record
from orbital_rebalancer.records.store import Gauge
from orbital_rebalancer.runs.log_guard import build_violation
from orbital_rebalancer.runs.stopped_log import (
    POLL_INTERVAL_S,
    REOPENING_TIMEOUT_FACTOR,
    StoppedLog,
)
from orbital_rebalancer.runtime.cluster import has_executed_plans, mark_provisioned
from orbital_rebalancer.runtime.joined_log import begins_job
from orbital_rebalancer.runtime.log_state import LogState


def continues_job(job_id: str, payloads: Iterable[bytes]) -> bool:
    """Return whether payloads reopen job_id. A later job may have reused the log's name."""
    payloads = iter(payloads)
    is_same_job, records = begins_job(job_id, payloads), map(decode_log_record, payloads)
    return is_same_job and any(isinstance(record, Continuation) for record in records)


def wait_for_open_job(
    log: StoppedLog,
    verify_log: Callable[[], None],
    is_resumed: bool,
    has_new_limits: bool,
    gauges: dict[int, Gauge],
) -> bool:
    """Return False if the job is over, and True once this host has a log to join, or a new job.

    Only host 0 can reopen a job, or declare an archived log's name free for a new one. So a
    host without satellites never takes an archived log for a job that has yet to begin.
    verify_log is called again after a wait. With has_new_limits, gauges are published for host 0.
    """
    directory, settings = log.directory, log.scenario.cluster
    has_satellites = directory.satellites.exists()
    has_journals = has_executed_plans(directory, log.satellites)

    def has_finished(state: LogState) -> bool:
        # The log of a finished job may also have been deleted, while host 0 has its copy.
        return state.has_finished or (not state.has_entries and directory.summary.exists())

    def is_log_absent(state: LogState) -> bool:
        # Either the log is lost, or this host missed the end and etcd has been replaced since.
        return has_journals and not (state.has_entries or has_finished(state))

    state = log.read_state()
    if has_new_limits:
        log.publish_gauges(gauges)
    if not (has_finished(state) or is_log_absent(state)):
        return True
    if has_finished(state) and has_satellites and not (is_resumed or has_new_limits):
        return False
    if not has_satellites:
        mark_provisioned(log.scenario, log.deployment, False)
    changed_s = time.monotonic()
    with enter_stage("Waiting for host 0 to start or reopen the job"):
        while has_finished(state) or is_log_absent(state):
            # Host 0 keeps the log in etcd while tiles are missing, and `resume` restores them.
            expects_work = has_new_limits or not has_satellites or state.has_entries
            timeout_s = settings.stall_timeout_s
            if not (expects_work or state.restored_entry_count or is_log_absent(state)):
                timeout_s = min(timeout_s, REOPENING_TIMEOUT_FACTOR * settings.failure_timeout_s)
            if time.monotonic() - changed_s > timeout_s:
                if is_log_absent(state):
                    raise build_violation(
                        f"the commit log is empty, but the satellites in {directory.satellites} "
                        "have executed plans, and host 0 did not restore its copy of the log "
                        "within cluster.stall_timeout_s"
                    )
                if has_satellites and not has_new_limits:
                    return False
                raise InfeasibleError(
                    f"the job {log.deployment.run_name!r} has finished, and host 0 did not reopen "
                    "it or start a new one within cluster.stall_timeout_s"
                )
            time.sleep(POLL_INTERVAL_S)
            previous_state, state = state, log.read_state()
            if state != previous_state:
                changed_s = time.monotonic()
                if has_new_limits:  # Archiving the log has deleted its metadata.
                    log.publish_gauges(gauges)
    verify_log()
    return True
