"""Finds the tensors and layers that a factory reuses, as in a backbone that is loaded once."""

from contextlib import suppress

import torch

from orbital_rebalancer.training.pytorch.probing import (
    are_logits_close,
    get_state,
    perturb_parameters,
    run_evaluation,
)


class ModuleSnapshot:
    """Detects that a later call of a factory modifies module, an earlier result.

    The logits cover layers that are not registered submodules, such as those in a closure.
    """

    def __init__(self, module: torch.nn.Module, images: torch.Tensor) -> None:
        self.module, self._images = module, images
        self._logits = self._compute_logits()
        self._callbacks = _list_forward_callbacks(module)

    def has_changed(self) -> bool:
        if self._callbacks != _list_forward_callbacks(self.module):
            return True
        logits = self._compute_logits()
        self._callbacks = _list_forward_callbacks(self.module)  # A forward pass may add hooks.
        return logits.shape != self._logits.shape or not are_logits_close(self._logits, logits)

    def _compute_logits(self) -> torch.Tensor:
        """Return a scalar 0 if the forward pass fails. The module's checks report the cause."""
        with perturb_parameters(self.module), suppress(Exception):
            return run_evaluation(self.module, self._images).clone()
        return torch.zeros(())


def list_shared_tensors(module: torch.nn.Module, other: torch.nn.Module) -> list[str]:
    """Return the names of the tensors of module whose storage other also uses."""

    def map_addresses(owner: torch.nn.Module) -> dict[str, int]:
        return {
            name: tensor.untyped_storage().data_ptr()
            for name, tensor in get_state(owner).items()
            if not torch.nn.parameter.is_lazy(tensor)
            and tensor.layout == torch.strided
            and tensor.numel()
        }

    other_addresses = set(map_addresses(other).values())
    return [name for name, address in map_addresses(module).items() if address in other_addresses]


def _list_forward_callbacks(module: torch.nn.Module) -> list[tuple[object, ...]]:
    """Return each layer's instance forward attribute and the ids of its hooks."""
    return [
        (vars(layer).get("forward"), *layer._forward_pre_hooks, *layer._forward_hooks)
        for layer in module.modules()
    ]
