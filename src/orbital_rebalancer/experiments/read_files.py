"""Records what the user's code reads in a run: files, directories, imports and variables.

A fingerprint cannot know them in advance, so a cached result is valid only while they are equal.
"""

import contextlib
import importlib.util
import itertools
import os
import re
import sys
import tempfile
import threading
from collections.abc import Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from types import FrameType
from typing import Any

from orbital_rebalancer.datasets.cache import get_cache_directory
from orbital_rebalancer.jobs.fingerprint import hash_file, hash_value
from orbital_rebalancer.jobs.snapshot.libraries import PACKAGE_DIRECTORY, is_installed
from orbital_rebalancer.jobs.snapshot.user_code import (
    find_user_code,
    list_installed_package_prefixes,
)
from orbital_rebalancer.runs.environment import SINGLE_THREAD_ENVIRONMENT
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.scenario.validation import get_input_paths, make_path_absolute

SYSTEM_DIRECTORIES = ("/dev", "/proc", "/sys", os.path.dirname(os.__file__))
SHARED_MEMORY_PREFIX = "/dev/shm/"
"""Unlike the rest of /dev, it holds the user's files."""
MACHINE_FILES = ("hostname", "hosts", "localtime", "machine-id", "mime.types", "os-release", "ssl")
"""The entries of /etc that this package or a library reads. They differ between shards."""
IGNORED_VARIABLES = {"_", "PYTHONPATH", *SINGLE_THREAD_ENVIRONMENT}
"""The shell or the grid sets these for each process."""
PATH_EVENTS = ("open", "os.listdir", "os.scandir", "os.mkdir")
"""The audit events whose first argument is a path that the process reads or creates."""
IMPORT_SYSTEM_PACKAGES = ("importlib", "_frozen_importlib_external", "importlib_metadata")
"""These list every directory of sys.path, and the modules that they find are recorded as files."""
ABSENT, CHANGED, WRITTEN = "absent", "changed", "written"
"""In place of a hash: no readable file; several contents in one run; the run's own output."""


def _hash_content(path: str) -> str:
    """Hash the bytes of a file, or the names in a directory."""
    with contextlib.suppress(OSError):
        if os.path.isfile(path):
            return hash_file(Path(path))
        if os.path.isdir(path):
            return hash_value(sorted(set(os.listdir(path)) - {"__pycache__"}))
    return ABSENT


def _get_file_version(path: str) -> tuple[int, ...]:
    try:
        status = os.stat(path)
    except (OSError, ValueError):
        return ()
    return status.st_ino, status.st_size, status.st_ctime_ns


def _is_import_system(frame: FrameType | None) -> bool:
    module_name = frame.f_globals.get("__name__") if frame else None
    return str(module_name).partition(".")[0] in IMPORT_SYSTEM_PACKAGES


@contextlib.contextmanager
def record_read_files(
    scenario: Scenario, run_directory: Path, grid_directory: Path | None = None
) -> Iterator[dict[str, str]]:
    """Yield a dictionary that receives, when the context ends, each file's hash as it was opened.

    It covers Python's open() and directory listings in this process and its forks, and omits what
    the fingerprint has. A listing inside grid_directory, which every run changes, is omitted too.
    """
    hashes: dict[str, str] = {}
    if not (module_paths := find_user_code(scenario).module_paths):
        yield hashes
        return
    input_paths = (*get_input_paths(scenario).values(), *scenario.input_files)
    covered = (*input_paths, *module_paths.values(), PACKAGE_DIRECTORY)
    own_directories = [
        normalize_path(directory)
        for directory in (run_directory, get_cache_directory())
        for normalize_path in (make_path_absolute, lambda path: Path(os.path.realpath(path)))
    ]
    system_prefixes = tuple(f"{path}/" for path in SYSTEM_DIRECTORIES)
    system_prefixes += tuple(f"/etc/{name}" for name in MACHINE_FILES)
    # The fingerprint has the version of a library, but only the modules of the user's package.
    package_prefixes = list_installed_package_prefixes(module_paths)
    stored_prefixes = tuple(f"{path}/" for path in own_directories)
    grid_prefixes = (f"{make_path_absolute(grid_directory)}/",) if grid_directory else ()
    seen_versions, state = set(), threading.local()
    with tempfile.NamedTemporaryFile() as log:
        prefixes = tuple(f"{path}/" for path in (*covered, *own_directories, log.name))

        def record_path(path: str, flags: int) -> None:
            if f"{path}/".startswith(prefixes):
                return
            if os.path.islink(path) and os.readlink(path).startswith(stored_prefixes):
                return  # The import hook reads the stored copy of a file through this link.
            is_system = path.startswith(system_prefixes) and not path.startswith(
                SHARED_MEMORY_PREFIX
            )
            if not path.startswith(package_prefixes) and (is_system or is_installed(Path(path))):
                return
            version = _get_file_version(path)
            is_written = bool(flags & os.O_TRUNC or (flags & os.O_CREAT and not version))
            is_read = flags & os.O_ACCMODE != os.O_WRONLY
            if (is_written or is_read) and (path, version, is_written) not in seen_versions:
                seen_versions.add((path, version, is_written))
                content_hash = WRITTEN if is_written else _hash_content(path)
                with open(log.name, "ab") as file:  # A satellite closes inherited descriptors.
                    file.write(os.fsencode(f"{content_hash} {path}\0"))

        def record_event(event: str, arguments: tuple[Any, ...]) -> None:
            if event not in PATH_EVENTS or log.closed or isinstance(arguments[0], int):
                return
            if getattr(state, "is_recording", False):  # record_path opens files itself.
                return
            path = str(make_path_absolute(Path(os.fsdecode(arguments[0] or "."))))
            if event == "open":
                if os.path.isdir(path):
                    return
                flags = arguments[2]
                with contextlib.suppress(ValueError):
                    path, flags = importlib.util.source_from_cache(path), os.O_RDONLY
            elif f"{path}/".startswith(grid_prefixes) or _is_import_system(sys._getframe().f_back):
                return
            else:
                flags = os.O_WRONLY | os.O_CREAT if event == "os.mkdir" else os.O_RDONLY
            state.is_recording = True
            try:
                record_path(path, flags)
            finally:
                state.is_recording = False

        sys.addaudithook(record_event)
        yield hashes
        entries = os.fsdecode(log.read()).split("\0")[:-1]
    versions: dict[str, list[str]] = {}
    for content_hash, _, path in (entry.partition(" ") for entry in entries):
        versions.setdefault(path, []).append(content_hash)
    for path, content_hashes in versions.items():
        if read_hashes := set(itertools.takewhile(WRITTEN.__ne__, content_hashes)):
            hashes[path] = read_hashes.pop() if len(read_hashes) == 1 else CHANGED


def list_roots(scenario: Scenario) -> list[str]:
    """Return the directories from which the user's code derives its paths."""
    module_paths = find_user_code(scenario).module_paths
    return [os.getcwd(), *(str(module_paths[name].parent) for name in sorted(module_paths))]


def are_files_unchanged(
    hashes: Mapping[str, str], recorded_roots: Sequence[str], scenario: Scenario
) -> bool:
    """Whether each file is unchanged wherever the code may now look for it.

    The code may have derived a path from any root, and the roots differ in a copy of the project.
    """
    roots = set(zip(recorded_roots, list_roots(scenario), strict=False)) if hashes else set()
    for path, content_hash in hashes.items():
        moved_paths = {
            (root, new_root): os.path.normpath(Path(new_root, os.path.relpath(path, root)))
            for root, new_root in roots
        }
        current_hashes = {name: _hash_content(name) for name in {path, *moved_paths.values()}}
        # A file below a root is expected below the new one, and any other file anywhere.
        expected_paths = [
            moved_path
            for (root, _), moved_path in moved_paths.items()
            if Path(path).is_relative_to(root)
        ] or list(current_hashes)
        if not {content_hash, ABSENT}.issuperset(current_hashes.values()):
            return False
        if content_hash not in map(current_hashes.get, expected_paths):
            return False
    return True


def hash_environment(
    scenario: Scenario, read_paths: Iterable[str], variables: Mapping[str, str]
) -> dict[str, str]:
    """Hash the value in variables of each name that is a string literal in the user's modules."""
    paths = [*find_user_code(scenario).module_paths.values(), *map(Path, read_paths)]
    return {
        name: hash_value(variables.get(name))
        for path in paths
        if path.suffix == ".py" and path.is_file()
        for name in map(bytes.decode, re.findall(rb"""["'](\w+)(?=["'])""", path.read_bytes()))
        if name not in IGNORED_VARIABLES
    }


def is_environment_unchanged(hashes: Mapping[str, str]) -> bool:
    return all(hash_value(os.environ.get(name)) == hashes[name] for name in hashes)
