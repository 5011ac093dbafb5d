"""Whole sources as GDAL and NumPy write them, against an NPZ file of the writer's pixels."""

import shutil

import numpy as np
import pytest
import rasterio

from orbital_rebalancer.base.errors import InputError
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
