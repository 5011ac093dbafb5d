"""The part of a Planner that executes a given decision.

Planner.schedule_epoch reviews its decision with roll-outs, and these schedule epochs in turn. They
get only this interface, so that a roll-out cannot start another search.
"""

from collections.abc import Hashable
from typing import Protocol

from orbital_rebalancer.base.arrays import IntArray
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.planning.planner_state import PlannerState
from orbital_rebalancer.planning.redistribution import Redistributor
from orbital_rebalancer.planning.scheduling.budget import BatteryAllocation
from orbital_rebalancer.planning.scheduling.epoch import RoundDraft
from orbital_rebalancer.planning.search.strategy import Strategy
from orbital_rebalancer.prediction.calibration import JobProfile
from orbital_rebalancer.records.schedule import PlannerInput, Schedule
from orbital_rebalancer.scenario.schema import Scenario


class EpochScheduler(Hashable, Protocol):
    """Planner documents each member."""

    scenario: Scenario
    world: World
    profile: JobProfile
    initial_counts: IntArray
    strategy: Strategy
    budget: BatteryAllocation
    redistributor: Redistributor

    def build_initial_snapshot(self) -> PlannerInput: ...

    def restore_state(self, snapshot: PlannerInput) -> PlannerState: ...

    def start_epoch(self, snapshot: PlannerInput) -> PlannerState: ...

    def get_strategy(self, snapshot: PlannerInput) -> Strategy: ...

    def get_planner_without_budget(self) -> "EpochScheduler": ...

    def execute_decision(self, snapshot: PlannerInput) -> Schedule: ...

    def sample_epoch(
        self, snapshot: PlannerInput, state: PlannerState
    ) -> tuple[RoundDraft, bool]: ...
