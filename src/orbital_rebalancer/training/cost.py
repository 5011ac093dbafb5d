"""What a round with a recipe costs in mission terms."""

from typing import NamedTuple

import numpy as np

from orbital_rebalancer.base.arrays import FloatArray
from orbital_rebalancer.records.recipe import FLOAT_BITS, Recipe
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.training.algorithms.factors import count_factor_flops
from orbital_rebalancer.training.layout import ParameterLayout
from orbital_rebalancer.training.packing import count_packed_bytes
from orbital_rebalancer.training.round import count_exact_values, get_components
from orbital_rebalancer.training.shaped_codec import MAX_SEARCH_STEPS
from orbital_rebalancer.training.whitening import count_whitening_flops

CODEC_FLOPS = 8
"""Operations to round and pack one value, or to unpack and scale it."""


class RoundCost(NamedTuple):
    """Bits are nominal: the real size over that of the float32 model, times model_bytes."""

    broadcast_bits: float
    update_bits: float
    """Of one satellite's update."""
    carry_bits: float
    """What a sum grows by each time that its term count doubles."""
    sample_cost: float
    """Operations per sample, relative to a sample of plain SGD."""
    fixed_sample_cost: float
    """Operations per round, in samples of plain SGD."""
    server_s: float

    def count_sum_bits(self, term_counts: FloatArray | int) -> FloatArray:
        """Return the size of sums of term_counts updates, which is 0 for none."""
        carry_counts = np.ceil(np.log2(np.maximum(term_counts, 1)))
        bits = self.update_bits + self.carry_bits * carry_counts
        return np.asarray(np.where(np.asarray(term_counts) > 0, bits, 0.0))


def compute_nominal_ratio(layout: ParameterLayout, scenario: Scenario) -> float:
    """Return the nominal size of the model over its real size."""
    return 8 * scenario.training.model_bytes / (FLOAT_BITS * layout.size)


def compute_round_cost(recipe: Recipe, layout: ParameterLayout, scenario: Scenario) -> RoundCost:
    """Training n samples takes (fixed_sample_cost + sample_cost * n) / tiles_per_s."""
    client, server, update_codec, broadcast_codec, is_shaped = get_components(layout, recipe)
    ratio = compute_nominal_ratio(layout, scenario)
    plane_bits = 8 * count_packed_bytes(update_codec.value_count, 1)
    sample_flops, round_flops = client.count_flops()
    codec_flops = CODEC_FLOPS * update_codec.value_count
    if recipe.broadcast_bits != FLOAT_BITS:
        codec_flops += CODEC_FLOPS * layout.size * (1 + len(server.broadcast_names))
    moment_flops, whitening_flops = count_whitening_flops(layout, recipe)
    round_flops += moment_flops
    server_flops = server.count_flops() + codec_flops + whitening_flops
    if is_shaped:
        factor_flops = count_factor_flops(layout, client.recipe)
        server_flops += 5 * factor_flops.inversion + MAX_SEARCH_STEPS * factor_flops.application
    return RoundCost(
        broadcast_bits=ratio * 8 * broadcast_codec.byte_count,
        update_bits=ratio
        * (64 * count_exact_values(layout, recipe) + recipe.update_bits * plane_bits),
        carry_bits=ratio * plane_bits,
        sample_cost=1 + sample_flops / layout.sample_flops,
        fixed_sample_cost=(round_flops + codec_flops) / layout.sample_flops,
        server_s=ratio * server_flops / scenario.ground.flops,
    )
