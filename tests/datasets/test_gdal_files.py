"""Masks, LERC alpha bands, deep JPEG files and declared offsets are read as GDAL reads them."""

from types import SimpleNamespace

import imagecodecs
import numpy as np
import pytest
import rasterio
import rasterio.shutil
from PIL import ExifTags, Image

from orbital_rebalancer.datasets.decoding import decode_image, read_image
from orbital_rebalancer.datasets.images import load_images
from orbital_rebalancer.datasets.source_image import describe_scaling, select_bands

RANDOM = np.random.default_rng(0)
COLORS = RANDOM.integers(10, 250, (37, 43, 3), np.uint8)
IS_VALID = RANDOM.random((37, 43)) > 0.3
NUMBERS = np.add.outer(np.arange(32), 4 * np.arange(24)).astype(np.uint16) * 20


def write_raster(path, pixels, driver="GTiff", edit_raster=lambda raster: None, **options):
    height, width, count = pixels.shape
    transform = rasterio.Affine(10, 0, 5e5, 0, -10, 4e6)
    with rasterio.open(
        path, "w", driver, width, height, count, None, transform, pixels.dtype, **options
    ) as raster:
        raster.write(np.moveaxis(pixels, 2, 0))
        edit_raster(raster)
    return path


def assert_gdal_mask(path, expected):
    with rasterio.open(path) as raster:
        assert np.array_equal(raster.dataset_mask() > 0, expected)
    is_missing = select_bands(read_image(path), None)[1]
    assert np.array_equal(is_missing, np.dstack([~expected] * 3))


@pytest.mark.parametrize(("name", "driver"), [("a.tif", "GTiff"), ("a.bmp", "BMP")])
def test_nodata_values_are_masked(tmp_path, name, driver):
    pixels = np.where(IS_VALID[..., None], COLORS, np.array([1, 2, 3], np.uint8))
    pixels[IS_VALID, :2] = [1, 2]  # Only a pixel with all three values is no-data.
    path = write_raster(
        tmp_path / name, pixels, driver, lambda raster: raster.update_tags(NODATA_VALUES="1 2 3")
    )
    assert_gdal_mask(path, IS_VALID)


def test_mask_in_a_jpeg_file_is_applied(tmp_path):
    path = write_raster(tmp_path / "a.jpg", COLORS, "JPEG", lambda r: r.write_mask(IS_VALID))
    assert_gdal_mask(path, IS_VALID)
    content = path.read_bytes()
    with pytest.raises(ValueError, match="mask is truncated"):
        decode_image(content[:-30] + content[-4:])


@pytest.mark.parametrize("trailer", [b"", bytes(4), b"a camera's trailer"])
def test_other_jpeg_trailer_is_no_mask(trailer):
    assert decode_image(imagecodecs.jpeg8_encode(COLORS) + trailer).is_missing is None


@pytest.mark.parametrize("band_count", [1, 3])
def test_12_bit_jpeg_is_read_upright_at_full_depth(tmp_path, band_count):
    pixels = np.dstack([NUMBERS + 300 * band for band in range(band_count)])
    content = imagecodecs.jpeg8_encode(pixels, level=100, bitspersample=12)
    exif = Image.Exif()
    exif[ExifTags.Base.Orientation] = 6
    segment = b"\xff\xe1" + (len(exif.tobytes()) + 2).to_bytes(2) + exif.tobytes()
    (path := tmp_path / "a.jpg").write_bytes(content[:2] + segment + content[2:])
    image = read_image(path)
    assert image.bit_depth == 12
    np.testing.assert_allclose(image.pixels, np.rot90(pixels, -1), atol=8)
    with pytest.raises(ValueError, match="truncated"):
        decode_image(content[:-20])


@pytest.mark.parametrize("color_count", [1, 3])
@pytest.mark.parametrize(
    "options",
    [
        {"compress": "lerc", "blockysize": 16},
        {"compress": "lerc_zstd", "tiled": True, "blockxsize": 16, "blockysize": 16},
        {"compress": "lerc_deflate", "interleave": "band"},
    ],
)
def test_lerc_file_with_an_alpha_band_is_read(tmp_path, color_count, options):
    opacity = IS_VALID * np.uint8(255)
    opacity[16:32], opacity[32:] = 255, COLORS[32:, :, 0]  # a mask, no mask, and a plain band
    pixels = np.dstack([COLORS[..., :color_count], opacity])
    path = write_raster(tmp_path / "a.tif", pixels, alpha="YES", **options)
    image = read_image(path)
    with rasterio.open(path) as raster:
        assert np.array_equal(image.pixels, np.moveaxis(raster.read(), 0, 2))
    assert image.has_alpha
    assert np.array_equal(image.pixels[opacity > 0], pixels[opacity > 0])


def test_four_band_ycbcr_jpeg_2000_has_the_written_values(tmp_path):
    pixels = np.full((32, 32, 4), [40, 120, 200, 90], np.uint8)
    source = write_raster(tmp_path / "a.tif", pixels, photometric="RGB")
    rasterio.shutil.copy(source, tmp_path / "a.jp2", "JP2OpenJPEG", QUALITY=100, YCBCR420="YES")
    np.testing.assert_allclose(read_image(tmp_path / "a.jp2").pixels, pixels, atol=4)


@pytest.mark.parametrize(("suffix", "driver"), [("tif", "GTiff"), ("png", "PNG")])
def test_declared_offsets_are_compared_band_by_band(tmp_path, suffix, driver):
    def read_scaling(offsets):
        def declare_offsets(raster):
            raster.offsets = offsets

        path = tmp_path / f"{offsets}.{suffix}"
        write_raster(path, COLORS[..., : len(offsets)], driver, declare_offsets)
        return describe_scaling(read_image(path), None)

    assert read_scaling([-5]) == read_scaling([-5, -5, -5]) == "offset -5"
    assert read_scaling([0, -5, -5]) == "offset -5 in bands [1, 2]"
    assert read_scaling([1, 2, 3]) != read_scaling([3, 2, 1])


@pytest.mark.parametrize(
    ("bands", "options", "expected"),
    [
        (None, {"alpha": "YES"}, "scale 0.0001"),
        ((2, 0), {}, "scale 0.0001"),
        ((3,), {}, ""),
        ((0, 3), {"alpha": "YES"}, "scale 0.0001 in bands [0]"),
        (None, {}, "scale 0.0001 in bands [0, 1, 2]"),
    ],
)
def test_only_selected_bands_declare_a_scale(tmp_path, bands, options, expected):
    def declare_scales(raster):
        raster.scales = [1e-4, 1e-4, 1e-4, 1]

    pixels, path = np.dstack([NUMBERS + 1] * 4), tmp_path / "a.tif"
    write_raster(path, pixels, "GTiff", declare_scales, photometric="RGB", **options)
    reader = SimpleNamespace(name="a.tif", read_image=lambda: read_image(path))
    assert load_images([reader], 20, bands)[0].scaling == expected
