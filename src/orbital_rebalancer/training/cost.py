"""What a round with a recipe costs in mission terms.

The real tiles and model are scaled down by different ratios, so there are two kinds of work. Work
on tiles is charged in proportion to a sample of plain SGD on the whole model. Work on parameters is
multiplied by the nominal ratio and charged at its processor's flops, on a trainer as on the server.
Every layout in this file's arguments is that of the whole model.
"""

from typing import NamedTuple

import numpy as np

from orbital_rebalancer.base.arrays import FloatArray, IntArray
from orbital_rebalancer.records.recipe import FLOAT_BITS, Recipe, Stage
from orbital_rebalancer.records.work import CODEC_FLOPS, TrainerWork
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.training.algorithms.factors import count_factor_flops, list_first_tile_flops
from orbital_rebalancer.training.codecs.packing import count_packed_bytes
from orbital_rebalancer.training.codecs.shaped_codec import MAX_SEARCH_STEPS
from orbital_rebalancer.training.models.layout import ParameterLayout
from orbital_rebalancer.training.models.stages import (
    count_expansion_flops,
    describe_model,
    get_stage_layout,
)
from orbital_rebalancer.training.models.whitening import count_whitening_flops
from orbital_rebalancer.training.round import count_exact_values, get_components


class RoundCost(NamedTuple):
    """Bits are nominal: the real size over that of the float32 model, times model_bytes."""

    broadcast_bits: float
    update_bits: float
    """Of one satellite's update."""
    carry_bits: float
    """What a sum grows by each time that its term count doubles."""
    sample_cost: float
    """A trainer's time per sample, relative to a sample of plain SGD on the whole model."""
    fixed_sample_cost: float
    """A trainer's time per round, in samples of plain SGD."""
    server_s: float
    """The server's step on the ground."""
    step_s: float = 0.0
    """The same step on a satellite."""
    model_share: float = 1.0
    """The stage's share of the whole model's size, and so of a checkpoint or the server's state."""
    first_tile_costs: tuple[tuple[int, float], ...] = ()
    """TrainerWork.first_tile_flops in samples of plain SGD. fixed_sample_cost includes them."""

    def compute_work(self, sample_counts: FloatArray | IntArray | float) -> FloatArray:
        """Return a trainer's time for sample_counts, in samples of plain SGD."""
        work = self.fixed_sample_cost + self.sample_cost * sample_counts
        for tile_count, cost in self.first_tile_costs:
            work = work - cost * np.maximum(tile_count - sample_counts, 0)
        return np.asarray(work)

    def count_samples(self, work: FloatArray | float) -> FloatArray:
        """Return the most samples for which compute_work is at most work, or 0."""
        fixed_cost, sample_cost = self.fixed_sample_cost, self.sample_cost
        counts = np.maximum(work - fixed_cost, 0) / sample_cost
        # compute_work is concave, so it is the least of its linear pieces.
        for tile_count, cost in sorted(self.first_tile_costs, reverse=True):
            fixed_cost, sample_cost = fixed_cost - tile_count * cost, sample_cost + cost
            counts = np.maximum(counts, (work - fixed_cost) / sample_cost)
        return np.asarray(np.floor(counts))

    def count_sum_bits(self, term_counts: FloatArray | int) -> FloatArray:
        """Return the size of sums of term_counts updates, which is 0 for none."""
        carry_counts = np.ceil(np.log2(np.maximum(term_counts, 1)))
        bits = self.update_bits + self.carry_bits * carry_counts
        return np.asarray(np.where(np.asarray(term_counts) > 0, bits, 0.0))


class GroundCost(NamedTuple):
    """The mission time of a round that the ground trains."""

    sample_s: float
    fixed_s: float
    commit_s: float
    """The server's step and ground.round_overhead_s, which follow the training."""
    first_tile_s: tuple[tuple[int, float], ...] = ()
    """TrainerWork.first_tile_flops in seconds. fixed_s includes them."""

    def compute_training_time(self, sample_count: int) -> float:
        absent_s = sum(time_s * max(count - sample_count, 0) for count, time_s in self.first_tile_s)
        return self.fixed_s + self.sample_s * sample_count - absent_s


def compute_nominal_ratio(layout: ParameterLayout, scenario: Scenario) -> float:
    """Return the nominal size of the model over its real size."""
    return 8 * scenario.training.model_bytes / (FLOAT_BITS * layout.size)


def count_trainer_work(recipe: Recipe, layout: ParameterLayout) -> TrainerWork:
    client, _, _, broadcast_codec, _ = get_components(layout, recipe)
    sample_flops, round_flops = map(float, client.count_parameter_flops())
    sample_tile_flops, round_tile_flops = map(float, client.count_flops())
    moment_flops, _ = count_whitening_flops(client.layout, recipe)
    round_flops += count_expansion_flops(layout, recipe.stage)
    return TrainerWork(
        pass_flops=float(client.layout.sample_flops),
        tile_flops=(sample_tile_flops, round_tile_flops),
        parameter_flops=(sample_flops, round_flops + moment_flops),
        decoded_value_count=broadcast_codec.vector_count * broadcast_codec.model_codec.value_count,
        whole_model=None if recipe.stage is Stage.WHOLE else describe_model(layout, recipe.stage),
        first_tile_flops=list_first_tile_flops(client),
    )


def _count_codec_flops(recipe: Recipe, layout: ParameterLayout) -> float:
    """Return the operations on one broadcast and one update, which are equal at both ends."""
    value_count = get_components(layout, recipe).update_codec.value_count
    value_count += count_exact_values(layout, recipe)
    return CODEC_FLOPS * (value_count + count_trainer_work(recipe, layout).decoded_value_count)


def count_server_flops(recipe: Recipe, layout: ParameterLayout) -> float:
    """Return the real operations from the sum of the updates to the next broadcast."""
    client, server, _, broadcast_codec, is_shaped = get_components(layout, recipe)
    _, whitening_flops = count_whitening_flops(server.layout, recipe)
    flops = server.count_flops() + _count_codec_flops(recipe, layout) + whitening_flops
    if is_shaped:
        factor_flops = count_factor_flops(client.layout, client.recipe)
        shaping_flops = 5 * factor_flops.inversion + MAX_SEARCH_STEPS * factor_flops.application
        flops += broadcast_codec.vector_count * shaping_flops
    return float(flops)


def count_buffer_flops(recipe: Recipe, layout: ParameterLayout, buffer_size: int) -> float:
    """Return what decoding and weighting each term of FedBuff adds to count_server_flops."""
    value_count = get_components(layout, recipe).update_codec.value_count
    value_count += count_exact_values(layout, recipe)
    return float((CODEC_FLOPS * (buffer_size - 1) + 2 * buffer_size) * value_count)


def compute_round_cost(
    recipe: Recipe, layout: ParameterLayout, scenario: Scenario, median_tiles_per_s: float
) -> RoundCost:
    """n samples take a satellite compute_work(n) / its tiles_per_s."""
    _, _, update_codec, broadcast_codec, _ = get_components(layout, recipe)
    ratio, work = compute_nominal_ratio(layout, scenario), count_trainer_work(recipe, layout)
    plane_bits = 8 * count_packed_bytes(update_codec.value_count, 1)
    satellite_flops = scenario.get_satellite_flops(median_tiles_per_s)
    samples_per_flop = ratio * median_tiles_per_s / satellite_flops
    server_s = ratio * count_server_flops(recipe, layout) / scenario.ground.flops
    sample_flops, round_flops = work.parameter_flops
    round_flops += _count_codec_flops(recipe, layout)
    pass_flops = work.whole_pass_flops
    pass_cost = work.pass_flops / pass_flops
    return RoundCost(
        broadcast_bits=ratio * 8 * broadcast_codec.byte_count,
        update_bits=ratio
        * (64 * count_exact_values(layout, recipe) + recipe.update_bits * plane_bits),
        carry_bits=ratio * plane_bits,
        sample_cost=pass_cost + work.tile_flops[0] / pass_flops + samples_per_flop * sample_flops,
        fixed_sample_cost=work.tile_flops[1] / pass_flops + samples_per_flop * round_flops,
        server_s=server_s,
        step_s=server_s * scenario.ground.flops / satellite_flops,
        model_share=get_stage_layout(layout, recipe.stage).size / layout.size,
        first_tile_costs=tuple(
            (count, flops / pass_flops) for count, flops in work.first_tile_flops
        ),
    )


def compute_ground_cost(recipe: Recipe, layout: ParameterLayout, scenario: Scenario) -> GroundCost:
    """The ground works on tiles at ground.tiles_per_s, and on parameters at ground.flops."""
    ground, work = scenario.ground, count_trainer_work(recipe, layout)
    assert ground.tiles_per_s is not None
    tile_flop_s = 1 / (ground.tiles_per_s * work.whole_pass_flops)
    flop_s = compute_nominal_ratio(layout, scenario) / ground.flops
    sample_flops, round_flops = work.parameter_flops
    round_flops += _count_codec_flops(recipe, layout)
    return GroundCost(
        sample_s=tile_flop_s * (work.pass_flops + work.tile_flops[0]) + flop_s * sample_flops,
        fixed_s=tile_flop_s * work.tile_flops[1] + flop_s * round_flops,
        commit_s=flop_s * count_server_flops(recipe, layout) + ground.round_overhead_s,
        first_tile_s=tuple((count, tile_flop_s * flops) for count, flops in work.first_tile_flops),
    )
