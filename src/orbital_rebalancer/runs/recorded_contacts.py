"""A run of format 2 or 3 keeps its recorded contacts, since some tables are now read otherwise."""

from dataclasses import replace

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.checker.run_files import read_contacts
from orbital_rebalancer.constellation.contacts import ContactPlan
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.runs.identity import read_identity
from orbital_rebalancer.runs.inputs import Inputs
from orbital_rebalancer.runs.log_reader import read_genesis


def restore_recorded_contacts(inputs: Inputs, directory: RunDirectory) -> Inputs:
    """Return inputs with the recorded rows of the contact table, if run.json has the table's hash.

    require_unchanged_job compares that hash, and so still refuses an edited table.
    """
    identity = read_identity(directory)
    has_hash = "constellation.contacts" in identity.description.input_hashes
    try:
        if not (has_hash and read_genesis(directory).format_version <= 3):
            return inputs
        rows, current = read_contacts(directory), inputs.world.contacts.rows
    except InputError:  # The run has recorded nothing yet.
        return inputs
    is_prefix = rows.tobytes() == current[: len(rows)].tobytes()
    if is_prefix or not (rows["end_s"] > 0).all():  # A power loss can leave holes in the file.
        return inputs
    return replace(inputs, world=replace(inputs.world, contacts=ContactPlan(rows)))
