"""Converts a stopped run's directory and its keys in etcd. No log entry is rewritten.

Every step is durable, leaves the run readable, and can be repeated. format_version in run.json
changes last, so the command after a crash repeats all steps.
"""

from contextlib import suppress
from functools import partial

from msgspec.structs import replace

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.files import replace_file, sync_path
from orbital_rebalancer.base.processes.parallel import call_in_worker
from orbital_rebalancer.base.stages import enter_stage
from orbital_rebalancer.compat.conversion.client_states import convert_client_states
from orbital_rebalancer.compat.conversion.etcd_keys import convert_etcd_keys
from orbital_rebalancer.compat.conversion.fault_checkpoint import restore_fault_checkpoint
from orbital_rebalancer.compat.conversion.gauges import convert_gauges
from orbital_rebalancer.compat.conversion.inputs import convert_inputs
from orbital_rebalancer.compat.conversion.unstarted_host import (
    convert_unstarted_host,
    is_unstarted_host,
)
from orbital_rebalancer.compat.conversion.unsynced_run import sync_marked_files
from orbital_rebalancer.jobs.identity import HostOptions, read_identity, write_identity
from orbital_rebalancer.jobs.snapshot.manifest import (
    FIRST_FORMAT_VERSION,
    DamagedSnapshotError,
    read_manifest,
)
from orbital_rebalancer.jobs.stored_inputs import require_same_settings
from orbital_rebalancer.prediction.calibration import read_profile
from orbital_rebalancer.records.codec import FORMAT_VERSION
from orbital_rebalancer.records.contact_file import upgrade_contacts_v1
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.runs.host_directory import (
    has_run,
    lock_directory,
    open_deployment,
    write_profile,
)
from orbital_rebalancer.runs.stopped_log import StoppedLog
from orbital_rebalancer.scenario.schema import Scenario


def needs_conversion(directory: RunDirectory) -> bool:
    return has_run(directory) and read_identity(directory).format_version < FORMAT_VERSION


def needs_original_inputs(directory: RunDirectory) -> bool:
    """Whether directory has a run of a format without stored inputs."""
    return has_run(directory) and read_identity(directory).format_version < FIRST_FORMAT_VERSION


def convert_run(
    scenario: Scenario, directory: RunDirectory, options: HostOptions, secret: str | None
) -> None:
    """Bring directory to FORMAT_VERSION, unless it has no run of an earlier format.

    scenario and options are those of the command. If they or the original inputs define another
    job, raise InputError and change nothing.
    """
    if not needs_conversion(directory):
        return
    with lock_directory(directory), enter_stage(f"Converting to format version {FORMAT_VERSION}"):
        if not needs_conversion(directory):  # Another command has converted it before the lock.
            return
        if needs_original_inputs(directory):
            _convert_to_format_8(scenario, directory, options, secret)
        else:
            with suppress(DamagedSnapshotError):  # open_inputs restores it, and then compares.
                require_same_settings(scenario, directory, read_manifest(directory))
        sync_marked_files(directory)
        convert_gauges(directory)
        with suppress(InputError):  # load_profile handles an absent or damaged one.
            write_profile(directory, read_profile(directory))
        write_identity(directory, replace(read_identity(directory), format_version=FORMAT_VERSION))
        sync_path(directory.root)


def _convert_to_format_8(
    scenario: Scenario, directory: RunDirectory, options: HostOptions, secret: str | None
) -> None:
    with open_deployment(scenario, options, secret) as deployment:
        log = StoppedLog(scenario, deployment, directory, range(0))
        if options.is_same_host(read_identity(directory).options) and is_unstarted_host(log):
            call_in_worker(partial(convert_unstarted_host, scenario, directory, options))
        else:
            call_in_worker(partial(convert_inputs, scenario, directory, options))
            _add_light_times(directory)
            restore_fault_checkpoint(directory, options.host_index)
            convert_client_states(directory)
            convert_etcd_keys(log)


def _add_light_times(directory: RunDirectory) -> None:
    """The contact file of format version 1 has another name, and no column light_s."""
    if directory.contacts_v1.exists():
        with replace_file(directory.contacts) as temporary_path:
            temporary_path.write_bytes(upgrade_contacts_v1(directory.contacts_v1.read_bytes()))
        sync_path(directory.root)
        directory.contacts_v1.unlink()
