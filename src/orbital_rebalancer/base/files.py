"""Atomic and durable file writes."""

import os
import secrets
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path

import psutil

TEMPORARY_PATTERN = ".*.tmp"
READ_ONLY_MODE, PRIVATE_MODE = 0o444, 0o400


@contextmanager
def replace_file(path: Path, is_durable: bool = True) -> Iterator[Path]:
    """Yield a temporary path, which then replaces path atomically. The caller syncs the directory.

    Its name is random, so nobody can have put a link there. An OSError names path.
    """
    temporary_path = path.with_name(f".{path.name[:50]}.{secrets.token_hex(8)}.{os.getpid()}.tmp")
    try:
        yield temporary_path
        if is_durable:
            sync_path(temporary_path)
        temporary_path.replace(path)
    except OSError as error:
        if error.filename in (None, str(temporary_path)):
            error.filename, error.filename2 = str(path), None
        raise
    finally:
        if os.path.lexists(temporary_path):
            temporary_path.unlink()


def remove_abandoned_files(directory: Path) -> None:
    """Delete the temporary files in directory of processes that were killed in replace_file."""
    for path in directory.glob(TEMPORARY_PATTERN):
        process_id = path.stem.rpartition(".")[2]
        if process_id.isdecimal() and not _is_running(int(process_id)):
            path.unlink(missing_ok=True)


def _is_running(process_id: int) -> bool:
    try:
        return psutil.Process(process_id).status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False
    except psutil.AccessDenied:  # /proc is mounted with hidepid, and the process is another user's
        return True


def publish_file(
    path: Path, chunks: Iterable[bytes | memoryview], mode: int = READ_ONLY_MODE
) -> None:
    """Replace path with a file that has mode, less the umask, from its creation on."""
    opener = partial(os.open, mode=mode)
    with replace_file(path) as temporary_path, open(temporary_path, "xb", opener=opener) as file:
        file.writelines(chunks)


def probe_disk(path: Path) -> bool:
    """Return whether a synced write to path succeeds. This blocks while the disk is frozen."""
    try:
        path.touch()
        sync_path(path)
    except OSError:
        return False
    return True


def sync_path(path: Path) -> None:
    """Make a file's contents, or a directory's names, durable."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
