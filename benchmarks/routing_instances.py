"""Router inputs for the routing benchmarks: back-to-back epochs without model traffic."""

import numpy as np
from msgspec.structs import replace

from orbital_rebalancer.constellation.world import build_world
from orbital_rebalancer.datasets.skew import build_label_counts
from orbital_rebalancer.jobs.inputs import load_inputs
from orbital_rebalancer.planning.forecast.snapshots import advance_snapshot
from orbital_rebalancer.planning.planner import Planner
from orbital_rebalancer.planning.planner_state import decode_state
from orbital_rebalancer.planning.routing.state import RoutingState
from orbital_rebalancer.records.arrays import HOP

CLASS_NAMES = (*(f"Land{index}" for index in range(9)), "SeaLake")


class Instance:
    """A scenario's world, policy and router, with fixed epochs and a fixed transfer power."""

    def __init__(self, scenario, epoch_s=25.0, budget_w=np.inf):
        self.scenario, self.epoch_s, self.budget_w = scenario, epoch_s, budget_w
        self.world = build_world(scenario)
        self.initial_counts = build_label_counts(scenario, CLASS_NAMES, self.world)
        profile = load_inputs(scenario).profile
        self.planner = Planner(scenario, self.world, self.initial_counts, CLASS_NAMES, profile)
        self.router = self.planner.redistributor.router
        self._snapshot = self.planner.build_initial_snapshot()
        schedule = self.planner.schedule_epoch(self._snapshot)
        self._planner_state = decode_state(advance_snapshot(self._snapshot, schedule, self.world))

    def build_state(self, held_counts, start_s, duration_s=None):
        duration_s = duration_s or self.epoch_s
        ones = np.ones(len(held_counts))
        capacities = (self.world.storage_bytes // self.scenario.data.tile_bytes).astype(np.int64)
        return RoutingState(
            start_s=start_s,
            end_s=start_s + duration_s,
            window_start_s=start_s * ones,
            window_end_s=(start_s + duration_s) * ones,
            reserved_hops=np.empty(0, HOP),
            held_counts=held_counts,
            missing_counts=np.zeros_like(held_counts),
            free_tile_counts=capacities - held_counts.sum(1),
            energy_budgets_wh=min(self.budget_w * duration_s / 3600, 1e6) * ones,
            failed_links=(),
        )

    def compute_demand(self, state):
        snapshot = replace(self._snapshot, time_s=state.start_s, held_counts=state.held_counts)
        hop_cost_s = self.router.estimate_hop_cost(state)
        return self.planner.strategy.compute_demand(snapshot, self._planner_state, 0.0, hop_cost_s)


def apply_transfers(held_counts, transfers):
    """Return the held counts after the TRANSFER rows."""
    counts = held_counts.copy()
    np.subtract.at(counts, (transfers["source"], transfers["class_index"]), transfers["tile_count"])
    np.add.at(counts, (transfers["target"], transfers["class_index"]), transfers["tile_count"])
    return counts
