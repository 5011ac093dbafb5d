"""Applies faults to a host's real processes and directories."""

import asyncio
import signal
from collections.abc import Iterator
from contextlib import closing, contextmanager, suppress
from pathlib import Path

import msgspec

from orbital_rebalancer.base.arrays import Ranges
from orbital_rebalancer.base.files import publish_file, replace_file, sync_path
from orbital_rebalancer.execution.fault_schedule import Boundary, FaultCheckpoint, FaultSchedule
from orbital_rebalancer.execution.volatile_state import SavedState, VolatileState, read_saved_state
from orbital_rebalancer.protocol.messages import Tag
from orbital_rebalancer.records.codec import encode
from orbital_rebalancer.records.history import DiskDamaged
from orbital_rebalancer.runtime.control import ArmedFaults, BeginEpoch
from orbital_rebalancer.runtime.disk_faults import (
    copy_directory,
    copy_or_restore_directory,
    corrupt_directory,
    remove_copy,
    replace_directory,
)
from orbital_rebalancer.runtime.history_writer import HistoryWriter
from orbital_rebalancer.runtime.host import Host
from orbital_rebalancer.runtime.supervisor import Supervisor
from orbital_rebalancer.scenario.faults import (
    DISK_FAULT_KINDS,
    OLD_COPY_FAULT_KINDS,
    PROCESS_FAULT_KINDS,
    Fault,
)
from orbital_rebalancer.storage.disk import DirectoryDisk

LEADER_PAUSE_S = 0.2
"""Wall-clock length of a leader's pause if there is no standby to take over."""
MAX_LEADER_PAUSE_S = 10.0


def _write_struct(path: Path, value: ArmedFaults | FaultCheckpoint | VolatileState) -> None:
    """What `resume` reads is durable, or a power loss would repeat or skip a disk fault."""
    is_durable = not isinstance(value, ArmedFaults)
    with replace_file(path, is_durable) as temporary_path:
        temporary_path.write_bytes(encode(value))
    if is_durable:
        sync_path(path.parent)


@contextmanager
def _coalesce_child_signals() -> Iterator[None]:
    """Block SIGCHLD. Hundreds of them would overflow the event loop's wakeup socket."""
    mask = signal.pthread_sigmask(signal.SIG_BLOCK, {signal.SIGCHLD})
    try:
        yield
    finally:
        signal.pthread_sigmask(signal.SIG_SETMASK, mask)


class Injector:
    """Carries out what FaultSchedule decides at each boundary between attempts."""

    def __init__(self, host: Host, supervisor: Supervisor, history: HistoryWriter) -> None:
        self._host = host
        self._supervisor = supervisor
        self._history = history
        self._checkpoint_path, checkpoint = host.directory.fault_checkpoint, None
        with suppress(FileNotFoundError, msgspec.DecodeError):  # format 3 did not sync it
            data = self._checkpoint_path.read_bytes()
            checkpoint = msgspec.msgpack.decode(data, type=FaultCheckpoint)
        horizon_s = host.job.scenario.training.horizon_s
        self.schedule = FaultSchedule(host.job.faults, host.satellites, checkpoint, horizon_s)
        self.paused: set[int] = set()
        self._is_first_attempt = True
        self._paused_term: int | None = None
        host.fault_directory.mkdir(exist_ok=True)
        sync_path(host.directory.root)
        _write_struct(host.armed_faults_path, ArmedFaults(Tag(0, 0, 0), []))

    def _get_copy_path(self, fault_id: str, satellite: int) -> Path:
        return self._host.fault_directory / f"{fault_id}-{satellite}"

    def _ensure_directory(self, satellite: int) -> Path:
        """Recreate a deleted store, since the satellite may be killed before it does so itself."""
        directory = self._host.directory.get_satellite_directory(satellite)
        if not directory.exists():
            self._history.write(DiskDamaged(satellite, "replaced"))
            directory.mkdir(parents=True, exist_ok=True)
        return directory

    def _copy_once(self, key: str, satellite: int) -> None:
        if not (copy_path := self._get_copy_path(key, satellite)).exists():  # kept on resume
            copy_directory(self._ensure_directory(satellite), copy_path)

    def _undo_rewound_damage(self, begin: BeginEpoch) -> None:
        """A resume repeats the open epoch and its faults, so it needs the undamaged disks."""
        for path in sorted(self._host.fault_directory.glob("undo-*")):
            epoch, satellite = map(int, path.name.split("-")[1:])
            if epoch < begin.tag.epoch:
                remove_copy(path)
            elif self._is_first_attempt and begin.tag.attempt == 0:
                self._supervisor.kill_child(satellite)
                self._history.write(DiskDamaged(satellite, "rewound"))
                self._record_intact_tiles(satellite, [])
                replace_directory(self._host.directory.get_satellite_directory(satellite), path)

    def _apply_fault(self, fault_id: str, fault: Fault, satellite: int) -> None:
        if fault.kind in PROCESS_FAULT_KINDS:
            self._supervisor.kill_child(satellite)
            self.paused.discard(satellite)
            self._host.get_volatile_state_path(satellite).unlink(missing_ok=True)
        if fault.kind in DISK_FAULT_KINDS:
            with self._keep_volatile_state(satellite):
                self._damage_disk(fault_id, fault, satellite)

    @contextmanager
    def _keep_volatile_state(self, satellite: int) -> Iterator[None]:
        """If the satellite's process survives the damage, store what it still has in memory."""
        path = self._host.get_volatile_state_path(satellite)
        if satellite not in self._supervisor.children and not path.exists():
            yield
            return
        in_memory = self._read_saved_state(satellite, self._host.read_volatile_state(satellite))
        _write_struct(path, VolatileState(in_memory))
        if self._is_first_attempt:  # It may still read its disk. Its successor reads path.
            self._supervisor.kill_child(satellite)
        yield
        _write_struct(path, VolatileState(in_memory, self._read_saved_state(satellite, None)))

    def _read_saved_state(self, satellite: int, volatile: VolatileState | None) -> SavedState:
        with closing(DirectoryDisk(self._ensure_directory(satellite))) as disk:
            disk.open_directory()
            return read_saved_state(disk, volatile)

    def _damage_disk(self, fault_id: str, fault: Fault, satellite: int) -> None:
        directory = self._ensure_directory(satellite)
        self._history.write(DiskDamaged(satellite, fault.kind))
        self._record_intact_tiles(satellite, [])
        if fault.kind == "corrupt_disk":  # a kill before the checkpoint repeats the fault
            copy_or_restore_directory(directory, self._get_copy_path(fault_id, satellite))
            corrupt_directory(directory, self._host.job.dataset.spec.record_byte_count, fault_id)
            intact = self._list_intact_tiles(satellite, directory)
        elif fault.kind in OLD_COPY_FAULT_KINDS:  # a live process may write after the replacement
            intact = self._list_intact_tiles(satellite, self._get_copy_path(fault_id, satellite))
            replace_directory(directory, self._get_copy_path(fault_id, satellite))
        else:
            intact = []
            replace_directory(directory, None)
        self._record_intact_tiles(satellite, intact)

    def _list_intact_tiles(self, satellite: int, directory: Path) -> Ranges:
        list_tiles = self._host.job.list_intact_tiles
        return list_tiles(satellite, directory) if list_tiles else []

    def _record_intact_tiles(self, satellite: int, tiles: Ranges) -> None:
        """With this record, `resume` distinguishes a fault's losses from those during a stop."""
        if self._host.job.list_intact_tiles:
            path = self._host.directory.get_intact_tiles_path(satellite)
            publish_file(path, [msgspec.json.encode(tiles)])
            sync_path(path.parent)

    @_coalesce_child_signals()
    def begin_attempt(self, begin: BeginEpoch) -> Boundary:
        """Bring the processes and disks to their state at begin.start_s, and arm the faults."""
        if self._paused_term is not None and begin.tag.term > self._paused_term:
            self.resume_coordinators()
        for satellite in self.schedule.checkpoint.dead:  # `resume` has started every process
            self._supervisor.kill_child(satellite)
        boundary = self.schedule.begin_attempt(
            begin.tag.epoch,
            begin.start_s,
            begin.deadline_s,
            begin.random_faults,
            begin.is_led_by_ground,
            begin.charged_until_s,
        )
        for event in boundary.begun:
            self._history.write(event)
        for key, satellite in boundary.snapshots:
            self._copy_once(key, satellite)
        self._undo_rewound_damage(begin)
        for key, fault, satellite in boundary.fired:
            if fault.kind in DISK_FAULT_KINDS and begin.is_led_by_ground and begin.tag.attempt:
                self._copy_once(f"undo-{begin.tag.epoch}", satellite)
            self._apply_fault(key, fault, satellite)
        self._is_first_attempt = False
        _write_struct(self._checkpoint_path, self.schedule.checkpoint)
        for key, fault, satellite in boundary.fired:
            if fault.kind == "corrupt_disk":
                remove_copy(self._get_copy_path(key, satellite))
        for key, satellite in boundary.unused_snapshots:
            if (copy_path := self._get_copy_path(key, satellite)).exists():
                remove_copy(copy_path)
        _write_struct(self._host.armed_faults_path, ArmedFaults(begin.tag, boundary.armed))
        self._apply_process_states(boundary.dead, boundary.paused)
        if boundary.leader_fault is not None and boundary.leader_fault.kind == "pause":
            self._paused_term = begin.tag.term
        return boundary

    def _apply_process_states(self, dead: set[int], paused: set[int]) -> None:
        supervisor = self._supervisor
        expected = [satellite for satellite in self._host.satellites if satellite not in dead]
        supervisor.start_children(
            [satellite for satellite in expected if satellite not in supervisor.children]
        )
        for satellite in self._host.satellites:
            if satellite in dead:
                supervisor.kill_child(satellite)
                self.paused.discard(satellite)
                continue
            child = supervisor.children[satellite]
            if satellite in paused:
                child.send_signal(signal.SIGSTOP)
                self.paused.add(satellite)
            elif satellite in self.paused:
                child.send_signal(signal.SIGCONT)
                child.poll()
                self.paused.remove(satellite)

    def handle_coordinator_change(self) -> None:
        """Limit the wall-clock length of an injected pause of the leader."""
        if self._paused_term is not None:
            has_standby = self._host.topology.slot_count > 1
            delay_s = MAX_LEADER_PAUSE_S if has_standby else LEADER_PAUSE_S
            asyncio.get_running_loop().call_later(delay_s, self.resume_coordinators)

    def resume_coordinators(self) -> None:
        """End the pause of this host's coordinators."""
        for endpoint, child in self._supervisor.children.items():
            if endpoint >= self._host.topology.satellite_count and child.is_stopped:
                child.send_signal(signal.SIGCONT)
