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
    limits: FloatArray
    matrix: csr_array
    equality_count: int


def approximate_solution(program: LinearProgram, weight: float) -> list[Float32Array]:
    """Return an x that is within its bounds and nearly feasible and optimal, and the duals.

    Steps are diagonally preconditioned, reflected and averaged with the last restart point.
    weight is the initial ratio of the primal to the dual step size. Each restart adjusts
    it so that both sides would travel the same distance. No BLAS routine is called, so the result
    does not depend on the core count.
    """
    # 32-bit values and indices halve the memory traffic.
    matrix = program.matrix.astype(np.float32)
    matrix.indices, matrix.indptr = matrix.indices.astype(np.int32), matrix.indptr.astype(np.int32)
    costs, upper_bounds, limits = (values.astype(np.float32) for values in program[:3])
    transpose, magnitudes = matrix.T.tocsr(), abs(matrix)
    primal_steps = weight / np.maximum(magnitudes.sum(0), 1e-9)
    dual_steps = 1 / weight / np.maximum(magnitudes.sum(1), 1e-9)
    primal, dual, zeros = np.zeros_like(costs), np.zeros_like(limits), np.zeros_like(costs)
    inequalities = slice(program.equality_count, None)
    restart_count = WORK_BUDGET // (ITERATIONS_PER_RESTART * program.matrix.nnz)
    for _ in range(min(max(restart_count, MIN_RESTART_COUNT), MAX_RESTART_COUNT)):
        primal_anchor, dual_anchor = primal, dual
        for iteration in range(ITERATIONS_PER_RESTART):
            next_primal = primal - primal_steps * (costs + transpose @ dual)
            np.minimum(np.maximum(next_primal, zeros), upper_bounds, out=next_primal)
            primal = 2 * next_primal - primal
            next_dual = dual + dual_steps * (matrix @ primal - limits)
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
            primal_steps, dual_steps = primal_steps * ratio, dual_steps / ratio
    return [primal, dual]
