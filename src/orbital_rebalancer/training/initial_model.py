"""Loads training.initial_model: a model that this product exported, or any safetensors file."""

from collections.abc import Sequence
from pathlib import Path

import numpy as np
import safetensors.numpy
from safetensors import SafetensorError

from orbital_rebalancer.base.arrays import Float32Array
from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.training.export import read_metadata
from orbital_rebalancer.training.model import Model, Tensors
from orbital_rebalancer.training.network import Network


def load_initial_model(
    model: Model, path: Path, class_names: Sequence[str], random_parameters: Float32Array
) -> Float32Array:
    """Load the file into model, with its constant buffers, and return the flat vector.

    The classifier keeps its values from random_parameters for the classes that the file lacks.
    """
    model.parameters[:] = random_parameters
    expected = model.export_tensors()
    try:
        tensors, metadata = _read_tensors(model, path), read_metadata(path)
        stored_names = metadata.spec.class_names if metadata else None
        for name in _list_classifier_tensors(model):
            if name in expected:
                tensors[name] = _match_classes(
                    tensors.get(name), stored_names, expected[name], class_names
                )
        _check_tensors(tensors, expected)
        # A file may hold tied parameters under one of their names only.
        model.parameters.fill(np.nan)
        accepts_subset = not isinstance(model, Network)
        model.import_tensors(tensors if accepts_subset else model.export_tensors() | tensors)
        for name, tensor in model.export_tensors().items():
            if np.isfinite(tensor).sum() < np.isfinite(expected[name]).sum():
                raise ValueError(
                    f"tensor {name!r} is {'not finite' if name in tensors else 'absent'}"
                )
    except (OSError, TypeError, ValueError, SafetensorError) as error:
        raise InputError(
            f"training.initial_model: {path} is not a safetensors file of training.model: {error}."
        ) from error
    return model.parameters.copy()


def _read_tensors(model: Model, path: Path) -> Tensors:
    if isinstance(model, Network):
        return safetensors.numpy.load_file(path)
    from safetensors.torch import load_file

    from orbital_rebalancer.training.pytorch.model import convert_state

    return convert_state(load_file(path))


def _list_classifier_tensors(model: Model) -> list[str]:
    """Return the names of the last layer's weight and bias, if it has one output per class."""
    return [
        f"{matrix.name}.{attribute}"
        for matrix in model.layout.matrices[-1:]
        if matrix.output_count == model.layout.class_count
        for attribute in ("weight", "bias")
    ]


def _match_classes(
    stored: Float32Array | None,
    stored_names: Sequence[str] | None,
    initial: Float32Array,
    class_names: Sequence[str],
) -> Float32Array:
    """Return initial, with the rows of stored for the classes that both have.

    Without stored_names, equally many rows are taken to be the same classes.
    """
    if stored is None:
        return initial
    if stored.ndim != initial.ndim or stored.shape[1:] != initial.shape[1:]:
        return stored
    if stored_names is None:
        return stored if len(stored) == len(initial) else initial
    rows = dict(zip(stored_names, stored, strict=True))
    return np.array([rows.get(name, row) for name, row in zip(class_names, initial, strict=True)])


def _check_tensors(tensors: Tensors, expected: Tensors) -> None:
    for name, tensor in sorted(tensors.items()):
        if name not in expected:
            absent_names = sorted(expected.keys() - tensors.keys())
            hint = f", and the file has no {absent_names[0]!r}" if absent_names else ""
            raise ValueError(f"the model has no tensor {name!r}{hint}")
        if tensor.shape != expected[name].shape:
            raise ValueError(
                f"tensor {name!r} has the shape {tensor.shape}, expected {expected[name].shape}"
            )
