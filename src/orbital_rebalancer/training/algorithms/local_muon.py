"""Local Muon steps (Jordan et al. 2024), after whitening by the satellite's own input factors.

No factor crosses a link. On deep models it needs the fewest rounds, but only if satellites hold
most classes. journal/deep-model-recipes.md has the measurements.
"""

import math

import numpy as np

from orbital_rebalancer.base.arrays import Float32Array
from orbital_rebalancer.training.algorithms.factors import (
    FactorEstimator,
    FirstTilesClient,
    apply_inverses,
    count_factor_flops,
    count_refresh_steps,
    get_layer_ratio,
    list_blocks,
)
from orbital_rebalancer.training.algorithms.interface import LocalTask
from orbital_rebalancer.training.models.layout import Matrix
from orbital_rebalancer.training.models.model import Tensors

NEWTON_SCHULZ_COEFFICIENTS = (3.4445, -4.775, 2.0315)
NEWTON_SCHULZ_STEP_COUNT = 3
LOCAL_WEIGHT_DECAY = 0.005
ELEMENTWISE_FLOPS = 16
"""Per parameter and step: momentum, two normalizations and weight decay."""


def orthogonalize_matrix(values: Float32Array) -> Float32Array:
    """Keep the singular vectors, and move all but the smallest singular values towards 1."""
    is_wide = values.shape[0] < values.shape[1]
    tall = _scale_norm(values.T if is_wide else values, 1.0)
    linear, cubic, quintic = NEWTON_SCHULZ_COEFFICIENTS
    identity = np.eye(tall.shape[1], dtype=np.float32)
    for _ in range(NEWTON_SCHULZ_STEP_COUNT):
        gram = tall.T @ tall
        tall = tall @ (linear * identity + cubic * gram + quintic * gram @ gram)
    return tall.T if is_wide else tall


def _scale_norm(values: Float32Array, norm: float) -> Float32Array:
    return values * np.float32(norm / (float(np.linalg.norm(values)) + 1e-20))


class LocalMuon(FirstTilesClient):
    """A step moves each output's weights by learning_rate in root-mean-square length.

    The first batch of every refresh_samples also updates the factors.
    """

    def train(self, task: LocalTask) -> Float32Array:
        recipe, parameters = self.recipe, task.model.parameters
        momentum = np.zeros(self.layout.size, np.float32)
        factors: Tensors = {}
        inverses: Tensors = {}
        for index, batch in enumerate(task.iterate_batches(recipe.batch_size)):
            is_refresh = index % count_refresh_steps(recipe) == 0
            estimator = FactorEstimator(recipe, len(batch) * is_refresh)
            step = estimator.compute_gradient(task, batch)
            for name, factor in estimator.factors.items():
                factor *= len(factor) / (float(factor.trace()) + 1e-20)
                factors[name] = (factor + factors.get(name, factor)) / 2
                damping = recipe.input_damping * np.eye(len(factor), dtype=np.float32)
                inverses[name] = np.linalg.inv(factors[name] + damping).astype(np.float32)
            momentum += (1 - recipe.local_momentum) * (step - momentum)
            step += recipe.local_momentum * (momentum - step)
            for matrix in self.layout.matrices:
                skipped = [s for s in matrix.ranges if not self.layout.has_gradient(s, step)]
                direction = self._compute_direction(matrix, matrix.read(step), inverses)
                matrix.write(step, direction + LOCAL_WEIGHT_DECAY * matrix.read(parameters))
                for span in skipped:
                    step[span] = 0
            for vector in self.layout.vectors:
                norm = recipe.vector_ratio * math.sqrt(vector.size)
                vector.write(step, _scale_norm(vector.read(step), norm))
            step *= task.learning_rate * len(batch) / recipe.batch_size
            parameters -= step
        return parameters - task.start_parameters

    def _compute_direction(
        self, matrix: Matrix, gradient: Float32Array, inverses: Tensors
    ) -> Float32Array:
        blocks = tuple(
            block for block in list_blocks(matrix, self.recipe) if block.name in inverses
        )
        direction = orthogonalize_matrix(apply_inverses(gradient, blocks, inverses))
        ratio = get_layer_ratio(self.layout, self.recipe, matrix)
        return _scale_norm(direction, ratio * math.sqrt(matrix.output_count))

    def count_flops(self) -> tuple[float, float]:
        estimation = count_factor_flops(self.layout, self.recipe).estimation
        ((tile_count, flops),) = self.list_first_tile_flops()
        return estimation - flops, tile_count * flops

    def list_first_tile_flops(self) -> tuple[tuple[int, float], ...]:
        """This completes the factors of the first batch, beyond every sample's share."""
        estimation = count_factor_flops(self.layout, self.recipe).estimation
        return ((self.recipe.batch_size, (1 - 1 / count_refresh_steps(self.recipe)) * estimation),)

    def count_parameter_flops(self) -> tuple[float, float]:
        flops, batch_size = count_factor_flops(self.layout, self.recipe), self.recipe.batch_size
        step = flops.application + ELEMENTWISE_FLOPS * self.layout.size
        for short, long in (sorted(matrix.shape) for matrix in self.layout.matrices):
            # The Gram matrix is symmetric, so it takes half the operations of the last product.
            step += NEWTON_SCHULZ_STEP_COUNT * (3 * long + 2 * short + 6) * short**2
        step += flops.inversion / count_refresh_steps(self.recipe)
        return step / batch_size, flops.inversion
