"""Keeps the readers of a run or a grid inside its directory, which someone else may have sent."""

import os
from collections.abc import Iterator
from pathlib import Path

from orbital_rebalancer.base.errors import InputError

_PAGE_SUFFIXES = (".html", ".htm")
"""No reader opens such a file, and `report` tests its own output."""


def require_contained_files(directory: Path) -> None:
    """Raise InputError if directory has a special file, or a symbolic link that leaves it."""
    root = os.path.realpath(directory)
    for entry in _list_irregular_entries(str(directory)):
        if not entry.is_symlink():
            raise InputError(
                f"{entry.path} is a device, pipe or socket, so {directory} is not read. Delete it."
            )
        if not Path(target := os.path.realpath(entry.path)).is_relative_to(root):
            raise InputError(
                f"{entry.path} is a symbolic link to {target}, outside {directory}, so that is not "
                "read. Delete the link, or replace it with a copy of its target."
            )


def _list_irregular_entries(root: str) -> Iterator[os.DirEntry[str]]:
    pending = [root]
    while pending:
        for entry in _list_entries(path := pending.pop()):
            if entry.is_dir(follow_symlinks=False):
                pending.append(entry.path)
            elif not entry.is_file(follow_symlinks=False):
                is_page = path == root and entry.name.lower().endswith(_PAGE_SUFFIXES)
                if not is_page and os.path.lexists(entry.path):
                    yield entry


def _list_entries(path: str) -> list[os.DirEntry[str]]:
    try:
        return list(os.scandir(path))
    except (FileNotFoundError, NotADirectoryError):  # A running job deletes directories.
        return []
    except PermissionError as error:
        if os.access(path, os.X_OK):  # Its files could still be opened by name.
            raise InputError(f"cannot list {path}: {error.strerror}.") from error
        return []
