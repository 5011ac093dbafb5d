"""The legacy readers return what release 0.3.0 did."""

import io
import zipfile

import imagecodecs
import numpy as np
import openpyxl
import pytest
import tifffile

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.legacy_readers import select_readers
from orbital_rebalancer.datasets.decoding import decode_image
from orbital_rebalancer.datasets.source_image import SourceImage, select_bands
from orbital_rebalancer.datasets.sources import open_source
from orbital_rebalancer.scenario.tables import read_table

COLORS = np.full((16, 16, 3), [40, 120, 200], np.uint8)


def count_missing_samples(image):
    is_missing = select_bands(image, None)[1]
    return 0 if is_missing is None else int(is_missing.sum())


@pytest.mark.parametrize(
    ("image", "legacy_count", "expected_count"),
    [
        (SourceImage(np.zeros((2, 2, 4), np.uint8), has_alpha=True), 0, 12),
        (SourceImage(np.array([[[-32768, -9999], [5, 5]]], np.int16)), 1, 2),
        (SourceImage(np.array([[[-9999, -6000], [5, 5]]], np.int16)), 0, 1),
    ],
)
def test_no_data_samples(image, legacy_count, expected_count):
    with select_readers(3):
        assert count_missing_samples(image) == legacy_count
    assert count_missing_samples(image) == expected_count


def test_jpeg_mask_is_ignored():
    content = imagecodecs.jpeg8_encode(COLORS)
    content += imagecodecs.zlib_encode(bytes(32)) + len(content).to_bytes(4, "little")
    with select_readers(3):
        assert count_missing_samples(decode_image(content)) == 0
    assert count_missing_samples(decode_image(content)) == COLORS.size


def test_names_in_a_unix_zip_are_decoded_as_cp437(tmp_path):
    with zipfile.ZipFile(file := io.BytesIO(), "w") as archive:
        for name in ("For__t/a.tif", "River/a.tif"):
            tifffile.imwrite(image_file := io.BytesIO(), COLORS)
            archive.writestr(name, image_file.getvalue())
    (path := tmp_path / "a.zip").write_bytes(file.getvalue().replace(b"For__t", "Forêt".encode()))
    for is_legacy, expected in ((True, "For├¬t"), (False, "Forêt")):
        with select_readers(3 if is_legacy else None), open_source(path, None) as listing:
            assert listing.labels == [expected, "River"]


@pytest.mark.parametrize(("row", "merged_range"), [(["sat1", 5], "B3:C3"), (["#1", 5, 5], None)])
def test_ambiguous_workbook_is_read(tmp_path, row, merged_range):
    workbook = openpyxl.Workbook()
    for cells in (["satellite", "Forest", "River"], ["sat0", 1, 2], row):
        workbook.active.append(cells)
    if merged_range:
        workbook.active.merge_cells(merged_range)
    workbook.save(path := tmp_path / "a.xlsx")
    with select_readers(3):
        cells = read_table(path, ["satellite"]).get_text("River")
    assert list(cells) == (["2", ""] if merged_range else ["2"])
    with pytest.raises(InputError, match="ambiguous"):
        read_table(path, ["satellite"]).get_text("River")


def test_text_column_sets_the_decimal_mark(tmp_path):
    (path := tmp_path / "a.csv").write_text("source;start_s\n1.1;2.000\n")
    with select_readers(3):
        assert read_table(path, ["source", "start_s"]).get_numbers("start_s").tolist() == [2]
    with pytest.raises(InputError, match="ambiguous"):
        read_table(path, ["source", "start_s"]).get_numbers("start_s")
