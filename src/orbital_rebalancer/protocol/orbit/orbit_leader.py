"""One epoch of a leading satellite: plan, replicate, execute, step and append."""

import math
from dataclasses import replace as replace_fields
from functools import cache
from typing import NamedTuple, cast

import numpy as np
from msgspec import Raw
from msgspec.structs import replace

from orbital_rebalancer.base.errors import DivergenceError
from orbital_rebalancer.planning.spending import EPOCH_NEED_PREFIX
from orbital_rebalancer.protocol.effects import (
    AdvanceTime,
    Effects,
    Record,
    RunInBackground,
    SendHint,
)
from orbital_rebalancer.protocol.leading.attempt import (
    DIVERGENCE_REASON,
    build_header,
    build_lease_header,
    publish_plan,
    receive_reports,
)
from orbital_rebalancer.protocol.leading.epoch import EpochOutcome, subtract_shortfalls
from orbital_rebalancer.protocol.leading.leader_config import LeaderConfig
from orbital_rebalancer.protocol.leading.lookahead import build_plan, predict_commit
from orbital_rebalancer.protocol.leading.model_server import ModelServer
from orbital_rebalancer.protocol.leading.stopping import Stop
from orbital_rebalancer.protocol.messages import HASH_PREFIX_BYTES, StepHint, Tag
from orbital_rebalancer.protocol.orbit.bundle_forwarder import BundleForwarder
from orbital_rebalancer.protocol.orbit.bundles import LeaseRenewal, Replica
from orbital_rebalancer.protocol.orbit.calls import (
    AskService,
    AttemptRequest,
    Confirmation,
    DeadlineRequest,
    JournalRequest,
    PlanRequest,
    PlanResult,
    Wake,
)
from orbital_rebalancer.protocol.orbit.entry_codec import compress_entry
from orbital_rebalancer.protocol.orbit.leader_outbox import (
    MIN_TAKEOVER_DELAY_S,
    LeaderOutbox,
    map_neighbors,
)
from orbital_rebalancer.protocol.orbit.leader_state import LeaseReturn, OrbitLeaderState, Verdict
from orbital_rebalancer.protocol.orbit.repair import RunningEpoch, repair_round
from orbital_rebalancer.protocol.orbit.replica import (
    append_entry,
    append_plan,
    apply_renewal,
    extend_replica,
    get_open_plan,
    has_epoch,
    list_open_plans,
)
from orbital_rebalancer.protocol.orbit.standby_links import select_sustainable_standbys
from orbital_rebalancer.protocol.plan_parts import build_parts
from orbital_rebalancer.protocol.satellite.admission import COMPETING_PLAN_TIMEOUT_S
from orbital_rebalancer.protocol.satellite.state_machine import SatelliteMachine
from orbital_rebalancer.protocol.satellite.ticks import build_ticks
from orbital_rebalancer.protocol.state.committed_state import CommittedState
from orbital_rebalancer.records.chain import decode_entry
from orbital_rebalancer.records.codec import encode, encode_packed
from orbital_rebalancer.records.history import Rewound
from orbital_rebalancer.records.log import Commit, LogRecord, Plan, Succession, decode_log_record
from orbital_rebalancer.records.schedule import PlannerInput, Schedule
from orbital_rebalancer.records.store import Account
from orbital_rebalancer.records.tensor_files import convert_update_to_tensors, encode_tensors

MAX_CONCESSION_FACTOR = 16
"""Each time that a leader is outranked doubles its timeout, up to this multiple."""
MAX_INTERRUPTION_COUNT = 3
"""A leader that has failed during this many epochs in a row makes a neighbor its successor."""


class RoleComponents(NamedTuple):
    """The parts of an OrbitRole that exist whether or not it leads."""

    config: LeaderConfig
    member: SatelliteMachine
    forwarder: BundleForwarder
    server: ModelServer


class EncodedPlan(NamedTuple):
    plan: Plan
    payload: bytes


class OrbitLeader:
    """Changes replica, leader_state, server and forwarder in memory. The caller saves them at once.

    A method that returns a bool returns whether this satellite still leads.
    """

    def __init__(
        self,
        components: RoleComponents,
        replica: Replica,
        leader_state: OrbitLeaderState,
        last_sum: bytes,
    ) -> None:
        config, member, forwarder, server = components
        self._config, self._member, self._server = config, member, server
        self._replica, self._leader_state = replica, leader_state
        self._forwarder, self._satellite, self._time_s = forwarder, forwarder.node, forwarder.time_s
        self._outbox = LeaderOutbox(config, forwarder, server, replica, leader_state)
        self.last_sum = last_sum
        """The sum of the round that the standbys lack. They get it with the next plan."""
        self.leadership_transfer: tuple[int, int] | None = None
        """(epoch, successor) once the state is on its way."""

    def handle_renewal(self, renewal: LeaseRenewal) -> Effects[bool]:
        replica, leader_state, outbox = self._replica, self._leader_state, self._outbox
        is_live = apply_renewal(replica, renewal)
        outbox.spending.note_answer()
        if is_live and replica.renewal.expiry_s > replica.renewal.time_s:
            was_contested = bool(leader_state.roles.succession)
            leader_state.roles.release_roles(
                replica.renewal.epoch, {item[0] for item in replica.tail}
            )
            has_won = was_contested and not leader_state.roles.succession
            if (
                has_won
                and leader_state.conceded_epoch is not None
                and not leader_state.lease_return
            ):
                # The other forks are abandoned now, and never send the plans that it waits for.
                account = yield from self._member.read_account(self._time_s)
                leader_state.conceded_epoch, leader_state.due_s = account.epoch, self._time_s
            leader_state.downlink.was_probed |= renewal.needs_reply
            if renewal.needs_reply and leader_state.lease_return:
                yield from outbox.answer_final_probe(leader_state.lease_return)
            elif renewal.needs_reply:
                yield from outbox.send_heartbeat(self._satellite, leader_state.due_s)
            return True
        # A running epoch has a commit unless a fault will interrupt it, which nobody knows yet.
        epoch, end_s = replica.state.epoch, replica.state.time_s
        if replica.has_open_plan:
            plan = get_open_plan(replica)
            epoch, end_s = plan.epoch, plan.schedule.deadline_s
        if is_live and not leader_state.lease_return:
            yield from outbox.confirm_stop(end_s)
        yield from outbox.dismiss_standbys(epoch)
        return False

    def lead_epoch(self, call: Wake, term: int, slot: int) -> Effects[bool]:
        replica, leader_state, time_s = self._replica, self._leader_state, self._time_s
        journaled = list(map(decode_log_record, call.entries))
        plan = journaled[0] if journaled and isinstance(journaled[0], Plan) else None
        # Satellites refuse a plan once another leader has begun a later epoch at the same time.
        is_rewound = plan is not None and (plan.schedule.start_s, plan.epoch + 1) == (
            time_s,
            call.epoch,
        )
        account = yield from self._member.read_account(time_s)
        if account.lease > replica.renewal.lease:
            return False
        if leader_state.verdict == "abandoned":
            yield from self._outbox.dismiss_standbys(replica.state.epoch)
            return False
        has_heard_competing_plan = leader_state.conceded_epoch not in (None, account.epoch)
        if leader_state.verdict or has_heard_competing_plan or time_s > leader_state.takeover_s:
            yield from self._concede_leadership(account)
            return True
        if leader_state.conceded_epoch is not None:
            leader_state.conceded_epoch = None
            yield from self._outbox.dismiss_standbys(replica.state.epoch)
            return True  # saved first, since its own plan changes account.epoch
        is_own = (
            plan is not None
            and leader_state.cause is None
            and plan.previous_hash == replica.head_hash
        )
        if is_own and not is_rewound:
            for record, entry in zip(journaled, call.entries, strict=True):
                if isinstance(record, Plan):
                    append_entry(replica, entry)
            return True  # saved first, since the next plan replaces it in Wake.entries
        free_s = 0.0 if is_rewound else max(account.time_s, account.compute_end_s)
        if replica.has_open_plan:
            free_s = max(free_s, get_open_plan(replica).schedule.deadline_s)
        if time_s < free_s:
            leader_state.due_s = free_s
            yield from self._outbox.renew_heartbeat(free_s)  # The ground may await an answer.
            return True
        interrupted = get_open_plan(replica) if replica.has_open_plan else None
        yield from self._begin_leadership(plan)
        if interrupted is not None and interrupted.schedule.leader == self._satellite:
            return (yield from self._count_interruption(interrupted))
        yield from self._outbox.measure_checkpoint()
        is_rewound &= plan is not None and plan.previous_hash == replica.head_hash
        if leader_state.stop is not None:
            return (yield from self._return_lease(leader_state.stop))
        if (successor := replica.state.successor) is not None:
            is_satellite = successor < len(replica.state.silent)
            if is_satellite and (yield from self._transfer_leadership(successor)):
                return False
        if successor is not None or time_s >= replica.renewal.expiry_s:
            return (yield from self._return_lease(None))
        # Encoding a rewound plan again would change its hash if Plan has gained a field since.
        entries = call.entries
        if plan is None or not is_rewound:
            result = yield from self._plan_epoch(call.epoch)
            if not isinstance(result, EncodedPlan):
                return (yield from self._return_lease(result))
            plan, entries, journaled = result.plan, [result.payload], []
        tag = Tag(term, plan.epoch, 0)
        try:
            leader_state.stop = yield from self._run_plan(plan, entries, tag, slot, journaled)
        except DivergenceError as error:
            leader_state.stop = "diverged", str(error)
        return True

    def _transfer_leadership(self, successor: int) -> Effects[bool]:
        """Return whether the state is on its way."""
        if is_sent := (yield from self._outbox.transfer_leadership(successor)):
            self.leadership_transfer = self._replica.state.epoch, successor
        return is_sent

    def _concede_leadership(self, account: Account) -> Effects[None]:
        """Plan nothing while the plans of another fork arrive.

        The state stays, since that leader may fail, or the ground may commit this fork first.
        After an outage the standbys stay too, since one of them may be about to take over.
        """
        leader_state = self._leader_state
        if leader_state.verdict is not None:
            yield from self._outbox.dismiss_standbys(self._replica.state.epoch)
        if leader_state.conceded_epoch is None:
            leader_state.concession_count += leader_state.verdict is not None
            leader_state.downlink.next_heartbeat = None  # the ground's answer may decide
        factor = min(2**leader_state.concession_count, MAX_CONCESSION_FACTOR)
        timeout_s = factor * (COMPETING_PLAN_TIMEOUT_S + leader_state.epoch_s)
        leader_state.due_s = max(self._time_s, account.time_s) + timeout_s
        leader_state.verdict = None
        leader_state.conceded_epoch = account.epoch
        leader_state.takeover_s = math.inf
        yield from self._outbox.renew_heartbeat(leader_state.due_s)

    def _count_interruption(self, plan: Plan) -> Effects[bool]:
        """End the call, so that the count is saved even if the next epoch is interrupted too."""
        leader_state, silent = self._leader_state, self._replica.state.silent
        leader_state.due_s = self._time_s
        leader_state.interruption_count = leader_state.interruption_count + 1
        neighbors = list(map_neighbors(plan.schedule, silent).values())
        if leader_state.interruption_count < MAX_INTERRUPTION_COUNT or not neighbors:
            yield from self._outbox.renew_heartbeat(self._time_s)
            return True
        return not (yield from self._transfer_leadership(neighbors[0]))

    def _return_lease(self, stop: Stop | None) -> Effects[bool]:
        leader_state, renewal = self._leader_state, self._replica.renewal
        yield from self._outbox.dismiss_standbys(self._replica.state.epoch)
        leader_state.due_s = math.inf
        limits = self._config.scenario.training.horizon_s, self._outbox.spending.budget_wh
        leader_state.lease_return = LeaseReturn(stop, limits, self._time_s >= renewal.expiry_s)
        yield from self._outbox.send_final_report(leader_state.lease_return)
        return True

    def _append_record(self, record: Commit | Succession) -> Effects[None]:
        # See _begin_leadership: an entry of an earlier format must keep its hash.
        payload = (encode_packed if record.format_version >= 8 else encode)(record)
        get_entry = cache(lambda: (decode_entry(payload), compress_entry(payload)))
        yield AskService(JournalRequest(payload), get_entry)
        extend_replica(self._replica, *get_entry())

    def _close_open_plan(self) -> Effects[None]:
        """Charge a plan whose reports no leader has."""
        outcome = EpochOutcome(self._correct_levels(), self._config.energy)
        outcome.plans += list_open_plans(self._replica)
        yield from self._append_record(self._complete_commit(outcome.build_commit(b"", None)))
        self._leader_state.shortfalls_wh, self._leader_state.bundle_energy_wh = {}, 0.0

    def _begin_leadership(self, plan: Plan | None) -> Effects[None]:
        """Bring the chain to the present, if another satellite led or this one was down.

        plan is the journaled one. If an earlier release wrote it, its Succession keeps its hash.
        """
        if was_interrupted := self._replica.has_open_plan:
            yield from self._close_open_plan()
        state, cause, self._leader_state.cause = self._replica.state, self._leader_state.cause, None
        if cause or was_interrupted or state.time_s < self._time_s:
            succession = Succession(
                previous_hash=self._replica.head_hash,
                leader=self._satellite,
                cause=cause or "restart",
                time_s=self._time_s,
                levels_wh=state.predict_idle_levels(self._config.energy, self._time_s),
            )
            if plan is not None and plan.format_version < succession.format_version:
                original = replace(succession, format_version=plan.format_version)
                if decode_entry(encode(original)).digest == plan.previous_hash:
                    succession = original
            yield from self._append_record(succession)
            intended = {"lease": state.lease_holder, "handover": state.successor}
            if intended.get(succession.cause) != self._satellite:
                self._leader_state.follows_outage = True
                self._leader_state.follows_rescue |= cause == "rescue"
                if cause == "handover" and state.successor not in (None, len(state.silent)):
                    self._leader_state.predecessors = (state.successor,)  # it was unreachable
                self._leader_state.roles.begin_succession(self._replica.head_hash)

    def _build_snapshot(self, state: CommittedState) -> PlannerInput:
        return replace(
            state.build_snapshot(),
            leader=self._satellite,
            standbys=tuple(self._leader_state.standbys),
            accuracies=state.accuracies,
            version_rounds=state.version_rounds,
        )

    def _plan_epoch(self, epoch: int) -> Effects[EncodedPlan | Stop]:
        replica, scenario, spending = self._replica, self._config.scenario, self._outbox.spending
        state = replace_fields(replica.state, epoch=epoch - 1)
        snapshot = replace(
            self._build_snapshot(state),
            follows_outage=self._leader_state.follows_outage,
            follows_rescue=self._leader_state.follows_rescue,
        )
        if predecessors := set(self._leader_state.predecessors) - {self._satellite}:
            is_replaced = np.isin(np.arange(len(state.silent)), list(predecessors))
            unconfirmed = tuple(node for node in snapshot.unconfirmed if node not in predecessors)
            snapshot = replace(
                snapshot, silent=snapshot.silent | is_replaced, unconfirmed=unconfirmed
            )
        if spending.has_budget:
            snapshot = replace(
                snapshot, spent_wh=spending.spent_wh + spending.estimate_reserve_wh()
            )
        result: PlanResult = yield AskService(PlanRequest(snapshot))
        if (schedule := result.schedule) is None:
            reason = result.reason
            if reason.startswith(EPOCH_NEED_PREFIX):  # the harness adds what is spent in the end
                reserve_wh = spending.estimate_reserve_wh()
                reason += f", besides a reserve of {reserve_wh:.4g} Wh for reports"
            return "infeasible", reason
        if schedule.deadline_s > scenario.training.horizon_s:
            return "horizon", ""
        planned_standbys = schedule.standbys
        standbys = self._leader_state.roles.select_standbys(planned_standbys, snapshot.silent)
        schedule = replace(schedule, standbys=standbys)
        standbys = yield from select_sustainable_standbys(
            self._config, self._forwarder, replica, self._leader_state.roles, schedule
        )
        schedule = replace(schedule, standbys=standbys)
        plan = replace(
            build_plan(state, schedule, result.wall_s),
            previous_hash=replica.head_hash,
            round=self._server.describe_round(schedule, scenario),
            delivered_epoch=replica.renewal.epoch,
        )
        if result.packed_schedule and standbys == planned_standbys:
            packed_plan = replace(plan, schedule=cast(Schedule, Raw(result.packed_schedule)))
            return EncodedPlan(plan, encode_packed(packed_plan))
        return EncodedPlan(plan, encode_packed(plan))

    def _correct_levels(self) -> CommittedState:
        """Return the state without the shortfalls. Their lag of one epoch allows planning ahead."""
        state, shortfalls_wh = self._replica.state, self._leader_state.shortfalls_wh
        floors_wh = self._config.energy.get_floors(state.time_s)
        levels_wh = subtract_shortfalls(state.levels_wh, shortfalls_wh, floors_wh)
        return replace_fields(state, levels_wh=levels_wh)

    def _complete_commit(self, commit: Commit) -> Commit:
        return replace(
            commit,
            previous_hash=self._replica.head_hash,
            leader=self._satellite,
            bundle_energy_wh=self._leader_state.bundle_energy_wh,
        )

    def _run_plan(
        self, plan: Plan, entries: list[bytes], tag: Tag, slot: int, journaled: list[LogRecord]
    ) -> Effects[Stop | None]:
        """journaled holds what an interrupted execution of plan has appended.

        entries has their payloads, or else that of plan.
        """
        payload = entries[0]
        config = self._config
        replica = self._replica
        leader_state = self._leader_state
        schedule = plan.schedule
        renewal = replica.renewal
        replica.state = state = replace_fields(
            replica.state, accuracies=renewal.accuracies, version_rounds=renewal.version_rounds
        )
        corrected = self._correct_levels()
        predicted = predict_commit(config.energy, corrected, plan)
        yield from self._outbox.report_progress(schedule, predicted.energy_wh)
        append_plan(replica, plan, payload)
        takeovers_s = yield from self._outbox.replicate_plan(plan, self.last_sum)
        leader_state.due_s, self.last_sum = schedule.deadline_s, b""
        leader_state.epoch_s = schedule.deadline_s - schedule.start_s
        leader_state.follows_outage, leader_state.predecessors = False, ()
        leader_state.follows_rescue = False
        # Under a budget, the next snapshot depends on the size of this epoch's commit.
        can_plan_early = schedule.successor is None and not self._outbox.spending.has_budget
        next_snapshot = None
        if can_plan_early and not state.dead_links:
            next_state = state.apply_commit(plan, self._complete_commit(predicted))
            round_count = state.round_count + bool(len(schedule.training))
            next_snapshot = self._build_snapshot(
                replace_fields(next_state, round_count=round_count)
            )
        ticks = build_ticks(tag, schedule, state.ledger.transfers)
        request = AttemptRequest(payload, *ticks, next_snapshot, self._outbox.posted_checkpoint)
        get_parts = cache(
            lambda: build_parts(plan, state, state.ledger.add_plan(plan), state.levels_wh)
        )
        answer: Confirmation = yield AskService(request, get_parts)
        if answer.may_have_started:
            return None
        started_clock_s = config.read_clock_s() - answer.elapsed_wall_s
        if journaled:
            yield Record(Rewound(*tag))
        plan_id, base_hash = replica.head_hash, plan.previous_hash
        ids = plan_id[:HASH_PREFIX_BYTES], base_hash[:HASH_PREFIX_BYTES]
        round_header = self._server.build_round_header(schedule, config.scenario)
        lease = build_lease_header(plan, state, takeovers_s, self._member.earlier_deadline_s)
        header = replace(build_header(*ids, plan, state, slot, round_header), lease=lease)
        parts = get_parts()
        outcome = EpochOutcome(corrected, config.energy, predicted)
        outcome.plans.append(plan)
        yield from publish_plan(self._server, tag, plan, header, parts)
        yield from self._fill_caches(tag, predicted)
        missed_hops = (
            (yield from receive_reports(outcome, round_header)) if len(parts.nodes) else []
        )
        if is_observed := bool(outcome.total.reports) or not missed_hops:
            outcome.add_missed_hops(missed_hops or [])
            withheld_wh = self._outbox.spending.estimate_withheld_wh()
            epoch = RunningEpoch(tag.term, header, outcome, entries[1:])
            yield from repair_round(replica, self._server, epoch, withheld_wh)
        if not (yield AdvanceTime(schedule.deadline_s)):
            yield AskService(DeadlineRequest())
            return None
        shortfalls_wh = {key: report.shortfall_wh for key, report in outcome.total.reports.items()}
        if not is_observed:  # Its own refusal says nothing about the other satellites.
            level_wh = yield from self._member.read_level_wh(schedule.start_s)
            shortfalls_wh = {self._satellite: float(state.levels_wh[self._satellite]) - level_wh}
            # If an earlier execution of plan had sent it, the gauge would be at its deadline.
            account = yield from self._member.read_account(schedule.start_s)
            is_debited = account.time_s > schedule.start_s
            outcome.is_unsent = self._member.refused_tag == tag and not is_debited
        commit = self._complete_commit(outcome.build_commit(b"", None))
        diverged_count, update_sum = outcome.count_diverged(), outcome.total.update_sum
        min_share = config.scenario.training.min_contributor_share
        if outcome.has_min_participation(min_share) and not diverged_count:
            assert update_sum is not None, "min_participation needs at least one contributor"
            result = yield from self._server.take_step(
                schedule.get_recipe(), update_sum, outcome.list_contributions()
            )
            commit = replace(commit, round=result)
            if takeovers_s:
                self.last_sum = encode_tensors(convert_update_to_tensors(update_sum))
        wall_s = config.read_clock_s() - started_clock_s
        if journaled and isinstance(journaled[-1], Commit):
            wall_s = journaled[-1].wall_s  # so that an equal commit is not journaled twice
        yield from self._append_record(replace(commit, wall_s=wall_s))
        self._note_reports(outcome, shortfalls_wh)
        leader_state.verdict = self._compare_competing_plans(outcome, state.sample_count)
        if diverged_count:
            return "diverged", DIVERGENCE_REASON.format(diverged_count)
        if can_plan_early:  # The service then plans while it runs the hops of this epoch.
            snapshot = self._build_snapshot(replica.state)
            if encode(snapshot) != encode(next_snapshot):
                yield AskService(PlanRequest(snapshot, is_early=True))
        return None

    def _fill_caches(self, tag: Tag, predicted: Commit) -> Effects[None]:
        """Use the round for the standbys' steps, and for the arrays of the plan and the commit."""
        for standby, bundle in self._outbox.posted_steps.items():
            content = bundle.parent_hash, bundle.entries, bundle.tensors
            yield SendHint(standby, StepHint(tag, self._satellite, self._time_s, *content))
        replica = self._replica
        yield RunInBackground(
            lambda: (get_open_plan(replica), decode_log_record(encode_packed(predicted)))
        )

    def _compare_competing_plans(self, outcome: EpochOutcome, sample_count: int) -> Verdict | None:
        """Forks that meet starve each other. sample_count never falls, so one of them stays."""
        replica, leader_state, renewal = self._replica, self._leader_state, self._replica.renewal
        reports = outcome.total.reports.values()
        plans = {report.competing_plan for report in reports if report.competing_plan}
        own_ids = {digest[:HASH_PREFIX_BYTES] for digest, _ in replica.tail} if plans else set()
        plans = {plan for plan in plans if plan.plan_id not in own_ids}
        for lease, delivered_epoch in {plan.rank[:2] for plan in plans}:
            is_newer = (lease, delivered_epoch) > (renewal.lease, renewal.epoch)
            if is_newer and (lease > renewal.lease or not has_epoch(replica, delivered_epoch)):
                return "abandoned"
        own_rank = sample_count, self._satellite
        greater = [
            item for item in plans if item.rank[0] == renewal.lease and item.rank[2:] > own_rank
        ]
        if not greater:
            return None
        if leader_state.first_competing_plan[0] != renewal.epoch:
            leader_state.first_competing_plan = renewal.epoch, leader_state.due_s
        # A fork with an older renewal may be abandoned, which this fork's plans will tell it.
        min_deadline_s = (
            leader_state.first_competing_plan[1] + leader_state.epoch_s + COMPETING_PLAN_TIMEOUT_S
        )
        is_outranked = leader_state.roles.succession or any(
            item.rank[1] >= renewal.epoch or item.deadline_s > min_deadline_s for item in greater
        )
        return "outranked" if is_outranked else None

    def _note_reports(self, outcome: EpochOutcome, shortfalls_wh: dict[int, float]) -> None:
        leader_state = self._leader_state
        leader_state.bundle_energy_wh, leader_state.interruption_count = 0.0, 0
        leader_state.roles.reclaim_roles(outcome.get_reported())
        leader_state.shortfalls_wh = {
            satellite: new_wh
            for satellite, shortfall_wh in sorted(shortfalls_wh.items())
            if (new_wh := shortfall_wh - leader_state.shortfalls_wh.get(satellite, 0.0)) > 0
        }
        for standby, (_, state_arrival_s) in leader_state.standbys.items():
            report = outcome.total.reports.get(standby)
            is_overdue = state_arrival_s + MIN_TAKEOVER_DELAY_S < self._time_s
            if report and report.lacks_replica and is_overdue:
                leader_state.standbys[standby] = b"", math.inf
