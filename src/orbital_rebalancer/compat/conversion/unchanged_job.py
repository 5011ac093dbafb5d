"""Verifies that a run continues with the settings, inputs and user code that it started with."""

import os
from collections.abc import Iterator
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from orbital_rebalancer.compat.conversion.module_records import (
    list_changed_modules,
    list_refused_hashes,
)
from orbital_rebalancer.execution.job import Job
from orbital_rebalancer.jobs.fingerprint import (
    Fingerprinter,
    JobDescription,
    has_input_hash,
    hash_module,
)
from orbital_rebalancer.jobs.identity import HostOptions, is_resumable_key, read_identity
from orbital_rebalancer.jobs.snapshot.user_code import find_loaded_modules, find_user_code
from orbital_rebalancer.jobs.stored_inputs import refuse_changes
from orbital_rebalancer.jobs.stored_job_checks import describe_changed_inputs, list_world_changes
from orbital_rebalancer.jobs.stored_settings import read_accepted_settings
from orbital_rebalancer.jobs.table_comments import REQUIRED_COLUMNS
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.records.run_files import open_log
from orbital_rebalancer.records.store import get_segment_name
from orbital_rebalancer.results.log_reader import read_genesis
from orbital_rebalancer.scenario.imports import is_import_path
from orbital_rebalancer.scenario.validation import get_input_paths
from orbital_rebalancer.training.models.weight_signatures import find_changed_tensor


def require_unchanged_job(directory: RunDirectory, options: HostOptions, job: Job) -> None:
    """Raise InputError, which names each changed key and file. The product's code may differ."""
    stored = read_identity(directory)
    changes = list(_list_changes(directory, stored.description, _describe_job(job), job))
    if not options.is_same_host(stored.options):
        changes.append(f"the host options were {stored.options}")
    if not changes and stored.format_version == 1:
        changes += _list_changed_tiles(directory, job)
    if not changes:
        changes += list_world_changes(directory, job)
    refuse_changes(directory, changes)


def _describe_job(job: Job) -> JobDescription:
    """Return what an earlier release would have recorded in run.json."""
    description = Fingerprinter().describe_job(job.scenario, job.dataset)
    paths = find_loaded_modules(description.module_hashes)
    hashes = {name: hash_module(path) for name, path in paths.items()}
    description = replace(description, loaded_module_hashes=hashes)
    if is_import_path(job.scenario.training.model):
        return replace(description, weight_signatures=job.trainer.model.weight_signatures)
    return description


def _list_changes(
    directory: RunDirectory, stored: JobDescription, current: JobDescription, job: Job
) -> Iterator[str]:
    settings = read_accepted_settings(directory)
    for key, value in current.settings.items():
        if value != settings[key] and not is_resumable_key(key):
            yield f"{key} was {settings[key]!r} and is {value!r}"
    paths = get_input_paths(job.scenario)
    for key, content_hash in current.input_hashes.items():
        if (expected := stored.input_hashes.get(key, content_hash)) == content_hash:
            continue
        if key in REQUIRED_COLUMNS and has_input_hash(key, Path(paths[key]), expected):
            continue
        yield f"the content of {paths.get(key, 'synthetic')} ({key}) has changed"
    if stored.weight_signatures is not None and (
        name := find_changed_tensor(stored.weight_signatures, current.weight_signatures or {})
    ):
        model = job.scenario.training.model
        yield f"the weights that {model} (training.model) loads have changed, such as {name!r}"
    for name in sorted(stored.module_hashes.keys() - current.module_hashes.keys()):
        yield f"the module {name} has been removed"
    # Format version 1 recorded no module. Up to version 3, `launch` omitted those that only the
    # user's own additions to sys.path make importable.
    may_omit_modules = read_identity(directory).format_version <= 3
    module_paths = find_user_code(job.scenario).module_paths
    roots = {name: _get_import_root(name, path) for name, path in module_paths.items()}
    entries = *job.scenario.import_directories, *os.environ.get("PYTHONPATH", "").split(os.pathsep)
    searched_roots = {Path(os.path.abspath(entry)) for entry in entries if entry}
    searched_roots |= {roots[name] for name in roots.keys() & stored.module_hashes.keys()}
    for name, path in module_paths.items():
        is_unrecorded = may_omit_modules and name not in stored.module_hashes
        if is_unrecorded and roots[name] not in searched_roots:
            continue
        if stored.module_hashes and stored.module_hashes.get(name) != current.module_hashes[name]:
            change = "changed" if name in stored.module_hashes else "been added"
            yield f"the code in {path} has {change}"
    changed_paths = set(list_changed_modules(job.scenario, directory))
    refused_hashes = list_refused_hashes(directory)
    for name, path in find_loaded_modules(current.module_hashes).items():
        hashes = {description.loaded_module_hashes.get(name) for description in (stored, current)}
        if len(hashes - {None}) > 1 and stored.loaded_module_hashes[name] not in refused_hashes:
            changed_paths.add(path)
    for path in sorted(changed_paths):
        yield f"the code in {path} has changed"


def _get_import_root(module_name: str, path: Path) -> Path:
    """Return the sys.path entry of the module at path."""
    return path.parents[module_name.count(".") + (path.stem == "__init__")]


def _list_changed_tiles(directory: RunDirectory, job: Job) -> Iterator[str]:
    """Format version 1 recorded no hash per input, so compare what it derived from them."""
    if not directory.commit_log.exists():
        return
    with open_log(directory) as (entries, _):
        if next(entries, None) is None:
            return
    if not np.array_equal(read_genesis(directory).initial_counts, job.initial_counts):
        yield describe_changed_inputs(job, "the label counts", "data.", "constellation.")
        return
    for satellite in np.flatnonzero(job.initial_counts.sum(axis=1)).tolist():
        path = directory.get_satellite_directory(satellite) / get_segment_name(0)
        expected = next(job.archive.render_chunks(job.archive.list_tiles(satellite))).tobytes()
        if path.exists() and path.read_bytes().startswith(expected):
            return  # Disk faults may have damaged the other stores.
    yield describe_changed_inputs(job, "the tiles", "data.source")
