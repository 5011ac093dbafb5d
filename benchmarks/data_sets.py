"""Data sets with 10 to 62 classes, derived from EuroSAT and the UC Merced Land Use data set.

A data set with more classes divides each EuroSAT class into subclasses of similar color and
texture, much as RESISC45 divides residential areas by density. Those labels are computed.
"""

import functools
import io
import zipfile
from pathlib import Path
from typing import NamedTuple

import numpy as np
from PIL import Image

from orbital_rebalancer.datasets.appearance import sort_by_appearance
from orbital_rebalancer.datasets.synthetic import CLASS_NAMES as EUROSAT_CLASS_NAMES

MERCED_CLASS_COUNT = 21
IMAGE_SIZE = 40
"""Pixels a side of a derived image, which suffices for data.tile_size = 32."""


class Composition(NamedTuple):
    eurosat_class_count: int
    has_merced: bool = False

    @property
    def class_count(self) -> int:
        return self.eurosat_class_count + MERCED_CLASS_COUNT * self.has_merced


DATA_SETS = {
    "eurosat": Composition(10),
    "eurosat20": Composition(20),
    "merced": Composition(0, has_merced=True),
    "eurosat30": Composition(30),
    "mixed45": Composition(24, has_merced=True),
    "mixed62": Composition(41, has_merced=True),
}


def list_subclasses(name: str) -> dict[str, list[str]]:
    """Return the subclasses of each EuroSAT class. The first one keeps the class's name."""
    indices = np.arange(DATA_SETS[name].eurosat_class_count) % len(EUROSAT_CLASS_NAMES)
    return {
        class_name: [class_name, *(f"{class_name}{number}" for number in range(2, count + 1))]
        for class_name, count in zip(EUROSAT_CLASS_NAMES, np.bincount(indices), strict=False)
    }


def prepare_source(name: str, data_directory: Path, output_directory: Path) -> Path:
    """Return the value of data.source. A derived data set is written unless it exists."""
    if name in ("eurosat", "merced"):
        return data_directory / ("eurosat_rgb.zip" if name == "eurosat" else "uc_merced_64.npz")
    path = output_directory / f"{name}.npz"
    if path.exists():
        return path
    classes = {}
    for class_name, subclass_names in list_subclasses(name).items():
        images, count = _read_eurosat(data_directory)[class_name], len(subclass_names)
        bounds = len(images) * np.arange(1, count) // count
        parts = np.split(images[sort_by_appearance(images, count)], bounds)
        classes |= dict(zip(subclass_names, parts, strict=True))
    if DATA_SETS[name].has_merced:
        with np.load(data_directory / "uc_merced_64.npz") as merced:
            images = np.stack([_resize_image(Image.fromarray(image)) for image in merced["images"]])
            for label, class_name in enumerate(merced["class_names"]):
                classes[f"Aerial{class_name.title()}"] = images[merced["labels"] == label]
    output_directory.mkdir(parents=True, exist_ok=True)
    labels = np.repeat(list(classes), [len(images) for images in classes.values()])
    temporary_path = path.with_suffix(".tmp.npz")
    np.savez(temporary_path, images=np.concatenate(list(classes.values())), labels=labels)
    return temporary_path.replace(path)


def _resize_image(image: Image.Image) -> np.ndarray:
    return np.asarray(image.resize((IMAGE_SIZE, IMAGE_SIZE), Image.Resampling.BOX))


@functools.cache
def _read_eurosat(data_directory: Path) -> dict[str, np.ndarray]:
    with zipfile.ZipFile(data_directory / "eurosat_rgb.zip") as archive:
        paths = sorted(path for path in archive.namelist() if path.endswith(".jpg"))
        return {
            class_name: np.stack(
                [
                    _resize_image(Image.open(io.BytesIO(archive.read(path))))
                    for path in paths
                    if Path(path).parent.name == class_name
                ]
            )
            for class_name in EUROSAT_CLASS_NAMES
        }
