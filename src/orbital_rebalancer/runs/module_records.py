"""Records the hash of each module of the user's that any process of a run executes."""

import os
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, nullcontext, suppress
from pathlib import Path

import msgspec

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.files import sync_path
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.runs.fingerprint import (
    PACKAGE_DIRECTORY,
    hash_file,
    hash_module,
    hash_value,
)
from orbital_rebalancer.runs.outputs import read_json, write_json
from orbital_rebalancer.runs.user_code import (
    find_import_name,
    find_user_code,
    is_library_file,
    list_installed_package_prefixes,
    list_root_modules,
)
from orbital_rebalancer.runtime.children import abort_process
from orbital_rebalancer.scenario.executed_files import list_executed_files, observe_executed_files
from orbital_rebalancer.scenario.imports import list_search_directories
from orbital_rebalancer.scenario.schema import Scenario

MODULE_RECORD_DIRECTORY = "modules"
GENERATED_SUFFIX = ".generated"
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


class _ModuleRecorder:
    """The callbacks of observe_executed_files. Each takes an absolute path."""

    def __init__(
        self,
        scenario: Scenario,
        directory: RunDirectory,
        base_directory: Path,
        module_hashes: dict[str, str],
        write_record: Callable[[Path, ModuleRecord], None],
    ) -> None:
        self._output_directory = directory.root / MODULE_RECORD_DIRECTORY
        self._base_directory, self._write_record = base_directory, write_record
        self._is_indirect_module = _build_module_filter(scenario)
        self._search_directories = list_search_directories(scenario.import_directories)
        self._launch_hashes: dict[Path, tuple[str, str]] = {}
        """The code_hash and file_hash of each module that an import statement names."""
        for name, path in find_user_code(scenario).module_paths.items():
            with suppress(OSError, KeyError):
                code_hash, file_hash = module_hashes[name], hash_file(path)
                is_unchanged = hash_module(path) == code_hash
                self._launch_hashes[path] = code_hash, file_hash if is_unchanged else ""

    def _get_relative_path(self, path: Path) -> str:
        return os.path.relpath(path.parent.resolve() / path.name, self._base_directory)

    def _get_record_path(self, path: Path, suffix: str = ".json") -> Path:
        return self._output_directory / (hash_value(ascii(self._get_relative_path(path))) + suffix)

    def record_module(self, name: str) -> None:
        """Write the ModuleRecord of an indirect module that has none."""
        if not self._is_indirect_module(name):
            return
        with suppress(OSError):  # Code can name an absent file. A full disk must fail no import.
            if not (record_path := self._get_record_path(path := Path(name))).exists():
                file_hash, code_hash = hash_file(path), hash_module(path)
                relative_path, import_name = self._get_relative_path(path), ""
                if not self._get_record_path(path, GENERATED_SUFFIX).exists():
                    import_name = find_import_name(path, self._search_directories)
                record = ModuleRecord(name, relative_path, code_hash, file_hash, import_name)
                self._output_directory.mkdir(exist_ok=True)
                self._write_record(record_path, record)
                sync_path(self._output_directory)
                sync_path(self._output_directory.parent)

    def verify_module(self, name: str) -> None:
        """Record a new module. Abort with an InputError if a known one has been edited."""
        if (path := Path(name)) not in self._launch_hashes and not self._is_indirect_module(name):
            return
        self.record_module(name)
        with suppress(OSError):
            if self._is_edited(path):
                abort_process(
                    InputError(
                        f"the code in {path} has changed during the job. Undo that and use "
                        "`resume`, or start a run in a new directory."
                    )
                )

    def _is_edited(self, path: Path) -> bool:
        if path in self._launch_hashes:
            code_hash, file_hash = self._launch_hashes[path]
        elif (record_path := self._get_record_path(path)).exists():
            record = read_module_record(record_path)
            code_hash, file_hash = record.code_hash, record.file_hash
        else:
            return False
        has_changed = hash_file(path) != file_hash and hash_module(path) != code_hash
        return has_changed and not self._get_record_path(path, GENERATED_SUFFIX).exists()

    def mark_generated_module(self, name: str) -> None:
        """Exempt a module that the job itself writes from verify_module, in all processes."""
        with suppress(OSError):
            self._output_directory.mkdir(exist_ok=True)
            self._get_record_path(Path(name), GENERATED_SUFFIX).touch()


def record_executed_modules(
    scenario: Scenario,
    directory: RunDirectory,
    module_hashes: dict[str, str],
    write_record: Callable[[Path, ModuleRecord], None] = write_json,
) -> AbstractContextManager[None]:
    """Inside the block, this process and its forks record new modules and refuse edited ones.

    module_hashes are those of the JobDescription. An import blocks until write_record returns.
    """
    if (base_directory := _find_base_directory(scenario)) is None:
        return nullcontext()
    recorder = _ModuleRecorder(scenario, directory, base_directory, module_hashes, write_record)
    for name in list_executed_files():
        recorder.record_module(name)
    return observe_executed_files(recorder.verify_module, recorder.mark_generated_module)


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
