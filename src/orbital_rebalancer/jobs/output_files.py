"""Writes the files that a user names, without ever replacing the user's own content.

The cache holds a hash of each output, with the command that wrote it. A command replaces only a
file with such content of its own. A file that the user wrote or edited is therefore safe, whatever
its name and columns, and so is a run's result. command is "" for the results of runs and grids.
An extended attribute of the output repeats the hash, so that it outlives the cache.
Release 0.3.0 recorded "" for every command, so its outputs are also identified by their kind.
"""

import contextlib
import itertools
import os
import shutil
import tempfile
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path

import psutil

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.files import replace_file
from orbital_rebalancer.datasets.cache import get_cache_directory
from orbital_rebalancer.jobs.fingerprint import hash_file
from orbital_rebalancer.jobs.outputs import prepare_output_file, require_writable_directory
from orbital_rebalancer.scenario.tables import require_text_suffix

_MARKER_ATTRIBUTE = "user.orbital_rebalancer.output"


def _get_marker_path(path: Path, command: str) -> Path:
    return get_cache_directory() / "outputs" / f"{command}{hash_file(path)}"


def has_user_content(path: Path, command: str = "") -> bool:
    """Whether path is a non-empty file other than an unmodified output of command."""
    if not path.is_file() or path.stat().st_size == 0:
        return False
    marker_path = _get_marker_path(path, command)
    with contextlib.suppress(OSError):  # The file has no attribute.
        if psutil.LINUX and os.getxattr(path, _MARKER_ATTRIBUTE) == marker_path.name.encode():
            return False
    return not marker_path.exists()


def _is_stream(path: Path) -> bool:
    return path.is_fifo() or path.is_char_device()


def has_columns(path: Path, column_names: Sequence[str]) -> bool:
    """Whether path is a regular file whose first line is the CSV header of column_names."""
    if not path.is_file():
        return False
    header = f"{','.join(column_names)}\n".encode()
    with path.open("rb") as file:
        return file.read(len(header)) == header


def require_replaceable(
    path: Path, command: str, input_paths: Iterable[Path | str] = (), is_own_kind: bool = False
) -> None:
    """Raise InputError unless writing path is possible, and loses nothing of the user's.

    is_own_kind states that no other command writes such a file. An unmodified output is then
    replaceable even if its marker names no command.
    """
    require_text_suffix(path)
    if path.exists() and any(
        os.path.exists(input_path) and path.samefile(input_path) for input_path in input_paths
    ):
        raise InputError(f"{path} is an input of this command. Choose another output file.")
    is_foreign = has_user_content(path, command) and (not is_own_kind or has_user_content(path))
    if path.is_dir() or os.path.islink(os.path.realpath(path)) or is_foreign:
        raise InputError(
            f"{path} exists and is not an unmodified output of `{command}`, so it is not "
            "overwritten. Delete it, or choose another output."
        )
    if not _is_stream(path):
        require_writable_directory(Path(os.path.realpath(path)).parent)


@contextlib.contextmanager
def write_output(path: Path, command: str = "") -> Iterator[Path]:
    """Yield the temporary path to write. A symbolic link at path keeps pointing to the output."""
    require_text_suffix(path)
    if _is_stream(path):
        with tempfile.NamedTemporaryFile() as file, path.open("wb") as stream:
            yield Path(file.name)
            shutil.copyfileobj(file, stream)
        return
    path = Path(os.path.realpath(path))
    with prepare_output_file(path), replace_file(path) as temporary_path:
        yield temporary_path
        _mark_output(temporary_path, command)


@contextlib.contextmanager
def write_result(path: Path) -> Iterator[Path]:
    """Yield the temporary path of a run's result. An edited file moves to previous-N-NAME."""
    with replace_file(path) as temporary_path:
        yield temporary_path
        _mark_output(temporary_path)
        if has_user_content(path):
            paths = (
                path.with_name(f"previous-{index}-{path.name}") for index in itertools.count(1)
            )
            path.rename(next(itertools.filterfalse(os.path.lexists, paths)))


def _mark_output(path: Path, command: str = "") -> None:
    with contextlib.suppress(OSError):  # Without a marker, the output is only never replaced.
        marker_path = _get_marker_path(path, command)
        with contextlib.suppress(OSError):  # The file system has no extended attributes.
            if psutil.LINUX:
                os.setxattr(path, _MARKER_ATTRIBUTE, marker_path.name.encode())
        marker_path.parent.mkdir(parents=True, exist_ok=True)
        marker_path.touch()
