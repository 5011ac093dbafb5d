"""Solves a linear classifier from sums over its inputs, by linear discriminant analysis.

The sums do not depend on which satellite holds which class. journal/cheap-fine-tuning.md has the
measurements.
"""

import math

import numpy as np

from orbital_rebalancer.base.arrays import Float32Array, FloatArray
from orbital_rebalancer.training.algorithms.factors import pack_factor, unpack_factor
from orbital_rebalancer.training.algorithms.interface import (
    Algorithm,
    ClientAlgorithm,
    LocalTask,
    ServerOptimizer,
    ServerTask,
)
from orbital_rebalancer.training.models.layout import Matrix
from orbital_rebalancer.training.models.model import TensorShapes

RIDGE = 0.5
"""Added to the covariance's diagonal, relative to the features' mean variance."""
MEAN_LOGIT = 2.0
"""A class's logit at its mean features. Larger logits leave fine-tuning too small gradients."""
MIN_VARIANCE = 1e-12


class FeatureStatistics(ClientAlgorithm):
    """The mean product of features, and as the classifier's matrix that of features and labels.

    The labels are one-hot, so the matrix's bias row holds each class's share of the samples.
    """

    def train(self, task: LocalTask) -> Float32Array:
        (head,), sample_count = self.layout.matrices, len(task.labels)
        parts: list[Float32Array] = []

        def record_features(_: Matrix, inputs: Float32Array, gradients: Float32Array) -> None:
            parts.append(inputs[:, 0].copy())

        for batch in task.iterate_batches(self.recipe.batch_size):
            task.compute_gradient(batch, record_features)
        features, sums = np.concatenate(parts), np.zeros(head.shape, np.float32)
        count = np.float32(sample_count)
        task.statistics["moments"] = pack_factor(features.T @ features) / count
        np.add.at(sums.T, task.labels[task.order], np.insert(features, head.input_count, 1, axis=1))
        change = np.empty(self.layout.size, np.float32)
        head.write(change, sums / count)
        return change

    def get_statistic_shapes(self) -> TensorShapes:
        return {"moments": (math.comb(self.layout.matrices[0].input_count + 1, 2),)}

    def count_parameter_flops(self) -> tuple[float, float]:
        feature_count = self.layout.matrices[0].input_count
        return feature_count * (feature_count + 2), feature_count**2 / 2 + self.layout.size


def compute_sum_bound(moments: Float32Array) -> float:
    """Return a bound, with a margin for rounding, on an intact change of FeatureStatistics.

    A share is at most 1, and a mean at most the root of its feature's moment. Either may dominate.
    """
    return 1.001 * math.sqrt(max(float(moments.max(initial=0)), 1))


def solve_discriminant(moments: FloatArray, sums: FloatArray) -> FloatArray:
    """Return the classifier[feature + 1, class] for equal priors. An absent class gets zeros.

    moments and sums are the means of FeatureStatistics.
    """
    classifier, is_present = np.zeros_like(sums), sums[-1] > 0
    if is_present.sum() < 2:
        return classifier
    means = sums[:-1, is_present] / sums[-1, is_present]
    center = means.mean(axis=1, keepdims=True)
    covariance, offsets = moments - means @ sums[:-1, is_present].T, means - center
    variance = max(covariance.trace(), 0) / len(moments) + float(np.square(offsets).mean())
    ridge = RIDGE * max(variance, MIN_VARIANCE)
    weights = np.linalg.solve(covariance + ridge * np.eye(len(moments)), offsets)
    biases = -0.5 * (weights * (means + center)).sum(axis=0)
    mean_logit = 0.5 * (weights * offsets).sum(axis=0).mean()
    classifier[:, is_present] = np.vstack([weights, biases]) * min(
        MEAN_LOGIT / max(mean_logit, MIN_VARIANCE), 1
    )
    return classifier


class DiscriminantSolver(ServerOptimizer):
    """Its step replaces the classifier."""

    def compute_step(self, task: ServerTask) -> Float32Array:
        (head,), solution = self.layout.matrices, np.empty_like(task.parameters)
        moments = unpack_factor(task.statistics["moments"], head.input_count)
        sums = head.read(task.change).astype(np.float64)
        classifier = solve_discriminant(moments.astype(np.float64), sums)
        head.write(solution, classifier.astype(np.float32))
        return solution - task.parameters

    def count_flops(self) -> float:
        """An LU decomposition, and for each class an outer product and two substitutions."""
        size, class_count = self.layout.matrices[0].shape
        return super().count_flops() + 2 / 3 * size**3 + (4 * class_count + 4) * size**2


HEAD_ALGORITHM = Algorithm(FeatureStatistics, DiscriminantSolver)
