"""A run keeps its split, contacts and class names, even if this release would derive others."""

from contextlib import suppress
from dataclasses import replace

import msgspec

from orbital_rebalancer.checker.run_files import list_history_files, read_contacts
from orbital_rebalancer.constellation.contacts import ContactPlan
from orbital_rebalancer.records.history import EVENT_DECODER, HostStarted
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.runs.fingerprint import hash_dataset
from orbital_rebalancer.runs.identity import read_identity
from orbital_rebalancer.runs.inputs import Inputs, load_inputs
from orbital_rebalancer.scenario.imports import is_import_path
from orbital_rebalancer.scenario.loader import apply_overrides
from orbital_rebalancer.scenario.stored import read_stored_scenario


def restore_recorded_inputs(inputs: Inputs, directory: RunDirectory) -> Inputs:
    """Return inputs as the release that started the run in directory read them.

    require_unchanged_job compares the inputs' hashes afterwards, and so still refuses an edit.
    """
    has_old_split = read_stored_scenario(directory.scenario).data.split_by_tile
    if has_old_split and not inputs.scenario.data.split_by_tile:
        inputs = load_inputs(apply_overrides(inputs.scenario, {"data.split_by_tile": True}))
    if not _has_started_before_format_4(directory):
        return inputs
    if is_import_path(inputs.scenario.training.model):
        inputs = replace(inputs, has_legacy_layout=True)
    input_hashes = read_identity(directory).description.input_hashes
    if "constellation.contacts" in input_hashes and directory.contacts.exists():
        inputs = _restore_contacts(inputs, directory)
    return _restore_class_names(_remove_source_unit(inputs), input_hashes.get("data.source"))


def _has_started_before_format_4(directory: RunDirectory) -> bool:
    """Only the history shows that on every host, and after a migration."""
    for path in list_history_files(directory):
        with path.open("rb") as file, suppress(msgspec.DecodeError, UnicodeDecodeError):
            event = EVENT_DECODER.decode(next(filter(bytes.strip, file), b""))
            if isinstance(event, HostStarted) and event.format_version < 4:
                return True
    return False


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


def _restore_class_names(inputs: Inputs, dataset_hash: str | None) -> Inputs:
    """Up to format 3, the names in a Unix zip were decoded as CP437."""
    names = tuple(name.encode().decode("cp437") for name in inputs.class_names)
    spec = msgspec.structs.replace(inputs.dataset.spec, class_names=names)
    dataset = replace(inputs.dataset, spec=spec)
    if names == inputs.class_names or hash_dataset(dataset) != dataset_hash:
        return inputs
    return replace(inputs, dataset=dataset)
