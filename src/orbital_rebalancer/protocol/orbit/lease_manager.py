"""The ground's side of a lease: it grants, commits what arrives, answers and revokes."""

import math
import zlib

import msgspec
from msgspec.structs import replace
from xxhash import xxh3_64_intdigest

from orbital_rebalancer.planning.spending import EPOCH_NEED_PREFIX, describe_exhaustion
from orbital_rebalancer.protocol.effects import Effects
from orbital_rebalancer.protocol.ground_log import GroundLog
from orbital_rebalancer.protocol.leader_config import LeaderConfig
from orbital_rebalancer.protocol.orbit.budget_ledger import BudgetLedger, LeaseAccount
from orbital_rebalancer.protocol.orbit.bundles import (
    Bundle,
    Grant,
    HandoverFailure,
    Heartbeat,
    Notice,
    Report,
    TotalRequest,
    compute_expiry_s,
    compute_heartbeat_interval_s,
    slice_entries,
)
from orbital_rebalancer.protocol.orbit.calls import (
    Acknowledge,
    Arrival,
    Call,
    Parcel,
    Status,
    Transmit,
    Wake,
)
from orbital_rebalancer.protocol.orbit.courier import Courier, Mailbox, join_fragments
from orbital_rebalancer.protocol.orbit.entry_codec import decompress_entry
from orbital_rebalancer.protocol.stopping import Stop
from orbital_rebalancer.records.codec import build_decoder, encode
from orbital_rebalancer.records.log import Checkpoint, Commit, Delivery, Lease
from orbital_rebalancer.records.routes import RouteRequest, Routing

HEARTBEAT_SLACK_S = 2.0
PROBE_LATENCY_FACTOR = 1.5
MAX_WAITING_COUNT = 16
SILENCE_REASON = "no heartbeat arrived, and a probe was not answered"
RETURN_REASON = "the leader gave it back"
KEEPER_ATTEMPT_COUNT = 2
REPLY_ENERGY_RATIO = 2
"""TotalRequest.reply_wh over the energy of the reply's predicted route."""


class LeaseState(msgspec.Struct):
    """The part "lease". The others are the parcels and the waiting reports."""

    mailbox: Mailbox = msgspec.field(default_factory=Mailbox)
    number: int = 0
    """Of the last lease whose Grant was sent."""
    leader: int = 0
    due_s: float = math.inf
    """When the next heartbeat, or the answer to a probe, is overdue."""
    probes: dict[str, float] = {}
    """By parcel, how long the answer to each unanswered probe may take once it has left."""
    is_probed: bool = False
    is_stopping: bool = False
    is_returned: bool = False
    stop: Stop | None = None
    unanswered: list[int] = []
    waiting: list[tuple[str, tuple[int, ...]]] = []
    """(bundle, keepers) of each uncommitted report. It may have overtaken another."""
    withdrawn: list[bytes] = []
    """See Heartbeat."""
    keepers: list[tuple[str, int, int]] = []
    """(bundle, satellite, version) for the next leases: relays that have the newest checkpoint."""
    probe_s: float = 0.0
    """When the last probe was posted. A leader that has returned its lease answers only these."""
    accounts: dict[int, LeaseAccount] | None = None
    """See BudgetLedger. None before the first Grant with a limit."""
    doubtful_relays: tuple[int, ...] = ()
    """The next Grant avoids them: those of unanswered Grants, and a leader that had suspects."""
    former_leaders: dict[int, tuple[int, float]] = {}
    """By ended lease in accounts, its last known leader and the time of the next TotalRequest."""
    is_notice_unaffordable: bool = False
    """Whether the debit of the last notice or probe to leader has failed."""
    unsent_notice: tuple[Notice, float] | None = None
    """A notice to leader that has reached no satellite, and the energy that is debited for it."""
    evaluations: list[tuple[float, str, tuple[int, ...]]] = []
    """In arrival order, (arrival, bundle, keepers) of the reports that _get_delay_s holds up."""


_STATE_DECODER = build_decoder(LeaseState)
_REPORT_DECODER = build_decoder(Report)


class LeaseManager:
    """Each call appends at most one entry that changes its state, so it can be repeated."""

    def __init__(self, config: LeaderConfig, log: GroundLog) -> None:
        self._config, self._log, self._training = config, log, config.scenario.training
        self.min_end_s = 0.0
        """Set by the time service. Only the horizon or a table's end closes the lease earlier."""
        self._ground, parts = len(log.committed.silent), log.journal.ground_parts
        self._state: LeaseState = (
            _STATE_DECODER.decode(parts["lease"]) if "lease" in parts else LeaseState()
        )
        self._courier = Courier(config, self._ground, self._state.mailbox, parts)
        self._reports: dict[str, Report] = {
            name: _REPORT_DECODER.decode(parts[name]) for name in self._list_report_names()
        }
        accounts, lease = self._state.accounts, log.committed.lease
        is_unlimited = accounts is None or (
            lease in accounts and accounts[lease].limit_wh == math.inf
        )
        self._state.accounts = accounts = accounts or {}
        self._ledger = BudgetLedger(self._training.energy_budget_wh, log, accounts)
        if is_unlimited and self.is_leased and self._state.number == lease:
            self._ledger.adopt_unlimited_lease(lease)

    @property
    def is_leased(self) -> bool:
        return self._log.committed.lease_holder is not None

    @property
    def _is_evaluating(self) -> bool:
        """Whether a report in LeaseState.evaluations may still be committed."""
        is_ending = self._log.stopping.has_result or self._state.is_returned
        return bool(self._state.evaluations) and self.is_leased and not is_ending

    def _get_reports_end_s(self) -> float:
        """Return the time from which no further report can be committed."""
        return math.inf if self._is_evaluating else self._config.downlink_end_s

    def _get_delay_s(self, report: Report) -> float:
        """Return ground.round_overhead_s if the commit of report may reach the target, or else 0.

        Evaluations overlap, so only the last delays the target. A delayed report enters the log.
        """
        successors = (self._reports[name] for name, _ in self._state.waiting)
        may_reach_target = self._log.stopping.is_target_imminent or any(
            slice_entries(other.parent_hash, other.entries, report.head_hash)
            for other in successors
        )
        overhead_s = self._config.scenario.ground.round_overhead_s
        return overhead_s if report.tensors and may_reach_target else 0.0

    def _list_report_names(self) -> list[str]:
        state = self._state
        return [name for name, _ in state.waiting] + [name for _, name, _ in state.evaluations]

    def is_suspended(self, time_s: float, ground_recovery_s: float) -> bool:
        """Whether the job ends with the lease open.

        A later horizon then loses no round, and the ground does not lead before ground_recovery_s.
        """
        is_ending = self._log.stopping.has_result or self._state.is_returned
        horizon_s = self._training.horizon_s
        has_passed = horizon_s <= min(time_s, self._get_reports_end_s())
        return self.is_leased and has_passed and (not is_ending or ground_recovery_s > horizon_s)

    def find_stop(self) -> Stop | None:
        """Return why the job ends, if the chain ends with a revocation that implies that."""
        lease, stop, budget_wh = self._log.head, self._state.stop, self._training.energy_budget_wh
        if not (stop and isinstance(lease, Lease) and lease.reason == RETURN_REASON):
            return None
        if budget_wh and stop[1].startswith(EPOCH_NEED_PREFIX):
            return stop[0], describe_exhaustion(budget_wh, self._log.committed.spent_wh, stop[1])
        return stop

    def build_horizon_stop(self) -> Stop | None:
        """Return the stop of a job whose lease is open at the horizon."""
        stop, committed = self._log.stopping.find_deadline_stop(math.inf), self._log.committed
        budget_wh, state = self._training.energy_budget_wh, self._state
        if not (stop and stop[0] == "horizon" and budget_wh and state.is_notice_unaffordable):
            return stop
        return stop[0], (
            f"{stop[1]}; training.energy_budget_wh = {budget_wh:g} covers no further notice to "
            f"{self._config.genesis.node_names[state.leader]}: {committed.spent_wh:.4g} Wh are "
            f"spent, and {committed.reserved_wh:.4g} Wh are reserved for leases"
        )

    def _get_due_s(self) -> float:
        """Return when to commit a report, to send a probe, or to end the lease."""
        state = self._state
        if self._is_evaluating:
            arrival_s, name, _ = state.evaluations[0]
            return max(arrival_s + self._get_delay_s(self._reports[name]), self.min_end_s)
        is_ending = state.is_stopping or state.is_returned or state.is_probed
        return max(state.due_s, self.min_end_s) if is_ending else state.due_s

    def build_status(self) -> Status:
        state, committed = self._state, self._log.committed
        time_s, due_s = max(state.mailbox.clock_s, committed.time_s), math.inf
        if self.is_leased:
            due_s = min(self._get_due_s(), self._training.horizon_s, self._get_reports_end_s())
            if state.number != committed.lease or self._must_stop() or self._find_extension():
                due_s = time_s
        elif not state.is_stopping and (former_leaders := self._list_former_leaders()):
            # A new lease usually follows at once, and its wake-ups send the requests.
            first_s = state.due_s + compute_heartbeat_interval_s(state.due_s)
            due_s = max(first_s, min(request_s for _, request_s in former_leaders.values()))
        due_s = state.mailbox.clock_s if state.unanswered else due_s
        status = Status(state.mailbox.clock_s, due_s, list(state.mailbox.outbox))
        return replace(status, committed_checkpoint=state.keepers[0][0] if state.keepers else "")

    def grant_lease(self, holder: int) -> Effects[None]:
        """The lease goes to a relay that has the model, if one is connected to holder."""
        keepers = (satellite for _, satellite, _ in self._list_keepers())
        holder = next((keeper for keeper in keepers if self._is_connected(keeper, holder)), holder)
        yield from self._append_lease(holder, self._log.committed.time_s, "granted")

    def _list_keepers(self) -> list[tuple[str, int, int]]:
        committed = self._log.committed
        return [
            (bundle, satellite, version)
            for bundle, satellite, version in self._state.keepers
            if version == committed.model_version and not committed.suspects[satellite]
        ]

    def _is_connected(self, keeper: int, holder: int) -> bool:
        """Whether the routes ground-keeper and keeper-holder are about as fast as ground-holder."""
        if keeper == holder:
            return True
        time_s, bits = self._log.committed.time_s, self._courier.count_bits(0)
        grant_s, keeper_s, ground_s = (
            self._config.route_bundle(RouteRequest(source, target, time_s, bits)).arrival_s
            for source, target in [(self._ground, keeper), (keeper, holder), (self._ground, holder)]
        )
        return max(grant_s, keeper_s) <= ground_s + compute_heartbeat_interval_s(time_s)

    def handle_call(self, call: Call, time_s: float) -> Effects[Status]:
        courier, state = self._courier, self._state
        parcel = courier.find_parcel(call.key) if isinstance(call, Transmit | Acknowledge) else None
        state.mailbox.clock_s = time_s
        if isinstance(call, Transmit) and parcel is not None:
            yield from courier.transmit_parcel(parcel, call)
        elif isinstance(call, Acknowledge) and parcel is not None:
            # Under a budget, a probe that may have arrived is not sent again.
            may_have_arrived = courier.has_budget and call.is_sent and call.may_have_arrived
            if (call.is_accepted or may_have_arrived) and parcel.key in state.probes:
                state.is_probed, state.due_s = True, time_s + state.probes[parcel.key]
            data = courier.data[parcel.key]
            yield from courier.acknowledge_parcel(parcel, call)
            if not (call.is_accepted or call.may_have_arrived or courier.find_parcel(parcel.key)):
                self._handle_unsent_parcel(parcel, data)
            yield from self._save_state()
        elif isinstance(call, Arrival):
            keepers = courier.list_common_keepers(call.parcel)
            if fragments := (yield from courier.accept_parcel(call.parcel, call.data)):
                self._open_bundle(call.parcel.bundle, fragments, keepers)
            yield from self._save_state()
        elif isinstance(call, Wake):
            yield from self._handle_wake()
        return self.build_status()

    def _handle_unsent_parcel(self, parcel: Parcel, data: bytes) -> None:
        """parcel was dropped before it reached a satellite, so it has spent no energy.

        A Grant then starts no fork. A notice is kept if the budget may not cover another.
        """
        if parcel.kind == "Grant":
            self._ledger.cancel_lease(parcel.lease)
        elif (
            (parcel.count, parcel.destination) == (1, self._state.leader)
            and not self._ledger.can_afford_next_notice(parcel.energy_wh)
            and isinstance(notice := join_fragments([data]), Notice)
        ):
            self._state.unsent_notice = notice, parcel.energy_wh

    def _open_bundle(self, name: str, fragments: list[bytes], keepers: tuple[int, ...]) -> None:
        """No report overtakes a delayed one."""
        state, bundle = self._state, join_fragments(fragments)
        is_open = self.is_leased and not (state.is_stopping or state.is_returned)
        is_open &= bundle.lease == self._log.committed.lease
        if (
            isinstance(bundle, Report)
            and is_open
            and (state.evaluations or self._get_delay_s(bundle))
        ):
            self._reports[name] = bundle
            state.evaluations.append((self._courier.time_s, name, keepers))
        else:
            self._handle_bundle(name, bundle, keepers)

    def _handle_bundle(self, name: str, bundle: Bundle, keepers: tuple[int, ...]) -> None:
        state = self._state
        if isinstance(bundle, HandoverFailure):
            self._ledger.cancel_lease(bundle.lease)
            return
        assert isinstance(bundle, Heartbeat | Report), "the ground receives no other bundles"
        is_current = self.is_leased and bundle.lease == self._log.committed.lease
        if isinstance(bundle, Heartbeat):
            state.withdrawn += bundle.withdrawn
            self._ledger.settle_lease(bundle.lease, bundle.total_wh)
        elif bundle.head_hash in state.withdrawn:
            state.withdrawn.remove(bundle.head_hash)
            return
        if bundle.leader is None:
            if is_current and state.is_stopping and isinstance(bundle, Heartbeat):
                free_s = bundle.busy_until_s if self._log.stopping.awaits_satellites else 0.0
                state.due_s = max(self._courier.time_s, free_s)
            return
        if not is_current and bundle.lease in self._ledger.list_unsettled():
            _, request_s = state.former_leaders.get(bundle.lease, (0, 0.0))
            state.former_leaders[bundle.lease] = bundle.leader, request_s
        needs_notice = isinstance(bundle, Heartbeat)
        if is_current and not (state.is_stopping or state.is_returned):
            state.doubtful_relays = ()
            if isinstance(bundle, Heartbeat):
                due_s = bundle.next_arrival_s + HEARTBEAT_SLACK_S
                state.leader = (
                    bundle.leader if due_s >= state.due_s or state.probes else state.leader
                )
                state.due_s, state.probes, state.is_probed = max(state.due_s, due_s), {}, False
                self._ledger.request_limit(bundle.lease, bundle.required_wh)
            else:
                needs_notice = bool(state.waiting)
                self._reports[name] = bundle
                state.waiting = [*state.waiting, (name, keepers)][-MAX_WAITING_COUNT:]
        if needs_notice and bundle.leader not in state.unanswered:
            state.unanswered.append(bundle.leader)

    def _must_stop(self) -> bool:
        return self._log.stopping.has_result and not self._state.is_stopping

    def _find_extension(self) -> tuple[str, tuple[int, ...]] | None:
        """Return the first of the waiting reports that include the head of the log."""
        if not self.is_leased or self._log.stopping.has_result or self._state.is_returned:
            return None
        for name, keepers in self._state.waiting:
            report = self._reports[name]
            if slice_entries(report.parent_hash, report.entries, self._log.head_hash) is not None:
                return name, keepers
        return None

    def _has_outdated_stop(self, report: Report) -> bool:
        """Whether the horizon or the available budget has risen since the leader stopped."""
        if not (report.stop and report.stop_limits):
            return False
        horizon_s, max_limit_wh = report.stop_limits
        if report.stop[1].startswith(EPOCH_NEED_PREFIX):
            return self._ledger.compute_max_limit_wh(report.lease) > max_limit_wh * (1 + 1e-9)
        return report.stop[0] == "horizon" and self._training.horizon_s > horizon_s

    def _accept_return(self, report: Report, is_outdated: bool) -> None:
        state = self._state
        state.is_returned, state.stop = True, None if is_outdated else report.stop
        if state.probe_s <= report.notice_s:
            self._ledger.settle_lease(report.lease, report.total_wh)
        if report.lease in self._ledger.list_unsettled():
            state.unanswered = sorted({*state.unanswered, report.leader})
        state.due_s = self._courier.time_s
        # After report.stop, `resume` may raise a limit and grant a new lease.
        state.keepers = state.keepers if report.is_expired or report.stop else []

    def _save_state(self) -> Effects[None]:
        """Append a Delivery, which also commits a report if one extends the head."""
        log, state, checkpoints = self._log, self._state, []
        head_hash, digests = log.head_hash, set()
        if extension := self._find_extension():
            name, keepers = extension
            is_outdated = self._has_outdated_stop(self._reports[name])
            report, round_count, loss = self._reports[name], log.committed.round_count, None
            suspects = log.committed.suspects
            for _, entry in slice_entries(report.parent_hash, report.entries, head_hash) or ():
                record, head_hash = yield from log.journal_entry(decompress_entry(entry))
                digests.add(head_hash)
                if isinstance(record, Commit):
                    suspects = record.get_suspects()
                    self._ledger.add_commit(
                        report.lease, record.energy_wh + record.bundle_energy_wh
                    )
                if isinstance(record, Commit) and record.round is not None:
                    round_count, loss = round_count + 1, record.round.loss
            if round_count > log.committed.round_count:
                model = yield from log.server.store_checkpoint(report.tensors, round_count, loss)
                data_hash = xxh3_64_intdigest(report.tensors)
                checkpoints.append(
                    Checkpoint(
                        model=model, round_count=round_count, bundle=name, data_hash=data_hash
                    )
                )
                state.keepers = [
                    (name, keeper, model.version) for keeper in keepers * KEEPER_ATTEMPT_COUNT
                ]
            if report.is_final:
                self._accept_return(report, is_outdated)
                state.doubtful_relays = (report.leader,) if suspects.any() else ()
        state.waiting = [
            waiting
            for waiting in state.waiting
            if (digest := self._reports[waiting[0]].head_hash) not in digests
            and digest not in log.digests
        ]
        self._reports = {name: self._reports[name] for name in self._list_report_names()}
        saved = log.journal.ground_parts
        parts = {name: saved.get(name) or encode(report) for name, report in self._reports.items()}
        parts |= self._courier.data | {"lease": encode(state)}
        changes = {
            name: parts.get(name)
            for name in sorted(saved.keys() | parts.keys())
            if parts.get(name) != saved.get(name)
        }
        if not changes and extension is None:  # a new coordinator has repeated the call
            return
        yield from log.append_record(
            Delivery(
                previous_hash=head_hash,
                time_s=self._courier.time_s,
                checkpoints=tuple(checkpoints),
                parts=changes,
                energy_wh=self._ledger.pop_unlogged_wh(),
                reserved_wh=self._ledger.reserved_wh,
            )
        )

    def _handle_wake(self) -> Effects[None]:
        state, time_s = self._state, self._courier.time_s
        if self.is_leased and time_s >= self._training.horizon_s:
            return (yield from self._append_lease(None, time_s, "the horizon has passed"))
        is_ending = state.is_returned or self._find_extension()
        if self.is_leased and time_s >= self._get_reports_end_s() and not is_ending:
            return (yield from self._append_lease(None, time_s, "no report can arrive any more"))
        if self.is_leased and state.number != self._log.committed.lease:
            yield from self._send_grant()
        elif self.is_leased and self._must_stop():
            state.is_stopping, state.probes = True, {}
            if not state.is_returned:
                state.unanswered = sorted({*state.unanswered, state.leader})
                state.due_s = time_s + self._training.contact_wait_s
        elif self.is_leased and time_s >= self._get_due_s() and not self._find_extension():
            if self._is_evaluating:
                _, name, keepers = state.evaluations.pop(0)
                self._handle_bundle(name, self._reports[name], keepers)
                return (yield from self._save_state())
            if state.is_stopping or state.is_returned or state.is_probed:
                return (yield from self._end_lease())
            yield from self._send_probe()
        for leader in state.unanswered:
            arrival_s = yield from self._send_notice(leader, needs_reply=False)
            if arrival_s is None and leader == state.leader:
                yield from self._resend_notice()
        state.unanswered = []
        yield from self._request_totals()
        return (yield from self._save_state())

    def _list_former_leaders(self) -> dict[int, tuple[int, float]]:
        """Return the unsettled items of former_leaders, and the last lease if it has ended."""
        state, unsettled = self._state, self._ledger.list_unsettled()
        last_lease = {} if self.is_leased else {state.number: (state.leader, 0.0)}
        items = (last_lease | state.former_leaders).items()
        return {lease: item for lease, item in items if lease in unsettled}

    def _request_totals(self) -> Effects[None]:
        """Ask for the total of each ended lease that has a reservation, until it has arrived."""
        state, courier = self._state, self._courier
        state.former_leaders = self._list_former_leaders()
        for lease, (leader, request_s) in sorted(state.former_leaders.items()):
            if courier.time_s >= request_s and not state.is_stopping:
                reply_s = yield from self._send_total_request(lease, leader)
                request_s = reply_s + compute_heartbeat_interval_s(courier.time_s)
                state.former_leaders[lease] = leader, request_s

    def _send_total_request(self, lease: int, leader: int) -> Effects[float]:
        """Return the planned arrival of the reply, or the present time if nothing is sent."""
        courier, request = self._courier, TotalRequest(lease=lease, reply_wh=0.0)
        routing = yield from courier.route_bundle(leader, request, self._log.committed)
        if not routing.routes:
            return courier.time_s
        reply_request = RouteRequest(leader, self._ground, routing.arrival_s, courier.count_bits(0))
        reply_routing = yield from courier.route_request(reply_request)
        reply_wh = REPLY_ENERGY_RATIO * reply_routing.energy_wh
        if not (reply_routing.routes and self._ledger.debit_bundle(routing.energy_wh + reply_wh)):
            return courier.time_s
        courier.post_bundle(leader, replace(request, reply_wh=reply_wh), routing)
        return reply_routing.arrival_s

    def _end_lease(self) -> Effects[None]:
        state, reason = self._state, SILENCE_REASON
        if state.is_stopping:
            reason = "training has stopped"
        elif state.is_returned:
            reason = RETURN_REASON
        yield from self._append_lease(None, self._courier.time_s, reason)

    def _append_lease(self, holder: int | None, time_s: float, reason: str) -> Effects[None]:
        committed = self._log.committed
        lease = Lease(
            previous_hash=self._log.head_hash,
            number=committed.lease + 1,
            holder=holder,
            time_s=time_s,
            expiry_s=time_s if holder is None else compute_expiry_s(self._config.energy, time_s),
            levels_wh=committed.predict_idle_levels(self._config.energy, time_s),
            reason=reason,
            suspect=self._state.leader if reason == SILENCE_REASON else msgspec.UNSET,
        )
        yield from self._log.append_record(lease)

    def _build_notice(self) -> Notice:
        committed, time_s, state = self._log.committed, self._courier.time_s, self._state
        is_open = self.is_leased and not (state.is_stopping or state.is_returned)
        open_lease = committed.lease if is_open else None
        return Notice(
            lease=committed.lease,
            time_s=time_s,
            head_hash=self._log.head_hash,
            epoch=committed.epoch,
            expiry_s=time_s
            if self._state.is_stopping
            else compute_expiry_s(self._config.energy, time_s),
            accuracies=committed.accuracies,
            version_rounds=committed.version_rounds,
            reassembly_deadline_s=self._state.mailbox.reassembly_deadline_s,
            limit_wh=self._ledger.get_limit_wh(committed.lease),
            withheld_wh=self._ledger.compute_withheld_wh(committed.lease),
            unsettled_leases=tuple(
                lease for lease in self._ledger.list_unsettled() if lease != open_lease
            ),
        )

    def _send_notice(self, leader: int, needs_reply: bool) -> Effects[float | None]:
        """Return the planned arrival, infinity without a route, or None if the debit fails.

        The last notice that the budget covers states the highest limit, so leader awaits no other.
        """
        notice = replace(self._build_notice(), needs_reply=needs_reply)
        routing = yield from self._courier.route_bundle(leader, notice, self._log.committed)
        if not routing.routes:
            return math.inf
        ledger, lease, notice_wh = self._ledger, notice.lease, routing.energy_wh
        is_debited = ledger.debit_bundle(notice_wh)
        if leader == self._state.leader:
            self._state.is_notice_unaffordable = not is_debited
        if not is_debited:
            return None
        ledger.update_limit(lease, notice_wh)
        if self._courier.has_budget and lease not in notice.unsettled_leases:
            heartbeat_s = max(self._state.due_s - HEARTBEAT_SLACK_S, routing.arrival_s)
            if (yield from self._is_last_notice(notice, notice_wh, heartbeat_s)):
                ledger.raise_limit(lease, math.inf, notice_wh)
        withheld_wh = ledger.compute_withheld_wh(lease, notice_wh)
        notice = replace(notice, limit_wh=ledger.get_limit_wh(lease), withheld_wh=withheld_wh)
        self._state.probe_s = notice.time_s if needs_reply else self._state.probe_s
        self._courier.post_bundle(leader, notice, routing)
        return routing.arrival_s

    def _is_last_notice(
        self, notice: Notice, notice_wh: float, heartbeat_s: float
    ) -> Effects[bool]:
        """Whether the answer to a heartbeat that arrives at heartbeat_s lacks a route or energy.

        So must the answers after doubling delays up to the contact wait, since a slow pass may end.
        """
        if not self._ledger.can_afford_next_notice(notice_wh):
            return True
        if heartbeat_s == math.inf:
            return False
        request = self._courier.build_request(self._state.leader, notice, self._log.committed)
        max_delay_s = min(self._training.contact_wait_s, self._training.horizon_s - heartbeat_s)
        delay_s = 0.0
        while True:
            request = replace(request, ready_s=heartbeat_s + delay_s)
            routing = yield from self._courier.route_request(request)
            if routing.routes and self._ledger.can_afford_next_notice(routing.energy_wh):
                return False
            delay_s = 2 * delay_s or HEARTBEAT_SLACK_S
            if not routing.routes or delay_s > max_delay_s:
                return True

    def _resend_notice(self) -> Effects[None]:
        """Post unsent_notice unchanged, if its debit covers the route. A new one may be longer."""
        state, courier = self._state, self._courier
        if state.unsent_notice is None or state.is_stopping or state.is_returned:
            return
        notice, debited_wh = state.unsent_notice
        routing = yield from courier.route_bundle(state.leader, notice, self._log.committed)
        if routing.routes and routing.energy_wh <= debited_wh:
            state.unsent_notice = None
            courier.post_bundle(state.leader, notice, routing)

    def _compute_reply_timeout_s(self, arrival_s: float) -> Effects[float]:
        """Return how long to wait for the answer to a bundle that reaches leader at arrival_s."""
        time_s, leader = self._courier.time_s, self._state.leader
        if arrival_s < math.inf:
            arrival_s = yield from self._courier.predict_arrival_s(leader, self._ground, arrival_s)
        return PROBE_LATENCY_FACTOR * (arrival_s - time_s) + compute_heartbeat_interval_s(time_s)

    def _send_probe(self) -> Effects[None]:
        """A probe counts once it has left. Without a station or the energy, the lease stays."""
        state, time_s = self._state, self._courier.time_s
        arrival_s = yield from self._send_notice(state.leader, needs_reply=True)
        if arrival_s is None:
            state.due_s = time_s + compute_heartbeat_interval_s(time_s)
            return
        timeout_s = yield from self._compute_reply_timeout_s(arrival_s)
        if timeout_s == math.inf:
            state.is_probed = True
            return
        state.probes[state.mailbox.outbox[-1].key], state.due_s = timeout_s, time_s + timeout_s

    def _route_grant(self, grant: Grant, avoided: set[int]) -> Effects[Routing]:
        """Avoid the relays in avoided, unless that is slower than one parcel after another.

        A relay whose crosslinks have failed accepts a parcel from a station, and then drops it.
        """
        courier, state = self._courier, self._state
        request = courier.build_request(state.leader, grant, self._log.committed)
        routing = yield from courier.route_request(request)
        latest_s = courier.time_s + compute_heartbeat_interval_s(courier.time_s)
        latest_s += len(routing.routes) * (routing.arrival_s - courier.time_s)
        # The crosslinks of a doubtful holder may have failed, so it is first tried without relays.
        options = [set(range(self._ground)), avoided] if state.leader in avoided else [avoided]
        for nodes in options if routing.routes and avoided else ():
            avoided_nodes = tuple(sorted(nodes - {state.leader}))
            detour = yield from courier.route_request(replace(request, avoided_nodes=avoided_nodes))
            if detour.arrival_s <= latest_s:
                routing = detour
                break
        else:
            avoided = set()
        contacts = {contact for route in routing.routes for contact in route[:-1]}
        relays = {int(self._config.read_contact(contact)["target"].item()) for contact in contacts}
        state.doubtful_relays = tuple(sorted(avoided | relays))
        return routing

    def _send_grant(self) -> Effects[None]:
        committed, courier, previous = self._log.committed, self._courier, self._state
        assert committed.lease_holder is not None
        keepers, ledger = self._list_keepers(), self._ledger
        keeper = next((item for item in keepers if item[1] == committed.lease_holder), None)
        weights = (
            b"" if keeper else (yield from self._log.server.publish_weights(committed.round_count))
        )
        grant = Grant(
            lease=committed.lease,
            tensors=weights,
            checkpoint=keeper[0] if keeper else "",
            state=zlib.compress(encode(committed)),
            notice=replace(
                self._build_notice(), expiry_s=compute_expiry_s(self._config.energy, courier.time_s)
            ),
        )
        self._state = state = LeaseState(previous.mailbox, committed.lease, committed.lease_holder)
        state.accounts, state.keepers = previous.accounts, list(previous.keepers)
        state.former_leaders = {previous.number: (previous.leader, 0.0)} | previous.former_leaders
        if keeper:
            state.keepers.remove(keeper)
        routing = yield from self._route_grant(grant, set(previous.doubtful_relays))
        lease, required_wh = committed.lease, committed.spent_wh + routing.energy_wh
        ledger.open_account(lease, routing.energy_wh)
        if not routing.routes or ledger.get_limit_wh(lease) < required_wh:
            ledger.settle_lease(lease, committed.spent_wh)
            cargo = f"the lease and its model to {self._config.genesis.node_names[state.leader]}"
            reason = f"the contacts cannot carry {cargo}"
            if routing.routes and (budget_wh := self._training.energy_budget_wh):
                need = f"carrying {cargo} needs {routing.energy_wh:.4g} Wh"
                reason = describe_exhaustion(budget_wh, committed.spent_wh, need)
            state.stop, state.is_returned, state.due_s = (
                ("infeasible", reason),
                True,
                courier.time_s,
            )
            return
        if courier.has_budget:
            notice_routing = yield from courier.route_bundle(state.leader, grant.notice, committed)
            heartbeat_s = yield from courier.predict_arrival_s(
                state.leader, self._ground, routing.arrival_s
            )
            notice_wh = notice_routing.energy_wh
            if (yield from self._is_last_notice(grant.notice, notice_wh, heartbeat_s)):
                ledger.raise_limit(lease, math.inf)
        notice = replace(
            grant.notice,
            expiry_s=compute_expiry_s(self._config.energy, routing.arrival_s),
            limit_wh=ledger.get_limit_wh(lease),
            withheld_wh=ledger.compute_withheld_wh(lease),
        )
        grant = replace(grant, notice=notice, energy_wh=routing.energy_wh)
        courier.post_bundle(state.leader, grant, routing)
        state.due_s = courier.time_s + (yield from self._compute_reply_timeout_s(routing.arrival_s))
