"""One epoch of a leading satellite: plan, replicate, execute, step and append."""

import math
from dataclasses import replace as replace_fields

import numpy as np
from msgspec.structs import replace

from orbital_rebalancer.base.errors import DivergenceError
from orbital_rebalancer.planning.spending import EPOCH_NEED_PREFIX
from orbital_rebalancer.protocol.admission import RIVAL_TIMEOUT_S
from orbital_rebalancer.protocol.attempt import (
    DIVERGENCE_REASON,
    build_header,
    publish_plan,
    receive_reports,
)
from orbital_rebalancer.protocol.committed_state import CommittedState
from orbital_rebalancer.protocol.effects import AdvanceTime, Effects, Record
from orbital_rebalancer.protocol.epoch import EpochOutcome, subtract_shortfalls
from orbital_rebalancer.protocol.leader_config import LeaderConfig
from orbital_rebalancer.protocol.lookahead import build_plan, predict_commit
from orbital_rebalancer.protocol.messages import HASH_PREFIX_BYTES, Tag
from orbital_rebalancer.protocol.model_server import ModelServer
from orbital_rebalancer.protocol.orbit.bundles import Notice, Replica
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
from orbital_rebalancer.protocol.orbit.courier import Courier
from orbital_rebalancer.protocol.orbit.repair import repair_round
from orbital_rebalancer.protocol.orbit.replica import (
    append_entry,
    apply_notice,
    get_open_plan,
    has_epoch,
    list_open_plans,
)
from orbital_rebalancer.protocol.orbit.tenure import (
    MIN_TAKEOVER_DELAY_S,
    LeaderOutbox,
    LeaseReturn,
    Tenure,
    Verdict,
    map_neighbors,
)
from orbital_rebalancer.protocol.plan_parts import build_parts
from orbital_rebalancer.protocol.satellite import SatelliteMachine
from orbital_rebalancer.protocol.stopping import Stop
from orbital_rebalancer.protocol.ticks import build_ticks
from orbital_rebalancer.records.chain import decode_entry
from orbital_rebalancer.records.codec import encode, encode_packed
from orbital_rebalancer.records.history import Rewound
from orbital_rebalancer.records.log import Commit, LogRecord, Plan, Succession, decode_log_record
from orbital_rebalancer.records.schedule import PlannerInput
from orbital_rebalancer.records.store import Account
from orbital_rebalancer.records.tensor_files import convert_update_to_tensors, encode_tensors

MAX_CONCESSION_FACTOR = 16
"""Each time that a leader is outranked doubles its timeout, up to this multiple."""
MAX_INTERRUPTION_COUNT = 3
"""A leader that has failed during this many epochs in a row hands over to a neighbor."""


class OrbitLeader:
    """Changes replica, tenure, server and courier in memory. The caller then saves them together.

    A method that returns a bool returns whether this satellite keeps its tenure.
    """

    def __init__(
        self,
        config: LeaderConfig,
        member: SatelliteMachine,
        courier: Courier,
        server: ModelServer,
        replica: Replica,
        tenure: Tenure,
        last_sum: bytes,
    ) -> None:
        self._config, self._member, self._server = config, member, server
        self._replica, self._tenure = replica, tenure
        self._satellite, self._time_s = courier.node, courier.time_s
        self._outbox = LeaderOutbox(config, courier, server, replica, tenure)
        self.last_sum = last_sum
        """The sum of the round that the standbys lack. They get it with the next plan."""
        self.handover: tuple[int, int] | None = None
        """(epoch, successor) once the state is on its way."""

    def handle_notice(self, notice: Notice) -> Effects[bool]:
        replica, tenure, outbox = self._replica, self._tenure, self._outbox
        is_live = apply_notice(replica, notice)
        outbox.spending.note_answer()
        if is_live and replica.notice.expiry_s > replica.notice.time_s:
            was_contested = bool(tenure.roles.succession)
            tenure.roles.release_roles(replica.notice.epoch, {item[0] for item in replica.tail})
            has_won = was_contested and not tenure.roles.succession
            if has_won and tenure.conceded_epoch is not None and not tenure.lease_return:
                # Its rivals are abandoned now, and will never send the plans that it waits for.
                account = yield from self._member.read_account(self._time_s)
                tenure.conceded_epoch, tenure.due_s = account.epoch, self._time_s
            if notice.needs_reply and tenure.lease_return:
                yield from outbox.answer_final_probe(tenure.lease_return)
            elif notice.needs_reply:
                yield from outbox.send_heartbeat(self._satellite, tenure.due_s)
            return True
        if is_live and not tenure.lease_return:
            yield from outbox.confirm_stop()
        yield from outbox.dismiss_standbys(replica.state.epoch)
        return False

    def lead_epoch(self, call: Wake, term: int, slot: int) -> Effects[bool]:
        replica, tenure, time_s = self._replica, self._tenure, self._time_s
        journaled = list(map(decode_log_record, call.entries))
        plan = journaled[0] if journaled and isinstance(journaled[0], Plan) else None
        # Satellites refuse a plan once another leader has begun a later epoch at the same time.
        is_rewound = plan is not None and (plan.schedule.start_s, plan.epoch + 1) == (
            time_s,
            call.epoch,
        )
        account = yield from self._member.read_account(time_s)
        if account.lease > replica.notice.lease:
            return False
        if tenure.verdict == "abandoned":
            yield from self._outbox.dismiss_standbys(replica.state.epoch)
            return False
        has_heard_rival = tenure.conceded_epoch not in (None, account.epoch)
        if tenure.verdict or has_heard_rival or time_s > tenure.takeover_s:
            yield from self._concede_leadership(account)
            return True
        if tenure.conceded_epoch is not None:
            tenure.conceded_epoch = None
            yield from self._outbox.dismiss_standbys(replica.state.epoch)
            return True  # saved first, since its own plan changes account.epoch
        is_own = (
            plan is not None and tenure.cause is None and plan.previous_hash == replica.head_hash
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
            tenure.due_s = free_s
            return True
        interrupted = get_open_plan(replica) if replica.has_open_plan else None
        yield from self._begin_tenure(plan)
        if interrupted is not None and interrupted.schedule.leader == self._satellite:
            return (yield from self._count_interruption(interrupted))
        yield from self._outbox.measure_checkpoint()
        is_rewound &= plan is not None and plan.previous_hash == replica.head_hash
        if tenure.stop is not None:
            return (yield from self._return_lease(tenure.stop))
        if (successor := replica.state.successor) is not None:
            is_satellite = successor < len(replica.state.silent)
            if is_satellite and (yield from self._hand_over(successor)):
                return False
        if successor is not None or time_s >= replica.notice.expiry_s:
            return (yield from self._return_lease(None))
        if plan is None or not is_rewound:
            result = yield from self._plan_epoch(call.epoch)
            if not isinstance(result, Plan):
                return (yield from self._return_lease(result))
            plan, journaled = result, []
        # Encoding a rewound plan again would change its hash if Plan has gained a field since.
        entries, tag = (
            call.entries if journaled else [encode_packed(plan)],
            Tag(term, plan.epoch, 0),
        )
        try:
            tenure.stop = yield from self._run_plan(plan, entries, tag, slot, journaled)
        except DivergenceError as error:
            tenure.stop = "diverged", str(error)
        return True

    def _hand_over(self, successor: int) -> Effects[bool]:
        """Return whether the state is on its way."""
        if is_sent := (yield from self._outbox.hand_over(successor)):
            self.handover = self._replica.state.epoch, successor
        return is_sent

    def _concede_leadership(self, account: Account) -> Effects[None]:
        """Plan nothing while the plans of another fork arrive.

        The state stays, since that leader may fail, or the ground may commit this fork first.
        After an outage the standbys stay too, since one of them may be about to take over.
        """
        tenure = self._tenure
        if tenure.verdict is not None:
            yield from self._outbox.dismiss_standbys(self._replica.state.epoch)
        if tenure.conceded_epoch is None:
            tenure.concession_count += tenure.verdict is not None
            tenure.downlink.next_heartbeat = None  # the ground's answer may decide
        factor = min(2**tenure.concession_count, MAX_CONCESSION_FACTOR)
        timeout_s = factor * (RIVAL_TIMEOUT_S + tenure.epoch_s)
        tenure.due_s = max(self._time_s, account.time_s) + timeout_s
        tenure.verdict, tenure.conceded_epoch, tenure.takeover_s = None, account.epoch, math.inf
        yield from self._outbox.renew_heartbeat(tenure.due_s)

    def _count_interruption(self, plan: Plan) -> Effects[bool]:
        """End the call, so that the count is saved even if the next epoch is interrupted too."""
        tenure, silent = self._tenure, self._replica.state.silent
        tenure.due_s, tenure.interruption_count = self._time_s, tenure.interruption_count + 1
        neighbors = list(map_neighbors(plan.schedule, silent).values())
        if tenure.interruption_count < MAX_INTERRUPTION_COUNT or not neighbors:
            yield from self._outbox.renew_heartbeat(self._time_s)
            return True
        return not (yield from self._hand_over(neighbors[0]))

    def _return_lease(self, stop: Stop | None) -> Effects[bool]:
        tenure, notice = self._tenure, self._replica.notice
        yield from self._outbox.dismiss_standbys(self._replica.state.epoch)
        tenure.due_s = math.inf
        limits = self._config.scenario.training.horizon_s, self._outbox.spending.budget_wh
        tenure.lease_return = LeaseReturn(stop, limits, self._time_s >= notice.expiry_s)
        yield from self._outbox.send_final_report(tenure.lease_return)
        return True

    def _append_record(self, record: Commit | Succession) -> Effects[None]:
        # See _begin_tenure: an entry of an earlier format must keep its hash.
        payload = (encode_packed if record.format_version >= 8 else encode)(record)
        yield AskService(JournalRequest(payload))
        append_entry(self._replica, payload)

    def _close_open_plan(self) -> Effects[None]:
        """Charge a plan whose reports no leader has."""
        outcome = EpochOutcome(self._correct_levels(), self._config.energy)
        outcome.plans += list_open_plans(self._replica)
        yield from self._append_record(self._complete_commit(outcome.build_commit(b"", None)))
        self._tenure.shortfalls_wh, self._tenure.bundle_energy_wh = {}, 0.0

    def _begin_tenure(self, plan: Plan | None) -> Effects[None]:
        """Bring the chain to the present, if another satellite led or this one was down.

        plan is the journaled one. If an earlier release wrote it, its Succession keeps its hash.
        """
        base_hash, entry_count = self._replica.head_hash, len(self._replica.tail)
        if was_interrupted := self._replica.has_open_plan:
            yield from self._close_open_plan()
        state, cause, self._tenure.cause = self._replica.state, self._tenure.cause, None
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
                self._tenure.follows_outage = True
                self._tenure.roles.succession = self._replica.head_hash
                self._tenure.downlink.branch = base_hash, self._replica.tail[entry_count][0]

    def _build_snapshot(self, state: CommittedState) -> PlannerInput:
        return replace(
            state.build_snapshot(),
            leader=self._satellite,
            standbys=tuple(self._tenure.standbys),
            accuracies=state.accuracies,
            version_rounds=state.version_rounds,
        )

    def _plan_epoch(self, epoch: int) -> Effects[Plan | Stop]:
        replica, scenario, spending = self._replica, self._config.scenario, self._outbox.spending
        state = replace_fields(replica.state, epoch=epoch - 1)
        snapshot = replace(self._build_snapshot(state), follows_outage=self._tenure.follows_outage)
        if predecessors := set(self._tenure.predecessors) - {self._satellite}:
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
        standbys = self._tenure.roles.select_standbys(schedule.standbys, snapshot.silent)
        schedule = replace(schedule, standbys=standbys)
        return replace(
            build_plan(state, schedule, result.wall_s),
            previous_hash=replica.head_hash,
            round=self._server.describe_round(schedule, scenario),
            delivered_epoch=replica.notice.epoch,
        )

    def _correct_levels(self) -> CommittedState:
        """Return the state without the shortfalls. Their lag of one epoch allows planning ahead."""
        state, shortfalls_wh = self._replica.state, self._tenure.shortfalls_wh
        floors_wh = self._config.energy.get_floors(state.time_s)
        levels_wh = subtract_shortfalls(state.levels_wh, shortfalls_wh, floors_wh)
        return replace_fields(state, levels_wh=levels_wh)

    def _complete_commit(self, commit: Commit) -> Commit:
        return replace(
            commit,
            previous_hash=self._replica.head_hash,
            leader=self._satellite,
            bundle_energy_wh=self._tenure.bundle_energy_wh,
        )

    def _run_plan(
        self, plan: Plan, entries: list[bytes], tag: Tag, slot: int, journaled: list[LogRecord]
    ) -> Effects[Stop | None]:
        """journaled holds what an interrupted execution of plan has appended.

        entries has their payloads, or else that of plan.
        """
        payload = entries[0]
        config, replica, tenure, schedule = self._config, self._replica, self._tenure, plan.schedule
        notice = replica.notice
        replica.state = state = replace_fields(
            replica.state, accuracies=notice.accuracies, version_rounds=notice.version_rounds
        )
        corrected = self._correct_levels()
        predicted = predict_commit(config.energy, corrected, plan)
        yield from self._outbox.report_progress(schedule, predicted.energy_wh)
        append_entry(replica, payload)
        takeovers_s = yield from self._outbox.replicate_plan(plan, self.last_sum)
        tenure.due_s, self.last_sum = schedule.deadline_s, b""
        tenure.epoch_s = schedule.deadline_s - schedule.start_s
        tenure.follows_outage, tenure.predecessors = False, ()
        next_state = replace_fields(
            state.apply_commit(plan, self._complete_commit(predicted)),
            round_count=state.round_count + bool(len(schedule.training)),
        )
        # Under a budget, the next snapshot depends on the size of this epoch's commit.
        is_predictable = schedule.successor is None and not self._outbox.spending.has_budget
        is_predictable &= not state.dead_links
        next_snapshot = self._build_snapshot(next_state) if is_predictable else None
        ticks = build_ticks(tag, schedule, state.ledger.transfers)
        request = AttemptRequest(payload, *ticks, next_snapshot, self._outbox.posted_checkpoint)
        answer: Confirmation = yield AskService(request)
        if answer.may_have_started:
            return None
        started_clock_s = config.read_clock_s() - answer.elapsed_wall_s
        if journaled:
            yield Record(Rewound(*tag))
        plan_id, base_hash = replica.head_hash, plan.previous_hash
        ids = plan_id[:HASH_PREFIX_BYTES], base_hash[:HASH_PREFIX_BYTES]
        round_header = self._server.build_round_header(schedule, config.scenario)
        header = build_header(
            *ids, plan, state, slot, round_header, takeovers_s, self._member.earlier_deadline_s
        )
        ledger = state.ledger.add_plan(plan)
        parts = build_parts(plan, state, ledger, state.levels_wh)
        outcome = EpochOutcome(corrected, config.energy)
        outcome.plans.append(plan)
        yield from publish_plan(self._server, tag, plan, header, parts)
        missed_hops = (
            (yield from receive_reports(outcome, round_header)) if len(parts.nodes) else []
        )
        if is_observed := bool(outcome.total.reports) or not missed_hops:
            outcome.add_missed_hops(missed_hops or [])
            withheld_wh = self._outbox.spending.estimate_withheld_wh()
            yield from repair_round(
                replica, self._server, outcome, tag.term, header, entries[1:], withheld_wh
            )
        if not (yield AdvanceTime(schedule.deadline_s)):
            yield AskService(DeadlineRequest())
            return None
        shortfalls_wh = {key: report.shortfall_wh for key, report in outcome.total.reports.items()}
        if (
            not is_observed
        ):  # this satellite refused its own part, which says nothing about the others
            level_wh = yield from self._member.read_level_wh(schedule.start_s)
            shortfalls_wh = {self._satellite: float(state.levels_wh[self._satellite]) - level_wh}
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
        tenure.verdict = self._judge_rivals(outcome, state.sample_count)
        return ("diverged", DIVERGENCE_REASON.format(diverged_count)) if diverged_count else None

    def _judge_rivals(self, outcome: EpochOutcome, sample_count: int) -> Verdict | None:
        """Forks that meet starve each other. sample_count never falls, so one of them stays."""
        replica, tenure, notice = self._replica, self._tenure, self._replica.notice
        rivals = {report.rival for report in outcome.total.reports.values() if report.rival}
        own_ids = {digest[:HASH_PREFIX_BYTES] for digest, _ in replica.tail} if rivals else set()
        rivals = {rival for rival in rivals if rival.plan_id not in own_ids}
        for lease, delivered_epoch in {rival.rank[:2] for rival in rivals}:
            is_newer = (lease, delivered_epoch) > (notice.lease, notice.epoch)
            if is_newer and (lease > notice.lease or not has_epoch(replica, delivered_epoch)):
                return "abandoned"
        own_rank = sample_count, self._satellite
        greater = [
            item for item in rivals if item.rank[0] == notice.lease and item.rank[2:] > own_rank
        ]
        if not greater:
            return None
        if tenure.first_rival[0] != notice.epoch:
            tenure.first_rival = notice.epoch, tenure.due_s
        # A rival with an older notice may be abandoned, which this fork's plans will tell it.
        min_deadline_s = tenure.first_rival[1] + tenure.epoch_s + RIVAL_TIMEOUT_S
        is_outranked = tenure.roles.succession or any(
            item.rank[1] >= notice.epoch or item.deadline_s > min_deadline_s for item in greater
        )
        return "outranked" if is_outranked else None

    def _note_reports(self, outcome: EpochOutcome, shortfalls_wh: dict[int, float]) -> None:
        tenure = self._tenure
        tenure.bundle_energy_wh, tenure.interruption_count = 0.0, 0
        tenure.shortfalls_wh = {
            satellite: new_wh
            for satellite, shortfall_wh in sorted(shortfalls_wh.items())
            if (new_wh := shortfall_wh - tenure.shortfalls_wh.get(satellite, 0.0)) > 0
        }
        for standby, (_, state_arrival_s) in tenure.standbys.items():
            report = outcome.total.reports.get(standby)
            is_overdue = state_arrival_s + MIN_TAKEOVER_DELAY_S < self._time_s
            if report and report.lacks_replica and is_overdue:
                tenure.standbys[standby] = b"", math.inf
