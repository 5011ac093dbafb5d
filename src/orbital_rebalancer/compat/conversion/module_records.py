"""Reads modules/, in which a run before format version 8 recorded the modules it executed."""

import os
from collections.abc import Iterator
from pathlib import Path

import msgspec

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.jobs.fingerprint import (
    hash_module,
)
from orbital_rebalancer.jobs.outputs import read_json
from orbital_rebalancer.jobs.snapshot.user_code import (
    find_user_code,
    list_root_modules,
)
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.scenario.schema import Scenario

MODULE_RECORD_DIRECTORY = "modules"
REFUSED_SUFFIX = ".refused"
"""Of a record that the other hosts have not accepted, so that its module may be corrected."""


class ModuleRecord(msgspec.Struct, frozen=True):
    """A module that no import statement names, as the run first executed it."""

    absolute_path: str
    relative_path: str
    """From the directory of the scenario's first module, for a project that has moved."""
    code_hash: str
    file_hash: str = ""
    """Of the bytes, so that a process need not parse an unchanged file."""
    import_name: str = ""
    """Empty for a generated module, and unless the launch's import path leads to this file."""


def _find_base_directory(scenario: Scenario) -> Path | None:
    paths = find_user_code(scenario).module_paths
    names = filter(paths.__contains__, list_root_modules(scenario))
    return next((paths[name].parent.resolve() for name in names), None)


def read_module_record(record_path: Path) -> ModuleRecord:
    try:
        return msgspec.convert(read_json(record_path), ModuleRecord)
    except msgspec.ValidationError as error:
        raise InputError(f"{record_path}: {error}") from error


def list_refused_hashes(directory: RunDirectory) -> set[str]:
    """Return the code_hash of each record with REFUSED_SUFFIX."""
    paths = (directory.root / MODULE_RECORD_DIRECTORY).glob(f"*{REFUSED_SUFFIX}")
    return {read_module_record(path).code_hash for path in paths}


def list_changed_modules(scenario: Scenario, directory: RunDirectory) -> Iterator[Path]:
    """Yield the recorded modules whose code differs. An absent one may have been temporary."""
    base_directory = _find_base_directory(scenario) or Path()
    for record_path in sorted((directory.root / MODULE_RECORD_DIRECTORY).glob("*.json")):
        record = read_module_record(record_path)
        candidates = os.path.normpath(base_directory / record.relative_path), record.absolute_path
        path = next(filter(Path.is_file, map(Path, candidates)), None)
        if path is not None and hash_module(path) != record.code_hash:
            yield path
