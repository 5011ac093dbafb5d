"""A function as data.source is equivalent to a manifest of the same images."""

import io
import sys
import types

import numpy as np
import pytest
from PIL import Image

from orbital_rebalancer.base.errors import InputError, UserCodeError
from orbital_rebalancer.datasets.dataset import load_dataset

pytestmark = pytest.mark.usefixtures("cache_directory")
SPLITS = ["train"] * 14 + ["validation"] * 2 + ["test"] * 4


@pytest.fixture
def items(source_images):
    return [
        {"image": image, "label": label, "split": split}
        for label, images in source_images.items()
        for image, split in zip(images, SPLITS, strict=True)
    ]


@pytest.fixture
def load_items(monkeypatch, build_scenario):
    def load_function_dataset(items):
        module = types.SimpleNamespace(load_images=lambda: iter(items))
        monkeypatch.setitem(sys.modules, "my_images", module)
        return load_dataset(build_scenario(source="my_images:load_images"))

    return load_function_dataset


def encode_png(pixels):
    Image.fromarray(pixels).save(buffer := io.BytesIO(), "PNG")
    return buffer.getvalue()


def test_every_form_of_image_gives_the_data_set_of_the_manifest(
    items, load_items, image_directory, build_scenario, tmp_path
):
    paths = [f"{item['label']}/{index % 20}.png" for index, item in enumerate(items)]
    lines = [f"{path},{path[0]},{SPLITS[index % 20]}" for index, path in enumerate(paths)]
    (manifest := tmp_path / "manifest.csv").write_text("\n".join(["path,label,split", *lines]))
    expected = load_dataset(build_scenario(source=image_directory, manifest=manifest))
    converters = np.asarray, Image.fromarray, encode_png, lambda pixels: pixels.transpose(2, 0, 1)
    for index, item in enumerate(items):
        item["image"] = converters[index % 4](item["image"])
    items[0] = {"path": image_directory / paths[0], "label": np.bytes_("A"), "split": "train"}
    items[1]["bounds"] = (0, 1)
    dataset = load_items(items)
    assert dataset.fingerprint == expected.fingerprint
    assert "bounds" in "".join(dataset.notices)


def test_a_changed_image_is_not_served_from_the_cache(items, load_items):
    fingerprint = load_items(items).fingerprint
    items[0]["image"] = 255 - items[0]["image"]
    assert load_items(items).fingerprint != fingerprint


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"image": b"text"}, "not a recognized image format"),
        ({"label": None}, "label has no value"),
        ({"label": [0, 1]}, "expected one name or number"),
        ({"latitude_deg": 91, "longitude_deg": 0}, "expected -90 to 90"),
        ({"latitude_deg": 1}, "expected both"),
        ({"capture_time_s": 1.8e9}, "expected seconds of mission time"),
    ],
)
def test_a_bad_item_is_refused_with_its_index(items, load_items, changes, message):
    items[3] |= changes
    with pytest.raises(InputError, match=f"my_images:load_images', item 3: .*{message}"):
        load_items(items)


def test_a_faulty_function_is_refused(load_items):
    with pytest.raises(InputError, match="item 0: expected a dict"):
        load_items([(np.zeros((8, 8)), 1)])
    with pytest.raises(InputError, match="expected 1 to"):
        load_items([])
    with pytest.raises(UserCodeError, match="raised ZeroDivisionError"):
        load_items(1 / count for count in [0])
