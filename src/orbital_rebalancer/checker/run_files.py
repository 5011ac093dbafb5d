"""Readers that only `check` needs. The manual also imports three of records.run_files from here."""

import hashlib
from collections.abc import Iterator, Mapping
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

import msgspec

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.file_lock import share_lock
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.records.run_files import (
    open_log,
    read_contacts,
    read_world,
    translate_errors,
)
from orbital_rebalancer.records.tensor_files import FILE_NAME_PATTERN, is_intact

__all__ = [
    "exclude_launchers",
    "hash_model",
    "list_damaged_models",
    "open_log",
    "read_contacts",
    "read_summary",
    "read_tensor_file",
    "read_world",
]


@contextmanager
def exclude_launchers(directory: RunDirectory) -> Iterator[None]:
    """Keep a launcher from starting in directory. Raise InputError if one has started."""
    error = InputError(f"{directory.root} is in use by a running launcher.")
    with ExitStack() as stack:
        with translate_errors(directory.lock):
            try:
                has_lock_file = stack.enter_context(share_lock(directory.lock))
            except BlockingIOError:
                raise error from None
        yield
    if not has_lock_file and directory.lock.exists():  # a copy without that file was resumed
        raise error


def read_summary(directory: RunDirectory) -> dict[str, Any] | None:
    """Read summary.json, which only a finished run has."""
    if not directory.summary.exists():
        return None
    with translate_errors(directory.summary):
        return msgspec.json.decode(directory.summary.read_bytes(), type=dict[str, Any])


def read_tensor_file(directory: RunDirectory, name: str) -> bytes | None:
    """Return None if the file is absent."""
    path = directory.tensors / name
    with translate_errors(path):
        return path.read_bytes() if FILE_NAME_PATTERN.fullmatch(name) and path.exists() else None


def list_damaged_models(directory: RunDirectory, names: Mapping[int, str]) -> list[Path]:
    """Return the files in models/ that are absent or differ from their file in tensors/.

    names has the name of that file by version. If it is lost too, the version is not listed again.
    """
    paths = []
    for version, name in names.items():
        path, source = directory.get_model_path(version), directory.tensors / name
        with translate_errors(path):
            if not source.is_file() or (path.exists() and path.samefile(source)):
                continue
            if not (path.is_file() and is_intact(name, path.read_bytes())):
                paths.append(path)
    return paths


def hash_model(directory: RunDirectory) -> str:
    """Return the SHA-256 of the final model's file."""
    path = directory.root / "model.safetensors"
    with translate_errors(path):
        return hashlib.sha256(path.read_bytes()).hexdigest()
