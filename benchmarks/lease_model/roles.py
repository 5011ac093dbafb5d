"""Who may lead under one lease: the leader, its standbys, outranked leaders and rescuers.

A fork is the tuple of its entries' serial numbers, and has one round in each. A *role* is a
satellite's copy of the server's state, with which it leads or may start to. It is *live* while its
fork extends the ground's head.

A standby may take over at any time, since silence proves nothing. A bundle arrives at most once, in
any order, or never. Every report, renewal and plan stays deliverable for ever. The ground may take
any silence for a failure. Not modelled: tiles (see chain.py), the model's bytes (see supply.py),
and the lengths of timeouts.
"""

from typing import ClassVar, NamedTuple

from search import Violation, format_call, replace_item

CLAUSES = {
    "takeover_without_standbys": "a standby that takes over recruits standbys at once",
    "confirmed_dismissal": "a leader replaces a standby as soon as it has sent the dismissal",
    "standby_confirms": "a satellite confirms a dismissal although it has used the role",
    "ordered_dismissal": "a standby accepts a recruitment that a later message has overtaken",
    "used_appointment": "a satellite that has taken over stands by again for the same leader",
    "final_resignation": "a standby that has resigned follows the one that has taken over",
    "unconfirmed_leadership_transfer": "a leader keeps its roles after an unconfirmed transfer",
    "old_disk": "a leader that restarts from an old disk keeps its roles",
    "rescue": "the ground does nothing once failures have used up the roles",
    "silence_keeps_lease": "the ground revokes the lease after silence",
    "rescuer_without_standbys": "a rescuer recruits standbys at once",
    "probation": "a rescuer reports at once",
    "lesser_stops": "forks that meet wait for the ground",
    "rank_expiry": "an outranked leader waits for a renewal",
    "loser_keeps_state": "an outranked leader drops its state",
    "abandoned_fork_stops": "only ranks decide between forks that meet",
    "abandoned_fork_yields": "only ranks decide between a leader's fork and one that it receives",
    "meter": "each fork limits the spending by its own chain",
}
"""By name, the behaviour without the clause."""
PROGRESS_CLAUSES = ("rescue", "lesser_stops", "rank_expiry", "abandoned_fork_stops")
IDLE, STANDBY, LEADER, OUTRANKED, CRASHED = range(5)
REVOCATION = -1
"""The entry with which the ground ends the lease."""


class Node(NamedTuple):
    mode: int = IDLE
    fork: tuple = ()
    delivered_count: int = 0
    """The length of the committed chain in its newest renewal."""
    standbys: tuple = ()
    dismissed: tuple = ()
    """Both hold (standby, (length of the last fork sent to it, serial of its appointment))."""
    vacancy_count: int = 0
    succession_count: int = 0
    """Unless 0, the length of the committed chain that gives it all the standbys' roles."""
    probation_count: int = 0
    """It sends no report of a shorter fork."""
    serial: int = 0
    """Of the last recruitment or dismissal that it has received."""
    used_serial: int = 0
    """It has taken over or resigned under every appointment up to this one."""


class Plan(NamedTuple):
    """What a satellite that meets a fork learns of it."""

    rank: tuple
    delivered: tuple
    """The implementation names only its last epoch, which is unique over all forks."""


class RoleState(NamedTuple):
    nodes: tuple
    head: tuple = ()
    bundles: frozenset = frozenset()
    reports: frozenset = frozenset()
    """(fork, the longest fork's length at its rescue or 0)"""
    plans: frozenset = frozenset()
    entry_count: int = 0
    """Each costs one unit of energy."""
    message_count: int = 0
    rescue_count: int = 0
    # Only the properties read the remaining fields.
    fault_count: int = 0
    copy_count: int = 0
    has_lost_role: bool = False


def extends(fork, prefix):
    return fork[: len(prefix)] == prefix


def is_abandoned(node, other):
    """Whether the renewal of other shows that the ground cannot commit the fork of node."""
    return not extends(node.fork, other.fork[: other.delivered_count])


class RoleModel:
    WALK_ORDERS: ClassVar = {}

    def __init__(self, bounds, removed_clause=None):
        self.bounds, self.removed_clause = bounds, removed_clause
        self.satellites = range(bounds.satellite_count)

    def build_initial_state(self):
        leader = Node(LEADER, vacancy_count=self.bounds.standby_count)
        return RoleState((leader, *[Node()] * (self.bounds.satellite_count - 1)))

    def list_actions(self, state):
        has_messages = state.message_count < self.bounds.message_count
        has_faults = state.fault_count < self.bounds.fault_count
        for satellite, node in enumerate(state.nodes):
            if node.mode == LEADER:
                yield self.lead_round, satellite
                if has_faults:
                    yield self.hear_majority, satellite
                yield from ((self.hear_plan, satellite, plan) for plan in sorted(state.plans))
                for target in self.satellites if has_messages else ():
                    if target != satellite:
                        yield self.recruit_standby, satellite, target
                        yield self.dismiss_standby, satellite, target
                    if target != satellite and self.bounds.has_leadership_transfers:
                        yield self.transfer_leadership, satellite, target
            elif node.mode == STANDBY:
                yield self.take_over, satellite
            elif node.mode == OUTRANKED:
                yield self.resume_leading, satellite
            elif node.mode == IDLE and state.rescue_count < self.bounds.rescue_count:
                yield self.start_rescuer, satellite
            if node.mode in (LEADER, OUTRANKED):
                for count in range(node.delivered_count + 1, len(state.head) + 1):
                    yield self.receive_renewal, satellite, count
            if has_faults and node.mode not in (IDLE, CRASHED):
                yield self.crash_satellite, satellite
        for bundle in sorted(state.bundles, key=repr):
            yield self.receive_bundle, bundle
            if has_faults and bundle[0] == "handover":
                for clause in "unconfirmed_leadership_transfer", "old_disk":
                    yield self.copy_leader, bundle, clause
        yield from ((self.commit_report, report) for report in sorted(state.reports))

    def update_node(self, state, satellite, **fields):
        node = state.nodes[satellite]._replace(**fields)
        return state._replace(nodes=replace_item(state.nodes, satellite, node))

    def replace_node(self, state, satellite, node):
        previous = state.nodes[satellite]
        node = node._replace(serial=previous.serial, used_serial=previous.used_serial)
        return state._replace(nodes=replace_item(state.nodes, satellite, node))

    def post_bundle(self, state, kind, target, *content):
        serial = state.message_count + 1
        bundles = state.bundles | {(kind, target, serial, *content)}
        return state._replace(bundles=bundles, message_count=serial)

    def build_successor(self, node, clause):
        """Return the leader that node becomes without the consent of its fork's last leader."""
        leader = Node(LEADER, node.fork, node.delivered_count, probation_count=node.probation_count)
        if self.removed_clause == clause:
            return leader._replace(vacancy_count=self.bounds.standby_count)
        return leader._replace(succession_count=len(node.fork) + 1)

    def lead_round(self, state, satellite):
        node = state.nodes[satellite]
        spent_count = len(node.fork) if self.removed_clause == "meter" else state.entry_count
        if spent_count >= self.bounds.plan_count:
            return None
        fork = (*node.fork, state.entry_count)
        plan = Plan((len(node.fork), satellite), node.fork[: node.delivered_count])
        state = state._replace(entry_count=state.entry_count + 1, plans=state.plans | {plan})
        if len(fork) >= node.probation_count or self.removed_clause == "probation":
            state = state._replace(reports=state.reports | {(fork, node.probation_count)})
        return self.update_node(state, satellite, fork=fork)

    def hear_majority(self, state, satellite):
        """The leader copies the roles that one fault has put outside a majority of the fleet.

        Any leader may have that majority, since the model has no connectivity.
        """
        node = state.nodes[satellite]
        if not (node.succession_count or node.dismissed):
            return None
        vacancy_count = self.bounds.standby_count - len(node.standbys)
        copy_count = (
            state.copy_count + vacancy_count - node.vacancy_count * (not node.succession_count)
        )
        state = state._replace(fault_count=state.fault_count + 1, copy_count=copy_count)
        fields = {"dismissed": (), "succession_count": 0, "vacancy_count": vacancy_count}
        return self.update_node(state, satellite, **fields)

    def recruit_standby(self, state, satellite, target):
        """Send the whole state to a new standby, or a newer one to a present standby."""
        node = state.nodes[satellite]
        standbys, is_new = dict(node.standbys), target not in dict(node.standbys)
        is_vacant = node.vacancy_count and not node.succession_count
        if is_new and (not is_vacant or target in dict(node.dismissed)):
            return None
        appointment = state.message_count + 1 if is_new else standbys[target][1]
        standbys[target] = len(node.fork), appointment
        state = self.update_node(
            state,
            satellite,
            standbys=tuple(sorted(standbys.items())),
            vacancy_count=node.vacancy_count - is_new,
        )
        later = tuple(item for item in sorted(standbys.items()) if item[0] > target)
        replica = Node(STANDBY, node.fork, node.delivered_count, standbys=later)
        return self.post_bundle(state, "recruit", target, replica, appointment)

    def dismiss_standby(self, state, satellite, target, reply_target=None):
        node = state.nodes[satellite]
        standbys = dict(node.standbys)
        if (record := standbys.pop(target, None)) is None:
            return None
        fields = {"dismissed": tuple(sorted((*node.dismissed, (target, record))))}
        if self.removed_clause == "confirmed_dismissal":
            fields = {"vacancy_count": node.vacancy_count + 1}
        state = self.update_node(state, satellite, standbys=tuple(standbys.items()), **fields)
        reply_target = satellite if reply_target is None else reply_target
        return self.post_bundle(state, "dismiss", target, reply_target, record)

    def transfer_leadership(self, state, satellite, target):
        for standby, _ in state.nodes[satellite].standbys:
            state = self.dismiss_standby(state, satellite, standby, target)
        node = state.nodes[satellite]._replace(serial=0, used_serial=0)
        state = self.replace_node(state, satellite, Node())
        return self.post_bundle(state, "handover", target, satellite, node)

    def receive_bundle(self, state, bundle):
        kind, satellite, serial, *content = bundle
        node, state = state.nodes[satellite], state._replace(bundles=state.bundles - {bundle})
        if node.mode == CRASHED:
            return state._replace(has_lost_role=state.has_lost_role or kind == "handover")
        if kind == "confirm":
            if tuple(content) not in node.dismissed:
                return state
            dismissed = tuple(item for item in node.dismissed if item != tuple(content))
            count = node.vacancy_count + 1
            return self.update_node(state, satellite, dismissed=dismissed, vacancy_count=count)
        has_leader_state = node.mode in (LEADER, OUTRANKED)
        if kind == "handover":  # A satellite has room for one role.
            state = state._replace(has_lost_role=state.has_lost_role or has_leader_state)
            state = self.update_node(state, satellite, serial=max(node.serial, serial))
            is_kept = node.mode == LEADER and len(node.fork) >= len(content[1].fork)
            if has_leader_state and is_abandoned(node, content[1]) != is_abandoned(
                content[1], node
            ):
                is_live = is_abandoned(content[1], node)
                if self.removed_clause != "abandoned_fork_yields":
                    is_kept = is_live
                elif is_kept != is_live:
                    return Violation("a satellite keeps the fork that it knows to be abandoned")
            return state if is_kept else self.replace_node(state, satellite, content[1])
        if has_leader_state or (
            serial < node.serial and self.removed_clause != "ordered_dismissal"
        ):
            return state
        state = self.update_node(state, satellite, serial=serial)
        if kind == "recruit":
            if content[1] <= node.used_serial and self.removed_clause != "used_appointment":
                return state
            return self.replace_node(state, satellite, content[0])
        if content[1][1] > node.used_serial or self.removed_clause == "standby_confirms":
            confirmation = "confirm", content[0], serial, satellite, content[1]
            state = state._replace(bundles=state.bundles | {confirmation})
            if self.removed_clause != "final_resignation":
                used_serial = max(node.used_serial, content[1][1])
                state = self.update_node(state, satellite, used_serial=used_serial)
        return self.replace_node(state, satellite, Node())

    def copy_leader(self, state, bundle, clause):
        """The origin of a leadership transfer leads again, although bundle may still arrive."""
        satellite, node = bundle[3:]
        if state.nodes[satellite].mode != IDLE:
            return None
        state = state._replace(fault_count=state.fault_count + 1, copy_count=state.copy_count + 1)
        return self.replace_node(state, satellite, self.build_successor(node, clause))

    def take_over(self, state, satellite):
        """The later standbys stay appointed, so both forks may claim them."""
        node = state.nodes[satellite]
        leader = self.build_successor(node, "takeover_without_standbys")
        leader = leader._replace(standbys=node.standbys)
        state = self.update_node(state, satellite, used_serial=state.nodes[satellite].serial)
        return self.replace_node(state, satellite, leader)

    def start_rescuer(self, state, satellite):
        """The ground bounds the length of the longest fork by the time since its head."""
        if self.removed_clause == "rescue":
            return None
        state = state._replace(rescue_count=state.rescue_count + 1)
        if self.removed_clause == "silence_keeps_lease":
            return state._replace(head=(*state.head, REVOCATION))
        forks = [node.fork for node in state.nodes if extends(node.fork, state.head)]
        node = Node(fork=state.head, delivered_count=len(state.head))
        node = node._replace(probation_count=max(map(len, forks), default=0))
        leader = self.build_successor(node, "rescuer_without_standbys")
        return self.replace_node(state._replace(copy_count=state.copy_count + 1), satellite, leader)

    def hear_plan(self, state, satellite, plan):
        node = state.nodes[satellite]
        if self.removed_clause == "lesser_stops":
            return None
        is_abandoned = len(plan.delivered) > node.delivered_count
        is_abandoned &= not extends(node.fork, plan.delivered)
        if is_abandoned and self.removed_clause != "abandoned_fork_stops":
            return self.replace_node(state, satellite, Node())
        if plan.rank <= (len(node.fork), satellite):
            return None
        if self.removed_clause == "loser_keeps_state":
            return self.replace_node(state, satellite, Node())
        return self.update_node(state, satellite, mode=OUTRANKED)

    def resume_leading(self, state, satellite):
        if self.removed_clause == "rank_expiry":
            return None
        return self.update_node(state, satellite, mode=LEADER)

    def receive_renewal(self, state, satellite, count):
        node = state.nodes[satellite]
        if not extends(node.fork, state.head[:count]):
            return self.replace_node(state, satellite, Node())
        dismissed = tuple(item for item in node.dismissed if item[1][0] >= count)
        vacancy_count = node.vacancy_count + len(node.dismissed) - len(dismissed)
        node = node._replace(dismissed=dismissed, vacancy_count=vacancy_count)
        if 0 < node.succession_count <= count:
            vacancy_count = self.bounds.standby_count - len(node.standbys) - len(dismissed)
            node = node._replace(succession_count=0, vacancy_count=vacancy_count)
        return self.replace_node(state, satellite, node._replace(delivered_count=count))

    def commit_report(self, state, report):
        fork, probation_count = report
        if len(fork) <= len(state.head) or not extends(fork, state.head):
            return None
        if len(fork) < probation_count:
            return Violation("a rescuer abandons a fork that was longer than its own")
        reports = frozenset(item for item in state.reports if extends(item[0], fork))
        return state._replace(head=fork, reports=reports - {report})

    def crash_satellite(self, state, satellite):
        state = state._replace(fault_count=state.fault_count + 1, has_lost_role=True)
        return self.replace_node(state, satellite, Node(CRASHED))

    def list_live_roles(self, state):
        """Return the satellites with a live role, and None for each leadership transfer of one."""
        roles = [item for item in enumerate(state.nodes) if item[1].mode not in (IDLE, CRASHED)]
        roles += [(None, bundle[4]) for bundle in state.bundles if bundle[0] == "handover"]
        return [satellite for satellite, node in roles if extends(node.fork, state.head)]

    def find_state_violation(self, state):
        role_count = len(self.list_live_roles(state))
        if role_count > 1 + self.bounds.standby_count + state.copy_count:
            return f"role_count={role_count}, with copy_count={state.copy_count}"
        if not (role_count or state.has_lost_role):
            return "no fork can be committed, although no role was lost to a fault"
        if state.entry_count > self.bounds.plan_count:
            return "the forks together exceed the budget"
        return None

    def find_progress_violation(self, state):
        """Some role leads without the ground's help, and only one once the leaders have met."""
        roles = self.list_live_roles(state)
        if not roles:
            is_idle = [node.mode == IDLE for node in state.nodes]
            if any(is_idle) and self.start_rescuer(state, is_idle.index(True)) is None:
                return "progress: nobody can lead again"
        elif not any(
            satellite is None
            or state.nodes[satellite].mode != OUTRANKED
            or self.resume_leading(state, satellite)
            for satellite in roles
        ):
            return "progress: every live role waits for the ground"
        leaders = [item for item in enumerate(state.nodes) if item[1].mode == LEADER]
        plans = [
            Plan((len(node.fork), satellite), node.fork[: node.delivered_count])
            for satellite, node in leaders
        ]
        for satellite, _ in leaders:
            for plan in plans:
                if state.nodes[satellite].mode == LEADER:
                    state = self.hear_plan(state, satellite, plan) or state
        remaining = [node for node in state.nodes if node.mode == LEADER]
        if len(remaining) > 1:
            return "progress: two leaders go on after they have met"
        for node in remaining:
            if any(not extends(node.fork, plan.delivered) for plan in plans):
                return "progress: a leader continues, although another fork's renewal abandoned it"
        return None

    def format_action(self, action):
        return format_call(action)
