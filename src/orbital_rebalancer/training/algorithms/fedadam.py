"""FedAdam (Reddi et al. 2021), with the bias correction of Adam."""

import numpy as np

from orbital_rebalancer.base.arrays import Float32Array
from orbital_rebalancer.training.algorithms.interface import ServerOptimizer, ServerTask


def divide_by_deviation(mean: Float32Array, variance: Float32Array, damping: float) -> Float32Array:
    """Return Adam's direction. Its epsilon is damping times the mean deviation."""
    deviation = np.sqrt(variance)
    deviation += damping * deviation.mean() + 1e-20
    return np.divide(mean, deviation, out=deviation)


class ServerAdam(ServerOptimizer):
    is_normalized = True

    def compute_step(self, task: ServerTask) -> Float32Array:
        recipe = self.recipe
        mean = task.update_average("mean", task.change, recipe.server_momentum)
        variance = task.update_average("variance", task.change**2, recipe.second_moment_decay)
        return task.learning_rate * divide_by_deviation(mean, variance, recipe.output_damping)
