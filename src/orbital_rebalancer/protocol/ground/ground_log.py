"""The commit log as one term's coordinator has replayed and extended it."""

import hashlib
from collections.abc import Iterable

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.packed_map import PackedMap
from orbital_rebalancer.protocol.effects import (
    AppendEntry,
    AttemptConditions,
    BeginAttempt,
    Effects,
    Record,
)
from orbital_rebalancer.protocol.ground.energy_meter import EnergyMeter
from orbital_rebalancer.protocol.ground.version_store import VersionStore
from orbital_rebalancer.protocol.leading.attempt import ConflictError
from orbital_rebalancer.protocol.leading.leader_config import LeaderConfig
from orbital_rebalancer.protocol.leading.stopping import StoppingRule
from orbital_rebalancer.protocol.messages import HASH_PREFIX_BYTES, Tag
from orbital_rebalancer.protocol.orbit.journal import ServiceJournal
from orbital_rebalancer.protocol.state.committed_state import CommittedState
from orbital_rebalancer.records.chain import ChainEntry, ChainResolver
from orbital_rebalancer.records.codec import encode_packed
from orbital_rebalancer.records.facts import Fact, Limits
from orbital_rebalancer.records.fault_set import FaultSet
from orbital_rebalancer.records.history import Appended
from orbital_rebalancer.records.log import (
    ChainRecord,
    Commit,
    Continuation,
    Delivery,
    Finish,
    Genesis,
    Lease,
    LogRecord,
    Plan,
    decode_log_record,
    upgrade_plan,
)
from orbital_rebalancer.records.log_fold import FoldState, LogFold


class GroundLog(LogFold):
    """committed, stopping and server follow the committed chain. journal follows every fork."""

    def __init__(self, config: LeaderConfig, term: int) -> None:
        self._config, self._term = config, term
        self._resolver = ChainResolver()
        self.committed = CommittedState.from_genesis(config.genesis)
        self.stopping = StoppingRule(config.scenario, self.committed, config.disk_faults_end_s)
        self.stopping.add_faults(config.scheduled_faults)
        self.server = VersionStore(config.model, config.evaluate, config.start_evaluation)
        self.journal = ServiceJournal()
        budget_wh = config.scenario.training.energy_budget_wh
        self.meter = None if budget_wh is None else EnergyMeter(config.energy, budget_wh)
        self._commit_clock_s = config.read_clock_s()
        self._faults = FaultSet()
        self.entry_count = 0
        self.head: ChainRecord | None = None
        self.head_hash = self._base_hash = b""
        self.base_hashes = PackedMap[bytes | None](bytes)
        """Per epoch that the ground led, the hash prefix of the entry that its plan builds on."""
        self.base_hashes[0] = b""
        self.digests = PackedMap[None](None)
        """Of the committed chain."""
        self.open_plans: list[tuple[Plan, bytes]] = []
        """The committed plans without a commit, and their ids."""
        self.finish: Finish | None = None
        self.suspended_finish: Finish | None = None
        """The Finish that the head has revoked only to copy model files."""
        self.begun_epoch = 0
        """Of this term's last attempt."""
        self._charged_until_s = -1.0
        """See BeginAttempt."""
        self.rescue_s = -1.0
        """The time of the last rescuer's Lease."""
        self.deferred_outage_s = 0.0
        """That of the last Commit, unless a Lease follows it."""

    def _list_state(self) -> list[tuple[object, Iterable[str]]]:
        others = {"_config", "_term", "_commit_clock_s", "stopping", "server", "meter"}
        return [
            (self, vars(self).keys() - others),
            (self.stopping, vars(self.stopping).keys() - {"_scenario", "_settings"}),
            (self.server, VersionStore.REPLAYED_ATTRIBUTES),
            *([(self.meter, vars(self.meter).keys() - {"_energy"})] if self.meter else []),
        ]

    def export_state(self) -> FoldState:
        self.journal.occupancy.discard_closed(self.journal.settled_s, self._config.read_contact)
        return super().export_state()

    def add_entry(self, entry: ChainEntry, payload: bytes) -> None:
        """Take note of the log's next entry."""
        if isinstance(entry.record, Fact):
            self._faults.add_fact(entry.record)
            if self._faults.unscheduled:
                self.stopping.note_unscheduled_fault()
        if isinstance(entry.record, Lease) and entry.record.is_rescue:
            self.rescue_s = entry.record.time_s
        if isinstance(entry.record, Limits):
            self.suspended_finish = None
        self.journal.add_entry(entry, payload)
        if isinstance(plan := entry.record, Plan):
            tag = Tag(self._term, plan.epoch, plan.attempt)
            attempt = BeginAttempt(tag, plan, self.journal.earlier_deadline_s)
            self.stopping.add_faults(self._config.list_attempt_faults(attempt).values())
        if self.meter is not None:
            self.meter.add_entry(entry)
        if isinstance(entry.record, Commit) and entry.record.leader is not None:
            self.stopping.add_provisional_commit(entry.record)
        for record, digest in self._resolver.add_entry(entry):
            if not isinstance(record, Genesis) and record.previous_hash != self.head_hash:
                raise ConflictError(f"log entry {self.entry_count} breaks the hash chain")
            if isinstance(record, Delivery):
                self._apply_delivery(record)
            else:
                self._apply_link(record, digest)
        self.entry_count += 1

    def _apply_delivery(self, delivery: Delivery) -> None:
        self.committed = self.committed.apply_delivery(delivery)
        self.stopping.add_delivery(delivery, self.committed)
        for checkpoint in delivery.checkpoints:
            self.server.add_version(checkpoint.model, None)

    def _apply_link(self, record: ChainRecord, digest: bytes) -> None:
        self.head, self.head_hash, prefix = record, digest, digest[:HASH_PREFIX_BYTES]
        self.digests[digest] = None
        is_suspension = isinstance(record, Continuation) and not record.polls_satellites
        self.suspended_finish = self.finish if is_suspension else None
        if isinstance(record, Commit | Lease):
            deferred_s = record.deferred_outage_s if isinstance(record, Commit) else None
            self.deferred_outage_s = deferred_s or 0.0
            end_s = record.time_s + self.deferred_outage_s
            self._charged_until_s = max(self._charged_until_s, end_s)
        if isinstance(record, Plan):
            self.open_plans.append((upgrade_plan(record, self._config.scenario.training), prefix))
            if record.schedule.leader is None:
                self.base_hashes[record.epoch] = self._base_hash
        elif isinstance(record, Finish):
            self.finish = record
        elif isinstance(record, Continuation):
            self.finish = None
            self.stopping.poll_satellites()
        elif isinstance(record, Genesis):
            if record.job_id != self._config.genesis.job_id:
                raise InputError("the commit log belongs to another scenario or data set")
            self.committed, self._base_hash = CommittedState.from_genesis(record), prefix
            self.server.add_initial_version(record.files)
        elif isinstance(record, Commit):
            plan, self.open_plans, self._base_hash = self.open_plans[0][0], [], prefix
            self.committed = self.committed.apply_commit(plan, record)
            self.stopping.add_commit(plan, record, self.committed)
            if self.committed.exchange:
                self.server.exchange_files = self.committed.exchange.list_files()
            if record.model is not None:
                self.server.add_version(record.model, plan.schedule.get_recipe())
        elif not isinstance(record, Delivery):
            self.committed, self._base_hash = self.committed.apply_change_of_leader(record), prefix
            self.stopping.add_change_of_leader(self.committed)

    def _append_entry(self, entry: ChainEntry, payload: bytes) -> Effects[None]:
        if self.meter is not None and (error := self.meter.find_excess(entry.record)):
            raise error
        if isinstance(entry.record, Commit):
            self._commit_clock_s += entry.record.wall_s
        yield AppendEntry(self.entry_count, payload)
        yield Record(Appended(self._term, self.entry_count))
        self.add_entry(entry, payload)

    def measure_epoch_wall_s(self) -> float:
        """Return the wall-clock time of this term that no Commit.wall_s includes yet."""
        return max(self._config.read_clock_s() - self._commit_clock_s, 0.0)

    def append_record(self, record: LogRecord) -> Effects[None]:
        """Raise EnergyBudgetError instead, if the budget does not cover the charge of record."""
        payload = encode_packed(record)
        yield from self._append_entry(ChainEntry(record, hashlib.sha256(payload).digest()), payload)

    def journal_entry(self, payload: bytes) -> Effects[ChainEntry]:
        """Append a provisional entry unless the log has it. That does not commit it."""
        digest = hashlib.sha256(payload).digest()
        if (record := self._resolver.provisional.get(digest)) is not None:
            return ChainEntry(record, digest)
        entry = ChainEntry(decode_log_record(payload), digest)
        if digest not in self.digests:
            yield from self._append_entry(entry, payload)
        return entry

    def begin_attempt(self, tag: Tag, plan: Plan) -> Effects[AttemptConditions]:
        self.begun_epoch = tag.epoch
        effect = BeginAttempt(tag, plan, self.journal.earlier_deadline_s, self._charged_until_s)
        conditions: AttemptConditions = yield effect
        if faults := conditions.faults.build_record(self._faults):
            yield from self.append_record(faults)
        return conditions
