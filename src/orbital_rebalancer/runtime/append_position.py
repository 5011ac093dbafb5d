"""A write-ahead record of the entries that a directory of `run` may have appended to etcd.

It is synced before each append, so another directory has appended any later entry of its term.
"""

import contextlib
import os
import struct

from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.storage.sqlite_log import LogPrefix

APPEND_POSITION_FILE = "append-position"
_RECORD = struct.Struct("<QQ")


def write_append_position(directory: RunDirectory, position: LogPrefix) -> None:
    """Overwrite the record in place. The caller syncs directory.root after the first write."""
    descriptor = os.open(directory.root / APPEND_POSITION_FILE, os.O_WRONLY | os.O_CREAT, 0o644)
    try:
        os.pwrite(descriptor, _RECORD.pack(*position), 0)
        os.fdatasync(descriptor)
    finally:
        os.close(descriptor)


def read_append_position(directory: RunDirectory) -> LogPrefix | None:
    """Return None if there is no complete record, as in a directory of an earlier release."""
    with contextlib.suppress(FileNotFoundError, struct.error):
        return LogPrefix(*_RECORD.unpack((directory.root / APPEND_POSITION_FILE).read_bytes()))
    return None
