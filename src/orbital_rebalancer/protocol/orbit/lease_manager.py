"""The ground's side of a lease: it grants, commits what arrives, answers and revokes."""

import math
import zlib
from typing import cast

import msgspec
from msgspec.structs import replace
from xxhash import xxh3_64_intdigest

from orbital_rebalancer.planning.spending import EPOCH_NEED_PREFIX
from orbital_rebalancer.protocol.effects import Effects
from orbital_rebalancer.protocol.ground_log import GroundLog
from orbital_rebalancer.protocol.leader_config import LeaderConfig
from orbital_rebalancer.protocol.orbit.bundles import (
    Bundle,
    Grant,
    Heartbeat,
    Notice,
    Report,
    compute_expiry_s,
    compute_heartbeat_interval_s,
    slice_entries,
)
from orbital_rebalancer.protocol.orbit.calls import (
    Acknowledge,
    Arrival,
    Call,
    Status,
    Transmit,
    Wake,
)
from orbital_rebalancer.protocol.orbit.courier import Courier, Mailbox, join_fragments
from orbital_rebalancer.protocol.orbit.entry_codec import decompress_entry
from orbital_rebalancer.protocol.stopping import Stop
from orbital_rebalancer.records.codec import build_decoder, encode
from orbital_rebalancer.records.lease_rules import MESSAGE_BUDGET_SHARE
from orbital_rebalancer.records.log import Checkpoint, Commit, Delivery, Lease
from orbital_rebalancer.records.routes import RouteRequest, Routing

HEARTBEAT_SLACK_S = 2.0
PROBE_LATENCY_FACTOR = 1.5
MAX_WAITING_COUNT = 16
SILENCE_REASON = "no heartbeat arrived, and a probe was not answered"
RETURN_REASON = "the leader gave it back"
GRANT_NEED_PREFIX = "carrying the lease and its model to"
KEEPER_ATTEMPT_COUNT = 2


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
    doubtful_relays: tuple[int, ...] = ()
    """The next Grant avoids them: those of unanswered Grants, and a leader that had suspects."""
    uplink_wh: float = 0.0
    answer_wh: float = 0.0
    """See Notice."""
    probe_deadline_s: float = math.inf
    """Until then, a probe that would exceed the budget waits for a cheaper route."""
    evaluations: list[tuple[float, str, tuple[int, ...]]] = []
    """In arrival order, (arrival, bundle, keepers) of the reports that the ground has not handled.

    A checkpoint takes ground.round_overhead_s, and no other report overtakes it.
    """
    report_files: dict[str, str] = {}
    """By bundle, the tensor file of each checkpoint in evaluations. No part holds those."""


_STATE_DECODER = build_decoder(LeaseState)
_REPORT_DECODER = build_decoder(Report)


class LeaseManager:
    """Each call appends at most one entry that changes its state, so it can be repeated."""

    def __init__(self, config: LeaderConfig, log: GroundLog) -> None:
        self._config, self._log, self._training = config, log, config.scenario.training
        self._budget_wh = self._training.energy_budget_wh or math.inf
        self._overhead_s = config.scenario.ground.round_overhead_s
        self.min_end_s = 0.0
        """Set by the time service. Only the horizon or a table's end closes the lease earlier."""
        self._ground, parts = len(log.committed.silent), log.journal.ground_parts
        self._state: LeaseState = (
            _STATE_DECODER.decode(parts["lease"]) if "lease" in parts else LeaseState()
        )
        self._courier = Courier(config, self._ground, self._state.mailbox, parts)
        self._reports: dict[str, Report] = {
            name: _REPORT_DECODER.decode(parts[name])
            for name in self._list_report_names()
            if name in parts
        }
        self._retain_report_files()
        self._unlogged_wh = 0.0
        """For Delivery.energy_wh."""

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

    def _get_evaluation_end_s(self) -> float:
        """Return when the first of LeaseState.evaluations is complete. Evaluations overlap."""
        arrival_s, name, _ = self._state.evaluations[0]
        has_checkpoint = name in self._state.report_files or self._reports[name].tensors
        return arrival_s + (self._overhead_s if has_checkpoint else 0.0)

    def _retain_report_files(self) -> None:
        """Keep the files that the logged state needs from deletion."""
        files = self._state.report_files.values()
        self._log.server.report_files = list(files) if self._is_evaluating else []

    def _load_reports(self) -> Effects[None]:
        """Read the reports of an earlier term. The leader sends again one whose file is lost."""
        state = self._state
        for name, file_name in list(state.report_files.items()) if self._is_evaluating else ():
            if name in self._reports:
                continue
            if fragments := (yield from self._log.server.load_report(file_name)):
                self._reports[name] = cast("Report", join_fragments(fragments))
            else:
                del state.report_files[name]
                state.evaluations = [item for item in state.evaluations if item[1] != name]

    def _find_accepted_checkpoint(self) -> str:
        """Return the bundle of the newest version, once the present evaluations are complete."""
        state, head_hash = self._state, self._log.head_hash
        checkpoint = state.keepers[0][0] if state.keepers else ""
        for _, name, _ in state.evaluations if self._is_evaluating else ():
            report = self._reports[name]
            if slice_entries(report.parent_hash, report.entries, head_hash):
                head_hash, checkpoint = report.head_hash, name if report.tensors else checkpoint
        return checkpoint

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
        """Return why the job ends, if the chain ends with a revocation that implies that.

        A reason that starts with EPOCH_NEED_PREFIX or GRANT_NEED_PREFIX lacks what is spent.
        """
        lease = self._log.head
        is_returned = isinstance(lease, Lease) and lease.reason == RETURN_REASON
        return self._state.stop if is_returned else None

    def _get_due_s(self) -> float:
        """Return when to commit a report, to send a probe, or to end the lease."""
        state = self._state
        if self._is_evaluating:
            return max(self._get_evaluation_end_s(), self.min_end_s)
        is_ending = state.is_stopping or state.is_returned or state.is_probed
        return max(state.due_s, self.min_end_s) if is_ending else state.due_s

    def build_status(self) -> Status:
        state, committed = self._state, self._log.committed
        time_s, due_s = max(state.mailbox.clock_s, committed.time_s), math.inf
        if self.is_leased:
            due_s = min(self._get_due_s(), self._training.horizon_s, self._get_reports_end_s())
            if state.number != committed.lease or self._must_stop() or self._find_extension():
                due_s = time_s
        due_s = state.mailbox.clock_s if state.unanswered else due_s
        return Status(state.mailbox.clock_s, due_s, list(state.mailbox.outbox))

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
        yield from self._load_reports()
        if isinstance(call, Transmit) and parcel is not None:
            yield from courier.transmit_parcel(parcel, call)
        elif isinstance(call, Acknowledge) and parcel is not None:
            if call.is_accepted and parcel.key in state.probes:
                state.is_probed, state.due_s = True, time_s + state.probes[parcel.key]
            yield from courier.acknowledge_parcel(parcel, call)
            yield from self._save_state()
        elif isinstance(call, Arrival):
            keepers = courier.list_common_keepers(call.parcel)
            if fragments := (yield from courier.accept_parcel(call.parcel, call.data)):
                yield from self._open_bundle(call.parcel.bundle, fragments, keepers)
            yield from self._save_state()
        elif isinstance(call, Wake):
            yield from self._handle_wake()
        self._retain_report_files()
        return replace(self.build_status(), committed_checkpoint=self._find_accepted_checkpoint())

    def _open_bundle(
        self, name: str, fragments: list[bytes], keepers: tuple[int, ...]
    ) -> Effects[None]:
        state, bundle = self._state, join_fragments(fragments)
        is_open = self.is_leased and not (state.is_stopping or state.is_returned)
        is_open &= bundle.lease == self._log.committed.lease
        needs_evaluation = bool(bundle.tensors and self._overhead_s)
        if not (isinstance(bundle, Report) and is_open and (needs_evaluation or state.evaluations)):
            self._handle_bundle(name, bundle, keepers)
        elif all(name != other for _, other, _ in state.evaluations):  # a retry may repeat it
            if needs_evaluation:
                state.report_files[name] = yield from self._log.server.store_report(fragments)
            self._reports[name] = bundle
            state.evaluations.append((self._courier.time_s, name, keepers))

    def _handle_bundle(self, name: str, bundle: Bundle, keepers: tuple[int, ...]) -> None:
        state = self._state
        if not isinstance(bundle, Heartbeat | Report):
            return
        is_current = self.is_leased and bundle.lease == self._log.committed.lease
        if isinstance(bundle, Heartbeat):
            state.withdrawn += bundle.withdrawn
        elif bundle.head_hash in state.withdrawn:
            state.withdrawn.remove(bundle.head_hash)
            return
        if bundle.leader is None:
            if is_current and state.is_stopping and isinstance(bundle, Heartbeat):
                free_s = bundle.busy_until_s if self._log.stopping.awaits_satellites else 0.0
                state.due_s = max(self._courier.time_s, free_s)
            return
        needs_notice = isinstance(bundle, Heartbeat)
        if is_current and not (state.is_stopping or state.is_returned):
            state.doubtful_relays = ()
            if isinstance(bundle, Heartbeat):
                due_s = bundle.next_arrival_s + HEARTBEAT_SLACK_S
                state.leader = (
                    bundle.leader if due_s >= state.due_s or state.probes else state.leader
                )
                state.due_s, state.probes, state.is_probed = max(state.due_s, due_s), {}, False
                state.probe_deadline_s = math.inf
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
        """Whether the horizon or the budget has risen since the leader stopped."""
        if not (report.stop and report.stop_limits):
            return False
        horizon_s, budget_wh = report.stop_limits
        if report.stop[1].startswith(EPOCH_NEED_PREFIX):
            return self._budget_wh > budget_wh
        return report.stop[0] == "horizon" and self._training.horizon_s > horizon_s

    def _accept_return(self, report: Report) -> None:
        state = self._state
        state.is_returned, state.due_s = True, self._courier.time_s
        state.stop = None if self._has_outdated_stop(report) else report.stop
        self._unlogged_wh += report.energy_wh
        # After report.stop, `resume` may raise a limit and grant a new lease.
        state.keepers = state.keepers if report.is_expired or report.stop else []

    def _save_state(self) -> Effects[None]:
        """Append a Delivery, which also commits a report if one extends the head."""
        log, state, checkpoints = self._log, self._state, []
        head_hash, digests = log.head_hash, set()
        if extension := self._find_extension():
            name, keepers = extension
            report, round_count, loss = self._reports[name], log.committed.round_count, None
            suspects = log.committed.suspects
            for _, entry in slice_entries(report.parent_hash, report.entries, head_hash) or ():
                record, head_hash = yield from log.journal_entry(decompress_entry(entry))
                digests.add(head_hash)
                if isinstance(record, Commit):
                    suspects = record.get_suspects()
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
                self._accept_return(report)
                state.doubtful_relays = (report.leader,) if suspects.any() else ()
        state.waiting = [
            waiting
            for waiting in state.waiting
            if (digest := self._reports[waiting[0]].head_hash) not in digests
            and digest not in log.digests
        ]
        names = self._list_report_names()
        self._reports = {name: self._reports[name] for name in names if name in self._reports}
        saved = log.journal.ground_parts
        parts = {
            name: saved.get(name) or encode(self._reports[name])
            for name in [waiting for waiting, _ in state.waiting]
            + [name for _, name, _ in state.evaluations if name not in state.report_files]
        }
        parts |= self._courier.data | {"lease": encode(state)}
        changes = {
            name: parts.get(name)
            for name in sorted(saved.keys() | parts.keys())
            if parts.get(name) != saved.get(name)
        }
        if not changes and extension is None:  # a new coordinator has repeated the call
            return
        energy_wh, self._unlogged_wh = self._unlogged_wh, 0.0
        yield from log.append_record(
            Delivery(
                previous_hash=head_hash,
                time_s=self._courier.time_s,
                checkpoints=tuple(checkpoints),
                parts=changes,
                energy_wh=energy_wh,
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
                state.report_files.pop(name, None)
                self._handle_bundle(name, self._reports[name], keepers)
                return (yield from self._save_state())
            if state.is_stopping or state.is_returned or state.is_probed:
                return (yield from self._end_lease())
            yield from self._send_probe()
        for leader in state.unanswered:
            yield from self._answer_leader(leader)
        state.unanswered = []
        return (yield from self._save_state())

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
        committed, time_s = self._log.committed, self._courier.time_s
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
        )

    def _add_uplink(self, notice: Notice, routing: Routing) -> Notice:
        """Count the energy of routing as spent, and return notice with the lease's new total."""
        self._unlogged_wh += routing.energy_wh
        self._state.uplink_wh += routing.energy_wh
        return replace(notice, uplink_wh=self._state.uplink_wh, answer_wh=self._state.answer_wh)

    def _can_afford(self, routing: Routing) -> bool:
        """Whether the budget covers routing, as far as the ground knows the spending."""
        return self._log.committed.spent_wh + routing.energy_wh <= self._budget_wh

    def _answer_leader(self, leader: int) -> Effects[None]:
        """A routine answer only informs the leader, so those get MESSAGE_BUDGET_SHARE at most."""
        state, notice = self._state, self._build_notice()
        routing = yield from self._courier.route_bundle(leader, notice, self._log.committed)
        if self.is_leased and leader == state.leader and not (state.is_stopping or state.waiting):
            if state.answer_wh + routing.energy_wh > MESSAGE_BUDGET_SHARE * self._budget_wh:
                return
            state.answer_wh += routing.energy_wh
        self._courier.post_bundle(leader, self._add_uplink(notice, routing), routing)

    def _compute_reply_timeout_s(self, arrival_s: float) -> Effects[float]:
        """Return how long to wait for the answer to a bundle that reaches leader at arrival_s."""
        time_s, leader = self._courier.time_s, self._state.leader
        if arrival_s < math.inf:
            arrival_s = yield from self._courier.predict_arrival_s(leader, self._ground, arrival_s)
        return PROBE_LATENCY_FACTOR * (arrival_s - time_s) + compute_heartbeat_interval_s(time_s)

    def _send_probe(self) -> Effects[None]:
        """A probe counts once it has left. Without a station, the lease stays."""
        state, time_s = self._state, self._courier.time_s
        notice = replace(self._build_notice(), needs_reply=True)
        routing = yield from self._courier.route_bundle(state.leader, notice, self._log.committed)
        state.probe_deadline_s = min(state.probe_deadline_s, time_s + self._training.contact_wait_s)
        if time_s < state.probe_deadline_s and not self._can_afford(routing):
            state.due_s = time_s + compute_heartbeat_interval_s(time_s)
            return
        self._courier.post_bundle(state.leader, self._add_uplink(notice, routing), routing)
        timeout_s = yield from self._compute_reply_timeout_s(routing.arrival_s)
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
        keepers = self._list_keepers()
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
        state.keepers = list(previous.keepers)
        if keeper:
            state.keepers.remove(keeper)
        routing = yield from self._route_grant(grant, set(previous.doubtful_relays))
        if reason := self._find_grant_obstacle(routing):
            state.stop = "infeasible", reason
            state.is_returned, state.due_s = True, courier.time_s
            return
        expiry_s = compute_expiry_s(self._config.energy, routing.arrival_s)
        notice = replace(self._add_uplink(grant.notice, routing), expiry_s=expiry_s)
        courier.post_bundle(state.leader, replace(grant, notice=notice), routing)
        state.due_s = courier.time_s + (yield from self._compute_reply_timeout_s(routing.arrival_s))

    def _find_grant_obstacle(self, routing: Routing) -> str | None:
        """Return why the ground does not send a Grant on routing."""
        holder = self._config.genesis.node_names[self._state.leader]
        if not routing.routes:
            return f"the contacts cannot carry the lease and its model to {holder}"
        if not self._can_afford(routing):
            return f"{GRANT_NEED_PREFIX} {holder} needs {routing.energy_wh:.4g} Wh"
        return None
