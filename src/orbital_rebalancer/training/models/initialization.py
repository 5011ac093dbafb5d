"""Turns a new model's random weights into ones that train faster (journal/shampoo.md)."""

import math

import numpy as np

from orbital_rebalancer.base.arrays import Float32Array
from orbital_rebalancer.training.models.layout import ParameterLayout


def condition_weights(
    layout: ParameterLayout, parameters: Float32Array, scale: float, whitening: Float32Array | None
) -> Float32Array:
    """Bound each new matrix by scale times the norm of He initialization, and whiten the first."""
    parameters = parameters.copy()
    for matrix in layout.matrices:
        if matrix.name in layout.loaded_names:
            continue
        weight = matrix.get_weight(parameters)
        max_norm = scale * math.sqrt(2 * matrix.output_count)
        weight *= max_norm / max(float(np.linalg.norm(weight)), max_norm)
    if whitening is not None:
        weight = layout.matrices[0].get_weight(parameters)
        weight[:] = whitening[: len(weight), : len(weight)] @ weight
    return parameters
