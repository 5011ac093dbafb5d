"""A satellite's parcels, replica and server state: named parts that are replaced together.

A manifest is an XXH3-64 digest and a MessagePack map from each part's name to its bytes, or to the
name of the file that holds them. The intact manifest with the highest number is current.
"""

import contextlib

import msgspec
from xxhash import xxh3_64_digest, xxh3_128_hexdigest

from orbital_rebalancer.records.store import PART_PREFIX
from orbital_rebalancer.storage.disk import Disk

MAX_INLINE_BYTES = 2**17
_MANIFEST_PREFIX = f"{PART_PREFIX}manifest-"
_MANIFEST_DECODER = msgspec.msgpack.Decoder(tuple[dict[str, bytes], dict[str, str]])


def _build_file_name(data: bytes) -> str:
    return f"{PART_PREFIX}{xxh3_128_hexdigest(data)}"


class PartStore:
    """Everything in it can be sent or computed again, so damaged contents count as empty."""

    def __init__(self, disk: Disk) -> None:
        self._disk = disk
        self._files: dict[str, tuple[bytes, str]] = {}
        """By part, the bytes and the name of each synced file."""

    def load_parts(self) -> dict[str, bytes]:
        self._files = {}
        with contextlib.suppress(OSError):
            for name in reversed(self._list_manifests(self._disk.list_files())):
                data = self._disk.read_file(name)
                if data[:8] == xxh3_64_digest(data[8:]):
                    return self._read_parts(*_MANIFEST_DECODER.decode(data[8:]))
        return {}

    def _read_parts(self, parts: dict[str, bytes], names: dict[str, str]) -> dict[str, bytes]:
        files = {key: (self._disk.read_file(name), name) for key, name in names.items()}
        if any(_build_file_name(data) != name for data, name in files.values()):
            return {}
        self._files = files
        return parts | {key: data for key, (data, _) in files.items()}

    @staticmethod
    def _list_manifests(names: list[str]) -> list[str]:
        return sorted(name for name in names if name.startswith(_MANIFEST_PREFIX))

    def save_parts(self, parts: dict[str, bytes]) -> bool:
        """Return whether parts are durable. The earlier ones are deleted only after that."""
        disk, files = self._disk, {}
        try:
            existing = [name for name in disk.list_files() if name.startswith(PART_PREFIX)]
            synced = {name for _, name in self._files.values()} & set(existing)
            for key, data in parts.items():
                if len(data) > MAX_INLINE_BYTES:
                    previous_data, name = self._files.get(key, (b"", ""))
                    name = name if previous_data is data else _build_file_name(data)
                    if name not in synced:
                        self._write_file(name, data, name in existing)
                        synced.add(name)
                    files[key] = data, name
            names = {key: name for key, (_, name) in files.items()}
            inline = {key: data for key, data in parts.items() if key not in files}
            payload, manifests = (
                msgspec.msgpack.encode((inline, names)),
                self._list_manifests(existing),
            )
            number = int(manifests[-1].removeprefix(_MANIFEST_PREFIX)) + 1 if manifests else 0
            self._write_file(f"{_MANIFEST_PREFIX}{number:09d}", xxh3_64_digest(payload) + payload)
            disk.sync_directory()
        except OSError:
            return False
        self._files = files
        with contextlib.suppress(OSError):
            for name in sorted(set(existing) - set(names.values())):
                disk.remove(name)
        return True

    def _write_file(self, name: str, data: bytes, is_present: bool = False) -> None:
        if is_present:  # left by a failed write
            self._disk.remove(name)
        self._disk.append(name, data)
        self._disk.sync_file(name)
