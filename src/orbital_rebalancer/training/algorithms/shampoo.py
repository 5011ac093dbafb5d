"""Shampoo on the server, with Kronecker factors from the mean gradients alone.

For a gradient g, the factors are moving averages of A = g G^-1 g^T and G = g^T A^-1 g. The step is
A^-input_power M G^-output_power at a fixed root mean square, for the momentum M.

A factor is kept in its own eigenbasis, which is recomputed every Recipe.refresh_rounds. In between,
its diagonal stands for the eigenvalues. The basis and the correlations off the diagonal are stored
as float16, because a leadership transfer ships them. A side longer than Recipe.max_factor_size gets
a block-diagonal factor. journal/shampoo.md has the measurements.
"""

import math
from typing import NamedTuple

import numpy as np

from orbital_rebalancer.base.arrays import Float32Array
from orbital_rebalancer.records.recipe import Stage
from orbital_rebalancer.training.algorithms.factors import (
    INPUT_AXIS,
    OUTPUT_AXIS,
    Block,
    get_layer_ratio,
    pack_factor,
    split_axis,
    unpack_factor,
)
from orbital_rebalancer.training.algorithms.interface import ServerOptimizer, ServerTask
from orbital_rebalancer.training.models.layout import Matrix, Segment, write_parts
from orbital_rebalancer.training.models.stages import get_binomial_filter
from orbital_rebalancer.training.server_state import ServerState

MOMENTUM_WEIGHT_POWER = 0.35
"""A moving average's decay is raised to this power of the round's weight."""
FACTOR_WEIGHT_POWER = 0.7
MIN_LOSS = 1e-6
FACTOR_RAMP_ROUNDS = 2
EIGENVALUE_SHIFT = 0.01
"""Keeps float32 LAPACK convergent when inactive units give rows of zeros."""
MIN_VARIANCE = 1e-30
MIN_DIAGONAL = 1e-12


def _compute_rms(values: Float32Array) -> float:
    return math.sqrt(float(np.vdot(values, values)) / values.size + MIN_VARIANCE)


class _Factor(NamedTuple):
    """One block of a factor: basis @ values @ basis.T."""

    block: Block
    basis: Float32Array
    values: Float32Array


def _load_factor(state: ServerState, block: Block) -> _Factor:
    if len(state.get(f"{block.name}/scales", ())) != block.size:
        identity = np.eye(block.size, dtype=np.float32)
        return _Factor(block, identity, identity)
    scales = state[f"{block.name}/scales"]
    correlations = unpack_factor(state[f"{block.name}/correlations"], block.size)
    basis = state[f"{block.name}/basis"].astype(np.float32)
    return _Factor(block, basis, correlations * np.outer(scales, scales))


def _store_factor(state: ServerState, factor: _Factor) -> None:
    name, scales = factor.block.name, np.sqrt(np.maximum(factor.values.diagonal(), MIN_DIAGONAL))
    correlations = pack_factor(factor.values / np.outer(scales, scales))
    state[f"{name}/scales"] = scales
    state[f"{name}/correlations"] = correlations.astype(np.float16)
    state[f"{name}/basis"] = factor.basis.astype(np.float16)


def _refresh_basis(factor: _Factor) -> _Factor:
    shift = EIGENVALUE_SHIFT * np.eye(factor.block.size, dtype=np.float32)
    eigenvalues, basis = np.linalg.eigh(factor.basis @ factor.values @ factor.basis.T + shift)
    values = np.diag(np.maximum(eigenvalues - EIGENVALUE_SHIFT, 0))
    return _Factor(factor.block, basis.astype(np.float16).astype(np.float32), values)


class _Side:
    """The factor of one axis of a matrix. Its methods take arrays with that axis first."""

    def __init__(self, state: ServerState, blocks: tuple[Block, ...], damping: float) -> None:
        self.factors = [_load_factor(state, block) for block in blocks]
        self._damping = damping

    def rotate_rows(self, rows: Float32Array) -> Float32Array:
        return np.concatenate([basis.T @ rows[block.indices] for block, basis, _ in self.factors])

    def rotate_back(self, rows: Float32Array) -> Float32Array:
        return np.concatenate([basis @ rows[block.indices] for block, basis, _ in self.factors])

    def compute_gains(self, power: float) -> Float32Array:
        """Return the damped eigenvalues, whose mean is 1 without the damping, to the -power."""
        eigenvalues = np.concatenate([factor.values.diagonal() for factor in self.factors])
        return np.asarray((eigenvalues + self._damping) ** -power, np.float32)

    def add_rows(self, rows: Float32Array, decay: float) -> None:
        """Add the product of rotated rows with themselves, scaled to a mean eigenvalue of 1."""
        rows = rows * (math.sqrt((1 - decay) / rows.shape[1]) / _compute_rms(rows))
        self.factors = [
            _Factor(block, basis, decay * values + rows[block.indices] @ rows[block.indices].T)
            for block, basis, values in self.factors
        ]


class ServerShampoo(ServerOptimizer):
    is_normalized = True

    def compute_step(self, task: ServerTask) -> Float32Array:
        recipe = self.recipe
        momentum = recipe.server_momentum ** (task.weight**MOMENTUM_WEIGHT_POWER)
        momentum = min(momentum, 1 - 1 / task.step_count)
        lag = momentum * (task.state.get("mean", task.change) - task.change)
        task.state["mean"] = mean = task.change + lag
        decay = recipe.second_moment_decay ** (task.weight**FACTOR_WEIGHT_POWER)
        decay = min(decay, (task.step_count - 1) / (task.step_count + FACTOR_RAMP_ROUNDS))
        step = np.zeros_like(task.change)
        changed = [
            matrix
            for matrix in self.layout.matrices
            if any(task.change[span].any() for span in matrix.ranges)
        ]
        write_parts(step, changed, lambda part: self._compute_matrix_step(task, part, mean, decay))
        for vector in self.layout.vectors:
            vector.write(step, self._compute_vector_step(task, vector, mean, decay))
        decrease = float(np.vdot(mean, step)) / max(task.loss, MIN_LOSS)
        step /= math.hypot(1, decrease / recipe.max_loss_decrease)
        return step

    def _compute_matrix_step(
        self, task: ServerTask, matrix: Matrix, flat_mean: Float32Array, decay: float
    ) -> Float32Array:
        recipe, size = self.recipe, self.recipe.max_factor_size
        change, mean = matrix.read(task.change), matrix.read(flat_mean)
        if (scales := self._compute_output_scales(task, matrix)) is not None:
            change, mean = change * scales, mean * scales
        whitening = task.whitening if matrix is self.layout.matrices[0] else None
        if whitening is not None:
            change, mean = whitening @ change, whitening @ mean
        inputs = _Side(task.state, split_axis(matrix, INPUT_AXIS, size), recipe.input_damping)
        outputs = _Side(task.state, split_axis(matrix, OUTPUT_AXIS, size), recipe.output_damping)
        rotated = outputs.rotate_rows(inputs.rotate_rows(change).T)
        input_gains, output_gains = inputs.compute_gains(0.5), outputs.compute_gains(0.5)
        inputs.add_rows(rotated.T * output_gains, decay)
        outputs.add_rows(rotated * input_gains, decay)
        for side in (inputs, outputs):
            for index, factor in enumerate(side.factors):
                if (task.step_count - 1) % self._get_refresh_rounds(factor.block) == 0:
                    side.factors[index] = _refresh_basis(factor)
                _store_factor(task.state, side.factors[index])
        direction = outputs.rotate_rows(inputs.rotate_rows(mean).T) * inputs.compute_gains(
            recipe.input_power
        )
        direction *= outputs.compute_gains(recipe.output_power)[:, None]
        step = inputs.rotate_back(outputs.rotate_back(direction).T)
        step *= self._compute_step_rms(task, matrix) / _compute_rms(step)
        if scales is not None:
            step *= scales
        return step if whitening is None else whitening @ step

    def _compute_output_scales(self, task: ServerTask, matrix: Matrix) -> Float32Array | None:
        """A frozen BatchNorm can amplify an output with tiny weights several hundred times."""
        if not self.recipe.scales_outputs or matrix is self.layout.matrices[-1]:
            return None
        norms = np.array(matrix.base_norms, np.float32)
        norms = norms if len(norms) else np.linalg.norm(matrix.get_weight(task.parameters), axis=0)
        return np.minimum(norms / _compute_rms(norms), 1) if norms.any() else None

    def _get_refresh_rounds(self, block: Block) -> int:
        """A small block costs little, so it is decomposed in every round.

        A smaller stage has cheaper rounds and no large blocks, so fewer blocks count as small.
        """
        size = block.size * (2 if self.layout.stage is Stage.WHOLE else 8)
        return self.recipe.refresh_rounds if size > self.recipe.max_factor_size else 1

    def _compute_step_rms(self, task: ServerTask, matrix: Matrix) -> float:
        scale = 1 / math.sqrt(matrix.input_count)
        if matrix.base_norms:
            scale = self._compute_tied_update_scale(matrix)
        elif self.layout.is_pretrained and matrix is not self.layout.matrices[-1]:
            # The scale of pretrained weights depends on their training.
            weights = matrix.read(task.parameters)
            weight_rms = max(_compute_rms(weights), 1 / math.sqrt(weights.size))
            scale = min(scale, self.recipe.max_relative_step * weight_rms)
        return task.learning_rate * get_layer_ratio(self.layout, self.recipe, matrix) * scale

    def _compute_tied_update_scale(self, matrix: Matrix) -> float:
        """The kernel that matrix changes takes as long a step as it does with free taps."""
        assert matrix.kernel is not None
        taps = get_binomial_filter(matrix.kernel.size)
        norm = _compute_rms(np.array(matrix.base_norms, np.float32))
        norm = min(1, self.recipe.max_relative_step * max(norm, matrix.output_count**-0.5))
        return norm / math.sqrt(matrix.input_count * float(taps @ taps))

    def _compute_vector_step(
        self, task: ServerTask, vector: Segment, flat_mean: Float32Array, decay: float
    ) -> Float32Array:
        name, squares = f"{vector.name}/variance", vector.read(task.change) ** 2
        task.state[name] = variance = squares + decay * (task.state.get(name, squares) - squares)
        rate = task.learning_rate * self.recipe.vector_ratio
        return np.asarray(rate * vector.read(flat_mean) / np.sqrt(variance + MIN_VARIANCE))

    def count_flops(self) -> float:
        """Return the mean over Recipe.refresh_rounds steps."""
        flops = super().count_flops()
        for matrix in self.layout.matrices:
            for axis in (INPUT_AXIS, OUTPUT_AXIS):
                for block in split_axis(matrix, axis, self.recipe.max_factor_size):
                    # Three rotations, one symmetric product, and the work on each element.
                    flops += block.size**2 * (7 * matrix.shape[1 - axis] + 8)
                    # Two products and a symmetric eigendecomposition.
                    flops += (4 + 9) * block.size**3 / self._get_refresh_rounds(block)
        return flops
