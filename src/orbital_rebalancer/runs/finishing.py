"""Finishes one host's part of a run: its inventory, its result upload and its summary."""

import contextlib
import os
import time
from collections.abc import Callable, Iterable
from functools import partial
from pathlib import Path
from typing import Any

from orbital_rebalancer.base.files import sync_path
from orbital_rebalancer.base.stages import enter_stage
from orbital_rebalancer.checker.tiles.inventory import write_inventory
from orbital_rebalancer.checker.tiles.stores import StoreFormat
from orbital_rebalancer.execution.job import Job
from orbital_rebalancer.jobs.outputs import (
    write_json,
)
from orbital_rebalancer.records.chain import get_author
from orbital_rebalancer.records.log import Commit, Delivery, Lease, Plan, decode_log_record
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.results.log_guard import read_stored_payloads
from orbital_rebalancer.results.logged_facts import LoggedFacts
from orbital_rebalancer.results.writer import write_results
from orbital_rebalancer.runs.final_repair import repair_host_files
from orbital_rebalancer.runs.ground_files import restore_ground_files
from orbital_rebalancer.runs.host_directory import write_world
from orbital_rebalancer.runs.stopped_log import StoppedLog
from orbital_rebalancer.runtime.faults.final_faults import apply_final_faults
from orbital_rebalancer.runtime.files.history_writer import open_idle_history, truncate_at_holes
from orbital_rebalancer.runtime.hosts.cluster import (
    upload_history,
    wait_for_result,
)
from orbital_rebalancer.runtime.hosts.election import read_newest_payloads
from orbital_rebalancer.runtime.hosts.topology import Deployment
from orbital_rebalancer.runtime.processes.tasks import Task


def upload_after_restart(job: Job, log: StoppedLog) -> None:
    """Leave the history and inventory for host 0, since no launcher of this host has done so."""
    if log.directory.history.exists():
        truncate_at_holes(log.directory.history)
        _write_host_inventory(job, log)
        upload_history(job.scenario, log.deployment, log.directory)


def _find_job_end(newest_payloads: Iterable[bytes]) -> tuple[Plan | None, float]:
    """Return the log's last plan, and the mission time that the ground has reached since."""
    end_s = 0.0
    for record in map(decode_log_record, newest_payloads):
        if isinstance(record, Plan):
            return record, max(end_s, record.schedule.start_s)
        if isinstance(record, Commit | Delivery | Lease) and get_author(record) is None:
            end_s = max(end_s, record.time_s)
    return None, end_s


def verify_stores(
    job: Job, deployment: Deployment, directory: RunDirectory, satellites: range
) -> None:
    """Apply the last scheduled faults, and write this host's inventory. Call it in a child."""
    with contextlib.closing(deployment.open_log(job.scenario, directory.commit_log)) as log:
        last_plan, end_s = _find_job_end(read_newest_payloads(log))
    host_index = deployment.host_index
    store_format = StoreFormat(job.dataset.spec.record_byte_count, job.has_tile_references)
    open_history = partial(open_idle_history, directory.history, host_index, satellites)
    apply_final_faults(job, directory, satellites, end_s, open_history)
    repair_host_files(job, directory, satellites, open_history)
    write_inventory(
        directory, host_index, satellites, job.role_config.genesis, store_format, last_plan
    )


@enter_stage("Verifying the stored tiles")
def _write_host_inventory(
    job: Job, log: StoppedLog, run_concurrently: Callable[[], None] = lambda: None
) -> None:
    settings = job.scenario.cluster
    function = partial(verify_stores, job, log.deployment, log.directory, log.satellites)
    timeouts_s = (settings.failure_timeout_s, settings.stall_timeout_s)
    with contextlib.closing(Task("the store verification", function, *timeouts_s)) as task:
        run_concurrently()
        wait_for_result(task)


def _log_inventories(job: Job, log: StoppedLog) -> None:
    """Write host 0's inventory, and append the inventories and faults that the log lacks."""
    facts = LoggedFacts(log.directory)

    def read_facts() -> None:
        for record in map(decode_log_record, read_stored_payloads(log.directory)):
            facts.add_record(record)

    _write_host_inventory(job, log, read_facts)
    lost_ground_tiles = restore_ground_files(job, log.directory)
    if (inventories := facts.collect_unlogged_facts(lost_ground_tiles)) is not None:
        log.append_inventories(inventories)


def write_summary(job: Job, log: StoppedLog, provisioning_wall_s: float) -> dict[str, Any]:
    directory = log.directory
    log.copy_from_etcd()
    _log_inventories(job, log)
    write_world(directory, job)  # The results read it, and it has no checksum.
    summary = write_results(job, directory)
    # summary.json marks the run as finished, so everything else must be durable before it.
    for parent in (directory.models, directory.history, directory.root):
        for path in filter(Path.exists, (*parent.iterdir(), parent)):
            sync_path(path)
    summary["engine"] = log.deployment.engine
    summary["provisioning_wall_s"] = provisioning_wall_s
    summary["wall_time_s"] = _measure_process_age_s()
    publish_summary(directory, summary)
    return summary


def publish_host_summary(directory: RunDirectory, host_index: int) -> dict[str, Any]:
    summary = {"host_index": host_index, "reason": "host 0 has the results"}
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
