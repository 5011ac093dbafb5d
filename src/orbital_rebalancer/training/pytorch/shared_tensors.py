"""Isolates the results of a factory that reuses tensors, such as a backbone that is loaded once."""

import copy
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from types import FunctionType
from typing import Any

import torch
from torch import nn

from orbital_rebalancer.training.pytorch.checks import UnsupportedModelError
from orbital_rebalancer.training.pytorch.probing import get_state

COPY_ERROR = (
    "the factory's results share tensors, and cannot be copied: {}. Build or load every layer "
    "inside the factory."
)


def find_shared_addresses(module: nn.Module, other: object) -> set[int]:
    """Return the addresses of the tensors in both modules, and the ids of their shared layers.

    One module passed twice has none, since check_factory refuses it.
    """
    if module is other or not isinstance(other, nn.Module):
        return set()
    return _list_addresses(module) & _list_addresses(other)


def _get_address(value: nn.Module | torch.Tensor) -> int:
    if isinstance(value, nn.Module) or nn.parameter.is_lazy(value) or value.layout != torch.strided:
        return id(value)
    return value.untyped_storage().data_ptr() or id(value)


def _list_addresses(module: nn.Module) -> set[int]:
    layers = [layer for layer in module.modules() if get_state(layer)]
    return {*map(_get_address, layers), *map(_get_address, get_state(module).values())}


def _replace_shared_members(layer: nn.Module, addresses: set[int], memo: dict[int, Any]) -> None:
    """The named_* methods would omit the second name of a tied member."""
    members: list[tuple[str, nn.Module | torch.Tensor | None]] = [
        *layer._modules.items(),
        *layer._parameters.items(),
        *layer._buffers.items(),
    ]
    for name, member in members:
        if member is not None and _get_address(member) in addresses:
            setattr(layer, name, copy.deepcopy(member, memo))
        elif isinstance(member, nn.Module):
            _replace_shared_members(member, addresses, memo)


def _list_captured_values(layer: nn.Module) -> Iterator[object]:
    """Yield what the lambdas and hooks of layer capture. copy.deepcopy does not copy functions."""
    for attribute in vars(layer).values():
        for value in attribute.values() if isinstance(attribute, dict) else [attribute]:
            if isinstance(value, FunctionType):
                yield from value.__defaults__ or ()
                for cell in value.__closure__ or ():
                    with suppress(ValueError):  # The variable is unbound.
                        yield cell.cell_contents


@contextmanager
def copy_shared_members(module: nn.Module, addresses: set[int]) -> Iterator[None]:
    """Replace the layers and tensors at addresses. Inside the block, an original cannot run.

    The other layers stay, since their closures may refer to them.
    """

    def refuse_call(layer: nn.Module, inputs: object) -> None:
        cause = f"{type(layer).__name__} is called through a global variable or a closure"
        raise UnsupportedModelError(COPY_ERROR.format(cause))

    layers, memo = list(module.modules()), dict[int, Any]()
    try:
        _replace_shared_members(module, addresses, memo)
    except Exception as error:
        raise UnsupportedModelError(COPY_ERROR.format(error)) from error
    for layer in module.modules():
        for value in _list_captured_values(layer):
            if id(value) in memo and isinstance(value, nn.Module | nn.Parameter):
                cause = f"a closure of {type(layer).__name__} holds a {type(value).__name__}"
                raise UnsupportedModelError(COPY_ERROR.format(cause))
    with ExitStack() as hooks:
        for layer in layers:
            # A ScriptModule accepts no hooks.
            if id(layer) in memo and not isinstance(layer, torch.jit.ScriptModule):
                hooks.enter_context(layer.register_forward_pre_hook(refuse_call))
        yield
