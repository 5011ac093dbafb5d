"""Floating-point images that declare no scale must still have one unit."""

import numpy as np
import pytest
import tifffile

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.compat.conversion.stored_readers import select_stored_readers
from orbital_rebalancer.datasets.dataset import load_dataset
from orbital_rebalancer.datasets.images import load_tiles
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.scenario.loader import load_scenario


@pytest.fixture
def images():
    return np.random.default_rng(0).uniform(200, 3000, (30, 20, 20)).astype(np.float32)


def write_source(directory, images):
    """Image i has class i % 3."""
    for index, pixels in enumerate(images):
        (class_directory := directory / "ABC"[index % 3]).mkdir(parents=True, exist_ok=True)
        photometric = "rgb" if pixels.shape[2:] == (3,) else None
        tifffile.imwrite(class_directory / f"{index}.tif", pixels, photometric=photometric)
    return load_scenario(None, {"data.source": str(directory)})


@pytest.mark.parametrize("normalized_count", [4, 15, 28])
@pytest.mark.parametrize(("peak", "divisor"), [(3000, 10_000), (3000, 65_535), (255, 255)])
def test_float_images_in_different_units_are_refused(
    tmp_path, images, peak, divisor, normalized_count
):
    images *= peak / 3000
    images[:normalized_count] /= divisor
    with pytest.raises(InputError, match=r"\.tif.*one unit"):
        load_dataset(write_source(tmp_path, images))


def test_whole_numbers_beside_fractions_are_refused_in_any_classes(tmp_path, images):
    images = images.round()
    spec = load_dataset(write_source(tmp_path / "valid", images)).spec
    images[::3] /= 10_000
    with pytest.raises(InputError, match="one unit"):
        load_dataset(write_source(tmp_path / "mixed", images))
    with pytest.raises(InputError, match="one unit"):
        load_tiles(sorted(tmp_path.glob("mixed/*/*.tif")), spec)


@pytest.mark.parametrize(
    ("unit", "dark", "factor"),
    [
        pytest.param(1, slice(0, None, 3), 1e-4, id="dark_class"),
        pytest.param(1, slice(2), 1e-4, id="few_dark_images"),
        pytest.param(1, slice(15), 0, id="black_images"),
        pytest.param(1, slice(15), 1e-9, id="rounding_noise"),
        pytest.param(1, slice(15), 2e-3, id="dark_digital_numbers"),
        pytest.param(1e-4, slice(15), 1e-4, id="dark_reflectances"),
        pytest.param(1, slice(30), np.logspace(-6, 0, 30)[:, None, None], id="wide_range"),
    ],
)
def test_dark_images_are_accepted(tmp_path, images, unit, dark, factor):
    images[dark] *= factor
    assert len(load_dataset(write_source(tmp_path, unit * images)).image_ids) == 8 * 30


def test_dark_images_with_bright_points_are_accepted(tmp_path, images):
    images /= 10_000
    images[:15, 5, 5] = 3000
    assert len(load_dataset(write_source(tmp_path, images)).training_images) == 21


def test_started_run_keeps_its_mixed_source(tmp_path, images):
    images[:15] /= 10_000
    scenario, directory = write_source(tmp_path / "images", images), RunDirectory(tmp_path / "run")
    directory.history.mkdir(parents=True)
    (directory.history / "host-0.jsonl").touch()
    with select_stored_readers(directory):
        assert len(load_dataset(scenario).training_images) == 21
    with pytest.raises(InputError, match="one unit"):  # The cache entry admits no new run.
        load_dataset(scenario)


@pytest.mark.parametrize(("unit", "class_unit"), [(1e-4, 1e-2), (1, 1 / 255), (0.3, 1e-4)])
def test_class_with_its_own_quantization_step_is_refused(tmp_path, images, unit, class_unit):
    units = np.float32([class_unit, unit, unit] * 10)[:, None, None]
    with pytest.raises(InputError, match=r"classes .*'A'.* in steps of"):
        load_dataset(write_source(tmp_path, images.round() * units))


@pytest.mark.parametrize("dtype", [np.float16, np.float32, np.float64])
def test_dark_class_with_the_common_step_is_accepted(tmp_path, images, dtype):
    images[::3] /= 120
    scenario = write_source(tmp_path, (images.round() / 10_000).astype(dtype))
    assert len(load_dataset(scenario).training_images) == 21


def test_class_unit_is_detected_despite_a_constant_first_band(tmp_path, images):
    bands = np.stack([images.round() / 100] * 3, axis=3)
    bands[::3, ..., 0] = 12
    bands[::3] /= 100
    with pytest.raises(InputError, match=r"classes .*'A'.* in steps of"):
        load_dataset(write_source(tmp_path, bands))


def test_quantization_steps_of_different_bands_are_not_compared(tmp_path, images):
    elevation_m, reflectance = images.round(), images.round() / 10_000
    elevation_m[::3] = 0
    scenario = write_source(tmp_path, np.stack([elevation_m, reflectance, reflectance], axis=3))
    assert len(load_dataset(scenario).training_images) == 21


def test_resampled_class_in_another_unit_loads_like_a_dark_class(tmp_path, images):
    """A documented limit: linear radar backscatter of water and of cities has the same values."""
    images[::3] /= 10_000
    images = (images + np.roll(images, 1, axis=2) * np.float32(np.pi)) / np.float32(1 + np.pi)
    assert load_dataset(write_source(tmp_path, images)).spec.class_count == 3
