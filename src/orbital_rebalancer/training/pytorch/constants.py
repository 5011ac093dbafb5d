"""Reads and replaces the arrays of a module that are not in its flat vector."""

from collections.abc import Container, Iterator
from typing import Any

import numpy as np
import torch

from orbital_rebalancer.training.models.model import NamedArrays

_NUMPY_FLOAT_TYPES = (torch.float16, torch.float32, torch.float64)


def _list_constants(
    module: torch.nn.Module, flat_names: Container[str]
) -> Iterator[tuple[str, torch.nn.Module, str, Any]]:
    """Yield the name, layer, attribute and value of each buffer or array attribute."""
    seen_ids = {id(tensor) for name, tensor in module.named_buffers() if name in flat_names}
    seen_ids.update(map(id, module.parameters()))
    for layer_name, layer in module.named_modules():
        for attribute, value in (vars(layer) | dict(layer.named_buffers(recurse=False))).items():
            if isinstance(value, torch.Tensor):
                is_array = value.is_cpu and not value.is_quantized
            else:
                is_array = isinstance(value, np.ndarray) and value.dtype.kind in "biufc"
            if is_array and id(value) not in seen_ids:
                yield f"{layer_name}.{attribute}".removeprefix("."), layer, attribute, value


def _convert_to_array(value: Any) -> np.typing.NDArray[Any]:
    """The conversion is exact."""
    if isinstance(value, np.ndarray):
        return value
    dense = value.to_dense()
    if dense.is_floating_point() and dense.dtype not in _NUMPY_FLOAT_TYPES:
        dense = dense.float()
    return np.asarray(dense.numpy(force=True))


def export_constants(module: torch.nn.Module, flat_names: Container[str]) -> NamedArrays:
    """flat_names are the buffers in the flat vector."""
    constants = _list_constants(module, flat_names)
    return {name: _convert_to_array(value).copy() for name, _, _, value in constants}


def import_constants(
    module: torch.nn.Module, flat_names: Container[str], stored: NamedArrays
) -> None:
    """Replace each array that differs from stored. It may map a file, so never write to it."""
    for name, layer, attribute, value in list(_list_constants(module, flat_names)):
        current = _convert_to_array(value)
        expected = stored.get(name, current)
        if (current.shape, current.tobytes()) == (expected.shape, expected.tobytes()):
            continue
        if isinstance(value, np.ndarray):
            setattr(layer, attribute, expected.copy())
        elif value.layout == torch.strided:
            value.data = torch.tensor(expected).to(value.dtype)
        else:
            setattr(
                layer,
                attribute,
                torch.tensor(expected).to(value.dtype).to_sparse(layout=value.layout),
            )
