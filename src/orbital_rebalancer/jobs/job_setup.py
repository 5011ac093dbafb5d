"""Leads from a run's inputs to its Job, its identity, and the fingerprint that hosts compare."""

import dataclasses
import os
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import msgspec

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.legacy_readers import is_format_8_reading
from orbital_rebalancer.base.stages import enter_stage
from orbital_rebalancer.execution.job import Job
from orbital_rebalancer.jobs.fingerprint import (
    JobDescription,
    describe_settings,
    hash_product_code,
)
from orbital_rebalancer.jobs.identity import (
    STOPPING_KEYS,
    HostOptions,
    RunIdentity,
)
from orbital_rebalancer.jobs.inputs import Inputs
from orbital_rebalancer.jobs.location import read_machine_hash
from orbital_rebalancer.jobs.snapshot.code_server import serve_stored_code
from orbital_rebalancer.jobs.snapshot.libraries import list_loaded_packages, read_library_versions
from orbital_rebalancer.jobs.snapshot.store import FileStore
from orbital_rebalancer.jobs.snapshot_writer import SnapshotDraft, draft_snapshot
from orbital_rebalancer.jobs.stored_inputs import StoredInputs
from orbital_rebalancer.jobs.stored_job_checks import require_continuable_job
from orbital_rebalancer.planning.fedbuff.planner import FedBuffPlanner
from orbital_rebalancer.planning.planner import Planner
from orbital_rebalancer.prediction.calibration import JobProfile, read_profile
from orbital_rebalancer.protocol.leading.lookahead import EpochPlanner
from orbital_rebalancer.records.codec import FORMAT_VERSION
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.runtime.hosts.topology import Fingerprint
from orbital_rebalancer.scenario.paths import encode_path
from orbital_rebalancer.scenario.schema import Scenario


@dataclasses.dataclass(frozen=True)
class PreparedJob:
    """What a launcher knows about its job before it opens the log."""

    inputs: Inputs
    job: Job
    identity: RunIdentity
    fingerprint: Fingerprint
    draft: SnapshotDraft | None
    """None if the inputs come from a snapshot."""


@enter_stage("Loading the model and the policy")
def build_job(inputs: Inputs, job_id: str, profile: JobProfile) -> Job:
    """Build the trainer and the planner."""
    scenario, dataset = inputs.scenario, inputs.dataset
    trainer = inputs.trainer  # This imports the user's modules, in the same order in every start.
    with inputs.record_modules():
        planner_type = FedBuffPlanner if scenario.training.is_asynchronous else Planner
        planner = planner_type(
            scenario, inputs.world, inputs.label_counts, inputs.class_names, profile
        )
    return Job(
        job_id=job_id,
        scenario=scenario,
        world=inputs.world,
        dataset=dataset,
        initial_counts=(dataset.captures or planner).initial_counts,
        trainer=trainer,
        planner=_add_ground_site(planner) if scenario.ground.tiles_per_s else planner,
        faults=inputs.faults,
        origin_counts=None if dataset.captures or is_format_8_reading() else inputs.label_counts,
    )


def _add_ground_site(planner: EpochPlanner) -> EpochPlanner:
    from orbital_rebalancer.planning.ground.choice import add_ground_site  # imports the forecasts

    return add_ground_site(planner)


def load_profile(inputs: Inputs, directory: RunDirectory) -> JobProfile:
    """Return the profile of the first start, if there is one, so that no pilot is repeated."""
    if not directory.profile.exists():
        return inputs.profile
    counts = inputs.tables.table_counts  # An older profile lacks them.
    table_counts = None if counts is None else counts.tolist()
    return msgspec.structs.replace(read_profile(directory), table_counts=table_counts)


def draft_job(inputs: Inputs, run_directory: Path) -> tuple[Job, SnapshotDraft]:
    """Build the job of a first start, with the id of its snapshot."""
    job = build_job(inputs, "", load_profile(inputs, RunDirectory(run_directory)))
    draft = draft_snapshot(inputs, run_directory)
    return dataclasses.replace(job, job_id=draft.manifest.job_id), draft


def build_fingerprint(job_id: str) -> Fingerprint:
    return Fingerprint(hash_product_code(), job_id)


def prepare_job(
    inputs: Inputs, run_directory: Path, options: HostOptions, has_started: bool
) -> PreparedJob:
    """Build the job. If has_started, inputs must come from open_inputs."""
    directory, draft = RunDirectory(Path(os.path.realpath(run_directory))), None
    if isinstance(inputs, StoredInputs):
        manifest = inputs.manifest
        job = build_job(inputs, manifest.job_id, load_profile(inputs, directory))
    elif has_started:
        raise InputError(f"another command has meanwhile started a run in {directory.root}.")
    else:
        job, draft = draft_job(inputs, run_directory)
        manifest = draft.manifest
    if len(options.hosts) > 1:
        versions = read_library_versions(list_loaded_packages().union(manifest.code.library_names))
        job = dataclasses.replace(job, library_versions=versions)
    fingerprint = build_fingerprint(job.job_id)
    settings = describe_settings(job.scenario)
    identity = RunIdentity(
        FORMAT_VERSION,
        job.job_id,
        options,
        JobDescription({key: value for key, value in settings.items() if key not in STOPPING_KEYS}),
        fingerprint.code,
        encode_path(os.path.abspath(run_directory)),
        read_machine_hash(),
        reader_version=manifest.reader_version,
        manifest_hash=manifest.hash_file_names(),
    )
    if has_started:
        require_continuable_job(directory, options, job)
    return PreparedJob(inputs, job, identity, fingerprint, draft)


def apply_limits(prepared: PreparedJob, scenario: Scenario, directory: RunDirectory) -> PreparedJob:
    """Return prepared for a scenario that differs only in its stopping limits."""
    inputs, previous = prepared.inputs.with_limits(scenario), prepared.job
    profile = read_profile(directory) if directory.profile.exists() else prepared.inputs.profile
    vars(inputs).update(profile=profile)  # No pilot is repeated.
    job = build_job(inputs, previous.job_id, load_profile(inputs, directory))
    job = dataclasses.replace(job, library_versions=previous.library_versions)
    return dataclasses.replace(prepared, inputs=inputs, job=job)


@contextmanager
def store_job(prepared: PreparedJob, directory: RunDirectory) -> Iterator[None]:
    """In a first start, write the snapshot to the locked directory, and import only from it."""
    if prepared.draft is None:
        yield
        return
    with enter_stage("Storing the inputs"):
        prepared.draft.write_snapshot(directory)
    prepared.draft.contents.clear()  # Every fork would otherwise inherit a copy of the weights.
    with serve_stored_code(prepared.draft.manifest.code, FileStore(directory.inputs)):
        yield
