"""What a satellite keeps while it leads, and the bundles that it sends."""

import math
from copy import copy
from typing import Literal

import msgspec
from msgspec.structs import replace

from orbital_rebalancer.base.arrays import BoolArray
from orbital_rebalancer.constellation.income import HOUR_S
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
)
from orbital_rebalancer.protocol.orbit.calls import AskService
from orbital_rebalancer.protocol.orbit.courier import Courier
from orbital_rebalancer.protocol.orbit.spending_estimate import SpendingEstimate
from orbital_rebalancer.protocol.orbit.standby_roles import StandbyRoles
from orbital_rebalancer.protocol.stopping import Stop
from orbital_rebalancer.records.arrays import LOOPBACK_CONTACT, HopKind
from orbital_rebalancer.records.lease_rules import (
    CHECKPOINT_SHARE,
    CHECKPOINTS_PER_PASS,
    HEARTBEAT_INTERVAL_SHARE,
    MAX_CHECKPOINT_ROUND_COUNT,
    MAX_HEARTBEAT_EPOCH_COUNT,
    MESSAGE_BUDGET_SHARE,
    MIN_HEARTBEAT_INTERVAL_S,
)
from orbital_rebalancer.records.log import Plan
from orbital_rebalancer.records.routes import RouteRequest, Routing
from orbital_rebalancer.records.schedule import Schedule
from orbital_rebalancer.records.tensor_files import encode_tensors

MAX_REPEATED_SHARE = 0.1
RESEND_DELAY_S = 5.0
"""A report counts as lost if the ground lacks it this long after its planned commit."""
MIN_TAKEOVER_DELAY_S = 1.5
TAKEOVER_LATENCY_FACTOR = 3
"""A standby waits for MIN_TAKEOVER_DELAY_S, and for this many times the last bundle's latency."""

MIN_RELAY_COUNT = 2
"""A checkpoint that fewer relays keep whole is also deposited with a neighbor of the leader."""
MAX_DEPOSIT_RATIO = 2
"""That may cost this multiple of the checkpoint's energy, since a crosslink has two radios."""

Cause = Literal["lease", "handover", "takeover", "restart", "rescue"]
Verdict = Literal["outranked", "abandoned"]


def map_neighbors(schedule: Schedule, silent: BoolArray) -> dict[int, int]:
    """Return, by contact, the satellites that get the plan from the leader and are not silent."""
    hops = schedule.hops
    hops = hops[(hops["kind"] == HopKind.BROADCAST) & (hops["source"] == schedule.leader)]
    hops = hops[hops["contact"] != LOOPBACK_CONTACT]
    return dict(hops[~silent[hops["target"]]][["contact", "target"]].tolist())


class LeaseReturn(msgspec.Struct):
    """A leader that has given its lease back keeps its state until the ground has the report."""

    stop: Stop | None
    stop_limits: tuple[float, float]
    is_expired: bool
    """All three are those of its final Report."""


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
    """If this leader is down beyond that time, a standby may have replaced it."""
    roles: StandbyRoles = msgspec.field(default_factory=StandbyRoles)
    verdict: Verdict | None = None
    """What the rivals in the last epoch's reports imply for this fork."""
    first_rival: tuple[int, float] = (-1, 0.0)
    """The delivered epoch at which a greater rival was first reported, and the time of that."""
    conceded_epoch: int | None = None
    """Set while it lets another fork lead: the last plan that it had admitted at its last wake."""
    concession_count: int = 0
    epoch_s: float = 0.0
    """The duration of its last plan."""
    interruption_count: int = 0
    """The consecutive epochs during which this leader has failed."""
    follows_outage: bool = False
    predecessors: tuple[int, ...] = ()
    """See PlannerInput, and the satellites that it replaces. Both hold for its first plan."""
    shortfalls_wh: dict[int, float] = {}
    """What the last reports say is missing from the estimated levels."""
    bundle_energy_wh: float = 0.0
    """See Commit."""
    standby_wh: float = 0.0
    """What the sums and the steps of the standbys cost in the last epoch."""
    lease_return: LeaseReturn | None = None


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
        self.spending = SpendingEstimate(config, courier, replica, tenure)
        self._compute_w = config.energy.compute_w
        self._resend_delay_s = config.scenario.ground.round_overhead_s + RESEND_DELAY_S
        self.posted_checkpoint = b""

    def measure_checkpoint(self) -> Effects[None]:
        """Route a checkpoint without sending it, if a budget needs its cost before the first."""
        downlink, courier = self._tenure.downlink, self._courier
        if self.spending.has_budget and downlink.checkpoint_size is None:
            bundle = Bundle(lease=self._lease, tensors=self._server.encode_checkpoint())
            request = courier.build_request(self._ground, bundle, self._replica.state)
            if (routing := (yield from courier.route_request(request))).routes:
                downlink.checkpoint_size = len(bundle.tensors), routing.energy_wh / request.bits

    def _post_bundle(
        self, destination: int, bundle: Bundle, routing: Routing, depositary: int | None = None
    ) -> float:
        """Return the planned arrival, which is infinite without a route."""
        self._tenure.bundle_energy_wh += routing.energy_wh
        self._courier.post_bundle(destination, bundle, routing, depositary)
        return routing.arrival_s

    def _send_bundle(self, destination: int, bundle: Bundle) -> Effects[float]:
        routing = yield from self._courier.route_bundle(destination, bundle, self._replica.state)
        return self._post_bundle(destination, bundle, routing)

    def _compute_interval_s(self, time_s: float) -> float:
        replica = self._replica
        return compute_heartbeat_interval_s(time_s, replica.state, replica.notice.time_s)

    def send_heartbeat(self, leader: int, busy_until_s: float) -> Effects[None]:
        """Promise the next heartbeat from leader, which cannot send one before busy_until_s."""
        send_s = busy_until_s + self._compute_interval_s(self._courier.time_s)
        self._tenure.downlink.next_heartbeat = leader, send_s
        arrival_s = yield from self._courier.predict_arrival_s(leader, self._ground, send_s)
        downlink = self._tenure.downlink
        heartbeat = Heartbeat(
            lease=self._lease, leader=leader, next_arrival_s=arrival_s, branch=downlink.branch
        )
        if self._tenure.conceded_epoch is not None:
            heartbeat = replace(heartbeat, head_hash=self._replica.head_hash)
        downlink.heartbeat_s = arrival_s = yield from self._send_bundle(self._ground, heartbeat)
        if self.spending.has_budget and downlink.answer_due_s == math.inf and arrival_s < math.inf:
            downlink.answer_due_s = yield from self._predict_answer_due_s(leader, arrival_s)

    def _predict_answer_due_s(self, leader: int, heartbeat_s: float) -> Effects[float]:
        """Return infinity if the ground omits the answer, so that its silence says nothing."""
        notice = self._replica.notice
        request = self._courier.build_request(leader, notice)
        routing = yield from self._courier.route_request(
            replace(request, source=self._ground, ready_s=heartbeat_s)
        )
        if notice.answer_wh + routing.energy_wh > MESSAGE_BUDGET_SHARE * self.spending.budget_wh:
            return math.inf
        return routing.arrival_s + self._compute_interval_s(routing.arrival_s)

    def confirm_stop(self) -> Effects[None]:
        """Send the last bundle of this fork."""
        heartbeat = Heartbeat(lease=self._lease, leader=None, next_arrival_s=0.0)
        heartbeat = replace(heartbeat, busy_until_s=self._replica.state.time_s)
        yield from self._send_bundle(self._ground, heartbeat)

    def renew_heartbeat(self, busy_until_s: float) -> Effects[bool]:
        """Send a heartbeat if the ground expects one before busy_until_s. Return whether so.

        A leader that lacks a standby's role also sends one as soon as a new notice could free it.
        """
        tenure, time_s = self._tenure, self._courier.time_s
        sender, send_s = tenure.downlink.next_heartbeat or (None, 0.0)
        has_waited = time_s >= tenure.downlink.heartbeat_s + MIN_HEARTBEAT_INTERVAL_S
        epoch, max_count = self._replica.state.epoch, MAX_HEARTBEAT_EPOCH_COUNT
        has_long_tail = HEARTBEAT_INTERVAL_SHARE * epoch > max_count and epoch % max_count == 0
        needs_notice = (tenure.roles.awaits_commit or has_long_tail) and has_waited
        if is_due := sender != self._courier.node or send_s < busy_until_s or needs_notice:
            yield from self.send_heartbeat(self._courier.node, busy_until_s)
        return is_due

    def report_progress(self, schedule: Schedule, plan_wh: float) -> Effects[None]:
        """Send what is due before the epoch of schedule, which spends plan_wh."""
        downlink, deadline_s = self._tenure.downlink, schedule.deadline_s
        round_count = self._replica.state.round_count
        is_heartbeat_due = yield from self.renew_heartbeat(deadline_s)
        self._forget_reports(is_all=False)
        if new_round_count := round_count - downlink.checkpoint_round_count:
            is_due = new_round_count >= min(
                int(CHECKPOINT_SHARE * round_count), MAX_CHECKPOINT_ROUND_COUNT
            )
            is_due |= deadline_s - downlink.checkpoint_s >= 2 * CHECKPOINT_SHARE * deadline_s
        else:
            # The first report of a contested fork abandons the others, which may be training.
            is_due = is_heartbeat_due and not self._tenure.roles.succession
        is_due &= self._courier.time_s >= downlink.probation_end_s
        if is_due and not (downlink.in_flight and self._courier.time_s < downlink.pause_end_s):
            yield from self._send_report(schedule, plan_wh)

    def send_final_report(self, lease_return: LeaseReturn) -> Effects[None]:
        """Send everything that is not known to be committed.

        If no route can carry that, the lease ends after the reports in flight.
        """
        tenure, previous = self._tenure, copy(self._tenure.downlink)
        self._forget_reports(is_all=True)
        if (yield from self._post_final_report(self._build_report(), lease_return)):
            return
        tenure.downlink = previous
        self._forget_reports(is_all=False)
        report = replace(self._build_report(), entries=[], tensors=b"")
        yield from self._post_final_report(report, lease_return)

    def _post_final_report(self, report: Report, lease_return: LeaseReturn) -> Effects[bool]:
        """A heartbeat follows it, so that the ground probes if the report is lost."""
        report = replace(
            report,
            is_final=True,
            is_expired=lease_return.is_expired,
            stop=lease_return.stop,
            stop_limits=lease_return.stop_limits,
        )
        routing = yield from self._courier.route_request(request := self._build_request(report))
        if not routing.routes:
            return False
        report = replace(report, energy_wh=self._tenure.bundle_energy_wh + routing.energy_wh)
        yield from self._post_report(report, request, routing)
        arrival_s = max(arrival_s for _, arrival_s in self._tenure.downlink.in_flight)
        yield from self.send_heartbeat(report.leader, arrival_s)
        return True

    def answer_final_probe(self, lease_return: LeaseReturn) -> Effects[None]:
        """Send the final report again, unless it may still arrive."""
        self._forget_reports(is_all=False)
        in_flight, time_s = self._tenure.downlink.in_flight, self._courier.time_s
        if in_flight and in_flight[-1][0] == self._replica.head_hash:
            yield from self.send_heartbeat(self._courier.node, max(in_flight[-1][1], time_s))
        else:
            yield from self.send_final_report(lease_return)

    def _forget_reports(self, is_all: bool) -> None:
        """Drop the committed reports from in_flight, and all of them if one was lost."""
        downlink, notice = self._tenure.downlink, self._replica.notice
        digests = {digest for digest, _ in self._replica.tail}
        in_flight = [report for report in downlink.in_flight if report[0] in digests]
        is_overdue = in_flight and in_flight[0][1] + self._resend_delay_s < notice.time_s
        if is_overdue and notice.time_s < notice.reassembly_deadline_s and not is_all:
            downlink.pause_end_s = math.inf
        elif is_all or is_overdue:
            in_flight, downlink.has_lost_report = [], True
            downlink.checkpoint_s = downlink.pause_end_s = 0.0
        if not in_flight:
            downlink.pause_end_s = min(downlink.pause_end_s, self._courier.time_s)
            downlink.checkpoint_round_count = max(notice.version_rounds, default=0)
        downlink.in_flight = in_flight

    def _build_report(self) -> Report:
        """Return the entries after the reports in flight, and a checkpoint if they have a round."""
        replica, downlink = self._replica, self._tenure.downlink
        parent_hash = downlink.in_flight[-1][0] if downlink.in_flight else replica.notice.head_hash
        has_checkpoint = replica.state.round_count > downlink.checkpoint_round_count
        return Report(
            lease=self._lease,
            tensors=self._server.encode_checkpoint() if has_checkpoint else b"",
            leader=self._courier.node,
            parent_hash=parent_hash,
            entries=replica.list_entries_after(parent_hash) or [],
        )

    def _build_request(self, report: Report) -> RouteRequest:
        return self._courier.build_request(self._ground, report, self._replica.state)

    def _send_report(self, schedule: Schedule, plan_wh: float) -> Effects[None]:
        replica, downlink, courier = self._replica, self._tenure.downlink, self._courier
        report = self._build_report()
        if not report.entries:
            return
        if downlink.pause_end_s or replica.state.silent.any() or replica.state.failed_links:
            # After failures, a report that is not much larger for it depends on no earlier one.
            tensor_bits = courier.count_bits(len(report.tensors), len(report.tensors))
            if 8 * sum(len(entry) for _, entry in replica.tail) < MAX_REPEATED_SHARE * tensor_bits:
                report = replace(report, parent_hash=replica.notice.head_hash, entries=replica.tail)
        routing = yield from courier.route_request(request := self._build_request(report))
        if downlink.in_flight and report.tensors:
            unloaded = yield from courier.route_request(replace(request, free_s={}))
            if routing.arrival_s > (1 + CHECKPOINT_SHARE) * unloaded.arrival_s:
                return
        if report.tensors:
            interval_s = courier.time_s * max(CHECKPOINT_SHARE, 1 / replica.state.round_count)
            delay_s = CHECKPOINTS_PER_PASS * interval_s
            # The target needs several versions, so none is left out if the budget ends first.
            delay_wh = plan_wh * delay_s / (schedule.deadline_s - courier.time_s)
            is_later_affordable = self.spending.can_afford(delay_wh + routing.energy_wh)
            if is_later_affordable and courier.time_s + delay_s < routing.arrival_s < math.inf:
                later_request = replace(request, ready_s=courier.time_s + delay_s)
                later = yield from courier.route_request(later_request)
                if later.arrival_s < routing.arrival_s + interval_s:
                    return
        if routing.routes and self.spending.can_afford(plan_wh + routing.energy_wh):
            depositary = yield from self._reserve_deposit(report, routing, schedule, plan_wh)
            yield from self._post_report(report, request, routing, depositary)

    def _reserve_deposit(
        self, report: Report, routing: Routing, schedule: Schedule, plan_wh: float
    ) -> Effects[int | None]:
        """Return the neighbor that gets a copy of report, if one is needed and is cheap."""
        route, *other_routes = routing.routes
        if not report.tensors or (len(route) > MIN_RELAY_COUNT and not other_routes):
            return None
        neighbors = map_neighbors(schedule, self._replica.state.silent)
        neighbor = next((node for contact, node in neighbors.items() if contact != route[0]), None)
        if neighbor is None:
            return None
        deposit = yield from self._courier.route_bundle(neighbor, report, self._replica.state)
        is_affordable = self.spending.can_afford(plan_wh + routing.energy_wh + deposit.energy_wh)
        is_affordable &= deposit.energy_wh <= MAX_DEPOSIT_RATIO * routing.energy_wh
        if not (deposit.routes and is_affordable):
            return None
        self._tenure.bundle_energy_wh += deposit.energy_wh
        return neighbor

    def _post_report(
        self, report: Report, request: RouteRequest, routing: Routing, depositary: int | None = None
    ) -> Effects[None]:
        downlink = self._tenure.downlink
        self._post_bundle(self._ground, report, routing, depositary)
        downlink.in_flight.append((report.head_hash, routing.arrival_s))
        downlink.unanswered_wh += routing.energy_wh
        if downlink.has_lost_report:
            downlink.has_lost_report, downlink.pause_end_s = False, routing.arrival_s
        if report.tensors:
            yield from self._server.publish_checkpoint(report.tensors)
            self.posted_checkpoint = report.tensors
            downlink.checkpoint_round_count = self._replica.state.round_count
            downlink.checkpoint_s = self._courier.time_s
            downlink.checkpoint_size = len(report.tensors), routing.energy_wh / request.bits

    def hand_over(self, successor: int) -> Effects[bool]:
        """Send the whole state to successor, and return whether it has a route."""
        replica, tenure = self._replica, self._tenure
        yield from self.dismiss_standbys(replica.state.epoch)
        bundle = Replication(
            lease=self._lease,
            tensors=encode_tensors(self._server.state),
            epoch=replica.state.epoch,
            replica=replica,
            downlink=tenure.downlink,
            roles=tenure.roles,
        )
        routing = yield from self._courier.route_bundle(successor, bundle, replica.state)
        if not (routing.routes and self.spending.can_afford(routing.energy_wh)):
            return False
        yield from self.send_heartbeat(successor, routing.arrival_s)
        bundle = replace(bundle, energy_wh=tenure.bundle_energy_wh + routing.energy_wh)
        return self._post_bundle(successor, bundle, routing) < math.inf

    def dismiss_standbys(self, epoch: int, kept: tuple[int, ...] = ()) -> Effects[None]:
        tenure = self._tenure
        for standby in sorted({*tenure.standbys, *tenure.roles.appointed}.difference(kept)):
            appointment = tenure.roles.get_first_epoch(standby, epoch)
            tenure.standbys.pop(standby, None)
            tenure.roles.dismiss_standby(standby)
            dismissal = Replication(
                lease=self._lease, epoch=epoch, appointment=appointment, leader=self._courier.node
            )
            yield from self._send_bundle(standby, dismissal)

    def _predict_replication_s(self, standby: int, tensors: bytes, time_s: float) -> Effects[float]:
        """Return when a bundle with tensors that leaves at time_s will reach standby."""
        bundle = Bundle(lease=self._lease, tensors=tensors)
        request = self._courier.build_request(standby, bundle, self._replica.state)
        routing: Routing = yield AskService(replace(request, ready_s=time_s))
        return routing.arrival_s

    def replicate_plan(self, plan: Plan, last_sum: bytes) -> Effects[dict[int, float]]:
        """Bring the standbys up to plan, and return when each takes over.

        last_sum is that of the epoch before plan.
        """
        replica, tenure, deadline_s = self._replica, self._tenure, plan.schedule.deadline_s
        yield from self.dismiss_standbys(plan.epoch, plan.schedule.standbys)
        takeovers_s, takeover_s, tenure.standby_wh = {}, deadline_s, 0.0
        appointments = {
            node: tenure.roles.get_first_epoch(node, plan.epoch) for node in plan.schedule.standbys
        }
        for standby in plan.schedule.standbys:
            parent_hash, state_arrival_s = tenure.standbys.pop(standby, (b"", 0.0))
            bundle = Replication(
                lease=self._lease,
                epoch=plan.epoch,
                takeover_s=takeover_s,
                appointment=appointments.pop(standby),
                later_standbys=dict(appointments),
            )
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
            next_arrival_s = yield from self._predict_replication_s(standby, last_sum, deadline_s)
            if takeover_s + delay_s <= next_arrival_s < math.inf:
                takeover_s = next_arrival_s  # the next Replication has to wait for a contact
            bundle = replace(bundle, takeover_s=takeover_s + delay_s)
            if self._post_bundle(standby, bundle, routing) < math.inf:
                takeovers_s[standby] = takeover_s = bundle.takeover_s
                state_arrival_s = routing.arrival_s if entries is None else state_arrival_s
                tenure.standbys[standby] = replica.head_hash, state_arrival_s
                tenure.roles.appoint_standby(standby, plan.epoch)
                step_wh = plan.schedule.step_s * float(self._compute_w[standby]) / HOUR_S
                tenure.bundle_energy_wh += step_wh
                tenure.standby_wh += step_wh + (0.0 if entries is None else routing.energy_wh)
        tenure.takeover_s = min(takeovers_s.values(), default=math.inf)
        return takeovers_s
