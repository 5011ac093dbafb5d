"""How a grant's holder gets the committed model: from a checkpoint holder, or from the ground.

Each satellite may keep the committed checkpoint, an earlier one, one of an abandoned fork, or a
broadcast. Any message may be lost, any satellite may have crashed, and a timeout may expire at any
time. An uplink is the only step that takes long. Not modelled: fragments and routes.
"""

from typing import ClassVar, NamedTuple

from search import Violation, format_call, replace_item

CLAUSES = {
    "named_checkpoint": "the holder accepts any checkpoint that a satellite has kept",
    "published_model": "the holder accepts a broadcast of the committed round",
    "uplink_fallback": "the ground only ever asks the checkpoint holders",
    "proof_of_life": "the ground uplinks the model with the grant",
    "uplink_outlasts_timeout": "the ground replaces a holder during its own uplink",
    "repeated_uplink": "a relay drops an uplink whose name it has delivered before",
}
"""By name, the behaviour without the clause."""
PROGRESS_CLAUSES = ("uplink_fallback", "repeated_uplink")
COMMITTED, EARLIER, ABANDONED, BROADCAST = "committed", "earlier", "abandoned", "broadcast"
VIOLATIONS = {
    EARLIER: "P2: the weights roll back",
    ABANDONED: "P3: the model has rounds that the chain does not record",
    BROADCAST: "P2: the chain goes on from other weights than its version's",
}


class SupplyState(NamedTuple):
    copies: tuple
    crashed: frozenset = frozenset()
    holder: int | None = None
    grant_count: int = 0
    waiting: frozenset = frozenset()
    """The satellites that have a grant without its model. Each sends a request when probed."""
    has_request: bool = False
    """Whether the ground has received one from holder."""
    is_uplinking: bool = False
    has_leader: bool = False
    is_delivered: bool = False
    """Whether a relay has delivered the uplink to holder."""
    was_crashed: bool = False
    """Whether holder had crashed before its grant. Only a property reads it."""


class SupplyModel:
    WALK_ORDERS: ClassVar = {}

    def __init__(self, bounds, removed_clause=None):
        self.bounds, self.removed_clause = bounds, removed_clause
        self.satellites = range(bounds.satellite_count)

    def build_initial_state(self):
        return SupplyState((None,) * self.bounds.satellite_count)

    def list_actions(self, state):
        for satellite in self.satellites:
            yield self.send_grant, satellite
            if state.holder is None:
                for copy in COMMITTED, *VIOLATIONS:
                    yield self.keep_copy, satellite, copy
            if len(state.crashed) < self.bounds.fault_count:
                yield self.crash_satellite, satellite
            yield from ((self.forward_copy, satellite, target) for target in sorted(state.waiting))
        for method in self.receive_grant, self.receive_request, self.start_uplink, self.lose_model:
            yield (method,)
        yield from ((self.end_uplink, is_delivered) for is_delivered in (False, True))

    def keep_copy(self, state, satellite, copy):
        return state._replace(copies=replace_item(state.copies, satellite, copy))

    def crash_satellite(self, state, satellite):
        waiting = state.waiting - {satellite}
        return state._replace(crashed=state.crashed | {satellite}, waiting=waiting)

    def send_grant(self, state, satellite):
        """The last holder's timeout has expired."""
        if state.has_leader or state.grant_count > self.bounds.rescue_count:
            return None
        if state.is_uplinking:
            is_removed = self.removed_clause == "uplink_outlasts_timeout"
            if is_removed and state.holder not in state.crashed:
                return Violation("the uplink to a running holder is wasted")
            return None
        return state._replace(
            holder=satellite,
            grant_count=state.grant_count + 1,
            has_request=False,
            is_delivered=False,
            was_crashed=satellite in state.crashed,
        )

    def receive_grant(self, state):
        if state.holder is None or state.holder in state.crashed:
            return None
        return state._replace(waiting=state.waiting | {state.holder})

    def receive_request(self, state):
        return state._replace(has_request=True) if state.holder in state.waiting else None

    def forward_copy(self, state, satellite, target):
        accepted = {"named_checkpoint": (EARLIER, ABANDONED), "published_model": (BROADCAST,)}
        copy = state.copies[satellite]
        if satellite in state.crashed or copy not in (
            COMMITTED,
            *accepted.get(self.removed_clause, ()),
        ):
            return None
        if copy != COMMITTED:
            return Violation(VIOLATIONS[copy])
        return state._replace(waiting=state.waiting - {target}, has_leader=True)

    def start_uplink(self, state):
        if state.holder is None or self.removed_clause == "uplink_fallback":
            return None
        if not (state.has_request or self.removed_clause == "proof_of_life"):
            return None
        if state.was_crashed:
            return Violation("the model is uplinked to a satellite that had already crashed")
        return state._replace(is_uplinking=True, has_request=False)

    def end_uplink(self, state, is_delivered):
        if not state.is_uplinking:
            return None
        is_delivered &= not (state.is_delivered and self.removed_clause == "repeated_uplink")
        has_leader = state.has_leader or (is_delivered and state.holder in state.waiting)
        is_delivered |= state.is_delivered
        return state._replace(is_uplinking=False, has_leader=has_leader, is_delivered=is_delivered)

    def lose_model(self, state):
        """The holder restarts from a disk that has its grant, but not the uplink."""
        return state._replace(has_leader=False) if state.is_delivered else None

    def find_state_violation(self, state):
        return None

    def find_progress_violation(self, state):
        """Without further faults, a grant to any running satellite makes it lead.

        A holder that answers is not replaced, so it needs a successful uplink.
        """
        state = self.end_uplink(state, False) or state
        uplink = self.start_uplink(state) if state.holder in state.waiting else None
        if uplink and not self.end_uplink(uplink, True).has_leader:
            return "progress: the holder asks for the model for ever"
        for holder in set(self.satellites) - state.crashed if not state.has_leader else ():
            later = self.receive_grant(self.send_grant(state._replace(grant_count=0), holder))
            uplink = self.start_uplink(self.receive_request(later))
            results = [
                self.forward_copy(later, checkpoint_holder, holder)
                for checkpoint_holder in self.satellites
            ]
            if not (uplink or any(results)):
                return "progress: the holder never gets the model"
        return None

    def format_action(self, action):
        return format_call(action)
