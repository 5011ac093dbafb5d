"""Derives a module's ParameterLayout from forward passes. It runs no backward pass."""

from collections import Counter, defaultdict
from collections.abc import Iterator, Mapping
from contextlib import ExitStack
from itertools import accumulate
from typing import NamedTuple

import torch
from torch import nn
from torch.autograd.graph import Node

from orbital_rebalancer.records.work import Kernel
from orbital_rebalancer.training.models.layout import Matrix, ParameterLayout, Segment
from orbital_rebalancer.training.pytorch.checks import run_seeded
from orbital_rebalancer.training.pytorch.observation import ObservedLayer

LINEAR_TYPES = (nn.Linear, nn.Conv1d, nn.Conv2d, nn.Conv3d)


class _Call(NamedTuple):
    """One application of a layer of LINEAR_TYPES."""

    input_shape: tuple[int, ...]
    row_count: int
    """Output vectors, over the whole batch."""
    flops: int
    """Of the forward pass, and of the gradients that autograd would compute."""
    forward_flops: int


def list_segments(tensors: Mapping[str, torch.Tensor]) -> list[Segment]:
    """Return the range of each tensor in their concatenation."""
    sizes = [tensor.numel() for tensor in tensors.values()]
    return list(map(Segment, tensors, accumulate(sizes, initial=0), sizes))


def trace_layout(
    module: nn.Module, tensors: Mapping[str, torch.Tensor], images: torch.Tensor
) -> tuple[ParameterLayout, list[ObservedLayer]]:
    """Return the layout of the concatenation of tensors, and the layers that can be observed.

    tensors holds the module's parameters and mutable buffers. The operations and the order of the
    matrices follow only from calls of LINEAR_TYPES. Runs that started before format 9 keep those,
    and profile_layout replaces them for all others.
    """
    calls, logits = _record_calls(module, images)
    smaller_calls, _ = _record_calls(module, images[1:])
    use_counts = _count_uses(logits)
    segments = {segment.name: segment for segment in list_segments(tensors)}
    offsets = {name: segment.offset for name, segment in segments.items()}
    unassigned = {
        name: tensor for name, tensor in tensors.items() if tensor.requires_grad and tensor.numel()
    }
    call_order = {layer: index for index, layer in enumerate(calls)}
    all_calls = [call for layer_calls in calls.values() for call in layer_calls]
    flops = sum(call.flops for call in all_calls) / len(images)
    forward_flops = sum(call.forward_flops for call in all_calls) / len(images)
    matrices, observed_layers = [], []
    for name, weight in list(unassigned.items()):
        layer_name, separator, attribute = name.rpartition(".")
        layer = module.get_submodule(layer_name)
        is_called = layer in calls and attribute == "weight"
        if not (is_called or (weight.ndim > 1 and 1 < len(weight) < weight.numel())):
            continue
        del unassigned[name]
        bias_name = layer_name + separator + attribute.replace("weight", "bias")
        has_bias = bias_name in unassigned and tensors[bias_name].shape == weight.shape[:1]
        parameters = [weight, unassigned.pop(bias_name)] if has_bias else [weight]
        batch_axis = None
        if not is_called:
            flops += 6 * weight.numel() * (use_counts[id(weight)] > 0)
        elif all(use_counts[id(parameter)] == 1 for parameter in parameters):
            batch_axis = _find_batch_axis(layer, calls[layer], smaller_calls[layer], len(images))
        matrix = Matrix(
            name.removesuffix(".weight"),
            input_count=weight[0].numel(),
            output_count=len(weight),
            weight_offset=offsets[name],
            bias_offset=offsets[bias_name] if has_bias else None,
            is_transposed=True,
            rows_per_tile=0 if batch_axis is None else calls[layer][0].row_count // len(images),
            kernel=None
            if batch_axis is None
            else _find_kernel(layer, calls[layer][0], len(images)),
        )
        matrices.append((call_order.get(layer, -1), matrix))
        if batch_axis is not None:
            observed_layers.append(ObservedLayer(layer, matrix, batch_axis))
    layout = ParameterLayout(
        size=sum(segment.size for segment in segments.values()),
        class_count=logits.shape[1],
        sample_flops=max(flops, 6 * sum(tensor.numel() for tensor in unassigned.values())),
        matrices=tuple(matrix for _, matrix in sorted(matrices, key=lambda pair: pair[0])),
        vectors=tuple(segments[name] for name in unassigned),
        buffers=tuple(segments[name] for name, _ in module.named_buffers() if name in segments),
        forward_share=max(forward_flops / max(flops, 1), 1 / 3),
        detached_offsets=tuple(
            offsets[name]
            for name, tensor in tensors.items()
            if tensor.requires_grad and tensor.numel() and not use_counts[id(tensor)]
        ),
    )
    return layout, observed_layers


def _find_kernel(layer: nn.Module, call: _Call, tile_count: int) -> Kernel | None:
    """Describe an observable layer if it is a square convolution of trained features.

    A convolution of the pixels gets no gradient for its input, and needs all of its taps.
    """
    if not (isinstance(layer, nn.Conv2d) and call.flops == 3 * call.forward_flops):
        return None
    size, (batch_size, *_, height, width) = layer.kernel_size[0], call.input_shape
    is_plain = "_conv_forward" not in vars(layer) and tuple(layer.dilation) == (1, 1)
    if not (is_plain and batch_size == tile_count and 1 < size == layer.kernel_size[1]):
        return None
    left, right, top, bottom = layer._reversed_padding_repeated_twice
    shape = height + top + bottom, width + left + right
    return Kernel(size, layer.in_channels, layer.out_channels, shape, call.row_count // tile_count)


def _record_calls(
    module: nn.Module, images: torch.Tensor
) -> tuple[dict[nn.Module, list[_Call]], torch.Tensor]:
    """Return the calls of each layer, with the layers in the order of their first calls."""
    calls: dict[nn.Module, list[_Call]] = defaultdict(list)

    def record_call(
        layer: nn.Module, inputs: tuple[torch.Tensor, ...], output: torch.Tensor
    ) -> None:
        weight = layer.weight
        if (
            inputs
            and isinstance(output, torch.Tensor)
            and isinstance(weight, torch.Tensor)
            and weight.numel()
        ):
            row_count = output.numel() // len(weight)
            gradient_count = output.requires_grad * (weight.requires_grad + inputs[0].requires_grad)
            forward_flops = 2 * weight.numel() * row_count
            flops = forward_flops * (1 + gradient_count)
            calls[layer].append(_Call(tuple(inputs[0].shape), row_count, flops, forward_flops))

    with ExitStack() as hooks:
        for layer in module.modules():
            if isinstance(layer, LINEAR_TYPES):
                hooks.enter_context(layer.register_forward_hook(record_call))
        return calls, run_seeded(module, images)


def iterate_graph_edges(logits: torch.Tensor) -> Iterator[Node]:
    """Yield the target of each edge in the autograd graph of logits."""
    pending = [logits.grad_fn] if logits.grad_fn else []
    visited = set(pending)
    while pending:
        for node, _ in pending.pop().next_functions:
            if node is not None:
                yield node
                if node not in visited:
                    visited.add(node)
                    pending.append(node)


def _count_uses(logits: torch.Tensor) -> Counter[int]:
    """Return, by the id of each parameter, how many operations of the autograd graph read it."""
    parameters = (getattr(node, "variable", None) for node in iterate_graph_edges(logits))
    return Counter(id(parameter) for parameter in parameters if parameter is not None)


def _find_batch_axis(
    layer: nn.Module, calls: list[_Call], smaller_calls: list[_Call], tile_count: int
) -> int | None:
    """Return the input axis that indexes tiles, or None if the layer cannot be observed.

    calls had tile_count tiles and smaller_calls one fewer. The gradient of an observable layer is
    the product of its inputs and its output gradients in one call.
    """
    is_plain = type(layer).forward in (nn.Linear.forward, nn.Conv2d.forward)
    if (
        not is_plain
        or getattr(layer, "groups", 1) != 1
        or not len(calls) == len(smaller_calls) == 1
    ):
        return None
    call, smaller_call = calls[0], smaller_calls[0]
    if call.row_count * (tile_count - 1) != smaller_call.row_count * tile_count:
        return None
    sizes = zip(call.input_shape, smaller_call.input_shape, strict=False)
    return next((axis for axis, (size, other) in enumerate(sizes) if size != other), None)
