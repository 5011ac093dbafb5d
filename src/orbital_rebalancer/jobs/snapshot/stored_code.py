"""Maps the original paths of the user's modules and declared files to their stored copies."""

import fcntl
import os
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from orbital_rebalancer.base.errors import InputError, ResourceError, translate_file_errors
from orbital_rebalancer.base.file_lock import acquire_lock
from orbital_rebalancer.jobs.snapshot.manifest import (
    DeclaredEntry,
    SourceEntry,
    UserCodeRecord,
    get_manifest_path,
    read_manifest,
    write_manifest,
)
from orbital_rebalancer.jobs.snapshot.originals import list_declared_files
from orbital_rebalancer.jobs.snapshot.store import FileStore
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.runtime.processes.children import abort_process
from orbital_rebalancer.scenario.paths import decode_path, encode_path


class StoredCode:
    """Each original has a symbolic link into the store, with the original's file name."""

    def __init__(
        self,
        code: UserCodeRecord,
        store: FileStore,
        link_directory: Path,
        relocate_path: Callable[[str], str],
    ) -> None:
        self._store, self._directory = store, RunDirectory(store.directory.parent)
        self._link_directory, self._relocate_path = link_directory, relocate_path
        self._run_roots = self._directory.root.absolute(), self._directory.root.resolve()
        self._working_directory = decode_path(code.working_directory)
        self._first_start_ns, self._manifest_version = code.first_start_ns, (0, 0)
        self._links: dict[str, str] = {}
        """By original path, also for the directories in input_files."""
        self._directory_prefixes: tuple[str, ...] = ()
        self._module_paths: dict[str, str] = {}
        self._source_count = 0
        self.declared_names: dict[str, str] = {}
        """By original path, the name in the store of each declared file."""
        self.absent_modules = set(code.absent_modules)
        self.generated_paths = {
            alias for path in code.generated_paths for alias in self._list_aliases(path)
        }
        for index, entry in enumerate(code.declared):
            self._link_declared_files(entry, link_directory / f"declared-{index}")
        self._declared_base_names = set(map(os.path.basename, self._links))
        self._link_sources(code.sources)

    def _list_aliases(self, encoded_path: str) -> set[str]:
        paths = {decode_path(encoded_path), self._relocate_path(decode_path(encoded_path))}
        return paths | set(map(os.path.realpath, paths))

    def _create_link(self, link: Path, name: str) -> str:
        if not Path(os.path.normpath(link)).is_relative_to(self._link_directory):
            raise InputError(f"{get_manifest_path(self._directory)} has an invalid path.")
        link.parent.mkdir(parents=True, exist_ok=True)
        with suppress(FileExistsError):  # All processes of a host share the links.
            link.symlink_to(self._store.get_path(name).absolute())
        return str(link)

    def _link_declared_files(self, entry: DeclaredEntry, parent: Path) -> None:
        original, aliases = Path(decode_path(entry.path)), self._list_aliases(entry.path)
        if "" not in entry.file_names:
            (parent / original.name).mkdir(parents=True)
            self._links |= dict.fromkeys(aliases, str(parent / original.name))
            self._directory_prefixes += tuple(f"{alias}/" for alias in aliases)
        for path, name in list_declared_files(entry):
            relative_path = os.path.relpath(path, original)
            paths = [str(Path(alias, relative_path)) for alias in aliases]
            link = self._create_link(parent / original.name / relative_path, name)
            self._links |= dict.fromkeys(paths, link)
            self.declared_names |= dict.fromkeys(paths, name)

    def _link_sources(self, sources: tuple[SourceEntry, ...]) -> None:
        for index, source in enumerate(sources[self._source_count :], self._source_count):
            path = self._relocate_path(decode_path(source.path))
            link = self._link_directory / f"module-{index}" / Path(path).name
            aliases = self._list_aliases(source.path)
            self._links |= dict.fromkeys(aliases, self._create_link(link, source.file_name))
            self._module_paths = dict.fromkeys(source.module_names, path) | self._module_paths
        self._source_count = len(sources)

    def _link_added_sources(self) -> None:
        """Notice the modules that another process has stored with add_module."""
        if self._first_start_ns is not None:
            with suppress(OSError, InputError):  # Other code reports a deleted run directory.
                status = get_manifest_path(self._directory).stat()
                if (version := (status.st_ino, status.st_size)) != self._manifest_version:
                    self._manifest_version = version
                    self._link_sources(read_manifest(self._directory).code.sources)

    def find_link(self, path: str) -> str | None:
        """path is absolute. An absent file of a declared directory gets an absent link."""
        if path in self.generated_paths:
            return None
        if path not in self._links and path.endswith(".py"):
            self._link_added_sources()
        if path in self._links or not path.startswith(self._directory_prefixes):
            return self._links.get(path)
        prefix = next(filter(path.startswith, self._directory_prefixes))
        if "/." in f"/{path.removeprefix(prefix)}":  # Hidden files are never stored.
            return None
        if any(os.path.commonpath([path, root]) in (path, str(root)) for root in self._run_roots):
            return None  # A declared directory may contain the run.
        return os.path.join(self._links[prefix[:-1]], path.removeprefix(prefix))

    def is_stored(self, path: str) -> bool:
        link = self.find_link(path) or path
        return Path(link).is_relative_to(self._link_directory) and os.path.islink(link)

    def redirect_path(self, path: Any) -> Any:
        """Return the path of the stored copy. Any other argument of open() is returned as it is."""
        if not isinstance(path, str | bytes | os.PathLike) or not (text := os.fsdecode(path)):
            return path
        for base in [""] if os.path.isabs(text) else [os.curdir, self._working_directory]:
            with suppress(FileNotFoundError):  # The working directory may have been deleted.
                link = self.find_link(absolute_path := os.path.abspath(os.path.join(base, text)))
                if link is None and os.path.basename(absolute_path) in self._declared_base_names:
                    link = self.find_link(os.path.realpath(absolute_path))
                if link is not None:
                    return os.fsencode(link) if isinstance(path, bytes) else link
        return path

    def redirect_to_intact_path(self, path: Any) -> Any:
        """Like redirect_path, before a read. A damaged stored copy ends the job."""
        link = self.redirect_path(path)
        text = os.fsdecode(link) if isinstance(link, str | bytes | os.PathLike) else ""
        if text.startswith(f"{self._link_directory}/") and os.path.islink(text):
            name = os.path.basename(os.readlink(text))
            if not self._store.is_intact(name):
                stored_path = self._store.get_path(name)
                abort_process(
                    ResourceError(
                        f"{stored_path}, the stored copy of {os.path.basename(text)}, is missing "
                        "or damaged. `resume` restores it."
                    )
                )
        return link

    def find_module_path(self, name: str) -> str | None:
        """Return the `__file__` of a stored module."""
        if name not in self._module_paths:
            self._link_added_sources()
        return self._module_paths.get(name)

    def list_package_directories(self, package: str) -> list[str]:
        """Return the original directories of the stored modules below package."""
        directories: dict[str, None] = {}
        for name, path in self._module_paths.items():
            if name.startswith(f"{package}."):
                depth = name.count(".") - package.count(".") + (Path(path).stem == "__init__")
                directories[str(Path(path).parents[depth - 1])] = None
        return list(directories)

    def add_module(self, path: str, module_name: str) -> None:
        """Store a module that the first start could not know, provided that it is unchanged.

        Raise InputError otherwise, and on several hosts, which could not agree on its content.
        """
        subject = f"the job loads {path}, which no import statement names and no trial round loaded"
        if self._first_start_ns is None:
            raise InputError(
                f"{subject}. With cluster.etcd_endpoints, every module must be known at the "
                "start. List it in input_files, and start a new run."
            )
        with translate_file_errors():
            content = Path(path).read_bytes()
            if os.stat(path).st_ctime_ns > self._first_start_ns:
                raise InputError(
                    f"{subject}. It has been written since the run started, so it may not be the "
                    "job's. List it in input_files, and start a new run."
                )
            descriptor = os.open(self._store.directory, os.O_RDONLY)
            try:
                acquire_lock(descriptor, fcntl.LOCK_EX, self._store.directory)
                self._append_source(path, module_name, content)
            finally:
                os.close(descriptor)

    def _append_source(self, path: str, module_name: str, content: bytes) -> None:
        manifest = read_manifest(self._directory)
        self._link_sources(sources := manifest.code.sources)
        if path not in self._links:
            names = (module_name,) if module_name else ()
            sources += (SourceEntry(encode_path(path), self._store.add_bytes(content), names),)
            code = replace(manifest.code, sources=sources)
            write_manifest(self._directory, replace(manifest, code=code))
            self._link_sources(sources)
