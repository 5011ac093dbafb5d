"""A run keeps its split, contacts and model layout, even if this release would derive others."""

from orbital_rebalancer.compat.conversion.stored_readers import (
    select_stored_readers,
)
from orbital_rebalancer.jobs.inputs import Inputs, load_inputs
from orbital_rebalancer.jobs.legacy_inputs import restore_legacy_inputs
from orbital_rebalancer.records.run_directory import RunDirectory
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
    with select_stored_readers(directory):
        return restore_legacy_inputs(inputs, directory)
