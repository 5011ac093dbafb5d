"""The leader and the satellites in one thread, for the in-process engine and the simulators."""

from abc import ABC, abstractmethod
from collections import deque
from collections.abc import Iterable
from typing import Any

from orbital_rebalancer.base.spill import Block, SpillBuffer
from orbital_rebalancer.execution.fault_schedule import Boundary
from orbital_rebalancer.execution.job import Job
from orbital_rebalancer.execution.leader_executor import LeaderExecutor
from orbital_rebalancer.protocol import effects
from orbital_rebalancer.protocol.ground.leader import Leader
from orbital_rebalancer.protocol.leading.leader_config import LeaderConfig
from orbital_rebalancer.protocol.messages import (
    MESSAGE_DECODER,
    CallMessage,
    Message,
    Notification,
    Tag,
    Tick,
    TickDone,
    Timeout,
    is_tile_frame,
)
from orbital_rebalancer.records.history import HistoryEvent
from orbital_rebalancer.scenario.faults import Fault
from orbital_rebalancer.storage.commit_log import CommitLog, read_payloads

SatelliteEvent = Message | CallMessage | Timeout | Tick
_Delivery = bytes | Block | Timeout | Tick
MAX_QUEUED_TILE_BYTES = 2**25
"""Further tiles in transit wait in a temporary file, if leader_config has a spill_directory."""


class InProcessLoop(ABC):
    """Delivers all frames and timeouts in sending order. A subclass supplies the storage."""

    def __init__(self, job: Job, log: CommitLog, leader_config: LeaderConfig) -> None:
        self.job, self.log, self.leader_config = job, log, leader_config
        self.notifications: list[Notification] = []
        """The conflicts and delivery failures so far."""
        self._satellite_count = job.world.satellite_count
        self._deliveries: deque[tuple[int, _Delivery]] = deque()
        self.spill_buffer = SpillBuffer(leader_config.spill_directory, MAX_QUEUED_TILE_BYTES)
        self._begun_plans: set[tuple[int, int]] = set()

    @abstractmethod
    def record_event(self, event: HistoryEvent) -> None:
        """Append to the history."""

    @abstractmethod
    def _store_tensors(self, effect: effects.StoreTensors) -> None: ...

    @abstractmethod
    def _load_tensors(self, name: str) -> bytes | None: ...

    @abstractmethod
    def _begin_attempt(
        self, effect: effects.BeginAttempt | effects.AdvanceClock
    ) -> effects.AttemptConditions:
        """Apply the scheduled faults to the satellites, and call _prepare_leader."""

    @abstractmethod
    def _deliver_event(self, satellite: int, event: SatelliteEvent) -> None: ...

    def start_leader(self) -> None:
        """Replace the leader with one of the next term, which replays the log."""
        term = self.log.acquire_term(self.log.get_leadership().term, "in-process")
        assert term is not None, "no other coordinator uses the log"
        self.leader = Leader(self.leader_config, term)
        counts = term, self._satellite_count
        self._executor = LeaderExecutor(self, self.log, *counts, self.job.has_faults)
        self._effect: effects.Effect | None = None
        self._effect_result: Any = None
        self._leader_fault: Fault | None = None
        self._handler = self.leader.run(self._read_payloads(term))

    def _read_payloads(self, term: int) -> Iterable[bytes]:
        return read_payloads(self.log, term)

    def run_step(self) -> bool:
        """Execute one effect of the coordinator, or one delivery. False once the job has ended."""
        if self._effect is None:
            try:
                self._effect = self._handler.send(self._effect_result)
            except StopIteration:
                return False
        self._effect_result = result = self._execute_leader_effect(self._effect)
        if result is None and isinstance(self._effect, effects.ReceiveEvent):
            self._deliver_next()
            return True
        self._effect = None
        is_repeat = isinstance(result, effects.AttemptConditions) and result.may_have_started
        is_due = is_repeat or isinstance(result, effects.DeadlinePassed)
        if is_due and self._leader_fault is not None and self._ends_term(self._leader_fault):
            self.start_leader()
        return True

    def _ends_term(self, leader_fault: Fault) -> bool:
        """A paused coordinator continues, unless a standby takes over."""
        return leader_fault.kind != "pause" or self.job.scenario.cluster.standby_count > 0

    def _execute_leader_effect(self, effect: effects.Effect) -> Any:
        match effect:
            case effects.ReceiveEvent():
                return self._executor.poll_event()
            case effects.StoreTensors():
                self._store_tensors(effect)
            case effects.LoadTensors():
                return self._load_tensors(effect.name)
            case effects.BeginAttempt() | effects.AdvanceClock():
                return self._begin_attempt(effect)
            case effects.RunInBackground() | effects.JoinBackground():
                pass  # The leader plans when it needs the plan.
            case _:
                return self._executor.execute_effect(effect)
        return None

    def _prepare_leader(
        self, tag: Tag, boundary: Boundary, timeline: effects.FaultTimeline
    ) -> bool:
        """Begin the attempt of tag, and return whether an earlier term has begun the same plan."""
        self._executor.begin_attempt(tag)
        self._executor.gate = self.job.build_gate(boundary.armed, None)
        self._executor.timeline = timeline
        self._executor.down_satellites = boundary.dead | boundary.paused
        self._leader_fault = boundary.leader_fault
        is_repeat = (tag.epoch, tag.attempt) in self._begun_plans
        self._begun_plans.update((tag.epoch, earlier) for earlier in range(tag.attempt + 1))
        return is_repeat

    def _deliver_next(self) -> None:
        if not self._deliveries:
            raise TimeoutError(f"the leader awaits a report; notifications: {self.notifications}")
        endpoint, delivery = self._deliveries.popleft()
        if endpoint in self._executor.down_satellites:
            return
        if isinstance(delivery, Block):
            delivery = bytes(delivery.read_all())
        if not isinstance(delivery, bytes):
            self._deliver_event(endpoint, delivery)
        elif endpoint < self._satellite_count:
            self._deliver_event(endpoint, self._decode_frame(endpoint, delivery))
        else:
            self._executor.add_event(self._decode_frame(endpoint, delivery))

    def _decode_frame(self, endpoint: int, frame: bytes) -> Message | CallMessage:
        message: Message | CallMessage = MESSAGE_DECODER.decode(frame)
        return message

    def send_frame(self, endpoint: int, frame: bytes) -> None:
        delivery = self.spill_buffer.add_block(frame) if is_tile_frame(frame) else frame
        self._enqueue_delivery(endpoint, delivery)

    def _enqueue_delivery(self, endpoint: int, delivery: _Delivery) -> None:
        """If the leader awaits nothing, the queue outlasts the attempt, and possibly the outage."""
        if endpoint not in self._executor.down_satellites:
            self._deliveries.append((endpoint, delivery))

    def send_notification(self, notification: Notification) -> None:
        if isinstance(notification, Timeout | Tick):
            self._enqueue_delivery(notification.satellite, notification)
            return
        self._executor.add_event(notification)
        if not isinstance(notification, TickDone):
            self.notifications.append(notification)
