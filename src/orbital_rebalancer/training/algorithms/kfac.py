"""One gradient a round, and K-FAC (Martens and Grosse 2015) on the server."""

import math

import msgspec
import numpy as np

from orbital_rebalancer.base.arrays import Float32Array, IntArray
from orbital_rebalancer.training.algorithms.factors import (
    INPUT_AXIS,
    OUTPUT_AXIS,
    Block,
    FactorEstimator,
    apply_inverses,
    count_factor_flops,
    get_factor_shapes,
    get_layer_ratio,
    list_blocks,
    split_axis,
    unpack_factor,
)
from orbital_rebalancer.training.algorithms.gradient import OneGradient
from orbital_rebalancer.training.algorithms.interface import LocalTask, ServerOptimizer, ServerTask
from orbital_rebalancer.training.models.layout import Matrix
from orbital_rebalancer.training.models.model import TensorShapes

FACTOR_RAMP_ROUNDS = 8
"""The factors change fastest at first, so their average lengthens with the steps."""
MIN_WEIGHT_NORM = 1.0
"""Lets a matrix that starts at zero move despite max_relative_step."""
ORTHOGONALIZATION_DAMPING = 0.15
"""Added to the squared singular values, relative to their mean."""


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
    """Every matrix takes a natural-gradient step of the same length in the factors' metric.

    With Recipe.orthogonalizes, the step is the gradient orthogonalized in the metric of the input
    factor, so that only ShapedCodec needs output factors (journal/kfac-input-factors.md).
    """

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
        blocks, change = self._list_inverted_blocks(matrix), matrix.read(task.change)
        inverses = {block.name: self._invert_factor(task, block) for block in blocks}
        direction = apply_inverses(change, blocks, inverses)
        rate = task.learning_rate * get_layer_ratio(self.layout, self.recipe, matrix)
        if self.recipe.orthogonalizes:
            output_blocks = split_axis(matrix, OUTPUT_AXIS, self.recipe.max_factor_size)
            direction, length = _orthogonalize_direction(direction, change, output_blocks)
            slope = _compute_slope(direction, change)
            # The geometric mean of a step of fixed length and Polyak's step.
            scale = rate * math.sqrt(max(task.loss, 0) / (slope * length))
        else:
            slope = _compute_slope(direction, change)
            scale = rate / math.sqrt(len(self.layout.matrices) * slope)
        # The metric vanishes with the loss, so a fixed length in it would grow without bound.
        # No step may predict more decrease than there is loss (Polyak's step size).
        direction *= min(scale, task.loss / slope)
        weight_norm = max(float(np.linalg.norm(matrix.read(task.parameters))), MIN_WEIGHT_NORM)
        max_norm = self.recipe.max_relative_step * weight_norm
        return direction / max(1.0, float(np.linalg.norm(direction)) / max_norm)

    def _list_inverted_blocks(self, matrix: Matrix) -> tuple[Block, ...]:
        if self.recipe.orthogonalizes:
            return split_axis(matrix, INPUT_AXIS, self.recipe.max_factor_size)
        return list_blocks(matrix, self.recipe)

    def _invert_factor(self, task: ServerTask, block: Block) -> Float32Array:
        recipe, triangle = self.recipe, task.statistics[block.name]
        ramp = (task.step_count - 1) / (task.step_count + FACTOR_RAMP_ROUNDS)
        if decay := min(recipe.second_moment_decay, ramp):
            triangle = triangle + decay * (task.state[block.name] - triangle)
        task.state[block.name] = triangle
        damping = (recipe.input_damping, recipe.output_damping)[block.axis]
        return _compute_inverse_power(unpack_factor(triangle, block.size), damping, 1)

    def count_flops(self) -> float:
        recipe, product_count = self.recipe, 1
        if recipe.orthogonalizes:  # It decomposes the output blocks, and needs three products each.
            recipe, product_count = msgspec.structs.replace(recipe, output_damping=1.0), 3
        flops = count_factor_flops(self.layout, recipe)
        # An eigendecomposition and its product take 11 n^3 operations, an inversion 8/3 n^3.
        return 33 / 8 * flops.inversion + product_count * flops.application + super().count_flops()


def _compute_slope(direction: Float32Array, change: Float32Array) -> float:
    return abs(float(np.vdot(direction, change))) + 1e-20


def _compute_inverse_power(factor: Float32Array, damping: float, power: float) -> Float32Array:
    """Return the damped factor to the -power. damping is relative to the mean eigenvalue."""
    values, vectors = np.linalg.eigh(factor.astype(np.float64))
    # A negative eigenvalue is rounding noise, so smaller ones than its size mean nothing.
    values = np.maximum(values, 0) + max(damping * abs(values.mean()), -values[0], 1e-12)
    return np.asarray((vectors / values**power) @ vectors.T, np.float32)


def _orthogonalize_direction(
    direction: Float32Array, change: Float32Array, blocks: tuple[Block, ...]
) -> tuple[Float32Array, float]:
    """Equalize the large singular values that direction = A^-1 change has in the metric of A.

    Return the result, and its length in that metric.
    """
    inverse_roots = {
        block.name: _compute_inverse_power(
            direction[:, block.indices].T @ change[:, block.indices], ORTHOGONALIZATION_DAMPING, 0.5
        )
        for block in blocks
    }
    result = apply_inverses(direction, blocks, inverse_roots)
    return result, math.sqrt(_compute_slope(result, apply_inverses(change, blocks, inverse_roots)))
