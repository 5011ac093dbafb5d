"""Passes the inputs and output gradients of a module's layers to a LayerObserver."""

from collections.abc import Iterable, Iterator
from contextlib import ExitStack, contextmanager
from functools import partial
from typing import NamedTuple

import torch
from torch import nn

from orbital_rebalancer.training.models.layout import Matrix
from orbital_rebalancer.training.models.model import LayerObserver


class ObservedLayer(NamedTuple):
    """A Linear or an ungrouped Conv2d whose parameters the forward pass uses exactly once."""

    module: nn.Module
    matrix: Matrix
    batch_axis: int
    """The axis of its input and output that indexes tiles."""


@contextmanager
def observe_layers(
    layers: Iterable[ObservedLayer], tile_count: int, observe: LayerObserver
) -> Iterator[None]:
    """Make the backward pass of each forward pass inside this context call observe."""
    with ExitStack() as hooks:
        for layer in layers:
            hook = partial(_attach_observer, layer, tile_count, observe)
            hooks.enter_context(layer.module.register_forward_hook(hook, prepend=True))
        yield


def _attach_observer(
    layer: ObservedLayer,
    tile_count: int,
    observe: LayerObserver,
    module: nn.Module,
    arguments: tuple[torch.Tensor, ...],
    output: torch.Tensor,
) -> torch.Tensor:
    matrix, inputs = layer.matrix, arguments[0].detach()
    shape = (tile_count, matrix.rows_per_tile, -1)

    def report_gradient(gradient: torch.Tensor) -> None:
        if isinstance(module, nn.Conv2d):
            rows, gradient = _view_patches(module, inputs), gradient.movedim(1, -1)
        else:
            rows, gradient = (values.movedim(layer.batch_axis, 0) for values in (inputs, gradient))
        observe(
            matrix, rows.reshape(shape).float().numpy(), gradient.reshape(shape).float().numpy()
        )

    expected_size = tile_count * matrix.rows_per_tile * matrix.output_count
    if output.requires_grad and output.numel() == expected_size:
        output.register_hook(report_gradient)  # type: ignore[no-untyped-call]
    # An in-place operation on a view, which Linear can return, would bypass the hook.
    return output if isinstance(module, nn.Conv2d) else output.clone()


def _view_patches(layer: nn.Conv2d, images: torch.Tensor) -> torch.Tensor:
    """Return patches[tile, row, column, channel, kernel row, kernel column]."""
    mode = "constant" if layer.padding_mode == "zeros" else layer.padding_mode
    patches = nn.functional.pad(images, layer._reversed_padding_repeated_twice, mode)
    for axis, size, stride, dilation in zip(
        (2, 3), layer.kernel_size, layer.stride, layer.dilation, strict=True
    ):
        patches = patches.unfold(axis, dilation * (size - 1) + 1, stride)[..., ::dilation]
    return patches.permute(0, 2, 3, 1, 4, 5)
