"""A policy that gives every satellite enough of each class for one class-uniform round.

cd examples && orbital-rebalancer run --policy custom_policy:compute_demand
"""

import numpy as np

from orbital_rebalancer.planning.demand import Demand, PolicyContext

MIN_REMAINING_ROUNDS = 3
MIN_TILE_COUNT = 100  # A model overfits fewer tiles of a class.


def compute_demand(context: PolicyContext) -> Demand:
    held_counts = context.held_counts  # [satellite, class]
    if context.remaining_s < MIN_REMAINING_ROUNDS * context.round_s:
        return Demand.from_targets(held_counts, held_counts)  # Too late to pay off.
    quotas = np.ceil(context.sample_totals / held_counts.shape[1]).clip(MIN_TILE_COUNT)
    # Counts below the quota are requested, and counts above it are offered.
    return Demand.from_targets(held_counts, quotas[:, None])
