"""What a satellite keeps while it leads, and the bundles that it sends."""

import math
from typing import Literal

import msgspec
from msgspec.structs import replace

from orbital_rebalancer.protocol.effects import Effects
from orbital_rebalancer.protocol.leader_config import LeaderConfig
from orbital_rebalancer.protocol.model_server import ModelServer
from orbital_rebalancer.protocol.orbit.bundles import (
    Bundle,
    DownlinkState,
    Heartbeat,
    Replica,
    Replication,
    Report,
    compute_heartbeat_interval_s,
    split_budget_wh,
)
from orbital_rebalancer.protocol.orbit.calls import AskService
from orbital_rebalancer.protocol.orbit.courier import Courier
from orbital_rebalancer.protocol.stopping import Stop
from orbital_rebalancer.records.log import Plan
from orbital_rebalancer.records.routes import Routing
from orbital_rebalancer.records.tensor_files import encode_tensors

CHECKPOINT_SHARE = 0.02
"""A checkpoint follows each such share of the rounds or of the mission time so far.

It is left out if earlier ones would delay it by more than this share of the mission time.
"""
MAX_REPEATED_SHARE = 0.1
CHECKPOINTS_PER_PASS = 5
"""It is also left out if one that follows this many intervals later would arrive about as soon."""
RESEND_DELAY_S = 5.0
"""A report counts as lost if the ground lacks it this long after its planned arrival."""
MIN_TAKEOVER_DELAY_S = 1.5
TAKEOVER_LATENCY_FACTOR = 3
"""A standby waits for MIN_TAKEOVER_DELAY_S, and for this many times the last bundle's latency."""

Cause = Literal["lease", "handover", "takeover", "restart"]


class Tenure(msgspec.Struct, kw_only=True):
    """The durable state of one satellite's leadership."""

    due_s: float
    cause: Cause | None
    """Set until the Succession entry is written."""
    stop: Stop | None = None
    """Why the last epoch ends the job."""
    downlink: DownlinkState = msgspec.field(default_factory=DownlinkState)
    standbys: dict[int, tuple[bytes, float]] = {}
    """By standby, the last entry sent to it and the planned arrival of the server's state."""
    takeover_s: float = math.inf
    """If this leader is down beyond that time, a standby has replaced it."""
    outranked: tuple[int, float, float] | None = None
    """The delivered epoch, and the first and last time since at which a rival had a higher rank."""
    shortfalls_wh: dict[int, float] = {}
    """What the last reports say is missing from the estimated levels."""
    bundle_energy_wh: float = 0.0
    """The planned energy of the bundles since the last commit."""


class LeaderOutbox:
    """Sends a leader's entries and tensors to the ground, its standbys and its successor."""

    def __init__(
        self,
        config: LeaderConfig,
        courier: Courier,
        server: ModelServer,
        replica: Replica,
        tenure: Tenure,
    ) -> None:
        self._courier, self._server, self._replica, self._tenure = courier, server, replica, tenure
        self._ground, self._lease = len(replica.state.silent), replica.notice.lease
        self._allowance_wh, _ = split_budget_wh(config.scenario.training.energy_budget_wh)

    def reserve_energy(self, energy_wh: float) -> None:
        """Keep the bundles from using what the open plan needs of the budget."""
        self._allowance_wh -= energy_wh

    def _post_bundle(self, destination: int, bundle: Bundle, routing: Routing) -> float:
        """Return the planned arrival, which is infinite without a route or the energy for it."""
        energy_wh = self._tenure.bundle_energy_wh + routing.energy_wh
        if self._replica.state.spent_wh + energy_wh > self._allowance_wh:
            return math.inf
        self._tenure.bundle_energy_wh = energy_wh
        self._courier.post_bundle(destination, bundle, routing)
        return routing.arrival_s

    def _send_bundle(self, destination: int, bundle: Bundle) -> Effects[float]:
        routing = yield from self._courier.route_bundle(destination, bundle, self._replica.state)
        return self._post_bundle(destination, bundle, routing)

    def send_heartbeat(self, leader: int, busy_until_s: float) -> Effects[None]:
        """Promise the next heartbeat from leader, which cannot send one before busy_until_s."""
        send_s = busy_until_s + compute_heartbeat_interval_s(self._courier.time_s)
        self._tenure.downlink.next_heartbeat = leader, send_s
        arrival_s = yield from self._courier.predict_arrival_s(leader, self._ground, send_s)
        heartbeat = Heartbeat(lease=self._lease, leader=leader, next_arrival_s=arrival_s)
        yield from self._send_bundle(self._ground, heartbeat)

    def confirm_stop(self) -> Effects[None]:
        heartbeat = Heartbeat(lease=self._lease, leader=None, next_arrival_s=0.0)
        yield from self._send_bundle(self._ground, heartbeat)

    def withdraw_reports(self) -> Effects[None]:
        digests = [digest for digest, _ in self._tenure.downlink.in_flight]
        heartbeat = Heartbeat(lease=self._lease, leader=None, next_arrival_s=0.0, withdrawn=digests)
        yield from self._send_bundle(self._ground, heartbeat)

    def report_progress(self, deadline_s: float) -> Effects[None]:
        """Send what is due before an epoch that lasts until deadline_s."""
        downlink, satellite = self._tenure.downlink, self._courier.node
        round_count = self._replica.state.round_count
        sender, send_s = downlink.next_heartbeat or (None, 0.0)
        if is_heartbeat_due := sender != satellite or send_s < deadline_s:
            yield from self.send_heartbeat(satellite, deadline_s)
        self._forget_reports(is_all=False)
        if new_round_count := round_count - downlink.checkpoint_round_count:
            is_due = new_round_count >= int(CHECKPOINT_SHARE * round_count)
            is_due |= deadline_s - downlink.checkpoint_s >= 2 * CHECKPOINT_SHARE * deadline_s
        else:
            is_due = is_heartbeat_due
        if is_due and not (downlink.in_flight and self._courier.time_s < downlink.pause_end_s):
            yield from self._send_report(False, None)

    def return_lease(self, stop: Stop | None) -> Effects[None]:
        """Send everything that is not known to be committed. With stop, the job ends."""
        self._forget_reports(is_all=True)
        yield from self._send_report(True, stop)
        if in_flight := self._tenure.downlink.in_flight:
            yield from self.send_heartbeat(self._courier.node, in_flight[-1][1])

    def _forget_reports(self, is_all: bool) -> None:
        """Drop the committed reports from in_flight, and all of them if one was lost."""
        downlink, notice = self._tenure.downlink, self._replica.notice
        digests = {digest for digest, _ in self._replica.tail}
        in_flight = [report for report in downlink.in_flight if report[0] in digests]
        is_overdue = in_flight and in_flight[0][1] + RESEND_DELAY_S < notice.time_s
        if is_overdue and notice.time_s < notice.reassembly_deadline_s and not is_all:
            downlink.pause_end_s = math.inf
        elif is_all or is_overdue:
            in_flight, downlink.has_lost_report = [], True
            downlink.checkpoint_s = downlink.pause_end_s = 0.0
        if not in_flight:
            downlink.pause_end_s = min(downlink.pause_end_s, self._courier.time_s)
            downlink.checkpoint_round_count = max(notice.version_rounds, default=0)
        downlink.in_flight = in_flight

    def _send_report(self, is_final: bool, stop: Stop | None) -> Effects[None]:
        replica, downlink, courier = self._replica, self._tenure.downlink, self._courier
        parent_hash = downlink.in_flight[-1][0] if downlink.in_flight else replica.notice.head_hash
        entries = replica.list_entries_after(parent_hash) or []
        if not (entries or is_final):
            return
        has_checkpoint = replica.state.round_count > downlink.checkpoint_round_count
        report = Report(
            lease=self._lease,
            tensors=self._server.encode_checkpoint() if has_checkpoint else b"",
            leader=courier.node,
            parent_hash=parent_hash,
            entries=entries,
            is_final=is_final,
            is_expired=courier.time_s >= replica.notice.expiry_s,
            stop=stop,
        )
        if downlink.pause_end_s or replica.state.suspects.any():
            # After failures, a report that is not much larger for it depends on no earlier one.
            tensor_bits = courier.count_bits(len(report.tensors), len(report.tensors))
            if 8 * sum(len(entry) for _, entry in replica.tail) < MAX_REPEATED_SHARE * tensor_bits:
                report = replace(report, parent_hash=replica.notice.head_hash, entries=replica.tail)
        request = courier.build_request(self._ground, report, replica.state)
        routing: Routing = yield AskService(request)
        if downlink.in_flight and has_checkpoint:
            unloaded: Routing = yield AskService(replace(request, free_s={}))
            if routing.arrival_s > (1 + CHECKPOINT_SHARE) * unloaded.arrival_s:
                return
        if has_checkpoint and not is_final:
            interval_s = courier.time_s * max(CHECKPOINT_SHARE, 1 / replica.state.round_count)
            later_s = courier.time_s + CHECKPOINTS_PER_PASS * interval_s
            if later_s < routing.arrival_s < math.inf:
                later: Routing = yield AskService(replace(request, ready_s=later_s))
                if later.arrival_s < routing.arrival_s + interval_s:
                    return
        report = replace(report, energy_wh=self._tenure.bundle_energy_wh + routing.energy_wh)
        if self._post_bundle(self._ground, report, routing) < math.inf:
            downlink.in_flight.append((replica.head_hash, routing.arrival_s))
            if downlink.has_lost_report:
                downlink.has_lost_report, downlink.pause_end_s = False, routing.arrival_s
            if has_checkpoint:
                yield from self._server.publish_checkpoint(report.tensors)
                downlink.checkpoint_round_count = replica.state.round_count
                downlink.checkpoint_s, downlink.checkpoint_wh = courier.time_s, routing.energy_wh

    def hand_over(self, successor: int) -> Effects[bool]:
        """Send the whole state to successor, and return whether it has a route."""
        replica, tenure = self._replica, self._tenure
        bundle = Replication(
            lease=self._lease,
            tensors=encode_tensors(self._server.state),
            epoch=replica.state.epoch,
            replica=replica,
            downlink=tenure.downlink,
        )
        routing = yield from self._courier.route_bundle(successor, bundle, replica.state)
        if routing.arrival_s == math.inf:
            return False
        yield from self.send_heartbeat(successor, routing.arrival_s)
        bundle = replace(bundle, energy_wh=tenure.bundle_energy_wh + routing.energy_wh)
        return self._post_bundle(successor, bundle, routing) < math.inf

    def dismiss_standbys(self, epoch: int, kept: tuple[int, ...] = ()) -> Effects[None]:
        for standby in sorted(self._tenure.standbys.keys() - kept):
            del self._tenure.standbys[standby]
            yield from self._send_bundle(standby, Replication(lease=self._lease, epoch=epoch))

    def replicate_plan(self, plan: Plan, last_sum: bytes) -> Effects[dict[int, float]]:
        """Bring the standbys up to plan, and return when each takes over.

        last_sum is that of the epoch before plan.
        """
        replica, tenure, deadline_s = self._replica, self._tenure, plan.schedule.deadline_s
        yield from self.dismiss_standbys(plan.epoch, plan.schedule.standbys)
        takeovers_s, takeover_s = {}, deadline_s
        for standby in plan.schedule.standbys:
            parent_hash, state_arrival_s = tenure.standbys.pop(standby, (b"", 0.0))
            bundle = Replication(lease=self._lease, epoch=plan.epoch, takeover_s=takeover_s)
            if (entries := replica.list_entries_after(parent_hash)) is None:
                bundle = replace(
                    bundle, tensors=encode_tensors(self._server.state), replica=replica
                )
            else:
                bundle = replace(bundle, tensors=last_sum, parent_hash=parent_hash, entries=entries)
                bundle = replace(bundle, notice=replica.notice)
            routing = yield from self._courier.route_bundle(standby, bundle, replica.state)
            latency_s = routing.arrival_s - self._courier.time_s
            delay_s = MIN_TAKEOVER_DELAY_S + TAKEOVER_LATENCY_FACTOR * latency_s
            bundle = replace(bundle, takeover_s=takeover_s + delay_s)
            if self._post_bundle(standby, bundle, routing) < math.inf:
                takeovers_s[standby] = takeover_s = bundle.takeover_s
                state_arrival_s = routing.arrival_s if entries is None else state_arrival_s
                tenure.standbys[standby] = replica.head_hash, state_arrival_s
        tenure.takeover_s = min(takeovers_s.values(), default=math.inf)
        return takeovers_s
