"""Applies the scheduled faults to the directories of a host's satellites."""

from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager
from pathlib import Path

import msgspec

from orbital_rebalancer.base.arrays import Ranges
from orbital_rebalancer.base.checksums import append_checksum
from orbital_rebalancer.base.files import publish_file, sync_path
from orbital_rebalancer.execution.fault_schedule import FaultCheckpoint
from orbital_rebalancer.execution.job import Job
from orbital_rebalancer.execution.volatile_state import SavedState, VolatileState, read_saved_state
from orbital_rebalancer.records.history import DiskDamaged, FaultApplied
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.runtime.faults.disk_faults import (
    copy_directory,
    copy_or_restore_directory,
    corrupt_directory,
    link_temporary_copy,
    remove_copy,
    replace_directory,
)
from orbital_rebalancer.runtime.faults.state_files import read_state_file, write_durably
from orbital_rebalancer.runtime.faults.volatile_file import get_volatile_path, read_volatile_state
from orbital_rebalancer.runtime.files.history_writer import HistoryWriter
from orbital_rebalancer.scenario.faults import (
    DISK_FAULT_KINDS,
    OLD_COPY_FAULT_KINDS,
    PROCESS_FAULT_KINDS,
    Fault,
)
from orbital_rebalancer.storage.disk import DirectoryDisk

FINAL_COPY_KEY = "final"
"""Names a copy of a directory from before the faults that were applied at the job's end."""


def read_fault_checkpoint(directory: RunDirectory) -> FaultCheckpoint:
    return read_state_file(directory.fault_checkpoint, FaultCheckpoint) or FaultCheckpoint()


class DiskInjector:
    """Each step may be repeated after a kill, and then has the same result."""

    def __init__(self, job: Job, directory: RunDirectory, history: HistoryWriter) -> None:
        self._job, self._directory, self._history = job, directory, history

    def _get_copy_path(self, key: str, satellite: int) -> Path:
        return self._directory.injector / f"{key}-{satellite}"

    def _ensure_directory(self, satellite: int) -> Path:
        """Recreate a deleted store, since the satellite may be killed before it does so itself."""
        directory = self._directory.get_satellite_directory(satellite)
        if not directory.exists():
            self._history.write(DiskDamaged(satellite, "replaced"))
            directory.mkdir(parents=True, exist_ok=True)
        return directory

    def copy_store(self, key: str, satellite: int, source_key: str | None = None) -> None:
        """Copy the satellite's directory under key, unless an earlier start has done so.

        If the satellite has a copy under source_key, that is copied instead.
        """
        if not (copy_path := self._get_copy_path(key, satellite)).exists():
            if not (source_key and (source := self._get_copy_path(source_key, satellite)).exists()):
                source = self._ensure_directory(satellite)
            copy_directory(source, copy_path)

    def discard_copy(self, key: str, satellite: int) -> None:
        if (copy_path := self._get_copy_path(key, satellite)).exists():
            remove_copy(copy_path)

    def list_copies(self, key_pattern: str) -> list[tuple[str, int]]:
        """Return (key, satellite) of the copies whose key matches the glob key_pattern."""
        names = sorted(path.name for path in self._directory.injector.glob(f"{key_pattern}-*"))
        return [(key, int(number)) for key, _, number in (name.rpartition("-") for name in names)]

    def undo_damage(self, key: str, satellite: int) -> None:
        """Replace the directory of a satellite without a process by its copy under key."""
        self._history.write(DiskDamaged(satellite, "rewound"))
        self._record_intact_tiles(satellite, [])
        directory = self._directory.get_satellite_directory(satellite)
        replace_directory(directory, self._get_copy_path(key, satellite))

    def apply_fault(
        self,
        fault_id: str,
        fault: Fault,
        satellite: int,
        has_process: bool,
        before_damage: Callable[[], None] = lambda: None,
    ) -> None:
        """has_process says whether the satellite's process survives fault.

        before_damage is called once the memory of such a process has been stored.
        """
        if fault.kind in PROCESS_FAULT_KINDS:
            get_volatile_path(self._directory, satellite).unlink(missing_ok=True)
        if fault.kind not in DISK_FAULT_KINDS:
            return
        if has_process or get_volatile_path(self._directory, satellite).exists():
            with self._keep_volatile_state(satellite):
                before_damage()
                self._damage_disk(fault_id, fault, satellite)
        else:
            self._damage_disk(fault_id, fault, satellite)

    @contextmanager
    def _keep_volatile_state(self, satellite: int) -> Iterator[None]:
        path = get_volatile_path(self._directory, satellite)
        volatile = read_volatile_state(self._directory, satellite)
        in_memory = self._read_saved_state(satellite, volatile)
        write_durably(path, VolatileState(in_memory))
        yield
        write_durably(path, VolatileState(in_memory, self._read_saved_state(satellite, None)))

    def _read_saved_state(self, satellite: int, volatile: VolatileState | None) -> SavedState:
        with closing(DirectoryDisk(self._ensure_directory(satellite))) as disk:
            disk.open_directory()
            return read_saved_state(disk, volatile)

    def _damage_disk(self, fault_id: str, fault: Fault, satellite: int) -> None:
        directory = self._ensure_directory(satellite)
        copy_path = self._get_copy_path(fault_id, satellite)
        is_wipe = fault.kind not in ("corrupt_disk", *OLD_COPY_FAULT_KINDS)
        held = None if is_wipe else self._list_held_tiles(satellite, directory)
        self._history.write(DiskDamaged(satellite, fault.kind, held))
        self._record_intact_tiles(satellite, [])
        if is_wipe:
            intact, held = [], []
            replace_directory(directory, None)
        elif fault.kind == "corrupt_disk":  # a kill before the checkpoint repeats the fault
            copy_or_restore_directory(directory, copy_path)
            byte_count = self._job.dataset.spec.record_byte_count
            corrupt_directory(directory, byte_count, fault_id, self._job.has_tile_references)
            intact = self._list_intact_tiles(satellite, directory)
            held = self._list_held_tiles(satellite, directory)
        else:  # a live process may write after the replacement
            intact = self._list_intact_tiles(satellite, copy_path)
            held = self._list_held_tiles(satellite, copy_path)
            replace_directory(directory, copy_path)
        self._record_intact_tiles(satellite, intact)
        self._history.write(FaultApplied(fault_id, satellite, held))

    def _list_held_tiles(self, satellite: int, directory: Path) -> Ranges:
        """Return the tiles that a restart would find. It runs on a copy, since it may write."""
        copy_path = self._directory.injector / "inspected-copy"
        with link_temporary_copy(directory, copy_path), closing(DirectoryDisk(copy_path)) as disk:
            store = self._job.build_tile_store(disk, satellite, lambda event: None)
            store.recover(self._job.initial_ranges[satellite], must_verify=True)
        return list(store.held)

    def _list_intact_tiles(self, satellite: int, directory: Path) -> Ranges:
        list_tiles = self._job.list_intact_tiles
        return list_tiles(satellite, directory) if list_tiles else []

    def _record_intact_tiles(self, satellite: int, tiles: Ranges) -> None:
        """With this record, `resume` distinguishes a fault's losses from those during a stop."""
        if self._job.list_intact_tiles:
            path = self._directory.get_intact_tiles_path(satellite)
            publish_file(path, [append_checksum(msgspec.json.encode(tiles))])
            sync_path(path.parent)
