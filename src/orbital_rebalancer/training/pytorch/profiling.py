"""Completes a traced layout from the operators that the module executes in several passes."""

from collections.abc import Mapping
from dataclasses import replace
from statistics import fmean

import torch
from torch import nn
from torch.autograd.function import BackwardCFunction
from torch.autograd.graph import disable_saved_tensors_hooks

from orbital_rebalancer.training.models.layout import Matrix, ParameterLayout
from orbital_rebalancer.training.pytorch.operations import OperationCounter
from orbital_rebalancer.training.pytorch.probing import fork_global_generators, preserve_state
from orbital_rebalancer.training.pytorch.tracing import iterate_graph_edges

PASS_COUNT = 16
"""A block that is skipped with a probability of 0.2 is seen to vary in 97% of modules."""


def profile_layout(
    layout: ParameterLayout,
    module: nn.Module,
    tensors: Mapping[str, torch.Tensor],
    images: torch.Tensor,
) -> ParameterLayout:
    """Return the result of trace_layout with the mean operations, and the matrices in their order.

    A stage is charged sample_flops minus its savings, so no matrix keeps its Kernel unless that
    count is complete and equal in all passes. A Kernel must also be read only by its convolution.
    """
    with preserve_state(module):
        try:
            passes = [_count_pass(module, images, seed) for seed in range(PASS_COUNT)]
        except Exception:  # An operator such as torch.cond refuses to run under the counter.
            whole_matrices = (replace(matrix, kernel=None) for matrix in layout.matrices)
            return replace(layout, matrices=tuple(whole_matrices))
        counters = [counter for counter, _ in passes]
        counts = [(item.forward_flops, item.backward_flops) for item in counters]
        is_exact = len(set(counts)) == 1 and all(is_complete for _, is_complete in passes)
        is_exact = is_exact and not _recomputes_activations(module, images)
    longest = max(counters, key=lambda counter: counter.forward_flops)
    keyed_matrices, unread_matrices = [], []
    for matrix in layout.matrices:
        weight = tensors[matrix.name if matrix.name in tensors else f"{matrix.name}.weight"]
        if not (is_exact and all(item.read_counts[weight.data_ptr()] == 1 for item in counters)):
            matrix = replace(matrix, kernel=None)
        if key := longest.get_order_key(weight):
            keyed_matrices.append((key, matrix))
        else:
            unread_matrices.append(matrix)
    matrices: list[Matrix] = [item for _, item in sorted(keyed_matrices, key=lambda pair: pair[0])]
    index = int(len(matrices) > 1)  # The first and the last matrix have roles of their own.
    matrices[index:index] = unread_matrices
    flops = fmean(map(sum, counts)) / len(images)
    forward_flops = fmean(count for count, _ in counts) / len(images)
    return replace(
        layout,
        sample_flops=max(flops, 6 * sum(vector.size for vector in layout.vectors), 1),
        forward_share=max(forward_flops / max(flops, 1), 1 / 3),
        matrices=tuple(matrices),
    )


def _count_pass(
    module: nn.Module, images: torch.Tensor, seed: int
) -> tuple[OperationCounter, bool]:
    """Return the counter of a training pass, and whether it has all operations of both directions.

    Each seed tints the images with another of their pixels, since a module may route by its input.
    """
    colors = images.flatten(2)[..., seed % images[0, 0].numel(), None, None]
    tinted = images.lerp(colors, seed / PASS_COUNT)
    with fork_global_generators(seed), torch.enable_grad(), OperationCounter() as counter:
        logits = module(tinted)
    has_custom_backward = counter.has_unrecorded_product and any(
        isinstance(node, BackwardCFunction)
        for node in (logits.grad_fn, *iterate_graph_edges(logits))
    )
    return counter, not (counter.has_uncounted_operator or has_custom_backward)


def _recomputes_activations(module: nn.Module, images: torch.Tensor) -> bool:
    """Whether the module hooks the saved tensors, as torch.utils.checkpoint does."""
    try:
        with disable_saved_tensors_hooks("probe"), fork_global_generators(0), torch.enable_grad():
            module(images.clone())
    except RuntimeError:
        return True
    return False
