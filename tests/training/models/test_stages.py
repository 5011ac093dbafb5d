"""A stage computes the function and the gradient of its expansion, with fewer operations."""

import copy
import dataclasses

import msgspec
import numpy as np
import pytest
import torch
from torch import nn
from torch.utils.flop_counter import FlopCounterMode

from orbital_rebalancer.datasets.spec import TileSpec
from orbital_rebalancer.records.recipe import Stage
from orbital_rebalancer.scenario.loader import apply_overrides
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.training.algorithms.registry import ALGORITHMS
from orbital_rebalancer.training.augmentation import crop_randomly
from orbital_rebalancer.training.client_round import ClientInput
from orbital_rebalancer.training.codecs.packing import add_updates
from orbital_rebalancer.training.models.catalog import build_model
from orbital_rebalancer.training.models.stages import (
    convert_state,
    expand_parameters,
    expand_published_parameters,
    get_state_stage,
    list_stages,
    project_parameters,
)
from orbital_rebalancer.training.pytorch.model import TorchModel
from orbital_rebalancer.training.recipes import build_recipe
from orbital_rebalancer.training.round import apply_update, build_broadcast, compute_update

SPEC = TileSpec(("a", "b", "c"), 16, 3, (120.0,) * 3, (70.0,) * 3)
TILES = np.random.default_rng(0).integers(0, 256, (6, SPEC.pixel_byte_count), np.uint8)
LABELS = np.arange(6) % 3
SMALLER_STAGES = [Stage.TIED, Stage.DERIVATIVES]
CROPS = (Stage.SMALL_CROP, Stage.LARGE_CROP)


def build_module(*layers, channel_count=8):
    head = nn.AdaptiveAvgPool2d(1), nn.Flatten(), nn.Linear(channel_count, 3)
    return nn.Sequential(nn.Conv2d(3, 8, 3), nn.ReLU(), *layers, nn.ReLU(), *head)


def build_varied_module():
    return build_module(
        nn.Conv2d(8, 12, 5, padding="same", padding_mode="reflect"),
        nn.BatchNorm2d(12),
        nn.Conv2d(12, 12, 3, padding=1, groups=12),
        nn.Conv2d(12, 12, 3, padding=1).requires_grad_(False),
        nn.Conv2d(12, 10, 3, stride=2, padding=1, bias=False),
        nn.ReLU(inplace=True),
        nn.Conv2d(10, 10, 3, dilation=2, padding=2),
        nn.Conv2d(10, 10, (1, 3)),
        nn.Conv2d(10, 8, 2, stride=(2, 1)),
    )


def build_pooled_module():
    return build_module(nn.Conv2d(8, 32, 2), channel_count=32)


def build_named_model(name, spec=SPEC):
    if name == "pooled":
        return TorchModel("test", build_pooled_module, spec)
    if name == "varied":
        return TorchModel("test", build_varied_module, SPEC)
    return build_model(name, spec, 4)


def list_tied_names(model):
    return [matrix.name for matrix in model.layout.matrices if matrix.kernel]


def compute_gradient(model, parameters, observe=None):
    model.start_training(np.random.default_rng(0), len(LABELS))
    model.parameters[:] = parameters
    tiles = crop_randomly(SPEC, TILES, model.spec.tile_size, np.random.default_rng(0))
    return model.compute_gradient(tiles, LABELS, np.zeros(3, np.float32), None, observe).copy()


@pytest.mark.parametrize("stage", SMALLER_STAGES)
@pytest.mark.parametrize("name", ["patch_cnn", "conv_net_bn", "varied"])
def test_stage_has_the_logits_gradient_and_buffers_of_its_expansion(name, stage):
    whole, rng = build_named_model(name), np.random.default_rng(1)
    tied, layout = whole.get_stage_model(stage), whole.layout
    vector = project_parameters(layout, stage, whole.draw_parameters(rng))
    expanded = expand_parameters(layout, stage, vector)
    np.testing.assert_allclose(project_parameters(layout, stage, expanded), vector, atol=1e-6)
    tied.parameters[:] = vector
    logits = tied.compute_logits(TILES)
    whole.parameters[:] = expanded
    np.testing.assert_allclose(logits, whole.compute_logits(TILES), atol=1e-5)

    observed = {}

    def observe(matrix, inputs, gradients):
        observed[matrix] = observed.get(matrix, 0) + np.einsum("tri,tro->io", inputs, gradients)

    gradient = compute_gradient(tied, vector, observe)
    trained = expand_parameters(layout, stage, tied.parameters.copy())
    whole_gradient = compute_gradient(whole, expanded)
    np.testing.assert_allclose(trained, whole.parameters, atol=1e-5)
    for direction in rng.normal(size=(5, len(vector))).astype(np.float32):
        expected = whole_gradient @ expand_parameters(layout, stage, direction)
        assert gradient @ direction == pytest.approx(expected, rel=1e-3, abs=1e-4)
    assert set(observed) == {matrix for matrix in tied.layout.matrices if matrix.rows_per_tile}
    for matrix, product in observed.items():
        np.testing.assert_allclose(product, matrix.get_weight(gradient), atol=1e-5)


def test_only_trained_square_dense_convolutions_after_the_first_are_tied():
    assert list_tied_names(build_named_model("varied")) == ["2", "6", "10"]
    assert list_tied_names(build_named_model("patch_cnn")) == ["block"]
    assert list_tied_names(build_named_model("mlp")) == []


@pytest.mark.parametrize("stage", [*CROPS, *SMALLER_STAGES])
@pytest.mark.usefixtures("single_pass")
def test_stage_is_charged_at_least_the_operations_that_pytorch_executes(stage):
    pooling_flops = {
        torch.ops.aten.avg_pool2d: lambda _, kernel, *__, out_shape, **___: (
            np.prod(out_shape) * np.prod(kernel) ** (3 - len(kernel))
        ),
        torch.ops.aten.avg_pool2d_backward: lambda shape, _, kernel, *__, **___: (
            np.prod(shape) * np.prod(kernel) ** (3 - len(kernel))
        ),
    }
    whole = build_named_model("pooled" if stage in CROPS else "conv_net")
    tied = whole.get_stage_model(stage)
    parameters = tied.draw_parameters(np.random.default_rng(0))
    with FlopCounterMode(display=False, custom_mapping=pooling_flops) as counter:
        compute_gradient(tied, parameters)
    executed_flops = counter.get_total_flops() / len(LABELS)
    assert executed_flops <= tied.layout.sample_flops <= 1.03 * executed_flops
    assert tied.layout.sample_flops < 0.4 * whole.layout.sample_flops


class NormalizedConvolution(nn.Module):
    """Divides by the norm of a kernel, which it reads outside the autograd graph."""

    def __init__(self):
        super().__init__()
        self.layer = nn.Conv2d(8, 8, 3)

    def forward(self, values):
        return self.layer(values) / self.layer.weight.detach().norm()


class ShiftedConvolution(nn.Conv2d):
    def _conv_forward(self, values, weight, bias):
        return super()._conv_forward(values.roll(1, -1).relu(), weight, bias)


class AveragedConvolution(nn.Module):
    """Evaluates with a slow moving average of its kernel."""

    def __init__(self):
        super().__init__()
        self.layer = nn.Conv2d(8, 8, 3)
        self.register_buffer("average", self.layer.weight.detach().clone())

    def forward(self, values):
        if not self.training:
            return nn.functional.conv2d(values, self.average, self.layer.bias)
        self.average.lerp_(self.layer.weight.data, 1e-4)
        return self.layer(values)


@pytest.mark.parametrize(
    "build_layer", [NormalizedConvolution, AveragedConvolution, lambda: ShiftedConvolution(8, 8, 3)]
)
def test_layer_whose_expansion_differs_is_trained_whole(build_layer):
    model = TorchModel("test", lambda: build_module(build_layer(), nn.Conv2d(8, 8, 3)), SPEC)
    assert list_tied_names(model) == ["3"]


def test_loaded_kernel_is_trained_whole():
    def build_partly_loaded_module():
        module = build_module(nn.Conv2d(8, 8, 3), nn.Conv2d(8, 32, 3), channel_count=32)
        module[2].weight.data = torch.linspace(-0.1, 0.1, 576).view(8, 8, 3, 3)
        return module

    assert list_tied_names(TorchModel("test", build_partly_loaded_module, SPEC)) == ["3"]


@pytest.mark.parametrize(
    ("name", "overrides", "expected"),
    [
        ("patch_cnn", {}, (*CROPS, Stage.TIED)),
        (
            "patch_cnn",
            {"training.algorithm": "soap", "training.grow_kernels": True},
            (*CROPS, Stage.TIED),
        ),
        ("conv_net", {"training.grow_kernels": True}, (Stage.TIED, Stage.DERIVATIVES)),
        ("mlp", {"training.grow_kernels": True}, ()),
        ("patch_cnn", {"training.grow_kernels": False}, ()),
        ("patch_cnn", {"training.algorithm": "shampoo"}, ()),
        ("patch_cnn", {"training.server_momentum": 0.5}, ()),
    ],
)
def test_stages_follow_the_model_and_the_scenario(name, overrides, expected):
    scenario = apply_overrides(Scenario(), overrides)
    assert list_stages(scenario, build_named_model(name).layout) == (*expected, Stage.WHOLE)


def test_release_keeps_the_models_and_schedules_and_restarts_the_optimizer():
    whole, rng = build_named_model("conv_net"), np.random.default_rng(0)
    layout, scalar = whole.layout, np.ones(1)
    names = "parameters", "average", "recovery/best_parameters"
    state = {name: whole.draw_parameters(rng) for name in names}
    state |= dict.fromkeys(("round_count", "shampoo/progress", "recovery/backoff"), scalar)
    tied = convert_state(layout, state, Stage.TIED)
    tied |= {"shampoo/mean": tied["parameters"], "shampoo/step_count": scalar}
    published = expand_published_parameters(layout, tied)
    for stage in (Stage.DERIVATIVES, Stage.WHOLE):
        tied = convert_state(layout, tied, stage)
        assert get_state_stage(tied) is stage
        assert set(tied) - {"stage"} == set(state)
        assert {len(tied[name]) for name in names} == {whole.get_stage_model(stage).layout.size}
        np.testing.assert_allclose(expand_published_parameters(layout, tied), published, atol=1e-7)


@pytest.mark.parametrize(
    ("name", "algorithm", "settings"),
    [
        *(("patch_cnn", algorithm, {}) for algorithm in ALGORITHMS),
        ("patch_cnn", "kfac", {"broadcast_bits": 3.0}),
        ("varied", "shampoo", {"omits_frozen": True}),
        ("varied", "local_muon", {"broadcast_bits": 4.0}),
    ],
)
def test_algorithm_trains_through_the_releases_with_growing_tensors(name, algorithm, settings):
    model, rng = build_named_model(name), np.random.default_rng(0)
    layout, initial = model.layout, model.draw_parameters(rng)
    model.frozen_weights = tuple(segment.read(initial) for segment in layout.frozen)
    recipe = build_recipe(algorithm, Scenario().training, settings)
    stages = list_stages(apply_overrides(Scenario(), {"training.grow_kernels": True}), layout)
    state, client_state, sizes, parameters = {"parameters": initial}, {}, {}, initial
    for stage in stages:
        recipe = msgspec.structs.replace(recipe, stage=stage)
        for _ in range(3):
            broadcast = build_broadcast(layout, state, recipe, np.bincount(LABELS)[None])
            update, _, client_state, *_ = compute_update(
                model, recipe, broadcast, ClientInput(TILES, LABELS, rng, client_state)
            )
            previous = parameters
            state, parameters, *_ = apply_update(layout, state, recipe, add_updates([update]))
        assert not np.array_equal(parameters, previous)
        for segment in layout.frozen:
            np.testing.assert_array_equal(segment.read(parameters), segment.read(initial))
        tied = expand_parameters(
            layout, Stage.TIED, project_parameters(layout, Stage.TIED, parameters)
        )
        assert np.allclose(tied, parameters, atol=1e-6) == (stage.uncropped is Stage.TIED)
        sizes[stage.uncropped] = len(broadcast), update.value_count
    assert (np.diff(list(sizes.values()), axis=0) > 0).all()


@pytest.mark.parametrize("name", ["patch_cnn", "pooled"])
@pytest.mark.parametrize(("stage", "size"), [(CROPS[0], 8), (CROPS[1], 12)])
def test_crop_stage_is_the_tied_stage_of_smaller_tiles(name, stage, size):
    cropped = build_named_model(name).get_stage_model(stage)
    small_spec = msgspec.structs.replace(SPEC, tile_size=size)
    expected = build_named_model(name, small_spec).get_stage_model(Stage.TIED)
    assert cropped.layout == dataclasses.replace(expected.layout, stage=stage)
    parameters = expected.draw_parameters(np.random.default_rng(0))
    gradients = (compute_gradient(model, parameters) for model in (cropped, expected))
    np.testing.assert_array_equal(*gradients)


def test_crops_are_squares_of_their_tiles_at_every_position():
    image = SPEC.to_images(TILES[:1])[0]
    crops = crop_randomly(SPEC, TILES[[0] * 400], 12, np.random.default_rng(0))
    images = msgspec.structs.replace(SPEC, tile_size=12).to_images(crops)
    expected = {image[top:, left:][:12, :12].tobytes() for top in range(5) for left in range(5)}
    assert {crop.tobytes() for crop in images} == expected
    assert np.array_equal(crop_randomly(SPEC, TILES, 16, np.random.default_rng(0)), TILES)


@pytest.mark.parametrize(
    ("pooling", "padding", "expected"),
    [
        (nn.AdaptiveAvgPool2d(1), 0, CROPS),
        (nn.AdaptiveAvgPool2d(1), 1, ()),
        (nn.AvgPool2d(10), 0, (Stage.LARGE_CROP,)),
        (nn.AvgPool2d(14), 0, ()),
    ],
)
def test_module_gets_only_the_crops_that_it_accepts_without_padding(pooling, padding, expected):
    def build_custom_module():
        first, second = nn.Conv2d(3, 8, 1), nn.Conv2d(8, 8, 3, padding=padding)
        return nn.Sequential(first, second, copy.deepcopy(pooling), nn.Flatten(), nn.Linear(8, 3))

    layout = TorchModel("test", build_custom_module, SPEC).layout
    scenario = apply_overrides(Scenario(), {"training.grow_kernels": True})
    assert tuple(stage for stage in list_stages(scenario, layout) if stage in CROPS) == expected
