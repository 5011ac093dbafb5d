"""Names what keeps a forecast run from finishing sooner by moving more tiles."""

import math
from dataclasses import replace

import msgspec
import numpy as np

from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.planning.demand import PlanningContext
from orbital_rebalancer.planning.planner import Planner
from orbital_rebalancer.planning.planner_state import decode_state
from orbital_rebalancer.planning.policies.balance import compute_balanced_counts
from orbital_rebalancer.planning.policies.planned import PlannedPolicy
from orbital_rebalancer.records.schedule import PlannerInput, Schedule
from orbital_rebalancer.scenario.schema import Scenario

UNSERVED_SHARE = 0.1
"""A move is complete if what is left, in tiles or in mission time, is below this share."""

LATE_SHARE = 0.2
"""A profitable move is late if this share of its tiles leaves in the run's second half."""


class LimitFinder:
    """Collects the evidence epoch by epoch."""

    def __init__(self, scenario: Scenario, world: World, planner: Planner) -> None:
        self._scenario, self._world, self._planner = scenario, world, planner
        self._moves: list[tuple[float, int]] = []
        self._last_round: PlannerInput | None = None
        self._has_uplink = False
        self._no_uplink_s = 0.0

    def record_epoch(self, snapshot: PlannerInput, schedule: Schedule) -> None:
        """Add the epoch that was scheduled from snapshot."""
        self._moves.append((schedule.start_s, int(schedule.transfers["tile_count"].sum())))
        if len(schedule.training):
            self._last_round = msgspec.structs.replace(
                snapshot, planner_state=schedule.planner_state
            )
        else:
            contacts = self._world.contacts
            indices = contacts.get_overlapping(schedule.start_s, schedule.deadline_s)
            sources = contacts.rows["source"][indices]
            if (sources >= self._world.satellite_count).any():
                self._has_uplink = True
            else:
                self._no_uplink_s += schedule.deadline_s - schedule.start_s

    def find_limit(self, final: PlannerInput) -> str:
        """Return the limit of the run that ends in the state final; docs/planning.md lists them."""
        if self._last_round is None:
            return "energy" if self._has_uplink else "ground contacts"
        if self._no_uplink_s > final.time_s / 2:
            return "ground contacts"
        redistributor = self._planner.redistributor
        snapshot = msgspec.structs.replace(self._last_round, held_counts=final.held_counts)
        state = decode_state(snapshot)
        remaining_work = self._planner.estimate_remaining_work(snapshot, state)
        context = redistributor.build_context(snapshot, state, remaining_work, 0.0, 0.0)
        if self._is_complete(context, final.time_s):
            return "diminishing returns" if self._is_planned else "policy"
        free_counts = redistributor.count_free_tiles(snapshot)
        if np.median(free_counts) < final.held_counts.shape[1]:
            return "storage"
        if final.spent_wh > (self._scenario.training.energy_budget_wh or math.inf) / 2:
            return "energy budget"
        # Could the median satellite afford to keep one link busy for one more solve interval?
        model = context.job_model
        needed_wh = model.tile_wh * self._planner.pipeline.interval_s / max(model.tile_s, 1e-30)
        spare_wh = self._planner.budget.compute_spare_energy(final, final.time_s)
        return "energy" if model.reach.mesh.nnz and np.median(spare_wh) < needed_wh else "links"

    @property
    def _is_planned(self) -> bool:
        return isinstance(self._planner.redistributor.policy, PlannedPolicy)

    def _is_complete(self, context: PlanningContext, end_s: float) -> bool:
        moved_count = sum(count for _, count in self._moves)
        if not self._is_planned:
            demand = self._planner.redistributor.policy.compute_demand(context)
            counts = np.minimum(demand.request_counts.sum((0, 2)), demand.offer_counts.sum((0, 2)))
            return bool(counts.sum() <= UNSERVED_SHARE * moved_count)
        model = replace(
            context.job_model, current_index=None, remaining_share=1.0, remaining_wh=math.inf
        )
        final_s = model.choose_strategy(context.held_counts).time_s
        balanced_s = model.choose_strategy(compute_balanced_counts(context.held_counts)).time_s
        late_count = sum(count for start_s, count in self._moves if start_s > end_s / 2)
        return (
            balanced_s >= (1 - UNSERVED_SHARE) * final_s and late_count <= LATE_SHARE * moved_count
        )
