"""Turns a new model's random weights into ones that train faster (journal/shampoo.md)."""

import itertools
import math

import numpy as np

from orbital_rebalancer.base.arrays import Float32Array
from orbital_rebalancer.records.recipe import Recipe
from orbital_rebalancer.training.layout import Matrix, ParameterLayout

KERNEL_POSITION_COUNTS = (9, 25, 49)
"""Of the convolutions that have a center."""
MIRRORS_FILTERS = True


def condition_weights(
    layout: ParameterLayout,
    recipe: Recipe,
    parameters: Float32Array,
    whitening: Float32Array | None,
) -> Float32Array:
    """Return parameters with smaller weights, partly identity inner layers and whitened filters."""
    parameters = parameters.copy()
    for matrix in layout.matrices:
        weight = matrix.get_weight(parameters)
        max_norm = recipe.initial_scale * math.sqrt(2 * matrix.output_count)
        weight *= max_norm / max(float(np.linalg.norm(weight)), max_norm)
    for previous, matrix in itertools.pairwise(layout.matrices[:-1]):
        _mix_with_identity(matrix, previous.output_count, recipe.identity_weight, parameters)
    if whitening is not None:
        weight = layout.matrices[0].get_weight(parameters)
        # Behind a ReLU, a pair of filters with opposite signs loses nothing of its input.
        pair_count = weight.shape[1] // 2 * MIRRORS_FILTERS
        weight[:, pair_count : 2 * pair_count] = -weight[:, :pair_count]
        weight[:] = whitening[: len(weight), : len(weight)] @ weight
    return parameters


def _mix_with_identity(
    matrix: Matrix, channel_count: int, share: float, parameters: Float32Array
) -> None:
    """Make the first outputs partly repeat the channel_count outputs of the layer before."""
    position_count, remainder = divmod(matrix.input_count, channel_count)
    is_convolution = matrix.is_transposed and position_count in KERNEL_POSITION_COUNTS
    is_square = channel_count == matrix.input_count == matrix.output_count
    if remainder or channel_count > matrix.output_count or not (is_convolution or is_square):
        return
    weight, channels = matrix.get_weight(parameters), np.arange(channel_count)
    gain = float(np.linalg.norm(weight)) / math.sqrt(2 * matrix.output_count)
    weight[:, :channel_count] *= 1 - share
    weight[position_count * channels + position_count // 2, channels] += share * gain
