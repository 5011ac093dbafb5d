"""Applies faults to a host's real processes and directories."""

import asyncio
import signal
from collections.abc import Container, Iterator
from contextlib import contextmanager
from typing import Protocol

from orbital_rebalancer.base.checksums import append_checksum
from orbital_rebalancer.base.files import replace_file, sync_path
from orbital_rebalancer.execution.fault_schedule import Boundary
from orbital_rebalancer.protocol.messages import Tag
from orbital_rebalancer.records.codec import encode
from orbital_rebalancer.runtime.faults.camera_file import add_camera_fault
from orbital_rebalancer.runtime.faults.disk_injector import (
    FINAL_COPY_KEY,
    DiskInjector,
    read_fault_checkpoint,
)
from orbital_rebalancer.runtime.faults.state_files import write_durably
from orbital_rebalancer.runtime.files.history_writer import HistoryWriter
from orbital_rebalancer.runtime.hosts.control import ArmedFaults, BeginEpoch
from orbital_rebalancer.runtime.hosts.host import Host
from orbital_rebalancer.runtime.processes.supervisor import Supervisor
from orbital_rebalancer.scenario.faults import (
    DISK_FAULT_KINDS,
    PROCESS_FAULT_KINDS,
    Fault,
)

LEADER_PAUSE_S = 0.2
"""Wall-clock length of a leader's pause if there is no standby to take over."""
MAX_LEADER_PAUSE_S = 10.0


@contextmanager
def _coalesce_child_signals() -> Iterator[None]:
    """Block SIGCHLD. Hundreds of them would overflow the event loop's wakeup socket."""
    mask = signal.pthread_sigmask(signal.SIG_BLOCK, {signal.SIGCHLD})
    try:
        yield
    finally:
        signal.pthread_sigmask(signal.SIG_SETMASK, mask)


class SatelliteSupervisor(Protocol):
    @property
    def children(self) -> Container[int]:
        """The satellites that are running or paused."""

    def kill_child(self, endpoint: int) -> None:
        """Discard the memory of endpoint, if it is among children."""


class StoreInjector:
    """Kills satellites and damages their stores at each boundary, as FaultSchedule decides."""

    def __init__(self, host: Host, supervisor: SatelliteSupervisor, history: HistoryWriter) -> None:
        self._host = host
        self._supervisor = supervisor
        self._history = history
        self._disks = DiskInjector(host.job, host.directory, history)
        checkpoint = read_fault_checkpoint(host.directory)
        self.schedule = host.job.build_fault_schedule(host.satellites, checkpoint)
        self._is_first_attempt = True
        host.fault_directory.mkdir(exist_ok=True)
        sync_path(host.directory.root)

    def _undo_rewound_damage(self, begin: BeginEpoch) -> None:
        """A resume repeats the open epoch and its faults, so it needs the undamaged disks."""
        for key, satellite in self._disks.list_copies("undo"):
            if int(key.removeprefix("undo-")) < begin.tag.epoch:
                self._disks.discard_copy(key, satellite)
            elif self._is_first_attempt and begin.tag.attempt == 0:
                self._supervisor.kill_child(satellite)
                self._disks.undo_damage(key, satellite)

    def _apply_fault(self, fault_id: str, fault: Fault, satellite: int) -> None:
        def kill_starting_process() -> None:
            """It may still read its disk. Its successor reads the stored memory."""
            if self._is_first_attempt:
                self._supervisor.kill_child(satellite)

        if fault.kind in PROCESS_FAULT_KINDS:
            self._supervisor.kill_child(satellite)
        has_process = satellite in self._supervisor.children
        self._disks.apply_fault(fault_id, fault, satellite, has_process, kill_starting_process)

    def begin_attempt(self, begin: BeginEpoch) -> Boundary:
        """Bring the disks to their state at begin.start_s. The caller restarts the satellites."""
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
        for satellite, fault in self._host.job.list_camera_faults(boundary.begun):
            if satellite in self._host.satellites:
                add_camera_fault(self._host.directory, satellite, fault)
        fired_copies = [(key, satellite) for key, _, satellite in boundary.fired]
        for snapshot in boundary.snapshots:
            self._disks.copy_store(*snapshot, None if snapshot in fired_copies else FINAL_COPY_KEY)
        for key, satellite in self._disks.list_copies(FINAL_COPY_KEY):
            self._disks.discard_copy(key, satellite)
        self._undo_rewound_damage(begin)
        for key, fault, satellite in boundary.fired:
            if fault.kind in DISK_FAULT_KINDS and begin.is_led_by_ground and begin.tag.attempt:
                self._disks.copy_store(f"undo-{begin.tag.epoch}", satellite)
            self._apply_fault(key, fault, satellite)
        self._is_first_attempt = False
        write_durably(self._host.directory.fault_checkpoint, self.schedule.checkpoint)
        for key, satellite in (*fired_copies, *boundary.unused_snapshots):
            self._disks.discard_copy(key, satellite)
        return boundary


class Injector:
    """Adds the signals and restarts of real processes to StoreInjector."""

    def __init__(self, host: Host, supervisor: Supervisor, history: HistoryWriter) -> None:
        self._host, self._supervisor = host, supervisor
        self._stores = StoreInjector(host, supervisor, history)
        self.schedule = self._stores.schedule
        self.paused: set[int] = set()
        self._paused_term: int | None = None
        self._arm_faults(ArmedFaults(Tag(0, 0, 0), []))

    def _arm_faults(self, armed: ArmedFaults) -> None:
        with replace_file(self._host.armed_faults_path, is_durable=False) as temporary_path:
            temporary_path.write_bytes(append_checksum(encode(armed)))

    @_coalesce_child_signals()
    def begin_attempt(self, begin: BeginEpoch) -> Boundary:
        """Bring the processes and disks to their state at begin.start_s, and arm the faults."""
        if self._paused_term is not None and begin.tag.term > self._paused_term:
            self.resume_coordinators()
        boundary = self._stores.begin_attempt(begin)
        self.paused.intersection_update(self._supervisor.children)
        self._arm_faults(ArmedFaults(begin.tag, boundary.armed, frozenset(boundary.all_down)))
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
