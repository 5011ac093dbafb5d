"""Changes every Python process that has this directory on its PYTHONPATH, as two variables say.

Each entry of the directory $BAD_EXTENT_DIRECTORY is named INODE-FIRST-STOP. A read of those bytes
behaves as on Linux: it is short if it begins before them, and otherwise fails with EIO.

$LOWERED_THRESHOLDS has words MODULE:CONSTANT=VALUE, which give a small job the code paths of a
large one.
"""

import errno
import importlib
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


if "BAD_EXTENT_DIRECTORY" in os.environ:
    os.preadv = read_buffers  # type: ignore[assignment]
for assignment in os.environ.get("LOWERED_THRESHOLDS", "").split():
    module_name, name, value = assignment.replace("=", ":").split(":")
    setattr(importlib.import_module(f"orbital_rebalancer.{module_name}"), name, int(value))
