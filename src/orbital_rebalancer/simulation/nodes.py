"""A satellite and a coordinator inside the simulator."""

import pickle
from collections.abc import Callable
from functools import partial
from random import Random
from typing import Any, Protocol

from orbital_rebalancer.base.arrays import Ranges, RecordArray
from orbital_rebalancer.execution.fault_gate import FaultGate
from orbital_rebalancer.execution.job import Job
from orbital_rebalancer.execution.leader_executor import HarnessEvent, LeaderExecutor
from orbital_rebalancer.execution.satellite_executor import SatelliteExecutor
from orbital_rebalancer.protocol import effects
from orbital_rebalancer.protocol.effects import (
    AttemptConditions,
    FaultTimeline,
)
from orbital_rebalancer.protocol.fedbuff.satellite import build_satellite_machine
from orbital_rebalancer.protocol.ground.ground_log import GroundLog
from orbital_rebalancer.protocol.ground.leader import Leader
from orbital_rebalancer.protocol.leading.attempt import ConflictError
from orbital_rebalancer.protocol.leading.leader_config import LeaderConfig
from orbital_rebalancer.protocol.messages import (
    MESSAGE_DECODER,
    CallMessage,
    Conflict,
    DeliveryFailure,
    Message,
    NodeDown,
    Notification,
    Tag,
    Tick,
    TickDone,
    Timeout,
)
from orbital_rebalancer.protocol.satellite.capture import Camera, CaptureLog
from orbital_rebalancer.records.history import (
    DiskDamaged,
    HistoryEvent,
    SegmentSynced,
)
from orbital_rebalancer.records.log import Finish
from orbital_rebalancer.simulation.memory_disk import MemoryDisk
from orbital_rebalancer.simulation.memory_gauge import MemoryGauge
from orbital_rebalancer.simulation.memory_tensors import MemoryTensors
from orbital_rebalancer.simulation.network import Network
from orbital_rebalancer.simulation.removal_audit import RemovalAudit
from orbital_rebalancer.simulation.tile_locator import TileLocator
from orbital_rebalancer.storage.commit_log import FencedError, read_payloads
from orbital_rebalancer.storage.journal import MAX_ACCOUNT_COPY_BYTES
from orbital_rebalancer.storage.memory_log import MemoryLog


class SimulatedCrashError(Exception):
    """Unwinds a node at the point where it dies."""


class NodeEnvironment(Protocol):
    """What a node uses of its Simulation, which documents each member."""

    job: Job
    rng: Random
    network: Network
    log: MemoryLog
    tensors: MemoryTensors
    tile_locator: TileLocator
    satellites: list["SimulatedSatellite"]
    has_barrier: bool

    def record_event(self, event: HistoryEvent) -> None: ...

    def draw_fault(self, kind: str) -> bool: ...

    def crash_node(self, node: "SimulatedNode") -> None: ...

    def send_frame(self, source: int, target: int, frame: bytes) -> None: ...

    def notify_coordinators(
        self, notification: DeliveryFailure | Conflict | NodeDown | TickDone
    ) -> None: ...

    def build_leader_config(self, slot: int) -> LeaderConfig: ...

    def build_gate(self, tag: Tag, satellite: int | None) -> FaultGate: ...

    def build_timeline(self) -> FaultTimeline: ...

    def is_obsolete(self, tag: Tag) -> bool: ...

    def find_down_satellites(self) -> set[int]: ...

    def begin_attempt(
        self, effect: effects.BeginAttempt | effects.AdvanceClock
    ) -> AttemptConditions: ...

    def handle_finish(self, finish: Finish) -> None: ...


class SimulatedNode:
    """What both kinds of node share: they implement Environment."""

    def __init__(self, simulation: NodeEnvironment, endpoint: int) -> None:
        self.simulation = simulation
        self.endpoint = endpoint
        self.is_alive = False
        self.is_paused = False

    def send_frame(self, endpoint: int, frame: bytes) -> None:
        self.simulation.send_frame(self.endpoint, endpoint, frame)

    def record_event(self, event: HistoryEvent) -> None:
        self.simulation.record_event(event)

    def reach_crash_point(self) -> None:
        if self.simulation.draw_fault("crash"):
            raise SimulatedCrashError

    def post_call(self, channel: object, call: Callable[[], None]) -> None:
        """Run call later in this node, unless it dies first."""

        def run_call() -> None:
            try:
                call()
            except SimulatedCrashError:
                self.simulation.crash_node(self)

        if self.is_alive:
            self.simulation.network.post((channel, self.endpoint), run_call)


class SimulatedSatellite(SimulatedNode):
    """The production machine, executor and store on a MemoryDisk."""

    def __init__(self, simulation: NodeEnvironment, satellite: int) -> None:
        super().__init__(simulation, satellite)
        self.disk: MemoryDisk = MemoryDisk(
            simulation.rng,
            self.reach_crash_point,
            self._draw_disk_fault,
            lambda: self.record_event(DiskDamaged(satellite, "unreadable")),
            lambda name: self._audit.check_removal(name),
        )
        self._audit: RemovalAudit = RemovalAudit(
            self.disk,
            lambda: (node.disk for node in simulation.satellites),
            simulation.job.class_offsets[-1],
            simulation.tile_locator,
        )
        self.old_copies: list[dict[str, bytes]] = []
        self.is_disk_full = False
        self.capture_log = CaptureLog()
        self.camera: Camera | None = None
        self._last_event_gate: FaultGate | None = None
        """A satellite's process loads faults only for an event, so a deferred training uses it."""
        gauge = self.gauge = MemoryGauge(simulation.job.build_initial_gauge(satellite))
        self.read_gauge, self.write_gauge = gauge.read_gauge, gauge.write_gauge
        self.build_leader_config = partial(simulation.build_leader_config, 0)

    def record_event(self, event: HistoryEvent) -> None:
        if isinstance(event, SegmentSynced):
            self._audit.add_copy(event.segment, event.ranges)
        super().record_event(event)

    def _draw_disk_fault(self, kind: str) -> bool:
        if kind == "short_write":
            return self.is_disk_full and self.simulation.rng.random() < 0.3
        if kind == "sync_error":  # during recovery, it would end a real run
            return self.is_alive and self.simulation.draw_fault(kind)
        if is_drawn := self.simulation.draw_fault(kind):
            self.record_event(DiskDamaged(self.endpoint, kind))
        return is_drawn

    def start(self) -> None:
        """Recover from the disk. That can crash too."""
        job, satellite = self.simulation.job, self.endpoint
        store = self._store = job.build_tile_store(self.disk, satellite, self.record_event)
        try:
            store.recover(job.initial_ranges[satellite], must_verify=True)
            store.restore_account(self.gauge.account_copy)
        except SimulatedCrashError:
            self.simulation.crash_node(self)
            return
        store.max_account_copy_bytes = MAX_ACCOUNT_COPY_BYTES
        config = job.build_satellite_config(
            satellite,
            lambda index: job.world.contacts.rows[index : index + 1].tobytes(),
            list,
            self.capture_log,
        )
        self.camera = config.camera
        machine = build_satellite_machine(config, store.account)
        self._executor = SatelliteExecutor(
            machine, store, self, job.world.satellite_count, self.simulation.has_barrier
        )
        self.is_alive, self.is_paused = True, False

    @property
    def held_ranges(self) -> Ranges:
        return list(self._store.held)

    def admit_effect(self, effect: effects.Effect) -> bool:
        self.reach_crash_point()
        if isinstance(effect, effects.ReconcileStore):
            self._audit.add_plan(list(effect.owned))
        return self.get_gate().admit_effect(effect)

    def read_contacts(self, first_index: int) -> RecordArray:
        return self.simulation.job.world.contacts.rows[first_index:]

    def get_gate(self) -> FaultGate:
        tag = self._executor.machine.tag
        return self._last_event_gate or self.simulation.build_gate(tag, self.endpoint)

    def send_notification(self, notification: Notification) -> None:
        assert not isinstance(notification, Timeout | Tick)
        self.simulation.notify_coordinators(notification)

    def receive_frame(self, frame: bytes) -> None:
        message = MESSAGE_DECODER.decode(frame)
        if isinstance(message, CallMessage) or not self.simulation.is_obsolete(message.tag):
            self._handle_event(message)
        if self._executor.machine.needs_training:
            self.post_call("training", lambda: self._executor.train())

    def receive_timer_event(self, event: Timeout | Tick) -> None:
        if not self.simulation.is_obsolete(event.tag):
            self._handle_event(event)

    def _handle_event(self, event: Message | CallMessage | Timeout | Tick) -> None:
        self._last_event_gate = None
        self._executor.handle_event(event)
        self._last_event_gate = self.get_gate()

    def handle_link_failure(self, endpoint: int) -> None:
        self._executor.handle_link_failure(endpoint)


class SimulatedCoordinator(SimulatedNode):
    """The production leader for one term. Each effect is a separate step.

    It starts from a snapshot of half of the log.
    """

    def __init__(self, simulation: NodeEnvironment, slot: int) -> None:
        job, log = simulation.job, simulation.log
        super().__init__(simulation, job.world.satellite_count + slot)
        term = log.acquire_term(log.get_leadership().term, str(slot))
        assert term is not None
        self._term, count = term, job.world.satellite_count
        self._executor = LeaderExecutor(self, log, term, count, simulation.has_barrier)
        self.leader = Leader(config := simulation.build_leader_config(slot), term)
        payloads = list(read_payloads(log, term))
        snapshot = GroundLog(config, 0).add_payloads(payloads[: len(payloads) // 2])
        self.leader.log.import_state(pickle.loads(pickle.dumps(snapshot.export_state())))
        self._handler = self.leader.run(payloads[snapshot.entry_count :])
        self._is_waiting = False
        self.is_alive = True
        self.post_call("step", partial(self._resume_handler, None))

    def _resume_handler(self, result: Any) -> None:
        try:
            effect = self._handler.send(result)
        except StopIteration as stop:
            self.simulation.handle_finish(stop.value)
            return
        except (ConflictError, FencedError):
            if self.simulation.log.get_leadership().term == self._term:
                raise
            raise SimulatedCrashError from None
        self.post_call("step", partial(self._execute_effect, effect))

    def _execute_effect(self, effect: effects.Effect) -> None:
        simulation = self.simulation
        result: Any = None
        if simulation.draw_fault("leader_crash"):
            raise SimulatedCrashError
        match effect:
            case effects.StoreTensors():
                simulation.tensors.store_files(effect)
            case effects.LoadTensors():
                result = simulation.tensors.files.get(effect.name)
                if result is None and simulation.log.get_leadership().term != self._term:
                    raise SimulatedCrashError
            case effects.BeginAttempt() | effects.AdvanceClock():
                result = simulation.begin_attempt(effect)
                self._executor.begin_attempt(effect.tag)
                self._executor.down_satellites = simulation.find_down_satellites()
                self._executor.gate = simulation.build_gate(effect.tag, None)
                self._executor.timeline = simulation.build_timeline()
            case effects.RunInBackground() if simulation.rng.random() < 0.2:
                effect.task()
            case effects.RunInBackground() | effects.JoinBackground():
                pass
            case effects.ReceiveEvent():
                self._is_waiting = True
                self._poll_event()
                return
            case _:
                try:
                    result = self._executor.execute_effect(effect)
                except FencedError:
                    raise SimulatedCrashError from None
        self._resume_handler(result)

    def send_notification(self, notification: Notification) -> None:
        assert isinstance(notification, Timeout | Tick)
        satellite = self.simulation.satellites[notification.satellite]
        satellite.post_call("expiry", partial(satellite.receive_timer_event, notification))

    def _poll_event(self) -> None:
        if self._is_waiting and (event := self._executor.poll_event()) is not None:
            self._is_waiting = False
            self._resume_handler(event)

    def receive_event(self, event: HarnessEvent) -> None:
        self._executor.add_event(event)
        self._poll_event()

    def receive_frame(self, frame: bytes) -> None:
        self.receive_event(MESSAGE_DECODER.decode(frame))

    def handle_link_failure(self, endpoint: int) -> None:
        self._executor.handle_link_failure(endpoint)
        self._poll_event()

    def post_notification(self, notification: HarnessEvent) -> None:
        """Deliver notification later, as a launcher does."""
        self.post_call("launcher", partial(self.receive_event, notification))
