"""The baselines that move towards the global class mix: full, full-first and fraction."""

import numpy as np

from orbital_rebalancer.base.arrays import IntArray
from orbital_rebalancer.planning.demand import Demand, PolicyContext


def compute_balanced_counts(counts: IntArray) -> IntArray:
    """Give every satellite the global class mix. Row and column sums are preserved exactly."""
    balanced_counts = np.zeros_like(counts)
    unassigned_counts = counts.sum(1)
    for class_index, class_total in enumerate(counts.sum(0).tolist()):
        cumulative_counts = unassigned_counts.cumsum()
        bounds = cumulative_counts * class_total // max(cumulative_counts[-1], 1)
        balanced_counts[:, class_index] = np.diff(bounds, prepend=0)
        unassigned_counts -= balanced_counts[:, class_index]
    return balanced_counts


class FractionPolicy:
    """Moves the given share of every initial surplus over the global class mix."""

    def __init__(self, share: float) -> None:
        self._share = share

    def compute_demand(self, context: PolicyContext) -> Demand:
        initial_counts = context.initial_counts
        changes = compute_balanced_counts(initial_counts) - initial_counts
        return Demand.from_targets(context.held_counts, initial_counts + self._share * changes)
