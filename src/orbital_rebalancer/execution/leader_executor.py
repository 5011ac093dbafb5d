"""Executes a leader's effects. The real process, the simulator and the driver all use it."""

from collections import deque

from orbital_rebalancer.execution.fault_gate import FaultGate
from orbital_rebalancer.execution.satellite_executor import Environment, execute_send
from orbital_rebalancer.execution.timeouts import TimeoutService
from orbital_rebalancer.protocol import effects
from orbital_rebalancer.protocol.messages import (
    CallMessage,
    Conflict,
    DeliveryFailure,
    HopTimeout,
    Message,
    NodeDown,
    ReportMessage,
    SumChunk,
    Tag,
    TickDone,
    TileChunk,
)
from orbital_rebalancer.records.arrays import HopKind
from orbital_rebalancer.records.codec import encode
from orbital_rebalancer.storage.commit_log import CommitLog

HarnessEvent = Message | CallMessage | DeliveryFailure | Conflict | NodeDown | TickDone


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
        self._call_tag: Tag | None = None
        self._call_tags: dict[int, Tag] = {}
        self._expected: effects.ExpectReply | None = None
        self._replies: dict[int, CallMessage] = {}
        self._failed_callees: set[int] = set()
        self.begin_attempt(Tag(term, 0, 0))

    def begin_attempt(self, tag: Tag) -> None:
        """Discard the previous attempt. The caller then sets the public attributes."""
        self.tag = tag
        self.timeline = effects.FaultTimeline()
        self.down_satellites: set[int] = set()
        self.gate = FaultGate((), None, self._satellite_count)
        self._events: deque[HarnessEvent] = deque()
        self._used_links: set[int] = set()
        self._timeouts: TimeoutService | None = None

    def execute_effect(self, effect: effects.Effect) -> effects.ClusterState | None:
        """Carry out an effect that does not wait."""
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
            case effects.SendCall():
                self._begin_call(effect.message.tag)
                self._call_tags[effect.endpoint] = effect.message.tag
                environment.send_frame(effect.endpoint, encode(effect.message))
            case effects.ExpectReply():
                self._begin_call(effect.tag)
                self._expected = effect
            case effects.AbandonAttempt() if self._timeouts is not None:
                self._timeouts.handle_delivery_failure(
                    DeliveryFailure(self.tag, effect.leader, None)
                )
            case effects.InspectCluster():
                timeline, recoveries = self.timeline, self.timeline.recoveries_s.items()
                faulty = {node for node, end_s in recoveries if end_s > timeline.boundary_s}
                down = faulty | self.down_satellites
                gate = self.gate
                return effects.ClusterState(
                    timeline, down, gate.is_parcel_blocked, gate.measure_link, gate.find_link_cut_s
                )
            case _:
                raise TypeError(f"a coordinator cannot execute {type(effect).__name__}")
        return None

    def _begin_call(self, tag: Tag) -> None:
        if tag != self._call_tag:
            self._call_tag, self._replies, self._failed_callees = tag, {}, set()

    def _start_timeouts(self, effect: effects.StartTimeouts) -> None:
        hops, send_notification = effect.hops, self._environment.send_notification
        self._timeouts = TimeoutService(self.tag, hops, self._satellite_count, send_notification)
        self._timeouts.awaited_streams = effect.tile_streams
        if effect.is_led_in_orbit:
            self._timeouts.awaited_roots.clear()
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

    def pop_link_failures(self, satellite: int) -> list[DeliveryFailure]:
        """Return the events for add_event, now that messages to satellite may have been lost."""
        failures = []
        if satellite in self._used_links:
            failures.append(DeliveryFailure(self.tag, self._satellite_count, satellite))
        if call_tag := self._call_tags.pop(satellite, None):
            failures.append(DeliveryFailure(call_tag, satellite, None))
        return failures

    def handle_link_failure(self, satellite: int) -> None:
        self._events += self.pop_link_failures(satellite)

    def poll_event(self) -> effects.LeaderEvent | None:
        """Return the result of ReceiveEvent, or None if that needs another add_event."""
        while (result := self._find_result()) is None and self._events:
            if (event := self._process_event(self._events.popleft())) is not None:
                return event
        return result

    def _find_result(self) -> CallMessage | effects.DeadlinePassed | None:
        """Return the expected reply or the attempt's deadline, once it has come."""
        if (expected := self._expected) is None:
            assert self._timeouts is not None, "StartTimeouts precedes ReceiveEvent"
            if not self._timeouts.has_deadline_passed:
                return None
            return effects.DeadlinePassed(not self.gate.has_process_fault)
        reply, nodes = self._replies.get(expected.source), {expected.source, expected.sender}
        if reply is None and not (nodes & self._failed_callees or nodes & self.down_satellites):
            return None
        self._expected = None
        return reply or effects.DeadlinePassed(False)

    def _process_event(self, event: HarnessEvent) -> effects.LeaderEvent | None:
        timeouts = self._timeouts
        if isinstance(event, NodeDown):
            self.down_satellites.update(event.satellites)
            if timeouts is not None:
                timeouts.handle_down(event.satellites)
        elif event.tag == self._call_tag:
            if isinstance(event, CallMessage):
                self._replies.setdefault(event.source, event)
            elif isinstance(event, DeliveryFailure):
                self._failed_callees.add(event.source)
        elif event.tag != self.tag or timeouts is None:
            return None
        elif isinstance(event, Conflict):
            return event
        elif isinstance(event, TickDone):
            timeouts.busy_satellites.discard(event.satellite)
        elif isinstance(event, DeliveryFailure):
            timeouts.handle_delivery_failure(event)
        elif isinstance(
            chunk := event.stream_end if isinstance(event, HopTimeout) else event, TileChunk
        ):
            if timeouts.add_tile_chunk(chunk) and not self.gate.has_process_fault:
                return chunk
        elif event.source in timeouts.awaited_roots:
            if isinstance(event, ReportMessage | HopTimeout):
                timeouts.awaited_roots.remove(event.source)
            if not self.gate.has_process_fault and isinstance(event, ReportMessage | SumChunk):
                return event
        return None
