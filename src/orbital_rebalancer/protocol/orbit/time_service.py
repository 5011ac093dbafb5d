"""The harness's clock under a lease: it runs the nodes' wake-ups and parcels in mission time.

It runs in the leading coordinator's process, one event at a time, so a seed gives one result. Its
queue is not stored: a new coordinator rebuilds it by polling the satellites. The ground's decisions
use nothing of what it knows.

For `resume` to give the same result, the queue must always equal what such a poll would give. So
each start and end of a scheduled fault is an event, and a satellite is polled whenever something
other than a call may have changed its status.
"""

import math
from collections.abc import Iterable, Iterator, Mapping
from copy import copy
from functools import partial
from itertools import islice

import numpy as np
from msgspec.structs import replace

from orbital_rebalancer.base.errors import InfeasibleError
from orbital_rebalancer.planning.spending import EnergyBudgetError
from orbital_rebalancer.protocol import effects
from orbital_rebalancer.protocol.effects import Effects
from orbital_rebalancer.protocol.ground.ground_log import GroundLog
from orbital_rebalancer.protocol.leading.attempt import ConflictError
from orbital_rebalancer.protocol.leading.leader_config import LeaderConfig
from orbital_rebalancer.protocol.messages import (
    CALL_EPOCH,
    MAX_AMENDMENT_COUNT,
    CallMessage,
    Conflict,
    Tag,
)
from orbital_rebalancer.protocol.orbit import calls
from orbital_rebalancer.protocol.orbit.calls import Parcel, Status
from orbital_rebalancer.protocol.orbit.charge_writer import ChargeWriter
from orbital_rebalancer.protocol.orbit.hop_batch import HopBatch, count_orderable_hops
from orbital_rebalancer.protocol.orbit.hop_forecast import (
    FAULT,
    HOP,
    POLL,
    WAKE,
    Event,
    PredictedHop,
    list_queue_heads,
    predict_hops,
)
from orbital_rebalancer.protocol.orbit.lease_manager import LeaseManager
from orbital_rebalancer.protocol.orbit.link_occupancy import (
    LinkOccupancy,
    Transmission,
    clip_segments,
)
from orbital_rebalancer.records.codec import build_decoder, encode, encode_packed
from orbital_rebalancer.records.facts import BatchedHop, Charge, ChargedLoad
from orbital_rebalancer.records.log import Delivery, Plan
from orbital_rebalancer.records.routes import RouteRequest
from orbital_rebalancer.records.schedule import PlannerInput, Schedule

POLL_BATCH_SIZE = 64
MAX_BATCH_HOP_COUNT = 32
MAX_BATCH_BYTES = 2**24
"""Of tensors. This process holds and sends a copy for each hop of a batch."""
MIN_POLL_DELAY_S = 1.0
"""A satellite that failed outside the scenario is polled after this time, which then doubles."""

_SCHEDULE_DECODER = build_decoder(Schedule)


def _build_charge_key(parcel: Parcel, sender: int, time_s: float) -> str:
    return f"{parcel.key} from {sender} at {time_s}"


def _find_failure_cause(hop: Transmission, reply: Status | None) -> calls.FailureCause:
    if not hop.is_complete:
        return "closed" if hop.link_factor is None else "timeout"
    return "refused" if reply and reply.is_refused else ""


class TimeService:
    def __init__(self, config: LeaderConfig, term: int, log: GroundLog) -> None:
        self._config, self._term, self._log, self._journal = config, term, log, log.journal
        self._ground = len(log.committed.silent)
        self.manager = LeaseManager(config, log)
        self._time_s = log.journal.time_s
        self._statuses: dict[int, Status] = {}
        self._failures: dict[int, tuple[float, float]] = {}
        """For each satellite whose status is unknown: since when, and when to poll it."""
        self._recoveries_s: dict[int, float] = {}
        """When each last left _failures. A later call at that time may still change its parcels."""
        self._transmissions: dict[tuple[int, Parcel], Transmission] = {}
        self._timeline = effects.FaultTimeline()
        """Of the last search for an event."""
        self._needs_poll = log.committed.lease > 0
        self._polled_epoch = self._call_count = 0
        self._clock_tag, self._boundary_s = Tag(term, 0, 0), -math.inf
        self._prepared: tuple[bytes, calls.PlanResult] | None = None
        self._is_attempt_running = False

    def run_events(self) -> Effects[None]:
        """Run until the ground leads, and its next epoch is the next event, or to the horizon."""
        self._time_s = max(self._time_s, self._journal.time_s)
        if self._needs_poll:
            self._needs_poll = False
            if self._journal.last_batch is not None:
                yield from self._complete_batch(self._journal.last_batch)
            yield from self._poll_satellites(range(self._ground))
        while True:
            if self._polled_epoch != self._journal.epoch:
                yield from self._poll_standbys()
            state: effects.ClusterState = yield effects.InspectCluster()
            for satellite in sorted(state.down_satellites - self._failures.keys()):
                yield from self._note_failure(satellite)
            self._statuses[self._ground] = self.manager.build_status()
            due_s, kind, node, index = self._find_next_event(state.timeline)
            if not self.manager.is_leased and due_s > self._log.committed.time_s:
                return
            assert due_s < math.inf, "a lease ends at the horizon"
            if kind == HOP and (yield from self._run_batch(state)):
                continue
            if kind == FAULT:
                yield from self._debit_stopped_hops(state, due_s)
            self._time_s = max(self._time_s, self._journal.time_s, due_s)
            is_suspended = self.manager.is_suspended(self._time_s, state.timeline.ground_recovery_s)
            if (kind, node) == (WAKE, self._ground) and is_suspended:
                return
            if kind == FAULT:
                yield from self._inspect_nodes([])
            elif kind == POLL:
                due = [key for key, (_, poll_s) in self._failures.items() if poll_s <= due_s]
                yield from self._poll_satellites(sorted(due))
            elif kind == HOP:
                yield from self._run_hop(node, self._statuses[node].parcels[index])
            elif node in (yield from self._inspect_nodes([node])).down_satellites:
                yield from self._note_failure(node)
            else:
                entries = self._journal.last_entries.get(node, [])
                wake = calls.Wake(self._journal.epoch + 1, entries)
                yield from self._call_node(node, wake)

    def _find_next_event(self, timeline: effects.FaultTimeline) -> Event:
        events, self._timeline = [], timeline
        cached, self._transmissions, ready_s = self._transmissions, {}, self._time_s
        for node, status in self._statuses.items():
            ready_s = min([ready_s, *(parcel.ready_s for parcel in status.parcels)])
            for index, parcel in list_queue_heads(status.parcels):
                hop = cached.get((node, parcel)) or self._find_transmission(parcel)
                if self._has_just_recovered(hop.target, hop):
                    hop = self._find_transmission(parcel)
                if node == self._ground and self._has_just_recovered(hop.source, hop):
                    hop = hop._replace(due_s=self._time_s, segments=[], is_complete=False)
                self._transmissions[node, parcel] = hop
                events.append((hop.due_s, HOP, node, index))
        self._journal.occupancy.discard_before(ready_s)
        self.manager.min_end_s = max(timeline.ground_recovery_s, self._find_counted_hops_end_s())
        self._statuses[self._ground] = self.manager.build_status()
        first, *others = sorted(events + self._list_timers(timeline))
        if first[1] == FAULT and self.manager.is_leased:
            # The stop of a satellite without a status or a hop needs no boundary.
            involved = self._statuses.keys() | {hop.target for hop in self._transmissions.values()}
            for satellites, later_s in timeline.merges:
                if later_s > others[0][0] or not involved.isdisjoint(satellites):
                    break
                first = later_s, FAULT, 0, 0
        return first

    def _list_timers(self, timeline: effects.FaultTimeline) -> list[Event]:
        """Return the events other than hops."""
        events = [(timeline.next_fault_s, FAULT, 0, 0)]
        events += [(poll_s, POLL, node, 0) for node, (_, poll_s) in self._failures.items()]
        return events + [(status.due_s, WAKE, node, 0) for node, status in self._statuses.items()]

    def _get_recovery_s(self, node: int) -> float:
        """Return the latest end of the outages of a satellite or a station that have begun."""
        timeline = self._timeline
        if node < self._ground:
            return timeline.recoveries_s.get(node, 0.0)
        return max(timeline.station_recoveries_s.get(node, 0.0), timeline.ground_recovery_s)

    def _has_just_recovered(self, node: int, hop: Transmission) -> bool:
        """Whether an outage of node ends now, within hop."""
        if not hop.segments or self._get_recovery_s(node) != self._time_s:
            return False
        return hop.segments[0][0] < self._time_s <= hop.due_s

    def _find_counted_hops_end_s(self) -> float:
        """Return when the hops that began before the job's result end, and so are debited."""
        if not self._log.stopping.has_result:
            return 0.0
        hops = (hop for hop in self._transmissions.values() if hop.segments)
        result_s = self._log.committed.version_s
        return max((hop.due_s for hop in hops if hop.segments[0][0] < result_s), default=0.0)

    def _find_transmission(
        self, parcel: Parcel, occupancy: LinkOccupancy | None = None
    ) -> Transmission:
        """A receiver that returns within a hop has missed a part of it, so the hop ends then."""
        row = self._config.read_contact(parcel.route[0])
        factors = self._config.get_link_factors(*row.item()[:2])
        hop = (occupancy or self._journal.occupancy).find_transmission(parcel, row, factors)
        if not self._has_just_recovered(hop.target, hop):
            return hop
        segments = clip_segments(hop.segments, self._time_s)
        return Transmission(self._time_s, hop.source, hop.target, segments, is_complete=False)

    def _inspect_nodes(self, nodes: Iterable[int]) -> Effects[effects.ClusterState]:
        """Bring the hosts to the present time, unless that can change nothing for nodes."""
        state: effects.ClusterState = yield effects.InspectCluster()
        epoch = self._log.begun_epoch
        has_begun = (epoch, self._clock_tag.attempt) != (0, 0)
        recoveries_s = map(state.get_recovery_s, state.down_satellites.intersection(nodes))
        if has_begun and self._time_s < min([state.timeline.next_fault_s, *recoveries_s]):
            return state
        while (self._clock_tag.epoch, self._boundary_s) != (epoch, self._time_s):
            attempt = self._clock_tag.attempt if self._clock_tag.epoch == epoch else 0
            self._clock_tag = Tag(self._term, epoch, max(attempt, MAX_AMENDMENT_COUNT) + 1)
            self._boundary_s = self._time_s
            yield effects.AdvanceClock(self._clock_tag, self._time_s)
            state = yield effects.InspectCluster()
            self._time_s = max(self._time_s, state.timeline.boundary_s)  # of an earlier service
        return state

    def _note_failure(self, satellite: int) -> Effects[None]:
        state: effects.ClusterState = yield effects.InspectCluster()
        since_s = self._failures.get(satellite, (self._time_s,))[0]
        poll_s = state.get_recovery_s(satellite)
        if poll_s <= self._time_s:
            poll_s = self._time_s + max(MIN_POLL_DELAY_S, self._time_s - since_s)
        self._statuses.pop(satellite, None)
        self._failures[satellite] = since_s, poll_s

    def _note_status(self, node: int, reply: object) -> Effects[Status | None]:
        """Return reply if it is the Status of a call that took effect."""
        if not (isinstance(reply, Status) and reply.is_durable):
            yield from self._note_failure(node)
            return None
        self._time_s = max(self._time_s, reply.clock_s)
        state: effects.ClusterState = yield effects.InspectCluster()
        if self._failures.pop(node, None):
            self._recoveries_s[node] = self._time_s
        has_just_recovered = self._recoveries_s.get(node) == self._time_s
        recovery_s = self._time_s if has_just_recovered else state.get_recovery_s(node)
        for parcel in reply.parcels if recovery_s == self._time_s else ():
            # A parcel that was due while its satellite was down was not sent, so it starts again.
            row = self._config.read_contact(parcel.route[0])
            if max(parcel.ready_s, row["start_s"].item()) < recovery_s:
                hop = self._find_transmission(parcel)
                self._transmissions[node, parcel] = hop._replace(due_s=recovery_s, segments=[])
        self._statuses[node] = reply
        if reply.due_s == math.inf and not reply.parcels and node != self._ground:
            del self._statuses[node]
        return reply

    def _poll_standbys(self) -> Effects[None]:
        """A plan changes the takeover time of each standby that admits it."""
        self._polled_epoch, others = self._journal.epoch, (self._ground, self._journal.leader)
        statuses = sorted(self._statuses.items())
        due = [node for node, status in statuses if status.due_s < math.inf and node not in others]
        if due:
            yield from self._poll_satellites(due)

    def _poll_satellites(self, satellites: range | list[int]) -> Effects[None]:
        down = (yield from self._inspect_nodes(satellites)).down_satellites
        for satellite in sorted(down.intersection(satellites)):
            yield from self._note_failure(satellite)
        running = [satellite for satellite in satellites if satellite not in down]
        for first in range(0, len(running), POLL_BATCH_SIZE):
            polls = dict.fromkeys(running[first : first + POLL_BATCH_SIZE], calls.Poll())
            for satellite, reply in (yield from self._call_satellites(polls)).items():
                yield from self._note_status(satellite, reply)

    def _call_satellites(
        self, requests: Mapping[int, calls.Poll | calls.BatchCall]
    ) -> Effects[dict[int, calls.Reply | None]]:
        """Send all calls before awaiting the first reply."""
        tag, replies = self._build_call_tag(), {}
        for satellite, call in requests.items():
            yield self._build_send(satellite, tag, call)
        for satellite in requests:
            replies[satellite] = yield from self._receive_reply(tag, satellite, satellite)
        return replies

    def _build_call_tag(self) -> Tag:
        self._call_count += 1
        return Tag(self._term, CALL_EPOCH, self._call_count)

    def _build_send(self, satellite: int, tag: Tag, call: calls.ServiceMessage) -> effects.SendCall:
        message = CallMessage(
            tag,
            self._ground,
            self._time_s,
            self._config.slot,
            encode(call),
            self._journal.deadline_s,
        )
        return effects.SendCall(satellite, message)

    def _receive_reply(self, tag: Tag, source: int, sender: int) -> Effects[calls.Reply | None]:
        """Return what source answers to the call tag, or None if it or sender fails."""
        yield effects.ExpectReply(tag, source, sender)
        event = yield from self._receive_event()
        return calls.REPLY_DECODER.decode(event.payload) if isinstance(event, CallMessage) else None

    def _receive_event(self) -> Effects[effects.LeaderEvent]:
        event: effects.LeaderEvent = yield effects.ReceiveEvent()
        if isinstance(event, Conflict):
            raise ConflictError(f"{event.reason}, but the log is at {event.tag}")
        return event

    def _call_node(self, node: int, call: calls.Call) -> Effects[Status | None]:
        """Serve the requests of node until its call ends. Return None if it fails."""
        tag = self._build_call_tag()
        if node == self._ground:
            return (yield from self._call_ground(tag, call))
        yield self._build_send(node, tag, call)
        return (yield from self._complete_call(tag, node, node))

    def _complete_call(self, tag: Tag, node: int, sender: int) -> Effects[Status | None]:
        reply = yield from self._receive_reply(tag, node, sender)
        while isinstance(reply, calls.Request):
            answer = yield from self._serve_request(reply)
            yield self._build_send(node, tag := self._build_call_tag(), answer)
            if isinstance(reply, calls.AttemptRequest):
                yield from self._fill_caches(reply)
            reply = yield from self._receive_reply(tag, node, node)
        # A process that has restarted since its request answers without having begun the plan.
        if self._is_attempt_running and not (isinstance(reply, Status) and reply.is_durable):
            yield effects.AbandonAttempt(node)
        yield from self._await_deadline()
        return (yield from self._note_status(node, reply))

    def _fill_caches(self, request: calls.AttemptRequest) -> Effects[None]:
        """Compute during the attempt what the events after it are likely to need."""
        if request.checkpoint:
            prepare_evaluation = self._log.server.prepare_evaluation
            yield effects.RunInBackground(partial(prepare_evaluation, request.checkpoint))
        if request.next_snapshot is not None:
            yield effects.RunInBackground(partial(self._prepare_next_plan, request.next_snapshot))

    def _await_deadline(self) -> Effects[None]:
        if self._is_attempt_running:
            self._is_attempt_running = False
            yield from self._receive_event()

    def _call_ground(self, tag: Tag, call: calls.Call) -> Effects[Status]:
        handler, result = self.manager.handle_call(call, self._time_s), None
        while True:
            try:
                effect = handler.send(result)
            except StopIteration as stop:
                status: Status = stop.value
                return status
            if isinstance(effect, calls.AskService):
                result = yield from self._serve_request(effect.request)
            elif isinstance(effect, calls.SendArrival):
                result = yield self._build_send(effect.target, tag, effect.arrival)
            else:
                result = yield effect

    def _prepare_plan(self, snapshot: PlannerInput) -> calls.PlanResult:
        """Return the planner's result. The last one is cached."""
        key, read_clock_s = encode(snapshot), self._config.read_clock_s
        if self._prepared is None or self._prepared[0] != key:
            started_s = read_clock_s()
            try:
                schedule = self._config.planner.schedule_epoch(snapshot)
                self._prepared = key, calls.PlanResult(schedule, read_clock_s() - started_s)
            except EnergyBudgetError as error:
                self._prepared = key, calls.PlanResult(None, reason=error.need)
            except InfeasibleError as error:
                self._prepared = key, calls.PlanResult(None, reason=str(error))
        return self._prepared[1]

    def _prepare_next_plan(self, snapshot: PlannerInput) -> None:
        """Also spare the leader the packing of the schedule, and this process its unpacking."""
        result = self._prepare_plan(snapshot)
        if result.schedule is not None and self._prepared is not None:
            packed_schedule = encode_packed(result.schedule)
            _SCHEDULE_DECODER.decode(packed_schedule)
            self._prepared = self._prepared[0], replace(result, packed_schedule=packed_schedule)

    def _serve_request(self, request: calls.Request) -> Effects[calls.Answer]:
        if isinstance(request, RouteRequest):
            return self._config.route_bundle(request)
        if isinstance(request, calls.PlanRequest) and request.is_early:
            yield effects.RunInBackground(partial(self._prepare_next_plan, request.snapshot))
            return calls.Confirmation()
        if isinstance(request, calls.PlanRequest):
            yield effects.JoinBackground()
            return self._prepare_plan(request.snapshot)
        if isinstance(request, calls.AmendmentRequest):
            yield effects.JoinBackground()
            planner = self._config.planner
            return calls.PlanResult(planner.schedule_amendment(request.snapshot, request.targets))
        yield from self._await_deadline()
        if isinstance(request, calls.DeadlineRequest):
            return calls.Confirmation()
        if isinstance(request, calls.ChargeRequest):
            key = f"step {request.epoch} on {request.load[0]}"
            yield from ChargeWriter(self._log, key, self._time_s).charge_loads([request.load])
            return calls.Confirmation()
        entry_count = self._log.entry_count
        plan, _ = yield from self._log.journal_entry(request.payload)
        if isinstance(request, calls.JournalRequest):
            return calls.Confirmation()
        assert isinstance(plan, Plan)
        is_repeated = self._log.entry_count == entry_count
        tag = Tag(self._term, plan.epoch, plan.attempt)
        conditions = yield from self._log.begin_attempt(tag, plan)
        if is_repeated and conditions.may_have_started:
            return calls.Confirmation(may_have_started=True)
        hops = np.concatenate((plan.schedule.hops, request.reserved_hops))
        yield effects.StartTimeouts(hops, request.ticks, is_led_in_orbit=True)
        self._is_attempt_running = True
        return calls.Confirmation(elapsed_wall_s=self._log.measure_epoch_wall_s())

    def _run_hop(self, node: int, parcel: Parcel) -> Effects[None]:
        hop = self._transmissions[node, parcel]
        if hop.segments and (delayed := self._find_transmission(parcel)) != hop:
            self._transmissions[node, parcel] = delayed
            return
        if hop.due_s < self._time_s:  # an old disk has brought the parcel back
            hop = hop._replace(segments=[])
        target = min(hop.target, self._ground)
        state = yield from self._inspect_nodes([node, target])
        if node in state.down_satellites:
            yield from self._note_failure(node)
            return
        is_sent = False
        reply: Status | None = None
        if hop.segments:
            is_open = not state.is_link_cut(
                hop.source, hop.target, hop.segments[0][0], self._time_s
            )
            is_complete = hop.is_complete and is_open
            is_delivered = is_complete and target not in state.down_satellites
            link = hop.source, hop.target, hop.segments
            call = calls.Transmit(parcel.key, *link, is_complete, is_delivered)
            has_unknown_status = self._failures.keys() - state.down_satellites
            if node == self._ground and (has_unknown_status or not parcel.is_urgent):
                yield from self._persist_clock()
            received = [] if is_delivered else self._list_received_segments(hop, state)
            key = _build_charge_key(parcel, node, self._time_s)
            charges = ChargeWriter(self._log, key, self._time_s)
            loads = self._list_hop_loads(call) + self._list_radio_loads(target, received, False)
            yield from charges.charge_loads(loads)
            status = yield from self._call_node(node, call)
            self._journal.occupancy.add_transmission(parcel.route[0], hop.segments)
            if status is None:
                if is_delivered and target != self._ground:
                    yield from self._note_failure(target)  # it may have the parcel
                return
            if (is_sent := not status.is_refused) and is_delivered:
                reply = yield from self._await_arrival(node, target)
            target_status = reply
            if is_sent and received:
                partial_hop = calls.PartialHop(parcel.key, received, is_sender=False)
                target_status = yield from self._call_node(target, partial_hop)
            if not is_sent or (target_status and target_status.is_refused):
                yield from charges.refund_loads([target] if is_sent else [node, target])
        acknowledge = calls.Acknowledge(
            parcel.key,
            target,
            hop.segments,
            is_sent,
            is_accepted=reply is not None and not reply.is_refused,
            committed_checkpoint=reply.committed_checkpoint if reply else "",
            cause=_find_failure_cause(hop, reply),
            link_factor=1.0 if hop.link_factor is None else hop.link_factor,
        )
        yield from self._call_node(node, acknowledge)

    def _list_received_segments(
        self, hop: Transmission, state: effects.ClusterState
    ) -> calls.Segments:
        """Return when the receiving satellite's radio has run for hop, as far as it has not paid.

        It has paid in _debit_stopped_hops if either end has stopped since the hop began.
        """
        if not hop.segments or hop.target >= self._ground or hop.target in state.down_satellites:
            return []
        start_s = hop.segments[0][0]
        if max(map(self._get_recovery_s, (hop.source, hop.target))) > start_s:
            return []
        cut_s = state.find_link_cut_s(hop.source, hop.target, start_s, self._time_s)
        return clip_segments(hop.segments, min(cut_s, self._time_s))

    def _debit_stopped_hops(self, state: effects.ClusterState, fault_s: float) -> Effects[None]:
        """Debit the hops so far of which an end stops at fault_s, while it can still do that.

        A sender that goes on pays at the hop's end. No node learns anything from these calls.
        """
        stopped, time_s = state.timeline.stops.get(fault_s, ()), math.nextafter(fault_s, -math.inf)
        stops_ground = fault_s in state.timeline.ground_stops_s
        if not (stopped or stops_ground) or time_s < max(self._time_s, self._journal.time_s):
            return
        hops = sorted(self._transmissions.items(), key=lambda item: (item[0][0], item[0][1].key))
        for (node, parcel), hop in hops:
            stops_sender, stops_receiver = (
                end in stopped or (stops_ground and end >= self._ground)
                for end in (hop.source, hop.target)
            )
            if not (hop.segments and (stops_sender or stops_receiver)):
                continue
            hop = self._find_transmission(parcel)
            if not (segments := clip_segments(hop.segments, time_s)):
                continue
            self._time_s, partial_hops = time_s, {}
            if stops_sender and node != self._ground:
                partial_hops[node] = calls.PartialHop(parcel.key, segments, is_sender=True)
            if received := self._list_received_segments(hop, state):
                partial_hops[hop.target] = calls.PartialHop(parcel.key, received, is_sender=False)
            yield from self._debit_partial_hops(
                _build_charge_key(parcel, node, time_s), partial_hops
            )

    def _debit_partial_hops(
        self, key: str, partial_hops: dict[int, calls.PartialHop]
    ) -> Effects[None]:
        """partial_hops is by satellite, with the sender first. If it refuses, nothing was sent."""
        charges, unpaid = ChargeWriter(self._log, key, self._time_s), list(partial_hops)
        yield from charges.charge_loads(
            load
            for satellite, call in partial_hops.items()
            for load in self._list_radio_loads(satellite, call.segments, call.is_sender)
        )
        for satellite, call in partial_hops.items():
            if (status := (yield from self._call_node(satellite, call))) and status.is_refused:
                yield from charges.refund_loads(unpaid)
                return
            unpaid.remove(satellite)

    def _run_batch(self, state: effects.ClusterState) -> Effects[bool]:
        """Run the next hops together, if there are several. Return whether anything has run."""
        predictions = list(islice(self._predict_batch(state), MAX_BATCH_HOP_COUNT))
        hops = [
            BatchedHop(parcel.key, hop.source, hop.target, parcel.route[0], hop.due_s, hop.segments)
            for parcel, hop, _, _ in predictions
        ]
        if len(hops := hops[: count_orderable_hops(hops)]) < 2:
            return False
        key = f"batch at {hops[0].time_s}"
        if self._journal.charged_loads.get_loads(key):
            return False
        batch = HopBatch(hops, self._call_satellites)
        yield from batch.prepare_predicted_hops(predictions)
        if not (hops := batch.hops):
            return False
        transmits = map(calls.build_transmit, hops)
        loads = [load for call in transmits for load in self._list_hop_loads(call)]
        loads += [load for hop in hops for load in hop.step_loads]
        charge = Charge(key=key, time_s=hops[0].time_s, loads=tuple(loads), hops=tuple(hops))
        if self._log.meter is not None and self._log.meter.find_excess(charge):
            return False  # The budget ends at one of these hops.
        yield from self._log.append_record(charge)
        for hop in hops:
            self._journal.occupancy.add_transmission(hop.contact, hop.segments)
        self._time_s = hops[-1].time_s
        if (statuses := (yield from batch.commit_hops())) is None:
            yield from self._abandon_batch(charge)
            yield from self._poll_satellites(sorted(charge.map_debit_times_s()))
        for satellite, status in (statuses or {}).items():
            yield from self._note_status(satellite, status)
        return True

    def _predict_batch(self, state: effects.ClusterState) -> Iterator[PredictedHop]:
        """Yield the next events, for as long as they are hops that are likely to succeed.

        The first is later than any clock, so a satellite's clock shows whether it has saved them.
        """
        if not self.manager.is_leased or self._log.stopping.has_result:
            return  # LeaseManager.min_end_s would change with each hop.
        occupancy, outboxes = copy(self._journal.occupancy), {}
        events = self._list_timers(state.timeline)
        for node, status in self._statuses.items():
            if node != self._ground:
                outboxes[node] = status.parcels
                continue
            for index, parcel in list_queue_heads(status.parcels):
                hop = self._transmissions[node, parcel]
                hop = self._find_transmission(parcel) if hop.segments else hop
                events.append((hop.due_s, HOP, node, index))
        find_transmission = partial(self._find_transmission, occupancy=occupancy)
        time_s = math.nextafter(max(self._time_s, self._journal.time_s), math.inf)
        byte_count = 0
        for item in predict_hops(outboxes, self._transmissions, find_transmission, min(events)):
            parcel, hop = item.parcel, item.transmission
            byte_count += parcel.tensor_byte_count
            if hop.due_s < time_s or byte_count > MAX_BATCH_BYTES:
                return
            if not self._can_batch_hop(parcel, hop, state):
                return
            occupancy.add_transmission(parcel.route[0], hop.segments)
            time_s = hop.due_s
            yield item

    def _can_batch_hop(
        self, parcel: Parcel, hop: Transmission, state: effects.ClusterState
    ) -> bool:
        """Whether _run_hop would deliver parcel to a satellite with the calls of a BatchedHop."""
        if not (hop.segments and hop.is_complete) or hop.target >= self._ground:
            return False
        if hop.target in self._failures or parcel.depositary is not None:
            return False
        if self._journal.charged_loads.get_loads(_build_charge_key(parcel, hop.source, hop.due_s)):
            return False
        return not state.is_link_cut(hop.source, hop.target, hop.segments[0][0], hop.due_s)

    def _complete_batch(self, charge: Charge) -> Effects[None]:
        """Run what an earlier term has left of the batch of charge."""
        down = (yield from self._inspect_nodes([])).down_satellites
        if charge.time_s <= self._time_s:  # The hosts have passed a later fault boundary.
            return
        batch = HopBatch(list(charge.hops), self._call_satellites)
        is_reachable = down.isdisjoint(charge.map_debit_times_s())
        is_prepared = is_reachable and (yield from batch.prepare_inherited_hops())
        if not is_prepared or (yield from batch.commit_hops()) is None:
            yield from self._abandon_batch(charge)

    def _abandon_batch(self, charge: Charge) -> Effects[None]:
        """After a failure outside the scenario, the hops stay charged, and no term repeats them.

        A parcel that its origin has not released is overdue there, and so is routed again.
        """
        self._time_s = charge.hops[-1].time_s
        yield from self._persist_clock()

    def _list_hop_loads(self, call: calls.Transmit) -> list[ChargedLoad]:
        received = call.segments if call.is_delivered else []
        sender_loads = self._list_radio_loads(call.source, call.segments, True)
        return sender_loads + self._list_radio_loads(call.target, received, False)

    def _list_radio_loads(
        self, node: int, segments: calls.Segments, is_sender: bool
    ) -> list[ChargedLoad]:
        if node >= self._ground:
            return []
        energy = self._config.energy
        power_w = float((energy.transmit_w if is_sender else energy.receive_w)[node])
        return [(node, *segment, power_w) for segment in segments]

    def _persist_clock(self) -> Effects[None]:
        """Append an empty Delivery, so that no later term starts before the current time.

        The ground's Transmit writes no durable state. A later term that can poll a satellite of
        _failures could otherwise run earlier events, and reuse the transmission's link interval.
        So could one that finds an old disk, if an urgent parcel can interrupt this one.
        """
        if self._journal.time_s < self._time_s:
            delivery = Delivery(previous_hash=self._log.head_hash, time_s=self._time_s)
            yield from self._log.append_record(delivery)

    def _await_arrival(self, node: int, target: int) -> Effects[Status | None]:
        """Return the answer of target to the parcel of the last call, or None after a failure."""
        tag = Tag(self._term, CALL_EPOCH, self._call_count)
        if target != self._ground:
            return (yield from self._complete_call(tag, target, node))
        reply = yield from self._receive_reply(tag, target, node)
        if isinstance(reply, calls.Arrival):
            return (yield from self._call_ground(tag, reply))
        return None
