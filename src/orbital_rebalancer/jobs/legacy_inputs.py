"""A run of release 0.3.0 or earlier keeps its contacts and model layout."""

from dataclasses import replace

import msgspec

from orbital_rebalancer.base.legacy_readers import is_legacy_reading
from orbital_rebalancer.constellation.contacts import ContactPlan
from orbital_rebalancer.jobs.inputs import Inputs
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.records.run_files import read_contacts
from orbital_rebalancer.scenario.imports import is_import_path


def restore_legacy_inputs(inputs: Inputs, directory: RunDirectory) -> Inputs:
    """Return inputs as the run in directory has used them. Call this inside select_readers."""
    if not is_legacy_reading():
        return inputs
    if inputs.scenario.constellation.contacts and directory.contacts.exists():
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
