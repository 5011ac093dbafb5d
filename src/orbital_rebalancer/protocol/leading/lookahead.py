"""Planning an epoch while the one before it executes."""

from collections.abc import Callable
from dataclasses import dataclass, replace
from typing import Protocol

import msgspec
import numpy as np

from orbital_rebalancer.base.arrays import BoolArray
from orbital_rebalancer.base.errors import InfeasibleError
from orbital_rebalancer.constellation.energy import EnergyModel
from orbital_rebalancer.protocol.leading.epoch import EpochOutcome
from orbital_rebalancer.protocol.messages import PlanParts
from orbital_rebalancer.protocol.plan_parts import build_parts
from orbital_rebalancer.protocol.state.committed_state import CommittedState
from orbital_rebalancer.protocol.state.transfer_ledger import convert_to_handoffs
from orbital_rebalancer.records.arrays import HopKind
from orbital_rebalancer.records.codec import encode
from orbital_rebalancer.records.log import Commit, Plan
from orbital_rebalancer.records.schedule import PlannerInput, Schedule


class EpochPlanner(Protocol):
    """The planner, as a pure function of a snapshot."""

    def schedule_epoch(self, snapshot: PlannerInput) -> Schedule:
        """Return the next epoch, or raise InfeasibleError."""

    def schedule_amendment(self, snapshot: PlannerInput, targets: BoolArray) -> Schedule | None:
        """Return an amendment that collects the reports of targets, if any is reachable."""


@dataclass(frozen=True)
class SpeculativePlan:
    """The plan that follows committed. Its previous_hash is not set yet."""

    committed: CommittedState
    plan: Plan
    parts: PlanParts

    def follows_state(self, committed: CommittedState) -> bool:
        """Return whether the plan is also the one that follows committed."""
        return _is_equal(self.committed, committed)


def prepare_epoch(
    planner: EpochPlanner,
    committed: CommittedState,
    read_clock_s: Callable[[], float],
    build_snapshot: Callable[[CommittedState], PlannerInput] = CommittedState.build_snapshot,
) -> SpeculativePlan:
    """Plan the epoch after committed. The clock is read for the statistics only."""
    started_s = read_clock_s()
    schedule = planner.schedule_epoch(build_snapshot(committed))
    plan = build_plan(committed, schedule, read_clock_s() - started_s)
    parts = build_parts(plan, committed, committed.ledger.add_plan(plan), committed.levels_wh)
    return SpeculativePlan(committed, plan, parts)


def build_plan(committed: CommittedState, schedule: Schedule, planning_wall_s: float) -> Plan:
    """Choose the tiles of schedule, which follows committed."""
    locked = committed.ledger.list_locked_ranges()
    return Plan(
        previous_hash=b"",
        epoch=committed.epoch + 1,
        attempt=0,
        schedule=schedule,
        shipments=committed.ownership.select_shipments(schedule.transfers, locked),
        targets=np.ones(len(committed.silent), bool),
        planning_wall_s=planning_wall_s,
    )


def prepare_feasible_epoch(
    planner: EpochPlanner, committed: CommittedState, read_clock_s: Callable[[], float]
) -> SpeculativePlan | None:
    """Return None for InfeasibleError, which is raised again if the leader reaches committed."""
    try:
        return prepare_epoch(planner, committed, read_clock_s)
    except InfeasibleError:
        return None


def predict_commit(energy: EnergyModel, committed: CommittedState, plan: Plan) -> Commit:
    """Assume that the suspects miss their probes, and that all others complete their parts."""
    hops = plan.schedule.hops
    outcome = EpochOutcome(committed, energy)
    outcome.plans.append(plan)
    answers = np.zeros_like(committed.silent)
    answers[hops["target"][hops["kind"] == HopKind.BROADCAST]] = True
    answers &= ~committed.suspects
    probes = hops[hops["kind"] == HopKind.REDUCE]
    probes = probes[committed.suspects[probes["source"]]]
    outcome.add_missed_hops(probes[["kind", "source", "target"]].tolist())
    handoffs, epochs = convert_to_handoffs(outcome.ledger.list_due_tiles(answers))
    return msgspec.structs.replace(
        outcome.build_commit(b"", None),
        handoffs=handoffs,
        handoff_epochs=epochs,
        reported=answers,
    )


class Lookahead:
    """The epoch that follows plan, prepared in the background. It never changes a result."""

    def __init__(
        self,
        planner: EpochPlanner,
        energy: EnergyModel,
        committed: CommittedState,
        plan: Plan,
        is_speculative: bool = True,
    ) -> None:
        """Unless is_speculative, only correct_prediction calls planner."""
        self._planner, self._energy, self._committed, self._plan = planner, energy, committed, plan
        self._is_speculative = is_speculative
        self._predicted: CommittedState | None = None
        self._prepared: SpeculativePlan | None = None
        self.has_mispredicted = False

    def prepare_next_epoch(self, read_clock_s: Callable[[], float]) -> None:
        """Predict the state after plan and, if is_speculative, plan from it."""
        has_model = self._plan.schedule.has_round
        self._predicted = self._apply_commit(
            predict_commit(self._energy, self._committed, self._plan), has_model
        )
        if self._is_speculative:
            self._prepared = prepare_feasible_epoch(self._planner, self._predicted, read_clock_s)

    def correct_prediction(
        self, commit: Commit, has_model: bool, read_clock_s: Callable[[], float]
    ) -> None:
        """Plan from the actual commit unless prepare has. If has_model, its model is pending."""
        actual = self._apply_commit(commit, has_model)
        self.has_mispredicted = bool(self._predicted and not _is_equal(self._predicted, actual))
        if self.find_prepared(actual) is None:
            self._prepared = prepare_feasible_epoch(self._planner, actual, read_clock_s)

    def find_prepared(self, committed: CommittedState) -> SpeculativePlan | None:
        """Return the prepared epoch if committed is the state that it assumed."""
        return (
            self._prepared if self._prepared and self._prepared.follows_state(committed) else None
        )

    def _apply_commit(self, commit: Commit, has_model: bool) -> CommittedState:
        committed = self._committed.apply_commit(self._plan, commit)
        if has_model:
            # A snapshot leaves out the newest accuracy, so any value will do.
            committed = replace(committed, accuracies=(*committed.accuracies, 0.0))
            committed = replace(committed, round_count=committed.round_count + 1)
            planned = self._plan.schedule.training["satellite"]
            trainers = np.setdiff1d(planned, commit.lost["satellite"])
            assert committed.has_trained is not None, "apply_commit allocates it"
            committed.has_trained[trainers] |= commit.reported[trainers]
        return committed


def _is_equal(assumed: CommittedState, committed: CommittedState) -> bool:
    return (
        (assumed.time_s, assumed.model_version, assumed.failed_links)
        == (committed.time_s, committed.model_version, committed.failed_links)
        and (assumed.dead_links, assumed.slow_rates) == (committed.dead_links, committed.slow_rates)
        and assumed.loss_shares == committed.loss_shares
        and encode(assumed.captures or None) == encode(committed.captures or None)
        and (assumed.epoch, assumed.spent_wh) == (committed.epoch, committed.spent_wh)
        and np.array_equal(assumed.levels_wh, committed.levels_wh)
        and assumed.ledger.transfers == committed.ledger.transfers
        and np.array_equal(assumed.retained, committed.retained)
        and np.array_equal(np.asarray(assumed.has_trained), np.asarray(committed.has_trained))
        and np.array_equal(assumed.silent, committed.silent)
        and np.array_equal(assumed.suspects, committed.suspects)
        and np.array_equal(assumed.ownership.bounds, committed.ownership.bounds)
        and np.array_equal(assumed.ownership.owners, committed.ownership.owners)
        and np.array_equal(assumed.ownership.is_missing, committed.ownership.is_missing)
    )
