"""Plans the epochs after the target, which only poll the satellites and restore lost tiles."""

import numpy as np
from msgspec.structs import replace

from orbital_rebalancer.base.arrays import BoolArray
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.planning.routing.flow_plan import FlowPlan
from orbital_rebalancer.planning.routing.router import Router
from orbital_rebalancer.planning.routing.state import build_routing_state
from orbital_rebalancer.planning.scheduling.budget import EnergyBudget, compute_radio_energy
from orbital_rebalancer.planning.scheduling.control_size import limit_transfers
from orbital_rebalancer.planning.scheduling.epoch import draft_control_epoch
from orbital_rebalancer.planning.scheduling.probes import build_probe_hops
from orbital_rebalancer.planning.scheduling.waiting import require_feasibility
from orbital_rebalancer.planning.spending import require_budget
from orbital_rebalancer.records.schedule import PlannerInput, Schedule
from orbital_rebalancer.scenario.schema import Scenario

SPENDABLE_ENERGY_SHARE = 0.9
"""The rest of the margin above the reserve keeps a satellite in the next forest."""
RESERVED_HOP_COUNT = 8
"""Plans reserve rows for this many hops per satellite and class with missing tiles."""
MIN_EPOCH_S = 30.0
MAX_EPOCH_S = 150.0


class RestorationPlanner:
    """Gives the restorations all link time and nearly all energy."""

    def __init__(self, scenario: Scenario, world: World) -> None:
        self._scenario, self._world = scenario, world
        self._budget = EnergyBudget(world, scenario.training)
        self._router = Router(world, scenario.data.tile_bytes)

    def schedule_epoch(self, snapshot: PlannerInput) -> Schedule:
        """Plan the next epoch. Raise InfeasibleError if contacts or budget are exhausted."""
        world, count = self._world, self._world.satellite_count
        require_feasibility(world, snapshot)
        hop_counts = RESERVED_HOP_COUNT * np.count_nonzero(snapshot.missing_counts, axis=1)
        duration_s = self._choose_duration(snapshot)
        draft = draft_control_epoch(world, self._budget, snapshot, duration_s, hop_counts)
        forest = draft.forest
        probe_hops = build_probe_hops(world, snapshot, forest, draft.margins_wh)
        margins_wh = draft.margins_wh - compute_radio_energy(world, probe_hops)
        budgets_wh = SPENDABLE_ENERGY_SHARE * margins_wh
        state = build_routing_state(snapshot, forest, np.zeros(count, np.int64), budgets_wh)
        # Tiles that arrive before the report need no further epoch for their handoff.
        state = replace(state, window_end_s=forest.departures_s[:count].clip(snapshot.time_s))
        packed = self._router.pack(FlowPlan(), state)
        hops = np.concatenate([draft.hops, probe_hops, packed.hops])
        hops, transfers = limit_transfers(
            snapshot, forest.sizes, draft.eligible, hops, packed.transfers
        )
        schedule = Schedule(
            start_s=snapshot.time_s,
            deadline_s=forest.deadline_s,
            hops=hops,
            training=draft.training,
            sample_counts=np.zeros_like(snapshot.held_counts),
            eligible=draft.eligible,
            transfers=transfers,
            spans=packed.spans[: len(transfers)],
            is_restoration=True,
        )
        require_budget(self._scenario.training.energy_budget_wh, world, snapshot, schedule)
        return schedule

    def schedule_amendment(self, snapshot: PlannerInput, targets: BoolArray) -> None:
        """An epoch without a round has no updates to collect again."""

    def _choose_duration(self, snapshot: PlannerInput) -> float:
        scenario = self._scenario
        rate_bps = scenario.ground.uplink_rate_bps or scenario.ground.rate_bps
        tile_s = 8 * scenario.data.tile_bytes / rate_bps
        duration_s = min(MIN_EPOCH_S + tile_s * int(snapshot.missing_counts.sum()), MAX_EPOCH_S)
        return min(duration_s, scenario.training.horizon_s - snapshot.time_s)
