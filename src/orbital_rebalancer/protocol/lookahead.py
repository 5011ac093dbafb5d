"""Planning an epoch while the one before it executes."""

from collections.abc import Callable
from dataclasses import dataclass, replace
from typing import Protocol

import msgspec
import numpy as np

from orbital_rebalancer.base.arrays import BoolArray
from orbital_rebalancer.base.errors import InfeasibleError
from orbital_rebalancer.constellation.energy import EnergyModel
from orbital_rebalancer.protocol.committed_state import CommittedState
from orbital_rebalancer.protocol.epoch import EpochOutcome
from orbital_rebalancer.protocol.messages import PlanParts
from orbital_rebalancer.protocol.plan_parts import build_parts
from orbital_rebalancer.protocol.transfer_ledger import convert_to_handoffs
from orbital_rebalancer.records.arrays import HopKind
from orbital_rebalancer.records.log import Plan
from orbital_rebalancer.records.schedule import PlannerInput, Schedule


class EpochPlanner(Protocol):
    """The planner, as a pure function of a snapshot."""

    def schedule_epoch(self, snapshot: PlannerInput) -> Schedule:
        """Return the next epoch, or raise InfeasibleError."""

    def schedule_amendment(self, snapshot: PlannerInput, targets: BoolArray) -> Schedule | None:
        """Return an amendment that collects the reports of targets, if any is reachable."""


@dataclass(frozen=True)
class PreparedEpoch:
    """The plan that follows committed. Its previous_hash is not set yet."""

    committed: CommittedState
    plan: Plan
    parts: PlanParts


def prepare_epoch(
    planner: EpochPlanner, committed: CommittedState, read_clock_s: Callable[[], float]
) -> PreparedEpoch:
    """Plan the epoch after committed. The clock is read for the statistics only."""
    started_s, ledger = read_clock_s(), committed.ledger
    schedule = planner.schedule_epoch(committed.build_snapshot())
    plan = Plan(
        previous_hash=b"",
        epoch=committed.epoch + 1,
        attempt=0,
        schedule=schedule,
        shipments=committed.ownership.select_shipments(
            schedule.transfers, ledger.list_locked_ranges()
        ),
        targets=np.ones(len(committed.silent), bool),
        planning_wall_s=read_clock_s() - started_s,
    )
    return PreparedEpoch(
        committed,
        plan,
        build_parts(plan, committed.ownership, ledger.add_plan(plan), committed.levels_wh),
    )


class Lookahead:
    """The epoch that follows plan if nothing else fails. Using it never changes a result."""

    def __init__(
        self,
        planner: EpochPlanner,
        energy: EnergyModel,
        committed: CommittedState,
        plan: Plan,
    ) -> None:
        self._planner, self._energy, self._committed, self._plan = planner, energy, committed, plan
        self._prepared: PreparedEpoch | None = None

    def prepare(self, read_clock_s: Callable[[], float]) -> None:
        """Assume that the suspects miss their probes, and that all others complete their parts."""
        committed, plan, hops = self._committed, self._plan, self._plan.schedule.hops
        outcome = EpochOutcome(committed, self._energy)
        outcome.plans.append(plan)
        answers = np.zeros_like(committed.silent)
        answers[hops["target"][hops["kind"] == HopKind.BROADCAST]] = True
        answers &= ~committed.suspects
        probes = hops[hops["kind"] == HopKind.REDUCE]
        probes = probes[committed.suspects[probes["source"]]]
        outcome.add_missed_hops(probes[["kind", "source", "target"]].tolist())
        handoffs, epochs = convert_to_handoffs(outcome.ledger.list_due_tiles(answers))
        commit = msgspec.structs.replace(
            outcome.build_commit(b"", None),
            handoffs=handoffs,
            handoff_epochs=epochs,
            reported=answers,
        )
        committed = committed.apply_commit(plan, commit)
        if len(plan.schedule.training):
            # A snapshot leaves out the newest accuracy, so any value will do.
            committed = replace(committed, accuracies=(*committed.accuracies, 0.0))
        try:
            self._prepared = prepare_epoch(self._planner, committed, read_clock_s)
        except InfeasibleError:
            self._prepared = None  # raised again if this state is reached

    def find_prepared(self, committed: CommittedState) -> PreparedEpoch | None:
        """Return the prepared epoch if committed is the state that it assumed."""
        if self._prepared is None:
            return None
        assumed = self._prepared.committed
        is_equal = (
            (assumed.time_s, assumed.model_version, assumed.failed_links)
            == (committed.time_s, committed.model_version, committed.failed_links)
            and assumed.spent_wh == committed.spent_wh
            and np.array_equal(assumed.levels_wh, committed.levels_wh)
            and assumed.ledger.transfers == committed.ledger.transfers
            and np.array_equal(assumed.silent, committed.silent)
            and np.array_equal(assumed.suspects, committed.suspects)
            and np.array_equal(assumed.ownership.bounds, committed.ownership.bounds)
            and np.array_equal(assumed.ownership.owners, committed.ownership.owners)
            and np.array_equal(assumed.ownership.is_missing, committed.ownership.is_missing)
        )
        return self._prepared if is_equal else None
