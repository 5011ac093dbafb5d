"""Finds the tensors of a module that have one slice for each class, from forward passes."""

from collections import defaultdict
from itertools import chain, product
from typing import Any

import torch

from orbital_rebalancer.training.models.model import ClassTensor
from orbital_rebalancer.training.pytorch.probing import (
    LOGIT_TOLERANCE,
    are_logits_close,
    perturb_parameters,
    run_evaluation,
)

MAX_PROBED_CLASS_COUNT = 4
"""A ReLU after the last layer can make one class's logit constant."""
NOISE_SCALES = (1.0, 1e6, 1e12, 1e18, 1e24)
"""Features that vanish hide a small change of a weight, and large ones that of a bias."""
MAX_SIGN_SEED = 8
"""Bounds the repetitions of a probe whose logits are not finite, or equal for all images."""


def find_class_tensors(
    module: torch.nn.Module, images: torch.Tensor
) -> tuple[list[ClassTensor], bool]:
    """Return the tensors, and whether permuting their slices permutes the logits alike."""
    names: dict[torch.Tensor, list[str]] = defaultdict(list)
    for name, tensor in chain(
        module.named_parameters(remove_duplicate=False),
        module.named_buffers(remove_duplicate=False),
    ):
        if tensor.is_floating_point() and tensor.numel():
            names[tensor].append(name)
    axes: dict[torch.Tensor, int] = {}
    is_complete = False
    for seed, includes_frozen in product(range(MAX_SIGN_SEED + 1), (True, False)):
        with perturb_parameters(module, includes_frozen):
            if seed:
                _redraw_signs(module, includes_frozen, seed)
            logits = _compute_raw_logits(module, images)
            if not (logits.isfinite().all() and logits.any()):
                continue
            axes |= {
                tensor: axis
                for tensor in names
                for axis, size in enumerate(tensor.shape)
                if size == logits.shape[1] and _is_class_axis(module, images, logits, tensor, axis)
            }
            for tensor, axis in axes.items():
                tensor.data.copy_(tensor.data.roll(1, axis))
            is_complete = are_logits_close(logits.roll(1, 1), _compute_raw_logits(module, images))
        if (logits != logits[0]).any():  # Otherwise, features of 0 may have hidden a weight.
            break
    return [ClassTensor(tuple(names[tensor]), axis) for tensor, axis in axes.items()], is_complete


def _redraw_signs(module: torch.nn.Module, includes_frozen: bool, seed: int) -> None:
    """Activate other ReLU units: make vectors, such as biases, positive, and other signs random."""
    generator = torch.Generator().manual_seed(seed)
    for parameter in module.parameters():
        if (includes_frozen or parameter.requires_grad) and parameter.is_floating_point():
            values = parameter.data.abs_()
            if values.squeeze().ndim > 1:
                values *= torch.randn(values.shape, generator=generator).sign()


class _SoftmaxRecorder(torch.overrides.TorchFunctionMode):
    """Keeps the input of each softmax, log_softmax and logsumexp of a matrix."""

    def __init__(self) -> None:
        super().__init__()
        self.inputs: list[torch.Tensor] = []

    def __torch_function__(
        self, function: Any, types: Any, args: Any = (), kwargs: Any = None
    ) -> Any:
        if getattr(function, "__name__", "").endswith(("softmax", "logsumexp")):
            values = args[0] if args else kwargs["input"]
            if values.ndim == 2:
                self.inputs.append(values.clone().float())
        return function(*args, **(kwargs or {}))


def _is_normalized(logits: torch.Tensor) -> bool:
    return bool((logits.logsumexp(1).abs() < 1e-5).all())


def _compute_raw_logits(module: torch.nn.Module, images: torch.Tensor) -> torch.Tensor:
    """Return the logits before a final log-softmax, through which each depends on all others."""
    with _SoftmaxRecorder() as recorder:
        logits = run_evaluation(module, images)
    inputs: list[torch.Tensor] = recorder.inputs
    for values in inputs:
        if values.shape == logits.shape and are_logits_close(logits.exp(), values.softmax(1)):
            return values
    return logits


def _is_class_axis(
    module: torch.nn.Module,
    images: torch.Tensor,
    logits: torch.Tensor,
    tensor: torch.Tensor,
    axis: int,
) -> bool:
    """Return whether a change of one slice along axis changes only the logit with its index."""
    is_normalized = _is_normalized(logits)
    generator, class_count = torch.Generator().manual_seed(0), logits.shape[1]
    for scale, index in product(NOISE_SCALES, range(min(class_count, MAX_PROBED_CLASS_COUNT))):
        saved = tensor.data.select(axis, index).clone()
        noise = scale * (0.5 + torch.rand(saved.shape, generator=generator))
        tensor.data.select(axis, index).add_(noise)
        changes = _compute_raw_logits(module, images) - logits
        tensor.data.select(axis, index).copy_(saved)
        if not changes.isfinite().all():
            break
        if is_normalized:  # A log-softmax in TorchScript shifts the other logits by a common value.
            changes = changes - changes[:, index - 1, None]
        peaks = changes.abs().amax(0)
        if peaks.max() > 1e-5 * logits.abs().max():
            other_peak = peaks[torch.arange(class_count) != index].max()
            return bool(other_peak <= LOGIT_TOLERANCE * peaks[index])
    return False
