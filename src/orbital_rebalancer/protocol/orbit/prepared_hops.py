"""A satellite's part of a HopBatch."""

from dataclasses import dataclass, field

from msgspec.structs import replace

from orbital_rebalancer.protocol import effects
from orbital_rebalancer.protocol.effects import Effects
from orbital_rebalancer.protocol.orbit import calls
from orbital_rebalancer.protocol.orbit.role import OrbitRole, build_hop_debit_key
from orbital_rebalancer.protocol.satellite.state_machine import SatelliteMachine
from orbital_rebalancer.records.facts import BatchedHop, ChargedLoad
from orbital_rebalancer.records.store import Account


@dataclass
class _HopOutput:
    """What the calls of one hop would have stored, recorded and sent."""

    time_s: float
    accounts: list[Account] = field(default_factory=list)
    records: list[effects.Record] = field(default_factory=list)
    parts: dict[str, bytes] = field(default_factory=dict)
    step_loads: list[ChargedLoad] = field(default_factory=list)
    sent_header: calls.Parcel | None = None


def _list_calls(hop: BatchedHop, arrival: calls.Arrival | None) -> list[calls.Call]:
    if arrival is not None:
        return [arrival]
    return [
        calls.build_transmit(hop),
        calls.Acknowledge(hop.key, hop.target, hop.segments, is_sent=True, is_accepted=True),
    ]


class HopPreparation:
    """It changes role in memory, and member not at all until commit_hops.

    Unless is_role_saved, the caller must replace role by one from the saved parts.
    """

    def __init__(self, role: OrbitRole, member: SatelliteMachine) -> None:
        self._role, self._member, self._base_account = role, member, member.account
        self._outputs: list[_HopOutput] = []
        self._begun_count = self._recorded_count = 0
        self._is_debited = self.is_role_saved = False

    def prepare_hops(self, call: calls.PrepareHops) -> Effects[calls.PreparedHops]:
        """Execute the hops up to the first that fails, or that needs the time service."""
        results: list[calls.PreparedHop] = []
        if (yield effects.ReadGauge()) is None:
            return calls.PreparedHops(results)
        last_hop, last_arrival = call.hops[-1]
        last_key = build_hop_debit_key(last_hop.key, last_arrival is None, last_hop.time_s)
        is_repeat = self._base_account is not None and last_key in self._base_account.load_starts_s
        member = self._member.copy_without_camera()
        placeholders = {index: bytes(count) for index, count in call.omitted_byte_counts.items()}
        placeholder_ids = set(map(id, placeholders.values()))
        for index, (hop, arrival) in enumerate(call.hops):
            if not (yield effects.AdvanceTime(hop.time_s)):
                break
            self._begun_count += 1
            if arrival is not None and index in placeholders:
                arrival = replace(arrival, data=placeholders[index])
            self._role.attach_member(member, hop if is_repeat else None)
            output = _HopOutput(hop.time_s)
            for hop_call in _list_calls(hop, arrival):
                handler = self._role.handle_call(hop_call, 0, 0, hop.time_s)
                status = yield from self._collect_output(handler, output)
                if status is None or status.is_refused or not status.is_durable:
                    return calls.PreparedHops(results)
            assert status is not None
            self._outputs.append(output)
            step_loads = hop.step_loads if is_repeat and arrival else tuple(output.step_loads)
            lacks_data = not placeholder_ids.isdisjoint(map(id, output.parts.values()))
            results.append(calls.PreparedHop(status, output.sent_header, step_loads, lacks_data))
        return calls.PreparedHops(results)

    def _collect_output(
        self, handler: Effects[calls.Status], output: _HopOutput
    ) -> Effects[calls.Status | None]:
        """Return the result of handler, or None if one of its effects cannot be deferred."""
        result: object = None
        while True:
            try:
                effect, result = handler.send(result), True
            except StopIteration as stop:
                status: calls.Status = stop.value
                return status
            match effect:
                case effects.ReadGauge():
                    result = yield effect
                case effects.SaveAccount():
                    output.accounts.append(effect.account)
                case effects.Record():
                    output.records.append(effect)
                case calls.SaveParts():
                    output.parts = dict(effect.parts)
                case calls.SendArrival():
                    output.sent_header = effect.arrival.parcel
                case calls.AskService(request=calls.ChargeRequest(load=load)):
                    output.step_loads.append(load)
                    result = calls.Confirmation()
                case _:
                    return None

    def commit_hops(self, call: calls.CommitHops) -> Effects[calls.Status]:
        outputs = self._outputs[: call.hop_count]
        time_s = outputs[-1].time_s
        if not self._is_debited:
            accounts = [account for output in outputs for account in output.accounts]
            is_current = self._member.account is self._base_account  # or else a plan has come
            if not (is_current and (yield from self._member.save_accounts(accounts, time_s))):
                return calls.Status(is_durable=False)
            self._is_debited = True
        for output in outputs[self._recorded_count : call.record_count]:
            yield from output.records
        self._recorded_count = call.record_count
        if call.saves_parts:
            if not (yield calls.SaveParts(outputs[-1].parts, time_s)):
                return calls.Status(is_durable=False)
            if call.hop_count == self._begun_count:
                self._role.attach_member(self._member)
                self.is_role_saved = True
        return calls.Status()
