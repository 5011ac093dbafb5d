"""Router inputs for the routing benchmarks: back-to-back epochs without model traffic."""

import numpy as np

from orbital_rebalancer.constellation.world import build_world
from orbital_rebalancer.datasets.skew import build_label_counts
from orbital_rebalancer.planning.demand import PolicyContext
from orbital_rebalancer.planning.policies.registry import build_policy
from orbital_rebalancer.planning.routing.router import Router
from orbital_rebalancer.planning.routing.state import RoutingState
from orbital_rebalancer.prediction.placements import predict_held_rounds
from orbital_rebalancer.prediction.predictor import build_predictor
from orbital_rebalancer.records.arrays import HOP

CLASS_NAMES = (*(f"Land{index}" for index in range(9)), "SeaLake")


class Instance:
    """A scenario's world, policy and router, with fixed epochs and a fixed transfer power."""

    def __init__(self, scenario, epoch_s=25.0, budget_w=np.inf, samples_per_round=1024):
        self.scenario, self.epoch_s, self.budget_w = scenario, epoch_s, budget_w
        self.world = build_world(scenario)
        self.initial_counts = build_label_counts(scenario, CLASS_NAMES, self.world)
        names = self.world.node_names[: self.world.satellite_count]
        self.policy = build_policy(scenario, names, CLASS_NAMES, self.initial_counts)
        self.predictor = build_predictor(scenario, len(CLASS_NAMES))
        self.router = Router(self.world, scenario.data.tile_bytes)
        self.sample_totals = np.full(len(names), samples_per_round)

    def build_state(self, held_counts, start_s, duration_s=None):
        duration_s = duration_s or self.epoch_s
        ones = np.ones(len(held_counts))
        sampler = self.scenario.training.sampler
        rounds = predict_held_rounds(self.predictor, held_counts, self.sample_totals, sampler)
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
            energy_prices_s_per_wh=0 * ones,
            failed_links=(),
            remaining_s=rounds * self.epoch_s,
        )

    def compute_demand(self, state):
        context = PolicyContext(
            scenario=self.scenario,
            predictor=self.predictor,
            time_s=state.start_s,
            round_count=0,
            initial_counts=self.initial_counts,
            held_counts=state.held_counts,
            sample_totals=self.sample_totals,
            round_s=self.epoch_s,
            remaining_s=state.remaining_s,
            arrival_s=self.epoch_s,
            hop_cost_s=self.router.estimate_hop_cost(state),
        )
        return self.policy.compute_demand(context)


def apply_transfers(held_counts, transfers):
    """Return the held counts after the TRANSFER rows."""
    counts = held_counts.copy()
    np.subtract.at(counts, (transfers["source"], transfers["class_index"]), transfers["tile_count"])
    np.add.at(counts, (transfers["target"], transfers["class_index"]), transfers["tile_count"])
    return counts
