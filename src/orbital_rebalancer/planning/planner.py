"""Turns the committed state into the next epoch's schedule."""

import math
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import cache, partial
from itertools import product

import numpy as np
from msgspec import UNSET
from msgspec.structs import replace

from orbital_rebalancer.base.arrays import BoolArray, IntArray, RecordArray
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.datasets.capture import ImagingPlan
from orbital_rebalancer.planning.capture import (
    build_expected_start,
    expect_captures,
    find_review_time,
    has_unreported_captures,
    schedule_poll,
)
from orbital_rebalancer.planning.forecast.snapshots import (
    apply_transfers,
    build_initial_snapshot,
    delay_snapshot,
)
from orbital_rebalancer.planning.leadership.bundle_routing import find_ground_end_s
from orbital_rebalancer.planning.leadership.isolation import MIN_PROBE_EPOCH_COUNT
from orbital_rebalancer.planning.leadership.lease_planner import (
    build_idle_schedule,
    build_lease_schedule,
    needs_restoration,
)
from orbital_rebalancer.planning.planner_state import PlannerState, decode_state, restore_state
from orbital_rebalancer.planning.policies.balance import compute_balanced_counts
from orbital_rebalancer.planning.redistribution import Redistributor
from orbital_rebalancer.planning.restoration_planner import (
    RestorationPlanner,
    may_postpone_restoration,
    should_postpone_restoration,
)
from orbital_rebalancer.planning.routing.flow_plan import FlowPlan
from orbital_rebalancer.planning.routing.router import PackedTransfers
from orbital_rebalancer.planning.scheduling.amendment import draft_amendment
from orbital_rebalancer.planning.scheduling.budget import (
    BatteryAllocation,
    compute_work,
    count_samples,
)
from orbital_rebalancer.planning.scheduling.epoch import (
    RoundDraft,
    RoundModel,
    TransferReservation,
    draft_control_epoch,
    draft_round,
)
from orbital_rebalancer.planning.scheduling.idle_probes import only_polls_silent, split_idle_epoch
from orbital_rebalancer.planning.scheduling.lost_classes import select_safe_round
from orbital_rebalancer.planning.scheduling.probe_epoch import (
    draft_probe_epoch,
    draft_survey_epoch,
    is_probe_due,
)
from orbital_rebalancer.planning.scheduling.repair_window import (
    draft_repair,
    shift_deadline,
    size_repair_window,
)
from orbital_rebalancer.planning.scheduling.standbys import choose_standbys
from orbital_rebalancer.planning.scheduling.waiting import (
    BACKOFF_SHARE,
    MIN_WAIT_S,
    choose_wait,
    require_feasibility,
    require_ground_capacity,
    require_training_speed,
)
from orbital_rebalancer.planning.search.cost_model import count_distinct_tiles, select_trainers
from orbital_rebalancer.planning.search.horizon_accuracy import (
    HORIZON_RATIO,
    estimate_horizon_accuracy,
)
from orbital_rebalancer.planning.search.review import review_decision
from orbital_rebalancer.planning.search.stragglers import find_omitted_classes
from orbital_rebalancer.planning.search.strategy import Strategy
from orbital_rebalancer.planning.spending import EnergyBudgetError, require_budget
from orbital_rebalancer.planning.stage_choice import record_stage_rounds, select_stage
from orbital_rebalancer.planning.tuning import TUNING
from orbital_rebalancer.prediction.calibration import JobProfile
from orbital_rebalancer.prediction.defaults import get_effective_target
from orbital_rebalancer.prediction.placements import predict_held_rounds
from orbital_rebalancer.prediction.predictor import Predictor, bind_held_counts, bind_regions
from orbital_rebalancer.prediction.progress import MAX_MISSED_PROGRESS
from orbital_rebalancer.records.recipe import Recipe
from orbital_rebalancer.records.schedule import PlannerInput, Schedule
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.training.algorithms.registry import sends_one_gradient
from orbital_rebalancer.training.deep_recipes import adapt_to_incomplete_move
from orbital_rebalancer.training.reuse import adapt_to_reuse
from orbital_rebalancer.training.sampler import compute_sample_counts

MIN_CARRIED_CLASS_SHARE = 0.65
"""While the leader collects carried tiles, a round needs this share of the classes."""

MAX_REACHABLE_ROUND_COUNT = 1e6
"""A prediction of more rounds means that the tiles do not support the target."""

SAMPLE_COUNT_STREAM = 0x5C4ED
"""Separates the random stream of the sample counts from the seed's other uses."""

MIN_AMENDMENT_HOP_COUNT = 20
"""An amendment may last this many model hops, however short the round was."""

AMENDMENT_SUCCESS_PROBABILITY = 0.5
"""A suspect may have failed before it relayed the model, and then its subtree has no updates."""


def _exclude_unconfirmed(snapshot: PlannerInput, draft: RoundDraft, min_share: float) -> BoolArray:
    """Return the eligible satellites without the unconfirmed ones, if the rest can commit."""
    eligible = draft.eligible.copy()
    eligible[list(snapshot.unconfirmed)] = False
    trainer_count = np.count_nonzero(draft.sample_totals[eligible])
    return eligible if trainer_count >= max(min_share * eligible.sum(), 1) else draft.eligible


def _relies_on_silent(snapshot: PlannerInput, draft: RoundDraft) -> bool:
    """Return whether a leader in orbit, which cannot end an epoch early, should avoid a long draft.

    That is so if unconfirmed trainers draw most of its samples.
    """
    totals = draft.sample_totals
    is_mostly_silent = 2 * totals[list(snapshot.unconfirmed)].sum() > totals.sum()
    return snapshot.leader is not None and bool(is_mostly_silent)


def _is_at_class_limit(snapshot: PlannerInput, state: PlannerState, draft: RoundDraft) -> bool:
    """Return whether draft lacks a class without which the job can make no further progress."""
    is_absent = draft.sample_totals @ snapshot.held_counts == 0
    return bool((is_absent * np.array(state.missed_progress)).max() >= MAX_MISSED_PROGRESS)


def _have_trained(snapshot: PlannerInput, training: RecordArray) -> bool:
    """Return whether the satellites of the TRAINING rows have all trained before."""
    has_trained = snapshot.has_trained
    return has_trained is not None and bool(has_trained[training["satellite"]].all())


class Planner:
    """Schedules are pure functions of the snapshot, unless planner.planning_s is "measured"."""

    def __init__(
        self,
        scenario: Scenario,
        world: World,
        label_counts: IntArray,
        class_names: Sequence[str],
        profile: JobProfile,
        omits_frozen: bool = False,
        get_reachable_accuracy: Callable[[], float | None] | None = None,
    ) -> None:
        """The planners that one job derives from its first share its get_reachable_accuracy."""
        self._get_reachable_accuracy = get_reachable_accuracy or cache(
            self._estimate_horizon_accuracy
        )
        self._planner_without_budget: Planner | None = None
        self.scenario, self._training, self.world = scenario, scenario.training, world
        arguments = scenario, world, label_counts, class_names, profile
        self.strategy = Strategy(*arguments, omits_frozen, self.get_horizon_accuracy)
        sends_frozen = bool(profile.layout.frozen) and not self.strategy.omits_frozen
        self._planner_without_frozen = (
            Planner(*arguments, True, self._get_reachable_accuracy) if sends_frozen else None
        )
        self.budget, self.initial_counts = self.strategy.budget, self.strategy.initial_counts
        self._label_counts, self.class_names, self.profile = label_counts, class_names, profile
        self.redistributor = Redistributor(scenario, world, self.strategy)

    def build_variant(self, **sections: object) -> "Planner":
        """Return the planner of the same job with the given sections of its scenario replaced."""
        scenario, labels = (
            replace(self.scenario, **sections),
            (self._label_counts, self.class_names),
        )
        return Planner(scenario, self.world, *labels, self.profile)

    def _build_without_budget(
        self, scenario: Scenario, get_reachable_accuracy: Callable[[], float | None]
    ) -> "Planner":
        scenario = replace(scenario, training=replace(scenario.training, energy_budget_wh=None))
        labels = self._label_counts, self.class_names
        return Planner(scenario, self.world, *labels, self.profile, False, get_reachable_accuracy)

    def get_planner_without_budget(self) -> "Planner":
        """Return the planner of the same job without training.energy_budget_wh."""
        if self._planner_without_budget is None:
            arguments = self.scenario, self._get_reachable_accuracy
            self._planner_without_budget = self._build_without_budget(*arguments)
        return self._planner_without_budget

    def get_horizon_accuracy(self) -> float | None:
        """Return the accuracy that a job with a fixed duration is planned for, or else None."""
        return self._get_reachable_accuracy() if self._training.has_fixed_duration else None

    def _find_interim_accuracy(self, state: PlannerState) -> float | None:
        """Return the accuracy to size the rounds for, if the target is far beyond the horizon.

        The rounds that would reach that target soonest are so large that few fit in the horizon.
        """
        training, decision = self._training, state.decision
        end_s = (decision.search_s or 0.0) + min(decision.ideal_s, decision.outcome.time_s)
        if training.has_fixed_duration or end_s <= HORIZON_RATIO * training.horizon_s:
            return None
        if training.samples_per_round != "auto" or not (accuracy := self._get_reachable_accuracy()):
            return None
        return accuracy if accuracy < get_effective_target(training) else None

    def _estimate_horizon_accuracy(self) -> float | None:
        """The result depends on neither the policy nor the budget."""
        scenario = replace(self.scenario, planner=replace(self.scenario.planner, policy="none"))
        return estimate_horizon_accuracy(self._build_without_budget(scenario, lambda: None))

    def restore_state(self, snapshot: PlannerInput) -> PlannerState:
        predictor = self.strategy.get_option(decode_state(snapshot).decision.action).predictor
        state = restore_state(snapshot, predictor, target := get_effective_target(self._training))
        forecaster: Predictor | None = predictor
        if self._training.has_fixed_duration:
            forecaster = None  # Without a target, no forecast can excuse a flat accuracy.
            time_ratio = self._training.horizon_s / max(snapshot.time_s, 1e-9)
            target = state.stage_progress.expect_accuracy(time_ratio)
        select_stage(
            snapshot,
            state,
            self.strategy.stages,
            target,
            self.profile.calibration,
            forecaster,
            self.world,
            self._training.has_fixed_duration,
        )
        return state

    def build_initial_snapshot(self) -> PlannerInput:
        """Return the state before the first epoch."""
        if self.profile.imaging:
            return build_expected_start(self, self.profile.imaging)
        return build_initial_snapshot(self.world, self.initial_counts)

    def schedule_amendment(self, snapshot: PlannerInput, targets: BoolArray) -> Schedule | None:
        """Plan an amendment that fetches the updates of targets[N].

        Return None if no target is reachable in less time than repeating the round would take.
        """
        state = decode_state(snapshot)
        round_s = max(snapshot.time_s - state.busy_until_s, state.round_s)
        round_s *= AMENDMENT_SUCCESS_PROBABILITY if snapshot.silent.any() else 1.0
        max_duration_s = max(round_s, MIN_AMENDMENT_HOP_COUNT * self.budget.hop_s, MIN_WAIT_S)
        # The reported classes set the width of the round's updates.
        planner = self._build_capture_planner(snapshot, snapshot) if snapshot.captures else self
        world, cost = self.world, planner.strategy.get_current_option(state).demand.cost
        if snapshot.repair_end_s is not None:
            draft = draft_repair(world, snapshot, targets, cost, snapshot.repair_end_s)
        else:
            draft = draft_amendment(self.scenario, world, snapshot, targets, cost, max_duration_s)
        if draft:
            schedule = draft.build_schedule(snapshot, PackedTransfers(FlowPlan()))
            with suppress(EnergyBudgetError):
                require_budget(self._training.energy_budget_wh, world, snapshot, schedule)
                return replace(schedule, planner_state=snapshot.planner_state)
        return None

    def schedule_epoch(self, snapshot: PlannerInput) -> Schedule:
        """Plan the next epoch. Raise InfeasibleError if no round can ever commit."""
        if self.profile.imaging:
            return self._schedule_capture_epoch(self.profile.imaging, snapshot)
        state = self.start_epoch(snapshot)
        review_decision(self, snapshot, state)
        return self.execute_decision(replace(snapshot, planner_state=state.to_bytes()))

    def _schedule_capture_epoch(self, imaging: ImagingPlan, snapshot: PlannerInput) -> Schedule:
        """Decide on the expected tiles, and schedule the reported ones. See capture.py."""
        if poll := schedule_poll(self, imaging, snapshot):
            return poll
        expected = expect_captures(self, snapshot, snapshot.time_s)
        planner = self._build_capture_planner(snapshot, expected)
        state = planner.start_epoch(snapshot)
        if (search_s := state.decision.search_s) is not None:
            expiry_s = min(state.decision.expiry_s, find_review_time(imaging, search_s))
            state.decision = replace(state.decision, expiry_s=expiry_s)
        review_decision(planner, expected, state)
        return planner.execute_decision(replace(snapshot, planner_state=state.to_bytes()))

    def _build_capture_planner(self, snapshot: PlannerInput, expected: PlannerInput) -> "Planner":
        """Return the planner of a job whose initial tiles are the reported ones."""
        assert snapshot.captures and expected.captures
        profile = self.profile
        if not snapshot.captures.label_counts.any():
            return self
        if regions := profile.regions:
            counts = expected.captures.label_counts
            profile = replace(profile, regions=regions.replace_counts(counts))
        labels = snapshot.captures.label_counts, self.class_names
        return Planner(
            self.scenario, self.world, *labels, profile, False, self._get_reachable_accuracy
        )

    def start_epoch(self, snapshot: PlannerInput) -> PlannerState:
        """Return the state at snapshot. Raise InfeasibleError if no round can ever commit."""
        require_feasibility(self.world, snapshot)
        require_training_speed(self._training, self.world)
        return self.restore_state(snapshot)

    def get_strategy(self, snapshot: PlannerInput) -> Strategy:
        """Return the strategy for a search, which assumes that frozen weights are sent once."""
        return (self._get_planner_without_frozen(snapshot) or self).strategy

    def execute_decision(self, snapshot: PlannerInput) -> Schedule:
        """Plan the next epoch under the decision and the path in snapshot.planner_state.

        An epoch that exceeds training.energy_budget_wh is planned again without its flows.
        """
        try:
            return self._schedule_within_budget(snapshot)
        except EnergyBudgetError as error:
            if error.transfer_deadline_s is None:
                raise
            state = replace(decode_state(snapshot), adopted_flows=None, pending_flows=None)
            state.next_solve_s = max(state.next_solve_s, error.transfer_deadline_s)
            state.backoff_count = 0.0  # This pause is no backoff, and must not yield.
        return self._schedule_within_budget(replace(snapshot, planner_state=state.to_bytes()))

    def _schedule_within_budget(self, snapshot: PlannerInput) -> Schedule:
        schedule = self._schedule_without_frozen(snapshot) or self._build_schedule(snapshot)
        require_budget(self._training.energy_budget_wh, self.world, snapshot, schedule)
        return schedule

    def _get_planner_without_frozen(self, snapshot: PlannerInput) -> "Planner | None":
        has_trained = snapshot.has_trained is not None and snapshot.has_trained.any()
        return self._planner_without_frozen if has_trained else None

    def _schedule_without_frozen(self, snapshot: PlannerInput) -> Schedule | None:
        """Return a schedule that sends no frozen weights, if all of its trainers hold them."""
        if (planner := self._get_planner_without_frozen(snapshot)) is None:
            return None
        schedule = planner._build_schedule(snapshot)
        return schedule if _have_trained(snapshot, schedule.training) else None

    def sample_epoch(self, snapshot: PlannerInput, state: PlannerState) -> tuple[RoundDraft, bool]:
        """Return the next epoch without its transfers, and whether a like one could follow it."""
        planner = self._get_planner_without_frozen(snapshot) or self
        draft, plan = planner._draft_epoch(snapshot, state)
        if planner is not self and not _have_trained(snapshot, draft.training):
            return self._draft_epoch(snapshot, state)[0], False
        if len(draft.training) and self.strategy.omits_model(state):
            return draft, False
        if not len(draft.training) or snapshot.time_s <= state.busy_until_s:
            return draft, True
        busy = replace(state, busy_until_s=snapshot.time_s)
        return draft, not planner._should_skip_round(snapshot, busy, draft, plan)

    def _build_schedule(self, snapshot: PlannerInput) -> Schedule:
        """Return an idle epoch, a lease, a probe epoch, or an epoch with a round or transfers."""
        require_feasibility(self.world, snapshot)
        state = self.restore_state(snapshot)
        ready_s = self.strategy.compute_ready_time(snapshot, state)
        end_s = min(self.world.contacts.end_s, self._training.horizon_s + MIN_WAIT_S)
        is_in_orbit = state.decision.action.is_in_orbit
        if snapshot.time_s < end_s <= ready_s:
            if snapshot.round_count == 0 and not is_in_orbit:
                self._require_ground_capacity(state)
            snapshot = replace(snapshot, planner_state=state.to_bytes())
            return build_idle_schedule(snapshot, end_s - snapshot.time_s)
        if snapshot.leader is None and is_in_orbit and not self._needs_ground(snapshot, state):
            return self._schedule_lease(snapshot, state)
        if snapshot.leader is None and snapshot.round_count == 0:
            self._require_ground_capacity(state)
        return self._schedule_work(snapshot, state, ready_s)

    def _require_ground_capacity(self, state: PlannerState) -> None:
        cost = self.strategy.get_current_option(state).demand.cost
        require_ground_capacity(self.scenario, self.world, cost)

    def _needs_ground(self, snapshot: PlannerInput, state: PlannerState) -> bool:
        """Return whether the ground must lead next, even if the decision is to lead from orbit."""
        if state.decision.ends_lease or needs_restoration(self.scenario, snapshot):
            return True
        if snapshot.leader is None and not state.path.leaders and snapshot.silent.any():
            return True  # only a probe can show that a suspect could take the lease
        return self._awaits_release(snapshot, state)

    def _request_tiles(self, snapshot: PlannerInput, state: PlannerState) -> bool:
        """Return whether the leader gives its lease back, so that the next one restores tiles.

        After a return that has restored nothing, it waits for half of the remaining time.
        """
        time_s, count = snapshot.time_s, int(snapshot.missing_counts.sum())
        if snapshot.leader is None or may_postpone_restoration(self._training, time_s):
            return False
        if not count:
            state.requested_tile_count = state.next_request_s = UNSET
            return False
        if should_postpone_restoration(self.scenario, self.world, snapshot):
            return False
        if count == state.requested_tile_count and time_s < (state.next_request_s or 0.0):
            return False
        max_wh = self.redistributor.compute_restoration_budget(snapshot, state)
        planner = RestorationPlanner(self.scenario, self.world, None)
        if is_requested := planner.can_restore_between_leases(snapshot, max_wh):
            state.requested_tile_count = count
            state.next_request_s = (time_s + self._training.horizon_s) / 2
        return is_requested

    def _schedule_lease(self, snapshot: PlannerInput, state: PlannerState) -> Schedule:
        snapshot = replace(snapshot, planner_state=state.to_bytes())
        search_s = self.strategy.charge_search(state, False)
        lease = build_lease_schedule(snapshot, state.path, search_s)
        if snapshot.missing_counts.any() and lease.successor is not None:
            planner = RestorationPlanner(self.scenario, self.world, None)
            max_wh = self.redistributor.compute_restoration_budget(snapshot, state)
            return planner.add_to_lease(snapshot, lease, max_wh, bool(state.requested_tile_count))
        return lease

    def _schedule_work(
        self, snapshot: PlannerInput, state: PlannerState, ready_s: float
    ) -> Schedule:
        """Return an epoch of probes, or of a round and transfers, which begin at ready_s."""
        start_s, recipe = snapshot.time_s, self.strategy.get_current_option(state).recipe
        needs_ground = self._needs_ground(snapshot, state) or self._request_tiles(snapshot, state)
        awaits_release = self._awaits_release(snapshot, state)
        if ready_s > start_s:
            snapshot = delay_snapshot(snapshot, self.world, ready_s - start_s)
        if state.pending_flows and state.pending_flows.ready_s <= start_s:
            state.adopted_flows, state.pending_flows = state.pending_flows, None
        snapshot, draft, plan = self._prepare_epoch(snapshot, state)
        suspects = tuple(np.flatnonzero(snapshot.silent).tolist())
        state.watched_suspects = UNSET if state.delayed_since_s is UNSET else suspects
        draft = draft.add_probes(self.world, snapshot)
        if probes := self._schedule_probes(snapshot, state, draft):
            return replace(probes, start_s=start_s)
        if len(draft.training):
            state.record_round(draft, snapshot, self._training)
            costs = self.strategy.list_stage_costs(state)
            record_stage_rounds(self.world, snapshot, state, draft, costs)
        schedule, draft = self._add_transfers(snapshot, state, draft, plan, awaits_release)
        if not awaits_release and only_polls_silent(snapshot, schedule):
            has_probed, budget = state.poll_end_s == start_s, self._get_round_budget(state)
            part = split_idle_epoch(self.world, budget, snapshot, draft, has_probed)
            if part is not draft and len(part.hops):
                state.poll_end_s = part.forest.deadline_s
                return replace(self._build_probe_schedule(snapshot, state, part), start_s=start_s)
            draft = part._replace(standbys=self._keep_standbys(snapshot, part))
            schedule = replace(schedule, hops=draft.hops, deadline_s=draft.forest.deadline_s)
        schedule = self._add_samples(snapshot, schedule, draft, recipe)
        successor = self._choose_successor(snapshot, state, schedule, draft, needs_ground)
        if len(draft.training):
            deadline_s = schedule.deadline_s if successor is None else math.inf
            state.pace = state.pace.expect_round(start_s, deadline_s)
        paused_s, planned_s = draft.paused_satellite_s, schedule.deadline_s - ready_s
        if ready_s > start_s and planned_s > 0 and not len(draft.training):
            paused_s *= 1 + (ready_s - start_s) / planned_s  # also during the search
        return replace(
            schedule,
            start_s=start_s,
            stripe_bounds=draft.forest.broadcast.stripe_bounds,
            paused_satellite_s=paused_s,
            planner_state=state.to_bytes(),
            leader=snapshot.leader,
            step_s=draft.step_s,
            standbys=draft.standbys if successor is None else (),
            successor=successor,
            strategy_search_s=state.decision.search_s,
            path_search_s=None if successor is None or needs_ground else state.path.search_s,
        )

    def _add_transfers(
        self,
        snapshot: PlannerInput,
        state: PlannerState,
        draft: RoundDraft,
        plan: FlowPlan,
        awaits_release: bool,
    ) -> tuple[Schedule, RoundDraft]:
        """Pack plan beside draft and its repair window, and advance the flows in state."""
        if window_s := size_repair_window(self._training, self.world, snapshot, draft):
            # Tiles end with the reports, and leave the links to the repair.
            packed = self.redistributor.pack(
                plan, snapshot, state, shift_deadline(draft, -draft.step_s)
            )
            draft = shift_deadline(draft, window_s)
        else:
            packed = self.redistributor.pack(plan, snapshot, state, draft)
        plan_age_s = 0.0
        if flows := state.adopted_flows:
            plan_age_s = float((packed.hops["start_s"] - flows.snapshot_s).max(initial=0))
            flows = replace(flows, payload=packed.remaining.to_bytes())
            state.adopted_flows = None if packed.remaining.is_empty else flows
        if len(draft.training):
            if not (state.pending_flows or self._can_block(snapshot, draft)):
                state.pending_flows = self.redistributor.solve_beside_round(
                    snapshot, state, draft, packed
                )
        elif len(packed.transfers) == 0 and len(draft.hops) == len(draft.forest.hops):
            # An unconfirmed satellite gets no probe, and the next round may need its tiles.
            targets = np.append(snapshot.open_transfers.rows["target"], snapshot.unconfirmed)
            is_poll = has_unreported_captures(self, snapshot, draft.forest.members)
            if not (is_poll or awaits_release or np.isin(targets, draft.forest.members).any()):
                draft = draft._replace(hops=draft.hops[:0])  # No probe or receipt needs a plan.
        elif not state.is_training and len(packed.transfers):
            state.busy_until_s = draft.forest.deadline_s
        schedule = draft.build_schedule(snapshot, packed)
        reason = flows.reason if flows and len(schedule.transfers) else None
        return replace(schedule, plan_age_s=plan_age_s, move_reason=reason), draft

    def _add_samples(
        self, snapshot: PlannerInput, schedule: Schedule, draft: RoundDraft, recipe: Recipe
    ) -> Schedule:
        """Divide the samples of draft among the classes, and adapt recipe to them."""
        training, held_counts = self._training, snapshot.held_counts
        rng = np.random.default_rng([self.scenario.seed, SAMPLE_COUNT_STREAM, snapshot.epoch])
        sampler = training.get_sampler(recipe.algorithm)
        sample_counts = compute_sample_counts(held_counts, draft.sample_totals, sampler, rng)
        recipe = adapt_to_reuse(recipe, training, sample_counts, held_counts, snapshot.round_count)
        recipe = adapt_to_incomplete_move(recipe, self.scenario, self.profile.layout, held_counts)
        return replace(
            schedule,
            sample_counts=sample_counts,
            eligible=_exclude_unconfirmed(snapshot, draft, training.min_contributor_share),
            recipe=recipe if len(draft.training) else None,
        )

    def _choose_successor(
        self,
        snapshot: PlannerInput,
        state: PlannerState,
        schedule: Schedule,
        draft: RoundDraft,
        needs_ground: bool,
    ) -> int | None:
        """Return the next epoch's leader if it changes, and route the carried tiles towards it."""
        successor = self.strategy.leaders.choose_successor(
            snapshot, state.path, draft.forest.deadline_s, state.round_s
        )
        if snapshot.leader is None:
            return successor
        if needs_ground:
            return self.world.satellite_count
        if state.path.carried_tile_count and not state.pending_flows:
            leader = snapshot.leader if successor is None else successor
            later = replace(apply_transfers(snapshot, schedule.transfers), leader=leader)
            state.pending_flows = self.redistributor.solve_supply(later, state, draft)
        return successor

    def _schedule_probes(
        self, snapshot: PlannerInput, state: PlannerState, draft: RoundDraft
    ) -> Schedule | None:
        """Return a probe epoch that replaces draft, if one is due and reaches further suspects."""
        time_s, end_s, has_round = snapshot.time_s, draft.forest.deadline_s, len(draft.training) > 0
        if has_round:
            end_s = min(time_s + self._training.contact_wait_s, self._training.horizon_s)
            end_s = min(end_s, state.path.get_latest_deadline(snapshot.leader, time_s))
        probes, silent_count = None, len(snapshot.unconfirmed)
        if has_round and silent_count < (state.surveyed_count or math.inf):
            probes = draft_survey_epoch(self.world, snapshot, draft, end_s)
        state.surveyed_count = silent_count if probes else UNSET
        if probes is None:
            if state.probe_bounds_s and not is_probe_due(state.probe_bounds_s, time_s, has_round):
                return None
            probes = draft_probe_epoch(self.world, snapshot, draft, end_s, self.scenario.seed)
            if probes is None:
                return None
            state.probe_bounds_s = time_s, probes.forest.deadline_s
        return self._build_probe_schedule(snapshot, state, probes)

    def _build_probe_schedule(
        self, snapshot: PlannerInput, state: PlannerState, probes: RoundDraft
    ) -> Schedule:
        return replace(
            probes.build_schedule(snapshot, PackedTransfers(FlowPlan())),
            planner_state=state.to_bytes(),
            leader=snapshot.leader,
            standbys=self._keep_standbys(snapshot, probes),
            strategy_search_s=state.decision.search_s,
        )

    def _keep_standbys(self, snapshot: PlannerInput, draft: RoundDraft) -> tuple[int, ...]:
        """A dismissed standby would need the server's whole state again in the next round."""
        if not snapshot.standbys:
            return ()
        deadline_s = draft.forest.deadline_s
        kept = choose_standbys(
            self.world, snapshot, deadline_s, ~snapshot.silent, may_recruit=False
        )
        return tuple(node for node in snapshot.standbys if node in kept)

    def _awaits_release(self, snapshot: PlannerInput, state: PlannerState) -> bool:
        """Return whether retained copies fill the storage that full-first needs.

        Their release needs a commit on the ground, which a lease without a round does not get.
        """
        if state.is_training or not state.backoff_count or snapshot.retained_counts is None:
            return False
        is_full = self.redistributor.count_free_tiles(snapshot) == 0
        return bool(snapshot.retained_counts[is_full].any())

    def _can_block(self, snapshot: PlannerInput, draft: RoundDraft) -> bool:
        """Return whether the epoch should wait for a solve instead of running beside it."""
        planning_s = self.strategy.charge_planning(snapshot.leader is not None)
        round_s = draft.forest.deadline_s - snapshot.time_s
        return len(draft.training) == 0 or planning_s <= TUNING.blocking_share * round_s

    def _prepare_epoch(
        self, snapshot: PlannerInput, state: PlannerState
    ) -> tuple[PlannerInput, RoundDraft, FlowPlan]:
        """Draft the epoch. If it waits for a solve, draft it again from the snapshot after that."""
        state.is_training |= self.scenario.planner.policy != "full-first"
        draft, plan = self._draft_epoch(snapshot, state)
        start_s = snapshot.time_s + self.strategy.charge_planning(snapshot.leader is not None)
        is_due, end_s = snapshot.time_s >= state.next_solve_s, draft.forest.deadline_s
        if state.backoff_count and state.next_solve_s < math.inf:
            # A backoff yields if it ends in this epoch, or if the solve only replaces a wait.
            is_due |= end_s > state.next_solve_s or (not len(draft.training) and start_s <= end_s)
        is_busy = state.adopted_flows or state.pending_flows or not is_due
        flows = None
        if not is_busy and len(draft.hops) and self._can_block(snapshot, draft):
            flows = self.redistributor.solve(snapshot, state, draft, start_s)
        if not state.is_training and self._has_finished_moving(snapshot, state):
            state.is_training, state.adopted_flows, state.next_solve_s = True, None, math.inf
        elif flows and flows.ready_s + MIN_WAIT_S < self.world.contacts.end_s:
            state.adopted_flows = flows
            snapshot = delay_snapshot(snapshot, self.world, flows.ready_s - snapshot.time_s)
        else:
            return snapshot, draft, plan
        return snapshot, *self._draft_epoch(snapshot, state)

    def _count_movable_tiles(self, snapshot: PlannerInput) -> int:
        """Return the tiles that full balance lacks, and that some satellite can spare and store."""
        balanced_counts = compute_balanced_counts(self.initial_counts)
        owned_counts = snapshot.held_counts + self.scenario.ground.archive * snapshot.missing_counts
        has_storage = self.redistributor.count_free_tiles(snapshot) > 0
        has_storage |= owned_counts.sum(1) > snapshot.held_counts.sum(1)
        if snapshot.retained_counts is not None:
            has_storage |= snapshot.retained_counts > 0
        deficits = has_storage @ (balanced_counts - snapshot.held_counts).clip(0)
        return int(np.minimum(deficits, (owned_counts - balanced_counts).clip(0).sum(0)).sum())

    def _has_finished_moving(self, snapshot: PlannerInput, state: PlannerState) -> bool:
        """Return whether the policy full-first should start to train."""
        timeout_s = TUNING.max_stalled_orbit_count * self.world.energy.period_s.max()
        end_s = min(self._training.horizon_s, find_ground_end_s(self.world, is_uplink=False))
        if snapshot.leader is None:
            end_s = min(end_s, find_ground_end_s(self.world, is_uplink=True))
        return bool(
            self._count_movable_tiles(snapshot)
            <= TUNING.balance_tolerance * snapshot.held_counts.sum()
            or snapshot.time_s - state.busy_until_s > timeout_s
            or snapshot.time_s > TUNING.max_moving_horizon_share * end_s
        )

    def _draft_epoch(
        self, snapshot: PlannerInput, state: PlannerState
    ) -> tuple[RoundDraft, FlowPlan]:
        """Draft a round around the adopted flows, or else an epoch without one."""
        flows, start_s = state.adopted_flows, snapshot.time_s
        plan = FlowPlan.from_bytes(flows.payload) if flows else FlowPlan()
        displaced_satellites = flows.displaced_satellites if flows else ()
        reservation = self.redistributor.reserve_resources(plan, displaced_satellites, snapshot)
        draft = None
        if state.is_training:
            draft = self._draft_around_faults(snapshot, state, reservation)
        # While the ground probes for the next leader, one of its slow rounds would delay the lease.
        is_probing = snapshot.leader is None and state.decision.action.is_in_orbit
        if draft and is_probing and (isolation := state.path.isolation) and not state.path.leaders:
            max_round_s = isolation.probe_s / MIN_PROBE_EPOCH_COUNT
            draft = draft if draft.forest.deadline_s <= start_s + max_round_s else None
        budget = self._get_round_budget(state)
        redraft = partial(self._draft_round, state=state, reservation=reservation)
        is_skipped = draft is not None and self._should_skip_round(snapshot, state, draft, plan)
        if draft and is_skipped and draft.omits_most_tiles:
            # A longer round has the tiles that the pause would wait for.
            draft = redraft(snapshot, needs_most_tiles=True)
            is_skipped = draft is not None and self._should_skip_round(snapshot, state, draft, plan)
        if draft and not is_skipped:
            arguments = self._training, self.world, budget, snapshot, state, draft, redraft
            if draft := select_safe_round(*arguments):
                return draft, plan
        idle_since_s = state.busy_until_s
        if snapshot.leader is not None:  # Its own outage says nothing about the others'.
            idle_since_s = max(idle_since_s, state.delayed_since_s or 0.0)
        wait_s = choose_wait(self._training, self.world, snapshot, start_s - idle_since_s)
        wait_s = max(wait_s, plan.end_s - start_s)
        if snapshot.leader is not None:
            wait_s = state.path.supply_s or max(wait_s, state.round_s / 2)
            wait_s = min(wait_s, state.path.get_latest_deadline(snapshot.leader, start_s) - start_s)
        counts = reservation.transfer_counts
        return draft_control_epoch(self.world, budget, snapshot, wait_s, counts), plan

    def _get_round_budget(self, state: PlannerState) -> BatteryAllocation:
        action, budget = state.decision.action, self.budget
        return budget.get_direct_budget(action.is_in_orbit) if action.is_direct else budget

    def _should_skip_round(
        self, snapshot: PlannerInput, state: PlannerState, draft: RoundDraft, plan: FlowPlan
    ) -> bool:
        """Return whether the round blocks plan, or has so little data that it undoes progress."""
        max_wait_s = min(self.world.energy.period_s.max(), BACKOFF_SHARE * snapshot.time_s)
        if snapshot.time_s - state.busy_until_s > max_wait_s:
            return False  # The target needs further versions, and the prediction may be wrong.
        unreached_sources = {route.source for route in plan.routes} - {*draft.forest.members}
        is_planned = self.scenario.planner.policy == "planned"
        if (
            unreached_sources
            and is_planned
            and self.redistributor.blocks_move(snapshot, state, draft)
        ):
            return True  # Only the satellites in an epoch's forest can send tiles.
        recipe, predictor, _ = self.strategy.get_current_option(state)
        may_wait = snapshot.leader is not None or sends_one_gradient(recipe.algorithm)
        if not may_wait or self._training.min_participation != "auto":
            return False
        after = replace(state, predicted_rounds=draft.predicted_rounds)
        is_sampled = (draft.sample_totals @ snapshot.held_counts)[snapshot.held_counts.any(0)] > 0
        if snapshot.leader is None or not state.path.carried_tile_count or state.overrun > 1:
            after.record_round(draft, snapshot, self._training)
        elif is_sampled.mean() < MIN_CARRIED_CLASS_SHARE:
            return True
        elif self._training.has_recall_target and _is_at_class_limit(snapshot, state, draft):
            return True  # Further rounds would use up the cheap stages, and suppress that class.
        if self._training.has_fixed_duration and is_sampled.all():
            return False  # Without a target, the predicted rounds exaggerate the lack of tiles.
        fleet_counts = snapshot.held_counts.sum(0, keepdims=True)
        rounds = predict_held_rounds(predictor, fleet_counts, draft.sample_totals.max(), "quota")
        if rounds > MAX_REACHABLE_ROUND_COUNT:
            return False  # Not even all tiles can reach the target, so a pause saves nothing.
        unevaluated_progress = state.progress.progress - state.progress.evaluated_progress
        trainer_counts = (draft.sample_totals > 0) @ snapshot.held_counts
        if unevaluated_progress <= 1 and (2 * trainer_counts > fleet_counts).all():
            return False  # No later round can reach many more tiles.
        # A model that awaits its evaluation may have reached the target, and has more to lose.
        rounds /= max(unevaluated_progress, 1)
        return bool(fleet_counts.all()) and after.predicted_rounds > TUNING.max_round_ratio * rounds

    def _draft_around_faults(
        self, snapshot: PlannerInput, state: PlannerState, reservation: TransferReservation
    ) -> RoundDraft | None:
        """Avoid failed links and suspects, unless that makes the round much longer."""

        def draft_from(snapshot: PlannerInput) -> tuple[RoundDraft | None, float]:
            draft = self._draft_round(snapshot, state, reservation)
            return draft, draft.forest.deadline_s - snapshot.time_s if draft else math.inf

        draft, duration_s = draft_from(snapshot)
        usual_s = min(state.round_s, state.decision.outcome.round_s)
        since_s, state.delayed_since_s = state.delayed_since_s, UNSET
        if not 0 < usual_s < (limit_s := duration_s / TUNING.link_retry_ratio):
            return draft
        if not (
            snapshot.failed_links
            or snapshot.slow_rates
            or snapshot.unconfirmed
            or snapshot.silent.any()
        ):
            return draft
        suspects, watched = np.flatnonzero(snapshot.silent).tolist(), state.watched_suspects
        has_new_suspects = watched is not UNSET and not {*suspects} <= {*watched}
        if since_s is UNSET or snapshot.follows_outage:
            since_s = snapshot.time_s
        elif has_new_suspects and since_s < state.busy_until_s:
            since_s = snapshot.time_s  # They failed during a long round, and nobody has watched.
        state.delayed_since_s = since_s
        # If a link is still down, the satellites behind it become suspects.
        without_failures = replace(snapshot, failed_links=())
        if snapshot.failed_links:
            retry, retry_s = draft_from(without_failures)
            is_short = retry_s <= TUNING.link_retry_ratio * usual_s
            is_risky = snapshot.loss_share or (retry and _relies_on_silent(snapshot, retry))
            if retry_s < limit_s and (is_short or not is_risky):
                return retry
        if draft is None or _relies_on_silent(snapshot, draft):
            return None
        if snapshot.loss_share and snapshot.time_s - since_s < TUNING.link_retry_ratio * duration_s:
            return None  # While short rounds keep losing updates, a long one would hardly survive.
        # The failures may end at any time. Short epochs watch for that for a part of the round.
        # A new suspect gets at least one of them, unless failures keep coming.
        watch_s = TUNING.link_retry_ratio * duration_s if has_new_suspects else limit_s
        if snapshot.time_s - since_s >= watch_s or not (
            snapshot.slow_rates or snapshot.silent.any()
        ):
            return draft
        healthy = replace(without_failures, silent=np.zeros_like(snapshot.silent), slow_rates=())
        return None if draft_from(healthy)[1] < limit_s else draft

    def _draft_round(
        self,
        snapshot: PlannerInput,
        state: PlannerState,
        reservation: TransferReservation,
        needs_most_tiles: bool = False,
    ) -> RoundDraft | None:
        """Schedule the decided action on the exact contacts, or else with any trainers."""
        action, training = state.decision.action, self._training
        option = self.strategy.get_current_option(state)
        training = replace(training, sampler=training.get_sampler(option.recipe.algorithm))
        # The scheduler searches near this duration, so one unusual round must not set the next.
        decided_s = state.decision.outcome.round_s
        round_s = min(state.round_s, 2 * decided_s) if 4 * state.round_s > decided_s else decided_s
        may_omit = training.min_participation == "auto" and snapshot.round_count > 0
        is_overdue = np.array(state.missed_progress) >= may_omit * TUNING.max_missed_progress
        is_omitted = find_omitted_classes(training, self.world, snapshot, state, option)
        end_s = state.path.get_latest_deadline(snapshot.leader, snapshot.time_s)
        demand = option.demand._replace(is_overdue=is_overdue & ~is_omitted, end_s=end_s)
        is_budget_binding = bool(state.decision.is_budget_binding)
        if is_budget_binding and training.samples_per_round == "auto":
            speeds = self.world.tiles_per_s / self.world.median_tiles_per_s
            work = speeds * compute_work(demand.cost, round(action.sample_total) + 1e-3)
            demand = demand._replace(max_totals=count_samples(demand.cost, work).clip(1))
        # Further trainers only shorten the job, but the search has fitted its own to the budget.
        # Under a lease, a direct budget would let them spend the relay reserve of a slow mesh.
        budget = self._get_round_budget(state)
        is_limited = is_budget_binding or (action.is_in_orbit and budget is not self.budget)
        is_limited = is_limited and training.min_participation == "auto"
        scenario = replace(self.scenario, training=training)
        directness = (True, False) if action.is_direct and is_limited else (False,)
        for is_direct, share in product(directness, sorted({action.trainer_share, 1.0})):
            held_counts = (
                snapshot.held_counts * select_trainers(snapshot.held_counts, share)[:, None]
            )
            distinct_counts = count_distinct_tiles(
                held_counts, self.initial_counts, state.decision.turnover
            )
            progress = None
            if snapshot.leader is not None and state.path.carried_tile_count:
                # A member's few tiles are a changing part of the carried tiles.
                distinct_counts = np.maximum(distinct_counts, held_counts[snapshot.leader])
                # Its model soon learns what the carried tiles support.
                if not training.has_fixed_duration:
                    progress = state.progress.progress  # The job will not end on these tiles.
            predictor = bind_regions(
                option.predictor, snapshot.held_counts, state.decision.turnover
            )
            predictor = bind_held_counts(predictor, distinct_counts, state.overrun, progress)
            if draft := draft_round(
                RoundModel(
                    scenario, self.world, predictor, budget, self._find_interim_accuracy(state)
                ),
                replace(snapshot, held_counts=held_counts),
                demand._replace(is_direct=is_direct, needs_most_tiles=needs_most_tiles),
                round_s if training.min_participation == "auto" else state.round_s,
                reservation,
            ):
                break
        return draft
