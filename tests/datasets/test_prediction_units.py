import msgspec
import numpy as np
import pytest
import tifffile

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.datasets.dataset import load_dataset
from orbital_rebalancer.datasets.images import load_tiles
from orbital_rebalancer.datasets.spec import TileSpec
from orbital_rebalancer.scenario.loader import load_scenario
from orbital_rebalancer.training.models.export import read_metadata, save_model

NUMBERS = np.random.default_rng(0).integers(200, 3000, (10, 10), np.uint16)
REFLECTANCES = NUMBERS.astype(np.float32) / 10_000
GDAL_METADATA_TAG = 42112


def write_images(directory, images, offset=0):
    directory.mkdir(parents=True, exist_ok=True)
    item = f'<Item name="OFFSET" sample="0" role="offset">{offset}</Item>'
    tags = [(GDAL_METADATA_TAG, "s", 0, f"<GDALMetadata>{item}</GDALMetadata>", True)]
    paths = [directory / f"{index}.tif" for index in range(len(images))]
    for path, pixels in zip(paths, images, strict=True):
        tifffile.imwrite(path, pixels, extratags=tags)
    return paths


def fit_spec(directory, *class_images, offset=0):
    """Return the spec in a model's file. Each class has permutations of one of class_images."""
    rng = np.random.default_rng(0)
    for index, pixels in enumerate(class_images):
        images = [rng.permutation(pixels) for _ in range(10)]
        write_images(directory / "source" / str(index), images, offset)
    overrides = {"data.source": str(directory / "source"), "data.tile_size": 8}
    spec = load_dataset(load_scenario(None, overrides)).spec
    save_model(path := directory / "model.safetensors", {}, "mlp", spec)
    return read_metadata(path).spec


@pytest.mark.parametrize(
    ("images", "training_image"),
    [
        ([REFLECTANCES], NUMBERS),
        ([NUMBERS], REFLECTANCES),
        ([NUMBERS, NUMBERS, REFLECTANCES], NUMBERS),
        ([NUMBERS.astype(np.float32) * 50], NUMBERS),
    ],
)
def test_images_in_another_unit_are_refused(tmp_path, images, training_image):
    training_image = training_image * (1 - np.eye(10, dtype=np.uint8))  # The range starts at 0.
    spec = fit_spec(tmp_path, training_image, training_image.T)
    with pytest.raises(InputError, match=r"0\.tif.*unit"):
        load_tiles(write_images(tmp_path, images), spec)


def test_another_sample_type_and_dark_scenes_are_accepted(tmp_path):
    spec = fit_spec(tmp_path, NUMBERS, NUMBERS.T)
    first, second = load_tiles(write_images(tmp_path, [NUMBERS, NUMBERS.astype(np.float32)]), spec)
    assert np.array_equal(first, second)
    for pixels in (NUMBERS // 200, 0 * REFLECTANCES):
        assert load_tiles(write_images(tmp_path, [pixels]), spec).max() == 0
    assert load_tiles(write_images(tmp_path, [NUMBERS * 10]), spec).max() == 255


def test_float_images_of_a_dark_training_class_are_accepted(tmp_path):
    speckle = np.random.default_rng(0).uniform(0.99, 1, REFLECTANCES.shape).astype(np.float32)
    spec = fit_spec(tmp_path, REFLECTANCES, speckle * REFLECTANCES / 10_000)
    old_spec = msgspec.structs.replace(
        spec, source_scaling=msgspec.UNSET, source_levels=msgspec.UNSET
    )
    paths = write_images(tmp_path, [REFLECTANCES / 20_000])
    assert load_tiles(paths, spec).max() == load_tiles(paths, old_spec).max() == 0


@pytest.mark.parametrize(("training_offset", "offset"), [(0, -1000), (-1000, 0)])
def test_declared_offset_must_equal_that_of_the_training_data(tmp_path, training_offset, offset):
    spec = fit_spec(tmp_path, NUMBERS, NUMBERS.T, offset=training_offset)
    assert load_tiles(write_images(tmp_path, [NUMBERS], training_offset), spec).any()
    with pytest.raises(InputError, match=r"0\.tif declares .*offset -1000"):
        load_tiles(write_images(tmp_path, [NUMBERS], offset), spec)


def test_model_without_a_recorded_unit_is_judged_by_its_range(tmp_path):
    spec = TileSpec(("a", "b"), 8, 1, (0.0,), (1.0,), None, ((200.0, 3000.0),))
    assert load_tiles(write_images(tmp_path, [NUMBERS], -1000), spec).any()
    for pixels in (REFLECTANCES, NUMBERS.astype(np.float32) * 50):
        with pytest.raises(InputError, match="unit"):
            load_tiles(write_images(tmp_path, [pixels]), spec)


def load_with_range_from_zero(directory, images, high):
    spec = TileSpec(("a", "b"), 8, 1, (0.0,), (1.0,), None, ((0.0, high),))
    return load_tiles(write_images(directory, images), spec)


@pytest.mark.parametrize(
    ("images", "high"),
    [
        ([REFLECTANCES], 3000.0),
        ([NUMBERS], 0.3),
        ([NUMBERS, NUMBERS, REFLECTANCES], 3000.0),
        ([NUMBERS.astype(np.float32) * 50], 3000.0),
    ],
)
def test_model_with_only_a_range_from_zero_refuses_another_unit(tmp_path, images, high):
    with pytest.raises(InputError, match=r"0\.tif.*unit"):
        load_with_range_from_zero(tmp_path, images, high)


def test_model_with_only_a_range_from_zero_accepts_dark_scenes(tmp_path):
    assert load_with_range_from_zero(tmp_path, [NUMBERS // 200], 3000.0).max() == 1
    for pixels in (0 * REFLECTANCES, REFLECTANCES / 20_000):
        assert load_with_range_from_zero(tmp_path, [pixels], 0.3).max() == 0
