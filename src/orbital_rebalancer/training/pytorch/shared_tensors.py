"""Isolates the results of a factory that reuses tensors, such as a backbone that is loaded once."""

import copy
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager

import torch

from orbital_rebalancer.training.pytorch.checks import UnsupportedModelError
from orbital_rebalancer.training.pytorch.probing import get_state

COPY_ERROR = (
    "the factory's results share tensors, and cannot be copied: {}. Build or load every layer "
    "inside the factory."
)


def have_shared_tensors(module: torch.nn.Module, other: object) -> bool:
    """Return False for one module passed twice, which check_factory refuses."""
    if module is other or not isinstance(other, torch.nn.Module):
        return False
    return not _list_addresses(module).isdisjoint(_list_addresses(other))


def _list_addresses(module: torch.nn.Module) -> set[int]:
    return {
        id(tensor)
        if torch.nn.parameter.is_lazy(tensor) or tensor.layout != torch.strided
        else tensor.untyped_storage().data_ptr() or id(tensor)
        for tensor in get_state(module).values()
    }


@contextmanager
def copy_module(module: torch.nn.Module) -> Iterator[torch.nn.Module]:
    """Yield a deep copy. Inside the block, a call of a layer of the original is refused."""

    def refuse_call(layer: torch.nn.Module, inputs: object) -> None:
        cause = f"{type(layer).__name__} is called through a global variable or a closure"
        raise UnsupportedModelError(COPY_ERROR.format(cause))

    try:
        result = copy.deepcopy(module)
    except Exception as error:
        raise UnsupportedModelError(COPY_ERROR.format(error)) from error
    with ExitStack() as hooks:
        for layer in module.modules():
            if not isinstance(layer, torch.jit.ScriptModule):  # It accepts no hooks.
                hooks.enter_context(layer.register_forward_pre_hook(refuse_call))
        yield result
