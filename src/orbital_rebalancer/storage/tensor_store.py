"""A host's directory of tensor files (records/tensor_files.py)."""

import os
from collections.abc import Iterable, Mapping
from pathlib import Path

from orbital_rebalancer.base.files import publish_file, remove_abandoned_files, sync_path
from orbital_rebalancer.records.tensor_files import FILE_NAME_PATTERN, is_intact

SCANNED_FILES_PER_REMOVAL = 64
"""The directory gains a model with each version, so a removal lists only this many on average."""


def list_obsolete_files(names: Iterable[str], retained: list[str]) -> list[str]:
    """Return those of names that no commit needs, given list_retained_files of any commit.

    Files of later versions are spared, so a deposed leader cannot delete its successor's.
    """
    committed_version = int(retained[0].partition("-")[0]) if retained else -1
    return [
        name
        for name in set(names) - set(retained)
        if (match := FILE_NAME_PATTERN.fullmatch(name)) and int(match[1]) <= committed_version
    ]


class TensorStore:
    """Several processes may use one directory at once."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self._known_names: set[str] = set()
        """Those of the last listing, and those that this object has written since."""
        self._removals_until_scan = 0

    def get_path(self, name: str) -> Path:
        if not FILE_NAME_PATTERN.fullmatch(name):
            raise ValueError(f"{name!r} is not the name of a tensor file")
        return self.directory / name

    def list_files(self) -> list[str]:
        return os.listdir(self.directory) if self.directory.exists() else []

    def read_file(self, name: str) -> bytes | None:
        """Return the content of name, or None if the file is absent, unreadable or damaged."""
        try:
            data = self.get_path(name).read_bytes()
        except OSError:
            return None
        return data if is_intact(name, data) else None

    def write_files(self, files: Mapping[str, bytes]) -> None:
        """Durably store files by name."""
        if not self.directory.exists():
            self.directory.mkdir(exist_ok=True)
            sync_path(self.directory.parent)
        for name, data in files.items():
            publish_file(self.get_path(name), [data])
            self._known_names.add(name)
        sync_path(self.directory)

    def remove_obsolete_files(self, retained: list[str]) -> None:
        """The files that other objects have written may stay until a later call."""
        if self._removals_until_scan:
            self._removals_until_scan -= 1
        else:
            remove_abandoned_files(self.directory)
            self._known_names = set(self.list_files())
            self._removals_until_scan = len(self._known_names) // SCANNED_FILES_PER_REMOVAL
        for name in list_obsolete_files(self._known_names, retained):
            (self.directory / name).unlink(missing_ok=True)
            self._known_names.remove(name)
