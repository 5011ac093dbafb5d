"""The coordinator's state machine: it leads the epochs, or runs the time service under a lease."""

import math
from collections.abc import Callable, Iterable
from contextlib import suppress
from dataclasses import replace
from functools import cache, partial

import msgspec
import numpy as np

from orbital_rebalancer.base.errors import DivergenceError, InfeasibleError
from orbital_rebalancer.planning.leadership.lease_planner import build_idle_schedule
from orbital_rebalancer.planning.spending import EPOCH_NEED_PREFIX, EnergyBudgetError
from orbital_rebalancer.protocol.effects import (
    ClusterState,
    Effects,
    InspectCluster,
    JoinBackground,
    Record,
    RunInBackground,
    StartTimeouts,
)
from orbital_rebalancer.protocol.fedbuff.server import FedBuffServer
from orbital_rebalancer.protocol.ground.ground_log import GroundLog
from orbital_rebalancer.protocol.ground.ground_owner import GroundOwner
from orbital_rebalancer.protocol.leading.attempt import (
    DIVERGENCE_REASON,
    ConflictError,
    build_header,
    build_lease_header,
    publish_plan,
    receive_reports,
)
from orbital_rebalancer.protocol.leading.epoch import EpochOutcome
from orbital_rebalancer.protocol.leading.leader_config import LeaderConfig
from orbital_rebalancer.protocol.leading.lookahead import (
    Lookahead,
    SpeculativePlan,
    build_plan,
    prepare_epoch,
)
from orbital_rebalancer.protocol.leading.measured_rates import measure_station_links
from orbital_rebalancer.protocol.leading.stopping import Stop
from orbital_rebalancer.protocol.messages import (
    MAX_AMENDMENT_COUNT,
    PlanParts,
    ReportMessage,
    Tag,
)
from orbital_rebalancer.protocol.orbit.grants import GRANT_NEED_PREFIX
from orbital_rebalancer.protocol.orbit.journal import ServiceJournal
from orbital_rebalancer.protocol.orbit.time_service import TimeService
from orbital_rebalancer.protocol.plan_parts import build_parts, list_hops
from orbital_rebalancer.protocol.satellite.ticks import build_ticks
from orbital_rebalancer.protocol.satellite.tile_stream import (
    TileStream,
    fill_fragments,
    get_tile_range,
    group_dispatches,
    split_span,
)
from orbital_rebalancer.protocol.state.committed_state import CommittedState
from orbital_rebalancer.protocol.state.transfer_ledger import TransferLedger
from orbital_rebalancer.records.arrays import SHIPMENT, HopKind
from orbital_rebalancer.records.history import Elected, Rewound
from orbital_rebalancer.records.log import (
    Commit,
    Finish,
    Plan,
)


def _has_current_codecs(plan: Plan) -> bool:
    """The hops of a round of format version 2 are sized for tensors that no longer exist."""
    return plan.format_version != 2 or plan.round is None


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
        self._inherited_plan_ids: set[bytes] = set()
        self._log = GroundLog(config, term)
        self._stopping, self.server = self._log.stopping, self._log.server
        self.server.list_ground_files = lambda: self.committed.list_ground_files()
        self._ground = GroundOwner(config, self.server)
        self._lookahead: Lookahead | None = None
        self._fedbuff = FedBuffServer(config, self.server)
        self._is_speculative = True
        self._get_restoration_planner = cache(config.build_restoration_planner)

    @property
    def log(self) -> GroundLog:
        """Before run, a snapshot may replace the first entries."""
        return self._log

    @property
    def committed(self) -> CommittedState:
        return self._log.committed

    @property
    def journal(self) -> ServiceJournal:
        return self._log.journal

    def run(self, payloads: Iterable[bytes]) -> Effects[Finish]:
        """Replay the log's payloads, complete its open epoch, and run to the end."""
        self._log.add_payloads(payloads)
        self._inherited_plan_ids = {plan_id for _, plan_id in self._log.open_plans}
        yield Record(Elected(self._term, self._log.entry_count))
        if self._log.entry_count == 0:
            files = yield from self.server.store_initial_state()
            yield from self._log.append_record(
                msgspec.structs.replace(self._config.genesis, files=files)
            )
        elif self._log.finish is None:
            yield from self.recover_files()
            if finish := self._log.suspended_finish:
                yield from self._append_finish((finish.status, finish.reason))
        service = TimeService(self._config, self._term, self._log)
        while self._log.finish is None:
            try:
                if stop := self._find_divergence() or (yield from self._serve_leases(service)):
                    yield from self._append_finish(stop)
                else:
                    yield from self._run_epoch()
            except DivergenceError as error:
                yield from self._append_finish(("diverged", str(error)))
            except EnergyBudgetError as error:
                yield from self._append_finish(self._build_budget_stop(error.need))
            except InfeasibleError as error:
                yield from self._append_finish(self._stopping.build_stop("infeasible", str(error)))
        return self._log.finish

    def recover_files(self) -> Effects[None]:
        """After the replayed entries. Raise InputError for a lost file that the job needs."""
        yield from self._ground.recover_tiles(self.committed)
        yield from self.server.recover_state()

    def _find_divergence(self) -> Stop | None:
        head = self._log.head
        if isinstance(head, Commit) and head.diverged_count is not msgspec.UNSET:
            return "diverged", DIVERGENCE_REASON.format(head.diverged_count)
        return None

    def _serve_leases(self, service: TimeService) -> Effects[Stop | None]:
        """Grant the lease that the last plan asks for, and wait until the ground leads again."""
        log, read_clock_s = self._log, self._config.read_clock_s
        can_grant = not (service.manager.is_leased or log.deferred_outage_s)
        successor = log.committed.successor if can_grant else None
        if log.open_plans or (successor is None and not log.committed.lease):
            return None
        if successor is not None and not self._stopping.find_stop(read_clock_s):
            yield from service.run_events()
            yield from service.manager.grant_lease(successor)
        self._lookahead = None
        yield JoinBackground()
        yield from service.run_events()
        if service.manager.is_leased:
            return self._stopping.find_deadline_stop(math.inf)
        log.committed = replace(log.committed, epoch=log.journal.epoch)
        stop = service.manager.find_stop()
        if stop is None or self._stopping.has_result or self._stopping.awaits_only_tiles:
            return None
        if stop[1].startswith((EPOCH_NEED_PREFIX, GRANT_NEED_PREFIX)):
            return self._build_budget_stop(stop[1])
        return self._stopping.find_deadline_stop(math.inf) if stop[0] == "horizon" else stop

    def _build_budget_stop(self, need: str) -> Stop:
        """The reason states the meter's reading, of which a planner has only an estimate."""
        reason = need if self._log.meter is None else self._log.meter.describe_exhaustion(need)
        return self._stopping.plateau or self._stopping.build_stop("infeasible", reason)

    def _append_finish(self, stop: Stop) -> Effects[None]:
        status, reason = stop
        yield from self._ground.repair_files(self.committed)
        yield from self.server.complete_storage()
        finish = Finish(previous_hash=self._log.head_hash, status=status, reason=reason)
        yield from self._log.append_record(finish)

    def _prepare_epoch(self) -> SpeculativePlan:
        config, committed = self._config, self.committed
        lookahead, self._lookahead = self._lookahead, None
        if self._stopping.awaits_only_tiles:
            target_s = committed.version_s if self._stopping.is_restoring else None
            planner = self._get_restoration_planner(target_s)
            build_snapshot = self._stopping.build_restoration_snapshot
            return prepare_epoch(planner, committed, config.read_clock_s, build_snapshot)
        if lookahead is not None:
            # Mispredictions come in series, and each speculative plan would delay the correct one.
            self._is_speculative = not lookahead.has_mispredicted
            if prepared := lookahead.find_prepared(committed):
                return prepared
        elif (prepared := self._get_first_epoch()) and prepared.follows_state(committed):
            return prepared
        return prepare_epoch(config.planner, committed, config.read_clock_s)

    def _build_empty_plan(self) -> Plan:
        """Its commit logs the ground's losses, or charges the outage that a horizon has cut."""
        schedule = msgspec.structs.replace(
            build_idle_schedule(self.committed.build_snapshot(), 0.0),
            successor=self.committed.successor,
            is_restoration=self._stopping.is_restoring,
        )
        return build_plan(self.committed, schedule, 0.0)

    def _run_epoch(self) -> Effects[None]:
        config, committed, parts = self._config, self.committed, None
        has_time = committed.time_s < config.scenario.training.horizon_s
        if not self._log.open_plans and self._ground.has_unlogged_changes and has_time:
            plan = msgspec.structs.replace(
                self._build_empty_plan(), previous_hash=self._log.head_hash
            )
            yield from self._log.append_record(plan)
        elif not self._log.open_plans:
            if self._stopping.awaits_only_tiles:
                cluster: ClusterState = yield InspectCluster()
                self._stopping.note_absent_satellites(cluster.find_absent_satellites())
            if stop := self._stopping.find_stop(config.read_clock_s):
                yield from self._append_finish(stop)
                return
            yield JoinBackground()
            if self._log.deferred_outage_s:
                plan = self._build_empty_plan()
            else:
                prepared = self._prepare_epoch()
                plan, parts = prepared.plan, prepared.parts
            if stop := self._stopping.find_deadline_stop(plan.schedule.deadline_s):
                yield from self._append_finish(stop)
                return
            if self._stopping.plateau:
                schedule = msgspec.structs.replace(plan.schedule, follows_plateau=True)
                plan = msgspec.structs.replace(plan, schedule=schedule)
            spec = self._fedbuff.describe_round(plan.schedule, committed)
            plan = msgspec.structs.replace(plan, previous_hash=self._log.head_hash, round=spec)
            yield from self._log.append_record(plan)
        outcome, settings = EpochOutcome(committed, config.energy), config.scenario.training
        has_min_participation = False
        while len(outcome.plans) < len(self._log.open_plans):
            yield from self._execute_plan(outcome, None if outcome.plans else parts)
            has_min_participation = outcome.has_min_participation(settings.min_contributor_share)
            if not has_min_participation and len(outcome.plans) == len(self._log.open_plans):
                yield from self._amend_if_useful(outcome)
        plan, diverged_count = outcome.plans[0], outcome.count_diverged()
        commit = outcome.build_commit(self._log.head_hash, None)
        commit = self._ground.add_inventory_changes(commit)
        commit, terms = self._ground.add_handoffs(commit, outcome.ledger), None
        if has_min_participation and not diverged_count:
            assert outcome.total.update_sum is not None, "min_participation needs a contributor"
            terms = outcome.total.update_sum, outcome.list_contributions()
        elif plan.schedule.ground_round and commit.missed_hops[0] is not None:  # else it was down
            terms = yield from self._ground.train_round(plan, committed)
            diverged_count = int(terms is None)
        model, has_model = None, terms is not None
        if self._lookahead is not None:
            correct_prediction = self._lookahead.correct_prediction
            yield RunInBackground(
                partial(correct_prediction, commit, has_model, config.read_clock_s)
            )
        commit = yield from self._ground.store_tiles(commit, outcome.ledger)
        if terms is not None:
            model = yield from self.server.apply_round(plan.schedule.get_recipe(), *terms)
        commit = msgspec.structs.replace(commit, diverged_count=diverged_count or msgspec.UNSET)
        if plan.schedule.exchange:
            commit = yield from self._fedbuff.complete_commit(plan, commit, committed)
            model = commit.model
        wall_s = self._log.measure_epoch_wall_s()
        commit = msgspec.structs.replace(commit, model=model, wall_s=wall_s)
        yield from self._log.append_record(commit)

    def _amend_if_useful(self, outcome: EpochOutcome) -> Effects[None]:
        """Log an amendment if updates that a failed relay or leader lost can complete the round."""
        min_participation = self._config.scenario.training.min_contributor_share
        horizon_s = self._config.scenario.training.horizon_s
        is_too_late = outcome.deadline_s + outcome.outage_s >= horizon_s
        if len(outcome.plans) > MAX_AMENDMENT_COUNT or is_too_late:
            return
        if not (_has_current_codecs(outcome.plans[0]) and len(outcome.plans[0].schedule.training)):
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
                previous_hash=self._log.head_hash,
                epoch=snapshot.epoch,
                attempt=len(outcome.plans),
                schedule=schedule,
                shipments=np.empty(0, SHIPMENT),
                targets=targets & is_reached,
                planning_wall_s=0.0,
            )
            with suppress(EnergyBudgetError):  # as at the horizon, the epoch commits without it
                yield from self._log.append_record(amendment)

    def _execute_plan(self, outcome: EpochOutcome, parts: PlanParts | None) -> Effects[None]:
        config, committed = self._config, self.committed
        plan, plan_id = self._log.open_plans[len(outcome.plans)]
        schedule, tag = plan.schedule, Tag(self._term, plan.epoch, plan.attempt)
        if parts is None:
            # A rewound epoch may already have some reports that the logged one lacked.
            pending = msgspec.structs.replace(plan, targets=plan.targets & ~outcome.get_collected())
            levels_wh = outcome.compute_charge(schedule.start_s).levels_wh
            ledger = committed.ledger.add_plan(self._log.open_plans[0][0])
            parts = build_parts(pending, committed, ledger, levels_wh)
        outcome.plans.append(plan)
        conditions = yield from self._log.begin_attempt(tag, plan)
        outage_s = conditions.outage_s + self._log.deferred_outage_s
        outcome.set_total_outage(outage_s, config.scenario.training.horizon_s)
        if plan_id in self._inherited_plan_ids:
            is_outdated = self._ground.has_unlogged_changes or not _has_current_codecs(
                outcome.plans[0]
            )
            if conditions.may_have_started or is_outdated:
                return  # the plan is charged, and an amendment collects what was computed
            yield Record(Rewound(*tag))
        round_header = self.server.build_round_header(outcome.plans[0].schedule, config.scenario)
        base_hash = self._log.base_hashes.get(plan.epoch, None)
        assert base_hash is not None, "the ground leads this epoch"
        is_rewound = plan_id in self._inherited_plan_ids
        earlier_s = self.journal.deadline_s if is_rewound else self.journal.earlier_deadline_s
        header = build_header(plan_id, base_hash, plan, committed, config.slot, round_header)
        lease = build_lease_header(plan, committed, {}, earlier_s)
        header = msgspec.structs.replace(header, lease=lease)
        if schedule.exchange and schedule.recipe:
            yield from self._fedbuff.publish_plan(tag, plan, header, parts, committed)
        else:
            yield from publish_plan(self.server, tag, plan, header, parts)
        yield from self._send_restorations(tag, plan, outcome.ledger)
        reserved_hops, ticks = build_ticks(tag, schedule, committed.ledger.transfers, config.slot)
        streams = self._ground.start_epoch(tag, schedule, outcome.ledger)
        ticks += self._fedbuff.list_ticks(tag, schedule, committed, ticks)
        yield StartTimeouts(np.concatenate((schedule.hops, reserved_hops)), ticks, False, streams)
        if (
            plan.attempt == 0
            and not (self._stopping.awaits_only_tiles or committed.lease)
            and schedule.successor is None
            and not config.scenario.training.is_asynchronous
        ):
            self._lookahead = Lookahead(
                config.planner, config.energy, committed, plan, self._is_speculative
            )
            yield RunInBackground(partial(self._lookahead.prepare_next_epoch, config.read_clock_s))
        missed_hops = yield from receive_reports(
            outcome, round_header, self._verify_base_hashes, self._ground.receive_chunk
        )
        if missed_hops is not None:
            cluster: ClusterState = yield InspectCluster()
            ended_hops = schedule.hops[schedule.hops["end_s"] <= schedule.deadline_s]
            factors, slow_links = measure_station_links(
                ended_hops, len(plan.targets), cluster.measure_link, config.read_contact
            )
            outcome.station_factors |= factors
            outcome.add_missed_hops(missed_hops + slow_links)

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

    def _verify_base_hashes(self, message: ReportMessage) -> None:
        self._fedbuff.add_report(message)
        for report in message.reports:
            if self._log.base_hashes.get(report.previous_epoch, None) not in (
                None,
                report.previous_base_hash,
            ):
                raise ConflictError(
                    f"satellite {report.satellite} has seen another commit than the log's "
                    f"before epoch {report.previous_epoch}"
                )
