"""Prepares a host's part of the run directory and runs its launcher."""

import asyncio
import contextlib
import shutil
import sys
import time
from collections.abc import Callable, Sequence
from dataclasses import replace
from pathlib import Path
from typing import TYPE_CHECKING, NamedTuple, cast

import msgspec

from orbital_rebalancer.base.errors import (
    DivergenceError,
    InfeasibleError,
    InputError,
    LimitsChangedError,
    ViolationError,
)
from orbital_rebalancer.base.processes.descriptors import retain_open_descriptors
from orbital_rebalancer.base.scratch import reserve_huge_heap, use_one_heap
from orbital_rebalancer.base.stages import enter_stage
from orbital_rebalancer.datasets.provisioning import provision_segments
from orbital_rebalancer.execution.job import Job
from orbital_rebalancer.records.codec import FORMAT_VERSION, encode
from orbital_rebalancer.records.history import HostStarted
from orbital_rebalancer.records.log import get_stopping_limits
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.records.store import get_segment_name
from orbital_rebalancer.runtime.files.gauge_file import GAUGE_FILE_NAME, StoredGauge, write_gauges
from orbital_rebalancer.runtime.files.history_stage import HistoryStage
from orbital_rebalancer.runtime.files.history_writer import (
    HistoryWriter,
    choose_history_path,
    get_start_id,
    truncate_at_holes,
)
from orbital_rebalancer.runtime.files.state_copy_file import STATE_COPY_FILE_NAME
from orbital_rebalancer.runtime.hosts.control import Progress, StopRun
from orbital_rebalancer.runtime.hosts.host import Host
from orbital_rebalancer.runtime.hosts.launcher import Launcher
from orbital_rebalancer.runtime.hosts.topology import (
    ClusterTopology,
    Deployment,
    Fingerprint,
    build_topology,
)
from orbital_rebalancer.runtime.in_process.launcher import run_in_process
from orbital_rebalancer.runtime.processes.activity import SharedCounters
from orbital_rebalancer.runtime.processes.model_workers import ModelWorkers, count_model_workers
from orbital_rebalancer.runtime.processes.process_limits import (
    raise_in_process_limit,
    raise_soft_limits,
)
from orbital_rebalancer.runtime.processes.tasks import Task
from orbital_rebalancer.runtime.processes.training_queue import TrainingQueue
from orbital_rebalancer.runtime.replication.history_sync import remove_inventory
from orbital_rebalancer.runtime.replication.history_upload import write_history_upload
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.storage.commit_log import (
    LogCorruptError,
    LogUnavailableError,
    read_log_head,
)

if TYPE_CHECKING:
    from orbital_rebalancer.storage.etcd_log import EtcdLog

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
            "new_limits": LimitsChangedError,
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
    retain_open_descriptors()
    satellite_count = job.world.satellite_count
    if deployment.engine == "in-process":  # It needs no port.
        raise_in_process_limit(satellite_count)
        return ClusterTopology(satellite_count, slot_count=1, host_count=1, host_index=0)
    raise_soft_limits(satellite_count, max(len(deployment.hosts), 1))
    return build_topology(job.scenario, deployment, fingerprint, satellite_count)


def query_fingerprint(scenario: Scenario, deployment: Deployment, base: Fingerprint) -> Fingerprint:
    """Return base with the etcd cluster, the run and the limits of a log of several hosts."""

    def query_log() -> bytes:
        with contextlib.closing(cast("EtcdLog", deployment.open_log(scenario, Path()))) as log:
            limits = get_stopping_limits(scenario.training)
            try:
                *_, limits = limits, *read_log_head(log).limits
            except LogCorruptError:
                if log.get_length():  # Otherwise another host has moved or deleted it meanwhile.
                    raise
            cluster_id = log.get_cluster_id()
            return encode(
                base._replace(etcd_cluster_id=cluster_id, run_id=log.log_id, limits=limits)
            )

    reply = call_in_child(query_log, scenario.cluster.failure_timeout_s)
    return msgspec.msgpack.decode(reply, type=Fingerprint)


def upload_history(scenario: Scenario, deployment: Deployment, directory: RunDirectory) -> None:
    """Leave this host's history in etcd, or print how to copy it."""

    def write_upload() -> bytes:
        write_history_upload(deployment, scenario, directory)
        return b""

    try:
        with enter_stage("Leaving the history in etcd for host 0"):
            call_in_child(write_upload, scenario.cluster.failure_timeout_s)
    except InfeasibleError as error:
        print(
            f"Copy the files in {directory.history} to host 0 before it returns: {error}",
            file=sys.stderr,
        )


@enter_stage("Provisioning the satellites' tiles")
def _prepare_stores(host: Host, is_fresh: bool) -> None:
    """Provision the stores and gauges if is_fresh. Neither is regenerated after that."""
    satellites, checksum_sums = host.satellites, None
    index, start_id = host.topology.host_index, get_start_id(host.history_path)
    if is_fresh:
        directories = map(host.directory.get_satellite_directory, satellites)
        shutil.rmtree(host.directory.satellites, ignore_errors=True)
        paths = [directory / get_segment_name(0) for directory in directories]
        checksum_sums = provision_segments(host.job.archive, satellites, paths)
        gauges = {
            satellite: StoredGauge(host.job.build_initial_gauge(satellite), start_id)
            for satellite in satellites
        }
        write_gauges(host.directory.root, gauges)
        for path in host.stale_releases_path, host.directory.root / STATE_COPY_FILE_NAME:
            path.unlink(missing_ok=True)
    remove_inventory(host.directory, host.topology.host_index)
    history = HistoryWriter(host.history_path)
    history.record(
        HostStarted(
            FORMAT_VERSION, index, satellites.start, satellites.stop, checksum_sums, start_id
        )
    )
    history.close()


class LauncherHooks(NamedTuple):
    """The work of higher layers that a launcher starts."""

    on_progress: Callable[[Progress], None]
    write_inventory: Callable[[range], None]
    """Gets this host's satellites, when the job has finished."""
    tasks: Sequence[Task]
    """The launcher supervises them."""


def run_host(
    job: Job,
    deployment: Deployment,
    topology: ClusterTopology,
    directory: RunDirectory,
    is_fresh: bool,
    hooks: LauncherHooks,
) -> float:
    """Run this host's processes until the job has finished, and return the provisioning time.

    If is_fresh, the log is empty, and the stores are provisioned.

    Must be called in the main thread of a process that has no other threads.
    """
    on_progress, write_inventory, tasks = hooks
    use_one_heap()
    directory.history.mkdir(exist_ok=True)
    truncate_at_holes(directory.history)
    history_path = choose_history_path(directory.history, topology.host_index)
    workers, is_in_process = None, deployment.engine == "in-process"
    if not is_in_process and (worker_count := count_model_workers(job.trainer.model)):
        workers = ModelWorkers(job.trainer, job.dataset.validation, worker_count)
    counters = SharedCounters(topology.satellite_count + topology.slot_count, topology.host_count)
    host = Host(job, deployment, topology, directory, history_path, counters, workers)
    if workers is not None and host.conserves_memory:
        counts = topology.satellite_count, job.trainer.parameter_count
        host = replace(host, training_queue=TrainingQueue(*counts, workers.transitions))
    if host.needs_huge_heap:
        reserve_huge_heap()
    started_s = time.perf_counter()
    _prepare_stores(host, is_fresh)
    provisioning_wall_s = time.perf_counter() - started_s
    # What is computed before the forks is shared (journal/satellite-memory.md).
    _ = job.archive, job.initial_ranges, job.class_offsets, job.role_config
    if is_in_process:
        raise_for_stop(run_in_process(host, is_fresh, on_progress, tasks))
        return provisioning_wall_s
    stage = HistoryStage(history_path, directory.root / GAUGE_FILE_NAME)
    host = replace(host, history_stage=stage)

    async def run_launcher() -> tuple[StopRun | None, bool]:
        launcher = Launcher(host, on_progress, lambda: write_inventory(host.satellites))
        return await launcher.run(is_fresh, tasks), launcher.is_history_fetched

    try:
        stop, is_history_fetched = asyncio.run(run_launcher())
    finally:
        stage.close()
        shutil.rmtree(host.shared_array_directory, ignore_errors=True)
    raise_for_stop(stop)
    if topology.host_index > 0 and not is_history_fetched:
        upload_history(job.scenario, deployment, directory)
    return provisioning_wall_s
