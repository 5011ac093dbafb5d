"""Executes the time service's calls on a satellite, and joins a leader to its own satellite."""

from collections import deque
from collections.abc import Callable
from typing import Any

from orbital_rebalancer.protocol import effects
from orbital_rebalancer.protocol.leading.leader_config import LeaderConfig
from orbital_rebalancer.protocol.messages import CallMessage, Message, StepHint, Tag
from orbital_rebalancer.protocol.orbit import calls
from orbital_rebalancer.protocol.orbit.prepared_hops import HopPreparation
from orbital_rebalancer.protocol.orbit.role import OrbitRole
from orbital_rebalancer.protocol.satellite.state_machine import SatelliteMachine
from orbital_rebalancer.records.codec import encode
from orbital_rebalancer.storage.part_store import PartStore


class RoleExecutor:
    """execute_effect runs the effects that a SatelliteMachine has too."""

    def __init__(
        self,
        config: LeaderConfig,
        machine: SatelliteMachine,
        store: PartStore,
        admit_effect: Callable[[effects.Effect], bool],
        execute_effect: Callable[[effects.Effect], Any],
    ) -> None:
        self._config, self._machine, self._store = config, machine, store
        self._admit_effect, self._execute_effect = admit_effect, execute_effect
        self._ground = len(config.genesis.levels_wh)
        self._role: OrbitRole | None = None
        self._saved_parts: dict[str, bytes] = {}
        """Those last loaded or saved. A call is undone to them, even if the disk has changed."""
        self._handler: effects.Effects[calls.Status | calls.PreparedHops] | None = None
        self._preparation: HopPreparation | None = None
        self._call = CallMessage(Tag(0, 0, 0), 0, 0.0, 0, b"")
        self._reports: deque[Message] = deque()
        self._awaits_report = False

    def load_role(self, parts: dict[str, bytes]) -> None:
        self._saved_parts, self._preparation = parts, None
        self._role = OrbitRole(self._config, self._machine, dict(parts))

    def handle_call(self, message: CallMessage) -> None:
        """Start a call, or continue one with the answer to its request."""
        if message.tag <= self._call.tag or message.tag.term < self._machine.tag.term:
            return
        self._call, call = message, calls.CALL_DECODER.decode(message.payload)
        if isinstance(call, calls.Answer):
            self._resume_handler(call)
            return
        if isinstance(call, calls.CommitHops):
            self._commit_hops(call)
            return
        if self._role is None:
            self.load_role(self._store.load_parts())
        elif self._handler or self._preparation:  # an unfinished call or batch is undone
            self.load_role(self._saved_parts)
        assert self._role is not None
        self._reports.clear()
        self._machine.earlier_deadline_s = message.earlier_deadline_s
        if isinstance(call, calls.ReadParcels):
            self._handler = None
            self._send_reply(self._role.read_parcels(call.keys))
            return
        if isinstance(call, calls.PrepareHops):
            self._preparation = HopPreparation(self._role, self._machine)
            self._handler = self._preparation.prepare_hops(call)
        else:
            term, slot = message.tag.term, message.slot
            self._handler = self._role.handle_call(call, term, slot, message.time_s)
        self._resume_handler(None)

    def _commit_hops(self, call: calls.CommitHops) -> None:
        """A process that has restarted since PrepareHops has nothing to commit."""
        if (preparation := self._preparation) is None:
            self._send_reply(calls.Status(is_durable=False))
            return
        self._handler = preparation.commit_hops(call)
        self._resume_handler(None)
        if preparation.is_role_saved:
            self._preparation = None
        elif call.saves_parts:
            self.load_role(self._saved_parts)

    def prepare_step(self, hint: StepHint) -> None:
        if self._role is not None and not (self._handler or self._preparation):
            self._role.prepare_step(hint)

    def add_report(self, message: Message) -> None:
        """Take what the satellite sends to the leader that it runs."""
        self._reports.append(message)

    def poll_reports(self) -> None:
        """Let the leader go on once its satellite has reported or refused the plan."""
        if self._awaits_report and not self._machine.is_executing:
            self._resume_handler(self._pop_report())

    def _pop_report(self) -> Message | effects.DeadlinePassed:
        return self._reports.popleft() if self._reports else effects.DeadlinePassed(True)

    def _resume_handler(self, result: Any) -> None:
        reply: calls.Status | calls.PreparedHops
        self._awaits_report, reply = False, calls.Status(is_durable=False)
        while self._handler is not None:
            try:
                effect, result = self._handler.send(result), None
            except StopIteration as stop:
                self._handler, reply = None, stop.value
                break
            match effect:
                case calls.AskService():
                    self._send_reply(effect.request)
                    if effect.task is not None:
                        self._execute_effect(effects.RunInBackground(effect.task))
                    return
                case calls.SendArrival():
                    self._send_payload(effect.target, effect.target, effect.arrival)
                case calls.SaveParts():
                    result = self._admit_effect(effect) and self._store.save_parts(effect.parts)
                    if result:
                        self._saved_parts = dict(effect.parts)
                case effects.Send():
                    effects.run_effects(
                        self._machine.handle_event(effect.message), self._execute_effect
                    )
                case effects.ReceiveEvent() if self._machine.is_executing:
                    self._awaits_report = True
                    return
                case effects.ReceiveEvent():
                    result = self._pop_report()
                case _:
                    result = self._execute_effect(effect)
        if isinstance(reply, calls.Status) and not reply.is_durable and self._role is not None:
            self.load_role(self._saved_parts)
        self._send_reply(reply)

    def _send_reply(self, reply: calls.Reply) -> None:
        self._send_payload(self._ground, self._machine.satellite, reply)

    def _send_payload(self, target: int, source: int, payload: object) -> None:
        """source is the node whose reply to the present call the time service awaits."""
        call = self._call
        endpoint = target + call.slot if target == self._ground else target
        message = CallMessage(
            call.tag, source, call.time_s, call.slot, encode(payload), call.earlier_deadline_s
        )
        self._execute_effect(effects.SendCall(endpoint, message))
