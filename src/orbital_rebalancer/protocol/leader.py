"""The leader's state machine: plan, log, execute, commit."""

import hashlib
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from functools import partial

import msgspec
import numpy as np

from orbital_rebalancer.base.arrays import ByteArray, Float32Array, FloatArray
from orbital_rebalancer.base.errors import DivergenceError, InfeasibleError, InputError
from orbital_rebalancer.constellation.energy import EnergyModel
from orbital_rebalancer.protocol.attempt import Attempt
from orbital_rebalancer.protocol.committed_state import CommittedState
from orbital_rebalancer.protocol.effects import (
    AppendEntry,
    AttemptConditions,
    BeginAttempt,
    Effects,
    JoinBackground,
    Notify,
    ReceiveEvent,
    Record,
    RunInBackground,
)
from orbital_rebalancer.protocol.epoch import EpochOutcome
from orbital_rebalancer.protocol.lookahead import EpochPlanner, Lookahead, prepare_epoch
from orbital_rebalancer.protocol.messages import (
    HASH_PREFIX_BYTES,
    Conflict,
    DeliveryFailure,
    NodeDown,
    PlanHeader,
    PlanParts,
    ReportMessage,
    RoundHeader,
    SumChunk,
    Tag,
    TickDone,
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
from orbital_rebalancer.records.history import Appended, Elected, Published
from orbital_rebalancer.records.log import (
    Commit,
    Continuation,
    Finish,
    Genesis,
    LogRecord,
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
    """What a coordinator knows from the start."""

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

    def __init__(self, config: LeaderConfig, term: int) -> None:
        self._config = config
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
        self._commit_clock_s = config.read_clock_s()
        self._finish: Finish | None = None
        self._lookahead: Lookahead | None = None

    def run(self, payloads: Iterable[bytes]) -> Effects[Finish]:
        """Replay the log's payloads, execute its open plan again, and run to the end."""
        for payload in payloads:
            self._apply_entry(decode_log_record(payload), payload)
        yield Record(Elected(self._term, self._entry_count))
        if self._entry_count == 0:
            files = yield from self.server.store_initial_state()
            yield from self._append(msgspec.structs.replace(self._config.genesis, files=files), 0.0)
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

    def _append(self, record: LogRecord, time_s: float) -> Effects[None]:
        payload = encode(record)
        yield AppendEntry(self._entry_count, payload, time_s)
        yield Record(Appended(self._term, self._entry_count))
        self._apply_entry(record, payload)

    def _append_finish(self, stop: Stop) -> Effects[None]:
        status, reason = stop
        yield from self.server.complete_storage()
        finish = Finish(previous_hash=self._head_hash, status=status, reason=reason)
        yield from self._append(finish, self.committed.time_s)

    def _run_epoch(self) -> Effects[None]:
        config, committed, parts = self._config, self.committed, None
        if not self._open_plans:
            if stop := self._stopping.find_stop(config.read_clock_s):
                yield from self._append_finish(stop)
                return
            yield JoinBackground()
            planner = config.planner
            if self._stopping.is_restoring:
                planner, self._lookahead = config.build_restoration_planner(), None
            prepared = self._lookahead and self._lookahead.find_prepared(committed)
            prepared = prepared or prepare_epoch(planner, committed, config.read_clock_s)
            if stop := self._stopping.find_deadline_stop(prepared.plan.schedule.deadline_s):
                yield from self._append_finish(stop)
                return
            spec = self.server.describe_round(prepared.plan.schedule, config.scenario)
            plan = msgspec.structs.replace(prepared.plan, previous_hash=self._head_hash, round=spec)
            yield from self._append(plan, committed.time_s)
            parts = prepared.parts
        outcome, settings = EpochOutcome(committed, config.energy), config.scenario.training
        has_min_participation = False
        while len(outcome.plans) < len(self._open_plans):
            attempt = yield from self._execute_plan(outcome, None if outcome.plans else parts)
            has_min_participation = outcome.has_min_participation(settings.min_contributor_share)
            if not has_min_participation and len(outcome.plans) == len(self._open_plans):
                yield from self._amend_if_useful(outcome, attempt)
        model, update_sum = None, outcome.total.update_sum
        diverged_count = sum(report.has_diverged for report in outcome.total.reports.values())
        if has_min_participation and not diverged_count:
            assert update_sum is not None, "min_participation needs at least one contributor"
            recipe, contributions = (
                outcome.plans[0].schedule.get_recipe(),
                outcome.list_contributions(),
            )
            model = yield from self.server.apply_round(recipe, update_sum, contributions)
        commit = outcome.build_commit(self._head_hash, model)
        previous_s, self._commit_clock_s = self._commit_clock_s, config.read_clock_s()
        commit = msgspec.structs.replace(commit, wall_s=self._commit_clock_s - previous_s)
        yield from self._append(commit, commit.time_s)
        if diverged_count:
            reason = (
                f"local training diverged on {diverged_count} satellites; lower "
                "training.learning_rate or training.gradient_clip"
            )
            yield from self._append_finish(("diverged", reason))

    def _amend_if_useful(self, outcome: EpochOutcome, attempt: Attempt) -> Effects[None]:
        """Log an amendment if updates that a failed relay cut off can complete the quorum."""
        min_participation = self._config.scenario.training.min_contributor_share
        if len(outcome.plans) > MAX_AMENDMENT_COUNT:
            return
        targets = outcome.find_amendment_targets(attempt)
        if not outcome.has_min_participation(min_participation, targets):
            return
        yield JoinBackground()
        snapshot = outcome.build_amendment_snapshot()
        schedule = self._config.planner.schedule_amendment(snapshot, targets)
        if schedule is None:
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
            yield from self._append(amendment, schedule.start_s)

    def _execute_plan(self, outcome: EpochOutcome, parts: PlanParts | None) -> Effects[Attempt]:
        config, committed = self._config, self.committed
        plan, plan_id = self._open_plans[len(outcome.plans)]
        schedule, tag = plan.schedule, Tag(self._term, plan.epoch, plan.attempt)
        if parts is None:
            # A repeated execution may already have some reports that the logged one lacked.
            pending = msgspec.structs.replace(plan, targets=plan.targets & ~outcome.get_collected())
            levels_wh = outcome.compute_charge(schedule.start_s).levels_wh
            ledger = committed.ledger.add_plan(self._open_plans[0][0])
            parts = build_parts(pending, committed.ownership, ledger, levels_wh)
        outcome.plans.append(plan)
        conditions: AttemptConditions = yield BeginAttempt(tag, plan)
        outcome.outage_s = max(outcome.outage_s, conditions.outage_s)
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
        attempt = Attempt(
            tag, np.concatenate((schedule.hops, reserved_hops)), len(committed.silent)
        )
        attempt.awaited_ticks = {tick.satellite for tick in ticks if not tick.has_plan}
        yield from (
            Notify(tick) for tick in ticks if tick.satellite not in conditions.down_satellites
        )
        attempt.lost |= conditions.lost_satellites
        yield from attempt.handle_down(conditions.down_satellites, is_initial=True)
        if plan.attempt == 0:
            down = conditions.down_satellites
            self._lookahead = Lookahead(config.planner, config.energy, committed, plan, down)
            yield from self._plan_ahead(attempt)
        while attempt.awaited_roots or attempt.awaited_ticks:
            event = yield ReceiveEvent()
            yield from self._handle_event(outcome, attempt, header.round, event)
            if isinstance(event, NodeDown) and plan.attempt == 0:
                yield from self._plan_ahead(attempt)
        outcome.add_failures(attempt)
        return attempt

    def _plan_ahead(self, attempt: Attempt) -> Effects[None]:
        assert self._lookahead is not None
        if self._stopping.is_restoring:
            return
        if (failed := attempt.find_failed_nodes()) != self._lookahead.failed_satellites:
            self._lookahead.failed_satellites = failed
        yield RunInBackground(partial(self._lookahead.prepare, self._config.read_clock_s))

    def _send_uplinks(
        self, tag: Tag, plan: Plan, header: PlanHeader, parts: PlanParts
    ) -> Effects[None]:
        """Send the plan to the roots of the BROADCAST forest, and the model."""
        hops = plan.schedule.hops
        uplinks = list_hops(hops[hops["source"] >= len(self.committed.silent)])
        broadcast_hops = (hop for hop in uplinks if hop.kind == HopKind.BROADCAST)
        first_piece, sends = None, []
        if len(plan.schedule.training):
            broadcast = self.server.build_broadcast(plan.schedule)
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

    def _handle_event(
        self,
        outcome: EpochOutcome,
        attempt: Attempt,
        header: RoundHeader,
        event: ReportMessage | SumChunk | DeliveryFailure | Conflict | NodeDown | TickDone,
    ) -> Effects[None]:
        if isinstance(event, NodeDown):
            attempt.lost.update(event.satellites if event.is_host_lost else ())
            yield from attempt.handle_down(frozenset(event.satellites), is_initial=False)
        elif event.tag != attempt.tag:
            return
        elif isinstance(event, Conflict):
            raise ConflictError(f"{event.reason}, but the log is at {event.tag}")
        elif isinstance(event, TickDone):
            attempt.awaited_ticks.discard(event.satellite)
        elif isinstance(event, DeliveryFailure):
            yield from attempt.handle_delivery_failure(event)
        elif isinstance(event, SumChunk):
            outcome.total.add_chunk(event)
        elif event.source in attempt.awaited_roots:
            attempt.awaited_roots.remove(event.source)
            for report in event.reports:
                if report.previous_base_hash != self._base_hashes[report.previous_epoch]:
                    raise ConflictError(
                        f"satellite {report.satellite} has seen another commit than the log's "
                        f"before epoch {report.previous_epoch}"
                    )
            outcome.total.add_report(event, header.sum_piece_count)
