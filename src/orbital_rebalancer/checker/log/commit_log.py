"""Replays the commit log: its order, hash chains, terms and versions (P2)."""

import dataclasses
import hashlib
from bisect import bisect_right
from collections.abc import Iterable, Sequence
from itertools import pairwise
from typing import NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace
from xxhash import xxh3_64_intdigest

from orbital_rebalancer.base.arrays import Ranges
from orbital_rebalancer.base.packed_map import PackedDict
from orbital_rebalancer.base.spool import Spool
from orbital_rebalancer.checker.findings import Findings
from orbital_rebalancer.checker.log.chain import (
    TIME_TOLERANCE_S,
    ChainState,
    Durability,
    Epoch,
    Version,
)
from orbital_rebalancer.checker.log.models import FileReader, ModelCheck
from orbital_rebalancer.records.arrays import HopKind
from orbital_rebalancer.records.chain import get_author, suspends_lease
from orbital_rebalancer.records.facts import Charge, Fact, FactRecord, Inventories
from orbital_rebalancer.records.log import (
    ChainRecord,
    Commit,
    Continuation,
    Delivery,
    Finish,
    Genesis,
    Lease,
    Plan,
    RoundOutcome,
    RoundSpec,
    Succession,
    decode_log_record,
    upgrade_plan,
)
from orbital_rebalancer.records.run_files import Entry, Term
from orbital_rebalancer.records.searches import decode_search_results
from orbital_rebalancer.records.tensor_files import TensorFiles
from orbital_rebalancer.records.upgrade import require_known_version
from orbital_rebalancer.scenario.schema import TrainingSettings

TARGET_VERSION_COUNT = 3


class LoggedPlan(NamedTuple):
    """A plan and its position."""

    plan: Plan
    plan_index: int
    entry_index: int


class LogReplay:
    """The entries of all forks, up to the first that is malformed or out of order."""

    def __init__(
        self,
        genesis: Genesis,
        settings: TrainingSettings,
        read_tensor_file: FileReader,
        findings: Findings,
    ) -> None:
        self.genesis = genesis
        self.satellite_count = len(genesis.initial_counts)
        self.class_offsets: list[int] = [0, *genesis.initial_counts.sum(axis=0).cumsum().tolist()]
        self.class_offsets = list(genesis.class_offsets or self.class_offsets)
        self.states: dict[bytes, ChainState] = {}
        """By the SHA-256 of the entry, in log order."""
        self.head = ChainState()
        """The end of the ground's chain."""
        self.epochs: list[Epoch] = []
        self.plans: dict[tuple[int, int], LoggedPlan] = {}
        """By (epoch, attempt), in log order."""
        self.first_lease: Lease | None = None
        self.ground_epoch_count = 0
        """The epochs before first_lease."""
        self.durabilities = {0: Durability(0, 0, 0.0)}
        """By epoch, for the commits of the ground's chain."""
        self.deliveries: list[tuple[float, list[ChainState]]] = []
        """The time and the entries of each Delivery that commits any."""
        self.rescues_s: dict[ChainState, float] = {}
        """By committed head, when the ground first named a rescuer for it."""
        self.versions: list[Version] = []
        self.target_version: Version | None = None
        """The first version within the horizon that completes TARGET_VERSION_COUNT."""
        self.finish: Finish | None = None
        self.facts: dict[int, FactRecord] = {}
        """By entry index."""
        self.refusals: list[tuple[int, int, int, int]] = []
        """(epoch, attempt, satellite, admission) of the inventories and of every commit."""
        self.last_plan: Plan | None = None
        self.final_stores: PackedDict[Ranges] | None = None
        """By satellite, the intact tiles in the Inventories entries after last_plan, if any."""
        self.lost_ground_tiles: Ranges = []
        """Of the newest Inventories entry."""
        self.entry_terms: list[int] = []
        self.entry_epochs: list[int] = []
        self.time_s = 0.0
        """The latest time or deadline of any entry."""
        self.models = ModelCheck(genesis.files, read_tensor_file, findings)
        self._ground_time_s = 0.0
        self._round_states: dict[int, ChainState] = {}
        """By round count, the commits of the ground's chain that have a round."""
        self._settings = settings
        self._findings = findings
        self._files = genesis.files

    def find_epoch(self, time_s: float) -> int:
        """Return the last epoch that had started at time_s."""
        return bisect_right(self.epochs, time_s, key=lambda epoch: epoch.plans[0].schedule.start_s)

    def find_durability(self, epoch: int) -> Durability | None:
        """A plan of the ground also settles the epoch before it, even if that was abandoned."""
        if epoch in self.durabilities or (epoch + 1, 0) not in self.plans:
            return self.durabilities.get(epoch)
        base = self.epochs[epoch].base
        return None if base.lease else Durability(base.base_epoch, epoch, base.time_s)

    def list_commits(self) -> list[Commit]:
        """Return the commits of all forks, in log order."""
        return [state.record for state in self.states.values() if isinstance(state.record, Commit)]

    def list_closed_plan_counts(self) -> list[tuple[Commit, int]]:
        """Return each commit, and how many plans of its epoch its chain has.

        A standby that takes over knows no amendment.
        """
        return [
            (state.record, state.attempt + 1)
            for state in self.states.values()
            if isinstance(state.record, Commit)
        ]

    def find_parent(self, record: ChainRecord) -> ChainState:
        """Return the state that record extends. The ground extends only its head."""
        if isinstance(record, Genesis):
            return self.head
        parent = self.states.get(record.previous_hash)
        if parent is not None and isinstance(record, Delivery):
            is_valid = (
                parent is self.head or parent.list_ancestors(self.head)[0].parent is self.head
            )
        else:
            is_valid = parent is self.head or get_author(record) is not None
        if parent is not None and is_valid:
            return parent
        self._findings.add_violation(
            "broken-hash-chain",
            f"log entry {len(self.entry_terms)} ({type(record).__name__}): previous_hash names "
            + ("no entry" if parent is None else "an entry that does not extend the ground's head"),
        )
        return self.head

    def is_next(self, record: ChainRecord, parent: ChainState) -> bool:
        """Whether record may follow parent."""
        if isinstance(record, Continuation):
            return self.finish is not None
        if isinstance(record, Genesis) or self.finish is not None:
            return not self.entry_terms
        if isinstance(record, Plan) and parent.open_epoch:
            is_amendment = record.epoch == parent.open_epoch == len(self.epochs)
            is_amendment &= get_author(record) == self.epochs[-1].plans[0].schedule.leader
            is_amendment &= (parent.lease is None) == (get_author(record) is None)
            return is_amendment and record.attempt == len(self.epochs[-1].plans)
        if isinstance(record, Plan):
            return (record.epoch, record.attempt) == (len(self.epochs) + 1, 0)
        return not isinstance(record, Commit) or 0 < record.epoch == parent.open_epoch

    def has_valid_indices(self, record: ChainRecord) -> bool:
        """Whether the nodes and transfers that record refers to exist."""
        satellite_count, node_count = self.satellite_count, len(self.genesis.node_names)
        columns = []
        if not 0 <= (get_author(record) or 0) < satellite_count:
            return False
        if isinstance(record, Plan):
            hops, transfers = record.schedule.hops, record.schedule.transfers
            if record.schedule.spans is not None and len(record.schedule.spans) != len(transfers):
                return False
            columns = [
                (hops["source"], node_count),
                (hops["target"], node_count),
                (hops["transfer"][hops["kind"] == HopKind.TILES], len(transfers)),
                (transfers["source"], node_count),
                (transfers["target"], node_count),
                (record.shipments["transfer"], len(transfers)),
                (record.schedule.training["satellite"], satellite_count),
            ]
        elif isinstance(record, Commit):
            handoffs, epochs = record.handoffs, record.handoff_epochs
            epochs = np.full(len(handoffs), record.epoch) if epochs is None else epochs
            if len(epochs) != len(handoffs):
                return False
            owner_count = satellite_count + bool(record.ground_files)
            columns = [(record.lost["satellite"], owner_count)]
            for epoch in np.unique(epochs).tolist():
                logged = self.plans.get((epoch, 0))
                transfer_count = len(logged.plan.schedule.transfers) if logged else 0
                columns.append((handoffs["transfer"][epochs == epoch], transfer_count))
            if outcome := record.get_round():
                is_ground_round = bool(self.epochs[record.epoch - 1].plans[0].schedule.ground_round)
                trainers = outcome.contributions["satellite"]
                columns.append((trainers, satellite_count + is_ground_round))
            attempts, refusers, _ = np.reshape(record.refusals, (-1, 3)).T
            columns.append((attempts, len(self.epochs[record.epoch - 1].plans)))
            columns.append((refusers, satellite_count))
            columns.append((np.array([row[0] for row in record.returns]), owner_count))
            columns.append((np.array([row[0] for row in record.unlisted_copies]), satellite_count))
            cameras = np.array([report.satellite for report in record.captures or ()])
            columns.append((cameras, satellite_count if self.genesis.class_offsets else 0))
            nodes = [hop[1:] for attempt in record.missed_hops for hop in attempt or ()]
            columns.append((np.array(nodes), node_count))
        elif isinstance(record, Lease):
            return 0 <= (record.holder or 0) < satellite_count
        return all(((column >= 0) & (column < stop)).all() for column, stop in columns)

    def add_entry(self, record: ChainRecord, parent: ChainState, digest: bytes, term: int) -> None:
        """Check and apply the next entry."""
        self.entry_epochs.append(parent.open_epoch or len(self.epochs) + 1)
        if isinstance(record, Delivery):
            self._add_delivery(record, parent)
        elif isinstance(record, Lease) and record.is_rescue:
            self._add_rescue(record, parent)
        elif suspends_lease(record, parent.lease is not None):
            self._extend_chain(record, parent)
        else:
            self.states[digest] = state = self._extend_chain(record, parent)
            self.time_s = max(self.time_s, state.time_s)
            if get_author(record) is None:
                self._advance_head(state, state.time_s if state.record else self._ground_time_s)
            if isinstance(record, Commit) and record.model and state is self.head:
                self._add_version(Version(record.model, record.time_s, state, None))
        versioned_count = self.versions[-1].state.round_count if self.versions else 0
        if get_author(record) is None and self.head.round_count != versioned_count:
            self._report_entry(
                "round-without-version",
                f"{self.head.round_count} rounds are committed, but the last version has "
                f"{versioned_count}",
            )
        self.entry_terms.append(term)

    def _add_rescue(self, lease: Lease, parent: ChainState) -> None:
        is_open = parent.lease is not None and parent.lease.number == lease.number
        if not (is_open and parent is self.head and lease.time_s >= self._ground_time_s):
            phrase = (
                f"it names a rescuer, but lease {lease.number} is not open at its head and time"
            )
            self._report_entry("leader-without-lease", phrase)
        self.rescues_s.setdefault(parent, lease.time_s)

    def has_valid_fact_indices(self, fact: FactRecord) -> bool:
        """Whether the plans and satellites that fact refers to exist."""
        satellites = []
        if isinstance(fact, Charge):
            satellites = list(fact.map_debit_times_s())
        elif isinstance(fact, Inventories):
            if any(refusal[:2] not in self.plans for refusal in fact.refusals):
                return False
            satellites = [refusal[2] for refusal in fact.refusals]
            for host in fact.hosts:
                satellites += *host.satellites, *host.intact["satellite"].tolist()
        return all(0 <= satellite < self.satellite_count for satellite in satellites)

    def add_fact(self, fact: FactRecord, term: int) -> None:
        """Take note of the next entry, which belongs to no chain."""
        self.facts[len(self.entry_terms)] = fact
        if isinstance(fact, Inventories):
            self.refusals += fact.refusals
            self.lost_ground_tiles = list(fact.lost_ground_tiles)
            stores = self.final_stores = self.final_stores or PackedDict(Ranges)
            for host in fact.hosts:
                stores.update((satellite, []) for satellite in host.satellites)
                bounds = np.flatnonzero(np.diff(host.intact["satellite"], prepend=-1, append=-1))
                for rows in (host.intact[first:stop] for first, stop in pairwise(bounds)):
                    satellite = int(rows["satellite"][0])
                    stores[satellite] = stores.get(satellite, []) + rows[["first", "stop"]].tolist()
        self.entry_epochs.append(self.head.open_epoch or len(self.epochs) + 1)
        self.entry_terms.append(term)

    def _report_entry(self, code: str, phrase: str) -> None:
        self._findings.add_violation(code, f"log entry {len(self.entry_terms)}: {phrase}")

    def _extend_chain(self, record: ChainRecord, parent: ChainState) -> ChainState:
        state = dataclasses.replace(parent, parent=parent, record=None)
        if isinstance(record, Plan):
            state = self._add_plan(record, parent, state)
        elif isinstance(record, Commit):
            state = dataclasses.replace(self._add_commit(record, state), revoked_leaders=())
        elif isinstance(record, Lease | Succession):
            state = dataclasses.replace(
                state,
                record=record,
                time_s=record.time_s,
                leader=get_author(record),
                has_new_leader=True,
            )
            if isinstance(record, Lease):
                self.first_lease = self.first_lease or record
                state = dataclasses.replace(
                    state, lease=None if record.holder is None else record, open_epoch=0
                )
                if isinstance(record.suspect, int):
                    revoked_leaders = *parent.revoked_leaders, record.suspect
                    state = dataclasses.replace(state, revoked_leaders=revoked_leaders)
        elif isinstance(record, Finish):
            self._add_finish(record)
        elif isinstance(record, Continuation):
            self.finish = None
        if not state.time_s >= parent.time_s - TIME_TOLERANCE_S:
            phrase = f"it is at {state.time_s} s, but its chain was at {parent.time_s} s"
            self._report_entry("time-not-increasing", phrase)
        return state

    def _add_plan(self, plan: Plan, parent: ChainState, state: ChainState) -> ChainState:
        schedule = upgrade_plan(plan, self._settings).schedule
        previous_s = self.epochs[-1].plans[-1].schedule.deadline_s if plan.attempt else 0.0
        if plan.attempt and schedule.leader is not None:
            previous_s = schedule.start_s
            self._check_repair_window(plan)
        if not previous_s - TIME_TOLERANCE_S <= schedule.start_s < schedule.deadline_s:
            self._findings.add_violation(
                "time-not-increasing",
                f"epoch {plan.epoch} attempt {plan.attempt} spans {schedule.start_s} to "
                f"{schedule.deadline_s} s, which is empty or starts before {previous_s} s",
            )
        self.time_s = max(self.time_s, schedule.deadline_s)
        if plan.attempt == 0:
            spec = plan.round if plan.format_version > 1 else _describe_version_1_round(self._files)
            self.epochs.append(Epoch(plan.epoch, parent, spec, self.head.base_epoch))
            self.epochs[-1].search_results = decode_search_results(schedule.planner_state)
            self.ground_epoch_count += self.first_lease is None
        plan = replace(plan, schedule=replace(schedule, planner_state=b""))
        self.epochs[-1].plans.append(plan)
        self.last_plan, self.final_stores = plan, None
        logged = LoggedPlan(plan, len(self.plans), len(self.entry_terms))
        self.plans[plan.epoch, plan.attempt] = logged
        return dataclasses.replace(
            state, record=plan, time_s=schedule.start_s, open_epoch=plan.epoch, attempt=plan.attempt
        )

    def _check_repair_window(self, amendment: Plan) -> None:
        """In orbit, an amendment follows all earlier reports, and ends before its plan's step."""
        schedule, plans = amendment.schedule, self.epochs[-1].plans
        first, earlier = plans[0].schedule, plans[-1].schedule.hops
        start_s = earlier["end_s"][earlier["kind"] == HopKind.REDUCE].max(initial=first.start_s)
        start_s, end_s = start_s - TIME_TOLERANCE_S, first.deadline_s - first.step_s
        hops, interval_s = schedule.hops, (schedule.start_s, schedule.deadline_s)
        is_inside = (start_s <= hops["start_s"]) & (hops["end_s"] <= end_s + TIME_TOLERANCE_S)
        if not is_inside.all() or interval_s != (first.start_s, first.deadline_s):
            self._findings.add_violation(
                "causality",
                f"epoch {amendment.epoch}: attempt {amendment.attempt} does not lie between the "
                f"last report and the leader's step at {end_s} s",
            )

    def _add_commit(self, commit: Commit, state: ChainState) -> ChainState:
        epoch, outcome = self.epochs[commit.epoch - 1], commit.get_round()
        schedule, commit = epoch.plans[-1].schedule, replace(commit, model=None)
        self.refusals += ((commit.epoch, *refusal) for refusal in commit.refusals)
        if not (commit.outage_s >= 0 and commit.time_s == schedule.deadline_s + commit.outage_s):
            self._findings.add_violation(
                "time-not-increasing",
                f"epoch {commit.epoch} commits at {commit.time_s} s, not at its deadline of "
                f"{schedule.deadline_s} s plus outage_s = {commit.outage_s}",
            )
        state = dataclasses.replace(
            state, record=commit, commit=commit, time_s=commit.time_s, open_epoch=0
        )
        if commit.leader == schedule.leader and epoch.commit and commit.reported.any():
            self._void_commit(epoch)
        if commit.leader != schedule.leader or epoch.commit is not None:
            changes = len(commit.handoffs), len(commit.lost), commit.returns, commit.reported.any()
            if outcome or any(changes):
                phrase = f"it closes epoch {commit.epoch} with reports that went to another leader"
                self._report_entry("unreported-knowledge", phrase)
            return state
        epoch.commit, state = commit, dataclasses.replace(state, base_epoch=commit.epoch)
        if outcome is None:
            return state
        rows = outcome.contributions
        epoch.round = RoundOutcome(update_checksum=outcome.update_checksum, contributions=rows)
        if outcome.update_checksum != int(rows["checksum"].sum()):
            self._findings.add_violation(
                "update-sum-mismatch",
                f"epoch {commit.epoch}: the update is not the sum of its {len(rows)} contributions",
            )
        return dataclasses.replace(
            state, round_epoch=commit.epoch, round_count=state.round_count + 1, has_new_leader=False
        )

    def _void_commit(self, epoch: Epoch) -> None:
        """A rewound plan can end differently. Its first commit is void, unless that was used."""
        digest, state = next(item for item in self.states.items() if item[1].record is epoch.commit)
        if state is not self.head and all(
            other.parent is not state for other in self.states.values()
        ):
            del self.states[digest]
            epoch.commit = epoch.round = None

    def _advance_head(self, head: ChainState, time_s: float) -> list[ChainState]:
        """Commit the entries up to head at time_s, and return them."""
        if not time_s >= (previous_s := max(self._ground_time_s, head.time_s)) - TIME_TOLERANCE_S:
            phrase = f"the ground appends it at {time_s} s, after an entry of {previous_s} s"
            self._report_entry("time-not-increasing", phrase)
        states = head.list_ancestors(self.head)
        for state in states:
            if isinstance(state.record, Commit):
                durability = Durability(state.base_epoch, len(self.epochs), time_s)
                self.durabilities[state.record.epoch] = durability
                if state.round_epoch == state.record.epoch:
                    self._round_states[state.round_count] = state
        self.head, self._ground_time_s, self.time_s = head, time_s, max(self.time_s, time_s)
        return states

    def _add_delivery(self, delivery: Delivery, head: ChainState) -> None:
        self.time_s = max(self.time_s, delivery.time_s)
        if head is not self.head:
            self.deliveries.append((delivery.time_s, self._advance_head(head, delivery.time_s)))
        for checkpoint in delivery.checkpoints:
            state = self._round_states.get(checkpoint.round_count)
            previous_count = self.versions[-1].state.round_count if self.versions else 0
            if state is None or checkpoint.round_count <= previous_count:
                self._report_entry(
                    "version-not-consecutive",
                    f"version {checkpoint.model.version} has {checkpoint.round_count} rounds, but "
                    f"the one before has {previous_count}, and {head.round_count} are committed",
                )
            else:
                self._add_version(Version(checkpoint.model, delivery.time_s, state, checkpoint))

    def _add_version(self, version: Version) -> None:
        model, epoch = version.model, self.epochs[version.state.round_epoch - 1]
        if model.version != len(self.versions) + 1:
            self._findings.add_violation(
                "version-not-consecutive",
                f"epoch {epoch.number} commits version {model.version} after {len(self.versions)}",
            )
        self.models.add_version(epoch.number, model, epoch.plans[0].schedule.get_recipe())
        self._files, names = model.files, TensorFiles(model.files.model, model.files.state)
        self.versions.append(version._replace(model=replace(model, files=names)))
        if self._has_met_target() and version.time_s <= self._settings.horizon_s:
            self.target_version = self.target_version or self.versions[-1]

    def _has_met_target(self) -> bool:
        if self._settings.has_fixed_duration:
            return False
        return len(self.versions) >= TARGET_VERSION_COUNT and all(
            version.model.accuracy >= self._settings.target_accuracy
            and version.model.recalls.min() >= (self._settings.target_class_recall or 0)
            for version in self.versions[-TARGET_VERSION_COUNT:]
        )

    def _add_finish(self, finish: Finish) -> None:
        self.finish = finish
        if finish.status == "reached" and self.target_version is None:
            self._findings.add_violation(
                "target-not-met",
                f"the log ends with status 'reached' after epoch {len(self.epochs)}, but no "
                f"{TARGET_VERSION_COUNT} consecutive versions meet the target within the horizon",
            )


def _describe_version_1_round(files: TensorFiles) -> RoundSpec | None:
    if files.inline_state is None:
        return None
    parameters = files.inline_state["parameters"]
    return RoundSpec(
        broadcast_hash=xxh3_64_intdigest(parameters.data),
        broadcast_byte_count=parameters.nbytes,
        exact_count=len(parameters),
        value_count=0,
    )


def replay_log(
    entries: Iterable[Entry],
    terms: Sequence[Term],
    settings: TrainingSettings,
    read_tensor_file: FileReader,
    spool: Spool,
    findings: Findings,
) -> LogReplay | None:
    """Stream entries. Return None if they do not start with a Genesis."""
    log = None
    acquisitions = sorted((first_index, term) for term, _, first_index in terms)
    first_indices = [first_index for first_index, _ in acquisitions]
    if [term for _, term in acquisitions] != list(range(1, len(terms) + 1)):
        findings.add_violation("election-mismatch", "the log's terms are not 1, 2, ... in order")
    for expected_index, (index, term, payload) in enumerate(entries):
        try:
            record = spool.store_fields(decode_log_record(payload))
            spool.count_read(len(payload))
        except msgspec.DecodeError as error:
            findings.add_violation("log-malformed", f"log entry {index}: {error}")
            break
        if log is None and isinstance(record, Genesis):
            require_known_version(record.format_version, "commit log")
            log = LogReplay(record, settings, read_tensor_file, findings)
        if log is None or index != expected_index:
            is_next = False
        elif isinstance(record, Fact):
            is_next = isinstance(record, Inventories) == (log.finish is not None)
        else:
            is_next = log.is_next(record, parent := log.find_parent(record))
        if log is None or not is_next:
            findings.add_violation(
                "entry-out-of-order",
                f"log entry {index} ({type(record).__name__}) cannot follow the {expected_index} "
                "entries before it",
            )
            break
        if isinstance(record, Fact) and log.has_valid_fact_indices(record):
            log.add_fact(record, term)
        elif not isinstance(record, Fact) and log.has_valid_indices(record):
            log.add_entry(record, parent, hashlib.sha256(payload).digest(), term)
        else:
            findings.add_violation("log-malformed", f"log entry {index}: an index is out of range")
            break
        if term != (current_term := bisect_right(first_indices, index)):
            findings.add_violation(
                "stale-term-entry",
                f"log entry {index} (epoch {log.entry_epochs[-1]}) was written by term {term} "
                f"while term {current_term} was current",
            )
        findings.counts["log_entry_count"] += 1
    return log
