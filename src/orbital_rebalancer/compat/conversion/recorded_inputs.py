"""A run keeps its split, contacts and model layout, even if this release would derive others."""

from dataclasses import replace

import msgspec

from orbital_rebalancer.compat.conversion.stored_readers import (
    read_first_format_version,
    select_stored_readers,
)
from orbital_rebalancer.constellation.contacts import ContactPlan
from orbital_rebalancer.jobs.identity import read_identity
from orbital_rebalancer.jobs.inputs import Inputs, load_inputs
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.records.run_files import read_contacts
from orbital_rebalancer.scenario.imports import is_import_path
from orbital_rebalancer.scenario.loader import apply_overrides
from orbital_rebalancer.scenario.stored import read_stored_scenario


def restore_recorded_inputs(inputs: Inputs, directory: RunDirectory) -> Inputs:
    """Return inputs as the release that started the run in directory read them.

    Load inputs inside select_stored_readers. require_unchanged_job compares their hashes
    afterwards, and so still refuses an edit.
    """
    has_old_split = read_stored_scenario(directory.scenario).data.split_by_tile
    if has_old_split and not inputs.scenario.data.split_by_tile:
        with select_stored_readers(directory):
            inputs = load_inputs(apply_overrides(inputs.scenario, {"data.split_by_tile": True}))
    if read_first_format_version(directory) not in (1, 2, 3):
        return inputs
    input_hashes = read_identity(directory).description.input_hashes
    if "constellation.contacts" in input_hashes and directory.contacts.exists():
        inputs = _restore_contacts(inputs, directory)
    if is_import_path(inputs.scenario.training.model):
        inputs = replace(inputs, has_legacy_layout=True)
    return _remove_source_unit(inputs)


def _restore_contacts(inputs: Inputs, directory: RunDirectory) -> Inputs:
    rows, current = read_contacts(directory), inputs.world.contacts.rows
    is_prefix = rows.tobytes() == current[: len(rows)].tobytes()
    if is_prefix or not (rows["end_s"] > 0).all():  # A power loss can leave holes in the file.
        return inputs
    return replace(inputs, world=replace(inputs.world, contacts=ContactPlan(rows)))


def _remove_source_unit(inputs: Inputs) -> Inputs:
    """A lost model file must be written again with the metadata that its logged hash covers."""
    if inputs.dataset.spec.source_ranges is None:
        return inputs
    spec = msgspec.structs.replace(
        inputs.dataset.spec, source_scaling=msgspec.UNSET, source_levels=msgspec.UNSET
    )
    return replace(inputs, dataset=replace(inputs.dataset, spec=spec))
