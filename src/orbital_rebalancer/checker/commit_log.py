"""Replays the commit log: its order, hash chain, terms and models (P2)."""

import hashlib
from bisect import bisect_right
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

import msgspec
import numpy as np
from xxhash import xxh3_64_intdigest

from orbital_rebalancer.base.arrays import RecordArray
from orbital_rebalancer.checker.findings import Findings
from orbital_rebalancer.checker.models import FileReader, ModelCheck
from orbital_rebalancer.records.arrays import HopKind
from orbital_rebalancer.records.log import (
    Commit,
    Continuation,
    Finish,
    Genesis,
    LogRecord,
    ModelVersion,
    Plan,
    RoundSpec,
    decode_log_record,
    upgrade_plan,
)
from orbital_rebalancer.records.upgrade import require_known_version
from orbital_rebalancer.scenario.schema import TrainingSettings

Entry = tuple[int, int, bytes]
"""(entry_index, term, payload)"""
Term = tuple[int, str, int]
"""(term, leader_id, length of the log when the term was acquired)"""

TARGET_VERSION_COUNT = 3
TIME_TOLERANCE_S = 1e-6


class Round(NamedTuple):
    """A model version without its vectors."""

    contributions: RecordArray
    accuracy: float
    min_recall: float


@dataclass
class Epoch:
    """An epoch's entries. commit.model is dropped in favour of round."""

    number: int
    base_version: int
    spec: RoundSpec | None
    plans: list[Plan] = field(default_factory=list)
    commit: Commit | None = None
    round: Round | None = None

    def count_update_bytes(self) -> int:
        """Return the real size of one satellite's update."""
        if self.spec is None:
            return 0
        width = self.plans[0].schedule.get_recipe().update_bits
        return 8 * self.spec.exact_count + self.spec.value_count * width // 8


class LoggedPlan(NamedTuple):
    """A plan and its position."""

    plan: Plan
    plan_index: int
    entry_index: int


class LogReplay:
    """The entries of a log, up to the first that is malformed or out of order."""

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
        self.epochs: list[Epoch] = []
        self.plans: dict[tuple[int, int], LoggedPlan] = {}
        """By (epoch, attempt), in log order."""
        self.commits: list[Commit] = []
        self.rounds: list[Round] = []
        self.finish: Finish | None = None
        self.target_epoch: int | None = None
        """The first epoch within the horizon whose version completes TARGET_VERSION_COUNT."""
        self.entry_terms: list[int] = []
        self.entry_epochs: list[int] = []
        self.time_s = 0.0
        """The last commit's time, or the deadline of the last plan after it."""
        self._settings = settings
        self._findings = findings
        self._files = genesis.files
        self.models = ModelCheck(genesis.files, read_tensor_file, findings)

    def is_next(self, record: LogRecord) -> bool:
        """Whether record may follow the entries so far."""
        if isinstance(record, Continuation):
            return self.finish is not None
        if isinstance(record, Genesis) or self.finish is not None:
            return not self.entry_terms
        if isinstance(record, Finish):
            return True
        epoch = len(self.commits) + 1
        attempt_count = len(self.epochs[-1].plans) if len(self.epochs) == epoch else 0
        if isinstance(record, Plan):
            return (record.epoch, record.attempt) == (epoch, attempt_count)
        return record.epoch == epoch and attempt_count > 0

    def has_valid_indices(self, record: LogRecord) -> bool:
        """Whether the nodes and transfers that record refers to exist."""
        satellite_count, node_count = self.satellite_count, len(self.genesis.node_names)
        columns = []
        if isinstance(record, Plan):
            hops, transfers = record.schedule.hops, record.schedule.transfers
            if record.schedule.spans is not None and len(record.schedule.spans) != len(transfers):
                return False
            columns = [
                (hops["source"], node_count),
                (hops["target"], node_count),
                (hops["transfer"][hops["kind"] == HopKind.TILES], len(transfers)),
                (transfers["source"], node_count),
                (transfers["target"], satellite_count),
                (record.shipments["transfer"], len(transfers)),
            ]
        elif isinstance(record, Commit):
            handoffs, epochs = record.handoffs, record.handoff_epochs
            epochs = np.full(len(handoffs), record.epoch) if epochs is None else epochs
            if len(epochs) != len(handoffs):
                return False
            columns = [(record.lost["satellite"], satellite_count)]
            for epoch in np.unique(epochs).tolist():
                logged = self.plans.get((epoch, 0))
                transfer_count = len(logged.plan.schedule.transfers) if logged else 0
                columns.append((handoffs["transfer"][epochs == epoch], transfer_count))
            if record.model is not None:
                columns.append((record.model.contributions["satellite"], satellite_count))
        return all(((column >= 0) & (column < stop)).all() for column, stop in columns)

    def add_entry(self, record: LogRecord, term: int) -> None:
        """Check and apply the next entry."""
        self.entry_epochs.append(len(self.commits) + 1)
        if isinstance(record, Plan):
            self._add_plan(record)
        elif isinstance(record, Commit):
            self._add_commit(record)
        elif isinstance(record, Finish):
            self._add_finish(record)
        elif isinstance(record, Continuation):
            self.finish = None
        self.entry_terms.append(term)

    def _add_plan(self, plan: Plan) -> None:
        schedule = upgrade_plan(plan, self._settings).schedule
        if not self.time_s - TIME_TOLERANCE_S <= schedule.start_s < schedule.deadline_s:
            self._findings.add_violation(
                "time-not-increasing",
                f"epoch {plan.epoch} attempt {plan.attempt} spans {schedule.start_s} to "
                f"{schedule.deadline_s} s, but the log was at {self.time_s} s",
            )
        self.time_s = schedule.deadline_s
        if plan.attempt == 0:
            spec = plan.round if plan.format_version > 1 else self._describe_version_1_round()
            self.epochs.append(Epoch(plan.epoch, len(self.rounds), spec))
        schedule = msgspec.structs.replace(schedule, planner_state=b"")
        plan = msgspec.structs.replace(plan, schedule=schedule)
        self.epochs[-1].plans.append(plan)
        logged = LoggedPlan(plan, len(self.plans), len(self.entry_terms))
        self.plans[plan.epoch, plan.attempt] = logged

    def _describe_version_1_round(self) -> RoundSpec | None:
        if self._files.inline_state is None:
            return None
        parameters = self._files.inline_state["parameters"]
        return RoundSpec(
            broadcast_hash=xxh3_64_intdigest(parameters.data),
            broadcast_byte_count=parameters.nbytes,
            exact_count=len(parameters),
            value_count=0,
        )

    def _add_commit(self, commit: Commit) -> None:
        if not (commit.outage_s >= 0 and commit.time_s == self.time_s + commit.outage_s):
            self._findings.add_violation(
                "time-not-increasing",
                f"epoch {commit.epoch} commits at {commit.time_s} s, not at its deadline of "
                f"{self.time_s} s plus outage_s = {commit.outage_s}",
            )
        self.time_s, epoch, model = commit.time_s, self.epochs[-1], commit.model
        epoch.commit = msgspec.structs.replace(commit, model=None)
        self.commits.append(epoch.commit)
        if model is not None:
            self._check_model(commit.epoch, model)
            self._files = model.files
            epoch.round = Round(model.contributions, model.accuracy, float(model.recalls.min()))
            self.rounds.append(epoch.round)
            if self._has_met_target() and commit.time_s <= self._settings.horizon_s:
                self.target_epoch = self.target_epoch or commit.epoch

    def _check_model(self, epoch: int, model: ModelVersion) -> None:
        if model.version != len(self.rounds) + 1:
            self._findings.add_violation(
                "version-not-consecutive",
                f"epoch {epoch} commits version {model.version} after {len(self.rounds)}",
            )
        self.models.add_version(epoch, model, self.epochs[-1].plans[0].schedule.get_recipe())

    def _has_met_target(self) -> bool:
        return len(self.rounds) >= TARGET_VERSION_COUNT and all(
            version.accuracy >= self._settings.target_accuracy
            and version.min_recall >= (self._settings.target_class_recall or 0)
            for version in self.rounds[-TARGET_VERSION_COUNT:]
        )

    def _add_finish(self, finish: Finish) -> None:
        self.finish = finish
        if finish.status == "reached" and self.target_epoch is None:
            self._findings.add_violation(
                "target-not-met",
                f"the log ends with status 'reached' after epoch {len(self.commits)}, but no "
                f"{TARGET_VERSION_COUNT} consecutive versions meet the target within the horizon",
            )

    def list_result_epochs(self) -> list[Epoch]:
        """Return the epochs up to the target or the horizon. Format version 1 reported all."""
        is_version_1 = self.finish is not None and self.finish.format_version == 1
        return [
            epoch
            for epoch in self.epochs[: self.target_epoch]
            if epoch.commit and (is_version_1 or epoch.commit.time_s <= self._settings.horizon_s)
        ]


def replay_log(
    entries: Iterable[Entry],
    terms: Sequence[Term],
    settings: TrainingSettings,
    read_tensor_file: FileReader,
    findings: Findings,
) -> LogReplay | None:
    """Stream entries. Return None if they do not start with a Genesis."""
    log, head_hash = None, b""
    acquisitions = sorted((first_index, term) for term, _, first_index in terms)
    first_indices = [first_index for first_index, _ in acquisitions]
    if [term for _, term in acquisitions] != list(range(1, len(terms) + 1)):
        findings.add_violation("election-mismatch", "the log's terms are not 1, 2, ... in order")
    for expected_index, (index, term, payload) in enumerate(entries):
        try:
            record = decode_log_record(payload)
        except msgspec.DecodeError as error:
            findings.add_violation("log-malformed", f"log entry {index}: {error}")
            break
        if log is None and isinstance(record, Genesis):
            require_known_version(record.format_version, "commit log")
            log = LogReplay(record, settings, read_tensor_file, findings)
        if log is None or index != expected_index or not log.is_next(record):
            findings.add_violation(
                "entry-out-of-order",
                f"log entry {index} ({type(record).__name__}) cannot follow the {expected_index} "
                "entries before it",
            )
            break
        if not log.has_valid_indices(record):
            findings.add_violation("log-malformed", f"log entry {index}: an index is out of range")
            break
        if not isinstance(record, Genesis) and record.previous_hash != head_hash:
            findings.add_violation("broken-hash-chain", f"log entry {index}: wrong previous_hash")
        if term != (current_term := bisect_right(first_indices, index)):
            findings.add_violation(
                "stale-term-entry",
                f"log entry {index} (epoch {len(log.commits) + 1}) was written by term {term} "
                f"while term {current_term} was current",
            )
        head_hash = hashlib.sha256(payload).digest()
        log.add_entry(record, term)
        findings.counts["log_entry_count"] += 1
    return log
