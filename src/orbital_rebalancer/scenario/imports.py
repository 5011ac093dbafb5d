"""Loading of users' models, policies and predictors by import path."""

import contextlib
import importlib
import itertools
import os
import pkgutil
import re
import sys
import traceback
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

from orbital_rebalancer.base.errors import InputError, UserCodeError
from orbital_rebalancer.base.processes.descriptors import identify_text_files

BUILTIN_POLICY_PREFIXES = ("fraction:", "floor:", "table:")


def is_import_path(value: str) -> bool:
    """Return whether a model, policy or predictor value has the form package.module:name."""
    return ":" in value and not value.startswith(BUILTIN_POLICY_PREFIXES)


def is_source_function(source: str) -> bool:
    """Return whether data.source has the form package.module:name. A path may have a colon too."""
    return re.fullmatch(r"\w[\w.]*:\w+", source) is not None


class _AddedDirectory(str):
    """An entry of sys.path that belongs to one scenario, and not to the caller."""


def extend_import_path(directories: Iterable[str]) -> None:
    """Append directories to sys.path, where they cannot shadow an installed package.

    Each entry ends with a separator, so a caller that tests `directory not in sys.path` still adds
    its own entry, which applies to every scenario.
    """
    entries = (os.path.join(path, "") for path in directories if path not in sys.path)
    sys.path.extend(_AddedDirectory(entry) for entry in entries if entry not in sys.path)


def is_implicit_directory(path: str) -> bool:
    """Whether path is in sys.path only as the working directory or that of the main script."""
    script_path = getattr(sys.modules["__main__"], "__file__", "script")
    directories = {Path.cwd(), Path(script_path).resolve().parent} - {Path(__file__).parents[2]}
    return not sys.flags.safe_path and Path(path).resolve() in directories


def list_search_directories(directories: Iterable[str]) -> list[str]:
    """Return the import path of a scenario with these import_directories.

    It omits the directories of other scenarios, and has the caller's implicit ones last.
    """
    paths = [os.path.abspath(path) for path in sys.path if not isinstance(path, _AddedDirectory)]
    explicit_paths = itertools.filterfalse(is_implicit_directory, paths)
    return list(dict.fromkeys([*explicit_paths, *directories, *paths]))


def import_object(import_path: str, key: str) -> Any:
    """Import package.module:name. key is the scenario key that errors name."""
    module_name, _, object_name = import_path.partition(":")
    if not module_name or not object_name:
        raise InputError(f"{key} = {import_path!r}: expected the form package.module:name.")
    importlib.invalidate_caches()
    try:
        value = pkgutil.resolve_name(import_path)
    except (Exception, SystemExit) as error:
        message = f"{key} = {import_path!r}: cannot import it: {type(error).__name__}: {error}"
        if module_name.endswith(".py"):
            message += f". Name the module without .py: {Path(module_name).stem}:{object_name}"
        raise InputError(message) from error
    identify_text_files()
    return value


@contextlib.contextmanager
def translate_user_errors(subject: str) -> Iterator[None]:
    """Turn an exception or a sys.exit() in the user's code into a UserCodeError with its line."""
    try:
        yield
    except (Exception, SystemExit) as error:
        frames = traceback.extract_tb(error.__traceback__)[2:]  # after this one and its caller
        lines = " > ".join(f"{frame.filename}, line {frame.lineno}" for frame in frames[:5])
        message = f"{subject} raised {type(error).__name__}: {error} ({lines})"
        raise UserCodeError(message) from error
