"""Shampoo against its equations, and the whitening, initialization and schedule around it."""

from dataclasses import replace

import numpy as np
import pytest
import scipy.linalg
from support.rounds import SPEC, Fleet

from orbital_rebalancer.scenario.schema import TrainingSettings
from orbital_rebalancer.training.algorithms.interface import ServerTask
from orbital_rebalancer.training.algorithms.shampoo import ServerShampoo
from orbital_rebalancer.training.models.layout import Matrix, ParameterLayout
from orbital_rebalancer.training.recipes import build_recipe
from orbital_rebalancer.training.schedule import compute_round_weight, compute_schedule
from orbital_rebalancer.training.server_state import build_scalars, initialize_state

MATRIX = Matrix("weight", 6, 4, 0, None)
LAYOUT = ParameterLayout(24, 4, 1.0, (MATRIX,))


def build_shampoo_recipe(**settings):
    return build_recipe("shampoo", TrainingSettings(), settings)


def compute_steps(recipe, changes, loss=1e9):
    server, state, parameters = ServerShampoo(LAYOUT, recipe), {}, np.ones(24, np.float32)
    return [
        server.compute_step(ServerTask(parameters, change.ravel(), {}, state, number, 0.1, loss))
        for number, change in enumerate(changes, 1)
    ]


def compute_inverse_root(factor, damping, power):
    return scipy.linalg.fractional_matrix_power(factor + damping * np.eye(len(factor)), -power).real


@pytest.mark.parametrize("max_factor_size", [6, 3])
def test_steps_follow_the_equations(max_factor_size):
    recipe = build_shampoo_recipe(
        max_factor_size=max_factor_size, refresh_rounds=1, last_layer_ratio=1.0
    )
    changes = np.random.default_rng(0).standard_normal((12, 6, 4), np.float32)
    block_count = 6 // max_factor_size
    factors, mean = [np.eye(6), np.eye(4)], 0
    for index, (change, step) in enumerate(
        zip(changes, compute_steps(recipe, changes), strict=True)
    ):
        mean = change + min(recipe.server_momentum, index / (index + 1)) * (mean - change)
        decay = min(recipe.second_moment_decay, index / (index + 3))
        products = [
            change @ compute_inverse_root(factors[1], recipe.output_damping, 1) @ change.T,
            change.T @ compute_inverse_root(factors[0], recipe.input_damping, 1) @ change,
        ]
        for axis, product in enumerate(products):
            mask = np.kron(np.eye(block_count), np.ones([len(product) // block_count] * 2))
            factors[axis] *= decay
            factors[axis] += (1 - decay) * mask * product / product.diagonal().mean()
        expected = compute_inverse_root(factors[0], recipe.input_damping, recipe.input_power) @ mean
        expected @= compute_inverse_root(factors[1], recipe.output_damping, recipe.output_power)
        expected *= 0.1 / np.sqrt(6 * np.mean(expected**2))
        assert np.linalg.norm(step - expected.ravel()) < 0.02 * np.linalg.norm(expected)


def test_step_is_bounded_by_the_loss_and_is_zero_without_a_gradient():
    changes = np.random.default_rng(0).standard_normal((1, 6, 4), np.float32)
    [step] = compute_steps(build_shampoo_recipe(), changes, loss=0.01)
    assert step @ changes.ravel() == pytest.approx(0.01 * 0.28, rel=1e-3)
    assert not compute_steps(build_shampoo_recipe(), 0 * changes)[0].any()


def test_first_round_whitens_the_first_layer_from_the_satellites_tiles():
    fleet = Fleet(sample_counts=np.full((40, 3), 2))
    state = fleet.run_round(build_shampoo_recipe(whitening_power=0.5)).state
    pixels = np.concatenate(fleet.tiles).reshape(-1, SPEC.band_count)
    rows = ((pixels - SPEC.pixel_mean) / SPEC.pixel_scale).reshape(-1, 8)
    assert np.linalg.cond(rows) > 2
    assert np.linalg.cond(rows @ state["whitening/matrix"][:8, :8]) < 1.1


@pytest.mark.parametrize("is_pretrained", [False, True], ids=["restart", "pretrained"])
def test_trained_weights_are_not_initialized_again(is_pretrained):
    fleet, recipe = Fleet(sample_counts=np.full((3, 3), 30)), build_shampoo_recipe()
    trained = [fleet.run_round(recipe) for _ in range(15)][-1]
    fleet.layout = fleet.model.layout = replace(fleet.layout, is_pretrained=is_pretrained)
    fleet.state = initialize_state(trained.parameters)
    fleet.state |= build_scalars(round_count=0 if is_pretrained else 15)
    first, second = (fleet.run_round(recipe) for _ in range(2))
    assert second.loss < first.loss < 0.5


def test_weight_follows_the_samples_and_the_classes():
    recipe = build_shampoo_recipe(critical_sample_count=600)
    assert compute_round_weight(recipe, np.full(10, 60)) == pytest.approx(0.5)
    assert compute_round_weight(recipe, np.full(10, 2)) == pytest.approx(20 / 620)
    assert compute_round_weight(recipe, np.repeat([1, 0], [4, 6])) == pytest.approx(4 / 604)
    assert 0.1 < compute_round_weight(recipe, np.repeat([150, 0], [4, 6])) < 0.35
    assert compute_round_weight(recipe, np.repeat([600, 0], [1, 9])) < 0.06


def test_small_rounds_do_not_use_up_the_step_size():
    fleet, recipe = Fleet(sample_counts=np.ones((1, 3), int)), build_shampoo_recipe()
    for _ in range(30):
        fleet.run_round(recipe)
    assert compute_schedule(fleet.state, recipe, np.full(3, 10**6)).rate_factor > 0.97
