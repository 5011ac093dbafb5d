"""The loss weights and logit offsets that make skewed samples train a class-balanced model."""

import numpy as np

from orbital_rebalancer.base.arrays import Float32Array, FloatArray, IntArray
from orbital_rebalancer.records.recipe import Recipe

PRIOR_FLOOR = 1e-4
"""Added to a class mix before the logarithm, so that absent classes stay finite."""


def compute_class_weights(recipe: Recipe, round_mix: Float32Array) -> Float32Array | None:
    """Return each class's loss weight, if any. Their mean over round_mix is 1."""
    if not (recipe.max_class_weight and any(round_mix.tolist())):
        return None
    weights = 1 / np.maximum(len(round_mix) * round_mix, 1 / recipe.max_class_weight)
    return np.asarray(weights / (weights @ round_mix), np.float32)


def compute_logit_offsets(
    recipe: Recipe, class_counts: IntArray, round_mix: Float32Array, weights: Float32Array | None
) -> Float32Array:
    """Return the logit offsets of a satellite that has class_counts samples.

    The class weights balance round_mix, the classes of all satellites' samples, as far as
    max_class_weight allows. The offsets correct for the imbalance that remains, so that a class
    which misses a round is not unlearned.
    """
    if weights is not None and not recipe.logit_adjustment:
        return np.asarray(np.log(weights * round_mix + PRIOR_FLOOR), np.float32)
    local_mix: FloatArray = class_counts / class_counts.sum()
    if weights is None:
        return (recipe.logit_adjustment * np.log(local_mix + PRIOR_FLOOR)).astype(np.float32)
    offsets = recipe.logit_adjustment * np.log(weights * local_mix + PRIOR_FLOOR)
    offsets += (1 - recipe.logit_adjustment) * np.log(weights * round_mix + PRIOR_FLOOR)
    return np.asarray(offsets, np.float32)
