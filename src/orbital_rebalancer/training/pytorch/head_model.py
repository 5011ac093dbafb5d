"""Executes Stage.HEAD: a linear classifier on the features of the preinstalled module."""

import math
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import TypeVar

import numpy as np
import torch
from torch import nn

from orbital_rebalancer.base.arrays import ByteArray, Float32Array, IntArray
from orbital_rebalancer.base.legacy_readers import is_format_8_reading
from orbital_rebalancer.training.models.model import LayerObserver
from orbital_rebalancer.training.pytorch.operations import OperationCounter
from orbital_rebalancer.training.pytorch.probing import (
    are_logits_close,
    perturb_parameters,
    run_evaluation,
)
from orbital_rebalancer.training.pytorch.tied_model import ObservedModel, TiedTorchModel

Result = TypeVar("Result")
MAX_EVALUATION_RATIO = 1.1
"""Bounds the operations of evaluation mode over those of the charged forward pass."""


def _record_inputs(
    layer: nn.Module, run_module: Callable[[], Result]
) -> tuple[Result, list[torch.Tensor]]:
    """Return the result of run_module, and inputs[n, feature] of each of its calls of layer."""
    calls: list[torch.Tensor] = []

    def record_call(_: nn.Module, inputs: tuple[torch.Tensor, ...], output: object) -> None:
        calls.extend(values.detach().float().flatten(1).clone() for values in inputs[:1])

    with layer.register_forward_hook(record_call):
        return run_module(), calls


def _count_evaluation_flops(module: nn.Module, images: torch.Tensor) -> float:
    """Return inf if the module refuses to run under the counter."""
    try:
        with OperationCounter() as counter:
            run_evaluation(module, images)
    except Exception:
        module.train()
        return math.inf
    return float(counter.forward_flops)


def has_new_head(model: ObservedModel, module: nn.Module, images: torch.Tensor) -> bool:
    """Return whether the last matrix has a bias, is not loaded, and alone gives the logits.

    Evaluation mode must also take no more operations than Stage.HEAD is charged.
    """
    layout = model.layout
    layers = [item for item in model.observed_layers if item.matrix in layout.matrices[-1:]]
    if not layers:
        return False
    layer, head, _ = layers[0]
    is_classifier = (head.rows_per_tile, head.output_count) == (1, layout.class_count)
    if not is_classifier or head.bias_offset is None or head.name in layout.loaded_names:
        return False
    with perturb_parameters(module):
        logits, calls = _record_inputs(layer, lambda: run_evaluation(module, images))
        weights = torch.tensor(head.read(model.parameters))
    if [call.shape for call in calls] != [(len(images), head.input_count)]:
        return False
    max_flops = MAX_EVALUATION_RATIO * len(images) * layout.forward_flops
    if not is_format_8_reading() and _count_evaluation_flops(module, images) > max_flops:
        return False
    expected = calls[0] @ weights[:-1] + weights[-1]
    # A module may apply a softmax in evaluation mode, which shifts each tile's logits.
    return are_logits_close(*(values - values[:, :1] for values in (expected, logits)))


class HeadTorchModel(TiedTorchModel):
    """The module runs in evaluation mode, without a backward pass."""

    @contextmanager
    def _enter_stage(self) -> Iterator[None]:
        whole = self._whole
        whole.parameters[:] = whole.layout.get_preinstalled_vector()
        for span, whole_span in self._ranges:
            whole.parameters[whole_span] = self.parameters[span]
        yield

    def compute_gradient(
        self,
        tiles: ByteArray,
        labels: IntArray,
        logit_offsets: Float32Array,
        class_weights: Float32Array | None = None,
        observe: LayerObserver | None = None,
    ) -> Float32Array:
        ((layer, head, _),) = self._observed_layers
        logits, calls = _record_inputs(layer, lambda: self.compute_logits(tiles))
        # The module repeats a pass that it cannot prove to be deterministic.
        features, rows = torch.cat(calls)[-len(tiles) :].numpy(), np.arange(len(tiles))
        logs = torch.from_numpy(logits + logit_offsets).float().log_softmax(1).numpy()
        weights = np.ones(len(tiles)) if class_weights is None else class_weights[labels]
        self.loss = float(np.mean(-logs[rows, labels] * weights))
        self.errors = -np.expm1(logs[rows, labels])
        residuals = np.exp(logs)
        residuals[rows, labels] -= 1
        residuals *= weights[:, None] / len(tiles)
        if observe is not None:
            observe(head, features[:, None], residuals[:, None])
        gradient = np.empty(self.layout.size, np.float32)
        head.write(gradient, np.vstack([features.T @ residuals, residuals.sum(axis=0)]))
        return gradient
