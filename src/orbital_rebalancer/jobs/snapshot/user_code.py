"""The source files behind a scenario's import paths, found without executing any of them."""

import ast
import importlib.metadata
import importlib.util
import inspect
import sys
from collections.abc import Collection, Iterable, Iterator
from contextlib import suppress
from importlib.machinery import ModuleSpec, PathFinder
from pathlib import Path
from typing import NamedTuple

from orbital_rebalancer.jobs.snapshot.libraries import is_installed, is_library_file
from orbital_rebalancer.scenario.imports import (
    is_import_path,
    is_source_function,
    list_search_directories,
)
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
    absent_names: set[str]
    """The imported names that are no modules, or were not found."""


def list_root_modules(scenario: Scenario) -> list[str]:
    """Return the modules that the scenario names."""
    values = get_values(scenario)
    import_paths = [values[key] for key in IMPORT_KEYS if is_import_path(values[key])]
    import_paths += filter(is_source_function, [scenario.data.source])
    return [import_path.partition(":")[0] for import_path in import_paths]


def list_installed_package_prefixes(module_paths: dict[str, Path]) -> tuple[str, ...]:
    """Return the directories, with a final slash, of the user's packages that are installed."""
    return tuple(
        f"{path.parents[name.count('.') - (path.stem != '__init__')]}/"
        for name, path in module_paths.items()
        if ("." in name or path.stem == "__init__") and is_installed(path)
    )


def find_user_code(scenario: Scenario, loaded_modules: Iterable[tuple[Path, str]] = ()) -> UserCode:
    """Follow the import statements. Absent modules are skipped.

    loaded_modules are further files whose statements count, each with its module name or "".
    """
    pending, visited, code = list_root_modules(scenario), set(), UserCode({}, set(), set())
    own_packages = {name.partition(".")[0] for name in pending}
    directories = list_search_directories(scenario.import_directories)
    for path, name in loaded_modules:
        pending += _list_imports(path, name if path.stem == "__init__" else name.rpartition(".")[0])
    while pending:
        name = pending.pop()
        package = name.partition(".")[0]
        if name in visited or package in _IGNORED_PACKAGES:
            continue
        visited.add(name)
        pending.append(name.rpartition(".")[0])
        spec = find_module(name, directories)
        if spec is None:
            code.absent_names.add(name)
        if spec is None or not spec.has_location or spec.origin is None:
            continue
        if is_installed(path := Path(spec.origin)) and package not in own_packages:
            code.library_names.add(package)
        else:
            code.module_paths[name] = path
            parent = name if spec.submodule_search_locations else name.rpartition(".")[0]
            pending += _list_imports(path, parent)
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


def find_module(name: str, directories: list[str]) -> ModuleSpec | None:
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


def parse_module(source: Path | bytes) -> ast.Module | None:
    """Return None for an extension module, or for source whose import will report the error."""
    with suppress(SyntaxError, ValueError, OSError, RecursionError):
        return ast.parse(source.read_bytes() if isinstance(source, Path) else source)
    return None


def _list_imports(path: Path, package: str) -> Iterator[str]:
    for node in ast.walk(parse_module(path) or ast.Pass()):
        if isinstance(node, ast.Import):
            yield from (alias.name for alias in node.names)
        elif isinstance(node, ast.ImportFrom):
            with suppress(ImportError):  # a relative import beyond the top-level package
                base = importlib.util.resolve_name("." * node.level + (node.module or ""), package)
                yield from (f"{base}.{alias.name}" for alias in node.names)
