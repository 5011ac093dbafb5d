"""Prepares a host's part of the run directory and runs its launcher."""

import asyncio
import contextlib
import resource
import shutil
import time
from collections.abc import Callable, Sequence
from dataclasses import replace

from orbital_rebalancer.base.errors import (
    DivergenceError,
    InfeasibleError,
    InputError,
    ViolationError,
)
from orbital_rebalancer.base.files import publish_file
from orbital_rebalancer.base.scratch import reserve_huge_heap
from orbital_rebalancer.base.stages import enter_stage
from orbital_rebalancer.datasets.provisioning import provision_segments
from orbital_rebalancer.execution.job import Job
from orbital_rebalancer.records.codec import FORMAT_VERSION, encode
from orbital_rebalancer.records.history import HostStarted
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.records.store import JOURNAL_NAME, get_segment_name
from orbital_rebalancer.runtime.activity import SharedCounters
from orbital_rebalancer.runtime.control import Progress, StopRun
from orbital_rebalancer.runtime.election import has_job_finished
from orbital_rebalancer.runtime.gauge_file import initialize_gauges
from orbital_rebalancer.runtime.history_sync import remove_inventory
from orbital_rebalancer.runtime.history_writer import HistoryWriter, truncate_at_holes
from orbital_rebalancer.runtime.host import Host
from orbital_rebalancer.runtime.launcher import Launcher
from orbital_rebalancer.runtime.model_workers import ModelWorkers, count_model_workers
from orbital_rebalancer.runtime.tasks import Task
from orbital_rebalancer.runtime.topology import (
    ClusterTopology,
    Deployment,
    Fingerprint,
    build_topology,
)
from orbital_rebalancer.runtime.training_queue import TrainingQueue
from orbital_rebalancer.storage.commit_log import LogUnavailableError

DESCRIPTORS_PER_SATELLITE = 3
"""A listener and both ends of the control socket. Several hosts add a second listener."""
DESCRIPTOR_RESERVE = 512
MIN_HUGE_HEAP_PARAMETER_COUNT = 2**22
"""With a smaller model, partly used huge pages would be much of a satellite's memory."""
LOG_CLIENT_TIMEOUT_S = 330.0
"""For a blocked log client. It exceeds the timeout of each of its requests."""


def raise_for_stop(stop: StopRun | None) -> None:
    """Raise the error that stop stands for, unless the job has finished."""
    if stop is None:
        raise KeyboardInterrupt
    if stop.status != "finished":
        errors = {
            "bad_input": InputError,
            "stalled": InfeasibleError,
            "diverged": DivergenceError,
            "violated": ViolationError,
            "failed": RuntimeError,
        }
        raise errors[stop.status](stop.reason)


def wait_for_result(task: Task) -> bytes:
    """Supervise task, and return its result or raise its error."""
    outcome = task.wait_for_outcome()
    if isinstance(outcome, StopRun):
        raise_for_stop(outcome)
    assert isinstance(outcome, bytes), "a task's StopRun is a failure"
    return outcome


def call_in_child(function: Callable[[], bytes], failure_timeout_s: float) -> bytes:
    """Return the short result of an idempotent log operation, without loading its libraries."""

    def call_function() -> bytes:
        try:
            return function()
        except LogUnavailableError as error:
            raise InfeasibleError(f"the commit log is unreachable: {error}") from error

    task = Task("the commit log client", call_function, failure_timeout_s, LOG_CLIENT_TIMEOUT_S)
    return wait_for_result(task)


def bind_host(job: Job, deployment: Deployment, fingerprint: Fingerprint) -> ClusterTopology:
    """Bind this host's ports. Raise InputError if the host cannot hold its satellites.

    The ports refuse every host with another fingerprint.
    """
    satellite_count = job.world.satellite_count
    local_count = satellite_count // max(len(deployment.hosts), 1) + 1
    descriptor_count = DESCRIPTORS_PER_SATELLITE + (len(deployment.hosts) > 1)
    required_count = descriptor_count * local_count + DESCRIPTOR_RESERVE
    soft_limit, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    if hard_limit < required_count:
        raise InputError(
            f"{local_count} satellites need {required_count} open files, but `ulimit -Hn` is "
            f"{hard_limit}"
        )
    resource.setrlimit(resource.RLIMIT_NOFILE, (max(soft_limit, required_count), hard_limit))
    return build_topology(job.scenario, deployment, fingerprint, satellite_count)


def _read_log_state(host: Host) -> tuple[bool, bool]:
    """Return whether the log has entries, and whether its job has finished."""
    scenario, path = host.job.scenario, host.directory.commit_log

    def query_log() -> bytes:
        with contextlib.closing(host.deployment.open_log(scenario, path)) as log:
            return bytes([log.get_length() > 0, log.is_archived() or has_job_finished(log)])

    if not (scenario.cluster.etcd_endpoints or path.exists()):
        return False, False
    has_entries, has_finished = map(
        bool, call_in_child(query_log, scenario.cluster.failure_timeout_s)
    )
    return has_entries, has_finished


def _has_executed_plans(host: Host) -> bool:
    directories = map(host.directory.get_satellite_directory, host.satellites)
    return any((directory / JOURNAL_NAME).exists() for directory in directories)


@enter_stage("Provisioning the satellites' tiles")
def _prepare_stores(host: Host, is_fresh: bool) -> None:
    """Provision the stores and gauges if is_fresh. Neither is regenerated after that."""
    satellites, checksum_sums = host.satellites, None
    if is_fresh:
        directories = map(host.directory.get_satellite_directory, satellites)
        shutil.rmtree(host.directory.satellites, ignore_errors=True)
        paths = [directory / get_segment_name(0) for directory in directories]
        result = provision_segments(host.job.archive, satellites, paths)
        checksum_sums = result.checksum_sums.sum(axis=0).tolist()
        gauges = {satellite: host.job.build_initial_gauge(satellite) for satellite in satellites}
        initialize_gauges(host.directory.root, gauges)
    remove_inventory(host.directory, host.topology.host_index)
    history = HistoryWriter(host.history_path)
    index = host.topology.host_index
    history.record(
        HostStarted(FORMAT_VERSION, index, satellites.start, satellites.stop, checksum_sums)
    )
    history.close()


def run_host(
    job: Job,
    deployment: Deployment,
    topology: ClusterTopology,
    directory: RunDirectory,
    on_progress: Callable[[Progress], None],
    write_inventory: Callable[[range], None],
    is_resumed: bool,
    tasks: Sequence[Task] = (),
) -> float:
    """Run this host's processes until the job has finished, and return the provisioning time.

    A host other than 0 that returns after the end does nothing, unless is_resumed: then it waits
    for host 0 to reopen the job. The launcher also supervises tasks.

    Must be called in the main thread of a process that has no other threads.
    """
    directory.history.mkdir(exist_ok=True)
    truncate_at_holes(directory.history)
    history_path = directory.history / f"host-{topology.host_index}-{time.time_ns()}.jsonl"
    counters = SharedCounters(len(topology.routes), topology.host_count)
    workers = None
    if worker_count := count_model_workers(job.trainer.model):
        workers = ModelWorkers(job.trainer, job.dataset.validation, worker_count)
    host = Host(job, deployment, topology, directory, history_path, counters, workers)
    if workers is not None and host.conserves_memory:
        counts = topology.satellite_count, job.trainer.parameter_count
        host = replace(host, training_queue=TrainingQueue(*counts, workers.transitions))
    if host.training_queue or job.trainer.parameter_count >= MIN_HUGE_HEAP_PARAMETER_COUNT:
        reserve_huge_heap()
    publish_file(directory.world, [encode(job.build_world_record())])
    started_s = time.perf_counter()
    has_entries, has_finished = _read_log_state(host)
    is_fresh = not has_entries
    is_late = has_finished and topology.host_index > 0 and (is_fresh or not is_resumed)
    if is_late and _has_executed_plans(host):
        return 0.0
    if is_fresh and _has_executed_plans(host):
        raise ViolationError(
            f"the commit log is empty, but the satellites in {directory.satellites} have executed "
            "plans, so committed model versions are lost (P2). Nothing was changed."
        )
    _prepare_stores(host, is_fresh)
    provisioning_wall_s = time.perf_counter() - started_s
    # What is computed before the forks is shared (journal/satellite-memory.md).
    _ = job.initial_ranges, job.class_offsets, list(map(job.get_energy_model, host.satellites))

    async def run_launcher() -> StopRun | None:
        launcher = Launcher(host, on_progress, lambda: write_inventory(host.satellites))
        return await launcher.run(is_fresh, tasks)

    try:
        raise_for_stop(asyncio.run(run_launcher()))
    finally:
        shutil.rmtree(host.shared_array_directory, ignore_errors=True)
    return provisioning_wall_s
