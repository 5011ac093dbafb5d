"""Tells the tensors that a factory loads from those that it draws from the seed."""

from typing import Any, NamedTuple

import numpy as np
import torch

from orbital_rebalancer.base.legacy_readers import is_format_8_reading
from orbital_rebalancer.training.models.weight_signatures import WeightSignatures, compute_signature
from orbital_rebalancer.training.pytorch.probing import get_state

MAX_PATTERN_VALUE_COUNT = 8
"""A matrix with at most this many distinct values is a pattern such as an identity, not trained."""
SAMPLED_VALUE_COUNT = 1024
MIN_LOADED_SHARE = 0.05
"""Of a partly loaded matrix without a whole loaded row. Random weights coincide far less often."""


class LoadedWeights(NamedTuple):
    matrix_names: tuple[str, ...]
    """The parameters with two or more axes that are not zero, and partly equal for every seed."""
    is_pretrained: bool
    """Whether the wholly equal ones are most of the weights, or most of the matrices."""
    signatures: WeightSignatures
    """Of the parameters, buffers and array attributes that are equal for every seed, and not 0."""
    tensor_names: frozenset[str]
    """The parameters and buffers that are at least partly equal, and no pattern.

    It is empty unless one of them is a matrix.
    """


class AdvancingGenerators(torch.overrides.TorchFunctionMode):
    """Draws a number before each operation, so a factory's own seed gives other random weights."""

    def __torch_function__(
        self, function: Any, types: Any, args: Any = (), kwargs: Any = None
    ) -> Any:
        torch.rand(1, generator=(kwargs or {}).get("generator"), device="cpu")
        return function(*args, **(kwargs or {}))


def find_loaded_weights(module: torch.nn.Module, other: torch.nn.Module) -> LoadedWeights:
    """Compare two untrained results of one factory, from different seeds."""
    other_state = get_state(other)
    names, weight_balance, matrix_balance = [], 0, 0
    for name, tensor in get_state(module).items():
        is_loaded = name in other_state and torch.equal(tensor, other_state[name])
        values = tensor.detach().reshape(-1)
        if not (isinstance(tensor, torch.nn.Parameter) and tensor.ndim > 1 and values.any()):
            continue
        weight_balance += int(values.count_nonzero()) * (1 if is_loaded else -1)
        if is_loaded:
            names.append(name)
            matrix_balance += not _is_pattern(tensor)
        else:
            matrix_balance -= 1
            if not is_format_8_reading() and _is_partly_loaded(tensor, other_state.get(name)):
                names.append(name)
    other_arrays = _list_arrays(other)
    signatures = {
        name: compute_signature(name, values)
        for name, values in _list_arrays(module).items()
        if name in other_arrays
        and values.any()
        and np.array_equal(values, other_arrays[name], equal_nan=True)
    }
    tensor_names = frozenset(
        name
        for name, tensor in get_state(module).items()
        if (name in names or name in signatures) and not _is_pattern(tensor)
    )
    if is_format_8_reading() or tensor_names.isdisjoint(names):
        tensor_names = frozenset()
    is_pretrained = weight_balance > 0 or matrix_balance > 0
    return LoadedWeights(tuple(names), is_pretrained, signatures, tensor_names)


def _is_pattern(tensor: torch.Tensor) -> bool:
    values = tensor.detach().to_dense().reshape(-1)[:SAMPLED_VALUE_COUNT]
    return len(set(values.tolist())) <= MAX_PATTERN_VALUE_COUNT


def _is_partly_loaded(weight: torch.Tensor, other: torch.Tensor | None) -> bool:
    """Whether both share values, as after a factory has added classes or bands to a layer."""
    if other is None or other.shape != weight.shape:
        return False
    rows = weight.detach().flatten(1)
    is_equal = rows == other.flatten(1)
    is_shared = is_equal & (rows != 0)
    has_row = (is_equal.all(1) & is_shared.any(1)).any()
    is_large = has_row or is_shared.sum() >= MIN_LOADED_SHARE * rows.numel()
    # Random signs of one magnitude are equal in half of the elements.
    return bool(is_large) and bool(rows[is_shared].abs().diff().any())


def _list_arrays(module: torch.nn.Module) -> dict[str, np.typing.NDArray[Any]]:
    """Return the parameters, the buffers, and the attributes that are numeric arrays."""
    attributes = {
        f"{layer_name}.{name}": value
        for layer_name, layer in module.named_modules()
        for name, value in vars(layer).items()
    }
    arrays = {}
    for name, value in (attributes | get_state(module)).items():
        if isinstance(value, torch.Tensor) and value.is_cpu and not value.is_quantized:
            dense = value.to_dense()
            value = (dense.float() if dense.is_floating_point() else dense).numpy(force=True)
        if isinstance(value, np.ndarray) and value.dtype.kind in "biufc":
            arrays[name] = value
    return arrays
