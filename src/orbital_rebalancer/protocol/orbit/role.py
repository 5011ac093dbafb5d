"""A satellite's work outside plans: it relays parcels, stands by, or leads."""

import math
import zlib

import msgspec
from msgspec.structs import replace

from orbital_rebalancer.protocol.effects import Effects, Record
from orbital_rebalancer.protocol.leading.leader_config import LeaderConfig
from orbital_rebalancer.protocol.leading.model_server import ModelServer
from orbital_rebalancer.protocol.messages import StepHint
from orbital_rebalancer.protocol.orbit.bundle_forwarder import (
    BundleForwarder,
    join_fragments,
)
from orbital_rebalancer.protocol.orbit.bundles import (
    AnyBundle,
    CheckpointOrder,
    Grant,
    LeadershipTransferFailure,
    LeaseRenewal,
    ModelRequest,
    Replica,
    Replication,
    Resignation,
    compute_expiry_s,
)
from orbital_rebalancer.protocol.orbit.calls import (
    Acknowledge,
    Arrival,
    AskService,
    Call,
    ChargeRequest,
    Parcel,
    PartialHop,
    Poll,
    SaveParts,
    Status,
    StoredParcels,
    Transmit,
    Wake,
)
from orbital_rebalancer.protocol.orbit.kept_checkpoints import KeptCheckpoints
from orbital_rebalancer.protocol.orbit.leader_state import OrbitLeaderState
from orbital_rebalancer.protocol.orbit.orbit_leader import OrbitLeader, RoleComponents
from orbital_rebalancer.protocol.orbit.parcel_outbox import BundleQueue
from orbital_rebalancer.protocol.orbit.replica import (
    append_compressed_entry,
    apply_renewal,
    decode_compressed_entry,
    decode_replica,
    encode_replica,
    get_open_plan,
    is_abandoned,
    list_replica_parts,
)
from orbital_rebalancer.protocol.orbit.rerouting import MAX_FAILURE_COUNT
from orbital_rebalancer.protocol.orbit.standby_roles import Appointment
from orbital_rebalancer.protocol.satellite.state_machine import SatelliteMachine
from orbital_rebalancer.protocol.state.committed_state import CommittedState
from orbital_rebalancer.records.codec import build_decoder, encode
from orbital_rebalancer.records.facts import BatchedHop
from orbital_rebalancer.records.history import LoadDebited, StepRepeated
from orbital_rebalancer.records.log import Commit, Plan
from orbital_rebalancer.records.routes import RouteRequest
from orbital_rebalancer.records.store import Account
from orbital_rebalancer.records.tensor_files import (
    convert_tensors_to_update,
    decode_tensors,
    encode_tensors,
)
from orbital_rebalancer.training.server_state import ServerState

MAX_WAITING_COUNT = 8
"""Replications that a standby keeps while an earlier one is still on its way."""
POSTPONEMENT_S = 20.0
"""After a takeover, a later standby waits this long for the new leader's first Replication."""


class RoleState(msgspec.Struct):
    """The part "role". The others are "waiting", "server", "sum", the replica's and the parcels."""

    bundle_queue: BundleQueue = msgspec.field(name="mailbox", default_factory=BundleQueue)
    leader_state: OrbitLeaderState | None = msgspec.field(name="tenure", default=None)
    epoch: int = 0
    """Of the last Replication."""
    takeover_s: float = math.inf
    leadership_transfer: tuple[int, int] = msgspec.field(name="handover", default=(0, 0))
    """(epoch, successor) of this satellite's last leadership transfer."""
    leadership_transfer_bundle: str = msgspec.field(name="handover_bundle", default="")
    """If that had several parcels, the part that holds their data until another epoch begins."""
    checkpoints: list[str] = []
    """The last reports that it has kept. A later leader can start from one of them."""
    committed_checkpoint: str = ""
    """The one of them that the ground has last named. It is kept besides the newest."""
    fragment_counts: dict[str, int] = {}
    """The Parcel.count of those checkpoints that have several parcels. Some may be absent."""
    grant: Grant | None = None
    """It waits for its model."""
    used_grant: tuple[int, int] = (0, 0)
    """(lease, rescue_count) of the last Grant with which it has led."""
    used_appointment: int = -1
    """It has taken over or resigned under every appointment up to this epoch."""
    later_standbys: dict[int, int] = {}
    """Of the last Replication."""


_ROLE_DECODER = build_decoder(RoleState)
_WAITING_DECODER = build_decoder(list[Replication])
_FRAGMENTS_DECODER = build_decoder(list[bytes])
_STATE_DECODER = build_decoder(CommittedState)


def build_hop_debit_key(
    parcel_key: str, is_sender: bool, time_s: float, is_partial: bool = False
) -> str:
    action = ("send" if is_sender else "receive") + ("-partial" if is_partial else "")
    return f"{action} {parcel_key} at {time_s}"


class OrbitRole:
    """Each call saves the state once, at its end, so an interrupted one can be repeated."""

    def __init__(
        self, config: LeaderConfig, member: SatelliteMachine, parts: dict[str, bytes]
    ) -> None:
        self._config, self._parts = config, parts
        self._state: RoleState = (
            _ROLE_DECODER.decode(parts["role"]) if "role" in parts else RoleState()
        )
        self._forwarder = BundleForwarder(config, member.satellite, self._state.bundle_queue, parts)
        self._replica: Replica | None = None
        self._waiting: list[Replication] = _WAITING_DECODER.decode(parts.get("waiting", encode([])))
        self._server = ModelServer(config.model)
        if "replica" in parts:
            self._replica = decode_replica(parts)
            self._server.state = decode_tensors(parts["server"])
        self._saved_server_state = self._server.state
        self._prepared_part: tuple[ServerState, bytes] = {}, b""
        """The state that prepare_step expects, and its encoding."""
        self.attach_member(member)

    def attach_member(
        self, member: SatelliteMachine, debited_hop: BatchedHop | None = None
    ) -> None:
        """Use the account of member from now on.

        The next calls repeat debited_hop, if given. The account has it, and may have later hops.
        """
        self._member, self._is_debited = member, debited_hop is not None
        self._debited_steps = [load[1:] for load in debited_hop.step_loads] if debited_hop else []
        member.has_replica = self._can_take_over()

    def read_parcels(self, keys: list[str]) -> StoredParcels:
        forwarder = self._forwarder
        parcels = filter(None, map(forwarder.find_parcel, keys))
        return StoredParcels(
            forwarder.time_s, [(item, forwarder.data[item.key]) for item in parcels]
        )

    @property
    def _kept(self) -> KeptCheckpoints:
        return KeptCheckpoints(self._state, self._parts)

    def handle_call(self, call: Call, term: int, slot: int, time_s: float) -> Effects[Status]:
        """term and slot are those of the coordinator that runs the time service."""
        forwarder = self._forwarder
        account = yield from self._member.read_account(time_s)
        if self._is_debited:
            account = replace(account, clock_s=forwarder.time_s)
        if isinstance(call, Poll):
            return replace(self._build_status(), clock_s=max(forwarder.time_s, account.clock_s))
        if time_s < account.clock_s:  # a new time service could not poll this satellite
            return replace(self._build_status(), clock_s=account.clock_s, is_refused=True)
        is_repeated_hop = not isinstance(call, Wake) and call.segments and account.clock_s == time_s
        if forwarder.time_s < account.clock_s and not (
            is_repeated_hop and self._collect_unsaved_hop_ends_s(account) == {time_s}
        ):
            forwarder.restart_parcels(account.clock_s)  # the queue lacks a hop that was debited
        parcel = (
            forwarder.find_parcel(call.key) if isinstance(call, Transmit | Acknowledge) else None
        )
        if isinstance(call, Transmit):
            if (
                parcel is None
                or call.segments[0][0] < parcel.ready_s
                or not (yield from self._debit_hop(call.key, call, time_s))
            ):
                return replace(self._build_status(), is_refused=True)
            yield from forwarder.transmit_parcel(parcel, call)
            return self._build_status()
        if isinstance(call, PartialHop):  # It changes no parcel, so a new service can repeat it.
            if not (yield from self._debit_hop(call.key, call, time_s)):
                return replace(self._build_status(), is_refused=True)
            self._state.bundle_queue.clock_s = time_s
            self._encode_parts(has_replica_changed=False)
            return replace(self._build_status(), is_durable=(yield SaveParts(self._parts, time_s)))
        if isinstance(call, Arrival):
            is_repeat = self._state.bundle_queue.last_arrival == (call.parcel.key, time_s)
            if not (is_repeat or (yield from self._debit_hop(call.parcel.key, call, time_s))):
                return replace(self._build_status(), is_refused=True)
        self._state.bundle_queue.clock_s, fragments, replica = time_s, [], self._replica
        if (
            self._state.leader_state is not None
            or account.epoch > self._state.leadership_transfer[0]
        ):
            self._state.leadership_transfer_bundle = ""
        if isinstance(call, Wake):
            yield from self._handle_wake(call, term, slot)
        elif isinstance(call, Arrival):
            fragments = yield from self._accept_parcel(call, account)
        elif parcel is not None:
            fragments = yield from self._acknowledge_parcel(parcel, call)
        if fragments:
            yield from self._open_bundle(join_fragments(fragments))
        yield from forwarder.outbox.review_parcels()
        self._encode_parts(
            isinstance(call, Wake) or bool(fragments) or self._replica is not replica
        )
        return replace(self._build_status(), is_durable=(yield SaveParts(self._parts, time_s)))

    def _collect_unsaved_hop_ends_s(self, account: Account) -> set[float]:
        """Return the end of each debited hop that follows the bundle queue's clock."""
        ends = (key.partition(" at ")[2] for key in account.load_starts_s)
        return {float(end) for end in ends if end and float(end) > self._forwarder.time_s}

    def _accept_parcel(self, call: Arrival, account: Account) -> Effects[list[bytes]]:
        state, parcel = self._state, call.parcel
        if not parcel.is_urgent and parcel.lease < account.lease:
            return []  # the tensors of a revoked lease would only occupy the downlinks
        if not (parcel.is_checkpoint and parcel.destination == self._forwarder.node):
            return (yield from self._forwarder.accept_parcel(parcel, call.data))
        state.bundle_queue.last_arrival = parcel.key, self._forwarder.time_s
        self._kept.add_fragment(parcel, call.data)
        if state.grant is not None and state.leader_state is None:
            self._start_leading(state.grant)
        return []

    def _acknowledge_parcel(self, parcel: Parcel, call: Acknowledge) -> Effects[list[bytes]]:
        data = self._forwarder.data[parcel.key]
        if call.is_accepted and parcel.is_kept:
            self._kept.add_fragment(parcel, data)
        self._kept.note_commit(call.committed_checkpoint)
        fragments = yield from self._forwarder.acknowledge_parcel(parcel, call)
        if call.is_accepted and parcel.depositary is not None and parcel.depositary != call.target:
            order = CheckpointOrder(
                lease=parcel.lease, checkpoint=parcel.bundle, holder=parcel.depositary, suspects=()
            )
            yield from self._send_checkpoint(
                order, parcel.count, {parcel.index: data}, MAX_FAILURE_COUNT
            )
        return fragments

    def _send_checkpoint(
        self,
        order: CheckpointOrder,
        count: int,
        fragments: dict[int, bytes],
        failure_count: int = 0,
    ) -> Effects[None]:
        """Send fragments, by index, of the count that the checkpoint has. See Parcel."""
        forwarder = self._forwarder
        parcels = forwarder.build_parcels(
            order.checkpoint, "Report", count, fragments, order.holder
        )
        request = RouteRequest(
            forwarder.node, order.holder, forwarder.time_s, 0, suspects=order.suspects
        )
        routing = yield from forwarder.route_parcels(parcels, request)
        parcels = [replace(parcel, failure_count=failure_count) for parcel in parcels]
        forwarder.post_parcels(parcels, fragments, routing, order.lease)

    def _can_take_over(self) -> bool:
        return self._replica is not None and not (self._waiting or self._state.leader_state)

    def _debit_hop(
        self, parcel_key: str, call: Transmit | Arrival | PartialHop, time_s: float
    ) -> Effects[bool]:
        member, energy = self._member, self._config.energy
        is_sender = call.is_sender if isinstance(call, PartialHop) else isinstance(call, Transmit)
        power_w = float((energy.transmit_w if is_sender else energy.receive_w)[member.satellite])
        loads = [(*segment, power_w) for segment in call.segments]
        key = build_hop_debit_key(parcel_key, is_sender, time_s, isinstance(call, PartialHop))
        if not self._is_debited:
            return (yield from member.debit_loads(key, loads, time_s))
        yield Record(LoadDebited(member.satellite, key, loads))
        return True

    def _encode_parts(self, has_replica_changed: bool) -> None:
        parts, names = self._parts, ["waiting", self._state.leadership_transfer_bundle]
        names += self._kept.list_parts()
        if has_replica_changed:
            parts["waiting"] = encode(self._waiting)
        if self._replica is not None:
            names += ["server", "sum", *list_replica_parts(self._replica)]
            if has_replica_changed:
                parts |= encode_replica(self._replica)
            if self._server.state is not self._saved_server_state:
                (prepared, data), self._prepared_part = self._prepared_part, ({}, b"")
                is_prepared = prepared is self._server.state
                parts["server"] = data if is_prepared else encode_tensors(self._server.state)
        self._saved_server_state = self._server.state
        kept = {name: parts[name] for name in names if name in parts}
        self._parts = kept | self._forwarder.data | {"role": encode(self._state)}
        self._member.has_replica = self._can_take_over()

    def _get_takeover_s(self) -> float:
        """Return the time that the newest plan or Replication names."""
        account = self._member.account
        is_plan_newer = account is not None and account.epoch > self._state.epoch
        return account.takeover_s if account and is_plan_newer else self._state.takeover_s

    def _build_status(self) -> Status:
        state, due_s = self._state, math.inf
        if state.leader_state is not None:
            due_s = state.leader_state.due_s
        elif self._replica is not None:
            due_s = self._get_takeover_s()
            due_s = due_s if due_s < math.inf else state.takeover_s  # to drop the replica
        return Status(state.bundle_queue.clock_s, due_s, list(state.bundle_queue.outbox))

    def _drop_replica(self) -> None:
        self._replica, self._state.leader_state, self._server.state = None, None, {}
        self._server.prepared_step, self._prepared_part = None, ({}, b"")

    def _build_leader(self, replica: Replica, leader_state: OrbitLeaderState) -> OrbitLeader:
        components = RoleComponents(self._config, self._member, self._forwarder, self._server)
        return OrbitLeader(components, replica, leader_state, self._parts.get("sum", b""))

    def _handle_wake(self, call: Wake, term: int, slot: int) -> Effects[None]:
        state, replica, time_s = self._state, self._replica, self._forwarder.time_s
        if replica is None or time_s < self._build_status().due_s:
            return
        if state.leader_state is not None:
            leader = self._build_leader(replica, state.leader_state)
            old_keys = set(self._forwarder.data)
            if not (yield from leader.lead_epoch(call, term, slot)):
                self._drop_replica()
            self._parts["sum"] = leader.last_sum
            state.leadership_transfer = leader.leadership_transfer or state.leadership_transfer
            outbox = state.bundle_queue.outbox
            self._keep_leadership_transfer([item for item in outbox if item.key not in old_keys])
        elif time_s == self._get_takeover_s() and not self._waiting:
            yield from self._take_over(replica)
        else:  # it was dismissed, or was down at its turn
            self._drop_replica()

    def _take_over(self, replica: Replica) -> Effects[None]:
        """The later standbys stay appointed and keep their state, in case this leader fails soon.

        Their takeover is postponed at once, since the first plan may not reach them in time.
        """
        state, forwarder = self._state, self._forwarder
        leader = get_open_plan(replica).schedule.leader if replica.has_open_plan else None
        predecessors = () if leader is None else (leader,)
        state.leader_state = OrbitLeaderState(
            due_s=forwarder.time_s, cause="takeover", predecessors=predecessors
        )
        state.used_appointment = state.epoch
        epoch = max(state.epoch, self._member.account.epoch if self._member.account else 0)
        if state.later_standbys:
            state.leader_state.takeover_s = forwarder.time_s + POSTPONEMENT_S
        for standby, appointment in state.later_standbys.items():
            state.leader_state.roles.appointed[standby] = Appointment(appointment, epoch)
            state.leader_state.standbys[standby] = replica.head_hash, 0.0
            postponement = Replication(
                lease=replica.renewal.lease,
                epoch=epoch,
                takeover_s=state.leader_state.takeover_s,
                appointment=appointment,
                parent_hash=replica.head_hash,
            )
            request = forwarder.build_request(standby, postponement, replica.state)
            request = replace(request, suspects=(*request.suspects, *predecessors))
            routing = yield from forwarder.route_request(request)
            forwarder.post_bundle(standby, postponement, routing)

    def _keep_leadership_transfer(self, posted: list[Parcel]) -> None:
        """Copy a leadership transfer of several parcels from posted, since relays may lack some."""
        if parcels := [parcel for parcel in posted if parcel.former_leader is not None]:
            self._state.leadership_transfer_bundle = name = parcels[0].bundle
            self._parts[name] = encode([self._forwarder.data[parcel.key] for parcel in parcels])

    def _resume_after_leadership_transfer(
        self, failure: LeadershipTransferFailure
    ) -> Effects[None]:
        """Open the copy of the failed leadership transfer, at most once."""
        state, forwarder = self._state, self._forwarder
        if failure.bundle == state.leadership_transfer_bundle:
            state.leadership_transfer_bundle = ""
            forwarder.discard_parcels(
                [
                    parcel
                    for parcel in forwarder.bundle_queue.outbox
                    if parcel.bundle == failure.bundle
                ]
            )
            fragments = _FRAGMENTS_DECODER.decode(self._parts[failure.bundle])
            yield from self._open_bundle(join_fragments(fragments))

    def _open_bundle(self, bundle: AnyBundle) -> Effects[None]:
        leader_state = self._state.leader_state
        lease = self._replica.renewal.lease if self._replica else 0
        if isinstance(bundle, LeaseRenewal):
            yield from self._handle_renewal(bundle)
        elif isinstance(bundle, CheckpointOrder):
            yield from self._execute_order(bundle)
        elif bundle.lease < lease:
            return
        elif bundle.lease == lease and leader_state is not None:
            yield from self._open_as_leader(bundle, leader_state)
        elif isinstance(bundle, Grant):
            if bundle.lease > lease or not self._can_take_over():  # a standby has a newer model
                yield from self._accept_grant(bundle)
        elif isinstance(bundle, Replication):
            yield from self._accept_replication(bundle)
        elif isinstance(bundle, LeadershipTransferFailure):
            yield from self._resume_after_leadership_transfer(bundle)

    def _execute_order(self, order: CheckpointOrder) -> Effects[None]:
        forwarder, ground = self._forwarder, len(self._config.genesis.levels_wh)
        if fragments := self._kept.get_fragments(order.checkpoint):
            self._kept.note_commit(order.checkpoint)
            yield from self._send_checkpoint(order, len(fragments), dict(enumerate(fragments)))
        else:
            routing = yield from forwarder.route_bundle(ground, order)
            forwarder.post_bundle(ground, order, routing)

    def _open_as_leader(self, bundle: AnyBundle, leader_state: OrbitLeaderState) -> Effects[None]:
        """A satellite stores one fork. A transfer replaces an abandoned, lesser or conceded one."""
        assert self._replica is not None
        if isinstance(bundle, Resignation):
            leader_state.roles.accept_resignation(bundle.standby, bundle.appointment)
        elif isinstance(bundle, Grant):
            if (bundle.lease, bundle.rescue_count) > self._state.used_grant:
                yield from self._handle_renewal(replace(bundle.renewal, needs_reply=True))
            if self._state.leader_state is None:
                yield from self._accept_grant(bundle)
        elif isinstance(bundle, Replication) and bundle.replica and bundle.downlink:
            is_lesser = self._replica.state.sample_count < bundle.replica.state.sample_count
            is_lesser |= leader_state.conceded_epoch is not None
            is_lesser &= not is_abandoned(bundle.replica, self._replica)
            if is_lesser or is_abandoned(self._replica, bundle.replica):
                yield from self._accept_replication(bundle)

    def _handle_renewal(self, renewal: LeaseRenewal) -> Effects[None]:
        state = self._state
        replica = self._replica
        epoch, successor = self._state.leadership_transfer
        if state.grant is not None and renewal.time_s >= state.grant.renewal.time_s:
            is_open = renewal.head_hash == state.grant.renewal.head_hash
            state.grant = state.grant if is_open and renewal.expiry_s > renewal.time_s else None
        if replica is not None and state.leader_state is not None:
            if not (
                yield from self._build_leader(replica, state.leader_state).handle_renewal(renewal)
            ):
                self._drop_replica()
        elif state.grant is not None:
            if renewal.needs_reply:
                yield from self._request_model(state.grant)
        elif epoch > renewal.leadership_transfer_epoch:
            renewal = replace(renewal, leadership_transfer_epoch=epoch)
            routing = yield from self._forwarder.route_bundle(successor, renewal)
            self._forwarder.post_bundle(successor, renewal, routing)

    def _accept_grant(self, grant: Grant) -> Effects[None]:
        if (grant.lease, grant.rescue_count) > self._state.used_grant:
            self._drop_replica()
            self._state.grant = grant
            if not self._start_leading(grant):
                yield from self._request_model(grant)

    def _start_leading(self, grant: Grant) -> bool:
        """Return False if the model of grant is not here."""
        fragments = self._kept.get_fragments(grant.checkpoint)
        if not fragments and (grant.checkpoint or not grant.has_model):
            return False
        committed: CommittedState = _STATE_DECODER.decode(zlib.decompress(grant.state))
        if fragments:
            checkpoint = join_fragments(fragments).tensors
            self._server.restart_from_checkpoint(checkpoint, committed.round_count)
        else:
            self._server.restart_from_weights(grant.tensors, committed.round_count)
        self._server.inherit_schedule(committed.round_count, committed.sample_count)
        state, time_s = self._state, self._forwarder.time_s
        expiry_s = min(grant.renewal.expiry_s, compute_expiry_s(self._config.energy, time_s))
        self._replica = Replica(state=committed, renewal=replace(grant.renewal, expiry_s=expiry_s))
        state.leader_state = OrbitLeaderState(
            due_s=time_s, cause="rescue" if grant.rescue_count else "lease"
        )
        state.leader_state.predecessors = grant.suspects
        state.leader_state.downlink.probation_end_s = grant.probation_end_s
        state.grant, state.used_grant = None, (grant.lease, grant.rescue_count)
        return True

    def _request_model(self, grant: Grant) -> Effects[None]:
        forwarder, ground = self._forwarder, len(self._config.genesis.levels_wh)
        request = ModelRequest(
            lease=grant.lease,
            holder=forwarder.node,
            head_hash=grant.renewal.head_hash,
            time_s=forwarder.time_s,
            fragment_keys=tuple(
                item.key for item in forwarder.bundle_queue.inbox if item.kind == "Grant"
            ),
        )
        committed = _STATE_DECODER.decode(zlib.decompress(grant.state))
        routing = yield from forwarder.route_bundle(ground, request, committed)
        forwarder.post_bundle(ground, request, routing)

    def _accept_replication(self, bundle: Replication) -> Effects[None]:
        state, forwarder = self._state, self._forwarder
        is_overtaken = (bundle.epoch, bundle.takeover_s) < (state.epoch, state.takeover_s)
        is_used = bundle.appointment <= state.used_appointment
        if (is_overtaken or is_used) and bundle.downlink is None:
            return  # a dismissal is the last of its epoch
        if bundle.leader is not None:
            state.used_appointment = bundle.appointment  # a standby that has taken over may name it
            answer = Resignation(
                lease=bundle.lease, standby=forwarder.node, appointment=bundle.appointment
            )
            routing = yield from forwarder.route_bundle(bundle.leader, answer)
            forwarder.post_bundle(bundle.leader, answer, routing)
        state.later_standbys = bundle.later_standbys
        if bundle.entries:
            self._waiting = [*self._waiting, bundle][-MAX_WAITING_COUNT:]
        else:
            if self._replica is None or bundle.parent_hash != self._replica.head_hash:
                self._drop_replica()
            state.epoch, state.takeover_s = bundle.epoch, bundle.takeover_s
        if bundle.replica is not None:
            self._replica, self._server.state = bundle.replica, decode_tensors(bundle.tensors)
        if bundle.downlink is not None:
            self._waiting, time_s = [], self._forwarder.time_s
            state.leader_state = OrbitLeaderState(
                due_s=time_s, cause="handover", downlink=bundle.downlink
            )
            state.leader_state.bundle_energy_wh, state.grant = bundle.energy_wh, None
            state.leader_state.roles = bundle.roles or state.leader_state.roles
        for bundle in sorted(self._waiting, key=lambda waiting: waiting.epoch):
            if (
                self._replica
                and not state.leader_state
                and bundle.parent_hash == self._replica.head_hash
            ):
                state.epoch, state.takeover_s = bundle.epoch, bundle.takeover_s
                if not (yield from self._follow_entries(self._replica, bundle)):
                    self._drop_replica()
        self._waiting = [waiting for waiting in self._waiting if waiting.epoch > state.epoch]

    def prepare_step(self, hint: StepHint) -> None:
        """Fill the caches that _follow_entries reads. No state changes."""
        replica = self._replica
        if replica and replica.has_open_plan and hint.parent_hash == replica.head_hash:
            recipe = get_open_plan(replica).schedule.get_recipe()
            for _, entry in hint.entries:
                decode_compressed_entry(entry)
            update_sum = convert_tensors_to_update(decode_tensors(hint.tensors))
            server_state = self._server.prepare_step(recipe, update_sum)
            self._prepared_part = server_state, encode_tensors(server_state)

    def _follow_entries(self, replica: Replica, bundle: Replication) -> Effects[bool]:
        """Append the entries and repeat their step. Return whether the replica is still usable."""
        for _, entry in bundle.entries:
            plan = get_open_plan(replica) if replica.has_open_plan else None
            record = append_compressed_entry(replica, entry)
            if plan is not None and isinstance(record, Commit) and record.round is not None:
                if not (yield from self._debit_step(plan)):
                    return False
                update_sum = convert_tensors_to_update(decode_tensors(bundle.tensors))
                recipe, contributions = plan.schedule.get_recipe(), record.round.contributions
                yield from self._server.take_step(recipe, update_sum, contributions)
        return bundle.renewal is None or apply_renewal(replica, bundle.renewal)

    def _debit_step(self, plan: Plan) -> Effects[bool]:
        """The key ends with the time, since a sum that arrives again needs another step."""
        member, time_s = self._member, self._forwarder.time_s
        key = f"step {plan.epoch} at {time_s}"
        if not self._is_debited:
            load = yield from member.find_step_load(key, plan.schedule.step_s, time_s)
            if load is None:
                return False
            yield AskService(ChargeRequest(plan.epoch, (member.satellite, *load)))
            if not (yield from member.debit_loads(key, [load], time_s, load[1])):
                return False
        elif self._debited_steps:
            yield Record(LoadDebited(member.satellite, key, [load := self._debited_steps.pop(0)]))
        else:
            return False
        yield Record(StepRepeated(member.satellite, plan.epoch, *load[:2]))
        return True
