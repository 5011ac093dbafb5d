"""Gives a run that began before format version 8 its snapshot, from the unchanged originals."""

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.legacy_readers import select_readers
from orbital_rebalancer.records.codec import FORMAT_VERSION
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.runs.fingerprint import (
    Fingerprinter,
    add_loaded_modules,
    add_weight_signatures,
)
from orbital_rebalancer.runs.identity import HostOptions, RunIdentity, read_identity
from orbital_rebalancer.runs.inputs import load_inputs
from orbital_rebalancer.runs.job_setup import build_job, load_profile
from orbital_rebalancer.runs.recorded_inputs import restore_recorded_inputs
from orbital_rebalancer.runs.snapshot_writer import store_inputs
from orbital_rebalancer.runs.stored_readers import read_first_format_version
from orbital_rebalancer.runs.unchanged_job import require_unchanged_job
from orbital_rebalancer.scenario.imports import is_import_path
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.scenario.validation import validate_files


def convert_inputs(scenario: Scenario, directory: RunDirectory, options: HostOptions) -> None:
    """Raise InputError if an original has changed. This imports the user's code."""
    try:
        validate_files(scenario)
    except InputError as error:
        raise InputError(f"{error} If it has moved, use `resume --set KEY=PATH`.") from error
    stored = read_identity(directory)
    reader_version = read_first_format_version(directory) or stored.format_version
    with select_readers(reader_version):
        inputs = restore_recorded_inputs(load_inputs(scenario), directory)
        job = build_job(inputs, stored.job_id, load_profile(inputs, directory))
        description = Fingerprinter().describe_job(inputs.scenario, inputs.dataset)
        description = add_loaded_modules(description)
        if is_import_path(scenario.training.model):
            description = add_weight_signatures(description, inputs.trainer.model.weight_signatures)
        identity = RunIdentity(FORMAT_VERSION, stored.job_id, options, description)
        require_unchanged_job(directory, identity, job)
        store_inputs(inputs, directory, stored.job_id, reader_version)
