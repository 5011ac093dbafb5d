"""What the leader infers about failures, from a plan and the reports that reached the ground."""

from collections import defaultdict
from collections.abc import Collection, Iterable
from typing import NamedTuple

from orbital_rebalancer.base.arrays import BoolArray, RecordArray
from orbital_rebalancer.records.arrays import NO_CARRIER, TOO_SLOW, HopKind
from orbital_rebalancer.records.log import MissedHop
from orbital_rebalancer.records.schedule import Schedule

LINK_AVOIDANCE_S = 120.0
"""Mission time for which plans avoid a link that may have failed."""

ExpiringLinks = tuple[tuple[int, int, float], ...]
"""(node, node, mission time until which the planner avoids the link)."""


class KnownFailures(NamedTuple):
    """The fields of CommittedState with the same names."""

    silent: BoolArray
    suspects: BoolArray
    failed_links: ExpiringLinks
    dead_links: ExpiringLinks = ()
    """Only for an epoch's first attempt, which may revive them."""


def _map_parents(hops: RecordArray, kind: HopKind) -> dict[int, int]:
    child, parent = ("source", "target") if kind == HopKind.REDUCE else ("target", "source")
    hops = hops[hops["kind"] == kind]
    return dict(zip(hops[child].tolist(), hops[parent].tolist(), strict=True))


def _find_responders(reduce_parents: dict[int, int], missing: set[int]) -> set[int]:
    """Return the satellites whose REDUCE path to the ground includes none of missing."""
    children = defaultdict(list)
    for child, parent in reduce_parents.items():
        children[parent].append(child)
    lost = list(missing)
    for satellite in lost:
        lost += children.pop(satellite, ())
    return reduce_parents.keys() - lost


def _order_ends(first: int, second: int) -> tuple[int, int]:
    return min(first, second), max(first, second)


def _collect_dead_links(missed_hops: Iterable[MissedHop]) -> set[tuple[int, int]]:
    return {_order_ends(*hop[1:]) for hop in missed_hops if hop[0] == NO_CARRIER}


def update_dead_links(
    dead_links: ExpiringLinks,
    reported: BoolArray,
    missed_hops: Iterable[tuple[MissedHop, ...] | None],
    time_s: float,
) -> ExpiringLinks:
    """Return the links without a carrier after an epoch. The other arguments are its Commit's.

    A report names all such links of its satellite, so it also revives those that it omits.
    """
    witnesses = set(reported.nonzero()[0].tolist()) if dead_links else set()
    expiries_s = {
        link[:2]: link[2]
        for link in dead_links
        if link[2] > time_s and witnesses.isdisjoint(link[:2])
    }
    for hops in missed_hops:
        expiries_s |= dict.fromkeys(_collect_dead_links(hops or ()), time_s + LINK_AVOIDANCE_S)
    return tuple((*link, expiry_s) for link, expiry_s in sorted(expiries_s.items()))


def infer_failures(
    known: KnownFailures, schedule: Schedule, missed_hops: Collection[MissedHop]
) -> KnownFailures:
    """Return known after an execution of schedule, whose delivered reports name missed_hops."""
    if not (missed_hops or known.failed_links or known.silent.any()):
        return known
    plan_parents = _map_parents(schedule.hops, HopKind.BROADCAST)
    reduce_parents = _map_parents(schedule.hops, HopKind.REDUCE)
    missing = {source for kind, source, _ in missed_hops if kind == HopKind.REDUCE}
    responders = _find_responders(reduce_parents, missing)
    working_links = {_order_ends(node, reduce_parents[node]) for node in responders}
    unconfirmed = dict(plan_parents)  # the BROADCAST hops that no report proves delivered
    for satellite in responders:
        node = satellite
        while (parent := unconfirmed.pop(node, None)) is not None:
            working_links.add(_order_ends(node, parent))
            node = parent

    silent, suspects = known.silent.copy(), known.suspects.copy()
    silent[list(reduce_parents)] = True
    silent[list(responders)] = suspects[list(responders)] = False
    for source in {hop[1] for hop in missed_hops if hop[0] == NO_CARRIER and hop[1] < len(silent)}:
        # A round, and any plan for silent satellites, omits only those that no link reaches.
        # A round that needs such a satellite tries its dead link again instead.
        was_silent, is_round = known.silent[source], len(schedule.training) > 0
        is_omitted = source not in plan_parents and (was_silent or is_round)
        if is_omitted or (source in missing and was_silent and is_round):
            silent[source] = suspects[source] = True
    # A link that is too slow explains a timeout as a dead one does, but later plans may use it.
    dead_links = {_order_ends(*hop[1:]) for hop in missed_hops if hop[0] in (NO_CARRIER, TOO_SLOW)}
    nonresponders = plan_parents.keys() - responders
    new_links = [
        hop[1:]
        for hop in missed_hops
        if hop[0] != HopKind.REDUCE and _order_ends(*hop[1:]) not in dead_links
    ]
    for satellite in missing:
        path = [satellite]
        while unconfirmed.get(path[-1]) in unconfirmed:
            path.append(unconfirmed[path[-1]])
        links = [(satellite, reduce_parents[satellite])]
        links += [(node, unconfirmed[node]) for node in path if node in unconfirmed]
        # While links are dead, only a report of its plan's sender shows that none is the cause.
        is_link_blamed = dead_links and (
            plan_parents[satellite] in nonresponders
            or any(_order_ends(*link) in dead_links for link in links)
        )
        # A relay of its plan that is missing or already a suspect explains the missed report.
        if not is_link_blamed and missing.isdisjoint(path[1:]) and not known.suspects[path].any():
            suspects[path] = True
            new_links += links
    # Only its own report clears a suspect. A report also omits a dead link whose contact has ended.
    for first, second, _ in known.dead_links:
        for witness, node in ((first, second), (second, first)) if second < len(silent) else ():
            is_omitted = witness in responders and (first, second) not in dead_links
            if not is_omitted and silent[node] and node not in plan_parents and not silent[witness]:
                suspects[node] = True  # The plan may have omitted the witness too.
    expiries_s = {link[:2]: link[2] for link in known.failed_links if link[:2] not in working_links}
    expiries_s |= {_order_ends(*link): schedule.deadline_s + LINK_AVOIDANCE_S for link in new_links}
    failed_links = tuple((*link, expiry_s) for link, expiry_s in sorted(expiries_s.items()))
    return KnownFailures(silent, suspects, failed_links)
