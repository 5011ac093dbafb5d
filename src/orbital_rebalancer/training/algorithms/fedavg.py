"""Local SGD and server momentum: FedAvg (McMahan et al. 2017) and FedAvgM (Hsu et al. 2019)."""

import math

import numpy as np

from orbital_rebalancer.base.arrays import Float32Array
from orbital_rebalancer.training.algorithms.interface import (
    ClientAlgorithm,
    LocalTask,
    ServerOptimizer,
    ServerTask,
)


class LocalSgd(ClientAlgorithm):
    """One pass of SGD. A last partial batch takes a shorter step, so all samples weigh the same."""

    def train(self, task: LocalTask) -> Float32Array:
        recipe, sample_count = self.recipe, len(task.labels)
        batch_size = min(recipe.batch_size, sample_count)
        for index, batch in enumerate(task.iterate_batches(batch_size)):
            gradient = task.compute_gradient(batch)
            self.correct_gradient(task, gradient, len(batch))
            step_size = task.learning_rate * len(batch) / batch_size
            step_size *= 1 + (recipe.final_rate_ratio - 1) * index * batch_size / sample_count
            norm = math.sqrt(np.dot(gradient, gradient))
            if norm > recipe.gradient_clip:
                step_size *= recipe.gradient_clip / norm
            gradient *= step_size
            task.model.parameters -= gradient
        return task.model.parameters - task.start_parameters

    def correct_gradient(self, task: LocalTask, gradient: Float32Array, tile_count: int) -> None:
        """Modify the mean gradient of tile_count tiles in place, before it is clipped."""


class ServerMomentum(ServerOptimizer):
    def compute_step(self, task: ServerTask) -> Float32Array:
        step = np.float32(task.learning_rate) * task.change
        if "momentum" in task.state:
            step += np.float32(self.recipe.server_momentum) * task.state["momentum"]
        task.state["momentum"] = step
        return step
