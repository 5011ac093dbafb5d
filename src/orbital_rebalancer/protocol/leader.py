"""The leader's state machine: plan, log, execute, commit."""

import hashlib
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from functools import cached_property, partial

import msgspec
import numpy as np

from orbital_rebalancer.base.arrays import ByteArray, Float32Array, FloatArray
from orbital_rebalancer.base.errors import DivergenceError, InfeasibleError, InputError
from orbital_rebalancer.constellation.energy import EnergyModel
from orbital_rebalancer.protocol.committed_state import CommittedState
from orbital_rebalancer.protocol.effects import (
    AppendEntry,
    AttemptConditions,
    BeginAttempt,
    DeadlinePassed,
    Effects,
    JoinBackground,
    ReceiveEvent,
    Record,
    RunInBackground,
    StartTimeouts,
)
from orbital_rebalancer.protocol.epoch import EpochOutcome
from orbital_rebalancer.protocol.lookahead import (
    EpochPlanner,
    Lookahead,
    SpeculativePlan,
    prepare_epoch,
)
from orbital_rebalancer.protocol.messages import (
    HASH_PREFIX_BYTES,
    Conflict,
    PlanHeader,
    PlanParts,
    ReportMessage,
    RoundHeader,
    SumChunk,
    Tag,
)
from orbital_rebalancer.protocol.model_server import ModelConfig, ModelServer
from orbital_rebalancer.protocol.model_stream import WHOLE_MODEL, send_broadcast, slice_piece
from orbital_rebalancer.protocol.plan_parts import build_parts, forward_plan, list_hops
from orbital_rebalancer.protocol.stopping import Stop, StoppingRule
from orbital_rebalancer.protocol.ticks import build_ticks
from orbital_rebalancer.protocol.tile_stream import (
    TileStream,
    fill_fragments,
    get_tile_range,
    group_dispatches,
    split_span,
)
from orbital_rebalancer.protocol.transfer_ledger import TransferLedger
from orbital_rebalancer.records.arrays import SHIPMENT, HopKind
from orbital_rebalancer.records.codec import encode
from orbital_rebalancer.records.history import Appended, Elected, Published, Rewound
from orbital_rebalancer.records.log import (
    Commit,
    Continuation,
    Finish,
    Genesis,
    LogRecord,
    MissedHop,
    Plan,
    decode_log_record,
    upgrade_plan,
)
from orbital_rebalancer.scenario.schema import Scenario

MAX_AMENDMENT_COUNT = 2


class ConflictError(RuntimeError):
    """A node has seen a later or different log. Unless this leader is deposed, data was lost."""


@dataclass(frozen=True)
class LeaderConfig:
    """A coordinator's static configuration."""

    scenario: Scenario
    genesis: Genesis
    """Without its files."""
    model: ModelConfig
    slot: int
    energy: EnergyModel
    planner: EpochPlanner
    build_restoration_planner: Callable[[], EpochPlanner]
    evaluate: Callable[[Float32Array], FloatArray]
    """Returns the validation recall per class."""
    read_archive: Callable[[int, int], ByteArray]
    """Returns the records of [first_id, stop_id) from the ground archive."""
    read_clock_s: Callable[[], float]
    """The wall clock, for statistics and cluster.restoration_timeout_s."""


class Leader:
    """One term of leadership."""

    def __init__(
        self,
        config: LeaderConfig,
        term: int,
        get_first_epoch: Callable[[], SpeculativePlan | None] = lambda: None,
    ) -> None:
        """get_first_epoch is called after JoinBackground, and may return a prepared epoch 1."""
        self._config = config
        self._get_first_epoch = get_first_epoch
        self._term = term
        self.committed = CommittedState.from_genesis(config.genesis)
        self._stopping = StoppingRule(config.scenario, self.committed)
        self.server = ModelServer(config.model, config.evaluate)
        self._entry_count = 0
        self._head_hash = b""
        self._base_hashes = [b""]
        """Per epoch, the hash prefix of the entry before its plan."""
        self._open_plans: list[tuple[Plan, bytes]] = []
        """The logged plans without a commit, and their ids."""
        self._inherited_plan_ids: set[bytes] = set()
        self._commit_clock_s = config.read_clock_s()
        self._finish: Finish | None = None
        self._lookahead: Lookahead | None = None
        self._is_speculative = True

    def run(self, payloads: Iterable[bytes]) -> Effects[Finish]:
        """Replay the log's payloads, complete its open epoch, and run to the end."""
        for payload in payloads:
            self._apply_entry(decode_log_record(payload), payload)
        self._inherited_plan_ids = {plan_id for _, plan_id in self._open_plans}
        yield Record(Elected(self._term, self._entry_count))
        if self._entry_count == 0:
            files = yield from self.server.store_initial_state()
            yield from self._append_record(
                msgspec.structs.replace(self._config.genesis, files=files)
            )
        elif self._finish is None:
            yield from self.server.recover_state()
        while self._finish is None:
            try:
                yield from self._run_epoch()
            except DivergenceError as error:
                yield from self._append_finish(("diverged", str(error)))
            except InfeasibleError as error:
                yield from self._append_finish(self._stopping.build_stop("infeasible", str(error)))
        return self._finish

    def _apply_entry(self, record: LogRecord, payload: bytes) -> None:
        if isinstance(record, Genesis):
            if record.job_id != self._config.genesis.job_id:
                raise InputError("the commit log belongs to another scenario or data set")
            self.committed = CommittedState.from_genesis(record)
            self.server.add_initial_version(record.files)
        elif record.previous_hash != self._head_hash:
            raise ConflictError(f"log entry {self._entry_count} breaks the hash chain")
        self._head_hash = hashlib.sha256(payload).digest()
        self._entry_count += 1
        if isinstance(record, Plan):
            record = upgrade_plan(record, self._config.scenario.training)
            self._open_plans.append((record, self._head_hash[:HASH_PREFIX_BYTES]))
        elif isinstance(record, Finish):
            self._finish = record
        elif isinstance(record, Continuation):
            self._finish = None
            self._stopping.poll_satellites()
        else:
            self._base_hashes.append(self._head_hash[:HASH_PREFIX_BYTES])
            if isinstance(record, Commit):
                self.committed = self.committed.apply_commit(self._open_plans[0][0], record)
                self._stopping.add_commit(self._open_plans[0][0], record, self.committed)
                if record.model is not None:
                    self.server.add_version(
                        record.model, self._open_plans[0][0].schedule.get_recipe()
                    )
                self._open_plans = []

    def _append_record(self, record: LogRecord) -> Effects[None]:
        payload = encode(record)
        yield AppendEntry(self._entry_count, payload)
        yield Record(Appended(self._term, self._entry_count))
        self._apply_entry(record, payload)

    def _append_finish(self, stop: Stop) -> Effects[None]:
        status, reason = stop
        yield from self.server.complete_storage()
        finish = Finish(previous_hash=self._head_hash, status=status, reason=reason)
        yield from self._append_record(finish)

    @cached_property
    def _restoration_planner(self) -> EpochPlanner:
        return self._config.build_restoration_planner()

    def _prepare_epoch(self) -> SpeculativePlan:
        config, committed = self._config, self.committed
        lookahead, self._lookahead = self._lookahead, None
        if self._stopping.is_restoring:
            return prepare_epoch(self._restoration_planner, committed, config.read_clock_s)
        if lookahead is not None:
            # Mispredictions come in series, and each speculative plan would delay the correct one.
            self._is_speculative = not lookahead.has_mispredicted
            if prepared := lookahead.find_prepared(committed):
                return prepared
        elif (prepared := self._get_first_epoch()) and prepared.follows_state(committed):
            return prepared
        return prepare_epoch(config.planner, committed, config.read_clock_s)

    def _run_epoch(self) -> Effects[None]:
        config, committed, parts = self._config, self.committed, None
        if not self._open_plans:
            if stop := self._stopping.find_stop(config.read_clock_s):
                yield from self._append_finish(stop)
                return
            yield JoinBackground()
            prepared = self._prepare_epoch()
            if stop := self._stopping.find_deadline_stop(prepared.plan.schedule.deadline_s):
                yield from self._append_finish(stop)
                return
            spec = self.server.describe_round(prepared.plan.schedule, config.scenario)
            plan = msgspec.structs.replace(prepared.plan, previous_hash=self._head_hash, round=spec)
            yield from self._append_record(plan)
            parts = prepared.parts
        outcome, settings = EpochOutcome(committed, config.energy), config.scenario.training
        has_min_participation = False
        while len(outcome.plans) < len(self._open_plans):
            yield from self._execute_plan(outcome, None if outcome.plans else parts)
            has_min_participation = outcome.has_min_participation(settings.min_contributor_share)
            if not has_min_participation and len(outcome.plans) == len(self._open_plans):
                yield from self._amend_if_useful(outcome)
        model, update_sum = None, outcome.total.update_sum
        diverged_count = sum(report.has_diverged for report in outcome.total.reports.values())
        has_model = has_min_participation and not diverged_count
        commit = outcome.build_commit(self._head_hash, None)
        if self._lookahead is not None:
            correct_prediction = self._lookahead.correct_prediction
            yield RunInBackground(
                partial(correct_prediction, commit, has_model, config.read_clock_s)
            )
        if has_model:
            assert update_sum is not None, "min_participation needs at least one contributor"
            recipe, contributions = (
                outcome.plans[0].schedule.get_recipe(),
                outcome.list_contributions(),
            )
            model = yield from self.server.apply_round(recipe, update_sum, contributions)
        previous_s, self._commit_clock_s = self._commit_clock_s, config.read_clock_s()
        commit = msgspec.structs.replace(
            commit, model=model, wall_s=self._commit_clock_s - previous_s
        )
        yield from self._append_record(commit)
        if diverged_count:
            reason = (
                f"local training diverged on {diverged_count} satellites; lower "
                "training.learning_rate or training.gradient_clip"
            )
            yield from self._append_finish(("diverged", reason))

    def _amend_if_useful(self, outcome: EpochOutcome) -> Effects[None]:
        """Log an amendment if updates that a failed relay or leader lost can complete the round."""
        min_participation = self._config.scenario.training.min_contributor_share
        horizon_s = self._config.scenario.training.horizon_s
        is_too_late = outcome.deadline_s + outcome.outage_s >= horizon_s
        if len(outcome.plans) > MAX_AMENDMENT_COUNT or is_too_late:
            return
        targets = outcome.find_amendment_targets()
        if not outcome.has_min_participation(min_participation, targets):
            return
        yield JoinBackground()
        snapshot = outcome.build_amendment_snapshot()
        schedule = self._config.planner.schedule_amendment(snapshot, targets)
        if schedule is None or schedule.deadline_s > horizon_s:
            return
        reduce_hops = schedule.hops[schedule.hops["kind"] == HopKind.REDUCE]
        is_reached = np.zeros_like(targets)
        is_reached[reduce_hops["source"][reduce_hops["has_model"]]] = True
        if outcome.has_min_participation(min_participation, targets & is_reached):
            amendment = Plan(
                previous_hash=self._head_hash,
                epoch=snapshot.epoch,
                attempt=len(outcome.plans),
                schedule=schedule,
                shipments=np.empty(0, SHIPMENT),
                targets=targets & is_reached,
                planning_wall_s=0.0,
            )
            yield from self._append_record(amendment)

    def _execute_plan(self, outcome: EpochOutcome, parts: PlanParts | None) -> Effects[None]:
        config, committed = self._config, self.committed
        plan, plan_id = self._open_plans[len(outcome.plans)]
        schedule, tag = plan.schedule, Tag(self._term, plan.epoch, plan.attempt)
        if parts is None:
            # A rewound epoch may already have some reports that the logged one lacked.
            pending = msgspec.structs.replace(plan, targets=plan.targets & ~outcome.get_collected())
            levels_wh = outcome.compute_charge(schedule.start_s).levels_wh
            ledger = committed.ledger.add_plan(self._open_plans[0][0])
            parts = build_parts(pending, committed.ownership, ledger, levels_wh)
        outcome.plans.append(plan)
        conditions: AttemptConditions = yield BeginAttempt(tag, plan)
        outcome.set_total_outage(conditions.outage_s, config.scenario.training.horizon_s)
        if plan_id in self._inherited_plan_ids:
            if conditions.may_have_started:
                return  # the plan is charged, and an amendment collects what was computed
            yield Record(Rewound(*tag))
        yield Record(Published(*tag, committed.model_version))
        header = PlanHeader(
            plan_id,
            self._base_hashes[plan.epoch],
            schedule.start_s,
            schedule.deadline_s,
            committed.model_version,
            config.slot,
            self.server.build_round_header(outcome.plans[0].schedule, config.scenario),
        )
        yield from self._send_uplinks(tag, plan, header, parts)
        yield from self._send_restorations(tag, plan, outcome.ledger)
        reserved_hops, ticks = build_ticks(tag, schedule, committed.ledger.transfers)
        yield StartTimeouts(np.concatenate((schedule.hops, reserved_hops)), ticks)
        if plan.attempt == 0 and not self._stopping.is_restoring:
            self._lookahead = Lookahead(
                config.planner, config.energy, committed, plan, self._is_speculative
            )
            yield RunInBackground(partial(self._lookahead.prepare_next_epoch, config.read_clock_s))
        yield from self._receive_reports(outcome, header.round)

    def _send_uplinks(
        self, tag: Tag, plan: Plan, header: PlanHeader, parts: PlanParts
    ) -> Effects[None]:
        """Send the plan to the roots of the BROADCAST forest, and the model."""
        hops = plan.schedule.hops
        uplinks = list_hops(hops[hops["source"] >= len(self.committed.silent)])
        broadcast_hops = (hop for hop in uplinks if hop.kind == HopKind.BROADCAST)
        first_piece, sends = None, []
        if len(plan.schedule.training):
            broadcast = yield from self.server.publish_broadcast(plan.schedule)
            first_piece = slice_piece(header.round, broadcast, WHOLE_MODEL, 0)
            sends = send_broadcast(tag, header.round, broadcast, uplinks)
        yield from forward_plan(tag, header, parts, first_piece, broadcast_hops, 0)
        yield from sends

    def _send_restorations(self, tag: Tag, plan: Plan, ledger: TransferLedger) -> Effects[None]:
        """Send tiles from the ground archive. A station's hops end with their epoch."""
        config, hops = self._config, plan.schedule.hops
        hops = hops[(hops["kind"] == HopKind.TILES) & (hops["source"] >= len(plan.targets))]
        dispatches = group_dispatches(ledger.build_dispatches(plan)) if len(hops) else {}
        for hop in list_hops(hops):
            stream = TileStream.from_hop(plan.epoch, hop, 8 * config.scenario.data.tile_bytes)
            for fragments in split_span(dispatches[hop.transfer], [(0, stream.fragment_count)]):
                records = config.read_archive(*get_tile_range(fragments))
                yield stream.send_fragments(tag, fill_fragments(fragments, records))

    def _receive_reports(self, outcome: EpochOutcome, header: RoundHeader) -> Effects[None]:
        """Add what reaches the stations until the deadline of the last plan to outcome."""
        hops = outcome.plans[-1].schedule.hops
        is_root = (hops["kind"] == HopKind.REDUCE) & (hops["target"] >= len(self.committed.silent))
        awaited = {
            hop.source: (hop.kind, hop.source, hop.target) for hop in list_hops(hops[is_root])
        }
        missed_hops: list[MissedHop] = []
        while not isinstance(event := (yield ReceiveEvent()), DeadlinePassed):
            if isinstance(event, Conflict):
                raise ConflictError(f"{event.reason}, but the log is at {event.tag}")
            if isinstance(event, SumChunk):
                outcome.total.add_chunk(event)
                continue
            self._verify_base_hashes(event)
            del awaited[event.source]
            missed_hops += event.missed_hops
            outcome.total.add_report(event, header.sum_piece_count)
        if event.is_observed:
            outcome.add_missed_hops([*missed_hops, *awaited.values()])

    def _verify_base_hashes(self, message: ReportMessage) -> None:
        for report in message.reports:
            if report.previous_base_hash != self._base_hashes[report.previous_epoch]:
                raise ConflictError(
                    f"satellite {report.satellite} has seen another commit than the log's "
                    f"before epoch {report.previous_epoch}"
                )
