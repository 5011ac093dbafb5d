"""Replays a run's commit log epoch by epoch, so that it is never in memory as a whole."""

from collections.abc import Iterator
from typing import NamedTuple, TypeAlias

import numpy as np

from orbital_rebalancer.base.arrays import IntArray
from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.protocol.leading.stopping import StoppingRule
from orbital_rebalancer.protocol.orbit.lease_manager import SILENCE_REASON
from orbital_rebalancer.protocol.state.committed_state import CommittedState
from orbital_rebalancer.records.chain import ChainResolver, decode_entry, get_author
from orbital_rebalancer.records.log import (
    ChainRecord,
    Commit,
    Delivery,
    Finish,
    Genesis,
    Lease,
    ModelVersion,
    Plan,
    Succession,
    decode_log_record,
)
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.records.run_files import open_log, read_scenario
from orbital_rebalancer.records.transfers import ROW_BITS
from orbital_rebalancer.results.logged_facts import LoggedFacts


class LoggedEpoch(NamedTuple):
    """A committed epoch, with the states before and after it."""

    plans: list[Plan]
    commit: Commit
    previous: CommittedState
    committed: CommittedState
    is_in_results: bool
    """False for a commit after the target or the horizon."""
    deliveries: list[tuple[Plan, IntArray]]
    """The plans whose transfers have handoffs in commit, and the tiles of each transfer."""
    ground_time_s: float
    """When the ground committed the epoch. With a leader in orbit, that is after commit.time_s."""
    outage_s: float = 0.0
    """The time since the previous epoch in which a failed leader in orbit had no replacement."""


class LoggedVersion(NamedTuple):
    """A model version, which follows the epoch of its last round."""

    model: ModelVersion
    time_s: float
    committed: CommittedState
    is_in_results: bool


LoggedRecord: TypeAlias = LoggedEpoch | LoggedVersion


def _list_deliveries(plans: dict[int, Plan], commit: Commit) -> list[tuple[Plan, IntArray]]:
    deliveries, epochs = [], commit.get_handoff_ids() >> ROW_BITS
    for epoch in np.unique(epochs).tolist():
        rows, size = commit.handoffs[epochs == epoch], len(plans[epoch].schedule.transfers)
        counts = np.bincount(rows["transfer"], rows["stop"] - rows["first"], size)
        deliveries.append((plans[epoch], counts.astype(np.int64)))
    return deliveries


def _ends_outage(record: Lease | Succession, has_reports: bool) -> bool:
    """has_reports describes the last commit. With reports, a "restart" ends a wait for a limit."""
    if isinstance(record, Lease):
        return record.reason == SILENCE_REASON
    return record.cause in ("takeover", "rescue") or (record.cause == "restart" and not has_reports)


def read_genesis(directory: RunDirectory) -> Genesis:
    """Return the first entry of the commit log."""
    with open_log(directory) as (entries, _):
        for _, _, payload in entries:
            if isinstance(genesis := decode_log_record(payload), Genesis):
                return genesis
    raise InputError(f"{directory.commit_log} is empty: the run stopped before its first epoch.")


class LogReader:
    """Reads a finished, stopped or running run, and changes no file.

    The attributes after genesis are complete once read_records has ended.
    """

    def __init__(self, directory: RunDirectory) -> None:
        self.directory = directory
        self.scenario = read_scenario(directory)
        self.genesis = read_genesis(directory)
        self.term_count = 0
        self.facts = LoggedFacts(directory)
        self.target_epoch: int | None = None
        self.finish: Finish | None = None
        """None unless it is the last entry."""
        self.successions: list[Succession] = []
        """Those of the committed chain up to the result."""
        self.lease_holder: int | None = None
        """None unless a lease is open at the end of the log."""
        self.provisional: dict[bytes, Plan | Commit | Succession] = {}
        self.orbit_head_hash = b""
        """The digest of the last committed entry that a satellite could extend."""
        self.epochs_by_digest: dict[bytes, int] = {}
        """For each committed entry, the last epoch of its chain."""
        self.has_later_round = False
        """Whether the ground has led a round after that entry."""
        self.last_contact, self.last_hop_end_s = -1, 0.0
        """The highest contact index and the latest end of a planned hop, on any fork."""
        self.has_exact_levels = True
        """False after a lease, a low_income fault, or a commit that prepays later hops."""

    def get_leader_name(self, leader: int | None) -> str:
        return "ground" if leader is None else self.genesis.node_names[leader]

    def read_epochs(self) -> Iterator[LoggedEpoch]:
        return (record for record in self.read_records() if isinstance(record, LoggedEpoch))

    def read_records(self) -> Iterator[LoggedRecord]:
        """Yield the committed chain in order."""
        committed, plans = CommittedState.from_genesis(self.genesis), []
        rule, horizon_s = StoppingRule(self.scenario, committed), self.scenario.training.horizon_s
        opening_plans: dict[int, Plan] = {}
        self.successions, outage_s, has_reports = [], 0.0, True
        for record, time_s in self._read_chain():
            self.finish = record if isinstance(record, Finish) else None
            is_in_results = not rule.is_restoring and time_s <= horizon_s
            if isinstance(record, Plan):
                plans.append(record)
            elif isinstance(record, Commit):
                previous, committed = committed, committed.apply_commit(plans[0], record)
                rule.add_commit(plans[0], record, committed)
                opening_plans[record.epoch] = plans[0]
                self.has_exact_levels &= not plans[0].schedule.has_prepaid_hops()
                self.has_exact_levels &= not self.facts.has_low_income
                deliveries = _list_deliveries(opening_plans, record)
                yield LoggedEpoch(
                    plans, record, previous, committed, is_in_results, deliveries, time_s, outage_s
                )
                outage_s, has_reports = 0.0, bool(record.reported.any())
                if record.model is not None:
                    yield LoggedVersion(record.model, time_s, committed, is_in_results)
                epochs = np.unique(committed.ledger.transfers.rows["id"] >> ROW_BITS).tolist()
                opening_plans = {epoch: opening_plans[epoch] for epoch in epochs}
                plans = []
            elif isinstance(record, Delivery):
                committed = committed.apply_delivery(record)
                rule.add_delivery(record, committed)
                for checkpoint in record.checkpoints:
                    yield LoggedVersion(checkpoint.model, time_s, committed, is_in_results)
            elif isinstance(record, Lease | Succession):
                if _ends_outage(record, has_reports):
                    outage_s += max(record.time_s - committed.time_s, 0.0)
                committed = committed.apply_change_of_leader(record)
                rule.add_change_of_leader(committed)
                if isinstance(record, Succession) and is_in_results:
                    self.successions.append(record)
        self.target_epoch, self.lease_holder = rule.target_epoch, committed.lease_holder

    def _discard_rewound_commit(self, commit: Commit) -> None:
        """A rewound plan can end differently. commit replaces its leader's unused first one."""
        for digest, first in list(self.provisional.items()):
            if (
                isinstance(first, Commit)
                and (first.epoch, first.leader) == (commit.epoch, commit.leader)
                and all(other.previous_hash != digest for other in self.provisional.values())
            ):
                del self.provisional[digest]

    def _read_chain(self) -> Iterator[tuple[ChainRecord, float]]:
        """Yield each committed entry with the mission time at which the ground committed it."""
        resolver, time_s, epoch = ChainResolver(), 0.0, 0
        self.provisional, self.facts = resolver.provisional, LoggedFacts(self.directory)
        with open_log(self.directory) as (entries, terms):
            self.term_count = len(terms)
            for _, _, payload in entries:
                entry = decode_entry(payload)
                self.facts.add_record(entry.record)
                if isinstance(entry.record, Plan):
                    hops = entry.record.schedule.hops
                    self.last_contact = int(hops["contact"].max(initial=self.last_contact))
                    self.last_hop_end_s = float(hops["end_s"].max(initial=self.last_hop_end_s))
                if isinstance(entry.record, Commit) and entry.record.reported.any():
                    self._discard_rewound_commit(entry.record)
                chain = resolver.add_entry(entry)
                if chain and isinstance(last := chain[-1].record, Commit | Delivery):
                    time_s = last.time_s
                for record, digest in chain:
                    epoch = record.epoch if isinstance(record, Commit) else epoch
                    self.epochs_by_digest[digest] = epoch
                    leader = record.holder if isinstance(record, Lease) else get_author(record)
                    if leader is not None:
                        self.orbit_head_hash, self.has_later_round = digest, False
                        self.has_exact_levels = False
                    elif isinstance(record, Commit) and record.get_round() is not None:
                        self.has_later_round = True
                    yield record, time_s
        self.facts.add_older_history()
        self.has_exact_levels &= not self.facts.has_low_income
