"""Executes a PyTorch module with tied kernels: fixed filters, and then a 1x1 convolution.

A tied kernel's matrices occupy the first elements of the kernel's own tensor. A module that reads
that tensor in any other way therefore computes other logits, which verify_kernels detects.

In Stage.TIED_UPDATE the forward pass has the whole kernel, and only the weights' gradient is tied.
"""

from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from dataclasses import replace
from typing import Protocol

import numpy as np
import torch
from torch import nn
from torch.nn import functional

from orbital_rebalancer.base.arrays import ByteArray, Float32Array, IntArray
from orbital_rebalancer.records.recipe import Stage
from orbital_rebalancer.training.models.layout import InitialWeights, ParameterLayout
from orbital_rebalancer.training.models.model import LayerObserver, Model, Tensors
from orbital_rebalancer.training.models.stages import (
    count_filters,
    crop_spec,
    expand_parameters,
    get_binomial_filter,
    get_stage_layout,
    list_shared_ranges,
    project_parameters,
)
from orbital_rebalancer.training.pytorch.checks import run_seeded
from orbital_rebalancer.training.pytorch.observation import ObservedLayer
from orbital_rebalancer.training.pytorch.probing import (
    are_logits_close,
    perturb_parameters,
    preserve_state,
    run_evaluation,
)


class ObservedModel(Model, Protocol):
    """A whole PyTorch model, whose layers a stage replaces during its calls."""

    observed_layers: list[ObservedLayer]


class TiedConvolution:
    """Replaces the arithmetic of layer, which keeps its hooks and its place in the module."""

    def __init__(
        self, layer: nn.Conv2d, filter_count: int, mixing_type: type[nn.Conv2d] = nn.Conv2d
    ) -> None:
        self.layer, self._filter_count = layer, filter_count
        shape = layer.out_channels, filter_count * layer.in_channels, 1, 1
        self.mixing = mixing_type(shape[1], shape[0], 1, bias=False, device="meta")
        size = shape[0] * shape[1]
        self.mixing.weight = nn.Parameter(layer.weight.data.view(-1)[:size].view(shape))
        if layer.weight.grad is not None:
            self.mixing.weight.grad = layer.weight.grad.view(-1)[:size].view(shape)
        self.mixing.bias = layer.bias

    def convolve(self, values: torch.Tensor, *_: object) -> torch.Tensor:
        outputs: torch.Tensor = self.mixing(self._apply_filters(values))
        return outputs

    def _apply_filters(self, values: torch.Tensor) -> torch.Tensor:
        """The operations are those that training.stages charges."""
        layer, stride = self.layer, tuple(self.layer.stride)
        if any(padding := layer._reversed_padding_repeated_twice):
            mode = "constant" if layer.padding_mode == "zeros" else layer.padding_mode
            values = functional.pad(values, padding, mode)
        for _index in range(layer.kernel_size[0] - 2):
            values = functional.avg_pool2d(values, 2, 1)
        filtered = functional.avg_pool2d(values, 2, stride)
        if self._filter_count > 1:
            along_columns = functional.avg_pool2d(values.diff(dim=-1), (2, 1), stride)
            along_rows = functional.avg_pool2d(values.diff(dim=-2), (1, 2), stride)
            filtered = torch.cat([filtered, along_columns, along_rows], dim=-3)
        return filtered


class _Mixing(nn.Conv2d):
    """A 1x1 convolution whose outputs are known. It only computes the gradient of its weight."""

    def forward(self, filtered: torch.Tensor, outputs: torch.Tensor) -> torch.Tensor:  # type: ignore[override]
        def add_gradient(gradient: torch.Tensor) -> None:
            assert self.weight.grad is not None
            rows, columns = (values.transpose(0, 1).flatten(1) for values in (gradient, filtered))
            self.weight.grad.flatten(1).addmm_(rows.float(), columns.float().T)

        outputs.register_hook(add_gradient)  # type: ignore[no-untyped-call]
        return outputs


class UpdatedConvolution(TiedConvolution):
    """Convolves with base plus the binomial filter times the matrix, and trains only the matrix."""

    def __init__(self, layer: nn.Conv2d, base: Float32Array) -> None:
        super().__init__(layer, 1, _Mixing)
        self._base = torch.from_numpy(base).view(layer.weight.shape)
        self._filter = torch.from_numpy(get_binomial_filter(layer.kernel_size[0]))
        self._matrix = self._kernel = torch.empty(0)
        """The satellites of a process receive equal matrices, and share the resulting kernel."""

    def convolve(self, values: torch.Tensor, *_: object) -> torch.Tensor:
        layer, matrix = self.layer, self.mixing.weight.detach()
        if not torch.equal(matrix, self._matrix):
            self._matrix = matrix.clone()
            self._kernel = self._base + matrix * self._filter.view(layer.kernel_size)
        outputs: torch.Tensor = nn.Conv2d._conv_forward(layer, values, self._kernel, layer.bias)
        if outputs.requires_grad:
            outputs = self.mixing(self._apply_filters(values.detach()), outputs)
        return outputs


@contextmanager
def substitute_convolutions(convolutions: Iterable[TiedConvolution]) -> Iterator[None]:
    """Conv2d.forward calls _conv_forward, and an instance's attribute precedes the method."""
    attributes = [(vars(convolution.layer), convolution) for convolution in convolutions]
    for values, convolution in attributes:
        values["_conv_forward"] = convolution.convolve
    try:
        yield
    finally:
        for values, _ in attributes:
            del values["_conv_forward"]


def _tie_layers(
    layout: ParameterLayout, layers: Iterable[ObservedLayer], stage: Stage
) -> dict[str, TiedConvolution]:
    return {
        matrix.name: UpdatedConvolution(module, layout.get_preinstalled_vector()[matrix.ranges[0]])
        if stage is Stage.TIED_UPDATE
        else TiedConvolution(module, filter_count)
        for module, matrix, _ in layers
        if isinstance(module, nn.Conv2d) and (filter_count := count_filters(matrix.kernel, stage))
    }


def verify_kernels(model: ObservedModel, module: nn.Module, images: torch.Tensor) -> None:
    """Keep only the Kernels of model whose tied form gives the logits of its expansion.

    The first layer also stays whole, as do the weights that the factory loads into a new model.
    """
    layout = model.layout

    def select_kernels(names: Iterable[str]) -> ParameterLayout:
        kept = set(names)
        matrices = (m if m.name in kept else replace(m, kernel=None) for m in layout.matrices)
        return replace(layout, matrices=tuple(matrices))

    def compute_logits() -> torch.Tensor:
        with preserve_state(module), torch.no_grad():
            return torch.stack([run_evaluation(module, images), run_seeded(module, images).float()])

    def is_exact(names: list[str], stage: Stage) -> bool:
        selected = select_kernels(names)
        if stage.needs_initial_weights:
            weights = InitialWeights(model.parameters.copy(), selected.matrices)
            selected = replace(selected, preinstalled=weights)
        layers = [layer for layer in model.observed_layers if layer.matrix.name in names]
        if not (convolutions := _tie_layers(selected, layers, stage)):
            return True
        with perturb_parameters(module):
            vector = project_parameters(selected, stage, model.parameters)
            model.parameters[:] = expand_parameters(selected, stage, vector)
            expected = compute_logits()
            for span, whole_span in list_shared_ranges(selected, stage):
                model.parameters[whole_span] = vector[span]
            with substitute_convolutions(convolutions.values()):
                logits = compute_logits()
        # The first tile is subtracted, because large biases could hide a deep layer's error.
        differences = (values - values[:, :1] for values in (expected, logits))
        return are_logits_close(expected, logits) and are_logits_close(*differences)

    def are_exact(names: list[str]) -> bool:
        stages = [Stage.TIED_UPDATE] if layout.is_pretrained else [Stage.TIED, Stage.DERIVATIVES]
        return all(is_exact(names, stage) for stage in stages)

    names = [matrix.name for matrix in layout.matrices[1:] if matrix.kernel]
    names = [name for name in names if layout.is_pretrained or name not in layout.loaded_names]
    if not are_exact(names):
        names = [name for name in names if are_exact([name])]
        names = names if are_exact(names) else []
    model.layout = select_kernels(names)
    matrices = {matrix.name: matrix for matrix in model.layout.matrices}
    model.observed_layers = [
        layer._replace(matrix=matrices[layer.matrix.name]) for layer in model.observed_layers
    ]


class TiedTorchModel:
    """A stage of a TorchModel. Its calls overwrite the whole model's parameters."""

    def __init__(self, whole: ObservedModel, stage: Stage) -> None:
        self._whole, self.spec = whole, crop_spec(whole.spec, stage)
        self.layout = get_stage_layout(whole.layout, stage)
        self.weight_signatures, self.frozen_weights = whole.weight_signatures, whole.frozen_weights
        self.loss, self.errors = whole.loss, whole.errors
        self.parameters: Float32Array = np.zeros(self.layout.size, np.float32)
        self._ranges = list_shared_ranges(whole.layout, stage)
        self._convolutions = _tie_layers(whole.layout, whole.observed_layers, stage)
        matrices = {matrix.name: matrix for matrix in self.layout.matrices}
        mixings = {name: convolution.mixing for name, convolution in self._convolutions.items()}
        self._observed_layers = [
            ObservedLayer(mixings.get(matrix.name, module), matrices[matrix.name], batch_axis)
            for module, matrix, batch_axis in whole.observed_layers
            if matrix.name in matrices
        ]

    @contextmanager
    def _enter_stage(self) -> Iterator[None]:
        whole, saved = self._whole, (self._whole.spec, self._whole.observed_layers)
        for span, whole_span in self._ranges:
            whole.parameters[whole_span] = self.parameters[span]
        whole.spec, whole.observed_layers = self.spec, self._observed_layers
        try:
            with substitute_convolutions(self._convolutions.values()):
                yield
        finally:
            whole.spec, whole.observed_layers = saved
        for buffer, whole_buffer in zip(self.layout.buffers, whole.layout.buffers, strict=False):
            buffer.write(self.parameters, whole_buffer.read(whole.parameters))

    def get_stage_model(self, stage: Stage) -> Model:
        return self._whole.get_stage_model(stage)

    def draw_parameters(self, rng: np.random.Generator) -> Float32Array:
        whole = self._whole
        return project_parameters(whole.layout, self.layout.stage, whole.draw_parameters(rng))

    def start_training(
        self,
        rng: np.random.Generator,
        batch_size: int | None = None,
        freezes_statistics: bool = False,
    ) -> None:
        self._whole.start_training(rng, batch_size, freezes_statistics)

    def release_buffers(self) -> None:
        self._whole.release_buffers()

    def compute_logits(self, tiles: ByteArray) -> Float32Array:
        with self._enter_stage():
            return self._whole.compute_logits(tiles)

    def compute_gradient(
        self,
        tiles: ByteArray,
        labels: IntArray,
        logit_offsets: Float32Array,
        class_weights: Float32Array | None = None,
        observe: LayerObserver | None = None,
    ) -> Float32Array:
        whole = self._whole
        with self._enter_stage():
            gradient = whole.compute_gradient(tiles, labels, logit_offsets, class_weights, observe)
        self.loss, self.errors = whole.loss, whole.errors
        return np.concatenate([gradient[whole_span] for _, whole_span in self._ranges])

    def export_tensors(self) -> Tensors:
        whole = self._whole
        whole.parameters[:] = expand_parameters(whole.layout, self.layout.stage, self.parameters)
        return whole.export_tensors()

    def import_tensors(self, tensors: Tensors) -> None:
        whole = self._whole
        whole.import_tensors(tensors)
        self.parameters[:] = project_parameters(whole.layout, self.layout.stage, whole.parameters)
