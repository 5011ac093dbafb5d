"""A satellite's work outside plans: it relays parcels, stands by, or leads."""

import math
import zlib

import msgspec
from msgspec.structs import replace

from orbital_rebalancer.protocol.committed_state import CommittedState
from orbital_rebalancer.protocol.effects import Effects, Record
from orbital_rebalancer.protocol.leader_config import LeaderConfig
from orbital_rebalancer.protocol.model_server import ModelServer
from orbital_rebalancer.protocol.orbit.bundles import (
    AnyBundle,
    Grant,
    HandoverFailure,
    Notice,
    Replica,
    Replication,
    Report,
    compute_expiry_s,
)
from orbital_rebalancer.protocol.orbit.calls import (
    Acknowledge,
    Arrival,
    AskService,
    Call,
    ChargeRequest,
    Parcel,
    Poll,
    SaveParts,
    Segments,
    Status,
    Transmit,
    Wake,
)
from orbital_rebalancer.protocol.orbit.courier import KEEPER_COUNT, Courier, Mailbox, join_fragments
from orbital_rebalancer.protocol.orbit.entry_codec import decompress_entry
from orbital_rebalancer.protocol.orbit.orbit_leader import OrbitLeader
from orbital_rebalancer.protocol.orbit.replica import append_entry, apply_notice, get_open_plan
from orbital_rebalancer.protocol.orbit.tenure import Tenure
from orbital_rebalancer.protocol.satellite import SatelliteMachine
from orbital_rebalancer.records.codec import build_decoder, encode
from orbital_rebalancer.records.history import StepRepeated
from orbital_rebalancer.records.log import Commit, Plan
from orbital_rebalancer.records.store import Account
from orbital_rebalancer.records.tensor_files import (
    convert_tensors_to_update,
    decode_tensors,
    encode_tensors,
)

MAX_WAITING_COUNT = 8
"""Replications that a standby keeps while an earlier one is still on its way."""
KEPT_CHECKPOINT_COUNT = 4


class RoleState(msgspec.Struct):
    """The part "role". The others are "replica", "waiting", "server", "sum" and the parcels."""

    mailbox: Mailbox = msgspec.field(default_factory=Mailbox)
    tenure: Tenure | None = None
    epoch: int = 0
    """Of the last Replication."""
    takeover_s: float = math.inf
    handover: tuple[int, int] = (0, 0)
    """(epoch, successor) of this satellite's last handover."""
    handover_bundle: str = ""
    """If that had several parcels, the part that holds their data until another epoch begins."""
    checkpoints: list[str] = []
    """The last reports that it relayed. A new lease can start from one of them."""
    committed_checkpoint: str = ""
    """The one of them that the ground has last named. It is kept besides the newest."""
    fragment_counts: dict[str, int] = {}
    """The Parcel.count of those checkpoints that have several parcels. Some may be absent."""


_ROLE_DECODER = build_decoder(RoleState)
_REPLICA_DECODER = build_decoder(Replica)
_WAITING_DECODER = build_decoder(list[Replication])
_FRAGMENTS_DECODER = build_decoder(list[bytes])
_STATE_DECODER = build_decoder(CommittedState)


class OrbitRole:
    """Each call saves the state once, at its end, so an interrupted one can be repeated."""

    def __init__(
        self, config: LeaderConfig, member: SatelliteMachine, parts: dict[str, bytes]
    ) -> None:
        self._config, self._member, self._parts = config, member, parts
        self._state: RoleState = (
            _ROLE_DECODER.decode(parts["role"]) if "role" in parts else RoleState()
        )
        self._courier = Courier(config, member.satellite, self._state.mailbox, parts)
        self._replica: Replica | None = None
        self._waiting: list[Replication] = _WAITING_DECODER.decode(parts.get("waiting", encode([])))
        self._server = ModelServer(config.model)
        if "replica" in parts:
            self._replica = _REPLICA_DECODER.decode(parts["replica"])
            self._server.state = decode_tensors(parts["server"])
        self._saved_server_state = self._server.state
        member.has_replica = self._can_take_over()

    def handle_call(self, call: Call, term: int, slot: int, time_s: float) -> Effects[Status]:
        """term and slot are those of the coordinator that runs the time service."""
        courier, energy, satellite = self._courier, self._config.energy, self._member.satellite
        account = yield from self._member.read_account(time_s)
        if isinstance(call, Poll):
            return replace(self._build_status(), clock_s=max(courier.time_s, account.clock_s))
        if time_s < account.clock_s:  # a new time service could not poll this satellite
            return replace(self._build_status(), clock_s=account.clock_s, is_refused=True)
        is_repeated_hop = not isinstance(call, Wake) and call.segments and account.clock_s == time_s
        if courier.time_s < account.clock_s and not (
            is_repeated_hop and self._collect_unsaved_hop_ends_s(account) == {time_s}
        ):
            courier.restart_parcels(account.clock_s)  # the mailbox lacks a hop that was debited
        parcel = courier.find_parcel(call.key) if isinstance(call, Transmit | Acknowledge) else None
        if isinstance(call, Transmit):
            load = f"send {call.key}", call.segments, energy.transmit_w[satellite], time_s
            if (
                parcel is None
                or call.segments[0][0] < parcel.ready_s
                or not (yield from self._debit_load(*load))
            ):
                return replace(self._build_status(), is_refused=True)
            yield from courier.transmit_parcel(parcel, call)
            return self._build_status()
        if isinstance(call, Arrival):
            load = f"receive {call.parcel.key}", call.segments, energy.receive_w[satellite], time_s
            is_repeat = self._state.mailbox.last_arrival == (call.parcel.key, time_s)
            if not (is_repeat or (yield from self._debit_load(*load))):
                return replace(self._build_status(), is_refused=True)
        self._state.mailbox.clock_s, fragments = time_s, []
        if self._state.tenure is not None or account.epoch > self._state.handover[0]:
            self._state.handover_bundle = ""
        if isinstance(call, Wake):
            yield from self._handle_wake(call, term, slot)
        elif isinstance(call, Arrival):
            # The tensors of a revoked lease would only occupy the downlinks.
            if call.parcel.is_urgent or call.parcel.lease >= account.lease:
                fragments = yield from courier.accept_parcel(call.parcel, call.data)
        elif parcel is not None:
            self._keep_checkpoint(parcel, call)
            fragments = yield from courier.acknowledge_parcel(parcel, call)
            self._drop_obsolete_checkpoints(call)
        if fragments:
            yield from self._open_bundle(join_fragments(fragments))
        self._encode_parts(has_replica_changed=isinstance(call, Wake) or bool(fragments))
        return replace(self._build_status(), is_durable=(yield SaveParts(self._parts, time_s)))

    def _collect_unsaved_hop_ends_s(self, account: Account) -> set[float]:
        """Return the end of each debited hop that follows the mailbox's clock."""
        ends = (key.partition(" at ")[2] for key in account.load_starts_s)
        return {float(end) for end in ends if end and float(end) > self._courier.time_s}

    def _keep_checkpoint(self, parcel: Parcel, call: Acknowledge) -> None:
        state = self._state
        if call.is_accepted and len(parcel.route) <= KEEPER_COUNT and parcel.is_checkpoint:
            if parcel.bundle not in state.fragment_counts:
                state.checkpoints.append(parcel.bundle)
            if parcel.count > 1:
                state.fragment_counts[parcel.bundle] = parcel.count
            name = self._list_checkpoint_parts(parcel.bundle)[parcel.index]
            self._parts[name] = self._courier.data[parcel.key]
        if call.committed_checkpoint in state.checkpoints:
            state.committed_checkpoint = call.committed_checkpoint
        kept = {state.committed_checkpoint, *state.checkpoints[-KEPT_CHECKPOINT_COUNT:]}
        state.checkpoints = [name for name in state.checkpoints if name in kept]
        state.fragment_counts = {
            name: count for name, count in state.fragment_counts.items() if name in kept
        }

    def _drop_obsolete_checkpoints(self, call: Acknowledge) -> None:
        """Drop the queued checkpoints that call.committed_checkpoint has overtaken.

        A parcel whose transmission may have begun stays, because its hop is debited at its end.
        """
        if not call.committed_checkpoint:
            return
        waiting = (
            item for item in self._state.mailbox.outbox if item.ready_s >= call.segments[-1][1]
        )
        self._courier.discard_parcels(
            [
                item
                for item in waiting
                if item.is_checkpoint and item.precedes_bundle(call.committed_checkpoint)
            ]
        )

    def _list_checkpoint_parts(self, bundle: str) -> list[str]:
        """Return the name of the part for each fragment of the checkpoint bundle."""
        count = self._state.fragment_counts.get(bundle, 0)
        return [f"{bundle}-{index}" for index in range(count)] or [bundle]

    def _can_take_over(self) -> bool:
        has_returned = self._state.tenure and self._state.tenure.lease_return
        return self._replica is not None and not (self._waiting or has_returned)

    def _debit_load(
        self, name: str, segments: Segments, power_w: float, time_s: float
    ) -> Effects[bool]:
        loads = [(*segment, float(power_w)) for segment in segments]
        return self._member.debit_loads(f"{name} at {time_s}", loads, time_s)

    def _encode_parts(self, has_replica_changed: bool) -> None:
        parts, names = self._parts, ["waiting", self._state.handover_bundle]
        for bundle in self._state.checkpoints:
            names += self._list_checkpoint_parts(bundle)
        if has_replica_changed:
            parts["waiting"] = encode(self._waiting)
        if self._replica is not None:
            names += ["replica", "server", "sum"]
            if has_replica_changed:
                parts["replica"] = encode(self._replica)
            if self._server.state is not self._saved_server_state:
                parts["server"] = encode_tensors(self._server.state)
        self._saved_server_state = self._server.state
        kept = {name: parts[name] for name in names if name in parts}
        self._parts = kept | self._courier.data | {"role": encode(self._state)}
        self._member.has_replica = self._can_take_over()

    def _get_takeover_s(self) -> float:
        """Return the time that the newest plan or Replication names."""
        account = self._member.account
        is_plan_newer = account is not None and account.epoch > self._state.epoch
        return account.takeover_s if account and is_plan_newer else self._state.takeover_s

    def _build_status(self) -> Status:
        state, due_s = self._state, math.inf
        if state.tenure is not None:
            due_s = state.tenure.due_s
        elif self._replica is not None:
            due_s = self._get_takeover_s()
            due_s = due_s if due_s < math.inf else state.takeover_s  # to drop the replica
        return Status(state.mailbox.clock_s, due_s, list(state.mailbox.outbox))

    def _drop_replica(self) -> None:
        self._replica, self._state.tenure, self._server.state = None, None, {}

    def _build_leader(self, replica: Replica, tenure: Tenure) -> OrbitLeader:
        components = self._config, self._member, self._courier, self._server
        return OrbitLeader(*components, replica, tenure, self._parts.get("sum", b""))

    def _handle_wake(self, call: Wake, term: int, slot: int) -> Effects[None]:
        state, replica, time_s = self._state, self._replica, self._courier.time_s
        if replica is None or time_s < self._build_status().due_s:
            return
        if state.tenure is not None:
            leader = self._build_leader(replica, state.tenure)
            parcel_count = len(state.mailbox.outbox)
            if not (yield from leader.lead_epoch(call, term, slot)):
                self._drop_replica()
            self._parts["sum"], state.handover = leader.last_sum, leader.handover or state.handover
            self._keep_handover(state.mailbox.outbox[parcel_count:])
        elif time_s == self._get_takeover_s() and not self._waiting:
            state.tenure = Tenure(due_s=time_s, cause="takeover")
        else:  # it was dismissed, or was down at its turn
            self._drop_replica()

    def _keep_handover(self, posted: list[Parcel]) -> None:
        """Copy the handover among posted, if it has several parcels, since relays may lack some."""
        if parcels := [parcel for parcel in posted if parcel.former_leader is not None]:
            self._state.handover_bundle = name = parcels[0].bundle
            self._parts[name] = encode([self._courier.data[parcel.key] for parcel in parcels])

    def _resume_after_handover(self, failure: HandoverFailure) -> Effects[None]:
        """Open the copy of the failed handover, at most once."""
        state, courier = self._state, self._courier
        if failure.bundle == state.handover_bundle:
            state.handover_bundle = ""
            courier.discard_parcels(
                [parcel for parcel in courier.mailbox.outbox if parcel.bundle == failure.bundle]
            )
            fragments = _FRAGMENTS_DECODER.decode(self._parts[failure.bundle])
            yield from self._open_bundle(join_fragments(fragments))

    def _open_bundle(self, bundle: AnyBundle) -> Effects[None]:
        state, replica = self._state, self._replica
        if isinstance(bundle, Notice):
            epoch, successor = state.handover
            if replica is not None and state.tenure is not None:
                if not (yield from self._build_leader(replica, state.tenure).handle_notice(bundle)):
                    self._drop_replica()
            elif epoch > bundle.handover_epoch:
                bundle = replace(bundle, handover_epoch=epoch)
                routing = yield from self._courier.route_bundle(successor, bundle)
                self._courier.post_bundle(successor, bundle, routing)
            return
        lease = replica.notice.lease if replica else 0
        if bundle.lease < lease or (bundle.lease == lease and state.tenure is not None):
            return
        if isinstance(bundle, Grant):
            yield from self._accept_lease(bundle)
        elif isinstance(bundle, Replication):
            yield from self._accept_replication(bundle)
        elif isinstance(bundle, HandoverFailure):
            yield from self._resume_after_handover(bundle)

    def _accept_lease(self, grant: Grant) -> Effects[None]:
        committed: CommittedState = _STATE_DECODER.decode(zlib.decompress(grant.state))
        names = self._list_checkpoint_parts(grant.checkpoint)
        if grant.checkpoint and not self._parts.keys() >= set(names):
            yield from self._decline_lease(grant, committed)
            return
        self._drop_replica()
        if grant.checkpoint:
            report = join_fragments([self._parts[name] for name in names])
            self._server.restart_from_checkpoint(report.tensors, committed.round_count)
        else:
            self._server.restart_from_weights(grant.tensors, committed.round_count)
        expiry_s = compute_expiry_s(self._config.energy, self._courier.time_s)
        notice = replace(grant.notice, expiry_s=min(grant.notice.expiry_s, expiry_s))
        self._replica = Replica(state=committed, notice=notice)
        self._state.tenure = Tenure(due_s=self._courier.time_s, cause="lease")

    def _decline_lease(self, grant: Grant, committed: CommittedState) -> Effects[None]:
        """Return a lease whose checkpoint is not here, so that the ground tries another relay."""
        report = Report(
            lease=grant.lease,
            leader=self._courier.node,
            parent_hash=grant.notice.head_hash,
            entries=[],
            is_final=True,
            is_expired=True,
        )
        ground = len(committed.silent)
        routing = yield from self._courier.route_bundle(ground, report, committed)
        self._courier.post_bundle(ground, report, routing)

    def _accept_replication(self, bundle: Replication) -> Effects[None]:
        state = self._state
        is_overtaken = (bundle.epoch, bundle.takeover_s) < (state.epoch, state.takeover_s)
        if is_overtaken and bundle.downlink is None:  # a dismissal is the last of its epoch
            return
        if bundle.entries:
            self._waiting = [*self._waiting, bundle][-MAX_WAITING_COUNT:]
        else:
            self._drop_replica()
            state.epoch, state.takeover_s = bundle.epoch, bundle.takeover_s
        if bundle.replica is not None:
            self._replica, self._server.state = bundle.replica, decode_tensors(bundle.tensors)
        if bundle.downlink is not None:
            self._waiting, time_s = [], self._courier.time_s
            state.tenure = Tenure(due_s=time_s, cause="handover", downlink=bundle.downlink)
            state.tenure.bundle_energy_wh = bundle.energy_wh
        for bundle in sorted(self._waiting, key=lambda waiting: waiting.epoch):
            if self._replica and not state.tenure and bundle.parent_hash == self._replica.head_hash:
                state.epoch, state.takeover_s = bundle.epoch, bundle.takeover_s
                if not (yield from self._follow_entries(self._replica, bundle)):
                    self._drop_replica()
        self._waiting = [waiting for waiting in self._waiting if waiting.epoch > state.epoch]

    def _follow_entries(self, replica: Replica, bundle: Replication) -> Effects[bool]:
        """Append the entries and repeat their step. Return whether the replica is still usable."""
        for _, entry in bundle.entries:
            plan = get_open_plan(replica) if replica.has_open_plan else None
            record = append_entry(replica, decompress_entry(entry))
            if plan is not None and isinstance(record, Commit) and record.round is not None:
                if not (yield from self._debit_step(plan)):
                    return False
                update_sum = convert_tensors_to_update(decode_tensors(bundle.tensors))
                recipe, contributions = plan.schedule.get_recipe(), record.round.contributions
                yield from self._server.take_step(recipe, update_sum, contributions)
        return bundle.notice is None or apply_notice(replica, bundle.notice)

    def _debit_step(self, plan: Plan) -> Effects[bool]:
        member, key, time_s = self._member, f"step {plan.epoch}", self._courier.time_s
        if (load := (yield from member.find_step_load(key, plan.schedule.step_s, time_s))) is None:
            return False
        yield AskService(ChargeRequest(plan.epoch, (member.satellite, *load)))
        if is_debited := (yield from member.debit_loads(key, [load], time_s, load[1])):
            yield Record(StepRepeated(member.satellite, plan.epoch, *load[:2]))
        return is_debited
