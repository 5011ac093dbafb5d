"""In format version 8, the in-process engine synced its files only when it stopped.

Until then, the file `unsynced` named the boot whose page cache had them.
"""

import os
from pathlib import Path

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.files import sync_path
from orbital_rebalancer.records.run_directory import RunDirectory

MARKER_NAME = "unsynced"
BOOT_ID_PATH = Path("/proc/sys/kernel/random/boot_id")


def sync_marked_files(directory: RunDirectory) -> None:
    """Make a marked run durable. Raise InputError if a restart may have lost some of its writes."""
    if not (marker := directory.root / MARKER_NAME).exists():
        return
    if marker.read_bytes() != BOOT_ID_PATH.read_bytes():
        raise InputError(
            f"{directory.root} cannot continue: the in-process engine of an earlier release was "
            "killed before it synced the satellites' stores, and the machine has restarted or is "
            "another one. Repeat the run in a new directory."
        )
    for root in (directory.satellites, directory.history):
        for parent, _, names in os.walk(root):
            for name in (*names, ""):
                sync_path(Path(parent, name))
    for path in directory.root.glob("gauges"):
        sync_path(path)
    marker.unlink()
    sync_path(directory.root)
