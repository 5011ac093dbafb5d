"""One gradient a round. Its mean over the satellites does not depend on where the tiles are."""

import math

import numpy as np

from orbital_rebalancer.base.arrays import Float32Array, IntArray
from orbital_rebalancer.training.algorithms.interface import ClientAlgorithm, LocalTask

BATCH_MULTIPLE = 8
"""Lets a model keep its buffers when the sample count changes slightly between rounds."""


class OneGradient(ClientAlgorithm):
    """Returns the negative mean gradient. batch_size only bounds the tiles of one pass."""

    def train(self, task: LocalTask) -> Float32Array:
        change = np.zeros(self.layout.size, np.float32)
        for batch in task.iterate_batches(self.get_batch_size(len(task.labels))):
            gradient = self.compute_gradient(task, batch)
            gradient *= len(batch) / len(task.labels)
            change -= gradient
        return change

    def get_batch_size(self, sample_count: int) -> int:
        size = sample_count / math.ceil(sample_count / self.recipe.batch_size)
        return min(BATCH_MULTIPLE * math.ceil(size / BATCH_MULTIPLE), self.recipe.batch_size)

    def compute_gradient(self, task: LocalTask, batch: IntArray) -> Float32Array:
        return task.compute_gradient(batch)
