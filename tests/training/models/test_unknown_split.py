"""A documented limit: a model file without its split may have been trained on the test images."""

import numpy as np
import pytest
from safetensors.numpy import load, save

from orbital_rebalancer.execution.job import Job
from orbital_rebalancer.jobs.inputs import load_inputs
from orbital_rebalancer.scenario.loader import load_scenario

FACTORY_SOURCE = """
from safetensors.torch import load_file
from torch import nn

def build_model():
    return nn.Sequential(nn.Flatten(), nn.Linear(192, 2))

def load_model():
    module = build_model()
    module.load_state_dict(load_file("model.safetensors"))
    return module
"""


def write_images(directory):
    """Write images.npz, and return the overrides of a scenario that reads it."""
    images = np.random.default_rng(0).integers(0, 128, (60, 20, 20, 3), np.uint8)
    images[..., 0] = 128 + np.arange(60)[:, None, None]  # An image's maximum identifies it.
    np.savez(directory / "images.npz", images=images, labels=np.arange(60) % 2)
    overrides = {"data.source": directory / "images.npz", "data.skew": "iid"}
    return overrides | {"planner.pilot": False, "training.horizon_s": 600}


def get_image_ids(images):
    return set(images.reshape(len(images), -1).max(axis=1).tolist())


def test_split_seed_of_a_file_of_release_0_3_0_is_unknown(tmp_path):
    overrides, settings = write_images(tmp_path), {"data.split_seed": 1000}
    first = load_inputs(load_scenario(None, overrides | settings))
    path = tmp_path / "model.safetensors"
    path.write_bytes(Job.export_model(first, first.trainer.initialize(0), logged_name=""))
    second = load_inputs(load_scenario(None, overrides | {"training.initial_model": path}))
    training_ids = get_image_ids(first.dataset.training_images)
    assert not training_ids & get_image_ids(first.dataset.test.tiles)
    assert training_ids & get_image_ids(second.dataset.test.tiles)


def test_split_of_weights_that_a_factory_loads_is_unknown(tmp_path, monkeypatch):
    pytest.importorskip("torch")
    (tmp_path / "split_factories.py").write_text(FACTORY_SOURCE)
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.chdir(tmp_path)
    overrides = write_images(tmp_path) | {"data.bands": [2, 1, 0], "data.tile_size": 8}
    settings = {"training.model": "split_factories:build_model", "data.split_by_tile": True}
    first = load_inputs(load_scenario(None, overrides | settings))
    model_file = Job.export_model(first, first.trainer.initialize(0))
    (tmp_path / "model.safetensors").write_bytes(save(load(model_file)))  # drops the metadata
    settings = {"training.model": "split_factories:load_model"}
    second = load_inputs(load_scenario(None, overrides | settings))
    assert second.trainer.model.layout.is_pretrained
    training_ids = get_image_ids(first.dataset.training_images)
    assert not training_ids & get_image_ids(first.dataset.test.tiles)
    assert training_ids & get_image_ids(second.dataset.test.tiles)
