"""Open bugs of the split of a warm start."""

import numpy as np
import pytest
from safetensors.numpy import load, save
from support.known_issues import guard_setup, mark_known_issue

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


@mark_known_issue("a model file of 0.3.0 does not record its data.split_seed")
def test_warm_start_holds_out_no_training_image_of_its_model(tmp_path):
    overrides, settings = write_images(tmp_path), {"data.split_seed": 1000}
    with guard_setup():
        first = load_inputs(load_scenario(None, overrides | settings))
        path = tmp_path / "model.safetensors"
        path.write_bytes(Job.export_model(first, first.trainer.initialize(0), logged_name=""))
        second = load_inputs(load_scenario(None, overrides | {"training.initial_model": path}))
        training_ids = get_image_ids(first.dataset.training_images)
        assert not training_ids & get_image_ids(first.dataset.test.tiles)
    assert not training_ids & get_image_ids(second.dataset.test.tiles)


@mark_known_issue("the split of another program's file that a factory loads is unknown")
def test_factory_warm_start_holds_out_no_training_image_of_its_model(tmp_path, monkeypatch):
    pytest.importorskip("torch")
    (tmp_path / "split_factories.py").write_text(FACTORY_SOURCE)
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.chdir(tmp_path)
    overrides = write_images(tmp_path) | {"data.bands": [2, 1, 0], "data.tile_size": 8}
    settings = {"training.model": "split_factories:build_model", "data.split_by_tile": True}
    with guard_setup():
        first = load_inputs(load_scenario(None, overrides | settings))
        model_file = Job.export_model(first, first.trainer.initialize(0))
        (tmp_path / "model.safetensors").write_bytes(save(load(model_file)))  # drops the metadata
        settings = {"training.model": "split_factories:load_model"}
        second = load_inputs(load_scenario(None, overrides | settings))
        assert second.trainer.model.layout.is_pretrained
        training_ids = get_image_ids(first.dataset.training_images)
        assert not training_ids & get_image_ids(first.dataset.test.tiles)
    assert not training_ids & get_image_ids(second.dataset.test.tiles)
