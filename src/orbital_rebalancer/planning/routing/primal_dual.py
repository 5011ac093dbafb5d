"""An anytime approximation of a linear program by the primal-dual hybrid gradient method."""

from typing import NamedTuple

import numpy as np
from scipy.sparse import csr_array

from orbital_rebalancer.base.arrays import Float32Array, FloatArray

ITERATIONS_PER_RESTART = 25
MIN_RESTART_COUNT, MAX_RESTART_COUNT = 3, 8
WORK_BUDGET = 25_000_000
"""Iterations times matrix entries. Within the bounds above, it sets the number of restarts."""


class LinearProgram(NamedTuple):
    """Minimize costs @ x for 0 <= x <= upper_bounds and matrix @ x <= limits.

    The first equality_count rows hold with equality.
    """

    costs: FloatArray
    upper_bounds: FloatArray
    matrix: csr_array
    limits: FloatArray
    equality_count: int


def approximate_solution(program: LinearProgram, primal_weight: float) -> Float32Array:
    """Return an x that is within its bounds and nearly feasible and optimal.

    Steps are diagonally preconditioned, reflected and averaged with the last restart point.
    primal_weight is the initial ratio of the primal to the dual step size. Each restart adjusts
    it so that both sides would travel the same distance. No BLAS routine is called, so the result
    does not depend on the core count.
    """
    magnitudes = abs(program.matrix)
    primal_steps = primal_weight / np.maximum(magnitudes.sum(0), 1e-9)
    dual_steps = 1 / primal_weight / np.maximum(magnitudes.sum(1), 1e-9)
    primal_matrix = _scale_rows(csr_array(program.matrix.T), primal_steps)
    dual_matrix = _scale_rows(program.matrix, dual_steps)
    costs = (primal_steps * program.costs).astype(np.float32)
    limits = (dual_steps * program.limits).astype(np.float32)
    upper_bounds = program.upper_bounds.astype(np.float32)
    primal, dual, zeros = np.zeros_like(costs), np.zeros_like(limits), np.zeros_like(costs)
    inequalities = slice(program.equality_count, None)
    restart_count = WORK_BUDGET // (ITERATIONS_PER_RESTART * program.matrix.nnz)
    for _ in range(min(max(restart_count, MIN_RESTART_COUNT), MAX_RESTART_COUNT)):
        primal_anchor, dual_anchor = primal, dual
        for iteration in range(ITERATIONS_PER_RESTART):
            next_primal = primal - costs
            next_primal -= primal_matrix @ dual
            np.minimum(
                np.maximum(next_primal, zeros, out=next_primal), upper_bounds, out=next_primal
            )
            primal = 2 * next_primal - primal
            next_dual = dual - limits + dual_matrix @ primal
            np.maximum(next_dual[inequalities], 0, out=next_dual[inequalities])
            dual = 2 * next_dual - dual
            for point, anchor in (primal, primal_anchor), (dual, dual_anchor):
                point -= anchor
                point *= (iteration + 1) / (iteration + 2)
                point += anchor
        primal, dual = next_primal, next_dual
        primal_distance = np.sqrt((np.square(primal - primal_anchor) / primal_steps).sum())
        dual_distance = np.sqrt((np.square(dual - dual_anchor) / dual_steps).sum())
        if primal_distance > 0 and dual_distance > 0:
            ratio = float(np.clip(primal_distance / dual_distance, 0.01, 100))
            for values in primal_steps, primal_matrix.data, costs:
                values *= ratio
            for values in dual_steps, dual_matrix.data, limits:
                values /= ratio
    return primal


def _scale_rows(matrix: csr_array, scales: FloatArray) -> csr_array:
    """Return a copy with 32-bit values and indices, which halves the memory traffic."""
    values = (matrix.data * np.repeat(scales, np.diff(matrix.indptr))).astype(np.float32)
    arrays = (values, matrix.indices.astype(np.int32), matrix.indptr.astype(np.int32))
    return csr_array(arrays, shape=matrix.shape)
