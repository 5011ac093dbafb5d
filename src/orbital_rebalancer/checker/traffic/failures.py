"""Checks that the commits record only what delivered reports revealed."""

from collections import defaultdict
from collections.abc import Container

import numpy as np

from orbital_rebalancer.base.arrays import BoolArray, FloatArray, IntArray, RecordArray
from orbital_rebalancer.checker.findings import Findings
from orbital_rebalancer.checker.history.events import History
from orbital_rebalancer.checker.log.chain import ChainState
from orbital_rebalancer.checker.log.commit_log import LogReplay
from orbital_rebalancer.checker.traffic.routes import describe_hop
from orbital_rebalancer.records.arrays import NO_CARRIER, TOO_SLOW, HopKind
from orbital_rebalancer.records.log import Commit, Lease, MissedHop, Plan
from orbital_rebalancer.records.transfers import ROW_BITS

LINK_AVOIDANCE_S = 120.0


def _build_parents(hops: RecordArray, kind: HopKind, node_count: int) -> IntArray:
    """A station, and a satellite outside the forest of kind, is its own parent."""
    hops, parents = hops[hops["kind"] == kind], np.arange(node_count)
    child, parent = ("source", "target") if kind == HopKind.REDUCE else ("target", "source")
    parents[hops[child]] = hops[parent]
    return parents


def _add_descendants(is_marked: BoolArray, parents: IntArray) -> BoolArray:
    for _ in range(len(parents).bit_length()):  # pointer doubling
        is_marked, parents = is_marked | is_marked[parents], parents[parents]
    return is_marked


def _add_ancestors(is_marked: BoolArray, parents: IntArray) -> BoolArray:
    is_marked = is_marked.copy()
    for _ in range(len(parents).bit_length()):
        is_marked[parents[is_marked]] = True
        parents = parents[parents]
    return is_marked


def _list_links(is_child: BoolArray, parents: IntArray) -> list[tuple[int, ...]]:
    return [tuple(sorted((child, int(parents[child])))) for child in is_child.nonzero()[0].tolist()]


def _find_links(links: set[tuple[int, ...]], parents: IntArray) -> BoolArray:
    """Return the nodes whose link to their parent is one of links."""
    is_listed = np.zeros(len(parents), bool)
    for link in links:
        for child, parent in link, link[::-1]:
            is_listed[child] |= parents[child] == parent
    return is_listed


def _index_expiries(commit: Commit) -> dict[tuple[int, ...], float]:
    return {link[:2]: link[2] for link in commit.failed_links}


class FailureCheck:
    """Recomputes silent, suspects and failed_links from the plans and Commit.missed_hops."""

    def __init__(
        self,
        log: LogReplay,
        history: History,
        unsent_reports: dict[tuple[int, int], RecordArray],
        findings: Findings,
    ) -> None:
        """unsent_reports is the result of RouteCheck.list_unsent_reports for all windows."""
        self._log, self._history, self._findings = log, history, findings
        self._unsent_reports = unsent_reports
        self._silent, self._suspects = np.zeros((2, len(log.genesis.node_names)), bool)
        self._expiries_s: dict[tuple[int, ...], float] = {}
        self._dead_links: dict[int, FloatArray] = {}
        """By the id of a commit, (node, node, expiry) of the links without a carrier after it."""
        self._earlier_links = np.empty((0, 2), np.int64)
        """Both directions of the crosslinks that were dead before the epoch, until an attempt."""

    def check_commits(self) -> None:
        leaders: dict[int, set[int | None]] = defaultdict(set)
        for state in self._log.states.values():
            record, parent = state.record, state.parent
            if state.lease:
                successor = record.schedule.successor if isinstance(record, Plan) else None
                leaders[state.lease.number] |= {state.lease.holder, state.leader, successor}
            if isinstance(record, Commit) and record.format_version > 1 and parent:
                self._check_commit(record, parent)
            elif isinstance(record, Lease) and isinstance(record.suspect, int) and parent:
                self._check_revocation(record, leaders[parent.lease.number] if parent.lease else ())

    def _check_revocation(self, lease: Lease, leaders: Container[int | None]) -> None:
        """Only the end of a satellite's lease makes a suspect without a plan.

        leaders has the ending lease's holder, and the leaders and successors of all its forks.
        """
        is_leader = lease.suspect in leaders and lease.suspect != self._log.satellite_count
        if not is_leader or lease.holder is not None:
            self._findings.add_violation(
                "unreported-knowledge",
                f"lease {lease.number} names the suspect {lease.suspect}, but revokes no lease "
                "under which that satellite was a leader or a successor",
            )

    def _check_commit(self, commit: Commit, parent: ChainState) -> None:
        previous = parent.commit
        count, plans = self._log.satellite_count, self._log.epochs[commit.epoch - 1].plans
        self._silent[:count] = previous.silent if previous else False
        self._suspects[:count] = previous.get_suspects() if previous else False
        is_revoked = np.isin(np.arange(len(self._silent)), parent.revoked_leaders)
        self._silent, self._suspects = self._silent | is_revoked, self._suspects | is_revoked
        self._expiries_s = _index_expiries(previous) if previous else {}
        self._follow_dead_links(commit, previous)
        has_responded = np.zeros(count, bool)
        for plan, missed_hops in zip(plans, commit.missed_hops, strict=False):
            if missed_hops is not None:
                has_responded |= self._add_attempt(plan, missed_hops)[:count]
        self._check_reporters(commit, has_responded)
        expiries_s = {
            link: end_s for link, end_s in self._expiries_s.items() if end_s > commit.time_s
        }
        for field, is_implied in (
            ("reported", not (commit.reported & ~has_responded).any()),
            ("silent", np.array_equal(commit.silent, self._silent[:count])),
            ("suspects", np.array_equal(commit.get_suspects(), self._suspects[:count])),
            ("failed_links", _index_expiries(commit) == expiries_s),
        ):
            if not is_implied:
                message = f"epoch {commit.epoch}: {field} does not follow from the reports"
                self._findings.add_violation("unreported-knowledge", message)

    def _follow_dead_links(self, commit: Commit, previous: Commit | None) -> None:
        """Note the dead links before commit, and those after it."""
        rows = self._dead_links.get(id(previous), np.empty((0, 3)))
        ends = rows[:, :2].astype(np.int64)
        crosslinks = ends[ends.max(axis=1) < self._log.satellite_count]
        self._earlier_links = np.vstack((crosslinks, crosslinks[:, ::-1]))
        is_revived = np.isin(ends, commit.reported.nonzero()[0]).any(axis=1)
        added = [
            (*hop[1:], commit.time_s + LINK_AVOIDANCE_S)
            for hops in commit.missed_hops
            for hop in hops or ()
            if hop[0] == NO_CARRIER
        ]
        if len(rows := np.vstack((rows[~is_revived & (rows[:, 2] > commit.time_s)], *added))):
            self._dead_links[id(commit)] = rows

    def _check_reporters(self, commit: Commit, has_responded: BoolArray) -> None:
        """Receipts, losses and copies reach the leader only in their satellite's report."""
        reporters = {row[0] for row in (*commit.lost.tolist(), *commit.returns)}
        reporters |= {row[0] for row in commit.unlisted_copies}
        epochs = commit.get_handoff_ids() >> ROW_BITS
        for epoch in np.unique(epochs).tolist():
            targets = self._log.plans[epoch, 0].plan.schedule.transfers["target"]
            reporters.update(targets[commit.handoffs["transfer"][epochs == epoch]].tolist())
        reporters = {node for node in reporters if node < self._log.satellite_count}
        for satellite in sorted(reporters.difference(has_responded.nonzero()[0].tolist())):
            self._findings.add_violation(
                "unreported-knowledge",
                f"epoch {commit.epoch}: the commit has a receipt, loss or copy of satellite "
                f"{satellite}, but no report of that satellite reached the leader",
            )

    def _add_attempt(self, plan: Plan, missed_hops: tuple[MissedHop, ...]) -> BoolArray:
        """Apply what one attempt revealed, and return the nodes whose reports were delivered."""
        nodes = np.arange(len(self._log.genesis.node_names))
        plan_parents = _build_parents(plan.schedule.hops, HopKind.BROADCAST, len(nodes))
        reduce_parents = _build_parents(plan.schedule.hops, HopKind.REDUCE, len(nodes))
        is_member = reduce_parents != nodes
        is_missing = np.isin(nodes, [hop[1] for hop in missed_hops if hop[0] == HopKind.REDUCE])
        has_responded = is_member & ~_add_descendants(is_missing, reduce_parents)
        self._check_evidence(plan, missed_hops, has_responded)

        has_plan = _add_ancestors(has_responded, plan_parents)
        is_unconfirmed = is_member & ~has_plan
        relays = np.where(is_unconfirmed[plan_parents], plan_parents, nodes)
        follows_missing = (relays != nodes) & is_missing[relays]
        is_unexplained = is_missing & ~_add_descendants(self._suspects | follows_missing, relays)
        link_failures = (hop for hop in missed_hops if hop[0] in (NO_CARRIER, TOO_SLOW))
        if dead_links := {tuple(sorted(hop[1:])) for hop in link_failures}:
            is_unexplained &= ~(is_member & ~has_responded)[plan_parents]
            is_unexplained &= ~(_find_links(dead_links, plan_parents) & is_unconfirmed)
            is_unexplained &= ~_find_links(dead_links, reduce_parents)
        is_new_suspect = _add_ancestors(is_unexplained, relays)
        is_round = len(plan.schedule.training) > 0
        is_unreachable = ~is_member & (self._silent | is_round)
        is_unreachable |= is_missing & self._silent & is_round
        is_unreachable &= np.isin(nodes, [hop[1] for hop in missed_hops if hop[0] == NO_CARRIER])
        is_unreachable &= nodes < self._log.satellite_count
        self._silent = (self._silent | is_member | is_unreachable) & ~has_responded
        self._suspects = (self._suspects | is_new_suspect | is_unreachable) & ~has_responded
        self._apply_earlier_links(dead_links, is_member, has_responded)
        if self._expiries_s:
            for is_child, parents in (has_responded, reduce_parents), (has_plan, plan_parents):
                for link in _list_links(is_child, parents):
                    self._expiries_s.pop(link, None)
        links = [tuple(sorted(hop[1:])) for hop in missed_hops if hop[0] != HopKind.REDUCE]
        links = [link for link in links if link not in dead_links]
        links += _list_links(is_unexplained, reduce_parents)
        links += _list_links(is_new_suspect & is_unconfirmed, plan_parents)
        self._expiries_s |= dict.fromkeys(links, plan.schedule.deadline_s + LINK_AVOIDANCE_S)
        return np.asarray(has_responded)

    def _apply_earlier_links(
        self, dead_links: set[tuple[int, ...]], is_member: BoolArray, has_responded: BoolArray
    ) -> None:
        """A link that stays dead makes an omitted satellite a suspect."""
        links, self._earlier_links = self._earlier_links, self._earlier_links[:0]
        witnesses, nodes = links.T
        is_dead = np.array([tuple(sorted(link)) in dead_links for link in links.tolist()], bool)
        is_dead |= ~has_responded[witnesses]
        self._suspects[
            nodes[is_dead & self._silent[nodes] & ~is_member[nodes] & ~self._silent[witnesses]]
        ] = True

    def _check_evidence(
        self, plan: Plan, missed_hops: tuple[MissedHop, ...], has_responded: BoolArray
    ) -> None:
        witnesses = {*has_responded.nonzero()[0].tolist()} if missed_hops else set()
        for _, source, target in missed_hops:
            if target < self._log.satellite_count and target not in witnesses:
                self._findings.add_violation(
                    "unreported-knowledge",
                    f"epoch {plan.epoch}: the commit knows that satellite {target} missed a hop "
                    f"from node {source}, but no report of that satellite reached the leader",
                )
        for hop in self._unsent_reports.get((plan.epoch, plan.attempt), ()):
            if has_responded[source := int(hop["source"])]:
                self._findings.add_missing_evidence(
                    "unreported-knowledge",
                    f"{describe_hop(hop, plan.epoch)} counts as a delivered report, but was not "
                    "sent",
                    self._history.has_gap(source, plan.epoch),
                )
