"""Tells the user which original inputs differ from the stored ones. It parses none of them."""

import os
from collections.abc import Container, Iterator, Sequence
from contextlib import suppress
from pathlib import Path
from urllib.parse import quote, unquote_to_bytes

import msgspec
from xxhash import xxh3_128_hexdigest

from orbital_rebalancer.base.errors import InputError, translate_file_errors
from orbital_rebalancer.datasets.sources import list_directory, list_source_files
from orbital_rebalancer.jobs.snapshot.manifest import DeclaredEntry, Manifest, OriginalEntry
from orbital_rebalancer.jobs.snapshot.store import FileStore, has_content, hash_content
from orbital_rebalancer.jobs.snapshot.user_code import find_module
from orbital_rebalancer.scenario.imports import list_search_directories
from orbital_rebalancer.scenario.paths import decode_path, encode_path
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.scenario.validation import get_input_paths


def list_files(path: str) -> list[str]:
    """Return the visible files below a directory, without bytecode caches, or [""] for a file."""
    if not os.path.isdir(path):
        return [""]
    names = list_directory(Path(path))
    return [name for name in names if not name.endswith("/") and "__pycache__/" not in name]


def describe_original(key: str, path: str) -> OriginalEntry:
    """The images are not hashed, since reading them all would take longer than a small run."""
    if key != "data.source":
        return OriginalEntry(encode_path(path), hash_content(path))
    names = list_source_files(Path(path)) if os.path.isdir(path) else [""]
    statuses = {
        name: os.stat(f"{path}/{name}" if name else path)
        for name in names
        if "__pycache__/" not in name
    }
    sizes = [(name, status.st_size) for name, status in statuses.items()]
    times = [status.st_mtime_ns for status in statuses.values()]
    hashes = (xxh3_128_hexdigest(ascii(values).encode()) for values in (sizes, times))
    return OriginalEntry(encode_path(path), *hashes)


def describe_declared_path(path: str) -> DeclaredEntry:
    hashes = {quote(os.fsencode(name)): hash_content(Path(path, name)) for name in list_files(path)}
    return DeclaredEntry(encode_path(path), hashes)


def list_declared_files(entry: DeclaredEntry) -> Iterator[tuple[str, str]]:
    """Yield the original path of each file, and its name in the store."""
    for encoded_path, name in entry.file_names.items():
        yield str(Path(decode_path(entry.path), os.fsdecode(unquote_to_bytes(encoded_path)))), name


class OriginalFiles(msgspec.Struct, frozen=True):
    """Described before they are read, so that a later edit is noticed."""

    parsed: dict[str, OriginalEntry] = {}
    """By scenario key."""
    declared: tuple[DeclaredEntry, ...] = ()


def describe_originals(scenario: Scenario) -> OriginalFiles:
    """Omit the inputs that cannot be read. Their readers explain why."""
    parsed = {}
    for key, path in get_input_paths(scenario).items():
        with suppress(OSError):
            if os.path.isfile(path) or os.path.isdir(path):  # A pipe can be read only once.
                parsed[key] = describe_original(key, path)
    with translate_file_errors():
        return OriginalFiles(parsed, tuple(map(describe_declared_path, scenario.input_files)))


def shift_path(path: str, old_base: str, new_base: str) -> str:
    """Return where path is, if it has moved together with old_base."""
    return os.path.normpath(os.path.join(new_base, os.path.relpath(path, old_base)))


class Relocation:
    """Finds the originals after the project has moved with its run, or on another host."""

    def __init__(self, manifest: Manifest, run_directory: Path, scenario: Scenario) -> None:
        self._run_bases = decode_path(manifest.run_directory), os.path.abspath(run_directory)
        self._code_bases = "/", "/"
        directories = scenario.import_directories
        moved = [shift_path(directory, *self._run_bases) for directory in directories]
        search_directories = list_search_directories([*moved, *directories])
        for source in manifest.code.sources[:1]:
            path = decode_path(source.path)
            specs = (find_module(name, search_directories) for name in source.module_names[:1])
            paths = [os.path.abspath(spec.origin) for spec in specs if spec and spec.origin]
            paths += filter(os.path.isfile, [path])
            paths.sort(key=lambda item: not has_content(item, source.file_name))
            self._code_bases = path, next(iter(paths), path)

    def relocate_code(self, path: str) -> str:
        """Return the present path of a module or a declared file."""
        return shift_path(path, *self._code_bases)

    def list_candidates(self, path: str) -> list[str]:
        """Return the existing paths at which the original of path may be now."""
        paths = shift_path(path, *self._run_bases), self.relocate_code(path), path
        return list(filter(os.path.exists, dict.fromkeys(paths)))


def copy_unchanged_originals(
    manifest: Manifest, relocation: Relocation, store: FileStore, names: Container[str]
) -> None:
    """Restore those of names that are copies of a module, a declared file or an initial model."""
    entries = [(decode_path(source.path), source.file_name) for source in manifest.code.sources]
    entries += [item for entry in manifest.code.declared for item in list_declared_files(entry)]
    entries += [(decode_path(item.path), item.content_hash) for item in manifest.originals.values()]
    for path, name in entries:
        for candidate in relocation.list_candidates(path) if name in names else ():
            with suppress(OSError):
                store.add_file(candidate, name)
    store.sync_names()


def has_original_content(entry: OriginalEntry, key: str, path: str) -> bool:
    with suppress(OSError, InputError):
        return describe_original(key, path).content_hash == entry.content_hash
    return False


def _is_unchanged(entry: OriginalEntry | DeclaredEntry, key: str, path: str) -> bool:
    with suppress(OSError, InputError):
        if isinstance(entry, DeclaredEntry):
            return describe_declared_path(path).file_names == entry.file_names
        current = describe_original(key, path)
        is_copy = current.path != entry.path  # Copying changes the modification times.
        has_same_times = is_copy or current.time_hash == entry.time_hash
        return current.content_hash == entry.content_hash and has_same_times
    return False


def list_changed_originals(
    manifest: Manifest, scenario: Scenario, relocation: Relocation
) -> Iterator[str]:
    """Yield a description of each original that has been modified, or cannot be found."""
    items: list[tuple[str, str, OriginalEntry | DeclaredEntry]] = [
        (key, path, manifest.originals[key])
        for key, path in get_input_paths(scenario).items()
        if key in manifest.originals
    ]
    declared: Sequence[DeclaredEntry] = manifest.code.declared
    items += [("input_files", decode_path(entry.path), entry) for entry in declared]
    items += [
        ("module", decode_path(source.path), OriginalEntry(source.path, source.file_name))
        for source in manifest.code.sources
    ]
    for key, path, entry in items:
        if not (candidates := relocation.list_candidates(path)):
            yield f"{path} ({key}) is missing"
        elif not _is_unchanged(entry, key, candidates[0]):
            yield f"{candidates[0]} ({key}) has been modified"
