"""Equal work has one price on every processor, and only executed work has a price."""

import msgspec
import numpy as np
import pytest
from support.rounds import Fleet

from orbital_rebalancer.planning.scheduling.budget import compute_work, count_samples
from orbital_rebalancer.records.recipe import Recipe
from orbital_rebalancer.records.work import CODEC_FLOPS
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.training.algorithms.factors import FactorEstimator, count_factor_flops
from orbital_rebalancer.training.cost import (
    compute_ground_cost,
    compute_round_cost,
    count_server_flops,
    count_trainer_work,
)
from orbital_rebalancer.training.models.layout import Matrix, ParameterLayout

QUANTIZED = Recipe(update_bits=8, broadcast_bits=8)
MATRICES = (Matrix("first", 100, 100, 0, None), Matrix("last", 100, 10, 10_000, None))


def build_layout(sample_flops=1e6, size=11_000):
    return ParameterLayout(size, 10, sample_flops, MATRICES)


def build_scenario(**training):
    return msgspec.convert({"training": training, "ground": {"flops": 5e10}}, Scenario)


def test_codecs_take_as_long_on_a_satellite_as_on_an_equal_server():
    layout, scenario = build_layout(), build_scenario(flops=5e10)
    cost = compute_round_cost(QUANTIZED, layout, scenario, 0.1)
    codec_share = 1 - 16 * layout.size / count_server_flops(QUANTIZED, layout)
    assert cost.fixed_sample_cost / 0.1 == pytest.approx(codec_share * cost.server_s)


@pytest.mark.parametrize("algorithm", ["fedavg", "fedprox", "scaffold", "shampoo"])
def test_work_on_parameters_does_not_depend_on_the_real_tile_size(algorithm):
    recipe = msgspec.structs.replace(QUANTIZED, algorithm=algorithm)
    small, large = (
        compute_round_cost(recipe, build_layout(flops), build_scenario(), 1) for flops in (1e5, 1e8)
    )
    assert small == large


def test_frozen_weights_are_not_charged_as_rounded_values():
    assert count_trainer_work(QUANTIZED, build_layout(size=10**6)).decoded_value_count == 11_000


def test_fixed_point_updates_are_charged_for_their_encoding():
    scenario = build_scenario(flops=1e9, model_bytes=4 * 11_000)
    cost = compute_round_cost(Recipe(), build_layout(), scenario, 1)
    assert cost.fixed_sample_cost == pytest.approx(CODEC_FLOPS * 11_002 / 1e9)


@pytest.mark.parametrize("algorithm", ["local_kfac", "local_muon"])
def test_charge_for_local_factors_is_a_tight_bound(monkeypatch, algorithm):
    recipe = Recipe(algorithm=algorithm, batch_size=4, refresh_samples=16, learning_rate=0.01)
    compute_gradient, estimated_counts, excess_counts = FactorEstimator.compute_gradient, [], []

    def count_estimated_tiles(estimator, task, batch):
        estimated_counts.append(min(len(batch), estimator._remaining_count))
        return compute_gradient(estimator, task, batch)

    monkeypatch.setattr(FactorEstimator, "compute_gradient", count_estimated_tiles)
    for sample_count in range(4, 40, 4):
        estimated_counts.clear()
        fleet = Fleet(sample_counts=np.array([[sample_count, 0, 0]]))
        fleet.run_round(recipe)
        sample_flops, round_flops = count_trainer_work(recipe, fleet.layout).tile_flops
        tile_flops = count_factor_flops(fleet.layout, recipe).estimation
        charged_count = (round_flops + sample_count * sample_flops) / tile_flops
        excess_counts.append(charged_count - sum(estimated_counts))
    assert min(excess_counts) == pytest.approx(0, abs=1e-9)


@pytest.mark.parametrize("broadcast_bits", [8, 3])
@pytest.mark.parametrize("algorithm", ["shampoo", "local_kfac", "local_muon"])
def test_small_round_is_charged_only_for_the_factors_of_its_own_tiles(algorithm, broadcast_bits):
    recipe = Recipe(algorithm=algorithm, broadcast_bits=broadcast_bits)
    layout, scenario = build_layout(), build_scenario(flops=1e18)
    cost, counts = compute_round_cost(recipe, layout, scenario, 1), np.arange(1, 200)
    work = compute_work(cost, counts)
    assert work[:8] == pytest.approx(work[0] * counts[:8], rel=1e-3)
    assert work[-1] == pytest.approx(cost.fixed_sample_cost + cost.sample_cost * counts[-1])
    assert np.array_equal(count_samples(cost, work + 1e-6), counts)
    assert np.array_equal(count_samples(cost, work - 1e-6), counts - 1)
    ground = msgspec.structs.replace(scenario.ground, tiles_per_s=1, flops=1e18)
    ground_cost = compute_ground_cost(
        recipe, layout, msgspec.structs.replace(scenario, ground=ground)
    )
    assert list(map(ground_cost.compute_training_time, counts)) == pytest.approx(work)
