"""The production state machines, executors and stores in one thread, without faults."""

from collections import deque
from collections.abc import Callable
from dataclasses import replace
from random import Random
from typing import Any

from orbital_rebalancer.checker.check import CheckResult, check_history
from orbital_rebalancer.execution.job import Job
from orbital_rebalancer.execution.satellite_executor import SatelliteExecutor, execute_send
from orbital_rebalancer.protocol import effects
from orbital_rebalancer.protocol.leader import Leader
from orbital_rebalancer.protocol.messages import MESSAGE_DECODER, Message, Tick, TickDone
from orbital_rebalancer.protocol.satellite import SatelliteMachine
from orbital_rebalancer.records.codec import FORMAT_VERSION
from orbital_rebalancer.records.history import EpochStarted, HistoryEvent, HostStarted, HostStopped
from orbital_rebalancer.records.log import LogRecord, decode_log_record
from orbital_rebalancer.records.store import get_segment_name
from orbital_rebalancer.simulation.jobs import render_initial_segments
from orbital_rebalancer.simulation.memory_disk import MemoryDisk
from orbital_rebalancer.simulation.memory_tensors import MemoryTensors
from orbital_rebalancer.storage.memory_log import MemoryLog
from orbital_rebalancer.storage.tile_store import TileStore


class InProcessCluster:
    """Implements Environment for every node, and delivers all frames in sending order.

    leader_overrides replaces fields of the job's LeaderConfig.
    """

    def __init__(self, job: Job, **leader_overrides: Any) -> None:
        self.job, self.log, self.tensors = job, MemoryLog(), MemoryTensors()
        self._leader_config = replace(job.build_leader_config(0), **leader_overrides)
        segments, checksum_sums = render_initial_segments(job)
        self.events: list[HistoryEvent] = [
            HostStarted(FORMAT_VERSION, 0, 0, len(segments), checksum_sums)
        ]
        self.notifications: list[Any] = []
        """Recorded and not delivered: a run without faults has none."""
        self.rewrite_message: Callable[[int, Message], Message] = lambda _, message: message
        """Applied to each (endpoint, message) before its delivery."""
        self._completed_ticks: list[TickDone] = []
        self._frames: deque[tuple[int, bytes]] = deque()
        self.disks = [MemoryDisk(Random(0)) for _ in segments]
        for disk, segment in zip(self.disks, segments, strict=True):
            disk.replace_files({get_segment_name(0): segment})
        self.satellites = [self.start_satellite(index) for index in range(len(segments))]
        self.start_leader()

    def start_satellite(self, satellite: int) -> SatelliteExecutor:
        """Return a new executor that has recovered from the disk of satellite."""
        job, record_byte_count = self.job, self.job.dataset.spec.record_byte_count
        store = TileStore(self.disks[satellite], satellite, record_byte_count, self.record_event)
        store.recover(job.initial_ranges[satellite], must_verify=True)
        config = job.build_satellite_config(
            satellite, lambda index: job.world.contacts.rows[index : index + 1].tobytes()
        )
        machine = SatelliteMachine(config, store.account)
        return SatelliteExecutor(machine, store, self, satellite, job.world.satellite_count)

    def start_leader(self) -> None:
        """Replace the leader with one of the next term, which replays the log."""
        term = self.log.acquire_term(self.log.get_leadership().term, "driver")
        assert term is not None
        self.leader = Leader(self._leader_config, term)
        self._term, self._effect_result = term, None
        self._handler = self.leader.run(entry.payload for entry in self.log.read_entries())

    def run_until_epoch(self, epoch: int) -> None:
        """Run until epoch is committed or the job has finished."""
        while self.leader.committed.epoch < epoch:
            try:
                effect = self._handler.send(self._effect_result)
            except StopIteration:
                return
            self._effect_result = self._execute_leader_effect(effect)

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
            [[*self.events, HostStopped()]],
            job.build_world_record(),
            job.world.contacts.rows,
            {satellite: disk.copy_files() for satellite, disk in enumerate(self.disks)},
            self.tensors.archive,
        )

    def _execute_leader_effect(self, effect: effects.Effect) -> Any:
        match effect:
            case effects.Send():
                execute_send(self, effect.target, effect)
            case effects.Record():
                self.record_event(effect.event)
            case effects.Notify(notification=Tick() as tick):
                self.satellites[tick.satellite].handle_event(tick)
            case effects.AppendEntry():
                self.log.append(self._term, effect.index, effect.payload)
            case effects.StoreTensors():
                self.tensors.store_files(effect)
            case effects.LoadTensors():
                return self.tensors.files.get(effect.name)
            case effects.BeginAttempt():
                self.record_event(EpochStarted(effect.tag.term, effect.tag.epoch))
                return effects.AttemptConditions(frozenset(), 0.0)
            case effects.ReceiveEvent():
                return self._deliver_frames()
        return None

    def _deliver_frames(self) -> Message | TickDone:
        """Deliver frames to satellites, and return the first message to the leader."""
        while self._frames:
            endpoint, frame = self._frames.popleft()
            message = self.rewrite_message(endpoint, MESSAGE_DECODER.decode(frame))
            if endpoint >= len(self.satellites):
                return message
            self.satellites[endpoint].handle_event(message)
            if self.satellites[endpoint].machine.needs_training:
                self.satellites[endpoint].train()
        if self._completed_ticks:
            return self._completed_ticks.pop()
        raise TimeoutError(f"the leader awaits a report; notifications: {self.notifications}")

    def send_frame(self, endpoint: int, frame: bytes) -> None:
        self._frames.append((endpoint, frame))

    def send_notification(self, notification: Any) -> None:
        is_tick = isinstance(notification, TickDone)
        (self._completed_ticks if is_tick else self.notifications).append(notification)

    def record_event(self, event: HistoryEvent) -> None:
        self.events.append(event)

    def admit_effect(self, effect: effects.Effect) -> bool:
        return True
