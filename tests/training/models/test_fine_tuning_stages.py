"""The stages of a pretrained, preinstalled model: the solved head and the tied updates."""

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from orbital_rebalancer.records.recipe import Stage
from orbital_rebalancer.simulation.jobs import build_custom_job
from orbital_rebalancer.training.algorithms.head import solve_discriminant
from orbital_rebalancer.training.client_round import ClientInput
from orbital_rebalancer.training.codecs.packing import add_updates
from orbital_rebalancer.training.models.export import save_model
from orbital_rebalancer.training.models.stages import (
    _build_stage_layout,
    adapt_recipe,
    expand_parameters,
    get_binomial_filter,
    get_stage_layout,
    list_stages,
    project_parameters,
)
from orbital_rebalancer.training.recipes import list_recipes
from orbital_rebalancer.training.round import apply_update, build_broadcast, compute_update
from orbital_rebalancer.training.server_state import initialize_state

flop_counter = pytest.importorskip("torch.utils.flop_counter")
ALL_STAGES = (Stage.HEAD, Stage.TIED_UPDATE, Stage.WHOLE)


def build_job(factory="build_model", **settings):
    defaults = {
        "data.tile_size": 8,
        "training.algorithm": "auto",
        "training.model": f"support.pretrained_models:{factory}",
        "training.preinstalled": True,
    }
    return build_custom_job(defaults | settings)


def list_job_stages(job):
    return list_stages(job.scenario, job.trainer.model.layout)


def compute_gradient(job, model, parameters, observe=None):
    validation = job.dataset.validation
    model.start_training(np.random.default_rng(0), 6, freezes_statistics=True)
    model.parameters[:] = parameters
    offsets = np.zeros(model.layout.class_count, np.float32)
    tiles, labels = validation.tiles[:6], validation.labels[:6]
    return model.compute_gradient(tiles, labels, offsets, None, observe).copy()


@pytest.mark.parametrize(
    ("factory", "settings", "expected"),
    [
        ("build_model", {}, ALL_STAGES),
        ("build_model", {"training.solve_head": False}, ALL_STAGES[1:]),
        ("build_model", {"training.tie_updates": False}, ALL_STAGES[::2]),
        ("build_model", {"training.preinstalled": False}, ALL_STAGES[2:]),
        ("build_model", {"training.algorithm": "shampoo"}, ALL_STAGES[2:]),
        ("build_model", {"training.learning_rate": 0.1}, ALL_STAGES[2:]),
        ("build_with_loaded_head", {}, ALL_STAGES[1:]),
        ("build_with_added_class", {}, ALL_STAGES[1:]),
        ("build_with_averaged_flips", {}, ALL_STAGES[1:]),
        ("build_with_nonlinear_head", {}, ALL_STAGES[1:]),
    ],
)
def test_stages_follow_the_keys_and_the_model(factory, settings, expected):
    assert list_job_stages(build_job(factory, **settings)) == expected


@pytest.mark.parametrize(
    ("model", "expected"),
    [("support.pretrained_models:build_model", ALL_STAGES[1:]), ("patch_cnn", ALL_STAGES[2:])],
)
def test_warm_start_keeps_its_trained_head(tmp_path, model, expected):
    job, path = build_job(**{"training.model": model}), tmp_path / "model.safetensors"
    tensors = job.trainer.export_tensors(job.trainer.initialize(job.scenario.seed) + 0.01)
    save_model(path, tensors, model, job.dataset.spec)
    settings = {"training.model": model, "training.initial_model": str(path)}
    assert list_job_stages(build_job(**settings)) == expected


def test_stored_layout_gives_the_same_stages_without_the_weights():
    layout = build_job().trainer.model.layout
    stored = msgspec.json.decode(msgspec.json.encode(layout), type=type(layout))
    assert stored == layout and not hasattr(stored.preinstalled, "vector")
    for stage in ALL_STAGES[:2]:
        assert _build_stage_layout.__wrapped__(stored, stage) == get_stage_layout(layout, stage)


def test_convolution_with_other_arithmetic_keeps_free_taps():
    layout = build_job("build_with_custom_convolution").trainer.model.layout
    assert [matrix.name for matrix in layout.matrices if matrix.kernel] == ["0.2"]


@pytest.mark.parametrize("factory", ["build_model", "build_partly_frozen"])
def test_tied_gradient_is_the_filtered_gradient_of_the_expanded_model(factory):
    job, stage = build_job(factory), Stage.TIED_UPDATE
    whole, initial = job.trainer.model, job.trainer.initialize(job.scenario.seed)
    tied, vector = whole.get_stage_model(stage), project_parameters(whole.layout, stage, initial)
    assert np.array_equal(expand_parameters(whole.layout, stage, vector), initial)
    for seed in range(2):  # The second vector must replace the cached kernels.
        vector += np.random.default_rng(seed).normal(0, 0.05, len(vector)).astype(np.float32)
        expanded, products = expand_parameters(whole.layout, stage, vector), {}
        assert np.allclose(project_parameters(whole.layout, stage, expanded), vector, atol=1e-5)

        def record_product(matrix, inputs, gradients, products=products):
            products[matrix.name] = np.einsum("tri,tro->io", inputs, gradients)

        expected = compute_gradient(job, whole, expanded)
        gradient = compute_gradient(job, tied, vector, record_product)
        assert tied.loss == pytest.approx(whole.loss, rel=1e-5)
        for matrix, part in zip(whole.layout.matrices, tied.layout.matrices, strict=True):
            weights = matrix.get_weight(expected)
            if matrix.kernel:
                weights = get_binomial_filter(3) @ weights.reshape(-1, 9, matrix.output_count)
            assert np.allclose(part.get_weight(gradient), weights, atol=1e-5)
            assert np.allclose(products[matrix.name], weights, atol=1e-5)
            biases = matrix.read(expected)[matrix.input_count :]
            assert np.allclose(part.read(gradient)[part.input_count :], biases, atol=1e-5)
        assert tied.layout.size < whole.layout.size / 2


@pytest.mark.parametrize("stage", ALL_STAGES)
@pytest.mark.usefixtures("single_pass")
def test_stage_executes_no_more_products_than_it_is_charged(stage):
    job = build_job()
    whole, initial = job.trainer.model, job.trainer.initialize(job.scenario.seed)
    model = whole.get_stage_model(stage)
    with flop_counter.FlopCounterMode(display=False) as counter:
        compute_gradient(job, model, project_parameters(whole.layout, stage, initial))
    charged = 6 * model.layout.sample_flops
    assert 0.9 * charged <= counter.get_total_flops() <= charged
    assert (model.layout.sample_flops < 0.8 * whole.layout.sample_flops) == (stage != Stage.WHOLE)


def run_head_round(job, order):
    """Five satellites hold the validation tiles in this order."""
    model, validation = job.trainer.model, job.dataset.validation
    recipe = adapt_recipe(list_recipes(job.scenario, model.layout)[0], Stage.HEAD)
    recipe = replace(recipe, augments=False)
    state, parts = initialize_state(job.trainer.initialize(0)), np.array_split(order, 5)
    counts = np.array([np.bincount(validation.labels[part], minlength=10) for part in parts])
    broadcast, rng = build_broadcast(model.layout, state, recipe, counts), np.random.default_rng(0)
    results = [
        compute_update(
            model,
            recipe,
            broadcast,
            ClientInput(validation.tiles[part], validation.labels[part], rng, {}),
        )
        for part in parts
    ]
    update_sum = add_updates([result.update for result in results])
    return apply_update(model.layout, state, recipe, update_sum).parameters


def test_solved_head_classifies_and_does_not_depend_on_the_placement():
    job = build_job()
    trainer, validation = job.trainer, job.dataset.validation
    by_class = np.argsort(validation.labels, kind="stable")
    solved = run_head_round(job, by_class)
    mixed = run_head_round(job, np.random.default_rng(0).permutation(by_class))
    assert np.allclose(solved, mixed, atol=1e-3)
    initial, head = trainer.initialize(0), trainer.model.layout.matrices[-1]
    before, after = (
        trainer.evaluate(parameters, validation.tiles, validation.labels).mean()
        for parameters in (initial, solved)
    )
    assert after > before + 0.2
    head.write(solved, head.read(initial))
    assert np.array_equal(solved, initial)


def test_class_share_that_dominates_small_features_is_not_repaired():
    job = build_job("build_with_small_features")
    model, validation = job.trainer.model, job.dataset.validation
    recipe = adapt_recipe(list_recipes(job.scenario, model.layout)[0], Stage.HEAD)
    state, labels = initialize_state(job.trainer.initialize(0)), validation.labels[:1]
    counts = np.bincount(labels, minlength=10)[None]
    broadcast = build_broadcast(model.layout, state, recipe, counts)
    inputs = ClientInput(validation.tiles[:1], labels, np.random.default_rng(0), {})
    assert not compute_update(model, recipe, broadcast, inputs).is_repaired
    # This seed turns the share 1.0 into infinity.
    flipped = inputs._replace(flip_seed=32 * (24 * 10 + int(labels[0])) + 30)
    assert compute_update(model, recipe, broadcast, flipped).is_repaired


@pytest.mark.parametrize("labels", [[0], [0, 0], [0, 2], [0, 0, 2, 2]], ids=str)
@pytest.mark.parametrize("scale", [0.0, 1.0, 100.0])
def test_few_samples_give_a_bounded_classifier_without_the_absent_classes(labels, scale):
    features = scale * np.random.default_rng(0).random((len(labels), 5))
    rows = np.insert(features, 5, 1, axis=1)
    means = (features.T @ features / len(labels), rows.T @ np.eye(3)[labels] / len(labels))
    classifier = solve_discriminant(*means)
    assert np.abs(rows @ classifier).max() < 20 and not classifier[:, 1].any()
    if scale and len(set(labels)) > 1:
        assert (rows @ classifier).argmax(axis=1).tolist() == labels
