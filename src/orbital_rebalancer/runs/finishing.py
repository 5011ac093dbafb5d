"""Finishes one host's part of a run: its inventory, its handover and its summary."""

import os
import time
from functools import partial
from pathlib import Path
from typing import Any

from orbital_rebalancer.base.files import sync_path
from orbital_rebalancer.base.stages import enter_stage
from orbital_rebalancer.checker.inventory import write_inventory
from orbital_rebalancer.execution.job import Job
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.runs.finished_inventories import restore_finished_inventories
from orbital_rebalancer.runs.outputs import (
    write_json,
)
from orbital_rebalancer.runs.results import write_results
from orbital_rebalancer.runs.stopped_log import StoppedLog
from orbital_rebalancer.runtime.cluster import (
    hand_over_history,
    wait_for_result,
)
from orbital_rebalancer.runtime.history_writer import truncate_at_holes
from orbital_rebalancer.runtime.tasks import Task


def hand_over_after_restart(job: Job, log: StoppedLog) -> None:
    """Leave the history and inventory for host 0, if this host was stopped before it could."""
    directory = log.directory
    if not directory.summary.exists() and directory.history.exists() and not log.is_empty():
        truncate_at_holes(directory.history)
        _write_host_inventory(job, log)
        hand_over_history(job.scenario, log.deployment, directory)


def verify_stores(job: Job, directory: RunDirectory, host_index: int, satellites: range) -> None:
    byte_count = job.dataset.spec.record_byte_count
    write_inventory(directory, host_index, satellites, job.initial_counts, byte_count)


@enter_stage("Verifying the stored tiles")
def _write_host_inventory(job: Job, log: StoppedLog) -> None:
    settings, host_index = job.scenario.cluster, log.deployment.host_index
    function = partial(verify_stores, job, log.directory, host_index, log.satellites)
    timeouts_s = (settings.failure_timeout_s, settings.stall_timeout_s)
    wait_for_result(Task("the store verification", function, *timeouts_s))


def write_summary(
    job: Job, log: StoppedLog, provisioning_wall_s: float, wall_time_s: float | None = None
) -> dict[str, Any]:
    directory = log.directory
    if log.deployment.hosts:  # another job may have taken the log's name meanwhile
        log.verify_log(job.job_id)
    log.copy_from_etcd()
    log.delete_handovers()
    restore_finished_inventories(directory)
    _write_host_inventory(job, log)
    summary = write_results(job, directory)
    # summary.json marks the run as finished, so everything else must be durable before it.
    for parent in (directory.models, directory.history, directory.root):
        for path in filter(Path.exists, (*parent.iterdir(), parent)):
            sync_path(path)
    summary["provisioning_wall_s"] = provisioning_wall_s
    summary["wall_time_s"] = wall_time_s or _measure_process_age_s()
    publish_summary(directory, summary)
    directory.finished_inventories.unlink(missing_ok=True)
    if not summary["missing_tile_counts"]:  # `resume` needs the log to restore them
        log.delete_from_etcd()
    return summary


def publish_host_summary(
    directory: RunDirectory, host_index: int, open_log_id: str = ""
) -> dict[str, Any]:
    """open_log_id is the first leader of a log that may still be open, as after --finish."""
    summary = {"host_index": host_index, "reason": "host 0 has the results"}
    if open_log_id:
        summary["open_log_id"] = open_log_id
    publish_summary(directory, summary)
    return summary


def publish_summary(directory: RunDirectory, summary: dict[str, Any]) -> None:
    """Return once the run is durably finished."""
    write_json(directory.summary, summary)
    sync_path(directory.root)


def _measure_process_age_s() -> float:
    """Return the time since this command started. Each run has a process of its own."""
    start_ticks = Path("/proc/self/stat").read_text().rpartition(")")[2].split()[19]
    return time.clock_gettime(time.CLOCK_BOOTTIME) - int(start_ticks) / os.sysconf("SC_CLK_TCK")
