"""The file descriptors that a forked process inherits from its parent and the user's code."""

import fcntl
import os
import stat
from collections.abc import Iterable, Iterator
from contextlib import suppress
from pathlib import Path

_DIRECTORY = "/proc/self/fd"

_retained: dict[int, os.stat_result] = {}


def _list_descriptors() -> Iterator[tuple[int, os.stat_result]]:
    """Yield the open descriptors besides the standard streams."""
    for descriptor in map(int, os.listdir(_DIRECTORY)):
        with suppress(OSError):  # that of the listing is closed again
            if descriptor > 2:
                yield descriptor, os.fstat(descriptor)


def retain_open_descriptors() -> None:
    """Exempt the open descriptors from close_other_descriptors, unless they hold a file lock.

    The user's code has then been loaded, and may have opened log files, data files or sockets.
    """
    _retained.clear()
    for descriptor, status in list(_list_descriptors()):
        if "\nlock:" not in Path(f"{_DIRECTORY}info/{descriptor}").read_text():
            _retained[descriptor] = status


def close_other_descriptors(kept_descriptors: Iterable[int]) -> None:
    """Release every descriptor that is neither retained nor in kept_descriptors.

    The number of a file stays occupied by the null device. An inherited file object would otherwise
    write into the next file that this process opens.
    """
    kept, statuses = set(kept_descriptors), list(_list_descriptors())
    null_descriptor = os.open(os.devnull, os.O_WRONLY)
    for descriptor, status in statuses:
        is_retained = descriptor in _retained and os.path.samestat(status, _retained[descriptor])
        if is_retained or descriptor in kept:
            continue
        if stat.S_ISSOCK(status.st_mode):
            os.close(descriptor)
        else:
            os.dup2(null_descriptor, descriptor, inheritable=False)
    os.close(null_descriptor)


def separate_read_offsets() -> None:
    """Open each read-only file anew, because a fork shares its offset with the parent."""
    with suppress(FileNotFoundError):  # not Linux
        for descriptor, status in list(_list_descriptors()):
            access_mode = fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_ACCMODE
            if stat.S_ISREG(status.st_mode) and access_mode == os.O_RDONLY:
                with suppress(OSError), open(f"{_DIRECTORY}/{descriptor}", "rb", 0) as file:
                    file.seek(os.lseek(descriptor, 0, os.SEEK_CUR))
                    os.dup2(file.fileno(), descriptor, inheritable=False)
