"""The file descriptors that a forked process inherits from its parent and the user's code."""

import fcntl
import gc
import io
import os
import socket
import stat
from collections.abc import Container, Iterable, Iterator
from contextlib import contextmanager, suppress

from orbital_rebalancer.base.file_lock import LOCK_DESCRIPTORS

_DIRECTORY = "/proc/self/fd"

_user_descriptors: dict[int, os.stat_result] = {}
_first_text_sizes: dict[tuple[int, int], int | None] = {}
"""By descriptor and inode, the size before any fork could append. None for a binary file."""


def list_descriptor_numbers() -> set[int]:
    """Return the open descriptors besides the standard streams."""
    return {descriptor for descriptor, _ in _list_descriptors()}


def _list_descriptors() -> Iterator[tuple[int, os.stat_result]]:
    """Yield the open descriptors besides the standard streams."""
    for descriptor in map(int, os.listdir(_DIRECTORY)):
        with suppress(OSError):  # that of the listing is closed again
            if descriptor > 2:
                yield descriptor, os.fstat(descriptor)


def retain_open_descriptors() -> None:
    """Take the open descriptors, besides this package's locks, for those of the user's code.

    That code has then been loaded, and may have opened log files, data files or sockets.
    """
    identify_text_files()
    _user_descriptors.clear()
    _user_descriptors.update(
        item for item in _list_descriptors() if item[0] not in LOCK_DESCRIPTORS
    )


def identify_text_files() -> None:
    """Record which named read-write files are open in text mode. Call this before gc.freeze."""
    candidates = {}
    for descriptor, status in _list_descriptors() if os.path.isdir(_DIRECTORY) else ():
        if stat.S_ISREG(status.st_mode) and status.st_nlink and descriptor not in LOCK_DESCRIPTORS:
            with suppress(OSError):  # Another thread may have closed it.
                if fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_ACCMODE == os.O_RDWR:
                    candidates[descriptor, status.st_ino] = status.st_size
    candidates = {key: size for key, size in candidates.items() if key not in _first_text_sizes}
    text_descriptors = set()
    for value in gc.get_objects() if candidates else ():
        if type(value) is io.TextIOWrapper:
            with suppress(AttributeError, OSError, ValueError):  # closed, or without a descriptor
                text_descriptors.add(value.fileno())
    for key, size in candidates.items():
        _first_text_sizes[key] = size if key[0] in text_descriptors else None


def _is_readable(descriptor: int) -> bool:
    return fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_ACCMODE != os.O_WRONLY


def _is_shareable(descriptor: int, status: os.stat_result) -> bool:
    """Processes that read one pipe or connection would get each other's replies."""
    if stat.S_ISSOCK(status.st_mode):
        with socket.socket(fileno=os.dup(descriptor)) as duplicate:
            return duplicate.type == socket.SOCK_DGRAM
    return not (stat.S_ISFIFO(status.st_mode) and _is_readable(descriptor))


def close_other_descriptors(kept_descriptors: Iterable[int]) -> None:
    """Release every descriptor besides kept_descriptors and the user's shareable ones.

    Unless it is a socket of this package, its number stays occupied by the null device. An
    inherited file object would otherwise write into the next file that this process opens.
    """
    kept, statuses = set(kept_descriptors), list(_list_descriptors())
    null_descriptor = os.open(os.devnull, os.O_WRONLY)
    for descriptor, status in statuses:
        user_status = _user_descriptors.get(descriptor)
        is_users = user_status is not None and os.path.samestat(status, user_status)
        if descriptor in kept or (is_users and _is_shareable(descriptor, status)):
            continue
        if stat.S_ISSOCK(status.st_mode) and not is_users:
            os.close(descriptor)
        else:
            os.dup2(null_descriptor, descriptor, inheritable=False)
    os.close(null_descriptor)


def separate_read_offsets(excluded: Container[int] = ()) -> None:
    """Open each readable file anew, because a fork shares its offset with the parent."""
    with suppress(FileNotFoundError):  # not Linux
        for descriptor, status in list(_list_descriptors()):
            is_file = stat.S_ISREG(status.st_mode) and descriptor not in excluded
            if is_file and _is_readable(descriptor):
                flags = fcntl.fcntl(descriptor, fcntl.F_GETFL) & (os.O_ACCMODE | os.O_APPEND)
                with suppress(OSError):
                    # A text file at its end is a log. Earlier children may have extended it.
                    offset = os.lseek(descriptor, 0, os.SEEK_CUR)
                    first_status = _user_descriptors.get(descriptor, status)
                    text_size = _first_text_sizes.get((descriptor, status.st_ino))
                    end_offset = min(status.st_size, first_status.st_size)
                    if text_size is not None and offset >= min(end_offset, text_size):
                        flags |= os.O_APPEND
                    with open(os.open(f"{_DIRECTORY}/{descriptor}", flags), "rb", 0) as file:
                        file.seek(offset)
                        os.dup2(file.fileno(), descriptor, inheritable=False)


@contextmanager
def advance_log_offsets() -> Iterator[None]:
    """On exit, seek past what the block's forks appended to text files that were at their end."""
    identify_text_files()
    logs = {}
    for (descriptor, inode), text_size in list(_first_text_sizes.items()):
        with suppress(OSError):  # It may have been closed.
            if text_size is not None and (status := os.fstat(descriptor)).st_ino == inode:
                logs[descriptor] = status
    try:
        yield
    finally:
        for descriptor, status in logs.items():
            with suppress(OSError):
                is_same_file = os.path.samestat(os.fstat(descriptor), status)
                if is_same_file and os.lseek(descriptor, 0, os.SEEK_CUR) == status.st_size:
                    os.lseek(descriptor, 0, os.SEEK_END)


@contextmanager
def preserve_working_directory() -> Iterator[None]:
    """Restore the working directory on exit, even if it has been renamed."""
    descriptor = os.open(os.curdir, os.O_PATH)
    try:
        yield
    finally:
        os.fchdir(descriptor)
        os.close(descriptor)
