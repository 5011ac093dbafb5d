"""Prepares a host's part of the run directory and runs its launcher."""

import asyncio
import contextlib
import shutil
import sys
import time
from collections.abc import Callable, Sequence
from dataclasses import replace
from itertools import chain
from pathlib import Path
from typing import TYPE_CHECKING, cast

import msgspec

from orbital_rebalancer.base.descriptors import retain_open_descriptors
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
from orbital_rebalancer.runtime.election import build_empty_hosts_error
from orbital_rebalancer.runtime.gauge_file import StoredGauge, write_gauges
from orbital_rebalancer.runtime.history_handover import delete_handovers, write_history_handover
from orbital_rebalancer.runtime.history_sync import remove_inventory
from orbital_rebalancer.runtime.history_writer import (
    HistoryWriter,
    choose_history_path,
    get_start_id,
    truncate_at_holes,
)
from orbital_rebalancer.runtime.host import Host
from orbital_rebalancer.runtime.launcher import Launcher
from orbital_rebalancer.runtime.log_state import LogState, read_log_state
from orbital_rebalancer.runtime.model_workers import ModelWorkers, count_model_workers
from orbital_rebalancer.runtime.process_limits import raise_soft_limits
from orbital_rebalancer.runtime.tasks import Task
from orbital_rebalancer.runtime.topology import (
    ClusterTopology,
    Deployment,
    Fingerprint,
    build_topology,
)
from orbital_rebalancer.runtime.training_queue import TrainingQueue
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.storage.commit_log import LogUnavailableError

if TYPE_CHECKING:
    from orbital_rebalancer.storage.etcd_log import EtcdLog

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

    The ports refuse every host with another fingerprint, or with another etcd cluster.
    """
    retain_open_descriptors()
    satellite_count = job.world.satellite_count
    raise_soft_limits(satellite_count, max(len(deployment.hosts), 1))
    if len(deployment.hosts) > 1 and job.scenario.cluster.etcd_endpoints:
        # Bad options are reported before the wait for etcd.
        build_topology(job.scenario, deployment, fingerprint, satellite_count).close()
        cluster_id = query_cluster_id(job.scenario, deployment)
        fingerprint = fingerprint._replace(etcd_cluster_id=cluster_id)
    return build_topology(job.scenario, deployment, fingerprint, satellite_count)


def query_log_state(
    scenario: Scenario, deployment: Deployment, path: Path, timeout_s: float | None = None
) -> LogState:
    """Return the state of the log, whose SQLite file is path."""

    def query_log() -> bytes:
        with contextlib.closing(deployment.open_log(scenario, path, timeout_s)) as log:
            return msgspec.msgpack.encode(read_log_state(log))

    if not (scenario.cluster.etcd_endpoints or path.exists()):
        return LogState()
    reply = call_in_child(query_log, scenario.cluster.failure_timeout_s)
    return msgspec.msgpack.decode(reply, type=LogState)


def query_cluster_id(scenario: Scenario, deployment: Deployment) -> int:
    def query_log() -> bytes:
        with contextlib.closing(cast("EtcdLog", deployment.open_log(scenario, Path()))) as log:
            return b"%d" % log.get_cluster_id()

    return int(call_in_child(query_log, scenario.cluster.failure_timeout_s))


def mark_provisioned(scenario: Scenario, deployment: Deployment, is_provisioned: bool) -> None:
    """Record in etcd whether this host has provisioned its stores for a log without entries."""

    def write_mark() -> bytes:
        with contextlib.closing(cast("EtcdLog", deployment.open_log(scenario, Path()))) as log:
            log.mark_provisioned(deployment.host_index, is_provisioned)
        return b""

    call_in_child(write_mark, scenario.cluster.failure_timeout_s)


def _clear_previous_job(host: Host) -> None:
    """Delete what an earlier job of this name left beside its deleted or archived log."""
    scenario, deployment = host.job.scenario, host.deployment

    def clear_logs() -> bytes:
        delete_handovers(deployment, scenario)
        with contextlib.closing(cast("EtcdLog", deployment.open_log(scenario, Path()))) as log:
            log.clear_archive()
        return b""

    call_in_child(clear_logs, scenario.cluster.failure_timeout_s)


def hand_over_history(scenario: Scenario, deployment: Deployment, directory: RunDirectory) -> None:
    """Leave this host's history in etcd, or print how to copy it."""

    def write_handover() -> bytes:
        write_history_handover(deployment, scenario, directory)
        return b""

    try:
        with enter_stage("Leaving the history in etcd for host 0"):
            call_in_child(write_handover, scenario.cluster.failure_timeout_s)
    except InfeasibleError as error:
        print(
            f"Copy the files in {directory.history} to host 0 before it returns: {error}",
            file=sys.stderr,
        )


def has_executed_plans(directory: RunDirectory, satellites: range) -> bool:
    """Return whether one of satellites has a journal, so that the log must have had entries."""
    return any(
        (path / JOURNAL_NAME).exists()
        for path in map(directory.get_satellite_directory, satellites)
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
        result = provision_segments(host.job.archive, satellites, paths)
        checksum_sums = result.checksum_sums.sum(axis=0).tolist()
        gauges = {
            satellite: StoredGauge(host.job.build_initial_gauge(satellite), start_id)
            for satellite in satellites
        }
        write_gauges(host.directory.root, gauges)
        host.stale_releases_path.unlink(missing_ok=True)
    remove_inventory(host.directory, host.topology.host_index)
    history = HistoryWriter(host.history_path)
    history.record(
        HostStarted(
            FORMAT_VERSION, index, satellites.start, satellites.stop, checksum_sums, start_id
        )
    )
    history.close()


def run_host(
    job: Job,
    deployment: Deployment,
    topology: ClusterTopology,
    directory: RunDirectory,
    on_progress: Callable[[Progress], None],
    write_inventory: Callable[[range], None],
    tasks: Sequence[Task],
    counters: SharedCounters,
) -> float:
    """Run this host's processes until the job has finished, and return the provisioning time.

    A host other than 0 does nothing if the job has finished. The launcher also supervises tasks.

    Must be called in the main thread of a process that has no other threads.
    """
    directory.history.mkdir(exist_ok=True)
    truncate_at_holes(directory.history)
    history_path = choose_history_path(directory.history, topology.host_index)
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
    state = query_log_state(job.scenario, deployment, directory.commit_log)
    has_journals = has_executed_plans(directory, host.satellites)
    if state == LogState() and topology.host_index > 0 and not has_journals:
        # Host 0 may be about to restore the log. Either it sees the mark, or this host its marker.
        mark_provisioned(job.scenario, deployment, True)
        if (state := query_log_state(job.scenario, deployment, directory.commit_log)) != LogState():
            mark_provisioned(job.scenario, deployment, directory.satellites.exists())
    if state.has_finished and topology.host_index > 0:
        return 0.0
    is_fresh = not state.has_entries
    if is_fresh and has_journals:
        raise ViolationError(
            f"the commit log is empty, but the satellites in {directory.satellites} have executed "
            "plans, so committed model versions are lost (P2). Nothing was changed."
        )
    if is_fresh and topology.host_index == 0 and job.scenario.cluster.etcd_endpoints:
        _clear_previous_job(host)
    paths = chain(directory.tensors.glob("*"), directory.satellites.glob("*/segment-*"))
    has_files = has_journals or directory.progress.exists() or any(paths)
    if deployment.hosts and state.is_open and not has_files:
        if topology.host_count == 1:
            raise build_empty_hosts_error(deployment.run_name)
        host = replace(host, is_empty_replacement=True)
    _prepare_stores(host, is_fresh)
    provisioning_wall_s = time.perf_counter() - started_s
    # What is computed before the forks is shared (journal/satellite-memory.md).
    _ = job.initial_ranges, job.class_offsets, list(map(job.get_energy_model, host.satellites))

    async def run_launcher() -> tuple[StopRun | None, bool]:
        launcher = Launcher(host, on_progress, lambda: write_inventory(host.satellites))
        return await launcher.run(is_fresh, tasks), launcher.is_history_fetched

    try:
        stop, is_history_fetched = asyncio.run(run_launcher())
    finally:
        shutil.rmtree(host.shared_array_directory, ignore_errors=True)
    raise_for_stop(stop)
    if topology.host_index > 0 and not is_history_fetched:
        hand_over_history(job.scenario, deployment, directory)
    return provisioning_wall_s
