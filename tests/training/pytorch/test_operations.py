"""A stage of a user's module is charged the operations that it executes."""

import math
import random

import numpy as np
import pytest
import torch
from torch import nn
from torch.nn import functional
from torch.nn.attention import SDPBackend, sdpa_kernel
from torch.utils.checkpoint import checkpoint
from torch.utils.flop_counter import FlopCounterMode

from orbital_rebalancer.base.legacy_readers import select_readers
from orbital_rebalancer.datasets.spec import TileSpec
from orbital_rebalancer.records.recipe import Stage
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.training.models.stages import list_possible_stages, list_stages
from orbital_rebalancer.training.pytorch.model import TorchModel

SPEC = TileSpec(("a", "b", "c"), 16, 3, (120.0,) * 3, (70.0,) * 3)
WIDTH, TILE_COUNT = 16, 4


class Applied(nn.Module):
    def __init__(self, layer, apply_layer):
        super().__init__()
        self.layer, self.apply_layer = layer, apply_layer

    def forward(self, values):
        return self.apply_layer(self.layer, values)


def build_token_block(layer, apply_layer):
    def mix_tokens(layer, values):
        tokens = apply_layer(layer, values.flatten(2).transpose(1, 2))
        return tokens.transpose(1, 2).reshape(values.shape)

    return Applied(layer, mix_tokens)


def build_convolution(**arguments):
    return nn.Conv2d(WIDTH, WIDTH, 3, padding=1, **arguments)


BLOCKS = {
    "transposed": lambda: nn.ConvTranspose2d(WIDTH, WIDTH, 4),
    "attention": lambda: build_token_block(
        nn.MultiheadAttention(WIDTH, 2, batch_first=True),
        lambda layer, tokens: layer(tokens, tokens, tokens, need_weights=False)[0],
    ),
    "encoder": lambda: build_token_block(
        nn.TransformerEncoderLayer(WIDTH, 2, 64, batch_first=True), lambda layer, x: layer(x)
    ),
    "lstm": lambda: build_token_block(
        nn.LSTM(WIDTH, WIDTH, batch_first=True), lambda layer, tokens: layer(tokens)[0]
    ),
    "gru": lambda: build_token_block(
        nn.GRU(WIDTH, WIDTH, batch_first=True), lambda layer, tokens: layer(tokens)[0]
    ),
    "einsum": lambda: build_token_block(
        nn.Identity(), lambda _, x: torch.einsum("nic,njc->nij", x, x).softmax(2) @ x
    ),
    "functional": lambda: Applied(
        build_convolution(), lambda layer, x: functional.conv2d(x, layer.weight, padding=1)
    ),
    "keyword": lambda: Applied(build_convolution(), lambda layer, x: layer(input=x)),
    "normalized": lambda: nn.utils.parametrizations.weight_norm(build_convolution()),
    "frozen": lambda: build_convolution().requires_grad_(False),
    "grouped": lambda: build_convolution(groups=2),
}


def build_module(*blocks, padding=1):
    return nn.Sequential(
        nn.Conv2d(3, WIDTH, 3, 2, padding),
        nn.ReLU(),
        nn.Conv2d(WIDTH, WIDTH, 3, padding=padding),
        *blocks,
        nn.AdaptiveAvgPool2d(1),
        nn.Flatten(),
        nn.Linear(WIDTH, 3),
    )


def count_window_flops(output_shape, kernel):
    return math.prod(output_shape) * math.prod(kernel) ** (3 - len(kernel))


def count_convolution_gradients(output, inputs, weight, *arguments, out_shape):
    """FlopCounterMode's own formula ignores the groups."""
    is_transposed, mask = arguments[4], arguments[7]
    positions = (inputs if is_transposed else output)[2:]
    return 2 * inputs[0] * weight.numel() * positions.numel() * sum(mask[:2])


def measure_sample_flops(model):
    """Count a real forward and backward pass, on the kernels that FlopCounterMode knows."""
    formulas = {
        torch.ops.aten.avg_pool2d: lambda _, kernel, *__, out_shape: count_window_flops(
            out_shape, kernel
        ),
        torch.ops.aten.avg_pool2d_backward: lambda shape, _, kernel, *__, out_shape: (
            count_window_flops(shape, kernel)
        ),
        torch.ops.aten.convolution_backward: count_convolution_gradients,
    }
    rng = np.random.default_rng(0)
    model.parameters[:] = model.draw_parameters(rng)
    model.start_training(rng)
    tiles = rng.integers(0, 256, (TILE_COUNT, model.spec.pixel_byte_count), np.uint8)
    with (
        sdpa_kernel(SDPBackend.MATH),
        torch.backends.mkldnn.flags(enabled=False, allow_tf32=None),
        FlopCounterMode(display=False, custom_mapping=formulas) as counter,
    ):
        model.compute_gradient(tiles, np.arange(TILE_COUNT) % 3, np.zeros(3, np.float32))
    return counter.get_total_flops() / TILE_COUNT


@pytest.mark.parametrize(("seed", "name"), list(enumerate(BLOCKS)))
def test_each_stage_is_charged_its_operations_within_a_tenth(seed, name):
    rng = random.Random(seed)
    names, padding = [name, *rng.sample(list(BLOCKS), rng.randrange(2))], rng.randrange(2)
    whole = TorchModel(
        "test", lambda: build_module(*(BLOCKS[name]() for name in names), padding=padding), SPEC
    )
    assert any(matrix.kernel for matrix in whole.layout.matrices)
    for stage in list_possible_stages(whole.layout):
        model = whole.get_stage_model(stage)
        assert model.layout.sample_flops == pytest.approx(measure_sample_flops(model), rel=0.1)


UNCOUNTABLE_CALLS = {
    "skipped": lambda layer, x: x if torch.rand(1) < 0.5 else x + layer(x),
    "routed": lambda layer, x: x if x.std((2, 3)).mean() < 0.1 else x + layer(x),
    "checkpoint": lambda layer, x: checkpoint(layer, x, use_reentrant=False),
    "reentrant_checkpoint": lambda layer, x: checkpoint(layer, x, use_reentrant=True),
    "fourier": lambda layer, x: layer(torch.fft.fft2(x).real),
}


@pytest.mark.filterwarnings("ignore:None of the inputs have requires_grad")
@pytest.mark.parametrize("name", UNCOUNTABLE_CALLS)
def test_module_without_one_exact_count_has_no_stage(name):
    def apply_layer(layer, values):
        return UNCOUNTABLE_CALLS[name](layer, values) if layer.training else layer(values)

    model = TorchModel(
        "test", lambda: build_module(Applied(nn.Conv2d(WIDTH, WIDTH, 1), apply_layer)), SPEC
    )
    assert list_stages(Scenario(), model.layout) == (Stage.WHOLE,)
    assert [matrix.name for matrix in model.layout.matrices] == ["0", "2", "3.layer", "6"]


@pytest.mark.parametrize("name", ["unused", "attention", "transposed", "normalized"])
def test_first_and_last_matrices_are_those_of_the_forward_pass(name):
    def build_normalized_module():
        unused = Applied(nn.Linear(4, 4), lambda _, values: values)
        module = build_module(unused if name == "unused" else BLOCKS[name]())
        nn.utils.parametrizations.weight_norm(module[-1])
        return nn.Sequential(nn.BatchNorm2d(3), module)

    first, *_, last = TorchModel("test", build_normalized_module, SPEC).layout.matrices
    assert (first.name, first.kernel) == ("1.0", None)
    assert last.name.startswith("1.6.")


def test_run_that_started_in_format_8_keeps_its_layout():
    with select_readers(8):
        layout = TorchModel("test", lambda: build_module(BLOCKS["transposed"]()), SPEC).layout
    assert [matrix.name for matrix in layout.matrices] == ["3", "0", "2", "6"]
    assert layout.sample_flops == 1_020_192
