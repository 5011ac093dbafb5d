"""An in-memory disk that loses unsynced writes, tears them, and fails."""

import errno
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from pathlib import Path
from random import Random
from tempfile import TemporaryDirectory

from orbital_rebalancer.base.sectors import SECTOR_BYTES
from orbital_rebalancer.records.store import list_segments
from orbital_rebalancer.runtime.faults.disk_faults import corrupt_directory


@dataclass
class MemoryFile:
    """Appends after the last sync are in data but not in synced."""

    data: bytearray = field(default_factory=bytearray)
    synced: bytes = b""
    unwritten: list[range] = field(default_factory=list)
    """Offsets of failed syncs. As on Linux, they stay readable, and no later sync writes them."""
    bad_sectors: set[int] = field(default_factory=set)
    """Indices of the sectors that can be neither read nor appended to."""


class MemoryDisk:
    """Implements Disk.

    on_operation runs before and after each change, and may crash the node. draw_fault returns
    whether this call fails with "short_write", "sync_error", "read_error" or "bit_rot".
    on_read_failure runs when a read meets a bad sector or an outage, and on_removal before the
    removal of a file.
    """

    def __init__(
        self,
        rng: Random,
        on_operation: Callable[[], None] = lambda: None,
        draw_fault: Callable[[str], bool] = lambda kind: False,
        on_read_failure: Callable[[], None] = lambda: None,
        on_removal: Callable[[str], None] = lambda name: None,
    ) -> None:
        self._on_read_failure = on_read_failure
        self._on_removal = on_removal
        self.has_read_outage = False
        """While this is set, every read fails."""
        self._rng = rng
        self._on_operation = on_operation
        self._files: dict[str, MemoryFile] = {}
        self._synced_names: dict[str, MemoryFile] = {}
        self._draw_fault = draw_fault
        self._is_replaced = False

    def open_directory(self) -> None:
        self._is_replaced = False

    def is_replaced(self, names: Iterable[str] = ()) -> bool:
        return self._is_replaced

    def _get_file(self, name: str) -> MemoryFile:
        if name not in self._files:
            raise FileNotFoundError(name)
        return self._files[name]

    def list_files(self) -> list[str]:
        return list(self._files)

    def list_segments(self) -> set[int]:
        return set(list_segments(self.list_files()))

    def get_size(self, name: str) -> int:
        return len(self._get_file(name).data)

    stat_size = get_size

    def _require_readable(self, name: str, first: int, stop: int) -> None:
        sectors = range(first // SECTOR_BYTES, -(-stop // SECTOR_BYTES))
        if self.has_read_outage or any(map(sectors.__contains__, self._files[name].bad_sectors)):
            self._on_read_failure()
            raise OSError(errno.EIO, "simulated unreadable sector", name)

    def read_file(self, name: str) -> bytes:
        self._require_readable(name, 0, self.get_size(name))
        return bytes(self._get_file(name).data)

    def read_into(self, name: str, position: int, buffer: memoryview) -> int:
        file = self._get_file(name)
        self._require_readable(name, position, position + len(buffer))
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
        if len(file.data) // SECTOR_BYTES in file.bad_sectors:
            raise OSError(errno.EIO, "simulated unwritable sector", name)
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

    def rewrite_file(self, name: str) -> None:
        self._on_operation()
        self._require_readable(name, 0, self.get_size(name))
        self._get_file(name).unwritten = []

    def remove(self, name: str) -> None:
        self._on_operation()
        self._on_removal(name)
        del self._files[name]

    def rename(self, name: str, new_name: str) -> None:
        self._on_operation()
        if self._is_replaced:
            raise OSError(errno.ESTALE, "simulated replaced directory", new_name)
        self._files[new_name] = self._files.pop(name)
        self._on_operation()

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
        rng, survivors, bad_sectors = self._rng, {}, {}
        for name in sorted(self._files.keys() | self._synced_names.keys()):
            file = rng.choice([self._files.get(name), self._synced_names.get(name)])
            if file is None:
                continue
            tail = file.data[len(file.synced) :] if file.data.startswith(file.synced) else b""
            kept = bytes(tail[: rng.choice([0, len(tail), rng.randint(0, len(tail))])])
            if kept and rng.random() < 0.3:
                kept = kept[: rng.randrange(len(kept))].ljust(len(kept), b"\0")
            survivors[name], bad_sectors[name] = file.synced + kept, file.bad_sectors
        self.replace_files(survivors)
        for name, file in self._files.items():
            file.bad_sectors = bad_sectors[name]

    def get_synced_bytes(self, name: str) -> bytes:
        """Return the present contents of a file, as far as it has been synced."""
        file = self._get_file(name)
        return bytes(file.data[: len(file.synced)])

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

    def corrupt_records(self, record_byte_count: int, fault_id: str) -> None:
        """Apply the damage of a host's corrupt_disk, which a restart does not change."""
        with TemporaryDirectory() as name:
            directory = Path(name)
            for file_name, data in self.copy_files().items():
                (directory / file_name).write_bytes(data)
            corrupt_directory(directory, record_byte_count, fault_id, has_references=True)
            self.replace_files({path.name: path.read_bytes() for path in directory.iterdir()})

    def add_bad_sector(self, name: str, position: int) -> None:
        """Make the sector that holds position fail for as long as the file exists."""
        self._files[name].bad_sectors.add(position // SECTOR_BYTES)

    def cut_file(self, name: str, size: int) -> None:
        """Durably shorten a file without the store's knowledge."""
        file, self._is_replaced = self._files[name], True
        del file.data[size:]
        file.synced = file.synced[:size]
        file.unwritten = [range(extent.start, min(extent.stop, size)) for extent in file.unwritten]

    def flip_bit(self, name: str, position: int) -> None:
        """Durably change a byte without the store's knowledge."""
        file = self._files[name]
        file.data[position] ^= 1
        file.synced = bytes(file.data[: len(file.synced)])
