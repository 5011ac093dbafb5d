"""Executes a leader's effects. The real process, the simulator and the driver all use it."""

from collections import deque

from orbital_rebalancer.execution.fault_gate import FaultGate
from orbital_rebalancer.execution.satellite_executor import Environment, execute_send
from orbital_rebalancer.execution.timeouts import TimeoutService
from orbital_rebalancer.protocol import effects
from orbital_rebalancer.protocol.messages import (
    Conflict,
    DeliveryFailure,
    HopTimeout,
    Message,
    NodeDown,
    ReportMessage,
    SumChunk,
    Tag,
    TickDone,
)
from orbital_rebalancer.records.arrays import HopKind
from orbital_rebalancer.storage.commit_log import CommitLog

HarnessEvent = Message | DeliveryFailure | Conflict | NodeDown | TickDone


class LeaderExecutor:
    """Connects one term's Leader to the log and its environment.

    With has_barrier, an attempt lasts until every satellite has finished its part, including
    those whose report is lost. The effects of scheduled faults are then free of races.
    """

    def __init__(
        self,
        environment: Environment,
        log: CommitLog,
        term: int,
        satellite_count: int,
        has_barrier: bool,
    ) -> None:
        self._environment, self._log = environment, log
        self._satellite_count, self._has_barrier = satellite_count, has_barrier
        self.begin_attempt(Tag(term, 0, 0))

    def begin_attempt(self, tag: Tag) -> None:
        """Discard the previous attempt. The caller then sets down_satellites and gate."""
        self.tag = tag
        self.down_satellites: set[int] = set()
        self.gate = FaultGate((), None, self._satellite_count)
        self._events: deque[HarnessEvent] = deque()
        self._used_links: set[int] = set()
        self._timeouts: TimeoutService | None = None

    def execute_effect(self, effect: effects.Effect) -> None:
        """Carry out an effect that has no result."""
        environment = self._environment
        match effect:
            case effects.Send():
                self._used_links.add(effect.target)
                execute_send(environment, effect.target, effect, self.gate.admit_effect(effect))
            case effects.Record():
                environment.record_event(effect.event)
            case effects.AppendEntry():
                self._log.append(self.tag.term, effect.index, effect.payload)
            case effects.StartTimeouts():
                self._start_timeouts(effect)
            case _:
                raise TypeError(f"a coordinator cannot execute {type(effect).__name__}")

    def _start_timeouts(self, effect: effects.StartTimeouts) -> None:
        hops, send_notification = effect.hops, self._environment.send_notification
        self._timeouts = TimeoutService(self.tag, hops, self._satellite_count, send_notification)
        busy_satellites = self._timeouts.busy_satellites
        busy_satellites.update(tick.satellite for tick in effect.ticks if not tick.has_plan)
        if self._has_barrier:
            busy_satellites.update(hops["source"][hops["kind"] == HopKind.REDUCE].tolist())
        for tick in effect.ticks:
            if tick.satellite not in self.down_satellites:
                send_notification(tick)
        self._timeouts.handle_down(self.down_satellites)

    def add_event(self, event: HarnessEvent) -> None:
        """Queue a message or a notification."""
        self._events.append(event)

    def has_queued_events(self) -> bool:
        return bool(self._events)

    def handle_link_failure(self, satellite: int) -> None:
        """Note that messages to satellite may have been lost."""
        if satellite in self._used_links:
            self.add_event(DeliveryFailure(self.tag, self._satellite_count, satellite))

    def poll_event(self) -> effects.LeaderEvent | None:
        """Return the result of ReceiveEvent, or None if that needs another add_event."""
        timeouts, is_observed = self._timeouts, not self.gate.has_process_fault
        assert timeouts is not None, "StartTimeouts precedes ReceiveEvent"
        while not timeouts.has_deadline_passed:
            if not self._events:
                return None
            event = self._events.popleft()
            if isinstance(event, NodeDown):
                timeouts.handle_down(event.satellites)
            elif event.tag != self.tag:
                continue
            elif isinstance(event, Conflict):
                return event
            elif isinstance(event, TickDone):
                timeouts.busy_satellites.discard(event.satellite)
            elif isinstance(event, DeliveryFailure):
                timeouts.handle_delivery_failure(event)
            elif event.source in timeouts.awaited_roots:
                if isinstance(event, ReportMessage | HopTimeout):
                    timeouts.awaited_roots.remove(event.source)
                if is_observed and isinstance(event, ReportMessage | SumChunk):
                    return event
        return effects.DeadlinePassed(is_observed)
