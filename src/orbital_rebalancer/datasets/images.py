"""Decoding, resizing and scaling of single images, for both training and prediction."""

import io
import math
import warnings
from collections.abc import Callable, Sequence
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple, TypeAlias

import numpy as np
from numpy.typing import NDArray
from PIL import Image, UnidentifiedImageError

from orbital_rebalancer.base.arrays import ByteArray
from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.parallel import map_in_workers
from orbital_rebalancer.datasets.spec import TileSpec

MAX_IMAGE_PIXEL_COUNT = 8192 * 8192
MAX_IMAGE_BYTES = 2**30
MAX_BAND_COUNT = 256
_IMAGES_PER_WORKER = 500
_LISTED_ERROR_COUNT = 10
_TIFF_SIGNATURES = (b"II*\0", b"MM\0*", b"II+\0", b"MM\0+")
_PILLOW_FORMATS = ("JPEG", "PNG", "BMP", "GIF", "WEBP", "PPM", "JPEG2000", "TIFF")

Pixels: TypeAlias = NDArray[Any]
"""An array whose last axes are (row, column, band)."""


class ImageReader(NamedTuple):
    """The name of an image, for messages, and the function that returns its pixels."""

    name: str
    read_pixels: Callable[[], Pixels]


def get_image_size(tile_size: int) -> int:
    """Return the side of the resized images that tiles are cropped from."""
    return tile_size + tile_size // 4


def check_image_shape(shape: Sequence[int], item_bytes: int) -> None:
    """Raise ValueError if an image of shape (rows, columns, bands) exceeds a limit."""
    if not 0 < shape[0] * shape[1] <= MAX_IMAGE_PIXEL_COUNT:
        raise ValueError(
            f"{shape[1]} x {shape[0]} pixels is outside the limit of 1 to {MAX_IMAGE_PIXEL_COUNT:,}"
        )
    if not 0 < shape[2] <= MAX_BAND_COUNT:
        raise ValueError(f"{shape[2]} bands is outside the limit of 1 to {MAX_BAND_COUNT}")
    check_byte_count(math.prod(shape) * item_bytes)


def check_byte_count(byte_count: int) -> None:
    if byte_count > MAX_IMAGE_BYTES:
        raise ValueError(f"{byte_count:,} bytes exceeds the limit of {MAX_IMAGE_BYTES:,} an image")


def read_image(path: Path) -> Pixels:
    if not path.is_file():
        raise ValueError("not a regular file")
    check_byte_count(path.stat().st_size)
    return decode_image(path.read_bytes())


def decode_image(content: bytes) -> Pixels:
    """Decode an image file. Palettes are expanded and alpha channels are dropped."""
    if content.startswith(_TIFF_SIGNATURES):
        return _decode_tiff(content)
    return _decode_with_pillow(content)


def _decode_with_pillow(content: bytes) -> Pixels:
    with warnings.catch_warnings():
        warnings.simplefilter("ignore")  # about the size, checked below, and dropped transparency
        try:
            image = Image.open(io.BytesIO(content), formats=_PILLOW_FORMATS)
        except UnidentifiedImageError as error:
            raise ValueError("not a recognized image format") from error
        check_image_shape((image.height, image.width, 1), 1)
        if image.mode.startswith(("I", "F")):
            return np.atleast_3d(np.asarray(image))
        mode = "L" if image.mode in ("1", "L", "LA") else "RGB"
        return np.atleast_3d(np.asarray(image.convert(mode)))


def _decode_tiff(content: bytes) -> Pixels:
    import tifffile

    with tifffile.TiffFile(io.BytesIO(content)) as tiff:
        if not tiff.series:
            raise ValueError("the TIFF file has no image")
        series = tiff.series[0]
        page = series.keyframe
        is_color = page.photometric == tifffile.PHOTOMETRIC.RGB
        is_plain = is_color or page.photometric == tifffile.PHOTOMETRIC.MINISBLACK
        if not is_plain or page.bitspersample < 8:
            return _decode_with_pillow(content)
        spatial_axes = [series.axes.index("Y"), series.axes.index("X")]
        if series.axes == "QYX" and series.shape[2] < series.shape[0]:
            spatial_axes = [0, 1]  # tifffile.imwrite stores (row, column, band) as a page per row
        height, width = (series.shape[axis] for axis in spatial_axes)
        shape = (height, width, series.size // (height * width))
        check_image_shape(shape, series.dtype.itemsize)
        pixels = np.moveaxis(series.asarray(maxworkers=1), spatial_axes, [0, 1]).reshape(shape)
        alpha_kinds = (tifffile.EXTRASAMPLE.ASSOCALPHA, tifffile.EXTRASAMPLE.UNASSALPHA)
        has_alpha = len(page.extrasamples) == 1 and page.extrasamples[0] in alpha_kinds
        return pixels[..., :-1] if has_alpha else pixels


def resize_image(pixels: Pixels, size: int, bands: Sequence[int] | None) -> Pixels:
    """Select bands and average by area to size x size. The result is uint8 or float32."""
    if bands is not None:
        if pixels.shape[2] == 1 and max(bands) < 3:
            pixels = pixels.repeat(3, axis=2)
        if max(bands) >= pixels.shape[2]:
            raise ValueError(
                f"has {pixels.shape[2]} bands, but data.bands selects index {max(bands)}"
            )
        pixels = pixels[..., list(bands)]
    if pixels.dtype != np.uint8:
        pixels = pixels.astype(np.float32, casting="same_kind")
        if not np.isfinite(pixels).all():
            raise ValueError("has NaN or infinite pixels")
    is_rgb = pixels.dtype == np.uint8 and pixels.shape[2] == 3
    planes = [pixels] if is_rgb else np.unstack(pixels, axis=2)
    return np.dstack(
        [
            np.asarray(Image.fromarray(plane).resize((size, size), Image.Resampling.BOX))
            for plane in planes
        ]
    )


def load_images(
    readers: Sequence[ImageReader], size: int, bands: Sequence[int] | None
) -> list[Pixels]:
    """Decode and resize in parallel. Raise one InputError that names the unreadable images."""

    def load_image(reader: ImageReader) -> Pixels | str:
        try:
            return resize_image(reader.read_pixels(), size, bands)
        except Exception as error:  # codecs raise many unrelated types on corrupt input
            return f"{reader.name}: {error}"

    results = map_in_workers(load_image, readers, len(readers) // _IMAGES_PER_WORKER)
    if errors := [result for result in results if isinstance(result, str)]:
        raise InputError(
            f"cannot read {len(errors)} of {len(readers)} images:\n  "
            + "\n  ".join(errors[:_LISTED_ERROR_COUNT])
            + ("\n  ..." if len(errors) > _LISTED_ERROR_COUNT else "")
        )
    return [result for result in results if not isinstance(result, str)]


def stack_images(
    images: Sequence[Pixels], names: Sequence[str], band_count: int, is_8_bit: bool, reference: str
) -> Pixels:
    """Stack images, expanding grayscale to RGB. reference names the origin of the format."""
    stacked = np.empty(
        (len(images), *images[0].shape[:2], band_count), np.uint8 if is_8_bit else np.float32
    )
    for index, image in enumerate(images):
        if image.shape[2] != band_count and (image.shape[2], band_count) != (1, 3):
            raise InputError(
                f"{names[index]} has {image.shape[2]} bands, but {reference} has {band_count}"
            )
        if image.dtype != stacked.dtype:
            raise InputError(
                f"{names[index]} and {reference} differ in bit depth: only one has 8-bit pixels"
            )
        stacked[index] = image
    return stacked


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
    images = stack_images(
        load_images(readers, get_image_size(spec.tile_size), spec.bands),
        [reader.name for reader in readers],
        spec.band_count,
        spec.source_ranges is None,
        "the model's training data",
    )
    return crop_center_tiles(scale_images(images, spec.source_ranges), spec)
