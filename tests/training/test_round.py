"""Properties that a round has with every algorithm."""

import numpy as np
import pytest
from msgspec.structs import replace
from safetensors.numpy import load, save
from support.rounds import Fleet

from orbital_rebalancer.base.errors import DivergenceError
from orbital_rebalancer.records.recipe import Recipe
from orbital_rebalancer.scenario.loader import load_scenario
from orbital_rebalancer.training.algorithms.registry import ALGORITHMS
from orbital_rebalancer.training.class_balance import compute_class_weights, compute_logit_offsets
from orbital_rebalancer.training.codecs.packing import add_updates
from orbital_rebalancer.training.cost import compute_round_cost
from orbital_rebalancer.training.recipes import build_recipe

SCENARIO = load_scenario()


@pytest.fixture(params=ALGORITHMS)
def recipe(request):
    return build_recipe(request.param, SCENARIO.training)


@pytest.mark.parametrize("broadcast_bits", [4, 8])
def test_algorithm_learns(recipe, broadcast_bits):
    fleet = Fleet(sample_counts=np.array([[60, 30, 10], [10, 40, 40]]))
    recipe = replace(recipe, broadcast_bits=broadcast_bits)
    results = [fleet.run_round(recipe) for _ in range(8)]
    assert results[-1].recalls.mean() > 0.9
    assert results[-1].loss < results[0].loss


def test_stored_state_continues_identically_and_is_not_modified(recipe):
    recipe = replace(recipe, has_recovery=True, has_tally=True)
    fleet, restarted = Fleet(), Fleet()
    fleet.run_round(recipe)
    state = fleet.run_round(recipe).state
    stored = save(state)
    restarted.state, restarted.client_states = load(stored), fleet.client_states
    assert save(fleet.run_round(recipe).state) == save(restarted.run_round(recipe).state)
    assert save(state) == stored


@pytest.mark.parametrize(("broadcast_bits", "update_bits"), [(2.5, 13), (8, 5), (32, 64)])
def test_charged_bits_are_the_real_ones(recipe, broadcast_bits, update_bits):
    fleet = Fleet()
    recipe = replace(recipe, broadcast_bits=broadcast_bits, update_bits=update_bits)
    scenario = load_scenario(None, {"training.model_bytes": 10 * 4 * fleet.layout.size})
    cost = compute_round_cost(recipe, fleet.layout, scenario, scenario.training.tiles_per_s)
    for _ in range(2):
        fleet.run_round(recipe)
        assert cost.broadcast_bits == 10 * 8 * fleet.broadcast.nbytes
        for term_count in (1, 2, 3):
            total = add_updates(fleet.updates[:term_count])
            byte_count = total.exact.nbytes + total.packed.nbytes
            assert cost.count_sum_bits(term_count) == 10 * 8 * byte_count


def test_round_accepts_one_sample(recipe):
    fleet = Fleet(sample_counts=np.array([[1, 0, 0], [0, 1, 0]]))
    initial = fleet.state["parameters"]
    # The updates of local SGD on one class are below the step of the first round's grid.
    parameters = [fleet.run_round(recipe) for _ in range(3)][-1].parameters
    assert np.isfinite(parameters).all()
    assert not np.array_equal(parameters, initial)


def test_switching_algorithms_keeps_the_model_and_drops_the_optimizer_state():
    fleet = Fleet(sample_counts=np.full((2, 3), 40))
    for _ in range(5):
        fleet.run_round(build_recipe("kfac", SCENARIO.training, {"broadcast_bits": 4}))
    recipe = build_recipe("local_kfac", SCENARIO.training, {"broadcast_bits": 4})
    assert fleet.run_round(replace(recipe, learning_rate=1e-9)).recalls.mean() > 0.9
    assert not any(name.startswith("kfac/") for name in fleet.state)


def test_class_that_misses_a_round_gets_no_probability():
    recipe = Recipe(logit_adjustment=0.0, max_class_weight=10.0)
    round_mix = np.array([0.75, 0.25, 0], np.float32)
    weights = compute_class_weights(recipe, round_mix)
    offsets = compute_logit_offsets(recipe, np.array([2, 0, 0]), round_mix, weights)
    np.testing.assert_allclose(weights * round_mix, [0.5, 0.5, 0], rtol=1e-6)
    np.testing.assert_allclose(np.exp(offsets), [0.5, 0.5, 0], atol=2e-4)


DIVERGING = Recipe(learning_rate=300.0, gradient_clip=1e9, batch_size=4, server_momentum=0.0)


def test_divergence_without_recovery_names_the_keys():
    with pytest.raises(DivergenceError, match=r"training\.learning_rate"):
        Fleet().run_round(DIVERGING)


@pytest.mark.parametrize("update_bits", [8, 64])
def test_recovery_shortens_the_steps_until_training_converges(update_bits):
    fleet = Fleet()
    recipe = replace(DIVERGING, has_recovery=True, has_tally=True, update_bits=update_bits)
    results = [fleet.run_round(recipe) for _ in range(40)]
    assert results[0].is_recovery
    assert all(np.isfinite(result.parameters).all() for result in results)
    assert results[-1].recalls.mean() > 0.9
