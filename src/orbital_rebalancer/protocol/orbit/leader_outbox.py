"""The bundles that a leading satellite sends."""

import math
from bisect import bisect_right
from copy import copy
from itertools import accumulate

from msgspec.structs import replace

from orbital_rebalancer.base.arrays import BoolArray
from orbital_rebalancer.constellation.income import HOUR_S
from orbital_rebalancer.protocol.effects import Effects
from orbital_rebalancer.protocol.leading.leader_config import LeaderConfig
from orbital_rebalancer.protocol.leading.model_server import ModelServer
from orbital_rebalancer.protocol.orbit.bundle_forwarder import COPY_COUNTS, BundleForwarder
from orbital_rebalancer.protocol.orbit.bundles import (
    Bundle,
    Heartbeat,
    Replica,
    Replication,
    Report,
    compute_heartbeat_interval_s,
)
from orbital_rebalancer.protocol.orbit.calls import AskService
from orbital_rebalancer.protocol.orbit.leader_state import LeaseReturn, OrbitLeaderState
from orbital_rebalancer.protocol.orbit.spending_estimate import SpendingEstimate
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
from orbital_rebalancer.training.convergence import TARGET_STREAK

REPEATED_SHARE = 0.1
"""A report repeats the newest entries of earlier ones, up to this ratio to its checkpoint's size.

The ground can then commit it without them. The leader learns of a loss only after a round trip.
"""
MAX_REPEATED_SHARE = 1.0
"""That ratio, once the leader knows of a failure."""
RESEND_DELAY_S = 5.0
"""A report counts as lost if the ground lacks it this long after its planned commit."""
MAX_LEADERSHIP_TRANSFER_DELAY_S = 10.0
"""A leadership transfer avoids the known failures only if that delays it by no more than this."""
MIN_TAKEOVER_DELAY_S = 1.5
TAKEOVER_LATENCY_FACTOR = 3
"""A standby waits for MIN_TAKEOVER_DELAY_S, and for this many times the last bundle's latency."""

MIN_RELAY_COUNT = 2
"""A checkpoint that fewer relays keep whole is also deposited with a neighbor of the leader."""
MAX_DEPOSIT_RATIO = 2
"""That may cost this multiple of the checkpoint's energy, since a crosslink has two radios."""


def map_neighbors(schedule: Schedule, silent: BoolArray) -> dict[int, int]:
    """Return, by contact, the satellites that get the plan from the leader and are not silent."""
    hops = schedule.hops
    hops = hops[(hops["kind"] == HopKind.BROADCAST) & (hops["source"] == schedule.leader)]
    hops = hops[hops["contact"] != LOOPBACK_CONTACT]
    return dict(hops[~silent[hops["target"]]][["contact", "target"]].tolist())


class LeaderOutbox:
    """Sends a leader's entries and tensors to the ground, its standbys and its successor."""

    def __init__(
        self,
        config: LeaderConfig,
        forwarder: BundleForwarder,
        server: ModelServer,
        replica: Replica,
        leader_state: OrbitLeaderState,
    ) -> None:
        self._forwarder = forwarder
        self._server = server
        self._replica = replica
        self._leader_state = leader_state
        self._ground, self._lease = len(replica.state.silent), replica.renewal.lease
        self.spending = SpendingEstimate(config, forwarder, replica, leader_state)
        self._compute_w = config.energy.compute_w
        self._resend_delay_s = config.scenario.ground.round_overhead_s + RESEND_DELAY_S
        self.posted_checkpoint = b""
        self.posted_steps: dict[int, Replication] = {}
        """By standby, the bundles with a sum that replicate_plan has posted."""

    @property
    def _has_failures(self) -> bool:
        """Whether this leader knows of a failed satellite or link, or has lost a report."""
        state, downlink = self._replica.state, self._leader_state.downlink
        return bool(state.silent.any() or state.failed_links or downlink.pause_end_s)

    def measure_checkpoint(self) -> Effects[None]:
        """Route a checkpoint without sending it, if a budget needs its cost before the first."""
        downlink, forwarder = self._leader_state.downlink, self._forwarder
        if self.spending.has_budget and downlink.checkpoint_size is None:
            bundle = Bundle(lease=self._lease, tensors=self._server.encode_checkpoint())
            request = forwarder.build_request(self._ground, bundle, self._replica.state)
            if (routing := (yield from forwarder.route_request(request))).routes:
                downlink.checkpoint_size = len(bundle.tensors), routing.energy_wh / request.bits

    def _post_bundle(
        self, destination: int, bundle: Bundle, routing: Routing, depositary: int | None = None
    ) -> float:
        """Return the planned arrival, which is infinite without a route."""
        self._leader_state.bundle_energy_wh += routing.energy_wh
        has_all_entries = isinstance(bundle, Report) and self._has_all_entries(bundle)
        self._forwarder.post_bundle(destination, bundle, routing, depositary, has_all_entries)
        return routing.arrival_s

    def _has_all_entries(self, report: Report) -> bool:
        return report.parent_hash == self._replica.renewal.head_hash

    def _send_bundle(self, destination: int, bundle: Bundle) -> Effects[float]:
        routing = yield from self._forwarder.route_bundle(destination, bundle, self._replica.state)
        return self._post_bundle(destination, bundle, routing)

    def _compute_interval_s(self, time_s: float) -> float:
        replica = self._replica
        return compute_heartbeat_interval_s(time_s, replica.state, replica.renewal.time_s)

    def _build_heartbeat(self, leader: int, needs_renewal: bool) -> Heartbeat:
        return Heartbeat(
            lease=self._lease,
            leader=leader,
            next_arrival_s=self._leader_state.downlink.promised_s,
            branch=self._replica.list_digest_prefixes(),
            time_s=self._forwarder.time_s,
            needs_renewal=needs_renewal,
        )

    def _renew_promise(self, leader: int, busy_until_s: float) -> Effects[None]:
        """Promise the next heartbeat from leader, which cannot send one before busy_until_s."""
        forwarder, downlink = self._forwarder, self._leader_state.downlink
        send_s = busy_until_s + self._compute_interval_s(forwarder.time_s)
        downlink.next_heartbeat = leader, send_s
        downlink.promised_s = yield from forwarder.predict_arrival_s(
            leader, self._ground, send_s, self._replica.state
        )

    def _await_renewal(self, leader: int, busy_until_s: float, arrival_s: float) -> Effects[None]:
        """A heartbeat that asks for one is planned to reach the ground at arrival_s."""
        downlink = self._leader_state.downlink
        downlink.heartbeat_s = arrival_s
        downlink.next_renewal_s = busy_until_s + self._compute_interval_s(self._forwarder.time_s)
        if self.spending.has_budget and downlink.answer_due_s == math.inf and arrival_s < math.inf:
            downlink.answer_due_s = yield from self._predict_answer_due_s(leader, arrival_s)

    def send_heartbeat(self, leader: int, busy_until_s: float) -> Effects[None]:
        """See _renew_promise."""
        yield from self._renew_promise(leader, busy_until_s)
        heartbeat = self._build_heartbeat(leader, needs_renewal=True)
        arrival_s = yield from self._send_bundle(self._ground, heartbeat)
        yield from self._await_renewal(leader, busy_until_s, arrival_s)

    def _replace_heartbeat(
        self, report: Report, arrival_s: float, busy_until_s: float
    ) -> Effects[Report]:
        """Let report do the work of the next heartbeat, if it arrives in time and nothing fails.

        It makes a new promise only if the next report might be too late for the present one, since
        that delays the detection of a failure.
        """
        downlink, node = self._leader_state.downlink, self._forwarder.node
        if self._has_failures or downlink.was_probed or arrival_s > downlink.promised_s:
            return report
        time_s = self._forwarder.time_s
        gap_s = busy_until_s - time_s + CHECKPOINT_SHARE * time_s
        send_s = downlink.next_heartbeat[1] if downlink.next_heartbeat else 0.0
        if min(downlink.promised_s - arrival_s, send_s - busy_until_s) < gap_s:
            yield from self._renew_promise(node, busy_until_s)
        if needs_renewal := downlink.next_renewal_s < busy_until_s:
            yield from self._await_renewal(node, busy_until_s, arrival_s)
        return replace(report, heartbeat=self._build_heartbeat(node, needs_renewal))

    def _predict_answer_due_s(self, leader: int, heartbeat_s: float) -> Effects[float]:
        """Return infinity if the ground omits the answer, so that its silence says nothing."""
        renewal = self._replica.renewal
        request = self._forwarder.build_request(leader, renewal)
        routing = yield from self._forwarder.route_request(
            replace(request, source=self._ground, ready_s=heartbeat_s)
        )
        if renewal.answer_wh + routing.energy_wh > MESSAGE_BUDGET_SHARE * self.spending.budget_wh:
            return math.inf
        return routing.arrival_s + self._compute_interval_s(routing.arrival_s)

    def confirm_stop(self, busy_until_s: float) -> Effects[None]:
        """Send the last bundle of this fork, whose last epoch ends at busy_until_s."""
        heartbeat = Heartbeat(lease=self._lease, leader=None, next_arrival_s=0.0)
        heartbeat = replace(heartbeat, busy_until_s=busy_until_s)
        yield from self._send_bundle(self._ground, heartbeat)

    def renew_heartbeat(self, busy_until_s: float) -> Effects[bool]:
        """Send a heartbeat if the ground expects one before busy_until_s. Return whether so.

        A leader that lacks a standby's role also sends one as soon as a new renewal could free it.
        """
        leader_state, time_s = self._leader_state, self._forwarder.time_s
        sender, send_s = leader_state.downlink.next_heartbeat or (None, 0.0)
        has_waited = time_s >= leader_state.downlink.heartbeat_s + MIN_HEARTBEAT_INTERVAL_S
        epoch, max_count = self._replica.state.epoch, MAX_HEARTBEAT_EPOCH_COUNT
        has_long_tail = HEARTBEAT_INTERVAL_SHARE * epoch > max_count and epoch % max_count == 0
        needs_renewal = (leader_state.roles.awaits_commit or has_long_tail) and has_waited
        if is_due := sender != self._forwarder.node or send_s < busy_until_s or needs_renewal:
            yield from self.send_heartbeat(self._forwarder.node, busy_until_s)
        return is_due

    def report_progress(self, schedule: Schedule, plan_wh: float) -> Effects[None]:
        """Send what is due before the epoch of schedule, which spends plan_wh."""
        downlink, deadline_s = self._leader_state.downlink, schedule.deadline_s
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
            is_due = is_heartbeat_due and not self._leader_state.roles.succession
        is_due &= self._forwarder.time_s >= downlink.probation_end_s
        if is_due and not (downlink.in_flight and self._forwarder.time_s < downlink.pause_end_s):
            yield from self._send_report(schedule, plan_wh)

    def send_final_report(self, lease_return: LeaseReturn) -> Effects[None]:
        """Send everything that is not known to be committed.

        If no route can carry that, the lease ends after the reports in flight.
        """
        leader_state, previous = self._leader_state, copy(self._leader_state.downlink)
        self._forget_reports(is_all=True)
        if (yield from self._post_final_report(self._build_report(), lease_return)):
            return
        leader_state.downlink = previous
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
        routing = yield from self._forwarder.route_request(request := self._build_request(report))
        if not routing.routes:
            return False
        report = replace(report, energy_wh=self._leader_state.bundle_energy_wh + routing.energy_wh)
        yield from self._post_report(report, request, routing)
        arrival_s = max(arrival_s for _, arrival_s in self._leader_state.downlink.in_flight)
        yield from self.send_heartbeat(report.leader, arrival_s)
        return True

    def answer_final_probe(self, lease_return: LeaseReturn) -> Effects[None]:
        """Send the final report again, unless it may still arrive."""
        self._forget_reports(is_all=False)
        in_flight, time_s = self._leader_state.downlink.in_flight, self._forwarder.time_s
        if in_flight and in_flight[-1][0] == self._replica.head_hash:
            yield from self.send_heartbeat(self._forwarder.node, max(in_flight[-1][1], time_s))
        else:
            yield from self.send_final_report(lease_return)

    def _forget_reports(self, is_all: bool) -> None:
        """Drop the committed reports from in_flight, and all of them if one was lost."""
        downlink, renewal = self._leader_state.downlink, self._replica.renewal
        digests = {digest for digest, _ in self._replica.tail}
        in_flight = [report for report in downlink.in_flight if report[0] in digests]
        is_overdue = in_flight and in_flight[0][1] + self._resend_delay_s < renewal.time_s
        if is_overdue and renewal.time_s < renewal.reassembly_deadline_s and not is_all:
            downlink.pause_end_s = math.inf
        elif is_all or is_overdue:
            in_flight, downlink.has_lost_report = [], True
            downlink.checkpoint_s = downlink.pause_end_s = 0.0
        if not in_flight:
            downlink.pause_end_s = min(downlink.pause_end_s, self._forwarder.time_s)
            downlink.checkpoint_round_count = max(renewal.version_rounds, default=0)
        downlink.in_flight = in_flight

    def _build_report(self) -> Report:
        """Return the entries after the reports in flight, and a checkpoint if they have a round."""
        replica, downlink = self._replica, self._leader_state.downlink
        parent_hash = downlink.in_flight[-1][0] if downlink.in_flight else replica.renewal.head_hash
        has_checkpoint = replica.state.round_count > downlink.checkpoint_round_count
        return Report(
            lease=self._lease,
            tensors=self._server.encode_checkpoint() if has_checkpoint else b"",
            leader=self._forwarder.node,
            parent_hash=parent_hash,
            entries=replica.list_entries_after(parent_hash) or [],
            heartbeat=self._build_heartbeat(self._forwarder.node, needs_renewal=False),
        )

    def _build_request(self, report: Report) -> RouteRequest:
        return self._forwarder.build_request(self._ground, report, self._replica.state)

    def _repeat_entries(self, report: Report) -> Report:
        """Prepend entries of the reports in flight to report, which has a checkpoint."""
        replica, byte_count = self._replica, len(report.tensors)
        share = MAX_REPEATED_SHARE if self._has_failures else REPEATED_SHARE
        max_byte_count = share * self._forwarder.count_bits(byte_count, byte_count) / 8
        earlier = replica.tail[: -len(report.entries)]
        byte_counts = accumulate(len(entry) for _, entry in reversed(earlier))
        repeated_count = bisect_right(list(byte_counts), max_byte_count)
        first = len(earlier) - repeated_count
        return replace(
            report,
            parent_hash=earlier[first - 1][0] if first else replica.renewal.head_hash,
            entries=replica.tail[first:],
            repeated_count=repeated_count,
        )

    def _would_be_outdated(
        self, request: RouteRequest, routing: Routing, interval_s: float, schedule: Schedule
    ) -> Effects[bool]:
        """Whether the checkpoints that follow every interval_s would make that of request needless.

        A fast downlink gets CHECKPOINTS_PER_PASS in advance. One that is slower than they are
        produced gets none in advance if the next TARGET_STREAK can use its time instead.
        """
        time_s, arrival_s, next_s = request.ready_s, routing.arrival_s, schedule.deadline_s

        def predict_arrival_s(ready_s: float, free_s: dict[int, float]) -> Effects[float]:
            later = replace(request, ready_s=ready_s, free_s=free_s)
            return (yield from self._forwarder.route_request(later)).arrival_s

        if (later_s := time_s + CHECKPOINTS_PER_PASS * interval_s) < arrival_s < math.inf and (
            yield from predict_arrival_s(later_s, request.free_s)
        ) < arrival_s + interval_s:
            return True
        if not next_s + interval_s < arrival_s < math.inf or schedule.successor is not None:
            return False
        if (yield from predict_arrival_s(next_s, request.free_s)) > arrival_s:
            return False
        spacing_s = (yield from predict_arrival_s(next_s, routing.free_s)) - arrival_s
        if spacing_s < interval_s:
            return False
        later_s = next_s + (TARGET_STREAK - 1) * interval_s
        last_arrival_s = yield from predict_arrival_s(later_s, request.free_s)
        return last_arrival_s <= arrival_s + (TARGET_STREAK - 1) * spacing_s

    def _is_route_uncertain(self, routing: Routing) -> bool:
        """Whether a checkpoint may arrive far later than planned, so that any may be the last.

        Every due one that has all entries is then sent, and the relays keep the newest.
        """
        if not (routing.expects_failures and routing.allows_copies and len(routing.routes) == 1):
            return False
        return any(hop.open_s > self._forwarder.time_s for hop in routing.planned_hops[0])

    def _send_report(self, schedule: Schedule, plan_wh: float) -> Effects[None]:
        replica, downlink, forwarder = self._replica, self._leader_state.downlink, self._forwarder
        report = self._build_report()
        if not report.entries:
            return
        report = self._repeat_entries(report) if report.tensors else report
        routing = yield from forwarder.route_request(request := self._build_request(report))
        is_replaceable = self._is_route_uncertain(routing) and self._has_all_entries(report)
        may_skip = bool(report.tensors) and not is_replaceable
        if report.tensors and not may_skip:
            routing = yield from forwarder.route_request(request := replace(request, free_s={}))
        if downlink.in_flight and may_skip:
            unloaded = yield from forwarder.route_request(replace(request, free_s={}))
            if routing.arrival_s > (1 + CHECKPOINT_SHARE) * unloaded.arrival_s:
                return
        if may_skip:
            interval_s = forwarder.time_s * max(CHECKPOINT_SHARE, 1 / replica.state.round_count)
            delay_s = CHECKPOINTS_PER_PASS * interval_s
            # The target needs several versions, so none is left out if the budget ends first.
            delay_wh = plan_wh * delay_s / (schedule.deadline_s - forwarder.time_s)
            if self.spending.can_afford(delay_wh + routing.energy_wh) and (
                yield from self._would_be_outdated(request, routing, interval_s, schedule)
            ):
                return
        if routing.routes and self.spending.can_afford(plan_wh + routing.energy_wh):
            depositary = yield from self._reserve_deposit(report, routing, schedule, plan_wh)
            report = yield from self._replace_heartbeat(
                report, routing.arrival_s, schedule.deadline_s
            )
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
        deposit = yield from self._forwarder.route_bundle(neighbor, report, self._replica.state)
        is_affordable = self.spending.can_afford(plan_wh + routing.energy_wh + deposit.energy_wh)
        is_affordable &= deposit.energy_wh <= MAX_DEPOSIT_RATIO * routing.energy_wh
        if not (deposit.routes and is_affordable):
            return None
        self._leader_state.bundle_energy_wh += deposit.energy_wh
        return neighbor

    def _post_report(
        self, report: Report, request: RouteRequest, routing: Routing, depositary: int | None = None
    ) -> Effects[None]:
        downlink = self._leader_state.downlink
        self._post_bundle(self._ground, report, routing, depositary)
        if self._is_route_uncertain(routing):
            self._leader_state.bundle_energy_wh += (COPY_COUNTS["Report"] - 1) * routing.energy_wh
        downlink.in_flight.append((report.head_hash, routing.arrival_s))
        downlink.unanswered_wh += routing.energy_wh
        if downlink.has_lost_report:
            # Further fragments would compete with these for the energy of a drained relay.
            pause_end_s = routing.arrival_s if len(routing.routes) > 1 else self._forwarder.time_s
            downlink.has_lost_report, downlink.pause_end_s = False, pause_end_s
        if report.tensors:
            yield from self._server.publish_checkpoint(report.tensors)
            self.posted_checkpoint = report.tensors
            downlink.checkpoint_round_count = self._replica.state.round_count
            downlink.checkpoint_s = self._forwarder.time_s
            downlink.checkpoint_size = len(report.tensors), routing.energy_wh / request.bits

    def transfer_leadership(self, successor: int) -> Effects[bool]:
        """Send the whole state to successor, and return whether it has a route."""
        replica, leader_state = self._replica, self._leader_state
        yield from self.dismiss_standbys(replica.state.epoch)
        bundle = Replication(
            lease=self._lease,
            tensors=encode_tensors(self._server.state),
            epoch=replica.state.epoch,
            replica=replica,
            downlink=leader_state.downlink,
            roles=leader_state.roles,
        )
        routing = yield from self._route_leadership_transfer(successor, bundle)
        if not (routing.routes and self.spending.can_afford(routing.energy_wh)):
            return False
        yield from self.send_heartbeat(successor, routing.arrival_s)
        bundle = replace(bundle, energy_wh=leader_state.bundle_energy_wh + routing.energy_wh)
        return self._post_bundle(successor, bundle, routing) < math.inf

    def _route_leadership_transfer(self, successor: int, bundle: Bundle) -> Effects[Routing]:
        """Nobody trains until bundle arrives, so it takes no long detour around a failure.

        If the direct route does fail, the satellite that has the state by then leads.
        """
        forwarder, state = self._forwarder, self._replica.state
        request = forwarder.build_request(successor, bundle, state)
        routing = yield from forwarder.route_request(request)
        if routing.arrival_s <= forwarder.time_s + MAX_LEADERSHIP_TRANSFER_DELAY_S:
            return routing
        direct = yield from forwarder.route_request(
            RouteRequest(forwarder.node, successor, forwarder.time_s, request.bits, request.free_s)
        )
        is_late = routing.arrival_s > direct.arrival_s + MAX_LEADERSHIP_TRANSFER_DELAY_S
        return direct if is_late else routing

    def dismiss_standbys(self, epoch: int, kept: tuple[int, ...] = ()) -> Effects[None]:
        leader_state = self._leader_state
        for standby in sorted(
            {*leader_state.standbys, *leader_state.roles.appointed}.difference(kept)
        ):
            appointment = leader_state.roles.get_first_epoch(standby, epoch)
            leader_state.standbys.pop(standby, None)
            leader_state.roles.dismiss_standby(standby)
            dismissal = Replication(
                lease=self._lease, epoch=epoch, appointment=appointment, leader=self._forwarder.node
            )
            yield from self._send_bundle(standby, dismissal)

    def _predict_replication_s(self, standby: int, tensors: bytes, time_s: float) -> Effects[float]:
        """Return when a bundle with tensors that leaves at time_s will reach standby."""
        bundle = Bundle(lease=self._lease, tensors=tensors)
        request = self._forwarder.build_request(standby, bundle, self._replica.state)
        routing: Routing = yield AskService(replace(request, ready_s=time_s))
        return routing.arrival_s

    def replicate_plan(self, plan: Plan, last_sum: bytes) -> Effects[dict[int, float]]:
        """Bring the standbys up to plan, and return when each takes over.

        last_sum is that of the epoch before plan.
        """
        replica = self._replica
        leader_state = self._leader_state
        deadline_s = plan.schedule.deadline_s
        yield from self.dismiss_standbys(plan.epoch, plan.schedule.standbys)
        takeovers_s, takeover_s, leader_state.standby_wh = {}, deadline_s, 0.0
        appointments = {
            node: leader_state.roles.get_first_epoch(node, plan.epoch)
            for node in plan.schedule.standbys
        }
        for standby in plan.schedule.standbys:
            parent_hash, state_arrival_s = leader_state.standbys.pop(standby, (b"", 0.0))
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
                bundle = replace(bundle, renewal=replica.renewal)
            routing = yield from self._forwarder.route_bundle(standby, bundle, replica.state)
            latency_s = routing.arrival_s - self._forwarder.time_s
            delay_s = MIN_TAKEOVER_DELAY_S + TAKEOVER_LATENCY_FACTOR * latency_s
            next_arrival_s = yield from self._predict_replication_s(standby, last_sum, deadline_s)
            if takeover_s + delay_s <= next_arrival_s < math.inf:
                takeover_s = next_arrival_s  # the next Replication has to wait for a contact
            bundle = replace(bundle, takeover_s=takeover_s + delay_s)
            if self._post_bundle(standby, bundle, routing) < math.inf:
                takeovers_s[standby] = takeover_s = bundle.takeover_s
                state_arrival_s = routing.arrival_s if entries is None else state_arrival_s
                leader_state.standbys[standby] = replica.head_hash, state_arrival_s
                leader_state.roles.appoint_standby(standby, plan.epoch)
                if entries and last_sum:
                    self.posted_steps[standby] = bundle
                step_wh = plan.schedule.step_s * float(self._compute_w[standby]) / HOUR_S
                leader_state.bundle_energy_wh += step_wh
                leader_state.standby_wh += step_wh + (0.0 if entries is None else routing.energy_wh)
        leader_state.takeover_s = min(takeovers_s.values(), default=math.inf)
        return takeovers_s
