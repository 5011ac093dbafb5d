"""The built-in prediction after replacing one satellite's samples, vectorized."""

import numpy as np

from orbital_rebalancer.base.arrays import FloatArray
from orbital_rebalancer.prediction import formula
from orbital_rebalancer.prediction.builtin import BuiltinPredictor

MAX_EXACT_SIZE = 100_000
"""Largest N * C^3 that is evaluated exactly: 100 satellites with 10 classes."""


class RowReplacements:
    """Updates the formula's sums instead of summing again over all rows of sample_counts[N, C].

    Above MAX_EXACT_SIZE, where one satellite changes the coverage little, the mean log coverage is
    linearized, which saves a logarithm per pair of classes.
    """

    def __init__(self, predictor: BuiltinPredictor, sample_counts: FloatArray) -> None:
        self._constants = predictor.constants
        self._batch_size = predictor.batch_size
        self._current = self._compute_contributions(sample_counts)
        self._coverage = formula.compute_pair_coverage(self._current, self._constants)
        self._other_sums = self._current.sums.sum(axis=0) - self._current.sums
        satellite_count, class_count = sample_counts.shape
        self._is_exact = satellite_count * class_count**3 <= MAX_EXACT_SIZE
        self._slopes = formula.build_pair_weights(class_count) / self._coverage

    def predict_rounds(self, rows: slice, replacements: FloatArray) -> FloatArray:
        """Return rounds[n, m] with row n of the selected rows set to replacements[n, m, C]."""
        old = formula.Contributions(*(part[rows, None] for part in self._current))
        new = self._compute_contributions(replacements)
        if self._is_exact:
            others = np.maximum(self._coverage - self._compute_own_coverage(old), 0)
            log_coverage = formula.compute_log_coverage(others + self._compute_own_coverage(new))
        else:
            changes = self._compute_coverage_shares(new) - self._compute_coverage_shares(old)
            log_coverage = formula.compute_log_coverage(self._coverage)
            log_coverage = log_coverage + np.log(np.maximum(1 + changes, 1e-9))
        sums = self._other_sums[rows, None] + new.sums
        summary = formula.build_summary(sums, log_coverage, self._constants)
        return formula.compute_rounds(summary, self._constants)

    def _compute_contributions(self, sample_counts: FloatArray) -> formula.Contributions:
        return formula.compute_contributions(sample_counts, self._batch_size, self._constants)

    def _compute_own_coverage(self, contributions: formula.Contributions) -> FloatArray:
        """Return coverage[..., C, C] of each row alone."""
        single_rows = formula.Contributions(*(part[..., None, :] for part in contributions))
        return formula.compute_pair_coverage(single_rows, self._constants)

    def _compute_coverage_shares(self, contributions: formula.Contributions) -> FloatArray:
        """Return each row's coverage over the current total, averaged over the pairs."""
        factors = contributions.pair_factors
        floors = np.exp(self._constants["pair_floor"]) * contributions.sums[..., 0]
        return np.asarray(
            np.einsum("...c,...c->...", factors @ self._slopes, factors)
            + contributions.pair_terms @ (2 * self._slopes.sum(axis=0))
            + floors * self._slopes.sum()
        )
