"""Open bugs in reading images, tables and scenario keys."""

import numpy as np
import rasterio
import tifffile
from known_issues.support import capture_error, mark_known_issue

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.datasets.dataset import load_dataset
from orbital_rebalancer.scenario.loader import load_scenario

NUMBERS = np.random.default_rng(0).integers(200, 3000, (32, 32, 1), np.uint16)


def write_raster(path, pixels, driver="GTiff", edit_raster=lambda raster: None, **options):
    height, width, count = pixels.shape
    transform = rasterio.Affine(10, 0, 5e5, 0, -10, 4e6)
    with rasterio.open(
        path, "w", driver, width, height, count, None, transform, pixels.dtype, **options
    ) as raster:
        raster.write(np.moveaxis(pixels, 2, 0))
        edit_raster(raster)
    return path


@mark_known_issue("only integer and floating-point images are compared with each other")
def test_float_images_in_different_units_are_refused(tmp_path):
    for index in range(20):
        pixels = np.random.default_rng(index).uniform(200, 3000, (32, 32)).astype(np.float32)
        (directory := tmp_path / "AB"[index % 2]).mkdir(exist_ok=True)
        tifffile.imwrite(directory / f"{index}.tif", pixels / (10_000 if index < 10 else 1))
    scenario = load_scenario(None, {"data.source": str(tmp_path)})
    assert capture_error(InputError, load_dataset, scenario)
