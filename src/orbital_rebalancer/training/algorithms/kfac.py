"""One gradient a round, and K-FAC (Martens and Grosse 2015) on the server."""

import math

import numpy as np

from orbital_rebalancer.base.arrays import Float32Array, IntArray
from orbital_rebalancer.training.algorithms.factors import (
    Block,
    FactorEstimator,
    apply_inverses,
    count_factor_flops,
    get_factor_shapes,
    get_layer_ratio,
    list_blocks,
    unpack_factor,
)
from orbital_rebalancer.training.algorithms.gradient import OneGradient
from orbital_rebalancer.training.algorithms.interface import LocalTask, ServerOptimizer, ServerTask
from orbital_rebalancer.training.layout import Matrix
from orbital_rebalancer.training.model import TensorShapes

FACTOR_RAMP_ROUNDS = 8
"""The factors change fastest at first, so their average lengthens with the steps."""
MIN_WEIGHT_NORM = 1.0
"""Lets a matrix that starts at zero move despite max_relative_step."""


class KfacClient(OneGradient):
    """Sends one triangle of each factor beside the gradient."""

    def train(self, task: LocalTask) -> Float32Array:
        tile_count = math.ceil(self.recipe.statistics_share * len(task.labels))
        self._estimator = FactorEstimator(self.recipe, tile_count)
        change = super().train(task)
        task.statistics = self._estimator.pack_factors(self.layout)
        del self._estimator
        return change

    def compute_gradient(self, task: LocalTask, batch: IntArray) -> Float32Array:
        return self._estimator.compute_gradient(task, batch)

    def get_statistic_shapes(self) -> TensorShapes:
        return get_factor_shapes(self.layout, self.recipe)

    def count_flops(self) -> tuple[float, float]:
        flops = count_factor_flops(self.layout, self.recipe).estimation
        return self.recipe.statistics_share * flops, flops  # the tile count is rounded up


class KfacServer(ServerOptimizer):
    """Every matrix takes a natural-gradient step of the same length in the factors' metric."""

    is_normalized = True

    def compute_step(self, task: ServerTask) -> Float32Array:
        recipe = self.recipe
        step = np.zeros_like(task.change)
        for part in self.layout.trainable:
            if isinstance(part, Matrix) and part.rows_per_tile:
                part.write(step, self._compute_matrix_step(task, part))
            else:
                change = part.read(task.change)
                deviation = math.sqrt(np.mean(change**2)) + 1e-20
                part.write(step, change * (task.learning_rate * recipe.vector_ratio / deviation))
        if "momentum" in task.state:
            step += recipe.server_momentum * task.state["momentum"]
        task.state["momentum"] = step
        return step

    def _compute_matrix_step(self, task: ServerTask, matrix: Matrix) -> Float32Array:
        blocks, change = list_blocks(matrix, self.recipe), matrix.read(task.change)
        inverses = {block.name: self._invert_factor(task, block) for block in blocks}
        direction = apply_inverses(change, blocks, inverses)
        slope = abs(float(np.vdot(direction, change))) + 1e-20
        rate = task.learning_rate * get_layer_ratio(self.layout, self.recipe, matrix)
        # The metric vanishes with the loss, so a fixed length in it would grow without bound.
        # No step may predict more decrease than there is loss (Polyak's step size).
        direction *= min(rate / math.sqrt(len(self.layout.matrices) * slope), task.loss / slope)
        weight_norm = max(float(np.linalg.norm(matrix.read(task.parameters))), MIN_WEIGHT_NORM)
        max_norm = self.recipe.max_relative_step * weight_norm
        return direction / max(1.0, float(np.linalg.norm(direction)) / max_norm)

    def _invert_factor(self, task: ServerTask, block: Block) -> Float32Array:
        recipe, triangle = self.recipe, task.statistics[block.name]
        ramp = (task.step_count - 1) / (task.step_count + FACTOR_RAMP_ROUNDS)
        if decay := min(recipe.second_moment_decay, ramp):
            triangle = triangle + decay * (task.state[block.name] - triangle)
        task.state[block.name] = triangle
        values, vectors = np.linalg.eigh(unpack_factor(triangle, block.size).astype(np.float64))
        damping = (recipe.input_damping, recipe.output_damping)[block.axis] * abs(values.mean())
        # A negative eigenvalue is rounding noise, so smaller ones than its size mean nothing.
        values = np.maximum(values, 0) + max(damping, -values[0], 1e-12)
        return np.asarray((vectors / values) @ vectors.T, np.float32)

    def count_flops(self) -> float:
        flops = count_factor_flops(self.layout, self.recipe)
        # An eigendecomposition and its product take 11 n^3 operations, an inversion 8/3 n^3.
        return 33 / 8 * flops.inversion + flops.application + super().count_flops()
