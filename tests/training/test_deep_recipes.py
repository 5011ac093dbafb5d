from dataclasses import replace

import numpy as np
import pytest
from support.rounds import SPEC, Fleet

from orbital_rebalancer.scenario.loader import load_scenario
from orbital_rebalancer.scenario.schema import TrainingSettings
from orbital_rebalancer.training.recipes import build_recipe, list_recipes
from orbital_rebalancer.training.schedule import compute_schedule
from orbital_rebalancer.training.server_state import initialize_state

torch = pytest.importorskip("torch")


def list_auto_recipes(layout, overrides=()):
    recipes = list_recipes(load_scenario(None, overrides), layout)
    return {recipe.algorithm: recipe for recipe in recipes}


def test_local_muon_follows_its_equations():
    from orbital_rebalancer.training.pytorch.model import TorchModel

    nn, fleet = torch.nn, Fleet(sample_counts=np.array([[4, 4, 4]]))
    fleet.model = TorchModel(
        "test", lambda: nn.Sequential(nn.AvgPool2d(4), nn.Flatten(), nn.Linear(8, 3)), SPEC
    )
    fleet.layout, (matrix,) = fleet.model.layout, fleet.model.layout.matrices
    fleet.state = initialize_state(fleet.model.draw_parameters(np.random.default_rng(0)))
    images = (SPEC.to_images(fleet.tiles[0]) - np.array(SPEC.pixel_mean)) / SPEC.pixel_scale
    pooled = images.reshape(12, 2, 4, 2, 4, 2).mean(axis=(2, 4)).transpose(0, 3, 1, 2)
    inputs = np.hstack([pooled.reshape(12, 8), np.ones((12, 1))])
    batches = np.split(np.random.default_rng(0).permutation(12), [8])
    factor = inputs[batches[0]].T @ inputs[batches[0]]
    factor = factor / factor.diagonal().mean() + 0.1 * np.eye(9)
    weights, momentum = matrix.read(fleet.state["parameters"]).astype(float), 0
    for batch in batches:
        probabilities = np.exp(inputs[batch] @ weights)
        probabilities /= probabilities.sum(axis=1, keepdims=True)
        residuals = probabilities - np.eye(3)[fleet.labels[0][batch]]
        gradient = inputs[batch].T @ residuals / len(batch)
        momentum = 0.7 * momentum + gradient
        left, values, right = np.linalg.svd(
            np.linalg.solve(factor, gradient + 0.7 * momentum), False
        )
        values /= np.linalg.norm(values)
        for _ in range(3):
            values = 3.4445 * values - 4.775 * values**3 + 2.0315 * values**5
        direction = left * (3**0.5 * values / np.linalg.norm(values)) @ right
        weights -= 0.1 * len(batch) / 8 * (direction + 0.005 * weights)

    settings = {"batch_size": 8, "learning_rate": 0.1, "local_momentum": 0.7, "input_damping": 0.1}
    settings |= {"last_layer_ratio": 1.0}
    fleet.run_round(build_recipe("local_muon", TrainingSettings(update_bits=64), settings))
    np.testing.assert_allclose(matrix.read(fleet.state["parameters"]), weights, atol=1e-5)


@pytest.mark.parametrize("algorithm", ["shampoo", "kfac", "local_muon"])
@pytest.mark.parametrize("policy", ["planned", "free"])
def test_each_candidate_trains_batch_norm_which_a_skewed_start_freezes(algorithm, policy):
    fleet = Fleet("conv_net_bn", np.full((2, 3), 12))
    overrides = {"planner.policy": policy, "ground.uplink_rate_bps": 250e3}
    recipe = list_auto_recipes(fleet.layout, overrides)[algorithm]
    assert any(fleet.run_round(recipe).recalls.mean() > 0.9 for _ in range(15))
    variances = fleet.layout.buffers[1].read(fleet.state["parameters"])
    assert (variances == 1).all() == (policy == "planned")


@pytest.mark.parametrize("algorithm", ["soap", "shampoo"])
def test_fine_tuning_steps_are_bounded_relative_to_the_weights(algorithm):
    fleet = Fleet("conv_net")
    fleet.layout = fleet.model.layout = replace(fleet.layout, is_pretrained=True)
    matrix, start = fleet.layout.matrices[3], fleet.state["parameters"]
    matrix.write(start, matrix.read(start) / 10)
    recipe = build_recipe(
        algorithm,
        TrainingSettings(),
        {"max_relative_step": 0.04, "weight_decay": 0.0, "max_loss_decrease": np.inf},
    )
    step = matrix.read(fleet.run_round(recipe).parameters - start)
    relative_step = np.linalg.norm(step) / np.linalg.norm(matrix.read(start))
    expected = 0.04 * compute_schedule({}, recipe, fleet.sample_counts.sum(0)).rate_factor
    expected *= recipe.server_learning_rate if algorithm == "shampoo" else 1
    assert relative_step == pytest.approx(expected, rel=0.01)


def test_fine_tuning_leaves_dead_outputs_dead_and_trains_a_matrix_of_zeros(monkeypatch):
    monkeypatch.setattr("orbital_rebalancer.training.deep_recipes.MIN_VERY_DEEP_MATRIX_COUNT", 6)
    fleet = Fleet("conv_net")
    fleet.layout = fleet.model.layout = replace(fleet.layout, is_pretrained=True)
    (*_, matrix, zero_matrix, _), start = fleet.layout.matrices, fleet.state["parameters"]
    matrix.get_weight(start)[:, 0] = zero_matrix.get_weight(start)[:] = 0
    for vector in fleet.layout.vectors:
        vector.read(start)[:] += 0.1
    (recipe,) = list_recipes(load_scenario(), fleet.layout)
    for _ in range(3):
        parameters = fleet.run_round(recipe).parameters
    assert matrix.read(parameters - start).any(axis=0)[:2].tolist() == [False, True]
    assert zero_matrix.read(parameters).any()


def test_a_variance_of_thousands_is_averaged_and_is_no_divergence():
    variances = []
    for scale in (1, 100):
        fleet = Fleet("conv_net_bn")
        matrix, start = fleet.layout.matrices[0], fleet.state["parameters"]
        matrix.write(start, scale * matrix.read(start))
        result = fleet.run_round(build_recipe("fedavg", TrainingSettings()))
        variances.append(fleet.layout.buffers[1].read(result.parameters))
    assert variances[1].max() > 5000
    np.testing.assert_allclose(variances[1], 1e4 * variances[0], rtol=0.03)


def test_shampoo_by_name_follows_the_layers_as_under_auto():
    layout = Fleet("conv_net").layout
    layout = replace(layout, matrices=layout.matrices * 5)
    named = list_auto_recipes(layout, {"training.algorithm": "shampoo"})["shampoo"]
    automatic = list_auto_recipes(layout)["shampoo"]
    default = build_recipe("shampoo", TrainingSettings())
    assert named.initial_scale == automatic.initial_scale > default.initial_scale
