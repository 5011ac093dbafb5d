"""Tells the tensors that a factory loads from those that it draws from the seed."""

from typing import Any, NamedTuple

import torch
from xxhash import xxh3_128

from orbital_rebalancer.training.pytorch.probing import get_state

MAX_PATTERN_VALUE_COUNT = 8
"""A matrix with at most this many distinct values is a pattern such as an identity, not trained."""
SAMPLED_VALUE_COUNT = 1024


class LoadedWeights(NamedTuple):
    matrix_names: tuple[str, ...]
    """The parameters with two or more axes that are not zero, and equal for every seed."""
    is_pretrained: bool
    """Whether those are most of the weights, or most of the matrices."""
    content_hash: str
    """Of all parameters and buffers that are equal for every seed."""


class AdvancingGenerators(torch.overrides.TorchFunctionMode):
    """Draws a number before each operation, so a factory's own seed gives other random weights."""

    def __torch_function__(
        self, function: Any, types: Any, args: Any = (), kwargs: Any = None
    ) -> Any:
        torch.rand(1, generator=(kwargs or {}).get("generator"), device="cpu")
        return function(*args, **(kwargs or {}))


def find_loaded_weights(module: torch.nn.Module, other: torch.nn.Module) -> LoadedWeights:
    """Compare two untrained results of one factory, from different seeds."""
    other_state, digest = get_state(other), xxh3_128()
    names, weight_balance, matrix_balance = [], 0, 0
    for name, tensor in get_state(module).items():
        is_loaded = name in other_state and torch.equal(tensor, other_state[name])
        values = tensor.detach().reshape(-1)
        if is_loaded:
            digest.update(name.encode())
            digest.update(values.clone().view(torch.uint8).numpy().data)
        if not (isinstance(tensor, torch.nn.Parameter) and tensor.ndim > 1 and values.any()):
            continue
        weight_balance += int(values.count_nonzero()) * (1 if is_loaded else -1)
        if is_loaded:
            names.append(name)
            matrix_balance += (
                len(set(values[:SAMPLED_VALUE_COUNT].tolist())) > MAX_PATTERN_VALUE_COUNT
            )
        else:
            matrix_balance -= 1
    return LoadedWeights(tuple(names), weight_balance > 0 or matrix_balance > 0, digest.hexdigest())
