"""The in-process engine syncs the stores, the gauges and the history only when it stops.

Invariant: while these files may be behind the commit log on the disk, the file `unsynced` names
the boot whose page cache has them. After another boot they cannot be trusted.
"""

import os
from pathlib import Path

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.files import publish_file, sync_path
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.runtime.files.gauge_file import GAUGE_FILE_NAME
from orbital_rebalancer.runtime.processes.process_limits import MIN_OPEN_FILE_COUNT
from orbital_rebalancer.storage.disk import DirectoryDisk

MARKER_NAME = "unsynced"
BOOT_ID_PATH = Path("/proc/sys/kernel/random/boot_id")


class UnsyncedDisk(DirectoryDisk):
    MAX_OPEN_FILE_COUNT = MIN_OPEN_FILE_COUNT
    """All satellites share one process's limit."""

    def sync_file(self, name: str) -> None:
        pass

    def sync_directory(self) -> None:
        pass


def mark_unsynced(directory: RunDirectory) -> None:
    publish_file(directory.root / MARKER_NAME, [BOOT_ID_PATH.read_bytes()])
    sync_path(directory.root)


def sync_marked_files(directory: RunDirectory) -> None:
    """Make a marked run durable. Raise InputError if a restart may have lost some of its writes."""
    if not (marker := directory.root / MARKER_NAME).exists():
        return
    if marker.read_bytes() != BOOT_ID_PATH.read_bytes():
        raise InputError(
            f"{directory.root} cannot continue: its in-process engine was killed before it synced "
            "the satellites' stores, and the machine has restarted or is another one. Repeat the "
            "run in a new directory. It will give the same result."
        )
    for root in (directory.satellites, directory.cameras, directory.history):
        for parent, _, names in os.walk(root):
            for name in (*names, ""):
                sync_path(Path(parent, name))
    sync_path(directory.root / GAUGE_FILE_NAME)
    marker.unlink()
    sync_path(directory.root)
