"""Advisory file locks, which the kernel releases when their holders end."""

import errno
import fcntl
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

LOCK_DESCRIPTORS: set[int] = set()
"""Those through which lock_file holds a lock now."""
UNSUPPORTED_LOCK_ERRNOS = (errno.ENOSYS, errno.ENOLCK, errno.EOPNOTSUPP)
"""From Lustre without the mount option flock, NFS without a lock daemon, and FUSE or SMB."""


def acquire_lock(descriptor: int, operation: int, path: Path) -> None:
    """Call flock. If the file system has no locks, the OSError names path and the remedy."""
    try:
        fcntl.flock(descriptor, operation)
    except OSError as error:
        if error.errno not in UNSUPPORTED_LOCK_ERRNOS:
            raise
        reason = (
            f"the file system does not support file locks ({error.strerror}). Use a directory on "
            "a local disk, or mount the file system with locks (Lustre: `-o flock`)"
        )
        raise OSError(error.errno, reason, str(path)) from error


@contextmanager
def lock_file(path: Path, is_blocking: bool = True) -> Iterator[None]:
    """Create path and lock it exclusively. Unless is_blocking, raise BlockingIOError if taken."""
    path.parent.mkdir(parents=True, exist_ok=True)
    with path.open("ab") as file:
        acquire_lock(file.fileno(), fcntl.LOCK_EX | (0 if is_blocking else fcntl.LOCK_NB), path)
        LOCK_DESCRIPTORS.add(file.fileno())
        try:
            yield
        finally:
            LOCK_DESCRIPTORS.discard(file.fileno())
            fcntl.flock(file, fcntl.LOCK_UN)  # a forked child may still have the descriptor


@contextmanager
def share_lock(path: Path) -> Iterator[bool]:
    """Hold a shared lock on path, and yield whether path exists.

    Raise BlockingIOError if a process holds an exclusive lock.
    """
    try:
        file = path.open("rb")
    except FileNotFoundError:
        file = None
    if file is None:
        yield False
        return
    with file:
        acquire_lock(file.fileno(), fcntl.LOCK_SH | fcntl.LOCK_NB, path)
        try:
            yield True
        finally:
            fcntl.flock(file, fcntl.LOCK_UN)


def is_locked(path: Path) -> bool:
    """Whether a process holds an exclusive lock on path. False if path is absent."""
    try:
        with share_lock(path):
            return False
    except BlockingIOError:
        return True
