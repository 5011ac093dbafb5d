"""Leads from a run's inputs to its Job, its identity, and the fingerprint that hosts compare."""

import dataclasses
import os
from contextlib import AbstractContextManager
from pathlib import Path

from orbital_rebalancer.base.stages import enter_stage
from orbital_rebalancer.execution.job import Job
from orbital_rebalancer.planning.planner import Planner
from orbital_rebalancer.prediction.calibration import JobProfile, read_profile
from orbital_rebalancer.records.codec import FORMAT_VERSION
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.runs.copied_run import read_machine_hash
from orbital_rebalancer.runs.fingerprint import (
    Fingerprinter,
    add_loaded_modules,
    add_weight_signatures,
    describe_required_libraries,
    hash_product_code,
    hash_value,
    list_sibling_hashes,
)
from orbital_rebalancer.runs.identity import (
    STOPPING_KEYS,
    HostOptions,
    RunIdentity,
    compute_job_id,
)
from orbital_rebalancer.runs.inputs import Inputs
from orbital_rebalancer.runs.module_comparison import monitor_executed_modules
from orbital_rebalancer.runs.module_records import hash_executed_modules
from orbital_rebalancer.runs.recorded_inputs import needs_legacy_layout, restore_recorded_inputs
from orbital_rebalancer.runs.stopped_log import StoppedLog
from orbital_rebalancer.runs.unchanged_job import require_unchanged_job
from orbital_rebalancer.runtime.activity import SharedCounters
from orbital_rebalancer.runtime.tasks import Task
from orbital_rebalancer.runtime.topology import Fingerprint
from orbital_rebalancer.scenario.imports import is_import_path
from orbital_rebalancer.scenario.paths import encode_path


@dataclasses.dataclass(frozen=True)
class PreparedJob:
    """What a launcher knows about its job before it opens the log."""

    inputs: Inputs
    job: Job
    identity: RunIdentity
    fingerprint: Fingerprint


@enter_stage("Loading the model and the policy")
def build_job(inputs: Inputs, job_id: str, profile: JobProfile) -> Job:
    """Build the trainer and the planner."""
    scenario, dataset = inputs.scenario, inputs.dataset
    planner = Planner(scenario, inputs.world, inputs.label_counts, inputs.class_names, profile)
    return Job(
        job_id=job_id,
        scenario=scenario,
        world=inputs.world,
        dataset=dataset,
        initial_counts=planner.initial_counts,
        trainer=inputs.trainer,
        planner=planner,
        faults=inputs.faults,
    )


def prepare_job(
    inputs: Inputs, run_directory: Path, options: HostOptions, has_started: bool
) -> PreparedJob:
    """Build the job. If has_started, raise InputError unless it is the job of run_directory."""
    directory = RunDirectory(Path(os.path.realpath(run_directory)))
    if has_started:
        inputs = restore_recorded_inputs(inputs, directory)
    # This imports the user's code first, which may extend sys.path and load further modules.
    job = build_job(inputs, "", _load_profile(inputs, directory))
    description = add_loaded_modules(Fingerprinter().describe_job(inputs.scenario, inputs.dataset))
    if is_import_path(inputs.scenario.training.model):
        description = add_weight_signatures(description, inputs.trainer.model.weight_signatures)
    job = dataclasses.replace(job, job_id=compute_job_id(description))
    location = encode_path(os.path.abspath(run_directory))
    code_hash, machine_hash = hash_product_code(), read_machine_hash()
    identity = RunIdentity(
        FORMAT_VERSION, job.job_id, options, description, code_hash, location, machine_hash
    )
    stopping_values = [description.settings[key] for key in STOPPING_KEYS]
    contacts = inputs.world.contacts  # An empty replacement lacks a stored run's recorded rows.
    table = b"" if contacts.is_computed else contacts.rows.tobytes()
    # A module's name may derive from its path, which differs between hosts.
    code_hashes = {*description.loaded_module_hashes.values(), *hash_executed_modules(job.scenario)}
    sibling_hashes = list_sibling_hashes(description)
    job_hash = hash_value([job.job_id, stopping_values, table, sorted(code_hashes), sibling_hashes])
    libraries = describe_required_libraries(job.scenario) if len(options.hosts) > 1 else []
    fingerprint = Fingerprint(hash_value([code_hash, libraries]), job_hash)
    if has_started:
        with enter_stage("Comparing the inputs with those of the run"):
            require_unchanged_job(directory, identity, job)
    return PreparedJob(inputs, job, identity, fingerprint)


def bind_job_to_log(prepared: PreparedJob, job_id: str, log: StoppedLog) -> PreparedJob:
    """Return the job as log defines it, under job_id. The run directory must be locked."""
    inputs, job = prepared.inputs, dataclasses.replace(prepared.job, job_id=job_id)
    if needs_legacy_layout(inputs, log):
        inputs = dataclasses.replace(inputs, has_legacy_layout=True)
        job = build_job(inputs, job_id, _load_profile(inputs, log.directory))
    return dataclasses.replace(prepared, inputs=inputs, job=job)


def monitor_job(
    prepared: PreparedJob, log: StoppedLog, counters: SharedCounters
) -> AbstractContextManager[list[Task]]:
    """Yield the tasks that the launcher must supervise while the job runs."""
    return monitor_executed_modules(log, prepared.identity.description.module_hashes, counters)


def describe_versions(job: Job) -> str:
    """Return the versions of the product and the libraries, which must be equal on all hosts."""
    return ", ".join([hash_product_code(), *describe_required_libraries(job.scenario)])


def _load_profile(inputs: Inputs, directory: RunDirectory) -> JobProfile:
    return read_profile(directory) if directory.profile.exists() else inputs.profile
