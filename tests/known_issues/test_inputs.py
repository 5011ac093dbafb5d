"""Open bugs in reading images, tables and scenario keys."""

import imagecodecs
import numpy as np
import openpyxl
import rasterio
import tifffile
from known_issues.support import capture_error, guard_setup, mark_known_issue
from openpyxl.comments import Comment
from openpyxl.styles import Font

import orbital_rebalancer as orbital
from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.datasets.dataset import load_dataset
from orbital_rebalancer.datasets.decoding import read_image
from orbital_rebalancer.datasets.images import load_tiles
from orbital_rebalancer.datasets.source_image import select_bands
from orbital_rebalancer.datasets.spec import TileSpec
from orbital_rebalancer.runs import fingerprint
from orbital_rebalancer.scenario.loader import load_scenario
from orbital_rebalancer.scenario.tables import read_table

NUMBERS = np.random.default_rng(0).integers(200, 3000, (32, 32, 1), np.uint16)
COLORS = np.full((32, 32, 3), [40, 120, 200], np.uint8)


def write_raster(path, pixels, driver="GTiff", edit_raster=lambda raster: None, **options):
    height, width, count = pixels.shape
    transform = rasterio.Affine(10, 0, 5e5, 0, -10, 4e6)
    with rasterio.open(
        path, "w", driver, width, height, count, None, transform, pixels.dtype, **options
    ) as raster:
        raster.write(np.moveaxis(pixels, 2, 0))
        edit_raster(raster)
    return path


def count_missing_pixels(path):
    """Return the counts of no-data pixels according to the product and to GDAL."""
    is_missing = select_bands(read_image(path), None)[1]
    with rasterio.open(path) as raster:
        expected_count = int((raster.dataset_mask() == 0).sum())
    return 0 if is_missing is None else int(is_missing.all(axis=2).sum()), expected_count


def load_prediction_tiles(path):
    """Load path for a model whose training images had values from 0 to 3,000."""
    return load_tiles([path], TileSpec(("a", "b"), 8, 1, (0.0,), (1.0,), None, ((0.0, 3000.0),)))


@mark_known_issue("only integer and floating-point images are compared with each other")
def test_float_images_in_different_units_are_refused(tmp_path):
    for index in range(20):
        pixels = np.random.default_rng(index).uniform(200, 3000, (32, 32)).astype(np.float32)
        (directory := tmp_path / "AB"[index % 2]).mkdir(exist_ok=True)
        tifffile.imwrite(directory / f"{index}.tif", pixels / (10_000 if index < 10 else 1))
    scenario = load_scenario(None, {"data.source": str(tmp_path)})
    assert capture_error(InputError, load_dataset, scenario)


@mark_known_issue("predict detects only units that differ at least 100-fold")
def test_predict_refuses_images_with_50_times_the_training_values(tmp_path):
    path = write_raster(tmp_path / "a.tif", NUMBERS.astype(np.float32) * 50)
    assert capture_error(InputError, load_prediction_tiles, path)


@mark_known_issue("the model file stores no declared scale or offset")
def test_predict_applies_or_refuses_a_declared_offset(tmp_path):
    def declare_offset(raster):
        raster.offsets = [-1000]

    expected = load_prediction_tiles(write_raster(tmp_path / "a.tif", NUMBERS))
    path = write_raster(tmp_path / "b.tif", NUMBERS + 1000, edit_raster=declare_offset)
    error = capture_error(InputError, load_prediction_tiles, path)
    assert error or np.array_equal(load_prediction_tiles(path), expected)


@mark_known_issue("GDAL's metadata item NODATA_VALUES is ignored")
def test_nodata_values_are_masked(tmp_path):
    def declare_nodata(raster):
        raster.update_tags(NODATA_VALUES="1 2 3")

    pixels = COLORS.copy()
    pixels[:8] = [1, 2, 3]
    path = write_raster(tmp_path / "a.tif", pixels, edit_raster=declare_nodata)
    missing_count, expected_count = count_missing_pixels(path)
    with guard_setup():
        assert expected_count == 256
    assert missing_count == expected_count


@mark_known_issue("the mask that GDAL appends to a JPEG file is ignored")
def test_mask_in_a_jpeg_file_is_applied(tmp_path):
    def write_mask(raster):
        raster.write_mask(np.repeat(np.arange(32) >= 8, 32).reshape(32, 32))

    path = write_raster(tmp_path / "a.jpg", COLORS, "JPEG", write_mask)
    missing_count, expected_count = count_missing_pixels(path)
    with guard_setup():
        assert expected_count == 256
    assert missing_count == expected_count


@mark_known_issue("Pillow does not decode 12-bit JPEG")
def test_12_bit_jpeg_is_read(tmp_path):
    (path := tmp_path / "a.jpg").write_bytes(imagecodecs.jpeg8_encode(NUMBERS, bitspersample=12))
    with guard_setup():
        assert imagecodecs.jpeg8_decode(path.read_bytes()).max() > 255
    assert capture_error(ValueError, read_image, path) is None


@mark_known_issue("GDAL stores an alpha band as a LERC mask, which is taken for NaN")
def test_lerc_file_with_an_alpha_band_is_read(tmp_path):
    pixels = np.dstack([COLORS, 255 * np.eye(32, dtype=np.uint8)])
    path = write_raster(tmp_path / "a.tif", pixels, compress="lerc", alpha="YES")
    assert capture_error(ValueError, read_image, path) is None


def build_workbook():
    workbook = openpyxl.Workbook()
    workbook.active.append(["satellite", "Forest"])
    workbook.active.append(["sat0", 7])
    return workbook


@mark_known_issue("the limit on a sheet's cells counts formatted empty cells")
def test_workbook_with_a_distant_formatted_empty_cell_is_read(tmp_path):
    workbook = build_workbook()
    workbook.active["XFD3000"].font = Font(bold=True)
    workbook.save(path := tmp_path / "a.xlsx")
    assert capture_error(InputError, read_table, path, ["satellite"]) is None


@mark_known_issue("resume compares a hash that covers the comments of a workbook")
def test_comment_in_a_workbook_changes_no_hash(tmp_path):
    workbook, path, hashes = build_workbook(), tmp_path / "a.xlsx", []
    for text in ("first", "second"):
        workbook.active["A3"], workbook.active["B2"].comment = f"# {text}", Comment(text, "")
        workbook.save(path)
        with guard_setup():
            assert list(read_table(path, ["satellite"]).get_text("satellite")) == ["sat0"]
        hashes.append(fingerprint._hash_input("data.label_counts", path))
    assert hashes[0] == hashes[1]


@mark_known_issue("resume compares a hash that covers the comments of an XML file")
def test_comment_in_an_xml_file_changes_no_hash(tmp_path):
    path, hashes = tmp_path / "a.xml", []
    for text in ("first", "second"):
        path.write_text(f'<?xml version="1.0"?>\n<ndm>\n<!-- {text} -->\n<omm/>\n</ndm>\n')
        hashes.append(fingerprint._hash_input("constellation.elements", path))
    assert hashes[0] == hashes[1]


@mark_known_issue("constellation.phasing has no effect with one plane, but is accepted")
def test_phasing_with_one_plane_is_refused():
    overrides = {"constellation.planes": 1, "constellation.phasing": 0}
    assert capture_error(InputError, orbital.load_scenario, overrides=overrides)
