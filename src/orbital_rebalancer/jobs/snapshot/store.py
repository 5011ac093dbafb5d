"""The files of a snapshot. Each is named by the hash of its content, and never changes."""

import hashlib
import os
import re
from collections.abc import Container, Iterable, Iterator
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any, cast

from xxhash import xxh3_128, xxh3_128_hexdigest

from orbital_rebalancer.base.errors import ResourceError
from orbital_rebalancer.base.files import PRIVATE_MODE, publish_file, replace_file, sync_path
from orbital_rebalancer.base.mapped_arrays import map_descriptor
from orbital_rebalancer.datasets.cache import lock_entry, reserve_space

FILE_NAME_PATTERN = re.compile(r"[0-9a-f]{32}")
MIN_CACHED_BYTES = 2**20
COPY_BUFFER_BYTES = 2**22
_CACHE_FILE = "input"
_SHARED_MODE_BITS = 0o077


def hash_content(path: str | Path | int) -> str:
    """Return the name that a FileStore gives to the content of path. A descriptor is closed."""
    with open(path, "rb") as file:
        return str(hashlib.file_digest(file, cast(Any, xxh3_128)).hexdigest())


def has_content(path: str | Path, name: str) -> bool:
    with suppress(OSError):
        return hash_content(path) == name
    return False


class FileStore:
    """A directory of read-only files. Call sync_names before a manifest refers to new ones.

    Only their owner may read them, since any original, on this host or another, may be private.
    """

    def __init__(self, directory: Path) -> None:
        self.directory = directory

    def get_path(self, name: str) -> Path:
        if not FILE_NAME_PATTERN.fullmatch(name):
            raise ValueError(f"{name!r} is not the name of a file in {self.directory}")
        return self.directory / name

    def is_intact(self, name: str) -> bool:
        return has_content(self.get_path(name), name)

    def map_file(self, name: str) -> memoryview:
        """Like read_file, without memory. Verify each use, as base/mapped_arrays.py describes."""
        with (path := self.get_path(name)).open("rb") as file:
            if not os.fstat(file.fileno()).st_size:
                return self.read_file(name)
            mapping = map_descriptor(file.fileno())
        self._require_digest(name, mapping.record_digests(str(path)).hex())
        return memoryview(mapping)

    def read_file(self, name: str) -> memoryview:
        """Return the read-only content. Raise ResourceError if it is damaged."""
        self._require_digest(name, xxh3_128_hexdigest(data := self.get_path(name).read_bytes()))
        return memoryview(data)

    def _require_digest(self, name: str, digest: str) -> None:
        if digest != name:
            raise ResourceError(f"{self.get_path(name)} is damaged. `resume` restores it.")

    def add_bytes(self, data: bytes | memoryview, is_shared: bool = False) -> str:
        """Store data, and return its name.

        If is_shared, many runs have the same data, so a large file is a hard link into the cache.
        """
        name = xxh3_128_hexdigest(data)
        if self.is_intact(name):
            return name
        if is_shared and memoryview(data).nbytes >= MIN_CACHED_BYTES:
            with suppress(OSError, ResourceError):  # The cache is full, or on another file system.
                self._link_from_cache(name, data)
                return name
        self.write_file(name, [data])
        return name

    def add_file(self, path: str | Path, name: str) -> bool:
        """Copy path, and return whether it had the hash name. A user's file is never linked."""
        with open(path, "rb") as file:
            return self.write_file(name, iter(partial(file.read, COPY_BUFFER_BYTES), b""))

    def write_file(self, name: str, chunks: Iterable[bytes | memoryview]) -> bool:
        """Store chunks as name, unless they have another hash. Return whether they were stored."""

        def verify_chunks() -> Iterator[bytes | memoryview]:
            digest = xxh3_128()
            for chunk in chunks:
                digest.update(chunk)
                yield chunk
            if digest.hexdigest() != name:
                raise _HashMismatchError

        self.directory.mkdir(parents=True, exist_ok=True)
        with suppress(_HashMismatchError):
            publish_file(self.get_path(name), verify_chunks(), PRIVATE_MODE)
            return True
        return False

    def sync_names(self) -> None:
        sync_path(self.directory)
        sync_path(self.directory.parent)

    def remove_other_files(self, kept_names: Container[str]) -> None:
        for path in self.directory.iterdir():
            if path.name not in kept_names:
                path.unlink()

    def _link_from_cache(self, name: str, data: bytes | memoryview) -> None:
        self.directory.mkdir(parents=True, exist_ok=True)
        with lock_entry(xxh3_128_hexdigest(f"input {name}".encode())) as entry:
            if entry.stat().st_dev != self.directory.stat().st_dev:
                raise ResourceError(f"{entry} is on another file system than {self.directory}")
            cached_path = entry / _CACHE_FILE
            # A readable file is replaced, since chmod would also change the runs that link to it.
            if not has_content(cached_path, name) or cached_path.stat().st_mode & _SHARED_MODE_BITS:
                reserve_space(entry, memoryview(data).nbytes)
                publish_file(cached_path, [data], PRIVATE_MODE)
            with replace_file(self.get_path(name)) as temporary_path:
                temporary_path.hardlink_to(cached_path)


class _HashMismatchError(Exception):
    """Aborts a write before its file is published."""
