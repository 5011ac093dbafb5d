"""One gradient a round. Its mean over the satellites does not depend on where the tiles are."""

import math

from orbital_rebalancer.base.arrays import Float32Array, IntArray
from orbital_rebalancer.training.algorithms.interface import ClientAlgorithm, LocalTask

BATCH_MULTIPLE = 8
"""Lets a model keep its buffers when the sample count changes slightly between rounds."""
MAX_UNPADDED_COUNT = 4


class OneGradient(ClientAlgorithm):
    """Returns the negative mean gradient. batch_size only bounds the tiles of one pass."""

    def train(self, task: LocalTask) -> Float32Array:
        sample_count = len(task.labels)
        batches = task.iterate_batches(self.get_batch_size(sample_count))
        batch = next(batches)
        change = self.compute_gradient(task, batch) * (-len(batch) / sample_count)
        for batch in batches:
            change += self.compute_gradient(task, batch) * (-len(batch) / sample_count)
        return change

    def get_batch_size(self, sample_count: int) -> int:
        if sample_count <= min(MAX_UNPADDED_COUNT, self.recipe.batch_size):
            return sample_count
        size = sample_count / math.ceil(sample_count / self.recipe.batch_size)
        return min(BATCH_MULTIPLE * math.ceil(size / BATCH_MULTIPLE), self.recipe.batch_size)

    def compute_gradient(self, task: LocalTask, batch: IntArray) -> Float32Array:
        return task.compute_gradient(batch)
