"""The last entry of its log in etcd that a directory has seen.

One of several hosts records entries that it has read. The only host of a run records each entry
before it appends it, so any later entry was appended by another copy of its directory.
"""

import os
import struct
import sys
from typing import NamedTuple

from orbital_rebalancer.base.checksums import ChecksumError, append_checksum, strip_checksum
from orbital_rebalancer.base.files import sync_path
from orbital_rebalancer.records.run_directory import RunDirectory

_RECORD = struct.Struct("<Q32s")


class SeenEntry(NamedTuple):
    """The length of the log up to an entry, and the SHA-256 of that entry."""

    length: int = 0
    head_hash: bytes = b""


def write_position(directory: RunDirectory, entry: SeenEntry) -> None:
    """Durably overwrite the record in place. It lies within one disk sector."""
    is_new = not directory.position.exists()
    descriptor = os.open(directory.position, os.O_WRONLY | os.O_CREAT, 0o644)
    try:
        os.pwrite(descriptor, append_checksum(_RECORD.pack(*entry)), 0)
        os.fdatasync(descriptor)
    finally:
        os.close(descriptor)
    if is_new:
        sync_path(directory.root)


def read_position(directory: RunDirectory) -> SeenEntry:
    """Return SeenEntry() if there is no intact record."""
    try:
        if content := directory.position.read_bytes():
            return SeenEntry(*_RECORD.unpack(strip_checksum(content)))
    except FileNotFoundError:
        pass
    except (ChecksumError, struct.error):
        print(f"Notice: {directory.position} is damaged, and is ignored.", file=sys.stderr)
    return SeenEntry()
