"""Controls the running statistics of BatchNorm and InstanceNorm layers."""

from collections.abc import Collection

import torch
from torch.nn.modules.batchnorm import _BatchNorm, _NormBase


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
