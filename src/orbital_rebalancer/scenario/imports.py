"""Loading of users' models, policies and predictors by import path."""

import contextlib
import importlib
import pkgutil
import sys
import traceback
from collections.abc import Iterable, Iterator
from typing import Any

from orbital_rebalancer.base.errors import InputError, UserCodeError

BUILTIN_POLICY_PREFIXES = ("fraction:", "floor:", "table:")


def is_import_path(value: str) -> bool:
    """Return whether a model, policy or predictor value has the form package.module:name."""
    return ":" in value and not value.startswith(BUILTIN_POLICY_PREFIXES)


def extend_import_path(directories: Iterable[str]) -> None:
    """Append directories to sys.path, where they cannot shadow an installed package."""
    sys.path.extend(directory for directory in directories if directory not in sys.path)


def import_object(import_path: str, key: str) -> Any:
    """Import package.module:name. key is the scenario key that errors name."""
    module_name, _, object_name = import_path.partition(":")
    if not module_name or not object_name:
        raise InputError(f"{key} = {import_path!r}: expected the form package.module:name.")
    importlib.invalidate_caches()
    try:
        return pkgutil.resolve_name(import_path)
    except (Exception, SystemExit) as error:
        raise InputError(
            f"{key} = {import_path!r}: cannot import it: {type(error).__name__}: {error}"
        ) from error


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
