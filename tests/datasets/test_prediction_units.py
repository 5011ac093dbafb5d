import numpy as np
import pytest
import tifffile

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.datasets.images import load_tiles
from orbital_rebalancer.datasets.spec import TileSpec

NUMBERS = np.random.default_rng(0).integers(200, 3000, (10, 10), np.uint16)
REFLECTANCES = NUMBERS.astype(np.float32) / 10_000


def load_pixels(directory, images, high):
    paths = [directory / f"{index}.tif" for index in range(len(images))]
    for path, pixels in zip(paths, images, strict=True):
        tifffile.imwrite(path, pixels)
    return load_tiles(paths, TileSpec(("a", "b"), 8, 1, (0.0,), (1.0,), None, ((0.0, high),)))


@pytest.mark.parametrize(
    ("images", "high"),
    [([REFLECTANCES], 3000.0), ([NUMBERS], 0.3), ([NUMBERS, NUMBERS, REFLECTANCES], 3000.0)],
)
def test_images_in_another_unit_are_refused(tmp_path, images, high):
    with pytest.raises(InputError, match=r"0\.tif.*unit"):
        load_pixels(tmp_path, images, high)


def test_another_sample_type_and_dark_scenes_are_accepted(tmp_path):
    first, second = load_pixels(tmp_path, [NUMBERS, NUMBERS.astype(np.float32)], 3000.0)
    assert np.array_equal(first, second)
    assert load_pixels(tmp_path, [NUMBERS // 200], 3000.0).max() == 1
    assert load_pixels(tmp_path, [0 * REFLECTANCES], 0.3).max() == 0
