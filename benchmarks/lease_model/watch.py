"""Which leader the ground watches, if heartbeats are lost, repeated and reordered.

Two forks extend the committed head, and each may pass to another leader. A heartbeat names its
fork's chain, and a report includes one. Every bundle stays deliverable for ever. Not modelled:
probes, and the lengths of timeouts.
"""

from typing import ClassVar, NamedTuple

from search import format_call, replace_item

CLAUSES = {
    "newest_heartbeat": "the ground watches the sender of the last heartbeat to arrive",
    "named_branch": "a heartbeat counts although its fork is abandoned",
    "commit_reviews_watch": "the ground goes on watching a fork that a commit has abandoned",
    "heartbeat_per_fork": "the ground remembers only the heartbeat that it watches",
}
"""By name, the behaviour without the clause."""
PROGRESS_CLAUSES = ()
FORK_COUNT = 2


class Heartbeat(NamedTuple):
    serial: int
    """The order in which they were sent. Each stands for another leader and promise."""
    chain: tuple


class WatchState(NamedTuple):
    forks: tuple = ((),) * FORK_COUNT
    sent: tuple = ()
    head: tuple = ()
    known: tuple = ()
    """The ground watches the last."""
    arrived: frozenset = frozenset()
    """Only the property reads it."""


def extends(chain, prefix):
    return chain[: len(prefix)] == prefix


class WatchModel:
    WALK_ORDERS: ClassVar = {}

    def __init__(self, bounds, removed_clause=None):
        self.bounds, self.removed_clause = bounds, removed_clause

    def build_initial_state(self):
        return WatchState()

    def list_actions(self, state):
        if len(state.sent) < self.bounds.plan_count:
            yield from ((self.lead_round, fork) for fork in range(FORK_COUNT))
        for heartbeat in state.sent:
            yield self.receive_heartbeat, heartbeat
            yield self.commit_report, heartbeat

    def lead_round(self, state, fork):
        chain = (*state.forks[fork], len(state.sent))
        sent = (*state.sent, Heartbeat(len(state.sent), chain))
        return state._replace(forks=replace_item(state.forks, fork, chain), sent=sent)

    def receive_heartbeat(self, state, heartbeat):
        state = state._replace(arrived=state.arrived | {heartbeat})
        if not (extends(heartbeat.chain, state.head) or self.removed_clause == "named_branch"):
            return state
        if self.removed_clause == "newest_heartbeat":
            return state._replace(known=(heartbeat,))
        known = sorted({*state.known, heartbeat})
        known = [a for a in known if not any(b > a and extends(b.chain, a.chain) for b in known)]
        first = -1 if self.removed_clause == "heartbeat_per_fork" else 0
        return state._replace(known=tuple(known[first:]))

    def commit_report(self, state, heartbeat):
        if not extends(heartbeat.chain, state.head):
            return None
        state = state._replace(head=heartbeat.chain)
        if self.removed_clause != "commit_reviews_watch":
            known = tuple(item for item in state.known if extends(item.chain, state.head))
            state = state._replace(known=known)
        return self.receive_heartbeat(state, heartbeat)

    def find_state_violation(self, state):
        live = sorted(item for item in state.arrived if extends(item.chain, state.head))
        if list(state.known[-1:]) != live[-1:]:
            return "the ground does not watch the newest heartbeat of a fork that it can commit"
        return None

    def find_progress_violation(self, state):
        return None

    def format_action(self, action):
        return format_call(action)
