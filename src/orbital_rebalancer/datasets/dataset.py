"""A decoded, resized and split image set, and its cache entry."""

import math
import os
from collections.abc import Iterable, Iterator, Sequence
from contextlib import AbstractContextManager, nullcontext, suppress
from dataclasses import dataclass, replace
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray
from xxhash import xxh3_128_digest, xxh3_128_hexdigest

from orbital_rebalancer.base.arrays import ByteArray, IntArray
from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.files import publish_file
from orbital_rebalancer.base.legacy_readers import (
    is_legacy_reading,
    is_orientation_ignored,
    is_resuming,
)
from orbital_rebalancer.base.scratch import trim_heap
from orbital_rebalancer.base.system_limits import list_address_space_limits, list_memory_limits
from orbital_rebalancer.datasets import synthetic
from orbital_rebalancer.datasets.cache import lock_entry, reserve_space
from orbital_rebalancer.datasets.image_manifest import ImageManifest, read_image_manifest
from orbital_rebalancer.datasets.images import (
    LoadedImage,
    choose_bands,
    crop_center_tiles,
    get_image_size,
    load_images,
    measure_levels,
    require_common_scale,
    require_source_bands,
    scale_images,
    stack_images,
)
from orbital_rebalancer.datasets.layout import summarize_names
from orbital_rebalancer.datasets.source_function import open_source_function
from orbital_rebalancer.datasets.source_image import Pixels
from orbital_rebalancer.datasets.sources import list_directory, open_manifest_source, open_source
from orbital_rebalancer.datasets.spec import TileSpec
from orbital_rebalancer.datasets.splits import (
    IMAGE_ID_SEED,
    SplitRecord,
    build_split_record,
    hash_images,
    hash_sources,
    keep_manifest_split,
    split_images,
)
from orbital_rebalancer.datasets.units import (
    ImageValues,
    describe_class_units,
    describe_mixed_units,
)
from orbital_rebalancer.records.captures import CaptureSchedule
from orbital_rebalancer.scenario.imports import is_source_function
from orbital_rebalancer.scenario.schema import SPLIT_TILE_SIZE, DataSettings, Scenario

FORMAT_VERSION = 18
"""Part of the cache key. Increment it when decoding, splitting or the synthetic images change."""
MAX_CLASS_COUNT = 1000
_CLIPPED_PERCENT = 0.5  # of the training pixels, at each end of a band that is not 8-bit
_PEAK_COPY_COUNT = 5  # copies of the resized images that are in memory at once while building
_MEAN_TOLERANCE = 0.0051  # pixel_mean is rounded to two decimals
_EXACT_SUM_LENGTH = 256  # squares of bytes whose sum is exact in float32
_CACHE_FILE = "dataset.msgpack"
_DIGEST_BYTES = 16


@dataclass(frozen=True)
class LabelledTiles:
    tiles: ByteArray
    labels: IntArray


@dataclass(frozen=True)
class Dataset:
    """The training images that tiles are cropped from, and one central tile per held-out image.

    The arrays are read-only and sorted by class.
    """

    spec: TileSpec
    training_images: ByteArray
    training_labels: IntArray
    validation: LabelledTiles
    test: LabelledTiles
    fingerprint: str
    """A hash of the spec and the arrays, equal for equal images in any container or path."""
    notices: tuple[str, ...]
    split_records: tuple[SplitRecord, ...]
    """What model files record: this split and, after load_inputs, the initial model's splits."""
    held_out_ids: bytes
    """The ids of the validation and test images, as little-endian uint64."""
    image_ids: bytes
    """The ids of all images, in the same form."""
    manifest_rows: tuple[ImageManifest, IntArray] | None = None
    """The manifest and the row of each training image, until place_tiles has used them."""
    tile_images: IntArray | None = None
    """With a manifest, the training image of each tile id. Otherwise a tile is a random crop."""
    tile_regions: IntArray | None = None
    """The region index of each tile id. None if the manifest has no regions."""
    test_regions: NDArray[np.str_] | None = None
    """The region of each test tile, or "". None if the manifest has no regions."""
    manifest_columns: tuple[str, ...] = ()
    captures: CaptureSchedule | None = None
    """Set by place_tiles if the satellites capture their tiles during the job."""


class _StoredDataset(msgspec.Struct):
    """The training, validation and test splits: uint8 pixels and little-endian int64 labels."""

    spec: TileSpec
    pixels: tuple[memoryview, memoryview, memoryview]
    labels: tuple[memoryview, memoryview, memoryview]


class _CacheRecord(msgspec.Struct):
    content: msgspec.Raw
    notices: tuple[str, ...]
    split: SplitRecord
    held_out_ids: bytes
    image_ids: bytes
    unit_error: str
    """Refuses a new run. A started run uses the same cache entry."""
    training_rows: bytes = b""
    test_rows: bytes = b""
    """With a manifest, each image's row index as little-endian int64."""


def load_dataset(scenario: Scenario, initial_ranges: tuple[bytes, ...] = ()) -> Dataset:
    """Load data.source, from the cache if the source and the settings are unchanged.

    initial_ranges is passed to split_images.
    """
    with _open_manifest(scenario.data) as manifest:
        return _load_cached_dataset(scenario.data, manifest, initial_ranges)


def _load_cached_dataset(
    data: DataSettings, manifest: ImageManifest | None, initial_ranges: tuple[bytes, ...]
) -> Dataset:
    key = _compute_cache_key(data, initial_ranges)
    if manifest is not None:  # The placement and the regions are not cached.
        splits = None if manifest.splits is None else manifest.splits.tobytes()
        key = xxh3_128_hexdigest(
            msgspec.msgpack.encode((key, manifest.paths, manifest.labels, splits))
        )
    if is_resuming():  # It skips checks, so a new run must not get an entry that it builds.
        with lock_entry(key) as entry:
            if not (entry / _CACHE_FILE).exists():
                key = xxh3_128_hexdigest(key.encode())
    with lock_entry(key) as entry:
        path = entry / _CACHE_FILE
        with suppress(FileNotFoundError, ValueError):  # absent or empty
            # Mapped pages, unlike allocated ones, add nothing to the cost of a fork.
            content = np.memmap(path, mode="r").data
            if content[:_DIGEST_BYTES] == xxh3_128_digest(content[_DIGEST_BYTES:]):
                return _decode_dataset(content[_DIGEST_BYTES:], manifest)
        payload = _build_cache_record(data, manifest, initial_ranges)
        reserve_space(entry, len(payload))
        publish_file(path, (xxh3_128_digest(payload), payload))
        del payload
        trim_heap()
        return _decode_dataset(np.memmap(path, mode="r").data[_DIGEST_BYTES:], manifest)


def _open_manifest(data: DataSettings) -> AbstractContextManager[ImageManifest | None]:
    if is_source_function(data.source):
        return open_source_function(data.source)
    return nullcontext(read_image_manifest(data.manifest) if data.manifest else None)


def _compute_cache_key(data: DataSettings, initial_ranges: tuple[bytes, ...]) -> str:
    """Hash the settings and the name, size and change times of every source file."""
    versions = []
    if data.source != "synthetic" and not is_source_function(data.source):
        source = Path(data.source)
        for name in ["/" + name for name in list_directory(source)] if source.is_dir() else [""]:
            try:
                stat = os.stat(data.source + name)
            except OSError as error:
                raise InputError(f"data.source: {error.filename}: {error.strerror}") from error
            versions.append((name, stat.st_size, stat.st_mtime_ns, stat.st_ctime_ns))
    settings = (FORMAT_VERSION, data.source, data.tile_size, data.bands, data.split_seed)
    readers = is_legacy_reading(), is_orientation_ignored()
    options = (data.class_depth, data.split_by_tile, readers, initial_ranges)
    return xxh3_128_hexdigest(ascii((settings, options, versions)).encode())


def _decode_dataset(payload: memoryview, manifest: ImageManifest | None) -> Dataset:
    record = msgspec.msgpack.decode(payload, type=_CacheRecord)
    if record.unit_error and not is_resuming():
        raise InputError(record.unit_error)
    stored = msgspec.msgpack.decode(record.content, type=_StoredDataset)
    spec = stored.spec
    size = get_image_size(spec.tile_size)
    training, validation, test = (
        LabelledTiles(
            np.frombuffer(pixels, np.uint8).reshape(len(labels) // 8, -1),
            np.frombuffer(bytes(labels), "<i8"),
        )
        for pixels, labels in zip(stored.pixels, stored.labels, strict=True)
    )
    images = training.tiles.reshape(-1, size, size, spec.band_count)
    fingerprint = xxh3_128_hexdigest(memoryview(record.content))
    dataset = Dataset(
        spec,
        images,
        training.labels,
        validation,
        test,
        fingerprint,
        record.notices,
        (record.split,),
        record.held_out_ids,
        record.image_ids,
    )
    if manifest is None:
        return dataset
    test_regions = None
    if manifest.regions is not None:
        test_rows = np.frombuffer(record.test_rows, "<i8").tolist()
        test_regions = np.array([manifest.regions[row] for row in test_rows], np.str_)
    return replace(
        dataset,
        notices=manifest.notices + dataset.notices,
        manifest_rows=(manifest, np.frombuffer(record.training_rows, "<i8")),
        test_regions=test_regions,
        manifest_columns=manifest.columns,
    )


def _build_cache_record(
    data: DataSettings, manifest: ImageManifest | None, initial_ranges: tuple[bytes, ...]
) -> bytes:
    images, labels, class_names, bands, notices, hashes, image_ids, scaling, band_count, error = (
        _generate_source(data) if data.source == "synthetic" else _read_source(data, manifest)
    )
    ids = np.array(image_ids, "<u8")
    if manifest is not None and manifest.splits is not None:
        split = keep_manifest_split(manifest, manifest.splits, ids, labels, class_names)
    else:
        split = split_images(hashes, labels, class_names, initial_ranges)
    source_ranges, unit = None, {}
    if images.dtype != np.uint8:
        percents = [_CLIPPED_PERCENT, 100 - _CLIPPED_PERCENT]
        lows, highs = np.percentile(images[split.training], percents, axis=(0, 1, 2)).tolist()
        source_ranges = tuple(zip(lows, highs, strict=True))
        unit = {"source_scaling": scaling, "source_levels": measure_levels(images[split.training])}
    images = scale_images(images, source_ranges)
    training_images = images[split.training]
    means, scales = _fit_normalization(training_images)
    spec = TileSpec(
        class_names, data.tile_size, images.shape[3], means, scales, bands, source_ranges
    )
    spec = msgspec.structs.replace(spec, source_band_count=band_count, **unit)
    held_out = [crop_center_tiles(images[indices], spec) for indices in split[1:3]]
    content = {
        "spec": spec,
        "pixels": [array.ravel().data for array in (training_images, *held_out)],
        "labels": [labels[indices].astype("<i8").tobytes() for indices in split[:3]],
    }
    # File names may hold surrogates, which UTF-8 cannot encode.
    notices = tuple(text.encode(errors="replace").decode() for text in notices + split.notices)
    unit_error = error.encode(errors="replace").decode()
    split_record = build_split_record(data, split, ids)
    held_out_ids = np.setdiff1d(ids, ids[split.training]).tobytes()
    encoded = msgspec.Raw(msgspec.msgpack.encode(content))
    record = _CacheRecord(encoded, notices, split_record, held_out_ids, ids.tobytes(), unit_error)
    if manifest is not None:
        record.training_rows = split.training.astype("<i8").tobytes()
        record.test_rows = split.test.astype("<i8").tobytes()
    return msgspec.msgpack.encode(record)


def find_split_seeds(data: DataSettings, spec: TileSpec, seeds: Iterable[int]) -> Iterator[int]:
    """Yield the values of data.split_seed among seeds whose training images have spec.pixel_mean.

    data has the default tiles or split_by_tile, so the split follows the hashes of its own images.
    """
    with _open_manifest(data) as manifest:
        is_synthetic = data.source == "synthetic"
        source = _generate_source(data) if is_synthetic else _read_source(data, manifest)
    is_8_bit = source.images.dtype == np.uint8
    if is_8_bit != (spec.source_ranges is None) or source.images.shape[3] != spec.band_count:
        return
    means = scale_images(source.images, spec.source_ranges).mean(axis=(1, 2))
    for seed in seeds:
        split = split_images(hash_images(source.images, seed), source.labels, source.class_names)
        if np.abs(means[split.training].mean(axis=0) - spec.pixel_mean).max() < _MEAN_TOLERANCE:
            yield seed


def _fit_normalization(images: ByteArray) -> tuple[tuple[float, ...], tuple[float, ...]]:
    """Return each band's mean and one pooled standard deviation, which keeps color ratios."""
    rows, band_count = images.reshape(len(images), -1), images.shape[3]
    sums = np.zeros((2, rows.shape[1]), np.int64)
    for first in range(0, len(rows), _EXACT_SUM_LENGTH):
        block = rows[first : first + _EXACT_SUM_LENGTH].astype(np.float32)
        sums += np.array([block.sum(axis=0), np.einsum("ij,ij->j", block, block)], np.int64)
    totals, squares = sums.reshape(2, -1, band_count).sum(axis=1).tolist()
    count = images.size // band_count
    means = tuple(round(total / count, 2) for total in totals)
    scatter = count * sum(squares) - sum(total**2 for total in totals)
    deviation = math.sqrt(scatter / (band_count * count**2))
    return means, (max(1.0, round(deviation, 2)),) * band_count


class _Source(NamedTuple):
    """The resized images of a source. bands lists the source bands that they hold."""

    images: Pixels
    labels: IntArray
    class_names: tuple[str, ...]
    bands: tuple[int, ...] | None
    notices: tuple[str, ...]
    hashes: list[int]
    """They order the images for the split."""
    image_ids: list[int]
    """Hashes that do not depend on the split, the bands or, for files, the tile size."""
    scaling: str = ""
    source_band_count: int | msgspec.UnsetType = msgspec.UNSET
    unit_error: str = ""


def _generate_source(data: DataSettings) -> _Source:
    size = get_image_size(data.tile_size)
    _check_memory(synthetic.IMAGES_PER_CLASS * len(synthetic.CLASS_NAMES) * size * size * 3)
    if data.bands is not None and max(data.bands) >= 3:
        raise InputError(
            f"data.bands selects index {max(data.bands)}, but synthetic images have 3 bands"
        )
    images, labels = synthetic.generate_images(size)
    selected = images.take(data.bands or range(3), axis=3)
    hashes = hash_images(selected if data.split_by_tile else images, data.split_seed)
    image_ids = hash_images(images, IMAGE_ID_SEED)
    return _Source(selected, labels, synthetic.CLASS_NAMES, data.bands, (), hashes, image_ids)


def _read_source(data: DataSettings, manifest: ImageManifest | None) -> _Source:
    size = get_image_size(data.tile_size)
    source = Path(data.source)
    with (
        open_manifest_source(source, manifest)
        if manifest
        else open_source(source, data.class_depth)
    ) as listing:
        notices = list(listing.notices)
        _list_classes(data, listing.labels, notices)  # Refuse before decoding.
        bands = data.bands or choose_bands(listing.readers, notices)
        first_image_bytes = size * size
        with suppress(InputError):  # reported with the other unreadable images below
            first_image_bytes = load_images(listing.readers[:1], size, bands)[0].pixels.nbytes
        _check_memory(first_image_bytes * len(listing.readers))
        images = load_images(listing.readers, size, bands)
        for row, image in enumerate(images):
            if manifest and image.missing_share == 1:
                manifest.reject_row(row, "every pixel of the image is no-data. Remove the row.")
        hashes = image_ids = None
        if (data.tile_size, data.bands) != (SPLIT_TILE_SIZE, None):
            pairs = zip(listing.readers, images, strict=True)
            readers = [reader for reader, image in pairs if image.missing_share < 1]
            seeds = data.split_seed, IMAGE_ID_SEED
            hashes, image_ids = hash_sources(readers, choose_bands(listing.readers, []), seeds)
    notices += _describe_images(images)
    labelled = zip(listing.labels, images, strict=True)
    label_names = [name for name, image in labelled if image.missing_share < 1]
    images = [image for image in images if image.missing_share < 1]
    require_common_scale(images)
    class_names = _list_classes(data, label_names, notices)
    band_count: int | msgspec.UnsetType = msgspec.UNSET
    if bands is not None and not is_legacy_reading():
        band_count = images[0].source_band_count
        require_source_bands(images, band_count, images[0].name)
        band_count = max(image.source_band_count for image in images)  # for any order of the files
    name, widest, *_ = max(images, key=lambda image: image.pixels.shape[2])
    stacked = stack_images(images, widest.shape[2], widest.dtype == np.uint8, name)
    class_indices = {name: index for index, name in enumerate(class_names)}
    labels = np.array([class_indices[name] for name in label_names], np.int64)
    if data.split_by_tile or not hashes:
        hashes = hash_images(stacked, data.split_seed)
    image_ids = image_ids or hash_images(stacked, IMAGE_ID_SEED)
    values = [
        ImageValues(image.name, image.pixels, image.is_integral, label, image.quantization_steps)
        for image, label in zip(images, label_names, strict=True)
    ]
    return _Source(
        stacked,
        labels,
        class_names,
        bands,
        tuple(notices),
        hashes,
        image_ids,
        images[0].scaling,
        band_count,
        describe_mixed_units(values) or describe_class_units(values),
    )


def _list_classes(data: DataSettings, labels: Sequence[str], notices: list[str]) -> tuple[str, ...]:
    # Numeric names sort by value, so that label 10 follows label 9.
    names = sorted(set(labels), key=lambda name: (len(name) if name.isdecimal() else 0, name))
    if not 2 <= len(names) <= MAX_CLASS_COUNT:
        form = "in label" if data.has_manifest else "laid out as CLASS/IMAGE"
        cause = (
            f"{data.manifest or data.source}: found {len(names)} classes with images; expected 2 "
            f"to {MAX_CLASS_COUNT}, {form}"
        )
        raise InputError("\n  ".join([cause, *notices]))
    return tuple(names)


def _describe_images(images: Sequence[LoadedImage]) -> list[str]:
    """Return notices about no-data pixels and mixed sample types."""
    float_names = [image.name for image in images if image.is_float]
    names_by_subject = {
        "masked the no-data pixels of": [i.name for i in images if 0 < i.missing_share < 1],
        "every pixel is no-data, so skipped": [i.name for i in images if i.missing_share == 1],
        "integer images share one scale with the floating-point values of": (
            float_names if len(float_names) < len(images) else []
        ),
    }
    return [
        f"data.source: {subject} {len(names):,} images: {summarize_names(names)}"
        for subject, names in names_by_subject.items()
        if names
    ]


def _check_memory(image_bytes: int) -> None:
    required_bytes = _PEAK_COPY_COUNT * image_bytes
    available_bytes, _, source = min(list_memory_limits() + list_address_space_limits())
    if required_bytes > available_bytes:
        raise InputError(
            f"too little memory: decoding data.source needs {required_bytes / 1e9:.1f} GB and "
            f"{available_bytes / 1e9:.1f} GB is available, as limited by {source}. Lower "
            "data.tile_size or set data.bands"
        )
