"""Whole sources as GDAL and NumPy write them, against an NPZ file of the writer's pixels."""

import shutil

import numpy as np
import pytest
import rasterio

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.legacy_readers import select_readers
from orbital_rebalancer.datasets.dataset import load_dataset
from orbital_rebalancer.datasets.decoding import read_image
from orbital_rebalancer.datasets.source_image import select_bands

pytestmark = pytest.mark.filterwarnings("ignore::rasterio.errors.NotGeoreferencedWarning")

LABELS = ["A"] * 4 + ["B"] * 4
IMAGES = np.random.default_rng(0).integers(1, 9000, (8, 20, 20, 4), np.uint16)


@pytest.fixture
def load_arrays(build_scenario, tmp_path):
    def load_arrays(images, labels=LABELS):
        np.savez(tmp_path / "arrays.npz", images=images, labels=labels)
        return load_dataset(build_scenario(source=tmp_path / "arrays.npz"))

    return load_arrays


def write_source(source, images, suffix, mask=None, **options):
    for index, (label, image) in enumerate(zip(LABELS, images, strict=True)):
        path = source / label / f"{index}{suffix}"
        path.parent.mkdir(parents=True, exist_ok=True)
        bands = image.transpose(2, 0, 1)
        if suffix == ".npy":
            np.save(path, bands[np.newaxis])
            continue
        profile = {"width": 20, "height": 20, "count": len(bands), "dtype": image.dtype}
        with (
            rasterio.Env(GDAL_TIFF_INTERNAL_MASK=False),
            rasterio.open(path, "w", **profile, **options) as file,
        ):
            file.write(bands)
            if mask is not None:
                file.write_mask(mask)
    return source


@pytest.mark.parametrize(("suffix", "band_count"), [(".png", 2), (".png", 4), (".npy", 2)])
def test_every_band_is_kept(build_scenario, load_arrays, tmp_path, suffix, band_count):
    images = IMAGES[..., :band_count].astype(np.uint8)
    source = write_source(tmp_path / "source", images, suffix)
    shutil.copytree(source / "A", source / "@eaDir")  # a NAS's thumbnails
    dataset = load_dataset(build_scenario(source=source))
    assert np.array_equal(dataset.training_images, load_arrays(images).training_images)


@pytest.mark.parametrize("is_zip", [False, True])
@pytest.mark.parametrize("sidecar", [".aux.xml", ".msk"])
def test_sidecar_files_declare_no_data(build_scenario, load_arrays, tmp_path, sidecar, is_zip):
    images, source = IMAGES[..., :1].copy(), tmp_path / "source"
    images[:, :3] = 65535
    if sidecar == ".msk":
        write_source(source, images, ".tif", mask=images[0, ..., 0] != 65535)
    else:
        write_source(source, images, ".jp2", nodata=65535, reversible="yes", quality=100)
    assert list(source.glob(f"A/*{sidecar}"))
    if is_zip:
        source = shutil.make_archive(source, "zip", source)
    expected = load_arrays(np.where(images == 65535, np.nan, images))
    assert load_dataset(build_scenario(source=source)).fingerprint == expected.fingerprint


def test_digital_numbers_mixed_with_reflectances_are_refused(build_scenario, tmp_path):
    source = write_source(tmp_path / "source", [*IMAGES[:5], *IMAGES[5:] / 1e4], ".tif")
    with pytest.raises(InputError, match=r"A/0.tif and .*B/5.tif differ in bit depth and scale"):
        load_dataset(build_scenario(source=source))


def test_files_with_different_offsets_are_refused(build_scenario, tmp_path):
    source = write_source(tmp_path / "source", IMAGES, ".tif")
    with rasterio.open(source / "B/5.tif", "r+") as file:
        file.offsets = [-1000] * 4
    with pytest.raises(InputError, match=r"no scale or offset, but .*B/5.tif offset -1000"):
        load_dataset(build_scenario(source=source))


def test_negative_label_is_a_class_only_in_a_binary_task(load_arrays):
    assert load_arrays(IMAGES, [-1, 1] * 4).spec.class_names == ("-1", "1")
    with pytest.raises(InputError, match=r"ambiguous: labels\[2\] = -1"):
        load_arrays(IMAGES, [0, 1, -1, 0] * 2)


@pytest.mark.parametrize(
    ("dtype", "nodata"), [("uint16", 0), ("int16", -9999), ("float32", np.nan)]
)
def test_sparse_geotiff_without_a_segment_has_no_data(tmp_path, dtype, nodata):
    options = {"dtype": dtype, "nodata": nodata, "sparse_ok": True}
    rasterio.open(path := tmp_path / "empty.tif", "w", "GTiff", 32, 32, 1, **options).close()
    assert select_bands(read_image(path), None)[1].all()


@pytest.mark.parametrize(
    ("dtype", "nodata"),
    [("int8", 100), ("int16", 32767), ("int32", 2**31 - 1), ("float32", -3.4028234663852886e38)],
)
def test_omitted_segments_of_a_sparse_geotiff_have_no_data(tmp_path, dtype, nodata):
    options = {"dtype": dtype, "nodata": nodata, "sparse_ok": True, "blockysize": 16}
    with rasterio.open(path := tmp_path / "a.tif", "w", "GTiff", 32, 32, 1, **options) as file:
        file.write(np.ones((1, 16, 32), dtype), window=((0, 16), (0, 32)))
    assert read_image(path).is_missing.sum((1, 2)).tolist() == [0] * 16 + [32] * 16
    with select_readers(3):
        assert not read_image(path).is_missing.any()


@pytest.mark.parametrize(
    ("driver", "suffix"), [("JP2OpenJPEG", "jp2"), ("BMP", "bmp"), ("PNG", "png"), ("GTiff", "tif")]
)
def test_sidecar_nodata_of_a_palette_image_is_an_index(tmp_path, driver, suffix):
    indices = (IMAGES[0, ..., 0] % 3).astype(np.uint8)
    colors = np.array([(1, 1, 9), (50, 60, 70), (200, 1, 0)])
    options = {"reversible": True, "quality": 100} if suffix == "jp2" else {}
    path = tmp_path / f"a.{suffix}"
    with rasterio.open(path, "w", driver, 20, 20, 1, dtype="uint8", **options) as file:
        file.write_colormap(1, {index: (*color, 255) for index, color in enumerate(colors)})
        file.write(indices, 1)
    (tmp_path / f"{path.name}.aux.xml").write_text(
        '<PAMDataset><PAMRasterBand band="1"><NoDataValue>1</NoDataValue></PAMRasterBand>'
        "</PAMDataset>"
    )
    pixels, is_missing = select_bands(read_image(path), None)
    assert np.array_equal(pixels, colors[indices])
    with rasterio.open(path) as file:
        assert (is_missing == np.atleast_3d(file.read_masks(1) == 0)).all()
    with select_readers(3):
        assert np.array_equal(read_image(path).is_missing, pixels == 1)


def test_big_endian_24_bit_tiff_is_refused_unless_a_run_has_used_it(build_scenario, tmp_path):
    for index, (label, image) in enumerate(zip(LABELS, IMAGES, strict=True)):
        (directory := tmp_path / "source" / label).mkdir(parents=True, exist_ok=True)
        options = {"dtype": "uint32", "nbits": 24, "endianness": "big"}
        with rasterio.open(directory / f"{index}.tif", "w", "GTiff", 20, 20, 4, **options) as file:
            file.write(image.transpose(2, 0, 1))
    scenario = build_scenario(source=tmp_path / "source")
    with select_readers(3):
        load_dataset(scenario)  # A new run must not use this cache entry.
    with pytest.raises(InputError, match=r"\d\.tif.*ambiguous.*24-bit"):
        load_dataset(scenario)


@pytest.mark.parametrize(
    ("driver", "nodata", "options"),
    [
        ("GTiff", -9999, {"dtype": "int16", "sparse_ok": True, "blockysize": 16}),
        ("GTiff", 0, {"dtype": "uint8", "photometric": "miniswhite"}),
        ("GTiff", 1, {"dtype": "uint8", "nbits": 1}),
        ("PNG", 1, {"dtype": "uint8", "nbits": 1}),
    ],
)
def test_sidecar_nodata_refers_to_stored_samples(tmp_path, driver, nodata, options):
    with rasterio.open(path := tmp_path / "a", "w", driver, 32, 32, 1, **options) as file:
        file.write(np.eye(16, 32, dtype=options["dtype"]), 1, window=((0, 16), (0, 32)))
    (tmp_path / "a.aux.xml").write_text(
        f'<PAMDataset><PAMRasterBand band="1"><NoDataValue>{nodata}</NoDataValue></PAMRasterBand>'
        "</PAMDataset>"
    )
    with rasterio.open(path) as file:
        expected = np.atleast_3d(file.read_masks(1) == 0)
    assert expected.any()
    assert np.array_equal(read_image(path).is_missing, expected)
    with select_readers(3):  # Release 0.3.0 did not invert miniswhite, so its samples matched.
        assert np.array_equal(read_image(path).is_missing, expected & ("photometric" in options))


@pytest.mark.parametrize(("tag_nodata", "bands"), [(0, [1, 2, 3]), (None, [1]), (0, [2])])
def test_sidecar_nodata_replaces_the_tag_in_its_own_bands(tmp_path, tag_nodata, bands):
    options = {"dtype": "uint16", "nodata": tag_nodata}
    with rasterio.open(path := tmp_path / "a.tif", "w", "GTiff", 8, 8, 3, **options) as file:
        file.write(np.arange(192, dtype=np.uint16).reshape(3, 8, 8) % 16)
    element = '<PAMRasterBand band="{}"><NoDataValue>7</NoDataValue></PAMRasterBand>'
    text = f"<PAMDataset>{''.join(map(element.format, bands))}</PAMDataset>"
    (tmp_path / "a.tif.aux.xml").write_text(text)
    with rasterio.open(path) as file:
        expected = file.read_masks().transpose(1, 2, 0) == 0
    assert np.array_equal(read_image(path).is_missing, expected)
    with select_readers(3):
        assert read_image(path).is_missing.sum() > expected.sum()
