"""Records what the user's code reads in a run: files, dynamic imports and environment variables.

A fingerprint cannot know them in advance, so a cached result is valid only while they are equal.
"""

import contextlib
import importlib.util
import os
import re
import sys
import tempfile
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Any

from orbital_rebalancer.datasets.cache import get_cache_directory
from orbital_rebalancer.runs.fingerprint import PACKAGE_DIRECTORY, hash_file, hash_value
from orbital_rebalancer.runs.user_code import find_user_code, is_installed
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.scenario.validation import get_input_paths

SYSTEM_DIRECTORIES = ("/dev", "/etc", "/proc", "/sys", os.path.dirname(os.__file__))


@contextlib.contextmanager
def record_read_files(scenario: Scenario, run_directory: Path) -> Iterator[dict[str, str]]:
    """Yield a dictionary that receives each file's hash by path when the context ends.

    It covers Python's open() in this process and its forks, and omits what the fingerprint has.
    """
    hashes: dict[str, str] = {}
    if not (module_paths := find_user_code(scenario).module_paths):
        yield hashes
        return
    covered = (*get_input_paths(scenario).values(), *module_paths.values(), PACKAGE_DIRECTORY)
    excluded = (*covered, *SYSTEM_DIRECTORIES, run_directory, get_cache_directory())
    prefixes, seen_paths = tuple(f"{path}/" for path in excluded), set()
    with tempfile.NamedTemporaryFile() as log:

        def record_open(event: str, arguments: tuple[Any, ...]) -> None:
            if event != "open" or log.closed or isinstance(arguments[0], int):
                return
            path = os.path.abspath(os.fsdecode(arguments[0]))
            with contextlib.suppress(ValueError):
                path = importlib.util.source_from_cache(path)
            is_read = arguments[2] & os.O_ACCMODE == os.O_RDONLY
            if is_read and not f"{path}/".startswith(prefixes) and path not in seen_paths:
                seen_paths.add(path)
                with open(log.name, "ab") as file:  # A satellite closes inherited descriptors.
                    file.write(os.fsencode(path) + b"\0")

        sys.addaudithook(record_open)
        yield hashes
        paths = [Path(os.fsdecode(name)) for name in set(log.read().split(b"\0"))]
    hashes |= {
        str(path): hash_file(path) for path in paths if path.is_file() and not is_installed(path)
    }


def are_files_unchanged(hashes: Mapping[str, str]) -> bool:
    return all(
        os.path.isfile(path) and hash_file(Path(path)) == content_hash
        for path, content_hash in hashes.items()
    )


def hash_environment(scenario: Scenario) -> dict[str, str]:
    """Hash each variable that a string literal names in a user's module that reads os.environ."""
    sources = map(Path.read_bytes, find_user_code(scenario).module_paths.values())
    return {
        name: hash_value(os.environ.get(name))
        for source in sources
        if re.search(rb"\b(environ|getenv)\b", source)
        for name in map(bytes.decode, re.findall(rb"""["'](\w+)["']""", source))
    }


def is_environment_unchanged(hashes: Mapping[str, str]) -> bool:
    return all(hash_value(os.environ.get(name)) == hashes[name] for name in hashes)
