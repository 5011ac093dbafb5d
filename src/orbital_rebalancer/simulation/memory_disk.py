"""An in-memory disk that loses unsynced writes, tears them, and fails."""

import errno
from collections.abc import Callable
from dataclasses import dataclass, field
from random import Random


@dataclass
class MemoryFile:
    """Appends after the last sync are in data but not in synced."""

    data: bytearray = field(default_factory=bytearray)
    synced: bytes = b""
    unwritten: list[range] = field(default_factory=list)
    """Offsets of failed syncs. As on Linux, they stay readable, and no later sync writes them."""


class MemoryDisk:
    """Implements Disk.

    on_operation runs before and after each change, and may crash the node. draw_fault returns
    whether this call fails with "short_write", "sync_error", "read_error" or "bit_rot".
    """

    def __init__(
        self,
        rng: Random,
        on_operation: Callable[[], None] = lambda: None,
        draw_fault: Callable[[str], bool] = lambda kind: False,
    ) -> None:
        self._rng = rng
        self._on_operation = on_operation
        self._files: dict[str, MemoryFile] = {}
        self._synced_names: dict[str, MemoryFile] = {}
        self._draw_fault = draw_fault
        self._is_replaced = False

    def open_directory(self) -> None:
        self._is_replaced = False

    def is_replaced(self) -> bool:
        return self._is_replaced

    def _get_file(self, name: str) -> MemoryFile:
        if name not in self._files:
            raise FileNotFoundError(name)
        return self._files[name]

    def list_files(self) -> list[str]:
        return list(self._files)

    def read_file(self, name: str) -> bytes:
        return bytes(self._get_file(name).data)

    def read_into(self, name: str, position: int, buffer: memoryview) -> int:
        file = self._get_file(name)
        if self._draw_fault("read_error"):
            raise OSError(errno.EIO, "simulated read error", name)
        stop = min(position + len(buffer), len(file.synced))
        if position < stop and self._draw_fault("bit_rot"):
            file.data[self._rng.randrange(position, stop)] ^= 1 << self._rng.randrange(8)
            file.synced = bytes(file.data[: len(file.synced)])
        data = file.data[position : position + len(buffer)]
        buffer[: len(data)] = data
        return len(data)

    def append(self, name: str, data: bytes | memoryview) -> None:
        self._on_operation()
        file = self._files.setdefault(name, MemoryFile())
        if self._draw_fault("short_write"):
            file.data += data[: self._rng.randrange(len(data))]
            raise OSError(errno.ENOSPC, "simulated full disk", name)
        file.data += data
        self._on_operation()

    def truncate(self, name: str, size: int) -> None:
        file = self._get_file(name)
        del file.data[size:]
        file.unwritten = [range(extent.start, min(extent.stop, size)) for extent in file.unwritten]
        self._on_operation()

    def remove(self, name: str) -> None:
        self._on_operation()
        del self._files[name]

    def sync_file(self, name: str) -> None:
        file = self._files.setdefault(name, MemoryFile())
        if self._draw_fault("sync_error"):
            file.unwritten.append(range(len(file.synced), len(file.data)))
            raise OSError(errno.EIO, "simulated sync error", name)
        written = file.data.copy() if file.unwritten else file.data
        for offsets in file.unwritten:
            written[offsets.start : offsets.stop] = bytes(len(offsets))
        file.synced = bytes(written)
        self._on_operation()

    def sync_directory(self) -> None:
        if self._draw_fault("sync_error"):
            raise OSError(errno.EIO, "simulated sync error")
        self._synced_names = dict(self._files)
        self._on_operation()

    def lose_power(self) -> None:
        """Keep each unsynced name change or not, and a possibly torn prefix of unsynced data."""
        rng, survivors = self._rng, {}
        for name in sorted(self._files.keys() | self._synced_names.keys()):
            file = rng.choice([self._files.get(name), self._synced_names.get(name)])
            if file is None:
                continue
            tail = file.data[len(file.synced) :] if file.data.startswith(file.synced) else b""
            kept = bytes(tail[: rng.choice([0, len(tail), rng.randint(0, len(tail))])])
            if kept and rng.random() < 0.3:
                kept = kept[: rng.randrange(len(kept))].ljust(len(kept), b"\0")
            survivors[name] = file.synced + kept
        self.replace_files(survivors)

    def copy_files(self) -> dict[str, bytes]:
        """Return the present contents."""
        return {name: bytes(file.data) for name, file in self._files.items()}

    def replace_files(self, contents: dict[str, bytes]) -> None:
        """Make contents the durable state of the disk."""
        self._is_replaced = True
        self._files = {name: MemoryFile(bytearray(data), data) for name, data in contents.items()}
        self._synced_names = dict(self._files)

    def corrupt_files(self) -> None:
        """Invert one byte of each file."""
        contents = {name: bytearray(data) for name, data in self.copy_files().items()}
        for data in filter(None, contents.values()):
            data[self._rng.randrange(len(data))] ^= 0xFF
        self.replace_files({name: bytes(data) for name, data in contents.items()})
