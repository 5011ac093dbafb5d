"""How long a rescuer withholds its reports, since the first one abandons the silent leader's fork.

The committed head is of time 0, and each running fork trains one round in a unit of time. Any
heartbeat may be lost. Not modelled: the time that a bundle takes, and later commits.
"""

from typing import ClassVar, NamedTuple

from search import Violation, format_call

CLAUSES = {
    "own_probation": "all rescuers of a head share the probation of the first",
    "heard_probation": "a probation lasts for the time since the head, whatever was heard",
    "probation_timeout": "a probation outlasts the time in which the silent leader would be heard",
}
"""By name, the behaviour without the clause."""
PROGRESS_CLAUSES = ()
SLACK = 1
"""A leader may have trained for this long after its last heartbeat."""
TIMEOUT = 4
"""A running leader is expected to be heard within this time."""


class ProbationState(NamedTuple):
    time: int = 0
    start_time: int = 0
    """Of the last rescuer, or of the holder."""
    heard_count: int = 0
    """The rounds that the newest heartbeat shows."""
    end_time: int = 0
    rescue_count: int = 0
    replaced_count: int = 0
    """heard_count when the last rescuer started. Only the properties read it."""


class ProbationModel:
    WALK_ORDERS: ClassVar = {}

    def __init__(self, bounds, removed_clause=None):
        self.bounds, self.removed_clause = bounds, removed_clause

    def build_initial_state(self):
        return ProbationState()

    def list_actions(self, state):
        if state.time < self.bounds.plan_count:
            yield (self.lead_round,)
        if state.rescue_count < self.bounds.rescue_count:
            yield (self.start_rescuer,)
        yield from ((self.receive_heartbeat,), (self.commit_report,))

    def lead_round(self, state):
        return state._replace(time=state.time + 1)

    def receive_heartbeat(self, state):
        return state._replace(heard_count=state.time - state.start_time)

    def start_rescuer(self, state):
        limits = {
            "heard_probation": state.heard_count + SLACK,
            "probation_timeout": TIMEOUT,
        }
        limits.pop(self.removed_clause, None)
        end_time = max(state.end_time, state.time + min(state.time, *limits.values()))
        is_inherited = end_time == state.end_time
        if self.removed_clause == "own_probation" and state.rescue_count:
            end_time = state.end_time
        if end_time > state.time + TIMEOUT:
            return Violation("a rescuer waits for a leader that is overdue once more")
        if end_time > state.time + state.heard_count + SLACK and not is_inherited:
            return Violation("a rescuer waits for rounds that no leader is known to have trained")
        return state._replace(
            start_time=state.time,
            end_time=end_time,
            rescue_count=state.rescue_count + 1,
            replaced_count=state.heard_count,
        )

    def commit_report(self, state):
        round_count = state.time - state.start_time
        is_early = round_count < min(state.replaced_count, TIMEOUT)
        if state.rescue_count and round_count and state.time >= state.end_time and is_early:
            return Violation("a rescuer abandons a longer fork that may still be heard")
        return None

    def find_state_violation(self, state):
        return None

    def find_progress_violation(self, state):
        return None

    def format_action(self, action):
        return format_call(action)
