"""Loads training.initial_model: a model that this product exported, or any safetensors file."""

from collections.abc import Sequence
from pathlib import Path
from typing import TYPE_CHECKING, cast

import numpy as np
import safetensors.numpy
from safetensors import SafetensorError

from orbital_rebalancer.base.arrays import Float32Array, FloatArray
from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.datasets.labels import match_stored_names
from orbital_rebalancer.datasets.spec import TileSpec
from orbital_rebalancer.training.models.export import read_metadata
from orbital_rebalancer.training.models.model import ClassTensor, Model, Tensors
from orbital_rebalancer.training.models.network import Network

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
        stored_names = (
            match_stored_names(metadata.spec.class_names, class_names) if metadata else None
        )
        is_reordered = stored_names is not None and tuple(stored_names) != tuple(class_names)
        class_tensors, is_complete = _find_class_tensors(model)
        if is_reordered and not is_complete:
            raise InputError(
                f"training.initial_model: {path} has the classes {', '.join(stored_names or ())}, "
                f"and the data has {', '.join(class_names)}. They cannot be matched by name, "
                "because the last layer of training.model has no separate row for each class. "
                "Load the other layers in the factory instead."
            )
        for class_tensor in class_tensors:
            tensors |= _match_tensor(class_tensor, tensors, stored_names, expected, class_names)
        _import_tensors(model, tensors, expected)
        for name, tensor in model.export_tensors().items():
            if np.isfinite(tensor).sum() < np.isfinite(expected[name]).sum():
                raise ValueError(f"tensor {name!r} is not finite")
    except InputError:
        raise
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


def _find_class_tensors(model: Model) -> tuple[list[ClassTensor], bool]:
    """Return the tensors with a slice for each class, and whether they are all of those."""
    last_layer = [
        ClassTensor((f"{matrix.name}.{attribute}",), 0)
        for matrix in model.layout.matrices[-1:]
        if matrix.output_count == model.layout.class_count
        for attribute in ("weight", "bias")
    ]
    if isinstance(model, Network):
        return last_layer, True
    class_tensors, is_complete = cast("TorchModel", model).find_class_tensors()
    if not is_complete:
        names = {name for tensor in class_tensors for name in tensor.names}
        class_tensors += [tensor for tensor in last_layer if tensor.names[0] not in names]
    return class_tensors, is_complete


def _match_tensor(
    class_tensor: ClassTensor,
    tensors: Tensors,
    stored_names: Sequence[str] | None,
    expected: Tensors,
    class_names: Sequence[str],
) -> Tensors:
    """Return the result of _match_classes under each of the tensor's exported names."""
    names, axis = [name for name in class_tensor.names if name in expected], class_tensor.axis
    if not names:
        return {}
    initial = expected[names[0]]
    stored = next((tensors[name] for name in names if name in tensors), None)
    if stored is None or stored.ndim != initial.ndim:
        return dict.fromkeys(names, initial if stored is None else stored)
    rows = _match_classes(
        stored.swapaxes(0, axis), stored_names, initial.swapaxes(0, axis), class_names
    )
    return dict.fromkeys(names, rows.swapaxes(0, axis))


def _match_classes(
    stored: Float32Array,
    stored_names: Sequence[str] | None,
    initial: Float32Array,
    class_names: Sequence[str],
) -> Float32Array:
    """Return initial, with the rows of stored for the classes that both have.

    Without stored_names, equally many rows are taken to be the same classes.
    """
    if stored.shape[1:] != initial.shape[1:]:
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
    stored_names = match_stored_names(stored.class_names, spec.class_names)
    if new_names := [name for name in spec.class_names if name not in stored_names]:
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
