"""A decoded, resized and split image set, and its cache entry."""

import math
import os
from collections.abc import Iterable, Iterator, Sequence
from contextlib import AbstractContextManager, nullcontext, suppress
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray
from xxhash import xxh3_128, xxh3_128_hexdigest

from orbital_rebalancer.base.arrays import ByteArray, IntArray
from orbital_rebalancer.base.errors import InputError, ResourceError
from orbital_rebalancer.base.files import publish_file
from orbital_rebalancer.base.legacy_readers import (
    is_format_8_reading,
    is_legacy_reading,
    is_orientation_ignored,
    is_resuming,
)
from orbital_rebalancer.base.mapped_arrays import FileMapping, map_descriptor, verify_array
from orbital_rebalancer.base.processes.system_limits import (
    Limit,
    list_address_space_limits,
    list_memory_limits,
)
from orbital_rebalancer.base.scratch import trim_heap
from orbital_rebalancer.datasets import synthetic
from orbital_rebalancer.datasets.cache import (
    check_free_space,
    get_cache_directory,
    lock_entry,
    reserve_space,
)
from orbital_rebalancer.datasets.image_manifest import ImageManifest
from orbital_rebalancer.datasets.images import (
    LoadedImage,
    choose_bands,
    crop_center_tiles,
    get_image_size,
    load_images,
    measure_levels,
    measure_ranges,
    require_common_scale,
    require_source_bands,
    scale_images,
    stack_images,
)
from orbital_rebalancer.datasets.large_arrays import (
    PEAK_COPY_COUNT,
    count_chunk_images,
    fits_in_memory,
    map_images,
)
from orbital_rebalancer.datasets.layout import summarize_names
from orbital_rebalancer.datasets.source_function import open_source_function
from orbital_rebalancer.datasets.source_image import Pixels
from orbital_rebalancer.datasets.sources import (
    list_source,
    open_manifest_source,
    open_source,
    read_source_manifest,
)
from orbital_rebalancer.datasets.spec import TileSpec
from orbital_rebalancer.datasets.splits import (
    IMAGE_ID_SEED,
    Split,
    SplitIds,
    SplitRecord,
    build_split_ids,
    hash_as_8_bit,
    hash_both_forms,
    hash_images,
    hash_other_alpha_form,
    hash_selected_bands,
    hash_sources,
    is_grayscale,
    keep_manifest_split,
    may_have_8_bit_levels,
    number_runs,
    remove_trained_images,
    require_one_split,
    sort_equal_ids,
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

FORMAT_VERSION = 23
"""Part of the cache key. Increment it when decoding, splitting or the synthetic images change."""
MAX_CLASS_COUNT = 1000
_BYTES_PER_IMAGE = 2000  # of Python objects, while building
_MEAN_TOLERANCE = 0.0051  # pixel_mean is rounded to two decimals
_EXACT_SUM_LENGTH = 256  # squares of bytes whose sum is exact in float32
_CACHE_FILE = "dataset.msgpack"
_DIGEST_BYTES, _SIZE_BYTES = 16, 8
"""An entry is a hash of the rest, the size of a _CacheRecord, the record, and all pixels."""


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
    alternative_ids: tuple[SplitIds, ...] = ()
    """The other ids of these images that a model file may have (_Source.recorded_ids)."""

    def verify_pixels(self) -> None:
        """Call this after any use of the pixels that base/mapped_arrays.py has not verified."""
        for pixels in self.training_images, self.validation.tiles, self.test.tiles:
            verify_array(pixels)


class _CacheRecord(msgspec.Struct):
    spec: TileSpec
    labels: list[bytes]
    """Of the training, validation and test splits, as little-endian int64."""
    fingerprint: str
    notices: tuple[str, ...]
    ids: SplitIds
    alternative_ids: tuple[SplitIds, ...]
    unit_error: str
    """Refuses a new run. A started run uses the same cache entry."""
    training_rows: bytes = b""
    test_rows: bytes = b""
    """With a manifest, each image's row index as little-endian int64."""
    pixel_hashes: bytes = b""
    """With a manifest, the hash of each row's resized image as little-endian uint64."""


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
        if (mapping := _map_cache_entry(path)) is not None:
            return _decode_dataset(mapping, manifest)
        chunks = _build_cache_entry(data, manifest, initial_ranges)
        reserve_space(entry, sum(map(len, chunks)))
        digest = _hash_chunks(chunks).digest()
        for chunk in chunks:
            verify_array(np.frombuffer(chunk, np.uint8))
        publish_file(path, (digest, *chunks))
        del chunks
        trim_heap()
        if (mapping := _map_cache_entry(path)) is None:
            raise ResourceError(f"{path} does not read back as it was written. Check its disk.")
        return _decode_dataset(mapping, manifest)


def _map_cache_entry(path: Path) -> FileMapping | None:
    """Return None unless path is intact. Mapped pages add nothing to the cost of a fork."""
    with suppress(FileNotFoundError, ValueError), path.open("rb") as file:  # absent or empty
        mapping = map_descriptor(file.fileno())
        if mapping.record_digests(str(path), _DIGEST_BYTES) == mapping[:_DIGEST_BYTES]:
            return mapping
    return None


def _hash_chunks(chunks: Iterable[bytes | memoryview]) -> xxh3_128:
    digest = xxh3_128()
    for chunk in chunks:
        digest.update(chunk)
    return digest


def _compute_fingerprint(spec: TileSpec, pixels: list[memoryview], labels: list[bytes]) -> str:
    """Hash the MessagePack map of the arguments, as older runs did, without building it."""
    encode = msgspec.msgpack.encode
    chunks: list[bytes | memoryview] = [b"\x83", *map(encode, ("spec", spec, "pixels")), b"\x93"]
    for data in pixels:
        header = b"\xc6" + (len(data) % 2**32).to_bytes(4)
        chunks += [encode(data)] if len(data) < 2**16 else [header, data]
    return _hash_chunks([*chunks, encode("labels"), encode(labels)]).hexdigest()


def _open_manifest(data: DataSettings) -> AbstractContextManager[ImageManifest | None]:
    if is_source_function(data.source):
        return open_source_function(data.source)
    source = Path(data.source)
    return nullcontext(read_source_manifest(source, data.manifest) if data.manifest else None)


def _compute_cache_key(data: DataSettings, initial_ranges: tuple[bytes, ...]) -> str:
    """Hash the settings and the name, size and change times of every source file."""
    versions = []
    if data.source != "synthetic" and not is_source_function(data.source):
        source = Path(data.source)
        for name in ["/" + name for name in list_source(source)] if source.is_dir() else [""]:
            try:
                stat = os.stat(data.source + name)
            except OSError as error:
                if name and os.path.islink(data.source + name):  # Only its reader refuses it.
                    versions.append((name, 0, 0, 0))
                    continue
                raise InputError(f"data.source: {error.filename}: {error.strerror}") from error
            versions.append((name, stat.st_size, stat.st_mtime_ns, stat.st_ctime_ns))
    settings = (FORMAT_VERSION, data.source, data.tile_size, data.bands, data.split_seed)
    readers = is_legacy_reading(), is_orientation_ignored(), is_format_8_reading()
    options = (data.class_depth, data.split_by_tile, readers, initial_ranges)
    return xxh3_128_hexdigest(ascii((settings, options, versions)).encode())


def _decode_dataset(mapping: FileMapping, manifest: ImageManifest | None) -> Dataset:
    payload = memoryview(mapping)[_DIGEST_BYTES:]
    offset = _SIZE_BYTES + int.from_bytes(payload[:_SIZE_BYTES])
    encoded = bytes(payload[_SIZE_BYTES:offset])
    mapping.verify_bytes(0, min(_DIGEST_BYTES + offset, len(mapping)))
    record = msgspec.msgpack.decode(encoded, type=_CacheRecord)
    if record.unit_error and not is_resuming():
        raise InputError(record.unit_error)
    spec, splits = record.spec, []
    size = get_image_size(spec.tile_size)
    widths = size * size * spec.band_count, spec.pixel_byte_count, spec.pixel_byte_count
    for width, content in zip(widths, record.labels, strict=True):
        labels = np.frombuffer(content, "<i8")
        pixels = np.frombuffer(payload, np.uint8, len(labels) * width, offset)
        splits.append(LabelledTiles(pixels.reshape(-1, width), labels))
        offset += len(pixels)
    training, validation, test = splits
    images = training.tiles.reshape(-1, size, size, spec.band_count)
    dataset = Dataset(
        spec,
        images,
        training.labels,
        validation,
        test,
        record.fingerprint,
        record.notices,
        (record.ids.record,),
        record.ids.held_out_ids,
        record.ids.image_ids,
        alternative_ids=record.alternative_ids,
    )
    if manifest is None:
        return dataset

    def decode_rows(content: bytes, labels: IntArray) -> IntArray:
        """Equal images are ordered by their rows' other values, which the cache key omits."""
        rows, hashes = np.frombuffer(content, "<i8"), np.frombuffer(record.pixel_hashes, "<u8")
        return manifest.sort_rows(rows, number_runs(labels, hashes[rows])) if len(hashes) else rows

    test_regions = None
    if manifest.regions is not None:
        test_rows = decode_rows(record.test_rows, test.labels).tolist()
        test_regions = np.array([manifest.regions[row] for row in test_rows], np.str_)
    return replace(
        dataset,
        notices=manifest.notices + dataset.notices + _describe_repeats(manifest, record),
        manifest_rows=(manifest, decode_rows(record.training_rows, training.labels)),
        test_regions=test_regions,
        manifest_columns=manifest.columns,
    )


def _describe_repeats(manifest: ImageManifest, record: _CacheRecord) -> tuple[str, ...]:
    """Real archives repeat images, such as those of open water, so each row still counts."""
    ids = np.frombuffer(record.ids.image_ids, "<u8")
    _, first_rows, groups = np.unique(ids, return_index=True, return_inverse=True)
    rows = np.flatnonzero(first_rows[groups] != np.arange(len(ids)))
    return tuple(
        f"{manifest.describe_row(row)} has the same pixels as "
        f"{manifest.describe_row(first_rows[groups[row]])}. Rows that repeat an earlier image: "
        f"{len(rows):,}. Each counts as a further tile or held-out image."
        for row in rows[:1]
    )


def _split_source(
    data: DataSettings,
    manifest: ImageManifest | None,
    initial_ranges: tuple[bytes, ...],
    source: "_Source",
) -> tuple[Split, bytes]:
    """Also return _CacheRecord.pixel_hashes."""
    ids, labels, class_names = np.array(source.image_ids, "<u8"), source.labels, source.class_names
    if manifest is not None and manifest.splits is not None:
        split = keep_manifest_split(manifest, manifest.splits, ids, labels, class_names)
    else:
        split = split_images(source.hashes, labels, class_names, initial_ranges)
    if is_format_8_reading():
        return split, b""
    hashes = ids
    if data.has_custom_tiles:
        hashes = np.array(hash_images(source.images, IMAGE_ID_SEED), "<u8")
    band_hashes = np.array(source.band_hashes, "<u8") if source.band_hashes else hashes
    if data.bands and manifest is not None and manifest.splits is not None:
        require_one_split(manifest, manifest.splits, band_hashes)
    elif data.bands:
        split = remove_trained_images(split, band_hashes, labels, class_names)
    return sort_equal_ids(split, labels, ids, hashes), hashes.tobytes()


def _build_cache_entry(
    data: DataSettings, manifest: ImageManifest | None, initial_ranges: tuple[bytes, ...]
) -> list[bytes | memoryview]:
    source = _generate_source(data) if data.source == "synthetic" else _read_source(data, manifest)
    images, labels, class_names, bands, notices, _, _, scaling, band_count, error, *_ = source
    split, pixel_hashes = _split_source(data, manifest, initial_ranges, source)
    source_ranges, unit = None, {}
    if images.dtype != np.uint8:
        source_ranges = measure_ranges(images, split.training)
        unit = {"source_scaling": scaling, "source_levels": measure_levels(images, split.training)}
    scale_chunk = partial(scale_images, source_ranges=source_ranges)
    training_images = map_images(scale_chunk, images, split.training)
    means, scales = _fit_normalization(training_images)
    spec = TileSpec(
        class_names, data.tile_size, images.shape[3], means, scales, bands, source_ranges
    )
    spec = msgspec.structs.replace(spec, source_band_count=band_count, **unit)
    held_out = [
        map_images(lambda chunk: crop_center_tiles(scale_chunk(chunk), spec), images, indices)
        for indices in split[1:3]
    ]
    pixels = [array.ravel().data for array in (training_images, *held_out)]
    split_labels = [labels[indices].astype("<i8").tobytes() for indices in split[:3]]
    # File names may hold surrogates, which UTF-8 cannot encode.
    notices = tuple(text.encode(errors="replace").decode() for text in notices + split.notices)
    unit_error = error.encode(errors="replace").decode()
    id_lists = dict.fromkeys(map(tuple, source.recorded_ids or [source.image_ids]))
    ids, *alternatives = (build_split_ids(data, split, np.array(row, "<u8")) for row in id_lists)
    content = spec, split_labels, _compute_fingerprint(spec, pixels, split_labels)
    record = _CacheRecord(*content, notices, ids, tuple(alternatives), unit_error)
    if manifest is not None:
        record.pixel_hashes = pixel_hashes
        record.training_rows = split.training.astype("<i8").tobytes()
        record.test_rows = split.test.astype("<i8").tobytes()
    encoded = msgspec.msgpack.encode(record)
    return [len(encoded).to_bytes(_SIZE_BYTES), encoded, *pixels]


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
    step = min(_EXACT_SUM_LENGTH, count_chunk_images(images))
    for first in range(0, len(rows), step):
        block = rows[first : first + step].astype(np.float32)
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
    recorded_ids: Sequence[list[int]] = ()
    """The ids that a model file records in place of image_ids, and then those of other files.

    A grayscale image has another id beside RGB images, and one with alpha beside one without. In
    format 8, so had an 8-bit image that has another sample type here.
    """
    band_hashes: list[int] | None = None
    """The result of hash_selected_bands, if data.bands is set and images have another size."""


def _generate_source(data: DataSettings) -> _Source:
    size = get_image_size(data.tile_size)
    image_bytes = synthetic.IMAGES_PER_CLASS * len(synthetic.CLASS_NAMES) * size * size * 3
    _check_memory(PEAK_COPY_COUNT * image_bytes, list_memory_limits() + list_address_space_limits())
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
        image_count = len(listing.readers)
        _check_memory(_BYTES_PER_IMAGE * image_count, list_memory_limits(), "Use fewer images")
        peak_bytes = PEAK_COPY_COUNT * first_image_bytes * image_count
        _check_memory(peak_bytes, list_address_space_limits())
        if not fits_in_memory(first_image_bytes * image_count):
            check_free_space(get_cache_directory(), peak_bytes)
        images = load_images(listing.readers, size, bands)
        for row, image in enumerate(images):
            if manifest and image.missing_share == 1:
                manifest.reject_row(row, "every pixel of the image is no-data. Remove the row.")
        hashes = band_hashes = None
        id_lists: list[list[int]] = []
        pairs = zip(listing.readers, images, strict=True)
        readers = [reader for reader, image in pairs if image.missing_share < 1]
        default_bands = choose_bands(listing.readers, []) if data.bands else bands
        if (data.tile_size, data.bands) != (SPLIT_TILE_SIZE, None):
            seeds = data.split_seed, IMAGE_ID_SEED
            (hashes, image_ids), (_, other_ids) = hash_sources(readers, default_bands, seeds)
            id_lists = [image_ids, other_ids]
        ids_as_8_bit: list[list[int]] = []
        alpha_ids: list[list[int]] = []
        if not is_format_8_reading():
            if any(may_have_8_bit_levels(image.pixels) for image in images):
                ids_as_8_bit = [ids for (ids,) in hash_as_8_bit(readers, default_bands)]
            if any(image.has_alpha for image in images):
                alpha_ids = [hash_other_alpha_form(readers, default_bands)]
            if data.bands and data.tile_size != SPLIT_TILE_SIZE:
                band_hashes = hash_selected_bands(readers, data.bands)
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
    if not id_lists:
        id_lists = [hash_images(stacked, IMAGE_ID_SEED)]
        if any(is_grayscale(image.pixels) for image in images):
            id_lists += hash_both_forms((image.pixels for image in images), [IMAGE_ID_SEED])[1]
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
        id_lists[0],
        images[0].scaling,
        band_count,
        describe_mixed_units(values) or describe_class_units(values),
        [*ids_as_8_bit, *id_lists, *alpha_ids],
        band_hashes,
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


def _check_memory(
    required_bytes: int,
    limits: Sequence[Limit],
    advice: str = "Lower data.tile_size or set data.bands",
) -> None:
    for available_bytes, _, source in sorted(limits):
        if required_bytes <= available_bytes:
            return
        raise InputError(
            f"too little memory: decoding data.source needs {required_bytes / 1e9:.1f} GB and "
            f"{available_bytes / 1e9:.1f} GB is available, as limited by {source}. {advice}"
        )
