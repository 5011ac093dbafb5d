"""Decodes image files to their stored samples. The content selects the format, not the name."""

import io
import os
import re
import struct
import warnings
from collections.abc import Callable, Sequence
from contextlib import suppress
from pathlib import Path
from typing import TYPE_CHECKING

import numpy as np
from PIL import ExifTags, Image, UnidentifiedImageError

from orbital_rebalancer.base.arrays import BoolArray
from orbital_rebalancer.base.legacy_readers import is_legacy_reading, is_orientation_ignored
from orbital_rebalancer.datasets.jpeg import (
    JPEG_SIGNATURE,
    decode_deep_jpeg,
    decode_plain_jpeg,
    find_precision_offset,
    read_jpeg_mask,
)
from orbital_rebalancer.datasets.lerc import has_lerc_alpha, read_lerc_alpha_page, refuse_lerc_masks
from orbital_rebalancer.datasets.source_image import (
    Pixels,
    ScalingItem,
    SourceImage,
    apply_orientation,
    check_byte_count,
    check_image_shape,
    find_band_axis,
)

if TYPE_CHECKING:
    from tifffile import TiffPage, TiffPageSeries

_TIFF_SIGNATURES = (b"II*\0", b"MM\0*", b"II+\0", b"MM\0+")
_JPEG_2000_CODESTREAM = b"\xff\x4f\xff\x51"
_JPEG_2000_SIGNATURES = (b"\0\0\0\x0cjP  ", _JPEG_2000_CODESTREAM)
_PNG_DEPTH_OFFSET = 24
_NETPBM_HEADER = re.compile(rb"P([2356])(?:(?:\s|#[^\r\n]*+)++(\d+)){3}\s")
"""The groups are the variant and the last number, which is the maximum sample value."""
_PILLOW_FORMATS = ("JPEG", "PNG", "BMP", "GIF", "WEBP", "PPM", "TIFF")
_SIDECAR_NODATA = re.compile(rb"<NoDataValue[^>]*>([^<]+)<")
_SIDECAR_BAND = re.compile(
    r'<PAMRasterBand band="(\d+)"[^>]*>((?:(?!<PAMRasterBand).)*)', re.DOTALL
)
_NODATA_VALUES = re.compile(r'(?:name|key)="NODATA_VALUES">([^<]+)<')


def read_image(path: Path) -> SourceImage:
    def read_file(suffix: str) -> bytes | None:
        if not os.path.isfile(name := f"{path}{suffix}"):
            return None
        check_byte_count(os.path.getsize(name))
        return Path(name).read_bytes()

    return decode_with_sidecars(read_file)


def decode_with_sidecars(read_file: Callable[[str], bytes | None]) -> SourceImage:
    """Decode an image upright, with the no-data value and the mask that GDAL stores beside it.

    read_file returns the file whose name is the image's plus a suffix, or None if there is none.
    """
    if (content := read_file("")) is None:
        raise ValueError("not a regular file")
    sidecar = read_file(".aux.xml")
    image = _decode_with_metadata(content, sidecar) if sidecar else decode_image(content)
    is_missing = image.is_missing
    if mask_content := read_file(".msk"):
        is_masked = decode_image(mask_content).pixels == 0
        is_missing = is_masked if is_missing is None else is_missing | is_masked
    orientation = 1 if is_orientation_ignored() else image.orientation
    return apply_orientation(
        image._replace(is_missing=is_missing, orientation=orientation, palette_indices=None)
    )


def _decode_with_metadata(content: bytes, sidecar: bytes) -> SourceImage:
    """Decode content with the no-data values and the scaling in its .aux.xml file."""
    if len(nodata_texts := set(_SIDECAR_NODATA.findall(sidecar))) > 1:
        raise ValueError("its .aux.xml file has several no-data values; expected one")
    sidecar_nodata = nodata_texts.pop().decode() if nodata_texts else None
    metadata = "" if is_legacy_reading() else sidecar.decode(errors="replace")
    sidecar_bands = [
        int(number) - 1
        for number, body in _SIDECAR_BAND.findall(metadata)
        if "<NoDataValue" in body
    ]
    image = decode_image(content, sidecar_nodata, sidecar_bands)
    is_missing = np.zeros(1, bool) if image.is_missing is None else image.is_missing
    if items := _list_sidecar_scaling(metadata):
        image = image._replace(scaling=items)
    indices = image.palette_indices
    samples = image.pixels if indices is None or is_legacy_reading() else indices
    is_missing = is_missing | _match_nodata_values(samples, metadata)
    if sidecar_nodata:
        is_nodata = _match_nodata(samples, sidecar_nodata)
        if sidecar_bands:
            is_nodata &= np.isin(np.arange(samples.shape[2]), sidecar_bands)
        is_missing = is_missing | is_nodata
    return image._replace(is_missing=is_missing)


def decode_image(
    content: bytes, sidecar_nodata: str | None = None, sidecar_bands: Sequence[int] = ()
) -> SourceImage:
    """Decode an image file. Palettes and other color spaces become RGB.

    In sidecar_bands, sidecar_nodata replaces a TIFF file's own no-data value.
    """
    if content.startswith(_TIFF_SIGNATURES):
        return _decode_tiff(content, sidecar_nodata, sidecar_bands)
    if content.startswith(_JPEG_2000_SIGNATURES):
        return _decode_jpeg_2000(content)
    if content.startswith(np.lib.format.MAGIC_PREFIX):
        return _decode_npy(content)
    if content.startswith(JPEG_SIGNATURE):
        return _decode_jpeg(content)
    return _decode_with_pillow(content, _read_samples)


def _decode_jpeg(content: bytes) -> SourceImage:
    if (pixels := decode_plain_jpeg(content)) is not None:
        image = SourceImage(pixels, bit_depth=8)
    elif content[offset := find_precision_offset(content)] == 8:
        image = _decode_with_pillow(content, _read_samples)
    else:  # Pillow reads the size and the orientation only from a header that states 8 bits.
        image = _decode_with_pillow(
            content[:offset] + b"\x08" + content[offset + 1 :],
            lambda header, _: decode_deep_jpeg(
                content, (header.height, header.width, len(header.getbands()))
            ),
        )
    if is_legacy_reading():
        return image
    return image._replace(is_missing=read_jpeg_mask(content, *image.pixels.shape[:2]))


def _decode_with_pillow(
    content: bytes, read_samples: Callable[[Image.Image, bytes], SourceImage]
) -> SourceImage:
    with warnings.catch_warnings():
        warnings.simplefilter("ignore")  # about the size, which is checked below
        try:
            image = Image.open(io.BytesIO(content), formats=_PILLOW_FORMATS)
        except UnidentifiedImageError as error:
            raise ValueError("not a recognized image format") from error
        check_image_shape((image.height, image.width, 1), 1)
        if image.format == "PNG" and not is_legacy_reading():
            try:  # Image.load ignores the checksums of the pixel data.
                Image.open(io.BytesIO(content), formats=["PNG"]).verify()
            except (OSError, SyntaxError) as error:
                raise ValueError(f"corrupt PNG: {error}") from error
        decoded = read_samples(image, content)
        return decoded._replace(orientation=read_exif_orientation(image))


def read_exif_orientation(image: Image.Image) -> int:
    """Call this after loading the pixels, when Pillow has applied and removed a TIFF file's tag."""
    try:
        return int(image.getexif().get(ExifTags.Base.Orientation, 1))
    except (SyntaxError, TypeError, ValueError, struct.error):  # Viewers ignore invalid EXIF data.
        return 1


def _read_samples(image: Image.Image, content: bytes) -> SourceImage:
    # Pillow reduces color images to 8 bits a sample.
    if image.format == "PNG" and content[_PNG_DEPTH_OFFSET] == 16:
        return _decode_16_bit_png(content)
    if (header := _NETPBM_HEADER.match(content)) and int(header[2]) > 255:
        shape = image.height, image.width, len(image.getbands())
        decoded = _decode_16_bit_netpbm(content[header.end() :], header[1] in b"23", shape)
        return decoded._replace(bit_depth=int(header[2]).bit_length())
    if image.mode.startswith(("I", "F")):
        return SourceImage(np.atleast_3d(np.asarray(image)))
    mode = "L" if image.mode in ("1", "L", "LA") else "RGB"
    has_alpha = image.has_transparency_data
    pixels = np.atleast_3d(np.asarray(image.convert(mode + "A" if has_alpha else mode)))
    indices = np.atleast_3d(np.asarray(image)) if image.mode == "P" else None
    if image.mode == "1":
        indices = pixels[..., :1] // 255
    return SourceImage(pixels, has_alpha, bit_depth=8, palette_indices=indices)


def _decode_16_bit_png(content: bytes) -> SourceImage:
    import imagecodecs

    pixels = np.atleast_3d(imagecodecs.png_decode(content))
    return SourceImage(pixels, has_alpha=pixels.shape[2] in (2, 4), bit_depth=16)


def _decode_16_bit_netpbm(raster: bytes, is_text: bool, shape: tuple[int, int, int]) -> SourceImage:
    if is_text:
        samples = np.array(raster.split(), np.uint16)
    else:
        samples = np.frombuffer(raster, ">u2", np.prod(shape)).astype(np.uint16)
    return SourceImage(samples.reshape(shape))


def _decode_jpeg_2000(content: bytes) -> SourceImage:
    import imagecodecs

    start = content.index(_JPEG_2000_CODESTREAM)  # Its SIZ segment follows.
    right, bottom, left, top = np.frombuffer(content, ">u4", 4, start + 8).tolist()
    band_count = int.from_bytes(content[start + 40 : start + 42])
    check_image_shape((bottom - top, right - left, band_count), content[start + 42] % 128 // 8 + 1)
    has_alpha = band_count in (2, 4) and b"cdef" in content[:start]
    pixels = np.atleast_3d(imagecodecs.jpeg2k_decode(content, planar=False))
    indices = None
    if band_count == 1 and b"pclr" in content[:start]:  # The codestream alone has no palette.
        indices = np.atleast_3d(imagecodecs.jpeg2k_decode(content[start:]))
    bit_depth = content[start + 42] % 128 + 1
    return SourceImage(pixels, has_alpha, bit_depth=bit_depth, palette_indices=indices)


def _decode_npy(content: bytes) -> SourceImage:
    return SourceImage(arrange_axes(np.load(io.BytesIO(content), allow_pickle=False)))


def arrange_axes(pixels: Pixels) -> Pixels:
    """Return a view of (row, column, band). Raise ValueError if the image exceeds a limit."""
    if pixels.ndim == 4 and len(pixels) == 1:  # a batch of one image
        pixels = pixels[0]
    if pixels.ndim not in (2, 3):
        raise ValueError(f"has shape {pixels.shape}; expected (row, column, band)")
    if pixels.ndim == 3:
        pixels = np.moveaxis(pixels, find_band_axis(pixels.shape), 2)
    pixels = np.atleast_3d(pixels)
    check_image_shape(pixels.shape, pixels.itemsize)
    return pixels


def _decode_tiff(
    content: bytes, sidecar_nodata: str | None, sidecar_bands: Sequence[int]
) -> SourceImage:
    import tifffile
    from tifffile import COMPRESSION, EXTRASAMPLE, PHOTOMETRIC

    with tifffile.TiffFile(io.BytesIO(content)) as tiff:
        full_size = [series for series in tiff.series if not series.keyframe.is_reduced]
        images = [series for series in full_size if not series.keyframe.is_mask]
        if not images:
            raise ValueError("the TIFF file has no image")
        if len({(series.shape, series.dtype) for series in images}) > 1:
            raise ValueError(f"holds {len(images)} images that differ in size or sample type")
        check_byte_count(sum(series.nbytes for series in full_size))
        page = images[0].keyframe
        if not is_legacy_reading():
            _require_complete_pages(full_size, len(content))
        is_jpeg = page.photometric == PHOTOMETRIC.YCBCR and page.compression == COMPRESSION.JPEG
        if page.photometric > PHOTOMETRIC.PALETTE and not is_jpeg:  # CMYK, YCbCr or L*a*b*
            return _decode_with_pillow(content, _read_samples)
        if page.compression == COMPRESSION.LERC and not has_lerc_alpha(page):
            refuse_lerc_masks(tiff)
        photometric, bit_depth = page.photometric, page.bitspersample
        has_alpha = {EXTRASAMPLE.ASSOCALPHA, EXTRASAMPLE.UNASSALPHA} & set(page.extrasamples[-1:])
        if not is_legacy_reading():
            for series in images:
                _disable_jpeg_color_conversion(series.keyframe)
            _require_known_byte_order(page)
            is_replaced = len(sidecar_bands) >= page.samplesperpixel
            for series in images:
                tag_nodata = None if is_replaced else series.keyframe.tags.valueof("GDAL_NODATA")
                _set_sparse_fill_value(series.keyframe, tag_nodata or sidecar_nodata)
        pixels = np.dstack([_read_tiff_series(series) for series in images])
        check_image_shape(pixels.shape, pixels.itemsize)
        is_missing = _match_nodata(pixels, page.tags.valueof("GDAL_NODATA"))
        is_missing &= ~np.isin(np.arange(pixels.shape[2]), sidecar_bands)
        metadata = page.tags.valueof("GDAL_METADATA") or ""
        if not is_legacy_reading():
            is_missing |= _match_nodata_values(pixels, metadata)
        for series in full_size:
            if series.keyframe.is_mask:
                is_missing |= _read_tiff_series(series) == 0
        is_inverted = page.tags.valueof("PhotometricInterpretation") == PHOTOMETRIC.MINISWHITE
        indices = pixels if pixels.dtype == bool else None
        if is_inverted and pixels.dtype.kind in "bu" and not is_legacy_reading():
            indices = pixels.copy()
            # Each page's first sample is its gray value.
            pixels[..., :: page.samplesperpixel] ^= pixels.dtype.type(2**bit_depth - 1)
        if photometric == PHOTOMETRIC.PALETTE and page.colormap is not None:
            indices = pixels[..., :1]
            colors = page.colormap.T >> (8 if page.colormap.max() > 255 else 0)
            expanded = colors.astype(np.uint8).take(pixels[..., 0], axis=0)
            pixels = np.dstack((expanded, pixels[..., 1:])) if page.extrasamples else expanded
            is_missing, bit_depth = is_missing[..., :1], 8
        elif pixels.dtype == bool:
            pixels, bit_depth = pixels * np.uint8(255), 8
        scaling = _list_tiff_scaling(metadata)
        orientation = page.tags.valueof("Orientation", 1)
        return SourceImage(
            pixels, bool(has_alpha), is_missing, scaling, orientation, bit_depth, indices
        )


def _require_known_byte_order(page: "TiffPage") -> None:
    from tifffile import SAMPLEFORMAT

    is_integer = page.sampleformat != SAMPLEFORMAT.IEEEFP
    if is_integer and page.bitspersample == 24 and page.parent.byteorder == ">":
        raise ValueError(
            "ambiguous byte order: GDAL reverses the 24-bit integers of a big-endian TIFF file. "
            "Save it with 32 bits a sample"
        )


def _set_sparse_fill_value(page: "TiffPage", text: str | None) -> None:
    """tifffile fills omitted segments with 0 for some valid no-data values, as 32767 in int16."""
    if page.dtype is not None and text:
        with suppress(ValueError, OverflowError), np.errstate(over="ignore"):  # outside dtype
            page.nodata = page.dtype.type(_parse_nodata(text)).item()


def _parse_nodata(text: str) -> float:
    return float(text.replace(",", "."))


def _require_complete_pages(all_series: "list[TiffPageSeries]", file_bytes: int) -> None:
    """The JPEG decoder would pad a truncated segment."""
    for page in filter(None, (page for series in all_series for page in series.pages)):
        end = max(map(sum, zip(page.dataoffsets, page.databytecounts, strict=False)), default=0)
        if end > file_bytes:
            raise ValueError(f"truncated: its pixels end at byte {end:,} of {file_bytes:,}")


def _disable_jpeg_color_conversion(page: "TiffPage") -> None:
    """tifffile takes three plain bands for YCbCr, and asks for RGB from each separate plane."""
    from tifffile import COMPRESSION, PHOTOMETRIC, PLANARCONFIG

    if page.compression == COMPRESSION.JPEG and page.photometric <= PHOTOMETRIC.RGB:
        if page.planarconfig == PLANARCONFIG.SEPARATE:
            page.photometric = PHOTOMETRIC.MINISBLACK
        elif page.samplesperpixel == 3:
            page.photometric, page.extrasamples = PHOTOMETRIC.RGB, ()


def _list_sidecar_scaling(metadata: str) -> list[ScalingItem]:
    return [
        (int(number) - 1, role, value)
        for number, body in _SIDECAR_BAND.findall(metadata)
        for role, value in re.findall(r"<(Scale|Offset)>([^<]+)<", body)
    ]


def _list_tiff_scaling(metadata: str) -> list[ScalingItem]:
    items = []
    for attributes, value in re.findall(r"<Item ([^<>]*)>([^<]+)<", metadata):
        if role := re.search(r'role="(scale|offset)"', attributes):
            sample = re.search(r'sample="(\d+)"', attributes)
            items.append((int(sample[1]) if sample else 0, role[1], value))
    return items


def _read_tiff_series(series: "TiffPageSeries") -> Pixels:
    """Return the series as (row, column, band). Pages count as bands."""
    spatial_axes = [series.axes.index("Y"), series.axes.index("X")]
    if series.axes == "QYX" and find_band_axis(series.shape) == 2:
        spatial_axes = [0, 1]  # tifffile.imwrite stores (row, column, band) as a page per row
    height, width = (series.shape[axis] for axis in spatial_axes)
    shape = (height, width, series.size // (height * width))
    check_image_shape(shape, series.dtype.itemsize)
    if has_lerc_alpha(series.keyframe):
        return np.dstack([read_lerc_alpha_page(page.aspage()) for page in filter(None, series)])
    if len(series.pages) == 1 and set(series.keyframe.databytecounts) == {0}:
        # GDAL's SPARSE_OK stores no segment of no-data. tifffile would read a single one anyway.
        return np.full(shape, series.keyframe.nodata, series.dtype)
    return np.moveaxis(series.asarray(maxworkers=1), spatial_axes, [0, 1]).reshape(shape)


def _match_nodata_values(pixels: Pixels, metadata: str) -> BoolArray:
    """Find the pixels whose bands all equal GDAL's item NODATA_VALUES, if it has a value each."""
    texts = match[1].split() if (match := _NODATA_VALUES.search(metadata)) else []
    if len(texts) != pixels.shape[2]:
        return np.zeros(1, bool)
    masks = map(_match_nodata, np.unstack(pixels, axis=2), texts)
    return np.atleast_3d(np.all(list(masks), axis=0))


def _match_nodata(pixels: Pixels, nodata_text: str | None) -> BoolArray:
    """Compare each sample with GDAL's no-data value, rounded to the samples' precision."""
    if not nodata_text:
        return np.zeros(pixels.shape, bool)
    with np.errstate(over="ignore"):
        return np.asarray(pixels == _parse_nodata(nodata_text))
