"""A planner that loads SciPy and OR-Tools only in the process that plans.

Those libraries triple the memory mappings that each fork of a satellite has to copy.
"""

from collections.abc import Sequence
from functools import cached_property
from typing import TYPE_CHECKING

from orbital_rebalancer.base.arrays import BoolArray, IntArray
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.planning.policies.registry import build_policy, get_initial_counts
from orbital_rebalancer.prediction.calibration import JobProfile
from orbital_rebalancer.prediction.predictor import build_predictor
from orbital_rebalancer.records.recipe import Recipe
from orbital_rebalancer.records.schedule import PlannerInput, Schedule
from orbital_rebalancer.scenario.schema import Scenario

if TYPE_CHECKING:
    from orbital_rebalancer.planning.planner import Planner


class DeferredPlanner:
    """Raises InputError for a bad policy or predictor at once, and builds the Planner later."""

    def __init__(
        self,
        scenario: Scenario,
        world: World,
        label_counts: IntArray,
        class_names: Sequence[str],
        profile: JobProfile,
    ) -> None:
        self._arguments = (scenario, world, label_counts, class_names, profile)
        build_predictor(scenario, profile, Recipe())
        names = world.node_names[: world.satellite_count]
        build_policy(scenario, names, class_names, label_counts)
        self.initial_counts = get_initial_counts(scenario, label_counts)

    @cached_property
    def _planner(self) -> "Planner":
        from orbital_rebalancer.planning.planner import Planner

        return Planner(*self._arguments)

    def schedule_epoch(self, snapshot: PlannerInput) -> Schedule:
        return self._planner.schedule_epoch(snapshot)

    def schedule_amendment(self, snapshot: PlannerInput, targets: BoolArray) -> Schedule | None:
        return self._planner.schedule_amendment(snapshot, targets)
