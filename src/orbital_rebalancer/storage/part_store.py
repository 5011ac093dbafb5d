"""A satellite's parcels, replica and server state: named parts that are replaced together.

A manifest maps each part's name to its bytes, or to the name of the file that holds them. Manifests
are appended to a numbered file, each after its length and XXH3-64. The last intact one is current.
A file's first manifest is complete, and the later ones omit the bytes that have not changed.
"""

import contextlib
import struct
from collections.abc import Callable
from typing import NamedTuple

import msgspec
from xxhash import xxh3_64_intdigest, xxh3_128_hexdigest

from orbital_rebalancer.records.store import PART_PREFIX
from orbital_rebalancer.storage.disk import Disk

MAX_INLINE_BYTES = 2**19
"""A larger part has a file of its own, which costs a save two more syncs."""
MIN_MANIFEST_FILE_BYTES = 2**20
MANIFEST_FILE_RATIO = 8
"""A file is replaced beyond this multiple of its largest part, and twice its first manifest."""
_MANIFEST_PREFIX = f"{PART_PREFIX}manifests-"
_HEADER = struct.Struct("<QQ")


class _Manifest(msgspec.Struct, array_like=True):
    inline: dict[str, bytes]
    file_names: dict[str, str]
    removed: list[str] | None = None
    """Unless None, inline updates that of the previous manifest, which loses these parts."""


_MANIFEST_DECODER = msgspec.msgpack.Decoder(_Manifest)


def _build_file_name(data: bytes) -> str:
    return f"{PART_PREFIX}{xxh3_128_hexdigest(data)}"


def _list_manifest_files(names: list[str]) -> list[str]:
    return sorted(name for name in names if name.startswith(_MANIFEST_PREFIX))


def _is_truncated(payload: bytes) -> bool:
    """Whether payload is the start of a manifest, rather than one with a corrupt length."""
    try:
        _MANIFEST_DECODER.decode(payload)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        return "truncated" in str(error)
    return False


def _find_last_manifest(data: bytes) -> tuple[_Manifest | None, bool]:
    """Also return whether a corrupt frame follows it. An interrupted append leaves none."""
    manifest: _Manifest | None = None
    position = _HEADER.size
    while position <= len(data):
        byte_count, digest = _HEADER.unpack_from(data, position - _HEADER.size)
        payload = data[position : position + byte_count]
        if xxh3_64_intdigest(payload) != digest:
            return manifest, len(payload) == byte_count or not _is_truncated(payload)
        previous, manifest = manifest, _MANIFEST_DECODER.decode(payload)
        if previous is not None and manifest.removed is not None:
            manifest.inline = previous.inline | manifest.inline
            for key in manifest.removed:
                manifest.inline.pop(key, None)
        position += byte_count + _HEADER.size
    return manifest, False


class _ManifestFile(NamedTuple):
    name: str
    byte_count: int
    first_byte_count: int
    inline: dict[str, bytes]
    """The inline parts as of its last manifest."""

    @property
    def is_full(self) -> bool:
        largest_count = max(map(len, self.inline.values()), default=0)
        limits = MIN_MANIFEST_FILE_BYTES, MANIFEST_FILE_RATIO * largest_count
        return self.byte_count > max(*limits, 2 * self.first_byte_count)


class PartStore:
    """Everything in it can be sent or computed again, so damaged contents count as empty.

    record_damage receives the name of each file that is corrupt or absent. verify_disk is
    TileStore.verify_disk, which opens a replaced directory again.
    """

    def __init__(
        self,
        disk: Disk,
        record_damage: Callable[[str], None] = lambda name: None,
        verify_disk: Callable[[], bool] = lambda: True,
    ) -> None:
        self._disk = disk
        self._record_damage, self._verify_disk = record_damage, verify_disk
        self._files: dict[str, tuple[bytes, str]] = {}
        """By part, the bytes and the name of each synced file."""
        self._manifest_file: _ManifestFile | None = None
        """The file to append to. None if its end may be torn."""

    def load_parts(self) -> dict[str, bytes]:
        self._files, self._manifest_file = {}, None
        with contextlib.suppress(OSError):
            for name in reversed(_list_manifest_files(self._disk.list_files())):
                manifest, is_corrupt = _find_last_manifest(self._disk.read_file(name))
                if is_corrupt:
                    self._record_damage(name)
                if manifest:
                    return self._read_parts(manifest.inline, manifest.file_names)
        return {}

    def _read_parts(self, parts: dict[str, bytes], names: dict[str, str]) -> dict[str, bytes]:
        files, existing = {}, self._disk.list_files()
        for key, name in names.items():
            if name not in existing or _build_file_name(data := self._disk.read_file(name)) != name:
                self._record_damage(name)
                return {}
            files[key] = data, name
        self._files = files
        return parts | {key: data for key, (data, _) in files.items()}

    def save_parts(self, parts: dict[str, bytes]) -> bool:
        """Return whether parts are durable. The earlier ones are deleted only after that."""
        return self._write_parts(parts) or (not self._verify_disk() and self._write_parts(parts))

    def _write_parts(self, parts: dict[str, bytes]) -> bool:
        try:
            existing = [name for name in self._disk.list_files() if name.startswith(PART_PREFIX)]
            files = self._write_large_parts(parts, existing)
            names = {key: name for key, (_, name) in files.items()}
            inline = {key: data for key, data in parts.items() if key not in files}
            manifest_name = self._append_manifest(_Manifest(inline, names), existing)
        except OSError:
            self._manifest_file = None
            return False
        self._files = files
        with contextlib.suppress(OSError):
            for name in sorted(set(existing) - {manifest_name, *names.values()}):
                self._disk.remove(name)
        return True

    def _write_large_parts(
        self, parts: dict[str, bytes], existing: list[str]
    ) -> dict[str, tuple[bytes, str]]:
        files, synced = {}, {name for _, name in self._files.values()}.intersection(existing)
        for key, data in parts.items():
            if len(data) > MAX_INLINE_BYTES:
                previous_data, name = self._files.get(key, (b"", ""))
                files[key] = data, name if previous_data is data else _build_file_name(data)
        unsynced = {name: data for data, name in files.values() if name not in synced}
        for name, data in unsynced.items():
            if name in existing:  # left by a failed write
                self._disk.remove(name)
            self._disk.append(name, data)
            self._disk.sync_file(name)
        if unsynced:
            self._disk.sync_directory()
        return files

    def _append_manifest(self, manifest: _Manifest, existing: list[str]) -> str:
        """Return the name of the file that now ends with manifest."""
        file, inline = self._manifest_file, manifest.inline
        if (
            file is not None
            and file.name in existing
            and self._disk.stat_size(file.name) == file.byte_count
            and not file.is_full
        ):
            changed = {key: data for key, data in inline.items() if file.inline.get(key) != data}
            removed = sorted(file.inline.keys() - inline.keys())
            byte_count = self._append_frame(
                file.name, _Manifest(changed, manifest.file_names, removed)
            )
            file = file._replace(byte_count=file.byte_count + byte_count, inline=inline)
        else:
            names = _list_manifest_files(existing)
            number = int(names[-1].removeprefix(_MANIFEST_PREFIX)) + 1 if names else 0
            byte_count = self._append_frame(name := f"{_MANIFEST_PREFIX}{number:09d}", manifest)
            self._disk.sync_directory()
            file = _ManifestFile(name, byte_count, byte_count, inline)
        self._manifest_file = file
        return file.name

    def _append_frame(self, name: str, manifest: _Manifest) -> int:
        """Return the number of bytes that are appended and synced."""
        payload = msgspec.msgpack.encode(manifest)
        self._disk.append(name, _HEADER.pack(len(payload), xxh3_64_intdigest(payload)) + payload)
        self._disk.sync_file(name)
        return _HEADER.size + len(payload)
