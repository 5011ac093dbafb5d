"""The reader against the pixels that rasterio, tifffile, Pillow and NumPy were given."""

import io
from itertools import product

import numpy as np
import pytest
import rasterio
import tifffile
from PIL import Image, ImageOps

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.datasets.dataset import load_dataset
from orbital_rebalancer.datasets.decoding import decode_image, read_image
from orbital_rebalancer.datasets.images import ImageReader, load_images, load_tiles, resize_image
from orbital_rebalancer.datasets.source_image import SourceImage, select_bands

pytestmark = pytest.mark.filterwarnings("ignore::DeprecationWarning", "ignore:Dataset has no geo")

DTYPES = ("u1", "i1", "u2", "i2", "u4", "i4", "f4", "f8")
BAND_COUNTS = (1, 2, 3, 4, 5, 13)


def draw_pixels(dtype, band_count, shape=(32, 48), seed=0):
    rng = np.random.default_rng(seed)
    if np.dtype(dtype).kind == "f":
        return rng.normal(size=(*shape, band_count)).astype(dtype)
    limits = np.iinfo(dtype)
    return rng.integers(limits.min + 1, limits.max, (*shape, band_count), dtype)


def open_raster(path, pixels, driver="GTiff", **options):
    """Return the open rasterio dataset, with pixels written."""
    height, width, count = pixels.shape
    transform = rasterio.Affine(10, 0, 5e5, 0, -10, 4e6)
    path.parent.mkdir(parents=True, exist_ok=True)
    raster = rasterio.open(
        path, "w", driver, width, height, count, None, transform, pixels.dtype, **options
    )
    raster.write(np.moveaxis(pixels, 2, 0))
    return raster


def assert_stored(path, expected):
    pixels, is_missing = select_bands(read_image(path), range(expected.shape[2]))
    np.testing.assert_array_equal(pixels, expected, strict=True)
    assert is_missing is None


@pytest.mark.parametrize(
    ("options", "dtypes", "band_counts"),
    [
        ({}, DTYPES, BAND_COUNTS),
        ({"interleave": "band", "compress": "lzw"}, DTYPES, BAND_COUNTS),
        ({"tiled": True, "blockxsize": 32, "blockysize": 16}, DTYPES, BAND_COUNTS),
        ({"compress": "deflate", "predictor": 2}, DTYPES[:6], BAND_COUNTS),
        ({"compress": "deflate", "predictor": 2}, DTYPES[6:], BAND_COUNTS),
        ({"compress": "zstd", "predictor": 3}, DTYPES[6:], BAND_COUNTS),
        ({"compress": "packbits", "bigtiff": "yes", "endianness": "big"}, DTYPES, BAND_COUNTS),
        ({"compress": "lerc"}, DTYPES, BAND_COUNTS),
        ({"photometric": "miniswhite"}, ["u1", "u2"], [1]),
        ({"photometric": "rgb"}, DTYPES, [3, 4, 5]),
        ({"driver": "COG", "overview_count": 2}, DTYPES, BAND_COUNTS),
        ({"driver": "PNG"}, ["u1", "u2"], [1, 2, 3, 4]),
        ({"driver": "PNM"}, ["u1", "u2"], [1, 3]),
        (
            {"driver": "JP2OpenJPEG", "codec": "jp2", "reversible": True, "quality": 100},
            ["u1", "u2", "i2"],
            BAND_COUNTS,
        ),
    ],
)
def test_rasterio_files_hold_the_written_pixels(tmp_path, options, dtypes, band_counts):
    is_inverted = options.get("photometric", "").lower() == "miniswhite"
    for dtype, band_count in product(dtypes, band_counts):
        pixels, path = draw_pixels(dtype, band_count), tmp_path / f"{dtype}-{band_count}"
        open_raster(path, pixels, **options).close()
        assert_stored(path, ~pixels if is_inverted else pixels)


@pytest.mark.parametrize(("dtype", "bit_count"), [("u1", 4), ("u2", 12)])
def test_packed_samples_and_overviews_keep_the_written_pixels(tmp_path, dtype, bit_count):
    pixels = draw_pixels(dtype, 3) % 2**bit_count
    with open_raster(tmp_path / "a.tif", pixels, nbits=bit_count) as raster:
        raster.build_overviews([2, 5])
    assert_stored(tmp_path / "a.tif", pixels)


@pytest.mark.parametrize("shape", [(32, 48), (8, 8), (48, 32)])
@pytest.mark.parametrize("band_axis", [0, 2])
@pytest.mark.parametrize(("name", "save"), [("a.tif", tifffile.imwrite), ("a.npy", np.save)])
def test_arrays_without_named_axes_hold_the_written_pixels(tmp_path, name, save, band_axis, shape):
    for dtype, band_count in product((*DTYPES, "f2"), BAND_COUNTS):
        pixels = draw_pixels(dtype, band_count, shape)
        save(tmp_path / name, np.moveaxis(pixels, 2, band_axis))
        assert_stored(tmp_path / name, pixels)


@pytest.mark.parametrize("flavor", ["imagej", "ome", "appended", "pillow"])
def test_tiff_pages_are_bands(tmp_path, flavor):
    pixels, path = draw_pixels("u2", 5), tmp_path / "a.tif"
    planes = np.moveaxis(pixels, 2, 0)
    if flavor == "appended":
        for plane in planes:
            tifffile.imwrite(path, plane, append=True)
    elif flavor == "pillow":
        first, *others = map(Image.fromarray, planes)
        first.save(path, save_all=True, append_images=others)
    else:
        tifffile.imwrite(path, planes, **{flavor: True})
    assert_stored(path, pixels)


def test_ambiguous_tiffs_are_refused(tmp_path):
    tifffile.imwrite(tmp_path / "a.tif", np.zeros((8, 8, 8), "u2"))
    with pytest.raises(ValueError, match="first or the last axis"):
        read_image(tmp_path / "a.tif")
    tifffile.imwrite(tmp_path / "a.tif", np.zeros((4, 4), "u2"), append=True)
    with pytest.raises(ValueError, match="2 images that differ in size"):
        read_image(tmp_path / "a.tif")


@pytest.mark.parametrize(
    ("file_format", "modes"),
    [
        ("PNG", "1 L LA P RGB RGBA I;16"),
        ("TIFF", "1 L LA P PA RGB RGBA CMYK I;16 I F"),
        ("BMP", "1 L P RGB"),
        ("GIF", "P"),
        ("WEBP", "RGB RGBA"),
        ("PPM", "1 L RGB I;16"),
        ("JPEG2000", "L LA RGB RGBA I;16"),
    ],
)
def test_pillow_files_hold_the_written_colors(file_format, modes):
    for mode in modes.split():
        if dtype := {"I;16": "u2", "I": "i4", "F": "f4"}.get(mode):
            expected = image = Image.fromarray(draw_pixels(dtype, 1)[..., 0])
        else:
            image = Image.fromarray(draw_pixels("u1", 4 if "A" in mode else 3)).convert(mode)
            expected = image.convert("L" if mode in ("1", "L", "LA") else "RGB")
        file = io.BytesIO()
        image.save(file, file_format, lossless=True)
        pixels, is_missing = select_bands(decode_image(file.getvalue()), None)
        np.testing.assert_array_equal(pixels, np.atleast_3d(expected), mode, strict=True)
        assert is_missing is None


@pytest.mark.parametrize(
    "options",
    [{"driver": "JPEG"}, {"compress": "jpeg"}, {"compress": "jpeg", "photometric": "ycbcr"}],
)
def test_lossy_files_hold_nearly_the_written_colors(tmp_path, options):
    pixels = np.full((32, 48, 3), (200, 90, 30), "u1")
    open_raster(tmp_path / "a", pixels, **options).close()
    np.testing.assert_allclose(read_image(tmp_path / "a").pixels, pixels.astype(int), atol=3)


@pytest.mark.parametrize(
    ("driver", "dtype", "nodata"),
    [
        ("GTiff", "u1", 0),
        ("GTiff", "u2", 65535),
        ("GTiff", "i2", -1),
        ("GTiff", "f4", -999.9),
        ("GTiff", "f4", np.nan),
        ("GTiff", "f4", float(np.finfo("f4").min)),
        ("GTiff", "f8", float(np.finfo("f8").min)),
        ("COG", "u1", 255),
        ("PNG", "u1", 7),
        ("PNG", "u2", 7),
    ],
)
def test_nodata_matches_the_masks_of_gdal(tmp_path, driver, dtype, nodata):
    pixels = draw_pixels(dtype, 1 if driver == "PNG" else 3)
    pixels[:5] = pixels[9, :, 0] = nodata
    open_raster(tmp_path / "a", pixels, driver, nodata=nodata).close()
    with rasterio.open(tmp_path / "a") as raster:
        expected = np.moveaxis(raster.read_masks() == 0, 0, 2)
    actual, is_missing = select_bands(read_image(tmp_path / "a"), None)
    assert np.array_equal(is_missing, expected)
    assert np.array_equal(actual[~expected], pixels[~expected])
    resized = resize_image(actual, is_missing, 20)
    assert pixels[~expected].min() <= resized.min() <= resized.max() <= pixels[~expected].max()


@pytest.mark.parametrize("kind", ["mask", "alpha", "sparse"])
def test_mask_bands_and_omitted_blocks_mark_nodata(tmp_path, kind):
    path, mask = tmp_path / "a.tif", np.full((32, 48), 255, "u1")
    mask[:16] = 0
    pixels = draw_pixels("u1" if kind in ("mask", "alpha") else "f4", 3)
    if kind == "mask":
        with rasterio.Env(GDAL_TIFF_INTERNAL_MASK=True), open_raster(path, pixels) as raster:
            raster.write_mask(mask)
            raster.build_overviews([2])
    elif kind == "alpha":
        open_raster(path, np.dstack((pixels, mask))).close()
    else:
        pixels[:16] = -5
        open_raster(path, pixels, nodata=-5, sparse_ok=True, blockysize=16).close()
    actual, is_missing = select_bands(read_image(path), None)
    assert np.array_equal(is_missing, np.dstack([mask == 0] * 3))
    assert np.array_equal(actual[16:], pixels[16:])


@pytest.mark.parametrize("compression", ["lerc", "lerc_zstd", "lerc_deflate"])
def test_lerc_with_nan_pixels_is_refused(tmp_path, compression):
    pixels = draw_pixels("f4", 1)
    pixels[:3] = np.nan
    open_raster(tmp_path / "a", pixels, compress=compression).close()
    with pytest.raises(ValueError, match="LERC compression with NaN"):
        read_image(tmp_path / "a")


@pytest.mark.parametrize(
    "options",
    [{"driver": "PNG"}, {"driver": "PNM"}, {"driver": "JP2OpenJPEG"}, {"compress": "lzw"}],
)
def test_truncated_16_bit_files_are_refused(tmp_path, options):
    open_raster(tmp_path / "a", draw_pixels("u2", 3), **options).close()
    content = (tmp_path / "a").read_bytes()[:-500]
    with pytest.raises(InputError, match="cannot read 1 of 1"):
        load_images([ImageReader("a", lambda: decode_image(content))], 20, None)


def test_resizing_averages_the_valid_samples_only():
    rows = [[1, 3, np.nan, -9999], [-9999, 5, np.inf, np.nan], [8, 8, 2, 2], [8, 8, 2, 8]]
    pixels, is_missing = select_bands(SourceImage(np.atleast_3d(rows)), None)
    assert resize_image(pixels, is_missing, 2)[..., 0].tolist() == [[3, 5], [8, 3.5]]
    depths_m = np.atleast_3d([[-9999, -9000]])
    assert select_bands(SourceImage(depths_m), None)[1] is None


def test_nodata_does_not_affect_the_scale_and_empty_images_are_skipped(build_scenario, tmp_path):
    for index in range(21):
        pixels = draw_pixels("f4", 1, seed=index)
        pixels[: 32 if index == 20 else 4] = -500
        open_raster(tmp_path / f"a/{index % 2}/{index}.tif", pixels, nodata=-500).close()
    dataset = load_dataset(build_scenario(source=tmp_path / "a"))
    assert np.abs(dataset.spec.source_ranges).max() < 3
    assert len(dataset.training_labels) == 14
    assert "no-data pixels of 20 images" in dataset.notices[0]
    assert dataset.notices[1].endswith("0/20.tif")
    with pytest.raises(InputError, match=r"every pixel is no-data in .*20\.tif"):
        load_tiles([tmp_path / "a/0/20.tif"], dataset.spec)


@pytest.mark.parametrize(
    ("suffix", "is_opaque", "bands", "band_count"),
    [
        ("tif", False, None, 4),
        ("tif", True, None, 3),
        ("png", False, None, 4),
        ("png", False, [0, 1, 2, 3], 4),
    ],
)
def test_a_fourth_band_is_kept_if_it_holds_data(
    build_scenario, tmp_path, suffix, is_opaque, bands, band_count
):
    paths = [tmp_path / f"a/{index % 2}/{index}.{suffix}" for index in range(8)]
    images = np.stack([draw_pixels("u1", 4, (20, 20), seed) for seed in range(8)])
    if suffix == "tif":  # In one image the band looks like a mask.
        images[0, :9, :, 3], images[0, 9:, :, 3] = 0, 255
    images[..., 3] |= np.uint8(255 * is_opaque)
    for path, pixels in zip(paths, images, strict=True):
        open_raster(path, pixels, "GTiff" if suffix == "tif" else "PNG").close()
    dataset = load_dataset(build_scenario(source=tmp_path / "a", bands=bands))
    actual = dataset.spec.to_images(load_tiles(paths, dataset.spec))
    assert np.array_equal(actual, images[:, 2:18, 2:18, :band_count])
    assert any("alpha" in notice for notice in dataset.notices) == (bands is None)


@pytest.mark.parametrize("width", [20, 17])
def test_npz_conventions_give_the_same_dataset(build_scenario, tmp_path, source_images, width):
    images = np.concatenate(list(source_images.values()))[:, :, :width]
    labels, names = np.arange(3).repeat(20), np.array(["forêt", "mer", "ville"])
    fingerprints = set()
    for index, arrays in enumerate(
        [
            {},
            {"images": np.moveaxis(images, 3, 1)},
            {"images": np.asfortranarray(images)},
            {"labels": labels.astype(float)[:, None]},
            {"labels": np.eye(3)[labels]},
            {"labels": np.strings.encode(names[labels], "utf-8")},
        ]
    ):
        path = tmp_path / f"{index}.npz"
        np.savez(path, **{"images": images, "labels": labels, "class_names": names} | arrays)
        fingerprints.add(load_dataset(build_scenario(source=path)).fingerprint)
    assert len(fingerprints) == 1


@pytest.mark.parametrize("orientation", range(1, 9))
@pytest.mark.parametrize(
    ("suffix", "mode"),
    [("png", "RGB"), ("jpg", "RGB"), ("webp", "RGB"), ("tif", "RGB"), ("tif", "CMYK")],
)
def test_orientation_tags_are_applied(tmp_path, suffix, mode, orientation):
    path, exif = tmp_path / f"a.{suffix}", Image.Exif()
    exif[274] = orientation
    Image.fromarray(draw_pixels("u1", 3)).convert(mode).save(path, exif=exif)
    expected = ImageOps.exif_transpose(Image.open(io.BytesIO(path.read_bytes()))).convert("RGB")
    assert np.array_equal(read_image(path).pixels, expected)
