"""What the ground does if no satellite accepts its probe, or its Grant.

Crosslinks connect the satellites of a group, and only its gateways have a station. The ground
cannot tell a crashed gateway from an outage of all stations. The planner may name any rescuer that
it expects a Grant to reach. Not modelled: forks (see roles.py), and failures behind the first hop.
"""

from itertools import product
from typing import ClassVar, NamedTuple

from search import Violation, format_call

CLAUSES = {
    "refused_probe": "only an accepted probe leads to a rescuer",
    "refusal_keeps_lease": "the ground ends the lease if a refusal leaves no candidate",
    "disconnected_rescuer": "after a refusal, a rescuer may start beside the leader",
    "refusing_gateways": "the planner expects a Grant to cross the gateways that have refused",
    "repeated_refusal": "only the first refusal leads to a rescuer",
    "busy_rescuer_answers": "a rescuer that a plan still occupies is silent until that has ended",
    "committed_suspects": "a suspect of the committed state never becomes a rescuer",
    "probe_rotation": "the ground probes only the last leader or rescuer",
}
"""By name, the behaviour without the clause."""
PROGRESS_CLAUSES = (
    "refused_probe",
    "refusing_gateways",
    "repeated_refusal",
    "committed_suspects",
    "probe_rotation",
)
UNSENT, REFUSED, ACCEPTED = range(3)


class ProbeState(NamedTuple):
    groups: tuple = ()
    gateways: frozenset = frozenset()
    committed_suspects: tuple = ()
    """They have recovered, but only a leader's probe could show that."""
    crashed: frozenset = frozenset()
    has_stations: bool = True
    leaders: frozenset = frozenset({0})
    watched: int = 0
    probe: int = UNSENT
    suspects: tuple = ()
    refusing: frozenset = frozenset()
    busy: frozenset = frozenset()
    """The rescuers that have a Grant, but have not answered it."""
    is_leased: bool = True
    fault_count: int = 0


class ProbeModel:
    WALK_ORDERS: ClassVar = {}

    def __init__(self, bounds, removed_clause=None):
        self.bounds, self.removed_clause = bounds, removed_clause
        self.satellites = range(bounds.satellite_count)

    def build_initial_state(self):
        return ProbeState()

    def list_actions(self, state):
        if not state.groups:
            count = len(self.satellites)
            for groups in product(*(range(satellite + 1) for satellite in self.satellites)):
                if all(groups[group] == group for group in groups):
                    for flags in product((False, True), repeat=count):
                        gateways = tuple(index for index in self.satellites if flags[index])
                        for suspects in (), (count - 1,):
                            yield self.choose_fleet, groups, gateways, suspects
            return
        yield from ((self.toggle_crash, satellite) for satellite in self.satellites)
        yield (self.toggle_stations,)
        yield from ((self.begin_epoch, satellite) for satellite in sorted(state.busy))
        yield from self.list_ground_actions(state)

    def list_ground_actions(self, state):
        if not state.is_leased:
            return
        if audible := self.list_audible_leaders(state):
            yield from ((self.receive_heartbeat, satellite) for satellite in audible)
        elif state.probe == UNSENT:
            yield (self.send_probe,)
        else:
            yield from ((self.handle_timeout, item) for item in self.list_rescuers(state) or [-1])

    def choose_fleet(self, state, groups, gateways, suspects):
        state = state._replace(
            groups=groups, gateways=frozenset(gateways), committed_suspects=suspects
        )
        return state if self.list_gateways(state, 0) else None

    def toggle_crash(self, state, satellite):
        """A satellite that recovers has lost its role."""
        fault_count = state.fault_count + (satellite not in state.crashed)
        if fault_count > self.bounds.fault_count:
            return None
        crashed, leaders = state.crashed ^ {satellite}, state.leaders - {satellite}
        state = state._replace(busy=state.busy - {satellite}, fault_count=fault_count)
        return state._replace(crashed=crashed, leaders=leaders)

    def begin_epoch(self, state, satellite):
        return state._replace(busy=state.busy - {satellite}, leaders=state.leaders | {satellite})

    def toggle_stations(self, state):
        return state._replace(has_stations=not state.has_stations)

    def list_gateways(self, state, satellite):
        return {item for item in state.gateways if state.groups[item] == state.groups[satellite]}

    def is_reachable(self, state, satellite):
        return state.has_stations and bool(self.list_gateways(state, satellite) - state.crashed)

    def list_audible_leaders(self, state):
        """Their heartbeats precede any timeout."""
        return [leader for leader in sorted(state.leaders) if self.is_reachable(state, leader)]

    def receive_heartbeat(self, state, satellite):
        return state._replace(watched=satellite, probe=UNSENT, suspects=(), refusing=frozenset())

    def send_probe(self, state):
        """A refused parcel tries the other gateways of its destination's group."""
        gateways = self.list_gateways(state, state.watched)
        if self.is_reachable(state, state.watched):
            accepting = min(gateways - state.crashed)
            return state._replace(probe=ACCEPTED, refusing=state.refusing - {accepting})
        return state._replace(probe=REFUSED, refusing=state.refusing | gateways)

    def list_rescuers(self, state):
        rescuers = self.list_candidates(state, state.committed_suspects)
        if rescuers or state.probe == ACCEPTED or self.removed_clause == "committed_suspects":
            return rescuers
        return self.list_candidates(state, ())

    def list_candidates(self, state, committed_suspects):
        excluded = {*state.suspects, *committed_suspects, state.watched}
        if self.removed_clause not in ("refusing_gateways", "disconnected_rescuer"):
            excluded |= state.refusing
        return [
            satellite
            for satellite in self.satellites
            if satellite not in excluded and self.list_gateways(state, satellite) - excluded
        ]

    def handle_timeout(self, state, rescuer):
        """rescuer is the planner's choice, or -1 without one."""
        may_end = state.probe == ACCEPTED or self.removed_clause == "refusal_keeps_lease"
        if rescuer < 0 and may_end:
            if not state.fault_count:
                return Violation("an outage of the stations ends the lease")
            return state._replace(is_leased=False)
        silent = tuple(dict.fromkeys((*state.suspects, state.watched)))
        if state.probe == REFUSED and (rescuer < 0 or not self.may_rescue(state, rescuer, silent)):
            if state.suspects and self.removed_clause != "probe_rotation":
                watched = silent[(silent.index(state.watched) + 1) % len(silent)]
                state = state._replace(suspects=silent, watched=watched)
            return self.send_probe(state)
        if not state.fault_count and state.groups[rescuer] == state.groups[0]:
            return Violation("an outage of the stations sends a rescuer to the leader's group")
        state = self.send_probe(state._replace(suspects=silent, watched=rescuer))  # the Grant
        if state.probe == REFUSED or rescuer in state.crashed:
            return state
        if any(self.is_reachable(state, satellite) for satellite in state.busy):
            return Violation("the ground replaces a rescuer that runs and can be heard")
        state = state._replace(busy=state.busy | {rescuer})
        is_silent = self.removed_clause == "busy_rescuer_answers"
        return state if is_silent else self.begin_epoch(state, rescuer)

    def may_rescue(self, state, rescuer, silent):
        if self.removed_clause == "refused_probe":
            return False
        if self.removed_clause == "repeated_refusal" and state.suspects:
            return False
        groups = {state.groups[leader] for leader in silent}
        return state.groups[rescuer] not in groups or self.removed_clause == "disconnected_rescuer"

    def find_state_violation(self, state):
        return None

    def find_progress_violation(self, state):
        """Without further faults, every choice of the planner leads to a leader or a new lease."""
        if not state.groups or not any(
            self.is_reachable(state, satellite)
            for satellite in set(self.satellites) - state.crashed
        ):
            return None
        return "progress: no satellite ever leads again" if self.has_cycle(state, ()) else None

    def has_cycle(self, state, path):
        if isinstance(state, Violation) or self.list_audible_leaders(state):
            return False
        return state in path or any(
            self.has_cycle(method(state, *arguments), (*path, state))
            for method, *arguments in self.list_ground_actions(state)
        )

    def format_action(self, action):
        return format_call(action)
