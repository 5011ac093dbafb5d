"""The placement of the policies free, full and full-first."""

import numpy as np

from orbital_rebalancer.base.arrays import IntArray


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
