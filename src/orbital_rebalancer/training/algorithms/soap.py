"""SOAP (Vyas et al. 2024) on the server: Adam in the eigenbases of each matrix's changes.

It needs nothing from the satellites but the change. A side longer than Recipe.max_factor_size
keeps the standard basis.
"""

import numpy as np

from orbital_rebalancer.base.arrays import Float32Array
from orbital_rebalancer.training.algorithms.factors import get_layer_ratio
from orbital_rebalancer.training.algorithms.fedadam import divide_by_deviation
from orbital_rebalancer.training.algorithms.interface import ServerOptimizer, ServerTask
from orbital_rebalancer.training.models.layout import Matrix, Segment, write_parts

MAX_DIRECTION = 2.0
"""Bound on each rotated element, for directions whose variance the new basis underestimates."""


def _multiply_axis(values: Float32Array, axis: int, matrix: Float32Array) -> Float32Array:
    return matrix @ values if axis == 0 else values @ matrix.T


class ServerSoap(ServerOptimizer):
    is_normalized = True

    def compute_step(self, task: ServerTask) -> Float32Array:
        mean = task.update_average("mean", task.change, self.recipe.server_momentum)
        step = np.zeros_like(mean)

        def compute_part_step(part: Matrix | Segment) -> Float32Array:
            ratio = self.recipe.vector_ratio
            if isinstance(part, Matrix):
                ratio = get_layer_ratio(self.layout, self.recipe, part)
            direction = self._compute_direction(task, part, part.read(mean))
            rate = task.learning_rate * ratio
            if self.layout.is_pretrained and part in self.layout.matrices[:-1]:
                rate *= self._compute_fine_tuning_ratio(part.read(task.parameters), direction)
            return rate * direction

        write_parts(step, self.layout.trainable, compute_part_step)
        return step

    def _compute_fine_tuning_ratio(self, weights: Float32Array, direction: Float32Array) -> float:
        """Bound the step relative to pretrained weights, whose scale depends on their training."""
        max_norm = self.recipe.max_relative_step * max(float(np.linalg.norm(weights)), 1.0)
        norm = self.recipe.server_learning_rate * float(np.linalg.norm(direction))
        return max_norm / max(norm, max_norm)

    def _list_rotated_axes(self, part: Matrix | Segment) -> list[int]:
        if isinstance(part, Segment):
            return []
        return [axis for axis in (0, 1) if part.shape[axis] <= self.recipe.max_factor_size]

    def _compute_direction(
        self, task: ServerTask, part: Matrix | Segment, mean: Float32Array
    ) -> Float32Array:
        state, decay = task.state, self.recipe.second_moment_decay
        change = rotated_change = part.read(task.change)
        variance_name = f"{part.name}/variance"
        bases = {}
        for axis in self._list_rotated_axes(part):
            rows = change.T if axis else change
            covariance = task.update_average(f"{part.name}/covariance{axis}", rows @ rows.T, decay)
            basis = np.linalg.eigh(covariance.astype(np.float64))[1].astype(np.float32)
            basis_name = f"{part.name}/basis{axis}"
            if basis_name in state:
                overlaps = (basis.T @ state[basis_name]) ** 2
                state[variance_name] = _multiply_axis(state[variance_name], axis, overlaps)
            bases[axis] = state[basis_name] = basis
            mean = _multiply_axis(mean, axis, basis.T)
            rotated_change = _multiply_axis(rotated_change, axis, basis.T)
        variance = task.update_average(variance_name, rotated_change**2, decay)
        direction = divide_by_deviation(mean, variance, self.recipe.output_damping)
        direction.clip(-MAX_DIRECTION, MAX_DIRECTION, out=direction)
        for axis, basis in bases.items():
            direction = _multiply_axis(direction, axis, basis)
        return direction

    def count_flops(self) -> float:
        flops = super().count_flops()
        for matrix in self.layout.matrices:
            for axis in self._list_rotated_axes(matrix):
                size = matrix.shape[axis]
                flops += 11 * size**3 + 9 * size**2 * matrix.shape[1 - axis]
        return flops
