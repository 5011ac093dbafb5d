"""Runs a scenario, and writes its run directory."""

import contextlib
import os
import secrets
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import msgspec

from orbital_rebalancer.base.engines import Engine, require_supported_log
from orbital_rebalancer.base.errors import InfeasibleError, InputError
from orbital_rebalancer.jobs.identity import HostOptions, read_identity
from orbital_rebalancer.jobs.inputs import Inputs
from orbital_rebalancer.jobs.job_setup import prepare_job, store_job
from orbital_rebalancer.jobs.outputs import require_empty_directory
from orbital_rebalancer.protocol.start import state as steps
from orbital_rebalancer.protocol.start.state import Command
from orbital_rebalancer.records.log import get_stopping_limits
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.runs.cluster_run import ProgressCallback
from orbital_rebalancer.runs.host_directory import has_run, lock_directory, open_deployment
from orbital_rebalancer.runs.host_start import HostStart
from orbital_rebalancer.runs.launch_inputs import require_no_credentials
from orbital_rebalancer.runs.start_reader import StartReader
from orbital_rebalancer.runs.stopped_log import StoppedLog
from orbital_rebalancer.runtime.hosts.cluster import bind_host
from orbital_rebalancer.runtime.hosts.control import Progress
from orbital_rebalancer.runtime.hosts.host import must_conserve_memory
from orbital_rebalancer.transport.credentials import read_secret

__all__ = ["HostOptions", "Progress", "ProgressCallback", "launch_host", "run_scenario"]


def choose_engine(inputs: Inputs) -> Engine:
    """Return in-process, unless the job needs etcd or the processes' ways of saving memory."""
    counts = inputs.world.satellite_count, inputs.trainer.parameter_count
    if inputs.scenario.cluster.etcd_endpoints or must_conserve_memory(*counts, has_workers=True):
        return "processes"
    return "in-process"


def run_scenario(
    inputs: Inputs,
    output_directory: Path,
    on_progress: ProgressCallback = None,
    engine: Engine = "processes",
) -> dict[str, Any]:
    """Run the job on this host and return its summary."""
    require_empty_directory(output_directory)
    require_supported_log(engine, inputs.scenario.cluster.etcd_endpoints)
    options = HostOptions(secrets.token_hex(8), engine=engine)
    require_no_credentials(inputs, secret := read_secret(None))
    return launch_host(inputs, output_directory, options, secret, on_progress)


def launch_host(
    inputs: Inputs,
    run_directory: Path,
    options: HostOptions,
    secret: str | None,
    on_progress: ProgressCallback = None,
) -> dict[str, Any]:
    """Start or continue one host's part of a run, under the limits of inputs.

    Only host 0 returns the full summary.
    """
    limits = msgspec.structs.asdict(get_stopping_limits(inputs.scenario.training))
    command = Command("launch", limits)
    with open_start(inputs, run_directory, options, secret, command, StartReader()) as start:
        return execute_steps(start, on_progress)


def execute_steps(start: HostStart, on_progress: ProgressCallback) -> dict[str, Any]:
    """Execute each step that start decides, until one returns this host's summary."""
    while True:
        with start.suppress_archive_damage():
            match step := start.decide_step():
                case steps.Create():
                    start.create_run()
                case steps.Adopt():
                    start.adopt_run(step)
                case steps.CatchUp():
                    start.catch_up(step.length)
                case steps.FetchArchive():
                    start.fetch_archive(step)
                case steps.Fork():
                    start.fork_log()
                case steps.Restore():
                    start.restore_log()
                case steps.Reopen() | steps.SetLimits():
                    start.change_limits(step)
                case steps.Join():
                    start.join_job(step.limits, on_progress)
                case steps.End():
                    start.end_job(step.limits)
                case steps.Publish():
                    start.publish_summary(step.limits, on_progress)
                case steps.Wait():
                    start.wait_for_change(step)
                case steps.UploadResults():
                    return start.upload_results(step.limits)
                case steps.Exit():
                    return start.read_summary(step)
                case steps.Refuse():
                    raise start.build_error(step)


@contextlib.contextmanager
def open_start(
    inputs: Inputs,
    run_directory: Path,
    options: HostOptions,
    secret: str | None,
    command: Command,
    reader: StartReader,
) -> Iterator[HostStart]:
    """Build the job, and lock the directory. Bad options are reported before it is created."""
    directory = RunDirectory(Path(os.path.realpath(run_directory)))
    has_started = has_run(directory)
    prepared = prepare_job(inputs, run_directory, options, has_started)
    if not has_started:
        require_empty_directory(directory.root)
    with contextlib.ExitStack() as stack:
        job = prepared.job
        deployment = stack.enter_context(open_deployment(job.scenario, options, secret))
        with contextlib.closing(bind_host(job, deployment, prepared.fingerprint)) as topology:
            satellites = topology.get_satellites(options.host_index)
        stack.enter_context(lock_directory(directory))
        if not has_started:  # Another command may have used the directory before the lock.
            require_empty_directory(directory.root)
        stack.enter_context(store_job(prepared, directory))
        log = StoppedLog(job.scenario, deployment, directory, satellites)
        identity = read_identity(directory) if has_started else prepared.identity
        start = HostStart(prepared, identity, log.select_log(identity.log_id), command, reader)
        try:
            yield stack.enter_context(contextlib.closing(start))
        except (InputError, InfeasibleError) as error:
            # A host that has timed out keeps its directory, unless no host has enrolled it.
            is_enrolled = not has_run(directory) or not read_identity(directory).enrollment_id
            if isinstance(error, InputError) or not is_enrolled:
                start.undo_refused_start(was_empty=not has_started and log.host_count > 1)
            raise
