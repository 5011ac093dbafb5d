"""Tells installed libraries from the user's code, and finds their versions."""

import csv
import functools
import importlib.metadata
import os
import sys
from collections.abc import Iterable
from pathlib import Path

PACKAGE_DIRECTORY = Path(__file__).parents[2]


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


@functools.cache
def _read_installed_files(directory: str) -> set[str]:
    """Return the relative paths in the RECORD files. An editable install lists no source file."""
    return {
        row[0]
        for distribution in importlib.metadata.distributions(path=[directory])
        for row in csv.reader((distribution.read_text("RECORD") or "").splitlines())
        if row
    }


def list_loaded_packages() -> set[str]:
    """Return the top-level names in sys.modules, without private ones such as start-up hooks."""
    return {name.partition(".")[0] for name in sys.modules.copy() if not name.startswith("_")}


def read_library_versions(package_names: Iterable[str]) -> dict[str, str]:
    """Return the version of each installed one of package_names, without a label such as +cpu."""
    distributions = importlib.metadata.packages_distributions()
    return {
        name: importlib.metadata.version(distributions[name][0]).partition("+")[0]
        for name in sorted(package_names)
        if len(set(distributions.get(name, ()))) == 1  # A namespace package has no one version.
    }
