"""The source files behind a scenario's import paths, found without executing any of them."""

import ast
import csv
import functools
import importlib.metadata
import importlib.util
import inspect
import os
import sys
from collections.abc import Collection, Iterator
from contextlib import suppress
from importlib.machinery import ModuleSpec, PathFinder
from pathlib import Path
from typing import NamedTuple

from orbital_rebalancer.scenario.imports import is_import_path, list_search_directories
from orbital_rebalancer.scenario.keys import get_values
from orbital_rebalancer.scenario.loader import IMPORT_KEYS
from orbital_rebalancer.scenario.schema import Scenario

_IGNORED_PACKAGES = {"", "orbital_rebalancer", *sys.stdlib_module_names}
_STARTUP_MODULES = {"__main__", "__mp_main__", "sitecustomize", "usercustomize"}


class UserCode(NamedTuple):
    """What the scenario's modules import, transitively."""

    module_paths: dict[str, Path]
    """By module name."""
    library_names: set[str]
    """Top-level names of installed packages. Their imports are not followed."""


def list_root_modules(scenario: Scenario) -> list[str]:
    """Return the modules that the scenario names."""
    values = get_values(scenario)
    return [values[key].partition(":")[0] for key in IMPORT_KEYS if is_import_path(values[key])]


def is_installed(path: Path) -> bool:
    """Return whether a package installer wrote the file, as with pip install --target."""
    return not {"site-packages", "dist-packages"}.isdisjoint(path.parts) or any(
        str(path.relative_to(directory)) in _read_installed_files(directory)
        for directory in map(os.path.abspath, sys.path)
        if path.is_relative_to(directory)
    )


def is_library_file(path: Path) -> bool:
    """Return whether path belongs to an installed package or to the standard library."""
    return is_installed(path) or path.is_relative_to(Path(os.__file__).parent)


def list_installed_package_prefixes(module_paths: dict[str, Path]) -> tuple[str, ...]:
    """Return the directories, with a final slash, of the user's packages that are installed."""
    return tuple(
        f"{path.parents[name.count('.') - (path.stem != '__init__')]}/"
        for name, path in module_paths.items()
        if ("." in name or path.stem == "__init__") and is_installed(path)
    )


@functools.cache
def _read_installed_files(directory: str) -> set[str]:
    """Return the relative paths in the RECORD files. An editable install lists no source file."""
    return {
        row[0]
        for distribution in importlib.metadata.distributions(path=[directory])
        for row in csv.reader((distribution.read_text("RECORD") or "").splitlines())
        if row
    }


def find_user_code(scenario: Scenario, includes_nested_imports: bool = True) -> UserCode:
    """Follow the import statements. Absent modules are skipped.

    includes_nested_imports adds those inside functions and blocks, which may never execute.
    """
    pending, visited, code = list_root_modules(scenario), set(), UserCode({}, set())
    own_packages = {name.partition(".")[0] for name in pending}
    directories = list_search_directories(scenario.import_directories)
    while pending:
        name = pending.pop()
        package = name.partition(".")[0]
        if name in visited or package in _IGNORED_PACKAGES:
            continue
        visited.add(name)
        pending.append(name.rpartition(".")[0])
        spec = _find_module(name, directories)
        if spec is None or not spec.has_location or spec.origin is None:
            continue
        if is_installed(path := Path(spec.origin)) and package not in own_packages:
            code.library_names.add(package)
        else:
            code.module_paths[name] = path
            parent = name if spec.submodule_search_locations else name.rpartition(".")[0]
            pending += _list_imports(path, parent, includes_nested_imports)
    return code


def find_loaded_modules(known_names: Collection[str]) -> dict[str, Path]:
    """Return the user's other modules in sys.modules. known_names are those of find_user_code."""
    own_packages, paths = {name.partition(".")[0] for name in known_names}, {}
    for name, module in sorted(sys.modules.copy().items()) if known_names else ():
        package = name.partition(".")[0]
        if package in _IGNORED_PACKAGES or package in _STARTUP_MODULES:
            continue
        file_name = inspect.getattr_static(module, "__file__", None)  # loads no lazy module
        if not isinstance(file_name, str) or not (path := Path(file_name)).is_file():
            continue
        if name not in known_names and (package in own_packages or not is_library_file(path)):
            paths[name] = path
    return paths


def list_import_names(path: Path) -> list[str]:
    """Return the name of the module at path for each possible sys.path entry, shortest first."""
    parts = (path.parent if path.stem == "__init__" else path.with_suffix("")).parts[1:]
    return [".".join(parts[index:]) for index in reversed(range(len(parts)))]


def find_import_name(path: Path, directories: list[str]) -> str:
    """Return the name in sys.modules for which a search of directories finds path, or ""."""
    for name in list_import_names(path):
        is_loaded = inspect.getattr_static(sys.modules.get(name), "__file__", None) == str(path)
        spec = _find_module(name, directories) if is_loaded else None
        if spec and spec.origin and os.path.abspath(spec.origin) == os.path.abspath(path):
            return name
    return ""


def _find_module(name: str, directories: list[str]) -> ModuleSpec | None:
    """Unlike importlib.util.find_spec, this imports no parent package and ignores sys.modules."""
    package, *parts = name.split(".")
    with suppress(ImportError, ValueError):
        specs = (
            finder.find_spec(package, directories if finder is PathFinder else None)
            for finder in sys.meta_path
        )
        spec = next(filter(None, specs), None)
        if spec is None or not parts:
            return spec
        roots = spec.submodule_search_locations or ()
        return PathFinder.find_spec(parts[-1], [str(Path(root, *parts[:-1])) for root in roots])
    return None


def parse_module(path: Path) -> ast.Module | None:
    """Return None for an extension module, or for source whose import will report the error."""
    with suppress(SyntaxError, ValueError, OSError, RecursionError):
        return ast.parse(path.read_bytes())
    return None


def _list_imports(path: Path, package: str, includes_nested_imports: bool) -> Iterator[str]:
    list_nodes = ast.walk if includes_nested_imports else ast.iter_child_nodes
    for node in list_nodes(parse_module(path) or ast.Pass()):
        if isinstance(node, ast.Import):
            yield from (alias.name for alias in node.names)
        elif isinstance(node, ast.ImportFrom):
            with suppress(ImportError):  # a relative import beyond the top-level package
                base = importlib.util.resolve_name("." * node.level + (node.module or ""), package)
                yield from (f"{base}.{alias.name}" for alias in node.names)
