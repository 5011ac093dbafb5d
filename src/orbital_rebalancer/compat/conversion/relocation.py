"""Finds a run's input files after the run, or the project around it, has moved."""

import contextlib
import os
from collections.abc import Iterator
from pathlib import Path

from msgspec.structs import replace

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.compat.conversion.directory import needs_original_inputs
from orbital_rebalancer.compat.conversion.stored_readers import select_stored_readers
from orbital_rebalancer.jobs.fingerprint import (
    JobDescription,
    describe_user_code,
    has_input_hash,
    hash_dataset,
)
from orbital_rebalancer.jobs.identity import read_identity
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.scenario.keys import get_values
from orbital_rebalancer.scenario.paths import TABLE_PREFIX, decode_path, map_paths
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.scenario.stored import read_stored_scenario
from orbital_rebalancer.scenario.validation import get_input_paths
from orbital_rebalancer.training.models.initial_split import load_run_dataset


def read_run_scenario(directory: RunDirectory) -> Scenario:
    """Return the run's scenario. Only a run without stored inputs needs to find its originals."""
    if needs_original_inputs(directory):
        return read_relocated_scenario(directory)
    return read_stored_scenario(directory.scenario)


def read_relocated_scenario(directory: RunDirectory) -> Scenario:
    """Return the run's scenario, with each path replaced by one of its candidates that exist.

    That is the first one with the recorded content, or else the first. The caller verifies it.
    """
    scenario, root = read_stored_scenario(directory.scenario), Path(os.path.abspath(directory.root))
    identity = read_identity(directory)
    previous_root = identity.directory and decode_path(identity.directory)
    description = identity.description
    has_moved = previous_root != str(root)

    def list_candidates(path: str) -> Iterator[Path]:
        if previous_root:
            yield root / os.path.relpath(path, previous_root)
        yield Path(path)
        parts = Path(path).parts
        for first_index in range(1, len(parts)):
            yield from (parent.joinpath(*parts[first_index:]) for parent in (root, *root.parents))

    def relocate_path(path: str) -> str:
        paths = filter(os.path.exists, map(os.path.normpath, list_candidates(path)))
        candidates = list(dict.fromkeys(paths))
        if len(candidates) > 1 and (has_moved or path not in candidates):
            matches = (
                item for item in candidates if _has_content(scenario, description, path, item)
            )
            return next(matches, candidates[0])
        return candidates[0] if candidates else path

    with select_stored_readers(directory):
        relocated = map_paths(scenario, relocate_path)
    # Some ancestor always exists at the relative position of the project, whether it moved or not.
    new, old = relocated.import_directories, scenario.import_directories
    scenarios = [
        replace(relocated, import_directories=tuple(filter(os.path.isdir, dict.fromkeys(paths))))
        for paths in ([*new, *old], [*old, *new], old)
    ]
    if new == old:
        return scenarios[0]
    matches = (
        item for item in scenarios if describe_user_code(item)[0] == description.module_hashes
    )
    return next(matches, scenarios[0])


def _has_content(
    scenario: Scenario, description: JobDescription, path: str, candidate: str
) -> bool:
    """Whether candidate has the recorded hash of the input at path, or there is no such hash."""
    moved = map_paths(scenario, lambda other: candidate if other == path else other)
    values = get_values(scenario)
    with contextlib.suppress(InputError, OSError):
        for key, input_path in get_input_paths(moved).items():
            expected = description.input_hashes.get(key)
            if expected is None or values[key].removeprefix(TABLE_PREFIX) != path:
                continue
            if key == "data.source":
                return hash_dataset(load_run_dataset(moved)) == expected
            return has_input_hash(key, Path(input_path), expected)
        return True
    return False
