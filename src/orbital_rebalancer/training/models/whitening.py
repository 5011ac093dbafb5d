"""The second moments of the first layer's inputs, and the whitening that follows from them.

Satellites measure them during their ordinary gradient, while the broadcast asks for it. They travel
as exact integers, since the small eigenvalues matter most and would not survive quantization.
"""

import math

import numpy as np

from orbital_rebalancer.base.arrays import Float32Array, IntArray
from orbital_rebalancer.records.recipe import Recipe
from orbital_rebalancer.training.algorithms.factors import pack_factor, unpack_factor
from orbital_rebalancer.training.models.layout import Matrix, ParameterLayout
from orbital_rebalancer.training.server_state import ServerState

ROWS_PER_UPDATE = 32
SUFFICIENT_ROW_COUNT = 8192
MAX_MOMENT_SHARE = 0.05
"""A first layer is not whitened if it has more moments than this share of the parameters."""
MOMENT_SCALE = 2**20
MAX_INPUT = 2.0**10
"""With this bound on an input, the moments of 2^17 updates cannot overflow."""
DAMPING = 0.001
"""Added to each eigenvalue, relative to their mean."""


def can_whiten(layout: ParameterLayout) -> bool:
    """Return whether the model is new, and its first layer observable and narrow."""
    if layout.is_pretrained or not (layout.matrices and layout.matrices[0].rows_per_tile):
        return False
    if layout.matrices[0].name in layout.loaded_names:
        return False
    return math.comb(layout.matrices[0].input_count + 1, 2) <= MAX_MOMENT_SHARE * layout.whole_size


def count_moment_values(layout: ParameterLayout, recipe: Recipe) -> int:
    """Return the length of an update's moments: a row count and a triangle, or nothing."""
    if not (recipe.whitening_power and can_whiten(layout)):
        return 0
    return 1 + math.comb(layout.matrices[0].input_count + 1, 2)


def count_whitening_flops(layout: ParameterLayout, recipe: Recipe) -> tuple[float, float]:
    """Return the operations of a satellite and of the server, in a round that measures."""
    if not count_moment_values(layout, recipe):
        return 0.0, 0.0
    size, output_count = layout.matrices[0].shape
    return ROWS_PER_UPDATE * size**2, 11.0 * size**3 + 6 * size**2 * output_count


def needs_moments(state: ServerState) -> bool:
    """state holds the tensors that add_moments returned last, or none."""
    return "moments" not in state or bool(state["moments"][0] < SUFFICIENT_ROW_COUNT)


class MomentEstimator:
    """A LayerObserver that measures random rows of the first batch that it sees."""

    def __init__(self, layout: ParameterLayout, recipe: Recipe, rng: np.random.Generator) -> None:
        self._layout, self._rng = layout, rng
        self.moments: IntArray = np.zeros(count_moment_values(layout, recipe), np.int64)

    def observe(self, matrix: Matrix, inputs: Float32Array, gradients: Float32Array) -> None:
        if matrix.name != self._layout.matrices[0].name or self.moments[0]:
            return
        rows = inputs.reshape(-1, matrix.input_count)
        rows = rows[self._rng.permutation(len(rows))[:ROWS_PER_UPDATE]]
        rows = np.nan_to_num(rows).clip(-MAX_INPUT, MAX_INPUT)
        self.moments[0] = len(rows)
        self.moments[1:] = np.rint(MOMENT_SCALE * pack_factor(rows.T @ rows))


def add_moments(matrix: Matrix, power: float, state: ServerState, moments: IntArray) -> ServerState:
    """Return the summed "moments", and the "matrix" that maps whitened weights to real ones.

    That is the moments to the -power, scaled to keep the outputs' variance, with 1 for the bias.
    """
    if not moments[1:].any():
        return state
    total, size = moments + state.get("moments", 0), matrix.input_count
    means = unpack_factor((total[1:] / total[0]).astype(np.float32), size).astype(np.float64)
    eigenvalues, basis = np.linalg.eigh(means * (size / means.trace()))
    # Few rows underestimate the small eigenvalues.
    damping = DAMPING + (size / total[0]) ** 4
    gains = (np.maximum(eigenvalues, 0) + damping) ** -power
    gains *= np.sqrt(size / (eigenvalues @ gains**2))
    whitening = np.eye(matrix.shape[0], dtype=np.float32)
    whitening[:size, :size] = (basis * gains) @ basis.T
    return {"moments": total, "matrix": whitening}
