"""Records the hash of each module of the user's that any process of a run executes."""

import os
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, nullcontext, suppress
from pathlib import Path

import msgspec

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.files import sync_path
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.runs.fingerprint import PACKAGE_DIRECTORY, hash_module, hash_value
from orbital_rebalancer.runs.outputs import read_json, write_json
from orbital_rebalancer.runs.user_code import (
    find_user_code,
    is_library_file,
    list_installed_package_prefixes,
    list_root_modules,
)
from orbital_rebalancer.scenario.executed_files import list_executed_files, observe_executed_files
from orbital_rebalancer.scenario.schema import Scenario

MODULE_RECORD_DIRECTORY = "modules"


class ModuleRecord(msgspec.Struct, frozen=True):
    """A module that no import statement names, as the run first executed it."""

    absolute_path: str
    relative_path: str
    """From the directory of the scenario's first module, for a project that has moved."""
    code_hash: str


def _find_base_directory(scenario: Scenario) -> Path | None:
    paths = find_user_code(scenario).module_paths
    names = filter(paths.__contains__, list_root_modules(scenario))
    return next((paths[name].parent.resolve() for name in names), None)


def _build_module_filter(scenario: Scenario) -> Callable[[str], bool]:
    """Return a predicate for the paths of the user's modules that no import statement names."""
    module_paths = find_user_code(scenario).module_paths
    package_prefixes = list_installed_package_prefixes(module_paths)

    def is_indirect_module(name: str) -> bool:
        if (path := Path(name)) in module_paths.values() or path.is_relative_to(PACKAGE_DIRECTORY):
            return False
        return name.startswith(package_prefixes) or not is_library_file(path)

    return is_indirect_module


def hash_executed_modules(scenario: Scenario) -> set[str]:
    """Return the code hashes of the user's indirect modules that this process has executed."""
    if not find_user_code(scenario).module_paths:
        return set()
    names = filter(_build_module_filter(scenario), list_executed_files())
    return {hash_module(Path(name)) for name in names if os.path.isfile(name)}


def record_executed_modules(
    scenario: Scenario,
    directory: RunDirectory,
    write_record: Callable[[Path, ModuleRecord], None] = write_json,
) -> AbstractContextManager[None]:
    """Inside the block, this process and its forks write a ModuleRecord for each new module.

    The import blocks until write_record returns.
    """
    if (base_directory := _find_base_directory(scenario)) is None:
        return nullcontext()
    is_indirect_module = _build_module_filter(scenario)
    output_directory = directory.root / MODULE_RECORD_DIRECTORY

    def record_module(name: str) -> None:
        if not is_indirect_module(name):
            return
        path = Path(name)
        relative_path = os.path.relpath(path.parent.resolve() / path.name, base_directory)
        record_path = output_directory / f"{hash_value(ascii(relative_path))}.json"
        with suppress(OSError):  # Code can name an absent file. A full disk must fail no import.
            if not record_path.exists():
                record = ModuleRecord(name, relative_path, hash_module(path))
                output_directory.mkdir(exist_ok=True)
                write_record(record_path, record)
                sync_path(output_directory)
                sync_path(directory.root)

    return observe_executed_files(record_module)


def read_module_record(record_path: Path) -> ModuleRecord:
    try:
        return msgspec.convert(read_json(record_path), ModuleRecord)
    except msgspec.ValidationError as error:
        raise InputError(f"{record_path}: {error}") from error


def list_changed_modules(scenario: Scenario, directory: RunDirectory) -> Iterator[Path]:
    """Yield the recorded modules whose code differs. An absent one may have been temporary."""
    base_directory = _find_base_directory(scenario) or Path()
    for record_path in sorted((directory.root / MODULE_RECORD_DIRECTORY).glob("*.json")):
        record = read_module_record(record_path)
        candidates = os.path.normpath(base_directory / record.relative_path), record.absolute_path
        path = next(filter(Path.is_file, map(Path, candidates)), None)
        if path is not None and hash_module(path) != record.code_hash:
            yield path
