"""Verifies what a snapshot does not hold: the host's options, and the computed world."""

from collections.abc import Iterator

import numpy as np

from orbital_rebalancer.base.arrays import RecordArray
from orbital_rebalancer.execution.job import Job
from orbital_rebalancer.jobs.fingerprint import describe_settings
from orbital_rebalancer.jobs.identity import HostOptions, is_resumable_key, read_identity
from orbital_rebalancer.jobs.stored_inputs import list_changed_settings, refuse_changes
from orbital_rebalancer.jobs.stored_settings import read_accepted_settings
from orbital_rebalancer.records.run_directory import RunDirectory, WorldRecord
from orbital_rebalancer.records.run_files import read_contacts, read_world
from orbital_rebalancer.scenario.validation import get_input_paths


def require_continuable_job(directory: RunDirectory, options: HostOptions, job: Job) -> None:
    """Raise InputError unless the started directory can continue as job."""
    accepted, current = read_accepted_settings(directory), describe_settings(job.scenario)
    fixed = {key: value for key, value in current.items() if not is_resumable_key(key)}
    changes = list(list_changed_settings(accepted, fixed))
    if not options.is_same_host(stored_options := read_identity(directory).options):
        changes.append(f"the host options were {stored_options}")
    refuse_changes(directory, changes or list(list_world_changes(directory, job)))


def describe_changed_inputs(job: Job, subject: str, *key_prefixes: str) -> str:
    inputs = get_input_paths(job.scenario)
    paths = [path for key, path in inputs.items() if key.startswith(key_prefixes)]
    return f"{subject} from {' or '.join(paths) or 'this release'} differ from the recorded ones"


def list_world_changes(directory: RunDirectory, job: Job) -> Iterator[str]:
    if directory.world.exists() and not _has_same_world(directory, job):
        change = describe_changed_inputs(job, "the contacts or batteries", "constellation.")
        yield (
            f"{change} (if a disk has damaged {directory.world.name} or "
            f"{directory.contacts.name}, delete both)"
        )


def _are_close(first: RecordArray, second: RecordArray) -> bool:
    if first.dtype.names:  # Format version 1 recorded no light times.
        names = set(first.dtype.names) - {"light_s"}
        return all(_are_close(first[name], second[name]) for name in names)
    return first.shape == second.shape and np.allclose(first, second, rtol=1e-9, atol=1e-6)


def _cut_sunlight(world: WorldRecord, end_s: float) -> RecordArray:
    """Eclipses are computed as far as the horizon, which may have been extended."""
    rows = world.sunlight[world.sunlight["start_s"] < end_s]
    rows["end_s"] = np.minimum(rows["end_s"], end_s)
    return rows


def _has_same_world(directory: RunDirectory, job: Job) -> bool:
    """Logged plans refer to contacts by row, so a new release must compute the same rows."""
    stored, current, contacts = read_world(directory), job.build_world_record(), job.world.contacts
    names = set(WorldRecord.__struct_fields__) - {"format_version", "sunlight", "captures"}
    horizon_s = read_accepted_settings(directory)["training.horizon_s"]
    end_s = min(horizon_s, job.scenario.training.horizon_s, stored.sunlight["end_s"].max(initial=0))
    if not _are_close(_cut_sunlight(stored, end_s), _cut_sunlight(current, end_s)):
        return False
    if not all(_are_close(getattr(stored, name), getattr(current, name)) for name in names):
        return False
    if not (directory.contacts.exists() or directory.contacts_v1.exists()):
        return True
    rows = read_contacts(directory)
    contacts.get_overlapping(0.0, float(rows["start_s"].max(initial=0)) + 1)
    count = min(len(rows), len(contacts.rows))
    is_written = rows["end_s"][:count] > 0  # A power loss can leave holes in the file.
    return _are_close(rows[:count][is_written], contacts.rows[:count][is_written])
