"""A satellite's parcels, replica and server state: named parts that are replaced together.

A manifest maps each part's name to its bytes, or to the name of the file that holds them. Manifests
are appended to a numbered file, each after its length and XXH3-64. The last intact one is current.
"""

import contextlib
import struct
from collections.abc import Callable

import msgspec
from xxhash import xxh3_64_intdigest, xxh3_128_hexdigest

from orbital_rebalancer.records.store import PART_PREFIX
from orbital_rebalancer.storage.disk import Disk

MAX_INLINE_BYTES = 2**17
MAX_MANIFEST_FILE_BYTES = 2**20
_MANIFEST_PREFIX = f"{PART_PREFIX}manifests-"
_HEADER = struct.Struct("<QQ")
_MANIFEST_DECODER = msgspec.msgpack.Decoder(tuple[dict[str, bytes], dict[str, str]])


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


def _find_last_manifest(data: bytes) -> tuple[bytes | None, bool]:
    """Also return whether a corrupt frame follows it. An interrupted append leaves none."""
    manifest, position = None, _HEADER.size
    while position <= len(data):
        byte_count, digest = _HEADER.unpack_from(data, position - _HEADER.size)
        payload = data[position : position + byte_count]
        if xxh3_64_intdigest(payload) != digest:
            return manifest, len(payload) == byte_count or not _is_truncated(payload)
        manifest, position = payload, position + byte_count + _HEADER.size
    return manifest, False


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
        self._manifest_file: tuple[str, int] | None = None
        """The name and size of the file to append to. None if its end may be torn."""

    def load_parts(self) -> dict[str, bytes]:
        self._files, self._manifest_file = {}, None
        with contextlib.suppress(OSError):
            for name in reversed(_list_manifest_files(self._disk.list_files())):
                manifest, is_corrupt = _find_last_manifest(self._disk.read_file(name))
                if is_corrupt:
                    self._record_damage(name)
                if manifest:
                    return self._read_parts(*_MANIFEST_DECODER.decode(manifest))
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
            manifest_name = self._append_manifest(msgspec.msgpack.encode((inline, names)), existing)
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

    def _append_manifest(self, manifest: bytes, existing: list[str]) -> str:
        """Return the name of the file that now ends with manifest."""
        name, byte_count = self._manifest_file or ("", 0)
        if name not in existing or byte_count > MAX_MANIFEST_FILE_BYTES:
            names = _list_manifest_files(existing)
            number = int(names[-1].removeprefix(_MANIFEST_PREFIX)) + 1 if names else 0
            name, byte_count = f"{_MANIFEST_PREFIX}{number:09d}", 0
        frame = _HEADER.pack(len(manifest), xxh3_64_intdigest(manifest)) + manifest
        self._disk.append(name, frame)
        self._disk.sync_file(name)
        if byte_count == 0:
            self._disk.sync_directory()
        self._manifest_file = name, byte_count + len(frame)
        return name
