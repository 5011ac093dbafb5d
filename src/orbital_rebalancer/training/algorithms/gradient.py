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
        batches = task.iterate_batches(self.get_batch_size(len(task.labels)))
        terms = (
            self.compute_gradient(task, batch) * np.float32(-len(batch) / len(task.labels))
            for batch in batches
        )
        change = next(terms)
        for term in terms:
            change += term
        return change

    def get_batch_size(self, sample_count: int) -> int:
        size = sample_count / math.ceil(sample_count / self.recipe.batch_size)
        return min(BATCH_MULTIPLE * math.ceil(size / BATCH_MULTIPLE), self.recipe.batch_size)

    def compute_gradient(self, task: LocalTask, batch: IntArray) -> Float32Array:
        return task.compute_gradient(batch)
