"""Forward passes that show how a module behaves with other weights than its initial ones."""

from collections.abc import Iterator
from contextlib import contextmanager

import torch

from orbital_rebalancer.training.global_random import preserve_random_states, seed_python_and_numpy

RELATIVE_NOISE = 0.1
LOGIT_TOLERANCE = 1e-3
"""Relative to the largest logit."""


@contextmanager
def seed_torch(seed: int) -> Iterator[None]:
    """Seed PyTorch's CPU generator, and restore its state on exit."""
    with torch.random.fork_rng(devices=[]):
        torch.default_generator.manual_seed(seed)
        yield


def seed_global_generators(seed: int) -> None:
    """Seed the default generators of PyTorch, Python and NumPy. A probe can miss a rare draw."""
    torch.default_generator.manual_seed(seed)
    seed_python_and_numpy(b"%d" % seed)


@contextmanager
def fork_global_generators(seed: int) -> Iterator[None]:
    """Call seed_global_generators, and restore their states on exit."""
    with preserve_random_states(), seed_torch(seed):
        seed_global_generators(seed)
        yield


def get_state(module: torch.nn.Module) -> dict[str, torch.Tensor]:
    """Return the parameters and all buffers, with one name for a tied tensor."""
    return {**dict(module.named_parameters()), **dict(module.named_buffers())}


def copy_state(module: torch.nn.Module) -> dict[str, torch.Tensor]:
    return {name: tensor.detach().clone() for name, tensor in get_state(module).items()}


@contextmanager
def preserve_state(module: torch.nn.Module) -> Iterator[None]:
    """Restore training mode and the values of all tensors on exit. module is in training mode."""
    saved = copy_state(module)
    yield
    module.train()
    for name, tensor in get_state(module).items():
        is_comparable = name in saved and tensor.shape == saved[name].shape
        if is_comparable and not torch.equal(tensor, saved[name]):
            tensor.data.copy_(saved[name])


@contextmanager
def perturb_parameters(module: torch.nn.Module, includes_frozen: bool = False) -> Iterator[None]:
    """Add noise to the trainable parameters, in place of training. module is in training mode.

    The initial weights can hide any property of a module: a layer of zeros gives constant logits.
    """
    with preserve_state(module):
        generator = torch.Generator().manual_seed(0)
        for parameter in module.parameters():
            if (includes_frozen or parameter.requires_grad) and parameter.numel():
                values = parameter.data
                input_count = (values[0] if values.ndim > 1 else values).numel()
                scale = max(float(values.square().mean()), 1 / input_count) ** 0.5
                values += RELATIVE_NOISE * scale * torch.randn(values.shape, generator=generator)
        yield


def run_evaluation(module: torch.nn.Module, images: torch.Tensor) -> torch.Tensor:
    """Return the logits of evaluation mode. module is in training mode before and afterwards."""
    module.eval()
    with seed_torch(0), torch.no_grad():
        logits: torch.Tensor = module(images.clone()).float()
    module.train()
    return logits


def are_logits_close(first: torch.Tensor, second: torch.Tensor) -> bool:
    first, second = first.nan_to_num(0, 0, 0), second.nan_to_num(0, 0, 0)
    return bool((first - second).abs().max() <= LOGIT_TOLERANCE * first.abs().max())
