"""Runs one host's processes for a log that it may join."""

import contextlib
import dataclasses
from collections.abc import Callable
from functools import partial

from orbital_rebalancer.base.errors import (
    DivergenceError,
    InfeasibleError,
    InputError,
    LimitsChangedError,
)
from orbital_rebalancer.base.processes.descriptors import advance_log_offsets
from orbital_rebalancer.base.stages import enter_stage
from orbital_rebalancer.execution.job import Job
from orbital_rebalancer.jobs.job_setup import PreparedJob
from orbital_rebalancer.jobs.outputs import write_json
from orbital_rebalancer.jobs.preview.forecasts import (
    discard_outdated_forecast,
    prepare_first_decision,
    write_forecast,
)
from orbital_rebalancer.records.log import get_stopping_limits
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.results.fault_history import find_last_terms
from orbital_rebalancer.results.writer import write_results
from orbital_rebalancer.runs.finishing import verify_stores
from orbital_rebalancer.runs.log_compaction import LogCompactor
from orbital_rebalancer.runs.stale_releases import find_stale_releases, list_intact_tiles
from orbital_rebalancer.runs.stopped_log import SNAPSHOT_TIMEOUT_S, StoppedLog
from orbital_rebalancer.runtime.hosts.cluster import (
    LauncherHooks,
    bind_host,
    query_fingerprint,
    run_host,
)
from orbital_rebalancer.runtime.hosts.control import Progress
from orbital_rebalancer.runtime.processes.tasks import Task

ProgressCallback = Callable[[Progress], None] | None


def run_cluster(
    prepared: PreparedJob, log: StoppedLog, is_fresh: bool, on_progress: ProgressCallback
) -> float:
    """Return the provisioning time. A run that stops still gets its tables and models.

    If is_fresh, the log has no entry, and the stores are provisioned.
    """
    job, directory, host_index = prepared.job, log.directory, log.deployment.host_index
    if not job.scenario.ground.archive:
        stale_releases, list_tiles = find_stale_releases(job, log), partial(list_intact_tiles, job)
        job = dataclasses.replace(job, stale_releases=stale_releases, list_intact_tiles=list_tiles)
    fingerprint, description = prepared.fingerprint, "Starting the satellites and planning"
    if log.host_count > 1:
        fingerprint = query_fingerprint(job.scenario, log.deployment, fingerprint)
        fingerprint = fingerprint._replace(limits=get_stopping_limits(job.scenario.training))
        description = (
            f"Waiting for {log.host_count} hosts with the same code, scenario and inputs "
            f"(here: code {fingerprint.code}, job {job.job_id})"
        )
    start_stage, provisioning_wall_s = contextlib.ExitStack(), 0.0

    compactor = LogCompactor(job, log)

    def report_progress(progress: Progress) -> None:
        start_stage.close()
        compactor.observe_epoch(progress.epoch)
        write_json(directory.progress, progress, is_durable=False)
        if on_progress is not None:
            on_progress(progress)

    initial_activity = _describe_activity(directory) if log.host_count > 1 else None
    with contextlib.ExitStack() as stack:
        topology = bind_host(job, log.deployment, fingerprint)
        stack.callback(topology.close)
        log_offsets = stack.enter_context(contextlib.ExitStack())
        log_offsets.enter_context(advance_log_offsets())
        tasks, settings = list[Task](), job.scenario.cluster
        discard_outdated_forecast(job.scenario, directory)
        has_forecast = directory.forecast.exists() or job.scenario.training.is_asynchronous
        if host_index == 0 and not has_forecast:
            timeouts_s = (settings.failure_timeout_s, settings.stall_timeout_s)
            # With processes, the search instead overlaps the start of the satellites.
            is_serial = is_fresh and log.deployment.engine == "in-process"
            planner = prepare_first_decision(job.planner) if is_serial else None
            run_forecast = partial(write_forecast, prepared.inputs, directory, planner)
            tasks.append(Task("the forecast", run_forecast, *timeouts_s))
            stack.callback(tasks[0].close)
        write_inventory = partial(verify_stores, job, log.deployment, directory)
        hooks = LauncherHooks(report_progress, write_inventory, tasks)
        try:
            with (
                enter_stage("Waiting for the next commit"),
                start_stage,
                contextlib.closing(compactor),
            ):
                start_stage.enter_context(enter_stage(description))
                provisioning_wall_s = run_host(
                    job, log.deployment, topology, directory, is_fresh, hooks
                )
        except DivergenceError as error:
            if host_index > 0:
                raise InfeasibleError(str(error)) from error
            log.finish_job("diverged", str(error))
        except LimitsChangedError:
            raise
        except BaseException:
            log_offsets.close()  # write_results calls the user's model in this process.
            if host_index == 0:
                _write_stopped_results(job, log, initial_activity)
            raise
        for task in tasks:
            with enter_stage("Waiting for the forecast"):
                task.wait_for_outcome(settings.stall_timeout_s)
    return provisioning_wall_s


def _write_stopped_results(job: Job, log: StoppedLog, initial_activity: object) -> None:
    """The log may be empty or unreachable, and the disk full."""
    errors = InputError, InfeasibleError, OSError
    # The history of a host 0 that has met no other host shows no gap for the later entries.
    if log.host_count > 1 and initial_activity != _describe_activity(log.directory):
        with contextlib.suppress(*errors):
            log.update_mirror(timeout_s=SNAPSHOT_TIMEOUT_S)
    with contextlib.suppress(*errors):
        write_results(job, log.directory)


def _describe_activity(directory: RunDirectory) -> tuple[object, ...]:
    """Return a value that changes once host 0 takes part in a term, or fetches a host's files."""
    paths = (*directory.history.glob("host-[!0]*"), *directory.tensors.glob("*"))
    return find_last_terms(directory), {path: path.stat().st_size for path in paths}
