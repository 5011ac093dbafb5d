"""Makes reads fail in every Python process that has this directory on its PYTHONPATH.

Each entry of the directory $BAD_EXTENT_DIRECTORY is named INODE-FIRST-STOP. A read of those bytes
behaves as on Linux: it is short if it begins before them, and otherwise fails with EIO.
"""

import errno
import os

_preadv = os.preadv


def read_buffers(descriptor: int, buffers: list[memoryview], position: int) -> int:
    (buffer,), inode = buffers, os.fstat(descriptor).st_ino
    for name in os.listdir(os.environ["BAD_EXTENT_DIRECTORY"]):
        bad_inode, first, stop = map(int, name.split("-"))
        if bad_inode == inode and position < stop:
            if first <= position:
                raise OSError(errno.EIO, os.strerror(errno.EIO))
            buffer = buffer[: first - position]
    return _preadv(descriptor, [buffer], position)


os.preadv = read_buffers  # type: ignore[assignment]
