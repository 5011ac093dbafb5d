"""Open bugs in reading images and manifests."""

import unicodedata
import zipfile

import numpy as np
import pytest
import tifffile
from support.known_issues import is_refused, mark_known_issue
from support.manifest_projects import write_project

from orbital_rebalancer.datasets.dataset import load_dataset
from orbital_rebalancer.scenario.loader import load_scenario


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
