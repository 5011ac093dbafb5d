"""A flat directory of append-only files. The simulator substitutes an in-memory one."""

import contextlib
import errno
import os
from collections.abc import Callable, Iterable, Iterator, Set
from pathlib import Path
from typing import Protocol

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.files import sync_path
from orbital_rebalancer.base.sectors import read_descriptor
from orbital_rebalancer.records.store import is_store_file, list_segments


class Disk(Protocol):
    """Every method may raise OSError. Only what was synced survives a power loss."""

    def open_directory(self) -> None:
        """Take the present files as the starting point. Call this first."""

    def is_replaced(self, names: Iterable[str] = ()) -> bool:
        """Whether a restart would not find the files as this object has left them.

        A segment that has changed in place may be found only by a later call, unless it is among
        names, or has been read or written since the last call.
        """

    def list_files(self) -> list[str]:
        """Return the names of the store's own files."""

    def list_segments(self) -> Set[int]:
        """Return the numbers of the segment files. A later call may change the result in place."""

    def get_size(self, name: str) -> int:
        """Return a file's size in bytes."""

    def stat_size(self, name: str) -> int:
        """Like get_size, for the file that has this name now. No file is opened."""

    def read_file(self, name: str) -> bytes:
        """Return a whole file."""

    def read_into(self, name: str, position: int, buffer: memoryview) -> int:
        """Fill buffer from position on, and return the number of bytes read."""

    def append(self, name: str, data: bytes | memoryview) -> None:
        """Append data, creating the file if needed. A failure may leave a prefix of data."""

    def truncate(self, name: str, size: int) -> None:
        """Shorten a file."""

    def rewrite_file(self, name: str) -> None:
        """Write a file's bytes again in place. No later sync covers those of a failed one."""

    def remove(self, name: str) -> None:
        """Delete a file."""

    def rename(self, name: str, new_name: str) -> None:
        """Atomically replace the file new_name, if there is one."""

    def sync_file(self, name: str) -> None:
        """Make a file's contents durable."""

    def sync_directory(self) -> None:
        """Make the file names durable."""


class _ErrorReporter:
    """A context manager. A generator would cost several times as much as a cached read."""

    __slots__ = ("_name", "_report_error")

    def __init__(self, report_error: Callable[[str, OSError], None], name: str) -> None:
        self._report_error, self._name = report_error, name

    def __enter__(self) -> None:
        pass

    def __exit__(self, _: object, error: BaseException | None, traceback: object) -> None:
        """An absent file is the result of a replaced directory, which the store reports."""
        if isinstance(error, OSError) and not isinstance(error, FileNotFoundError):
            self._report_error(self._name, error)


class DirectoryDisk:
    """The Disk of a real directory. report_error receives each error of the file system.

    A store gains segments in each epoch, so the directory is listed, and all of its files are
    compared, only periodically and after another program has created, removed or renamed a file.
    """

    SCANNED_FILES_PER_CHECK = 16
    """The mean share of the periodic scan in a call of is_replaced."""
    MAX_OPEN_FILE_COUNT = 64
    REWRITE_BLOCK_BYTES = 2**18

    def __init__(
        self,
        directory: Path,
        report_error: Callable[[str, OSError], None] = lambda name, error: None,
    ) -> None:
        self._path = directory
        self._report_error = report_error
        self._directory = -1
        self._descriptors: dict[tuple[str, int], int] = {}
        self._files: dict[str, tuple[int, int]] = {}
        """Per name, the inode and the size that the file must have."""
        self._watched_names: set[str] = set()
        """The segments that were used since the last is_replaced, and all other files."""
        self._listed_names: set[str] | None = None
        self._listed_segments: set[int] = set()
        """The segments in _listed_names, unless that is None."""
        self._directory_times_ns: tuple[int, int] | None = None
        """The directory's mtime and ctime after this object's last change of it."""
        self._checks_until_scan = 0
        self.is_full = False
        """Set by a full_disk fault."""

    def open_directory(self) -> None:
        self.close()
        if not self._path.exists():
            self._path.mkdir(parents=True, exist_ok=True)
            for ancestor in self._path.parents[:2]:
                sync_path(ancestor)
        self._directory = os.open(self._path, os.O_RDONLY | os.O_DIRECTORY)
        self._directory_times_ns = None
        self._files = {name: self._identify_file(name) for name in self.list_files()}
        self._watched_names = set(self._files)

    def is_replaced(self, names: Iterable[str] = ()) -> bool:
        try:
            if not os.path.samestat(os.stat(self._path), status := os.fstat(self._directory)):
                return True
            self._detect_foreign_changes(status)
            checked = self._watched_names.union(names) if self._checks_until_scan else self._files
            if any(
                name in self._files and self._identify_file(name) != self._files[name]
                for name in checked
            ):
                return True
        except OSError:
            return True
        if self._checks_until_scan:
            self._checks_until_scan -= 1
        else:  # This finds a change that coincided with one of this object's.
            self._checks_until_scan = len(self._files) // self.SCANNED_FILES_PER_CHECK
            self._listed_names = None
        self._watched_names = {
            name
            for name in self._watched_names
            if name in self._files and not list_segments([name])
        }
        return False

    def _detect_foreign_changes(self, status: os.stat_result) -> None:
        """status is the directory's."""
        if (status.st_mtime_ns, status.st_ctime_ns) != self._directory_times_ns:
            self._listed_names, self._checks_until_scan = None, 0
            self._record_directory_times()

    def _record_directory_times(self) -> None:
        """Set the mtime back first, or a change in the same tick of the clock would not show."""
        self._directory_times_ns = None
        with contextlib.suppress(OSError):  # Every check then scans the directory.
            status = os.fstat(self._directory)
            os.utime(self._directory, ns=(status.st_atime_ns, status.st_mtime_ns - 1))
            status = os.fstat(self._directory)
            self._directory_times_ns = status.st_mtime_ns, status.st_ctime_ns

    @contextlib.contextmanager
    def _change_directory(self, added_name: str = "", removed_name: str = "") -> Iterator[None]:
        """Enclose a change of this object's. A failed one counts as another program's."""
        self._detect_foreign_changes(os.fstat(self._directory))
        yield
        self._record_directory_times()
        if self._listed_names is not None:
            self._listed_names.discard(removed_name)
            self._listed_names.update(filter(is_store_file, [added_name]))
            self._listed_segments.difference_update(list_segments([removed_name]))
            self._listed_segments.update(list_segments([added_name]))

    def _report_errors(self, name: str) -> "_ErrorReporter":
        return _ErrorReporter(self._report_error, name)

    def _require_unchanged(self, name: str) -> None:
        """Setting the size or the inode of name would hide a copy that overwrote the file."""
        if self.is_replaced([name]):
            raise OSError(errno.ESTALE, os.strerror(errno.ESTALE), name)

    def _close_file(self, name: str) -> None:
        for key in [key for key in self._descriptors if key[0] == name]:
            os.close(self._descriptors.pop(key))

    def _identify_file(self, name: str) -> tuple[int, int]:
        status = os.stat(name, dir_fd=self._directory, follow_symlinks=False)
        return status.st_ino, status.st_size

    def _open_descriptor(self, name: str, flags: int) -> int:
        self._watched_names.add(name)
        if (name, flags) not in self._descriptors:
            if len(self._descriptors) >= self.MAX_OPEN_FILE_COUNT:
                os.close(self._descriptors.pop(next(iter(self._descriptors))))
            is_new = flags & os.O_CREAT and name not in self._files
            with self._change_directory(added_name=name) if is_new else contextlib.nullcontext():
                self._descriptors[name, flags] = os.open(name, flags, 0o644, dir_fd=self._directory)
            if name not in self._files:
                status = os.fstat(self._descriptors[name, flags])
                self._files[name] = (status.st_ino, 0 if flags & os.O_CREAT else status.st_size)
        return self._descriptors[name, flags]

    def _open_for_append(self, name: str) -> int:
        return self._open_descriptor(name, os.O_WRONLY | os.O_CREAT | os.O_APPEND)

    def _update_listing(self) -> set[str]:
        with self._report_errors(""):
            self._detect_foreign_changes(os.fstat(self._directory))
            if self._listed_names is None:
                self._listed_names = set(filter(is_store_file, os.listdir(self._directory)))
                self._listed_segments = set(list_segments(self._listed_names))
            return self._listed_names

    def list_files(self) -> list[str]:
        return list(self._update_listing())

    def list_segments(self) -> Set[int]:
        self._update_listing()
        return self._listed_segments

    def get_size(self, name: str) -> int:
        with self._report_errors(name):
            return os.fstat(self._open_descriptor(name, os.O_RDONLY)).st_size

    def stat_size(self, name: str) -> int:
        with self._report_errors(name):
            return self._identify_file(name)[1]

    def read_file(self, name: str) -> bytes:
        buffer = memoryview(bytearray(self.get_size(name)))
        return bytes(buffer[: self.read_into(name, 0, buffer)])

    def read_into(self, name: str, position: int, buffer: memoryview) -> int:
        with self._report_errors(name):
            return read_descriptor(self._open_descriptor(name, os.O_RDONLY), position, buffer)

    def append(self, name: str, data: bytes | memoryview) -> None:
        if self.is_full:
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC), name)
        with self._report_errors(name):
            try:
                self._append_all(name, data)
            except OSError as error:
                if error.errno in (errno.ENOSPC, errno.EDQUOT):
                    self._require_own_device(name, error)
                raise

    def _require_own_device(self, name: str, error: OSError) -> None:
        """The run's own disk is no part of the mission: refusing tiles would change the result."""
        if os.fstat(self._directory).st_dev == self._path.parents[1].stat().st_dev:
            raise InputError(
                f"{self._path / name}: {error.strerror}. Free some space, then resume the run."
            ) from error

    def _append_all(self, name: str, data: bytes | memoryview) -> None:
        descriptor, remaining = self._open_for_append(name), memoryview(data).cast("B")
        while remaining:  # After a short write, the next one raises the cause.
            byte_count = os.write(descriptor, remaining)
            inode, size = self._files[name]
            self._files[name] = (inode, size + byte_count)
            remaining = remaining[byte_count:]

    def truncate(self, name: str, size: int) -> None:
        self._require_unchanged(name)
        with self._report_errors(name):
            os.ftruncate(self._open_for_append(name), size)
        self._files[name] = (self._files[name][0], size)

    def rewrite_file(self, name: str) -> None:
        self._require_unchanged(name)
        with self._report_errors(name):
            descriptor, position = self._open_descriptor(name, os.O_RDWR), 0
            while data := os.pread(descriptor, self.REWRITE_BLOCK_BYTES, position):
                position += os.pwrite(descriptor, data, position)

    def remove(self, name: str) -> None:
        self._close_file(name)
        with self._report_errors(name), self._change_directory(removed_name=name):
            os.unlink(name, dir_fd=self._directory)
        self._files.pop(name, None)

    def rename(self, name: str, new_name: str) -> None:
        self._require_unchanged(new_name)
        self._close_file(name)
        self._close_file(new_name)
        with self._report_errors(new_name), self._change_directory(new_name, name):
            os.rename(name, new_name, src_dir_fd=self._directory, dst_dir_fd=self._directory)
        self._files[new_name] = self._files.pop(name)
        self._watched_names.add(new_name)

    def sync_file(self, name: str) -> None:
        with self._report_errors(name):
            os.fdatasync(self._open_for_append(name))

    def sync_directory(self) -> None:
        with self._report_errors(""):
            os.fsync(self._directory)

    def close(self) -> None:
        """Close every descriptor."""
        while self._descriptors:
            os.close(self._descriptors.popitem()[1])
        if self._directory >= 0:
            os.close(self._directory)
        self._directory = -1
