"""Output directories and JSON files."""

import itertools
import os
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import msgspec

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.scenario.tables import read_table

DEFAULT_OUTPUT_ROOT = Path("runs")
FORMAT_VERSION = 1
MANIFEST_FILE = "experiment.json"
"""Marks the directory of a sweep or comparison, and lists its cells."""
RESULT_FILE = "result.json"
"""Marks a finished cell."""
ERROR_FILE = "error.txt"


def choose_run_directory(name: str) -> Path:
    """Create and return a new directory runs/NAME-TIMESTAMP."""
    stem = f"{name}-{time.strftime('%Y%m%d-%H%M%S')}"
    DEFAULT_OUTPUT_ROOT.mkdir(exist_ok=True)
    for attempt in itertools.count():
        directory = DEFAULT_OUTPUT_ROOT / (f"{stem}-{attempt}" if attempt else stem)
        try:
            directory.mkdir()
        except FileExistsError:
            continue
        return directory
    raise AssertionError("unreachable")


def require_empty_directory(directory: Path) -> None:
    """Raise InputError unless directory is absent or empty, and can be written."""
    if directory.is_dir() and any(directory.iterdir()):
        raise InputError(
            f"output directory {directory} is not empty, and is never overwritten. "
            "Choose another one, or continue a stopped run with `resume`."
        )
    ancestor = find_existing_ancestor(directory)
    if not ancestor.is_dir() or not os.access(ancestor, os.W_OK):
        raise InputError(f"output directory {directory}: {ancestor} is not a writable directory.")


def find_existing_ancestor(path: Path) -> Path:
    """Return path or its nearest parent that exists."""
    return next(parent for parent in (path.absolute(), *path.absolute().parents) if parent.exists())


@contextmanager
def prepare_output_file(path: Path) -> Iterator[Path]:
    """Create the parent directories of path. A failure to write it is bad input."""
    try:
        path.parent.mkdir(parents=True, exist_ok=True)
        yield path
    except OSError as error:
        raise InputError(f"cannot write {path}: {error.strerror}.") from error


def require_replaceable_table(path: Path, column_names: Sequence[str]) -> None:
    """Raise InputError if path has content other than a table with column_names."""
    if path.is_file() and path.stat().st_size:
        try:
            read_table(path, column_names)
        except InputError as error:
            raise InputError(
                f"{path} exists and is not a table of {', '.join(column_names)}, so it is not "
                "overwritten. Choose another output file."
            ) from error


def format_json(value: Any) -> str:
    """Return indented JSON. NaN and infinity become null."""
    encoded = msgspec.json.encode(value, enc_hook=_convert_to_builtin)
    return msgspec.json.format(encoded).decode() + "\n"


def write_json(path: Path, value: Any) -> None:
    """Replace path atomically and durably."""
    temporary_path = path.with_name(f".{path.name}.{os.getpid()}.tmp")
    with temporary_path.open("w", encoding="utf-8") as file:
        file.write(format_json(value))
        file.flush()
        os.fsync(file.fileno())
    temporary_path.replace(path)


def read_json(path: Path) -> dict[str, Any]:
    try:
        return msgspec.json.decode(path.read_bytes(), type=dict[str, Any])
    except (OSError, msgspec.DecodeError) as error:
        raise InputError(f"cannot read {path}: {error}") from error


def _convert_to_builtin(value: Any) -> Any:
    return os.fspath(value) if isinstance(value, os.PathLike) else value.tolist()
