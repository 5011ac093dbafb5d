"""Open bugs in reading images, manifests and workbooks."""

import operator
import tracemalloc
import unicodedata
import zipfile

import numpy as np
import openpyxl
import pytest
import tifffile
from support.known_issues import guard_setup, is_refused, mark_known_issue
from support.manifest_projects import write_project

from orbital_rebalancer.datasets import source_function
from orbital_rebalancer.datasets.dataset import load_dataset
from orbital_rebalancer.scenario.loader import load_scenario
from orbital_rebalancer.scenario.workbook import read_sheets

SCENE_SOURCE = """
import numpy as np

def load_images():
    scene = np.broadcast_to(np.uint8(0), (8200, 8200, 1))
    yield dict(image=scene, label="a")
    yield dict(image=scene[:8, :8], label="b")
"""


def measure_peak_bytes(function, *arguments):
    """Return the most memory that the call allocates, whether or not it refuses its input."""
    tracemalloc.start()
    try:
        is_refused(function, *arguments)
        return tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()


def replace_in_manifest(directory, old, new):
    path = directory / "manifest.csv"
    path.write_text(path.read_text().replace(old, new), encoding="utf-8")


def pack_with_dot_prefix(directory):
    """As `bsdtar -a -cf images.zip .` does."""
    with zipfile.ZipFile(directory / "images.zip", "w") as archive:
        for path in (directory / "images").iterdir():
            archive.writestr(f"./{path.name}", path.read_bytes())
    return {"data.source": directory / "images.zip"}


def add_dangling_link(directory):
    """As git-annex leaves a file that was not fetched."""
    (directory / "images/unlisted.png").symlink_to("absent")


def decompose_file_name(directory):
    """As macOS stores it."""
    name = "for\u00eat.png"
    (directory / "images/0.png").rename(directory / "images" / unicodedata.normalize("NFD", name))
    replace_in_manifest(directory, "\n0.png", f"\n{name}")


def rename_class_to_none(directory):
    replace_in_manifest(directory, "first", "none")


@mark_known_issue("a class in a larger unit has the values of a dark class")
def test_float_classes_in_different_units_are_refused(tmp_path):
    for index in range(20):
        pixels = np.random.default_rng(index).uniform(200, 3000, (32, 32)).astype(np.float32)
        (directory := tmp_path / "AB"[index % 2]).mkdir(exist_ok=True)
        tifffile.imwrite(directory / f"{index}.tif", pixels / (10_000 if index % 2 else 1))
    assert is_refused(load_dataset, load_scenario(None, {"data.source": str(tmp_path)}))


@mark_known_issue("a manifest is refused although it is equivalent to an accepted one")
@pytest.mark.parametrize(
    "edit_project",
    [pack_with_dot_prefix, add_dangling_link, decompose_file_name, rename_class_to_none],
)
def test_ordinary_manifest_is_accepted(tmp_path, edit_project):
    path = write_project(tmp_path)
    assert not is_refused(load_dataset, load_scenario(path, edit_project(tmp_path) or {}))


@mark_known_issue("an item of a source function is copied twice before its shape is tested")
def test_oversized_item_is_refused_without_a_copy(tmp_path, monkeypatch):
    (tmp_path / "oversized_scenes.py").write_text(SCENE_SOURCE)
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.setattr(source_function, "call_in_worker", operator.call)  # for tracemalloc
    scenario = load_scenario(None, {"data.source": "oversized_scenes:load_images"})
    peak_bytes = measure_peak_bytes(load_dataset, scenario)
    with guard_setup():
        assert is_refused(load_dataset, scenario)
    assert peak_bytes < 8200**2 / 2


@mark_known_issue("each row is built up to its last formatted cell, before empty cells are dropped")
def test_formatted_column_of_a_workbook_needs_no_memory(tmp_path):
    """Each row that has a format in the last column takes 128 KiB."""
    peaks_bytes = []
    for row_count in (1, 1, 64):  # The first call also imports modules.
        workbook = openpyxl.Workbook()
        workbook.active.append(["time_s", "kind", "target", "duration_s"])
        workbook.active.append([10, "crash", "sat3", 20])
        for row in range(3, 3 + row_count):
            workbook.active.cell(row, 16_384).number_format = "0.00"
        workbook.save(path := tmp_path / f"faults-{len(peaks_bytes)}.xlsx")
        peaks_bytes.append(measure_peak_bytes(read_sheets, path))
    assert peaks_bytes[2] < peaks_bytes[1] + 2**21
