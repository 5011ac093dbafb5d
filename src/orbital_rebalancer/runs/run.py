"""Run or resume a scenario on real processes, and write its run directory."""

import contextlib
import dataclasses
import os
import secrets
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import msgspec

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.file_lock import lock_file
from orbital_rebalancer.base.files import publish_file, sync_path
from orbital_rebalancer.execution.job import Job
from orbital_rebalancer.planning.deferred import DeferredPlanner
from orbital_rebalancer.records.codec import FORMAT_VERSION
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.runs.fingerprint import compute_fingerprint
from orbital_rebalancer.runs.identity import (
    IDENTITY_FILE,
    HostOptions,
    RunIdentity,
    read_identity,
    write_identity,
)
from orbital_rebalancer.runs.inputs import Inputs, load_inputs
from orbital_rebalancer.runs.migration import migrate_run
from orbital_rebalancer.runs.outputs import (
    format_json,
    read_json,
    require_empty_directory,
    write_json,
)
from orbital_rebalancer.runs.results import write_results
from orbital_rebalancer.runtime.children import fork_child
from orbital_rebalancer.runtime.cluster import bind_host, call_in_child, run_host
from orbital_rebalancer.runtime.control import Progress
from orbital_rebalancer.runtime.topology import Deployment
from orbital_rebalancer.scenario.loader import apply_overrides, format_scenario
from orbital_rebalancer.scenario.schema import ClusterSettings
from orbital_rebalancer.scenario.stored import read_stored_scenario
from orbital_rebalancer.storage.sqlite_log import copy_log
from orbital_rebalancer.training.rehearsal import build_rehearsed_trainer
from orbital_rebalancer.transport.credentials import derive_credentials, read_secret

__all__ = ["HostOptions", "Progress", "launch_host", "resume_run", "run_scenario"]

ProgressCallback = Callable[[Progress], None] | None
LOCK_ATTEMPT_COUNT = 10


def run_scenario(
    inputs: Inputs, output_directory: Path, on_progress: ProgressCallback = None
) -> dict[str, Any]:
    """Run the job on this host and return its summary."""
    require_empty_directory(output_directory)
    options = HostOptions(secrets.token_hex(8))
    return launch_host(inputs, output_directory, options, read_secret(None), on_progress)


def resume_run(run_directory: Path, on_progress: ProgressCallback = None) -> dict[str, Any]:
    """Continue a stopped run from its commit log, and return its summary."""
    directory = RunDirectory(run_directory)
    if directory.summary.exists():
        return read_json(directory.summary)
    options = read_identity(directory).options
    inputs = load_inputs(apply_overrides(read_stored_scenario(directory.scenario), {}))
    return launch_host(inputs, run_directory, options, read_secret(None), on_progress)


def build_job(inputs: Inputs) -> Job:
    """Build the trainer and the planner."""
    scenario, dataset = inputs.scenario, inputs.dataset
    planner = DeferredPlanner(scenario, inputs.world, inputs.label_counts, inputs.class_names)
    portable = msgspec.structs.replace(scenario, cluster=ClusterSettings())
    return Job(
        job_id=compute_fingerprint(portable, {scenario.data.source: dataset.fingerprint}),
        scenario=scenario,
        world=inputs.world,
        dataset=dataset,
        initial_counts=planner.initial_counts,
        trainer=build_rehearsed_trainer(scenario, dataset),
        planner=planner,
        faults=inputs.faults,
    )


def launch_host(
    inputs: Inputs,
    run_directory: Path,
    options: HostOptions,
    secret: str | None,
    on_progress: ProgressCallback = None,
) -> dict[str, Any]:
    """Start or continue one host's part of a run. Only host 0 returns the full summary."""
    directory, job = RunDirectory(run_directory.absolute()), build_job(inputs)
    identity = RunIdentity(FORMAT_VERSION, job.job_id, options)
    if not (directory.root / IDENTITY_FILE).exists():
        require_empty_directory(directory.root)
    elif (stored := read_identity(directory)).format_version == 1 and stored.options == options:
        job = dataclasses.replace(job, job_id=stored.job_id)
    elif stored != identity:
        raise InputError(f"{run_directory} belongs to another scenario, data set or host list.")
    elif directory.summary.exists():
        return read_json(directory.summary)
    with contextlib.ExitStack() as stack:
        deployment = stack.enter_context(_open_deployment(job, options, secret))
        topology = stack.enter_context(contextlib.closing(bind_host(job, deployment)))
        directory.root.mkdir(parents=True, exist_ok=True)
        stack.enter_context(_lock_directory(directory))
        if directory.scenario.exists():
            migrate_run(directory)
        else:
            _write_description(directory, identity, inputs)
        forecaster = None
        if options.host_index == 0 and not directory.forecast.exists():
            forecaster = fork_child(lambda _: _write_forecast(inputs, directory))
            stack.callback(forecaster.kill)

        def report_progress(progress: Progress) -> None:
            temporary_path = directory.progress.with_suffix(".new")
            temporary_path.write_text(format_json(progress))
            temporary_path.replace(directory.progress)
            if on_progress is not None:
                on_progress(progress)

        def write_inventory(satellites: range) -> None:
            from orbital_rebalancer.checker.inventory import write_inventory

            write_inventory(
                directory,
                options.host_index,
                satellites,
                job.initial_counts,
                job.dataset.spec.record_byte_count,
            )

        provisioning_wall_s = run_host(
            job, deployment, topology, directory, report_progress, write_inventory
        )
        if options.host_index > 0:
            summary = {"host_index": options.host_index, "reason": "host 0 has the results"}
            write_json(directory.summary, summary)
            return summary
        if forecaster is not None:
            forecaster.wait()
        _use_etcd_log(job, deployment, directory, lambda log: copy_log(log, directory.commit_log))
        summary = write_results(job, directory)
        # summary.json marks the run as complete, so everything else must be durable before it.
        for parent in (directory.models, directory.history, directory.root):
            for path in (*parent.iterdir(), parent):
                sync_path(path)
        summary["provisioning_wall_s"] = provisioning_wall_s
        summary["wall_time_s"] = _measure_process_age_s()
        write_json(directory.summary, summary)
        _use_etcd_log(job, deployment, directory, lambda log: log.archive_log())
        return summary


def _write_description(directory: RunDirectory, identity: RunIdentity, inputs: Inputs) -> None:
    write_identity(directory, identity)
    publish_file(directory.scenario, [format_scenario(inputs.scenario).encode()])


@contextlib.contextmanager
def _open_deployment(job: Job, options: HostOptions, secret: str | None) -> Iterator[Deployment]:
    """The key files stay out of the run directory, which users publish."""
    is_secret_needed = options.hosts or job.scenario.cluster.etcd_endpoints
    with tempfile.TemporaryDirectory() as key_directory:
        credentials = None
        if secret is not None and is_secret_needed:
            credentials = derive_credentials(secret, Path(key_directory))
        yield Deployment(**msgspec.structs.asdict(options), credentials=credentials)


@contextlib.contextmanager
def _lock_directory(directory: RunDirectory) -> Iterator[None]:
    with contextlib.ExitStack() as stack:
        for _ in range(LOCK_ATTEMPT_COUNT):  # `status` holds the lock for an instant
            try:
                stack.enter_context(lock_file(directory.lock, is_blocking=False))
                break
            except BlockingIOError:
                time.sleep(0.05)
        else:
            raise InputError(f"{directory.root} is in use by a running launcher.")
        yield


def _write_forecast(inputs: Inputs, directory: RunDirectory) -> None:
    """Predict the run from the initial state alone, beside the start of the cluster."""
    from orbital_rebalancer.planning.forecast import forecast_run

    forecast = forecast_run(inputs.scenario, inputs.world, inputs.label_counts, inputs.class_names)
    names = ("mission_time_s", "interval_s", "reaches_target", "round_count", "moved_tile_count")
    write_json(directory.forecast, {name: getattr(forecast, name) for name in names})


def _use_etcd_log(
    job: Job, deployment: Deployment, directory: RunDirectory, action: Callable[[Any], None]
) -> None:
    """Apply action to the run's EtcdLog, if it has one."""

    def apply_action() -> bytes:
        with contextlib.closing(deployment.open_log(job.scenario, directory.commit_log)) as log:
            action(log)
        return b"done"

    if job.scenario.cluster.etcd_endpoints:
        call_in_child(apply_action)


def _measure_process_age_s() -> float:
    """Return the time since this command started. Each run has a process of its own."""
    start_ticks = Path("/proc/self/stat").read_text().rpartition(")")[2].split()[19]
    return time.clock_gettime(time.CLOCK_BOOTTIME) - int(start_ticks) / os.sysconf("SC_CLK_TCK")
