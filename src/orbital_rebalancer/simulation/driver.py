"""The production state machines, executors and stores in one thread.

Only the job's scheduled faults occur, so the log equals that of a run on real processes.
"""

from collections.abc import Callable
from dataclasses import replace
from itertools import pairwise
from random import Random
from typing import Any

from orbital_rebalancer.base.arrays import RecordArray
from orbital_rebalancer.checker.check import CheckResult, check_history
from orbital_rebalancer.execution.bit_flips import FlipSchedule
from orbital_rebalancer.execution.fault_collector import FaultCollector
from orbital_rebalancer.execution.fault_gate import FaultGate
from orbital_rebalancer.execution.fault_schedule import FaultCheckpoint, FaultSchedule
from orbital_rebalancer.execution.in_process_loop import InProcessLoop, SatelliteEvent
from orbital_rebalancer.execution.job import Job
from orbital_rebalancer.execution.random_faults import list_attempt_faults
from orbital_rebalancer.execution.satellite_executor import SatelliteExecutor
from orbital_rebalancer.execution.volatile_state import (
    VolatileState,
    must_load_role,
    read_saved_state,
    recover_saved_state,
)
from orbital_rebalancer.protocol import effects
from orbital_rebalancer.protocol.fedbuff.satellite import build_satellite_machine
from orbital_rebalancer.protocol.messages import (
    CallMessage,
    Message,
)
from orbital_rebalancer.protocol.satellite.capture import CaptureLog
from orbital_rebalancer.records.codec import FORMAT_VERSION
from orbital_rebalancer.records.history import (
    DiskDamaged,
    EpochStarted,
    HistoryEvent,
    HostStarted,
    HostStopped,
)
from orbital_rebalancer.records.log import LogRecord, decode_log_record
from orbital_rebalancer.records.store import get_segment_name
from orbital_rebalancer.scenario.faults import DISK_FAULT_KINDS, PROCESS_FAULT_KINDS, Fault
from orbital_rebalancer.simulation.jobs import render_initial_segments
from orbital_rebalancer.simulation.memory_disk import MemoryDisk
from orbital_rebalancer.simulation.memory_gauge import MemoryGauge
from orbital_rebalancer.simulation.memory_tensors import MemoryTensors
from orbital_rebalancer.storage.memory_log import MemoryLog


def split_history(events: list[HistoryEvent]) -> list[list[HistoryEvent]]:
    """Return the events of each start of the host."""
    starts = [index for index, event in enumerate(events) if isinstance(event, HostStarted)]
    return [events[first:stop] for first, stop in pairwise([*starts, len(events)])]


class _Satellite(MemoryGauge):
    """The SatelliteEnvironment of one satellite."""

    def __init__(self, cluster: "InProcessCluster", satellite: int, segment: bytes) -> None:
        super().__init__(cluster.job.build_initial_gauge(satellite))
        self.build_leader_config = lambda: cluster.leader_config
        self.send_frame, self.record_event = cluster.send_frame, cluster.record_event
        self.send_notification = cluster.send_notification
        self.gate, self._contacts = FaultGate((), None, 0), cluster.job.world.contacts
        self._is_disk_full = False
        self.disk = MemoryDisk(
            Random(0), draw_fault=lambda kind: kind == "short_write" and self._is_disk_full
        )
        self.disk.replace_files({get_segment_name(0): segment})

    def read_contacts(self, first_index: int) -> RecordArray:
        return self._contacts.rows[first_index:]

    def get_gate(self) -> FaultGate:
        return self.gate

    def admit_effect(self, effect: effects.Effect) -> bool:
        self._is_disk_full = self.gate.is_disk_full(effect)
        return self.gate.admit_effect(effect)


class InProcessCluster(InProcessLoop):
    """Keeps the log, the history and the disks in memory.

    leader_overrides replaces fields of the job's LeaderConfig.
    """

    def __init__(self, job: Job, **leader_overrides: Any) -> None:
        super().__init__(job, MemoryLog(), replace(job.build_leader_config(0), **leader_overrides))
        self.tensors = MemoryTensors()
        segments, checksum_sums = render_initial_segments(job)
        self.events: list[HistoryEvent] = [
            HostStarted(FORMAT_VERSION, 0, 0, len(segments), checksum_sums)
        ]
        self.rewrite_message: Callable[[int, Message], Message] = lambda _, message: message
        """Applied to each (endpoint, message) before its delivery."""
        self._schedule = self._build_fault_schedule(None)
        self._old_copies: dict[tuple[str, int], dict[str, bytes]] = {}
        self._collector = FaultCollector(job.world.node_names)
        self._killed: set[int] = set()
        self._camera_faults: list[tuple[int, Fault]] = []
        self._capture_logs = [CaptureLog() for _ in segments]
        self._flips = FlipSchedule(job.faults)
        self._volatile_states: dict[int, VolatileState] = {}
        self._nodes = [_Satellite(self, *item) for item in enumerate(segments)]
        self.disks = [node.disk for node in self._nodes]
        self.satellites = [self.start_satellite(index) for index in range(len(segments))]
        self.start_leader()

    def _build_fault_schedule(self, checkpoint: FaultCheckpoint | None) -> FaultSchedule:
        return self.job.build_fault_schedule(range(self.job.world.satellite_count), checkpoint)

    def start_satellite(self, satellite: int) -> SatelliteExecutor:
        """Return a new executor that has recovered from the disk of satellite."""
        job = self.job
        store = job.build_tile_store(self.disks[satellite], satellite, self.record_event)
        store.recover(job.initial_ranges[satellite], must_verify=True)
        config = job.build_satellite_config(
            satellite,
            lambda index: job.world.contacts.rows[index : index + 1].tobytes(),
            lambda: (fault for target, fault in self._camera_faults if target == satellite),
            self._capture_logs[satellite],
        )
        state = recover_saved_state(store, self._volatile_states.get(satellite))
        machine = build_satellite_machine(config, state.account)
        node, count = self._nodes[satellite], len(self._nodes)
        executor = SatelliteExecutor(machine, store, node, count, job.has_faults)
        if must_load_role(job, state):
            executor.load_role(state.parts)
        return executor

    def run_until_epoch(self, epoch: int) -> None:
        """Run until epoch is committed or the job has finished."""
        while (self._effect or self.leader.committed.epoch < epoch) and self.run_step():
            pass

    def restart_job(self) -> None:
        """Kill every node, and start them as `resume` does."""
        satellites = range(len(self._nodes))
        self.events += [HostStopped(), HostStarted(FORMAT_VERSION, 0, 0, len(satellites), None)]
        self._deliveries.clear()
        self._begun_plans.clear()
        self._schedule = self._build_fault_schedule(self._schedule.checkpoint)
        self.satellites = list(map(self.start_satellite, satellites))
        self.start_leader()

    def read_records(self) -> list[LogRecord]:
        """Return the decoded log."""
        return [decode_log_record(entry.payload) for entry in self.log.read_entries()]

    def check_history(self) -> CheckResult:
        """Run the checker on everything that has happened so far."""
        job, log = self.job, self.log
        return check_history(
            job.scenario,
            list(log.read_entries()),
            log.read_terms(),
            split_history([*self.events, HostStopped()]),
            job.build_world_record(),
            job.world.contacts.rows,
            {satellite: disk.copy_files() for satellite, disk in enumerate(self.disks)},
            self.tensors.archive,
        )

    def _store_tensors(self, effect: effects.StoreTensors) -> None:
        self.tensors.store_files(effect)

    def _load_tensors(self, name: str) -> bytes | None:
        return self.tensors.files.get(name)

    def _begin_attempt(
        self, effect: effects.BeginAttempt | effects.AdvanceClock
    ) -> effects.AttemptConditions:
        (term, epoch, _), count = effect.tag, len(self._nodes)
        faults = list_attempt_faults(self.job, effect) | self._flips.list_faults(effect)
        boundary = self._schedule.begin_attempt(
            epoch, *effect.interval_s, faults, effect.is_led_by_ground, effect.charged_until_s
        )
        self.events += [EpochStarted(term, epoch), *boundary.begun]
        self._collector.add_events("", boundary.begun)
        self._camera_faults += self.job.list_camera_faults(boundary.begun)
        for key, satellite in boundary.snapshots:
            self._old_copies.setdefault((key, satellite), self.disks[satellite].copy_files())
        for key, fault, satellite in boundary.fired:
            self._apply_fault(key, fault, satellite)
        for satellite in sorted(self._killed - boundary.dead):
            self._killed.remove(satellite)
            self.satellites[satellite] = self.start_satellite(satellite)
        for satellite, node in enumerate(self._nodes):
            node.gate = self.job.build_gate(boundary.armed, satellite)
        is_repeat = self._prepare_leader(effect.tag, boundary, self._schedule.build_timeline(count))
        return effects.AttemptConditions(boundary.outage_s, is_repeat, self._collector.faults)

    def _apply_fault(self, fault_id: str, fault: Fault, satellite: int) -> None:
        if fault.kind in PROCESS_FAULT_KINDS:
            self._killed.add(satellite)
            self._volatile_states.pop(satellite, None)
        if fault.kind not in DISK_FAULT_KINDS:
            return
        self.record_event(DiskDamaged(satellite, fault.kind))
        disk, in_memory = self.disks[satellite], None
        if satellite not in self._killed:
            in_memory = read_saved_state(disk, self._volatile_states.get(satellite))
        if fault.kind == "corrupt_disk":
            disk.corrupt_records(self.job.dataset.spec.record_byte_count, fault_id)
        else:
            disk.replace_files(self._old_copies.pop((fault_id, satellite), {}))
        if in_memory is not None:
            self._volatile_states[satellite] = VolatileState(in_memory, read_saved_state(disk))

    def _decode_frame(self, endpoint: int, frame: bytes) -> Message | CallMessage:
        message = super()._decode_frame(endpoint, frame)
        if isinstance(message, CallMessage):
            return message
        return self.rewrite_message(endpoint, message)

    def _deliver_event(self, satellite: int, event: SatelliteEvent) -> None:
        self.satellites[satellite].handle_event(event)
        if self.satellites[satellite].machine.needs_training:
            self.satellites[satellite].train()

    def record_event(self, event: HistoryEvent) -> None:
        self.events.append(event)
