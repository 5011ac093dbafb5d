"""A decoded image before resizing: its samples, its limits, and which samples hold no data."""

import math
from collections.abc import Sequence
from typing import Any, NamedTuple, TypeAlias

import numpy as np
from numpy.typing import NDArray

from orbital_rebalancer.base.arrays import BoolArray
from orbital_rebalancer.base.legacy_readers import is_legacy_reading

MAX_IMAGE_PIXEL_COUNT = 8192 * 8192
MAX_IMAGE_BYTES = 2**30
MAX_BAND_COUNT = 256
FILL_VALUES = (-9999, -32767, -32768, -99999)
"""Conventional no-data values, which arrays and many TIFF writers cannot declare."""
MAX_MAGNITUDE = 1e30
"""Larger samples are fill values, such as the lowest float32 or netCDF's 9.97e36."""
_MAX_COLOR_BAND_COUNT = 4

Pixels: TypeAlias = NDArray[Any]
"""An array whose last axes are (row, column, band)."""
ScalingItem: TypeAlias = tuple[int, str, str]
"""A band index, the role (scale or offset), and the value."""


class SourceImage(NamedTuple):
    """Every stored band of an image, with the stored values."""

    pixels: Pixels
    has_alpha: bool = False
    """Whether the file calls its last band opacity, as GDAL does with any fourth 8-bit band."""
    is_missing: BoolArray | None = None
    """The samples that the file declares as no-data. It broadcasts to pixels."""
    scaling: Sequence[ScalingItem] = ()
    """The scales and offsets that GDAL declares, which are not applied."""
    orientation: int = 1
    """The value of the EXIF or TIFF tag Orientation. With 1, pixels is upright."""
    bit_depth: int | None = None
    """The bits of an integer sample, if the file states them."""
    palette_indices: Pixels | None = None
    """The stored samples, if pixels holds converted values. A no-data value refers to these."""


def apply_orientation(image: SourceImage) -> SourceImage:
    """Return the image as a viewer displays it."""
    orientation = image.orientation

    def transform_array(array: Pixels) -> Pixels:
        array = np.broadcast_to(array, image.pixels.shape)
        array = array[::-1] if orientation in (3, 4, 6, 7) else array
        array = array[:, ::-1] if orientation in (2, 3, 7, 8) else array
        return (array.swapaxes(0, 1) if orientation >= 5 else array).copy()

    if orientation not in range(2, 9):
        return image
    is_missing = None if image.is_missing is None else transform_array(image.is_missing)
    return image._replace(
        pixels=transform_array(image.pixels), is_missing=is_missing, orientation=1
    )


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


def find_band_axis(shape: Sequence[int], default: int | None = None) -> int:
    """Return the band axis, 0 or 2, of three unnamed axes. If both are plausible, use default."""
    first, middle, last = shape
    if (first == middle) != (middle == last):
        return 2 if first == middle else 0
    has_color_axis = min(first, last) <= _MAX_COLOR_BAND_COUNT < max(first, last)
    # True if removing the shorter of the two axes leaves the aspect ratio nearer to 1.
    is_shorter_axis_outlier = middle**2 > first * last and first != last
    if has_color_axis or is_shorter_axis_outlier:
        return 0 if first < last else 2
    if default is None:
        raise ValueError(
            f"ambiguous shape {tuple(shape)}: the bands may be the first or the last axis. "
            "Save it as a TIFF with planarconfig set"
        )
    return default


def select_bands(
    image: SourceImage, bands: Sequence[int] | None
) -> tuple[Pixels, BoolArray | None]:
    """Return the selected bands, and which of their samples hold no data, or None if all do.

    An alpha band is data if it is the highest of bands. Otherwise it is dropped, and if it is a
    binary mask, its transparent pixels hold no data.
    """
    pixels, masks = image.pixels, [image.is_missing]
    if _is_alpha_dropped(image, bands):
        pixels, opacity = pixels[..., :-1], pixels[..., -1:]
        is_transparent = opacity != opacity.max()
        # With explicit bands, the last one may be near-infrared, which is 0 over water.
        is_empty = not opacity.any() and (bands is None or (pixels == pixels[0, 0]).all())
        if is_empty and not is_legacy_reading():
            is_transparent = opacity == 0
        masks.append(None if opacity[is_transparent].any() else is_transparent)
    selection = _get_band_selection(image, bands)
    pixels = pixels[..., selection]
    present_masks = [mask for mask in masks if mask is not None]
    if pixels.dtype.kind == "u" and not present_masks:  # Every fill value is negative or a float.
        return pixels, None
    is_missing = _find_fill_values(pixels)
    for mask in present_masks:
        is_missing |= np.broadcast_to(mask, image.pixels.shape)[..., selection]
    return pixels, is_missing if is_missing.any() else None


def describe_scaling(image: SourceImage, bands: Sequence[int] | None) -> str:
    """Describe the selected bands' scaling. A value that not all of them have names its bands."""
    if not image.scaling:
        return ""
    selected = set(np.arange(image.pixels.shape[2])[_get_band_selection(image, bands)].tolist())
    bands_by_text: dict[str, set[int]] = {}
    for band, role, value in image.scaling:
        if band in selected or is_legacy_reading():
            bands_by_text.setdefault(f"{role.lower()} {float(value):g}", set()).add(band)
    return ", ".join(
        text if indices == selected or is_legacy_reading() else f"{text} in bands {sorted(indices)}"
        for text, indices in sorted(bands_by_text.items())
        if text not in ("scale 1", "offset 0")
    )


def _is_alpha_dropped(image: SourceImage, bands: Sequence[int] | None) -> bool:
    return image.has_alpha and (bands is None or max(bands) != image.pixels.shape[2] - 1)


def count_source_bands(image: SourceImage, bands: Sequence[int] | None) -> int:
    """Return the number of bands that bands selects from, without a dropped alpha band."""
    return int(image.pixels.shape[2] - _is_alpha_dropped(image, bands))


def _get_band_selection(image: SourceImage, bands: Sequence[int] | None) -> slice | list[int]:
    band_count = count_source_bands(image, bands)
    if bands is None:
        return slice(band_count)
    selection = [0] * len(bands) if band_count == 1 and max(bands) < 3 else list(bands)
    if max(selection) >= band_count:
        raise ValueError(
            f"has {image.pixels.shape[2]} bands, but data.bands selects index {max(bands)}"
        )
    return selection


def _find_fill_values(pixels: Pixels) -> BoolArray:
    """Find NaN, huge values, and FILL_VALUES members far below the other samples of their band."""
    is_missing = np.zeros(pixels.shape, bool)
    if pixels.dtype.kind == "f":
        is_missing = ~(np.abs(pixels) < np.float32(MAX_MAGNITUDE))
    if pixels.dtype.kind in "if" and pixels.min(where=~is_missing, initial=0) <= max(FILL_VALUES):
        is_fill = np.isin(pixels, FILL_VALUES)
        axes: tuple[int, int] | None = (0, 1)
        if is_legacy_reading():  # only the lowest sample, compared with those of all bands
            is_fill, axes = is_fill & (pixels == pixels.min(where=~is_missing, initial=0)), None
        minima = pixels.min(axis=axes, where=~(is_missing | is_fill), initial=0)
        is_missing |= is_fill & (pixels / 2 <= minima)
    return is_missing
