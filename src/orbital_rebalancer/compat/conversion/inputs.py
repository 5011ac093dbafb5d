"""Gives a run that began before format version 8 its snapshot, from the unchanged originals."""

from msgspec.structs import replace

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.files import publish_file, sync_path
from orbital_rebalancer.base.legacy_readers import select_readers
from orbital_rebalancer.compat.conversion.fault_checkpoint import require_old_disks
from orbital_rebalancer.compat.conversion.recorded_inputs import restore_recorded_inputs
from orbital_rebalancer.compat.conversion.stored_readers import read_first_format_version
from orbital_rebalancer.compat.conversion.unchanged_job import require_unchanged_job
from orbital_rebalancer.jobs.identity import STOPPING_KEYS, HostOptions, read_identity
from orbital_rebalancer.jobs.inputs import load_inputs
from orbital_rebalancer.jobs.job_setup import build_job, load_profile
from orbital_rebalancer.jobs.snapshot_writer import store_inputs
from orbital_rebalancer.jobs.stored_settings import read_accepted_settings
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.records.run_files import read_log_head
from orbital_rebalancer.results.log_guard import raise_entry_violation
from orbital_rebalancer.scenario.keys import get_values
from orbital_rebalancer.scenario.loader import format_scenario
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.scenario.stored import read_stored_scenario
from orbital_rebalancer.scenario.validation import validate_files


def convert_inputs(scenario: Scenario, directory: RunDirectory, options: HostOptions) -> None:
    """Write inputs/, and a scenario.toml with every key and the present paths.

    Raise InputError before any change if an original differs. This imports the user's code.
    """
    try:
        validate_files(scenario)
    except InputError as error:
        raise InputError(f"{error} If it has moved, use `resume --set KEY=PATH`.") from error
    identity, horizon_s = read_identity(directory), scenario.training.horizon_s
    scenario = _restore_limits(scenario, directory, options)
    reader_version = read_first_format_version(directory) or identity.format_version
    with select_readers(reader_version):
        inputs = restore_recorded_inputs(load_inputs(scenario), directory)
        job = build_job(inputs, identity.job_id, load_profile(inputs, directory))
        require_unchanged_job(directory, options, job)
        require_old_disks(job, directory, options, horizon_s)
        store_inputs(inputs, directory, identity.job_id, reader_version)
    publish_file(directory.scenario, [format_scenario(inputs.scenario).encode()])
    sync_path(directory.root)


def _restore_limits(scenario: Scenario, directory: RunDirectory, options: HostOptions) -> Scenario:
    """Return scenario with the limits of the run. A log without Limits takes them from the file.

    `resume --set` of an earlier release changed scenario.toml first, and run.json once the job
    ran. If they differ, that command was interrupted, and its repetition must log its limits.
    Only on several hosts may a leader have applied them meanwhile.
    """
    values = read_accepted_settings(directory)
    if len(options.hosts) > 1 and not read_log_head(directory, raise_entry_violation).outcome:
        values = get_values(read_stored_scenario(directory.scenario))
    limits = {key.removeprefix("training."): values[key] for key in STOPPING_KEYS}
    return replace(scenario, training=replace(scenario.training, **limits))
