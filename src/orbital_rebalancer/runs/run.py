"""Runs a scenario on real processes, and writes its run directory."""

import contextlib
import dataclasses
import os
import secrets
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path
from typing import Any, Literal

import msgspec

from orbital_rebalancer.base.descriptors import advance_log_offsets
from orbital_rebalancer.base.errors import DivergenceError, InfeasibleError, InputError
from orbital_rebalancer.base.file_lock import lock_file
from orbital_rebalancer.base.stages import enter_stage
from orbital_rebalancer.execution.job import Job
from orbital_rebalancer.prediction.calibration import read_profile
from orbital_rebalancer.prediction.ground_training import estimate_ground_training
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.runs.copied_run import separate_from_original
from orbital_rebalancer.runs.fault_checkpoint import require_old_disks
from orbital_rebalancer.runs.fault_history import find_last_terms
from orbital_rebalancer.runs.finishing import (
    hand_over_after_restart,
    publish_host_summary,
    publish_summary,
    verify_stores,
    write_summary,
)
from orbital_rebalancer.runs.forecasts import load_forecast
from orbital_rebalancer.runs.identity import (
    HostOptions,
    read_identity,
)
from orbital_rebalancer.runs.inherited_log import is_at_recorded_path
from orbital_rebalancer.runs.inputs import Inputs
from orbital_rebalancer.runs.job_setup import (
    PreparedJob,
    prepare_job,
    store_job,
)
from orbital_rebalancer.runs.late_host import continues_job, wait_for_open_job
from orbital_rebalancer.runs.log_guard import verify_finished_run
from orbital_rebalancer.runs.migration import migrate_run
from orbital_rebalancer.runs.outputs import (
    IDENTITY_FILE,
    read_json,
    require_empty_directory,
    require_writable_directory,
    require_writable_stores,
    write_json,
)
from orbital_rebalancer.runs.reopening import (
    approve_limits,
    has_changed_limits,
    has_reached_target,
    must_fetch_result,
    prepare_replacement,
    validate_against_leader_limits,
    validate_late_host_zero,
    validate_limits,
    wait_for_approval,
)
from orbital_rebalancer.runs.results import write_results
from orbital_rebalancer.runs.stale_releases import find_stale_releases, list_intact_tiles
from orbital_rebalancer.runs.stopped_log import SNAPSHOT_TIMEOUT_S, StoppedLog
from orbital_rebalancer.runs.stored_settings import read_accepted_settings, store_settings
from orbital_rebalancer.runtime.activity import SharedCounters
from orbital_rebalancer.runtime.cluster import (
    bind_host,
    hand_over_history,
    has_executed_plans,
    query_log_state,
    run_host,
)
from orbital_rebalancer.runtime.control import Progress
from orbital_rebalancer.runtime.gauge_file import read_gauges
from orbital_rebalancer.runtime.tasks import Task
from orbital_rebalancer.runtime.topology import ClusterTopology, Deployment
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.transport.credentials import derive_credentials, read_secret

__all__ = [
    "HostOptions",
    "LaunchMode",
    "Progress",
    "ProgressCallback",
    "delete_finished_log",
    "launch_host",
    "lock_directory",
    "open_deployment",
    "repeat_handovers",
    "run_scenario",
]

ProgressCallback = Callable[[Progress], None] | None
LaunchMode = Literal["run", "reopen", "finish"]
"""run leaves a finished job alone, reopen continues it, and finish ends an unfinished one."""
LOCK_ATTEMPT_COUNT = 10


def run_scenario(
    inputs: Inputs, output_directory: Path, on_progress: ProgressCallback = None
) -> dict[str, Any]:
    """Run the job on this host and return its summary."""
    require_empty_directory(output_directory)
    options = HostOptions(secrets.token_hex(8))
    return launch_host(inputs, output_directory, options, read_secret(None), on_progress)


def launch_host(
    inputs: Inputs,
    run_directory: Path,
    options: HostOptions,
    secret: str | None,
    on_progress: ProgressCallback = None,
    mode: LaunchMode = "run",
    polls_satellites: bool = True,
) -> dict[str, Any]:
    """Start or continue one host's part of a run. Only host 0 returns the full summary.

    polls_satellites is that of the Continuation, if this start reopens the job.
    """
    directory = RunDirectory(Path(os.path.realpath(run_directory)))
    has_started = directory.scenario.exists() and (directory.root / IDENTITY_FILE).exists()
    prepared = prepare_job(inputs, run_directory, options, has_started)
    job, identity, fingerprint = prepared.job, prepared.identity, prepared.fingerprint
    if has_started:
        if mode == "run" and _has_been_reopened(job, directory, options, secret):
            mode = "reopen"
        if mode != "reopen" and directory.summary.exists():
            verify_finished_run(directory, job.job_id)
            delete_finished_log(job.scenario, directory, lambda: secret)
            return read_json(directory.summary)
    else:
        require_empty_directory(directory.root)
    with contextlib.ExitStack() as stack:
        deployment = stack.enter_context(open_deployment(job.scenario, options, secret))
        topology = stack.enter_context(contextlib.closing(bind_host(job, deployment, fingerprint)))
        stack.enter_context(lock_directory(directory))
        if mode != "finish":
            require_writable_stores(directory.satellites)
        satellites = topology.get_satellites(options.host_index)
        log = StoppedLog(job.scenario, deployment, directory, satellites)
        if has_started:
            log = separate_from_original(log)
            options = msgspec.structs.replace(options, run_name=log.deployment.run_name)
        verify_log = partial(log.verify_log, job.job_id)
        verify_log()
        if has_started and mode != "finish":  # A later horizon is validated against the gauges.
            log.discard_stale_gauges()
        if options.host_index > 0 and mode != "finish":
            has_new_limits = has_started and has_changed_limits(job, log)
            gauges = read_gauges(directory.root)
            if not wait_for_open_job(log, verify_log, mode == "reopen", has_new_limits, gauges):
                hand_over_after_restart(job, log)
                return publish_host_summary(directory, options.host_index)
        stack.enter_context(store_job(prepared, directory))
        summary = read_json(directory.summary) if directory.summary.exists() else None
        if options.host_index > 0 and mode == "finish":
            log.require_entries()
        if mode == "reopen" and summary and polls_satellites and not summary.get("reached_target"):
            require_old_disks(job, directory, topology)
        must_reopen = has_started and _prepare_continuation(job, log, mode)
        if mode == "reopen" and not must_reopen and must_fetch_result(job, log):
            is_replacement = not has_executed_plans(directory, log.satellites)
            must_reopen, polls_satellites = True, is_replacement and has_reached_target(log)
        provisioning_wall_s = 0.0
        identity = msgspec.structs.replace(
            identity,
            options=options,
            is_relocated=log.is_shared,
        )
        with store_settings(log, identity) as (on_accept, on_refusal):
            # After a stop, the difference from run.json makes `resume` repeat the reopening.
            must_reopen |= mode != "finish" and prepare_replacement(job, log)
            if must_reopen:
                published_wh = sum(
                    (summary or {}).get(key, 0.0) for key in ("energy_wh", "energy_after_target_wh")
                )
                undo_reopening = log.reopen_job(polls_satellites, published_wh)
                on_refusal.append(partial(_restore_finish, job, log, undo_reopening, summary))
            if mode != "finish" and options.host_index > 0:
                log.publish_gauges(None)
            elif mode != "finish" and len(options.hosts) > 1:
                approve_limits(job, log, must_reopen)
                on_refusal.insert(0, partial(_revoke_approval, log))
            if len(options.hosts) <= 1:
                on_accept()
            if mode != "finish":
                if has_started:
                    log.discard_stale_gauges()
                if stale_releases := find_stale_releases(job, log):
                    job = dataclasses.replace(job, stale_releases=stale_releases)
                if not job.scenario.ground.archive:
                    list_tiles = partial(list_intact_tiles, job)
                    job = dataclasses.replace(job, list_intact_tiles=list_tiles)
                provisioning_wall_s = _run_cluster(
                    prepared, job, log, topology, on_accept, on_progress
                )
            elif options.host_index == 0:
                log.finish_job("stopped", "finished early on request")
            else:  # Host 0 may have missed the last versions, and runs no launcher to fetch them.
                log.hand_over_tensors()
                hand_over_after_restart(job, log)
        if options.host_index > 0:
            open_log_id = log.read_first_leader_id() if mode == "finish" else ""
            return publish_host_summary(directory, options.host_index, open_log_id)
        if mode != "finish":  # The other hosts may have changed the limits during a pause.
            validate_late_host_zero(job, log, can_reopen=False)
        return write_summary(job, log, provisioning_wall_s)


def _has_been_reopened(
    job: Job, directory: RunDirectory, options: HostOptions, secret: str | None
) -> bool:
    """Return whether host 0 continues a job that this other host has seen finish."""
    if options.host_index == 0 or not directory.summary.exists():
        return False
    with (
        contextlib.suppress(InfeasibleError),
        open_deployment(job.scenario, options, secret) as deployment,
    ):
        path = directory.commit_log
        state = query_log_state(job.scenario, deployment, path, SNAPSHOT_TIMEOUT_S)
        if not state.is_open:
            return state.restored_entry_count > 0
        log = StoppedLog(job.scenario, deployment, directory, range(0))
        if open_log_id := read_json(directory.summary).get("open_log_id"):
            return bool(log.read_first_leader_id() == open_log_id)
        return log.inspect_payloads(partial(continues_job, job.job_id))
    return False  # etcd may have been stopped after the job


def _revoke_approval(log: StoppedLog) -> None:
    with contextlib.suppress(InfeasibleError):  # The caller reports the refusal.
        log.write_approved_limits(None)


def _restore_finish(
    job: Job, log: StoppedLog, undo_reopening: Callable[[], bool], summary: dict[str, Any] | None
) -> None:
    """After the other hosts have refused the new settings, publish the previous summary again."""
    with contextlib.suppress(InputError, InfeasibleError):  # The caller reports the refusal.
        if log.deployment.host_index > 0:
            if summary is not None:
                publish_summary(log.directory, summary)
        elif undo_reopening() and summary is not None:
            write_summary(job, log, summary["provisioning_wall_s"], summary["wall_time_s"])


def _prepare_continuation(job: Job, log: StoppedLog, mode: LaunchMode) -> bool:
    """Validate new stopping settings, and return whether the log must be reopened."""
    validate_late_host_zero(job, log, can_reopen=mode != "finish")
    directory, has_new_limits = log.directory, has_changed_limits(job, log)
    is_validated = mode != "finish" and validate_against_leader_limits(job, log)
    if has_new_limits and not is_validated:
        validate_limits(job, log, accepted := read_accepted_settings(directory))
        if mode != "finish":
            wait_for_approval(job, log, accepted)
    log.restore_snapshot()
    migrate_run(directory)
    if (mode == "reopen" and directory.summary.exists()) or (mode != "finish" and has_new_limits):
        log.remove_summary()
        return True
    return False


def _run_cluster(
    prepared: PreparedJob,
    job: Job,
    log: StoppedLog,
    topology: ClusterTopology,
    on_accept: Callable[[], None],
    on_progress: ProgressCallback,
) -> float:
    """Return the provisioning time. A run that stops still gets its tables and models."""
    inputs, directory, provisioning_wall_s = prepared.inputs, log.directory, 0.0
    start_stage, start_description = contextlib.ExitStack(), "Starting the satellites and planning"
    if topology.host_count > 1:
        start_description = (
            f"Waiting for {topology.host_count} hosts with the same code, scenario and inputs "
            f"(here: code {prepared.fingerprint.code}, job {job.job_id})"
        )

    def report_progress(progress: Progress) -> None:
        start_stage.close()
        on_accept()
        write_json(directory.progress, progress, is_durable=False)
        if on_progress is not None:
            on_progress(progress)

    copied_prefix = log.read_copied_prefix() if topology.host_count > 1 else None
    if copied_prefix and copied_prefix.term_count < max([0, *find_last_terms(directory).values()]):
        copied_prefix = None  # The history has a later term, such as that of a reopening.
    initial_activity = _describe_activity(directory) if topology.host_count > 1 else None
    log.discard_copy()
    with contextlib.ExitStack() as stack:
        log_offsets = stack.enter_context(contextlib.ExitStack())
        log_offsets.enter_context(advance_log_offsets())
        counters = SharedCounters(len(topology.routes), topology.host_count)
        if not directory.profile.exists():
            write_json(directory.profile, inputs.profile)
        tasks, settings = list[Task](), job.scenario.cluster
        if topology.host_index == 0 and not directory.forecast.exists():
            timeouts_s = (settings.failure_timeout_s, settings.stall_timeout_s)
            write_forecast = partial(_write_forecast, inputs, directory)
            tasks.append(Task("the forecast", write_forecast, *timeouts_s))
            stack.callback(tasks[0].close)
        try:
            with enter_stage("Waiting for the next commit"), start_stage:
                start_stage.enter_context(enter_stage(start_description))
                provisioning_wall_s = run_host(
                    job,
                    log.deployment,
                    topology,
                    directory,
                    report_progress,
                    partial(verify_stores, job, log.deployment, directory),
                    tasks,
                    counters,
                )
        except DivergenceError as error:
            if topology.host_index > 0:
                raise InfeasibleError(str(error)) from error
            log.finish_job("diverged", str(error))
        except BaseException as error:
            log_offsets.close()  # write_results calls the user's model in this process.
            # A refused replacement must leave its directory empty. Before its first term, the log
            # may be another job's.
            has_joined = directory.progress.exists() or (
                not isinstance(error, InputError) and bool(find_last_terms(directory))
            )
            if topology.host_index == 0 and (has_joined or topology.host_count == 1):
                # The log may be empty or unreachable, and the disk full.
                with contextlib.suppress(InputError, InfeasibleError, OSError):
                    # Only another host's history shows that a restored backup lacks a start.
                    if initial_activity == _describe_activity(directory):
                        log.save_isolated_snapshot(copied_prefix)
                    else:
                        log.save_snapshot()
                    write_results(job, directory)
            raise
        for task in tasks:
            with enter_stage("Waiting for the forecast"):
                task.wait_for_outcome(settings.stall_timeout_s)
    return provisioning_wall_s


def _describe_activity(directory: RunDirectory) -> tuple[object, ...]:
    """Return a value that changes once host 0 takes part in a term, or fetches a host's files."""
    paths = (*directory.history.glob("host-[!0]*"), *directory.tensors.glob("*"))
    return find_last_terms(directory), {path: path.stat().st_size for path in paths}


def delete_finished_log(
    scenario: Scenario, directory: RunDirectory, get_secret: Callable[[], str | None]
) -> None:
    """Repeat the last step of write_summary, in case its launcher was killed before it."""
    identity = read_identity(directory)
    if not (scenario.cluster.etcd_endpoints and is_at_recorded_path(directory, identity)):
        return
    if identity.options.host_index or read_json(directory.summary)["missing_tile_counts"]:
        return
    with (
        contextlib.suppress(InputError, InfeasibleError),  # A finished run needs no etcd.
        open_deployment(scenario, identity.options, get_secret()) as deployment,
    ):
        log = StoppedLog(scenario, deployment, directory, range(0))
        if log.is_fully_copied():
            with lock_directory(directory):
                if directory.summary.exists() and log.is_fully_copied():
                    separate_from_original(log).delete_from_etcd()


def repeat_handovers(
    scenario: Scenario, directory: RunDirectory, get_secret: Callable[[], str | None]
) -> None:
    """On a host other than 0, repeat the uploads of --finish, which etcd may have refused."""
    if not (open_log_id := read_json(directory.summary).get("open_log_id")):
        return
    try:
        with open_deployment(
            scenario, read_identity(directory).options, get_secret()
        ) as deployment:
            log = StoppedLog(scenario, deployment, directory, range(0))
            is_open = log.read_state(SNAPSHOT_TIMEOUT_S).is_open
            if is_open and log.read_first_leader_id() == open_log_id:
                with lock_directory(directory):
                    log.hand_over_tensors()
                    hand_over_history(scenario, deployment, directory)
    except (InputError, InfeasibleError) as error:  # A finished run needs no etcd.
        print(f"The files for host 0 were not uploaded again: {error}", file=sys.stderr)


@contextlib.contextmanager
def open_deployment(
    scenario: Scenario, options: HostOptions, secret: str | None
) -> Iterator[Deployment]:
    """The key files stay out of the run directory, which users publish."""
    is_secret_needed = options.hosts or scenario.cluster.etcd_endpoints
    with tempfile.TemporaryDirectory() as key_directory:
        credentials = None
        if secret is not None and is_secret_needed:
            credentials = derive_credentials(secret, Path(key_directory))
        yield Deployment(**msgspec.structs.asdict(options), credentials=credentials)


@contextlib.contextmanager
def lock_directory(directory: RunDirectory) -> Iterator[None]:
    require_writable_directory(directory.root)
    with contextlib.ExitStack() as stack:
        for _ in range(LOCK_ATTEMPT_COUNT):  # `status` holds the lock for an instant
            try:
                stack.enter_context(lock_file(directory.lock, is_blocking=False))
                break
            except BlockingIOError:
                time.sleep(0.05)
        else:
            raise InputError(f"{directory.root} is in use by a running launcher or `check`.")
        try:
            yield
        except (FileNotFoundError, RuntimeError) as error:
            if directory.lock.exists():
                raise
            raise InputError(f"{directory.root} was moved or deleted during the run.") from error


def _write_forecast(inputs: Inputs, directory: RunDirectory) -> None:
    """Predict the run from the initial state alone, beside the start of the cluster."""
    forecast = load_forecast(
        inputs.scenario,
        inputs.world,
        inputs.label_counts,
        inputs.class_names,
        read_profile(directory),
    )
    values = msgspec.structs.asdict(forecast)
    values["ground_training_s"] = estimate_ground_training(
        inputs.scenario, inputs.world, inputs.label_counts, read_profile(directory)
    )
    write_json(directory.forecast, values)
