"""Finds a run's input files after the run, or the project around it, has moved."""

import os
from collections.abc import Iterator
from pathlib import Path

import msgspec

from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.runs.identity import read_identity
from orbital_rebalancer.runs.outputs import IDENTITY_FILE
from orbital_rebalancer.scenario.paths import decode_path, map_paths
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.scenario.stored import read_stored_scenario


def read_relocated_scenario(directory: RunDirectory) -> Scenario:
    """Return the run's scenario, with each path replaced by its first candidate that exists.

    The caller verifies the content.
    """
    scenario, root = read_stored_scenario(directory.scenario), Path(os.path.abspath(directory.root))
    has_identity = (directory.root / IDENTITY_FILE).exists()
    previous_root = read_identity(directory).directory if has_identity else None

    def list_candidates(path: str) -> Iterator[Path]:
        if previous_root is not None:
            yield root / os.path.relpath(path, decode_path(previous_root))
        yield Path(path)
        parts = Path(path).parts
        for first_index in range(1, len(parts)):
            yield from (parent.joinpath(*parts[first_index:]) for parent in (root, *root.parents))

    def relocate_path(path: str) -> str:
        return next(filter(os.path.exists, map(os.path.normpath, list_candidates(path))), path)

    relocated = map_paths(scenario, relocate_path)
    # Some ancestor always exists at the relative position of the project, whether it moved or not.
    directories = dict.fromkeys([*relocated.import_directories, *scenario.import_directories])
    return msgspec.structs.replace(
        relocated, import_directories=tuple(filter(os.path.isdir, directories))
    )
