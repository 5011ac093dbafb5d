"""Manifests and sources as other programs write them give the data set of the plain ones."""

import unicodedata
import zipfile

import numpy as np
import pytest
from support.manifest_projects import write_project

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.datasets.dataset import load_dataset
from orbital_rebalancer.scenario.loader import load_scenario

pytestmark = pytest.mark.usefixtures("cache_directory")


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


@pytest.mark.parametrize(
    "edit_project",
    [pack_with_dot_prefix, add_dangling_link, decompose_file_name, rename_class_to_none],
)
def test_ordinary_manifest_gives_the_same_images(tmp_path, edit_project):
    expected = load_dataset(load_scenario(path := write_project(tmp_path)))
    dataset = load_dataset(load_scenario(path, edit_project(tmp_path) or {}))
    assert np.array_equal(dataset.training_images, expected.training_images)
    assert np.array_equal(dataset.training_labels, expected.training_labels)


def test_label_that_python_writes_for_no_value_is_refused_with_its_cause(tmp_path):
    path = write_project(tmp_path)
    replace_in_manifest(tmp_path, "first", "None")
    with pytest.raises(InputError, match=r"row 2: .*'None' stands for an empty cell"):
        load_dataset(load_scenario(path))


def test_dangling_link_with_a_row_is_refused(tmp_path):
    path = write_project(tmp_path)
    add_dangling_link(tmp_path)
    replace_in_manifest(tmp_path, "\n0.png", "\nunlisted.png")
    with pytest.raises(InputError, match=r"unlisted\.png"):
        load_dataset(load_scenario(path))
