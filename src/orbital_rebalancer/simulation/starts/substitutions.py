"""Replaces the I/O below `launch` and `resume`. Everything else on that path is production code.

A function of that path which does I/O, and is missing here, fails on a MemoryPath.
"""

import contextlib
import dataclasses
import re
import secrets
import shutil
import sys
import time
from collections.abc import Callable, Iterator
from functools import cache
from pathlib import Path
from types import SimpleNamespace
from typing import Any, cast
from unittest import mock

import msgspec
import numpy as np
from msgspec.structs import replace

from orbital_rebalancer.base import files
from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.compat.reading.bundle_loads import list_older_loads
from orbital_rebalancer.jobs import job_setup, location, outputs
from orbital_rebalancer.jobs.identity import HostOptions, RunIdentity, read_identity, write_identity
from orbital_rebalancer.jobs.job_setup import PreparedJob
from orbital_rebalancer.protocol.start.state import Decision, Refuse
from orbital_rebalancer.records import run_files
from orbital_rebalancer.records.arrays import LOAD
from orbital_rebalancer.records.codec import FORMAT_VERSION
from orbital_rebalancer.records.facts import Faults, Inventories
from orbital_rebalancer.records.history import Appended
from orbital_rebalancer.records.log import Commit, Finish, FinishStatus, decode_log_record
from orbital_rebalancer.records.rollback import Evidence, LogPosition
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.results import log_guard
from orbital_rebalancer.results.fault_history import read_loads
from orbital_rebalancer.results.writer import restore_deleted_models
from orbital_rebalancer.runs import (
    cluster_run,
    finishing,
    host_directory,
    host_start,
    launch_inputs,
    leader_files,
    resume,
    start_reader,
    stopped_log,
)
from orbital_rebalancer.runs.older_charge import append_older_charge
from orbital_rebalancer.runs.stopped_log import StoppedLog
from orbital_rebalancer.runtime.files import gauge_file
from orbital_rebalancer.runtime.hosts import cluster
from orbital_rebalancer.runtime.hosts.control import StopRun
from orbital_rebalancer.runtime.hosts.topology import ClusterTopology, Deployment, Fingerprint
from orbital_rebalancer.runtime.processes.children import describe_failure
from orbital_rebalancer.runtime.processes.tasks import Task
from orbital_rebalancer.runtime.replication import history_upload, position_file
from orbital_rebalancer.scenario.loader import apply_overrides
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.scenario.stored import read_stored_scenario
from orbital_rebalancer.scenario.validation import get_input_paths
from orbital_rebalancer.simulation.starts.launcher import RESULT_UPLOAD_KEY, Launcher, Launchers
from orbital_rebalancer.simulation.starts.memory_files import (
    EMPTY_LOG_FILE,
    MemoryPath,
    MemorySqliteLog,
)
from orbital_rebalancer.simulation.starts.site import (
    HISTORY_FILE,
    JOURNAL_FILE,
    MODELS_FILE,
    TILES_FILE,
)
from orbital_rebalancer.storage import log_archive, log_snapshots, sqlite_log
from orbital_rebalancer.storage.commit_log import CommitLog
from orbital_rebalancer.storage.etcd_client import EtcdClient
from orbital_rebalancer.storage.tensor_store import TensorStore
from orbital_rebalancer.transport.credentials import read_secret

PATCHED_MODULE_PATTERN = re.compile(
    r"orbital_rebalancer\.((jobs|results|runs)\..*|records\.(chain|log|log_head|run_files)"
    r"|runtime\.(hosts\.(cluster|log_monitor|topology)|replication\.mirror)"
    r"|storage\.(etcd_log|log_archive|log_snapshots))"
)
MAX_IDLE_POLL_INTERVAL_S = 16.0


def _do_nothing(*arguments: object, **keywords: object) -> None:
    pass


def _find_last_version(payloads: Iterator[bytes]) -> int:
    records = map(decode_log_record, payloads)
    versions = (r.model.version for r in records if isinstance(r, Commit) and r.model is not None)
    return max(versions, default=0)


def _get_file(directory: RunDirectory, name: str) -> MemoryPath:
    return cast(MemoryPath, directory.root / name)


class _InlineTask:
    """Runs in the caller's process."""

    def __init__(self, name: str, function: Callable[[], bytes], *timeouts_s: float) -> None:
        self._function = function

    def wait_for_outcome(self) -> bytes | StopRun:
        try:
            return self._function()
        except Exception as error:
            return describe_failure(error)


class _SimulatedLog(StoppedLog):
    """Models the histories and the tensors."""

    def _collect_models(self, log: Any) -> None:
        path = _get_file(self.directory, MODELS_FILE)
        if (version := int(log.read_metadata(RESULT_UPLOAD_KEY) or 0)) > path.read_content(0):
            path.write_content(version)

    def copy_from_etcd(self) -> None:
        if self.is_on_etcd:
            self.update_mirror()
            self.use_log(self._collect_models)

    def upload_tensors(self) -> None:
        def write_upload(log: Any) -> None:
            version = _get_file(self.directory, MODELS_FILE).read_content(0)
            if log.get_length() and version > int(log.read_metadata(RESULT_UPLOAD_KEY) or 0):
                log.write_metadata(RESULT_UPLOAD_KEY, b"%d" % version)

        self.use_log(write_upload)

    def require_last_model(self, payloads: Iterator[bytes]) -> None:
        if _get_file(self.directory, MODELS_FILE).read_content(0) < _find_last_version(payloads):
            raise InputError("the resulting model is missing")

    def _prepare_finish(self, status: FinishStatus, reason: str) -> tuple[Finish, int]:
        payloads = list(log_guard.read_stored_payloads(self.directory))
        if self.host_count > 1:
            payloads = self.query_log(lambda log: [e.payload for e in log.read_entries()], list)
            self.use_log(self._collect_models)
        self.require_last_model(iter(payloads))
        return Finish(previous_hash=b"", status=status, reason=reason), len(payloads)

    def _open_history(self) -> Any:
        def write_event(event: object) -> None:
            if isinstance(event, Appended):
                _get_file(self.directory, HISTORY_FILE).write_content(event.entry_index + 1)

        return contextlib.nullcontext(SimpleNamespace(write=write_event))

    def discard_stale_gauges(self) -> None:
        pass


def _collect_evidence(directory: RunDirectory) -> Evidence:
    plan = _get_file(directory, JOURNAL_FILE).read_content()
    position = LogPosition(
        entry_count=_get_file(directory, HISTORY_FILE).read_content(0),
        model_version=_get_file(directory, MODELS_FILE).read_content(0) - 1,
        epoch=plan.epoch if plan else 0,
    )
    return {directory.root: position}


def _lacks_models(log: _SimulatedLog) -> bool:
    if not log.directory.summary.exists():
        log.copy_from_etcd()
    version = _find_last_version(log_guard.read_stored_payloads(log.directory))
    return bool(_get_file(log.directory, MODELS_FILE).read_content(0) < version)


def _open_tensor_store(path: MemoryPath) -> Any:
    names = [f"{path.directory.files.get(MODELS_FILE, 0)}-model-{'0' * 64}.safetensors"]
    return SimpleNamespace(list_files=lambda: names)


def _open_log_file(directory: Any, on_damage: object = None, first_index: int = 0) -> Any:
    content = directory.commit_log.read_content(EMPTY_LOG_FILE)
    return contextlib.nullcontext((iter(content.entries[first_index:]), content.terms))


def _copy_log(
    source: CommitLog, path: MemoryPath, max_length: int | None = None, has_open_terms: bool = True
) -> None:
    MemorySqliteLog(path).import_log(source, max_length, has_open_terms)


def _read_json(path: MemoryPath) -> Any:
    if not path.exists():
        raise InputError(f"cannot read {path}")
    return path.read_content()


def _write_json(path: MemoryPath, value: Any) -> None:
    path.write_content(value if isinstance(value, dict) else msgspec.to_builtins(value))


def _remove_tree(path: MemoryPath, ignore_errors: bool) -> None:
    for file_path in path.iterdir():
        file_path.unlink()


def _store_settings(directory: Any, identity: RunIdentity, prepared: PreparedJob) -> None:
    write_identity(directory, identity)
    directory.scenario.write_content(prepared.job.scenario)
    directory.world.write_content(b"")


def _lock_directory(directory: Any) -> Any:
    """The simulated user runs one command at a time in a directory."""
    if not directory.lock.exists():
        directory.lock.write_content(b"")
    return contextlib.nullcontext()


def _bind_host(job: Any, deployment: Deployment, fingerprint: Fingerprint) -> ClusterTopology:
    host_count = max(len(deployment.hosts), 1)
    return ClusterTopology(job.world.satellite_count, 1, host_count, deployment.host_index)


def _open_deployment(
    scenario: Scenario, options: HostOptions, secret: str | None, log_id: str = ""
) -> Any:
    return contextlib.nullcontext(Deployment(**msgspec.structs.asdict(options), log_id=log_id))


def _apply_overrides(scenario: Scenario, values: dict[str, Any]) -> Scenario:
    limits = {key.removeprefix("training."): value for key, value in values.items()}
    return replace(scenario, training=replace(scenario.training, **limits))


def _open_inputs(scenario: Scenario, *arguments: object) -> Any:
    return contextlib.nullcontext(SimpleNamespace(scenario=scenario))


class Substitutions:
    """The substitutes that need the state of a seed."""

    def __init__(self, launchers: Launchers) -> None:
        self._launchers, self._site = launchers, launchers.site
        self._polls: dict[object, tuple[int, float]] = {}
        """By process, the change count and the interval of its last sleep."""

    def _list_substitutes(self) -> list[tuple[object, object]]:
        site, scheduler = self._site, self._site.scheduler
        return [
            # Processes, time and randomness
            (Task, _InlineTask),
            (time, SimpleNamespace(sleep=self._sleep, monotonic=lambda: scheduler.time_s)),
            (secrets, SimpleNamespace(token_hex=site.draw_id)),
            # The network
            (EtcdClient, site.connect_etcd),
            (read_secret, _do_nothing),
            (host_directory.open_deployment, _open_deployment),
            (cluster.bind_host, _bind_host),
            # Files
            (RunDirectory, self._open_directory),
            (shutil, SimpleNamespace(rmtree=_remove_tree)),
            (files.sync_path, _do_nothing),
            (outputs.read_json, _read_json),
            (outputs.write_json, _write_json),
            (outputs.require_writable_directory, _do_nothing),
            (outputs.require_writable_stores, _do_nothing),
            (host_directory.lock_directory, _lock_directory),
            (host_directory.store_settings, _store_settings),
            (read_stored_scenario, MemoryPath.read_content),
            (location.read_machine_hash, _do_nothing),
            (position_file.read_position, self._read_position),
            (position_file.write_position, lambda d, entry: d.position.write_content(entry)),
            (sqlite_log.SqliteLog, MemorySqliteLog),
            (sqlite_log.copy_log, _copy_log),
            (log_snapshots.read_snapshot_file, lambda path: path.read_content(b"")),
            (log_snapshots.write_snapshot_file, MemoryPath.write_content),
            (run_files.open_log, _open_log_file),
            (run_files.read_log_head, lambda d, _: d.commit_log.read_content(EMPTY_LOG_FILE).head),
            # The job's inputs
            (launch_inputs.open_inputs, _open_inputs),
            (job_setup.prepare_job, self._prepare_job),
            (job_setup.apply_limits, self._apply_limits),
            (job_setup.store_job, lambda *arguments: contextlib.nullcontext()),
            # Satellites, histories and models
            (stopped_log.StoppedLog, _SimulatedLog),
            (cluster_run.run_cluster, self._run_cluster),
            (finishing.write_summary, self._write_summary),
            (finishing.upload_after_restart, _do_nothing),
            (history_upload.delete_result_uploads, _do_nothing),
            (log_guard.collect_evidence, _collect_evidence),
            (TensorStore, _open_tensor_store),
            (read_loads, lambda *arguments: np.empty(0, LOAD)),
            (start_reader._lacks_models, _lacks_models),
            (resume._has_damaged_stores, _do_nothing),
            (restore_deleted_models, _do_nothing),
            (leader_files.require_leader_files, _do_nothing),
            (gauge_file.read_gauges, lambda root: {}),
            # Runs of earlier formats
            (append_older_charge, _do_nothing),
            (list_older_loads, lambda directory: []),
            # Speed
            (decode_log_record, cache(decode_log_record)),
            (apply_overrides, _apply_overrides),
            (get_input_paths, lambda scenario: {}),
            # Coverage
            (host_start.HostStart, self._build_observed_start()),
        ]

    @contextlib.contextmanager
    def apply(self) -> Iterator[None]:
        """Rebind every name that refers to a replaced object in the modules of the start path."""
        substitutes = {id(original): value for original, value in self._list_substitutes()}
        batch_size = self._launchers.archive_batch_size
        bindings = [
            (module, name, value)
            for module_name, module in list(sys.modules.items())
            if PATCHED_MODULE_PATTERN.fullmatch(module_name)
            for name, value in vars(module).items()
            if id(value) in substitutes
        ]
        try:
            for module, name, value in bindings:
                setattr(module, name, substitutes[id(value)])
            with mock.patch.object(log_archive, "MAX_BATCH_ENTRY_COUNT", batch_size):
                yield
        finally:
            for module, name, value in bindings:
                setattr(module, name, value)

    def _build_observed_start(self) -> type[host_start.HostStart]:
        site = self._site

        class ObservedStart(host_start.HostStart):
            _is_undoing = False

            def undo_refused_start(self, was_empty: bool) -> None:
                self._is_undoing = True
                super().undo_refused_start(was_empty)

            def decide_step(self) -> Decision:
                step = super().decide_step()
                if self._is_undoing:
                    return step
                name = f"decision.{type(step).__name__}"
                if isinstance(step, Refuse):
                    name = "refusal." + re.sub(r"[\d.]*\d", "N", step.reason)[:56]
                site.coverage[name] += 1
                site.record_event(f"{name} on {self._state.storage} {self._state.head.length}")
                return step

        return ObservedStart

    def _sleep(self, duration_s: float) -> None:
        """Skip the polls that could only see the state of the previous one."""
        scheduler = self._site.scheduler
        change_count, interval_s = self._polls.get(scheduler.current, (-1, 0.0))
        is_idle = change_count == scheduler.change_count
        interval_s = min(4 * interval_s, MAX_IDLE_POLL_INTERVAL_S) if is_idle else duration_s
        self._polls[scheduler.current] = scheduler.change_count, interval_s
        if is_idle:
            scheduler.sleep(interval_s, until_change=True)
        scheduler.sleep(duration_s)

    def _open_directory(self, root: Path | MemoryPath) -> RunDirectory:
        if isinstance(root, Path):
            root = MemoryPath(self._site.process.root.machine, str(root))
        return RunDirectory(cast(Path, root))

    @staticmethod
    def _read_position(directory: Any) -> Any:
        return directory.position.read_content(position_file.SeenEntry())

    def _prepare_job(
        self, inputs: Any, run_directory: Path, options: HostOptions, has_started: bool
    ) -> PreparedJob:
        job = self._launchers.workload.build_job(inputs.scenario)
        if has_started:
            stored = read_identity(self._open_directory(run_directory))
            if (stored.job_id, stored.options) != (job.job_id, options):
                raise InputError("the settings or the host options differ from the stored ones")
        identity = RunIdentity(FORMAT_VERSION, job.job_id, options, directory=str(run_directory))
        return PreparedJob(inputs, job, identity, Fingerprint("", job.job_id), None)

    def _apply_limits(
        self, prepared: PreparedJob, scenario: Scenario, directory: RunDirectory
    ) -> PreparedJob:
        return dataclasses.replace(prepared, job=self._launchers.workload.build_job(scenario))

    def _run_cluster(
        self, prepared: PreparedJob, log: StoppedLog, is_fresh: bool, on_progress: object
    ) -> float:
        Launcher(self._launchers, prepared.job, log, is_fresh).run()
        return 0.0

    def _write_summary(self, job: Any, log: _SimulatedLog, wall_s: float) -> dict[str, Any]:
        """The summary names the head of the mirror, from which its numbers would come."""
        self._site.process.is_accepted = True
        log.copy_from_etcd()
        *_, last_payload = log_guard.read_stored_payloads(log.directory)
        if not isinstance(decode_log_record(last_payload), Inventories):
            log.append_inventories(Inventories(hosts=(), faults=Faults()))
        log.require_last_model(log_guard.read_stored_payloads(log.directory))
        head = run_files.read_log_head(log.directory, None)
        summary = {
            "head": head,
            "reached_target": head.outcome == "reached",
            "missing_tile_counts": self._list_hosts_without_tiles(job.run_id),
        }
        finishing.publish_summary(log.directory, summary)
        return summary

    def _list_hosts_without_tiles(self, run_id: str) -> list[int]:
        """Stands for the inventories, which host 0 has only of the hosts that have returned."""
        root = self._site.process.root
        return [
            machine.index
            for machine in self._site.machines
            if (directory := machine.directories.get(root.root)) is not None
            if directory.files.get(outputs.IDENTITY_FILE, {}).get("run_id") == run_id
            if TILES_FILE not in directory.files
        ]
