"""inputs/manifest.json, which lists the files of a snapshot and holds the job's id."""

from collections.abc import Collection, Iterator
from pathlib import Path
from typing import Annotated, Any

import msgspec
from xxhash import xxh3_128_hexdigest

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.files import publish_file
from orbital_rebalancer.datasets.layout import summarize_names
from orbital_rebalancer.jobs.snapshot.store import FILE_NAME_PATTERN, FileStore
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.records.upgrade import require_known_version

MANIFEST_FILE = "manifest.json"
FIRST_FORMAT_VERSION = 8
"""Older runs have no snapshot until they are converted."""
FileName = Annotated[str, msgspec.Meta(pattern=f"^{FILE_NAME_PATTERN.pattern}$")]


class SourceEntry(msgspec.Struct, frozen=True):
    """A module of the user's. Every path in a manifest is as encode_path returns it."""

    path: str
    file_name: FileName
    module_names: tuple[str, ...] = ()
    """Empty if the module is only ever loaded by its path."""


class DeclaredEntry(msgspec.Struct, frozen=True):
    """An item of input_files."""

    path: str
    file_names: dict[str, FileName]
    """By percent-encoded path below a directory. A single file has the key ""."""


class OriginalEntry(msgspec.Struct, frozen=True):
    """The file or directory from which an input was parsed."""

    path: str
    content_hash: str
    """For data.source, of the names and sizes only."""
    time_hash: str = ""
    """For data.source, of the modification times."""


class UserCodeRecord(msgspec.Struct, frozen=True):
    """The user's modules, and the files that they read."""

    sources: tuple[SourceEntry, ...] = ()
    """Starts with the modules that the scenario names."""
    declared: tuple[DeclaredEntry, ...] = ()
    absent_modules: tuple[str, ...] = ()
    """Named by an import statement, but not found at the first start. They stay absent."""
    generated_paths: tuple[str, ...] = ()
    """Modules that the job writes itself."""
    library_names: tuple[str, ...] = ()
    """The top-level names of the installed packages that the modules may import."""
    working_directory: str = ""
    first_start_ns: int | None = None
    """A module that is older may be added when it is first loaded. None if the log is in etcd."""


class Manifest(msgspec.Struct, frozen=True, kw_only=True):
    """Paths, comments and the last bits of computed weights may differ between a job's hosts."""

    format_version: int
    reader_version: int
    """The format version under which the job began."""
    job_id: str
    """The hash of all that must be equal on every host. A converted run keeps its older id."""
    settings: dict[str, Any]
    """The scenario's keys that cannot change during a run."""
    file_names: dict[str, FileName]
    """The parsed inputs and the weights, by role."""
    code: UserCodeRecord
    originals: dict[str, OriginalEntry]
    """By scenario key."""
    run_directory: str
    """At the first start. Originals that move with the run keep their path relative to it."""

    def list_files(self) -> Iterator[tuple[str, str]]:
        """Yield each file's name, and a description of its content."""
        for role, name in self.file_names.items():
            yield name, role
        for source in self.code.sources:
            yield source.file_name, source.path
        for entry in self.code.declared:
            for relative_path, name in entry.file_names.items():
                yield name, str(Path(entry.path, relative_path))

    def hash_file_names(self) -> str:
        """Identify the content of every file, wherever its original lies."""
        sources = sorted((entry.module_names, entry.file_name) for entry in self.code.sources)
        declared = [entry.file_names for entry in self.code.declared]
        content = msgspec.json.encode((self.file_names, sources, declared), order="sorted")
        return xxh3_128_hexdigest(content)


class _ManifestFile(msgspec.Struct):
    checksum: str
    manifest: msgspec.Raw


class _Version(msgspec.Struct):
    format_version: int


class DamagedSnapshotError(InputError):
    """A file in inputs/ is missing or damaged."""


def get_manifest_path(directory: RunDirectory) -> Path:
    return directory.inputs / MANIFEST_FILE


def has_snapshot(directory: RunDirectory) -> bool:
    return get_manifest_path(directory).exists()


def _hash_json(content: bytes | msgspec.Raw) -> str:
    return xxh3_128_hexdigest(msgspec.json.format(content, indent=-1))


def decode_manifest(content: bytes, path: Path) -> Manifest:
    """Raise DamagedSnapshotError, which names path, unless content is intact."""
    try:
        stored = msgspec.json.decode(content, type=_ManifestFile)
        if stored.checksum != _hash_json(stored.manifest):
            raise DamagedSnapshotError(f"{path} is damaged: its checksum does not match.")
        version = msgspec.json.decode(stored.manifest, type=_Version).format_version
        require_known_version(version, path)
        return msgspec.json.decode(stored.manifest, type=Manifest)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise DamagedSnapshotError(f"{path} is damaged: {error}.") from error


def read_manifest(directory: RunDirectory) -> Manifest:
    path = get_manifest_path(directory)
    try:
        content = path.read_bytes()
    except OSError as error:
        raise DamagedSnapshotError(f"{path} cannot be read: {error.strerror}.") from error
    return decode_manifest(content, path)


def write_manifest(directory: RunDirectory, manifest: Manifest) -> None:
    """Durably publish manifest, once its files are durable, and delete all other files."""
    store, content = FileStore(directory.inputs), msgspec.json.encode(manifest)
    stored = _ManifestFile(_hash_json(content), msgspec.Raw(content))
    store.directory.mkdir(parents=True, exist_ok=True)
    store.sync_names()
    publish_file(get_manifest_path(directory), [msgspec.json.format(msgspec.json.encode(stored))])
    store.sync_names()
    store.remove_other_files({MANIFEST_FILE, *dict(manifest.list_files())})


def list_damaged_files(
    directory: RunDirectory, manifest: Manifest, names: Collection[str] = ()
) -> dict[str, str]:
    """Return the description of each missing or damaged one of names, by default of all files."""
    store = FileStore(directory.inputs)
    return {
        name: description
        for name, description in dict(manifest.list_files()).items()
        if (name in names or not names) and not store.is_intact(name)
    }


def require_intact_files(
    directory: RunDirectory, manifest: Manifest, names: Collection[str] = ()
) -> None:
    """Raise DamagedSnapshotError, which names the first results of list_damaged_files."""
    damaged = list_damaged_files(directory, manifest, names)
    if texts := [f"{directory.inputs / name} ({text})" for name, text in damaged.items()]:
        raise DamagedSnapshotError(
            f"A stored input is missing or damaged: {summarize_names(texts)}."
        )
