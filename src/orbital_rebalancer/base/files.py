"""Atomic and durable file writes."""

import os
from collections.abc import Iterable
from pathlib import Path


def publish_file(path: Path, chunks: Iterable[bytes | memoryview]) -> None:
    """Atomically replace path with a synced, read-only file. The caller syncs the directory."""
    temporary_path = path.with_name(f"{path.name}.{os.getpid()}.tmp")
    try:
        with temporary_path.open("wb") as file:
            file.writelines(chunks)
            file.flush()
            os.fchmod(file.fileno(), 0o444)
            os.fsync(file.fileno())
        temporary_path.replace(path)
    finally:
        temporary_path.unlink(missing_ok=True)


def sync_path(path: Path) -> None:
    """Make a file's contents, or a directory's names, durable."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
