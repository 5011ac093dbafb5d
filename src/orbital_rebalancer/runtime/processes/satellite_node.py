"""A satellite on the files of a run directory. Both engines start it in the same way."""

import sys
from collections.abc import Callable
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import cast

import numpy as np

from orbital_rebalancer.base.arrays import RecordArray
from orbital_rebalancer.base.spill import SpillBuffer
from orbital_rebalancer.execution.fault_gate import FaultGate
from orbital_rebalancer.execution.satellite_executor import SatelliteEnvironment, SatelliteExecutor
from orbital_rebalancer.execution.volatile_state import must_load_role, recover_saved_state
from orbital_rebalancer.protocol.effects import Effect, SyncTiles
from orbital_rebalancer.protocol.fedbuff.satellite import build_satellite_machine
from orbital_rebalancer.protocol.satellite.state_machine import SatelliteConfig
from orbital_rebalancer.records.arrays import CONTACT
from orbital_rebalancer.records.history import (
    DiskDamaged,
    FileDamaged,
    UnscheduledFault,
)
from orbital_rebalancer.records.store import Gauge
from orbital_rebalancer.runtime.faults.camera_file import read_camera_faults
from orbital_rebalancer.runtime.faults.volatile_file import read_volatile_state
from orbital_rebalancer.runtime.files.capture_log_file import CaptureLogFile
from orbital_rebalancer.runtime.files.gauge_file import GAUGE_FILE_NAME, GaugeFile
from orbital_rebalancer.runtime.files.history_writer import HistoryWriter, get_start_id
from orbital_rebalancer.runtime.files.stale_release_file import StaleReleaseFile
from orbital_rebalancer.runtime.files.state_copy_file import StateCopyFile
from orbital_rebalancer.runtime.hosts.host import Host
from orbital_rebalancer.storage.disk import DirectoryDisk
from orbital_rebalancer.storage.journal import MAX_ACCOUNT_COPY_BYTES, AccountCopy
from orbital_rebalancer.storage.tile_store import TileStore

_OPEN_GATE = FaultGate((), None, 0)


class SatelliteNode:
    """The storage of a SatelliteEnvironment. A subclass adds the rest, and calls _start_machine."""

    SYNCS_GAUGE = True

    def __init__(
        self,
        host: Host,
        satellite: int,
        history: HistoryWriter,
        spill_buffer: SpillBuffer,
        state_copies: StateCopyFile,
    ) -> None:
        self._spill_buffer, self._state_copies = spill_buffer, state_copies
        self._host, self._satellite, self._history = host, satellite, history
        self.record_event = history.record
        self._has_disk_error = False
        self._gate: FaultGate | None = None

    def _start_machine(self, read_contact: Callable[[int], bytes], is_fresh: bool) -> None:
        """Recover from the disk. is_fresh means just provisioned."""
        host, job, satellite = self._host, self._host.job, self._satellite
        self._disk, self._store = self._recover_store(is_fresh)
        start_id = get_start_id(host.history_path)
        damage = FileDamaged(satellite, GAUGE_FILE_NAME, "its battery gauge is corrupt or absent")
        record_damage = partial(self._history.write, damage)
        self._gauge = GaugeFile(
            host.directory.root, satellite, start_id, self.SYNCS_GAUGE, record_damage
        )
        self.read_gauge = self._gauge.read_gauge
        self._store.restore_account(self._gauge.read_account_copy())
        # A copy would undo a scheduled fault that replaces a file by an older one.
        state_copies = None if job.has_faults else self._state_copies
        self._store.max_account_copy_bytes = 0 if job.has_faults else MAX_ACCOUNT_COPY_BYTES
        read_faults = partial(read_camera_faults, host.directory, satellite)
        log_path = host.directory.cameras / str(satellite)
        log_name = str(log_path.relative_to(host.directory.root))
        capture_log = CaptureLogFile(log_path, partial(self._record_disk_error, log_name, log_path))
        config = replace(
            job.build_satellite_config(satellite, read_contact, read_faults, capture_log),
            read_stale_releases=StaleReleaseFile(host.stale_releases_path).read_tiles,
            spill_buffer=self._spill_buffer,
        )
        state = recover_saved_state(self._store, read_volatile_state(host.directory, satellite))
        machine = build_satellite_machine(self._adapt_config(config), state.account)
        environment, count = cast(SatelliteEnvironment, self), host.topology.satellite_count
        self._executor = SatelliteExecutor(
            machine,
            self._store,
            environment,
            count,
            job.has_faults,
            self._flush_buffers,
            self._gauge,
            state_copies,
            self._commit_debits,
        )
        if must_load_role(job, state):
            self._executor.load_role(state.parts)

    def write_gauge(self, gauge: Gauge, account_copy: AccountCopy | None) -> None:
        self._gauge.write_gauge(gauge, account_copy)

    def _build_disk(self, directory: Path) -> DirectoryDisk:
        return DirectoryDisk(directory, self._report_disk_error)

    def _flush_buffers(self) -> None:
        """Write the queued events and frames, if the engine does not do that after each step."""

    def _commit_debits(self) -> None:
        """Complete the deferred syncs of gauges, if the engine does not batch them by itself."""

    def _adapt_config(self, config: SatelliteConfig) -> SatelliteConfig:
        return config

    def _recover_store(self, is_fresh: bool) -> tuple[DirectoryDisk, TileStore]:
        job, satellite = self._host.job, self._satellite
        directory = self._host.directory.get_satellite_directory(satellite)
        if not directory.exists():
            self._history.write(DiskDamaged(satellite, "replaced"))
        disk = self._build_disk(directory)
        store = job.build_tile_store(disk, satellite, self.record_event, reports_damage=True)
        try:
            store.recover(job.initial_ranges[satellite], must_verify=not is_fresh)
        except OSError as error:
            name = self._host.get_endpoint_name(satellite)
            if not self._has_disk_error:
                self._history.record(UnscheduledFault(name, f"cannot open its store: {error}"))
            print(
                f"{name} refuses plans until its store opens: {error}", file=sys.stderr, flush=True
            )
        self._history.flush()
        return disk, store

    def _report_disk_error(self, name: str, error: OSError) -> None:
        """Record and print only the first error, since a failing disk repeats it."""
        if not self._has_disk_error:
            self._has_disk_error = True
            path = self._host.directory.get_satellite_directory(self._satellite) / name
            self._record_disk_error(name, path, error)

    def _record_disk_error(self, name: str, path: Path, error: OSError) -> None:
        self._history.write(FileDamaged(self._satellite, name, str(error.strerror)))
        subject = self._host.get_endpoint_name(self._satellite)
        print(f"{subject} had a disk error: {path}: {error.strerror}", file=sys.stderr, flush=True)

    def read_contacts(self, first_index: int) -> RecordArray:
        """The rows are mapped, since a satellite keeps few of a large fleet's 400,000."""
        path = self._host.directory.contacts
        if (row_count := path.stat().st_size // CONTACT.itemsize - first_index) <= 0:
            return np.empty(0, CONTACT)
        rows = np.memmap(path, CONTACT, "r", first_index * CONTACT.itemsize, row_count)
        return np.asarray(rows)

    def get_gate(self) -> FaultGate:
        return self._gate or _OPEN_GATE

    def admit_effect(self, effect: Effect) -> bool:
        if self._gate is None:
            return True
        self._disk.is_full = self._gate.is_disk_full(effect)
        is_admitted = self._gate.admit_effect(effect)
        if not is_admitted and isinstance(effect, SyncTiles):
            # The satellite finds these tiles after its fault, so a power loss must not remove them.
            self._store.sync_staged_file()
        return is_admitted

    def verify_store(self) -> None:
        """Record any change or damage of the directory since the last plan."""
        self._store.verify_disk()
        self._store.scrub_journal()
        self._history.flush()
