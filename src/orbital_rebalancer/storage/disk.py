"""A flat directory of append-only files. The simulator substitutes an in-memory one."""

import errno
import os
from pathlib import Path
from typing import Protocol

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.files import sync_path


class Disk(Protocol):
    """Every method may raise OSError. Only what was synced survives a power loss."""

    def open_directory(self) -> None:
        """Take the present files as the starting point. Call this first."""

    def is_replaced(self) -> bool:
        """Whether a restart would not find the files as this object has left them."""

    def list_files(self) -> list[str]:
        """Return the file names."""

    def read_file(self, name: str) -> bytes:
        """Return a whole file."""

    def read_into(self, name: str, position: int, buffer: memoryview) -> int:
        """Fill buffer from position on, and return the number of bytes read."""

    def append(self, name: str, data: bytes | memoryview) -> None:
        """Append data, creating the file if needed. A failure may leave a prefix of data."""

    def truncate(self, name: str, size: int) -> None:
        """Shorten a file."""

    def remove(self, name: str) -> None:
        """Delete a file."""

    def sync_file(self, name: str) -> None:
        """Make a file's contents durable."""

    def sync_directory(self) -> None:
        """Make the file names durable."""


class DirectoryDisk:
    """The Disk of a real directory."""

    MAX_OPEN_FILE_COUNT = 64

    def __init__(self, directory: Path) -> None:
        self._path = directory
        self._directory = -1
        self._descriptors: dict[tuple[str, int], int] = {}
        self._files: dict[str, tuple[int, int]] = {}
        """Per name, the inode and the size that the file must have."""
        self.is_full = False
        """Set by a full_disk fault."""

    def open_directory(self) -> None:
        self.close()
        if not self._path.exists():
            self._path.mkdir(parents=True, exist_ok=True)
            for ancestor in self._path.parents[:2]:
                sync_path(ancestor)
        self._directory = os.open(self._path, os.O_RDONLY | os.O_DIRECTORY)
        self._files = {name: self._identify_file(name) for name in self.list_files()}

    def is_replaced(self) -> bool:
        try:
            return not os.path.samestat(os.stat(self._path), os.fstat(self._directory)) or any(
                self._identify_file(name) != expected for name, expected in self._files.items()
            )
        except OSError:
            return True

    def _identify_file(self, name: str) -> tuple[int, int]:
        status = os.stat(name, dir_fd=self._directory, follow_symlinks=False)
        return status.st_ino, status.st_size

    def _open_descriptor(self, name: str, flags: int) -> int:
        if (name, flags) not in self._descriptors:
            if len(self._descriptors) >= self.MAX_OPEN_FILE_COUNT:
                os.close(self._descriptors.pop(next(iter(self._descriptors))))
            self._descriptors[name, flags] = os.open(name, flags, 0o644, dir_fd=self._directory)
            if name not in self._files:
                self._files[name] = (os.fstat(self._descriptors[name, flags]).st_ino, 0)
        return self._descriptors[name, flags]

    def _open_for_append(self, name: str) -> int:
        return self._open_descriptor(name, os.O_WRONLY | os.O_CREAT | os.O_APPEND)

    def list_files(self) -> list[str]:
        return os.listdir(self._directory)

    def read_file(self, name: str) -> bytes:
        buffer = memoryview(bytearray(os.fstat(self._open_descriptor(name, os.O_RDONLY)).st_size))
        return bytes(buffer[: self.read_into(name, 0, buffer)])

    def read_into(self, name: str, position: int, buffer: memoryview) -> int:
        descriptor, buffer = self._open_descriptor(name, os.O_RDONLY), buffer.cast("B")
        total = 0  # One system call transfers less than 2 GiB.
        while total < len(buffer) and (
            count := os.preadv(descriptor, [buffer[total:]], position + total)
        ):
            total += count
        return total

    def append(self, name: str, data: bytes | memoryview) -> None:
        if self.is_full:
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC), name)
        try:
            self._append_all(name, data)
        except OSError as error:
            # The run's own disk is no part of the mission: refusing tiles would change the result.
            is_shared = os.fstat(self._directory).st_dev == self._path.parents[1].stat().st_dev
            if error.errno in (errno.ENOSPC, errno.EDQUOT) and is_shared:
                raise InputError(
                    f"{self._path / name}: {error.strerror}. Free some space, then resume the run."
                ) from error
            raise

    def _append_all(self, name: str, data: bytes | memoryview) -> None:
        descriptor, remaining = self._open_for_append(name), memoryview(data).cast("B")
        while remaining:  # After a short write, the next one raises the cause.
            byte_count = os.write(descriptor, remaining)
            inode, size = self._files[name]
            self._files[name] = (inode, size + byte_count)
            remaining = remaining[byte_count:]

    def truncate(self, name: str, size: int) -> None:
        if self.is_replaced():  # setting the size would hide a copy that overwrote the file
            raise OSError(errno.ESTALE, os.strerror(errno.ESTALE), name)
        os.ftruncate(self._open_for_append(name), size)
        self._files[name] = (self._files[name][0], size)

    def remove(self, name: str) -> None:
        for key in [key for key in self._descriptors if key[0] == name]:
            os.close(self._descriptors.pop(key))
        os.unlink(name, dir_fd=self._directory)
        self._files.pop(name, None)

    def sync_file(self, name: str) -> None:
        os.fdatasync(self._open_for_append(name))

    def sync_directory(self) -> None:
        os.fsync(self._directory)

    def close(self) -> None:
        """Close every descriptor."""
        while self._descriptors:
            os.close(self._descriptors.popitem()[1])
        if self._directory >= 0:
            os.close(self._directory)
        self._directory = -1
