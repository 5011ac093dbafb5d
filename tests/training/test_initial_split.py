"""A warm start holds out the images that its initial model held out."""

import numpy as np
import pytest

from orbital_rebalancer.execution.job import Job
from orbital_rebalancer.runs.inputs import load_inputs
from orbital_rebalancer.scenario.loader import load_scenario
from orbital_rebalancer.training.export import read_metadata


@pytest.fixture
def load_test_inputs(tmp_path):
    images = np.random.default_rng(0).integers(0, 256, (60, 20, 20, 3), np.uint8)
    np.savez(tmp_path / "images.npz", images=images, labels=np.arange(60) % 2)
    overrides = {"data.source": tmp_path / "images.npz", "data.skew": "iid"}
    overrides |= {"planner.pilot": False, "training.horizon_s": 600}
    return lambda others: load_inputs(load_scenario(None, overrides | others))


def export_model(inputs, path):
    path.write_bytes(Job.export_model(inputs, inputs.trainer.initialize(0)))
    return path


@pytest.mark.parametrize("split_by_tile", [False, True])
@pytest.mark.parametrize("tiles", [{"data.tile_size": 8}, {"data.bands": [2, 0]}])
def test_warm_start_keeps_the_split(load_test_inputs, tmp_path, tiles, split_by_tile):
    first = load_test_inputs(tiles | {"data.split_by_tile": split_by_tile})
    path = export_model(first, tmp_path / "model.safetensors")
    assert (b"has_default_split" in path.read_bytes()) != split_by_tile  # 0.3.0 has no such key.
    second = load_test_inputs(tiles | {"training.initial_model": path})
    assert np.array_equal(second.dataset.test.tiles, first.dataset.test.tiles)
    assert second.scenario.data.split_by_tile == split_by_tile
    assert any("uses that split" in notice for notice in second.notices) == split_by_tile


def test_default_tiles_have_one_split(load_test_inputs, tmp_path):
    path = export_model(load_test_inputs({}), tmp_path / "model.safetensors")
    assert not read_metadata(path).has_default_split
    for tiles in ({}, {"data.bands": [2, 1, 0]}):
        inputs = load_test_inputs(tiles | {"training.initial_model": path})
        assert not inputs.scenario.data.split_by_tile
        assert not any("split_by_tile" in notice for notice in inputs.notices)


def test_split_of_other_tiles_has_a_notice(load_test_inputs, tmp_path):
    first = load_test_inputs({"data.bands": [2, 1, 0], "data.split_by_tile": True})
    path = export_model(first, tmp_path / "model.safetensors")
    notices = load_test_inputs({"training.initial_model": path}).notices
    assert any("inflates the accuracies" in notice for notice in notices)
