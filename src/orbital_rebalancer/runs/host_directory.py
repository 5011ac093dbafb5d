"""A launcher's access to its run directory and to the cluster, and the directory's settings."""

import contextlib
import shutil
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

import msgspec

from orbital_rebalancer.base.checksums import add_json_checksum
from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.file_lock import lock_file
from orbital_rebalancer.base.files import publish_file, sync_path
from orbital_rebalancer.execution.job import Job
from orbital_rebalancer.jobs.identity import HostOptions, RunIdentity, write_identity
from orbital_rebalancer.jobs.job_setup import PreparedJob
from orbital_rebalancer.jobs.outputs import (
    IDENTITY_FILE,
    format_json,
    parse_json,
    require_writable_directory,
    write_json,
)
from orbital_rebalancer.prediction.calibration import JobProfile
from orbital_rebalancer.records.codec import encode
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.runtime.files.gauge_file import GAUGE_FILE_NAME
from orbital_rebalancer.runtime.files.state_copy_file import STATE_COPY_FILE_NAME
from orbital_rebalancer.runtime.hosts.topology import Deployment
from orbital_rebalancer.scenario.loader import format_scenario
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.transport.credentials import derive_credentials

LOCK_ATTEMPT_COUNT = 10


def has_run(directory: RunDirectory) -> bool:
    """Return whether store_settings has completed in directory."""
    return directory.scenario.exists() and (directory.root / IDENTITY_FILE).exists()


@contextlib.contextmanager
def open_deployment(
    scenario: Scenario, options: HostOptions, secret: str | None, log_id: str = ""
) -> Iterator[Deployment]:
    """The key files stay out of the run directory, which users publish."""
    is_secret_needed = options.hosts or scenario.cluster.etcd_endpoints
    with tempfile.TemporaryDirectory() as key_directory:
        credentials = None
        if secret is not None and is_secret_needed:
            credentials = derive_credentials(secret, Path(key_directory))
        yield Deployment(**msgspec.structs.asdict(options), credentials=credentials, log_id=log_id)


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
            raise InputError(
                f"{directory.root} is in use by a running launcher or `check`. Hosts that share a "
                "file system each need their own --output."
            )
        try:
            yield
        except (FileNotFoundError, RuntimeError) as error:
            if directory.lock.exists():
                raise
            raise InputError(f"{directory.root} was moved or deleted during the run.") from error


def store_settings(directory: RunDirectory, identity: RunIdentity, prepared: PreparedJob) -> None:
    """Durably write the files that describe the job. scenario.toml marks the start of the run."""
    write_identity(directory, identity)
    publish_file(directory.scenario, [format_scenario(prepared.job.scenario).encode()])
    if not directory.profile.exists():
        write_profile(directory, prepared.inputs.profile)
    write_world(directory, prepared.job)
    sync_path(directory.root)


def write_world(directory: RunDirectory, job: Job) -> None:
    publish_file(directory.world, [encode(job.build_world_record())])


def write_profile(directory: RunDirectory, profile: JobProfile) -> None:
    write_json(directory.profile, add_json_checksum(parse_json(format_json(profile).encode())))


def remove_summary(directory: RunDirectory) -> None:
    """Turn a finished run into a stopped one, before its log or its mirror grows."""
    with contextlib.suppress(FileNotFoundError):
        directory.summary.unlink()
        sync_path(directory.root)


def discard_unstarted_state(directory: RunDirectory) -> None:
    """Remove what the launcher wrote for a run of which the directory has seen no entry."""
    for path in (
        directory.satellites,
        directory.cameras,
        directory.history,
        directory.tensors,
        directory.injector,
        directory.snapshots,
        directory.log_archive.parent,
    ):
        shutil.rmtree(path, ignore_errors=True)
    for path in (
        directory.root / GAUGE_FILE_NAME,
        directory.root / STATE_COPY_FILE_NAME,
        directory.progress,
        directory.position,
        directory.contacts,
        *directory.root.glob(f"{directory.commit_log.name}*"),
    ):
        path.unlink(missing_ok=True)


def remove_unstarted_run(directory: RunDirectory) -> None:
    """Leave a refused launcher's directory so that any other launch can use it."""
    discard_unstarted_state(directory)
    for path in directory.inputs, directory.models:
        shutil.rmtree(path, ignore_errors=True)
    for path in directory.world, directory.profile, directory.forecast, directory.scenario:
        path.unlink(missing_ok=True)
