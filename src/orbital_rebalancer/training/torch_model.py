"""A user's PyTorch module as a Model. Only scenarios that name a factory import this file."""

import inspect
from collections.abc import Callable

import numpy as np
import torch

from orbital_rebalancer.base.arrays import ByteArray, Float32Array, IntArray
from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.datasets.spec import TileSpec
from orbital_rebalancer.scenario.imports import import_object
from orbital_rebalancer.training.model import Tensors, split_tensors
from orbital_rebalancer.training.torch_checks import (
    UnsupportedModelError,
    check_forward,
    check_layers,
    check_reproducibility,
    check_states_equal,
    seed_torch,
)

FACTORY_ARGUMENTS = ("class_count", "band_count", "tile_size")


class TorchModel:
    """The module's parameters and gradients are views of two flat vectors.

    Construction runs no backward pass: where PyTorch has started its autograd device threads,
    a forked child cannot use autograd.
    """

    def __init__(self, import_path: str, spec: TileSpec, batch_size: int) -> None:
        _limit_threads()
        self._spec, self._batch_size = spec, batch_size
        self._means = torch.tensor(spec.pixel_mean, dtype=torch.float32)[:, None, None]
        self._scales = torch.tensor(spec.pixel_scale, dtype=torch.float32)[:, None, None]
        self._factory: Callable[..., object] = import_object(import_path, "training.model")
        try:
            self._module = self._build_checked_module()
        except UnsupportedModelError as error:
            raise InputError(f"training.model = {import_path!r}: {error}") from error
        except Exception as error:
            raise InputError(
                f"training.model = {import_path!r}: building the module and running it on a "
                f"float32 batch of shape (2, {spec.band_count}, {spec.tile_size}, "
                f"{spec.tile_size}) raised {type(error).__name__}: {error}"
            ) from error
        self.parameters = _flatten_parameters(self._module)
        self._gradient: Float32Array = torch.zeros(
            len(self.parameters), dtype=torch.float32
        ).numpy()
        shapes = {name: tuple(value.shape) for name, value in self._module.named_parameters()}
        values = split_tensors(self.parameters, shapes)
        gradients = split_tensors(self._gradient, shapes)
        for name, parameter in self._module.named_parameters():
            parameter.data = torch.from_numpy(values[name])
            parameter.grad = torch.from_numpy(gradients[name])  # backward adds to it in place

    def draw_parameters(self, rng: np.random.Generator) -> Float32Array:
        return _flatten_parameters(self._build_module(_draw_seed(rng)))

    def start_training(self, rng: np.random.Generator) -> None:
        _limit_threads()
        self._module.train()
        torch.default_generator.manual_seed(_draw_seed(rng))

    def release_buffers(self) -> None:
        """PyTorch frees its activations itself."""

    def compute_logits(self, tiles: ByteArray) -> Float32Array:
        _limit_threads()
        self._module.eval()
        logits = np.empty((len(tiles), self._spec.class_count), np.float32)
        with torch.no_grad(), seed_torch(0):
            for start in range(0, len(tiles), self._batch_size):
                part = slice(start, start + self._batch_size)
                logits[part] = self._module(self._convert_tiles(tiles[part])).numpy()
        return logits

    def compute_gradient(
        self, tiles: ByteArray, labels: IntArray, logit_offsets: Float32Array
    ) -> Float32Array:
        self._gradient.fill(0)
        with torch.enable_grad():
            logits = self._module(self._convert_tiles(tiles)) + torch.tensor(logit_offsets)
            loss = torch.nn.functional.cross_entropy(logits, torch.tensor(labels).long())
            torch.autograd.backward(loss)
        return self._gradient

    def export_tensors(self) -> Tensors:
        """Return the module's state_dict."""
        return {name: value.numpy().copy() for name, value in self._module.state_dict().items()}

    def import_tensors(self, tensors: Tensors) -> None:
        self._module.load_state_dict({name: torch.tensor(value) for name, value in tensors.items()})

    def _convert_tiles(self, tiles: ByteArray) -> torch.Tensor:
        """Return normalized images[n, band, row, column] in PyTorch's aligned memory."""
        pixels = np.ascontiguousarray(self._spec.to_images(tiles).transpose(0, 3, 1, 2))
        return torch.tensor(pixels, dtype=torch.float32).sub_(self._means).div_(self._scales)

    def _draw_probe_images(self) -> torch.Tensor:
        shape = (2, self._spec.pixel_byte_count)
        return self._convert_tiles(np.random.default_rng(0).integers(0, 256, shape, np.uint8))

    def _build_module(self, seed: int) -> torch.nn.Module:
        accepted_names = inspect.signature(self._factory).parameters
        arguments = {
            name: getattr(self._spec, name) for name in FACTORY_ARGUMENTS if name in accepted_names
        }
        try:
            inspect.signature(self._factory).bind(**arguments)
        except TypeError as error:
            raise UnsupportedModelError(
                f"{error}. A factory may require only {', '.join(FACTORY_ARGUMENTS)}."
            ) from error
        with seed_torch(seed), torch.no_grad():
            module = self._factory(**arguments)
            if not isinstance(module, torch.nn.Module):
                raise UnsupportedModelError(
                    f"the factory returned {type(module).__name__}, expected a torch.nn.Module."
                )
            _limit_threads()
            check_layers(module)
            module.eval()
            module(self._draw_probe_images())  # creates the parameters of lazy layers
            check_layers(module)
        return module

    def _build_checked_module(self) -> torch.nn.Module:
        """Build from a fixed seed, so that constant buffers are equal in every process."""
        module, second_module = self._build_module(0), self._build_module(0)
        check_states_equal(
            module,
            second_module,
            "differs between two calls of the factory with the same seed. Draw random values "
            "from PyTorch's default generator.",
        )
        if module is second_module:
            raise UnsupportedModelError("the factory must return a new module on every call.")
        check_forward(module, self._draw_probe_images(), self._spec.class_count)
        check_states_equal(
            module,
            second_module,
            "is modified by the forward pass in training mode. Only gradient steps are "
            "aggregated, so it would differ between satellites.",
        )
        check_reproducibility(module, self._draw_probe_images())
        return module


def _limit_threads() -> None:
    """With more than one thread a forked child hangs, and results depend on the core count."""
    if torch.get_num_threads() != 1:
        torch.set_num_threads(1)


def _draw_seed(rng: np.random.Generator) -> int:
    return int(rng.integers(2**63))


def _flatten_parameters(module: torch.nn.Module) -> Float32Array:
    return torch.cat([value.detach().reshape(-1) for value in module.parameters()]).numpy()
