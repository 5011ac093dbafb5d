"""Local steps that a satellite preconditions with its own Kronecker factors.

No factor crosses a link. It needs the fewest rounds, but only if satellites hold most classes.
"""

import math

import numpy as np

from orbital_rebalancer.base.arrays import Float32Array
from orbital_rebalancer.training.algorithms.factors import (
    INPUT_AXIS,
    FactorEstimator,
    FirstTilesClient,
    apply_inverses,
    count_factor_flops,
    count_refresh_steps,
    get_layer_ratio,
    list_blocks,
)
from orbital_rebalancer.training.algorithms.interface import LocalTask
from orbital_rebalancer.training.models.model import Tensors


class LocalKfac(FirstTilesClient):
    """Every refresh_samples, the factors are replaced by those of the latest batches.

    The first step has no earlier batches, so it takes that many samples as one batch.
    """

    def train(self, task: LocalTask) -> Float32Array:
        recipe, sample_count = self.recipe, len(task.labels)
        period, window = self._plan_factor_steps()
        first_batch = task.order[: window * recipe.batch_size]
        batches = [first_batch, *task.iterate_batches(recipe.batch_size, len(first_batch))]
        estimator = FactorEstimator(recipe, len(first_batch))
        momentum = np.zeros(self.layout.size, np.float32)
        used_count = 0
        for index, batch in enumerate(batches):
            if index and -index % period == window - 1 and index + window < len(batches):
                estimator = FactorEstimator(recipe, window * recipe.batch_size)
            gradient = estimator.compute_gradient(task, batch)
            if index % period == 0:
                inverses = self._invert_factors(estimator.factors)
            direction = self._precondition_gradient(gradient, inverses)
            step_size = task.learning_rate * min(len(batch) / recipe.batch_size, 1)
            step_size *= 1 + (recipe.final_rate_ratio - 1) * used_count / sample_count
            norm = math.sqrt(abs(np.dot(direction, gradient)))
            direction *= step_size / max(1, norm / recipe.gradient_clip)
            if recipe.local_momentum:
                momentum += (1 - recipe.local_momentum) * (direction - momentum)
                direction = momentum
            task.model.parameters -= direction
            used_count += len(batch)
        return task.model.parameters - task.start_parameters

    def _plan_factor_steps(self) -> tuple[int, int]:
        """Return the steps between two inversions, and how many of them yield the factors."""
        period = count_refresh_steps(self.recipe)
        return period, math.ceil(self.recipe.statistics_share * period)

    def _invert_factors(self, factors: Tensors) -> Tensors:
        recipe, inverses = self.recipe, {}
        for matrix in self.layout.matrices:
            for block in list_blocks(matrix, recipe):
                if block.name not in factors:  # the model skipped the layer
                    continue
                factor, identity = factors[block.name], np.eye(block.size, dtype=np.float32)
                mean_eigenvalue = float(factor.trace()) / block.size + 1e-20
                if block.axis == INPUT_AXIS:
                    damping = recipe.input_damping
                    scale = get_layer_ratio(self.layout, recipe, matrix) / mean_eigenvalue
                else:
                    damping = recipe.output_damping
                    scale = 1 + damping
                inverse = np.linalg.inv(factor / mean_eigenvalue + damping * identity)
                inverses[block.name] = np.asarray(scale * inverse, np.float32)
        return inverses

    def _precondition_gradient(self, gradient: Float32Array, inverses: Tensors) -> Float32Array:
        direction = gradient * self.recipe.vector_ratio
        for matrix in self.layout.matrices:
            if (blocks := list_blocks(matrix, self.recipe)) and blocks[0].name in inverses:
                matrix.write(direction, apply_inverses(matrix.read(gradient), blocks, inverses))
        return direction

    def count_flops(self) -> tuple[float, float]:
        estimation = count_factor_flops(self.layout, self.recipe).estimation
        ((tile_count, flops),) = self.list_first_tile_flops()
        return estimation - flops, tile_count * flops

    def list_first_tile_flops(self) -> tuple[tuple[int, float], ...]:
        """This completes the factors of the first window, beyond every sample's share."""
        estimation = count_factor_flops(self.layout, self.recipe).estimation
        period, window = self._plan_factor_steps()
        return ((window * self.recipe.batch_size, (1 - window / period) * estimation),)

    def count_parameter_flops(self) -> tuple[float, float]:
        flops, (period, _) = count_factor_flops(self.layout, self.recipe), self._plan_factor_steps()
        step = flops.application + (4 if self.recipe.local_momentum else 1) * self.layout.size
        return (step + flops.inversion / period) / self.recipe.batch_size, flops.inversion
