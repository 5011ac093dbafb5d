"""Finds the tensors that a factory reuses, such as those of a backbone that is loaded once."""

import torch

from orbital_rebalancer.training.pytorch.probing import get_state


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
