"""Each algorithm against its published equations, on PyTorch's autograd and optimizers."""

import numpy as np
import pytest
from support.rounds import SPEC, Fleet

from orbital_rebalancer.records.recipe import Recipe
from orbital_rebalancer.training.algorithms.interface import ServerTask
from orbital_rebalancer.training.algorithms.kfac import ORTHOGONALIZATION_DAMPING
from orbital_rebalancer.training.algorithms.soap import ServerSoap
from orbital_rebalancer.training.models.layout import Matrix, ParameterLayout

torch = pytest.importorskip("torch")
torch.set_num_threads(1)

SHAPES = [(9, 32), (129, 64), (65, 64), (65, 3)]
LOCAL = {"batch_size": 4, "learning_rate": 0.02, "gradient_clip": 1e9, "logit_adjustment": 0.0}
EQUAL_COUNTS = np.array([[9, 3, 0], [0, 2, 10], [5, 5, 2]])


def split_layers(vector):
    parts = vector.split([rows * columns for rows, columns in SHAPES])
    return [part.view(shape) for part, shape in zip(parts, SHAPES, strict=True)]


def differentiate_loss(vector, tiles, labels, weights=1.0):
    """Return patch_cnn's mean loss, its gradient, and each layer's inputs and output gradients."""
    vector = vector.detach().requires_grad_()
    pixels = (tiles.reshape(len(tiles), -1, 2) - np.array(SPEC.pixel_mean)) / SPEC.pixel_scale
    values, inputs, outputs = torch.tensor(pixels), [], []
    for index, layer in enumerate(split_layers(vector)):
        values = values.reshape(len(tiles), -1, len(layer) - 1)
        values = values.mean(1, keepdim=True) if index == 2 else values
        inputs.append(torch.nn.functional.pad(values, (0, 1), value=1.0))
        outputs.append(inputs[-1] @ layer)
        values = outputs[-1].relu()
    losses = -outputs[-1][:, 0].log_softmax(1)[range(len(labels)), labels]
    loss = (losses * weights).mean()
    gradient, *output_gradients = torch.autograd.grad(loss, [vector, *outputs])
    return loss.item(), gradient, [tensor.detach() for tensor in inputs], output_gradients


def list_samples(fleet):
    """Return each satellite's share of the samples, and its shuffled tiles and labels."""
    samples = []
    for index, (tiles, labels) in enumerate(zip(fleet.tiles, fleet.labels, strict=True)):
        order = np.random.default_rng(index).permutation(len(labels))
        samples.append((len(labels) / fleet.sample_counts.sum(), tiles[order], labels[order]))
    return samples


def get_parameters(fleet):
    return torch.tensor(fleet.state["parameters"], dtype=torch.float64)


def assert_same_change(fleet, initial, expected):
    assert (get_parameters(fleet) - expected).norm() < 5e-3 * (expected - initial).norm()


def run_local_sgd(start, tiles, labels, proximal_weight=0.0, correction=0.0):
    vector = start.clone().requires_grad_()
    optimizer = torch.optim.SGD([vector], LOCAL["learning_rate"])
    for batch in np.arange(len(labels)).reshape(-1, LOCAL["batch_size"]):
        vector.grad = differentiate_loss(vector, tiles[batch], labels[batch])[1] + correction
        (proximal_weight / 2 * (vector - start).square().sum()).backward()
        optimizer.step()
    return vector.detach()


@pytest.mark.parametrize(
    ("settings", "build_optimizer"),
    [
        ({"algorithm": "fedavg", "server_momentum": 0.0}, lambda x: torch.optim.SGD(x, 1.0)),
        ({"algorithm": "fedavgm"}, lambda x: torch.optim.SGD(x, 1.0, momentum=0.7)),
        (
            {"algorithm": "fedprox", "server_momentum": 0.0, "proximal_weight": 5.0},
            lambda x: torch.optim.SGD(x, 1.0),
        ),
        (
            {
                "algorithm": "fedadam",
                "server_learning_rate": 0.002,
                "second_moment_decay": 0.9,
                "output_damping": 1e-6,
            },
            lambda x: torch.optim.Adam(x, 0.002, (0.7, 0.9), eps=1e-9),
        ),
    ],
    ids=["fedavg", "fedavgm", "fedprox", "fedadam"],
)
def test_baseline_matches_pytorch_optimizers(settings, build_optimizer):
    fleet = Fleet(sample_counts=np.array([[9, 3, 0], [0, 2, 18]]))
    recipe, initial = Recipe(**LOCAL, **settings), get_parameters(fleet)
    vector = initial.clone()
    optimizer = build_optimizer([vector])
    for _ in range(3):
        vector.grad = vector - sum(
            share * run_local_sgd(vector, tiles, labels, recipe.proximal_weight)
            for share, tiles, labels in list_samples(fleet)
        )
        optimizer.step()
        fleet.run_round(recipe)
    assert_same_change(fleet, initial, vector)


def test_scaffold_matches_algorithm_1_of_its_paper():
    fleet = Fleet(sample_counts=EQUAL_COUNTS)
    vector = initial = get_parameters(fleet)
    server_variate, variates = 0.0, [0.0] * 3
    for _ in range(3):
        changes, variate_changes = [], []
        for index, (_, tiles, labels) in enumerate(list_samples(fleet)):
            local = run_local_sgd(vector, tiles, labels, 0.0, server_variate - variates[index])
            changes.append(local - vector)
            variate_changes.append(-server_variate - changes[-1] / (3 * LOCAL["learning_rate"]))
            variates[index] = variates[index] + variate_changes[-1]
        vector = vector + sum(changes) / 3
        server_variate = server_variate + sum(variate_changes) / 3
        fleet.run_round(Recipe(algorithm="scaffold", server_momentum=0.0, **LOCAL))
    assert_same_change(fleet, initial, vector)


def compute_factors(inputs, output_gradients, weights):
    """Return the weighted means over tiles. output_gradients are those of the mean loss."""
    tile_count, row_count = inputs.shape[:2]
    tile_gradients = output_gradients * tile_count / weights[:, None, None]
    rows = torch.einsum("t,tri,trj->ij", weights, inputs, inputs) / row_count
    pooled = torch.einsum("t,ti,tj->ij", weights, inputs.mean(1), inputs.mean(1))
    outputs = torch.einsum("t,tri,trj->ij", weights, tile_gradients, tile_gradients)
    return (rows + 2 * pooled) / 3 / tile_count, outputs / tile_count


def damp_factor(factor, damping):
    return factor + damping * factor.diag().mean() * torch.eye(len(factor))


@pytest.mark.parametrize("max_factor_size", [65, 129])
def test_kfac_matches_the_natural_gradient_of_the_pooled_samples(max_factor_size):
    fleet = Fleet()
    recipe = Recipe(
        algorithm="kfac",
        batch_size=8,
        logit_adjustment=0.0,
        max_class_weight=10.0,
        server_learning_rate=0.02,
        statistics_share=1.0,
        input_damping=0.05,
        max_relative_step=0.1,
        max_factor_size=max_factor_size,
    )
    tiles, labels = np.concatenate(fleet.tiles), np.concatenate(fleet.labels)
    weights = torch.tensor(len(labels) / 3 / np.bincount(labels)[labels])
    vector = initial = get_parameters(fleet)
    momentum = 0.0
    for _ in range(2):
        loss, gradient, inputs, tile_gradients = differentiate_loss(vector, tiles, labels, weights)
        steps = []
        for index, layer_gradient in enumerate(split_layers(gradient)):
            left, right = compute_factors(inputs[index], tile_gradients[index], weights)
            blocks = [left] if len(left) <= max_factor_size else [left[:64, :64], left[64:, 64:]]
            left = torch.block_diag(*(damp_factor(block, 0.05) for block in blocks))
            step = torch.linalg.solve(left, layer_gradient)
            step = torch.linalg.solve(damp_factor(right, 0.1), step, left=False)
            step *= 0.02 / (4 * (step * layer_gradient).sum()).sqrt()
            step *= min(1, 0.1 * split_layers(vector)[index].norm() / step.norm())
            steps.append(step.flatten())
        momentum = 0.7 * momentum - torch.cat(steps)
        vector = vector + momentum
        assert fleet.run_round(recipe).loss == pytest.approx(loss, rel=1e-3)
    assert_same_change(fleet, initial, vector)


@pytest.mark.parametrize("output_damping", [0.0, 0.1])
def test_orthogonalized_kfac_matches_the_svd_of_the_whitened_gradient(output_damping):
    fleet = Fleet()
    recipe = Recipe(
        algorithm="kfac",
        logit_adjustment=0.0,
        server_learning_rate=0.05,
        statistics_share=1.0,
        input_damping=0.05,
        output_damping=output_damping,
        orthogonalizes=True,
    )
    tiles, labels = np.concatenate(fleet.tiles), np.concatenate(fleet.labels)
    initial, weights = get_parameters(fleet), torch.ones(len(labels)).double()
    loss, gradient, inputs, tile_gradients = differentiate_loss(initial, tiles, labels)
    steps = []
    for index, layer_gradient in enumerate(split_layers(gradient)):
        input_factor, _ = compute_factors(inputs[index], tile_gradients[index], weights)
        whitening = torch.linalg.cholesky(damp_factor(input_factor, 0.05)).inverse()
        left, values, right = torch.linalg.svd(whitening @ layer_gradient, full_matrices=False)
        damping = ORTHOGONALIZATION_DAMPING * values.square().sum() / layer_gradient.shape[1]
        gains = values / (values.square() + damping).sqrt()
        scale = 0.05 * (loss / (gains @ values) / gains.norm()).sqrt()
        steps.append((scale * whitening.T @ (left * gains) @ right).flatten())
    fleet.run_round(recipe)
    assert_same_change(fleet, initial, initial - torch.cat(steps))


def test_local_kfac_matches_preconditioned_steps():
    fleet = Fleet(sample_counts=np.array([[10, 12, 10]]))
    recipe = Recipe(
        algorithm="local_kfac",
        refresh_samples=16,
        statistics_share=0.5,
        input_damping=0.5,
        output_damping=2.0,
        **LOCAL | {"learning_rate": 0.002},
    )
    vector = initial = get_parameters(fleet)
    [(_, tiles, labels)] = list_samples(fleet)
    observed = []
    for batch in [slice(0, 8), *(slice(start, start + 4) for start in range(8, 32, 4))]:
        _, gradient, *activations = differentiate_loss(vector, tiles[batch], labels[batch])
        observed.append(activations)
        if batch.stop in (8, 24):
            factors = [
                compute_factors(
                    *(
                        torch.cat([observation[side][index] for observation in observed[-2:]])
                        for side in (0, 1)
                    ),
                    torch.ones(8).double(),
                )
                for index in range(4)
            ]
        steps = [
            damp_factor(left, 0.5).inverse()
            @ layer_gradient
            @ (damp_factor(right / right.diag().mean(), 2.0) / 3).inverse()
            for layer_gradient, (left, right) in zip(split_layers(gradient), factors, strict=True)
        ]
        vector = vector - 0.002 * torch.cat([step.flatten() for step in steps])
    fleet.run_round(recipe)
    assert_same_change(fleet, initial, vector)


@pytest.mark.parametrize(("shape", "max_factor_size"), [((4, 4), 4), ((7, 3), 4)])
def test_soap_matches_adam_in_the_explicit_kronecker_basis(shape, max_factor_size):
    size = shape[0] * shape[1]
    layout = ParameterLayout(size, shape[1], 1.0, (Matrix("layer", *shape, 0, None),))
    recipe = Recipe(second_moment_decay=0.8, output_damping=0.05, max_factor_size=max_factor_size)
    state, left, right, mean, covariance = {}, 0.0, 0.0, 0.0, np.zeros((size, size))
    changes = np.random.default_rng(0).normal(size=(5, *shape)).astype(np.float32)
    for step_count, change in enumerate(changes, start=1):
        left, right = 0.8 * left + change @ change.T, 0.8 * right + change.T @ change
        left_basis = np.linalg.svd(left).U if shape[0] <= max_factor_size else np.eye(shape[0])
        basis = np.kron(left_basis, np.linalg.svd(right).U)
        mean = 0.7 * mean + 0.3 * change.ravel()
        variances = np.diag(basis.T @ (0.8 * covariance + 0.2 * np.outer(change, change)) @ basis)
        covariance = basis * variances @ basis.T
        deviations = np.sqrt(np.abs(variances) / (1 - 0.8**step_count))
        rotated = basis.T @ mean / (1 - 0.7**step_count) / (deviations + 0.05 * deviations.mean())
        task = ServerTask(np.zeros(size), change.ravel(), {}, state, step_count, 0.5, 1.0)
        actual = ServerSoap(layout, recipe).compute_step(task)
        np.testing.assert_allclose(actual, 0.5 * basis @ rotated.clip(-2, 2), atol=2e-3)
