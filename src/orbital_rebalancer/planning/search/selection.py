"""Chooses among the search's proposals by their roll-outs.

The first decision takes the earliest forecast that fits in the energy budget and executes any move
table. It has no other margin: a known bias belongs in the roll-out, where `plan` shows it.
Every decision is first made without the budget, which matters only if it does not cover that one.
"""

import math
from dataclasses import dataclass
from functools import cached_property, lru_cache

import numpy as np
from msgspec import UNSET
from msgspec.structs import replace

from orbital_rebalancer.planning.epoch_scheduler import EpochScheduler
from orbital_rebalancer.planning.forecast.rollout import MAX_STEP_COUNT, Rollout
from orbital_rebalancer.planning.forecast.snapshots import delay_snapshot, estimate_arrival
from orbital_rebalancer.planning.horizon import compute_executed_share
from orbital_rebalancer.planning.leadership.lease_energy import LeaseEnergy, predict_lease_energy
from orbital_rebalancer.planning.planner_state import PlannerState
from orbital_rebalancer.planning.search.action_search import compute_overspending_cost
from orbital_rebalancer.planning.search.actions import Decision
from orbital_rebalancer.planning.search.cost_model import count_final_bits
from orbital_rebalancer.planning.search.pace import Pace
from orbital_rebalancer.planning.search.proposals import Proposal, Proposer
from orbital_rebalancer.planning.tuning import TUNING
from orbital_rebalancer.prediction.progress import MIN_CURVE_PROGRESS
from orbital_rebalancer.records.move_reason import MoveReason
from orbital_rebalancer.records.schedule import PlannerInput

MILESTONE_COUNT = 8
USUAL_ESTIMATE_RATIO = 1.25
"""The cost model's usual error. No move is rolled out that is further behind on ideal data."""
MISS_RATIO = 2.0
"""It outweighs the margin of a change, so that a candidate that reaches the target always wins."""
MAX_MOVE_WORK = 30_000
"""No further move is rolled out after this many steps of moves, times the satellites."""


@dataclass(eq=False)
class Candidate:
    """A proposal with its roll-out, which advances only as far as a comparison needs."""

    proposal: Proposal
    rollout: Rollout
    start_s: float
    """When the decision is due. The roll-out starts later if the lease must first return."""
    margin: float
    """The log of the factor that it must gain, if it is a change in mid-run or skips a table."""
    pace: Pace
    """The measured delays that apply to it."""
    is_priced: bool = False
    """Whether its roll-out has finished before the best candidate's arrival."""

    @property
    def is_in_orbit(self) -> bool:
        return self.proposal.decision.action.is_in_orbit

    @cached_property
    def arrival_s(self) -> float:
        """When the ground has the finished model."""
        self.rollout.advance()
        return self.rollout.predict_arrival()

    @cached_property
    def training_wh(self) -> float:
        """The energy of the rounds."""
        (rollout := self.rollout).advance()
        spent_wh = rollout.snapshots[-1].spent_wh - rollout.snapshots[0].spent_wh
        return spent_wh - rollout.sum_transfer_energy() + rollout.predict_rest().training_wh

    @cached_property
    def lease_energy(self) -> LeaseEnergy:
        """It is predicted only under training.energy_budget_wh."""
        has_budget = self.rollout.planner.scenario.training.energy_budget_wh
        return self._predict_lease_energy() if has_budget else LeaseEnergy()

    def _predict_lease_energy(self) -> LeaseEnergy:
        horizon_s = self.rollout.planner.scenario.training.horizon_s
        end_s = self.arrival_s if self.arrival_s <= horizon_s else self.rollout.end_s
        return predict_lease_energy(self.rollout, end_s)

    @cached_property
    def executed_share(self) -> float:
        """The multiple of training_wh that the job spends until it ends."""
        (rollout := self.rollout).advance()
        training, start_s = rollout.planner.scenario.training, rollout.snapshots[0].time_s
        if (end_s := rollout.predict_training_end()) == math.inf:
            return 1.0  # training_wh covers only the roll-out's steps.
        return compute_executed_share(training, start_s, end_s - start_s)

    def _compute_min_budget(self, share: float) -> float:
        """Return the training.energy_budget_wh that share of the rounds need, with the margin."""
        energy_wh = TUNING.budget_margin * share * self.training_wh
        return self.lease_energy.compute_min_budget(energy_wh + self.rollout.sum_transfer_energy())

    def check_budget(self, budget_wh: float) -> bool:
        """Return whether budget_wh covers this candidate of a planner without a budget."""
        self.lease_energy = self._predict_lease_energy()  # The reviews will reserve it too.
        spent_wh = self.rollout.snapshots[0].spent_wh
        return spent_wh + self._compute_min_budget(self.executed_share) <= budget_wh

    @cached_property
    def overspending_cost(self) -> float:
        """Positive if training.energy_budget_wh does not cover the job with its margin."""
        rollout, training = self.rollout, self.rollout.planner.scenario.training
        if not training.energy_budget_wh:
            return 0.0
        # A candidate that misses its target must not gain from spending little by the horizon.
        share = self.executed_share if training.has_fixed_duration else 1.0
        energies_wh = self._compute_min_budget(share), rollout.sum_transfer_energy()
        remaining_wh = training.energy_budget_wh - rollout.snapshots[0].spent_wh
        return compute_overspending_cost(training, *energies_wh, remaining_wh)

    def predict_progress(self) -> float:
        """Return the progress that a job with a fixed duration delivers. It may exceed 1."""
        is_late = self.arrival_s > self.rollout.planner.scenario.training.horizon_s
        share = self.rollout.predict_delivered_share() if is_late else self.executed_share
        return share * math.exp(-self.overspending_cost)

    @cached_property
    def cost(self) -> float:
        """The log of the remaining time, plus terms that are never negative.

        Candidates that miss the horizon rank last, by the progress that they deliver until then.
        """
        remaining_s = max(self.arrival_s - self.start_s, 1e-9)
        if self.arrival_s > (horizon_s := self.rollout.planner.scenario.training.horizon_s):
            if (share := self.rollout.predict_delivered_share()) < MIN_CURVE_PROGRESS:
                # So far from the target, the classes say more than the predicted rounds.
                share *= 1e-30 ** self.rollout.measure_absent_share()
            remaining_s = MISS_RATIO * max(horizon_s - self.start_s, 1e-9) / max(share, 1e-100)
        training_s = min(self.rollout.predict_training_end() - self.start_s, remaining_s)
        remaining_s += self.pace.predict_delay(self.is_in_orbit, training_s)
        return math.log(remaining_s) + self.margin + self.overspending_cost


class Selection:
    """The candidates of one decision, and the best of them. A sole one is not rolled out."""

    def __init__(
        self,
        planner: EpochScheduler,
        snapshot: PlannerInput,
        state: PlannerState,
        is_leader_failing: bool = False,
        max_step_count: int = MAX_STEP_COUNT,
    ) -> None:
        """With is_leader_failing, further candidates exclude snapshot.leader."""
        self._planner, self._snapshot, self._state = planner, snapshot, state
        self._max_step_count = max_step_count
        self.candidates: list[Candidate] = []
        proposer = self._build_proposer(snapshot, state, state.path.rules.excluded)
        self.required = self._add_candidates(proposer.list_required(), snapshot)
        self._add_candidates(proposer.list_moves(), snapshot)
        if is_leader_failing and snapshot.leader not in (None, *state.path.rules.excluded):
            assert snapshot.leader is not None
            excluded = *state.path.rules.excluded, snapshot.leader
            other = self._build_proposer(snapshot, state, excluded)
            self._add_candidates(other.list_required() + other.list_moves(), snapshot)
        may_return = snapshot.leader is not None and planner.scenario.training.aggregator == "auto"
        self.best, self.ends_lease = self.required[0], False
        if len(self.candidates) == 1 and not (may_return or self._may_gain_from_data(self.best)):
            return
        self._price_candidates()
        if (best := self._find_best()) and best.proposal.has_move and best.overspending_cost:
            self._add_candidates([_restrict_move(best)], snapshot)
            self._price_candidates()
        for is_in_orbit in True, False:
            required = (item for item in self.required if item.is_in_orbit == is_in_orbit)
            if self._has_work_left() and any(map(self._may_gain_from_data, required)):
                self._add_candidates(proposer.list_baselines(is_in_orbit), snapshot)
                self._price_candidates()
        if (best := self._find_best()) and best.overspending_cost:
            cheaper = proposer.list_cheaper(best.proposal, best.overspending_cost)
            self._add_candidates(cheaper, snapshot)
            self._price_candidates()
        self.best = self._find_best() or min(self.required, key=_get_estimate)
        self.ends_lease = may_return and self._is_ground_sooner()

    def build_decision(self) -> Decision:
        """Return the best candidate's decision, with the forecast that it should keep pace with."""
        best, rollout = self.best, self.best.rollout
        decision = replace(rollout.decision, ends_lease=self.ends_lease, reserved_wh=0.0)
        if not best.is_priced or best.arrival_s == math.inf:
            return decision
        outcome = decision.outcome._replace(
            time_s=best.arrival_s - best.start_s,
            training_wh=best.training_wh + best.lease_energy.required_wh,
            transfer_wh=rollout.sum_transfer_energy(),
        )
        shares = np.arange(1, MILESTONE_COUNT + 1) / MILESTONE_COUNT
        ratio = outcome.time_s / decision.outcome.time_s
        return replace(
            decision,
            outcome=outcome,
            unmoved_s=decision.unmoved_s * ratio if ratio else math.inf,
            reason=decision.reason and self.explain_move(),
            expiry_s=math.inf if rollout.progresses[-1] >= 1 else rollout.end_s,
            milestones_s=tuple(map(rollout.predict_training_end, shares.tolist())),
        )

    def explain_move(self) -> MoveReason | None:
        """Return why the best candidate moves tiles, with the gain that the roll-outs predict."""
        best, (decision, path, has_move) = self.best, self.best.proposal
        if not (has_move and best.is_priced):
            return decision.reason
        unmoved_s, index = min(
            (item.arrival_s if item.is_priced else item.rollout.predict_training_end(), index)
            for index, item in enumerate(self.required)
        )
        end_s, rollout = min(best.arrival_s, 1e9), best.rollout
        unmoved_s, strategy = min(max(unmoved_s, end_s), 1e9), self._planner.strategy
        unmoved_action = self.required[index].proposal.decision.action
        reason = decision.reason or MoveReason(
            time_s=best.start_s,
            floor_count=round(
                path.carried_tile_count or np.median(rollout.snapshots[-1].held_counts)
            ),
            receiver_count=len(set(path.leaders))
            if path.carried_tile_count
            else len(self._snapshot.silent),
            tile_count=max(rollout.count_moved_tiles(), 1),
            unmoved_algorithm="",
            unmoved_remaining_s=0.0,
            algorithm=strategy.get_option(decision.action).recipe.algorithm,
            gain_s=0.0,
            cost_s=0.0,
            energy_wh=rollout.sum_transfer_energy(),
            delivery_s=end_s - best.start_s,
        )
        return replace(
            reason,
            unmoved_algorithm=strategy.get_option(unmoved_action).recipe.algorithm,
            unmoved_remaining_s=unmoved_s - best.start_s,
            gain_s=unmoved_s - end_s,
        )

    def _build_proposer(
        self, snapshot: PlannerInput, state: PlannerState, excluded: tuple[int, ...] = ()
    ) -> Proposer:
        return Proposer(self._planner.get_strategy(snapshot), snapshot, state, excluded)

    def _add_candidates(self, proposals: list[Proposal], snapshot: PlannerInput) -> list[Candidate]:
        last, candidates = self._state, []
        has_budget = bool(self._planner.scenario.training.energy_budget_wh)
        has_table_path = any(item.decision.path_rules.follows_table for item in proposals)
        for proposal in proposals:
            decision = replace(
                proposal.decision,
                search_s=snapshot.time_s,
                progress=last.progress.progress,
                suspect_count=int(snapshot.silent.sum()),
                is_budget_binding=has_budget or UNSET,
            )
            state = replace(last, path=proposal.path, decision=decision, pending_decision=None)
            excluded_count = len(decision.path_rules.excluded)
            has_other_leader = excluded_count > len(last.path.rules.excluded)
            is_change = decision.action.is_in_orbit != last.decision.action.is_in_orbit
            is_change |= last.path.rules.has_carried_tiles > decision.path_rules.has_carried_tiles
            is_change = has_other_leader or (is_change and last.decision.search_s is not None)
            skips_table = has_table_path and not decision.path_rules.follows_table
            margin = TUNING.min_change_gain * (is_change or skips_table)
            rollout = Rollout(self._planner, snapshot, state, self._max_step_count)
            pace = last.pace.blame_leader(excluded_count) if has_other_leader else last.pace
            candidates.append(Candidate(proposal, rollout, self._snapshot.time_s, margin, pace))
        self.candidates += candidates
        return candidates

    def _is_ground_sooner(self) -> bool:
        """Return whether the lease should end, including the wait for its final report."""
        snapshot, world, planner = self._snapshot, self._planner.world, self._planner
        limit_s = math.exp(min(self.best.cost - TUNING.min_change_gain, 30))
        cost = planner.strategy.get_current_option(self._state).demand.cost
        bits, span_s = (
            count_final_bits(planner.scenario, cost),
            min(limit_s, planner.strategy.max_span_s),
        )
        arrival_s = estimate_arrival(world, snapshot, world.satellite_count, bits, span_s)
        if arrival_s >= min(snapshot.time_s + limit_s, world.energy.end_s):
            return False
        later = delay_snapshot(replace(snapshot, leader=None), world, arrival_s - snapshot.time_s)
        ended = replace(self._state, decision=replace(self._state.decision, ends_lease=True))
        proposer = self._build_proposer(later, ended)
        self._add_candidates(proposer.list_required() + proposer.list_moves(), later)
        self._price_candidates()
        best = self._find_best() or self.best
        return not (best.is_in_orbit or best.overspending_cost > self.best.overspending_cost)

    def _may_gain_from_data(self, required: Candidate) -> bool:
        """Return whether ideal data could make the aggregator of required beat the best so far."""
        if self._planner.scenario.planner.policy != "planned":
            return False
        decision, best = required.proposal.decision, self._find_best()
        ideal_s, ratio = decision.ideal_s, math.exp(TUNING.min_move_gain)
        if best is None:
            return ratio * ideal_s < decision.outcome.time_s
        if any(_is_far_behind(item, required, best) for item in self.candidates):
            return False
        competitor = best if best.is_in_orbit == required.is_in_orbit else required
        if competitor.is_priced and competitor.arrival_s < math.inf:
            rollout, action = competitor.rollout, competitor.proposal.decision.action
            share = rollout.measure_data_loss()
            if action.option_index != decision.ideal_action.option_index:
                share = max(share, 1 - ideal_s / competitor.proposal.decision.outcome.time_s)
            gain_s = share * (rollout.predict_training_end() - competitor.start_s)
            ideal_s = max(competitor.arrival_s - competitor.start_s - gain_s, ideal_s)
        return ratio * ideal_s < best.arrival_s - best.start_s

    def _price_candidates(self) -> None:
        """Roll each candidate out until it has finished, or the best one has."""
        horizon_s = self._planner.scenario.training.horizon_s
        for candidate in sorted(self.candidates, key=_get_priority):
            best, rollout = self._find_best(), candidate.rollout
            limit_s = math.exp(min(best.cost - candidate.margin, 700)) if best else math.inf
            if candidate.is_priced or not (rollout.steps or self._may_win(candidate, limit_s)):
                continue
            end_s = candidate.start_s + limit_s
            rollout.advance(end_s)
            candidate.is_priced = rollout.is_complete and (
                rollout.predict_training_end() <= end_s or end_s > horizon_s
            )

    def _may_win(self, candidate: Candidate, limit_s: float) -> bool:
        """A candidate without a move is always rolled out, since its estimate can be far off."""
        ideal_s = candidate.proposal.decision.ideal_s
        return not candidate.proposal.has_move or (
            self._has_work_left() and ideal_s <= USUAL_ESTIMATE_RATIO * limit_s
        )

    def _has_work_left(self) -> bool:
        """Return whether a further move may be rolled out. The first always is."""
        work = sum(item.rollout.work for item in self.candidates if item.proposal.has_move)
        return work < min(
            MAX_MOVE_WORK / self._planner.world.satellite_count, 2 * self._max_step_count
        )

    def _find_best(self) -> Candidate | None:
        """Return the priced candidate with the least cost.

        Of two that meet the same pass, the one wins that moves less or keeps the aggregator.
        """

        def get_rank(item: Candidate) -> tuple[float, float, bool]:
            is_change = item.is_in_orbit == (self._snapshot.leader is None)
            return item.cost, item.rollout.sum_transfer_energy(), is_change

        return min((item for item in self.candidates if item.is_priced), key=get_rank, default=None)


def select_decision(
    planner: EpochScheduler,
    snapshot: PlannerInput,
    state: PlannerState,
    is_leader_failing: bool = False,
    max_step_count: int = MAX_STEP_COUNT,
) -> Selection:
    """Return the selection without training.energy_budget_wh, unless its best exceeds that."""
    arguments = snapshot, state, is_leader_failing, max_step_count
    if budget_wh := planner.scenario.training.energy_budget_wh:
        selection = Selection(planner.get_planner_without_budget(), *arguments)
        if selection.best.check_budget(budget_wh):
            return selection
    return Selection(planner, *arguments)


@lru_cache(maxsize=1)
def _select_first(planner: EpochScheduler, max_step_count: int) -> Selection:
    snapshot = planner.build_initial_snapshot()
    return select_decision(planner, snapshot, planner.start_epoch(snapshot), False, max_step_count)


def select_first_decision(
    planner: EpochScheduler, max_step_count: int = MAX_STEP_COUNT
) -> Selection:
    """Return the selection that a run and its forecast share. It may raise InfeasibleError."""
    return _select_first(planner, max_step_count)


def _is_far_behind(floors: Candidate, required: Candidate, best: Candidate) -> bool:
    """Return whether the best floors for the leader of required have lost by far."""
    if not (floors.rollout.steps and floors.proposal.has_move and best.arrival_s < math.inf):
        return False
    limit_s = best.start_s + USUAL_ESTIMATE_RATIO * (best.arrival_s - best.start_s)
    is_sibling = floors.proposal.path == required.proposal.path
    return is_sibling and floors.rollout.predict_training_end() > limit_s


def _restrict_move(candidate: Candidate) -> Proposal:
    """Return the proposal whose move leaves the budget that the rest of candidate has needed."""
    decision, training_wh = candidate.proposal.decision, candidate.training_wh
    outcome = decision.outcome._replace(training_wh=training_wh, transfer_wh=0.0)
    if candidate.rollout.planner.scenario.training.has_fixed_duration:  # Their ratio counts.
        outcome = outcome._replace(time_s=candidate.arrival_s - candidate.start_s)
    reserved_wh = candidate.lease_energy.compute_min_budget(training_wh) - training_wh
    decision = replace(decision, outcome=outcome, reserved_wh=reserved_wh)
    return candidate.proposal._replace(decision=decision)


def _get_estimate(candidate: Candidate) -> float:
    return candidate.proposal.decision.outcome.time_s


def _get_priority(candidate: Candidate) -> tuple[bool, float]:
    """Carried tiles come first, because the cost model cannot estimate them."""
    return not candidate.proposal.path.rules.has_carried_tiles, _get_estimate(candidate)
