"""Loads training.initial_model: a model that this product exported, or any safetensors file."""

from collections.abc import Sequence
from pathlib import Path
from typing import TYPE_CHECKING, cast

import numpy as np
import safetensors.numpy
from safetensors import SafetensorError

from orbital_rebalancer.base.arrays import Float32Array, FloatArray
from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.datasets.spec import TileSpec
from orbital_rebalancer.training.export import read_metadata
from orbital_rebalancer.training.model import Model, Tensors
from orbital_rebalancer.training.network import Network

if TYPE_CHECKING:
    from orbital_rebalancer.training.pytorch.model import TorchModel

SCALING_TOLERANCE = 0.05
"""In deviations of the pixels."""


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
        _import_tensors(model, tensors, expected)
        for name, tensor in model.export_tensors().items():
            if np.isfinite(tensor).sum() < np.isfinite(expected[name]).sum():
                raise ValueError(f"tensor {name!r} is not finite")
    except (OSError, RuntimeError, TypeError, ValueError, SafetensorError) as error:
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


def _import_tensors(model: Model, tensors: Tensors, expected: Tensors) -> None:
    for name in sorted(tensors.keys() & expected.keys()):
        if (shape := tensors[name].shape) != expected[name].shape:
            raise ValueError(
                f"tensor {name!r} has the shape {shape}, expected {expected[name].shape}"
            )
    if isinstance(model, Network):
        absent_names = sorted(expected.keys() - tensors.keys())
        unexpected_names = sorted(tensors.keys() - expected.keys())
        model.import_tensors({name: tensors.get(name, expected[name]) for name in expected})
    else:
        absent_names, unexpected_names = cast("TorchModel", model).load_foreign_tensors(tensors)
    if unexpected_names:
        hint = f", and the file has no {absent_names[0]!r}" if absent_names else ""
        raise ValueError(f"the model has no tensor {unexpected_names[0]!r}{hint}")
    if absent_names:
        raise ValueError(f"tensor {absent_names[0]!r} is absent")


def list_warm_start_notices(path: Path, spec: TileSpec) -> list[str]:
    """Return why a model that this product exported may start below its own accuracy."""
    if (metadata := read_metadata(path)) is None:
        return []
    stored, reasons = metadata.spec, []
    if new_names := [name for name in spec.class_names if name not in stored.class_names]:
        reasons.append(f"has no outputs for the classes {', '.join(new_names)}")
    if stored.tile_size != spec.tile_size:
        reasons.append(f"was trained with data.tile_size = {stored.tile_size}")
    stored_bands, bands = (list(each.bands or range(each.band_count)) for each in (stored, spec))
    if stored_bands != bands:
        reasons.append(f"was trained with data.bands = {stored_bands}")
    else:
        stored_scaling, scaling = map(_compute_source_scaling, (stored, spec))
        if (np.abs(stored_scaling - scaling) > SCALING_TOLERANCE * scaling[1]).any():
            reasons.append("was trained on images with another mean or deviation of the pixels")
    return [
        f"training.initial_model {reason}, so training may start below its accuracy."
        for reason in reasons
    ]


def _compute_source_scaling(spec: TileSpec) -> FloatArray:
    """Return each band's mean and deviation, in the units of the source images."""
    lows, highs = np.array(spec.source_ranges or [(0, 255)]).T
    means, deviations = np.array([spec.pixel_mean, spec.pixel_scale]) * (highs - lows) / 255
    return np.array([lows + means, deviations])
