"""Trained models as safetensors files, and prediction from such a file."""

from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
import safetensors.numpy
from safetensors import SafetensorError, safe_open

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.processes.descriptors import preserve_working_directory
from orbital_rebalancer.datasets.spec import TileSpec
from orbital_rebalancer.datasets.splits import SplitRecord
from orbital_rebalancer.scenario.imports import extend_import_path
from orbital_rebalancer.scenario.validation import BUILTIN_MODELS
from orbital_rebalancer.training.models.catalog import build_model
from orbital_rebalancer.training.models.model import Model, Tensors

FORMAT_VERSION = 1
METADATA_KEY = "orbital_rebalancer"
"""The only key: safetensors writes several keys in a random order, which changes the file hash."""
PREDICTION_BATCH_SIZE = 32


class ModelMetadata(msgspec.Struct, frozen=True, omit_defaults=True):
    """Everything besides the tensors that prediction needs."""

    format_version: int
    model: str
    """The value of training.model."""
    spec: TileSpec
    has_default_split: bool = False
    """Whether a run with custom tiles used the split of the default tiles, as 0.3.0 never did."""
    splits: tuple[SplitRecord, ...] = ()
    """The training splits of the run and of its chain of initial models. 0.3.0 recorded none."""
    has_unknown_split: bool = False
    """Whether that chain begins with weights whose training images are unknown."""


class Prediction(NamedTuple):
    """The most probable class of one image. A list of these converts to a pandas DataFrame."""

    path: str
    class_name: str
    probability: float


def encode_model(
    tensors: Tensors,
    model_name: str,
    spec: TileSpec,
    has_default_split: bool = False,
    splits: tuple[SplitRecord, ...] = (),
    has_unknown_split: bool = False,
) -> bytes:
    """Return the safetensors file of Trainer.export_tensors. Equal inputs give equal bytes."""
    metadata = msgspec.json.encode(
        ModelMetadata(
            FORMAT_VERSION, model_name, spec, has_default_split, splits, has_unknown_split
        )
    )
    return safetensors.numpy.save(tensors, {METADATA_KEY: metadata.decode()})


def save_model(path: Path, tensors: Tensors, model_name: str, spec: TileSpec) -> None:
    """Write the result of encode_model."""
    path.write_bytes(encode_model(tensors, model_name, spec))


def read_metadata(path: Path) -> ModelMetadata | None:
    """Return None for a safetensors file that another program wrote."""
    with safe_open(path, framework="numpy") as file:
        return decode_metadata(file.metadata() or {})


def decode_metadata(entries: dict[str, str]) -> ModelMetadata | None:
    """Return None for the metadata entries of another program's file."""
    if METADATA_KEY not in entries:
        return None
    metadata = msgspec.json.decode(entries[METADATA_KEY], type=ModelMetadata)
    if metadata.format_version != FORMAT_VERSION:
        raise ValueError(f"format_version is {metadata.format_version}, expected {FORMAT_VERSION}")
    return metadata


def read_model(path: Path) -> tuple[Tensors, ModelMetadata]:
    """Read a file's tensors and metadata without importing its model."""
    try:
        if (metadata := read_metadata(path)) is None:
            raise ValueError(f"its metadata has no {METADATA_KEY!r} entry")
        return safetensors.numpy.load_file(path), metadata
    except (OSError, ValueError, SafetensorError, msgspec.DecodeError) as error:
        raise InputError(f"{path}: not an exported model: {error}") from error


def load_model(path: Path, factory: str | None = None) -> tuple[Model, TileSpec]:
    """Rebuild an exported model.

    A PyTorch model needs factory, its import path: importing the path that is stored in the file
    would let a downloaded file choose the code that runs.
    """
    tensors, metadata = read_model(path)
    if factory is not None:
        extend_import_path([str(Path.cwd())])
    elif metadata.model not in BUILTIN_MODELS:
        raise InputError(
            f"{path}: holds the PyTorch model {metadata.model!r}. If you trust that code, pass "
            "its import path as --factory (factory= in Python)."
        )
    model = build_model(factory or metadata.model, metadata.spec, PREDICTION_BATCH_SIZE)
    expected_shapes = {name: tensor.shape for name, tensor in model.export_tensors().items()}
    shapes = {name: tensor.shape for name, tensor in tensors.items()}
    for name in sorted(expected_shapes | shapes):
        if shapes.get(name) != expected_shapes.get(name):
            raise InputError(
                f"{path}: tensor {name!r} is {shapes.get(name, 'absent')} in the file and "
                f"{expected_shapes.get(name, 'absent')} in {factory or metadata.model!r}."
            )
    model.import_tensors(tensors)
    return model, metadata.spec


def predict_images(
    model_path: Path | str, directory: Path | str, factory: str | None = None
) -> list[Prediction]:
    """Classify one image file or every image below directory, prepared as validation images are."""
    from orbital_rebalancer.datasets.images import load_tiles
    from orbital_rebalancer.datasets.sources import IMAGE_SUFFIXES, find_images

    with preserve_working_directory():  # The factory's module may change it.
        model, spec = load_model(Path(model_path).absolute(), factory)
    paths = [Path(directory)] if Path(directory).is_file() else find_images(Path(directory))
    if not paths:
        raise InputError(f"{directory}: has no image file ({', '.join(IMAGE_SUFFIXES)}).")
    # In a batch, rounding would make an image's probability depend on the other files.
    logits = np.concatenate([model.compute_logits(tile[None]) for tile in load_tiles(paths, spec)])
    probabilities = 1 / np.exp(logits - logits.max(axis=1, keepdims=True)).sum(axis=1)
    return [
        Prediction(str(path), spec.class_names[class_index], float(probability))
        for path, class_index, probability in zip(
            paths, logits.argmax(axis=1), probabilities, strict=True
        )
    ]
