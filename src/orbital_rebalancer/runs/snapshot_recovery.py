"""Gets the files that a host's inputs/ lacks, from other hosts or from unchanged originals."""

import contextlib
import os
import sys
import time
from functools import partial
from itertools import islice
from pathlib import Path

import msgspec
from msgspec.structs import replace

from orbital_rebalancer.base.errors import InfeasibleError, InputError
from orbital_rebalancer.base.legacy_readers import select_readers
from orbital_rebalancer.base.processes.parallel import WorkerExitError, call_in_worker
from orbital_rebalancer.base.stages import enter_stage
from orbital_rebalancer.jobs.identity import HostOptions, RunIdentity, read_identity
from orbital_rebalancer.jobs.inputs import load_inputs
from orbital_rebalancer.jobs.job_setup import build_fingerprint, draft_job
from orbital_rebalancer.jobs.legacy_inputs import restore_legacy_inputs
from orbital_rebalancer.jobs.outputs import require_empty_directory
from orbital_rebalancer.jobs.snapshot.fetching import fetch_snapshot
from orbital_rebalancer.jobs.snapshot.manifest import (
    FIRST_FORMAT_VERSION,
    DamagedSnapshotError,
    Manifest,
    list_damaged_files,
    read_manifest,
    require_intact_files,
)
from orbital_rebalancer.jobs.snapshot.originals import (
    Relocation,
    copy_unchanged_originals,
    shift_path,
)
from orbital_rebalancer.jobs.snapshot.store import FileStore
from orbital_rebalancer.jobs.stored_inputs import (
    list_changed_settings,
    list_other_settings,
)
from orbital_rebalancer.records.log import Genesis, decode_log_record
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.runs.host_directory import has_run, lock_directory, open_deployment
from orbital_rebalancer.runs.stopped_log import SNAPSHOT_TIMEOUT_S
from orbital_rebalancer.runtime.hosts.cluster import call_in_child, query_fingerprint
from orbital_rebalancer.runtime.hosts.topology import list_peer_routes
from orbital_rebalancer.scenario.imports import extend_import_path
from orbital_rebalancer.scenario.paths import decode_path, map_paths
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.storage.commit_log import CommitLog, LogCorruptError
from orbital_rebalancer.transport.connection import PeerRoute

FETCH_INTERVAL_S = 1.0


class _LoggedJob(msgspec.Struct):
    """The fields of a Genesis that an empty host needs."""

    format_version: int
    job_id: str


def restore_snapshot(
    scenario: Scenario, directory: RunDirectory, options: HostOptions, secret: str | None
) -> Manifest:
    """Return the manifest of a started run, once all its files are intact."""
    identity = read_identity(directory)
    try:
        return _read_intact_manifest(directory, identity.job_id)
    except DamagedSnapshotError as error:
        damage = str(error)
    fetch_files = partial(_fetch_from_peers, scenario, directory, options, secret, identity.job_id)
    with lock_directory(directory), enter_stage(f"Restoring {directory.inputs}: {damage}"):
        if not fetch_files(timeout_s=0):
            with contextlib.suppress(InputError, InfeasibleError, WorkerExitError):
                call_in_worker(partial(_rebuild_files, scenario, directory, identity))
            try:
                _read_intact_manifest(directory, identity.job_id)
            except DamagedSnapshotError as error:
                if not fetch_files(timeout_s=scenario.cluster.stall_timeout_s):
                    raise DamagedSnapshotError(
                        f"{error} Copy it from a backup or another host, or put back the original "
                        "inputs as they were at the first start. Then use `resume` again."
                    ) from error
    print(f"Notice: {damage} It has been restored.", file=sys.stderr)
    return read_manifest(directory)


def _read_intact_manifest(directory: RunDirectory, job_id: str) -> Manifest:
    if (manifest := read_manifest(directory)).job_id != job_id:
        raise DamagedSnapshotError(f"{directory.inputs} belongs to another job than {job_id}.")
    require_intact_files(directory, manifest)
    return manifest


def _rebuild_files(scenario: Scenario, directory: RunDirectory, identity: RunIdentity) -> None:
    """Restore what the originals still give. The hashes ensure that no edit enters the run."""
    manifest = None
    with contextlib.suppress(DamagedSnapshotError):
        if (stored := read_manifest(directory)).job_id == identity.job_id:
            manifest = stored
    if manifest is not None:
        relocation = Relocation(manifest, directory.root, scenario)
        damaged_names = list_damaged_files(directory, manifest)
        copy_unchanged_originals(manifest, relocation, FileStore(directory.inputs), damaged_names)
        if not list_damaged_files(directory, manifest):
            return
    root = os.path.abspath(directory.root)
    previous_root = decode_path(manifest.run_directory if manifest else identity.directory or root)

    def relocate_path(path: str) -> str:
        return path if os.path.exists(path) else shift_path(path, previous_root, root)

    scenario = map_paths(scenario, relocate_path)
    extend_import_path(scenario.import_directories)
    reader_version = (manifest or identity).reader_version
    with select_readers(reader_version, is_first_start=reader_version >= FIRST_FORMAT_VERSION):
        inputs = restore_legacy_inputs(load_inputs(scenario), directory)
        _, draft = draft_job(inputs, directory.root)
    if manifest is not None:
        draft.write_files(directory, list_damaged_files(directory, manifest))
        FileStore(directory.inputs).sync_names()
    elif _is_same_job(draft.manifest, identity):
        draft.manifest = replace(
            draft.manifest, job_id=identity.job_id, reader_version=reader_version
        )
        draft.write_snapshot(directory)


def _is_same_job(manifest: Manifest, identity: RunIdentity) -> bool:
    """The id of a converted run does not follow from its manifest."""
    changes = list_changed_settings(identity.description.settings, manifest.settings)
    has_same_files = manifest.hash_file_names() == identity.manifest_hash
    return manifest.job_id == identity.job_id or (has_same_files and not any(changes))


def fetch_started_job(
    scenario: Scenario, directory: RunDirectory, options: HostOptions, secret: str | None
) -> bool:
    """Return whether the empty directory has fetched the snapshot of a job that has begun.

    While no other host runs, originals that give the job's id can take the place of their files.
    """
    try:
        genesis = _query_genesis(scenario, options, secret, SNAPSHOT_TIMEOUT_S)
    except InfeasibleError:
        if not _has_originals(scenario, directory):
            return False  # An error in the inputs is reported without a further wait.
        genesis = _query_genesis(scenario, options, secret, None)
    if genesis is None:
        return False
    require_empty_directory(directory.root)
    fetch_files = partial(_fetch_from_peers, scenario, directory, options, secret, genesis.job_id)
    with lock_directory(directory):
        with enter_stage("Fetching the job's inputs from another host"):
            if fetch_files(timeout_s=0):
                return True
        if genesis.format_version >= FIRST_FORMAT_VERSION and _has_originals(scenario, directory):
            return False
        with enter_stage("Waiting for another host to send the job's inputs"):
            return fetch_files(timeout_s=scenario.cluster.stall_timeout_s)


def _has_originals(scenario: Scenario, directory: RunDirectory) -> bool:
    """Return whether the original files and modules give a job. This process imports none."""

    def build_draft() -> None:
        extend_import_path(scenario.import_directories)
        with contextlib.suppress(InfeasibleError):  # execute_steps reports it.
            draft_job(load_inputs(scenario), directory.root)

    try:
        call_in_worker(build_draft)
    except (InputError, WorkerExitError):
        return False
    return True


def _require_settings_of_job(scenario: Scenario, manifest: Manifest) -> None:
    if changes := list_other_settings(scenario, manifest):
        raise InputError(
            f"this host and the running job have different settings: {'; '.join(changes)}. "
            "Make them equal, and start this launcher again."
        )


def _fetch_from_peers(
    scenario: Scenario,
    directory: RunDirectory,
    options: HostOptions,
    secret: str | None,
    job_id: str,
    timeout_s: float,
) -> bool:
    if len(options.hosts) <= 1:
        return False
    deadline_s = time.monotonic() + timeout_s
    validate_manifest = partial(_require_settings_of_job, scenario)
    log_id = read_identity(directory).log_id if has_run(directory) else ""
    with open_deployment(scenario, options, secret, log_id) as deployment:

        def list_routes() -> list[PeerRoute]:
            fingerprint = query_fingerprint(scenario, deployment, build_fingerprint(job_id))
            return list_peer_routes(scenario, deployment, fingerprint)

        while not fetch_snapshot(directory, job_id, list_routes(), validate_manifest):
            if time.monotonic() >= deadline_s:
                return False
            time.sleep(FETCH_INTERVAL_S)
    return True


def _read_logged_job(log: CommitLog) -> _LoggedJob | None:
    """Close log afterwards."""
    with contextlib.closing(log), contextlib.suppress(LogCorruptError, msgspec.DecodeError):
        for entry in islice(log.read_entries(), 1):
            if isinstance(genesis := decode_log_record(entry.payload), Genesis):
                return _LoggedJob(genesis.format_version, genesis.job_id)
    return None


def _query_genesis(
    scenario: Scenario, options: HostOptions, secret: str | None, timeout_s: float | None
) -> _LoggedJob | None:
    """Return the job on several hosts that has begun in etcd, if there is one.

    Raise InfeasibleError if etcd does not answer within timeout_s, or its default for None.
    """

    def read_payload() -> bytes:
        open_log = partial(deployment.open_log, scenario, Path(), timeout_s)
        # Another host may move the log of an earlier format during the first read, but only once.
        return msgspec.json.encode(_read_logged_job(open_log()) or _read_logged_job(open_log()))

    if len(options.hosts) <= 1 or not scenario.cluster.etcd_endpoints:
        return None
    # execute_steps reports a wrong endpoint or secret, after the errors in the inputs and options.
    with (
        contextlib.suppress(InputError),
        open_deployment(scenario, options, secret) as deployment,
    ):
        reply = call_in_child(read_payload, scenario.cluster.failure_timeout_s)
        job: _LoggedJob | None = msgspec.json.decode(reply, type=_LoggedJob | None)
        return job
    return None
