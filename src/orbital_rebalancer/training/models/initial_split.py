"""Keeps the training images of training.initial_model out of the held-out splits."""

import dataclasses
from collections.abc import Callable, Hashable, Iterator
from contextlib import suppress
from importlib.util import find_spec
from pathlib import Path
from typing import TYPE_CHECKING, cast

import numpy as np
from msgspec.structs import replace
from safetensors import SafetensorError

from orbital_rebalancer.base.arrays import BoolArray
from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.legacy_readers import is_legacy_reading, is_resuming
from orbital_rebalancer.datasets.dataset import Dataset, find_split_seeds, load_dataset
from orbital_rebalancer.datasets.spec import TileSpec
from orbital_rebalancer.datasets.splits import SAMPLED_ID_COUNT, SplitRecord, hash_id_sets
from orbital_rebalancer.scenario.imports import is_import_path
from orbital_rebalancer.scenario.schema import DataSettings, Scenario
from orbital_rebalancer.scenario.validation import get_input_paths
from orbital_rebalancer.training.models.export import ModelMetadata, decode_metadata, read_metadata
from orbital_rebalancer.training.trainer import Trainer

if TYPE_CHECKING:
    from orbital_rebalancer.training.pytorch.model import TorchModel

SEARCHED_SEEDS = range(128)
"""The values of data.split_seed that are tried for a file without split records."""
_FACTORY_METADATA: dict[Hashable, dict[ModelMetadata, str]] = {}
"""The files of each factory and loaded weights. An import or a cache reads them once a process."""


def adopt_initial_split(scenario: Scenario) -> Scenario:
    """Set data.split_by_tile if the initial model was trained with it, on tiles of this form."""
    data, spec = scenario.data, _read_split_spec(scenario)
    if spec is None or not data.has_custom_tiles or not _has_same_tiles(spec, data):
        return scenario
    return replace(scenario, data=replace(data, split_by_tile=True))


def load_run_dataset(scenario: Scenario) -> Dataset:
    """Load data.source, and append the initial model's split records to its own.

    Added or removed images move the boundaries of a split. So if the source has images of a
    record with the same settings, the training split also covers that record's training_ranges.
    """
    dataset, initial_records = load_dataset(scenario), _read_split_records(scenario)
    [own_record] = dataset.split_records
    initial_ranges = tuple(
        record.training_ranges
        for record in initial_records
        if record.settings == own_record.settings
        and record.training_ranges not in (b"", own_record.training_ranges)
        and _match_training_ids(record, _select_ids(record, dataset).image_ids).any()
    )
    if initial_ranges:
        dataset = load_dataset(scenario, initial_ranges)
    records = dict.fromkeys(dataset.split_records + initial_records)
    return dataclasses.replace(dataset, split_records=tuple(records))


def _match_training_ids(record: SplitRecord, image_ids: bytes) -> BoolArray:
    """Return which of record.training_ids are in image_ids."""
    training_ids = np.frombuffer(record.training_ids, "<u8", len(record.training_ids) // 8)
    return np.isin(training_ids, np.frombuffer(image_ids, "<u8"))


def _select_ids(record: SplitRecord, dataset: Dataset) -> Dataset:
    """Return dataset with the item of its alternative_ids that agrees best with record, if any."""
    if not dataset.alternative_ids:
        return dataset

    def count_matches(candidate: Dataset) -> tuple[int, int, bool]:
        own_record = candidate.split_records[0]
        return (
            int(_match_training_ids(record, candidate.image_ids).sum()),
            sum(map(str.__eq__, own_record.id_set_hashes, record.id_set_hashes)),
            own_record.training_ids == record.training_ids,
        )

    alternatives = (
        dataclasses.replace(
            dataset,
            image_ids=ids.image_ids,
            held_out_ids=ids.held_out_ids,
            split_records=(ids.record,),
        )
        for ids in dataset.alternative_ids
    )
    return max(dataset, *alternatives, key=count_matches)


def require_disjoint_splits(scenario: Scenario, dataset: Dataset) -> None:
    """Raise InputError if dataset holds out a known training image of the initial model."""
    if is_legacy_reading() or (metadata := _read_initial_metadata(scenario)) is None:
        return
    _require_disjoint_records(scenario, dataset, metadata, "training.initial_model")


def build_with_split_check(
    scenario: Scenario, dataset: Dataset, build_trainer: Callable[[], Trainer]
) -> Trainer:
    """Return build_trainer(), with has_unknown_split set unless the run is an older one.

    Apply require_disjoint_splits to the model files that it loads.
    """
    trainer, loaded_metadata = _build_recording_files(scenario, build_trainer)
    if is_resuming():
        return trainer
    for metadata, subject in loaded_metadata.items():
        _require_disjoint_records(scenario, dataset, metadata, subject)
    sources: list[ModelMetadata | None] = []
    if scenario.training.initial_model is not None:
        sources = [_read_initial_metadata(scenario)]
    elif trainer.model.layout.loaded_names:
        sources = [*loaded_metadata] or [None]
    trainer.has_unknown_split = any(
        metadata is None
        or metadata.has_unknown_split
        or not (metadata.splits or _infer_split_records(scenario, metadata, dataset))
        for metadata in sources
    )
    return trainer


def _build_recording_files(
    scenario: Scenario, build_trainer: Callable[[], Trainer]
) -> tuple[Trainer, dict[ModelMetadata, str]]:
    """Also return a description of each model file that a factory loads, by its metadata."""
    if not is_import_path(scenario.training.model) or not find_spec("torch"):
        return build_trainer(), {}
    from orbital_rebalancer.training.pytorch.loaded_files import record_loaded_files

    with record_loaded_files() as files:
        trainer = build_trainer()
    initial_path, loaded_metadata = get_input_paths(scenario).get("training.initial_model"), {}
    for path, entries in files:
        is_initial_model = initial_path is not None and path == Path(initial_path).resolve()
        with suppress(ValueError):
            if not is_initial_model and (metadata := decode_metadata(entries)):
                source = f"the file {path}" if path else "a safetensors file"
                loaded_metadata[metadata] = f"{source}, which training.model loads,"
    if trainer.model.layout.loaded_names:
        signatures = cast("TorchModel", trainer.model).weight_signatures
        key = scenario.training.model, tuple(signatures.items())
        loaded_metadata = _FACTORY_METADATA[key] = loaded_metadata or _FACTORY_METADATA.get(key, {})
    return trainer, loaded_metadata


def _require_disjoint_records(
    scenario: Scenario, dataset: Dataset, metadata: ModelMetadata, subject: str
) -> None:
    for record in metadata.splits or _infer_split_records(scenario, metadata, dataset):
        is_held_out = _match_training_ids(record, _select_ids(record, dataset).held_out_ids)
        if overlap_count := is_held_out.sum():
            raise InputError(
                f"{subject} was trained on images that this run holds out "
                f"({overlap_count} of {len(is_held_out)} sampled training images), which would "
                "inflate the accuracies. Use the unchanged data.source of that training with "
                f"{record.settings}, or a data.source without its images."
            )
        if _has_unverifiable_split(record, _select_ids(record, dataset)):
            raise InputError(
                f"{subject} was trained on images of data.source with another split, so this run "
                "may hold out its training images. Set split so that either the training images "
                "or the held-out images are exactly those of that training."
            )
    if metadata.splits and not is_resuming() and _has_unknown_boundaries(metadata, dataset):
        raise InputError(
            f"data.source has changed since {subject} was trained on it, and that file "
            "records no boundaries of its split, so this run may hold out its training images. "
            "Start a short run from it on the unchanged data.source, and use that run's model."
        )


def _has_unverifiable_split(record: SplitRecord, dataset: Dataset) -> bool:
    """Whether a manifest may hold out a training image that is not in the record's sample."""
    if not (record.id_set_hashes or dataset.split_records[0].id_set_hashes):
        return False
    is_in_source = _match_training_ids(record, dataset.image_ids)
    if len(is_in_source) < SAMPLED_ID_COUNT or not is_in_source.any():
        return False
    own_hashes = hash_id_sets(dataset.image_ids, dataset.held_out_ids)
    return not any(map(str.__eq__, own_hashes, record.id_set_hashes))


def _has_unknown_boundaries(metadata: ModelMetadata, dataset: Dataset) -> bool:
    """Whether dataset is a changed source of a file that records only a sample of its images."""
    dataset = _select_ids(record := metadata.splits[0], dataset)
    own_record = dataset.split_records[0]
    is_in_source = _match_training_ids(record, dataset.image_ids)
    is_sample = len(is_in_source) == SAMPLED_ID_COUNT and not (
        record.training_ranges or record.id_set_hashes
    )
    if not (is_sample and is_in_source.any() and own_record.training_ranges):
        return False
    spec, own = metadata.spec, dataset.spec
    is_comparable = (spec.tile_size, spec.bands) == (own.tile_size, own.bands)
    return record.training_ids != own_record.training_ids or (
        is_comparable and (spec.pixel_mean, spec.pixel_scale) != (own.pixel_mean, own.pixel_scale)
    )


def _infer_split_records(
    scenario: Scenario, metadata: ModelMetadata, dataset: Dataset
) -> tuple[SplitRecord, ...]:
    """Find the split of a file without records by the pixel statistics of its training images.

    The candidates are this source with the file's tiles, and data.split_seed or SEARCHED_SEEDS.
    """
    spec = metadata.spec
    if spec.class_names != dataset.spec.class_names:
        return ()
    data = replace(scenario.data, tile_size=spec.tile_size, bands=spec.bands)
    data = replace(data, split_by_tile=data.has_custom_tiles and not metadata.has_default_split)
    for seed in _list_candidate_seeds(data, spec):
        with suppress(InputError):  # Another source may lack the file's bands.
            candidate = load_dataset(replace(scenario, data=replace(data, split_seed=seed)))
            statistics = candidate.spec.pixel_mean, candidate.spec.pixel_scale
            if statistics == (spec.pixel_mean, spec.pixel_scale):
                return candidate.split_records
    return ()


def _list_candidate_seeds(data: DataSettings, spec: TileSpec) -> Iterator[int]:
    yield from dict.fromkeys((data.split_seed, DataSettings().split_seed))
    if not is_resuming() and (data.split_by_tile or not data.has_custom_tiles):
        with suppress(InputError):
            yield from find_split_seeds(data, spec, SEARCHED_SEEDS)


def list_initial_split_notices(scenario: Scenario) -> list[str]:
    """Return a notice if the initial model has the split of its own tile_size and bands."""
    if (spec := _read_split_spec(scenario)) is None:
        return []
    if not _has_same_tiles(spec, scenario.data):
        if _read_split_records(scenario):  # require_disjoint_splits has checked them.
            return []
        return [
            "training.initial_model may have the split of its own data.tile_size and data.bands. "
            "If it was trained on this run's held-out images, that inflates the accuracies."
        ]
    if not scenario.data.split_by_tile:
        return []
    return [
        "training.initial_model was trained with data.split_by_tile = true, or by 0.3.0, so this "
        "run uses that split too."
    ]


def _read_split_spec(scenario: Scenario) -> TileSpec | None:
    """Return the initial model's spec, if its tile_size or bands determined its split."""
    if (metadata := _read_initial_metadata(scenario)) is None or metadata.has_default_split:
        return None
    spec = metadata.spec
    data = replace(scenario.data, tile_size=spec.tile_size, bands=spec.bands)
    return spec if data.has_custom_tiles else None


def _read_split_records(scenario: Scenario) -> tuple[SplitRecord, ...]:
    metadata = _read_initial_metadata(scenario)
    return metadata.splits if metadata else ()


def _read_initial_metadata(scenario: Scenario) -> ModelMetadata | None:
    path = get_input_paths(scenario).get("training.initial_model")
    return None if path is None else _read_optional_metadata(Path(path))


def _read_optional_metadata(path: Path) -> ModelMetadata | None:
    with suppress(OSError, ValueError, SafetensorError):  # load_initial_model reports these.
        return read_metadata(path)
    return None


def _has_same_tiles(spec: TileSpec, data: DataSettings) -> bool:
    all_bands = tuple(range(spec.band_count))
    has_same_bands = (spec.bands or all_bands) == (data.bands or all_bands)
    return spec.tile_size == data.tile_size and has_same_bands
