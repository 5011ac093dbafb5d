"""Controls the running statistics of BatchNorm and InstanceNorm layers."""

from collections.abc import Collection
from contextlib import ExitStack

import torch
from torch.nn.modules.batchnorm import _BatchNorm, _NormBase

from orbital_rebalancer.training.pytorch.probing import run_evaluation
from orbital_rebalancer.training.pytorch.tracing import LINEAR_TYPES

INPUT_RMS = 1.0


class RunningStatistics:
    """The normalization layers of a module whose forward pass updates running statistics."""

    def __init__(self, module: torch.nn.Module, mutable_buffer_names: Collection[str]) -> None:
        self.is_frozen = False
        self._momenta = {
            layer: layer.momentum or 0.0
            for name, layer in module.named_modules()
            if isinstance(layer, _NormBase) and f"{name}.running_var" in mutable_buffer_names
        }

    def prepare_step(self, step_index: int, tile_count: int) -> None:
        """Configure the layers for a round's step_index-th batch, counted from 0.

        The first batch replaces the statistics, and the weight of later ones falls to the layer's
        own momentum. With one batch a round, a momentum of 0.1 would describe the model of ten
        rounds ago. The mean over the satellites removes the noise instead.

        A single tile may have no batch variance, so it uses the running statistics.
        """
        for layer, momentum in self._momenta.items():
            layer.momentum = max(momentum, 2 / (step_index + 2))
            if isinstance(layer, _BatchNorm):
                layer.training = tile_count > 1 and not self.is_frozen

    def clamp_variances(self) -> None:
        """Raise the variances that quantization made negative to zero."""
        for layer in self._momenta:
            layer.get_buffer("running_var").clamp_(min=0)


def equalize_normalized_layers(
    module: torch.nn.Module, images: torch.Tensor, loaded_names: Collection[str]
) -> None:
    """Scale each layer that feeds a BatchNorm so that its outputs have INPUT_RMS on images.

    That changes nothing under batch statistics. With frozen statistics, the signal of a deep new
    module would otherwise vanish or explode (Mishkin and Matas 2016).
    Layers with a parameter in loaded_names are left unchanged.
    """
    loaded = {module.get_parameter(name) for name in loaded_names}
    producers: dict[torch.Tensor, torch.nn.Module] = {}

    def record_producer(layer: torch.nn.Module, inputs: object, output: torch.Tensor) -> None:
        producers[output] = layer

    def scale_producer(layer: torch.nn.Module, inputs: tuple[torch.Tensor, ...]) -> None:
        if inputs[0] in producers and (rms := inputs[0].square().mean().sqrt()) > 0:
            parameters = list(producers.pop(inputs[0]).parameters(recurse=False))
            if parameters and all(each.requires_grad and each not in loaded for each in parameters):
                for tensor in (inputs[0], *parameters):
                    tensor.mul_(INPUT_RMS / rms)

    with ExitStack() as hooks, torch.no_grad():
        for layer in module.modules():
            if isinstance(layer, LINEAR_TYPES):
                hooks.enter_context(layer.register_forward_hook(record_producer))
            elif isinstance(layer, _BatchNorm):
                hooks.enter_context(layer.register_forward_pre_hook(scale_producer))
        run_evaluation(module, images)
