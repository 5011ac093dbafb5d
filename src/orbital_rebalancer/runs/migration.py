"""Brings a stopped run of an earlier release to the current format, before it continues.

Reading needs no migration: records/upgrade.py and scenario/stored.py convert in memory.
"""

import msgspec

from orbital_rebalancer.base.files import publish_file, replace_file, sync_path
from orbital_rebalancer.records.codec import FORMAT_VERSION
from orbital_rebalancer.records.contact_file import upgrade_contacts_v1
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.runs.fault_checkpoint import restore_fault_checkpoint
from orbital_rebalancer.runs.identity import read_identity, write_identity
from orbital_rebalancer.runs.stored_settings import read_accepted_settings
from orbital_rebalancer.scenario.loader import format_scenario
from orbital_rebalancer.scenario.stored import read_stored_scenario


def _add_scenario_keys(directory: RunDirectory) -> None:
    scenario = read_stored_scenario(directory.scenario)
    publish_file(directory.scenario, [format_scenario(scenario).encode()])


def _add_light_times(directory: RunDirectory) -> None:
    if directory.contacts_v1.exists():
        with replace_file(directory.contacts) as temporary_path:
            temporary_path.write_bytes(upgrade_contacts_v1(directory.contacts_v1.read_bytes()))
        sync_path(directory.root)
        directory.contacts_v1.unlink()


VERSION_1_STEPS = (_add_scenario_keys, _add_light_times)
"""Each step writes atomically, leaves the run readable, and is repeated after a crash."""


def migrate_run(directory: RunDirectory) -> None:
    """Migrate directory, whose lock the caller holds. run.json changes last."""
    identity = read_identity(directory)
    restore_fault_checkpoint(directory, identity.options.host_index)
    if identity.format_version < FORMAT_VERSION:
        for migrate in VERSION_1_STEPS:
            migrate(directory)
        sync_path(directory.root)
        # Format version 1 has its settings only in scenario.toml, which an extension replaces.
        settings = read_accepted_settings(directory)
        description = msgspec.structs.replace(identity.description, settings=settings)
        identity = msgspec.structs.replace(identity, description=description)
        write_identity(directory, msgspec.structs.replace(identity, format_version=FORMAT_VERSION))
