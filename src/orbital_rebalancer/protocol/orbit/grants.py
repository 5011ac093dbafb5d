"""How the ground lets a satellite start from the committed state: as the holder, or as a rescuer.

The Grant itself is small. The model follows from a satellite that has kept the last checkpoint, or
from the ground once the holder has answered. benchmarks/lease_model/supply.py checks these rules.
"""

import math
import zlib
from dataclasses import replace as replace_fields

import numpy as np
from msgspec.structs import replace

from orbital_rebalancer.protocol.effects import Effects
from orbital_rebalancer.protocol.ground.ground_log import GroundLog
from orbital_rebalancer.protocol.leading.leader_config import LeaderConfig
from orbital_rebalancer.protocol.orbit.bundle_forwarder import BundleForwarder
from orbital_rebalancer.protocol.orbit.bundles import (
    CheckpointOrder,
    Grant,
    LeaseRenewal,
    ModelRequest,
    compute_expiry_s,
    compute_heartbeat_interval_s,
)
from orbital_rebalancer.protocol.orbit.calls import AskService, PlanRequest, PlanResult
from orbital_rebalancer.protocol.orbit.lease_state import LeaseState, Supply
from orbital_rebalancer.records.codec import encode_packed
from orbital_rebalancer.records.routes import RouteRequest, Routing

MAX_CONNECTED_LATENCY_S = 1.0
"""A small bundle that takes longer waits for a contact."""
GRANT_NEED_PREFIX = "carrying the lease and its model to"


class GroundOutbox:
    """Posts the ground's bundles, and counts what they cost the satellites."""

    def __init__(
        self, config: LeaderConfig, log: GroundLog, forwarder: BundleForwarder, state: LeaseState
    ) -> None:
        self._config, self._log, self._forwarder, self.state = config, log, forwarder, state
        self.budget_wh = config.scenario.training.energy_budget_wh or math.inf
        self.unlogged_wh = 0.0
        """For Delivery.energy_wh."""

    def build_renewal(self) -> LeaseRenewal:
        committed, state, time_s = self._log.committed, self.state, self._forwarder.time_s
        return LeaseRenewal(
            lease=committed.lease,
            time_s=time_s,
            head_hash=self._log.head_hash,
            epoch=committed.epoch,
            expiry_s=time_s if state.is_stopping else compute_expiry_s(self._config.energy, time_s),
            accuracies=committed.accuracies,
            version_rounds=committed.version_rounds,
            reassembly_deadline_s=state.bundle_queue.reassembly_deadline_s,
        )

    def count_energy(self, energy_wh: float) -> None:
        self.unlogged_wh += energy_wh
        self.state.uplink_wh += energy_wh

    def add_uplink(self, renewal: LeaseRenewal, routing: Routing) -> LeaseRenewal:
        """Count the energy of routing as spent, and return renewal with the lease's new total."""
        self.count_energy(routing.energy_wh)
        return replace(renewal, uplink_wh=self.state.uplink_wh, answer_wh=self.state.answer_wh)

    def can_afford(self, energy_wh: float) -> bool:
        """Whether the budget covers energy_wh, as far as the ground knows the spending."""
        return self._log.committed.spent_wh + energy_wh <= self.budget_wh

    def compute_interval_s(self) -> float:
        """Return for how long a leader may be silent now."""
        committed = self._log.committed
        return compute_heartbeat_interval_s(self._forwarder.time_s, committed, committed.time_s)

    def compute_reply_timeout_s(self, arrival_s: float) -> Effects[float]:
        """Return how long to wait for the answer to a bundle that reaches leader at arrival_s."""
        forwarder, leader = self._forwarder, self.state.leader
        if arrival_s < math.inf:
            arrival_s = yield from forwarder.predict_arrival_s(
                leader, forwarder.node, arrival_s, self._log.committed
            )
        return arrival_s - forwarder.time_s + self.compute_interval_s()


class GrantSender:
    """A method that returns a string returns why the model cannot reach the holder, or ""."""

    def __init__(
        self,
        config: LeaderConfig,
        log: GroundLog,
        forwarder: BundleForwarder,
        outbox: GroundOutbox,
        parts: dict[str, bytes],
    ) -> None:
        self._config, self._log, self._forwarder, self._outbox = config, log, forwarder, outbox
        keys = self._state.supply.list_fragment_keys() if self._state.supply else []
        self.fragments = {key: parts[key] for key in keys}
        """The parts of Supply.uplink."""

    @property
    def _state(self) -> LeaseState:
        return self._outbox.state

    @property
    def is_uplinking(self) -> bool:
        """Whether parcels of the model are still on the ground."""
        return any(parcel.key in self.fragments for parcel in self._state.bundle_queue.outbox)

    def list_checkpoint_holders(self) -> list[tuple[str, int]]:
        """Return (bundle, satellite) for each holder of the newest version that is no suspect."""
        committed, state = self._log.committed, self._state
        return [
            (bundle, satellite)
            for bundle, satellite, version in dict.fromkeys(state.checkpoint_holders)
            if version == committed.model_version
            and not (committed.suspects[satellite] or satellite in state.suspects)
            and satellite not in state.refusing_relays
        ]

    def plan_rescue(self, suspects: list[int], keeps_committed: bool) -> Effects[PlanResult]:
        """Return the epoch that would grant a new lease now. Only its successor is used.

        With keeps_committed, the silent satellites of the committed state are left out too.
        """
        committed, time_s = self._log.committed, self._forwarder.time_s
        is_suspect = np.isin(np.arange(len(committed.silent)), suspects)
        present = replace_fields(
            committed,
            epoch=self._log.journal.epoch,
            time_s=time_s,
            levels_wh=committed.predict_idle_levels(self._config.energy, time_s),
            silent=(committed.silent & keeps_committed) | is_suspect,
            suspects=(committed.suspects & keeps_committed) | is_suspect,
        )
        has_kept_model = bool(self.list_checkpoint_holders())
        snapshot = replace(
            present.build_snapshot(), has_kept_model=has_kept_model, needs_rescuer=True
        )
        result: PlanResult = yield AskService(PlanRequest(snapshot))
        return result

    def are_connected(self, source: int, destination: int) -> Effects[bool]:
        time_s = self._forwarder.time_s
        arrival_s = yield from self._forwarder.predict_arrival_s(source, destination, time_s)
        return arrival_s <= time_s + MAX_CONNECTED_LATENCY_S

    def prefer_checkpoint_holder(self, rescuer: int) -> Effects[int]:
        """Return rescuer, or a checkpoint holder that can lead much sooner.

        While rounds lose updates, or after two silent leaders, one that is connected to rescuer is
        preferred too, since many satellites may be down. A checkpoint holder needs only its Grant,
        and the first of the list has passed the checkpoint to a station.
        """
        has_many_failures = self._log.committed.loss_shares or len(self._state.suspects) > 1
        for _, checkpoint_holder in self.list_checkpoint_holders() if has_many_failures else ():
            if checkpoint_holder == rescuer:
                break
            if (yield from self.are_connected(checkpoint_holder, rescuer)):
                return checkpoint_holder
        sooner = yield from self._find_sooner_checkpoint_holder(rescuer)
        return rescuer if sooner is None else sooner

    def _find_sooner_checkpoint_holder(self, holder: int) -> Effects[int | None]:
        """Return the one that a Grant reaches first, if holder would wait long for the model."""
        forwarder, time_s = self._forwarder, self._forwarder.time_s
        candidates = [satellite for _, satellite in self.list_checkpoint_holders()]
        if not candidates or holder in candidates:
            return None
        weights = yield from self._log.server.publish_weights(self._log.committed.round_count)
        supply = Supply(holder=holder, checkpoint_holders=candidates)
        _, routing = yield from self._choose_source(supply, weights, set())
        best, latest_s = None, routing.arrival_s - self._outbox.compute_interval_s()
        for candidate in candidates if time_s < latest_s else ():
            arrival_s = yield from forwarder.predict_arrival_s(forwarder.node, candidate, time_s)
            if arrival_s < latest_s:
                best, latest_s = candidate, arrival_s
        return best

    def cancel_supply(self) -> None:
        """Each contact's first parcel stays, because a hop that has begun is debited at its end."""
        queued = [item for item in self._state.bundle_queue.outbox if item.key in self.fragments]
        firsts = {item.route[0]: item for item in reversed(queued)}.values()
        self._forwarder.discard_parcels([item for item in queued if item not in firsts])
        self._state.supply, self.fragments = None, {}

    def send_grant(self, holder: int) -> Effects[str]:
        """The job's first Grant takes the model with it, since nothing is known to have failed.

        A Grant without an uplink counts as a probe, since a holder that lacks it could answer none.
        """
        state, committed = self._state, self._log.committed
        self.cancel_supply()
        checkpoint_holders = [satellite for _, satellite in self.list_checkpoint_holders()]
        state.leader = holder
        state.supply = Supply(holder=holder, checkpoint_holders=checkpoint_holders)
        avoided = self._list_avoided()
        weights = yield from self._log.server.publish_weights(committed.round_count)
        grant = self._build_grant(b"", has_model=not weights)
        routing, avoided = yield from self._route_around(self._build_request(grant), avoided)
        arrival_s, energy_wh = routing.arrival_s, routing.energy_wh
        source = None
        if weights and routing.routes:
            source = yield from self._choose_source(state.supply, weights, avoided)
            energy_wh += source[1].energy_wh
        if reason := self._find_obstacle(source[1].arrival_s if source else arrival_s, energy_wh):
            return reason
        name = self._post_grant(grant, routing)
        is_first = (committed.lease, state.rescue_count) == (1, 0)
        if source and source[0] is not None:
            yield from self._ask_checkpoint_holder(state.supply, source[0], source[1])
        elif source and is_first:
            self._uplink_model(state.supply, weights, source[1])
        state.supply.avoided_relays = tuple(sorted(avoided))
        state.avoided_relays = tuple(sorted(avoided | self._list_relays(routing)))
        yield from self._await_holder(arrival_s)
        if not state.supply.uplink:
            state.probes[name] = state.due_s - self._forwarder.time_s
        return ""

    def answer_request(self, request: ModelRequest) -> Effects[str]:
        """Try the next source of the model, unless one is on its way.

        Until the holder has answered, any satellite with a Grant of the committed head replaces it.
        The exception is one that would lead much later than the next rescuer could.
        """
        state, supply = self._state, self._state.supply
        is_current = supply and supply.is_needed and request.head_hash == self._log.head_hash
        if not (supply and is_current) or (supply.has_answered and request.holder != supply.holder):
            return ""
        if request.holder != supply.holder:
            if (yield from self._find_sooner_checkpoint_holder(request.holder)) is not None:
                return ""
            supply.holder, supply.end_s = request.holder, 0.0
        if not supply.has_answered:
            state.avoided_relays = supply.avoided_relays
        state.leader, supply.has_answered = supply.holder, True
        state.suspects = [node for node in state.suspects if node != supply.holder]
        reason = ""
        if request.time_s >= supply.end_s and not self.is_uplinking:
            reason = yield from (
                self._repeat_uplink(supply, request)
                if supply.uplink
                else self._supply_model(supply)
            )
        yield from self._await_holder(max(supply.end_s, self._forwarder.time_s))
        return reason

    def accept_returned_order(self, order: CheckpointOrder) -> Effects[str]:
        """Try the next source of the model at once, since the checkpoint holder lacks it."""
        supply = self._state.supply
        if not (supply and supply.is_needed and supply.holder == order.holder) or supply.uplink:
            return ""
        supply.end_s = 0.0
        if not supply.has_answered:
            return ""
        reason = yield from self._supply_model(supply)
        yield from self._await_holder(max(supply.end_s, self._forwarder.time_s))
        return reason

    def _await_holder(self, arrival_s: float) -> Effects[None]:
        """Expect a bundle that the holder sends at arrival_s. A late model only costs a probe."""
        state, time_s = self._state, self._forwarder.time_s
        timeout_s = yield from self._outbox.compute_reply_timeout_s(arrival_s)
        state.expect_heartbeat(time_s + timeout_s)

    def _supply_model(self, supply: Supply) -> Effects[str]:
        weights = yield from self._log.server.publish_weights(self._log.committed.round_count)
        supply.checkpoint_holders = [
            checkpoint_holder
            for checkpoint_holder in supply.checkpoint_holders
            if checkpoint_holder != supply.holder
        ]
        checkpoint_holder, routing = yield from self._choose_source(
            supply, weights, self._list_avoided()
        )
        if reason := self._find_obstacle(routing.arrival_s, routing.energy_wh):
            return reason
        if checkpoint_holder is None:
            self._uplink_model(supply, weights, routing)
            self._state.avoided_relays = tuple(sorted(self._list_relays(routing)))
        else:
            yield from self._ask_checkpoint_holder(supply, checkpoint_holder, routing)
        return ""

    def _choose_source(
        self, supply: Supply, weights: bytes, avoided: set[int]
    ) -> Effects[tuple[int | None, Routing]]:
        """Return the checkpoint holder, or None for the ground, and the routing of its model.

        A checkpoint holder is preferred if it is about as soon. Each one that has failed costs a
        timeout.
        """
        forwarder, time_s = self._forwarder, self._forwarder.time_s
        if supply.holder in supply.checkpoint_holders:
            return supply.holder, Routing(arrival_s=time_s)
        request = self._build_request(self._build_grant(weights, has_model=True))
        request = replace(request, destination=supply.holder)
        best, _ = yield from self._route_around(request, avoided)
        source = None
        latest_s = best.arrival_s + (1 - supply.asked_count) * self._outbox.compute_interval_s()
        for checkpoint_holder in supply.checkpoint_holders:
            ready_s = yield from forwarder.predict_arrival_s(
                forwarder.node, checkpoint_holder, time_s
            )
            if ready_s < latest_s:
                routing = yield from forwarder.route_request(
                    replace(request, source=checkpoint_holder, ready_s=ready_s, free_s={})
                )
                if routing.arrival_s < latest_s:
                    source, best, latest_s = checkpoint_holder, routing, routing.arrival_s
        return source, best

    def _ask_checkpoint_holder(
        self, supply: Supply, checkpoint_holder: int, routing: Routing
    ) -> Effects[None]:
        supply.checkpoint_holders.remove(checkpoint_holder)
        if checkpoint_holder == supply.holder:
            return
        supply.asked_count, supply.end_s = supply.asked_count + 1, routing.arrival_s
        order = CheckpointOrder(
            lease=self._state.number,
            checkpoint=self._state.checkpoint_holders[0][0],
            holder=supply.holder,
            suspects=self._list_suspects(),
        )
        request = replace(
            self._forwarder.build_request(checkpoint_holder, order), suspects=order.suspects
        )
        order_routing = yield from self._forwarder.route_request(request)
        self._outbox.count_energy(order_routing.energy_wh + routing.energy_wh)
        self._forwarder.post_bundle(checkpoint_holder, order, order_routing)

    def _uplink_model(self, supply: Supply, weights: bytes, routing: Routing) -> None:
        supply.uplink = self._post_grant(self._build_grant(weights, has_model=True), routing)
        supply.fragment_count, supply.end_s = len(routing.routes), routing.arrival_s
        self.fragments = {key: self._forwarder.data[key] for key in supply.list_fragment_keys()}

    def _repeat_uplink(self, supply: Supply, request: ModelRequest) -> Effects[str]:
        """Send the fragments that the holder lacks."""
        forwarder, keys = self._forwarder, supply.list_fragment_keys()
        missing = {
            index: self.fragments[key]
            for index, key in enumerate(keys)
            if key not in request.fragment_keys
        }
        parcels = forwarder.build_parcels(supply.uplink, "Grant", len(keys), missing, supply.holder)
        template = replace(self._build_request(self._build_grant(b"", True)), is_divisible=False)
        first_request = replace(template, bits=parcels[0].bits)
        _, avoided = yield from self._route_around(first_request, self._list_avoided())
        routing = yield from forwarder.route_parcels(
            parcels, replace(template, avoided_nodes=tuple(sorted(avoided - {supply.holder})))
        )
        if reason := self._find_obstacle(routing.arrival_s, routing.energy_wh):
            return reason
        self._outbox.count_energy(routing.energy_wh)
        forwarder.post_parcels(parcels, missing, routing, self._state.number)
        supply.end_s = routing.arrival_s
        self._state.avoided_relays = tuple(sorted(avoided | self._list_relays(routing)))
        return ""

    def _build_grant(self, weights: bytes, has_model: bool) -> Grant:
        state, committed = self._state, self._log.committed
        is_kept = (
            state.checkpoint_holders and state.checkpoint_holders[0][2] == committed.model_version
        )
        return Grant(
            lease=committed.lease,
            tensors=weights,
            checkpoint=state.checkpoint_holders[0][0] if is_kept and not has_model else "",
            has_model=has_model,
            state=zlib.compress(encode_packed(committed)),
            renewal=self._outbox.build_renewal(),
            rescue_count=state.rescue_count,
            probation_end_s=state.probation_end_s,
            suspects=tuple(state.suspects),
        )

    def _post_grant(self, grant: Grant, routing: Routing) -> str:
        expiry_s = compute_expiry_s(self._config.energy, routing.arrival_s)
        renewal = replace(self._outbox.add_uplink(grant.renewal, routing), expiry_s=expiry_s)
        grant = replace(grant, renewal=renewal)
        return self._forwarder.post_bundle(self._state.leader, grant, routing)

    def _list_avoided(self) -> set[int]:
        return {*self._state.avoided_relays, *self._state.suspects}

    def _list_suspects(self) -> tuple[int, ...]:
        suspects = np.flatnonzero(self._log.committed.suspects).tolist()
        return tuple(sorted({*suspects, *self._state.suspects}))

    def _build_request(self, grant: Grant) -> RouteRequest:
        request = self._forwarder.build_request(self._state.leader, grant)
        return replace(request, suspects=self._list_suspects())

    def _list_relays(self, routing: Routing) -> set[int]:
        contacts = {contact for route in routing.routes for contact in route[:-1]}
        return {int(self._config.read_contact(contact)["target"].item()) for contact in contacts}

    def _route_around(
        self, request: RouteRequest, avoided: set[int]
    ) -> Effects[tuple[Routing, set[int]]]:
        """Avoid the relays in avoided, unless that is slower than one parcel after another.

        A relay whose crosslinks have failed accepts a parcel from a station, and then drops it.
        Return the routing, and avoided if it has been honoured.
        """
        forwarder, holder = self._forwarder, request.destination
        routing = yield from forwarder.route_request(request)
        latest_s = forwarder.time_s + self._outbox.compute_interval_s()
        latest_s += len(routing.routes) * (routing.arrival_s - forwarder.time_s)
        # The crosslinks of a suspect holder may have failed, so it is first tried without relays.
        options = [set(range(forwarder.node)), avoided] if holder in avoided else [avoided]
        for nodes in options if routing.routes and avoided else ():
            avoided_nodes = tuple(sorted(nodes - {holder}))
            detour = yield from forwarder.route_request(
                replace(request, avoided_nodes=avoided_nodes)
            )
            if detour.arrival_s <= latest_s:
                return detour, avoided
        return routing, set()

    def _find_obstacle(self, arrival_s: float, energy_wh: float) -> str:
        holder = self._config.genesis.node_names[self._state.leader]
        if arrival_s == math.inf:
            return f"the contacts cannot carry the lease and its model to {holder}"
        if not self._outbox.can_afford(energy_wh):
            return f"{GRANT_NEED_PREFIX} {holder} needs {energy_wh:.4g} Wh"
        return ""
