"""Resizing and scaling of images, for both training and prediction."""

from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial
from itertools import chain
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
from PIL import Image

from orbital_rebalancer.base.arrays import BoolArray, ByteArray, IntArray
from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.legacy_readers import is_format_8_reading, is_legacy_reading
from orbital_rebalancer.base.processes.parallel import map_in_workers, start_map
from orbital_rebalancer.datasets.decoding import read_image
from orbital_rebalancer.datasets.large_arrays import ArrayPool, allocate_array, map_images
from orbital_rebalancer.datasets.layout import summarize_names
from orbital_rebalancer.datasets.source_image import (
    Pixels,
    SourceImage,
    count_source_bands,
    describe_scaling,
    select_bands,
)
from orbital_rebalancer.datasets.spec import TileSpec
from orbital_rebalancer.datasets.units import (
    ImageValues,
    describe_mixed_units,
    measure_quantization_steps,
)

_IMAGES_PER_WORKER = 500
_BATCH_LENGTH, _MIN_BATCH_COUNT = 50, 64
_GROUP_PIXEL_COUNT = 2**24
_LISTED_ERROR_COUNT = 10
_CLIPPED_PERCENT = 0.5  # of the training pixels, at each end of a band that is not 8-bit
_MAX_SCALE_RATIO = 100  # between images in the same unit
_MIN_DIGITAL_NUMBER_RANGE = 255.0
_MAX_BRIGHTNESS_RATIO = 20  # of an image's median to the top of the training range
_DARKEST_PERCENT = 0.5  # of the training images
_VISIBLE_BAND_COUNTS = {1, 3, 4}  # grayscale, RGB and RGB+NIR, whose bands 0 to 2 correspond
_ALPHA_SAMPLE_COUNT = 32  # in format 8, whose result depended on the order of the images
_NO_ALPHA = (0, 0.0)
_MIN_GRADED_SHARE = 0.25
"""An opacity band has its lowest or highest value everywhere except along edges."""


class ImageReader(NamedTuple):
    """The name of an image, for messages, and the function that decodes it."""

    name: str
    read_image: Callable[[], SourceImage]


class LoadedImage(NamedTuple):
    """A resized image, and what its source held."""

    name: str
    pixels: Pixels
    missing_share: float
    """The share of the source's samples that held no data."""
    is_float: bool
    scaling: str
    bit_depth: int | None
    source_band_count: int
    is_integral: bool
    """Whether every sample that held data was a whole number."""
    quantization_steps: tuple[float, ...] = ()
    has_alpha: bool = False


def get_image_size(tile_size: int) -> int:
    """Return the side of the resized images that tiles are cropped from."""
    return tile_size + tile_size // 4


def _measure_alpha(reader: ImageReader) -> tuple[int, float] | None:
    """Return the band count, and the share of the alpha band that lies between its extremes."""
    with suppress(Exception):  # load_images reports unreadable images
        if not (image := reader.read_image()).has_alpha:
            return _NO_ALPHA
        band = image.pixels[..., -1]
        return image.pixels.shape[2], float(np.mean((band > band.min()) & (band < band.max())))
    return None


def choose_bands(readers: Sequence[ImageReader], notices: list[str]) -> tuple[int, ...] | None:
    """Return all band indices if every image has a band tagged as alpha, and it holds data."""
    if is_format_8_reading():
        readers = readers[:: max(1, len(readers) // _ALPHA_SAMPLE_COUNT)]
    if not readers or _measure_alpha(readers[0]) == _NO_ALPHA:
        return None
    measured = map_in_workers(_measure_alpha, readers, len(readers) // _IMAGES_PER_WORKER)
    if _NO_ALPHA in measured:
        return None
    band_counts = {band_count for band_count, _ in filter(None, measured)}
    graded_shares = sorted(share for _, share in filter(None, measured))
    if len(band_counts) != 1 or np.mean(graded_shares) < _MIN_GRADED_SHARE:
        if band_counts:
            notices.append("data.source: dropped the alpha band. data.bands can select it")
        return None
    band_count = band_counts.pop()
    subject = f"data.source: band {band_count - 1} is marked as alpha, but varies like image data"
    notices.append(f"{subject}. To drop it, set data.bands = {list(range(band_count - 1))}")
    return tuple(range(band_count))


def resize_image(pixels: Pixels, is_missing: BoolArray | None, size: int) -> Pixels:
    """Average the samples that hold data by area, to size x size. Return uint8 or float32."""
    if pixels.dtype.kind not in "biuf":
        raise ValueError(f"has {pixels.dtype} samples; expected integers or real numbers")
    dtype = np.uint8 if pixels.dtype == np.uint8 else np.float32
    if is_missing is None:
        if dtype == np.uint8 and pixels.shape[2] == 3:
            return _average_areas(pixels, size)
        planes = np.unstack(pixels.astype(dtype, copy=False), axis=2)
        return np.dstack([_average_areas(plane, size) for plane in planes])
    pairs = zip(np.unstack(pixels, axis=2), np.unstack(~is_missing, axis=2), strict=True)
    resized = np.dstack([_average_valid_areas(plane, is_valid, size) for plane, is_valid in pairs])
    return np.asarray(np.rint(resized) if dtype == np.uint8 else resized, dtype)


def _average_areas(plane: Pixels, size: int) -> Pixels:
    return np.asarray(Image.fromarray(plane).resize((size, size), Image.Resampling.BOX))


def _average_valid_areas(plane: Pixels, is_valid: BoolArray, size: int) -> Pixels:
    """An area without a valid sample gets the mean of the plane's valid samples, or 0."""
    values = np.where(is_valid, plane, 0).astype(np.float32)
    weights = _average_areas(is_valid.astype(np.float32), size)
    means = np.full_like(weights, values.sum(dtype=np.float64) / max(1, is_valid.sum()))
    return np.divide(_average_areas(values, size), weights, out=means, where=weights > 0)


def _is_integral(pixels: Pixels, is_missing: BoolArray | None) -> bool:
    if pixels.dtype.kind != "f":
        return True
    is_whole = pixels == np.rint(pixels)
    return bool((is_whole if is_missing is None else is_whole | is_missing).all())


def load_images(
    readers: Sequence[ImageReader], size: int, bands: Sequence[int] | None
) -> list[LoadedImage]:
    """Decode and resize in parallel. Raise one InputError that names the unreadable images."""

    def load_image(reader: ImageReader) -> LoadedImage | str:
        try:
            image = reader.read_image()
            pixels, is_missing = select_bands(image, bands)
            scaling = describe_scaling(image, bands)
            resized = resize_image(pixels, is_missing, size)
        except Exception as error:  # codecs raise many unrelated types on corrupt input
            return f"{reader.name}: {error}"
        missing_share = 0.0 if is_missing is None else float(is_missing.mean())
        return LoadedImage(
            reader.name,
            resized,
            missing_share,
            pixels.dtype.kind == "f",
            scaling,
            image.bit_depth,
            count_source_bands(image, bands),
            _is_integral(pixels, is_missing),
            measure_quantization_steps(pixels, is_missing),
            image.has_alpha,
        )

    # The workers' results pass through memory, so each set of workers gets a bounded group.
    group_length = max(_GROUP_PIXEL_COUNT // size**2, 1)
    batch_length = min(_BATCH_LENGTH, -(-group_length // _MIN_BATCH_COUNT))
    pool, results = ArrayPool(len(readers)), list[LoadedImage | str]()
    for first in range(0, len(readers), group_length):
        group = readers[first : first + group_length]
        batches = [
            group[start : start + batch_length] for start in range(0, len(group), batch_length)
        ]
        worker_count = len(readers) // _IMAGES_PER_WORKER
        with start_map(lambda batch: list(map(load_image, batch)), batches, worker_count) as loaded:
            results += (
                item
                if isinstance(item, str)
                else item._replace(pixels=pool.copy_array(item.pixels))
                for item in chain.from_iterable(loaded)
            )
    if errors := [result for result in results if isinstance(result, str)]:
        raise InputError(
            f"cannot read {len(errors)} of {len(readers)} images:\n  "
            + "\n  ".join(errors[:_LISTED_ERROR_COUNT])
            + ("\n  ..." if len(errors) > _LISTED_ERROR_COUNT else "")
        )
    return [result for result in results if not isinstance(result, str)]


def stack_images(
    images: Sequence[LoadedImage], band_count: int, is_8_bit: bool, reference: str
) -> Pixels:
    """Stack images, expanding grayscale to RGB. reference names the origin of the format."""
    stacked = allocate_array(
        (len(images), *images[0].pixels.shape[:2], band_count), np.uint8 if is_8_bit else np.float32
    )
    for index, (name, image, *_) in enumerate(images):
        if image.shape[2] != band_count and (image.shape[2], band_count) != (1, 3):
            raise InputError(f"{name} has {image.shape[2]} bands, but {reference} has {band_count}")
        if image.dtype != stacked.dtype:
            raise InputError(
                f"{name} and {reference} differ in bit depth: only one has 8-bit pixels"
            )
        stacked[index] = image
    return stacked


def require_source_bands(images: Sequence[LoadedImage], band_count: int, reference: str) -> None:
    """Raise InputError unless a band index has one meaning in images and in reference."""
    for image in images:
        counts = {image.source_band_count, band_count}
        if len(counts) > 1 and not counts <= _VISIBLE_BAND_COUNTS:
            raise InputError(
                f"{image.name} has {image.source_band_count} bands, but {reference} has "
                f"{band_count}, so data.bands may select different bands in them. Convert the "
                "images to one band order with `gdal_translate -b`"
            )


def require_common_scale(images: Sequence[LoadedImage]) -> None:
    """Raise InputError for a mix such as digital numbers and reflectances from 0 to 1."""
    if other := next((image for image in images if image.scaling != images[0].scaling), None):
        raise InputError(
            f"{images[0].name} declares {images[0].scaling or 'no scale or offset'}, but "
            f"{other.name} {other.scaling or 'none'}. Apply them with "
            "`gdal_translate -unscale -ot Float32`"
        )
    depths = {i.bit_depth: i.name for i in reversed(images) if i.bit_depth and not i.is_float}
    if len(depths) > 1 and not is_legacy_reading():
        first, second = (f"{name} has {depth} bits" for depth, name in [*depths.items()][:2])
        raise InputError(f"{first}, but {second}: the images differ in bit depth")
    groups = [[image for image in images if image.is_float == flag] for flag in (False, True)]
    if not all(groups):
        return
    peaks = [np.median([float(abs(image.pixels).max()) for image in group]) for group in groups]
    if max(peaks) > _MAX_SCALE_RATIO * min(peaks):
        raise InputError(
            f"{groups[0][0].name} and {groups[1][0].name} differ in bit depth and scale: the "
            f"integer images reach about {peaks[0]:g}, and the floating-point images "
            f"{peaks[1]:g}. Convert them to one unit"
        )


def measure_ranges(images: Pixels, indices: IntArray) -> tuple[tuple[float, float], ...]:
    """Return the values of each band of images[indices] that are mapped to 0 and to 255."""
    percents = [_CLIPPED_PERCENT, 100 - _CLIPPED_PERCENT]
    bands = (
        map_images(partial(np.take, indices=band, axis=3), images, indices).ravel()
        for band in range(images.shape[3])
    )
    return tuple(
        tuple(np.percentile(band, percents, overwrite_input=True).tolist()) for band in bands
    )


def _measure_magnitudes(images: Pixels) -> Pixels:
    magnitudes = np.abs(images).reshape(len(images), -1)
    return np.column_stack((magnitudes.max(axis=1), np.median(magnitudes, axis=1)))


def measure_levels(images: Pixels, indices: IntArray) -> tuple[float, float]:
    """Return the peak magnitude of the darkest images that are not 0, and the largest median."""
    peaks, medians = map_images(_measure_magnitudes, images, indices).T
    darkest = np.percentile(peaks[peaks > 0], _DARKEST_PERCENT) if peaks.any() else 0
    return float(darkest), float(medians.max())


def _require_training_unit(images: Sequence[LoadedImage], spec: TileSpec) -> None:
    """Raise InputError if the typical image is far outside the values of the training images.

    Only floating-point images can be too small: small integers are those of a dark scene.
    """
    name, scaling = images[0].name, images[0].scaling
    if spec.source_scaling not in (msgspec.UNSET, scaling):
        raise InputError(
            f"{name} declares {scaling or 'no scale or offset'}, but the model's training data "
            f"{spec.source_scaling or 'none'}. Convert the images to the unit of the training "
            "data, and declare that with `gdal_translate -a_scale SCALE -a_offset OFFSET`"
        )
    lows, highs = np.array(spec.source_ranges).T
    darkest, brightest = spec.source_levels or (lows.max(), 0.0)
    expected = float(np.abs([*lows, *highs, brightest]).max())
    if not spec.source_levels and darkest == 0 and expected > _MIN_DIGITAL_NUMBER_RANGE:
        darkest = _MIN_DIGITAL_NUMBER_RANGE  # A range from 0 shows only that some pixels are black.
    peak = float(np.median([abs(image.pixels).max() for image in images]))
    median = float(np.median([np.median(abs(image.pixels)) for image in images]))
    is_small = 0 < _MAX_SCALE_RATIO * peak < darkest and any(image.is_float for image in images)
    if is_small or median > _MAX_BRIGHTNESS_RATIO * expected > 0:
        raise InputError(
            f"the pixels of {summarize_names([image.name for image in images])} reach about "
            f"{peak:g}, but those of the model's training data {expected:g}. Convert the images "
            "to the unit of the training data"
        )


def scale_images(images: Pixels, source_ranges: Sequence[tuple[float, float]] | None) -> ByteArray:
    """Map each band's source range to 0..255, clipping values outside it."""
    if source_ranges is None:
        return images
    low, high = np.array(source_ranges, np.float32).T
    scaled = np.clip(images, low, high)
    scaled -= low
    scaled *= 255 / np.where(high > low, high - low, 1)
    return np.asarray(np.rint(scaled, out=scaled), np.uint8)


def crop_center_tiles(images: ByteArray, spec: TileSpec) -> ByteArray:
    """Return the central tile of each resized image."""
    start = (images.shape[1] - spec.tile_size) // 2
    window = slice(start, start + spec.tile_size)
    return spec.from_images(images[:, window, window])


def load_tiles(paths: Sequence[Path], spec: TileSpec) -> ByteArray:
    """Prepare image files exactly as validation tiles are: uint8[len(paths), pixel_byte_count]."""
    if not paths:
        return np.empty((0, spec.pixel_byte_count), np.uint8)
    readers = [ImageReader(str(path), partial(read_image, path)) for path in paths]
    loaded = load_images(readers, get_image_size(spec.tile_size), spec.bands)
    if empty_names := [image.name for image in loaded if image.missing_share == 1]:
        raise InputError(f"every pixel is no-data in {summarize_names(empty_names)}")
    if spec.source_band_count is not msgspec.UNSET:
        require_source_bands(loaded, spec.source_band_count, "the model's training data")
    images = stack_images(
        loaded,
        spec.band_count,
        spec.source_ranges is None,
        "the model's training data",
    )
    if spec.source_ranges is not None:
        require_common_scale(loaded)
        values = [ImageValues(i.name, i.pixels, i.is_integral, label="") for i in loaded]
        if message := describe_mixed_units(values):
            raise InputError(message)
        _require_training_unit(loaded, spec)
    return crop_center_tiles(scale_images(images, spec.source_ranges), spec)
