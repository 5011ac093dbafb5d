"""Deduplicates the equal bytes that a host's satellites have each received over their sockets."""

import contextlib
import mmap
from pathlib import Path

import numpy as np

from orbital_rebalancer.base.arrays import ByteArray
from orbital_rebalancer.base.files import replace_file


def share_array(directory: Path, name: str, parts: list[ByteArray]) -> ByteArray:
    """Return the concatenated parts as a read-only mapping, or as a copy if the disk fails.

    A file with other bytes is replaced and never modified, so earlier mappings keep their content.
    """
    with contextlib.suppress(OSError, ValueError):  # the file is absent or empty
        shared = _map_file(directory / name)
        boundaries = np.cumsum([len(part) for part in parts])[:-1]
        if all(map(np.array_equal, np.split(shared, boundaries), parts)):
            return shared
    with contextlib.suppress(OSError, ValueError):
        directory.mkdir(exist_ok=True)
        with replace_file(directory / name, is_durable=False) as temporary_path:
            temporary_path.write_bytes(np.concatenate(parts).data)
            return _map_file(temporary_path)
    return np.concatenate(parts)


def _map_file(path: Path) -> ByteArray:
    with path.open("rb", buffering=0) as file:
        flags = mmap.MAP_SHARED | mmap.MAP_POPULATE
        return np.frombuffer(mmap.mmap(file.fileno(), 0, flags, mmap.PROT_READ), np.uint8)
