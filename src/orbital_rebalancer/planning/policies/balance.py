"""The placement of the policies free, full, full-first and fraction:F."""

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


def compute_fraction_counts(counts: IntArray, share: float) -> IntArray:
    """Move share of each surplus and of their sum, to within a tile. Column sums are preserved."""
    changes = (compute_balanced_counts(counts) - counts).T

    def scale_counts(amounts: IntArray) -> IntArray:
        # The cumulative surplus equals the cumulative deficit at the end of each class.
        bounds = np.rint(share * amounts.clip(min=0).cumsum()).astype(np.int64)
        return np.asarray(np.diff(bounds, prepend=0)).reshape(amounts.shape).T

    return counts + scale_counts(changes) - scale_counts(-changes)
