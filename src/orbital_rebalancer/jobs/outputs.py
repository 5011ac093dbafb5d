"""Output directories and JSON files."""

import itertools
import json
import math
import os
import re
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import msgspec

from orbital_rebalancer.base.containment import require_contained_files
from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.files import TEMPORARY_PATTERN, replace_file
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.records.store import JOURNAL_NAME

DEFAULT_OUTPUT_ROOT = Path("runs")
FORMAT_VERSION = 1
FORECAST_KIND = "forecast"
"""The kind, in MANIFEST_FILE, of a grid that has predictions and no runs."""
MANIFEST_FILE = "experiment.json"
"""Marks the directory of a sweep or comparison, and lists its cells."""
RESULT_FILE = "result.json"
"""Marks a finished cell."""
ERROR_FILE = "error.txt"
IDENTITY_FILE = "run.json"
_RUN_ID_PATTERN = re.compile(r"[\w-]+")


def choose_run_directory(name: str) -> Path:
    """Create and return a new directory runs/NAME-TIMESTAMP."""
    stem = f"{name}-{time.strftime('%Y%m%d-%H%M%S')}"
    require_writable_directory(DEFAULT_OUTPUT_ROOT)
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
    """Raise InputError unless directory is absent or empty, and can be written.

    What a run leaves if it is interrupted before it writes scenario.toml does not count.
    """
    run = RunDirectory(directory)
    names = run.lock.name, run.inputs.name, IDENTITY_FILE
    patterns = (*names, TEMPORARY_PATTERN) if run.lock.exists() else ()
    if directory.is_dir() and not all(
        any(map(path.match, patterns)) for path in directory.iterdir()
    ):
        raise InputError(
            f"output directory {directory} is not empty, and is never overwritten. "
            "Choose another one, or continue a stopped run with `resume`."
        )
    require_writable_directory(directory)


def require_writable_directory(directory: Path) -> None:
    """Raise InputError unless files can be created in directory, which need not exist yet."""
    ancestor = next(filter(os.path.lexists, (directory, *directory.absolute().parents)))
    if not ancestor.exists():
        raise InputError(
            f"{ancestor} is a symbolic link to {ancestor.readlink()}, which is absent."
        )
    if not ancestor.is_dir() or not os.access(ancestor, os.W_OK):
        raise InputError(
            f"cannot write to {directory}: {ancestor} is not a writable directory. "
            "Choose another --output."
        )


def require_writable_stores(satellites_directory: Path) -> None:
    """Raise InputError if every store is read-only. A single such store is a disk fault."""

    def is_writable(store: Path) -> bool:
        return all(os.access(path, os.W_OK) for path in (store, *store.glob(JOURNAL_NAME)))

    stores = list(satellites_directory.glob("[0-9]*"))
    if stores and not any(map(is_writable, stores)):
        raise InputError(f"the stores in {satellites_directory} are not writable.")


def find_existing_ancestor(path: Path) -> Path:
    """Return path or its nearest parent that exists."""
    return next(parent for parent in (path.absolute(), *path.absolute().parents) if parent.exists())


@contextmanager
def prepare_output_file(path: Path) -> Iterator[Path]:
    """Create the parent directories of path. A failure to write it is bad input."""
    if not path.exists():
        require_writable_directory(path.parent)
    try:
        path.parent.mkdir(parents=True, exist_ok=True)
        yield path
    except OSError as error:
        raise InputError(f"cannot write {path}: {error.strerror}.") from error


def format_json(value: Any) -> str:
    """Return indented JSON. NaN and infinity become null.

    The bytes of a file name that are not UTF-8 become escaped surrogates, which parse_json reads.
    """
    builtins = _replace_non_finite(msgspec.to_builtins(value, enc_hook=_convert_to_builtin))
    text = json.dumps(builtins, indent=2, ensure_ascii=False)
    return text.encode(errors="backslashreplace").decode() + "\n"


def parse_json(data: bytes) -> dict[str, Any]:
    """Return a JSON object, or raise ValueError."""
    if not isinstance(value := json.loads(data), dict):
        raise ValueError("expected a JSON object")
    return value


def write_json(path: Path, value: Any, is_durable: bool = True) -> None:
    """Replace path atomically."""
    with replace_file(path, is_durable) as temporary_path:
        temporary_path.write_text(format_json(value), encoding="utf-8")


def read_json(path: Path) -> dict[str, Any]:
    try:
        return parse_json(path.read_bytes())
    except (OSError, ValueError) as error:
        raise InputError(f"cannot read {path}: {error}") from error


def read_grid_manifest(directory: Path) -> dict[str, Any]:
    """Return the manifest of a sweep or comparison, whose runs all lie inside directory."""
    require_contained_files(directory)
    if (manifest := read_json(directory / MANIFEST_FILE)).get("kind") == FORECAST_KIND:
        raise InputError(f"{directory} holds a forecast, and no runs. Its table is results.csv.")
    for cell in manifest["cells"]:
        if not _RUN_ID_PATTERN.fullmatch(str(cell["run_id"])):
            raise InputError(
                f"{directory / MANIFEST_FILE}: run_id = {cell['run_id']!r}: expected the name of a "
                f"directory in {directory / 'runs'}."
            )
    return manifest


def _convert_to_builtin(value: Any) -> Any:
    return os.fspath(value) if isinstance(value, os.PathLike) else value.tolist()


def _replace_non_finite(value: Any) -> Any:
    if isinstance(value, dict):
        return {name: _replace_non_finite(member) for name, member in value.items()}
    if isinstance(value, list | tuple):
        return list(map(_replace_non_finite, value))
    return None if isinstance(value, float) and not math.isfinite(value) else value
