import numpy as np
import pytest
from PIL import Image

from orbital_rebalancer.scenario.loader import load_scenario


@pytest.fixture
def cache_directory(tmp_path, monkeypatch):
    monkeypatch.setenv("ORBITAL_REBALANCER_CACHE", str(tmp_path / "cache"))
    return tmp_path / "cache"


@pytest.fixture
def build_scenario():
    """Return a function that builds a 4 x 5 constellation with the given data.* keys."""

    def build_test_scenario(seed=0, **data):
        overrides = {
            "seed": seed,
            "constellation.planes": 4,
            "constellation.satellites_per_plane": 5,
            "training.horizon_s": 600,
        }
        for key, value in {"tiles_per_satellite": 1000, **data}.items():
            overrides[f"data.{key}"] = str(value) if hasattr(value, "parts") else value
        return load_scenario(None, overrides)

    return build_test_scenario


@pytest.fixture
def source_images():
    """Twenty random 20 x 20 RGB images for each of three classes."""
    rng = np.random.default_rng(0)
    return {name: rng.integers(0, 256, (20, 20, 20, 3), "u1") for name in ("A", "B", "C")}


@pytest.fixture
def image_directory(tmp_path, source_images):
    for name, images in source_images.items():
        (tmp_path / "images" / name).mkdir(parents=True)
        for index, image in enumerate(images):
            Image.fromarray(image).save(tmp_path / "images" / name / f"{index}.png")
    return tmp_path / "images"
