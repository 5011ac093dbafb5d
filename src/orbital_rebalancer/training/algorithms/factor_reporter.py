"""Adds the Kronecker factors that ShapedCodec needs to the update of any client algorithm."""

from dataclasses import dataclass, replace

import msgspec

from orbital_rebalancer.base.arrays import Float32Array
from orbital_rebalancer.training.algorithms.factors import (
    FactorEstimator,
    FirstTilesClient,
    count_factor_flops,
    get_factor_shapes,
    list_blocks,
    list_first_tile_flops,
    unpack_factor,
)
from orbital_rebalancer.training.algorithms.interface import ClientAlgorithm, LocalTask
from orbital_rebalancer.training.codecs.model_codec import MatrixFactors
from orbital_rebalancer.training.models.model import Tensors, TensorShapes

TILE_COUNT = 8
MAX_FACTOR_SIZE = 320


@dataclass
class FactorReporter(FirstTilesClient):
    """After training, it passes a few of the round's tiles through the model again.

    That pass yields only the factors. Its gradient is discarded, so no tile counts twice.
    """

    inner: ClientAlgorithm

    def train(self, task: LocalTask) -> Float32Array:
        change = self.inner.train(task).copy()
        parameters, batch = task.model.parameters.copy(), task.order[:TILE_COUNT]
        estimator = FactorEstimator(self.recipe, len(batch))
        estimator.compute_gradient(replace(task), batch)
        task.model.parameters[:] = parameters  # restores the buffers
        task.statistics = estimator.pack_factors(self.layout) | task.statistics
        return change

    def get_batch_size(self, sample_count: int) -> int:
        return self.inner.get_batch_size(sample_count)

    def get_statistic_shapes(self) -> TensorShapes:
        return {**self.inner.get_statistic_shapes(), **get_factor_shapes(self.layout, self.recipe)}

    def count_flops(self) -> tuple[float, float]:
        sample_flops, round_flops = self.inner.count_flops()
        return sample_flops, round_flops + TILE_COUNT * self._count_pass_flops()

    def list_first_tile_flops(self) -> tuple[tuple[int, float], ...]:
        return *list_first_tile_flops(self.inner), (TILE_COUNT, self._count_pass_flops())

    def _count_pass_flops(self) -> float:
        return self.layout.sample_flops + count_factor_flops(self.layout, self.recipe).estimation

    def count_parameter_flops(self) -> tuple[float, float]:
        return self.inner.count_parameter_flops()


def ensure_factors(client: ClientAlgorithm) -> ClientAlgorithm:
    """Return a client that sends both factors, in the blocks that its recipe defines."""
    layout, recipe = client.layout, client.recipe
    has_factors = get_factor_shapes(layout, recipe).keys() <= client.get_statistic_shapes().keys()
    if recipe.output_damping and has_factors:
        return client
    # The server of a client that sends input factors expects them in the recipe's own blocks.
    max_size = recipe.max_factor_size if has_factors else MAX_FACTOR_SIZE
    recipe = msgspec.structs.replace(recipe, output_damping=1.0, max_factor_size=max_size)
    return FactorReporter(layout, recipe, client)


def collect_factors(client: ClientAlgorithm, triangles: Tensors) -> MatrixFactors:
    """Unpack the factors of the matrices for which triangles has every block of client."""
    factors = {}
    for matrix in client.layout.matrices:
        blocks = list_blocks(matrix, client.recipe)
        sides: tuple[list[Float32Array], list[Float32Array]] = ([], [])
        for block in blocks:
            if len(triangles.get(block.name, ())) == block.size * (block.size + 1) // 2:
                sides[block.axis].append(unpack_factor(triangles[block.name], block.size))
        if blocks and sum(map(len, sides)) == len(blocks):
            factors[matrix.name] = sides
    return factors
