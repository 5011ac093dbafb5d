"""Kronecker factors: the second moments of each matrix's inputs and output gradients.

A side longer than Recipe.max_factor_size gets a block-diagonal factor.
"""

import itertools
from abc import abstractmethod
from collections import Counter
from functools import cache
from typing import NamedTuple

import numpy as np

from orbital_rebalancer.base.arrays import BoolArray, Float32Array, IntArray
from orbital_rebalancer.records.recipe import Recipe
from orbital_rebalancer.training.algorithms.interface import ClientAlgorithm, LocalTask
from orbital_rebalancer.training.models.layout import Matrix, ParameterLayout
from orbital_rebalancer.training.models.model import Tensors, TensorShapes

INPUT_AXIS, OUTPUT_AXIS = 0, 1


class Block(NamedTuple):
    """One diagonal block of a factor: the indices that it covers along one axis of a matrix."""

    name: str
    axis: int
    indices: slice
    size: int


@cache
def split_axis(matrix: Matrix, axis: int, max_size: int) -> tuple[Block, ...]:
    """Return the fewest blocks of nearly equal size that cover the axis."""
    length = matrix.shape[axis]
    block_count = -(-length // max_size)
    edges = [index * length // block_count for index in range(block_count + 1)]
    return tuple(
        Block(f"{matrix.name}/{axis}/{start}", axis, slice(start, stop), stop - start)
        for start, stop in itertools.pairwise(edges)
    )


@cache
def list_blocks(matrix: Matrix, recipe: Recipe) -> tuple[Block, ...]:
    """An output_damping of 0 turns the output factor off."""
    axes = (INPUT_AXIS, OUTPUT_AXIS) if recipe.output_damping else (INPUT_AXIS,)
    return tuple(
        block
        for axis in (axes if matrix.rows_per_tile else ())
        for block in split_axis(matrix, axis, recipe.max_factor_size)
    )


def get_factor_shapes(layout: ParameterLayout, recipe: Recipe) -> TensorShapes:
    """Return the shapes of the packed factors."""
    return {
        block.name: (block.size * (block.size + 1) // 2,)
        for matrix in layout.matrices
        for block in list_blocks(matrix, recipe)
    }


@cache
def _get_triangle(size: int) -> BoolArray:
    return np.tri(size, dtype=np.bool_)


def pack_factor(factor: Float32Array) -> Float32Array:
    """Return the lower triangle."""
    return factor[_get_triangle(len(factor))]


def unpack_factor(triangle: Float32Array, size: int) -> Float32Array:
    factor = np.empty((size, size), np.float32)
    factor[_get_triangle(size)] = factor.T[_get_triangle(size)] = triangle
    return factor


def count_refresh_steps(recipe: Recipe) -> int:
    """Return the local steps between two inversions of a satellite's own factors."""
    return max(recipe.refresh_samples // recipe.batch_size, 1)


def get_layer_ratio(layout: ParameterLayout, recipe: Recipe, matrix: Matrix) -> float:
    """Return the factor on the step size of matrix."""
    if matrix is layout.matrices[-1]:
        return recipe.last_layer_ratio
    return recipe.first_layer_ratio if matrix is layout.matrices[0] else 1.0


class FirstTilesClient(ClientAlgorithm):
    """A client whose operations per round include work on each of the round's first tiles."""

    @abstractmethod
    def list_first_tile_flops(self) -> tuple[tuple[int, float], ...]:
        """Return TrainerWork.first_tile_flops."""


def list_first_tile_flops(client: ClientAlgorithm) -> tuple[tuple[int, float], ...]:
    return client.list_first_tile_flops() if isinstance(client, FirstTilesClient) else ()


class FactorEstimator:
    """Estimates the factors from the first tile_count tiles that pass through compute_gradient."""

    def __init__(self, recipe: Recipe, tile_count: int) -> None:
        self.factors: Tensors = {}
        self._recipe = recipe
        self._tile_count = self._remaining_count = tile_count

    def compute_gradient(self, task: LocalTask, batch: IntArray) -> Float32Array:
        count = min(len(batch), self._remaining_count)
        if not count:
            return task.compute_gradient(batch)
        self._remaining_count -= count
        weights = np.ones(count, np.float32)
        if task.class_weights is not None:
            weights = task.class_weights[task.labels[batch[:count]]]
        # Each tile enters both factors with its class weight, which its gradient has already.
        input_scales = np.sqrt(weights / self._tile_count)[:, None, None]
        gradient_scales = input_scales * len(batch) / weights[:, None, None]
        observed_counts: Counter[str] = Counter()

        def observe(matrix: Matrix, inputs: Float32Array, gradients: Float32Array) -> None:
            start = observed_counts[matrix.name]
            observed_counts[matrix.name] = stop = min(start + len(inputs), count)
            if start == stop:
                return
            rows = (
                self._build_input_rows(matrix, inputs[: stop - start]) * input_scales[start:stop],
                gradients[: stop - start] * gradient_scales[start:stop],
            )
            for block in list_blocks(matrix, self._recipe):
                columns = rows[block.axis].reshape(-1, matrix.shape[block.axis])[:, block.indices]
                product = columns.T @ columns
                if block.name in self.factors:
                    product += self.factors[block.name]
                self.factors[block.name] = product

        return task.compute_gradient(batch, observe)

    def pack_factors(self, layout: ParameterLayout) -> Tensors:
        """Return the lower triangle of each factor, which is 0 if the model skipped its layer."""
        return {
            name: pack_factor(self.factors[name])
            if name in self.factors
            else np.zeros(shape, np.float32)
            for name, shape in get_factor_shapes(layout, self._recipe).items()
        }

    def _build_input_rows(self, matrix: Matrix, inputs: Float32Array) -> Float32Array:
        """Append the bias input, and for a convolution each tile's mean row.

        Positions of one tile are correlated, which the mean row accounts for.
        """
        tile_count, row_count, input_count = inputs.shape
        rows = np.ones((tile_count, row_count + (row_count > 1), matrix.shape[0]), np.float32)
        rows[:, :row_count, :input_count] = inputs
        if row_count > 1:
            pooled_weight = self._recipe.pooled_weight
            pooling = np.full(row_count, (pooled_weight / row_count) ** 0.5, np.float32)
            rows[:, -1] = pooling @ rows[:, :-1]
            rows *= (row_count * (1 + pooled_weight)) ** -0.5
        return rows


def apply_inverses(
    values: Float32Array, blocks: tuple[Block, ...], inverses: Tensors
) -> Float32Array:
    """Return values[inputs, outputs] times the block-diagonal inverses on both sides."""
    result = values.copy()
    for block in blocks:
        if block.axis == INPUT_AXIS:
            result[block.indices] = inverses[block.name] @ result[block.indices]
        else:
            result[:, block.indices] = result[:, block.indices] @ inverses[block.name]
    return result


class FactorFlops(NamedTuple):
    estimation: float
    """Per tile. A symmetric product computes half of its elements."""
    inversion: float
    """Of all blocks, by LU decomposition."""
    application: float


def count_factor_flops(layout: ParameterLayout, recipe: Recipe) -> FactorFlops:
    estimation = inversion = application = 0.0
    for matrix in layout.matrices:
        row_count = matrix.rows_per_tile + (matrix.rows_per_tile > 1)
        for block in list_blocks(matrix, recipe):
            estimation += row_count * block.size * (block.size + 4)
            inversion += 8 / 3 * block.size**3
            application += 2 * block.size**2 * matrix.shape[1 - block.axis]
    return FactorFlops(estimation, inversion, application)
